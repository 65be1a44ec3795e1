//! What clients are told, case by case.

use headwater_format::Answer::{Rejected, Saved, Unknown};
use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_store::{Horizon, Record, Skipped, SkippedTransfer};

use crate::head::*;
use crate::model::{TINY, key, open_fake, saved};

const NOT_HERE_YET: Answer = Answer::Refused(Refusal::NotHereYet);

fn refused(reason: Invalid) -> Answer {
    Answer::Refused(Refusal::Invalid(reason))
}

fn settled(snapshot: u64) -> Horizon {
    Horizon { saved: snapshot, settled: true }
}

impl Head {
    /// The same from memory and from index files.
    fn ask(&mut self, ask: impl Fn(&Self) -> Answer) -> Answer {
        let answer = ask(self);
        self.restart();
        assert_eq!(ask(self), answer);
        answer
    }

    fn submitted(&mut self, transfer: &Transfer, skipped: Option<Invalid>, at: Horizon) -> Answer {
        let bytes = encode(transfer);
        self.ask(|head| head.db.verdict(transfer.id(), Some(&bytes), skipped, at).unwrap())
    }

    fn looked_up(&mut self, transfer: &Transfer, at: Horizon) -> Answer {
        self.ask(|head| head.db.verdict(transfer.id(), None, None, at).unwrap())
    }
}

#[test]
fn saved_comes_first_and_only_within_the_horizon() {
    let mut head = Head::new();
    let transfer = by_alice(pay(&head.coins[..1], 100, BOB));
    let snapshot = head.save(&[&transfer, &transfer]);
    let last = head.save(&[&transfer]);
    for skipped in [None, Some(Invalid::InputMissing), Some(Invalid::BadWitness)] {
        assert_eq!(head.submitted(&transfer, skipped, settled(last)), Saved { snapshot });
    }
    assert_eq!(head.looked_up(&transfer, saved(snapshot - 1)), Unknown);
    assert_eq!(head.looked_up(&transfer, settled(snapshot - 1)), Rejected(Rejection::Settled));
}

#[test]
fn a_round_without_a_certificate_proves_nothing() {
    let mut head = Head::new();
    let [own, rival] = [BOB, ALICE].map(|to| by_alice(pay(&head.coins[..1], 100, to)));
    head.sign(&[&own]);
    assert_eq!(head.submitted(&own, None, settled(2)), NOT_HERE_YET);
    assert_eq!(head.submitted(&rival, None, settled(2)), NOT_HERE_YET);
}

#[test]
fn the_loser_of_rival_spends_learns_the_winner() {
    let mut head = Head::new();
    let winner = by_alice(pay(&head.coins[1..2], 100, BOB));
    let loser = by_alice(pay(&head.coins[..2], 200, BOB));
    let last = head.save(&[&winner, &loser]);
    let spent = Rejected(Rejection::Spent { by: winner.id() });
    assert_eq!(head.submitted(&loser, Some(Invalid::InputMissing), saved(last)), spent);
    assert_eq!(head.looked_up(&loser, saved(last)), spent);

    // A skipped transfer spends nothing.
    let third = by_alice(pay(&head.coins[..1], 100, BOB));
    assert_eq!(head.submitted(&third, None, saved(last)), Unknown);
}

#[test]
fn a_bad_witness_never_counts_against_the_id() {
    let mut head = Head::new();
    let good = by_alice(pay(&head.coins[..1], 100, BOB));
    let stolen = good.body.clone().sign([&key(BOB)]);
    let mut forged = good.clone();
    forged.witnesses[0].signature.0[3] ^= 1;
    let last = head.save(&[&stolen, &forged]);
    let bad = Some(Invalid::BadWitness);
    assert_eq!(head.submitted(&forged, bad, saved(last)), refused(Invalid::BadWitness));
    assert_eq!(head.looked_up(&good, saved(last)), Unknown);
    let snapshot = head.save(&[&good]);
    assert_eq!(head.looked_up(&good, saved(snapshot)), Saved { snapshot });

    // Nor does a forged copy show that the inputs were still unspent.
    head.forget();
    let last = head.save(&[&forged]);
    assert_eq!(head.submitted(&good, None, settled(last)), NOT_HERE_YET);
}

