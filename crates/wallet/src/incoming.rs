//! An account's one feed of new money, for both the route and the webhook. It is made from proven
//! rounds alone, and the wallet stores none of it.

mod item;
mod places;
mod surplus;

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_book::{Bar, LateSweep, Signer};
use headwater_client::api::{ApiError, PaymentsQuery};
use headwater_format::{Address, HeadId, hash_of};
use headwater_store::{Cursor, Lens, Party};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Node;
use crate::cursors::{Asked, beyond_the_end};
use crate::questions::api_error;
use crate::report::explain_bar;
use crate::sealed::{self, Sealing};
use crate::state::ServiceState;
use crate::turns::Taker;
use crate::verifier::{Depth, address_of, feed_query};
pub use item::Incoming;
pub use places::Places;

/// A member that hides a payment from a waiting reader delays it by this much.
const LONGEST_HINT: Duration = Duration::from_secs(2);
const SHORTEST_HINT: Duration = Duration::from_millis(10);
/// A member can pretend that the head has stood still, so the others are asked this often too.
const SECOND_OPINION_INTERVAL: Duration = Duration::from_secs(5);
const SECOND_OPINION_PATIENCE: Duration = Duration::from_secs(3);
const FORMERS_PATIENCE: Duration = Duration::from_secs(10);

/// For a reader that gets no hint.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What the service keeps for an account's feed.
pub struct Account {
    pub address: Address,
    pub since: u64,
    pub sealing: Sealing,
    former_since: u64,
    pub formers: Vec<Address>,
    /// Its feed's first snapshot. None until the operator has given that.
    start: Option<u64>,
    /// When a member that is not in use was last asked, and how many have been.
    second_opinions: Mutex<(Instant, usize)>,
    tally: tokio::sync::Mutex<surplus::Tally>,
}

impl Account {
    pub fn new(
        &Signer { address, ref formers, since, former_since, ref key, .. }: &Signer,
        head: HeadId,
        start: Option<u64>,
    ) -> Self {
        Self {
            address,
            since,
            sealing: Sealing {
                key: hash_of("wallet cursor key", &(key.seed(), head)).0,
                account: address,
                plain_through: None,
            },
            former_since,
            formers: formers.clone(),
            start,
            second_opinions: (Instant::now(), 0).into(),
            tally: Default::default(),
        }
    }
}

/// For an account that an older release has brought into this head, and has not checked.
fn ask_for_start(head: HeadId) -> String {
    let all = crate::cursors::write_incoming(Cursor::start_of(1), head);
    format!(
        "the account's replaced key may have spent in this head. If its statement shows only your own \
         spends, put `feed_from = \"{all}\"` into its table. If not, begin that value with the \
         snapshot after the thief's last spend"
    )
}

/// Which of an account's money a feed has.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Own,
    SubAccount(u32),
    SubAccounts,
    All,
}

impl Part {
    pub fn of(self, account: Address) -> Party {
        match self {
            Self::Own => Party::Address(account),
            Self::SubAccount(number) => Party::Address(account.sub_account(number)),
            Self::SubAccounts | Self::All => Party::Account(account),
        }
    }
}

pub struct Feed<'a> {
    service: &'a ServiceState,
    name: &'a str,
    account: &'a Account,
    part: Part,
    lens: Lens,
    taker: Taker,
    sealing: Sealing,
    /// The last of `sources`.
    party: Party,
    /// Each address with its last snapshot. Once an address is given up, a thief could pay in there,
    /// have that credited, and take it back.
    pub sources: Vec<(Address, u64)>,
    /// The former addresses of which history does not show when they were given up.
    pub left_out: Vec<Address>,
    /// The accounts among those that were given up before this head.
    earlier_formers: Vec<Address>,
    late_sweep: Option<LateSweep>,
    first_snapshot: u64,
}

pub struct Page {
    pub payments: Vec<Incoming>,
    pub next: Cursor,
    pub caught_up: bool,
    pub is_far_behind: bool,
}

