//! An account's one feed of new money, for both the route and the webhook. It is made from proven
//! rounds alone, and the wallet stores none of it.

mod item;
mod places;

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::Error;
use headwater_client::api::PaymentsQuery;
use headwater_format::Address;
use headwater_store::{Cursor, Movement, MovementKind};
use headwater_wallet_engine::{Depth, Memo, Move, Signer};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::Node;
use crate::cursors::of_other_head;
use crate::questions::api_error;
use crate::state::ServiceState;
pub use item::Incoming;
pub use places::Places;

/// A member that hides a payment from a waiting reader delays it by this much.
const LONGEST_HINT: Duration = Duration::from_secs(2);
const SHORTEST_HINT: Duration = Duration::from_millis(10);
/// A member can pretend that the head has stood still, so the others are asked this often too.
const SECOND_OPINION_INTERVAL: Duration = Duration::from_secs(5);
const SECOND_OPINION_PATIENCE: Duration = Duration::from_secs(3);
const FORMERS_PATIENCE: Duration = Duration::from_secs(10);

/// Each takes a connection to a member, and callers may have all the other files.
static READS: Semaphore = Semaphore::const_new(32);
static HINTS: Semaphore = Semaphore::const_new(64);
/// For a reader that gets no hint.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What the service keeps for an account's feed.
pub struct Account {
    pub address: Address,
    pub formers: Vec<Address>,
    /// The partner's address for this account, if this wallet does not list it. The sweep to it may be
    /// in history that is gone.
    pub at_partner: OnceLock<Address>,
    since: u64,
    former_since: u64,
    /// Through this snapshot, the engine knows of every sweep from `address`.
    checked_through: AtomicU64,
    /// When a member that is not in use was last asked, and how many have been.
    second_opinions: Mutex<(Instant, usize)>,
}

impl Account {
    pub fn new(&Signer { address, ref formers, since, former_since, .. }: &Signer) -> Self {
        let (formers, second_opinions) =
            (formers.clone().unwrap_or_default(), (Instant::now(), 0).into());
        let (at_partner, checked_through) = Default::default();
        Self { address, formers, at_partner, since, former_since, checked_through, second_opinions }
    }
}

pub struct Feed<'a> {
    service: &'a ServiceState,
    name: &'a str,
    /// The engine's number for the account.
    index: usize,
    account: &'a Account,
    /// Each address with its last snapshot. After a former one's first sweep, a thief could pay in
    /// there, have that credited, and take it back.
    pub sources: Vec<(Address, u64)>,
    /// The former addresses whose first sweep history does not show.
    pub left_out: Vec<Address>,
}

pub struct Page {
    pub payments: Vec<Incoming>,
    pub next: Cursor,
    pub caught_up: bool,
    pub is_far_behind: bool,
    /// It has a sweep from the present address.
    shows_move: bool,
}

impl<'a> Feed<'a> {
    pub async fn of(service: &'a ServiceState, name: &'a str) -> Result<Self> {
        let (index, (_, account)) = service
            .accounts
            .iter()
            .enumerate()
            .find(|it| it.1.0 == name)
            .context("no such account")?;
        let deadline = Instant::now() + FORMERS_PATIENCE;
        let ends = loop {
            match service.core.inspect(move |it| it.former_ends(index)).await.context("stopping")? {
                Some(ends) => break ends,
                None if Instant::now() < deadline => sleep(10 * SHORTEST_HINT).await,
                None => bail!("the history of this account's former addresses is not read yet"),
            }
        };
        let sources = ends.iter().filter_map(|&(former, end)| Some((former, end?)));
        let sources = sources.chain([(account.address, u64::MAX)]).collect();
        let left_out = ends.iter().filter(|it| it.1.is_none()).map(|it| it.0).collect();
        Ok(Self { service, name, index, account, sources, left_out })
    }

    /// Call it before the first `read`.
    pub fn meet(&self, places: &mut Places) {
        places.meet(self.account.address, &self.sources, &self.left_out);
    }

