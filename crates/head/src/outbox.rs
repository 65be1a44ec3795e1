//! All that modules do to the outside: effects, the next wake-up, and their places in the log.
//!
//! Invariant: no more records are durable than were appended.

use headwater_format::Answer;
use headwater_step::LogPosition;
use headwater_store::Record;

use crate::config::Now;
use crate::exposure::Exposure;
use crate::interface::Effect;
use crate::jobs::{Done, Finished, Job, JobKind, Task};
use crate::log_speed::LogSpeed;
use crate::notice::Notice;
use crate::request::{Reply, Ticket};
use crate::rules::Rules;
use crate::timing::{HUNG_LOOK_US, HUNG_LOOKS, LONGEST_SLEEP_US};
use crate::unwritten::Unwritten;

/// Far longer than a step, so that only a stall gives a held record a sync of its own.
const HELD_US: u64 = 50_000;

/// Counts the looks that find a disk no further. A process that is paused takes none meanwhile.
#[derive(Default)]
struct Looks(Option<(u32, u64)>);

impl Looks {
    /// Returns when to look again.
    fn take(&mut self, now_us: u64) -> u64 {
        let (looks, looked_us) = self.0.get_or_insert((0, now_us));
        if *looked_us + HUNG_LOOK_US <= now_us {
            (*looks, *looked_us) = (looks.saturating_add(1), now_us);
        }
        // The poll that finds it hung has passed the stages that were waiting.
        let is_news = *looks == HUNG_LOOKS && *looked_us == now_us;
        if is_news { now_us + 1 } else { *looked_us + HUNG_LOOK_US }
    }

    fn show_a_hang(&self) -> bool {
        self.0.is_some_and(|(looks, _)| looks >= HUNG_LOOKS)
    }
}

pub(crate) struct Outbox {
    now: Now,
    effects: Vec<Effect>,
    wake_at_us: u64,
    overslept_us: u64,
    appended: LogPosition,
    durable: LogPosition,
    /// The last record, if it waits for another to share a sync with, and until when.
    held: Option<(Record, u64)>,
    unwritten: Unwritten,
    has_log_failed: bool,
    /// Since records have waited for this node's disk, and none was synced.
    unsynced_looks: Looks,
    log_speed: LogSpeed,
    /// The jobs that read history for clients, in any role, and the looks since one has ended.
    clients_reads: usize,
    unread_looks: Looks,
    /// Counts changes of role. Each job carries it.
    era: u64,
    role_era: u64,
    seat_era: u64,
    pub rules: Rules,
    pub exposure: Exposure,
}

impl Outbox {
    pub fn new(now: Now) -> Self {
        let (effects, appended, durable) = Default::default();
        Self {
            now,
            effects,
            wake_at_us: now.mono_us,
            overslept_us: 0,
            appended,
            durable,
            held: None,
            unwritten: Unwritten::default(),
            has_log_failed: false,
            unsynced_looks: Looks::default(),
            log_speed: LogSpeed::default(),
            clients_reads: 0,
            unread_looks: Looks::default(),
            era: 0,
            role_era: 0,
            seat_era: 0,
            rules: Rules::default(),
            exposure: Exposure::default(),
        }
    }

    pub fn set_now(&mut self, now: Now) {
        self.now = now;
    }

    /// Timers are not remembered: each stage of a poll asks again for the wake-up that it needs.
    pub fn begin_poll(&mut self, now: Now) {
        self.overslept_us = now.mono_us.saturating_sub(self.wake_at_us);
        (self.now, self.wake_at_us) = (now, now.mono_us + LONGEST_SLEEP_US);
    }

