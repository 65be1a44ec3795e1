//! Making a deposit on the main ledger, and following it to its end.

use anyhow::{Context, Result, anyhow, ensure};
use headwater_client::api::{DepositStage, Unspent};
use headwater_client::wallet::{body_with_change, select_coins, total};
use headwater_client::{Client, Journal};
use headwater_format::{
    Address, Body, Deposit, DepositId, Entry, HeadView, Manifest, Operation, SecretKey, Transfer,
    Venue, Witness, check_shape,
};
use headwater_ledger_net::{
    DepositState, DepositStatus, LedgerClient, LedgerError, Offered, Views,
};
use tokio::time::{Duration, sleep};

use crate::commands::prepared::add_witness;
use crate::output::Output;

/// Long enough to outlast the deepest rollback, and short enough to prove a lost transfer dead.
pub const VALID_BLOCKS: u64 = 30;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// One address's money on a head's main ledger.
pub struct Purse {
    views: Views,
    /// None if it is offline.
    key: Option<SecretKey>,
    address: Address,
    fee: Option<u64>,
}

impl Purse {
    pub fn new(views: Views, key: Option<SecretKey>, address: Address, fee: Option<u64>) -> Self {
        Self { views, key, address, fee }
    }

    pub async fn look(&self) -> Result<HeadView> {
        Ok(self.views.look().await?)
    }

    pub fn ledger(&self) -> &LedgerClient {
        self.views.client()
    }

    /// A new deposit, still unsigned, which a block can take up to `valid_until`.
    pub async fn draft(
        &self,
        manifest: &Manifest,
        entry: Entry,
        (valid_until, deadline): (u64, u64),
        view: &HeadView,
    ) -> Result<Transfer> {
        let (head, least) = (manifest.head_id(), manifest.terms.min_deposit);
        ensure!(entry.amount >= least, "this head takes no deposit below {least}");
        ensure!(view.head.is_some(), "the head is not open yet: see `headwater status`");
        ensure!(!view.shows_close(), "the head has closed");
        let deposit = Deposit { head, entries: vec![entry], refund: self.address, deadline };
        let mut transfer =
            self.body(Operation::Deposit(deposit), valid_until, view).await?.sign([]);
        // The ledger keeps one copy, and a witness by a key made for the purpose shows whose.
        if may_share_id(&transfer) {
            transfer.witnesses.push(Witness::new(&SecretKey::generate(), transfer.id()));
        }
        Ok(transfer)
    }

    /// Unchanged if the key is offline.
    pub fn signed(&self, mut transfer: Transfer) -> Transfer {
        self.key.iter().for_each(|key| add_witness(&mut transfer, key));
        transfer
    }

    /// Journals and offers a new deposit.
    pub async fn lock(&self, transfer: Transfer, journal: Journal) -> Result<(Transfer, Journal)> {
        journal.record(&transfer.clone().into())?;
        let refusal = match self.ledger().offer(&transfer).await {
            Err(refusal @ LedgerError::Refused(_)) => refusal.into(),
            Ok(Offered::AlreadyQueued | Offered::AlreadyIncluded { .. })
                if may_share_id(&transfer) =>
            {
                lost_to_like_deposit(transfer.id())
            }
            // Any other error leaves open whether the ledger has it.
            _ => return Ok((transfer, journal)),
        };
        journal.discard()?;
        Err(refusal)
    }

    /// Whether the ledger has this deposit, in whatever state.
    pub async fn is_made(&self, id: DepositId) -> Result<bool> {
        Ok(self.find(id).await?.is_some())
    }

    /// Whether it is proven that the deposit will never be credited.
    pub async fn is_dead(&self, transfer: &Transfer, view: &HeadView) -> Result<bool> {
        Ok(match self.find(transfer.id()).await? {
            None => has_expired(transfer, view),
            Some(found) if !found.is_final => false,
            Some(found) => {
                matches!(found.state, DepositState::Recovered | DepositState::Refunded { .. })
                    || !self.is_own_copy(transfer).await
            }
        })
    }

    async fn find(&self, id: DepositId) -> Result<Option<DepositStatus>> {
        Ok(self.ledger().deposit(id).await?.filter(|found| found.state != DepositState::Dropped))
    }

    /// Whether the final block that made this deposit has this very copy of it. Outlasts outages.
    pub async fn is_own_copy(&self, transfer: &Transfer) -> bool {
        let (id, ledger) = (transfer.id(), self.ledger());
        let kept_copy = async || {
            let height = ledger.deposit(id).await.ok()??.made_height;
            let block = ledger.blocks(height).await.ok()?.into_iter().next()?;
            block.transactions.into_iter().find(|it| it.id == id)
        };
        while may_share_id(transfer) {
            match kept_copy().await {
                Some(kept) => return kept.transfer.witnesses.last() == transfer.witnesses.last(),
                None => sleep(RETRY_PAUSE).await,
            }
        }
        true
    }

