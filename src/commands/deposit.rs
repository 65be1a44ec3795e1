use anyhow::{Context, Result, anyhow, bail, ensure};
use headwater_client::api::{DepositStage, Unspent};
use headwater_client::wallet::{body_with_change, select_coins, total};
use headwater_client::{Client, Journal};
use headwater_format::{
    Address, Body, Deposit, DepositId, Entry, HeadAddress, HeadView, Manifest, Operation,
    SecretKey, Transfer, Venue, Witness, check_shape,
};
use headwater_ledger_net::{DepositState, LedgerClient, LedgerError, Offered, Stamp, Views};
use serde_json::json;
use tokio::time::{Duration, sleep, timeout_at};

use super::client::{LedgerArgs, NodeArgs, PayerArgs, amount};
use crate::output::Output;

/// Long enough to outlast the deepest rollback, and short enough to prove a lost transfer dead.
const VALID_BLOCKS: u64 = 30;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Move money from the main ledger into the head, and wait until it is spendable or refunded.
///
/// If it times out or is interrupted, run the same command again: that cannot deposit twice.
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = amount, required_unless_present = "recover")]
    amount: Option<u64>,
    /// The address in the head to credit [default: the one that pays].
    #[arg(long, value_name = "ADDRESS")]
    to: Option<HeadAddress>,
    /// The main ledger's fee [default: what the last block needed].
    #[arg(long)]
    fee: Option<u64>,
    /// The head must take it within this many blocks. After that it is refunded.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(5..))]
    deadline_blocks: u32,
    /// Instead, take back a deposit that the head never took. It needs no node.
    #[arg(long, value_name = "DEPOSIT", conflicts_with_all = ["amount", "to", "id"])]
    recover: Option<DepositId>,
    #[command(flatten)]
    payer: PayerArgs,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

/// One address's money on a head's main ledger.
struct Purse {
    views: Views,
    key: SecretKey,
    address: Address,
    fee: Option<u64>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    out.start_logging();
    super::block_on(async {
        match args.recover {
            Some(id) => recover(&args, id, out).await,
            None => deposit(&args, out).await,
        }
    })
}

async fn deposit(args: &Args, out: Output) -> Result<()> {
    let amount = args.amount.context("give an amount")?;
    let (signer, ledger, client) =
        (args.payer.signer()?, args.ledger.client()?, args.node.client()?);
    let manifest = client.manifest().await?;
    let views = Views::new(&ledger, &manifest, signer.0.public());
    let mut purse = Purse::new(views, signer, args.fee);
    let to = args.to.unwrap_or(purse.address.into());
    let entry =
        Entry { amount, address: to.in_head(manifest.head_id()).context("nothing was deposited")? };
    let view = purse.views.look().await?;
    let what = format!("deposit {amount} to {}", entry.address);
    let journal = args.payer.journal(manifest.head_id(), &what)?;
    let (transfer, journal) = match journal.recall()? {
        Some((transfer, _)) => {
            out.progress("an earlier run signed this deposit: following that one");
            (transfer, journal)
        }
        None => {
            let deadline = view.tip.height + u64::from(args.deadline_blocks);
            let made = purse.lock(&manifest, entry, deadline, &view, journal).await;
            made.context("nothing was deposited")?
        }
    };
    let id = transfer.id();
    out.progress(format_args!("deposit {id}"));
    let following = async {
        let stage = purse.follow(id, Some((&transfer, &client)), out).await;
        (stage == DepositStage::NotOnLedger || purse.is_own_copy(&transfer).await).then_some(stage)
    };
    let stage = timeout_at(args.payer.ledger_deadline(), following).await.ok().context(
        "the deposit is still under way; run the same command again, which cannot deposit twice",
    )?;
    let Some(stage) = stage else {
        journal.discard()?;
        return Err(lost_to_like_deposit(id).context("nothing was deposited"));
    };
    let report =
        json!({ "id": id, "stage": stage, "amount": amount.to_string(), "to": entry.address });
    if stage == DepositStage::Credited {
        out.result(
            &report,
            format_args!("{amount} is spendable at {}", entry.address.named(manifest.head_id())),
        );
        return journal.finish();
    }
    out.result(&report, describe(stage));
    journal.discard()?;
    bail!("the money is still on the main ledger: check `headwater status`, then deposit again")
}

