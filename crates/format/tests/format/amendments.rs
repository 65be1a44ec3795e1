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
        if let HeaderVersion::V3 { changing, landmarks, .. } = &mut header.version {
            *landmarks = vec![Hash([6; 32]); 2 * edition as usize];
            *changing = step.map(Box::new);
        }
        set_applied(&mut header, vec![Hash(ID.0)], Hash::default());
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

/// `first` and the `count` headers after it, which turn to the amended manifest at number 100.
fn chain_from(first: &Header, count: u64) -> Vec<Header> {
    let next = |before: &Header| {
        let (mut header, (parcels, events, forged)) = (before.clone(), Default::default());
        header.begin_round(&RoundInputs { number: before.number + 1, parcels, events, forged }, 3);
        if before.edition() == 0 && before.number == 99 {
            header.turn(&manifest(), &amended());
        }
        Some(header)
    };
    std::iter::successors(Some(first.clone()), next).take(count as usize + 1).collect()
}

fn descent(chain: &[Header], to: u64) -> Descent {
    let header = chain[chain.len() - 1].clone();
    let at = |number| Ok::<_, ()>(chain[(number - chain[0].number) as usize].clone());
    let ancestors = Ancestor::path((header.number, to), at).flatten().collect();
    let signatures = keys(header.edition()).map(|key| header.signed_by(&key)).into();
    Descent::new(&Certificate { header, signatures, unpaid: unpaid() }, ancestors, to).unwrap()
}

/// Of step 0, with the way to step `of` from `count` rounds later.
fn with_descent(of: usize, count: u64, edit: fn(&mut Descent)) -> Receipt {
    let mut descent = descent(&chain_from(&certificates()[of].header, count), 7);
    edit(&mut descent);
    let mut receipt = receipt(0, 0);
    receipt.snapshot.descent = Some(Box::new(descent));
    receipt
}

/// Each with its verdict under the amended manifest.
pub fn receipts() -> [(&'static str, Receipt, Result<(), BadReceipt>); 11] {
    let former = Err(BadCertificate::FormerMembers.into());
    let astray = Err(BadReceipt::Links);
    [
        ("signed only by the old members", receipt(0, 0), former),
        ("an ancestor of what the new members signed", with_descent(0, 290, |_| ()), Ok(())),
        ("an ancestor of what the old members signed", with_descent(0, 12, |_| ()), former),
        ("a rival of such an ancestor", with_descent(1, 250, |_| ()), astray),
        ("the way stops short", with_descent(0, 250, |it| _ = it.ancestors.pop()), astray),
        ("the way skips a header", with_descent(0, 250, |it| _ = it.ancestors.remove(1)), astray),
        (
            "the later certificate is false",
            with_descent(0, 250, |it| it.certificate.signatures.reverse()),
            Err(BadCertificate::Signature.into()),
        ),
        ("signed by the old members and held by the new", receipt(2, 1), Ok(())),
        ("after the turn", receipt(3, 1), Ok(())),
        ("signed by the new members and held by the old", receipt(3, 0), Err(BadReceipt::Holds)),
        ("after the amendment", receipt(4, 1), Ok(())),
    ]
}

#[test]
fn a_manifest_takes_only_what_all_of_its_members_vouch_for() {
    for certificate in certificates() {
        assert_eq!(certificate.verify_in_its_edition(&amended()), Ok(()));
        let former = (certificate.header.edition() == 0).then_some(BadCertificate::FormerMembers);
        assert_eq!(certificate.verify(&amended()).err(), former);
        assert_eq!(certificate.verify(&manifest()).is_ok(), certificate.header.edition() == 0);
    }
    for (name, receipt, expected) in receipts() {
        // With a later manifest at hand, the holds cannot be of one that it does not know.
        let mut later = amended().amended();
        later.terms.min_deposit += 1;
        assert_eq!(receipt.verify(&later, None).map(drop), expected, "{name}");
    }
    for step in [2, 3] {
        let held_by_new = receipt(step, 1);
        let verify = |manifest: &Manifest| held_by_new.verify(manifest, None).map(drop);
        assert_eq!(verify(&manifest()), Err(BadReceipt::LaterManifest));
        assert_eq!(held_by_new.snapshot.verify_by_later((0, &amended()), verify), Ok(()));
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

#[test]
fn an_old_receipt_needs_no_descent_if_firms_have_only_left() {
    let mut fewer = manifest().amended();
    fewer.members.pop();
    assert_eq!(receipt(0, 0).verify(&fewer, None), Ok(7));
}

#[test]
fn the_way_to_any_earlier_header_has_at_most_16_steps_for_each_level() {
    let chain = chain_from(&certificates()[0].header, 4_500);
    let longest = (7..4_507).step_by(3).map(|to| descent(&chain, to).ancestors.len()).max();
    assert!(longest <= Some(3 * 16 + 2), "{longest:?}");
}

#[test]
fn a_later_manifests_holds_do_not_vouch_for_a_version_1_header() {
    let mut header = header();
    set_applied(&mut header, vec![Hash(ID.0)], Hash::default());
    let snapshot = HeaderProof::new(&[], &certify(header));
    let holds = keys(1).map(|key| hold_v1(500, &key)).into();
    let receipt = Receipt { salt: None, snapshot, holds, ..receipt(0, 0) };
    assert_eq!(receipt.verify(&amended(), None), Err(BadCertificate::FormerMembers.into()));
    assert_eq!(receipt.verify(&manifest(), None), Err(BadReceipt::Holds));
}

/// From snapshot 7 on. Each has a certificate.
struct Certified(Vec<Header>);

impl Snapshots for Certified {
    fn saved(&self) -> u64 {
        self.0.len() as u64 + 6
    }

    fn header(&self, number: u64) -> std::io::Result<Option<Header>> {
        Ok(self.0.get(number as usize - 7).cloned())
    }

    fn certificate(&self, number: u64) -> std::io::Result<Option<std::sync::Arc<Certificate>>> {
        Ok(self.header(number)?.map(|header| {
            let signatures = keys(header.edition()).map(|key| header.signed_by(&key)).into();
            Certificate { header, signatures, unpaid: unpaid() }.into()
        }))
    }
}

#[test]
fn after_an_amendment_a_version_1_header_gets_a_receipt_that_verifies() {
    let chain = chain_from(&header(), 200);
    let holds = keys(1).map(|key| Hold::new(header().head, 207, chain[200].hash(), &key)).into();
    let made = SnapshotReceipt::assemble(7, holds, &Certified(chain.clone()));
    let mut receipt = made.unwrap().unwrap();
    assert_eq!(receipt.verify(&manifest(), None), Ok(header().reference()));
    assert_eq!(receipt.verify(&amended(), None), Err(BadCertificate::FormerMembers.into()));
    let certified = receipt.snapshot.certificate.header.reference().unwrap().number;
    receipt.snapshot.descent = Some(Box::new(descent(&chain, certified)));
    assert_eq!(receipt.verify(&amended(), None), Ok(header().reference()));
}
