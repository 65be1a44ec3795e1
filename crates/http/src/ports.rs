//! Whether this process could listen at an address that another still has.

use std::net::{SocketAddr, UdpSocket};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CapabilitySet, capabilities};

/// Takes no port that a service could need.
pub fn may_listen(address: SocketAddr) -> Result<()> {
    let mut any_port = address;
    any_port.set_port(0);
    UdpSocket::bind(any_port).with_context(|| format!("cannot listen on {address}"))?;
    let lowest = std::fs::read_to_string("/proc/sys/net/ipv4/ip_unprivileged_port_start");
    let lowest = lowest.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(1024);
    ensure!(
        !(1..lowest).contains(&address.port())
            || capabilities(None)?.effective.contains(CapabilitySet::NET_BIND_SERVICE),
        "{address} needs CAP_NET_BIND_SERVICE, which a staged program does not get from its file: \
         give it to the service as an ambient capability, or install the release by hand"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySets, set_capabilities};

    use super::*;

    #[test]
    fn a_low_port_passes_only_if_this_thread_could_bind_it() {
        let sets =
            CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
        set_capabilities(None, sets).unwrap();
        let low = SocketAddr::from(([127, 0, 0, 1], 1));
        let is_denied =
            UdpSocket::bind(low).is_err_and(|it| it.kind() == std::io::ErrorKind::PermissionDenied);
        assert_eq!(may_listen(low).is_err(), is_denied);
    }
}
