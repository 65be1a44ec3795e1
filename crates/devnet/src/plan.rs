//! Every key, manifest and address of a devnet, worked out from a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result, ensure};
use headwater_format::{
    Address, Entry, Hash, LedgerId, Manifest, MemberCard, SecretKey, Terms, VERSION, hash_of,
};

use crate::ports::Ports;

#[derive(Debug, Clone)]
pub struct Spec {
    /// Fixes every key and token, so anyone who knows it has them. None draws a secret one.
    pub seed: Option<u64>,
    /// The number of members in each head.
    pub heads: Vec<usize>,
    /// The members that are groups of three machines. The others are lone nodes.
    pub groups: BTreeSet<MemberId>,
    pub terms: Terms,
    pub ledger: LedgerSettings,
    /// What each member's funds key owns on the main ledger at the start, one amount an entry.
    pub member_funds: Vec<u64>,
    /// More main-ledger money to start with.
    pub extra_genesis: Vec<Entry>,
    /// None runs everything on loopback, on free ports.
    pub hosts: Option<Hosts>,
    /// Each member's `cores` setting. None shares out this machine's cores.
    pub cores: Option<usize>,
    pub history_mib: Option<u64>,
    /// Lets [`Devnet`](crate::Devnet) slow down members' disks and cut their power.
    pub disk_faults: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct LedgerSettings {
    pub block_ms: u64,
    pub tx_per_block: usize,
    pub background_tx: usize,
    pub max_tx_bytes: usize,
}

/// The machines of a devnet that spans several.
#[derive(Debug, Clone)]
pub struct Hosts {
    pub names: Vec<String>,
    /// An index into `names`, as are the next two.
    pub this_host: usize,
    pub ledger_host: usize,
    /// The host of each machine, by head and member.
    pub placement: Vec<Vec<Vec<usize>>>,
    /// Each host uses ports from here up: one for the ledger, then two for each lone
    /// member, and three for each machine of a group.
    pub first_port: u16,
}

impl Spec {
    pub fn new(heads: Vec<usize>) -> Self {
        let (tx_per_block, max_tx_bytes) = (300, headwater_format::limits::MAX_TRANSFER_BYTES);
        Self {
            seed: None,
            heads,
            groups: BTreeSet::new(),
            terms: Terms::default(),
            ledger: LedgerSettings { block_ms: 1000, tx_per_block, background_tx: 0, max_tx_bytes },
            member_funds: vec![1_000_000_000; 4],
            extra_genesis: Vec::new(),
            hosts: None,
            cores: None,
            history_mib: None,
            disk_faults: false,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId {
    pub head: usize,
    pub member: usize,
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "head {} member {}", self.head, self.member)
    }
}

impl MemberId {
    pub fn machine(self, number: usize) -> MachineId {
        MachineId { member: self, number }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId {
    pub member: MemberId,
    /// Counted from 0. A lone member has only that one.
    pub number: usize,
}

/// The names of a group's nodes.
pub const MACHINE_NAMES: [&str; 3] = ["a", "b", "c"];

/// One machine of a member.
#[derive(Debug, Clone)]
pub struct MemberPlan {
    pub id: MemberId,
    /// Counted from 0. A lone member has only that one.
    pub machine: usize,
    /// In a group: for links from its other nodes.
    pub group_port: Option<u16>,
    pub head_key: SecretKey,
    pub fuel_key: SecretKey,
    pub funds_key: SecretKey,
    /// Whether it runs on this host.
    pub is_local: bool,
    pub host: String,
    pub peer_port: u16,
    /// On its host's loopback address, unless it has `tls`.
    pub api_port: u16,
    pub tls: Option<ApiTls>,
    /// The URL and token of a watchtower that the caller runs.
    pub tower: Option<(String, String)>,
    /// Has every scope.
    pub token: String,
    /// What it dials in place of an address. For putting a proxy in between.
    pub routes: BTreeMap<String, String>,
    /// The loopback port that it listens on in place of one of its own, which a proxy then takes.
    pub inner_ports: BTreeMap<u16, u16>,
}

impl MemberPlan {
    pub fn machine_id(&self) -> MachineId {
        self.id.machine(self.machine)
    }

    pub fn group_address(&self) -> Option<String> {
        self.group_port.map(|port| format!("{}:{port}", self.host))
    }

    pub fn peer_address(&self) -> String {
        format!("{}:{}", self.host, self.peer_port)
    }

    /// The token is in the fragment, which browsers do not send.
    pub fn status_page(&self) -> String {
        format!("{}/#token={}", self.api_url(), self.token)
    }

    pub fn api_url(&self) -> String {
        match self.tls {
            Some(_) => format!("https://{}:{}", self.host, self.api_port),
            None => format!("http://127.0.0.1:{}", self.api_port),
        }
    }
}

#[derive(Debug, Clone)]
pub struct ApiTls {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl ApiTls {
    /// Ed25519 signs deterministically, so every host makes the same certificate.
    fn derive(secret: Hash, names: &[String]) -> Result<Self> {
        const PKCS8_PREFIX: &[u8] =
            b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let key = rcgen::KeyPair::try_from([PKCS8_PREFIX, &secret.0].concat())?;
        let certificate = rcgen::CertificateParams::new(names)?.self_signed(&key)?;
        Ok(Self { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }
}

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
                        tower: None,
                        token: derive("token", head, member).to_string(),
                        routes: BTreeMap::new(),
                        inner_ports: BTreeMap::new(),
                    })
                };
                plans.push(plan(0)?);
                if is_group {
                    let others = (1..MACHINE_NAMES.len()).map(plan);
                    other_machines.insert(id, others.collect::<Result<_>>()?);
                }
            }
            let card = |m: &MemberPlan| MemberCard::new(&m.head_key, &m.fuel_key, &m.funds_key);
            let manifest = Manifest {
                version: VERSION,
                ledger: ledger_id,
                nonce: derive("nonce", head, 0),
                terms: spec.terms,
                members: plans.iter().map(card).collect(),
            };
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

    /// The money that the ledger starts with: `extra_genesis`, then each member's fuel and funds.
    /// Entry `i` has the id `EntryId::of_genesis(ledger_id, i)`.
    pub fn genesis(&self) -> Vec<Entry> {
        let fuel = headwater_guard::fuel_plan(&self.spec.terms);
        let mut entries = self.spec.extra_genesis.clone();
        for member in self.members() {
            let funds = &self.spec.member_funds[..];
            for (key, amounts) in [(&member.fuel_key, &fuel[..]), (&member.funds_key, funds)] {
                let address = Address::owner_only(key.public());
                entries.extend(amounts.iter().map(|&amount| Entry { amount, address }));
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
