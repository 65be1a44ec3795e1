//! Keeps a follower's log equal to its leader's, and its member level with that log.
//!
//! A follower joins with one image of what it lacks, and then gets each entry as it is proposed.
//! One that is further behind than the leader's memory goes first fetches certified rounds, or a
//! checkpoint, as any member does. Those are true whatever the term.
//!
//! The head would wait while a leader encodes and sends all that its memory holds. So while the
//! other follower keeps the head going, most of the certified rounds go ahead in small portions.
//! The rest of a large [image](crate::image) always does.

use std::collections::BTreeSet;
use std::sync::Arc;

use headwater_format::{Certificate, Hash, decode};
use headwater_head::{GroupLog, GroupNews, Mate, NodeRole, Target};
use headwater_mutants::mutant;
use headwater_store::Record;

use super::Replica;
use crate::bounds::Bounded;
use crate::consensus::{Consensus, Position, Seat};
use crate::content::{Admitted, Batch, Carried, Reach};
use crate::health::Health;
use crate::image::{Backlog, Image, Piece, Pieces};
use crate::interface::Body;
use crate::notice::Notice;
use crate::timing::JOIN_AGAIN_US;

#[derive(Default)]
pub(super) struct Copying {
    /// The term whose leader has yet to answer this node's `Join`.
    joining: Option<u64>,
    join_at_us: u64,
    /// By seat: this node's newest certified round, when it sent that follower a portion.
    portioned_at: [Option<u64>; 2],
    /// By seat. Once one is used up the image follows, or a follower might never get level.
    backlogs: [Option<Backlog>; 2],
    /// While this node joins. They outlast an election, as any leader's image may name them.
    pieces: Option<Pieces>,
    /// An entry has come, or the disk has one that is yet to be acknowledged.
    pub is_awaited: bool,
    was_hurried: bool,
}

impl Copying {
    /// Whether this poll should only write or acknowledge, as the leader waits for that. The member
    /// works afterwards. It is never put off twice in a row.
    pub fn take_hurry(&mut self) -> bool {
        self.was_hurried = std::mem::take(&mut self.is_awaited) && !self.was_hurried;
        self.was_hurried
    }

    pub fn on_link_lost(&mut self, seat: Seat) {
        (self.joining, self.portioned_at[seat.index()]) = (None, None);
        self.backlogs[seat.index()] = None;
    }

    /// For a new term as the leader.
    pub fn on_leading(&mut self) {
        self.pieces = None;
    }

    pub fn on_deposed(&mut self) {
        self.backlogs = [None, None];
    }
}

impl Replica {
    pub(super) fn join_if_due(&mut self) {
        let Some(consensus) = self.consensus.as_ref().filter(|it| !it.is_joined()) else { return };
        let (term, content) = (consensus.term(), self.log.content());
        // Waiting for the disk keeps a slow one from piling up entries in memory.
        let is_writing = self.out.durable() < self.out.appended() && self.copying.join_at_us > 0;
        if let Some(leader) = consensus.leader()
            && self.copying.joining != Some(term)
            && !is_writing
            && self.out.is_due(self.copying.join_at_us)
        {
            self.copying.joining = Some(term);
            let (reach, best) = (content.reach(), content.facts().best.clone());
            let pending = &content.facts().pending;
            let has =
                self.copying.pieces.get_or_insert_with(|| Pieces::new(&pending.to_vec())).names();
            self.mates.send(leader, Body::Join { term, reach, best, has }, &mut self.out);
        }
    }

