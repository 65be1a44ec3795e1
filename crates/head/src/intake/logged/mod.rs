//! The transfers that are in this member's log, until each is saved or rejected.
//!
//! Invariant: none is called `pending` before it is on disk, and none is ever refused. So no disk,
//! however old, can contradict an answer, and every start may offer all that its log has.

mod makers;
#[cfg(all(test, target_os = "linux"))]
mod memory_tests;
mod orphans;
mod review;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use headwater_format::{Answer, Chunk, Hash, HeadId, Invalid, Refusal, Rejection, TransferId};
use headwater_mutants::mutant;
use headwater_state::{Checked, recall_shared};
use headwater_step::{LogPosition, weight};
use headwater_store::{LoggedAt, Record, Skipped, SkippedTransfer, Summary};

use self::makers::{Makers, WATCHED};
use self::orphans::Orphans;
use self::review::Reviews;
use super::Promised;
use crate::jobs::verdicts::Question;
use crate::outbox::Outbox;
use crate::request::Ticket;

/// The log carries a mebibyte of them, and files only what a later record pushes out.
const SKIPPED_PER_RECORD: usize = 32;

struct Transfer {
    /// As the log has them.
    bytes: Bytes,
    checked: Checked,
    /// None if its client was connected to an earlier process.
    ticket: Option<Ticket>,
    /// The key of its record.
    record: u64,
    /// A round has skipped it for this reason, which rejects it unless a copy was saved.
    flaw: Option<Invalid>,
    /// A current state has lacked one of its inputs, ever since this round.
    lacks_input_since: Option<u64>,
    /// Likewise for an input that [a stay may have paid out](Logged::look_for_paid_out).
    lacks_paid_out_since: Option<u64>,
    is_asked: bool,
    /// An earlier release logged it then, and may have refused it since.
    earlier: Option<LoggedAt>,
}

/// One chunk of the log.
struct Written {
    hash: Hash,
    /// Those of its transfers.
    numbers: Range<u64>,
    count: usize,
}

#[derive(Default)]
pub(super) struct Logged {
    /// By a number that rises in the order in which they came.
    transfers: BTreeMap<u64, Transfer>,
    next: u64,
    /// Those that are not in the lane.
    aside: BTreeSet<u64>,
    aside_weight: usize,
    /// Those that are only makers of others' inputs. They are neither in the lane, nor aside.
    watched: BTreeSet<u64>,
    pub makers: Makers,
    /// Those that have no client.
    unclaimed: HashMap<Bytes, u64>,
    /// By the first of their numbers.
    records: BTreeMap<u64, Written>,
    /// Those that may have to be ended, or cut down.
    outdated: BTreeSet<u64>,
    /// The numbers that are on their way to the disk. All below them are `pending`.
    writing: VecDeque<(Range<u64>, LogPosition)>,
    /// What the log says an earlier release left.
    refusable: Option<Vec<Hash>>,
    earlier_at_start: usize,
    promised: Promised,
    orphans: Orphans,
    reviews: Reviews,
    answers: Vec<(Ticket, Answer)>,
    /// Those that have ended unsaved, and that the log does not say so of yet.
    unsaved: Vec<SkippedTransfer>,
    /// Those that have ended, and that look-ups still find `pending`.
    closed: Vec<TransferId>,
}

impl Logged {
    /// Takes over what an earlier process or leader has logged.
    pub fn new(head: HeadId, member: usize, facts: &Summary) -> Self {
        let moments: HashMap<_, _> = facts.pending_at.iter().copied().collect();
        let (refusable, after) =
            (facts.refusable.clone(), facts.pending_after.unwrap_or(facts.saved()));
        let orphans = Orphans::of(head, &facts.skipped);
        let mut this = Self { refusable, orphans, ..Self::default() };
        let mut earlier = facts.refusable.clone();
        for chunk in facts.pending.iter() {
            // Each hash stands for one chunk, as a resend that was logged since can have it too.
            let take =
                |all: &mut Vec<_>| all.extract_if(.., |it| *it == chunk.hash()).next().is_some();
            let may_be_refused =
                earlier.as_mut().is_none_or(take) && !mutant("offer-what-was-refused");
            let at = LoggedAt { member, after, moment: moments.get(&chunk.hash()).copied() };
            for number in this.insert(chunk, recall(chunk), &[], may_be_refused.then_some(at)) {
                if this.watched.contains(&number) {
                    this.promised.watch(this.transfers[&number].checked.bytes());
                    continue;
                }
                this.earlier_at_start += usize::from(may_be_refused);
                this.promise(number);
                this.set_aside(number);
                this.let_claim(number);
            }
        }
        this
    }

    pub fn promised(&self) -> &Promised {
        &self.promised
    }

    /// How many are not in the lane.
    pub fn aside(&self) -> usize {
        self.aside.len()
    }