    async fn body(&self, operation: Operation, valid_until: u64, view: &HeadView) -> Result<Body> {
        let fee = self.fee.unwrap_or(view.min_fee.max(view.crowded_out_fee.saturating_add(1)));
        let needs = operation.locked_value() + u128::from(fee);
        let entries = self.ledger().all_entries(&self.address).await?.into_iter();
        let coins: Vec<_> =
            entries.map(|it| Unspent { id: it.id, amount: it.entry.amount }).collect();
        let (address, has) = (self.address, total(&coins));
        let coins = select_coins(coins, needs).with_context(|| {
            format!("{address} has {has} on the main ledger, and needs {needs} with the fee")
        })?;
        let body = Body {
            fee,
            valid_from: Some(view.last_final.height),
            valid_until: Some(valid_until),
            operation: Some(operation.into()),
            ..body_with_change(&coins, Vec::new(), needs, address)?
        };
        // The shape is the same whichever key signs.
        let sample = body.sign([&SecretKey::generate()]);
        check_shape(&sample, Venue::MainLedger).context("try a smaller amount")?;
        Ok(sample.body)
    }

    pub async fn offer_recovery(&self, deposit: DepositId, view: &HeadView) -> Result<()> {
        let key = self.key.as_ref().with_context(|| {
            format!(
                "it is too late for the head: `headwater deposit --recover {deposit}` refunds it"
            )
        })?;
        let valid_until = view.tip.height + VALID_BLOCKS;
        let transfer =
            self.body(Operation::Recover { deposit }, valid_until, view).await?.sign([key]);
        match self.ledger().offer(&transfer).await {
            // A member, or this command a block ago, was first.
            Err(LedgerError::Refused(why)) if why.is_competition() => Ok(()),
            offered => Ok(offered.map(drop)?),
        }
    }

    /// Looks once a block until the deposit's stage is final, through rollbacks and outages.
    pub async fn follow(
        &mut self,
        id: DepositId,
        own: Option<(&Transfer, &Client)>,
        out: Output,
    ) -> DepositStage {
        let mut last_note = String::new();
        loop {
            let view = self.views.next().await;
            let note = match self.step(id, own, &view).await {
                Ok((stage, true)) => return stage,
                Ok((stage, false)) => describe(stage).to_owned(),
                Err(error) => format!("still trying: {error:#}"),
            };
            if note != last_note {
                out.progress(&note);
                last_note = note;
            }
        }
    }

    /// Does what the deposit needs next. Returns its stage, and whether that is final.
    async fn step(
        &self,
        id: DepositId,
        own: Option<(&Transfer, &Client)>,
        view: &HeadView,
    ) -> Result<(DepositStage, bool)> {
        let Some(found) = self.find(id).await? else {
            let Some((transfer, _)) = own else { return Ok((DepositStage::NotOnLedger, false)) };
            let is_dead = has_expired(transfer, view);
            if !is_dead {
                self.ledger().offer(transfer).await?;
            }
            return Ok((DepositStage::NotOnLedger, is_dead));
        };
        Ok(match (found.state, own) {
            (DepositState::Absorbed { .. }, Some((_, client))) if found.is_final => {
                client.deposit(id).await.map(|progress| (progress.stage, progress.is_final))?
            }
            (DepositState::Absorbed { .. }, _) => (DepositStage::Absorbed, false),
            (DepositState::Open | DepositState::Dropped, _) => {
                if own.is_none() || view.tip.height > found.deposit.deadline {
                    self.offer_recovery(id, view).await?;
                }
                (DepositStage::Locked, false)
            }
            (DepositState::Recovered | DepositState::Refunded { .. }, _) => {
                (DepositStage::Refunded, found.is_final)
            }
        })
    }
}

fn has_expired(transfer: &Transfer, view: &HeadView) -> bool {
    transfer.body.valid_until.is_some_and(|last| last <= view.last_final.height)
}

/// With no change there is no place for random bytes, so a like deposit has the same id.
fn may_share_id(transfer: &Transfer) -> bool {
    transfer.body.outputs.is_empty()
}

pub fn lost_to_like_deposit(id: DepositId) -> anyhow::Error {
    anyhow!("a like deposit, {id}, already spends all this money")
}

pub fn describe(stage: DepositStage) -> &'static str {
    match stage {
        DepositStage::NotOnLedger => "not in a block of the main ledger",
        DepositStage::Locked => "locked on the main ledger",
        DepositStage::Absorbed => "taken by the head; spendable once that block is final",
        DepositStage::Credited => "spendable in the head",
        DepositStage::Refunded => "refunded on the main ledger",
    }
}
