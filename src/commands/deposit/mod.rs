mod purse;

use std::ops::ControlFlow::{self, Break, Continue};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_client::MOST_BLOCKS_AHEAD;
use headwater_client::api::DepositStage;
use headwater_client::{Client, Journal};
use headwater_format::{
    Address, Asset, DepositId, Entry, HeadAddress, HeadId, HeadView, Manifest, PublicKey,
    SecretKey, Transfer,
};
use headwater_ledger_net::LedgerError::Refused;
use headwater_ledger_net::{DepositState, LedgerClient, OfferError, Stamp, Views};
use headwater_wallet::Verifier;
use serde_json::json;
use tokio::time::{Duration, Instant, timeout_at};

use super::client::{AssetArg, NodeArgs, PayerArgs, amount, amount_in, describe_entry, naming};
use super::prepared::Prepared;
use crate::output::Output;
use purse::{Own, Purse, check_same_order, describe, lost_to_like_deposit};

pub use purse::{VALID_BLOCKS, bid, has_expired, sane_fee};

const DEADLINE_BLOCKS: u32 = 60;
/// For a failure that shows nothing of earlier runs.
const NOT_THIS_RUN: &str = "this run deposited nothing";
const LEAST_PATIENCE: Duration = Duration::from_secs(5);

/// Move money from the main ledger into the head, and wait until it is spendable or refunded.
///
/// If it times out or is interrupted, run the same command again: that cannot deposit twice.
/// With no --manifest, it reads manifest.json in this folder.
#[derive(clap::Args)]
#[command(mut_arg("key", |key| key.required(false).required_unless_present("prepare")))]
pub struct Args {
    #[arg(value_parser = amount, required_unless_present = "recover")]
    amount: Option<String>,
    #[command(flatten)]
    asset: AssetArg,
    /// The address in the head to credit [default: the one that pays].
    #[arg(long, value_name = "ADDRESS")]
    to: Option<HeadAddress>,
    /// The main ledger's fee, in the coin [default: what the last block needed, if that is below the amount and
    /// the head's dispute fee, or else the least].
    #[arg(long)]
    fee: Option<u64>,
    /// The head must take it within this many blocks. After that it is refunded.
    #[arg(long, default_value_t = DEADLINE_BLOCKS, value_parser = clap::value_parser!(u32).range(5..))]
    deadline_blocks: u32,
    /// Instead, take back a deposit that the head never took. It needs no node.
    #[arg(long, value_name = "DEPOSIT", conflicts_with_all = ["amount", "to", "id"])]
    recover: Option<DepositId>,
    /// Send nothing: write the deposit to this file, for `headwater sign`. It needs no key.
    #[arg(long, value_name = "FILE", requires = "from", conflicts_with = "recover")]
    prepare: Option<PathBuf>,
    /// A prepared deposit can be sent for this many blocks. Its deadline counts from the last.
    #[arg(long, default_value_t = 540, requires = "prepare", value_parser = clap::value_parser!(u32).range(1..))]
    valid_blocks: u32,
    #[command(flatten)]
    payer: PayerArgs,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(mut args: Args, out: Output) -> Result<()> {
    args.payer.default_to_manifest(Path::new("manifest.json"));
    args.asset.check_usage(args.amount.as_deref())?;
    out.start_logging();
    super::block_on(async {
        match (args.recover, &args.prepare) {
            (Some(id), _) => recover(&args, id, out).await,
            (None, Some(file)) => {
                in_time(args.payer.ledger_deadline(), prepare(&args, file, out)).await
            }
            (None, None) => deposit(&args, out).await,
        }
    })
}

pub fn tag_of_id(head: HeadId, payer: Address, id: &str) -> PublicKey {
    Purse::tag(head, payer, id).public()
}

/// A deposit names one life, and so does not follow the head into a later one.
fn views(ledger: &LedgerClient, manifest: &Manifest, payer: Address) -> Views {
    Views::new(ledger, manifest, payer.owner).in_life(manifest.life())
}

/// An entry to make in a head, and the money that pays for it.
struct Order {
    client: Client,
    manifest: Manifest,
    purse: Purse,
    entry: Entry,
    id: Option<String>,
    /// What this run has signed. An earlier run's order may have been made good by hand since.
    drafted: Option<DepositId>,
}

impl Order {
    async fn new(args: &Args, key: Option<SecretKey>, from: Address) -> Result<Self> {
        let amount = args.amount.as_ref().context("give an amount")?;
        let (ledger, client) = (args.payer.ledger.client()?, args.node.client()?);
        let manifest = args.payer.manifest(&client).await?;
        let client = client.for_head(manifest.head_id());
        let mut purse = Purse::new(views(&ledger, &manifest, from), key, from, args.fee);
        args.payer.check_from(manifest.head_id())?;
        if let Some(id) = args.payer.id() {
            purse.note_id(manifest.head_id(), &args.payer.formers(manifest.head_id())?, id);
        }
        let to = args.to.unwrap_or(from.into());
        let verifier = Verifier::new(manifest.clone(), Some(ledger), false);
        let address = verifier.payee(&client, to).await.context(NOT_THIS_RUN)?;
        let unit = args.asset.among(&manifest.units())?;
        let entry = Entry { amount: amount_in(&unit, amount)?, address, asset: unit.asset };
        let id = args.payer.id().map(Into::into);
        Ok(Self { client, manifest, purse, entry, id, drafted: None })
    }