#[test]
fn a_skip_that_is_proof_needs_no_older_history() {
    let mut head = Head::new();
    head.forget();
    head.height = 9;
    let unbalanced = by_alice(pay(&head.coins[..1], 99, BOB));
    let expired = by_alice(Body { valid_until: Some(8), ..pay(&head.coins[..1], 100, BOB) });
    let malformed = by_alice(pay(&head.coins[..1], 0, BOB));
    let early = by_alice(Body { valid_from: Some(20), ..pay(&head.coins[..1], 100, BOB) });
    let last = head.save(&[&unbalanced, &expired, &malformed, &early]);
    assert_eq!(head.looked_up(&unbalanced, saved(last)), Rejected(Rejection::Unbalanced));
    assert_eq!(head.looked_up(&expired, saved(last)), Rejected(Rejection::Expired));
    let zero = Rejected(Rejection::Malformed(Flaw::ZeroAmount));
    assert_eq!(head.looked_up(&malformed, saved(last)), zero);
    assert_eq!(head.submitted(&malformed, None, saved(0)), zero);
    assert_eq!(head.looked_up(&early, saved(last)), refused(Invalid::NotYetValid));
    assert_eq!(head.looked_up(&early, settled(last)), Rejected(Rejection::Settled));

    let junk = head.db.verdict(TransferId::default(), Some(b"junk"), None, saved(last));
    assert_eq!(junk.unwrap(), Rejected(Rejection::Malformed(Flaw::Undecodable)));
    assert!(head.db.verdict(early.id(), Some(&encode(&expired)), None, saved(last)).is_err());
}

#[test]
fn a_transfer_saved_before_history_begins_is_never_rejected() {
    ask_for_one_saved_before_history_begins();
    assert!(with_mutant("guess-rejected", ask_for_one_saved_before_history_begins).is_none());
}

fn ask_for_one_saved_before_history_begins() {
    let mut head = Head::new();
    head.height = 5;
    let body = pay(&head.coins[..1], 100, BOB);
    let paid = by_alice(Body { valid_from: Some(5), valid_until: Some(6), ..body });
    head.save(&[&paid]);
    head.forget();
    assert_eq!(head.submitted(&paid, None, settled(2)), NOT_HERE_YET);
    head.save(&[]);
    head.height = 50;
    let last = head.save(&[&paid]);
    assert_eq!(head.submitted(&paid, Some(Invalid::InputMissing), saved(last)), NOT_HERE_YET);
    assert_eq!(head.looked_up(&paid, settled(last)), NOT_HERE_YET);
    head.db.pause_filling(3, true).unwrap();
    let answer = head.db.verdict(paid.id(), Some(&encode(&paid)), None, settled(last));
    assert_eq!(answer.unwrap(), Answer::Forgotten);
}

#[test]
fn history_that_covers_a_transfers_life_gives_it_an_answer() {
    for pruned in [false, true] {
        let mut head = Head::new();
        if pruned {
            head.forget();
        }
        head.save(&[]);
        let body = pay(&[EntryId([8; 32])], 100, BOB);
        let valid_from = pruned.then_some(2);
        let orphan = by_alice(Body { valid_from, valid_until: Some(6), ..body });
        head.height = 6;
        let skipped_in = head.save(&[&orphan]);
        let missing = Invalid::InputMissing;
        assert_eq!(head.submitted(&orphan, Some(missing), saved(skipped_in)), refused(missing));
        assert_eq!(head.submitted(&orphan, None, saved(skipped_in)), Unknown);
        assert_eq!(head.looked_up(&orphan, settled(skipped_in)), Rejected(Rejection::Settled));
        head.height = 7;
        let last = head.save(&[]);
        assert_eq!(head.looked_up(&orphan, saved(skipped_in)), refused(missing));
        assert_eq!(head.looked_up(&orphan, saved(last)), Rejected(Rejection::Expired));
        // The head settled on a snapshot that this member has not seen.
        assert_eq!(head.submitted(&orphan, None, settled(last + 1)), NOT_HERE_YET);
    }
}

#[test]
fn receipts_verify_also_through_links() {
    let mut head = Head::new();
    let transfers: Vec<_> =
        head.coins.iter().map(|&coin| by_alice(pay(&[coin], 100, BOB))).collect();
    let [first, second, third, unsent, ..] = &transfers[..] else { panic!() };
    let direct = head.save(&[first, first, second]);
    let linked = head.sign(&[third]).header.number;
    head.sign(&[]);
    let last = head.save(&[]);
    head.restart();
    let receipt = |it: &Transfer, at| head.db.receipt(it.id(), at, holds(last)).unwrap();
    for (transfer, snapshot, links) in [(first, direct, 0), (second, direct, 0), (third, linked, 2)]
    {
        let receipt = receipt(transfer, saved(last)).unwrap();
        assert_eq!(receipt.verify(&crate::model::MANIFEST, None), Ok(snapshot));
        assert_eq!(receipt.snapshot.links.len(), links);
    }
    assert_eq!(receipt(unsent, saved(last)), None);
    assert_eq!(receipt(third, saved(direct)), None);
}

