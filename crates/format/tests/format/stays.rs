//! What follows from a stay, in which members 0 and 1 go on without member 2.

use std::io;
use std::sync::Arc;

use headwater_format::*;
use headwater_mutants::with_mutant;

use crate::fixture::*;
use crate::receipts::{applied, body};

pub fn stayers() -> Stayers {
    Stayers(vec![0, 1])
}

/// The ledger has absorbed one more deposit, of 9.
fn on_ledger(header: Header) -> HeadOnLedger {
    let mut balance: Amounts = [(Asset::COIN, 9u8)].into_iter().collect();
    balance.extend(header.all_totals().map(|it| (it.asset, it.deposited - it.withdrawn)));
    let (phase, absorbed) =
        (Phase::Closed { height: 50, blocks_left: 0 }, header.deposits.count + 1);
    let (certificate, amended, lists) = (certify(header), None, Default::default());
    HeadOnLedger { certificate, phase, balance, absorbed, amended, lists }
}

fn before_last() -> Header {
    let mut header = header_v2();
    set_applied(&mut header, applied(), Hash([0x99; 32]));
    header
}

pub fn last() -> Header {
    let mut header = before_last();
    let (parcels, events, forged) = Default::default();
    header.begin_round(&RoundInputs { number: 8, parcels, events, forged }, 3);
    header
}

pub fn next_life() -> (Manifest, Header) {
    on_ledger(last()).next_life(&manifest(), &stayers()).unwrap()
}

pub fn stay() -> Stay {
    let header = next_life().1;
    let signatures = head_keys()[..2].iter().map(|key| header.signed_by(key)).collect();
    let consents = [30, 31].map(|seed| stayers().consent(&manifest(), &key(seed))).into();
    let certificate = Certificate { header, signatures, unpaid: unpaid() };
    Stay { life: manifest().life(), stayers: stayers(), consents, certificate }
}

/// The life's manifest, once it has been amended.
pub fn amended() -> Manifest {
    let mut amended = next_life().0.amended();
    amended.terms.dispute_fee += 1;
    amended
}

fn undone() -> Header {
    let mut later = last();
    later.begin_round(&RoundInputs::derived(9), 3);
    later
}

