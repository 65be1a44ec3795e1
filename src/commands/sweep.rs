use std::cmp::Reverse;
use std::collections::HashSet;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use headwater_client::api::{
    ApiError, MAX_LIMIT, PageQuery, Payment, PaymentKind, PaymentsQuery, Unspent, explain,
};
use headwater_client::wallet::payment_body;
use headwater_client::{Client, Error};
use headwater_files::read_key;
use headwater_format::limits::MAX_INPUTS;
use headwater_format::{Address, Answer, Body, HeadAddress, Rejection, Transfer, encode};
use headwater_wallet::engine::{MAX_FORMERS, Memo};
use serde_json::json;
use tokio::time::Instant;

use super::client::{HEAD_TIMEOUT, NodeArgs, naming_stalls, within};
use super::prepared::Prepared;
use crate::output::Output;

/// This many of the largest entries move one by one, so that a thief who spends one holds up no other.
const MOVED_ALONE: usize = 128;
const IN_FLIGHT: usize = 32;

/// Move all that an address has in the head to another, as when its account key is stolen.
///
/// The old address then pays no more ids. It is always safe to run again: it moves what is there by then.
#[derive(clap::Args)]
pub struct Args {
    /// The address to empty.
    #[arg(long, value_name = "ADDRESS")]
    from: HeadAddress,
    /// The address that gets it all.
    #[arg(long, value_name = "ADDRESS")]
    to: HeadAddress,
    /// The account key or the owner key of --from. Your copy of the stolen key will do.
    #[arg(
        long,
        env = "HEADWATER_KEY_FILE",
        value_name = "FILE",
        required_unless_present = "prepare"
    )]
    key: Option<PathBuf>,
    /// Go on although --to has spent before, or may have. It then keeps the ids of --from only where that is listed as former.
    #[arg(long)]
    to_used: bool,
    /// Send nothing: write the transfers to this file, for `headwater sign`. It needs no key.
    #[arg(long, value_name = "FILE")]
    prepare: Option<PathBuf>,
    /// Stop after this many seconds with no answer, or of money that keeps coming [default: 60].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Default)]
pub struct Moved {
    amount: u128,
    entries: usize,
}

impl Moved {
    fn add(&mut self, body: &Body) {
        self.amount += body.outputs.iter().map(|output| u128::from(output.amount)).sum::<u128>();
        self.entries += body.inputs.len();
    }
}

impl<'a> FromIterator<&'a Body> for Moved {
    fn from_iter<T: IntoIterator<Item = &'a Body>>(bodies: T) -> Self {
        let mut moved = Self::default();
        bodies.into_iter().for_each(|body| moved.add(body));
        moved
    }
}

impl fmt::Display for Moved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (entries: {})", self.amount, self.entries)
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let client = args.node.client()?;
    super::block_on(naming_stalls(&client, out, sweep(client.clone(), args, out)))
}

async fn sweep(client: Client, args: Args, out: Output) -> Result<()> {
    let patience = args.timeout.map_or(HEAD_TIMEOUT, |seconds| Duration::from_secs(seconds.into()));
    let head = within(patience, client.manifest()).await?.head_id();
    let client = client.for_head(head);
    let from = args.from.in_head(head).context("--from")?;
    let to = args.to.in_head(head).context("--to")?;
    let stolen = from.account.unwrap_or(from.owner);
    ensure!(!to.is_spendable_by(&stolen), "the old key can spend from --to too: make a new one");
    if !args.to_used {
        require_unused(&client, (from, to), patience).await?;
    }
    if let Some(file) = &args.prepare {
        let transfers: Vec<_> =
            plan(&client, (from, to), patience).await?.map(|body| body.sign([])).collect();
        ensure!(!transfers.is_empty(), "{from} has nothing to move");
        return Prepared::new(head, from, transfers).hand_over(file, out);
    }

    let key = read_key(&args.key.context("this needs a key: set --key or HEADWATER_KEY_FILE")?)?;
    ensure!(from.is_spendable_by(&key.public()), "--key cannot spend from --from");
    let (mut moved, mut deadline) = (Moved::default(), None);
    loop {
        let bodies = plan(&client, (from, to), patience).await?;
        let is_late = deadline.is_some_and(|deadline| Instant::now() >= deadline);
        if bodies.len() == 0 || is_late {
            if moved.entries == 0 && !is_late {
                require_swept(&client, from, patience).await?;
            }
            let advice = "run the same command again";
            return within(patience, report(&client, (from, to), &moved, advice, out)).await;
        }
        deliver(&client, bodies.map(|body| body.sign([&key])), patience, &mut moved).await?;
        out.progress(format_args!("moved {moved}; looking for more"));
        deadline.get_or_insert(Instant::now() + patience);
    }
}

