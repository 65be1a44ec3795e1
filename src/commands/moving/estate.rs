//! What a firm's accounts had in a head that has settled.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use headwater_claim::final_state;
use headwater_files::{ExitKit, KIT_FILE, fingerprint};
use headwater_format::{Account, Address, Asset, Entry, HeadId, Manifest, PublicKey};
use headwater_reconcile::Archive;
use headwater_wallet::Verifier;

use crate::output::Output;

pub struct Estate {
    pub manifest: Manifest,
    pub snapshot: u64,
    pub accounts: Vec<Holding>,
}

/// One account's part.
pub struct Holding {
    pub account: Address,
    /// The last that it had.
    pub key: Option<PublicKey>,
    /// One for each address and asset. An open offer counts as its maker's.
    pub balances: Vec<Entry>,
    /// From the heads before that one, so that their addresses stay good too.
    pub signposts: Vec<Address>,
}

impl Estate {
    /// `accounts` all belong to `owner`.
    pub async fn read(
        (data, archive): (Option<&Path>, Option<&Path>),
        verifier: &Verifier,
        (owner, accounts): (PublicKey, &[Address]),
        out: Output,
    ) -> Result<Self> {
        let archive = archive.map(Archive::open).transpose().context("--archive")?;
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
        let offers = state.offers_made_by(&owner, None, usize::MAX).0;
        let spendable = (manifest.units().into_iter())
            .flat_map(|unit| state.addresses(&owner, unit.asset, None, usize::MAX).0);
        let mut sums = BTreeMap::<(Address, Asset), u64>::new();
        for entry in spendable.chain(offers.iter().map(|it| it.entry)) {
            *sums.entry((entry.address, entry.asset)).or_default() += entry.amount;
        }
        let rekeyed: Vec<_> = state.records_of(owner).filter(|it| it.1.rekeys > 0).collect();
        let holding = |&account: &Address| Holding {
            account,
            key: state.record(&account).unwrap_or(Account::initial(&account)).key,
            balances: (sums.range((account, Asset::COIN)..))
                .take_while(|((address, _), _)| account.covers(address))
                .map(|(&(address, asset), &amount)| Entry { amount, address, asset })
                .filter(|entry| entry.amount > 0)
                .collect(),
            signposts: rekeyed
                .iter()
                .map(|it| it.0)
                .filter(|it| it.is_signpost_of(account))
                .collect(),
        };
        let accounts = accounts.iter().map(holding).collect();
        Ok(Self { manifest, snapshot: last.number, accounts })
    }

    pub fn head(&self) -> HeadId {
        self.manifest.head_id()
    }
}
