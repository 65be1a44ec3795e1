//! The wallet's HTTP API. `docs/wallet-openapi.yaml` describes it.

mod orders;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::{Router, extract::State};
use headwater_client::api::ErrorCode;
use headwater_format::Address;
use headwater_http::Scope;
use headwater_http::access::Access;
use headwater_http::problem::{self, Problem, Result};

use crate::core::{Handle, Wallet};

pub struct Desk {
    pub core: Handle,
    /// In the engine's order.
    pub accounts: BTreeMap<String, Address>,
    /// What was wrong with the journal at the start.
    pub damage: Vec<String>,
}

type Shared = State<Arc<Desk>>;
type Routes = Router<Arc<Desk>>;

pub fn router(access: &Access, desk: Desk) -> Router {
    let all = status::open_routes()
        .merge(access.guard(Scope::Read, status::routes().merge(orders::reads())))
        .merge(access.guard(Scope::Pay, orders::routes()));
    problem::with_fallbacks(all).with_state(Arc::new(desk))
}

impl Desk {
    /// With one account, it needs no name.
    fn account(&self, name: Option<&str>) -> Result<Address> {
        let address = match name {
            Some(name) => self.accounts.get(name),
            None => self.accounts.values().next().filter(|_| self.accounts.len() == 1),
        };
        address
            .copied()
            .ok_or_else(|| bad(format!("`account` must be one of {:?}", self.accounts.keys())))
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
