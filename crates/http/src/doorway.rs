//! Room for connections that have yet to prove who they are.
//!
//! Addresses from which a known party is expected have room of their own, which no number of
//! strangers can take. In either room, the address that holds the most gives way, oldest first.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio_util::sync::CancellationToken;

use crate::pool::Holder;
use crate::{Pool, Share};

/// Only the latest count, so that no party can crowd out the others by using many.
const ADDRESSES_PER_PARTY: usize = 8;

/// Clones share the room.
#[derive(Clone)]
pub struct Doorway {
    strangers: Pool,
    reserved: Pool,
    expected: Arc<Mutex<HashMap<String, VecDeque<IpAddr>>>>,
}

/// One connection's place, until it is dropped.
pub struct Visit {
    pub(crate) share: Share,
    pub(crate) closer: CancellationToken,
}

impl Doorway {
    /// Each of the two rooms holds `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        let [strangers, reserved] = [capacity; 2].map(Pool::new);
        Self { strangers, reserved, expected: Arc::default() }
    }

    pub fn expect(&self, party: &str, from: IpAddr) {
        let (mut expected, network) = (self.expected(), network_of(from));
        let networks = expected.entry(party.to_owned()).or_default();
        networks.retain(|other| *other != network);
        networks.push_front(network);
        networks.truncate(ADDRESSES_PER_PARTY);
    }

    /// Waits only while the connection that must give way is younger than `grace`. Callers in
    /// the kernel's backlog wait too, so a port that must stay open to a known party gives none.
    pub async fn enter(&self, from: IpAddr, grace: Duration) -> Option<Visit> {
        let (network, closer) = (network_of(from), CancellationToken::new());
        let is_expected = self.expected().values().any(|networks| networks.contains(&network));
        let room = if is_expected { &self.reserved } else { &self.strangers };
        room.make_room(grace).await;
        Some(Visit { share: room.take(Holder::Stranger(network), 1, &closer)?, closer })
    }

    fn expected(&self) -> MutexGuard<'_, HashMap<String, VecDeque<IpAddr>>> {
        self.expected.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Visit {
    /// None if the connection had to give way first.
    pub async fn run<T>(self, proof: impl Future<Output = T>) -> Option<T> {
        self.closer.run_until_cancelled(proof).await
    }
}

/// One IPv6 host can use any address of its /64.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(number: u8) -> IpAddr {
        [192, 0, 2, number].into()
    }

    async fn enter(doorway: &Doorway, number: u8) -> Visit {
        doorway.enter(host(number), Duration::ZERO).await.unwrap()
    }

    #[tokio::test]
    async fn strangers_at_any_number_of_addresses_displace_only_each_other_and_oldest_first() {
        let doorway = Doorway::new(4);
        doorway.expect("peer", host(0));
        let mut visits = Vec::new();
        for number in 0..=200 {
            visits.push(enter(&doorway, number).await);
        }
        let kept = (0..).zip(&visits).filter(|(_, visit)| !visit.closer.is_cancelled());
        assert_eq!(kept.map(|(number, _)| number).collect::<Vec<_>>(), [0, 197, 198, 199, 200]);
    }

    #[tokio::test]
    async fn a_party_with_many_addresses_cannot_take_the_room_of_another() {
        let doorway = Doorway::new(2 * ADDRESSES_PER_PARTY);
        doorway.expect("honest", host(0));
        (1..=200).for_each(|number| doorway.expect("greedy", host(number)));
        let mut visits = vec![enter(&doorway, 0).await];
        for number in (1..=200).cycle().take(2000) {
            visits.push(enter(&doorway, number).await);
        }
        assert!(!visits[0].closer.is_cancelled());
    }
}
