//! History outlives the log, is filled in from others, and takes nothing false.

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_store::{
    Backlog, Cursor, Database, Disk, Filled, HistoryError, Horizon, Movement, Offer, Party,
    decode_part, encode_part, old_reads_of_this_thread,
};

use crate::head::*;
use crate::model::{MANIFEST, key, saved};

pub const NOT_HERE_YET: Answer = Answer::Refused(Refusal::NotHereYet);
const CAROL: u8 = 43;

/// A head, and each transfer with the snapshot that saved it.
pub struct Past {
    pub head: Head,
    pub paid: Vec<(Transfer, u64)>,
}

impl Past {
    /// Alice pays Bob in every round, and Carol once. The log keeps only its newest segments.
    pub fn new(head: Head, rounds: u64) -> Self {
        let past = Self::with_pauses(head, rounds, Head::keep_up);
        assert!(past.head.db.rounds().start > rounds / 2);
        past
    }

    pub fn with_pauses(mut head: Head, rounds: u64, pause: impl Fn(&Head)) -> Self {
        let (mut coin, mut left, mut paid) =
            (head.deposit(vec![alices(10_000)])[0], 10_000, vec![]);
        for round in 0..rounds {
            left -= 1;
            let payee = address(if round == 7 { CAROL } else { BOB });
            let outputs = vec![Output::new(1, payee), Output::new(left, address(ALICE))];
            let transfer = by_alice(Body::new(vec![coin], outputs));
            coin = EntryId::of_output(transfer.id(), 1);
            let snapshot = head.save(&[&transfer, &transfer]);
            paid.push((transfer, snapshot));
            pause(&head);
        }
        Self { head, paid }
    }

    fn last(&self) -> u64 {
        self.head.state.header().number
    }

    pub fn answer(&self, db: &Database, transfer: &Transfer) -> Answer {
        db.verdict(transfer.id(), None, None, saved(self.last())).unwrap()
    }

    fn feed(&self, db: &Database, party: Party) -> Result<Vec<Movement>, HistoryError> {
        let (mut all, mut next) = (Vec::new(), Cursor::default());
        while next.snapshot <= self.last() {
            let page = db.payments(party, next, 50, saved(self.last()))?;
            all.extend(page.movements);
            next = page.next;
        }
        Ok(all)
    }

    pub fn assert_whole(&self, db: &Database) {
        let at = saved(self.last());
        for (transfer, snapshot) in &self.paid {
            assert_eq!(self.answer(db, transfer), Answer::Saved { snapshot: *snapshot });
            let rival = by_alice(pay(&transfer.body.inputs, 1, ALICE));
            let answer = db.verdict(rival.id(), Some(&encode(&rival)), None, at).unwrap();
            assert_eq!(answer, Answer::Rejected(Rejection::Spent { by: transfer.id() }));
        }
        assert_eq!(self.answer(db, &by_alice(pay(&[EntryId([8; 32])], 1, BOB))), Answer::Unknown);
        for (transfer, snapshot) in self.paid.iter().step_by(9) {
            let settled = (snapshot + 100 > at.saved).then(|| db.saved_header(at.saved).unwrap());
            let at = Horizon { settled: settled.is_some(), ..at };
            let receipt = db.receipt(transfer.id(), at, holds(at.saved)).unwrap().unwrap();
            assert_eq!(receipt.verify(&MANIFEST, settled.as_ref()), Ok(*snapshot));
        }
        let all = self.feed(db, Party::Everyone).unwrap();
        for owner in [ALICE, BOB, CAROL] {
            let own = self.feed(db, Party::Address(address(owner))).unwrap();
            assert!(own.iter().eq(all.iter().filter(|it| it.address == address(owner))));
            assert_eq!(self.feed(db, Party::Owner(key(owner).public())).unwrap(), own);
            let balance = self.head.state.balance(&address(owner), Asset::COIN).0;
            assert_eq!(own.iter().map(Movement::change).sum::<i128>(), balance.into());
        }
    }

    /// Another member, whose disk is new. It has the last round.
    pub fn newcomer(&self) -> Head {
        self.head.copy_from(self.last())
    }
}

fn alices(amount: u64) -> Entry {
    Entry::new(amount, address(ALICE))
}

fn offer(from: &Database, to: &Database) -> Option<Vec<u8>> {
    match from.offer_history(to.wanted_history()?).unwrap() {
        Offer::Part(part) => Some(part),
        _ => None,
    }
}

/// Takes all that `from` can give.
pub fn fill(from: &Database, to: &Database) {
    while offer(from, to).is_some_and(|it| take_offer(to, &it) == Filled::Some) {}
    to.pause_filling(0, false).unwrap();
}

