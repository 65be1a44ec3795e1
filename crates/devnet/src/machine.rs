//! One machine of a devnet: its name, keys and addresses.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use headwater_format::{Hash, SecretKey};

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
    /// Its syncs can be slowed, and a kill loses what it has not synced.
    pub has_test_disk: bool,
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
    pub(crate) fn derive(secret: Hash, names: &[String]) -> Result<Self> {
        const PKCS8_PREFIX: &[u8] =
            b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let key = rcgen::KeyPair::try_from([PKCS8_PREFIX, &secret.0].concat())?;
        let certificate = rcgen::CertificateParams::new(names)?.self_signed(&key)?;
        Ok(Self { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }
}
