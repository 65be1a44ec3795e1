//! A firm's watchtower: the real memory and guard, which follow the head through its lives.

use headwater_format::{KnownManifest, Manifest, SecretKey, Transfer, ViewQuery};
use headwater_guard::{Guard, Knowledge};
use headwater_ledger::Ledger;
use headwater_marks::{Contact, Memory, Reply, obstacle_after_a_stay};

pub struct Tower {
    known: KnownManifest,
    guard: Guard,
    pub memory: Memory,
    pub is_down: bool,
    /// A release before 0.11.0 has started it.
    pub predates_stays: bool,
}

impl Tower {
    pub fn new(manifest: &Manifest, fuel: &SecretKey) -> Self {
        let guard = Guard::new(manifest.clone(), fuel.clone(), None);
        Self {
            known: KnownManifest::given(manifest.clone()),
            guard,
            memory: Memory::default(),
            is_down: false,
            predates_stays: false,
        }
    }

    pub fn answer(&mut self, contact: &Contact) -> Option<Reply> {
        let next = (!self.is_down).then(|| self.memory.after(contact, self.known.newest()))?;
        let obstacle = next.map(|next| self.memory = next).err().map(|why| why.to_string());
        let predates_stays = self.predates_stays;
        let after_a_stay = obstacle_after_a_stay(self.known.newest()).filter(|_| predates_stays);
        let obstacle = obstacle.or(after_a_stay.map(String::from));
        Some(Reply {
            memory: self.memory.clone(),
            obstacle,
            asked_us: contact.asked_us,
            predates_stays,
        })
    }

    pub fn guard(&mut self, ledger: &Ledger) -> Vec<Transfer> {
        if self.is_down {
            return Vec::new();
        }
        let (head, fuel) = (self.known.in_force().life(), self.guard.fuel_key());
        let view =
            ledger.view(&ViewQuery { head, fuel, events_after: u64::MAX, known_final: None });
        view.later_life().inspect(|it| _ = self.known.enter(it));
        self.known.on_view(&view);
        let best = self.memory.certificate().map(|it| &**it);
        self.guard.offers(&view, &Knowledge::of_certificate(best, false))
    }
}
