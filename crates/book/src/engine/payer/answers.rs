//! Hearing what became of transfers. At any surprise the wallet drops them all, reads the book, and
//! signs again. What it has dropped may still be saved, which is then just another surprise.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use headwater_format::{Answer, Invalid, Refusal as Refused, Rejection, TransferId};
use headwater_mutants::mutant;

use super::Payer;
use super::lines::Line;
use super::signing::MAX_PIECES;
use super::suspicions::Suspicion;
use super::turns::Turn;
use super::warming::WARMED_AT_ONCE;
use crate::engine::Engine;
use crate::engine::reader::preparing::Stage;
use crate::flights::{Flight, Purpose, Shape};
use crate::*;

const PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(20))
    .with_max_delay(Duration::from_secs(2))
    .without_max_times();
/// A member keeps what it has called pending, even if that lacks room by its round. After this long
/// in a head that is saving, the rest go on without it.
const STUCK_MS: u64 = 3000;
/// What is set aside is tried again in the next block, or after this long.
const LONGEST_ASIDE_MS: u64 = 1000;
/// Half a second's worth, at the rate that a member gives a token whose transfers fail.
const MOST_STALE: usize = 500;
/// Until then a token may still have the credit to have them all read.
const STALE_MS: u64 = 300;
const MAX_DROPPED: usize = 65_536;

pub struct Setbacks {
    pauses: ExponentialBackoff,
    not_before_ms: u64,
    /// The read of the book that must come before the next link.
    pub read: u64,
    pub suspicion: Option<Suspicion>,
    pub connections: u64,
    pub turn: Turn,
    must_resend: bool,
    /// An id that is on its way has been cancelled.
    pub is_outdated: bool,
    /// When the first flight last changed, or the head was last seen not saving.
    pub moved_ms: u64,
    /// When transfers became stale, until they have been counted.
    clogged_ms: Option<u64>,
    /// These last until the next block, or that time.
    pub lacks_withdrawal_room: bool,
    pub lacks_entry_room: bool,
    block: (u64, u64),
    last_invalid: Option<Invalid>,
    /// The most pieces of a split.
    pub pieces: usize,
    /// So that the wallet does not take itself for another spender.
    pub dropped: HashSet<TransferId>,
}

impl Default for Setbacks {
    fn default() -> Self {
        Self {
            pauses: PAUSES.build(),
            not_before_ms: 0,
            read: 0,
            suspicion: None,
            connections: 0,
            turn: Turn::default(),
            must_resend: false,
            is_outdated: false,
            moved_ms: 0,
            clogged_ms: None,
            lacks_withdrawal_room: false,
            lacks_entry_room: false,
            block: (0, 0),
            last_invalid: None,
            pieces: MAX_PIECES,
            dropped: HashSet::new(),
        }
    }
}

impl Payer {
    /// The member's word that holds up the ids of this line.
    pub(super) fn awaited_answer(&self, line: Line) -> Option<Answer> {
        let lacks = |why| Some(Answer::Refused(Refused::Invalid(why)));
        match line {
            Line::Withdrawals | Line::List(_) => lacks(Invalid::UnpaidListFull),
            Line::Aside => self.setbacks.last_invalid.and_then(lacks),
            _ => self.flights.first()?.answer.filter(|it| !it.is_final()),
        }
    }

    pub(crate) fn on_answers(&mut self, answers: Vec<(u64, Answer)>) {
        for (tag, answer) in answers {
            if self.flights.answer(tag, answer) {
                self.setbacks.moved_ms = self.now_ms;
            }
        }
    }

    /// A member that works through stale transfers is not stuck, but may be slow to get past them.
    fn judge_stale(&mut self) {
        let (setbacks, now_ms) = (&mut self.setbacks, self.now_ms);
        if now_ms >= setbacks.moved_ms + STUCK_MS {
            self.flights.forget_stale();
        }
        let is_due = setbacks.clogged_ms.take_if(|it| now_ms >= *it + STALE_MS).is_some();
        if is_due
            && self.flights.stale() > MOST_STALE
            && !mutant("wallet-waits-behind-dropped-ones")
        {
            self.effects.notices.push(Notice::Clogged);
        }
    }

