//! Manifests and certificates.

use headwater_format::limits::{MAX_MEMBERS, MIN_WINDOW_BLOCKS};
use headwater_format::*;

use crate::fixture::*;

pub fn manifests() -> Vec<Case<Manifest, BadManifest>> {
    use BadManifest::*;
    let case = |name, expected, change| Case::new(name, manifest(), expected, change);
    let window = Term { name: "window_blocks", least: MIN_WINDOW_BLOCKS, most: 1_000_000 };
    vec![
        case("three members", Ok(()), |_| {}),
        case("another version", Err(Version), |manifest| manifest.version = 0),
        case("one member", Err(MemberCount), |manifest| manifest.members.truncate(1)),
        case("a short window", Err(window), |manifest| {
            manifest.terms.window_blocks = MIN_WINDOW_BLOCKS - 1
        }),
        case("a card twice", Err(Key(2)), |manifest| {
            manifest.members[2] = manifest.members[0].clone()
        }),
        case("one key in two roles", Err(Key(1)), |manifest| {
            manifest.members[1] = MemberCard::new(&key(11), &key(11), &key(31));
        }),
        case("a small-order key", Err(Key(0)), |manifest| {
            manifest.members[0].keys.funds = PublicKey::default()
        }),
        case("someone else's funds key", Err(Proof(1)), |manifest| {
            manifest.members[1].keys.funds = key(1).public()
        }),
    ]
}

fn resigned(certificate: &mut Certificate, change: fn(&mut Header)) {
    change(&mut certificate.header);
    *certificate = certify(certificate.header.clone());
}

pub fn certificates() -> Vec<Case<Certificate, BadCertificate>> {
    use BadCertificate::*;
    let case = |name, expected, change| Case::new(name, certify(header()), expected, change);
    vec![
        case("signed by all", Ok(()), |_| {}),
        case("no signatures", Err(MemberCount), |it| it.signatures.clear()),
        case("a signature short", Err(MemberCount), |it| it.signatures.truncate(2)),
        case("a signature over", Err(MemberCount), |it| it.signatures.push(it.signatures[0])),
        case("a signature repeated", Err(Signature), |it| it.signatures[2] = it.signatures[0]),
        case("signatures out of order", Err(Signature), |it| it.signatures.swap(0, 1)),
        case("totals swapped after signing", Err(Signature), |it| {
            it.header.member_totals.swap(0, 1)
        }),
        case("another withdrawal recipient", Err(Unpaid), |it| {
            it.unpaid[0].address = address(2, None)
        }),
        case("a wrong count of withdrawals", Err(Unpaid), |it| {
            resigned(it, |header| header.withdrawals.count = 3)
        }),
        case("another head of the same members", Err(OtherHead), |it| {
            resigned(it, |header| {
                header.head = Manifest { nonce: Hash::default(), ..manifest() }.head_id()
            });
        }),
        case("a total too many", Err(MemberCount), |it| {
            resigned(it, |header| header.member_totals.push(0))
        }),
        case("money from nowhere", Err(Unbalanced), |it| {
            resigned(it, |header| header.member_totals[1] = 1)
        }),
    ]
}

pub fn certificates_v2() -> Vec<Case<Certificate, BadCertificate>> {
    use BadCertificate::*;
    let case = |name, expected, change| Case::new(name, certify(header_v2()), expected, change);
    vec![
        case("version 2, signed by all", Ok(()), |_| {}),
        case("hidden totals swapped", Err(Signature), |it| it.header.member_totals.swap(0, 1)),
        case("a hidden field changed", Err(Signature), |it| it.header.last = true),
        case("passed off as version 1", Err(Signature), |it| it.header.version = HeaderVersion::V1),
        case("another manifest", Err(OtherHead), |it| {
            resigned(it, |header| {
                let (manifest, record) = Default::default();
                header.version = HeaderVersion::V2 { manifest, record, time_fall: None }
            })
        }),
    ]
}

#[test]
fn manifests_are_checked() {
    for Case { name, value, expected } in manifests() {
        assert_eq!(value.check(), expected, "{name}");
    }
    let card = |n| MemberCard::new(&key(100 + n), &key(150 + n), &key(200 + n));
    let of_size = |size| Manifest { members: (0..size as u8).map(card).collect(), ..manifest() };
    assert_eq!(of_size(MAX_MEMBERS).check(), Ok(()));
    assert_eq!(of_size(MAX_MEMBERS + 1).check(), Err(BadManifest::MemberCount));
}

#[test]
fn certificates_are_checked() {
    for Case { name, value, expected } in certificates().into_iter().chain(certificates_v2()) {
        assert_eq!(value.verify(&manifest()), expected, "{name}");
    }
}

#[test]
fn no_changed_byte_leaves_a_certificate_valid() {
    let (both, manifest) = ([header(), header_v2()].map(|it| encode(&certify(it))), manifest());
    for (good, at) in both.iter().flat_map(|good| (0..good.len()).map(move |at| (good, at))) {
        let mut bytes = good.clone();
        bytes[at] ^= 1;
        assert!(
            !decode::<Certificate>(&bytes).is_ok_and(|it| it.verify(&manifest).is_ok()),
            "byte {at}"
        );
    }
}
