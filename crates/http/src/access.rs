//! Who may do what, and how often.

use std::collections::{BTreeSet, HashMap};
use std::{num::NonZeroU32, sync::Arc};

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
use headwater_format::Address;
use tokio::sync::watch;

use crate::connection::FREE_BUFFER_BYTES;
use crate::problem::{Problem, Result};
use crate::websocket::Allowance;
use crate::{Connection, Scope, Share, Token, TokenConfig, TokenId, bearer};

type Grants = HashMap<TokenId, Arc<Grant>>;

#[derive(Clone)]
pub struct Access(watch::Sender<Grants>, Option<Issued>);

/// Finds a token that the server has issued itself, and that is in no file.
type Issued = Arc<dyn Fn(TokenId) -> Option<Arc<Grant>> + Send + Sync>;

/// What one token allows. A handler gets it as `Extension<Arc<Grant>>`.
pub struct Grant {
    token: TokenId,
    config: TokenConfig,
    accounts: Option<BTreeSet<Address>>,
    requests: DefaultDirectRateLimiter,
    transfers: DefaultDirectRateLimiter,
    idle_frames: Allowance,
}

#[derive(Clone)]
struct Gate {
    access: Access,
    scope: Scope,
    admits_limited: bool,
}

impl Access {
    pub fn load(tokens: &[TokenConfig]) -> anyhow::Result<Self> {
        Ok(Self(watch::Sender::new(load_grants(tokens)?), None))
    }

    /// Also admits the tokens that `find` knows.
    pub fn with_issued(
        &self,
        find: impl Fn(TokenId) -> Option<Arc<Grant>> + Send + Sync + 'static,
    ) -> Self {
        Self(self.0.clone(), Some(Arc::new(find)))
    }

    fn issued(&self, token: TokenId) -> Option<Arc<Grant>> {
        self.1.as_ref()?(token)
    }

    pub(crate) fn replace(&self, tokens: &[TokenConfig]) -> anyhow::Result<()> {
        let mut grants = load_grants(tokens)?;
        // Open WebSockets keep their grant, so a new one would be a second allowance.
        for (token, grant) in &mut grants {
            if let Some(same) = self.0.borrow().get(token).filter(|it| it.config == grant.config) {
                *grant = same.clone();
            }
        }
        self.0.send_replace(grants);
        Ok(())
    }

    /// What a token of the file allows now.
    pub fn in_file(&self, token: TokenId) -> Option<Arc<Grant>> {
        self.0.borrow().get(&token).cloned()
    }

    pub fn tokens_in_file(&self) -> Vec<TokenId> {
        self.0.borrow().keys().copied().collect()
    }

    /// It changes at each reload.
    pub fn reloads(&self) -> watch::Receiver<impl Sized + use<>> {
        self.0.subscribe()
    }

    /// Completes once a reload has removed the grant's token, or changed what it allows.
    pub async fn revoked(&self, grant: &Arc<Grant>) {
        let _ = self.0.subscribe().wait_for(|all| !is_current(grant, all)).await;
    }

    /// Puts `routes` behind a token with at least `scope` that is not limited to some accounts.
    pub fn guard<S: Clone + Send + Sync + 'static>(
        &self,
        scope: Scope,
        routes: Router<S>,
    ) -> Router<S> {
        let gate = Gate { access: self.clone(), scope, admits_limited: false };
        routes.route_layer(from_fn_with_state(gate, admit))
    }

    /// Also admits limited tokens. The routes must hold them to [`Grant::accounts`].
    pub fn guard_by_account<S: Clone + Send + Sync + 'static>(
        &self,
        scope: Scope,
        routes: Router<S>,
    ) -> Router<S> {
        let gate = Gate { access: self.clone(), scope, admits_limited: true };
        routes.route_layer(from_fn_with_state(gate, admit))
    }
}