    /// Those on their way are about to become stale.
    fn expect_stale(&mut self) {
        if !self.flights.is_empty() {
            self.setbacks.moved_ms = self.now_ms;
            self.setbacks.clogged_ms.get_or_insert(self.now_ms);
        }
    }

    fn pause(&mut self) {
        self.setbacks.not_before_ms =
            self.now_ms + self.setbacks.pauses.next().unwrap_or_default().as_millis() as u64;
    }

    pub(crate) fn count_waiting(&self) -> usize {
        let lines = &self.lines;
        let lacks_room = self.setbacks.lacks_withdrawal_room || self.setbacks.lacks_entry_room;
        lines.early.len()
            + lines.withdrawals.len()
            + lines.lists.len()
            + if lacks_room { lines.aside.len() } else { 0 }
    }
}

impl<R: Rows> Engine<R> {
    pub(super) fn is_over_setback(&self) -> bool {
        self.payer.now_ms >= self.payer.setbacks.not_before_ms
            && self.reader.has_read_all(self.payer.setbacks.read)
    }

    pub(crate) fn judge_flights(&mut self) -> io::Result<()> {
        if self.reader.status.is_none_or(|it| !it.is_saving) {
            self.payer.setbacks.moved_ms = self.payer.now_ms;
        }
        self.payer.judge_stale();
        for count in 0.. {
            if count % WARMED_AT_ONCE == 0 {
                self.warm_landings();
            }
            let Some(first) = self.payer.flights.first() else { break };
            let is_stuck = self.payer.now_ms >= self.payer.setbacks.moved_ms + STUCK_MS;
            match first.answer {
                Some(Answer::Saved { snapshot }) if !first.shape.needs_reading() => {
                    self.land_through(1, snapshot, None)?;
                    continue;
                }
                Some(Answer::Saved { .. }) => self.reader.want_read_soon(),
                Some(Answer::Pending) | None if is_stuck => self.on_stuck(),
                Some(Answer::Pending) | None => {}
                Some(Answer::Refused(Refused::Invalid(why))) => self.on_invalid(why),
                Some(Answer::Refused(_) | Answer::Unknown) => self.on_refused(),
                Some(Answer::Rejected(Rejection::Expired)) => self.on_invalid(Invalid::Expired),
                Some(Answer::Rejected(Rejection::Malformed(flaw))) => self.on_invalid(flaw.into()),
                Some(Answer::Rejected(Rejection::Spent { by })) => self.on_spent(by),
                Some(Answer::Rejected(_) | Answer::Forgotten) => self.on_surprise(),
            }
            break;
        }
        Ok(())
    }

    /// The first `count` flights are saved, and the last of them in `snapshot`.
    pub(crate) fn land_through(
        &mut self,
        count: usize,
        snapshot: u64,
        withdrawal: Option<u64>,
    ) -> io::Result<()> {
        for _ in 0..count {
            let flight = self.payer.flights.land(self.payer.now_ms);
            if let Some((pocket, moves)) = flight.pocket {
                let purse = self.payer.purse(pocket);
                purse.land(moves);
                purse.blames = Default::default();
                self.payer.give_turn(pocket);
            }
            if let Some(book) = self.reader.book().filter(|_| flight.shape != Shape::NoLink) {
                match flight.shape {
                    Shape::Split if self.reader.stage == Stage::Ready => {
                        _ = self.reader.pass(book, flight.id, snapshot)
                    }
                    Shape::Payment if self.land_plainly(book, &flight, snapshot)? => {}
                    _ => self.append(book, flight.id, &flight.body(), snapshot, withdrawal)?,
                }
                self.reader.put_off_reading();
            }
            if let Some((pocket, _)) = flight.pocket {
                self.payer.lines.purses.let_rest(pocket);
            }
            match flight.purpose {
                Purpose::Refuses { key, has } => self.refuse_unaffordable(key, has),
                Purpose::Splits(_) => {
                    self.payer.setbacks.pieces = MAX_PIECES.min(2 * self.payer.setbacks.pieces)
                }
                Purpose::Probes => {
                    (self.reader.may_have_forgotten, self.reader.preparation.has_probed) =
                        (false, true)
                }
                Purpose::Ends(_) | Purpose::Lists(_) | Purpose::Chore => {}
            }
        }
        let setbacks = &mut self.payer.setbacks;
        setbacks.turn.note_saved(setbacks.moved_ms, self.payer.now_ms);
        (setbacks.pauses, setbacks.moved_ms, setbacks.must_resend) =
            (PAUSES.build(), self.payer.now_ms, false);
        setbacks.is_outdated &= !self.payer.flights.is_empty();
        self.payer.clock.hurry();
        Ok(())
    }

