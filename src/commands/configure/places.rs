//! Where a server is reached, and what follows from that.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use anyhow::{Result, ensure};
use headwater_node::check_peer_address;

/// A host and a port, as a client names them.
#[derive(Clone, PartialEq)]
pub struct Place {
    /// As in a certificate, so an IPv6 address has no brackets.
    pub host: String,
    port: u16,
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let port = check_peer_address(text)?;
        let host = text.rsplit_once(':').map_or("", |(host, _)| host);
        let place = Self { host: host.trim_matches(['[', ']']).to_lowercase(), port };
        ensure!(
            !place.host.is_empty() && (!host.contains(':') || text.parse::<SocketAddr>().is_ok()),
            "{text:?} is not a host and port like node.example.com:7401 or [::1]:7401"
        );
        Ok(place)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(out, "[{}]:{}", self.host, self.port),
            false => write!(out, "{}:{}", self.host, self.port),
        }
    }
}

impl Place {
    fn ip(&self) -> Option<IpAddr> {
        match self.host.as_str() {
            "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
            host => host.parse().ok(),
        }
    }

    pub fn is_loopback(&self) -> bool {
        self.ip().is_some_and(|ip| ip.is_loopback())
    }

    /// Such as 0.0.0.0, which a server can listen at and no client can call.
    pub fn is_unspecified(&self) -> bool {
        self.ip().is_some_and(|ip| ip.is_unspecified())
    }

    pub fn with_port(&self, port: u16) -> Self {
        Self { host: self.host.clone(), port }
    }

    pub fn on_host_of(&self, other: &Self) -> Self {
        other.with_port(self.port)
    }

    /// Its IP address alone, or for a name every interface.
    pub fn listen(&self) -> SocketAddr {
        (self.ip().unwrap_or(Ipv4Addr::UNSPECIFIED.into()), self.port).into()
    }

    /// A card says where other firms call. A public address there is often a router's, at which the
    /// machine cannot listen.
    pub fn listen_for_card(&self) -> SocketAddr {
        match self.listen() {
            address if address.ip().is_loopback() => address,
            SocketAddr::V4(address) if address.ip().is_private() => address.into(),
            SocketAddr::V6(address) if address.ip().is_unique_local() => address.into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, self.port).into(),
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, self.port).into(),
        }
    }
}

/// The servers of one kind, which share a certificate.
pub struct Servers {
    pub places: Vec<Place>,
    pub has_tls: bool,
}

impl Servers {
    pub fn new(places: Vec<Place>, insists_on_tls: bool) -> Self {
        let has_tls = insists_on_tls || !places.iter().all(Place::is_loopback);
        Self { places, has_tls }
    }

    pub fn urls(&self) -> Vec<String> {
        let scheme = if self.has_tls { "https" } else { "http" };
        self.places.iter().map(|place| format!("{scheme}://{place}")).collect()
    }

    pub fn hosts(&self) -> Vec<String> {
        self.places.iter().map(|place| place.host.clone()).collect()
    }

    /// A line of a TOML file that counts only with TLS.
    pub fn tls_line(&self, line: &str) -> String {
        if self.has_tls { line.into() } else { format!("# {line}") }
    }
}
