//! This node's log: one write for all that a poll adds, and what "durable" means to its member.

use std::collections::VecDeque;

use headwater_format::{Hold, encode};
use headwater_head::GroupLog;
use headwater_mutants::mutant;
use headwater_store::Record;

use crate::consensus::Consensus;
use crate::content::{Admitted, Batch, Carried, Content};
use crate::dispatch::Dispatch;
use crate::pair::Pair;
use crate::roster::Roster;
use crate::start::Standing;
use crate::trailer::Trailer;

/// What must hold before the member is told that its first `records` are durable.
struct Backing {
    records: u64,
    /// This node's own count.
    synced: u64,
    /// The entry that a majority must have. Only a leading member's records need one.
    committed: u64,
}

pub(crate) struct Log {
    content: Content,
    trailer: Trailer,
    /// The last that was written, if this run has written any.
    written: Trailer,
    is_trailer_due: bool,
    /// Logged here, and not yet sent to followers.
    unproposed: Option<Vec<Carried>>,
    /// The entry that first proposed a close in this term.
    close_at: Option<u64>,
    member_records: u64,
    backings: VecDeque<Backing>,
    /// Each of the consensus's writes, after the count of records that ends it.
    writes: VecDeque<(u64, u64)>,
    /// The newest certified round on disk, and likewise those on their way there.
    synced: u64,
    syncing: VecDeque<(u64, u64)>,
    /// Likewise the newest full set of holds, which shows what is saved.
    holds: Vec<Hold>,
    syncing_holds: VecDeque<(u64, Vec<Hold>)>,
    are_holds_news: bool,
}

impl Log {
    pub fn new(content: Content, trailer: Trailer) -> Self {
        Self {
            synced: content.certified(),
            syncing: VecDeque::new(),
            holds: content.facts().holds.clone(),
            syncing_holds: VecDeque::new(),
            are_holds_news: false,
            content,
            written: trailer.clone(),
            trailer,
            is_trailer_due: false,
            unproposed: None,
            close_at: None,
            member_records: 0,
            backings: VecDeque::new(),
            writes: VecDeque::new(),
        }
    }

    pub fn content(&self) -> &Content {
        &self.content
    }

    pub fn standing(&self) -> Standing {
        self.trailer.standing
    }

    pub fn synced(&self) -> u64 {
        if mutant("report-unsynced-rounds") { self.content.certified() } else { self.synced }
    }

    pub fn proposes_close(&self) -> bool {
        self.trailer.proposes_close
    }

    pub fn add(&mut self, mut record: Record, out: &mut Dispatch) -> Admitted {
        if let Record::Chosen(chosen) = &record
            && self.content.has_rival_of(chosen)
        {
            let gone_back = self.add(Record::Rewind(chosen.number() - 1), out);
            self.add(record, out);
            return gone_back;
        }
        let admitted = self.content.admit(&mut record);
        match admitted {
            Admitted::Known | Admitted::Stray => return admitted,
            // Or a write that is cut short would pass for damage.
            Admitted::GoesBackTo(last_round) if !matches!(record, Record::Rebase(_)) => {
                self.written.last_round = self.written.last_round.min(last_round);
                out.append(self.written.record());
            }
            _ => {}
        }
        if let Record::Holds(holds) = &record {
            let is_early = mutant("follow-unsynced-holds");
            self.syncing_holds
                .push_back((if is_early { 0 } else { out.appended() + 1 }, holds.clone()));
        }
        out.append(record);
        self.is_trailer_due = true;
        admitted
    }

    pub fn add_carried(&mut self, carried: Carried, out: &mut Dispatch) -> Admitted {
        match carried {
            Carried::Whole(record) => self.add(record, out),
            Carried::Verdicts(it) if it.header.number <= self.content.certified() => {
                Admitted::Known
            }
            Carried::Verdicts(it) => match self.content.restore(*it) {
                Some(round) => self.add(Record::Round(round.into()), out),
                None => Admitted::Stray,
            },
        }
    }

    /// Logs it, and has the followers log it.
    pub fn share(&mut self, record: Record, out: &mut Dispatch) -> Admitted {
        let carried = self.content.shorten(&record);
        let admitted = self.add(record, out);
        if !matches!(admitted, Admitted::Known | Admitted::Stray) {
            self.unproposed.get_or_insert_default().push(carried);
        }
        admitted
    }

    pub fn set_proposes_close(&mut self, proposes_close: bool) {
        self.is_trailer_due |= self.trailer.proposes_close != proposes_close;
        self.trailer.proposes_close = proposes_close;
    }

    pub fn propose_close(&mut self) {
        self.set_proposes_close(true);
        self.unproposed.get_or_insert_default();
    }

