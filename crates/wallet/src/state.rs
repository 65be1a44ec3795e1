//! What the service's routes and background tasks share.

use std::collections::BTreeMap;

use headwater_format::Address;

use crate::core::Handle;
use crate::webhook::Delivered;

pub struct ServiceState {
    pub core: Handle,
    /// In the engine's order.
    pub accounts: BTreeMap<String, Address>,
    /// What was wrong with the journal at the start.
    pub damage: Vec<String>,
    pub delivered: Delivered,
}

impl ServiceState {
    pub fn name_of(&self, address: Address) -> Option<&String> {
        self.accounts.iter().find(|(_, it)| **it == address).map(|(name, _)| name)
    }
}
