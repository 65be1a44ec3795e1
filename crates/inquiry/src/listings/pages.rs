//! What each node has listed so far. It outlasts a request that is cut or fails, so that a listing
//! ends however long it is.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use headwater_book::Coin;
use headwater_format::Address;

use super::budget::{Budget, Share};
use super::list::List;
use crate::lie;

/// No listing ends early with fewer pages, so that the engine finds some entries to merge.
const LEAST_PAGES: usize = 3;
/// A full page's. Fewer are no progress, or a liar could take a day over a few of them.
const ENTRIES_IN_A_STEP: usize = 1000;
/// In a row, after which the cursor may be what the member refuses.
const MOST_FAILURES: usize = 32;

/// For one question, by node. Nodes that are listed together may be different firms', so they share
/// nothing.
pub struct Begun<Cursor> {
    pages: Mutex<BTreeMap<usize, Pages<Cursor>>>,
    budget: Arc<Budget>,
}

impl<Cursor> Begun<Cursor> {
    pub fn within(budget: Arc<Budget>) -> Self {
        Self { pages: Mutex::default(), budget }
    }

    pub(super) fn with<T>(&self, node: usize, work: impl FnOnce(&mut Pages<Cursor>) -> T) -> T {
        let mut all = self.pages.lock().unwrap_or_else(PoisonError::into_inner);
        work(all.entry(node).or_insert_with(|| Pages::new(self.budget.share(node))))
    }

    /// It rises each time that the node gets a full page further than it has been.
    pub(super) fn progress(&self, node: usize) -> usize {
        self.with(node, |it| it.most_listed / ENTRIES_IN_A_STEP)
    }
}

#[derive(Clone)]
pub enum Next<Cursor> {
    Page(Option<Cursor>),
    Balance,
    End { unlisted: u64 },
}

pub enum Heard<Cursor> {
    Page((Vec<Coin>, Option<Cursor>)),
    Balance(u64),
}

pub struct Pages<Cursor> {
    pub next: Next<Cursor>,
    pub list: List,
    share: Share,
    count: usize,
    balance: Option<u64>,
    most_listed: usize,
    failures: usize,
}

impl<Cursor> Pages<Cursor> {
    fn new(share: Share) -> Self {
        let (list, count, balance, most_listed, failures) = Default::default();
        let next = Next::Page(None);
        Self { next, list, share, count, balance, most_listed, failures }
    }

    pub fn begin_again(&mut self) {
        *self = Self { most_listed: self.most_listed, ..Self::new(self.share.emptied()) };
    }

    pub fn take(
        &mut self,
        heard: Result<Heard<Cursor>>,
        address: Address,
        enough: u128,
    ) -> Result<()> {
        self.failures = if heard.is_ok() { 0 } else { self.failures + 1 };
        if self.failures > MOST_FAILURES {
            self.begin_again();
        }
        match heard? {
            Heard::Page(page) => {
                self.add(page, address, enough).inspect_err(|_| self.begin_again())?
            }
            // The first page's entries may have been spent before that balance.
            Heard::Balance(all) => {
                self.begin_again();
                self.balance = Some(all);
            }
        }
        Ok(())
    }

    /// Entries are listed oldest first. They can come in faster than that, so a listing is also whole
    /// once it is worth the balance that the address had at its start.
    fn add(
        &mut self,
        (page, after): (Vec<Coin>, Option<Cursor>),
        address: Address,
        enough: u128,
    ) -> Result<()> {
        if page.is_empty() && after.is_some() {
            Err(lie(format!("its list of {address} goes on with no entries")))?;
        }
        self.share.take(page.len())?;
        self.list.add(page, address)?;
        self.count += 1;
        self.most_listed = self.most_listed.max(self.list.entries.len());
        let worth = self.list.worth;
        self.next = match self.balance {
            _ if after.is_none() => Next::End { unlisted: 0 },
            Some(all) if worth >= all => Next::End { unlisted: 0 },
            Some(all) if self.count >= LEAST_PAGES && u128::from(worth) >= enough => {
                Next::End { unlisted: all - worth }
            }
            Some(_) => Next::Page(after),
            None => Next::Balance,
        };
        Ok(())
    }
}
