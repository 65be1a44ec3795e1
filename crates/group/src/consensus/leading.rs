//! What only a leader does: propose, stream, have its term confirmed, and hand over.

use headwater_head::{STUCK_US, backed_off_us};
use headwater_mutants::mutant;
use raft::{ReadState, StateRole};

use super::streams::Stream;
use super::{Consensus, Position, Progress, RaftMessage, Seat};
use crate::timing::{HAND_OVER_US, LONELY_US, LOOK_US, PING_US};

#[derive(Debug)]
pub(super) struct Leading {
    term: u64,
    /// The index of this term's first entry.
    first: u64,
    streams: [Option<Stream>; 2],
    heard_us: u64,
    echoed_us: u64,
    /// None if the next ping is due at once.
    pinged_us: Option<u64>,
    /// Who is to take over, and once it has been told, by when.
    heir: Option<Seat>,
    hand_over_until_us: Option<u64>,
    /// Set once a hand-over has failed in this term. Rounds go on until then.
    rests_until_us: Option<u64>,
    /// Confirmations of the term are numbered, and one is under way at a time.
    wanted: u64,
    asked: u64,
    confirmed: u64,
}

impl Consensus {
    /// Whether it has won its term.
    pub fn is_leader(&self) -> bool {
        self.leading.is_some()
    }

    /// The newest entry on a majority, once this leader's first is.
    pub fn committed(&self) -> Option<u64> {
        let (leading, log) = (self.leading.as_ref()?, &self.raft.raft_log);
        (log.committed >= leading.first || mutant("commit-before-own-entry"))
            .then_some(log.committed)
    }

    /// The newest entry on this node's own disk.
    pub fn persisted(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    /// The newest entry that the follower has synced, if it is being sent them.
    pub fn acknowledged(&self, seat: Seat) -> Option<u64> {
        self.leading.as_ref()?.streams[seat.0].as_ref()?;
        Some(self.raft.prs().get(seat.id())?.matched).filter(|&matched| matched > 0)
    }

    pub fn is_handing_over(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| leading.heir.is_some())
    }