/// No settlement can need its history any more.
pub fn let_ledger_pass(head: &Head) {
    let number = head.db.certified().unwrap();
    crate::checkpoints::write_checkpoint(&head.db, number).unwrap();
    head.db.note_ledger_header(headwater_store::Payable { number, checkpoint: number });
}

pub fn files(head: &Head, suffix: &str) -> Vec<String> {
    head.disk.list().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
}

#[test]
fn every_answer_outlives_the_log_and_a_restart() {
    let mut past = Past::new(Head::busy(), 700);
    past.assert_whole(&past.head.db);
    past.head.restart();
    past.assert_whole(&past.head.db);
    let (parts, runs) = (files(&past.head, ".part").len(), files(&past.head, ".index").len());
    assert!(parts > 64 && runs < parts / 4, "{runs} runs for {parts} parts");
    let kept = (1..=past.last()).filter_map(|it| past.head.db.saved_certificate(it).unwrap());
    assert!(kept.count() < 400, "close rounds share a certificate");
}

#[test]
fn a_writer_that_is_far_behind_shares_out_segments() {
    let mut past = Past::with_pauses(Head::busy(), 200, |_| {});
    let db = past.head.db.clone();
    let [dropped, written] = [(); 2].map(|()| db.take_share().unwrap());
    assert!(db.take_share().is_none());
    past.head.keep_up();
    assert!(db.rounds().start < 100, "the log was cut past a share");
    past.assert_whole(&db);
    written.write().unwrap();
    drop(dropped);
    while db.write_history_on_threads().unwrap() != Backlog::None {}
    db.flush_history().unwrap();
    past.head.keep_up();
    assert!(db.rounds().start > 100);
    past.head.restart();
    past.assert_whole(&past.head.db);
}

#[test]
fn a_writer_that_is_far_behind_makes_the_same_parts_from_the_log_as_from_memory() {
    let late = Past::with_pauses(Head::busy(), 200, |_| {});
    late.head.keep_up();
    assert_eq!(files(&late.head, ".part"), files(&Past::new(Head::busy(), 200).head, ".part"));
}

#[test]
fn members_end_their_parts_at_different_rounds_and_a_groups_nodes_at_the_same() {
    let [first, mate, other] = [0, 0, 255].map(|funds| {
        let head = Head::busy();
        head.db.stagger_parts(&PublicKey([funds; 32]));
        let past = Past::new(head, 200);
        past.assert_whole(&past.head.db);
        files(&past.head, ".part")
    });
    assert_eq!(first, mate);
    assert!(other.len() > first.len(), "{} parts, and {}", other.len(), first.len());
}

#[test]
fn a_writer_that_keeps_up_reads_nothing_back() {
    let before = old_reads_of_this_thread();
    let past = Past::new(Head::busy(), 200);
    assert_eq!(old_reads_of_this_thread(), before);
    past.head.db.applied_round(1).unwrap();
    assert!(old_reads_of_this_thread() > before);
}

#[test]
fn an_accounts_feed_reads_only_its_own_rounds() {
    let past = Past::new(Head::busy(), 200);
    let own = format!("history/{:012}", past.paid[7].1 + 1);
    for part in files(&past.head, ".part").iter().filter(|name| **name > own) {
        past.head.disk.open(part).unwrap().resize(0).unwrap();
    }
    assert_eq!(past.feed(&past.head.db, Party::Address(address(CAROL))).unwrap().len(), 1);
    assert_eq!(past.head.db.wanted_history(), None);
}

#[test]
fn the_log_is_never_cut_ahead_of_history_whatever_its_limit() {
    let mut head = Head::busy();
    for _ in 0..200 {
        let last = head.save(&[]);
        head.db.upkeep(last).unwrap();
    }
    assert_eq!(head.db.rounds().start, 1);
    head.keep_up();
    assert!(head.db.rounds().start > 100);
}

#[test]
fn a_round_of_many_slices_reads_the_same_from_the_log_and_from_a_part() {
    let mut head = Head::busy();
    let coins: Vec<_> = (0..5)
        .flat_map(|_| {
            let coins = head.deposit(vec![alices(9); 64]);
            head.save(&[]);
            coins
        })
        .collect();
    let spend = |(index, coin): (usize, &EntryId)| {
        let mut body = pay(&[*coin], 9, if index % 100 == 99 { CAROL } else { BOB });
        body.outputs[0].to_main_ledger = index % 50 == 49;
        by_alice(body)
    };
    let transfers: Vec<_> = coins.iter().enumerate().map(spend).collect();
    let last = head.save(&transfers.iter().flat_map(|it| [it, it]).collect::<Vec<_>>());
    let mut past = Past { head, paid: transfers.into_iter().map(|it| (it, last)).collect() };
    let read = |past: &Past| {
        [Party::Everyone, Party::Address(address(CAROL))]
            .map(|party| past.feed(&past.head.db, party).unwrap())
    };
    let (from_log, round) = (read(&past), past.head.db.applied_round(last).unwrap());
    let whole = headwater_store::movements(&round, Party::Everyone);
    assert!(from_log[0].iter().filter(|it| it.cursor.snapshot == last).cloned().eq(whole));

    past.head.log.append(&[headwater_store::Record::Rebase(last)]).unwrap();
    assert_eq!(read(&past), from_log);
    assert_eq!(past.head.db.applied_round(last).unwrap(), round);
    let found = |(transfer, _): &(Transfer, _)| past.answer(&past.head.db, transfer);
    assert!(past.paid.iter().all(|paid| found(paid) == Answer::Saved { snapshot: last }));
}

