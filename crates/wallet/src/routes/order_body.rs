//! An order as a caller writes it.

use std::num::{NonZeroU32, NonZeroU64};
use std::sync::Arc;

use axum::http::HeaderMap;
use headwater_book::{
    Action, Ending, Kind, Order, Refusal, Reply, Report, Request, SeriesId, State, Task, Unpaid,
};
use headwater_client::api::ErrorCode;
use headwater_client::service::Offer as ShownOffer;
use headwater_format::limits::{FINALITY_BLOCKS, MAX_REFERENCE_BYTES};
use headwater_format::{
    Address, Asset, Entry, Hash, HeadAddress, Manifest, Offer, Output, Price, Unit,
};
use headwater_http::access::Grant;
use headwater_http::problem::{Problem, Result};
use serde::{Deserialize, Serialize};
use serde_with::skip_serializing_none;
use tokio::time::{Duration, Instant};

use super::forms::{Amount, Date, Height};
use super::{ServiceState, bad};
use crate::partner::pending_at;
use crate::report::PaymentId;
use crate::{Mistake, Node, Time, callers, explain_refusal};

const LOOK_PATIENCE: Duration = Duration::from_secs(10);

pub const PATHS: [(Kind, &str); 9] = [
    (Kind::Payment, "/v1/payments"),
    (Kind::Withdrawal, "/v1/withdrawals"),
    (Kind::Offer, "/v1/offers"),
    (Kind::Accept, "/v1/offers/accept"),
    (Kind::Decline, "/v1/offers/decline"),
    (Kind::Retract, "/v1/offers/retract"),
    (Kind::Reservation, "/v1/reservations"),
    (Kind::Capture, "/v1/reservations/capture"),
    (Kind::Release, "/v1/reservations/release"),
];

#[skip_serializing_none]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderBody {
    pub id: PaymentId,
    /// Outside a batch, the path says that.
    pub kind: Option<Kind>,
    account: Option<String>,
    sub: Option<NonZeroU32>,
    to: Option<HeadAddress>,
    amount: Option<Amount>,
    asset: Option<AssetName>,
    price: Option<PriceBody>,
    until: Option<Height>,
    offer: Option<Box<ShownOffer>>,
    #[serde(default)]
    reference: String,
    valid_until: Option<Height>,
    created_at: Option<Date>,
    bulk: Option<bool>,
    /// From the partner: the id of the link that made the customer's token which ordered this.
    ordered_by: Option<String>,
    /// From the partner: the hashes of the tokens of a file that ordered this.
    ordered_with: Option<Vec<Hash>>,
    /// From the partner, for an order that a change of address voids: the account's address there.
    ordered_from: Option<Address>,
    /// For an id that the wallet has, in an asset that this head lacks: a manifest that names it.
    #[serde(skip)]
    naming: Option<Arc<Manifest>>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "an asset's code, such as \"EUR\", or its number")]
enum AssetName {
    Code(String),
    Number(u32),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PriceBody {
    amount: Amount,
    asset: Option<AssetName>,
}

impl AssetName {
    fn among(name: &Option<Self>, manifest: &Manifest) -> Result<Asset> {
        let found = match name {
            None => return Ok(Asset::COIN),
            Some(Self::Code(code)) => Unit::find(&manifest.units(), code),
            Some(Self::Number(number)) => Unit::find(&manifest.units(), &number.to_string()),
        };
        found.map(|unit| unit.asset).map_err(|why| bad(why.to_string()))
    }
}

impl OrderBody {
    fn fits(&self, manifest: &Manifest) -> bool {
        let mut names = self.price.iter().map(|price| &price.asset).chain([&self.asset]);
        names.all(|name| AssetName::among(name, manifest).is_ok())
            && self.offer.as_ref().is_none_or(|offer| offer.terms(manifest).is_ok())
    }

