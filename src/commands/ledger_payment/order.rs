//! What is to be paid on the main ledger, and the transfers that pay it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::api::Unspent;
use headwater_client::wallet::{select_coins, total};
use headwater_format::limits::MAX_INPUTS;
use headwater_format::{
    Address, Asset, Body, Entry, HeadView, LedgerId, Manifest, Output, PaymentMark, SecretKey,
    Terms, Transfer, Unit, Venue, check_shape, hash_of,
};
use headwater_ledger_net::{LedgerClient, TransferStatus};

use super::old_fuel;
use crate::commands::deposit::{bid, has_expired, sane_fee};

/// Unasked, a payment bids less than its amount over this.
const FEE_SHARE: u128 = 10;

pub struct Order {
    pub ledger: LedgerId,
    /// A key's own address.
    pub from: Address,
    pub id: String,
    pub paid: Paid,
    pub fee: Option<u64>,
    /// It then names its ledger, which takes an output beside the one with the mark.
    pub is_offline: bool,
}

pub enum Paid {
    Entries(Vec<Entry>),
    /// All the coin of a fuel key.
    OldFuel {
        to: Address,
        served: Box<Manifest>,
    },
}

pub fn mark_of_id(ledger: LedgerId, from: Address, id: &str) -> PaymentMark {
    PaymentMark(hash_of("payment id", &(ledger, from, id)))
}

/// Its outputs, but for the change.
pub fn payees(transfer: &Transfer, from: Address) -> Vec<Entry> {
    transfer.body.outputs.iter().map(Output::entry).filter(|it| it.address != from).collect()
}

/// A line for each payee.
pub fn describe(paid: &[Entry], units: &[Unit]) -> String {
    let line = |entries: &[Entry]| {
        let sum: u128 = entries.iter().map(|it| u128::from(it.amount)).sum();
        format!("paid {} to {}\n", unit_of(entries[0].asset, units).show(sum), entries[0].address)
    };
    paid.chunk_by(|a, b| (a.address, a.asset) == (b.address, b.asset)).map(line).collect()
}

fn unit_of(asset: Asset, units: &[Unit]) -> Unit {
    units.iter().find(|it| it.asset == asset).cloned().unwrap_or_else(|| Unit::unnamed(asset))
}

impl Order {
    fn mark(&self) -> PaymentMark {
        mark_of_id(self.ledger, self.from, &self.id)
    }

    pub fn is_paid_by(&self, transfer: &Transfer) -> bool {
        transfer.payment_tag() == Some(self.mark().tag())
            && match &self.paid {
                Paid::Entries(entries) => payees(transfer, self.from) == *entries,
                Paid::OldFuel { to, .. } => matches!(
                    &payees(transfer, self.from)[..],
                    [only] if only.address == *to && only.asset.is_coin()
                ),
            }
    }

    /// The payments under this id that are in a block, or may yet be, with one that is in a block
    /// last. It fails if one of them is not this order.
    pub async fn made(
        &self,
        ledger: &LedgerClient,
        view: &HeadView,
    ) -> Result<Vec<(Transfer, TransferStatus)>> {
        let is_included = |it: &TransferStatus| matches!(it, TransferStatus::Included { .. });
        let mut made = Vec::new();
        for transfer in ledger.tagged_payments(&self.from, self.mark().tag()).await? {
            let status = ledger.transfer(transfer.id()).await?;
            if is_included(&status) || !has_expired(&transfer, view) {
                ensure!(
                    self.is_paid_by(&transfer),
                    "that id was used for another payment, {}. Use a new id only if this one is \
                     owed as well",
                    transfer.id()
                );
                made.push((transfer, status));
            }
        }
        made.sort_by_key(|it| is_included(&it.1));
        Ok(made)
    }

