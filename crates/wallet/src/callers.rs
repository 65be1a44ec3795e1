//! Which tokens stand behind each pending order, and how two partners name them to each other.

use std::sync::Arc;

use axum::http::HeaderMap;
use headwater_book::{Caller, Order, Sender, SeriesId, Task};
use headwater_format::{Address, Hash, hash_of};
use headwater_http::access::{Access, Grant};
use headwater_http::{Scope, TokenId};
use tokio::sync::watch;

use crate::core::Handle;

/// A single order's `ordered_with`.
pub const HEADER: &str = "headwater-ordered-with";
pub const PATH: &str = "/v1/order-tokens";
/// The most orders in one request to [`PATH`].
pub const MAX_ASKED: usize = 500;
/// The most tokens that a hand-over names for one order.
const MAX_NAMED: usize = 2;

/// The token of the file that has this hash or [`alias`].
fn in_file(access: &Access, caller: Caller) -> Option<Arc<Grant>> {
    access.in_file(TokenId::from_bytes(caller)).or_else(|| {
        let mut tokens = access.tokens_in_file().into_iter();
        access.in_file(tokens.find(|token| alias(token.to_bytes()).0 == caller)?)
    })
}

pub fn may_pay(access: &Access, caller: Caller, from: &Address) -> bool {
    let grant = in_file(access, caller);
    grant.is_some_and(|it| it.require(Scope::Pay).is_ok() && it.covers(from))
}

pub fn in_header(headers: &HeaderMap) -> Vec<Hash> {
    let text = headers.get(HEADER).and_then(|it| it.to_str().ok()).unwrap_or_default();
    text.split(',').filter_map(|hash| hash.parse().ok()).collect()
}

/// The partner's token stands in for a customer's, and for one that only the partner lists. So nobody
/// makes an order outlast its own token by posing as the partner.
pub fn of_request(
    access: &Access,
    grant: &Grant,
    named: &[Hash],
    customer: Option<SeriesId>,
) -> Vec<Sender> {
    let own = grant.token().to_bytes();
    let sender = |token| match access.in_file(TokenId::from_bytes(token)) {
        Some(_) if grant.has_no_limits() => Sender::listed(token),
        _ => Sender { token, judged_by: Some(own) },
    };
    let named = named.iter().take(MAX_NAMED).map(|hash| hash.0).chain(customer.map(of_customer));
    let senders = Vec::from_iter(named.map(sender));
    if senders.is_empty() { vec![Sender::listed(own)] } else { senders }
}

fn of_customer(token: SeriesId) -> Caller {
    hash_of("customer's token", &token).0
}

/// The tokens for whose sake this wallet would pay the order.
pub fn to_hand_over(access: &Access, task: &Task) -> Vec<Hash> {
    let newest_first = task.senders.iter().rev().filter(|it| is_good(access, task, it));
    newest_first.take(MAX_NAMED).map(|it| Hash(own_hash(access, it))).collect()
}

fn own_hash(access: &Access, sender: &Sender) -> Caller {
    let grant = in_file(access, sender.token).filter(|_| sender.is_listed());
    grant.map_or(sender.token, |it| it.token().to_bytes())
}

fn is_good(access: &Access, task: &Task, sender: &Sender) -> bool {
    let order = task.order.as_ref();
    order.is_some_and(|it| sender.judged_by.is_none_or(|token| may_pay(access, token, &it.from)))
}

/// The aliases of the order's tokens that this wallet itself finds good.
pub fn vouched_for(access: &Access, task: &Task) -> Vec<Hash> {
    let listed = task.senders.iter().filter(|it| it.is_listed() && is_good(access, task, it));
    let is_sure = task.senders.is_empty() || task.senders.iter().any(|it| it.judged_by.is_none());
    let customer = task.token.filter(|_| is_sure).map(of_customer);
    listed.map(|it| own_hash(access, it)).chain(customer).map(alias).collect()
}

/// Whether this wallet leaves the token of that alias to its partner. It does so for none that its own
/// file has, or has had while the order was pending.
pub fn is_only_partners(access: &Access, task: &Task, named: &Hash) -> bool {
    in_file(access, named.0).is_none() && listed_sender(task, named).is_none()
}

fn listed_sender(task: &Task, named: &Hash) -> Option<Sender> {
    task.senders.iter().copied().find(|it| it.is_listed() && alias(it.token) == *named)
}

/// What to store of a token that the partner has [`vouched_for`]. One that this wallet's file lacks
/// counts for nothing until it is listed there too.
pub fn of_partners_word(access: &Access, task: &Task, named: &Hash) -> Sender {
    let new = || Sender::listed(own_hash(access, &Sender::listed(named.0)));
    match task.token.map(of_customer).filter(|token| alias(*token) == *named) {
        Some(token) => Sender { token, judged_by: None },
        None => listed_sender(task, named).unwrap_or_else(new),
    }
}

/// With the token's own hash, whoever asks could hand orders over in its name.
pub fn alias(token: Caller) -> Hash {
    hash_of("token's alias", &token)
}

/// The partner may have another order under the same id.
pub fn digest(order: Option<&Order>) -> Hash {
    hash_of("pending order", &order)
}

/// Ends when the core does.
pub async fn follow_reloads(mut reloads: watch::Receiver<impl Sized>, core: &Handle) -> Option<()> {
    loop {
        reloads.changed().await.ok()?;
        core.inspect(|wallet| wallet.check_callers()).await?;
    }
}
