//! Hands out the ports that a devnet listens on.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

use crate::Hosts;

pub enum Ports {
    /// These sockets are bound and never listen. A child can bind the same port, but the system
    /// gives it to nobody else, even while that child is down.
    Free(Vec<TcpSocket>),
    /// The name and next port of each host.
    Counted(Vec<(String, u16)>),
}

impl Ports {
    pub fn new(hosts: Option<&Hosts>) -> Self {
        crate::process::raise_open_file_limit();
        match hosts {
            None => Self::Free(Vec::new()),
            Some(hosts) => Self::Counted(
                hosts.names.iter().map(|name| (name.clone(), hosts.first_port)).collect(),
            ),
        }
    }

    pub fn take(&mut self, host: usize) -> Result<(String, u16)> {
        match self {
            Self::Free(held) => {
                let socket = reserve().context("cannot reserve a port")?;
                let port = socket.local_addr()?.port();
                held.push(socket);
                Ok((Ipv4Addr::LOCALHOST.to_string(), port))
            }
            Self::Counted(hosts) => {
                let (name, next) =
                    hosts.get_mut(host).with_context(|| format!("there is no host {host}"))?;
                let port = *next;
                *next = port.checked_add(1).with_context(|| format!("{name} is out of ports"))?;
                Ok((name.clone(), port))
            }
        }
    }
}

fn reserve() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    Ok(socket)
}