    /// How long after the wake-up that it asked for this poll began.
    pub fn overslept_us(&self) -> u64 {
        self.overslept_us
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    pub fn now(&self) -> Now {
        self.now
    }

    pub fn now_us(&self) -> u64 {
        self.now.mono_us
    }

    pub fn wake_at_us(&self) -> u64 {
        self.wake_at_us
    }

    /// Returns the wake-up that was asked for so far, and begins to collect another.
    pub fn take_wake_up(&mut self) -> u64 {
        std::mem::replace(&mut self.wake_at_us, self.now.mono_us + LONGEST_SLEEP_US)
    }

    pub fn wake_by(&mut self, at_us: u64) {
        self.wake_at_us = self.wake_at_us.min(at_us);
    }

    pub fn poll_again(&mut self) {
        self.wake_by(self.now_us());
    }

    /// Whether the time `at_us` has come. If not, the member wakes then.
    #[must_use]
    pub fn reached_or_wake(&mut self, at_us: u64) -> bool {
        let is_reached = at_us <= self.now_us();
        if !is_reached {
            self.wake_by(at_us);
        }
        is_reached
    }

    pub fn append(&mut self, record: Record) -> LogPosition {
        self.append_with_next(record);
        self.release_held();
        self.appended
    }

    /// For a record that nothing waits for. Each write is synced, and would hold up the next.
    pub fn append_with_next(&mut self, record: Record) {
        self.release_held();
        self.appended.0 += 1;
        self.rules.on_append(self.appended, &record);
        self.unwritten.on_append(self.appended, &record);
        self.held = Some((record, self.now_us() + HELD_US));
    }

    pub fn release_held(&mut self) {
        if let Some((record, _)) = self.held.take() {
            self.effects.push(Effect::Append(record));
            self.log_speed.on_sent_to_log(self.now_us());
        }
    }

    pub fn on_durable(&mut self, records: u64) {
        if self.durable < LogPosition(records) {
            (self.durable, self.unsynced_looks) = (LogPosition(records), Looks::default());
            let sent = self.appended.0 - u64::from(self.held.is_some());
            self.log_speed.on_synced(self.now_us(), records < sent);
        }
        self.rules.on_durable(self.durable);
        self.unwritten.on_durable(self.durable);
    }

    pub fn set_log_failed(&mut self, has_failed: bool) {
        self.has_log_failed = has_failed;
    }

    pub fn appended(&self) -> LogPosition {
        self.appended
    }

    pub fn durable(&self) -> LogPosition {
        self.durable
    }

    pub fn is_durable(&self, position: LogPosition) -> bool {
        position <= self.durable
    }

    pub fn is_all_durable(&self) -> bool {
        self.is_durable(self.appended)
    }

    /// No record is on its way to the disk, but for those that wait for a failed log.
    pub fn is_done_writing(&self) -> bool {
        self.is_all_durable() || self.has_log_failed
    }

    pub fn has_log_failed(&self) -> bool {
        self.has_log_failed
    }

    /// A leader's records wait for a majority too, which says nothing about its own disk.
    pub fn watch_disk(&mut self, is_own_disk: bool) {
        if self.held.as_ref().map(|it| it.1).is_some_and(|at_us| self.reached_or_wake(at_us)) {
            self.release_held();
        }
        if self.clients_reads > 0 {
            let next_us = self.unread_looks.take(self.now.mono_us);
            self.wake_by(next_us);
        }
        if self.is_done_writing() || !is_own_disk {
            return self.unsynced_looks = Looks::default();
        }
        let next_us = self.unsynced_looks.take(self.now.mono_us);
        self.wake_by(next_us);
    }

    /// At a group's leader, it may be its followers' disks.
    pub fn is_disk_slow(&self) -> bool {
        self.log_speed.is_slow(self.now_us())
    }

    pub fn has_disk_hung(&self) -> bool {
        self.unsynced_looks.show_a_hang()
    }

    pub fn have_reads_hung(&self) -> bool {
        self.unread_looks.show_a_hang()
    }

    /// What must happen with or without its record should wait no longer.
    pub fn cannot_write(&self) -> bool {
        self.has_log_failed || self.has_disk_hung()
    }

    /// What peers would wait for in vain, if only the disk could give it.
    pub fn stuck_rounds(&self) -> Unwritten {
        if self.cannot_write() { self.unwritten.clone() } else { Unwritten::default() }
    }

    pub fn push(&mut self, mut effect: Effect) {
        self.exposure.mask(&mut effect);
        self.rules.check(&effect);
        self.effects.push(effect);
    }

    pub fn run(&mut self, task: Task) {
        let job = Job(task, self.era);
        self.clients_reads += usize::from(job.kind() == JobKind::ClientDisk);
        self.push(Effect::Run(job));
    }

    /// For every job's result, also one that is outdated.
    pub fn on_done(&mut self, Done(finished, _): &Done) {
        if matches!(finished, Finished::Lookup { .. } | Finished::Verdicts { .. }) {
            self.clients_reads = self.clients_reads.checked_sub(1).expect("a job ends once");
            self.unread_looks = Looks::default();
        }
    }

    pub fn outdate_jobs(&mut self) {
        self.era += 1;
        self.role_era = self.era;
    }

    /// Drops the checks that are running, whose results name members by their old places.
    pub fn outdate_places(&mut self) {
        self.era += 1;
        self.seat_era = self.era;
    }

    /// Whether the module that asked for this job has been replaced since.
    pub fn is_outdated(&self, Done(finished, era): &Done) -> bool {
        (*era < self.role_era && finished.is_for_one_role())
            || (*era < self.seat_era && finished.names_places())
    }

    pub fn notify(&mut self, notice: Notice) {
        self.push(Effect::Notice(notice));
    }

    pub fn answer(&mut self, answers: Vec<(Ticket, Answer)>) {
        if !answers.is_empty() {
            self.push(Effect::Answers(answers));
        }
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.push(Effect::Reply { ticket, reply });
    }

    pub fn check_invariants(&self) {
        assert!(self.durable <= self.appended, "only appended records become durable");
    }
}
