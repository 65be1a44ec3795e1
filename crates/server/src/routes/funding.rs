//! Following a deposit or a withdrawal, across the main ledger and the head.

use std::time::Duration;

use axum::{Json, extract::State, routing::get};
use headwater_api::{DepositProgress, DepositStage, ErrorCode, WithdrawalProgress};
use headwater_format::{DepositId, EntryId, Header, LifeId};
use headwater_ledger_net::{DepositState, LedgerError};
use tokio::time::timeout;

use crate::app::{App, Routes, Shared};
use crate::extract::Path;
use crate::problem::{Problem, Result};

const TURN_TIMEOUT: Duration = Duration::from_secs(5);

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/deposits/{id}", get(deposit))
        .route("/v1/withdrawals/{number}", get(withdrawal))
}

async fn deposit(State(app): Shared, Path(id): Path<DepositId>) -> Result<Json<DepositProgress>> {
    let found = in_turn(&app, app.backend.ledger.deposit(id)).await?;
    let Some(found) = found.filter(|found| found.state != DepositState::Dropped) else {
        let stage = DepositStage::NotOnLedger;
        return Ok(Json(DepositProgress { id, stage, is_final: false, deadline: None }));
    };
    let (manifest, life) = (app.backend.manifest(), found.deposit.head);
    if manifest.editions().all(|it| it.life() != life) {
        let message =
            format!("that deposit is for head {}: ask a member of it", found.deposit.head);
        return Err(Problem::new(ErrorCode::NotFound, message));
    }
    let (stage, is_final) = match found.state {
        DepositState::Absorbed { number }
            if found.is_final && number < credited(&app, life).await? =>
        {
            (DepositStage::Credited, true)
        }
        // Its group may have gone on without it, and a caller would ask here for ever.
        DepositState::Absorbed { .. }
            if found.is_final && super::status::node_status(&app).await?.is_out_of_touch() =>
        {
            let why = "this node is out of touch with its group, which may have credited that \
                       deposit: ask another node";
            return Err(Problem::new(ErrorCode::NotReady, why));
        }
        DepositState::Absorbed { .. } => (DepositStage::Absorbed, false),
        DepositState::Open | DepositState::Dropped => (DepositStage::Locked, false),
        DepositState::Recovered | DepositState::Refunded { .. } => {
            (DepositStage::Refunded, found.is_final)
        }
    };
    Ok(Json(DepositProgress { id, stage, is_final, deadline: Some(found.deposit.deadline) }))
}

async fn withdrawal(
    State(app): Shared,
    Path(number): Path<u64>,
) -> Result<Json<WithdrawalProgress>> {
    let (ledger, entry) = (&app.backend.ledger, EntryId::of_withdrawal(app.head, number));
    let progress = |paid, is_final| Ok(Json(WithdrawalProgress { number, entry, paid, is_final }));
    let best = app.best_certificate().await?;
    if best.as_ref().is_some_and(|best| number < best.header.withdrawals.first_unpaid) {
        return progress(true, true);
    }
    // The best may be of another chain, which gave this number to another withdrawal.
    let saved = app.find_certificate(app.saved()).await.ok().flatten();
    let own = saved.filter(|it| it.listed_withdrawal(number).is_some()).or(best);
    let life = app.backend.manifest().life();
    // A stalled or closed head takes in no more events, so the ledger has to say.
    if let Some(is_final) =
        in_turn(&app, ledger.withdrawal_is_final(life, number, own.as_ref())).await?
    {
        return progress(true, is_final);
    }
    // Only a denial needs the peers.
    if number < saved_header(&app).await?.withdrawals.count
        || number < app.latest_certificate().await?.header.withdrawals.count
    {
        return progress(false, false);
    }
    let message =
        format!("no saved snapshot has withdrawal {number}: take it from the payments feed");
    Err(Problem::new(ErrorCode::NotSaved, message))
}

/// A deposit to that life with a lower number is credited. A later life also counts those that were refunded.
async fn credited(app: &App, life: LifeId) -> Result<u64> {
    let saved = saved_header(app).await?;
    if app.backend.manifest().at(saved.edition()).life() == life {
        return Ok(saved.deposits.count);
    }
    let lives = in_turn(app, app.backend.ledger.head(life)).await?.and_then(|it| it.lives);
    let ended = lives.as_ref().and_then(|it| it.ending_of(life));
    Ok(ended.map_or(0, |it| it.last.deposits.count.min(saved.deposits.count)))
}

/// The last that this member knows to be saved. It asks its peers only if it lacks that certificate.
async fn saved_header(app: &App) -> Result<Header> {
    Ok(match app.find_certificate(app.saved()).await? {
        Some(certificate) => certificate.header,
        None => app.latest_certificate().await?.header,
    })
}

/// Makes a call to the ledger once the caller's turn has come.
pub(super) async fn in_turn<T>(
    app: &App,
    call: impl Future<Output = std::result::Result<T, LedgerError>>,
) -> Result<T> {
    let turn = timeout(TURN_TIMEOUT, app.budgets.of_caller().ledger_call()).await;
    let waiting = "earlier questions still wait for the main ledger: try again shortly";
    let _turn = turn.map_err(|_| Problem::new(ErrorCode::Busy, waiting))?;
    call.await.map_err(|error| Problem::new(ErrorCode::LedgerUnreachable, error.to_string()))
}
