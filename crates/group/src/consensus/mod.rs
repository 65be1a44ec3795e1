//! Terms, elections and commitment, which the `raft` library decides.
//!
//! The library is never ticked, since its time-outs are random: [`timers`] says when to act.

mod leading;
mod library;
#[cfg(test)]
mod model;
mod position;
mod streams;
#[cfg(test)]
mod tests;
mod timers;
mod wire;

use std::collections::VecDeque;

use bytes::Bytes;
use headwater_mutants::mutant;
use raft::StateRole;

use self::leading::Leading;
use self::library::{Decided, Library};
pub use self::position::Position;
use self::timers::Timers;
use self::wire::Kind;
pub use self::wire::RaftMessage;
use crate::pulse::Beat;
use crate::start::Floor;

/// Ids never leave a node: to itself each is the first voter.
const ME: u64 = 1;
const VOTERS: [u64; 3] = [ME, 2, 3];

/// One of the two other nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat(usize);

impl Seat {
    pub const BOTH: [Self; 2] = [Self(0), Self(1)];

    pub fn index(self) -> usize {
        self.0
    }

    pub fn other(self) -> Self {
        Self(1 - self.0)
    }

    fn id(self) -> u64 {
        VOTERS[self.0 + 1]
    }

    fn of(id: u64) -> Option<Self> {
        Self::BOTH.into_iter().find(|seat| seat.id() == id)
    }
}

