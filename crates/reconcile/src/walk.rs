//! Finds a party's lines between two snapshots. From a member, that costs what the party did: its
//! index names the rounds, and several batches of those are fetched and checked at once.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::stream::{Stream, select_all, try_unfold};
use headwater_client::Client;
use headwater_client::api::{HeadMark, MAX_LIMIT, Mentions, MentionsQuery, Payment, PaymentsQuery};
use headwater_format::{AppliedRound, Asset, Header};
use headwater_http::Pages;
use headwater_store::{Cursor, Party, check_excerpts};

use crate::anchor::Anchor;
use crate::chain::Chain;
use crate::lines::{Line, lines};
use crate::source::{Source, once_here};

const BATCH_ROUNDS: usize = 128;
const BATCHES_AT_ONCE: usize = 8;
const FEEDS_AT_ONCE: u64 = 4;

/// A party's feed between two snapshots, in no order. It is the member's word.
pub(crate) fn pages_of_feed(
    client: &Client,
    party: Party,
    after: u64,
    last: u64,
) -> impl Stream<Item = Result<Vec<Payment>>> {
    let bound = |at| after + (last - after) * at / FEEDS_AT_ONCE;
    select_all((0..FEEDS_AT_ONCE).map(|at| {
        let feed = Feed::new(client, party, bound(at), bound(at + 1));
        Box::pin(try_unfold(feed, |mut feed| async {
            Ok(feed.next_page().await?.map(|it| (it, feed)))
        }))
    }))
}

struct Feed<'a> {
    client: &'a Client,
    party: Party,
    from: Option<String>,
    last: u64,
    pages: Pages,
}

impl<'a> Feed<'a> {
    fn new(client: &'a Client, party: Party, after: u64, last: u64) -> Self {
        let from = (after < last).then(|| (after + 1).to_string());
        // A busy firm's month.
        Self { client, party, from, last, pages: Pages::longer(500) }
    }

    /// None at the end.
    async fn next_page(&mut self) -> Result<Option<Vec<Payment>>> {
        let Some(from) = self.from.take() else { return Ok(None) };
        let query = PaymentsQuery {
            from: Some(from),
            limit: Some(MAX_LIMIT),
            sub_accounts: !matches!(self.party, Party::Address(_)),
            wait_ms: None,
            all_assets: true,
            offers: true,
        };
        let mut page = match self.party {
            Party::Address(it) | Party::Account(it) => {
                once_here(|| self.client.payments(&it, &query)).await?
            }
            Party::Owner(it) => once_here(|| self.client.owner_payments(&it, &query)).await?,
            Party::Everyone => unreachable!("a statement has a holder"),
        };
        let next = HeadMark::take_off_cursor(&page.next).1;
        let next: Cursor = next.parse().map_err(anyhow::Error::msg)?;
        if next.snapshot <= self.last {
            ensure!(
                query.from.as_ref() != Some(&page.next),
                "snapshot {} is not saved yet",
                next.snapshot
            );
            self.from = self.pages.turn(page.payments.len(), Some(page.next))?;
        }
        page.payments.retain(|payment| payment.snapshot <= self.last);
        Ok(Some(page.payments))
    }
}

impl Source {
    /// Visits the party's lines after `from`, up to snapshot `last`, each round's once it has passed
    /// its checks.
    pub(crate) async fn walk(
        &self,
        anchor: &Arc<Anchor>,
        (party, asset): (Party, Asset),
        from: &Header,
        last: u64,
        mut visit: impl FnMut(&Header, Vec<Line>) -> Result<()>,
    ) -> Result<()> {
        let Self::Member(client, crate::Trust { is_own_member: true, .. }) = self else {
            let mut chain = Chain::resume(&anchor.manifest, from.clone());
            while chain.after() < last {
                let rounds = self.rounds_after(chain.after(), Some(last - chain.after())).await?;
                chain.extend(&rounds)?;
                for (at, round) in rounds.iter().enumerate().filter(|it| it.1.header.number <= last)
                {
                    visit(&round.header, lines(&rounds[at..], party, asset))?;
                    if let (Self::Member(client, _), true) = (self, round.header.number == last) {
                        anchor.require_tied(client, &round.header, round.header.edition()).await?;
                    }
                }
            }
            return Ok(());
        };
        let pick = move |rounds: &[AppliedRound]| lines(rounds, party, asset);
        walk_named_rounds((client, anchor), party, (from.number, last), pick, visit).await
    }
}

