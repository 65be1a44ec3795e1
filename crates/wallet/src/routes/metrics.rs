//! `/metrics`: the status as gauges and counters.

use std::sync::atomic::Ordering::Relaxed;

use axum::http::header::CONTENT_TYPE;
use axum::{extract::State, response::IntoResponse, routing::get};
use headwater_client::api::{Condition, ErrorCode};
use headwater_http::problem::{Problem, Result};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::metrics::{family::Family, gauge::Gauge};
use prometheus_client::{encoding::text::encode, registry::Registry};

use super::{Routes, Shared};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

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
    let available = Family::<_, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
    let balances = Family::<_, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
    for (name, account) in &status.accounts {
        // The encoder escapes nothing.
        let name = name.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        for sum in account.assets.iter().flatten() {
            let labels = [("account", name.clone()), ("asset", sum.unit.code.clone())];
            balances.get_or_create(&labels).set(sum.amount as f64);
        }
        available.get_or_create(&[("account", name)]).set(account.available as f64);
    }
    registry.register(
        "available",
        "What an account has once all that is signed is saved",
        available,
    );
    registry.register(
        "asset_balance",
        "What an account has of an asset besides the coin, in its smallest unit",
        balances,
    );
    let mut text = String::new();
    encode(&mut text, &registry).map_err(|why| Problem::new(ErrorCode::Other, why.to_string()))?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}
