//! One address's money in and out, with a running balance.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::ops::Range;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_book::IdHash;
use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::{Address, Offered, TransferId, Unit, reference_text};
use headwater_http::extract::{self, Query};
use headwater_http::problem::Result;
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use super::lists::no_feed;
use super::{Caller, Routes, ServiceState, Shared, unreadable};
use crate::core::Wallet;
use crate::cursors::{self, read_incoming, tag, write_incoming};
use crate::verifier::Depth;
use crate::{Node, Time, sealed};

const PAID_OUT: &str = "paid_out";
const RETURNED: &str = "returned";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StatementQuery {
    account: Option<String>,
    sub: Option<NonZeroU32>,
    asset: Option<String>,
    from: Option<String>,
    limit: Option<usize>,
}

#[serde_as]
#[derive(Serialize)]
struct Page {
    /// None for the coin.
    #[serde(flatten)]
    unit: Option<Unit>,
    lines: Vec<Line>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    balance: Option<i128>,
    next: String,
    caught_up: bool,
}

#[serde_as]
#[derive(Serialize)]
struct Line {
    kind: &'static str,
    #[serde_as(as = "DisplayFromStr")]
    amount: u64,
    /// None for a reader that did not begin at the head's start.
    #[serde_as(as = "Option<DisplayFromStr>")]
    balance: Option<i128>,
    id: Option<String>,
    parties: Vec<Address>,
    reference: Option<String>,
    transfer: TransferId,
    snapshot: u64,
    time: Time,
    #[serde(skip)]
    at: Cursor,
    /// In its list of withdrawals.
    #[serde(skip)]
    place: usize,
    #[serde(skip)]
    is_out: bool,
    #[serde(skip)]
    is_ordered: bool,
    /// Its amount is then what the reader has added up.
    #[serde(skip)]
    is_of_stay: bool,
}

pub fn routes() -> Routes {
    Routes::new().route("/v1/statement", get(statement))
}

