//! The engine's replies as callers see them.

use std::{fmt, num::NonZeroU32, str::FromStr};

use headwater_book::*;
use headwater_client::api::{ApiError, ErrorCode, answer_code, explain};
use headwater_client::service::Offer;
use headwater_files::fingerprint;
use headwater_format::{Address, Asset, EntryId, HeadId, Output, TransferId, Unit};
use serde::Serialize;
use serde_with::{DeserializeFromStr, DisplayFromStr, serde_as, skip_serializing_none};

use crate::{Time, Verifier};

const MAX_ID_CHARS: usize = 128;
pub const STOPPED: &str = "this id will not be paid from now on, but it may have been paid, in history that is gone, \
     in another book or from an address that the wallet does not list: look it up in a statement from an archive, \
     and use a new id only if it is unpaid";

pub(crate) const NEEDS_LEDGER: &str = "the member says that the head was closed and has settled, \
     which only the main ledger can show: add --ledger";

pub(crate) const NOT_SAVING: &str =
    "no member is saving, as the head is stalled or closing, or none can be reached";

pub(crate) const LONG_READ: &str = "reading every snapshot, so that no member can hide a payment, \
     would take over five minutes. If the member is your firm's own, mark it `own = true` \
     (--own-member). Or give a snapshot from before the key existed as `since` (--since), and for \
     former keys `former_since` (--former-since). Or set `read_all` (--read-all), and wait";

/// The caller's name for a payment. It needs no escaping in a URL.
#[derive(Debug, Clone, Serialize, DeserializeFromStr)]
pub struct PaymentId(pub String);

impl FromStr for PaymentId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.starts_with(SeriesId::PREFIX) {
            return Err("the wallet keeps ids of this form for changes of tokens".into());
        }
        if text.starts_with(crate::lapses::ID_PREFIX) {
            return Err("the wallet keeps ids of this form for offers that have lapsed".into());
        }
        let is_allowed = |it: char| it.is_ascii_alphanumeric() || "._:-".contains(it);
        let starts_well = text.starts_with(|it: char| it.is_ascii_alphanumeric());
        if starts_well && text.len() <= MAX_ID_CHARS && text.chars().all(is_allowed) {
            return Ok(Self(text.into()));
        }
        Err(format!(
            "a payment id is 1 to {MAX_ID_CHARS} letters, digits and ._:- \
             and starts with a letter or digit"
        ))
    }
}

#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Serialize)]
pub struct PaymentJson {
    id: Option<String>,
    head: HeadId,
    /// Where it ended, if that was before this head. Its transfer, snapshot and payout are that one's.
    earlier_head: Option<HeadId>,
    status: &'static str,
    #[serde(rename = "final")]
    is_final: bool,
    kind: Option<Kind>,
    from: Option<Address>,
    sub: Option<NonZeroU32>,
    to: Option<Address>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    amount: Option<u64>,
    /// None for the coin. Its fields are nested, as `code` is taken.
    unit: Option<Unit>,
    /// The one that it ends, or has made.
    offer: Option<Offer>,
    reference: Option<String>,
    withdrawal: Option<bool>,
    transfer: Option<TransferId>,
    snapshot: Option<u64>,
    payout: Option<PayoutJson>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_payments: Vec<TransferId>,
    /// Why it failed, or the head's latest refusal while it is pending.
    code: Option<&'static str>,
    pub(crate) message: String,
}

#[skip_serializing_none]
#[derive(Debug, Serialize)]
struct PayoutJson {
    number: Option<u64>,
    place: Option<u8>,
    entry: Option<EntryId>,
    #[serde(rename = "final")]
    is_final: bool,
}

