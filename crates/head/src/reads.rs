//! Reads and look-ups, and the barrier that keeps them from being stale.
//!
//! A read is evaluated on the newest executed round, which is at or past all that this member has
//! signed. Its reply is then kept back until that round is saved.
//!
//! Invariant: a read that needs no peer never waits at the barrier, where it would put a peer in debt.

mod saved_entries;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Answer, Hold, Refusal, Rejection, TransferId};
use headwater_mutants::mutant;
use headwater_step::LogPosition;

use self::saved_entries::SavedEntries;
use crate::barrier::Barrier;
use crate::config::Identity;
use crate::evidence::Evidence;
use crate::intake::Promised;
use crate::jobs::Task;
use crate::jobs::awaited::Waiter;
use crate::jobs::state::read_cost;
use crate::jobs::verdicts::{Lookup, LookupResult};
use crate::links::Links;
use crate::outbox::Outbox;
use crate::request::{Failure, ReadValue, Reply, Request, Ticket};
use crate::timing::{DOWNLOAD_LOOK_US, ROUND_AFTER_US};

/// Of each kind, so that those which a stall holds up leave room for the others.
const MAX_WAITING_READS: usize = 8_192;
/// Rounds wait while a job reads the state, so it reads about this many records at most.
const RECORDS_PER_JOB: usize = 4_000;

struct Read {
    ticket: Ticket,
    request: Request,
    /// Of the transfer that it asks about, if the asker has them.
    bytes: Option<Bytes>,
    arrived_us: u64,
    /// The round on which it was evaluated, and what it found.
    value: Option<(u64, ReadValue)>,
    has_passed_barrier: bool,
    /// As it was when history was last asked.
    may_lack_skipped: bool,
}

impl Read {
    fn new(ticket: Ticket, request: Request, arrived_us: u64) -> Self {
        let (bytes, value, has_passed_barrier, may_lack_skipped) = Default::default();
        Self { ticket, request, bytes, arrived_us, value, has_passed_barrier, may_lack_skipped }
    }

    /// The transfer that it asks history about, if it does.
    fn transfer(&self) -> Option<TransferId> {
        match self.request {
            Request::Lookup { id } | Request::Receipt { id } => Some(id),
            _ => None,
        }
    }
}

/// A read that a job has. Dropping it drops the job's work.
struct Asked {
    read: Read,
    at_us: u64,
    waiter: Waiter,
}

fn queue_up(queue: &mut VecDeque<Read>, read: Read, out: &mut Outbox) {
    match queue.len() < MAX_WAITING_READS {
        true => queue.push_back(read),
        false => out.reply(read.ticket, Reply::Failed(Failure::Busy)),
    }
}

/// All that reads are answered from.
#[derive(Clone, Copy)]
pub(crate) struct Sources<'a> {
    pub evidence: Evidence<'a>,
    pub executed: u64,
    pub holds: &'a [Hold],
    pub promised: &'a Promised,
    /// Its group may have called a transfer `pending` that this node has yet to hear of.
    pub may_lack_skipped: bool,
}

pub(crate) struct Reads {
    identity: Arc<Identity>,
    /// At the barrier.
    waiting: VecDeque<Read>,
    /// Those that need only the state.
    local: VecDeque<Read>,
    saved_entries: SavedEntries,
    /// Those that history is being asked about.
    looking_up: BTreeMap<u64, Asked>,
    /// When history last answered one.
    answered_us: u64,
    /// Those whose history is being downloaded, each with when to look again.
    downloading: VecDeque<(u64, Read)>,
    /// Look-ups whose reads have failed. Their jobs will do nothing, but count against the limit.
    abandoned: usize,
    lookups_made: u64,
    /// An earlier process sealed this round, and so may have signed it.
    floor: u64,
    barrier: Barrier,
    sealed_us: Option<u64>,
    /// While a job reads the state, whether what it finds will count.
    is_reading_counted: Option<bool>,
    /// Operators' requests, whose replies wait for a record to be durable.
    acceptances: Vec<(Ticket, LogPosition)>,
}

