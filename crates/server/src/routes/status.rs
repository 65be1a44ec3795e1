//! What a member can say with no help from its peers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_api::{ErrorCode, GroupStatus, LastHour, Membership, NodeStatus, SummarizedStatus};
use headwater_files::ExitKit;
use headwater_format::{Address, Manifest};

use crate::app::{App, Routes, Shared};
use crate::problem::{Problem, Result};
use crate::{access::Grant, limited};

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/status", get(status))
        .route("/v1/last-hour", get(last_hour))
        .route("/v1/manifest", get(manifest))
        .route("/v1/manifest/newest", get(newest_manifest))
        .route("/v1/exit-kit", get(exit_kit))
}

pub async fn status(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
) -> Result<Json<SummarizedStatus>> {
    let mut status = node_status(&app).await?;
    if grant.accounts().is_some() {
        limited::hide_figures(&mut status);
    }
    Ok(Json(status.into()))
}

pub async fn node_status(app: &App) -> Result<NodeStatus> {
    let (disk, mut history) = app.gauge.read().await;
    let (member, version) = (app.status().await?, env!("CARGO_PKG_VERSION").into());
    let (recent, link_bytes_sent) =
        (app.metrics.recent(), app.backend.link_bytes_sent.load(Relaxed));
    let is_leaderless = member.group.as_ref().is_some_and(GroupStatus::is_leaderless);
    history.missing_snapshots = match member.membership {
        // It is due none.
        Membership::Left => 0,
        Membership::Joining if member.has_no_snapshot => 0,
        _ if app.lacks_data => 0,
        _ => app.gauge.missing_snapshots(&app.backend.db, &member),
    };
    let may_read = !app.lacks_data && !history.are_figures_old;
    if member.membership == Membership::Left
        && may_read
        && app.stops_short_of_leaving(member.saved).await
    {
        history.troubles.push(format!(
            "its records stop short of the agreement on its leaving, at snapshot {}: make statements \
             from its object store, an archive or a member",
            member.saved
        ));
    }
    let manifest = app.backend.manifest();
    let card = manifest.at(member.edition).members.get(member.member);
    // A joiner's manifest may not be known to the head yet.
    let card = card.filter(|_| member.edition <= manifest.edition());
    Ok(NodeStatus {
        member,
        fuel_address: card.map(|it| Address::owner_only(it.keys.fuel)),
        names: app.backend.names.borrow().clone(),
        version,
        release: app.backend.release.clone(),
        upgrade: app.backend.upgrade.borrow().clone(),
        awaited_release: app.backend.awaited_release.borrow().clone(),
        recent,
        spells: app.notes.newest_spells(Instant::now()),
        link_bytes_sent,
        stages: app.backend.stages.borrow().clone(),
        disk,
        history,
        is_limited: false,
        shares_fuel_key: *app.backend.shares_fuel_key.borrow(),
        is_leaderless,
    })
}

async fn last_hour(State(app): Shared) -> Json<LastHour> {
    Json(app.notes.last_hour(Instant::now()))
}

async fn manifest(State(app): Shared) -> Json<Manifest> {
    Json(app.backend.manifest().first().clone())
}

async fn newest_manifest(State(app): Shared) -> Result<Json<Arc<Manifest>>> {
    app.manifest_in_force().await.map(Json)
}

async fn exit_kit(State(app): Shared) -> Result<Json<ExitKit>> {
    let kit = app.best_certificate().await?.and_then(|it| ExitKit::of(&app.backend.manifest(), it));
    let kit = kit.ok_or_else(|| {
        let message = "this member has no certificate yet: wait until it has met all its peers";
        Problem::new(ErrorCode::NotSaved, message)
    })?;
    Ok(Json(kit))
}