impl PaymentJson {
    pub fn new(
        id: Option<String>,
        Report { order, former, head: earlier, state, other_payments, .. }: &Report,
        verifier: &Verifier,
    ) -> Result<Self, ApiError> {
        let (earlier_head, head) = (*earlier, verifier.head());
        let (status, code, mut message) = describe(state);
        if !other_payments.is_empty() {
            message += match status {
                "stopped" => ". `other_payments` has what was paid under it, by you or by a thief",
                _ => {
                    ". But another holder of the keys has paid under this id: see `other_payments` before you pay again"
                }
            };
        }
        let (transfer, snapshot, payout) = match *state {
            State::Ended { ending: Ending::Saved(transfer), snapshot, payout } => {
                (Some(transfer), snapshot, payout)
            }
            _ => (None, None, None),
        };
        let output = order.as_ref().map(|order| &order.output);
        let offered = order.as_ref().and_then(|it| it.offered(transfer));
        let [paid, held, price] = [
            output.map(|it| it.asset),
            offered.map(|it| it.asset),
            offered.and_then(|it| Some(it.offer.price?.asset)),
        ];
        let assets = [paid, held, price].map(|asset| asset.unwrap_or(Asset::COIN));
        let manifest = verifier.naming(&assets).ok_or_else(|| {
            let message = "the wallet has this id, and has yet to learn of its asset: ask again";
            ApiError::new(ErrorCode::NotReady, message)
        })?;
        Ok(Self {
            id,
            head,
            earlier_head,
            status,
            is_final: state.is_final(),
            kind: order.as_ref().map(Order::kind),
            from: former.or(order.as_ref().map(|order| order.from)),
            sub: order.as_ref().and_then(|order| NonZeroU32::new(order.from.number)),
            to: output.map(|output| output.offer.as_ref().map_or(output.address, |it| it.taker)),
            amount: output.map(|output| output.amount),
            unit: output.filter(|it| !it.asset.is_coin()).map(|it| manifest.unit(it.asset)),
            offer: offered.map(|it| Offer::new(it, &manifest)),
            reference: output.map(|output| String::from_utf8_lossy(&output.reference).into()),
            withdrawal: output.map(|output| output.to_main_ledger),
            transfer,
            snapshot,
            payout: payout.map(|Payout { number, place, is_final }| {
                let entry = number.map(|number| {
                    EntryId::of_listed(earlier_head.unwrap_or(head), number, place.unwrap_or(0))
                });
                PayoutJson { number, place, entry, is_final }
            }),
            other_payments: other_payments.clone(),
            code,
            message,
        })
    }
}

/// A status, a code and a message.
pub(crate) fn describe(state: &State) -> (&'static str, Option<&'static str>, String) {
    let failed = |code, why: &dyn fmt::Display| {
        ("failed", code, format!("nothing was paid, and a new try needs a new id: {why}"))
    };
    match *state {
        State::Pending(delay) => {
            let code = match delay {
                Delay::Head { answer, .. } => answer.and_then(answer_code),
                Delay::Stall => Some("stalled"),
                _ => None,
            };
            ("pending", code, format!("do not pay another way: {}", explain_delay(delay)))
        }
        State::Ended { ending: Ending::Saved(_), payout, .. } => {
            let message = match payout.map(|payout| payout.is_final) {
                None => "paid",
                Some(false) => {
                    "it has left the head, and the main ledger has yet to pay it for good"
                }
                Some(true) => "paid on the main ledger",
            };
            ("saved", None, message.into())
        }
        State::Ended { ending: Ending::Unpaid(Unpaid::Cancelled), .. } => {
            ("cancelled", None, "nothing was paid, and this id never will be".into())
        }
        State::Ended { ending: Ending::Unpaid(Unpaid::Stopped), .. } => {
            ("stopped", None, STOPPED.into())
        }
        State::Ended { ending: Ending::Unpaid(Unpaid::TooLittle), .. } => {
            let why = "its payer had too little, or its whole batch was no longer covered";
            failed(Some("insufficient_funds"), &why)
        }
        State::Ended { ending: Ending::Unpaid(Unpaid::Expired), .. } => {
            let why =
                "the main ledger's height has passed its `valid_until`, or its offer's `until`";
            failed(Some("expired"), &why)
        }
        State::Ended { ending: Ending::Unpaid(Unpaid::OfferGone), .. } => failed(
            Some("offer_gone"),
            &"that offer is not open: another order has ended it, or it was never made",
        ),
        State::Ended { ending: Ending::Unpaid(Unpaid::OtherTerms), .. } => failed(
            Some("other_terms"),
            &"that offer has another price or other terms than the order names",
        ),
        State::Ended { ending: Ending::Unpaid(Unpaid::PayeeLeft), .. } => failed(
            Some("payee_left"),
            &"a stay has left its payee out of the head, so pay it with a withdrawal",
        ),
        State::Ended { ending: Ending::Unpaid(Unpaid::Settled), .. } => {
            failed(Some("head_settled"), &"the head in which it was ordered has settled")
        }
    }
}

