//! A customer's token is taken away by cancelling an id that is named after it. So every wallet
//! learns of it from the book, whatever its journal has missed.

use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use headwater_book::{Action, Refusal, Reply};
use headwater_client::api::ErrorCode;
use headwater_http::access::Grant;
use headwater_http::problem::{Problem, Result};
use tokio::time::Instant;

use super::{Caller, ServiceState, Shared};
use crate::explain_refusal;
use crate::sub_accounts::SubAccount;

const PATIENCE: Duration = Duration::from_secs(10);

pub async fn refuse_revoked(
    State(service): Shared,
    Extension(grant): Caller,
    request: Request,
) -> Result<Request> {
    let sub = service.sub_accounts.of_token(grant.token()).unwrap_or_default();
    let why = match service.ask_book(&grant, sub, Action::Look).await? {
        None | Some(Err(Refusal::NotFound)) => return Ok(request),
        Some(Ok(_)) => "this token has been taken away",
        Some(Err(Refusal::HistoryGone { .. })) => {
            "this token may have been taken away in history that is gone: ask for a new one"
        }
        // The details are the firm's, and not its customers'.
        Some(Err(_)) => {
            let message = "this wallet cannot check the token now: try its partner, or again later";
            return Err(Problem::new(ErrorCode::NotReady, message));
        }
    };
    Err(Problem::new(ErrorCode::Unauthorized, why))
}

impl ServiceState {
    /// Succeeds once the book shows that the token is taken away, or if there is none.
    pub(super) async fn revoke(&self, grant: &Grant, sub: SubAccount) -> Result<()> {
        match self.ask_book(grant, sub, Action::Cancel).await? {
            Some(Err(refusal)) => Err(explain_refusal("", &refusal).into()),
            Some(Ok(report)) if !report.state.is_final() => Err(Problem::new(
                ErrorCode::NotReady,
                "this wallet refuses the old token, and the head has yet to record that for any \
                 other: send the request again",
            )),
            _ => Ok(()),
        }
    }

    async fn ask_book(
        &self,
        grant: &Grant,
        sub: SubAccount,
        action: Action,
    ) -> Result<Option<Reply>> {
        let Some(request) = sub.revocation(action) else { return Ok(None) };
        Ok(self.settle(grant, &[request], Instant::now() + PATIENCE).await?.pop())
    }
}
