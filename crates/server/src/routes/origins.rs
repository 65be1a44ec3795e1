//! The bodies that made an address's entries. History has no index of makers, so this reads the
//! address's feed backwards, in stretches that double.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::{ops::Range, time::Duration};

use axum::{Json, extract::State, routing::get};
use headwater_api::{MAX_LIMIT, MAX_NAMED_ORIGINS, Origins, OriginsQuery};
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Address, DepositId, EntryId, TransferId, encode};
use headwater_store::{Cursor, Database, Horizon, Movement, MovementKind, Party};
use tokio::time::{Instant, timeout_at};

use super::funding::in_turn;
use super::payments::bytes_of;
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
    Ok(Json(Origins { bodies: search.bodies(&app).await?, before }))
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
            let read = move |db: &Database| db.turn_of_payments(party, from, MAX_LIMIT, at);
            match app.read_page(read, bytes_of).await {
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
    async fn bodies(self, app: &App) -> Result<Vec<Vec<u8>>> {
        let count = self.deposits.len() + self.transfers.values().map(BTreeSet::len).sum::<usize>();
        let mut room = app.budgets.of_caller().room(count * MAX_TRANSFER_BYTES).await;
        let mut bodies = Vec::new();
        for (snapshot, ids) in self.transfers {
            let makers = app.read_history(move |db| {
                let all = db.applied_round(snapshot)?.transfers.into_iter();
                let makers = all.map(|it| it.transfer.body).filter(|it| ids.contains(&it.id()));
                Ok(Vec::from_iter(makers.map(|it| encode(&it))))
            });
            bodies.extend(makers.await?);
        }
        room.keep(
            bodies.iter().map(Vec::len).sum::<usize>() + self.deposits.len() * MAX_TRANSFER_BYTES,
        );
        let deadline = Instant::now() + LEDGER_PATIENCE;
        for id in self.deposits {
            let asking = in_turn(app, app.backend.ledger.included(id));
            let Ok(Ok(deposit)) = timeout_at(deadline, asking).await else { break };
            bodies.extend(deposit.map(|it| encode(&it.body)));
        }
        Ok(bodies)
    }
}