    pub async fn draft(&self, ledger: &LedgerClient, view: &HeadView, blocks: u64) -> Result<Body> {
        let mut body = match &self.paid {
            Paid::Entries(entries) => {
                old_fuel::require_no_head(ledger, self.from.owner).await?;
                self.paying(entries, ledger, view).await?
            }
            Paid::OldFuel { to, served } => {
                old_fuel::require_free(ledger, self.from.owner, served).await?;
                self.emptying(*to, ledger, view).await?
            }
        };
        body.valid_until = Some(view.tip.height + blocks);
        body.outputs.last_mut().expect("an order has a payee").reference = self.mark().reference();
        if self.is_offline {
            body.outputs[0].name_ledger(self.ledger);
        }
        // The shape is the same whichever key signs.
        let sample = body.sign([&SecretKey::generate()]);
        check_shape(&sample, Venue::MainLedger).context("the main ledger takes no such payment")?;
        Ok(sample.body)
    }

    async fn paying(
        &self,
        entries: &[Entry],
        ledger: &LedgerClient,
        view: &HeadView,
    ) -> Result<Body> {
        let mut needs: BTreeMap<Asset, u128> = BTreeMap::new();
        entries.iter().for_each(|it| *needs.entry(it.asset).or_default() += u128::from(it.amount));
        let fee = self.fee(view, needs.get(&Asset::COIN).copied())?;
        *needs.entry(Asset::COIN).or_default() += u128::from(fee);
        let output = |it: Entry| Output { asset: it.asset, ..Output::new(it.amount, it.address) };
        let outputs = entries.iter().copied().map(output).collect();
        let mut body = Body { fee, ..Body::new(Vec::new(), outputs) };
        for (asset, needed) in needs {
            let coins = self.coins(asset, ledger).await?;
            let has = total(&coins);
            let needs_change = self.is_offline && asset.is_coin() && entries.len() == 1;
            let least = needed + u128::from(needs_change);
            let Some(coins) = select_coins(coins, least) else {
                let unit = unit_of(asset, &ledger.units().await?);
                let (from, has, needed) = (self.from, unit.show(has), unit.show(least));
                let with_fee = match (asset.is_coin(), needs_change) {
                    (true, true) => " with the fee, and 1 that a prepared payment leaves as change",
                    (true, false) => " with the fee",
                    (false, _) => "",
                };
                bail!("{from} has {has} on the main ledger, and needs {needed}{with_fee}");
            };
            body.inputs.extend(coins.iter().map(|it| it.id));
            let amount = u64::try_from(total(&coins) - needed)?;
            body.outputs
                .extend((amount > 0).then(|| output(Entry { amount, address: self.from, asset })));
        }
        Ok(body)
    }

    async fn emptying(&self, to: Address, ledger: &LedgerClient, view: &HeadView) -> Result<Body> {
        let mut coins = self.coins(Asset::COIN, ledger).await?;
        coins.truncate(MAX_INPUTS);
        let has = u64::try_from(total(&coins))?;
        let fee = self.fee(view, Some(has.saturating_sub(self.fee.unwrap_or(0)).into()))?;
        let (from, change) = (self.from, u64::from(self.is_offline));
        let paid = has.saturating_sub(fee).saturating_sub(change);
        ensure!(paid > 0, "{from} has only {has} on the main ledger, and the fee is {fee}");
        let inputs = coins.iter().map(|it| it.id).collect();
        let outputs = [Output::new(paid, to), Output::new(change, from)];
        let outputs = outputs.into_iter().filter(|it| it.amount > 0).collect();
        Ok(Body { fee, ..Body::new(inputs, outputs) })
    }

    /// Nothing prices another asset in the coin. With no fee, a head could take the same bytes.
    fn fee(&self, view: &HeadView, coin: Option<u128>) -> Result<u64> {
        let most = Terms::default().dispute_fee;
        let limit = coin.map_or(most, |it| (it / FEE_SHARE).min(most.into()) as u64);
        match self.fee {
            Some(fee) => sane_fee(fee, coin.unwrap_or(most.into()), view),
            None => Ok(bid(view, limit).max(1)),
        }
    }

    /// Largest first.
    async fn coins(&self, asset: Asset, ledger: &LedgerClient) -> Result<Vec<Unspent>> {
        let entries = ledger.all_entries(&self.from, asset).await?.into_iter();
        Ok(entries.map(|it| Unspent { id: it.id, amount: it.entry.amount }).collect())
    }
}
