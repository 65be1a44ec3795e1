//! The devnet that a workload needs: its terms, addresses, TLS certificate and proxies.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use headwater_client::Client;
use headwater_devnet::{
    Devnet, Hosts, LedgerSettings, MachineId, MemberId, MemberPlan, Plan, Spec,
};
use headwater_format::{Asset, Unit};
use headwater_format::{decode, hash_of};

use super::clock::Clock;
use super::placement::{LEDGER_HOST, Placement};
use super::proxy::{Cuts, Path};
use super::relay::Meeting;
use super::{Options, Stage};
use crate::workload::{FaultKind, Workload};

/// The ways in to one member.
#[derive(Clone)]
pub struct Entrances {
    pub any: Client,
    /// By machine.
    pub each: Vec<Client>,
}

pub fn devnet_plan(workload: &Workload, options: &Options, at: &Placement) -> Result<Plan> {
    let mut plan = placed_plan(workload, options, at)?;
    for id in plan.all_machines().map(MemberPlan::machine_id).collect::<Vec<_>>() {
        plan.machine_mut(id).has_test_disk = workload.needs_test_disk(id.member);
    }
    Ok(plan)
}

fn placed_plan(workload: &Workload, options: &Options, at: &Placement) -> Result<Plan> {
    let mut spec = Spec::new(workload.groups().map(|group| group.members).collect());
    for (head, group) in workload.groups().enumerate() {
        spec.groups.extend(group.grouped().map(|member| MemberId { head, member }));
    }
    spec.terms.window_blocks = workload.ledger.contest_blocks;
    let assets = workload.heads.iter().map(|group| group.assets as u32).max().unwrap_or(1);
    spec.assets = (1..assets)
        .map(|it| Unit { asset: Asset(it), code: format!("A{it}"), decimals: 2 })
        .collect();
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
    spec.towers = options.towers;
    (spec.cores, spec.history_mib) = (options.member_cores, options.member_history_mib);
    let Some(cluster) = &options.cluster else { return Plan::new(spec) };

    // Hosts that differ in their files or settings get different keys, and cannot meet.
    let run = (&cluster.secret, &options.workload, options.scale.to_bits(), at);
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
    for id in plan.all_machines().map(MemberPlan::machine_id).collect::<Vec<_>>() {
        let (head, machine) = (id.member.head, plan.machine_mut(id));
        let host = at.members[head][id.member.member][id.number];
        let ports = [&mut machine.peer_port, &mut machine.api_port].into_iter();
        ports.chain(&mut machine.group_port).try_for_each(|port| shift(port, host))?;
        // All machines of a group alike, as one client reaches them.
        machine.tls = tls.clone().filter(|_| host != at.homes[head] || workload.has_groups(head));
    }
    Ok(plan)
}

/// Sends this host's machines through a proxy wherever the workload delays them or cuts them off.
/// Returns the means to cut off each machine of a group that a partition may strike.
pub fn route(
    plan: &mut Plan,
    workload: &Workload,
    clock: &Arc<OnceLock<Clock>>,
) -> Result<BTreeMap<MachineId, Cuts>> {
    let mut fences = BTreeMap::new();
    for id in plan.local_machines().map(MemberPlan::machine_id).collect::<Vec<_>>() {
        let MemberId { head, member } = id.member;
        let partitions = || workload.faults_of(head).filter(|it| it.kind == FaultKind::Partition);
        let has_groups = workload.has_groups(head);
        let may_be_cut = has_groups && partitions().any(|fault| fault.hits_member(member));
        let fence = may_be_cut.then(|| Cuts::new(clock, []));
        let mut paths = Vec::new();
        for peer in (0..plan.head(head).len()).filter(|&peer| peer != member) {
            let between = partitions().filter(|it| it.hits_member(member) != it.hits_member(peer));
            let spans: Vec<_> = between.map(|fault| fault.at_us()..fault.end_us()).collect();
            let fixed = (!has_groups && !spans.is_empty()).then(|| Cuts::new(clock, spans));
            if let Some(path) = Path::between(workload, (member, peer), fixed.or(fence.clone())) {
                let machines = plan.machines(MemberId { head, member: peer });
                paths.extend(machines.map(|peer| (peer.peer_address(), path.clone())));
            }
        }
        if let Some(cuts) = fence {
            let path = Path::undelayed(cuts.clone());
            let mates = plan.machines(id.member).filter(|mate| mate.machine != id.number);
            let targets =
                mates.filter_map(MemberPlan::group_address).chain([plan.ledger_address()]);
            paths.extend(targets.map(|target| (target, path.clone())));
            guard_ports(plan, id, &path)?;
            fences.insert(id, cuts);
        }
        for (target, path) in paths {
            let address = path.open(target.clone()).context("cannot open a proxy")?;
            plan.machine_mut(id).routes.insert(target, address.to_string());
        }
    }
    Ok(fences)
}