    /// A field that is ignored could be taken for a condition that holds.
    fn refuse_strays(&self, kind: Kind) -> Result<()> {
        let ends = kind.ends_an_offer();
        let strays = [
            ("kind", self.kind.is_some_and(|it| it != kind)),
            ("account", self.account.is_some() && ends),
            ("sub", self.sub.is_some() && ends),
            ("to", self.to.is_some() && ends),
            ("asset", self.asset.is_some() && ends),
            ("amount", self.amount.is_some() && ends && kind != Kind::Capture),
            ("price", self.price.is_some() && kind != Kind::Offer),
            ("until", self.until.is_some() && !matches!(kind, Kind::Offer | Kind::Reservation)),
            ("bulk", self.bulk.is_some() && kind != Kind::Withdrawal),
            ("offer", self.offer.is_some() && !ends),
        ];
        let stray = strays.iter().find(|it| it.1);
        stray.map_or(Ok(()), |it| Err(bad(format!("this kind of order takes no such `{}`", it.0))))
    }
}

/// A mistake's own code would say that the id is unused.
fn unless_doubted(mistake: Problem, doubt: Option<&str>) -> Problem {
    let Some(doubt) = doubt else { return mistake };
    let message = format!(
        "{doubt}, so it may still be paid: send it again later, or cancel it. This wallet would \
         refuse it as a mistake: {}",
        mistake.0.message
    );
    Problem::new(ErrorCode::NotReady, message)
}

impl ServiceState {
    /// Finds out what [`Self::order`] needs to judge these.
    pub(super) async fn prepare(&self, grant: &Grant, orders: &mut [OrderBody]) -> Result<()> {
        let (manifest, verifier) = (self.manifest(), &self.core.members.verifier);
        let is_known = |to| verifier.known_payee(to).is_ok();
        if orders.iter().all(|it| it.fits(&manifest) && it.to.is_none_or(is_known)) {
            return Ok(());
        }
        // Boxed, or every request would carry the room that their proofs need.
        Box::pin(self.look_for_assets(grant, orders)).await?;
        Box::pin(self.look_for_moves(grant, orders)).await
    }

    /// A mistake tells a caller that its id is unused. So an asset that the manifest lacks is one only
    /// if the manifest is the newest, and the id has no order in an earlier head's asset.
    async fn look_for_assets(&self, grant: &Grant, orders: &mut [OrderBody]) -> Result<()> {
        let manifest = self.manifest();
        if orders.iter().all(|order| order.fits(&manifest)) {
            return Ok(());
        }
        self.confirm_manifest().await?;
        let (manifest, deadline) = (self.manifest(), Instant::now() + LOOK_PATIENCE);
        for order in orders.iter_mut().filter(|order| !order.fits(&manifest)) {
            match self.look_up(grant, order, deadline).await? {
                Ok(Report { order: Some(first), .. }) if grant.covers(&first.from) => {
                    let taken = first.takes.as_deref();
                    let offer = first.output.offer.as_deref().or(taken.map(|it| &it.offer));
                    let price = offer.and_then(|it| Some(it.price?.asset));
                    let assets = [Some(first.output.asset), taken.map(|it| it.asset), price];
                    let assets = Vec::from_iter(assets.into_iter().flatten());
                    order.naming = self.core.members.verifier.naming(&assets);
                    if order.naming.is_none() {
                        return Err(explain_refusal("", &Refusal::CatchingUp).into());
                    }
                }
                Err(wait @ (Refusal::CatchingUp | Refusal::StandingBy | Refusal::LongRead)) => {
                    return Err(explain_refusal(&order.id.0, &wait).into());
                }
                _ => break,
            }
        }
        Ok(())
    }

    async fn look_up(&self, grant: &Grant, order: &OrderBody, deadline: Instant) -> Result<Reply> {
        let created_at_ms = order.created_at.map(|Date(time)| time.0);
        let look = [Request { created_at_ms, ..Request::new(order.id.0.clone(), Action::Look) }];
        Ok(self.settle(grant, &look, deadline).await?.remove(0))
    }

    /// Asks the head about payees that name another. It stops at one that has not moved here, which
    /// [`Self::order`] then refuses.
    async fn look_for_moves(&self, grant: &Grant, orders: &mut [OrderBody]) -> Result<()> {
        let (members, deadline) = (&self.core.members, Instant::now() + LOOK_PATIENCE);
        for order in orders {
            let Some(to) = order.to.filter(|it| members.verifier.known_payee(*it).is_err()) else {
                continue;
            };
            // An id that ended in an earlier head pays nothing more, so its resend gets its report.
            if let Ok(Report { state: State::Ended { ending, .. }, head, .. }) =
                self.look_up(grant, order, deadline).await?
                && (head.is_some() || ending == Ending::Unpaid(Unpaid::Settled))
            {
                order.to = Some(to.plain().named(members.head));
                continue;
            }
            let ask = |it: Node| async move { members.verifier.has_moved(&it.client, to).await };
            let has_moved = members.ask(ask).await.map_err(|why| {
                let doubt =
                    "`to` names another head, and no member shows whether it has moved here";
                Problem::new(ErrorCode::NotReady, format!("{doubt}: {why:#}"))
            })?;
            if !has_moved {
                break;
            }
        }
        Ok(())
    }

