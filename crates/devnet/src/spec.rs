//! What a devnet is to run.

use std::collections::BTreeSet;

use headwater_format::{Entry, Terms, Unit};

use crate::MemberId;

#[derive(Debug, Clone)]
pub struct Spec {
    /// Fixes every key and token, so anyone who knows it has them. None draws a secret one.
    pub seed: Option<u64>,
    /// The number of members in each head.
    pub heads: Vec<usize>,
    /// The members that are groups of three machines. The others are lone nodes.
    pub groups: BTreeSet<MemberId>,
    /// Gives each member a watchtower. It works only with one host.
    pub towers: bool,
    pub terms: Terms,
    /// Issued on the ledger, and named by every head. Their numbers must run from 1.
    pub assets: Vec<Unit>,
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
    /// Gives every machine [the test disk](crate::MemberPlan::has_test_disk).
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
            towers: false,
            terms: Terms::default(),
            assets: Vec::new(),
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
