//! Certificates and receipts from every step of an amendment, in which a firm takes member 2's place.

use headwater_format::*;

use crate::fixture::*;

const ID: TransferId = TransferId([5; 32]);

fn keys(edition: u32) -> [SecretKey; 3] {
    let [first, second, third] = head_keys();
    [first, second, if edition == 0 { third } else { key(90) }]
}

pub fn amended() -> Manifest {
    let mut next = manifest().amended();
    next.members[2] = MemberCard::new(&key(90), &key(91), &key(92));
    next
}

/// One for each step, and one after the last.
pub fn certificates() -> Vec<Certificate> {
    let (next, round) = (amended().hash(), 8);
    let steps = [
        (0, Some(Changing::Agreed { manifest: next, round })),
        (0, Some(Changing::Announcing { next })),
        (0, Some(Changing::Turning { next, round })),
        (1, Some(Changing::Retiring)),
        (1, None),
    ];
    let certify = |(edition, step): (u32, Option<Changing>)| {
        let mut header = crate::accounts::header_v3();
        if edition == 1 {
            let totals = header.member_totals.clone();
            header.turn(&manifest(), &amended());
            header.member_totals = totals;
        }
        if let HeaderVersion::V3 { changing, .. } = &mut header.version {
            *changing = step.map(Box::new);
        }
        header.set_applied(vec![Hash(ID.0)], Hash::default);
        let signatures = keys(edition).map(|key| header.signed_by(&key)).into();
        Certificate { header, signatures, unpaid: unpaid() }
    };
    steps.map(certify).into()
}

fn receipt(step: usize, held_under: u32) -> Receipt {
    let certificate = &certificates()[step];
    let header = &certificate.header;
    let hold = |key| crate::beats::full_beat(header, header, &key).parts(header.head).hold.unwrap();
    let mut salt = Hash::default();
    blake3::Hasher::new_keyed(&header.inputs.0).finalize_xof().fill(&mut salt.0);
    Receipt {
        id: ID,
        transfer: None,
        index: 0,
        salt: Some(salt),
        proof: Vec::new(),
        snapshot: HeaderProof::new(&[], certificate),
        later: Vec::new(),
        holds: keys(held_under).map(hold).into(),
    }
}

/// Each with its verdict under the amended manifest.
pub fn receipts() -> [(&'static str, Receipt, Result<(), BadReceipt>); 5] {
    [
        ("before the turn", receipt(0, 0), Ok(())),
        ("signed by the old members and held by the new", receipt(2, 1), Ok(())),
        ("after the turn", receipt(3, 1), Ok(())),
        ("signed by the new members and held by the old", receipt(3, 0), Err(BadReceipt::Holds)),
        ("after the amendment", receipt(4, 1), Ok(())),
    ]
}

#[test]
fn the_newest_manifest_checks_all_that_was_signed_and_the_first_only_its_own() {
    for certificate in certificates() {
        assert_eq!(certificate.verify(&amended()), Ok(()));
        assert_eq!(certificate.verify(&manifest()).is_ok(), certificate.header.edition() == 0);
    }
    for (name, receipt, expected) in receipts() {
        // With a later manifest at hand, the holds cannot be of one that it does not know.
        let mut later = amended().amended();
        later.terms.min_deposit += 1;
        assert_eq!(receipt.verify(&later, None).map(drop), expected, "{name}");
    }
    for step in [2, 3] {
        assert_eq!(receipt(step, 1).verify(&manifest(), None), Err(BadReceipt::LaterManifest));
    }
}

#[test]
fn a_manifest_must_list_exactly_those_that_it_follows() {
    let read: Manifest = serde_json::from_str(&serde_json::to_string(&amended()).unwrap()).unwrap();
    assert_eq!((read.check(), read.head_id()), (Ok(()), manifest().head_id()));
    assert_eq!(read.alone().check(), Err(BadManifest::Earlier));
    let mut other = read;
    other.earlier[0].terms.min_deposit += 1;
    assert_eq!(other.check(), Err(BadManifest::Earlier));
}

#[test]
fn a_head_key_that_has_gone_never_returns() {
    assert_eq!(amended().may_replace(&manifest()), Ok(()));
    let back = Manifest { members: manifest().members, ..amended().amended() };
    assert_eq!(back.may_replace(&amended()), Err(BadAmendment::UsedKey(2)));
}