    pub(super) fn on_join(
        &mut self,
        seat: Seat,
        term: u64,
        reach: Reach,
        best: Option<Arc<Certificate>>,
        has: BTreeSet<Hash>,
    ) {
        best.into_iter().for_each(|best| self.tell(GroupNews::Certificate(best)));
        let is_in = !self.shuts_out(seat);
        let leader =
            self.consensus.as_mut().filter(|it| it.is_leader() && it.term() == term && is_in);
        let portioned_at = self.copying.portioned_at[seat.index()].take();
        let Some(consensus) = leader else { return self.turn_away(seat) };
        consensus.forget_follower(seat);
        consensus.on_sign_of_life(seat, self.now.mono_us);
        let backlog = &mut self.copying.backlogs[seat.index()];
        if let Some(pieces) = backlog.as_mut().and_then(Backlog::next_portion) {
            let portion = Body::Portion { term, records: Vec::new(), pieces };
            return self.mates.send(seat, portion, &mut self.out);
        }
        let content = self.log.content();
        let can_wait = Seat::BOTH.into_iter().any(|other| consensus.acknowledged(other).is_some())
            || mutant("portions-while-the-head-waits");
        // Or a follower with a slow disk would never get nearer.
        let gained = portioned_at.filter(|_| !mutant("portions-of-one-size"));
        let gained = gained.map_or(0, |then| content.certified().saturating_sub(then));
        if can_wait
            && !mutant("image-at-once")
            && let Some(records) = content.portion(reach, gained)
        {
            self.copying.portioned_at[seat.index()] = Some(content.certified());
            let portion = Body::Portion { term, records, pieces: Vec::new() };
            return self.mates.send(seat, portion, &mut self.out);
        }
        let Some(records) = content.image(reach) else { return self.turn_away(seat) };
        let (proposes_close, pair) = (self.log.proposes_close(), self.log.standing().pair);
        let has = if mutant("image-with-all-that-is-pending") { BTreeSet::new() } else { has };
        let image = Image::new(Batch { records, proposes_close, pair }, has);
        let is_first = backlog.take().is_none() && !mutant("image-in-one-message");
        *backlog = image.too_large().filter(|_| is_first);
        let body = match backlog.as_mut().and_then(Backlog::next_portion) {
            Some(pieces) => Body::Portion { term, records: Vec::new(), pieces },
            None => Body::Image { position: consensus.open_stream(seat), image },
        };
        self.mates.send(seat, body, &mut self.out);
    }

    pub(super) fn turn_away(&mut self, seat: Seat) {
        self.consensus.iter_mut().for_each(|consensus| consensus.forget_follower(seat));
        self.copying.backlogs[seat.index()] = None;
        let newest = self.log.content().newest_certificate().cloned();
        let target =
            self.log.content().target(self.member.outlook().checkpoints, !self.stage.is_leading());
        self.mates.send(seat, Body::Behind { target, newest }, &mut self.out);
    }

    /// This node's log has jumped, so entries no longer lead from one log to the other.
    pub(super) fn close_streams(&mut self) {
        let Some(consensus) = &mut self.consensus else { return };
        consensus.leave();
        if consensus.is_leader() {
            Seat::BOTH.into_iter().for_each(|seat| self.turn_away(seat));
        }
    }

    pub(super) fn on_behind(
        &mut self,
        seat: Seat,
        target: Target,
        newest: Option<Arc<Certificate>>,
    ) {
        self.copying.pieces.take_if(|_| target.number > self.log.content().certified());
        self.tell(GroupNews::Behind(target));
        newest.into_iter().for_each(|newest| self.tell(GroupNews::Certificate(newest)));
        if self.consensus.as_ref().is_some_and(|it| it.leader().is_none_or(|it| it == seat)) {
            self.leave();
        }
    }

    fn leave(&mut self) {
        self.consensus.iter_mut().for_each(|consensus| consensus.leave());
        (self.copying.joining, self.copying.join_at_us) = (None, self.now.mono_us + JOIN_AGAIN_US);
    }

    /// Whether these records answer this node's `Join`, and fit its log.
    fn take_answer(&mut self, term: u64, records: &[Record]) -> bool {
        let is_current = self.consensus.as_ref().is_some_and(|it| it.term() == term);
        if !is_current || self.copying.joining.take_if(|asked| *asked == term).is_none() {
            return false;
        }
        // A member that was loading may have cut the log since this node asked.
        let fits = self.log.content().is_followed_by(records);
        if !fits {
            self.leave();
        }
        fits
    }

    pub(super) fn on_portion(&mut self, term: u64, records: Vec<Record>, pieces: Vec<Piece>) {
        // It may have asked twice, and joined on the first answer. The leader has ended that stream.
        let current = self.consensus.iter_mut().filter(|it| it.term() == term);
        current.filter(|_| !mutant("stay-joined-after-a-portion")).for_each(Consensus::leave);
        if self.take_answer(term, &records) && self.log_records(records) {
            self.copying.join_at_us = self.now.mono_us;
            if let Some(kept) = &mut self.copying.pieces {
                kept.add(pieces);
            }
        }
    }

