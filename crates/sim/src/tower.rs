//! A member's watchtower: the real memory and guard with a fuel key, on a machine of its own.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{Hash, Hold, Manifest, PublicKey, SecretKey, ViewQuery};
use headwater_guard::{Guard, Knowledge};
use headwater_head::Event;
use headwater_marks::{Memory, Reply};

use crate::Verdict;
use crate::node::Task;
use crate::world::{Action, World};

pub struct Tower {
    guard: Guard,
    fuel: PublicKey,
    memory: Memory,
    backup: Memory,
    is_down: bool,
    /// Until its member has made contact again.
    has_lost_data: bool,
    /// The last signature that any process of its member gave for each number, since it lost data.
    signed: BTreeMap<u64, Hash>,
    /// For each time that the member signed a number again: that number, and its highest till then.
    forks: Vec<(u64, u64)>,
    /// All that those signatures are on. None for a header that no log has had.
    headers: BTreeSet<(u64, Option<Hash>)>,
}

impl Tower {
    pub fn new(manifest: &Manifest, fuel: &SecretKey) -> Self {
        let guard = Guard::new(manifest.clone(), fuel.clone(), None);
        let (memory, backup, is_down, has_lost_data, signed, forks, headers) = Default::default();
        Self {
            guard,
            fuel: fuel.public(),
            memory,
            backup,
            is_down,
            has_lost_data,
            signed,
            forks,
            headers,
        }
    }

    pub fn number(&self) -> u64 {
        self.memory.number().unwrap_or(0)
    }

    pub fn has_lost_data(&self) -> bool {
        self.has_lost_data
    }

    pub fn back_up(&mut self) {
        self.backup = self.memory.clone();
    }
}

impl World {
    pub(crate) fn tower_of(&mut self, node: usize) -> Option<&mut Tower> {
        self.heads[self.nodes[node].head].towers.get_mut(self.nodes[node].member)
    }

    /// The number of the certificate that the node's watchtower has.
    pub fn number_at_tower(&self, node: usize) -> u64 {
        self.heads[self.nodes[node].head].towers[self.nodes[node].member].number()
    }

    /// The highest that the node's process has sent.
    pub fn mark_for_tower(&self, node: usize) -> Option<u64> {
        self.nodes[node].process.as_ref()?.for_tower.memory.highest_mark()
    }

    pub(crate) fn set_tower_down(&mut self, node: usize, is_down: bool) {
        let seat = self.heads[self.nodes[node].head].seats[self.nodes[node].member];
        if let Some(tower) = self.tower_of(node) {
            tower.is_down = is_down;
            self.schedule(seat, 0, Task::CallTower);
        }
    }

    pub(crate) fn damage_tower(&mut self, node: usize, has_old_copy: bool) {
        let Some(tower) = self.tower_of(node) else { return };
        tower.memory = if has_old_copy { tower.backup.clone() } else { Memory::default() };
        tower.has_lost_data = true;
        (tower.signed, tower.forks, tower.headers) = Default::default();
        self.paths.reach("a watchtower lost data");
        self.set_tower_down(node, true);
    }

    /// Hands the tower the node's newest contact, and sends the reply.
    pub(crate) fn call_tower(&mut self, node: usize) {
        let this = &mut self.nodes[node];
        let head = &mut self.heads[this.head];
        let (Some(tower), Some(process)) = (head.towers.get_mut(this.member), &mut this.process)
        else {
            return;
        };
        let event = if tower.is_down {
            Event::TowerLost
        } else {
            let next = tower.memory.after(&process.for_tower, &head.cast.manifest);
            let obstacle = next.map(|next| tower.memory = next).err().map(|why| why.to_string());
            let highest = this.durable_best.max(head.model.saved);
            tower.has_lost_data &= tower.number() < highest;
            let (memory, asked_us) = (tower.memory.clone(), process.for_tower.asked_us);
            Event::Tower(Box::new(Reply { memory, obstacle, asked_us, predates_stays: false }))
        };
        self.schedule(node, self.setup.delay_us + self.setup.sync_us, Task::Event(event));
    }

    pub(crate) fn run_tower(&mut self, node: usize) {
        let (head, member) = (self.nodes[node].head, self.nodes[node].member);
        if self.nodes[node].listed.is_some() && self.tower_of(node).is_some() {
            // No vote of a group's needs its tower, so its nodes ask by the clock.
            self.schedule(node, 0, Task::CallTower);
        }
        let is_honest = !self.nodes[node].lies && self.heads[head].seats[member] == node;
        let head = &mut self.heads[head];
        let Some(tower) = head.towers.get_mut(member).filter(|tower| is_honest && !tower.is_down)
        else {
            return;
        };
        let query = ViewQuery {
            head: head.id,
            fuel: tower.fuel,
            events_after: u64::MAX,
            known_final: None,
        };
        let knows = Knowledge::of_certificate(tower.memory.certificate().map(|it| &**it), false);
        for offer in tower.guard.offers(&self.ledger.view(&query), &knows) {
            self.paths.reach("a watchtower offered a dispute");
            self.agenda.after(self.setup.delay_us, Action::Offer(offer));
        }
    }

