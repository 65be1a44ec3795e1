//! Those who read the first wallet's history while it pays.

use std::collections::BTreeSet;
use std::ops::Range;

use futures_util::future::join_all;
use headwater_client::api::MAX_LIMIT;
use reqwest::Method;
use serde::Deserialize;
use tokio::time::{sleep, timeout_at};

use super::Firms;
use super::callers::{RETRY_DELAY, json};
use super::orders::{Deal, Order};
use crate::run::Clock;
use crate::workload::{Orders, Workload, micros};

#[derive(Debug, Clone, Copy, Default)]
pub struct Reading {
    pub statement_lines: usize,
    pub caught_up_us: Option<u64>,
}

#[derive(Deserialize)]
struct Page {
    #[serde(alias = "payments")]
    lines: Vec<Line>,
    next: String,
    caught_up: bool,
}

#[derive(Deserialize)]
struct Line {
    kind: String,
    reference: Option<String>,
}

/// One for each phase.
pub async fn read_all(firms: &Firms, workload: &Workload, clock: Clock) -> Vec<Reading> {
    let (first, end) = (firms.last_snapshot() + 1, clock.instant(micros(workload.duration_s)));
    let in_phase = async |orders: Option<&Orders>, span: Range<u64>| {
        let Some(orders) = orders else { return Reading::default() };
        clock.sleep_until(span.start).await;
        let customers = (0..orders.statement_readers)
            .map(|number| read_statements(firms, (number, orders), span.end, clock));
        let late = async {
            let catching_up = timeout_at(end.into(), catch_up(firms, first, clock));
            (orders.catch_up_s > 0.0).then_some(catching_up)?.await.ok()?;
            Some(clock.now_us() - span.start)
        };
        let (lines, caught_up_us) = tokio::join!(join_all(customers), late);
        Reading { statement_lines: lines.into_iter().sum(), caught_up_us }
    };
    let phases = workload.phase_spans_us();
    join_all(Vec::from_iter(phases.map(|(phase, span)| in_phase(phase.orders.as_ref(), span))))
        .await
}

async fn page(firms: &Firms, path: &str, from: &str) -> Page {
    let path = format!("{path}&limit={MAX_LIMIT}&from={from}");
    loop {
        match json(firms.all[0].request(Method::GET, &path)).await {
            Ok(page) => return page,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

/// One sub-account's after another, each from the head's start. Returns the count of their lines.
async fn read_statements(
    firms: &Firms,
    (number, orders): (u32, &Orders),
    until_us: u64,
    clock: Clock,
) -> usize {
    let mut lines = 0;
    let subs = (1..=orders.sub_accounts).cycle().skip(number as usize);
    let reading = async {
        for sub in subs.step_by(orders.statement_readers as usize) {
            let (path, mut from) = (format!("/v1/statement?sub={sub}"), Some("1".to_owned()));
            while let Some(cursor) = from {
                let page = page(firms, &path, &cursor).await;
                lines += page.lines.len();
                from = (!page.caught_up).then_some(page.next);
            }
        }
    };
    let _ = timeout_at(clock.instant(until_us).into(), reading).await;
    lines
}

/// Reads the feed from the snapshot `first`, until it has every payment whose payer was told `saved`
/// before it asked for its last page. `caught_up` promises that, but a feed that gets more than a page
/// during each read barrier can never say so.
async fn catch_up(firms: &Firms, first: u64, clock: Clock) {
    let mut from = first.to_string();
    let traffic = &firms.orders.all[..firms.orders.traffic];
    let is_income = |it: &Order| it.deal == Deal::Payment && it.firm_of(1) == 0;
    let mut unseen = BTreeSet::from_iter((0..traffic.len()).filter(|it| is_income(&traffic[*it])));
    loop {
        let asked_us = clock.now_us();
        let page = page(firms, "/v1/incoming?sub=all&all_assets=true&offers=true", &from).await;
        let numbers = page.lines.into_iter().filter(|it| it.kind == "received");
        for number in numbers.filter_map(|it| it.reference?.parse::<usize>().ok()) {
            if traffic.get(number).is_some_and(is_income) && !unseen.remove(&number) {
                firms.breach(format!("a late reader got order {number} twice"));
            }
        }
        let was_paid = |number: &&usize| {
            let leg = firms.outcomes[**number].lock().legs[0];
            leg.saved.and(leg.final_us).is_some_and(|it| it < asked_us)
        };
        let mut due = unseen.iter().take_while(|it| traffic[**it].due_us < asked_us);
        match due.find(was_paid) {
            Some(number) if page.caught_up => {
                return firms
                    .breach(format!("a late reader has caught up, and lacks order {number}"));
            }
            Some(_) => from = page.next,
            None => return,
        }
    }
}