#[test]
fn every_transfer_of_a_round_of_many_chunks_is_found() {
    use crate::model::{certificate, open_fake, round_of, transfer};
    use headwater_store::{FakeDisk, Record, StoreConfig};
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, StoreConfig::default());
    let round = round_of(1, &(0..9000).map(|nonce| encode(&transfer(nonce))).collect::<Vec<_>>());
    let certified = Record::Certified(certificate(round.header.clone()));
    log.append(&[Record::Round(round.clone())]).unwrap();
    log.append(&[certified]).unwrap();
    assert!(round.inputs.parcels[0].chunks.len() > 1);
    for _from_memory_then_from_the_index_file in 0..2 {
        for id in &round.results.ids {
            assert_eq!(db.verdict(*id, None, None, saved(1)).unwrap(), Saved { snapshot: 1 });
        }
        db.upkeep(0).unwrap();
    }
    assert!(headwater_store::Disk::list(&disk).unwrap().iter().any(|it| it.starts_with("index-")));
}

#[test]
fn a_pending_transfer_that_was_skipped_keeps_its_verdict_behind_any_number_of_others() {
    let mut head = Head::busy();
    let rival = by_alice(pay(&head.coins[..1], 100, BOB));
    let snapshot = head.save(&[&rival]);
    let large = |number: u64| {
        let outputs = vec![Output::new(number + 1, address(BOB)); 100];
        Transfer { body: Body::new(head.coins[..1].into(), outputs), ..rival.clone() }
    };
    let losers: Vec<_> = (0..800).map(large).collect();
    for chunk in losers.chunks(40) {
        let (mut transfers, reason) = (Skipped::default(), Invalid::InputMissing);
        transfers.extend(chunk.iter().map(|it| SkippedTransfer {
            id: it.id(),
            reason,
            bytes: encode(it),
        }));
        head.log.append(&[Record::Skipped { replaces: false, transfers }]).unwrap();
    }
    head.restart();
    let carried = open_fake(&head.disk.copy(), TINY).2.skipped;
    let older: Vec<_> = losers.iter().filter(|it| carried.get(&it.id()).is_none()).collect();
    assert!(older.len() > losers.len() / 2);
    for loser in older {
        let answer = head.db.verdict(loser.id(), None, None, saved(snapshot)).unwrap();
        assert_eq!(answer, Rejected(Rejection::Spent { by: rival.id() }));
    }
}

#[test]
fn a_resend_of_a_rejected_backlog_is_told_what_a_look_up_is() {
    let mut head = Head::busy();
    let first = by_alice(pay(&head.coins[..1], 100, BOB));
    let at = saved(head.save(&[&first]));
    let orphan = |number: u64| {
        let outputs = vec![Output::new(number + 1, address(BOB)); 100];
        Transfer { body: Body::new(vec![EntryId([7; 32])], outputs), ..first.clone() }
    };
    let orphans: Vec<_> = (0..800).map(orphan).collect();
    for chunk in orphans.chunks(40) {
        let (mut transfers, reason) = (Skipped::default(), Invalid::InputNeverMade);
        let skipped = |it: &Transfer| SkippedTransfer { id: it.id(), reason, bytes: encode(it) };
        transfers.extend(chunk.iter().map(skipped));
        head.log.append(&[Record::Skipped { replaces: false, transfers }]).unwrap();
    }
    head.restart();
    let resent = |it: &Transfer| {
        head.db.verdict(it.id(), Some(&encode(it)), Some(Invalid::InputMissing), at).unwrap()
    };
    for orphan in &orphans[..400] {
        assert_eq!(head.db.verdict(orphan.id(), None, None, at).unwrap(), resent(orphan));
        assert_eq!(resent(orphan), Rejected(Rejection::InputNeverMade));
    }
    let without = with_mutant("judge-bytes-without-the-files", || resent(&orphans[0]));
    assert_eq!(without, Some(refused(Invalid::InputMissing)));
}