/// Under [`amended`].
pub fn certificates() -> [(&'static str, Certificate, Result<(), BadCertificate>); 5] {
    [
        ("below the header that it settled on", certify(header_v2()), Ok(())),
        ("that header", certify(last()), Ok(())),
        ("a rival of it", certify(Header { time_ms: 1, ..last() }), Err(BadCertificate::Undone)),
        ("above it", certify(undone()), Err(BadCertificate::Undone)),
        ("the new life's first", stay().certificate, Ok(())),
    ]
}

pub struct ReceiptCase {
    pub name: &'static str,
    pub receipt: Receipt,
    /// Of the verifier's manifest.
    pub edition: u32,
    pub settled: Option<Header>,
    pub expected: Result<(), BadReceipt>,
}

/// From snapshot 7 to the new life's first, which alone has a certificate.
struct Across(Vec<Header>);

impl Snapshots for Across {
    fn saved(&self) -> u64 {
        next_life().1.number
    }

    fn header(&self, number: u64) -> io::Result<Option<Header>> {
        Ok(self.0.iter().find(|it| it.number == number).cloned())
    }

    fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>> {
        Ok(Some(stay().certificate.into()).filter(|_| number == self.saved()))
    }
}

/// For a transfer of snapshot 7, whose links lead through the stay's header to the new life's first.
pub fn receipts() -> [ReceiptCase; 5] {
    let (next, mut headers) = (next_life().0, vec![before_last(), last()]);
    while headers.len() < 66 {
        let mut header = headers[headers.len() - 1].clone();
        header.begin_round(&RoundInputs::derived(header.number + 1), 3);
        header.end_derived(&manifest(), &next);
        headers.push(header);
    }
    let receipt = Receipt::assemble(body(), &before_last(), applied(), vec![], &Across(headers));
    let receipt = receipt.unwrap().unwrap();
    let case = |name, edition, settled, expected| ReceiptCase {
        name,
        receipt: receipt.clone(),
        edition,
        settled,
        expected,
    };
    let other = Receipt { id: TransferId([7; 32]), transfer: None, ..receipt.clone() };
    [
        case("the new manifest", 1, None, Ok(())),
        case("the old manifest", 0, None, Err(BadReceipt::LaterManifest)),
        case("the old manifest and its last header", 0, Some(last()), Ok(())),
        case("another last header", 0, Some(undone()), Err(BadReceipt::LaterManifest)),
        ReceiptCase {
            receipt: other,
            ..case("another transfer", 0, Some(last()), Err(BadReceipt::Proof))
        },
    ]
}

#[test]
fn a_receipt_across_a_stay_needs_its_manifest_or_the_header_before_it() {
    for ReceiptCase { name, receipt, edition, settled, expected } in receipts() {
        let verdict = receipt.verify(&next_life().0.through(edition), settled.as_ref());
        assert_eq!(verdict, expected.map(|()| 7), "{name}");
    }
    for (name, certificate, expected) in certificates() {
        assert_eq!(certificate.verify(&amended()), expected, "{name}");
    }
}

#[test]
fn a_reader_passes_a_stay_only_with_a_seat_or_its_operators_word() {
    let story = || {
        let (old, (next, _)) = (manifest(), next_life());
        let [stayer, _, lost] = old.funds_keys()[..] else { panic!("three members") };
        let (outsider, stop) =
            (key(77).public(), |is_for_good| Some(Stop { edition: 1, is_for_good }));
        for (given, owners, expected) in [
            (&old, vec![stayer], None),
            (&old, vec![outsider, stayer, lost], None),
            (&old, vec![outsider], stop(false)),
            (&old, vec![], stop(false)),
            (&next, vec![outsider], None),
            (&old, vec![lost], stop(true)),
            (&next, vec![lost], stop(true)),
        ] {
            assert_eq!(amended().stop_for(given, &owners), expected);
        }
        assert_eq!(amended().within_life_of(&old), old);
        assert_eq!(amended().within_life_of(&next), amended());
    };
    story();
    assert_eq!(with_mutant("reader-follows-every-stay", story), None);
}

#[test]
fn the_first_header_counts_all_that_was_paid_out_as_withdrawn() {
    for last in [header(), header_v2(), last()] {
        let (next, first) = on_ledger(last.clone()).next_life(&manifest(), &stayers()).unwrap();
        assert_eq!((first.number, first.version_number()), (last.number + 65, 3));
        assert_eq!((first.manifest_hash(), first.head), (next.hash(), last.head));
        assert_eq!(
            (&first.member_totals[..], first.other_owners.count),
            (&last.member_totals[..2], 0)
        );
        assert_eq!((first.deposits.count, first.deposits.total), (5, last.deposits.total + 9));
        assert_eq!(first.deposits.approved, approved_hash(&[]));
        assert_eq!(
            first.withdrawals,
            Withdrawals { total: 50 + 900 + 100 + 9, ..last.withdrawals }
        );
        assert_eq!((first.ledger_height, first.checkpoint), (last.ledger_height, last.checkpoint));
        assert!(first.conserves_value() && first.highest_time_ms() == last.highest_time_ms());
    }
}

#[test]
fn each_manifest_names_its_life_by_itself() {
    let (second, first_header) = next_life();
    let mut amended = second.amended();
    amended.terms.dispute_fee += 1;
    assert_eq!(amended.may_replace(&second), Ok(()));
    for (manifest, life, version) in [
        (manifest().amended(), manifest().head_id(), 2),
        (second.clone(), HeadId(first_header.manifest_hash().0), 3),
        (amended.clone(), second.life(), 3),
    ] {
        assert_eq!((manifest.alone().life(), manifest.version), (life, version));
        assert_eq!((manifest.head_id(), manifest.check()), (first_header.head, Ok(())));
        assert_eq!(decode::<Manifest>(&encode(&manifest)).unwrap(), manifest.alone());
        let json = serde_json::to_string(&manifest).unwrap();
        assert_eq!(serde_json::from_str::<Manifest>(&json).unwrap(), manifest);
    }
    assert_eq!(second.may_replace(&manifest()), Err(BadAmendment::OtherPrevious));
    assert_eq!(Manifest { version: 2, ..second }.check(), Err(BadManifest::Version));
    amended.amends.as_mut().unwrap().life = Life::Continues(first_header.head);
    assert_eq!(amended.check(), Err(BadManifest::Earlier));
    assert_eq!(Vec::from_iter(amended.paid_out()), [&manifest().members[2].keys]);
}

#[test]
fn no_signed_header_of_the_new_life_has_the_number_of_an_open_round() {
    let story = || assert!(next_life().1.number > last().number + limits::MAX_OPEN_ROUNDS);
    story();
    assert_eq!(with_mutant("new-life-among-open-rounds", story), None);
}

#[test]
fn once_a_stay_is_known_no_certificate_above_its_header_counts() {
    let story = || {
        let (next, mut later) = (next_life().0, last());
        later.begin_round(&RoundInputs::derived(9), 3);
        let rival = Header { time_ms: 1, ..last() };
        for header in [later, rival] {
            let (certificate, undone) = (certify(header), BadCertificate::Undone);
            assert_eq!(certificate.verify(&manifest()), Ok(()));
            assert_eq!(certificate.verify(&next), Err(undone));
            assert_eq!(HeaderProof::new(&[], &certificate).verify(&next), Err(undone.into()));
        }
        for certificate in [certify(header_v2()), certify(last()), stay().certificate] {
            assert_eq!(certificate.verify(&next), Ok(()));
        }
    };
    story();
    assert_eq!(with_mutant("undone-certificates-count", story), None);
}

#[test]
fn signatures_lead_no_reader_into_another_life() {
    let story = || {
        let (next, first) = next_life();
        let mut known = KnownManifest::given(manifest());
        assert!(!known.prove(&next, 1) && !known.on_certified(&first));
        assert_eq!(known, KnownManifest::given(manifest()));
        let mut given = KnownManifest::given(next.clone());
        assert!(given.on_certified(&first));
        assert!(known.enter(&next) && !known.enter(&next));
        assert_eq!(known, given);
        assert!(known.prove(&next.amended(), 1));
    };
    story();
    assert_eq!(with_mutant("stay-proven-by-keys", story), None);
}

#[test]
fn a_stay_replaces_an_announcement_that_was_erased_but_no_manifest_in_force() {
    let (next, announced) = (next_life().0, crate::amendments::amended());
    for (in_force, is_entered) in [(0, true), (1, false)] {
        let mut known = KnownManifest::given(announced.clone());
        known.prove(&announced, in_force);
        assert_eq!(known.enter(&next), is_entered);
        assert_eq!(**known.newest(), *if is_entered { &next } else { &announced });
        assert_eq!(known.in_force(), known.newest());
    }
}