async fn statement(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<StatementQuery>,
) -> Result<Json<Page>> {
    let (name, address) = service.address(&grant, query.account.as_deref(), query.sub)?;
    service.require_open(address)?;
    let (mut limit, members) = (extract::limit(query.limit)?, &service.core.members);
    let (unit, text) =
        (service.unit(query.asset.as_deref()).await?, query.from.as_deref().unwrap_or("1"));
    let (sealing, plain) = (service.sealing(&grant, name), sealed::split(text).0);
    let mark = format!("-{:x}.{}-", tag(&address), unit.asset.0);
    let (from, sums) = plain.split_once(&mark).unwrap_or((plain, ""));
    let (mut from, is_marked) = (read_incoming(from, members.head)?, cursors::is_marked(from));
    // The cursor's balance would be wrong at the start of its snapshot.
    sealing.open(text, vec![&mut from]).map_err(|error| error.resuming_from(from.snapshot))?;
    // A cursor also carries what is in open offers, as stayers no longer list those. Older ones do not.
    let (balance, offered) = sums.split_once('_').unwrap_or((sums, ""));
    let [balance, offered] = [balance, offered].map(|text| match text {
        "" => Ok((from <= Cursor::start_of(1)).then_some(0)),
        text => {
            text.parse::<u64>().map(|it| Some(i128::from(it))).map_err(|_| cursors::unreadable())
        }
    });
    let (mut balance, mut offered) = (balance?, offered?);

    let _turn = service.reads.take(grant.as_ref().into()).await;
    let depth = Depth {
        since: service.accounts[name].since,
        can_check: false,
        follows: false,
        limit: Some(limit),
    };
    let view = (Party::Address(address), Lens { asset: Some(unit.asset), offers: true });
    // A line depends on all of its transfer's movements, and `from` may be among them.
    let start = Cursor::start_of(from.snapshot);
    let read = |it: Node| async move {
        let feed = members.verifier.feed(&it, view, start, depth).await?;
        match feed.end.is_some_and(|end| from.snapshot > end.saturating_add(1)) {
            true => Err(cursors::beyond_the_end(is_marked)),
            false => Ok(feed),
        }
    };
    let feed = members.ask(read).await.map_err(no_feed)?;
    let mut lines: Vec<_> =
        feed.movements.chunk_by(|a, b| a.id == b.id).flat_map(lines_of).collect();
    let mut end = Cursor::start_of(feed.through.saturating_add(1));
    if feed.end.is_some() && feed.end == members.verifier.settled() {
        for offered in service.returned_at_end(address, unit.asset).await.map_err(no_feed)? {
            lines.push(line_at_end(offered, end, members.verifier.ended_ms()));
            end = end.after();
        }
    }
    for (last, time_ms) in members.verifier.payouts_of(&address.owner).map_err(no_feed)? {
        if last < feed.through {
            let at = lines.partition_point(|it| it.snapshot <= last);
            lines.splice(at..at, lines_of_stay(last + 1, time_ms));
        }
    }
    lines.retain(|line| line.at >= from);
    if balance.and(offered).is_none()
        && let Some(at) = lines.iter().position(|it| it.is_of_stay)
    {
        let snapshot = lines[at].snapshot;
        if at == 0 {
            let message = format!(
                "a stay paid this address out in snapshot {snapshot}, and only a reader that began at \
                 the head's start, under this release, knows how much: `headwater statement` shows it, and the balance after it is 0"
            );
            let next = format!(
                "{}{mark}0_0",
                write_incoming(Cursor::start_of(snapshot + 1), members.head)
            );
            let hidden = Vec::from_iter(sealing.hides().then_some(0));
            let error = ApiError::new(ErrorCode::Conflict, message);
            return Err(error.resuming_from(sealing.close(next, &hidden)).into());
        }
        limit = limit.min(at);
    }
    let left_out = lines.drain(limit.min(lines.len())..).next().map(|line| line.at);
    let mut counted = from;
    for line in &mut lines {
        if line.is_of_stay {
            offered = offered.map(|it| it + offered_in(&feed.movements, counted..line.at));
            counted = line.at;
            let all = if line.kind == PAID_OUT { balance } else { offered.replace(0) };
            line.amount = all.and_then(|it| it.try_into().ok()).unwrap_or(0);
        }
        let amount = i128::from(line.amount);
        balance = balance.map(|before| if line.is_out { before - amount } else { before + amount });
        line.balance = balance;
    }
    lines.retain(|line| !line.is_of_stay || line.amount > 0);
    service.name_payments(&mut lines).await?;
    let mut next = left_out.unwrap_or(from.max(end));
    let offered = offered.map(|it| it + offered_in(&feed.movements, counted..next));
    let hidden = Vec::from_iter(sealing.hides().then(|| std::mem::take(&mut next.position)));
    let carried =
        Vec::from_iter([balance, offered].iter().map_while(|it| Some((*it)?.to_string())));
    let carried = carried.join("_");
    let next = format!("{}{mark}{carried}", write_incoming(next, members.head));
    Ok(Json(Page {
        unit: unit.unless_coin(),
        lines,
        balance,
        next: sealing.close(next, &hidden),
        caught_up: left_out.is_none() && feed.end.is_some(),
    }))
}

/// What those movements add to the open offers.
fn offered_in(movements: &[Movement], within: Range<Cursor>) -> i128 {
    movements.iter().filter(|it| within.contains(&it.cursor)).map(Movement::change_in_offers).sum()
}

/// A stay has given all open offers back, and has taken all that the address then had. No transfer
/// did, so the lines' is zeros.
fn lines_of_stay(snapshot: u64, time_ms: u64) -> [Line; 2] {
    let line = |kind, at| Line { is_of_stay: true, ..line_by_ledger(kind, at, time_ms) };
    let at = Cursor::start_of(snapshot);
    [line(RETURNED, at), Line { is_out: true, ..line(PAID_OUT, at.after()) }]
}

/// No transfer gave it back, so the line has the offer's own id.
fn line_at_end(offered: Offered, at: Cursor, time_ms: u64) -> Line {
    Line {
        amount: offered.amount,
        transfer: TransferId(offered.entry.0),
        snapshot: at.snapshot - 1,
        ..line_by_ledger(RETURNED, at, time_ms)
    }
}