async fn recover(args: &Args, id: DepositId, out: Output) -> Result<()> {
    let (signer, ledger) = (args.payer.signer()?, args.ledger.client()?);
    // With no manifest to name it, the ledger is the one that has the deposit.
    let info = ledger.info().await?;
    let least = Stamp { ledger: info.ledger, final_height: info.final_height };
    let found = ledger.expecting(least).deposit(id).await?;
    let found = found.context("the main ledger has no such deposit: check the id")?;
    let views = Views::of_head(&ledger, least, found.deposit.head, signer.0.public());
    let mut purse = Purse::new(views, signer, args.fee);
    match found.state {
        DepositState::Open => purse.offer_recovery(id, &purse.views.look().await?).await?,
        DepositState::Recovered | DepositState::Refunded { .. } => {}
        DepositState::Absorbed { .. } => bail!("the head has taken it: withdraw it, or exit"),
        DepositState::Dropped => bail!("a rollback erased that deposit: it locks nothing"),
    }
    let stage = timeout_at(args.payer.ledger_deadline(), purse.follow(id, None, out)).await;
    let stage = stage.ok().context("the refund is not final yet: run the same command again")?;
    out.result(&json!({ "id": id, "stage": stage }), describe(stage));
    Ok(())
}

impl Purse {
    fn new(views: Views, (key, address): (SecretKey, Address), fee: Option<u64>) -> Self {
        Self { views, key, address, fee }
    }

    fn ledger(&self) -> &LedgerClient {
        self.views.client()
    }

    /// Signs, journals and offers a new deposit.
    async fn lock(
        &self,
        manifest: &Manifest,
        entry: Entry,
        deadline: u64,
        view: &HeadView,
        journal: Journal,
    ) -> Result<(Transfer, Journal)> {
        let (head, least) = (manifest.head_id(), manifest.terms.min_deposit);
        ensure!(entry.amount >= least, "this head takes no deposit below {least}");
        ensure!(view.head.is_some(), "the head is not open yet: see `headwater status`");
        ensure!(!view.shows_close(), "the head has closed");
        let deposit = Deposit { head, entries: vec![entry], refund: self.address, deadline };
        let mut transfer = self.sign(Operation::Deposit(deposit), view).await?;
        // The ledger keeps one copy, and a witness by a key made for the purpose shows whose.
        if may_share_id(&transfer) {
            transfer.witnesses.push(Witness::new(&SecretKey::generate(), transfer.id()));
        }
        journal.record(&transfer)?;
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

    /// Whether the final block that made this deposit has this very copy of it. Outlasts outages.
    async fn is_own_copy(&self, transfer: &Transfer) -> bool {
        let (id, ledger) = (transfer.id(), self.ledger());
        let kept_copy = async || {
            let height = ledger.deposit(id).await.ok()??.made_height;
            let block = ledger.blocks(height).await.ok()?.into_iter().next()?;
            block.transactions.into_iter().find(|it| it.id == id)
        };
        while may_share_id(transfer) {
            match kept_copy().await {
                Some(kept) => return kept.transfer.witnesses == transfer.witnesses,
                None => sleep(RETRY_PAUSE).await,
            }
        }
        true
    }

    async fn sign(&self, operation: Operation, view: &HeadView) -> Result<Transfer> {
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
            valid_until: Some(view.tip.height + VALID_BLOCKS),
            operation: Some(operation.into()),
            ..body_with_change(&coins, Vec::new(), needs, address)?
        };
        let transfer = body.sign([&self.key]);
        check_shape(&transfer, Venue::MainLedger).context("try a smaller amount")?;
        Ok(transfer)
    }

    async fn offer_recovery(&self, deposit: DepositId, view: &HeadView) -> Result<()> {
        let transfer = self.sign(Operation::Recover { deposit }, view).await?;
        match self.ledger().offer(&transfer).await {
            // A member, or this command a block ago, was first.
            Err(LedgerError::Refused(why)) if why.is_competition() => Ok(()),
            offered => Ok(offered.map(drop)?),
        }
    }

    /// Looks once a block until the deposit's stage is final, through rollbacks and outages.
    async fn follow(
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
        let found = self.ledger().deposit(id).await?;
        let Some(found) = found.filter(|found| found.state != DepositState::Dropped) else {
            let Some((transfer, _)) = own else { return Ok((DepositStage::NotOnLedger, false)) };
            let is_dead =
                transfer.body.valid_until.is_some_and(|last| last <= view.last_final.height);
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

/// With no change there is no place for random bytes, so a like deposit has the same id.
fn may_share_id(transfer: &Transfer) -> bool {
    transfer.body.outputs.is_empty()
}

fn lost_to_like_deposit(id: DepositId) -> anyhow::Error {
    anyhow!("a like deposit, {id}, already spends all this money")
}

fn describe(stage: DepositStage) -> &'static str {
    match stage {
        DepositStage::NotOnLedger => "not in a block of the main ledger",
        DepositStage::Locked => "locked on the main ledger",
        DepositStage::Absorbed => "taken by the head; spendable once that block is final",
        DepositStage::Credited => "spendable in the head",
        DepositStage::Refunded => "refunded on the main ledger",
    }
}
