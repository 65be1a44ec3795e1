//! Which host runs what. Every host works this out alike from the workload and the host list.

use std::cmp::Reverse;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use crate::workload::Workload;

pub const LEDGER_HOST: usize = 0;
const DEFAULT_FIRST_PORT: u16 = 7400;
/// A member with no entries takes about as much memory as this many entries do.
const MEMBER_WEIGHT_ENTRIES: usize = 200_000;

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
    /// Members are dealt out in turn. All clients run on the first host.
    Members,
    /// Each head runs on one host, with its clients.
    Heads,
}

#[derive(Debug)]
pub struct Placement {
    /// The host of each member of each head.
    pub members: Vec<Vec<usize>>,
    /// The host of each head's clients.
    pub clients: Vec<usize>,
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
        let mut members: Vec<_> = workload.groups().map(|group| vec![0; group.members]).collect();
        let mut clients = vec![0; members.len()];
        let Some(cluster) = cluster else { return Ok(Self { members, clients }) };
        let count = cluster.hosts.len();
        ensure!(cluster.this_host < count, "--host-index must be below {count}");
        let repeats = |index: &usize| cluster.hosts[..*index].contains(&cluster.hosts[*index]);
        if let Some(index) = (0..count).find(repeats) {
            anyhow::bail!("host {index} is listed twice; give each a port range, as NAME:PORT");
        }
        let workers = usize::from(!cluster.share_first_host && count > 1)..count;
        if cluster.spread == Spread::Members {
            members.iter_mut().flatten().zip(workers.cycle()).for_each(|(at, host)| *at = host);
            return Ok(Self { members, clients });
        }
        // The heaviest head goes to the lightest host. Of equal heads, earlier ones get a host first.
        let groups = workload.groups().map(|g| g.members * (g.entries + MEMBER_WEIGHT_ENTRIES));
        let mut heads: Vec<_> = groups.enumerate().collect();
        heads.sort_by_key(|&(_, weight)| Reverse(weight));
        let mut loads = vec![0; count];
        for (head, weight) in heads {
            let host = workers.clone().min_by_key(|&host| loads[host]).unwrap_or(0);
            loads[host] += weight;
            members[head].fill(host);
            clients[head] = host;
        }
        Ok(Self { members, clients })
    }
}
