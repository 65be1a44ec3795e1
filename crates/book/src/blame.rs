//! Which members' word on entries or an offer has led to transfers that were not saved.
//!
//! Nothing proves a listing, and an honest member may be the only one that shows the money. So an order
//! fails against a member's word only after that member has had its turns to save the payment.

use std::collections::BTreeMap;

use headwater_mutants::mutant;

/// An honest member also refuses its own listing, if another spender was quicker.
pub const TURNS_OF_A_LIAR: usize = 3;
/// A member that is briefly out of reach must not use up its turns at once.
const SHORTEST_MISSED_TURN_MS: u64 = 10_000;

/// The member that has said something which has no proof.
#[derive(Debug, Clone, Copy, Default)]
pub struct Teller {
    /// The shell's number for it.
    pub member: usize,
    /// It is the firm's own, and so invents nothing.
    pub is_own: bool,
    /// It is also the one that gets the wallet's transfers.
    pub is_in_use: bool,
    /// The shell takes so many nodes in turn.
    pub nodes: usize,
}

#[derive(Default)]
pub(crate) struct Blames(BTreeMap<usize, Blame>);

struct Blame {
    /// Those in which it has refused what rests on its own word, or has taken no transfers.
    turns: usize,
    /// How often other members have refused that since the last of those, and since when.
    disputes: usize,
    since_ms: u64,
}

impl Blames {
    /// After a dispute the shell turns to its next node. So after one for each, the teller has been tried.
    pub fn add(&mut self, teller: Teller, now_ms: u64) {
        let new = |turns| Blame { turns, disputes: 0, since_ms: now_ms };
        let blame = self.0.entry(teller.member).or_insert(new(0));
        blame.disputes += 1;
        let has_missed_turn = blame.disputes >= teller.nodes
            && now_ms >= blame.since_ms + SHORTEST_MISSED_TURN_MS
            && !mutant("wallet-waits-for-any-teller");
        if teller.is_in_use || has_missed_turn || mutant("wallet-gives-a-teller-no-turn") {
            *blame = new(blame.turns + 1);
        }
    }

    pub fn forgive(&mut self, member: usize) {
        self.0.remove(&member);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The members that have failed in at least so many turns.
    pub fn after(&self, turns: usize) -> Vec<usize> {
        self.0.iter().filter(|it| it.1.turns >= turns).map(|it| *it.0).collect()
    }
}
