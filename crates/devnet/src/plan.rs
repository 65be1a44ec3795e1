//! Every key, manifest and address of a devnet, worked out from a seed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use headwater_format::{
    Address, Entry, Hash, HeadAsset, LedgerId, Manifest, MemberCard, SecretKey, Unit, hash_of,
};

use crate::ports::Ports;
use crate::{ApiTls, Hosts, MACHINE_NAMES, MachineId, MemberId, MemberPlan, Spec};

pub struct Plan {
    pub spec: Spec,
    pub ledger_id: LedgerId,
    pub ledger_host: String,
    pub ledger_port: u16,
    pub admin_token: String,
    /// With several hosts, a certificate for all their names. The ledger uses it, and members can.
    pub tls: Option<ApiTls>,
    /// One for each head.
    pub manifests: Vec<Manifest>,
    /// The first machine of each.
    members: Vec<Vec<MemberPlan>>,
    other_machines: BTreeMap<MemberId, Vec<MemberPlan>>,
    _reserved: Ports,
    inner_ports: Ports,
}

impl Plan {
    pub fn new(spec: Spec) -> Result<Self> {
        let seed: [u8; 32] = spec.seed.map_or_else(rand::random, |seed| hash_of("devnet", &seed).0);
        let derive = |purpose: &str, head: usize, member: usize| -> Hash {
            hash_of("devnet", &(seed, purpose, head as u64, member as u64))
        };
        let ledger_id = LedgerId(derive("ledger", 0, 0).0);
        let mut ports = Ports::new(spec.hosts.as_ref());
        let (ledger_host, ledger_port) =
            ports.take(spec.hosts.as_ref().map_or(0, |hosts| hosts.ledger_host))?;
        let (mut manifests, mut members) = (Vec::new(), Vec::new());
        let mut other_machines = BTreeMap::new();
        for (head, &size) in spec.heads.iter().enumerate() {
            let mut plans = Vec::new();
            for member in 0..size {
                let id = MemberId { head, member };
                let key = |purpose| SecretKey::from_seed(derive(purpose, head, member).0);
                let is_group = spec.groups.contains(&id);
                let tower = spec.towers.then(|| ports.take(0)).transpose()?.map(|(host, port)| {
                    (format!("http://{host}:{port}"), derive("tower", head, member).to_string())
                });
                let mut plan = |machine| -> Result<MemberPlan> {
                    let (host_index, is_local) = place(spec.hosts.as_ref(), id.machine(machine))?;
                    let (host, peer_port) = ports.take(host_index)?;
                    let mut port = || ports.take(host_index).map(|(_, port)| port);
                    Ok(MemberPlan {
                        id,
                        machine,
                        head_key: key("head"),
                        fuel_key: key("fuel"),
                        funds_key: key("funds"),
                        is_local,
                        host,
                        peer_port,
                        api_port: port()?,
                        group_port: is_group.then(port).transpose()?,
                        tls: None,
                        tower: tower.clone(),
                        token: derive("token", head, member).to_string(),
                        routes: BTreeMap::new(),
                        inner_ports: BTreeMap::new(),
                        has_test_disk: spec.disk_faults,
                    })
                };
                plans.push(plan(0)?);
                if is_group {
                    let others = (1..MACHINE_NAMES.len()).map(plan);
                    other_machines.insert(id, others.collect::<Result<_>>()?);
                }
            }
            let card = |m: &MemberPlan| MemberCard::new(&m.head_key, &m.fuel_key, &m.funds_key);
            let manifest = Manifest::new(
                ledger_id,
                derive("nonce", head, 0),
                spec.terms,
                plans.iter().map(card).collect(),
            );
            let named = |unit: &Unit| HeadAsset { unit: unit.clone(), min_deposit: 1 };
            let manifest = manifest.with_assets(spec.assets.iter().map(named));
            manifest.check()?;
            manifests.push(manifest);
            members.push(plans);
        }
        ensure!(!members.is_empty(), "a devnet needs at least one head");
        let admin_token = derive("admin", 0, 0).to_string();
        let names = spec.hosts.as_ref().map(|hosts| &hosts.names[..]);
        let tls = names.map(|names| ApiTls::derive(derive("tls", 0, 0), names)).transpose()?;
        Ok(Self {
            spec,
            tls,
            ledger_id,
            ledger_host,
            ledger_port,
            admin_token,
            manifests,
            members,
            other_machines,
            _reserved: ports,
            inner_ports: Ports::new(None),
        })
    }

