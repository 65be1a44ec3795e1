//! Manifests, certificates and receipts.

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

fn holds(numbers: [u64; 3]) -> Vec<Hold> {
    head_keys()
        .iter()
        .zip(numbers)
        .map(|(key, number)| Hold::new(header().head, number, key))
        .collect()
}

fn certify_the_next_snapshot(receipt: &mut Receipt) {
    let (previous, transfers_root) = (header().hash(), Hash::default());
    let next = Header { number: 8, previous, transfer_count: 0, transfers_root, ..header() };
    (receipt.links, receipt.certificate, receipt.holds) =
        (vec![header()], certify(next), holds([8; 3]));
}

/// Each with the number that the head settled on, if the verifier knows one. The valid ones prove
/// snapshot 7.
pub fn receipts() -> Vec<(Case<Receipt, BadReceipt>, Option<u64>)> {
    use BadReceipt::*;
    let receipt = Receipt {
        id: TransferId(leaves(5)[2].0),
        index: 2,
        proof: merkle::proof(leaves(5), 2),
        links: Vec::new(),
        certificate: certify(header()),
        holds: holds([7; 3]),
    };
    let settled = |name, number, expected, change| {
        (Case::new(name, receipt.clone(), expected, change), number)
    };
    let open = |name, expected, change| settled(name, None, expected, change);
    vec![
        open("held by all", Ok(()), |_| {}),
        open("later holds", Ok(()), |it| it.holds = holds([7, 9, 8])),
        open("the odd last leaf", Ok(()), |it| {
            (it.id, it.index, it.proof) =
                (TransferId(leaves(5)[4].0), 4, merkle::proof(leaves(5), 4));
        }),
        open("linked to a later certificate", Ok(()), certify_the_next_snapshot),
        settled("no holds, settled at it", Some(7), Ok(()), |it| it.holds.clear()),
        settled("no holds, settled before it", Some(6), Err(NeedsSettlement), |it| {
            it.holds.clear()
        }),
        open("no holds", Err(NeedsSettlement), |it| it.holds.clear()),
        open("a hold short", Err(Holds), |it| it.holds.truncate(2)),
        open("an earlier hold", Err(Holds), |it| it.holds = holds([7, 6, 7])),
        open("a hold renumbered", Err(Holds), |it| it.holds[1].number = 8),
        open("a hold repeated", Err(Holds), |it| it.holds[1] = it.holds[0]),
        open("another transfer", Err(Proof), |it| it.id = TransferId([9; 32])),
        open("another place", Err(Proof), |it| it.index = 3),
        open("a long proof", Err(Proof), |it| it.proof.push(Hash::default())),
        open("a changed link", Err(Links), |it| {
            certify_the_next_snapshot(it);
            it.links[0].number = 6;
        }),
        open("a false certificate", Err(BadCertificate::Signature.into()), |it| {
            it.certificate.header.last = true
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
    for Case { name, value, expected } in certificates() {
        assert_eq!(value.verify(&manifest()), expected, "{name}");
    }
}

#[test]
fn no_changed_byte_leaves_a_certificate_valid() {
    let (good, manifest) = (encode(&certify(header())), manifest());
    for at in 0..good.len() {
        let mut bytes = good.clone();
        bytes[at] ^= 1;
        assert!(
            !decode::<Certificate>(&bytes).is_ok_and(|it| it.verify(&manifest).is_ok()),
            "byte {at}"
        );
    }
}

#[test]
fn receipts_are_checked_also_after_a_trip_through_json() {
    for (Case { name, value, expected }, settled) in receipts() {
        let read: Receipt = serde_json::from_str(&serde_json::to_string(&value).unwrap()).unwrap();
        assert_eq!(read.verify(&manifest(), settled), expected.map(|()| 7), "{name}");
    }
}