async fn require_unused(
    client: &Client,
    (from, to): (Address, Address),
    patience: Duration,
) -> Result<()> {
    let otherwise =
        format!("add --to-used, and list {from} as `former` in wallet.toml, or with --former");
    let mut others = HashSet::new();
    let is_use = |it: &Payment| match swept_from(it) {
        Some(payer) => payer == from || (others.insert(payer) && others.len() >= MAX_FORMERS),
        None => is_spend(it),
    };
    let (first, is_whole) = find_payment(client, to, is_use, patience).await.with_context(|| {
        format!("nothing was moved, as the member does not show whether {to} has spent. To go on at once, {otherwise}")
    })?;
    ensure!(
        first.is_some() || is_whole,
        "nothing was moved, as history is gone that could show whether {to} has spent. If it has, it could pay the old \
         address's ids again. To go on, {otherwise}"
    );
    ensure!(
        first.is_none_or(|it| swept_from(&it) == Some(from)),
        "nothing was moved: {to} has spent before, or has taken {MAX_FORMERS} sweeps, so history would not tie it to the ids of the \
         old address, and it could pay them again. Sweep to a new address. Or {otherwise}"
    );
    Ok(())
}

/// For an address that is empty. Only a transfer can stop the wallets and scripts that have its key.
async fn require_swept(client: &Client, from: Address, patience: Duration) -> Result<()> {
    let is_sweep = |it: &Payment| {
        matches!(&it.kind, PaymentKind::Spent { outputs, .. }
            if matches!(&outputs[..], [only] if Memo::in_reference(&only.reference) == Some(Memo::Moved)))
    };
    let sweep = find_payment(client, from, is_sweep, patience).await;
    sweep.and_then(|it| it.0.context("history shows no sweep from it")).map(drop).with_context(|| {
        format!(
            "{from} is empty, but could pay ids again once money reaches it: pay it 1 with no id, and \
             run the same command again. List it as `former` in any case"
        )
    })
}

fn is_spend(payment: &Payment) -> bool {
    matches!(&payment.kind, PaymentKind::Spent { outputs, .. }
        if !outputs.iter().all(|it| Memo::is_loan(it.amount, &it.reference)))
}

fn swept_from(payment: &Payment) -> Option<Address> {
    let PaymentKind::Received { reference, from, .. } = &payment.kind else { return None };
    let [payer] = from[..] else { return None };
    (Memo::in_reference(reference) == Some(Memo::Moved)).then_some(payer)
}

/// The address's first that `is_it`, and whether no history is gone. It takes the member's word, as a
/// thief would not wait.
async fn find_payment(
    client: &Client,
    address: Address,
    mut is_it: impl FnMut(&Payment) -> bool,
    patience: Duration,
) -> Result<(Option<Payment>, bool)> {
    let mut is_whole = true;
    let mut query = PaymentsQuery { limit: Some(MAX_LIMIT), ..Default::default() };
    loop {
        let page =
            match within(patience, async { anyhow::Ok(client.payments(&address, &query).await) })
                .await?
            {
                Err(Error::Api(ApiError { history_from: Some(first), .. }))
                    if query.from.is_none() =>
                {
                    (query.from, is_whole) = (Some(first.to_string()), false);
                    continue;
                }
                page => page?,
            };
        let found = page.payments.into_iter().find(&mut is_it);
        if found.is_some() || page.caught_up || query.from.as_ref() == Some(&page.next) {
            return Ok((found, is_whole));
        }
        query.from = Some(page.next);
    }
}

