//! Which host runs what. Every host works this out alike from the workload and the host list.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use crate::workload::{HeadGroup, Workload};

pub const LEDGER_HOST: usize = 0;
const DEFAULT_FIRST_PORT: u16 = 7400;
/// A member with no entries takes about as much memory as this many entries do.
const MEMBER_WEIGHT_ENTRIES: usize = 200_000;
/// One transfer a second takes as large a share of a host's cores as this many entries take of
/// its memory, at 4 GiB a core.
const RATE_WEIGHT_ENTRIES: f64 = 1_000.0;

/// The machines of a run that spans several. The first runs the ledger.
#[derive(Debug, Clone)]
pub struct Cluster {
    pub hosts: Vec<Host>,
    pub this_host: usize,
    pub spread: Spread,
    /// Whether the first host takes its share of members too.
    pub share_first_host: bool,
    /// All keys, tokens and the TLS certificate are made from it.
    pub secret: String,
}

/// `NAME` or `NAME:FIRST_PORT`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub first_port: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Spread {
    /// Members' machines are dealt out in turn. All clients run on the first host.
    Members,
    /// As with `members`, but each member's clients run beside it.
    Clients,
    /// Each head runs on one host, with its clients, unless it is a load for several.
    Heads,
}

#[derive(Debug, borsh::BorshSerialize)]
pub struct Placement {
    /// The host of each machine, by head and member.
    pub members: Vec<Vec<Vec<usize>>>,
    /// The host that funds, watches and audits each head.
    pub homes: Vec<usize>,
    /// Otherwise a head's home runs all its clients.
    has_clients_beside_members: bool,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, first_port) = match text.split_once(':') {
            Some((name, port)) => (name, port.parse().context("a host is NAME or NAME:PORT")?),
            None => (text, DEFAULT_FIRST_PORT),
        };
        ensure!(!name.is_empty(), "a host needs a name");
        Ok(Self { name: name.to_owned(), first_port })
    }
}

impl Placement {
    pub fn new(workload: &Workload, cluster: Option<&Cluster>) -> Result<Self> {
        let on_first_host = |group: &HeadGroup| {
            Vec::from_iter((0..group.members).map(|it| vec![0; group.machines_of(it)]))
        };
        let mut members: Vec<_> = workload.groups().map(on_first_host).collect();
        let mut homes = vec![LEDGER_HOST; members.len()];
        let has_clients_beside_members = cluster.is_some_and(|it| it.spread == Spread::Clients);
        let Some(cluster) = cluster else {
            return Ok(Self { members, homes, has_clients_beside_members });
        };
        let count = cluster.hosts.len();
        ensure!(cluster.this_host < count, "--host-index must be below {count}");
        let repeats = |index: &usize| cluster.hosts[..*index].contains(&cluster.hosts[*index]);
        if let Some(index) = (0..count).find(repeats) {
            anyhow::bail!("host {index} is listed twice; give each a port range, as NAME:PORT");
        }
        let workers = usize::from(!cluster.share_first_host && count > 1)..count;
        if cluster.spread != Spread::Heads {
            members
                .iter_mut()
                .flatten()
                .flatten()
                .zip(workers.cycle())
                .for_each(|(at, host)| *at = host);
            return Ok(Self { members, homes, has_clients_beside_members });
        }
        // The heaviest head goes to the lightest host. Of equal heads, earlier ones get a host first.
        let member_weight = |group: &HeadGroup| {
            let for_traffic = workload.top_rate() * group.rate_scale * RATE_WEIGHT_ENTRIES;
            group.entries + MEMBER_WEIGHT_ENTRIES + for_traffic as usize
        };
        let weights = workload
            .groups()
            .zip(&members)
            .map(|(group, at)| at.iter().flatten().count() * member_weight(group));
        let mut heads: Vec<_> = weights.enumerate().collect();
        heads.sort_by_key(|&(_, weight)| Reverse(weight));
        let mut loads = vec![0; count];
        let fair_share = heads.iter().map(|(_, weight)| weight).sum::<usize>() / workers.len();
        for (head, weight) in heads {
            let machines = members[head].iter().flatten().count();
            let parts = (weight / fair_share.max(1)).clamp(1, machines);
            let mut hosts: Vec<_> = workers.clone().collect();
            hosts.sort_by_key(|&host| loads[host]);
            hosts.truncate(parts);
            // Each bears the whole weight, which keeps other heads away from a busy one.
            hosts.iter().for_each(|&host| loads[host] += weight);
            members[head]
                .iter_mut()
                .flatten()
                .zip(hosts.iter().cycle())
                .for_each(|(at, host)| *at = *host);
            homes[head] = hosts[hosts.len() - 1];
        }
        Ok(Self { members, homes, has_clients_beside_members })
    }

    /// The host that sends the traffic of a member's clients.
    pub fn sender(&self, head: usize, member: usize) -> usize {
        match self.has_clients_beside_members {
            true => self.members[head][member][0],
            false => self.homes[head],
        }
    }

    /// The hosts besides its home that run some of a head's clients.
    pub fn branches(&self, head: usize) -> BTreeSet<usize> {
        let senders = (0..self.members[head].len()).map(|member| self.sender(head, member));
        senders.filter(|&host| host != self.homes[head]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_head_gets_hosts_to_itself() {
        let text = include_str!("../../../../workloads/mass-close.toml");
        let cluster = Cluster {
            hosts: (0..122).map(|index| format!("host{index}").parse().unwrap()).collect(),
            this_host: 0,
            spread: Spread::Heads,
            share_first_host: false,
            secret: String::new(),
        };
        let placement = Placement::new(&Workload::parse(text, 1.0).unwrap(), Some(&cluster));
        let Placement { members, homes: clients, .. } = placement.unwrap();
        let members_at = |host| members.iter().flatten().filter(|&at| *at == [host]).count();
        assert_eq!(members_at(LEDGER_HOST), 0);
        assert_eq!(clients[..4], [5, 10, 15, 20]);
        assert!((1..=20).all(|host| (3..=4).contains(&members_at(host))));
        assert!((21..122).all(|host| (25..=32).contains(&members_at(host))));
        assert!((4..400).all(|head| members[head].iter().all(|at| *at == [clients[head]])));
    }
}