#[test]
fn a_new_disk_says_not_here_yet_until_it_is_filled_in() {
    for head in [Head::busy(), Head::of_version_1()] {
        let past = Past::new(head, 1_600);
        let mut new = past.newcomer();
        assert_eq!(past.answer(&new.db, &past.paid[0].0), NOT_HERE_YET);
        assert!(matches!(past.feed(&new.db, Party::Everyone), Err(HistoryError::NotHereYet)));

        let newest = offer(&past.head.db, &new.db).unwrap();
        assert_eq!(take_offer(&new.db, &newest), Filled::Some);
        new.restart();
        assert_eq!(past.answer(&new.db, &past.paid[0].0), NOT_HERE_YET);
        fill(&past.head.db, &new.db);
        new.restart();
        past.assert_whole(&new.db);
    }
}

#[test]
fn history_that_nobody_has_is_gone_until_it_turns_up() {
    let past = Past::new(Head::busy(), 100);
    let (mut new, first) = (past.newcomer(), past.last());
    new.db.pause_filling(first, true).unwrap();
    new.restart();
    assert_eq!(past.answer(&new.db, &past.paid[0].0), Answer::Forgotten);
    let gone = past.feed(&new.db, Party::Address(address(BOB))).unwrap_err();
    let kept_ms = past.head.state.header().time_ms;
    assert!(
        matches!(gone, HistoryError::Gone { first: at, time_ms } if (at, time_ms) == (first, kept_ms))
    );
    fill(&past.head.db, &new.db);
    assert_eq!(new.db.history_from(), 1);
    past.assert_whole(&new.db);
}

type Lie = fn(&mut AppliedRound);

/// A version 1 header cannot expose the first two.
const LIES: [Lie; 9] = [
    |round| round.transfers[0].position += 1,
    |round| {
        round.events.push(HeadEvent { height: 1, kind: EventKind::WithdrawalsPaid { count: 0 } })
    },
    |round| round.transfers[0].debits[0].entry.address = address(CAROL),
    |round| round.transfers[0].debits.clear(),
    |round| round.transfers[0].transfer.witnesses[0].signature.0[0] ^= 1,
    |round| round.transfers[0].transfer.body.outputs[0].amount += 1,
    |round| round.transfers.clear(),
    |round| (round.header.time_ms, round.certificate) = (1, None),
    |round| round.certificate.as_mut().unwrap().signatures[1].signature.0[0] ^= 1,
];

pub fn take_offer(db: &Database, offer: &[u8]) -> Filled {
    let fill = |rounds| db.fill_history(&MANIFEST, rounds).unwrap();
    db.decode_offer(&MANIFEST, offer).unwrap().map_or_else(|unused| unused, fill)
}

#[test]
fn an_offer_that_unpacks_to_more_than_its_true_rounds_is_never_decoded() {
    fn repeat<T: Clone>(list: &mut Vec<T>) {
        list.resize(10_000, list[0].clone());
    }
    let paddings: [Lie; 6] = [
        |round| repeat(&mut round.transfers),
        |round| repeat(&mut round.transfers[0].debits),
        |round| repeat(&mut round.transfers[0].transfer.witnesses),
        |round| repeat(&mut round.transfers[0].transfer.body.outputs),
        |round| round.certificate.as_mut().unwrap().signatures.resize(40_000, Default::default()),
        |round| round.header.time_ms += 1,
    ];
    let past = Past::new(Head::busy(), 100);
    let new = past.newcomer();
    let sound = offer(&past.head.db, &new.db).unwrap();
    assert!(new.db.decode_offer(&MANIFEST, &sound).unwrap().is_ok());
    for (number, pad) in paddings.iter().enumerate() {
        let mut rounds = decode_part(&sound).unwrap().1;
        pad(rounds
            .iter_mut()
            .rfind(|it| it.certificate.is_some() && !it.transfers.is_empty())
            .unwrap());
        let padded = encode_part(&rounds).unwrap().1;
        assert!(decode_part(&padded).is_ok());
        let decoded = new.db.decode_offer(&MANIFEST, &padded).unwrap();
        assert!(matches!(decoded, Err(Filled::False(_))), "padding {number}");
    }
}