impl Reads {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            barrier: Barrier::new(&identity),
            identity,
            waiting: VecDeque::new(),
            local: VecDeque::new(),
            saved_entries: SavedEntries::default(),
            looking_up: BTreeMap::new(),
            downloading: VecDeque::new(),
            answered_us: 0,
            abandoned: 0,
            lookups_made: 0,
            floor: 0,
            sealed_us: None,
            is_reading_counted: None,
            acceptances: Vec::new(),
        }
    }

    pub fn reseat(&mut self, identity: Arc<Identity>) {
        self.barrier.reseat(&identity);
        self.identity = identity;
    }

    /// A majority of this member's group confirms each read before it gets here.
    pub fn trust_group(&mut self) {
        self.barrier.on_vouched(u64::MAX);
    }

    /// No process that shares this member's watchtower signs without its knowledge.
    pub fn ask_tower_too(&mut self) {
        self.barrier.ask_tower_too();
    }

    /// With a watchtower, a missing pong only fails the read. The peer may have moved on to a
    /// successor, in a head that is saving.
    pub fn do_pongs_stall(&self) -> bool {
        !self.barrier.has_tower()
    }

    pub fn asked_us(&self) -> Option<u64> {
        self.barrier.asked_us()
    }

    /// At `asked_us` or later, the watchtower knew of no header above `highest`.
    pub fn on_tower(&mut self, asked_us: Option<u64>, highest: u64) {
        let confirmed_us = self.barrier.tower_us();
        let Some(asked_us) = asked_us.filter(|&at_us| Some(at_us) > confirmed_us) else { return };
        if !mutant("read-behind-tower") {
            self.raise_floor(highest);
            let is_current = |read: &&mut Read| {
                Some(read.arrived_us) <= confirmed_us
                    || read.value.as_ref().is_some_and(|(round, _)| *round >= highest)
            };
            self.waiting.iter_mut().skip_while(is_current).for_each(|read| read.value = None);
        }
        self.barrier.on_tower(asked_us);
    }

    pub fn raise_floor(&mut self, round: u64) {
        self.floor = self.floor.max(round);
    }

    pub fn forget_values(&mut self) {
        self.is_reading_counted = self.is_reading_counted.and(Some(false));
        self.waiting.iter_mut().chain(&mut self.local).for_each(|read| read.value = None);
        self.saved_entries = SavedEntries::default();
    }

    pub fn on_pong(&mut self, peer: usize, sent_us: u64) {
        self.barrier.on_pong(peer, sent_us);
    }

    /// Since when `peer` has left a read's ping unanswered.
    pub fn owed_since_us(&self, peer: usize) -> Option<u64> {
        self.barrier.owed_since_us(peer)
    }

    /// A read that is held up starts one round, as a transfer would. Every member then sees for
    /// itself what stands in the way.
    pub fn wants_round(&self, now_us: u64) -> bool {
        let confirmed_us = self.barrier.confirmed_us().max(self.barrier.tower_us());
        self.waiting.front().is_some_and(|read| {
            Some(read.arrived_us) > self.sealed_us.max(confirmed_us)
                && read.arrived_us + ROUND_AFTER_US <= now_us
        })
    }

    pub fn on_sealed(&mut self, now_us: u64) {
        self.sealed_us = Some(now_us);
    }

    /// Replies `Accepted` once all that has been logged so far is durable, or says that it cannot be.
    pub fn accept(&mut self, ticket: Ticket, out: &Outbox) {
        self.acceptances.push((ticket, out.appended()));
    }

    pub fn on_read(&mut self, ticket: Ticket, request: Request, from: Sources, out: &mut Outbox) {
        self.admit(Read::new(ticket, request, out.now_us()), from, out);
    }

    /// A look-up that has passed the barrier at another node gets whatever history says.
    pub fn on_recall(
        &mut self,
        ticket: Ticket,
        request: Request,
        bytes: Option<Bytes>,
        from: Sources,
        out: &mut Outbox,
    ) {
        let read = Read::new(ticket, request, out.now_us());
        self.admit(Read { bytes, has_passed_barrier: true, ..read }, from, out);
    }

    fn admit(&mut self, read: Read, from: Sources, out: &mut Outbox) {
        let in_history = self.looking_up.len() + self.downloading.len() + self.abandoned;
        let has_room = in_history < MAX_WAITING_READS && !self.is_history_crowded(out.now_us());
        // A final answer needs no barrier, so history is asked first.
        match (read.transfer(), &read.request) {
            (Some(id), _) if has_room => self.look_up(read, id, from, out),
            (None, &Request::SnapshotReceipt { snapshot }) if has_room => {
                let (at, holds) = (from.evidence.horizon, from.holds.to_vec());
                self.ask_history(read, Lookup::Snapshot { snapshot, at, holds }, out);
            }
            (Some(_), _) | (None, Request::SnapshotReceipt { .. }) => {
                out.reply(read.ticket, Reply::Failed(Failure::Busy))
            }
            (None, Request::ExecutedBalance { .. } | Request::SavedSubEntries { .. })
                if !mutant("all-reads-ask-peers") =>
            {
                queue_up(&mut self.local, read, out)
            }
            (None, _) => queue_up(&mut self.waiting, read, out),
        }
    }

    /// It is answering, but has long had no thread for a look-up. With more let in, each would begin
    /// just as its time runs out.
    fn is_history_crowded(&self, now_us: u64) -> bool {
        let brief_us = self.identity.tuning.read_timeout_us() / 4;
        let next = self.looking_up.values().find(|it| !it.waiter.has_job_begun());
        next.is_some_and(|it| it.at_us + brief_us < now_us)
            && now_us < self.answered_us + brief_us
            && !mutant("admit-every-look-up")
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
            && self.local.is_empty()
            && self.looking_up.is_empty()
            && self.downloading.is_empty()
            && self.acceptances.is_empty()
    }

    /// Gives every reply that has become possible.
    pub fn answer(&mut self, is_caught_up: bool, from: Sources, out: &mut Outbox) {
        let is_done = |(_, at): &mut (_, _)| out.is_durable(*at) || out.cannot_write();
        for (ticket, at) in self.acceptances.extract_if(.., is_done).collect::<Vec<_>>() {
            out.reply(
                ticket,
                if out.is_durable(at) { Reply::Accepted } else { Reply::AcceptedForNow },
            );
        }
        while let Some((_, read)) = self.downloading.pop_front_if(|it| out.reached_or_wake(it.0)) {
            self.admit(read, from, out);
        }
        self.fail_what_stayers_may_change(out);
        let horizon = from.evidence.horizon;
        // The caller takes the unsaved rounds back out, so there must be few of them.
        let knows_saved = horizon.saved > 0 && from.executed <= horizon.saved + MAX_OPEN_ROUNDS;
        let is_level = horizon.settled || (is_caught_up && from.executed >= self.floor);
        self.evaluate(is_level, is_caught_up || knows_saved, from, out);
        self.list_saved_entries(horizon.saved, out);
        if horizon.settled || mutant("read-without-peer") {
            self.barrier.on_vouched(u64::MAX);
        }
        let (confirmed_us, saved) = (self.barrier.confirmed_us(), horizon.saved);
        let saved = saved + u64::from(mutant("no-read-barrier"));
        let is_ready = |read: &mut Read| {
            read.value.as_ref().is_some_and(|(round, _)| *round <= saved)
                && Some(read.arrived_us) <= confirmed_us
        };
        while let Some(mut read) = self.waiting.pop_front_if(is_ready) {
            read.has_passed_barrier = true;
            match (read.transfer(), read.value.take()) {
                (None, Some((snapshot, ReadValue::Proof(proof)))) => {
                    let (at, holds) = (horizon, from.holds.to_vec());
                    self.ask_history(read, Lookup::Account { proof, snapshot, at, holds }, out);
                }
                (None, Some((snapshot, value))) => {
                    out.reply(read.ticket, Reply::Read { snapshot, value });
                }
                (id, _) => self.look_up(read, id.unwrap_or_default(), from, out),
            }
        }
    }

    /// A member may learn that a stay has left it out while a read waits, as it does at each start.
    fn fail_what_stayers_may_change(&mut self, out: &mut Outbox) {
        if !out.exposure.is_left_out || mutant("read-when-left-out") {
            return;
        }
        let own = self.identity.manifest.members[self.identity.me].keys.funds;
        for queue in [&mut self.waiting, &mut self.local] {
            queue.retain(|read| {
                let is_unknown = read.request.asks_of_others(own);
                if is_unknown {
                    out.reply(read.ticket, Reply::Failed(Failure::LeftOut));
                }
                !is_unknown
            });
        }
    }

    /// A listing waits only if it has an entry that may not be saved yet.
    fn list_saved_entries(&mut self, saved: u64, out: &mut Outbox) {
        let last = self.saved_entries.last(saved);
        let is_saved = |(_, value): &mut (u64, ReadValue)| {
            matches!(*value, ReadValue::NumberedSubEntries { newest, .. } if newest <= last)
                || mutant("list-unsaved-entries")
        };
        self.local.retain_mut(|read| match read.value.take_if(is_saved) {
            Some((round, ReadValue::NumberedSubEntries { lists, .. })) => {
                out.reply(
                    read.ticket,
                    Reply::SavedSubEntries { snapshot: round.min(saved), lists },
                );
                false
            }
            _ => true,
        });
    }

    fn evaluate(&mut self, is_level: bool, has_saved_state: bool, from: Sources, out: &mut Outbox) {
        let Some(state) = from.evidence.state else { return };
        let (mut requests, mut records) = (Vec::new(), 0);
        let local = self.local.iter_mut().take_while(|_| has_saved_state).take(RECORDS_PER_JOB / 2);
        let waiting = self.waiting.iter_mut().take_while(|_| is_level);
        for read in local.chain(waiting).filter(|read| read.value.is_none()) {
            match read_cost(&read.request) {
                0 => read.value = Some((from.executed, ReadValue::Barrier)),
                cost if records < RECORDS_PER_JOB && self.is_reading_counted.is_none() => {
                    records += cost;
                    requests.push((read.ticket, read.request.clone()));
                }
                _ => {}
            }
        }
        if !requests.is_empty() {
            self.is_reading_counted = Some(true);
            out.run(Task::Read { state: state.clone(), requests });
        }
    }

    pub fn on_evaluated(
        &mut self,
        round: u64,
        values: Vec<(Ticket, ReadValue)>,
        is_settled: bool,
        out: &mut Outbox,
    ) {
        let mut values: BTreeMap<_, _> = values.into_iter().collect();
        let is_counted = self.is_reading_counted.take() == Some(true);
        self.local.retain_mut(|read| {
            match values.remove(&read.ticket) {
                Some(value @ ReadValue::NumberedSubEntries { last, .. }) if is_counted => {
                    self.saved_entries.note(round, last);
                    read.value = Some((round, value));
                }
                None | Some(ReadValue::NumberedSubEntries { .. }) => {}
                Some(value) => {
                    out.reply(read.ticket, Reply::Executed { round, value });
                    return false;
                }
            }
            true
        });
        // The floor may have risen since the job began.
        if is_counted && (round >= self.floor || is_settled) {
            for read in self.waiting.iter_mut().filter(|read| read.value.is_none()) {
                read.value = values.remove(&read.ticket).map(|value| (round, value));
            }
        }
    }

    /// Gives up on the reads that have waited too long, and returns their tickets.
    pub fn take_overdue(&mut self, out: &mut Outbox) -> Vec<Ticket> {
        let timeout_us = self.identity.tuning.read_timeout_us();
        let mut is_overdue =
            |read: &mut Read| out.reached_or_wake(read.arrived_us.saturating_add(timeout_us));
        let overdue = std::iter::from_fn(|| self.waiting.pop_front_if(&mut is_overdue));
        let mut tickets: Vec<_> = overdue.map(|read| read.ticket).collect();
        while let Some(read) = self.local.pop_front_if(&mut is_overdue) {
            tickets.push(read.ticket);
        }
        for (_, Asked { read, .. }) in
            self.looking_up.extract_if(.., |_, it| is_overdue(&mut it.read))
        {
            self.abandoned += 1;
            tickets.push(read.ticket);
        }
        tickets
    }

    pub fn confirm(&mut self, links: &Links, out: &mut Outbox) {
        if let Some(newest_us) = self.waiting.iter().map(|read| read.arrived_us).max() {
            self.barrier.confirm(newest_us, links, out);
        }
    }

    fn look_up(&mut self, mut read: Read, id: TransferId, from: Sources, out: &mut Outbox) {
        read.may_lack_skipped = from.may_lack_skipped;
        let holds = matches!(read.request, Request::Receipt { .. }).then(|| from.holds.to_vec());
        let (bytes, skipped) = from.promised.find(&id).unzip();
        let (bytes, skipped) = (bytes.or(read.bytes.clone()), skipped.flatten());
        let Evidence { horizon: at, is_exposed, has_left, .. } = from.evidence;
        if is_exposed && !has_left && !mutant("read-while-exposed") {
            return out.reply(read.ticket, Reply::Failed(Failure::Exposed));
        }
        let is_leavers = is_exposed && has_left && !mutant("look-past-the-agreement");
        let lookup = Lookup::Transfer { id, bytes, skipped, at, holds, is_leavers };
        self.ask_history(read, lookup, out);
    }

    fn ask_history(&mut self, read: Read, lookup: Lookup, out: &mut Outbox) {
        self.lookups_made += 1;
        let waiter = Waiter::default();
        out.run(Task::Lookup { read: self.lookups_made, lookup, awaited: waiter.for_job() });
        self.looking_up.insert(self.lookups_made, Asked { read, at_us: out.now_us(), waiter });
    }

    pub fn on_lookup(
        &mut self,
        read: u64,
        found: io::Result<LookupResult>,
        awaits_store: bool,
        from: Sources,
        out: &mut Outbox,
    ) {
        self.answered_us = out.now_us();
        let Some(Asked { read, .. }) = self.looking_up.remove(&read) else {
            return self.abandoned = self.abandoned.checked_sub(1).expect("a look-up ends once");
        };
        let answer = match found {
            Ok(Err(answer)) => answer,
            Ok(Ok(proven)) => return out.reply(read.ticket, proven),
            Err(error) => {
                return out.reply(read.ticket, Reply::Failed(Failure::Disk(error.to_string())));
            }
        };
        let pending = read.transfer().and_then(|id| from.promised.pending(&id));
        let lacks_history = match answer {
            Answer::Saved { .. } => matches!(read.request, Request::Receipt { .. }),
            _ => answer == Answer::Refused(Refusal::NotHereYet) && pending.is_none(),
        };
        // The last try must have time to end. Waiting needs no peer, and starts no round.
        let waited_us = out.now_us() - read.arrived_us + 4 * DOWNLOAD_LOOK_US;
        if lacks_history && awaits_store && waited_us < self.identity.tuning.read_timeout_us() {
            return self.downloading.push_back((out.now_us() + DOWNLOAD_LOOK_US, read));
        }
        let answer = match answer {
            _ if answer.is_final() => answer,
            _ if pending.is_some() && !from.evidence.horizon.settled => Answer::Pending,
            _ if answer.is_unsure()
                && pending.is_some_and(|bytes| {
                    from.evidence.is_left_out(&bytes, |it| from.promised.unmade(it))
                }) =>
            {
                Answer::Rejected(Rejection::Settled)
            }
            Answer::Unknown if read.has_passed_barrier && read.may_lack_skipped => {
                Answer::Refused(Refusal::NotHereYet)
            }
            Answer::Refused(Refusal::NotHereYet) if awaits_store => answer,
            // An exposed member's reply fails as it leaves, so the barrier would add nothing.
            _ if read.has_passed_barrier || from.evidence.is_exposed => answer,
            _ => return queue_up(&mut self.waiting, read, out),
        };
        let reply = match read.request {
            Request::Receipt { .. } => Reply::Receipt(Err(answer)),
            _ => Reply::Lookup(answer),
        };
        out.reply(read.ticket, reply);
    }
}