    /// One honest member with all its data signs only one chain. Rounds that it signed anew are the
    /// exception, until they are saved and the ledger has a final header that outdates their rivals.
    pub fn may_fork(&self, head: usize) -> bool {
        let this = &self.heads[head];
        let decided = this.model.saved.min(this.books.highest);
        let has_rival = |tower: &Tower| tower.forks.iter().any(|&(_, highest)| highest > decided);
        self.intact(head)
            .all(|node| this.towers.get(self.nodes[node].member).is_some_and(has_rival))
    }

    /// An honest node has signed this header, so a lone one's watchtower must know of it.
    pub(crate) fn check_mark(&mut self, node: usize, number: u64, hash: Hash) -> Verdict {
        let (this, member) = (&self.nodes[node], self.nodes[node].member);
        let head = &mut self.heads[this.head];
        let is_new = number > 0 && this.signed.get(&number) != Some(&hash);
        let needs_mark = is_new && this.listed.is_none();
        let mark = head.rounds.get(&hash).map_or(hash, |round| round.mark());
        let Some(tower) = head.towers.get_mut(member).filter(|it| needs_mark && !it.has_lost_data)
        else {
            return Ok(());
        };
        let is_marked = tower.memory.has_mark(number, mark);
        tower.headers.insert((number, Some(hash)));
        // A second process may have replaced the mark, or certified the round, since the reply.
        let is_covered = tower.number() >= number || tower.memory.doubt().is_some();
        require!(P1, is_marked || is_covered, "node {node} signed {number} with no mark");
        // A replaced process that signs late leaves the certified chain as it is, and is its rival.
        let is_rival = head.model.snapshot(number).is_ok_and(|it| it.header.hash() != hash);
        if head.seats[member] != node && tower.number() >= number && is_rival {
            tower.forks.push((number, number));
            return Ok(());
        }
        let highest = tower.signed.last_key_value().map_or(0, |(highest, _)| *highest);
        if tower.signed.insert(number, hash).is_some_and(|earlier| earlier != hash) {
            tower.signed.split_off(&(number + 1));
            tower.forks.push((number, highest));
            self.paths.reach("a member with a watchtower signed a round anew");
        }
        Ok(())
    }

    /// An honest node holds a header, so the ledger must refuse all else that its member signed.
    pub(crate) fn check_no_rival_is_left(&self, node: usize, hold: Hold) -> Verdict {
        let (head, member) = (&self.heads[self.nodes[node].head], self.nodes[node].member);
        let Some(tower) = head.towers.get(member) else { return Ok(()) };
        let (number, on_ledger) = (hold.number, head.books.highest);
        // A replaced process may send its version last. What that displaces is then the held chain.
        let link =
            |hash| head.model.executed(&hash).map(|it| (it.header.number, it.header.previous));
        let is_held = |hash: Option<Hash>| {
            hash.zip(hold.header).is_some_and(|(signed, held)| are_one_chain(signed, held, link))
        };
        for &(_, highest) in tower.forks.iter().filter(|(from, _)| *from <= number) {
            let mut open = tower.headers.range((on_ledger + 1, None)..);
            let is_refused = on_ledger >= highest || open.all(|&(_, hash)| is_held(hash));
            require!(P1, is_refused, "node {node} held {number}, with a rival {highest}");
        }
        Ok(())
    }
}

/// Whether one header leads to the other. `link` gives a header's number, and the one before it.
fn are_one_chain(mut a: Hash, mut b: Hash, link: impl Fn(Hash) -> Option<(u64, Hash)>) -> bool {
    while let Some(((at_a, before_a), (at_b, before_b))) = link(a).zip(link(b)) {
        match at_a.cmp(&at_b) {
            Ordering::Equal => return a == b,
            Ordering::Greater => a = before_a,
            Ordering::Less => b = before_b,
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_header_that_is_known_to_lead_to_another_is_on_its_chain() {
        // 1 <- 2 <- 3, and 1 <- 4 <- 5.
        let hash = |name: u8| Hash([name; 32]);
        let headers = [(1, 0), (2, 1), (3, 2), (2, 1), (3, 4)];
        let link = |it: Hash| headers.get(usize::from(it.0[0]) - 1).map(|it| (it.0, hash(it.1)));
        let is_one = |(a, b)| are_one_chain(hash(a), hash(b), link);
        assert!([(3, 3), (1, 3), (3, 1), (5, 4)].into_iter().all(is_one));
        assert!(![(2, 4), (2, 5), (3, 4), (3, 5), (3, 9), (9, 9)].into_iter().any(is_one));
    }
}