    /// For a proposal that no follower can sync. The member acts on it once this disk has it.
    pub fn close_uncommitted(&mut self, out: &mut Dispatch) {
        self.add(Record::Closing, out);
        self.backings.iter_mut().for_each(|backing| backing.synced = out.appended());
    }

    /// It goes to the disk with the position of the entry or image that has brought it.
    pub fn set_pair(&mut self, pair: Option<Pair>) {
        self.trailer.standing.pair = pair;
    }

    /// Call [`Self::propose`] next, on a leader that may.
    pub fn propose_pair(&mut self, pair: Option<Pair>) {
        self.set_pair(pair);
        self.unproposed.get_or_insert_default();
    }

    pub fn set_roster(&mut self, roster: &Roster) {
        if self.trailer.roster != *roster {
            (self.trailer.roster, self.is_trailer_due) = (roster.clone(), true);
        }
    }

    /// The log may lack what this node has acknowledged.
    pub fn disown(&mut self) {
        self.trailer.disown(&self.content);
        self.is_trailer_due = true;
    }

    /// The consensus that asked for them is no more.
    pub fn forget_writes(&mut self) {
        self.writes.clear();
    }

    pub fn propose(&mut self, consensus: &mut Consensus, out: &mut Dispatch) {
        if self.close_at.take_if(|at| Some(*at) <= consensus.committed()).is_some() {
            self.share(Record::Closing, out);
        }
        if !consensus.is_leader() {
            self.unproposed = None;
        }
        let Some(records) = self.unproposed.take_if(|_| consensus.may_propose()) else {
            return;
        };
        let (proposes_close, pair) = (self.trailer.proposes_close, self.trailer.standing.pair);
        let batch = Batch { records, proposes_close, pair };
        let index = consensus.propose(encode(&batch));
        if batch.proposes_close && !self.content.facts().closing {
            self.close_at.get_or_insert(index);
        }
    }

    /// Ends the write with a trailer, if it has anything in it.
    pub fn finish_write(&mut self, write: Option<(u64, Standing)>, out: &mut Dispatch) {
        if let Some((_, standing)) = write {
            (self.trailer.standing, self.is_trailer_due) = (standing, true);
        }
        if std::mem::take(&mut self.is_trailer_due) {
            self.trailer.last_round = self.content.last_round();
            self.written = self.trailer.clone();
            out.append(self.trailer.record());
            self.syncing.push_back((out.appended(), self.content.certified()));
        }
        while let Some((_, round)) = self.syncing.pop_front_if(|it| it.0 <= out.durable()) {
            self.synced = round;
        }
        self.writes.extend(write.map(|(write, _)| (out.appended(), write)));
    }

    /// The newest holds on this disk, if a follower's member has yet to get them.
    pub fn take_synced_holds(&mut self, out: &Dispatch) -> Option<Vec<Hold>> {
        while let Some((_, holds)) = self.syncing_holds.pop_front_if(|it| it.0 <= out.durable()) {
            (self.holds, self.are_holds_news) = (holds, true);
        }
        std::mem::take(&mut self.are_holds_news).then(|| self.holds.clone())
    }

    /// The newest of the consensus's writes that is now durable.
    pub fn take_written(&mut self, out: &Dispatch) -> Option<u64> {
        std::iter::from_fn(|| self.writes.pop_front_if(|(records, _)| *records <= out.durable()))
            .last()
            .map(|(_, write)| write)
    }

    /// The member has appended a record. With `leader`, it is durable only on a majority.
    pub fn back_member_record(&mut self, leader: Option<&Consensus>, out: &Dispatch) {
        self.member_records += 1;
        let next =
            |leader: &Consensus| leader.position().index + u64::from(self.unproposed.is_some());
        let committed = leader.filter(|_| !mutant("durable-without-majority")).map_or(0, next);
        let backing = Backing { records: self.member_records, synced: out.appended(), committed };
        self.backings.push_back(backing);
    }

    /// The member has stopped leading, and so can no longer act on what a majority may lack.
    pub fn on_deposed(&mut self) {
        self.backings.iter_mut().for_each(|backing| backing.committed = 0);
        (self.close_at, self.unproposed, self.are_holds_news) = (None, None, true);
    }

    /// How many of the member's records are durable, if more than before.
    pub fn take_member_durable(&mut self, committed: Option<u64>, out: &Dispatch) -> Option<u64> {
        let is_backed =
            |it: &mut Backing| it.synced <= out.durable() && it.committed <= committed.unwrap_or(0);
        std::iter::from_fn(|| self.backings.pop_front_if(is_backed)).last().map(|it| it.records)
    }
}