/// Visits what `pick` finds in each round in which the member says that the party moved. It gets that
/// round and those after it.
pub(crate) async fn walk_named_rounds<T: Send + 'static>(
    (client, anchor): (&Client, &Arc<Anchor>),
    party: Party,
    (after, last): (u64, u64),
    pick: impl Fn(&[AppliedRound]) -> T + Copy + Send + 'static,
    mut visit: impl FnMut(&Header, T) -> Result<()>,
) -> Result<()> {
    let (mut listed, mut wanted, mut reading) = (after, VecDeque::new(), VecDeque::new());
    loop {
        while reading.len() < BATCHES_AT_ONCE && (listed < last || !wanted.is_empty()) {
            if wanted.len() < BATCH_ROUNDS && listed < last {
                let Mentions { snapshots, next } = mentions(client, party, listed, last).await?;
                wanted.extend(snapshots);
                listed = next;
                continue;
            }
            let batch = wanted.drain(..wanted.len().min(BATCH_ROUNDS)).collect();
            reading.push_back(tokio::spawn(picked_in(client.clone(), anchor.clone(), pick, batch)));
        }
        let Some(oldest) = reading.pop_front() else { return Ok(()) };
        oldest.await??.into_iter().try_for_each(|(header, picked)| visit(&header, picked))?;
    }
}

async fn mentions(client: &Client, party: Party, after: u64, last: u64) -> Result<Mentions> {
    let (address, owner) = match party {
        Party::Address(it) | Party::Account(it) => (Some(it.into()), None),
        Party::Owner(it) => (None, Some(it)),
        Party::Everyone => unreachable!("a statement has a holder"),
    };
    let sub_accounts = matches!(party, Party::Account(_));
    let page =
        once_here(|| client.mentions(MentionsQuery { address, owner, sub_accounts, after, last }))
            .await?;
    let numbers = [after].into_iter().chain(page.snapshots.iter().copied());
    let is_sound = (after + 1..=last).contains(&page.next)
        && numbers.chain([page.next + 1]).is_sorted_by(|a, b| a < b);
    ensure!(is_sound, "the member lists snapshots out of order");
    Ok(page)
}

async fn picked_in<T>(
    client: Client,
    anchor: Arc<Anchor>,
    pick: impl Fn(&[AppliedRound]) -> T,
    wanted: Vec<u64>,
) -> Result<Vec<(Header, T)>> {
    let mut found = Vec::new();
    while let left @ [first, ..] = &wanted[found.len()..] {
        let rounds = once_here(|| client.excerpts(left)).await?;
        let whole = check_excerpts(&anchor.manifest, &rounds, left)?;
        ensure!(!whole.is_empty(), "snapshot {first} is missing");
        // From the newest down, as each way then starts at the last one's end.
        for stretch in rounds.split_inclusive(|round| round.certificate.is_some()).rev() {
            let edition = stretch[stretch.len() - 1].header.edition();
            if let Some(newest) = stretch.iter().rfind(|it| left.contains(&it.header.number)) {
                anchor.require_tied(&client, &newest.header, edition).await?;
            }
        }
        let whole = (0..rounds.len()).filter(|at| left.contains(&rounds[*at].header.number));
        found.extend(whole.map(|at| (rounds[at].header.clone(), pick(&rounds[at..]))));
    }
    Ok(found)
}
