//! The wallet's HTTP API. `docs/wallet-openapi.yaml` describes it.

mod lists;
mod metrics;
mod orders;
mod status;

use std::sync::Arc;

use axum::{Router, extract::State};
use headwater_client::api::ErrorCode;
use headwater_format::Address;
use headwater_http::Scope;
use headwater_http::access::Access;
use headwater_http::problem::{self, Problem, Result};

use crate::core::Wallet;
use crate::desk::Desk;

type Shared = State<Arc<Desk>>;
type Routes = Router<Arc<Desk>>;

pub fn router(access: &Access, desk: Arc<Desk>) -> Router {
    let reads =
        status::routes().merge(orders::reads()).merge(lists::routes()).merge(metrics::routes());
    let all = status::open_routes()
        .merge(access.guard(Scope::Read, reads))
        .merge(access.guard(Scope::Pay, orders::routes()));
    problem::with_fallbacks(all).with_state(desk)
}

impl Desk {
    /// With one account, it needs no name.
    fn account(&self, name: Option<&str>) -> Result<(&str, Address)> {
        let account = match name {
            Some(name) => self.accounts.get_key_value(name),
            None => self.accounts.first_key_value().filter(|_| self.accounts.len() == 1),
        };
        let unknown = || bad(format!("`account` must be one of {:?}", self.accounts.keys()));
        account.map(|(name, address)| (name.as_str(), *address)).ok_or_else(unknown)
    }

    async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Result<T> {
        self.core.inspect(look).await.ok_or_else(stopping)
    }
}

fn bad(message: impl Into<String>) -> Problem {
    Problem::new(ErrorCode::BadRequest, message)
}

fn stopping() -> Problem {
    let message = "the wallet is stopping, and may have taken this: send it again later";
    Problem::new(ErrorCode::Stopping, message)
}
