//! Who may do what, and how often.

use std::{collections::HashMap, num::NonZeroU32, sync::Arc};

use anyhow::ensure;
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::CONNECTION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use headwater_api::ErrorCode;

use crate::connection::FREE_BUFFER_BYTES;
use crate::problem::{Problem, Result};
use crate::{Connection, Scope, Share, Token, TokenConfig, TokenId, bearer};

#[derive(Clone)]
pub struct Access(Arc<HashMap<TokenId, Arc<Grant>>>);

/// What one token allows. A handler gets it as `Extension<Arc<Grant>>`.
pub struct Grant {
    token: TokenId,
    scope: Scope,
    requests: DefaultDirectRateLimiter,
    transfers: DefaultDirectRateLimiter,
}

impl Access {
    pub fn load(tokens: &[TokenConfig]) -> anyhow::Result<Self> {
        ensure!(!tokens.is_empty(), "api.tokens is empty: list at least one file and scope");
        let mut grants = HashMap::new();
        for config in tokens {
            let token = Token::read(&config.file)?.id();
            let grant = Grant {
                token,
                scope: config.scope,
                requests: RateLimiter::direct(Quota::per_second(config.requests_per_s)),
                transfers: RateLimiter::direct(Quota::per_second(config.transfers_per_s)),
            };
            ensure!(
                grants.insert(token, Arc::new(grant)).is_none(),
                "api.tokens: {} repeats another token; give each its own",
                config.file.display()
            );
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
    pub fn token(&self) -> TokenId {
        self.token
    }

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
    let grant = access.0.get(&TokenId::of(offered)).ok_or_else(|| {
        unauthorized("this server does not know that token: use one from its api.tokens")
    })?;
    let connection = Connection::of(request.extensions()).clone();
    if !connection.admit(grant.token) {
        let full = Problem::over_share("api.limits.connections");
        return Ok(([(CONNECTION, "close")], full).into_response());
    }
    grant.require(scope)?;
    grant.requests.check().map_err(|_| Problem::rate_limited("requests_per_s"))?;
    request.extensions_mut().insert(grant.clone());
    charge_until_read(next.run(request).await, &connection).await
}

/// Bounds the memory that clients who never read can hold.
async fn charge_until_read(response: Response, connection: &Connection) -> Result<Response> {
    struct Charged {
        bytes: Bytes,
        _share: Share,
    }
    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    let length = response.body().size_hint().lower() as usize;
    if length <= FREE_BUFFER_BYTES {
        return Ok(response);
    }
    let share = connection.take_buffer(length);
    let _share = share.ok_or_else(|| Problem::over_share("room for unread replies"))?;
    let (head, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await;
    let bytes = bytes.map_err(|why| Problem::new(ErrorCode::Other, why.to_string()))?;
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Charged { bytes, _share }))))
}
