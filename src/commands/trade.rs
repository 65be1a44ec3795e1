use anyhow::{Context, Result, anyhow, bail, ensure};
use headwater_client::api::{MAX_LIMIT, OffersQuery};
use headwater_client::service::Offer as ShownOffer;
use headwater_format::{Entry, EntryId, HeadAddress, Manifest, Offer, Offered, Price, Sum, Unit};
use headwater_wallet::Mistake;
use headwater_wallet::engine::{Action, Kind, Order, Refusal, Reply, Report};
use serde_json::json;
use tokio::time::Instant;

use super::client::*;
use crate::output::Output;

/// Swap one asset for another, or reserve money and capture it later.
///
/// Each order needs --id. If it times out or is interrupted, run the same command again.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set an amount aside for an address, which can have it by paying the price.
    Offer {
        to: HeadAddress,
        #[command(flatten)]
        terms: Terms,
        /// The last height of the main ledger at which it can be accepted. Until then you cannot retract it.
        #[arg(long, value_name = "HEIGHT")]
        until: Option<u64>,
        #[command(flatten)]
        trader: Trader,
    },
    /// Pay an offer's price and get its amount, in one transfer. It fails unless the terms are these.
    Accept {
        #[arg(value_name = "OFFER")]
        entry: EntryId,
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        trader: Trader,
    },
    /// Give an offer back to its maker.
    Decline(Ending),
    /// Set an amount aside for an address, which can capture any part of it.
    Reserve {
        to: HeadAddress,
        #[arg(value_parser = amount)]
        amount: String,
        #[command(flatten)]
        asset: AssetArg,
        /// The last height of the main ledger at which it can be captured.
        #[arg(long, value_name = "HEIGHT")]
        until: u64,
        #[command(flatten)]
        trader: Trader,
    },
    /// Take what is reserved for you. Any rest goes back to its maker.
    Capture {
        #[command(flatten)]
        ending: Ending,
        /// In the reservation's asset [default: all].
        #[arg(value_parser = amount)]
        amount: Option<String>,
    },
    /// Give a reservation back to its maker.
    Release(Ending),
    /// Take back your own offer or reservation, once its --until has passed.
    Retract(Ending),
    /// Show the open offers and reservations that an address has made or can take.
    List {
        address: HeadAddress,
        /// Show its sub-accounts' too.
        #[arg(long)]
        sub_accounts: bool,
        #[command(flatten)]
        node: NodeArgs,
    },
}

#[derive(clap::Args)]
struct Terms {
    /// What is offered.
    #[arg(value_parser = amount)]
    amount: String,
    #[command(flatten)]
    asset: AssetArg,
    /// What the taker pays for all of it.
    #[arg(long, value_parser = amount, value_name = "AMOUNT")]
    price: String,
    /// The code of the price's asset. The coin's is COIN.
    #[arg(long, value_name = "CODE")]
    price_asset: String,
}

#[derive(clap::Args)]
struct Ending {
    /// As `trade list` shows it.
    #[arg(value_name = "OFFER")]
    entry: EntryId,
    #[command(flatten)]
    trader: Trader,
}

#[derive(clap::Args)]
#[command(mut_arg("id", |id| id.required(true)), mut_arg("resume", |it| it.hide(true)))]
struct Trader {
    /// A note for the other side, of up to 36 bytes.
    #[arg(long, value_parser = reference)]
    reference: Option<String>,
    #[command(flatten)]
    payer: PayerArgs,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let whole =
        async |kind, Ending { entry, trader }| trader.end(kind, entry, |_, _| Ok(None), out).await;
    super::block_on(async {
        match args.command {
            Command::Offer { to, terms, until, trader } => {
                trader.make(to, until, |manifest| terms.read(manifest), out).await
            }
            Command::Reserve { to, amount, asset, until, trader } => {
                let read = |it: &Manifest| Ok((value(&asset.among(&it.units())?, &amount)?, None));
                trader.make(to, Some(until), read, out).await
            }
            Command::Accept { entry, terms, trader } => {
                let check = |found @ Offered { asset, amount, offer, .. }, manifest: &Manifest| {
                    let is_it = terms.read(manifest)? == (Price { asset, amount }, offer.price);
                    let shown = describe(&ShownOffer::new(found, manifest));
                    ensure!(is_it, "this run paid nothing, as it has other terms: {shown}");
                    Ok(None)
                };
                trader.end(Kind::Accept, entry, check, out).await
            }
            Command::Capture { ending: Ending { entry, trader }, amount } => {
                let part = |found: Offered, manifest: &Manifest| {
                    amount.map(|it| amount_in(&manifest.unit(found.asset), &it)).transpose()
                };
                trader.end(Kind::Capture, entry, part, out).await
            }
            Command::Decline(ending) => whole(Kind::Decline, ending).await,
            Command::Release(ending) => whole(Kind::Release, ending).await,
            Command::Retract(ending) => whole(Kind::Retract, ending).await,
            Command::List { address, sub_accounts, node } => {
                list(address, sub_accounts, &node, out).await
            }
        }
    })
}