    /// With the error that refuses it if its id is new. See [`Self::refusals`].
    pub(super) fn order(
        &self,
        (grant, headers): (&Grant, &HeaderMap),
        body: &mut OrderBody,
        kind: Kind,
    ) -> Result<(Request, Option<Problem>)> {
        body.refuse_strays(kind)?;
        if body.reference.len() > MAX_REFERENCE_BYTES {
            return Err(bad(format!("`reference` has at most {MAX_REFERENCE_BYTES} bytes")));
        }
        let reference = std::mem::take(&mut body.reference).into_bytes();
        let order = match kind.ends_an_offer() {
            true => self.ending(grant, body, kind, reference)?,
            false => self.spending(grant, body, kind, reference)?,
        };
        // The partner has taken it, and has told its caller that it is pending.
        let is_handed_over = grant.accounts().is_none()
            && (body.ordered_with.is_some() || headers.contains_key(callers::HEADER));
        let mistake = if is_handed_over { None } else { self.mistake_in(body, &order) };
        let handed = body.ordered_by.as_deref().map(|id| {
            let id = SeriesId::read(id).filter(|_| grant.accounts().is_none());
            id.ok_or_else(|| bad("`ordered_by` is only for the wallet's partner"))
        });
        let handed = handed.transpose()?;
        let named = body.ordered_with.take().unwrap_or_else(|| callers::in_header(headers));
        let (token, senders) = match self.sub_accounts.origin(grant) {
            Some(made) => (Some(made.id()), Vec::new()),
            None => (handed, callers::of_request(&self.access, grant, &named, handed)),
        };
        let pays_owner = kind == Kind::Withdrawal && body.to.is_none();
        let voids = |from: &Address| Order { from: *from, ..order.clone() }.is_void_at(order.from);
        let action = match body.ordered_from.filter(voids) {
            Some(former) => {
                self.require_former(grant, former, order.from).map(|()| Action::Cancel)?
            }
            None if pays_owner => Action::PayOwner(order),
            None => Action::Pay(order),
        };
        let created_at_ms = body.created_at.map(|Date(time)| time.0);
        let request = Request {
            id: std::mem::take(&mut body.id.0),
            action,
            created_at_ms,
            valid_until: body.valid_until.map(|it| it.0),
            is_bulk: body.bulk == Some(true),
            token,
            senders,
            arrived_ms: Some(Time::now().0),
            only_asks: false,
            is_lone: false,
        };
        Ok((request, mistake))
    }

    /// The answer to an order that [`Self::order`] has refused. A mistake tells a caller that its id is
    /// unused. But an earlier head may have paid it, to an address or in an asset that this one lacks.
    pub(super) async fn refuse(&self, grant: &Grant, order: &OrderBody, why: Problem) -> Problem {
        if why.0.code != ErrorCode::BadRequest || !grant.may_create(&order.id.0) {
            return why;
        }
        match Box::pin(self.look_up(grant, order, Instant::now())).await {
            Ok(Err(doubt @ Refusal::HistoryGone { .. })) => {
                explain_refusal(&order.id.0, &doubt).into()
            }
            // The partner's file may have that account.
            _ if order.account.as_ref().is_some_and(|it| !self.accounts.contains_key(it)) => {
                let doubts = Box::pin(self.doubts_of_partner(&[(&order.id.0, None)])).await;
                unless_doubted(why, doubts[0])
            }
            _ => why,
        }
    }

    /// For each order, why the partner may yet pay its id. It may have taken that under other rules.
    async fn doubts_of_partner(
        &self,
        orders: &[(&str, Option<&Order>)],
    ) -> Vec<Option<&'static str>> {
        let Some(partner) = self.partner() else { return vec![None; orders.len()] };
        let pending = pending_at(&partner, orders).await;
        let doubt = |id| match &pending {
            Ok(pending) if pending.contains(id) => Some("the wallet's partner has this id"),
            Ok(_) => None,
            Err(_) => Some("the wallet's partner does not answer, and may have this id"),
        };
        orders.iter().map(|it| doubt(it.0)).collect()
    }