    pub fn may_propose(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| leading.hand_over_until_us.is_none())
    }

    /// Returns the entry's index.
    ///
    /// # Panics
    /// Unless it [may](Self::may_propose).
    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        assert!(self.is_leader(), "only a leader proposes");
        self.raft.propose(data);
        self.position().index
    }

    /// Sends that follower each entry from now on. The caller sends it an image of the log so far.
    pub fn open_stream(&mut self, seat: Seat) -> Position {
        let position = self.position();
        if let Some(leading) = &mut self.leading {
            leading.streams[seat.0] = Some(Stream::default());
            self.raft.send_after(seat, position.index);
        }
        position
    }

    /// Sends that follower no more entries, and forgets what it had acknowledged.
    pub fn forget_follower(&mut self, seat: Seat) {
        if let Some(leading) = &mut self.leading {
            leading.streams[seat.0] = None;
            self.raft.forget_follower(seat);
        }
    }

    /// Once [`Self::confirmed`] reaches the number returned, a majority has stood by this term
    /// since this call.
    pub fn confirm(&mut self) -> u64 {
        self.leading.as_mut().map_or(u64::MAX, |leading| {
            leading.wanted = leading.asked + 1;
            leading.wanted
        })
    }

    pub fn confirmed(&self) -> u64 {
        let is_assumed = mutant("echoes-confirm-the-term") && self.is_echoed();
        self.leading.as_ref().map_or(0, |it| if is_assumed { it.wanted } else { it.confirmed })
    }

    /// It may still propose, until [`Self::tell_heir`].
    pub fn hand_over(&mut self, to: Seat) {
        self.leading.iter_mut().for_each(|leading| _ = leading.heir.get_or_insert(to));
    }

    pub fn rests_until_us(&self) -> Option<u64> {
        self.leading.as_ref()?.rests_until_us
    }

    /// How long it leads while its followers echo its beats, and answer nothing else.
    pub fn set_patience(&mut self, patience_us: u64) {
        self.patience_us = patience_us;
    }

    /// Whether that has run out since the last call.
    pub fn take_time_out(&mut self) -> bool {
        std::mem::take(&mut self.has_timed_out)
    }

    /// The heir must sync the last entry, and then its vote.
    fn hand_over_us(&self) -> u64 {
        backed_off_us(HAND_OVER_US, self.failed_hand_overs)
    }

    pub fn tell_heir(&mut self, now_us: u64) {
        let patience_us = self.hand_over_us();
        if let Some(Leading { heir: Some(to), hand_over_until_us: until_us @ None, .. }) =
            &mut self.leading
        {
            *until_us = Some(now_us + patience_us);
            self.raft.transfer_leader(*to);
        }
    }

    /// Stops leading. The next leader's term will be above `term`.
    pub fn step_down(&mut self, term: u64, now_us: u64) {
        self.raft.step_down(term);
        self.note_role(now_us);
        self.why_deposed = "it has stepped down";
    }

    /// Stops leading, and leaves the others time to notice that and to elect one of themselves.
    pub fn resign(&mut self, why: &'static str, now_us: u64) {
        self.step_down(0, now_us);
        self.why_deposed = why;
        self.timers.on_leader_gone(now_us + LONELY_US);
    }

    pub(super) fn note_role(&mut self, now_us: u64) {
        let term = (self.raft.state == StateRole::Leader).then(|| self.term());
        if let Some(ended) = self.leading.take_if(|leading| Some(leading.term) != term) {
            self.why_deposed = match ended.heir {
                Some(_) => "it has handed over",
                None => "its followers missed its heartbeats, or lost their links to it",
            };
            if ended.heir.is_some() {
                self.failed_hand_overs = 0;
            }
            self.timers.on_leader_heard(now_us);
            self.timers.on_leader_gone(now_us + LOOK_US);
        }
        if let Some(term) = term.filter(|_| self.leading.is_none()) {
            self.floor = None;
            self.leading = Some(Leading {
                term,
                first: self.position().index,
                streams: [None, None],
                heard_us: now_us,
                echoed_us: now_us,
                pinged_us: None,
                heir: None,
                hand_over_until_us: None,
                rests_until_us: None,
                wanted: 0,
                asked: 0,
                confirmed: 0,
            });
            Seat::BOTH.into_iter().for_each(|seat| self.forget_follower(seat));
        }
    }

    pub(super) fn on_follower_heard(&mut self, seat: Seat, now_us: u64) {
        let acknowledged = self.acknowledged(seat).unwrap_or(0);
        let Some(leading) = &mut self.leading else { return };
        leading.heard_us = now_us;
        leading.streams[seat.0].iter_mut().for_each(|it| it.on_acknowledged(acknowledged));
    }

    /// That node's bytes are arriving, so its pings or its answers to them may be behind those.
    pub fn on_sign_of_life(&mut self, seat: Seat, now_us: u64) {
        self.on_follower_heard(seat, now_us);
        if self.leader() == Some(seat) {
            self.timers.on_leader_heard(now_us);
        }
    }

    pub(super) fn on_echoes_stopped(&mut self, now_us: u64) {
        self.leading.iter_mut().for_each(|leading| leading.echoed_us = now_us);
    }

    /// A follower that has given this leader up goes back to it only on a ping or an entry.
    pub(super) fn on_doubted(&mut self) {
        self.leading.iter_mut().for_each(|leading| leading.pinged_us = None);
    }

    /// Returns whether these entries may go to that follower.
    pub(super) fn note_sent(&mut self, to: Seat, append: &RaftMessage) -> bool {
        let stream = self.leading.as_mut().and_then(|leading| leading.streams[to.0].as_mut());
        // An empty one would only ask for an acknowledgement that is already on its way.
        let Some(stream) = stream.filter(|_| !append.entries.is_empty()) else { return false };
        let indexed = (append.position.index + 1..).zip(&append.entries);
        indexed.for_each(|(index, data)| stream.on_sent(index, data.len()));
        true
    }

    pub(super) fn on_confirmed(&mut self, reads: &[ReadState], now_us: u64) {
        let Some(leading) = &mut self.leading else { return };
        // What waited for this, and the next request for one, are taken up by the next poll.
        if reads.iter().any(|read| read.request_ctx == context(leading)) {
            (leading.confirmed, self.wake_at_us) = (leading.asked, now_us);
        }
    }

    pub(super) fn tend_followers(&mut self, now_us: u64, overslept: bool, progress: &mut Progress) {
        let (is_established, is_echoed) = (self.committed().is_some(), self.is_echoed());
        let rest_us = 2 * self.hand_over_us();
        let Some(leading) = &mut self.leading else { return };
        if overslept {
            leading.heard_us = leading.heard_us.max(now_us.saturating_sub(LONELY_US / 2));
        }
        let lonely_at_us = leading.heard_us.max(leading.echoed_us) + LONELY_US;
        let stuck_us =
            if mutant("lead-with-stuck-replication") { 100 * STUCK_US } else { self.patience_us };
        let stuck_at_us = leading.heard_us + stuck_us;
        let gives_up_at_us = if is_echoed { stuck_at_us } else { stuck_at_us.min(lonely_at_us) };
        if gives_up_at_us <= now_us {
            self.has_timed_out = is_echoed;
            return self.resign(
                if is_echoed {
                    "no follower has answered for too long"
                } else {
                    "it hears no follower"
                },
                now_us,
            );
        }
        let is_heir_gone = leading.heir.is_some_and(|seat| leading.streams[seat.0].is_none());
        let is_over = |until_us: &mut u64| *until_us <= now_us || is_heir_gone;
        if leading.hand_over_until_us.take_if(is_over).is_some() {
            self.raft.abort_transfer();
            if !is_heir_gone && !mutant("hand-over-in-half-a-second") {
                leading.rests_until_us = Some(now_us + rest_us);
                self.failed_hand_overs += 1;
            }
            (leading.heir, self.wake_at_us) = (None, now_us);
        }
        if is_established && leading.confirmed == leading.asked && leading.wanted > leading.asked {
            leading.asked += 1;
            self.raft.read_index(context(leading));
        }
        // A ping is how a node that has not joined finds its leader.
        let gap_us = if leading.streams.iter().all(Option::is_some) { PING_US } else { LOOK_US };
        // Aligned, so that an idle leader wakes once for its pings and its reports.
        let next_us = |at_us: u64| (at_us + 1).next_multiple_of(gap_us);
        if leading.pinged_us.is_none_or(|at_us| next_us(at_us) <= now_us) {
            leading.pinged_us = Some(now_us);
            self.raft.ping();
        }
        let times = [leading.pinged_us.map(next_us), leading.hand_over_until_us];
        self.wake_at_us =
            times.into_iter().flatten().fold(self.wake_at_us.min(gives_up_at_us), u64::min);
        let is_overrun =
            |seat: &Seat| leading.streams[seat.0].as_ref().is_some_and(Stream::is_overrun);
        progress.overrun.extend(Seat::BOTH.into_iter().filter(is_overrun));
        progress.overrun.iter().for_each(|&seat| self.forget_follower(seat));
    }
}

fn context(leading: &Leading) -> Vec<u8> {
    headwater_format::encode(&(leading.term, leading.asked))
}