/// How ready a node is to lead, and how it ranks beside the others.
#[derive(Debug, Clone, Copy, Default)]
pub struct Stance {
    pub will: Will,
    /// By seat: which of two equal candidates the other gives way to.
    pub gives_way_to: [bool; 2],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Will {
    #[default]
    Eager,
    Reluctant,
    Never,
}

/// What one poll leaves for the caller to do.
#[derive(Default)]
pub struct Progress {
    /// The term and position must be written, and this number given back to `on_written`.
    pub write: Option<u64>,
    /// Each may leave once all writes so far are durable, if it says so, and otherwise at once.
    pub messages: Vec<(Seat, RaftMessage, bool)>,
    /// Followers that are too far behind to be sent more entries.
    pub overrun: Vec<Seat>,
}

pub struct Consensus {
    raft: Library,
    /// None once its log has been a leader's, and so has all that this node can have forgotten.
    floor: Option<Floor>,
    stance: Stance,
    timers: Timers,
    /// By seat.
    beats: [Option<Beat>; 2],
    wake_at_us: u64,
    leading: Option<Leading>,
    /// Since it last handed over.
    failed_hand_overs: usize,
    patience_us: u64,
    has_timed_out: bool,
    /// Why it last stopped leading.
    pub why_deposed: &'static str,
    /// The term and seat of the leader that has sent this node an image, and every entry since.
    joined: Option<(u64, Seat)>,
    /// Each write under way, and the library's number for it unless an image has outdated that.
    writes: VecDeque<(u64, Option<u64>)>,
    last_write: u64,
    must_write: bool,
    /// The write that its vote waits for, and since when. Until that ends, the election has not
    /// failed, so it neither begins another nor encourages one.
    unsynced_vote: Option<(u64, u64)>,
    /// The term in which it has stood and timed out, until it hears of a leader or is one.
    undecided: Option<u64>,
}

impl Consensus {
    /// It casts no vote in `term` itself.
    pub fn new(term: u64, position: Position, floor: Floor, now_us: u64) -> Self {
        let vote = if mutant("vote-again-after-a-start") { raft::INVALID_ID } else { ME };
        Self {
            raft: Library::new(term, vote, position),
            floor: Some(floor),
            stance: Stance::default(),
            timers: Timers::new(0, now_us),
            beats: [None; 2],
            wake_at_us: now_us,
            leading: None,
            failed_hand_overs: 0,
            patience_us: headwater_head::STUCK_US,
            has_timed_out: false,
            why_deposed: "",
            joined: None,
            writes: VecDeque::new(),
            last_write: 0,
            must_write: false,
            unsynced_vote: None,
            undecided: None,
        }
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn position(&self) -> Position {
        let log = &self.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    /// The other node that leads in this term, as far as this one has heard.
    pub fn leader(&self) -> Option<Seat> {
        Seat::of(self.raft.leader_id)
    }

    /// Whether it gets each of its leader's entries.
    pub fn is_joined(&self) -> bool {
        self.joined.is_some_and(|(term, _)| term == self.term())
    }

    pub fn wake_at_us(&self) -> u64 {
        self.wake_at_us
    }

    pub fn floor(&self) -> Option<Floor> {
        self.floor
    }

    pub fn set_floor(&mut self, floor: Floor) {
        self.floor = self.floor.and(Some(floor));
    }

    fn may_vote_for(&self, log: Position) -> bool {
        self.floor.is_none_or(|floor| floor.admits(log))
    }

    pub fn set_stance(&mut self, stance: Stance) {
        let rank = stance.gives_way_to.into_iter().filter(|&gives_way| gives_way).count();
        self.timers.set_place(rank as u64, stance.will != Will::Eager);
        self.stance = stance;
    }

    pub fn set_beats(&mut self, beats: [Option<Beat>; 2], now_us: u64) {
        let (was_beating, was_echoed) = (self.is_leader_beating(), self.is_echoed());
        self.beats = beats;
        if was_beating && !self.is_leader_beating() {
            self.timers.on_beats_stopped(now_us);
        }
        if was_echoed && !self.is_echoed() {
            self.on_echoes_stopped(now_us);
        }
    }

    fn is_leader_beating(&self) -> bool {
        let beat = self.leader().and_then(|seat| self.beats[seat.0]);
        let is_current = |term| term == self.term() || mutant("heed-beats-of-any-term");
        matches!(beat, Some(Beat::Leads { term, .. }) if is_current(term))
    }

    fn is_echoed(&self) -> bool {
        self.beats.contains(&Some(Beat::Echo))
    }

    fn stand_at_us(&self) -> u64 {
        if self.is_leader_beating() { u64::MAX } else { self.timers.stand_at_us() }
    }

    pub fn on_new_link(&mut self, now_us: u64) {
        self.timers.on_new_link(now_us);
    }

    /// The link to that node is gone. It may come back with an older disk.
    pub fn on_link_lost(&mut self, seat: Seat, now_us: u64) {
        if self.leader() == Some(seat) {
            self.raft.forget_leader();
            self.timers.on_leader_gone(now_us);
        }
        // A stream ends with its link, at both ends.
        self.joined.take_if(|(_, leader)| *leader == seat);
        self.forget_follower(seat);
    }

    /// It needs another image before it takes entries again.
    pub fn leave(&mut self) {
        self.joined = None;
    }

    /// Returns the data of the entries that this adds to the log.
    pub fn step(&mut self, from: Seat, message: RaftMessage, now_us: u64) -> Vec<Bytes> {
        let was_beating = self.is_leader_beating();
        let entries = self.take(from, message, now_us);
        if was_beating && !self.is_leader_beating() {
            // An election has begun, and its own time-outs count from now.
            self.timers.on_leader_heard(now_us);
        }
        entries
    }

    fn take(&mut self, from: Seat, message: RaftMessage, now_us: u64) -> Vec<Bytes> {
        if asks_for_vote(&message) {
            let is_loyal = self.is_leader_beating() || self.timers.is_loyal(now_us);
            if !is_loyal && self.leader().is_some() {
                self.raft.forget_leader();
            }
            self.on_doubted();
        }
        if !self.admits(from, &message) {
            return Vec::new();
        }
        // A voter's disk may be far slower than this node's, and would be as slow in the next term.
        if (message.kind, message.is_refusal, message.term) == (Kind::Vote, false, self.term())
            && self.undecided.take() == Some(message.term)
            && !(mutant("ignore-late-votes") || mutant("elect-within-seconds"))
        {
            self.raft.resume_candidacy();
        }
        self.raft.step(from, &message);
        self.undecided.take_if(|_| self.raft.leader_id != raft::INVALID_ID);
        self.note_role(now_us);
        if message.term == self.term() {
            if self.leader() == Some(from) && matches!(message.kind, Kind::Append | Kind::Heartbeat)
            {
                self.timers.on_leader_heard(now_us);
            }
            self.on_follower_heard(from, now_us);
        }
        if message.term == self.term() { message.entries } else { Vec::new() }
    }

    fn admits(&mut self, from: Seat, message: &RaftMessage) -> bool {
        match message.kind {
            Kind::Append if message.term >= self.term() => {
                let follows_on = message.term == self.term() && message.position == self.position();
                self.joined = self.joined.filter(|_| follows_on);
                self.is_joined()
            }
            // No follower has an entry that its leader lacks.
            Kind::Appended
                if message.term == self.term()
                    && message.position.index > self.position().index =>
            {
                false
            }
            // A follower never refuses entries of its own term, so this only tells of a later one.
            Kind::Appended => !message.is_refusal || message.term > self.term(),
            Kind::TakeOver => self.is_joined() && self.stance.will != Will::Never,
            Kind::AskPreVote if self.is_vote_unsynced() => false,
            Kind::AskPreVote | Kind::AskVote if !self.may_vote_for(message.position) => false,
            Kind::AskPreVote | Kind::AskVote if self.leader() == Some(from) => {
                // Its own leader has stepped down.
                self.raft.forget_leader();
                true
            }
            Kind::AskPreVote if self.raft.state == StateRole::PreCandidate => {
                let gives_way = self.stance.gives_way_to[from.0];
                let is_better = (message.position, gives_way) > (self.position(), false);
                if is_better {
                    self.raft.withdraw();
                }
                is_better || message.term <= self.term()
            }
            _ => true,
        }
    }

    /// Its log is now the one that its leader had at `position`.
    pub fn take_image(&mut self, from: Seat, position: Position, now_us: u64) {
        assert_eq!(position.term, self.term(), "an image ends in its leader's term");
        self.raft = Library::new(self.term(), self.raft.vote, position);
        self.writes.iter_mut().for_each(|(_, ready)| *ready = None);
        (self.joined, self.must_write, self.floor) = (Some((position.term, from)), true, None);
        self.step(from, RaftMessage::bare(Kind::Append, position.term, position), now_us);
    }

    pub fn on_written(&mut self, write: u64) {
        while let Some((_, ready)) = self.writes.pop_front_if(|(number, _)| *number <= write) {
            ready.into_iter().for_each(|ready| self.raft.on_persisted(ready));
        }
    }

    pub fn poll(&mut self, now_us: u64) -> Progress {
        let has_overslept = self.timers.on_woken(self.wake_at_us, now_us);
        let mut progress = Progress::default();
        self.wake_at_us = u64::MAX;
        self.tend_followers(now_us, has_overslept, &mut progress);
        if !self.is_vote_unsynced()
            && let Some((_, since_us)) = self.unsynced_vote.take()
        {
            self.timers.on_vote_synced(now_us.saturating_sub(since_us), now_us);
        }
        self.stand_if_due(now_us);
        self.take_ready(now_us, &mut progress);
        if self.leading.is_none() {
            self.wake_at_us = self.stand_at_us();
        }
        progress
    }

    fn is_vote_unsynced(&self) -> bool {
        self.unsynced_vote.zip(self.writes.front()).is_some_and(|(vote, next)| next.0 <= vote.0)
    }

    fn stand_if_due(&mut self, now_us: u64) {
        if self.leading.is_some() || now_us < self.stand_at_us() {
            return;
        }
        self.raft.forget_leader();
        self.timers.on_leader_gone(now_us);
        self.timers.on_tried(now_us);
        let is_writing = self.is_vote_unsynced()
            || (self.raft.state == StateRole::Candidate && !self.writes.is_empty());
        if self.stance.will != Will::Never && self.may_vote_for(self.position()) && !is_writing {
            if self.raft.state == StateRole::Candidate {
                self.undecided = Some(self.term());
            }
            self.raft.campaign();
        }
    }

    fn take_ready(&mut self, now_us: u64, progress: &mut Progress) {
        let Some(Decided { number, must_sync, reads, messages }) = self.raft.take_decided() else {
            return;
        };
        self.on_confirmed(&reads, now_us);
        if must_sync || std::mem::take(&mut self.must_write) {
            self.last_write += 1;
            self.writes.push_back((self.last_write, Some(number)));
            progress.write = Some(self.last_write);
        }
        if self.writes.is_empty() {
            self.raft.on_persisted(number);
        }
        for (to, message) in messages.into_iter().filter_map(RaftMessage::from_raft) {
            match message.kind {
                Kind::Append if !self.note_sent(to, &message) => continue,
                Kind::AskVote => self.timers.on_election(now_us, to.0 == 0),
                Kind::Vote | Kind::PreVote if !message.is_refusal => {
                    self.timers.on_election(now_us, message.kind == Kind::Vote);
                }
                _ => {}
            }
            if matches!(message.kind, Kind::AskVote | Kind::Vote)
                && !message.is_refusal
                && !mutant("time-elections-without-the-disk")
            {
                self.unsynced_vote = Some((self.last_write, now_us));
            }
            let waits = Library::waits_for_disk(message.kind);
            progress.messages.push((to, message, waits));
        }
    }
}

fn asks_for_vote(message: &RaftMessage) -> bool {
    matches!(message.kind, Kind::AskPreVote | Kind::AskVote)
}