impl<'a> Feed<'a> {
    pub async fn of(
        service: &'a ServiceState,
        name: &'a str,
        part: Part,
        lens: Lens,
    ) -> Result<Self> {
        let account = service.accounts.get(name).context("no such account")?;
        let (address, deadline) = (account.address, Instant::now() + FORMERS_PATIENCE);
        let (party, first_snapshot) = (
            part.of(address),
            account.start.with_context(|| ask_for_start(service.core.members.head))?,
        );
        let expects_no_formers =
            account.formers.is_empty() && service.core.members.verifier.has_only_links_from(1);
        let (mut ends, late_sweep, earlier_formers) = loop {
            let look = service.core.inspect_book(move |it| {
                let formers = it.formers_of(address).into_iter();
                let earlier =
                    Vec::from_iter(formers.filter(|former| it.is_earlier_former(*former)));
                let all = it.formers(address).map(|ends| (ends, it.late_sweep(address), earlier));
                (all, it.bar_of(address))
            });
            match look.await.context("stopping")? {
                // The feed would lack what came in there, and have what a thief pays in here.
                (_, Some(bar @ Bar::Moved(_))) => bail!(explain_bar(bar)),
                (Some(ends), _) => break ends,
                // If the book names one after all, the reader's cursor makes up for it.
                (None, _) if expects_no_formers => break Default::default(),
                (None, _) => ensure!(Instant::now() < deadline, "the wallet is catching up"),
            }
            sleep(SHORTEST_HINT).await;
        };
        for (former, end) in &mut ends {
            *end = late_sweep.as_ref().filter(|it| it.from == *former).map(|it| it.last).max(*end);
            end.take_if(|_| earlier_formers.contains(former));
            *former = address_of(part.of(*former));
        }
        let sources = ends.iter().filter_map(|&(former, end)| Some((former, end?)));
        let sources = sources.chain([(address_of(party), u64::MAX)]).collect();
        let left_out = ends.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        let in_part = late_sweep.iter().filter(|it| it.is_cut_short);
        let left_out = left_out.chain(in_part.map(|it| address_of(part.of(it.from)))).collect();
        let (taker, sealing) = (Taker::Wallet, account.sealing);
        Ok(Self {
            service,
            name,
            account,
            part,
            lens,
            taker,
            sealing,
            party,
            sources,
            left_out,
            earlier_formers,
            late_sweep,
            first_snapshot,
        })
    }

    /// Without this, it is the webhook's.
    pub fn for_caller(self, taker: Taker, sealing: Sealing) -> Self {
        Self { taker, sealing, ..self }
    }

    fn asked(&self) -> Asked {
        Asked { lens: self.lens, sub_accounts: self.part == Part::All }
    }

    pub fn cursor(&self, places: &Places) -> String {
        let mut places = places.clone();
        let hidden = places.all_mut().into_iter().filter(|_| self.sealing.hides());
        let hidden = Vec::from_iter(hidden.map(|at| std::mem::take(&mut at.position)));
        let plain = places.write(&self.sources, self.service.core.members.head);
        self.sealing.close(format!("{plain}{}", self.asked()), &hidden)
    }

    pub fn places_in(&self, cursor: &str) -> Result<Places, ApiError> {
        let (plain, has_had_all) = self.asked().take_off(sealed::split(cursor).0)?;
        let mut places = Places::read(plain, self.service.core.members.head)?;
        let opened = self.sealing.open(cursor, places.all_mut());
        opened.map_err(|error| error.resuming_from(self.cursor(&places)))?;
        if !has_had_all && places.furthest() > places.start() {
            return Err(Asked::read_again(self.cursor(&Places::new(places.start(), []))));
        }
        Ok(places)
    }

    /// Call it before the first `read`.
    pub fn meet(&self, places: &mut Places) {
        places.meet(address_of(self.party), &self.sources, &self.left_out);
    }

