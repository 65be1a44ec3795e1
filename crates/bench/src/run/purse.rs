//! The driver's own money on the main ledger: it makes deposits, recovers them and closes stale.

use anyhow::Result;
use headwater_format::{
    Address, Body, Certificate, Deposit, Entry, EntryId, LifeId, Operation, SecretKey, Transfer,
    TransferId,
};
use headwater_ledger_net::{DepositState, LedgerError, TransferStatus};

use super::Stage;
use super::ledger::patiently;
use crate::history::Fate;

/// Above the ledger's least fee, and far below a dispute's.
const FEE: u64 = 10;

pub struct Purse {
    key: SecretKey,
}

/// An entry that covers exactly one operation and its fee.
#[derive(Clone, Copy)]
pub struct Grant {
    entry: EntryId,
    fee: u64,
    /// One more, for a deposit of another asset.
    other: Option<EntryId>,
}

impl Purse {
    pub fn generate() -> Self {
        Self { key: SecretKey::generate() }
    }

    pub fn address(&self) -> Address {
        Address::owner_only(self.key.public())
    }

    /// One grant for each of `values`.
    pub async fn grants(&self, stage: &Stage, values: &[u64]) -> Result<Vec<Grant>> {
        self.grants_at(stage, values, FEE).await
    }

    pub async fn grant_for(&self, stage: &Stage, deposited: Entry) -> Result<Grant> {
        if deposited.asset.is_coin() {
            return Ok(self.grants(stage, &[deposited.amount]).await?[0]);
        }
        let money = [Entry { address: self.address(), ..deposited }];
        let other = patiently(|| stage.admin.faucet(&money)).await?.pop();
        Ok(Grant { other, ..self.grants(stage, &[0]).await?[0] })
    }

    pub async fn grants_at(&self, stage: &Stage, values: &[u64], fee: u64) -> Result<Vec<Grant>> {
        let entry = |value: &u64| Entry::new(value.saturating_add(fee), self.address());
        let entries: Vec<_> = values.iter().map(entry).collect();
        let ids = patiently(|| stage.admin.faucet(&entries)).await?;
        Ok(ids.into_iter().map(|entry| Grant { entry, fee, other: None }).collect())
    }

    pub fn deposit(&self, life: LifeId, grant: Grant, entry: Entry, deadline: u64) -> Transfer {
        let deposit =
            Deposit { head: life, entries: vec![entry], refund: self.address(), deadline };
        body(grant, Operation::Deposit(deposit)).sign([&self.key])
    }

    pub fn close(
        &self,
        life: LifeId,
        grant: Grant,
        member: &SecretKey,
        stale: Option<Certificate>,
    ) -> Transfer {
        let close = Operation::Close { head: life, by: member.public(), certificate: stale };
        body(grant, close).sign([&self.key, member])
    }

    /// What had become of a deposit by `height`. If it is locked and `is_over`, tries to recover it.
    pub async fn fate(
        &self,
        stage: &Stage,
        deposit: TransferId,
        height: u64,
        is_over: bool,
    ) -> Result<Fate> {
        let Some(status) = patiently(|| stage.ledger.deposit(deposit)).await? else {
            return Ok(Fate::Absent);
        };
        Ok(match status.state {
            DepositState::Dropped => Fate::Dropped,
            _ if status.made_height > height => Fate::Absent,
            DepositState::Refunded { number } => Fate::Absorbed { number },
            DepositState::Open if is_over => {
                Fate::Locked { recoverable: self.recover(stage, deposit).await? }
            }
            DepositState::Open => Fate::Locked { recoverable: false },
            state if status.height > height => {
                Fate::Locked { recoverable: state == DepositState::Recovered }
            }
            DepositState::Absorbed { number } => Fate::Absorbed { number },
            DepositState::Recovered => Fate::Refunded,
        })
    }

    async fn recover(&self, stage: &Stage, deposit: TransferId) -> Result<bool> {
        let grant = self.grants(stage, &[0]).await?[0];
        let transfer = body(grant, Operation::Recover { deposit }).sign([&self.key]);
        match patiently(|| stage.ledger.offer(&transfer)).await {
            Err(LedgerError::Refused(why)) if !why.is_competition() => {
                // A member may have just done it.
                let status = patiently(|| stage.ledger.deposit(deposit)).await?;
                Ok(status.is_some_and(|status| status.state == DepositState::Recovered))
            }
            Ok(_) | Err(LedgerError::Refused(_)) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }
}

fn body(Grant { entry, fee, other }: Grant, operation: Operation) -> Body {
    Body {
        fee,
        operation: Some(Box::new(operation)),
        ..Body::new([entry].into_iter().chain(other).collect(), Vec::new())
    }
}

/// Offers `transfer` at each new tip until the ledger queues it.
pub async fn queue(stage: &Stage, transfer: &Transfer) -> Result<()> {
    loop {
        match patiently(|| stage.ledger.offer(transfer)).await {
            Err(LedgerError::Refused(why)) if why.is_competition() => stage.next_tip().await,
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}

/// Offers `transfer` again whenever it is erased, until it is final.
pub async fn insist(stage: &Stage, transfer: &Transfer) {
    let id = transfer.id();
    loop {
        match stage.ledger.transfer(id).await {
            Ok(TransferStatus::Included { is_final: true, .. }) => return,
            Ok(TransferStatus::Unknown) => drop(stage.ledger.offer(transfer).await),
            _ => {}
        }
        stage.next_tip().await;
    }
}
