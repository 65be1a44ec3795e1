//! What the service's routes and background tasks share.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use headwater_format::Address;

use crate::RemoteWallet;
use crate::core::Handle;
use crate::incoming::Account;
use crate::webhook::{Delivered, Webhook};

pub struct ServiceState {
    pub core: Handle,
    /// Random, and new at every start. Of two standbys, the lower takes over.
    pub instance: String,
    /// Refuses a payee's address that names no head.
    pub named_payees: bool,
    /// In the engine's order.
    pub accounts: BTreeMap<String, Account>,
    /// What was wrong with the journal at the start.
    pub damage: Vec<String>,
    pub delivered: Delivered,
    /// Until the partner has been asked once, which may know of a newer key.
    pub awaits_partner: AtomicBool,
}

impl ServiceState {
    /// As of the last reload.
    pub fn partner(&self) -> Option<RemoteWallet> {
        self.core.members.remotes.borrow().partner.clone()
    }

    pub fn webhook(&self) -> Option<Webhook> {
        self.core.members.remotes.borrow().webhook.clone()
    }

    pub fn name_of(&self, address: Address) -> Option<&String> {
        self.accounts.iter().find(|(_, it)| it.address == address).map(|(name, _)| name)
    }
}
