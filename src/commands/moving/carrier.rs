//! Deposits a payout into the new head, and pays each address what it had.
//!
//! Every step has an id that follows from the old head alone, so no run can repeat another's.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use headwater_format::{
    self as format, Address, Amounts, Asset, Entry, Hash, HeadId, Manifest, PublicKey, SecretKey,
    hash_of,
};
use headwater_ledger_net::Views;
use headwater_wallet::Command;
use headwater_wallet::engine::{Action, Order, Reply, Request, Signer};
use tokio::time::{Duration, Instant};

use super::marks::{MARK_AMOUNT, MARKS_AT_ONCE};
use crate::commands::client::{HEAD_TIMEOUT, Member, saved_by, why_unpaid, within};
use crate::commands::deposit;
use crate::output::Output;

/// The balances that share a deposit in each asset.
pub struct Load {
    name: Hash,
    /// A firm may move several wallets. Each load has an address of its own, and all share one book.
    pub address: Address,
    pub sums: Amounts,
}

impl Load {
    pub fn new(owner: PublicKey, old_head: HeadId, balances: &[Entry]) -> Self {
        let name = hash_of("carried load", &(old_head, balances));
        let number = u32::from_le_bytes(*name.0.first_chunk().expect("a hash is longer")).max(1);
        let sums = balances.iter().map(Entry::value).collect();
        Self { name, address: Address::carrier(owner).sub_account(number), sums }
    }

    /// Each with its id.
    pub fn deposits(&self, manifest: &Manifest) -> Result<Vec<(String, Entry)>> {
        let deposit = |(asset, sum): (Asset, u128)| {
            let amount = u64::try_from(sum)?.max(manifest.min_deposit(asset).unwrap_or(0));
            Ok((
                format!("move-{}-{}", self.name, asset.0),
                Entry { amount, address: self.address, asset },
            ))
        };
        self.sums.iter().map(deposit).collect()
    }
}

pub struct Carrier<'a> {
    pub member: &'a Member,
    pub key: &'a SecretKey,
    pub old_head: HeadId,
    pub journal: PathBuf,
    pub ledger_patience: Duration,
    pub out: Output,
}

impl Carrier<'_> {
    /// Fails unless the owner can pay for so many `marks`, and for every deposit that is still to make.
    pub async fn require_funds(
        &self,
        loads: impl Iterator<Item = &[Entry]>,
        marks: usize,
    ) -> Result<()> {
        let (verifier, owner) = (&self.member.verifier, self.key.public());
        let (ledger, manifest) = (verifier.ledger()?, verifier.manifest());
        let (mut needs, mut transactions) =
            (Amounts::default(), marks.div_ceil(MARKS_AT_ONCE) as u64);
        for balances in loads {
            for (id, entry) in Load::new(owner, self.old_head, balances).deposits(&manifest)? {
                if !deposit::stands(ledger, verifier.head(), owner, &id).await? {
                    needs.add(entry.asset, entry.amount);
                    transactions += 1;
                }
            }
        }
        let fees =
            transactions.saturating_mul(Views::new(ledger, &manifest, owner).look().await?.min_fee);
        needs.add(Asset::COIN, fees.saturating_add(MARK_AMOUNT * marks as u64));
        let payer = Address::owner_only(owner);
        for (asset, needs) in needs.iter() {
            let entries = ledger.all_entries(&payer, asset).await?;
            let (has, unit) = (
                entries.iter().map(|it| u128::from(it.entry.amount)).sum::<u128>(),
                manifest.unit(asset),
            );
            ensure!(
                has >= needs,
                "this run moved nothing: with the fees and the new head's least deposit, it needs {} on \
                 the main ledger, where {payer} has {}. Wait for the old head's payout, or pay in the rest",
                unit.show(needs),
                unit.show(has)
            );
        }
        Ok(())
    }

    pub async fn carry(&self, balances: Vec<Entry>) -> Result<()> {
        if balances.is_empty() {
            return Ok(());
        }
        let (owner, manifest) = (self.key.public(), self.member.verifier.manifest());
        let load = Load::new(owner, self.old_head, &balances);
        let from = load.address;
        let id = |it: &Entry| {
            format!("move-{}", hash_of("carried", &(self.old_head, it.address, it.asset)))
        };

        let looks = balances.iter().map(|it| self.order(from, id(it), *it).to_look());
        let replies = self.run(looks.collect()).await?;
        let unpaid = balances.iter().zip(&replies).filter(|it| saved_by(it.1).is_none());
        let unpaid: Vec<_> = unpaid.map(|(entry, _)| (id(entry), *entry)).collect();
        if !unpaid.is_empty() {
            let deposits = load.deposits(&manifest)?.into_iter().map(async |order| {
                let deadline = Instant::now() + self.ledger_patience;
                deposit::once(self.member, self.key, order, &self.journal, deadline, self.out).await
            });
            join_all(deposits).await.into_iter().collect::<Result<()>>()?;
            self.out.progress(format_args!("paying back {} balances", unpaid.len()));
            self.pay(from, unpaid).await?;
        }

        // The head's least deposit may be more than was owed.
        for (asset, _) in load.sums.iter() {
            let client = self.member.client.in_asset(asset);
            let amount = within(HEAD_TIMEOUT, client.balance(&from)).await?.amount;
            let rest = Entry { amount, address: Address::owner_only(owner), asset };
            if amount > 0 {
                self.pay(from, vec![(format!("rest-{}-{}-{amount}", load.name, asset.0), rest)])
                    .await?;
            }
        }
        Ok(())
    }

    fn order(&self, from: Address, id: String, entry: Entry) -> Request {
        let reference = format!("moved from head {:.16}", self.old_head.to_string()).into();
        Request::new(
            id,
            Action::Pay(Order::new(from, format::Output { reference, ..entry.into() })),
        )
    }

    async fn pay(&self, from: Address, payments: Vec<(String, Entry)>) -> Result<()> {
        let request = |(id, entry): &(String, Entry)| self.order(from, id.clone(), *entry);
        let replies = self.run(payments.iter().map(request).collect()).await?;
        let mut unpaid = payments.iter().zip(&replies).filter(|it| saved_by(it.1).is_none());
        let Some(((id, first), reply)) = unpaid.next() else { return Ok(()) };
        let why = why_unpaid(id, reply, &self.member.verifier.manifest().unit(first.asset));
        bail!("{} balances are not paid back yet. For {}, {why}", unpaid.count() + 1, first.address)
    }

    async fn run(&self, requests: Vec<Request>) -> Result<Vec<Reply>> {
        let (Member { nodes, verifier, .. }, out) = (self.member, self.out);
        let signer = Signer::new(self.key.clone(), Address::carrier(self.key.public()));
        let (deadline, say) = (Instant::now() + HEAD_TIMEOUT, Arc::new(move |it| out.progress(it)));
        let command =
            Command::open(nodes.clone(), verifier.clone(), signer, &self.journal, deadline, say);
        command.await?.run(requests, HEAD_TIMEOUT, |_| {}).await
    }
}