fn value(unit: &Unit, amount: &str) -> Result<Price> {
    Ok(Price { asset: unit.asset, amount: amount_in(unit, amount)? })
}

impl Terms {
    /// What is offered, and its price.
    fn read(&self, manifest: &Manifest) -> Result<(Price, Option<Price>)> {
        let units = manifest.units();
        let price =
            value(&Unit::find(&units, &self.price_asset)?, &self.price).context("--price")?;
        Ok((value(&self.asset.among(&units)?, &self.amount)?, Some(price)))
    }
}

impl Trader {
    async fn make(
        &self,
        to: HeadAddress,
        until: Option<u64>,
        read: impl FnOnce(&Manifest) -> Result<(Price, Option<Price>)>,
        out: Output,
    ) -> Result<()> {
        let order = async |member: &Member| {
            let (Price { asset, amount }, price) = read(&member.verifier.manifest())?;
            let offer = Offer { taker: member.payee(to).await?, price, until };
            let money = Entry { amount, asset, address: self.payer.address()? };
            let order =
                Order::offering(money, offer, self.reference()).map_err(|why| anyhow!(why))?;
            let status = within(self.payer.head_patience(), member.client.status()).await?;
            let mistake = Mistake::in_height("--until", until, status.member.next_height());
            self.payer.refuse_if_new(member, &Action::Pay(order.clone()), mistake, out).await?;
            Ok(order)
        };
        self.place(order, out).await
    }

    /// `part` checks the offer's terms, and says how much of it to capture.
    async fn end(
        &self,
        kind: Kind,
        entry: EntryId,
        part: impl FnOnce(Offered, &Manifest) -> Result<Option<u64>>,
        out: Output,
    ) -> Result<()> {
        let order = async |member: &Member| {
            let offered = self.find(member, entry, out).await?;
            let part = match part(offered, &member.verifier.manifest()) {
                Ok(part) => part,
                // That an earlier run has used the id matters more.
                Err(why) => match self.earlier_order(member, out).await? {
                    Some(order) => {
                        let conflict = Err(Refusal::Conflict(order.into()));
                        bail!(why_unpaid(self.id(), &conflict, &Unit::coin()))
                    }
                    None => return Err(why),
                },
            };
            let order =
                Order::ending(offered, kind, part, self.reference()).map_err(|why| anyhow!(why))?;
            ensure!(order.from == self.payer.address()?, "only {} can do that", order.from);
            if let Some(first) = order.first_height() {
                let height = member.client.status().await?.member.next_height();
                ensure!(
                    first <= height,
                    "it binds you until the final height is {first}, and that is {height} now"
                );
            }
            Ok(order)
        };
        self.place(order, out).await
    }

    /// An earlier run may have ended it, and the book then has its terms.
    async fn find(&self, member: &Member, entry: EntryId, out: Output) -> Result<Offered> {
        let (address, wanted) = (self.payer.address()?, [entry]);
        let open =
            within(self.payer.head_patience(), member.client.named_offers(&address, &wanted))
                .await?;
        let found = match open.offers.first() {
            Some(open) => Some(open.offered()),
            None => self.earlier_order(member, out).await?.and_then(|it| it.offered(None)),
        };
        found.filter(|it| it.entry == entry).with_context(|| {
            format!("this run did nothing: {address} has no such open offer. It may have ended: see `headwater trade list`")
        })
    }

