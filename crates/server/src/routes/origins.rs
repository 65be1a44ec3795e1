//! The bodies that made an address's entries. History has no index of makers, so this reads the
//! address's feed backwards, in stretches that double.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::{ops::Range, time::Duration};

use axum::{Json, extract::State, routing::get};
use headwater_api::{MAX_LIMIT, MAX_NAMED_ORIGINS, Origins, OriginsQuery};
use headwater_format::{Address, Body, DepositId, EntryId, TransferId, encode};
use headwater_store::{Cursor, Horizon, Movement, MovementKind, Party};
use tokio::time::{Instant, timeout_at};

use super::funding::in_turn;
use crate::addresses::PathAddress;
use crate::app::{App, Routes, Shared};
use crate::extract::Query;
use crate::problem::{Problem, Result};

/// No further stretch is begun after this long.
const PAGE_TIME: Duration = Duration::from_millis(500);
const LEDGER_PATIENCE: Duration = Duration::from_secs(10);

pub fn routes() -> Routes {
    Routes::new().route("/v1/addresses/{address}/origins", get(origins))
}

async fn origins(
    State(app): Shared,
    PathAddress(address): PathAddress,
    Query(OriginsQuery { entries, before }): Query<OriginsQuery>,
) -> Result<Json<Origins>> {
    if entries.len() > MAX_NAMED_ORIGINS {
        return Err(Problem::bad_request(format!("`entries` has at most {MAX_NAMED_ORIGINS} ids")));
    }
    let mut search = Search { wanted: entries.into_iter().collect(), ..Search::default() };
    // Another node may have listed the entries, and this one be behind it.
    let mut end =
        before.unwrap_or(u64::MAX).min(app.barrier_of(Party::Account(address)).await? + 1);
    let (deadline, mut length) = (Instant::now() + PAGE_TIME, 1u64);
    while end > 1 && !search.wanted.is_empty() {
        let start = end.saturating_sub(length).max(1);
        search.read(&app, address, start..end).await?;
        (end, length) = (start, length.saturating_mul(2));
        if Instant::now() >= deadline {
            break;
        }
    }
    let before = (end > 1 && !search.wanted.is_empty()).then_some(end);
    Ok(Json(Origins { bodies: search.bodies(&app).await?.iter().map(encode).collect(), before }))
}

#[derive(Default)]
struct Search {
    wanted: HashSet<EntryId>,
    /// The makers found, by snapshot.
    transfers: BTreeMap<u64, BTreeSet<TransferId>>,
    deposits: BTreeSet<DepositId>,
}

impl Search {
    /// Passes over history that is gone.
    async fn read(&mut self, app: &App, address: Address, snapshots: Range<u64>) -> Result<()> {
        let at = Horizon { saved: snapshots.end - 1, settled: false };
        let (party, mut from) = (Party::Address(address), Cursor::start_of(snapshots.start));
        while from.snapshot < snapshots.end && !self.wanted.is_empty() {
            match app.read_history(move |db| db.turn_of_payments(party, from, MAX_LIMIT, at)).await
            {
                Ok(page) => {
                    page.movements.iter().for_each(|it| self.note(it));
                    from = page.next;
                }
                Err(problem) => {
                    let kept = problem.0.history_from.filter(|first| *first > from.snapshot);
                    from = Cursor::start_of(kept.ok_or(problem)?);
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, Movement { cursor, id, kind, .. }: &Movement) {
        match kind {
            MovementKind::Deposit { entry, .. } if self.wanted.remove(entry) => {
                self.deposits.insert(*id);
            }
            MovementKind::Received { entry, .. } | MovementKind::Returned { entry, .. }
                if self.wanted.remove(entry) =>
            {
                self.transfers.entry(cursor.snapshot).or_default().insert(*id);
            }
            _ => {}
        }
    }

    /// Leaves out deposits while the main ledger is away, so that a payer goes on to its other entries.
    async fn bodies(self, app: &App) -> Result<Vec<Body>> {
        let mut bodies = Vec::new();
        for (snapshot, ids) in self.transfers {
            let makers = app.read_history(move |db| {
                let all = db.applied_round(snapshot)?.transfers.into_iter();
                Ok(Vec::from_iter(
                    all.map(|it| it.transfer.body).filter(|it| ids.contains(&it.id())),
                ))
            });
            bodies.extend(makers.await?);
        }
        let deadline = Instant::now() + LEDGER_PATIENCE;
        for id in self.deposits {
            let asking = in_turn(app, app.backend.ledger.included(id));
            let Ok(Ok(deposit)) = timeout_at(deadline, asking).await else { break };
            bodies.extend(deposit.map(|it| it.body));
        }
        Ok(bodies)
    }
}