    /// Reads past the account's own payments, change and loans, until it has something or `wait` is over.
    /// It moves `places` only past what has nothing for the reader.
    pub async fn read(&self, places: &mut Places, limit: usize, wait: Duration) -> Result<Page> {
        let (members, deadline) = (&self.service.core.members, Instant::now() + wait);
        let (present, sources) = (self.account.address, &self.sources);
        loop {
            let turn = READS.acquire().await?;
            let mut page = match members.ask(|node| self.page(node, places)).await {
                Ok(page) => page,
                Err(error) => match first_kept(&error) {
                    Some(kept) if places.of(&present) < kept && self.is_newer_than(kept).await => {
                        places.advance(&[(present, u64::MAX)], kept);
                        continue;
                    }
                    _ => return Err(error),
                },
            };
            let mut onward = places.clone();
            onward.advance(sources, page.next);
            if page.payments.is_empty()
                && let Some(other) = self.second_opinion(&onward).await
            {
                page = other;
            }
            drop(turn);
            self.require_present_key(places.of(&present), &page).await?;
            if let Some(left_out) = page.payments.drain(limit.min(page.payments.len())..).next() {
                (page.next, page.caught_up) = (left_out.at, false);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if !page.payments.is_empty() || page.is_far_behind || left.is_zero() {
                let mut after = places.clone();
                for item in &mut page.payments {
                    after.advance(sources, item.at.after());
                    item.cursor = after.write(sources, members.head);
                }
                return Ok(page);
            }
            if page.caught_up || page.next == places.least(sources) {
                tokio::join!(
                    self.await_hint(onward.of(&present), left.min(LONGEST_HINT)),
                    sleep(SHORTEST_HINT)
                );
            }
            *places = onward;
        }
    }

    /// Fails if the address has been swept to one that this wallet does not list. The page would lack
    /// what came in there, and have what a thief pays in here.
    async fn require_present_key(&self, from: Cursor, page: &Page) -> Result<()> {
        let (index, checked) = (self.index, &self.account.checked_through);
        let through =
            page.next.snapshot.saturating_sub(1).max(from.snapshot * u64::from(from.position > 0));
        let is_checked = !page.shows_move && from <= Cursor::start_of(checked.load(Relaxed) + 1);
        let deadline = Instant::now() + FORMERS_PATIENCE;
        loop {
            let look = self.service.core.inspect(move |it| {
                let is_read = is_checked || it.read_through_of(index) >= through;
                (!is_read).then(|| it.want_all_read());
                (it.move_of(index), is_read)
            });
            let (moved, is_read) = look.await.context("stopping")?;
            let has_asked = !self.service.awaits_partner.load(SeqCst);
            if let (None, Some(other)) = (&moved, self.account.at_partner.get()) {
                bail!("the partner has {other} for this account: give this wallet the new key");
            }
            match (moved, is_read && has_asked) {
                (Some(Move { from, to }), _) => {
                    bail!("{from} was swept to {to}: give this wallet the new key")
                }
                (None, true) => break,
                (None, false) => ensure!(Instant::now() < deadline, "the wallet is catching up"),
            }
            sleep(SHORTEST_HINT).await;
        }
        checked.fetch_max(through, Relaxed);
        Ok(())
    }

    /// Whether the present address had no key before `first`, and so got nothing.
    async fn is_newer_than(&self, first: Cursor) -> bool {
        let index = self.index;
        let keyless = self.service.core.inspect(move |it| it.keyless_through(index)).await;
        keyless.is_some_and(|it| first.snapshot <= it + 1)
    }

    /// Returns once a member says that the address has done something, which is taken for no more.
    async fn await_hint(&self, from: Cursor, wait: Duration) {
        let Ok(_turn) = HINTS.try_acquire() else { return sleep(wait.min(POLL_INTERVAL)).await };
        let (from, wait_ms) = (Some(from.to_string()), Some(wait.as_millis() as u64));
        let query = &PaymentsQuery { from, limit: Some(1), wait_ms, ..Default::default() };
        let ask =
            |it: Node| async move { Ok(it.client.payments(&self.account.address, query).await?) };
        let _ = timeout(wait + LONGEST_HINT, self.service.core.members.ask(ask)).await;
    }

    /// What another member has from there on, if one is due to be asked, and has any payment.
    async fn second_opinion(&self, places: &Places) -> Option<Page> {
        let members = &self.service.core.members;
        let in_use = members.link.borrow().member.filter(|it| !members.node(*it).is_own)?;
        let other = {
            let mut last =
                self.account.second_opinions.lock().expect("nothing panics under the lock");
            let count = last.1.checked_rem(members.count() - 1)?;
            *last = (last.0.elapsed() >= SECOND_OPINION_INTERVAL)
                .then(|| (Instant::now(), count + 1))?;
            (in_use + 1 + count) % members.count()
        };
        let page = timeout(SECOND_OPINION_PATIENCE, async {
            members.status_of(other).await?;
            self.page(members.node(other), places).await
        });
        page.await.ok()?.ok().filter(|page| !page.payments.is_empty())
    }

    async fn page(&self, node: Node, places: &Places) -> Result<Page> {
        let (Account { address: present, formers, since, former_since, .. }, members) =
            (self.account, &self.service.core.members);
        let (mut payments, mut through) = (Vec::new(), u64::MAX);
        let (mut caught_up, mut is_far_behind, mut shows_move) = (true, false, false);
        let sources =
            self.sources.iter().map(|&(address, last)| (address, places.of(&address), last));
        for (address, from, last) in sources.filter(|(_, from, last)| from.snapshot <= *last) {
            let since = if address == *present { *since } else { *former_since };
            let depth = Depth { since, ..Depth::default() };
            let feed = members.verifier.feed(&node, address, from, depth).await?;
            if feed.end.is_some_and(|end| from.snapshot > end.saturating_add(1)) {
                Err(Error::from(of_other_head()))?;
            }
            if feed.through < last {
                through = through.min(feed.through);
                caught_up &= feed.end.is_some() && address == *present;
                is_far_behind |= feed.is_far_behind;
            }
            shows_move |= address == *present && feed.movements.iter().any(is_move);
            let own = feed.movements.into_iter().filter(|it| it.cursor.snapshot <= last);
            payments.extend(own.filter_map(|it| Incoming::of(it, (self.name, formers))));
        }
        payments.retain(|it| it.at.snapshot <= through);
        payments.sort_by_key(|it| it.at);
        let next = places.least(&self.sources).max(Cursor::start_of(through.saturating_add(1)));
        Ok(Page { payments, next, caught_up, is_far_behind, shows_move })
    }
}

/// Where history begins, if the error is that an earlier part is gone.
pub fn first_kept(error: &anyhow::Error) -> Option<Cursor> {
    api_error(error)?.history_from.map(Cursor::start_of)
}

fn is_move(movement: &Movement) -> bool {
    let MovementKind::Spent { outputs, .. } = &movement.kind else { return false };
    outputs.iter().any(|it| Memo::in_reference(&it.reference) == Some(Memo::Moved))
}