    pub(super) fn on_image(&mut self, seat: Seat, position: Position, image: Image) {
        if self.copying.joining != Some(position.term) {
            return;
        }
        let Some(batch) = self.copying.pieces.take().and_then(|it| it.fill_in(image)) else {
            return self.leave();
        };
        if !self.take_answer(position.term, &batch.records) {
            return;
        }
        self.log_batch(batch);
        self.consensus.iter_mut().for_each(|it| it.take_image(seat, position, self.now.mono_us));
        self.copying.join_at_us = 0;
        let leader = self.mates.name(seat).unwrap_or_default().to_owned();
        self.out.notify(Notice::Follows { leader, term: position.term });
    }

    pub(super) fn on_entry(&mut self, entry: &[u8]) {
        // A term's first entry is empty, and comes only inside an image.
        if self.consensus.is_none() {
            return;
        }
        self.copying.is_awaited = true;
        match decode::<Batch<Carried>>(entry).ok().filter(Batch::is_in_bounds) {
            Some(batch) => self.log_batch(batch),
            None => self.on_log_lost(),
        }
    }

    fn log_batch<R: Into<Carried>>(&mut self, batch: Batch<R>) {
        if self.log_records(batch.records) {
            self.log.set_proposes_close(batch.proposes_close);
            self.log.set_pair(batch.pair);
            self.tell(GroupNews::Logged);
        }
    }

    /// False if this node has had to start again.
    fn log_records(&mut self, records: Vec<impl Into<Carried>>) -> bool {
        for record in records {
            match self.log.add_carried(record.into(), &mut self.out) {
                Admitted::GoesBackTo(last) => self.tell(GroupNews::Rewound { last }),
                // It has fetched certified rounds that its leader lacks, so both have lost data.
                Admitted::Stray => {
                    self.on_log_lost();
                    return false;
                }
                Admitted::New | Admitted::Known => {}
            }
        }
        true
    }

    pub(super) fn feed_member(&mut self) {
        let seated = Seat::BOTH.into_iter().filter(|&seat| self.mates.name(seat).is_some());
        self.tell(GroupNews::Mates(seated.map(|seat| self.as_source(seat)).collect()));
        self.tell_holds();
        if self.stage.is_leading() {
            return;
        }
        self.tell(GroupNews::Paths(self.probes.paths(self.now.mono_us)));
        self.log_known_certificate();
        // With no leader, no other node may have what the disk cannot give round by round.
        let may_load = self.mates.leader().is_none() && self.out.durable() == self.out.appended();
        if self.member.keep_up(self.now, self.log.content(), may_load) {
            self.out.wake_by(0);
        }
    }

    pub(super) fn tell_holds(&mut self) {
        if let Some(holds) = self.log.take_synced_holds(&self.out) {
            self.tell(GroupNews::SyncedHolds(holds));
        }
    }

    /// With no leader to log it, a certificate from the ledger is all that lets the last rounds run.
    fn log_known_certificate(&mut self) {
        let is_new = |best: &&Arc<Certificate>| best.number() > self.log.content().certified();
        if let Some(best) = self.member.outlook().best.filter(is_new).cloned() {
            let record = Record::Certified(best);
            match self.consensus.as_ref().is_some_and(Consensus::is_leader) {
                true => self.log.share(record, &mut self.out),
                false => self.log.add(record, &mut self.out),
            };
        }
    }

    /// A sound follower is asked first, to spare the leader.
    fn as_source(&self, seat: Seat) -> Mate {
        let is_spare = |it: Health| it.role == NodeRole::Follower && it.trouble.is_none();
        let rank = match &self.consensus {
            _ if self.stage.is_leading() || self.mates.health(seat).is_some_and(is_spare) => 0,
            Some(consensus) if consensus.leader() == Some(seat) => 1,
            _ => 2,
        };
        Mate { link: self.mates.link(seat), rank }
    }
}
