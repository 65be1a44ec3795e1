//! A member's watchtower: the real guard with a fuel key, on a machine of its own.

use std::sync::Arc;

use headwater_format::{Certificate, Manifest, PublicKey, SecretKey, ViewQuery};
use headwater_guard::{Guard, Knowledge, supersedes};
use headwater_head::Event;

use crate::node::Task;
use crate::world::{Action, World};

pub struct Tower {
    guard: Guard,
    fuel: PublicKey,
    pub best: Option<Arc<Certificate>>,
    pub down: bool,
}

impl Tower {
    pub fn new(manifest: &Manifest, fuel: &SecretKey) -> Self {
        let guard = Guard::new(manifest.clone(), fuel.clone(), None);
        Self { guard, fuel: fuel.public(), best: None, down: false }
    }
}

impl World {
    /// Hands the tower the node's newest certificate, if there is one, and answers with its best.
    pub(crate) fn call_tower(&mut self, node: usize) {
        let (head, member) = (self.nodes[node].head, self.nodes[node].member);
        let head = &mut self.heads[head];
        let Some(tower) = head.towers.get_mut(member).filter(|tower| !tower.down) else { return };
        let Some(process) = &mut self.nodes[node].process else { return };
        if let Some(offered) = process.for_tower.take() {
            match supersedes(&offered, tower.best.as_deref(), &head.cast.manifest) {
                Ok(true) => tower.best = Some(offered),
                Ok(false) => {}
                Err(_) => return,
            }
        }
        let answer = tower.best.clone().map_or(Event::TowerEmpty, Event::TowerHas);
        self.schedule(node, self.setup.delay_us + self.setup.sync_us, Task::Event(answer));
    }

    pub(crate) fn run_tower(&mut self, node: usize) {
        let (head, member) = (self.nodes[node].head, self.nodes[node].member);
        let is_honest = !self.nodes[node].lies && self.heads[head].seats[member] == node;
        let head = &mut self.heads[head];
        let Some(tower) = head.towers.get_mut(member).filter(|tower| is_honest && !tower.down)
        else {
            return;
        };
        let query = ViewQuery {
            head: head.id,
            fuel: tower.fuel,
            events_after: u64::MAX,
            known_final: None,
        };
        let knows = Knowledge::of_certificate(tower.best.as_deref(), false);
        for offer in tower.guard.offers(&self.ledger.view(&query), &knows) {
            self.paths.reach("a watchtower offered a dispute");
            self.agenda.after(self.setup.delay_us, Action::Offer(offer));
        }
    }
}
