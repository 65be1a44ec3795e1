//! What must hold before accounts go on in another head, besides that their ids are all known.

use anyhow::{Context, Result, bail, ensure};
use headwater_format::Asset;
use headwater_store::Lens;
use tokio::sync::watch;

use super::Legacy;
use crate::incoming::Part;
use crate::questions::Members;
use crate::webhook::Delivered;
use crate::{Node, Setup, readers};

impl Setup {
    /// A feed has only its own head's payments, so one that is left behind is never credited.
    /// `credited` names the accounts for which the operator vouches.
    pub(crate) fn require_all_credited(&self, legacy: &Legacy, credited: &[String]) -> Result<()> {
        if let Some(name) = credited.iter().find(|it| !self.signers.contains_key(*it)) {
            bail!("--credited {name}: the wallet's file has no account of that name");
        }
        let settled = match &legacy.journals[..] {
            [] => legacy.archived.last().map(|it| it.settled.number),
            _ => legacy.settled,
        };
        let Some(settled) = settled else { return Ok(()) };
        let folders = || legacy.journals.iter().map(|it| it.folder.as_path());
        let posted = folders().map(|it| Delivered::read(it, &mut Vec::new()));
        let posted = posted.collect::<Result<Vec<_>>>()?;
        let lens = self.remotes.webhook.as_ref().map_or(Lens::of(Asset::COIN), |it| it.lens);
        let behind =
            readers::unfinished(folders()).context("cannot read an old journal's `readers`")?;
        for (name, signer) in self.signers.iter().filter(|it| !credited.contains(it.0)) {
            let addresses = || [&signer.address].into_iter().chain(&signer.formers);
            let way_on =
                format!("If you cannot, credit that from a statement, and add --credited {name}");
            for part in [Part::Own, Part::SubAccounts] {
                let place_of = |address: &_| {
                    posted.iter().filter_map(|it| it.least((*address, part), lens)).max()
                };
                let is_wanted =
                    self.remotes.webhook.as_ref().is_some_and(|it| it.parts().contains(&part));
                // No place can be past a settlement on another ledger, so there only the file counts.
                let place =
                    addresses().find_map(place_of).filter(|_| is_wanted || settled < u64::MAX);
                let next = place.map(|it| it.snapshot).or(is_wanted.then_some(1));
                if let Some(next) = next.filter(|it| *it <= settled) {
                    bail!(
                        "the webhook may not have posted what `accounts.{name}` got in the old head from \
                         snapshot {next} on, and this head's never would: run the wallet there until it \
                         has, and give its journal as --after. {way_on}"
                    );
                }
            }
            if let Some((_, reader)) = behind.iter().find(|it| addresses().any(|own| *own == it.0))
            {
                bail!(
                    "a reader of /v1/incoming ({reader}) may not have seen all that `accounts.{name}` got \
                     in the old head, and this head's feed never shows that: run the wallet there \
                     until the reader has had an empty page that is caught up. {way_on}"
                );
            }
        }
        Ok(())
    }

    /// In a new head, the key in an address spends again until its owner replaces it there too.
    pub(super) async fn require_no_revived_key(&self, legacy: &Legacy) -> Result<()> {
        if legacy.settled.is_none() && legacy.archived.is_empty() {
            return Ok(());
        }
        let newest = legacy.archived.iter().max_by_key(|it| it.settled_ms);
        let records = newest.map(|it| it.open()?.records()).transpose()?.unwrap_or_default();
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
        for (name, signer) in &self.signers {
            let (account, first) = (signer.address, signer.address.account);
            let uses_first = first == Some(signer.key.public());
            if first.is_none()
                || (uses_first && records.get(&account).is_none_or(|it| it.key == first))
            {
                continue;
            }
            let ask = |it: Node| async move { verifier.record(&it.client, account).await };
            let asked = members.ask(ask).await;
            let record = asked
                .with_context(|| format!("no member shows the key of `accounts.{name}`"))?
                .record;
            ensure!(
                record.key != first || (uses_first && record.rekeys > 0),
                "the first key of `accounts.{name}`, which was replaced, can spend again in this head: \
                 run `headwater rekey {account} --new-key KEY` here, and then this command"
            );
        }
        Ok(())
    }
}
