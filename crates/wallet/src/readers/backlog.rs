//! A feed has only its own head's payments. No move can know of every reader, so the next head takes
//! each for behind, unless the old journals have shown that it is not.
//! See `journal/bugs/a-move-did-not-know-a-reader.md`.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Asset};

use super::{DONE, Facts, Reader, WEBHOOK, feed_name};
use crate::incoming::{Account, Part};

/// What a webhook can ask for by itself: a part of an account, in the coin or in all assets.
type Kind = (Part, Option<Asset>);

/// Who may lack income of the head before.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Backlog {
    /// Those for which the operator has not vouched.
    accounts: Vec<Address>,
    /// The facts of the readers and receivers that have had all.
    finished: BTreeSet<String>,
    /// Release 0.9.0 stored the sub-accounts that it knew to have had income. Nothing shows them all.
    _sub_accounts: BTreeMap<Address, BTreeSet<u32>>,
    /// Those that joined the file after the journal was made, so that nothing has checked them.
    #[borsh(skip)]
    late: Vec<Address>,
}

impl Backlog {
    /// Every webhook among the `old` facts must have posted all.
    pub fn new(accounts: Vec<Address>, Facts(mut old): Facts) -> Self {
        old.retain(|it| it.ends_with(DONE) || it.starts_with(WEBHOOK));
        Self { accounts, finished: old, ..Self::default() }
    }

    pub fn add(&mut self, account: Address) {
        self.accounts.push(account);
    }

    pub fn add_late(&mut self, account: Address) {
        self.late.push(account);
    }

    pub fn remove(&mut self, account: Address) {
        self.accounts.retain(|it| *it != account);
    }

    /// Whether any reader has finished one of its feeds in the head before.
    pub fn was_read(&self, account: Address) -> bool {
        let start = format!("{account},");
        self.finished.range(start.clone()..).next().is_some_and(|it| it.starts_with(&start))
    }

    pub fn has_reader(&self, account: &Account, reader: &Reader) -> bool {
        let feeds = [reader.part, Part::All].map(|part| [(part, reader.asset), (part, None)]);
        let has_finished = |account| {
            feeds.as_flattened().iter().any(|&(part, asset)| {
                self.finished.contains(&(Reader { account, part, asset, ..*reader }.name() + DONE))
            })
        };
        self.has(account) && !addresses(account).any(has_finished)
    }

    /// That receiver has had all of this part of the account in the head before, in one asset or all.
    pub fn note_posted(&mut self, receiver: &str, account: Address, (part, asset): Kind) {
        self.finished.insert(posts_name(receiver, account, (part, asset)));
    }

    pub fn has_receiver(&self, account: &Account, receiver: &str, kind: Kind) -> bool {
        let has_finished = match kind {
            // No journal is made while a known receiver lacks these.
            (Part::Own, Some(Asset::COIN)) if !self.late.contains(&account.address) => {
                self.finished.contains(&format!("{WEBHOOK}{receiver}"))
            }
            _ => {
                addresses(account).any(|it| self.finished.contains(&posts_name(receiver, it, kind)))
            }
        };
        self.has(account) && !has_finished
    }

    fn has(&self, account: &Account) -> bool {
        self.late.contains(&account.address)
            || addresses(account).any(|it| self.accounts.contains(&it))
    }
}

fn posts_name(receiver: &str, account: Address, (part, asset): Kind) -> String {
    format!("{WEBHOOK}{receiver},{}", feed_name(account, part, asset))
}

fn addresses(account: &Account) -> impl Iterator<Item = Address> {
    account.formers.iter().copied().chain([account.address])
}