    /// The count and the weight of those, once they have been screened. An earlier release's fail from
    /// the start, and their resends are logged beside them.
    pub fn failing(&self) -> (usize, usize) {
        if self.reviews.has_had_state() {
            (self.aside.len(), self.aside_weight)
        } else {
            (self.earlier_at_start, 0)
        }
    }

    pub fn take_answers(&mut self) -> Vec<(Ticket, Answer)> {
        std::mem::take(&mut self.answers)
    }

    /// Logs a chunk of the lane. Returns the numbers of its transfers.
    pub fn add(&mut self, chunk: &Chunk, tickets: &[Ticket], out: &mut Outbox) -> Vec<u64> {
        let transfers = recall(chunk);
        self.watch_makers_of(&transfers, out);
        let logged_at = self.append(chunk, out);
        let numbers = self.insert(chunk, transfers, tickets, None);
        self.writing.push_back((numbers.clone(), logged_at));
        numbers.collect()
    }

    fn append(&mut self, chunk: &Chunk, out: &mut Outbox) -> LogPosition {
        if self.refusable.is_none() {
            self.log_refusable(self.records.values().map(|it| it.hash).collect(), out);
        }
        out.append(Record::Pending { replaces: false, chunks: vec![chunk.clone()] })
    }

    fn log_refusable(&mut self, chunks: Vec<Hash>, out: &mut Outbox) {
        self.refusable = Some(chunks);
        out.append(Record::Refusable(self.refusable.clone()));
    }

    fn insert(
        &mut self,
        chunk: &Chunk,
        transfers: Vec<Checked>,
        tickets: &[Ticket],
        earlier: Option<LoggedAt>,
    ) -> Range<u64> {
        let (record, count) = (self.next, chunk.count());
        self.next += count as u64;
        let numbers = record..self.next;
        self.records
            .insert(record, Written { hash: chunk.hash(), numbers: numbers.clone(), count });
        for (at, (bytes, mut checked)) in chunk.transfers().zip(transfers).enumerate() {
            // One that waits for long must not keep its whole chunk in memory.
            let bytes = Bytes::copy_from_slice(bytes);
            checked.move_to(bytes.slice(..checked.bytes().len()));
            if bytes.len() > checked.bytes().len() {
                self.watched.insert(record + at as u64);
            }
            let transfer = Transfer {
                bytes,
                checked,
                ticket: tickets.get(at).copied(),
                record,
                flaw: None,
                lacks_input_since: None,
                lacks_paid_out_since: None,
                is_asked: false,
                earlier,
            };
            self.orphans.on_logged(&transfer.checked);
            self.transfers.insert(record + at as u64, transfer);
        }
        numbers
    }

    fn promise(&mut self, number: u64) {
        let Some(Transfer { bytes, checked, ticket, .. }) = self.transfers.get(&number) else {
            return;
        };
        self.promised.open(checked.id, bytes.clone());
        self.answers.extend(ticket.map(|ticket| (ticket, Answer::Pending)));
    }

    /// Says `pending` of those that have reached the disk.
    pub fn tell_pending(&mut self, out: &Outbox) {
        let is_durable =
            |(_, at): &mut (_, LogPosition)| out.is_durable(*at) || mutant("pending-before-sync");
        while let Some((numbers, _)) = self.writing.pop_front_if(is_durable) {
            self.reviews.on_pending(numbers.clone());
            numbers.for_each(|number| self.promise(number));
        }
    }

    fn let_claim(&mut self, number: u64) {
        let transfer = &self.transfers[&number];
        if transfer.earlier.is_none() && !mutant("resend-as-new") {
            self.unclaimed.insert(transfer.bytes.clone(), number);
        }
    }

    /// Makes `ticket` the client of a transfer with these very bytes, if one has none. Its id would
    /// not do, as it may fail for its witnesses.
    pub fn claim(&mut self, ticket: Ticket, bytes: &[u8]) -> bool {
        // Even an empty map would hash the bytes.
        if self.unclaimed.is_empty() {
            return false;
        }
        let number = self.unclaimed.remove(bytes);
        let transfer = number.and_then(|number| self.transfers.get_mut(&number));
        transfer.map(|it| it.ticket = Some(ticket)).is_some()
    }

    fn set_aside(&mut self, number: u64) {
        self.aside.insert(number);
        self.aside_weight += weight(self.transfers[&number].bytes.len(), 1);
        self.reviews.on_news();
    }

    fn take_from_aside(&mut self, number: u64) {
        if self.aside.remove(&number) {
            self.aside_weight -= weight(self.transfers[&number].bytes.len(), 1);
        }
    }

