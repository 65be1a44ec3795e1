//! The firms' programs. They send each order until it is final, and take what their feeds offer.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, future::join_all, stream};
use headwater_client::api::MAX_LIMIT;
use headwater_format::TransferId;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use super::orders::{Deal, id};
use super::{Firms, old_ids, receiver};
use crate::run::{Clock, PreciseTimer};
use crate::workload::{Workload, micros};

const FUNDING_BATCH: usize = 1000;
const FUNDING_CALLS: usize = 16;
pub const RETRY_DELAY: Duration = Duration::from_millis(100);
/// No offer lapses during a run, and a wallet refuses a height that is further off.
const UNTIL: u64 = headwater_client::MOST_BLOCKS_AHEAD;
const SAMPLE: usize = 1000;

#[derive(Default, Clone, Copy)]
pub struct Outcome {
    pub legs: [Leg; 2],
    /// When the payee's webhook first had it.
    pub posted_us: Option<u64>,
}

#[derive(Default, Clone, Copy)]
pub struct Leg {
    pub final_us: Option<u64>,
    /// With its snapshot.
    pub saved: Option<(u64, TransferId)>,
}

/// An order's number. With the offer that it takes, it is leg 1.
type Call = (usize, Option<Box<RawValue>>);

#[derive(Deserialize)]
struct Page<T> {
    payments: Vec<T>,
    next: Option<String>,
}

#[derive(Deserialize)]
struct Report {
    #[serde(default, rename = "final")]
    is_final: bool,
    snapshot: Option<u64>,
    transfer: Option<TransferId>,
}

#[derive(Deserialize)]
struct Item {
    kind: String,
    reference: Option<String>,
    offer: Option<Box<RawValue>>,
}

pub async fn fund(firms: &Arc<Firms>, give_up_us: u64) -> Result<()> {
    let (orders, clock) = (&firms.orders, Clock::starting_now());
    let numbers = Vec::from_iter(orders.traffic..orders.all.len());
    let of_firm = async |numbers: &[usize]| {
        let calls = |some: &[usize]| Vec::from_iter(some.iter().map(|it| (*it, None)));
        let batches = Vec::from_iter(numbers.chunks(FUNDING_BATCH).map(calls));
        let send = |calls| send(firms.clone(), calls, clock);
        stream::iter(batches).for_each_concurrent(FUNDING_CALLS, send).await
    };
    let by_firm = numbers.chunk_by(|a, b| orders.all[*a].from == orders.all[*b].from);
    let all = join_all(Vec::from_iter(by_firm.map(of_firm)));
    timeout_at(clock.instant(give_up_us).into(), all).await.context("funding took too long")?;
    Ok(())
}

