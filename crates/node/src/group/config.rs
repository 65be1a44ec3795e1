//! The `[group]` table of a node's file.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use headwater_group::GROUP_SIZE;
use serde::Deserialize;

use crate::check_peer_address;

const MAX_NAME_BYTES: usize = 32;

/// Each node's `host:port` for links inside the group, by its name.
pub type Nodes = BTreeMap<String, String>;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupConfig {
    /// This node's.
    pub name: String,
    pub listen: SocketAddr,
    pub nodes: Nodes,
}

impl GroupConfig {
    pub fn check(&self) -> Result<()> {
        let (count, name) = (self.nodes.len(), &self.name);
        ensure!(count == GROUP_SIZE, "`group.nodes` must list {GROUP_SIZE} nodes, not {count}");
        ensure!(self.nodes.contains_key(name), "`group.nodes` must list this node, {name:?}");
        self.nodes.iter().try_for_each(|(name, address)| {
            let checked = check_node_name(name).and_then(|()| check_peer_address(address));
            checked.map(drop).with_context(|| format!("`group.nodes` {name:?}"))
        })
    }
}

pub fn check_node_name(name: &str) -> Result<()> {
    let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    ensure!(
        is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()),
        "a node's name has 1 to {MAX_NAME_BYTES} letters, digits, `-` or `_`"
    );
    Ok(())
}