/// A request's token, as it was when the headers came.
#[derive(Clone)]
pub(crate) struct Admitted {
    access: Access,
    grant: Arc<Grant>,
}

impl Admitted {
    pub fn require_unchanged(&self) -> Result<()> {
        let Self { access, grant } = self;
        if is_current(grant, &access.0.borrow()) || access.issued(grant.token).is_some() {
            return Ok(());
        }
        Err(Problem::new(ErrorCode::Busy, "this token has changed meanwhile: ask again"))
    }
}

fn is_current(grant: &Arc<Grant>, all: &Grants) -> bool {
    all.get(&grant.token).is_some_and(|current| Arc::ptr_eq(current, grant))
}

fn load_grants(tokens: &[TokenConfig]) -> anyhow::Result<Grants> {
    ensure!(!tokens.is_empty(), "api.tokens is empty: list at least one file and scope");
    let mut grants = HashMap::new();
    for config in tokens {
        let (token, file) = (Token::read(&config.file)?.id(), config.file.display());
        ensure!(
            config.accounts.is_none() || config.scope < Scope::Admin,
            "api.tokens: {file} has `accounts`, so its scope must be read or pay"
        );
        check_id_prefix(config, tokens)?;
        ensure!(
            grants.insert(token, Arc::new(Grant::new(token, config.clone()))).is_none(),
            "api.tokens: {file} repeats another token; give each its own"
        );
    }
    Ok(grants)
}

/// Keeps one customer from taking another's ids.
fn check_id_prefix(config: &TokenConfig, tokens: &[TokenConfig]) -> anyhow::Result<()> {
    let (Some(prefix), file) = (&config.id_prefix, config.file.display()) else { return Ok(()) };
    ensure!(
        config.accounts.is_some(),
        "api.tokens: {file} has `id_prefix`, so it needs `accounts`"
    );
    for other in tokens.iter().filter(|other| other.accounts != config.accounts) {
        ensure!(
            !other.id_prefix.as_ref().is_some_and(|it| it.starts_with(prefix)),
            "api.tokens: {file} could take the ids of {}: give them an `id_prefix` each, neither \
             of which starts with the other",
            other.file.display()
        );
    }
    Ok(())
}

impl Grant {
    pub fn new(token: TokenId, config: TokenConfig) -> Self {
        Self {
            token,
            accounts: config.accounts.as_ref().map(|all| all.iter().map(|it| it.plain()).collect()),
            requests: RateLimiter::direct(Quota::per_second(config.requests_per_s)),
            transfers: RateLimiter::direct(Quota::per_second(config.transfers_per_s)),
            idle_frames: Allowance::per_second(config.requests_per_s),
            config,
        }
    }

    pub fn token(&self) -> TokenId {
        self.token
    }

    pub fn require(&self, scope: Scope) -> Result<()> {
        let own = self.config.scope;
        if own >= scope {
            return Ok(());
        }
        let message = format!("this needs a token with the {scope:?} scope; yours has {own:?}");
        Err(Problem::new(ErrorCode::Forbidden, message.to_lowercase()))
    }

    /// None if it is not limited.
    pub fn accounts(&self) -> Option<&BTreeSet<Address>> {
        self.accounts.as_ref()
    }

    /// Whether it has neither `accounts` nor a lower rate than the default.
    pub fn has_no_limits(&self) -> bool {
        let (own, usual) = (&self.config, TokenConfig::new("", self.config.scope));
        self.accounts.is_none()
            && own.requests_per_s >= usual.requests_per_s
            && own.transfers_per_s >= usual.transfers_per_s
    }

    /// A token that has an account has its sub-accounts too.
    pub fn covers(&self, address: &Address) -> bool {
        self.accounts().is_none_or(|own| own.contains(address) || own.contains(&address.account()))
    }

    pub fn require_account(&self, address: &Address) -> Result<()> {
        if self.covers(address) { Ok(()) } else { Err(Problem::beyond_accounts()) }
    }