    pub fn ledger_url(&self) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.ledger_address())
    }

    pub fn ledger_address(&self) -> String {
        format!("{}:{}", self.ledger_host, self.ledger_port)
    }

    pub fn ledger_is_local(&self) -> bool {
        self.spec.hosts.as_ref().is_none_or(|hosts| hosts.ledger_host == hosts.this_host)
    }

    pub fn head(&self, head: usize) -> &[MemberPlan] {
        &self.members[head]
    }

    pub fn member(&self, id: MemberId) -> &MemberPlan {
        &self.members[id.head][id.member]
    }

    pub fn member_mut(&mut self, id: MemberId) -> &mut MemberPlan {
        &mut self.members[id.head][id.member]
    }

    pub fn members(&self) -> impl Iterator<Item = &MemberPlan> {
        self.members.iter().flatten()
    }

    /// One for a lone member, and three for a group.
    pub fn machines(&self, id: MemberId) -> impl Iterator<Item = &MemberPlan> {
        std::iter::once(self.member(id)).chain(self.other_machines.get(&id).into_iter().flatten())
    }

    pub fn machine(&self, id: MachineId) -> &MemberPlan {
        self.machines(id.member).nth(id.number).expect("the member has that machine")
    }

    pub fn machine_mut(&mut self, id: MachineId) -> &mut MemberPlan {
        let Some(other) = id.number.checked_sub(1) else { return self.member_mut(id.member) };
        &mut self.other_machines.get_mut(&id.member).expect("the member is a group")[other]
    }

    pub fn all_machines(&self) -> impl Iterator<Item = &MemberPlan> {
        self.members().flat_map(|member| self.machines(member.id))
    }

    pub fn local_machines(&self) -> impl Iterator<Item = &MemberPlan> {
        self.all_machines().filter(|machine| machine.is_local)
    }

    /// Names the machine for a person.
    pub fn name(&self, id: MachineId) -> String {
        match self.other_machines.contains_key(&id.member) {
            true => format!("{} node {}", id.member, MACHINE_NAMES[id.number]),
            false => id.member.to_string(),
        }
    }

    /// Leaves one of the machine's ports to a proxy, and returns the address behind it.
    pub fn move_behind_proxy(&mut self, id: MachineId, port: u16) -> Result<String> {
        let (loopback, inner) = self.inner_ports.take(0)?;
        self.machine_mut(id).inner_ports.insert(port, inner);
        Ok(format!("{loopback}:{inner}"))
    }

    /// The fuel key of the member's watchtower, if the devnet runs one.
    pub fn tower_key(&self, member: &MemberPlan) -> Option<SecretKey> {
        let (_, token) = member.tower.as_ref().filter(|_| self.spec.towers)?;
        Some(SecretKey::from_seed(hash_of("devnet", token).0))
    }

    /// The money that the ledger starts with: `extra_genesis`, then each member's fuel and funds.
    /// Entry `i` has the id `EntryId::of_genesis(ledger_id, i)`.
    pub fn genesis(&self) -> Vec<Entry> {
        let fuel = headwater_guard::fuel_plan(&self.spec.terms);
        let mut entries = self.spec.extra_genesis.clone();
        for member in self.members() {
            let funds = &self.spec.member_funds[..];
            let tower_key = self.tower_key(member);
            let own = [(&member.fuel_key, &fuel[..]), (&member.funds_key, funds)];
            for (key, amounts) in own.into_iter().chain(tower_key.iter().map(|it| (it, &fuel[..])))
            {
                let address = Address::owner_only(key.public());
                entries.extend(amounts.iter().map(|&amount| Entry::new(amount, address)));
            }
        }
        entries
    }
}

/// A machine's host, and whether that is this one.
fn place(hosts: Option<&Hosts>, id: MachineId) -> Result<(usize, bool)> {
    let Some(hosts) = hosts else { return Ok((0, true)) };
    let MemberId { head, member } = id.member;
    let host = hosts.placement.get(head).and_then(|head| head.get(member)?.get(id.number));
    let host = *host.with_context(|| format!("a machine of {} is placed on no host", id.member))?;
    Ok((host, host == hosts.this_host))
}