pub(crate) fn explain_correction(&Record { ref id, ending, snapshot, .. }: &Record) -> String {
    let (status, ..) = describe(&State::Ended { ending, snapshot, payout: None });
    let id = id.as_ref().map_or("an id that no caller has named".into(), |id| format!("id {id}"));
    format!(
        "the journal was damaged: an older release took {id} for `{status}`, and history shows \
         otherwise. Ask about it again, and correct your books"
    )
}

pub fn explain_delay(delay: Delay) -> String {
    match delay {
        Delay::CatchingUp => "it waits for the wallet to catch up with the head",
        Delay::StandingBy => "this wallet stands by, so send it to the one that is paying",
        Delay::Barred(bar) => return explain_bar(bar),
        Delay::Ledger => NEEDS_LEDGER,
        Delay::LongRead => LONG_READ,
        Delay::NextHead => "it may have come after this head's settlement was final: send it to the wallet of the next head, with its `created_at`",
        Delay::Stall => return format!("it waits because {NOT_SAVING}"),
        Delay::Clock => "it waits until the head's clock has reached its `created_at`, or the latest of its whole batch",
        Delay::Entries => "it waits for its turn, or for a list of what its account has",
        Delay::List => "it waits until the next block for others to share its list",
        Delay::Offer => "it waits for a member to say whether its offer is open",
        Delay::Head { is_ending_unpaid: true, .. } => {
            "it is being cancelled or has too little behind it, which the head has yet to record"
        }
        Delay::Head { answer: Some(answer), .. } => return explain(answer),
        Delay::Head { .. } => "it waits for the head",
    }
    .into()
}

pub(crate) fn explain_bar(bar: Bar) -> String {
    match bar {
        Bar::Key(account) => format!(
            "the head has another key for {account}: use the key that `headwater rekey` last set for it"
        ),
        Bar::UnlistedBook(book) => format!(
            "this account's ids are in the book of {book}: pay through the service that has that \
             account, under the same id, or list it in this wallet too"
        ),
        Bar::OtherBook(account) => format!(
            "{account} has another book than this wallet's other accounts: take it out of the file, \
             or have its owner run `headwater rekey --book`"
        ),
        Bar::OpenBook(book) => format!(
            "the book of {book} has ids of this wallet's, and can still grow: have its owner run \
             `headwater rekey --book`, with this wallet's"
        ),
        Bar::Moved(to) => format!(
            "an account was swept to {to}, which has its ids now: pay from there, under the same id. \
             If the account has come back since, list that address as `former` (--former)"
        ),
        Bar::UnlistedFormer(from, sweep) => format!(
            "{from} was swept to one of these accounts, and may have paid its ids: list it as `former` \
             (--former). If it is a stranger's, list {sweep} under `disowned` (--disowned)"
        ),
        Bar::GoneOn => crate::gone_on::NOT_GIVEN.into(),
        Bar::Served(account, Some(memo)) => format!(
            "{}. If {memo} is a thief's transfer, add --disowned with it",
            explain_bar(Bar::Served(account, None))
        ),
        Bar::Served(account, None) => format!(
            "a wallet service has used {account}, and may have paid this id from another account: \
             pay through the service, under the same id"
        ),
    }
}

fn describe_order(order: &Order) -> String {
    let Order { from, output: Output { amount, address, asset, reference, offer, .. }, takes } =
        order;
    let kind = match order.kind() {
        Kind::Payment => "a payment",
        Kind::Withdrawal => "a withdrawal",
        Kind::Offer => "an offer",
        Kind::Reservation => "a reservation",
        Kind::Accept => "an acceptance at a price",
        Kind::Capture => "a capture",
        Kind::Decline | Kind::Release | Kind::Retract => "a return",
    };
    let (amount, to) =
        (Unit::unnamed(*asset).show(*amount), offer.as_ref().map_or(address, |it| &it.taker));
    let ended = takes.as_ref().map(|it| format!(", which ends the offer {}", it.entry));
    let (reference, ended) = (String::from_utf8_lossy(reference), ended.unwrap_or_default());
    format!("{kind} of {amount} from {from} to {to} with reference {reference:?}{ended}")
}

