//! The devnet that a workload needs: its terms, addresses, TLS certificate and proxies.

use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use headwater_client::Client;
use headwater_devnet::{Devnet, Hosts, LedgerSettings, MemberId, Plan, Spec};
use headwater_format::{decode, hash_of};

use super::clock::Clock;
use super::placement::{LEDGER_HOST, Placement};
use super::{Options, proxy};
use crate::workload::{FaultKind, Workload};

pub fn devnet_plan(workload: &Workload, options: &Options, at: &Placement) -> Result<Plan> {
    let mut spec = Spec::new(workload.groups().map(|group| group.members).collect());
    spec.terms.window_blocks = workload.ledger.contest_blocks;
    let most_entries = workload.heads.iter().map(|group| group.entries as u64).max().unwrap_or(0);
    spec.terms.max_entries = spec.terms.max_entries.max(2 * most_entries).min(1 << 30);
    spec.ledger = LedgerSettings {
        block_ms: workload.ledger.block_ms(),
        tx_per_block: workload.ledger.tx_per_block,
        // Outsiders arrive with the traffic.
        background_tx: 0,
        max_tx_bytes: workload.ledger.max_tx_bytes,
    };
    spec.member_funds.clear();
    (spec.cores, spec.history_mib) = (options.member_cores, options.member_history_mib);
    let needs_test_disk = |kind| matches!(kind, FaultKind::PowerLoss | FaultKind::SlowDisk);
    spec.disk_faults = workload.faults.iter().any(|fault| needs_test_disk(fault.kind));
    let Some(cluster) = &options.cluster else { return Plan::new(spec) };

    // Hosts that differ in their files or settings get different keys, and cannot meet.
    let run = (&cluster.secret, &options.workload, options.scale.to_bits(), &at.members);
    spec.seed = Some(decode(&hash_of("bench seed", &run).0[..8])?);
    // The certificate must also name the address of a proxy.
    let loopback = [Ipv4Addr::LOCALHOST.to_string()];
    spec.hosts = Some(Hosts {
        names: cluster.hosts.iter().map(|host| host.name.clone()).chain(loopback).collect(),
        this_host: cluster.this_host,
        ledger_host: LEDGER_HOST,
        placement: at.members.clone(),
        first_port: 0,
    });
    let mut plan = Plan::new(spec)?;
    let shift = |port: &mut u16, host: usize| {
        let shifted = port.checked_add(cluster.hosts[host].first_port);
        shifted.map(|shifted| *port = shifted).context("a host's first port is too high")
    };
    shift(&mut plan.ledger_port, LEDGER_HOST)?;
    let tls = plan.tls.clone();
    for id in plan.members().map(|member| member.id).collect::<Vec<_>>() {
        let (host, member) = (at.members[id.head][id.member], plan.member_mut(id));
        shift(&mut member.peer_port, host)?;
        shift(&mut member.api_port, host)?;
        member.tls = tls.clone().filter(|_| host != at.clients[id.head]);
    }
    Ok(plan)
}

/// Sends this host's members through a proxy to each peer that the workload delays or cuts off.
pub fn route(plan: &mut Plan, workload: &Workload, clock: &Arc<OnceLock<Clock>>) -> Result<()> {
    for id in plan.local_members().map(|member| member.id).collect::<Vec<_>>() {
        for peer in (0..plan.head(id.head).len()).filter(|&peer| peer != id.member) {
            if let Some(path) = proxy::Path::between(workload, id.head, (id.member, peer), clock) {
                let target = plan.member(MemberId { member: peer, ..id }).peer_address();
                let address = path.open(target).context("cannot open a proxy")?;
                plan.member_mut(id).routes.insert(peer, address.to_string());
            }
        }
    }
    Ok(())
}

/// Puts a proxy between a member and its clients, if their site has a delay of its own.
pub fn client(devnet: &Devnet, id: MemberId, workload: &Workload) -> Result<Client> {
    let member = devnet.plan().member(id);
    let path = proxy::Path::between(workload, id.head, (id.member, id.member), &Arc::default());
    let url = member.api_url();
    let Some((path, (scheme, target))) = path.zip(url.split_once("://")) else {
        return devnet.client(id);
    };
    devnet.client_at(id, &format!("{scheme}://{}", path.open(target.to_owned())?))
}
