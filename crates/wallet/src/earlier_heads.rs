//! What a journal keeps of earlier heads outside its cache, which can be lost.

use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, PublicKey};

use crate::{Debt, doubled};

const FILE: &str = "earlier-heads";

/// It is empty in a journal that release 0.8.0 has made.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct EarlierHeads {
    pub(crate) settled_ms: u64,
    /// Addresses that were former before this head. Whoever uses one here is a thief.
    pub(crate) formers: Vec<Address>,
    /// The accounts that the file had then. They are older than this head.
    pub(crate) accounts: Vec<Address>,
    pub due: Vec<Due>,
}

/// What the move that made the journal was to bring for one account. It may have stopped at any point.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Due {
    pub account: Address,
    pub key: Option<PublicKey>,
    pub debt: Debt,
}

impl EarlierHeads {
    pub fn read(journal: &Path) -> Result<Self> {
        let read = doubled::read_if_there(&journal.join(FILE));
        Ok(read.context("restore this file, or make the journal again")?.unwrap_or_default())
    }

    pub(crate) fn write(&self, journal: &Path) -> Result<()> {
        doubled::write(&journal.join(FILE), self)
    }
}
