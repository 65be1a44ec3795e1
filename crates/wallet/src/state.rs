//! What the service's routes and background tasks share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use headwater_format::{Address, Manifest};
use headwater_http::{Pool, access::Access};

use crate::RemoteWallet;
use crate::core::Handle;
use crate::failures::Failures;
use crate::incoming::Account;
use crate::link::LinkState;
use crate::sub_accounts::SubAccounts;
use crate::turns::Turns;
use crate::webhook::{Delivered, Webhook};

pub struct ServiceState {
    pub core: Handle,
    pub access: Access,
    /// Random, and new at every start. Of two standbys, the lower takes over.
    pub instance: String,
    pub started: tokio::time::Instant,
    /// Refuses a payee's address that names no head.
    pub named_payees: bool,
    /// In the engine's order.
    pub accounts: BTreeMap<String, Account>,
    /// What was wrong with the journal at the start.
    pub damage: Vec<String>,
    pub delivered: Delivered,
    pub feed_lags: crate::feed_lags::FeedLags,
    pub waits: Arc<parking_lot::Mutex<crate::waits::Waits>>,
    pub failures: Arc<parking_lot::Mutex<Failures>>,
    pub sub_accounts: SubAccounts,
    /// Each read takes a connection to a member, and callers may have all the other files.
    pub reads: Turns,
    /// For waiting at a member until it has news.
    pub hints: Turns,
    /// For limited tokens' messages to the engine.
    pub requests: Turns,
    /// For the orders of requests that are not answered yet.
    pub room: Pool,
    /// Rises past the partner's at each take-over. Of two that pay, the one with the lower gives way.
    pub term: AtomicU64,
    /// The partner has yet to be asked about the ended ids from here on. None while it does not answer.
    pub unasked: tokio::sync::watch::Sender<Option<headwater_book::Place>>,
}

impl ServiceState {
    pub fn manifest(&self) -> Arc<Manifest> {
        self.core.members.verifier.manifest()
    }

    /// The main ledger's tip. Callers reckon deadlines from it, so another firm's word does not count.
    pub fn ledger_height(&self) -> Option<u64> {
        let members = &self.core.members;
        let LinkState { member, ledger_height, .. } = *members.link.borrow();
        let own = ledger_height.filter(|_| member.is_some_and(|index| members.node(index).is_own));
        members.verifier.heard_height().max(own)
    }

    /// As of the last reload.
    pub fn partner(&self) -> Option<RemoteWallet> {
        self.core.members.remotes.borrow().partner.clone()
    }

    pub fn webhook(&self) -> Option<Webhook> {
        self.core.members.remotes.borrow().webhook.clone()
    }

    pub fn name_of(&self, address: Address) -> Option<&String> {
        self.accounts.iter().find(|(_, it)| it.address == address.account()).map(|(name, _)| name)
    }
}