    fn refuse_unaffordable(&mut self, key: IdHash, has: u128) {
        match self.payer.open.get(&key).map(|it| it.task.verdict) {
            Some(None) => self.payer.decide(key, Err(Refusal::TooLittle { has })),
            _ => self.enqueue(key),
        }
    }

    /// No such answer says that the transfer failed: a copy may be saved already, or yet be.
    fn on_refused(&mut self) {
        if !std::mem::replace(&mut self.payer.setbacks.must_resend, true) {
            self.payer.flights.slow_down();
            self.payer.pause();
        } else if self.payer.now_ms >= self.payer.setbacks.not_before_ms {
            self.send_all_again();
        }
    }

    pub(crate) fn on_connected(&mut self) {
        self.payer.setbacks.connections += 1;
        self.send_all_again();
        self.payer.flights.forget_stale();
    }

    fn send_all_again(&mut self) {
        self.payer.expect_stale();
        (self.payer.setbacks.must_resend, self.payer.setbacks.moved_ms) =
            (false, self.payer.now_ms);
        // A member may refuse an order that has expired, and not reject it.
        let last_height = self.payer.flights.first().and_then(|it| it.body().valid_until);
        let has_expired =
            last_height.zip(self.reader.status).is_some_and(|(last, now)| last < now.height);
        match self.payer.setbacks.is_outdated
            || (has_expired && !mutant("wallet-resends-what-has-expired"))
        {
            true => {
                self.start_again();
                self.payer.setbacks.suspicion = None;
            }
            false => self.payer.flights.send_all_again(),
        }
    }

    fn on_stuck(&mut self) {
        let first = self.payer.flights.first().expect("it is stuck");
        let why = match &first.purpose {
            _ if first.answer.is_none() => return self.start_again(),
            Purpose::Splits(_) => Invalid::TooManyEntries,
            _ if first.shape == Shape::Withdrawal => Invalid::UnpaidListFull,
            _ if first.body().valid_from.is_some() => Invalid::NotYetValid,
            _ => Invalid::BadWitness,
        };
        self.on_invalid(why);
    }

    fn on_invalid(&mut self, why: Invalid) {
        let first = self.payer.flights.first().expect("it was refused");
        let expired = first.body().valid_until.filter(|_| why == Invalid::Expired);
        let has_money = first.pocket.is_some();
        let (from, keys) = (
            first.from,
            match &first.purpose {
                Purpose::Ends(key) => vec![*key],
                Purpose::Splits(keys) => keys.to_vec(),
                Purpose::Lists(keys) => keys.clone(),
                Purpose::Refuses { .. } | Purpose::Probes | Purpose::Chore => Vec::new(),
            },
        );
        match why {
            _ if mutant("wallet-sets-nothing-aside") => return self.on_surprise(),
            Invalid::BadWitness | Invalid::OtherBook => {
                self.reader.accounts.want_record(from.account());
                return self.on_surprise();
            }
            Invalid::TooManyRecords if keys.is_empty() => {
                self.reader.preparation.lacks_records = true;
                return self.on_surprise();
            }
            _ if keys.is_empty() => return self.on_surprise(),
            Invalid::UnpaidListFull => self.payer.setbacks.lacks_withdrawal_room = true,
            Invalid::TooManyEntries => {
                (self.payer.setbacks.lacks_entry_room, self.payer.setbacks.pieces) = (true, 1)
            }
            // One bad order must not hold up the rest.
            Invalid::Malformed(_) => self.payer.setbacks.pieces = 1,
            Invalid::Expired | Invalid::NotYetValid | Invalid::TooManyRecords => {}
            _ => return self.on_surprise(),
        }
        self.payer.setbacks.last_invalid =
            Some(why).filter(|it| !Answer::for_invalid(*it).is_final());
        self.start_again();
        for key in keys {
            self.set_aside(key, has_money);
            self.amend(key, |open| {
                open.seems_expired |= expired.is_some() && open.task.valid_until == expired
            });
        }
    }

