//! What a wallet's owners had in a head that has settled.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use headwater_claim::final_state;
use headwater_files::{ExitKit, KIT_FILE, fingerprint};
use headwater_format::{Address, Asset, Entry, HeadId, Manifest, PublicKey};
use headwater_reconcile::Archive;
use headwater_wallet::{Debt, Due, Records, Setup};

use super::marks::Departure;
use crate::commands::revocation::has_own_key;
use crate::output::Output;

pub struct Estate {
    pub manifest: Manifest,
    pub snapshot: u64,
    /// All that the wallet lists. A move notes what is due to each, as only its journal may be left.
    pub owners: BTreeSet<PublicKey>,
    pub sums: BTreeMap<(Address, Asset), u64>,
    pub records: Records,
    /// The moves into this head that its end has cut short.
    pub unfinished: Vec<Debt>,
    /// The keys that moves into this head were to set.
    pub due_keys: BTreeMap<Address, Option<PublicKey>>,
    /// The accounts whose first keys the main ledger has revoked. A head that had stopped does not show that.
    revoked: BTreeSet<Address>,
    file_keys: BTreeMap<Address, PublicKey>,
    /// See [`Due::undecided`]. Each is for one account.
    pub undecided: Vec<Debt>,
}

impl Estate {
    pub async fn read(
        (data, archive): (Option<&Path>, Option<&Path>),
        setup: &Setup,
        out: Output,
    ) -> Result<Self> {
        let (verifier, listed, file_keys) = (&setup.verifier, setup.listed(), setup.keys());
        let archive = archive.map(Archive::open_after_gaps).transpose().context("--archive")?;
        let head = match (&archive, data) {
            (Some(archive), _) => archive.manifest().head_id(),
            (None, data) => {
                let kit = data.context("give --data or --archive")?.join(KIT_FILE);
                ExitKit::read(&kit)
                    .context("--data is not a node's data folder")?
                    .manifest
                    .head_id()
            }
        };
        anyhow::ensure!(
            head != verifier.head(),
            "the wallet's file and the data are of one head: point the file's `manifest`, \
             `members` and `journal` at the new head, and give the old head's data"
        );
        let unsettled =
            || format!("the main ledger shows no final settlement of head {}", fingerprint(head));
        let ledger = verifier.ledger()?;
        let last = ledger.settled_header(head).await?.with_context(unsettled)?;
        let on_ledger = ledger.head(head).await?.with_context(unsettled)?;
        let manifest = on_ledger.newest_manifest().through(last.edition());

        out.progress(format_args!("rebuilding snapshot {} of the old head", last.number));
        let state = final_state(&manifest, &last, data, archive.as_ref())?;
        let owners = BTreeSet::from_iter(listed.iter().map(|it| it.owner));
        let mut sums = BTreeMap::<(Address, Asset), u64>::new();
        for owner in &owners {
            let offers = state.offers_made_by(owner, None, usize::MAX).0;
            let spendable = (manifest.units().into_iter())
                .flat_map(|unit| state.addresses(owner, unit.asset, None, usize::MAX).0);
            for entry in spendable.chain(offers.iter().map(|it| it.entry)) {
                *sums.entry((entry.address, entry.asset)).or_default() += entry.amount;
            }
        }
        let records = owners.iter().flat_map(|it| state.records_of(*it)).collect();
        let mut revoked = BTreeSet::new();
        for account in listed.iter().filter(|it| has_own_key(**it)) {
            revoked.extend(ledger.revocation(account).await?.map(|_| *account));
        }
        let (snapshot, (unfinished, due_keys, undecided)) = (last.number, Default::default());
        Ok(Self {
            manifest,
            snapshot,
            owners,
            sums,
            records,
            unfinished,
            due_keys,
            revoked,
            file_keys,
            undecided,
        })
    }

    pub fn due_to(&self, accounts: impl Iterator<Item = Address>) -> Vec<Due> {
        let due = |account: Address| Due {
            account,
            key: self.last_key(account),
            debt: self.debt_to(&[account]),
            undecided: self
                .undecided
                .iter()
                .filter(|it| it.accounts == [account])
                .cloned()
                .collect(),
        };
        accounts.map(due).collect()
    }

    /// From this head, and from the earlier ones from which these accounts never arrived whole.
    pub fn departures(&self, accounts: &[Address]) -> Vec<Departure> {
        accounts.iter().map(|it| (self.head(), *it)).chain(self.inherited(accounts)).collect()
    }

    /// One for each address and asset. An open offer counts as its maker's.
    pub fn balances(&self, is_wanted: impl Fn(&Address) -> bool) -> Vec<Entry> {
        let all =
            self.sums.iter().map(|(&(address, asset), &amount)| Entry { amount, address, asset });
        all.filter(|it| it.amount > 0 && is_wanted(&it.address.account())).collect()
    }

    /// None also if the key was given up after the head had stopped, as it may be stolen.
    pub fn last_key(&self, account: Address) -> Option<PublicKey> {
        let set_here = self.records.get(&account).filter(|it| it.rekeys > 0).map(|it| it.key);
        let last = set_here.or(self.due_keys.get(&account).copied()).unwrap_or(account.account);
        let is_revoked = last == account.account && self.revoked.contains(&account);
        let known = [last, account.account, Some(account.owner)];
        let has_successor =
            self.file_keys.get(&account).is_some_and(|it| !known.contains(&Some(*it)));
        last.filter(|_| !is_revoked && !has_successor)
    }

    /// Those from the heads before this one too. This head's is the first.
    pub fn signposts(&self, account: Address) -> impl Iterator<Item = Address> {
        let standing = self.records.iter().filter(|it| it.1.rekeys > 0).map(|it| *it.0);
        let due = self.unfinished.iter().flat_map(|it| it.signposts.iter().copied());
        let earlier = standing.chain(due).filter(move |it| it.is_signpost_of(account));
        [account.signpost(self.head().tag())].into_iter().chain(earlier)
    }

    fn inherited(&self, accounts: &[Address]) -> Vec<Departure> {
        let own = self
            .unfinished
            .iter()
            .flat_map(|debt| debt.accounts.iter().map(|it| (debt.old_head, *it)));
        let all = own.chain(self.unfinished.iter().flat_map(|it| it.inherited.iter().copied()));
        all.filter(|it| accounts.contains(&it.1)).collect()
    }

    pub fn debt_to(&self, accounts: &[Address]) -> Debt {
        Debt {
            accounts: accounts.into(),
            old_head: self.head(),
            inherited: self.inherited(accounts),
            balances: self.balances(|it| accounts.contains(it)),
            signposts: accounts.iter().flat_map(|it| self.signposts(*it)).collect(),
        }
    }

    pub fn head(&self) -> HeadId {
        self.manifest.head_id()
    }
}
