//! Who may do what, and how often.

use std::{num::NonZeroU32, sync::Arc};

use anyhow::ensure;
use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use headwater_api::ErrorCode;

use crate::problem::{Problem, Result};
use crate::{Scope, Token, TokenConfig, bearer};

#[derive(Clone)]
pub struct Access(Arc<[Arc<Grant>]>);

/// What one token allows. A handler gets it as `Extension<Arc<Grant>>`.
pub struct Grant {
    token: Token,
    scope: Scope,
    requests: DefaultDirectRateLimiter,
    transfers: DefaultDirectRateLimiter,
}

impl Access {
    pub fn load(tokens: &[TokenConfig]) -> anyhow::Result<Self> {
        ensure!(!tokens.is_empty(), "api.tokens is empty: list at least one file and scope");
        let mut grants: Vec<Arc<Grant>> = Vec::new();
        for config in tokens {
            let token = Token::read(&config.file)?;
            ensure!(
                !grants.iter().any(|grant| grant.token.matches(token.secret())),
                "api.tokens: {} repeats another token; give each its own",
                config.file.display()
            );
            grants.push(Arc::new(Grant {
                token,
                scope: config.scope,
                requests: RateLimiter::direct(Quota::per_second(config.requests_per_s)),
                transfers: RateLimiter::direct(Quota::per_second(config.transfers_per_s)),
            }));
        }
        Ok(Self(grants.into()))
    }

    /// Puts `routes` behind a token with at least `scope`.
    pub fn guard<S: Clone + Send + Sync + 'static>(
        &self,
        scope: Scope,
        routes: Router<S>,
    ) -> Router<S> {
        routes.route_layer(from_fn_with_state((self.clone(), scope), admit))
    }
}

impl Grant {
    pub fn require(&self, scope: Scope) -> Result<()> {
        if self.scope >= scope {
            return Ok(());
        }
        let message =
            format!("this needs a token with the {scope:?} scope; yours has {:?}", self.scope);
        Err(Problem::new(ErrorCode::Forbidden, message.to_lowercase()))
    }

    /// Takes from the token's allowance, and returns how many of `count` transfers may go on.
    pub fn allow_transfers(&self, count: usize) -> usize {
        let all = u32::try_from(count).ok().and_then(NonZeroU32::new);
        if all.is_some_and(|all| matches!(self.transfers.check_n(all), Ok(Ok(())))) {
            return count;
        }
        (0..count).take_while(|_| self.transfers.check().is_ok()).count()
    }
}

async fn admit(
    State((access, scope)): State<(Access, Scope)>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let unauthorized = |message| Problem::new(ErrorCode::Unauthorized, message);
    let offered = bearer(request.headers()).ok_or_else(|| {
        unauthorized("send a token from this server's api.tokens, as `Authorization: Bearer TOKEN`")
    })?;
    let grant = access.0.iter().find(|grant| grant.token.matches(offered)).ok_or_else(|| {
        unauthorized("this server does not know that token: use one from its api.tokens")
    })?;
    grant.require(scope)?;
    grant.requests.check().map_err(|_| Problem::rate_limited("requests_per_s"))?;
    request.extensions_mut().insert(grant.clone());
    Ok(next.run(request).await)
}
