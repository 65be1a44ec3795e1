//! `/metrics`: the status as gauges and counters.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::http::header::CONTENT_TYPE;
use axum::{extract::State, response::IntoResponse, routing::get};
use headwater_client::api::{Condition, ErrorCode};
use headwater_http::problem::{Problem, Result};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::metrics::{family::Family, gauge::Gauge};
use prometheus_client::{encoding::text::encode, registry::Registry};

use super::status::Account;
use super::{Routes, Shared};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Label = (&'static str, String);
type Gauges = Family<Vec<Label>, Gauge<f64, AtomicU64>>;
type OfAccount<'a> = &'a dyn Fn(&String, &Account) -> Option<f64>;

/// The encoder escapes nothing.
fn label(account: &str) -> Label {
    ("account", account.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}

pub fn routes() -> Routes {
    Routes::new().route("/metrics", get(metrics))
}

async fn metrics(State(service): Shared) -> Result<impl IntoResponse> {
    let status = service.status(true).await?;
    let head = [("head".into(), status.head.to_string().into())];
    let mut registry = Registry::with_prefix_and_labels("headwater_wallet", head.into_iter());
    for (name, help, is_true) in [
        ("paying", "Whether this wallet is the one that pays", status.role == "paying"),
        (
            "replaced",
            "Whether the head has another key or book for its accounts",
            status.role == "replaced",
        ),
        (
            "member_saving",
            "Whether it has a member that is saving",
            status.condition == Some(Condition::Saving),
        ),
        ("history_gone", "Whether new ids need a created_at", status.history_gone_until.is_some()),
        (
            "journal_damaged",
            "Whether the journal was damaged at the start",
            !status.journal_damage.is_empty(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(is_true)));
    }
    registry.register(
        "pending",
        "Ids with no final status",
        ConstGauge::new(status.pending as i64),
    );
    registry.register(
        "oldest_pending_seconds",
        "The age of the oldest of those, or 0",
        ConstGauge::new(seconds(status.oldest_pending_ms.unwrap_or(0))),
    );
    registry.register(
        "order_wait_seconds",
        "From an order's arrival to its ending, without withdrawals",
        status.waits.clone(),
    );
    for (name, help, count) in [
        ("saved", "Payments and withdrawals saved", status.saved),
        ("cancelled", "Ids cancelled", status.cancelled),
        ("failed", "Ids failed", status.failed),
        (
            "conflicts",
            "Times that another holder of its keys took entries, or wrote into its book",
            status.conflicts,
        ),
        ("merges", "Transfers that only moved entries within an account", status.merges),
        (
            "webhook_posts",
            "Incoming payments that the webhook took",
            service.delivered.posted.load(Relaxed),
        ),
        (
            "webhook_failures",
            "Posts that it did not take",
            service.delivered.failures.load(Relaxed),
        ),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
    let by_account: [(_, _, OfAccount); 5] = [
        ("available", "What an account has once all that is signed is saved", &|_, it| {
            it.available.map(|it| it as f64)
        }),
        (
            "feed_lag_seconds",
            "How far the slowest recent reader of its feed is behind",
            &|_, it| it.feed_lag_ms.map(seconds),
        ),
        ("webhook_lag_seconds", "The age of the oldest payment that may be unposted", &|_, it| {
            it.webhook_lag_ms.map(seconds)
        }),
        ("webhook_batch_size", "The most payments that the last post could have", &|_, it| {
            it.webhook_batch_size.map(|it| it as f64)
        }),
        ("webhook_error", "Whether the status has an error for its posts", &|name, it| {
            it.webhook_lag_ms.map(|_| status.webhook_errors.contains_key(name).into())
        }),
    ];
    for (metric, help, value_of) in by_account {
        let gauges = Gauges::default();
        for (name, account) in &status.accounts {
            if let Some(value) = value_of(name, account) {
                gauges.get_or_create(&vec![label(name)]).set(value);
            }
        }
        registry.register(metric, help, gauges);
    }
    let balances = Gauges::default();
    for (name, account) in &status.accounts {
        for sum in account.assets.iter().flatten() {
            let labels = vec![label(name), ("asset", sum.unit.code.clone())];
            balances.get_or_create(&labels).set(sum.amount as f64);
        }
    }
    registry.register(
        "asset_balance",
        "What an account has of an asset besides the coin, in its smallest unit",
        balances,
    );
    let mut text = String::new();
    encode(&mut text, &registry).map_err(|why| Problem::new(ErrorCode::Other, why.to_string()))?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}