    /// Reads past the account's own payments and change, until it has something or `wait` is over.
    /// It moves `places` only past what has nothing for the reader.
    pub async fn read(&self, places: &mut Places, limit: usize, wait: Duration) -> Result<Page> {
        let (members, deadline) = (&self.service.core.members, Instant::now() + wait);
        let (present, sources) = (address_of(self.party), &self.sources);
        // A hint may be of the account's own payments, so the next one is not asked for at once.
        let mut hinted = None;
        loop {
            let follows = Instant::now() < deadline;
            let turn = self.service.reads.take(self.taker).await;
            let mut page =
                members.ask(|node| self.page(node, places, follows, Some(limit))).await?;
            let mut onward = places.clone();
            onward.advance(sources, page.next);
            if page.payments.is_empty()
                && let Some(other) = self.second_opinion(&onward).await
            {
                page = other;
            }
            drop(turn);
            if let Some(left_out) = page.payments.drain(limit.min(page.payments.len())..).next() {
                (page.next, page.caught_up) = (left_out.at, false);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if !page.payments.is_empty() || page.is_far_behind || left.is_zero() {
                page.payments = self.split_sweeps(page.payments).await?;
                let mut after = places.clone();
                for item in &mut page.payments {
                    after.advance(sources, item.at.after());
                    item.cursor = self.cursor(&after);
                }
                return Ok(page);
            }
            if page.caught_up || page.next == places.least(sources) {
                if let Some(last) = hinted {
                    sleep_until(last + SHORTEST_HINT).await;
                }
                hinted = Some(Instant::now());
                self.await_hint(onward.of(&present), left.min(LONGEST_HINT)).await;
            }
            *places = onward;
        }
    }

    /// Returns once a member says that the address has done something, which is taken for no more.
    async fn await_hint(&self, from: Cursor, wait: Duration) {
        let Some(_turn) = self.service.hints.take_if_free(self.taker) else {
            return sleep(wait.min(POLL_INTERVAL)).await;
        };
        let (from, wait_ms) = (Some(from.to_string()), Some(wait.as_millis() as u64));
        let query =
            &PaymentsQuery { from, limit: Some(1), wait_ms, ..feed_query(self.party, self.lens) };
        let ask =
            |it: Node| async move { Ok(it.client.payments(&address_of(self.party), query).await?) };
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
            self.page(members.node(other), places, false, None).await
        });
        page.await.ok()?.ok().filter(|page| !page.payments.is_empty())
    }

    async fn page(
        &self,
        node: Node,
        places: &Places,
        follows: bool,
        limit: Option<usize>,
    ) -> Result<Page> {
        let (present, members) = (&address_of(self.party), &self.service.core.members);
        let formers = self.sources.iter().map(|it| it.0).filter(|it| it != present);
        let formers: Vec<_> = formers.chain(self.left_out.iter().copied()).collect();
        let (mut payments, mut through) = (Vec::new(), u64::MAX);
        let (mut caught_up, mut is_far_behind) = (true, false);
        let sources =
            self.sources.iter().map(|&(address, last)| (address, places.of(&address), last));
        for (address, from, last) in sources.filter(|(_, from, last)| from.snapshot <= *last) {
            let (party, since) = match address == *present {
                true => (self.party, self.account.since),
                false => (self.part.of(address.account()), self.account.former_since),
            };
            let depth = Depth { since, can_check: false, follows, limit };
            let feed = members.verifier.feed(&node, (party, self.lens), from, depth).await?;
            if feed.end.is_some_and(|end| from.snapshot > end.saturating_add(1)) {
                return Err(beyond_the_end(places.is_marked));
            }
            if feed.through < last {
                through = through.min(feed.through);
                caught_up &= feed.end.is_some() && address == *present;
                is_far_behind |= feed.is_far_behind;
            }
            let own = feed.movements.into_iter().filter(|it| it.cursor.snapshot <= last);
            payments.extend(own.filter_map(|it| {
                let has_memos = members.verifier.has_memos(&it);
                Incoming::of(it, (self.name, &formers), &self.service.manifest(), has_memos)
            }));
        }
        payments.retain(|it| (self.first_snapshot..=through).contains(&it.at.snapshot));
        if let Some(sweep) = &self.late_sweep {
            payments.retain(|it| !sweep.leaves_out(it.address, it.at.snapshot, it.entry));
        }
        payments.retain(|it| self.part != Part::SubAccounts || it.address.is_sub_account());
        payments.sort_by_key(|it| it.at);
        let next = places.least(&self.sources).max(Cursor::start_of(through.saturating_add(1)));
        Ok(Page { payments, next, caught_up, is_far_behind })
    }
}

/// Where history begins, if the error is that an earlier part is gone.
pub fn first_kept(error: &anyhow::Error) -> Option<Cursor> {
    api_error(error)?.history_from.map(Cursor::start_of)
}
