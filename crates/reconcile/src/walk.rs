//! Finds a party's lines between two snapshots. From a member, that costs what the party did: its
//! feed names the rounds, and several stretches of those are fetched and checked at once.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use headwater_client::Client;
use headwater_client::api::{HeadMark, MAX_LIMIT, Payment, PaymentsQuery};
use headwater_format::{Asset, Header, Manifest};
use headwater_store::{Cursor, Party};

use crate::chain::Chain;
use crate::lines::{Line, lines};
use crate::source::{Source, once_here};

/// Rounds this close together are read in one request, with those between them.
const NEAR_ROUNDS: u64 = 16;
const STRETCH_ROUNDS: u64 = 256;
const STRETCHES_AT_ONCE: usize = 8;

/// A party's feed up to a snapshot. It is the member's word.
pub(crate) struct Feed<'a> {
    client: &'a Client,
    party: Party,
    from: Option<String>,
    last: u64,
}

impl<'a> Feed<'a> {
    pub fn new(client: &'a Client, party: Party, after: u64, last: u64) -> Self {
        Self { client, party, from: (after < last).then(|| (after + 1).to_string()), last }
    }

    /// None at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Payment>>> {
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
            self.from = Some(page.next);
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
        manifest: &Manifest,
        (party, asset): (Party, Asset),
        from: &Header,
        last: u64,
        mut visit: impl FnMut(&Header, Vec<Line>) -> Result<()>,
    ) -> Result<()> {
        let Self::Member(client) = self else {
            let chain = Chain::resume(manifest, from.clone());
            return self.follow(chain, (party, asset), from.number + 1..=last, visit).await;
        };
        let (mut feed, mut taken) = (Feed::new(client, party, from.number, last), from.number);
        let (mut stretches, mut reading) = (VecDeque::new(), VecDeque::new());
        loop {
            while reading.len() < STRETCHES_AT_ONCE {
                let Some(rounds): Option<RangeInclusive<u64>> = stretches.pop_front() else {
                    let Some(page) = feed.next_page().await? else { break };
                    stretches = stretches_of(&page, taken);
                    continue;
                };
                // One that follows on from another is checked against that one's last round.
                let overlap = u64::from(*rounds.start() == taken + 1 && taken > 0);
                let chain = Chain::new(manifest, rounds.start() - 1 - overlap);
                let member = Self::Member(client.clone());
                taken = *rounds.end();
                reading.push_back(tokio::spawn(async move {
                    let mut found = Vec::new();
                    let keep = |header: &Header, lines| {
                        found.push((header.clone(), lines));
                        Ok(())
                    };
                    member.follow(chain, (party, asset), rounds, keep).await.map(|()| found)
                }));
            }
            let Some(oldest) = reading.pop_front() else { return Ok(()) };
            oldest.await??.into_iter().try_for_each(|(header, lines)| visit(&header, lines))?;
        }
    }

    /// Reads from the chain's last round to the first certificate at or past the end of `wanted`.
    async fn follow(
        &self,
        mut chain: Chain,
        (party, asset): (Party, Asset),
        wanted: RangeInclusive<u64>,
        mut visit: impl FnMut(&Header, Vec<Line>) -> Result<()>,
    ) -> Result<()> {
        while chain.after() < *wanted.end() {
            let rounds =
                self.rounds_after(chain.after(), Some(wanted.end() - chain.after())).await?;
            chain.extend(&rounds)?;
            for round in rounds.iter().filter(|round| wanted.contains(&round.header.number)) {
                visit(&round.header, lines(round, party, asset))?;
            }
        }
        Ok(())
    }
}

fn stretches_of(payments: &[Payment], after: u64) -> VecDeque<RangeInclusive<u64>> {
    let mut stretches: Vec<RangeInclusive<u64>> = Vec::new();
    for snapshot in payments.iter().map(|it| it.snapshot).filter(|it| *it > after) {
        let near = stretches
            .pop_if(|it| snapshot <= (it.end() + NEAR_ROUNDS).min(it.start() + STRETCH_ROUNDS));
        stretches.push(near.map_or(snapshot, |near| *near.start())..=snapshot);
    }
    stretches.into()
}