fn line_by_ledger(kind: &'static str, at: Cursor, time_ms: u64) -> Line {
    Line {
        kind,
        amount: 0,
        balance: None,
        id: None,
        parties: Vec::new(),
        reference: None,
        transfer: TransferId::default(),
        snapshot: at.snapshot,
        time: Time(time_ms),
        at,
        place: 0,
        is_out: false,
        is_ordered: false,
        is_of_stay: false,
    }
}

/// For one address in one transfer. Change is set off against what was spent.
fn lines_of(movements: &[Movement]) -> Vec<Line> {
    let is_change =
        |it: &&Movement| matches!(it.kind, MovementKind::Received { is_change: true, .. });
    let change: u64 = movements.iter().filter(is_change).map(|it| it.amount).sum();
    // It has a line of its own.
    let offered: i128 = movements.iter().map(|it| it.change_in_offers().max(0)).sum();
    let kept = u64::try_from(i128::from(change) + offered).unwrap_or(u64::MAX);
    let is_ordered = movements.iter().any(|it| match it.kind {
        MovementKind::OfferEnded { by, .. } => by == it.address,
        _ => matches!(it.kind, MovementKind::Spent { .. }),
    });
    // Each withdrawal of a list is an order, and so has a line of its own.
    let place = |it: &Movement| match it.kind {
        MovementKind::Withdrawal { place, .. } => place.filter(|_| is_ordered),
        _ => None,
    };
    let is_list = movements.iter().any(|it| place(it).is_some());
    let line = |it: &Movement| {
        let (kind, amount, parties, reference) = match &it.kind {
            MovementKind::Deposit { .. } => ("deposit", it.amount, Vec::new(), &[][..]),
            MovementKind::Received { reference, from, is_change: false, .. } => {
                let kind = if it.address.is_carried_by(from) { "moved" } else { "received" };
                (kind, it.amount, from.clone(), &reference[..])
            }
            MovementKind::Returned { reference, .. } => {
                (RETURNED, it.amount, Vec::new(), &reference[..])
            }
            MovementKind::Offered { reference, maker, offer, .. } if *maker == it.address => {
                ("offered", it.amount, vec![offer.taker], &reference[..])
            }
            MovementKind::Withdrawal { reference, .. } if is_list => {
                ("withdrawn", it.amount, it.payees(), &reference[..])
            }
            MovementKind::Spent { outputs, .. } if it.amount > kept && !is_list => {
                let away =
                    outputs.iter().filter(|to| to.address != it.address || to.to_main_ledger);
                let kind =
                    if away.clone().all(|to| to.to_main_ledger) { "withdrawn" } else { "paid" };
                let reference = &away.clone().next()?.reference[..];
                let in_head = away.filter(|to| !to.to_main_ledger).map(|to| to.address);
                let payees = in_head.chain(movements.iter().flat_map(Movement::payees));
                (kind, it.amount - kept, payees.collect(), reference)
            }
            _ => return None,
        };
        Some(Line {
            kind,
            amount,
            balance: None,
            id: None,
            parties,
            reference: reference_text(reference).map(Into::into),
            transfer: it.id,
            snapshot: it.cursor.snapshot,
            time: Time(it.time_ms),
            at: it.cursor,
            place: place(it).map_or(0, usize::from),
            is_out: is_list
                || matches!(it.kind, MovementKind::Spent { .. } | MovementKind::Offered { .. }),
            is_ordered,
            is_of_stay: false,
        })
    };
    movements.iter().filter_map(line).collect()
}

impl ServiceState {
    async fn name_payments(&self, lines: &mut [Line]) -> Result<()> {
        let members = &self.core.members;
        let paid =
            &lines.iter().filter(|it| it.is_ordered).map(|it| (it.snapshot, it.transfer)).collect();
        let read = |it: Node| async move { members.verifier.ids_paid_by(&it.client, paid).await };
        let keys: Vec<((TransferId, usize), IdHash)> = members.ask(read).await.map_err(no_feed)?;
        let look = move |wallet: &mut Wallet| {
            let name = |(transfer, key)| Ok((transfer, wallet.id_of(key)?));
            keys.into_iter().map(name).collect::<std::io::Result<HashMap<_, _>>>()
        };
        let ids = self.inspect(look).await?.map_err(unreadable)?;
        lines
            .iter_mut()
            .for_each(|line| line.id = ids.get(&(line.transfer, line.place)).cloned().flatten());
        Ok(())
    }
}