    fn mistake_in(&self, body: &OrderBody, order: &Order) -> Option<Problem> {
        let of_payee = match order.output.to_main_ledger {
            true => Mistake::in_withdrawal(order.from, body.to),
            false => (self.named_payees && body.to.is_some_and(|it| it == it.plain().into()))
                .then_some(Mistake::UnnamedPayee),
        };
        if let Some(mistake) = of_payee {
            return Some(bad(mistake.to_string()));
        }
        let heights = [("until", body.until), ("valid_until", body.valid_until)];
        let far_from = |present| {
            heights
                .iter()
                .find_map(|(field, it)| Mistake::in_height(field, it.map(|it| it.0), present))
        };
        far_from(0)?;
        // Another firm's word will do, as a lie can only refuse an order or leave it unchecked.
        let said = self.core.members.link.borrow().ledger_height;
        let Some(tip) = self.ledger_height().or(said) else {
            let message = "the wallet has yet to learn the main ledger's height, by which it checks \
                           `until` and `valid_until`: send it again later";
            return Some(Problem::new(ErrorCode::NotReady, message));
        };
        far_from(tip.saturating_sub(FINALITY_BLOCKS)).map(|it| bad(it.to_string()))
    }

    /// For each of these orders with its mistake, the error that refuses it. None if its id is in use.
    pub(super) async fn refusals(
        &self,
        grant: &Grant,
        mistaken: Vec<(&Request, Problem)>,
    ) -> Result<Vec<Option<Problem>>> {
        if mistaken.is_empty() {
            return Ok(Vec::new());
        }
        let looks = Vec::from_iter(mistaken.iter().map(|it| it.0.to_look()));
        let mut replies = self.settle(grant, &looks, Instant::now()).await?;
        let mut doubts = vec![None; looks.len()];
        if self.partner().is_some() && replies.contains(&Err(Refusal::NotFound)) {
            let orders = Vec::from_iter(mistaken.iter().map(|it| (&*it.0.id, it.0.action.order())));
            doubts = Box::pin(self.doubts_of_partner(&orders)).await;
            // What the partner no longer has, it has handed over or has ended in the book.
            if doubts.contains(&None) && !self.read_book(LOOK_PATIENCE).await? {
                return Err(self.explain_catching_up().into());
            }
            replies = self.settle(grant, &looks, Instant::now()).await?;
        }
        let judge = |((request, mistake), (reply, doubt)): ((&Request, Problem), (Reply, _))| {
            // Of other ids, a limited token may know only its own accounts'.
            let may_know = |first: Option<&Order>| {
                grant.may_create(&request.id) || first.is_some_and(|it| grant.covers(&it.from))
            };
            match reply {
                Ok(report) => (!may_know(report.order.as_ref())).then_some(mistake),
                Err(Refusal::Conflict(first)) => (!may_know(Some(&first))).then_some(mistake),
                Err(Refusal::NotFound) if !may_know(None) => Some(mistake),
                Err(Refusal::NotFound) => Some(unless_doubted(mistake, doubt)),
                Err(Refusal::HistoryGone { .. }) if !may_know(None) => Some(mistake),
                Err(unsure) => {
                    Some(self.explain(grant, &request.id, std::slice::from_ref(request), &unsure))
                }
            }
        };
        Ok(mistaken.into_iter().zip(replies.into_iter().zip(doubts)).map(judge).collect())
    }

    fn require_former(&self, grant: &Grant, former: Address, present: Address) -> Result<()> {
        let lists_it = |name: &String| self.accounts[name].formers.contains(&former.account());
        match grant.accounts().is_none() && self.name_of(present).is_some_and(lists_it) {
            true => Ok(()),
            false => Err(bad(
                "`ordered_from` is no address of that account: list the same in both wallets",
            )),
        }
    }

    fn spending(
        &self,
        grant: &Grant,
        body: &OrderBody,
        kind: Kind,
        reference: Vec<u8>,
    ) -> Result<Order> {
        let (_, from) = self.address(grant, body.account.as_deref(), body.sub)?;
        let to_main_ledger = kind == Kind::Withdrawal;
        let address = self.payee(body.to, to_main_ledger.then_some(from))?;
        let amount = body.amount.ok_or_else(|| bad("missing field `amount`"))?.0.get();
        let money = Entry { amount, address, asset: self.asset(body, &body.asset)? };
        let price = match (kind, &body.price) {
            (Kind::Offer, None) => {
                return Err(bad("an offer needs `price`, with its `amount` and `asset`"));
            }
            (Kind::Offer, Some(it)) => {
                Some(Price { asset: self.asset(body, &it.asset)?, amount: it.amount.0.get() })
            }
            (Kind::Reservation, _) => None,
            _ => return Ok(Order::new(from, Output { reference, to_main_ledger, ..money.into() })),
        };
        let offer = Offer { taker: address, price, until: body.until.map(|it| it.0) };
        Order::offering(Entry { address: from, ..money }, offer, reference).map_err(bad)
    }