    /// It has left the lane: saved, skipped, or as the head has ended.
    pub fn on_ran(&mut self, number: u64, result: Result<Answer, Option<Invalid>>) {
        let Some(transfer) = self.transfers.get_mut(&number) else { return };
        match result {
            Ok(saved) => self.end(number, saved),
            Err(skipped) => {
                transfer.flaw = skipped.filter(|&reason| Answer::for_invalid(reason).is_final());
                self.outdated.insert(transfer.record);
                self.set_aside(number);
            }
        }
    }

    fn remove(&mut self, number: u64) -> Option<Transfer> {
        self.take_from_aside(number);
        if self.watched.remove(&number) {
            self.makers.on_unwatched();
        }
        self.transfers.remove(&number).inspect(|it| _ = self.outdated.insert(it.record))
    }

    fn end(&mut self, number: u64, answer: Answer) {
        let is_watched = self.watched.contains(&number);
        let Some(Transfer { bytes, checked, ticket, .. }) = self.remove(number) else { return };
        self.orphans.on_answer(&checked, answer);
        if is_watched {
            return;
        }
        self.answers.extend(ticket.map(|ticket| (ticket, answer)));
        if self.unclaimed.get(&bytes) == Some(&number) {
            self.unclaimed.remove(&bytes);
        }
        let unsaved = reason_for(answer)
            .filter(|_| !mutant("forget-skipped"))
            .map(|reason| SkippedTransfer { id: checked.id, reason, bytes: bytes.to_vec() });
        self.unsaved.extend(unsaved);
        let is_promised = self.writing.front().is_none_or(|(numbers, _)| number < numbers.start);
        self.closed.extend(is_promised.then_some(checked.id));
    }

    /// Brings the log up to date. A record that still has a transfer in the lane can wait.
    pub fn write_ends(&mut self, out: &mut Outbox) {
        self.reject_orphans();
        if self.outdated.is_empty() {
            return;
        }
        self.drop_needless_makers();
        // These come before their ends, so that a restart finds one or the other.
        for some in std::mem::take(&mut self.unsaved).chunks(SKIPPED_PER_RECORD) {
            let mut transfers = Skipped::default();
            transfers.extend(some.iter().cloned());
            self.promised.add_skipped(&transfers);
            out.append(Record::Skipped { replaces: false, transfers });
        }
        self.promised.close(self.closed.drain(..));
        let mut ended = Vec::new();
        for key in std::mem::take(&mut self.outdated) {
            let Written { hash, numbers, count } = &self.records[&key];
            let (hash, left) = (*hash, || self.transfers.range(numbers.clone()));
            let is_in_lane = |it| !self.aside.contains(it) && !self.watched.contains(it);
            let must_wait =
                |(number, it): (_, &Transfer)| is_in_lane(number) || it.earlier.is_some();
            if left().count() == *count || left().any(must_wait) {
                continue;
            }
            match Chunk::pack_up_to(usize::MAX, left().map(|(_, it)| &it.bytes[..])).pop() {
                Some(rest) => {
                    let numbers = numbers.clone();
                    self.append(&rest, out);
                    let (hash, count) = (rest.hash(), rest.count());
                    self.records.insert(key, Written { hash, numbers, count });
                }
                None => _ = self.records.remove(&key),
            }
            ended.push(hash);
        }
        if !ended.is_empty() {
            out.append(Record::Ended(ended));
        }
    }

    /// What to ask history for the clients that are left once no round will follow. The transfers
    /// stay in the log, as their bytes are all that can prove a look-up's `rejected`.
    pub fn give_up(&mut self) -> impl Iterator<Item = (Ticket, Question)> + use<> {
        let promised = self.promised.clone();
        let all = std::mem::replace(self, Self { promised, ..Self::default() }).transfers;
        all.into_values()
            .filter_map(|it| Some((it.ticket?, Question::ran(&it.bytes, it.flaw).owed_if(true))))
    }
}

/// The transfers of a chunk of the log.
fn recall(chunk: &Chunk) -> Vec<Checked> {
    let mut all = recall_shared(chunk.shared_transfers());
    for one in all.iter_mut().filter(|it| it.fault().is_some()) {
        if let Some(bytes) = one.bytes().strip_suffix(WATCHED) {
            *one = Checked::recall(bytes);
        }
    }
    all
}

/// With this, history gives the same answer to a look-up.
fn reason_for(answer: Answer) -> Option<Invalid> {
    Some(match answer {
        Answer::Saved { .. } => return None,
        Answer::Rejected(Rejection::Unbalanced) => Invalid::Unbalanced,
        Answer::Rejected(Rejection::Expired) => Invalid::Expired,
        Answer::Rejected(Rejection::InputNeverMade) => Invalid::InputNeverMade,
        Answer::Rejected(Rejection::PayeeLeft) => Invalid::PayeeLeft,
        Answer::Rejected(Rejection::OwnerLeft) => Invalid::OwnerLeft,
        Answer::Refused(Refusal::Invalid(reason)) => reason,
        _ => Invalid::InputMissing,
    })
}
