//! Members' history: the shell's background work, lies about it, and the check that it is whole.

use headwater_format::Answer;
use headwater_store::{
    Backlog, Cursor, Database, Disk, Horizon, Movement, Offer, Party, decode_part, encode_part,
};

use crate::Verdict;
use crate::node::Task;
use crate::world::World;

/// The shell's pause between two steps.
const STEP_US: u64 = 40_000;
/// Longer than a member rests, or waits for a silent source.
const FILLING_US: u64 = 200_000_000;
const SAMPLED_TRANSFERS: usize = 8;

impl World {
    pub(crate) fn plan_history(&mut self, node: usize) {
        let Some(process) = &mut self.nodes[node].process else { return };
        if !std::mem::replace(&mut process.will_keep_history, true) {
            let delay_us = self.dice.up_to(STEP_US);
            self.schedule(node, delay_us, Task::KeepHistory);
        }
    }

    /// After an error, the next step comes with the next job.
    pub(crate) fn keep_history(&mut self, node: usize) {
        let Some(process) = &mut self.nodes[node].process else { return };
        process.will_keep_history = false;
        let share = process.db.take_share();
        let steps = [
            process.db.write_history(),
            share.map_or(Ok(Backlog::None), |share| share.write().map(|()| Backlog::Some)),
            process.db.tidy_history(),
        ];
        let backlog = steps.into_iter().flatten().max().unwrap_or(Backlog::None);
        match backlog {
            _ if self.crash_if_disk_died(node) => {}
            Backlog::None => {}
            Backlog::Some => self.plan_history(node),
            Backlog::Large => self.keep_history(node),
        }
    }

    pub(crate) fn scrub_history(&mut self, node: usize) {
        if let Some(db) = self.nodes[node].db().filter(|_| self.nodes[node].had_rot) {
            while db.scrub_history().unwrap_or(false) {}
        }
        self.plan_history(node);
    }

    /// Where history starts for the node's clients. In a group, they hear the leader, which may call
    /// gone only what every node lacks. Once the head has settled, each node speaks for itself.
    pub(crate) fn history_from(&self, node: usize) -> u64 {
        let db = |node: usize| self.nodes[node].db();
        let is_settled = self.heads[self.nodes[node].head].books.settled.is_some();
        let is_lacked = |&first: &u64| {
            let asked = if is_settled { vec![node] } else { self.machines(node) };
            asked.into_iter().filter_map(db).all(|it| lacks_before(it, first))
        };
        let speakers = self.leader_of(node).into_iter().chain([node]).filter_map(db);
        speakers.map(Database::history_from).filter(is_lacked).max().unwrap_or(1)
    }

    /// Restarts the node without the files of its history.
    pub fn lose_history(&mut self, node: usize) -> Verdict {
        self.crash(node, true);
        let folder = self.nodes[node].disk.folder("history");
        let remove = |names: Vec<String>| names.iter().try_for_each(|name| folder.remove(name));
        folder
            .list()
            .and_then(remove)
            .and_then(|()| folder.sync_directory())
            .expect("the disk works");
        self.start(node)
    }

    pub(crate) fn falsify_history(&mut self, offer: &mut Offer) {
        let Offer::Part(bytes) = offer else { return };
        let Ok((_, mut rounds)) = decode_part(bytes) else { return };
        let (at, how) = (self.dice.index(rounds.len()), self.dice.index(7));
        let round = &mut rounds[at];
        match (how, round.transfers.first_mut()) {
            (0, _) => return *offer = Offer::Gone,
            (1, Some(applied)) if !applied.debits.is_empty() => {
                applied.debits[0].entry.address.owner.0[0] ^= 1
            }
            (2, Some(applied)) => applied.position += 1,
            (3, _) => round.transfers.clear(),
            (4, _) => round.events.clear(),
            (5, Some(applied)) => {
                let copy = applied.clone();
                round.transfers.resize(5_000, copy);
            }
            _ => (round.header.time_ms, round.certificate) = (1, None),
        }
        *bytes = encode_part(&rounds).expect("they are consecutive").1;
    }

    /// Once all is healed, every honest member must find every saved transfer, and all must show
    /// the same movements.
    pub fn require_whole_history(&mut self, head: usize) -> Verdict {
        let seats = self.heads[head].seats.iter().copied();
        let honest: Vec<_> = seats.filter(|node| !self.nodes[*node].lies).collect();
        let saved = self.heads[head].model.saved;
        if self.heads[head].may_close {
            return Ok(());
        }
        let (limit_us, mut first) = (self.now_us() + FILLING_US, None);
        for node in honest {
            let feed = loop {
                let db = self.nodes[node].db().expect("all is healed");
                let feed = self.finds_transfers(head, db, saved).then(|| all(db, saved));
                match feed.flatten() {
                    Some(feed) => break feed,
                    None if self.heads[head].may_close => return Ok(()),
                    None => {
                        let hole = db.newest_hole();
                        require!(P1, self.now_us() < limit_us, "node {node} lacks {hole:?}");
                    }
                }
                self.plan_history(node);
                self.run_blocks(1)?;
            };
            let first = first.get_or_insert_with(|| feed.clone());
            require!(P1, feed == *first, "node {node} has other movements than its peer");
        }
        Ok(())
    }

    fn finds_transfers(&self, head: usize, db: &Database, saved: u64) -> bool {
        let (all, at) = (&self.heads[head].model.saved_in, Horizon { saved, settled: false });
        let sampled = all.iter().step_by(all.len() / SAMPLED_TRANSFERS + 1);
        sampled.filter(|(_, snapshot)| **snapshot <= saved).all(|(&id, &snapshot)| {
            db.verdict(id, None, None, at).is_ok_and(|it| it == Answer::Saved { snapshot })
        })
    }
}

/// Whether it lacks the round before `first`, or a later one that it would have to fetch first.
fn lacks_before(db: &Database, first: u64) -> bool {
    db.history_from() >= first
        || db.certified().is_none_or(|last| last + 1 < first)
        || db.newest_hole().is_some_and(|hole| hole.end >= first)
}

/// None if history has a hole.
fn all(db: &Database, saved: u64) -> Option<Vec<Movement>> {
    let (mut found, mut next, at) =
        (Vec::new(), Cursor::default(), Horizon { saved, settled: false });
    while next.snapshot <= saved {
        let page = db.payments(Party::Everyone, next, usize::MAX, at).ok()?;
        found.extend(page.movements);
        next = page.next;
    }
    Some(found)
}