    fn payee(&self, to: Option<HeadAddress>, withdrawer: Option<Address>) -> Result<Address> {
        let to = to.map(|to| self.core.members.verifier.known_payee(to)).transpose();
        let to = to.map_err(|why| bad(format!("`to`: {why}")))?;
        // An account key is hot. It should not be able to spend what has left the head.
        let to = to.or(withdrawer.map(|it| Address::owner_only(it.owner)));
        let address = to.ok_or_else(|| bad("a payment needs `to`, the payee's address"))?;
        if withdrawer.is_some() && address.is_sub_account() {
            return Err(bad("`to` is a sub-account, and the main ledger has none"));
        }
        Ok(address)
    }

    fn ending(
        &self,
        grant: &Grant,
        body: &OrderBody,
        kind: Kind,
        reference: Vec<u8>,
    ) -> Result<Order> {
        let shown = body.offer.as_ref().ok_or_else(|| {
            bad("this order needs `offer`, just as a report, the feed or `GET /v1/offers` has it")
        })?;
        let offered =
            shown.terms(&self.manifest_for(body)).map_err(|why| bad(format!("`offer`: {why}")))?;
        let part = body.amount.map(|it| it.0.get());
        let order = Order::ending(offered, kind, part, reference).map_err(bad)?;
        // A maker can ask for anything.
        self.asset(body, &Some(AssetName::Number(order.output.asset.0)))?;
        grant.require_account(&order.from)?;
        order.first_height().map_or(Ok(()), |first| self.require_lapsed(first))?;
        let side = if kind == Kind::Retract { "maker" } else { "taker" };
        let elsewhere = || bad(format!("`offer`: its {side} is no account of this wallet"));
        self.name_of(order.from).map(|_| order).ok_or_else(elsewhere)
    }

    /// An order that waited for that would make the wallet look stuck to its partner.
    fn require_lapsed(&self, first_height: u64) -> Result<()> {
        let code = match self.ledger_height() {
            Some(tip) if first_height <= tip.saturating_sub(FINALITY_BLOCKS) => return Ok(()),
            Some(tip) if first_height > tip => ErrorCode::BadRequest,
            _ => ErrorCode::NotReady,
        };
        let message = "an offer binds its maker until a final block is past its `until`: the wallet \
                       then takes it back by itself";
        Err(Problem::new(code, message))
    }

    fn manifest_for(&self, body: &OrderBody) -> Arc<Manifest> {
        body.naming.clone().unwrap_or_else(|| self.manifest())
    }

    fn asset(&self, body: &OrderBody, name: &Option<AssetName>) -> Result<Asset> {
        AssetName::among(name, &self.manifest_for(body))
    }

    /// The path and body with which another wallet would take the same order.
    pub(crate) fn resend(&self, task: &Task, order: &Order) -> (&'static str, impl Serialize) {
        let (kind, Order { from, output, takes }) = (order.kind(), order);
        let name = |it: Asset| (!it.is_coin()).then_some(AssetName::Number(it.0));
        let price = |it: Price| {
            Some(PriceBody { amount: Amount(NonZeroU64::new(it.amount)?), asset: name(it.asset) })
        };
        let (made, spends) = (output.offer.as_deref(), takes.is_none());
        let to = made.map_or(output.address, |it| it.taker).named(self.core.members.head);
        let body = OrderBody {
            id: PaymentId(task.id.clone()),
            kind: None,
            account: self.name_of(*from).filter(|_| spends).cloned(),
            sub: NonZeroU32::new(from.number).filter(|_| spends),
            to: spends.then_some(to),
            amount: NonZeroU64::new(output.amount)
                .map(Amount)
                .filter(|_| spends || kind == Kind::Capture),
            asset: name(output.asset).filter(|_| spends),
            price: made.and_then(|it| price(it.price?)),
            until: made.and_then(|it| it.until).map(Height),
            offer: takes.as_ref().map(|it| ShownOffer::new(**it, &self.manifest()).into()),
            reference: String::from_utf8_lossy(&output.reference).into(),
            valid_until: task.valid_until.map(Height),
            created_at: task.created_at_ms.map(Time).map(Date),
            bulk: task.is_bulk.then_some(true),
            ordered_by: task.token.map(SeriesId::text),
            ordered_with: None,
            ordered_from: (made.is_some()
                || (output.to_main_ledger && output.address.owner == from.owner))
                .then_some(*from),
            naming: None,
        };
        (PATHS.iter().find(|it| it.0 == kind).expect("each kind has a path").1, body)
    }
}