    fn journal(&self, payer: &PayerArgs) -> Result<Journal> {
        payer.journal(self.manifest.head_id(), &format!("deposit {}", describe_entry(self.entry)))
    }

    /// What an earlier run signed: by the journal, or else by the ledger.
    async fn earlier(&self, journal: &Journal, view: &HeadView) -> Result<Option<Transfer>> {
        let recalled = journal.recall()?.map(|signed| signed.transfer);
        let Some(id) = &self.id else { return Ok(recalled) };
        // Another journal may have made the deposit, while this one's was unsent or dead.
        if let Some(recalled) = &recalled
            && self.purse.is_made(recalled.id()).await?
            && !self.purse.is_dead(recalled, view).await?
        {
            return Ok(Some(recalled.clone()));
        }
        let made = self.purse.made_under(id, (&self.manifest, self.entry), view).await?;
        made.iter().try_for_each(|made| journal.record(&made.clone().into()))?;
        Ok(made.or(recalled))
    }

    /// Follows the transfer until it is spendable in the head, or never can be. The order continues
    /// if this run drafted it, and it lost an input to another transaction.
    async fn finish(
        &mut self,
        transfer: &Transfer,
        journal: Option<Journal>,
        deadline: Instant,
        out: Output,
    ) -> Result<ControlFlow<()>> {
        let (id, Entry { amount, address, .. }) = (transfer.id(), self.entry);
        out.progress(format_args!("deposit {id}"));
        out.progress(format_args!("its fee is {}", transfer.body.fee));
        let following = async {
            let verifier =
                &Verifier::new(self.manifest.clone(), Some(self.purse.ledger().clone()), false);
            let own = Own { transfer, client: &self.client, verifier, payee: address };
            let stage = self.purse.follow(id, Some(own), out).await;
            (stage == DepositStage::NotOnLedger || self.purse.is_own_copy(transfer).await)
                .then_some(stage)
        };
        let stage = timeout_at(deadline, following).await.ok().context(
            "the deposit is still under way; run the same command again, which cannot deposit twice",
        )?;
        let Some(stage) = stage else {
            journal.map_or(Ok(()), Journal::discard)?;
            return Err(lost_to_like_deposit(id).context("nothing was deposited"));
        };
        let unit = self.manifest.unit(self.entry.asset);
        let report =
            json!({ "id": id, "stage": stage, "amount": amount.to_string(), "to": address });
        let (report, amount) = (naming(&unit, report), unit.show(amount));
        if let DepositStage::Credited | DepositStage::Absorbed = stage {
            let address = address.named(self.manifest.head_id());
            let text = match stage {
                DepositStage::Credited => format!("{amount} is spendable at {address}"),
                _ => format!(
                    "the head has taken {amount} for {address}. The member says that it is \
                     spendable, but shows this token no proof. What the head does not credit is \
                     refunded when it ends, so do not deposit it again"
                ),
            };
            return out.payment(&report, text, journal).map(Break);
        }
        // This transfer has failed, but its order need not have.
        if let Some(rival) = in_time(deadline, self.purse.rival_of(transfer)).await? {
            check_same_order(&rival, (&self.manifest, self.entry))?;
            out.progress("another run has made this deposit: following that one");
            return Box::pin(self.finish(&rival, journal, deadline, out)).await;
        }
        let is_displaced = (stage, self.drafted) == (DepositStage::NotOnLedger, Some(id))
            && in_time(deadline, self.purse.has_lost_input(transfer)).await?;
        journal.map_or(Ok(()), Journal::discard)?;
        if is_displaced {
            out.progress("another transaction took its entry, and it has expired: making it anew");
            return Ok(Continue(()));
        }
        out.result(&report, describe(stage));
        bail!(
            "the money is still on the main ledger: check `headwater status`, then run the same command again"
        )
    }
}

/// Holds the calls before a deposit is followed to `--timeout`. With none to spare, they get a try.
pub async fn in_time<T>(deadline: Instant, calls: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = timeout_at(deadline.max(Instant::now() + LEAST_PATIENCE), calls).await;
    answer.ok().context(
        "the main ledger has not answered in time; run the same command again, which cannot deposit twice",
    )?
}

async fn deposit(args: &Args, out: Output) -> Result<()> {
    let (key, from) = args.payer.signer()?;
    let order = Order::new(args, Some(key), from).await?;
    let deadlines = (args.deadline_blocks, args.payer.ledger_deadline());
    make(order, |it| it.journal(&args.payer), deadlines, out).await
}

async fn make(
    mut order: Order,
    open_journal: impl Fn(&Order) -> Result<Journal>,
    (deadline_blocks, deadline): (u32, Instant),
    out: Output,
) -> Result<()> {
    loop {
        let journal = open_journal(&order)?;
        let transfer = in_time(deadline, begin(&mut order, &journal, deadline_blocks, out)).await?;
        if order.finish(&transfer, Some(journal), deadline, out).await?.is_break() {
            return Ok(());
        }
    }
}

/// A deposit that the head does not take is locked until its deadline. Only a new one is checked, so
/// that a rerun still follows an earlier one.
fn blocks(option: &str, count: u32) -> Result<u64> {
    ensure!(
        u64::from(count) <= MOST_BLOCKS_AHEAD,
        "{NOT_THIS_RUN}: {option} is a number of blocks, not a time or a height, and may be at most \
         {MOST_BLOCKS_AHEAD}"
    );
    Ok(count.into())
}

async fn begin(
    order: &mut Order,
    journal: &Journal,
    deadline_blocks: u32,
    out: Output,
) -> Result<Transfer> {
    let mut view = order.purse.look().await?;
    let (mut failure, mut lost) = (None::<anyhow::Error>, None::<Transfer>);
    loop {
        // Also after a failure: another journal's run may have just taken the id, or the money.
        if let Some(transfer) = order.earlier(journal, &view).await? {
            out.progress(match failure.is_some() || lost.is_some() {
                true => "another run has just made this deposit: following that one",
                false => "an earlier run signed this deposit: following that one",
            });
            // That run may have only prepared it.
            return Ok(order.purse.signed(transfer));
        }
        if let Some(error) = failure {
            return Err(error).context(NOT_THIS_RUN);
        }
        let Order { manifest, purse, entry, id, .. } = order;
        if let Some(lost) = lost.take() {
            view = purse
                .view_for_retry([entry.value(), (Asset::COIN, lost.body.fee)].into_iter().collect())
                .await?;
        }
        let tip = view.tip.height;
        let heights = (tip + VALID_BLOCKS, tip + blocks("--deadline-blocks", deadline_blocks)?);
        let locking = async {
            let draft = purse.draft(manifest, *entry, heights, id.as_deref(), &view).await?;
            let transfer = purse.signed(draft);
            anyhow::Ok((purse.lock(&transfer, journal).await?, transfer))
        };
        match locking.await {
            Ok((true, transfer)) => {
                order.drafted = Some(transfer.id());
                return Ok(transfer);
            }
            Ok((false, transfer)) => lost = Some(transfer),
            Err(error) => (failure, view) = (Some(error), purse.look().await?),
        }
    }
}

/// An id keeps its one transaction until that is proven dead, so any of its files may be sent.
async fn prepare(args: &Args, file: &Path, out: Output) -> Result<()> {
    ensure!(
        !args.payer.resume,
        "this run did nothing: with no id a prepared deposit is a new one, so there is nothing to \
         resume. Send the earlier file again, or leave out --prepare to finish an earlier run"
    );
    let from = args.payer.address()?;
    let mut order = Order::new(args, None, from).await?;
    let view = order.purse.look().await?;
    let journal = args.payer.has_id().then(|| order.journal(&args.payer)).transpose()?;
    let earlier = match &journal {
        Some(journal) => order.earlier(journal, &view).await?,
        None => None,
    };
    let purse = &mut order.purse;
    let transfer = match earlier {
        Some(earlier) if !purse.is_dead(&earlier, &view).await? => {
            ensure!(
                purse.pays_for(&earlier),
                "a former address has made this deposit, {}: there is nothing to sign or send",
                earlier.id()
            );
            out.progress("an earlier run made this deposit: sending it again adds nothing");
            earlier
        }
        _ => {
            let valid_until = view.tip.height + blocks("--valid-blocks", args.valid_blocks)?;
            let deadline = valid_until + blocks("--deadline-blocks", args.deadline_blocks)?;
            let heights = (valid_until, deadline);
            let mut others = match args.payer.has_id() {
                true => {
                    Journal::named_transfers(&args.payer.journal_folder(order.manifest.head_id())?)?
                }
                false => Vec::new(),
            };
            others.retain(|it| !has_expired(it, &view));
            let mut draft_beside = async |others: &[Transfer]| {
                purse.spare(others);
                purse.draft(&order.manifest, order.entry, heights, args.payer.id(), &view).await
            };
            // The user may have given up the others, so they hold no money back.
            let draft = match draft_beside(&others).await {
                Ok(draft) => draft,
                Err(_) => draft_beside(&[]).await?,
            };
            if others.iter().flat_map(|it| &it.body.inputs).any(|it| draft.body.inputs.contains(it))
            {
                out.progress(
                    "an earlier deposit in this journal spends the same money, so only one of them \
                     can be sent",
                );
            }
            journal.iter().try_for_each(|journal| journal.record(&draft.clone().into()))?;
            draft
        }
    };
    let mut prepared =
        Prepared::new(order.manifest.head_id(), from, vec![transfer]).under_id(args.payer.id());
    prepared.former_tags.clone_from(&purse.former_tags);
    let begun = order.manifest.stays().next_back().map(|it| order.manifest.through(it.0.edition()));
    prepared.manifest = begun.or((!order.entry.asset.is_coin()).then(|| order.manifest.clone()));
    prepared.hand_over(file, out)
}

/// Sends a deposit of `entry` that was signed offline.
pub async fn send(
    (file, entry, transfer): (&Prepared, Entry, &Transfer),
    (client, manifest): (Client, Manifest),
    ledger: &LedgerClient,
    deadline: Instant,
    out: Output,
) -> Result<()> {
    let mut purse = Purse::new(views(ledger, &manifest, file.from), None, file.from, None);
    purse.note_tags(transfer, &file.former_tags);
    let offering = async {
        // Until the ledger has answered, as another deposit may take the id meanwhile.
        let answer = loop {
            purse.check_id_unused(transfer).await?;
            match purse.offer(transfer).await {
                answer @ (Ok(_) | Err(Refused(_))) => break answer,
                Err(_) => tokio::time::sleep(purse::RETRY_PAUSE).await,
            }
        };
        if let Err(refusal @ Refused(_)) = answer
            && !purse.is_made(transfer.id()).await?
        {
            let is_used = matches!(refusal, Refused(OfferError::TagUsed { .. }));
            ensure!(!is_used, "{NOT_THIS_RUN}: {refusal}");
            let last = transfer.body.valid_until.unwrap_or(u64::MAX);
            bail!(
                "{refusal}. Send it again if that can be mended, or else prepare it again once block \
                 {last}, its last, is final"
            );
        }
        Ok(())
    };
    in_time(deadline, offering).await?;
    let mut order = Order { client, manifest, purse, entry, id: None, drafted: None };
    order.finish(transfer, None, deadline, out).await.map(drop)
}

async fn recover(args: &Args, id: DepositId, out: Output) -> Result<()> {
    let mut purse = in_time(args.payer.ledger_deadline(), begin_recovery(args, id)).await?;
    let stage = timeout_at(args.payer.ledger_deadline(), purse.follow(id, None, out)).await;
    let stage = stage.ok().context("the refund is not final yet: run the same command again")?;
    out.result(&json!({ "id": id, "stage": stage }), describe(stage));
    Ok(())
}

async fn begin_recovery(args: &Args, id: DepositId) -> Result<Purse> {
    let ((key, address), ledger) = (args.payer.signer()?, args.payer.ledger.client()?);
    // With no manifest to name it, the ledger is the one that has the deposit.
    let info = ledger.info().await?;
    let least = Stamp { ledger: info.ledger, final_height: info.final_height };
    let found = ledger.expecting(least).deposit(id).await?;
    let found = found.context("the main ledger has no such deposit: check the id")?;
    let views = Views::of_head(&ledger, least, found.deposit.head, key.public());
    let purse = Purse::new(views, Some(key), address, args.fee);
    match found.state {
        DepositState::Open => {
            let view = purse.look().await?;
            purse.check_recovery(&found.deposit, &view).await?;
            purse.offer_recovery(id, &found.deposit, args.fee, &view).await?;
        }
        DepositState::Recovered | DepositState::Refunded { .. } => {}
        DepositState::Absorbed { .. } => bail!("the head has taken it: withdraw it, or exit"),
        DepositState::Dropped => bail!("a rollback erased that deposit: it locks nothing"),
    }
    Ok(purse)
}