/// Sends a sweep that was signed offline.
pub async fn send(
    client: &Client,
    prepared: &Prepared,
    (to, may_be_used): (Address, bool),
    patience: Duration,
    out: Output,
) -> Result<()> {
    // It may have spent since the file was prepared.
    if !may_be_used {
        require_unused(client, (prepared.from, to), patience).await?;
    }
    let mut moved = Moved::default();
    deliver(client, prepared.transfers.iter().cloned(), patience, &mut moved).await?;
    if moved.entries == 0 && within(patience, client.balance(&prepared.from)).await?.amount == 0 {
        require_swept(client, prepared.from, patience).await?;
    }
    within(patience, report(client, (prepared.from, to), &moved, "prepare another sweep", out))
        .await
}

/// Spends every entry of `from`, the largest first.
async fn plan(
    client: &Client,
    (from, to): (Address, Address),
    patience: Duration,
) -> Result<std::vec::IntoIter<Body>> {
    // First, so that the transfers are valid from before whatever else spends these entries.
    let status = within(patience, client.status()).await?.member;
    let (mut coins, mut after) = (Vec::new(), None);
    loop {
        let page =
            within(patience, client.entries(&from, PageQuery { after, limit: Some(MAX_LIMIT) }))
                .await?;
        coins.extend(page.entries);
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    coins.sort_by_key(|coin| Reverse(coin.amount));
    let (largest, rest) = coins.split_at(coins.len().min(MOVED_ALONE));
    // With no expiry: the key may be a long way off, and a late sweep is still wanted.
    let body = |group: &[Unspent]| {
        let mut body = payment_body(group, Vec::new(), to, &status)?;
        body.outputs[0].reference = Memo::Moved.reference(Default::default());
        Ok(Body { valid_until: None, ..body })
    };
    let groups = largest.chunks(1).chain(rest.chunks(MAX_INPUTS));
    Ok(groups.map(body).collect::<Result<Vec<_>>>()?.into_iter())
}

/// Passes over the transfers that lose an entry to another spender.
async fn deliver(
    client: &Client,
    transfers: impl Iterator<Item = Transfer>,
    patience: Duration,
    moved: &mut Moved,
) -> Result<()> {
    let send = async |transfer: Transfer| {
        (client.deliver(&encode(&transfer), Instant::now() + patience).await, transfer.body)
    };
    let mut answers = stream::iter(transfers).map(send).buffer_unordered(IN_FLIGHT);
    while let Some((answer, body)) = answers.next().await {
        match answer? {
            Answer::Saved { .. } => moved.add(&body),
            Answer::Rejected(Rejection::Spent { .. }) | Answer::Forgotten => {}
            Answer::Rejected(Rejection::Settled) => {
                bail!(
                    "the head has settled, and the main ledger pays what was left to its owner key"
                )
            }
            other => bail!("{}. The sweep is not done: run the same command again", explain(other)),
        }
    }
    Ok(())
}

/// Fails unless `from` is empty.
async fn report(
    client: &Client,
    (from, to): (Address, Address),
    moved: &Moved,
    advice: &str,
    out: Output,
) -> Result<()> {
    let left = client.balance(&from).await?.amount;
    let (amount, entries) = (moved.amount.to_string(), moved.entries);
    out.result(
        &json!({ "amount": amount, "entries": entries, "to": to, "left": left.to_string() }),
        format_args!(
            "moved {moved} to {to}\n{left} is left at the old address\nSo that no id is paid again, \
             list {from} as `former` in wallet.toml, or with --former"
        ),
    );
    ensure!(left == 0, "{left} is still at the old address: {advice}");
    Ok(())
}