pub fn has_proxies(workload: &Workload) -> bool {
    let sites = 0..workload.network.rtt_ms.len();
    let is_delayed =
        |from| sites.clone().any(|to| workload.network.added_rtt_ms(from, to).is_some());
    sites.clone().any(is_delayed)
        || workload.faults.iter().any(|it| it.kind == FaultKind::Partition)
}

/// Makes all who dial the machine pass through `path`, whichever host they are on.
fn guard_ports(plan: &mut Plan, id: MachineId, path: &Path) -> Result<()> {
    let MemberPlan { peer_port, api_port, group_port, .. } = *plan.machine(id);
    let interface = if plan.tls.is_some() { Ipv4Addr::UNSPECIFIED } else { Ipv4Addr::LOCALHOST };
    for port in [peer_port, api_port].into_iter().chain(group_port) {
        let inner = plan.move_behind_proxy(id, port)?;
        let opened = path.clone().open_at((interface, port).into(), inner);
        opened.with_context(|| format!("cannot open a proxy on port {port}"))?;
    }
    Ok(())
}

/// The first host's port for branches comes after all its others.
pub fn meeting(plan: &Plan, at: &Placement) -> Meeting {
    let host_of = |it: &MemberPlan| at.members[it.id.head][it.id.member][it.machine];
    let machines = plan.all_machines().filter(|machine| host_of(machine) == LEDGER_HOST);
    let ports = machines.map(|machine| machine.group_port.unwrap_or(machine.api_port));
    let port = ports.fold(plan.ledger_port, u16::max).saturating_add(1);
    let password = hash_of("bench relay", &plan.admin_token);
    Meeting { host: plan.ledger_host.clone(), port, password }
}

/// By member.
pub fn entrances(stage: &Stage, head: usize) -> Result<Vec<Entrances>> {
    let (_runtime, Stage { devnet, workload, .. }) = (stage.punctual.enter(), stage);
    devnet.plan().head(head).iter().map(|it| entrances_to(devnet, it.id, workload)).collect()
}

/// Puts proxies between a member and its clients, if their site has a delay of its own.
fn entrances_to(devnet: &Devnet, id: MemberId, workload: &Workload) -> Result<Entrances> {
    let path = Path::between(workload, (id.member, id.member), None);
    let url = |machine: &MemberPlan| -> Result<String> {
        let url = machine.api_url();
        let Some((path, (scheme, target))) = path.clone().zip(url.split_once("://")) else {
            return Ok(url);
        };
        Ok(format!("{scheme}://{}", path.open(target.to_owned())?))
    };
    let urls = devnet.plan().machines(id).map(url).collect::<Result<Vec<_>>>()?;
    let each = urls.iter().map(|url| devnet.client_at(id, url)).collect::<Result<_>>()?;
    Ok(Entrances { any: devnet.client_at(id, &urls.join(","))?, each })
}