fn refuse_lies(head: Head, lies: &[Lie]) {
    let past = Past::new(head, 100);
    let new = past.newcomer();
    let (wanted, sound) = (new.db.wanted_history(), offer(&past.head.db, &new.db));
    let sound = sound.unwrap();
    for (number, lie) in lies.iter().enumerate() {
        let mut rounds = decode_part(&sound).unwrap().1;
        lie(rounds.iter_mut().skip(5).find(|round| round.certificate.is_some()).unwrap());
        let filled = take_offer(&new.db, &encode_part(&rounds).unwrap().1);
        assert!(matches!(filled, Filled::False(_)), "lie {number}: {filled:?}");
    }
    for offset in (0..sound.len()).step_by(41) {
        let mut bytes = sound.clone();
        bytes[offset] ^= 1;
        for bytes in [&bytes, &sound[..offset]] {
            assert!(matches!(take_offer(&new.db, bytes), Filled::False(_)));
        }
    }
    assert_eq!(new.db.wanted_history(), wanted);
}

#[test]
fn a_false_part_is_refused() {
    refuse_lies(Head::busy(), &LIES);
    refuse_lies(Head::of_version_1(), &LIES[2..]);
    assert!(with_mutant("trust-filled-history", || refuse_lies(Head::busy(), &LIES)).is_none());
}

#[test]
fn a_certified_rival_of_the_members_own_chain_is_refused() {
    let past = Past::new(Head::busy(), 100);
    let (new, mut rival) = (past.newcomer(), Head::busy());
    while rival.save(&[]) < past.last() {}
    let part = offer(&rival.db, &new.db).unwrap();
    assert!(matches!(take_offer(&new.db, &part), Filled::False(_)));
}

#[test]
fn rot_anywhere_in_history_gives_no_wrong_answer_and_is_mended() {
    let past = Past::new(Head::busy(), 100);
    let names = [files(&past.head, ".part"), files(&past.head, ".index")];
    for name in names.iter().flat_map(|names| [&names[0], &names[1]]) {
        let size = past.head.disk.open(name).unwrap().size().unwrap();
        for offset in [Some(30), Some(size / 2), Some(size - 30), Some(size - 1), None] {
            let mut own = past.head.copy();
            match offset {
                Some(offset) => assert!(own.disk.rot_at(name, offset)),
                None => own
                    .disk
                    .remove(name)
                    .and_then(|()| own.disk.folder("history").sync_directory())
                    .unwrap(),
            }
            own.restart();
            for (transfer, snapshot) in &past.paid {
                let answer = past.answer(&own.db, transfer);
                assert!([Answer::Saved { snapshot: *snapshot }, NOT_HERE_YET].contains(&answer));
            }
            while own.db.scrub_history().unwrap() {}
            fill(&past.head.db, &own.db);
            own.keep_up();
            own.restart();
            while own.db.scrub_history().unwrap() {}
            assert_eq!(own.db.wanted_history(), None, "{name} at {offset:?}");
            past.assert_whole(&own.db);
        }
    }
}

#[test]
fn two_members_with_different_damage_mend_each_other() {
    let past = Past::new(Head::busy(), 100);
    let (mut both, parts) = ([past.head.copy(), past.head.copy()], files(&past.head, ".part"));
    for (own, part) in both.iter_mut().zip(&parts[1..]) {
        assert!(own.disk.rot_at(part, 40));
        own.restart();
        while own.db.scrub_history().unwrap() {}
        assert!(own.db.wanted_history().is_some());
    }
    fill(&both[0].db, &both[1].db);
    fill(&both[1].db, &both[0].db);
    both.iter().for_each(|own| past.assert_whole(&own.db));
}

#[test]
fn readers_who_are_behind_together_read_each_block_once() {
    let mut past = Past::new(Head::busy(), 2000);
    past.head.db.flush_history().unwrap();
    let mut old_reads = |readers| {
        past.head.restart();
        let (before, at) = (old_reads_of_this_thread(), saved(past.last()));
        let mut turns = std::collections::VecDeque::from(vec![Cursor::default(); readers]);
        while let Some(from) = turns.pop_front() {
            let page = past
                .head
                .db
                .turn_of_payments(Party::Address(address(BOB)), from, 10_000, at)
                .unwrap();
            turns.extend((!page.caught_up).then_some(page.next));
        }
        old_reads_of_this_thread() - before
    };
    assert_eq!(old_reads(16), old_reads(1));
}
