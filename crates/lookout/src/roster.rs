//! Which of one name's addresses to follow.
//!
//! Each address is a gateway of its own, which may fail in any way while the others work. So none
//! is ever chosen over another: all are followed, and only a lack of room leaves one out.

use headwater_mutants::mutant;

/// Each takes a few connections.
pub const FOLLOWED_ADDRESSES: usize = 4;
const TRIAL_BLOCKS: u64 = 3;
/// Time for a new connection on a slow link.
const SHORTEST_TRIAL_MS: u64 = 5000;

/// `A` is an address. Times are in ms, from any clock that never goes back.
#[derive(Debug, Clone)]
pub struct Roster<A> {
    /// In the name server's order.
    listed: Vec<A>,
    followed: Vec<Seat<A>>,
    /// Listed addresses that have had a turn, and lost it. The earliest is first.
    rested: Vec<A>,
}

#[derive(Debug, Clone)]
struct Seat<A> {
    address: A,
    /// When it was taken, or its address last worked.
    since_ms: u64,
}

impl<A> Default for Roster<A> {
    fn default() -> Self {
        Self { listed: Vec::new(), followed: Vec::new(), rested: Vec::new() }
    }
}

impl<A: Copy + PartialEq> Roster<A> {
    /// Takes the result of a look-up, which is empty if that failed.
    ///
    /// An address keeps its place while it works, listed or not, as a name server may show only
    /// some at a time. Other places go to the listed addresses in turn.
    pub fn on_look_up(&mut self, found: &[A], now_ms: u64, block_ms: u64) {
        if mutant("name-resolved-once") && !self.listed.is_empty() {
            return;
        }
        if !found.is_empty() {
            self.listed = found.to_vec();
        }
        let trial_ms = block_ms.saturating_mul(TRIAL_BLOCKS).max(SHORTEST_TRIAL_MS);
        let is_over = |seat: &mut Seat<A>| {
            now_ms.saturating_sub(seat.since_ms) >= trial_ms && !mutant("address-keeps-its-place")
        };
        self.rested.extend(self.followed.extract_if(.., is_over).map(|seat| seat.address));
        self.rested.retain(|address| self.listed.contains(address));

        let untried = self.listed.iter().filter(|address| !self.rested.contains(address));
        for &address in untried.chain(&self.rested) {
            if self.followed.len() < FOLLOWED_ADDRESSES
                && self.followed.iter().all(|it| it.address != address)
            {
                self.followed.push(Seat { address, since_ms: now_ms });
            }
        }
        self.rested.retain(|address| self.followed.iter().all(|it| it.address != *address));
    }

    /// It has shown a young tip, and takes offers.
    pub fn on_working(&mut self, address: A, now_ms: u64) {
        if let Some(seat) = self.followed.iter_mut().find(|seat| seat.address == address) {
            seat.since_ms = now_ms;
        }
    }

    /// Each gets a poll and probes.
    pub fn followed(&self) -> impl Iterator<Item = A> {
        self.followed.iter().map(|seat| seat.address)
    }

    /// Each gets every offer, and may be asked a single question.
    pub fn known(&self) -> impl Iterator<Item = A> {
        let unlisted = self.followed().filter(|address| !self.listed.contains(address));
        self.listed.iter().copied().chain(unlisted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_MS: u64 = 2000;

    /// Looks the name up once a block. Says in which blocks the one good address was followed.
    fn blocks_with(good: u8, found: impl Fn(u64) -> Vec<u8>) -> Vec<u64> {
        let mut roster = Roster::default();
        let is_followed = |&block: &u64| {
            roster.on_look_up(&found(block), block * BLOCK_MS, BLOCK_MS);
            roster.on_working(good, block * BLOCK_MS);
            assert!(roster.followed().count() <= FOLLOWED_ADDRESSES);
            roster.followed().any(|address| address == good)
        };
        (0..40).filter(is_followed).collect()
    }

    #[test]
    fn a_name_that_moves_is_followed_at_its_next_look_up() {
        let found = |block| vec![if block < 7 { 1 } else { 2 }];
        assert_eq!(blocks_with(2, found), Vec::from_iter(7..40));
    }

    #[test]
    fn an_address_that_works_is_kept_however_the_name_server_takes_turns() {
        let one_at_a_time = |block| vec![(block % 9) as u8];
        assert_eq!(blocks_with(0, one_at_a_time), Vec::from_iter(0..40));
        let rotating = |block| (0..9).map(|place| ((place + block) % 9) as u8).collect();
        assert_eq!(blocks_with(0, rotating), Vec::from_iter(0..40));
    }

    #[test]
    fn every_address_of_a_long_list_gets_its_turn_also_while_look_ups_fail() {
        for good in 0..12 {
            let found = |block| if block == 0 { (0..12).collect() } else { Vec::new() };
            let first = u64::from(good) / 4 * TRIAL_BLOCKS;
            assert_eq!(blocks_with(good, found), Vec::from_iter(first..40));
        }
    }

    #[test]
    fn an_address_that_is_neither_listed_nor_working_is_dropped() {
        let mut roster = Roster::default();
        roster.on_look_up(&[1], 0, BLOCK_MS);
        roster.on_look_up(&[2], BLOCK_MS, BLOCK_MS);
        assert_eq!(Vec::from_iter(roster.known()), [2, 1]);
        roster.on_look_up(&[2], TRIAL_BLOCKS * BLOCK_MS, BLOCK_MS);
        assert_eq!(Vec::from_iter(roster.known()), [2]);
    }
}