    async fn earlier_order(&self, member: &Member, out: Output) -> Result<Option<Order>> {
        match self.ask(member, Action::Look, out).await? {
            Ok(Report { order, .. }) => Ok(order),
            Err(Refusal::NotFound) => Ok(None),
            reply => bail!(why_unpaid(self.id(), &reply, &Unit::coin())),
        }
    }

    async fn place(
        &self,
        order: impl AsyncFnOnce(&Member) -> Result<Order>,
        out: Output,
    ) -> Result<()> {
        let client = self.node.client()?;
        naming_stalls(&client, out, async {
            let member = self.payer.member(&self.node, &client).await?;
            let (manifest, order) = (&member.verifier.manifest(), order(&member).await?);
            let reply = self.ask(&member, Action::Pay(order.clone()), out).await?;
            let unit = manifest.unit(order.output.asset);
            let (id, snapshot) = saved_by(&reply).with_context(|| why_unpaid(self.id(), &reply, &unit))?;
            let offer = ShownOffer::new(order.offered(Some(id)).context("it has no offer")?, manifest);
            let done = match order.kind() {
                Kind::Accept => "accepted".into(),
                Kind::Capture => format!("captured {} of", unit.show(order.output.amount)),
                Kind::Decline | Kind::Release => "gave back".into(),
                Kind::Retract => "took back".into(),
                _ => "made".into(),
            };
            out.result(
                &json!({ "outcome": "saved", "kind": order.kind(), "id": id, "snapshot": snapshot, "offer": offer }),
                format_args!("{done} {}\nsaved in snapshot {snapshot}\ntransfer {id}", describe(&offer)),
            );
            Ok(())
        })
        .await
    }

    async fn ask(&self, member: &Member, action: Action, out: Output) -> Result<Reply> {
        let (patience, request) =
            (self.payer.head_patience(), self.payer.request(self.id(), action));
        let engine = self.payer.engine(member, Instant::now() + patience, out).await?;
        Ok(engine.run(vec![request], patience, |_| {}).await.map_err(with_advice)?.remove(0))
    }

    fn id(&self) -> &str {
        self.payer.id().expect("it is required")
    }

    fn reference(&self) -> Vec<u8> {
        self.reference.clone().unwrap_or_default().into_bytes()
    }
}

async fn list(
    address: HeadAddress,
    sub_accounts: bool,
    node: &NodeArgs,
    out: Output,
) -> Result<()> {
    let client = node.client()?;
    let manifest = client.newest_manifest().await?.on_its_word();
    let (address, mut offers) = (address.in_head(manifest.head_id())?, Vec::new());
    let mut query = OffersQuery { limit: Some(MAX_LIMIT), sub_accounts, ..<_>::default() };
    let mut pages = headwater_http::Pages::begin();
    loop {
        let page = naming_stalls(
            &client,
            out,
            within(HEAD_TIMEOUT, client.offers(&address, query.clone())),
        )
        .await?;
        offers.extend(page.offers.iter().map(|it| ShownOffer::new(it.offered(), &manifest)));
        query.after = pages.turn(page.offers.len(), page.next)?;
        if query.after.is_none() {
            break;
        }
    }
    let height = client.status().await?.member.next_height();
    let lines: String = offers.iter().map(|it| describe(it) + "\n").collect();
    let text = format_args!("{lines}{} open; the final height is {height}", offers.len());
    out.result(&json!({ "offers": offers, "final_height": height }), text);
    Ok(())
}

fn describe(ShownOffer { entry, maker, taker, sum, price, until }: &ShownOffer) -> String {
    let show = |it: &Sum| format!("{} {}", it.unit.number(it.amount), it.unit.code);
    let terms = match price {
        Some(price) => format!("offer {entry}: {} for {}", show(sum), show(price)),
        None => format!("reservation {entry}: {}", show(sum)),
    };
    let until = until.map(|it| format!(", until height {it}")).unwrap_or_default();
    format!("{terms}{until}\n  from {maker}\n  to {taker}")
}
