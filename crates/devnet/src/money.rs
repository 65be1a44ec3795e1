//! Moving a devnet's money.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::wallet::{Wallet, WalletError};
use headwater_format::{
    Address, Answer, Asset, Body, Certificate, Deposit, Entry, HeadAddress, Operation, Output,
    Transfer, TransferId, ViewQuery, encode,
};
use headwater_guard::pay_for;
use tokio::time::Instant;

use crate::{Devnet, MemberId, wait_for};

const DEPOSIT_DEADLINE_BLOCKS: u64 = 1000;
const PAYMENT_PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Devnet {
    /// Where the member's funds key is paid, in its head and on the main ledger.
    pub fn address(&self, id: MemberId) -> Address {
        Address::owner_only(self.plan().member(id).funds_key.public())
    }

    pub fn head_address(&self, id: MemberId) -> HeadAddress {
        self.address(id).named(self.plan().manifests[id.head].head_id())
    }

    pub async fn balance(&self, id: MemberId) -> Result<u64> {
        self.balance_in(id, Asset::COIN).await
    }

    pub async fn balance_in(&self, id: MemberId, asset: Asset) -> Result<u64> {
        Ok(self.client(id)?.in_asset(asset).balance(&self.address(id)).await?.amount)
    }

    /// Deposits each amount for its member, and waits until all are spendable. The faucet pays, so
    /// nobody's main-ledger money changes. Nothing else may spend from those members meanwhile.
    pub async fn deposit(&self, deposits: &[(MemberId, u64)]) -> Result<()> {
        self.deposit_in(&[Asset::COIN], deposits).await
    }

    /// As [`Self::deposit`], with that amount of each of `assets`.
    pub async fn deposit_in(&self, assets: &[Asset], deposits: &[(MemberId, u64)]) -> Result<()> {
        let (ledger, info) = (self.ledger_client(), self.ledger_client().info().await?);
        let (fee, deadline) = (info.config.min_fee, info.height + DEPOSIT_DEADLINE_BLOCKS);
        let entry = |(id, amount), asset| (id, Entry { amount, address: self.address(id), asset });
        let deposits = assets.iter().flat_map(|&it| deposits.iter().map(move |&of| entry(of, it)));
        let deposits: Vec<_> = deposits.collect();
        let grants = |entry: Entry| match entry.asset.is_coin() {
            true => vec![Entry::new(fee + entry.amount, entry.address)],
            false => vec![Entry::new(fee, entry.address), entry],
        };
        let all: Vec<_> = deposits.iter().flat_map(|it| grants(it.1)).collect();
        let mut inputs = self.ledger_admin()?.faucet(&all).await?.into_iter();
        let mut expected = std::collections::BTreeMap::new();
        for (id, entry) in deposits {
            let before =
                wait_for(Some(self.member(id)), || self.balance_in(id, entry.asset)).await?;
            *expected.entry((id, entry.asset)).or_insert(before) += entry.amount;
            let (head, address) = (self.plan().manifests[id.head].head_id(), self.address(id));
            let inputs = inputs.by_ref().take(grants(entry).len()).collect();
            let deposit = Deposit { head, entries: vec![entry], refund: address, deadline };
            let operation = Some(Box::new(Operation::Deposit(deposit)));
            let body = Body { fee, operation, ..Body::new(inputs, Vec::new()) };
            ledger.offer(&body.sign([&self.plan().member(id).funds_key])).await?;
        }
        for ((id, asset), expected) in expected {
            let is_credited = || async {
                let balance = self.balance_in(id, asset).await?;
                ensure!(balance >= expected, "its balance is {balance}, not {expected}");
                Ok(())
            };
            let credited = wait_for(Some(self.member(id)), is_credited).await;
            credited.with_context(|| format!("the deposit of {id} was not credited"))?;
        }
        Ok(())
    }

    /// Signs a payment from the member's funds, and does not send it.
    pub async fn prepare(&self, from: MemberId, output: Output) -> Result<Transfer> {
        let key = self.plan().member(from).funds_key.clone();
        let wallet =
            Wallet::new(self.client(from)?.in_asset(output.asset), key, self.address(from))?
                .at_own_member(true);
        let deadline = Instant::now() + PAYMENT_PATIENCE;
        loop {
            match wallet.prepare_with_change(vec![output.clone()], deadline).await {
                // A read fails after a few seconds of a stall, which a busy machine can cause.
                Err(WalletError::Client(it)) if it.is_transient() && Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                prepared => return Ok(prepared?),
            }
        }
    }

    /// Sends a transfer to a member until it is saved, and returns its snapshot.
    pub async fn save(&self, via: MemberId, transfer: &Transfer) -> Result<u64> {
        let deadline = Instant::now() + PAYMENT_PATIENCE;
        match self.client(via)?.deliver(&encode(transfer), deadline).await? {
            Answer::Saved { snapshot } => Ok(snapshot),
            other => anyhow::bail!("{via} answered {other:?}. {}", self.member(via).log_tail()),
        }
    }

    pub async fn pay(&self, from: MemberId, output: Output) -> Result<u64> {
        self.save(from, &self.prepare(from, output).await?).await
    }

    /// Closes the member's head on any certificate, as a cheat would: with its keys and no node.
    pub async fn close_with(&self, id: MemberId, certificate: Certificate) -> Result<TransferId> {
        let (member, head) = (self.plan().member(id), certificate.header.head);
        let fuel = member.fuel_key.public();
        let query = ViewQuery { head, fuel, events_after: 0, known_final: None };
        let view = self.ledger_client().view(&query, None).await?;
        let (by, certificate) = (member.head_key.public(), Some(certificate));
        let close = Operation::Close { head, by, certificate };
        let body = pay_for(close, self.plan().spec.terms.dispute_fee, &view.fuel);
        let transfer = body.context("too little fuel")?.sign([&member.fuel_key, &member.head_key]);
        self.ledger_client().offer(&transfer).await?;
        Ok(transfer.id())
    }
}