    fn on_spent(&mut self, by: TransferId) {
        let first = self.payer.flights.first().expect("it was rejected");
        // A link may have lost its tip instead, which the book will show.
        if first.shape == Shape::NoLink && !self.payer.setbacks.dropped.contains(&by) {
            self.payer.counts.conflicts += 1;
            self.payer.effects.notices.push(Notice::OtherSpender(first.from));
        }
        self.on_surprise();
    }

    fn on_surprise(&mut self) {
        self.payer.pause();
        self.start_again();
    }

    /// Another writer has taken the tip. Its next pause is short, so the wallet must not back off.
    pub(super) fn try_again_at_once(&mut self) {
        (self.payer.setbacks.pauses, self.payer.setbacks.not_before_ms) = (PAUSES.build(), 0);
        self.payer.setbacks.turn.note_other_link();
        if self.reader.standing() == Standing::Current {
            self.payer.setbacks.turn.note_other_writer(self.payer.now_ms);
        }
    }

    fn start_again(&mut self) {
        self.payer.flights.slow_down();
        let blamed = self.payer.blame_offer();
        self.payer.setbacks.suspicion = self.payer.suspicion();
        self.drop_flights();
        blamed.into_iter().for_each(|key| self.amend(key, |open| open.line = Line::Aside));
        self.payer.setbacks.read = self.reader.want_all_read();
    }

    pub(crate) fn drop_flights(&mut self) {
        self.payer.expect_stale();
        self.payer.last_keys = None;
        (self.payer.setbacks.must_resend, self.payer.setbacks.is_outdated) = (false, false);
        self.payer.wholes.doubt_all();
        if !self.payer.flights.is_empty() {
            self.payer.setbacks.turn.note_loss();
        }
        for Flight { id, pocket, purpose, .. } in self.payer.flights.drop_all() {
            if let Some((pocket, _)) = pocket {
                self.payer.forget_purse(pocket);
                // Its orders may have waited for this merge.
                self.payer.give_turn(pocket);
                self.reader.preparation.swept.remove(&pocket.address);
                if self.payer.setbacks.dropped.len() >= MAX_DROPPED {
                    self.payer.setbacks.dropped.clear();
                }
                self.payer.setbacks.dropped.insert(id);
            }
            if let Purpose::Ends(key) | Purpose::Refuses { key, .. } = purpose {
                self.payer.open.entry(key).and_modify(|open| open.is_offer_seen = false);
                self.enqueue(key);
            } else if let Purpose::Lists(keys) = purpose {
                keys.into_iter().for_each(|key| self.enqueue(key));
            }
        }
    }

    /// The rest go on without it until the next block.
    pub(super) fn set_aside(&mut self, key: IdHash, keeps_money: bool) {
        if self.payer.lines.aside.is_empty() {
            self.payer.setbacks.block = self.next_block();
        }
        self.amend(key, |open| {
            open.line = Line::Aside;
            open.task.is_funded |= keeps_money;
        });
    }

    fn next_block(&self) -> (u64, u64) {
        (self.reader.height(), self.payer.now_ms + LONGEST_ASIDE_MS)
    }

    pub(super) fn recall_aside(&mut self) {
        let ((height, due_ms), next) = (self.payer.setbacks.block, self.next_block());
        if height != next.0 || self.payer.now_ms >= due_ms {
            let setbacks = &mut self.payer.setbacks;
            (setbacks.block, setbacks.lacks_entry_room, setbacks.lacks_withdrawal_room) =
                (next, false, false);
            self.payer
                .lines
                .aside
                .values()
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|key| self.enqueue(key));
        }
    }
}
