//! Reads the main ledger's record of where an account has moved from a head.
//!
//! A mark is an output that the owner has signed, to [`Address::mark_of_move`], with the new head's
//! id and the start of the id of the head whose data it moves as its reference.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use anyhow::Result;
use headwater_format::{Address, Asset, HeadId, Operation, Output, Transfer};
use headwater_ledger_net::LedgerClient;

const SOURCE_BYTES: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub struct MoveMark {
    pub target: HeadId,
    source: [u8; SOURCE_BYTES],
}

impl MoveMark {
    pub fn new(source: HeadId, target: HeadId) -> Self {
        Self { target, source: std::array::from_fn(|index| source.0[index]) }
    }

    pub fn in_output(output: &Output) -> Option<Self> {
        let (target, source) = output.reference.split_first_chunk()?;
        Some(Self { target: HeadId(*target), source: source.try_into().ok()? })
    }

    pub fn reference(&self) -> Vec<u8> {
        [&self.target.0[..], &self.source[..]].concat()
    }
}

/// It fetches each block once, as many accounts' marks share one.
pub struct MarkReader<'a> {
    ledger: &'a LedgerClient,
    blocks: BTreeMap<u64, Vec<Transfer>>,
}

impl<'a> MarkReader<'a> {
    pub fn new(ledger: &'a LedgerClient) -> Self {
        Self { ledger, blocks: BTreeMap::new() }
    }

    /// The heads from which these accounts were marked for `target`. A mark's address hides its
    /// head, so this reads the whole ledger.
    pub async fn sources(
        &self,
        target: HeadId,
        accounts: &[Address],
    ) -> Result<BTreeSet<(HeadId, Address)>> {
        let (mut next, tip) = (1, self.ledger.info().await?.height);
        let (mut settled, mut found) = (Vec::new(), BTreeSet::new());
        while next <= tip {
            let blocks = self.ledger.blocks(next).await?;
            let Some(last) = blocks.last() else { break };
            next = last.height + 1;
            for transfer in blocks.iter().flat_map(|it| &it.transactions).map(|it| &it.transfer) {
                if let Some(Operation::Settle { head, .. }) = transfer.body.operation.as_deref() {
                    settled.push(*head);
                }
                let names_target =
                    |it: &&Output| MoveMark::in_output(it).is_some_and(|it| it.target == target);
                for mark in transfer.body.outputs.iter().filter(names_target) {
                    for account in accounts.iter().filter(|it| transfer.is_witnessed_by(&it.owner))
                    {
                        let from =
                            settled.iter().find(|it| account.mark_of_move(**it) == mark.address);
                        found.extend(from.map(|it| (*it, *account)));
                    }
                }
            }
        }
        Ok(found)
    }

    /// Each with its height, oldest first.
    pub async fn marks(&mut self, from: HeadId, account: Address) -> Result<Vec<(u64, MoveMark)>> {
        let (address, mut marks) = (account.mark_of_move(from), Vec::new());
        let entries = self.ledger.all_entries(&address, Asset::COIN).await?;
        for height in BTreeSet::from_iter(entries.iter().map(|it| it.height)) {
            if let btree_map::Entry::Vacant(place) = self.blocks.entry(height) {
                let block = self.ledger.blocks(height).await?.into_iter().next();
                let all = block.iter().flat_map(|it| &it.transactions);
                place.insert(all.map(|it| Transfer::clone(&it.transfer)).collect());
            }
            let signed =
                self.blocks[&height].iter().filter(|it| it.is_witnessed_by(&account.owner));
            let outputs = signed.flat_map(|it| &it.body.outputs).filter(|it| it.address == address);
            marks.extend(outputs.filter_map(MoveMark::in_output).map(|it| (height, it)));
        }
        Ok(marks)
    }
}