pub async fn send_traffic(firms: &Arc<Firms>, workload: &Workload, clock: Clock) -> Result<()> {
    let (traffic, timer) = (&firms.orders.all[..firms.orders.traffic], PreciseTimer::new()?);
    let batch_of = |it: &crate::workload::Phase| it.orders.as_ref().map_or(1, |it| it.batch);
    let (mut readers, mut calls) = (JoinSet::new(), JoinSet::new());
    let funded = firms.last_snapshot();
    for firm in 0..firms.all.len() {
        readers.spawn(receiver::serve(firms.clone(), firm, clock));
        if let Some(first) = traffic.iter().find(|it| it.legs() > 1 && it.firm_of(1) == firm) {
            let batches = workload.phases.iter().map(batch_of).collect();
            readers.spawn(take_offers(firms.clone(), firm, (funded, first.due_us), batches, clock));
        }
    }
    let sending = async {
        let mut next = 0;
        for together in traffic.chunk_by(|a, b| (a.due_us, a.from.firm) == (b.due_us, b.from.firm))
        {
            timer.sleep_until(clock.instant(together[0].due_us)).await?;
            let numbers = next..next + together.len();
            next = numbers.end;
            calls.spawn(send(firms.clone(), numbers.map(|it| (it, None)).collect(), clock));
            while calls.try_join_next().is_some() {}
        }
        while calls.join_next().await.is_some() {}
        for (order, outcome) in traffic.iter().zip(&firms.outcomes) {
            let is_over = |Outcome { legs, posted_us }: Outcome| {
                let last = legs[order.legs() - 1];
                let awaits_post = firms.settings.webhook.is_some() && posted_us.is_none();
                legs[0].saved.is_none()
                    || (last.final_us.is_some() && !(awaits_post && last.saved.is_some()))
            };
            while !is_over(*outcome.lock()) {
                sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    };
    let end = clock.instant(micros(workload.duration_s));
    timeout_at(end.into(), sending).await.unwrap_or(Ok(()))
}

/// All of `calls` are one firm's.
async fn send(firms: Arc<Firms>, mut calls: Vec<Call>, clock: Clock) {
    let leg = usize::from(calls[0].1.is_some());
    let firm = &firms.all[firms.orders.all[calls[0].0].firm_of(leg)];
    let looks = calls.iter().map(|it| it.0).filter(|it| firms.orders.all[*it].is_looked_up);
    let looks = Vec::from_iter(looks);
    loop {
        let turn = firm.calls.acquire().await;
        let request = firm.request(Method::POST, "/v1/batches?wait_ms=10000");
        let reply = json::<Page<Report>>(request.body(body(&firms, &calls))).await;
        drop(turn);
        let mut reports = reply.map(|it| it.payments).unwrap_or_default().into_iter();
        let final_us = Some(clock.now_us());
        calls.retain(|(number, _)| {
            let Some(report) = reports.next().filter(|it| it.is_final) else { return true };
            let saved = report.snapshot.zip(report.transfer);
            firms.outcomes[*number].lock().legs[leg] = Leg { final_us, saved };
            false
        });
        if calls.is_empty() {
            break;
        }
        sleep(RETRY_DELAY).await;
    }
    for number in looks {
        look_up(&firms, number, leg).await;
    }
}

/// Written out by hand, as the driver shares its cores with what it measures.
fn body(firms: &Firms, calls: &[Call]) -> String {
    let mut text = String::from(r#"{"payments":["#);
    let mut add = |part: std::fmt::Arguments| text.write_fmt(part).expect("a string takes all");
    for (at, (number, offer)) in calls.iter().enumerate() {
        let (order, comma) = (&firms.orders.all[*number], if at > 0 { "," } else { "" });
        let id = id(*number, offer.is_some().into());
        add(format_args!(r#"{comma}{{"id":"{id}","reference":"{number}""#));
        match (offer, order.deal) {
            (Some(offer), Deal::Reservation { captured }) => {
                add(format_args!(r#","kind":"capture","offer":{offer},"amount":"{captured}""#))
            }
            (Some(offer), _) => add(format_args!(r#","kind":"accept","offer":{offer}"#)),
            (None, Deal::Swap { price, asset }) => add(format_args!(
                r#","kind":"offer","until":{UNTIL},"price":{{"amount":"{price}","asset":{}}}"#,
                asset.0
            )),
            (None, Deal::Reservation { .. }) => {
                add(format_args!(r#","kind":"reservation","until":{UNTIL}"#))
            }
            (None, Deal::Payment) => {}
        }
        if offer.is_none() {
            let (to, amount, asset) = (firms.orders.address(order.to), order.amount, order.asset.0);
            add(format_args!(r#","to":"{to}","amount":"{amount}","asset":{asset}"#));
            if order.from.sub > 0 {
                add(format_args!(r#","sub":{}"#, order.from.sub));
            }
        }
        add(format_args!("}}"));
    }
    text + "]}"
}

pub async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    Ok(serde_json::from_slice(&request.send().await?.error_for_status()?.bytes().await?)?)
}

async fn look_up(firms: &Firms, number: usize, leg: usize) {
    let (firm, id) = (&firms.all[firms.orders.all[number].firm_of(leg)], id(number, leg));
    let _turn = firm.calls.acquire().await;
    let found = json::<Report>(firm.request(Method::GET, &format!("/v1/payments/{id}"))).await;
    let told = firms.outcomes[number].lock().legs[leg].saved;
    match found {
        Ok(it) if it.is_final && it.snapshot.zip(it.transfer) == told => {}
        Ok(_) => firms.breach(format!("a look-up of {id} differs from its final report")),
        Err(why) => firms.breach(format!("{id} was final, and a look-up fails: {why:#}")),
    }
}

pub async fn look_up_some(firms: &Firms, firm: usize) {
    let all = firms.orders.all.iter().enumerate();
    for (number, order) in all.step_by(firms.orders.all.len().div_ceil(SAMPLE).max(1)) {
        if order.firm_of(0) == firm && firms.outcomes[number].lock().legs[0].saved.is_some() {
            look_up(firms, number, 0).await;
        }
    }
}

pub async fn look_up_old_ids(firms: &Firms) {
    let count = firms.settings.old_ids;
    for number in (0..count).step_by((count as usize).div_ceil(SAMPLE)) {
        let (id, transfer) = old_ids::payment(number);
        let path = format!("/v1/payments/{id}");
        match json::<Report>(firms.all[0].request(Method::GET, &path)).await {
            Ok(it) if it.is_final && it.transfer == Some(transfer) => {}
            _ => firms.breach(format!("the old id {id} does not read as it was written")),
        }
    }
}

/// A taker learns of offers only from its own wallet's feed. The set-up's payments end at the
/// snapshot `funded`, and `batches` has each phase's size.
async fn take_offers(
    firms: Arc<Firms>,
    firm: usize,
    (funded, first_us): (u64, u64),
    batches: Vec<usize>,
    clock: Clock,
) {
    // Every offer is in a later snapshot than an order that was saved before the first was due.
    clock.sleep_until(first_us).await;
    let earlier =
        firms.orders.all[..firms.orders.traffic].partition_point(|it| it.due_us < first_us);
    let saved_before = |leg: Leg| leg.saved.filter(|_| leg.final_us < Some(first_us));
    let saved =
        firms.outcomes[..earlier].iter().rev().find_map(|it| saved_before(it.lock().legs[0]));
    let (mut from, mut calls) = (saved.map_or(funded + 1, |it| it.0).to_string(), JoinSet::new());
    loop {
        let query = "sub=all&all_assets=true&offers=true&wait_ms=1000";
        let path = format!("/v1/incoming?{query}&limit={MAX_LIMIT}&from={from}");
        let Ok(page) = json::<Page<Item>>(firms.all[firm].request(Method::GET, &path)).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        from = page.next.unwrap_or(from);
        let offered = page.payments.into_iter().filter(|it| it.kind == "offered");
        let mut offers =
            offered.filter_map(|it| Some((it.reference?.parse().ok()?, it.offer))).peekable();
        while let Some(&(first, _)) = offers.peek() {
            let size = batches[firms.orders.all.get::<usize>(first).map_or(0, |it| it.phase)];
            calls.spawn(send(firms.clone(), offers.by_ref().take(size).collect(), clock));
        }
        while calls.try_join_next().is_some() {}
    }
}