    /// Whether it may be the first to use this payment id.
    pub fn may_create(&self, id: &str) -> bool {
        let has_prefix = self.config.id_prefix.as_ref().is_some_and(|it| id.starts_with(it));
        // The wallet's own ids take tokens away.
        self.accounts.is_none() || (has_prefix && !id.starts_with("headwater."))
    }

    /// For its WebSockets' frames that bring no transfer.
    pub fn idle_frames(&self) -> Allowance {
        self.idle_frames.clone()
    }

    /// Takes all of them from the token's allowance, or none.
    pub fn allow_all_transfers(&self, count: usize) -> bool {
        let all = u32::try_from(count).map(NonZeroU32::new);
        all.is_ok_and(|all| all.is_none_or(|it| matches!(self.transfers.check_n(it), Ok(Ok(())))))
    }

    /// Takes from the token's allowance, and returns how many of `count` transfers may go on.
    pub fn allow_transfers(&self, count: usize) -> usize {
        if self.allow_all_transfers(count) {
            return count;
        }
        (0..count).take_while(|_| self.transfers.check().is_ok()).count()
    }
}

async fn admit(
    State(Gate { access, scope, admits_limited }): State<Gate>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let unauthorized = |message| Problem::new(ErrorCode::Unauthorized, message);
    let offered = bearer(request.headers()).ok_or_else(|| {
        unauthorized("send a token from this server's api.tokens, as `Authorization: Bearer TOKEN`")
    })?;
    let grant = access.0.borrow().get(&TokenId::of(offered)).cloned();
    let grant = grant.or_else(|| access.issued(TokenId::of(offered))).ok_or_else(|| {
        unauthorized("this server does not know that token: use one from its api.tokens")
    })?;
    let connection = Connection::of(request.extensions()).clone();
    if !connection.admit(grant.token) {
        let full = Problem::over_share("api.limits.connections");
        return Ok(([(CONNECTION, "close")], full).into_response());
    }
    grant.require(scope)?;
    if grant.accounts().is_some() && !admits_limited {
        return Err(Problem::beyond_accounts());
    }
    grant.requests.check().map_err(|_| Problem::rate_limited("requests_per_s"))?;
    request.extensions_mut().insert(grant.clone());
    let admitted = Admitted { access, grant };
    request.extensions_mut().insert(admitted.clone());
    let is_read = request.method().is_safe();
    let response = next.run(request).await;
    // A long poll must not show what happened after its token was taken away.
    if is_read {
        admitted.require_unchanged()?;
    }
    charge_until_read(response, &connection, is_read).await
}

/// Bounds the memory that clients who never read can hold.
async fn charge_until_read(
    response: Response,
    connection: &Connection,
    is_read: bool,
) -> Result<Response> {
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
    let Some(_share) = share else {
        let mut problem = Problem::over_share("room for unread replies");
        // Clients take `busy` for proof that nothing was done.
        problem.0.code = if is_read { ErrorCode::Busy } else { ErrorCode::ReplyLost };
        return Err(problem);
    };
    let (head, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await;
    let bytes = bytes.map_err(|why| Problem::new(ErrorCode::Other, why.to_string()))?;
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Charged { bytes, _share }))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reload_gives_an_unchanged_token_no_second_allowance() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("token");
        let token = Token::create(&file).unwrap().id();
        let tokens = [TokenConfig::new(file, Scope::Pay)];
        let access = Access::load(&tokens).unwrap();
        let grant = || access.0.borrow()[&token].clone();
        let of_an_open_socket = grant();
        access.replace(&tokens).unwrap();
        assert!(std::ptr::eq(&of_an_open_socket.transfers, &grant().transfers));

        access.replace(&[TokenConfig { scope: Scope::Read, ..tokens[0].clone() }]).unwrap();
        assert!(grant().require(Scope::Pay).is_err());
    }
}