/// For [`Refusal::Settled`], if the request had no date. No wallet ends such an id as it is, in this
/// head or the next, so it gets the same error in both, and none that says to try again.
pub(crate) fn explain_missing_date(id: &str, settled_ms: Option<u64>) -> ApiError {
    let message = format!(
        "this head has settled, and has not paid {id}. With no `created_at` it cannot fail here, as \
         the next head might pay it. Send it again with the time when its order was first made, as \
         `created_at`"
    );
    ApiError { history_from_ms: settled_ms, ..ApiError::new(ErrorCode::Pruned, message) }
}

pub fn explain_refusal(id: &str, refusal: &Refusal) -> ApiError {
    let not_ready = |why: &str| (ErrorCode::NotReady, why.into());
    let (code, message) = match refusal {
        Refusal::Conflict(order) => {
            let message = format!(
                "the id {id} belongs to {}: give another payment another id",
                describe_order(order)
            );
            (ErrorCode::Conflict, message)
        }
        Refusal::NotFound => {
            let message = format!(
                "no payment has the id {id} yet, but an order may be on its way: \
                 send it again, or cancel the id"
            );
            (ErrorCode::NotFound, message)
        }
        Refusal::Busy => {
            (ErrorCode::Busy, format!("{MAX_PENDING} payments are pending: send it again later"))
        }
        Refusal::CatchingUp => {
            not_ready("the wallet is catching up with the head: send it again later")
        }
        Refusal::StandingBy => {
            not_ready("this wallet stands by while its partner pays: send it to that one")
        }
        Refusal::NeedsLedger => not_ready(NEEDS_LEDGER),
        Refusal::Settling => not_ready(
            "the head is settling, and the wallet takes no new id: send it again once that is final, and a member answers",
        ),
        Refusal::Settled => not_ready(
            "this head has settled, and has not paid this id: send it to the wallet of the next head, with its `created_at`",
        ),
        Refusal::LongRead => not_ready(LONG_READ),
        Refusal::Barred(bar) => not_ready(&explain_bar(*bar)),
        Refusal::Elsewhere(scope) => {
            let (account, head) = (scope.account, fingerprint(scope.head));
            let message = format!(
                "the id {id} belongs to {account} in the head {head}, and may be paid: run it there \
                 to find out. If that says that nothing was paid, pay it under a new id. If this \
                 account replaces that one in the same head, add --former {account}"
            );
            (ErrorCode::Conflict, message)
        }
        Refusal::Rivals { payments } => {
            let paid = payments.iter().map(|it| format!(" {it} has paid under it."));
            let message = format!(
                "{id} has ended, and this wallet cannot tell your ending from a thief's.{} Keep any \
                 final status that you have, and do not pay again. Ask the wallet that had the order, \
                 or have the operator list the thief's link under `disowned`, or your address as `former`",
                String::from_iter(paid)
            );
            (ErrorCode::Pruned, message)
        }
        Refusal::TooLittle { has } => (
            ErrorCode::InsufficientFunds,
            format!("the account has {has}: deposit more, or pay less"),
        ),
        Refusal::Uncovered(_) => {
            (ErrorCode::InsufficientFunds, "the batch's payers do not cover it".into())
        }
        Refusal::Undated { settled_ms } => {
            let message = format!(
                "{id} has no `created_at`, so it may have failed in the head before this one, which \
                 settled at {}. Send it again with the time when its order was first made, as \
                 `created_at`",
                Time(*settled_ms)
            );
            let history_from_ms = Some(*settled_ms);
            return ApiError { history_from_ms, ..ApiError::new(ErrorCode::Pruned, message) };
        }
        Refusal::HistoryGone { until_ms } => {
            let message = format!(
                "history from the head's start until {} is gone, and may have paid {id}. If its \
                 order was first made after that, say when, as `created_at`. If not, cancel \
                 it: until it is `stopped`, another wallet may still pay it",
                Time(*until_ms)
            );
            let history_from_ms = Some(*until_ms);
            return ApiError { history_from_ms, ..ApiError::new(ErrorCode::Pruned, message) };
        }
    };
    ApiError::new(code, message)
}

#[test]
fn no_callers_id_starts_as_the_wallets_own_do() {
    for (id, is_free) in
        [("headwater.series.x", false), ("headwater.lapsed.x", false), ("headwater.x", true)]
    {
        assert_eq!(id.parse::<PaymentId>().is_ok(), is_free, "{id}");
    }
}
