//! What a member says that an address has. Many sub-accounts share one request.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use headwater_book::{Coin, Event, Pocket, Question};
use headwater_client::Client;
use headwater_client::api::{MAX_LIMIT, MAX_NAMED_SUBS, PageQuery, Unspent};
use headwater_format::Address;
use tokio::sync::Semaphore;

use super::{Members, until_answered};
use crate::verifier::lie;

/// Bounds the memory that a listing with no end can take.
const MAX_LISTED: usize = 20_000_000;
/// Each takes a connection.
static REQUESTS: Semaphore = Semaphore::const_new(256);
/// A member takes 32 listings of a token at a time, and the token's other reads wait behind more.
const GROUPS_AT_ONCE: usize = 24;

pub struct Group {
    /// Of the account.
    pocket: Pocket,
    is_decisive: bool,
    subs: Vec<u32>,
}

/// The questions about sub-accounts' entries that wait for a request, oldest first.
#[derive(Default)]
pub struct Groups(VecDeque<Group>);

impl Groups {
    /// Gives any other question back.
    pub fn add(&mut self, question: Question) -> Option<Question> {
        let (pocket, is_decisive, sub) = match question {
            Question::Entries { pocket, is_decisive } if pocket.address.is_sub_account() => {
                let account = Pocket { address: pocket.address.account(), ..pocket };
                (account, is_decisive, pocket.address.number)
            }
            other => return Some(other),
        };
        match self.0.iter_mut().rfind(|it| (it.pocket, it.is_decisive) == (pocket, is_decisive)) {
            Some(group) if group.subs.len() < MAX_NAMED_SUBS => group.subs.push(sub),
            _ => self.0.push_back(Group { pocket, is_decisive, subs: vec![sub] }),
        }
        None
    }

    /// Those to ask now, beside the ones that are `under_way`.
    pub fn take(&mut self, under_way: usize) -> impl Iterator<Item = Group> {
        self.0.drain(..self.0.len().min(GROUPS_AT_ONCE - under_way))
    }
}

impl Group {
    /// Also returns the questions that must be asked one by one, as of those that have many entries.
    pub async fn ask(&self, members: &Members) -> (Vec<Event>, Vec<Question>) {
        let Self { pocket: Pocket { address, asset }, is_decisive, ref subs } = *self;
        let ask = |client: Client| async move {
            let lists = client.in_asset(asset).sub_entries(&address, subs).await?.lists;
            ensure!(lists.len() == subs.len(), "it lists other sub-accounts");
            lists.iter().flatten().try_for_each(|it| add_up(0, address, it).map(drop))?;
            Ok(lists)
        };
        let mut opinions = until_answered(|| members.opinions(ask, |_| is_decisive)).await;
        let (mut events, mut left) = (Vec::new(), Vec::new());
        for (at, sub) in subs.iter().enumerate() {
            let pocket = Pocket { address: address.sub_account(*sub), asset };
            match opinions.iter_mut().map(|it| it[at].take()).collect::<Option<Vec<_>>>() {
                Some(lists) if !lists.is_empty() => events.push(richest(pocket, lists)),
                _ => left.push(Question::Entries { pocket, is_decisive }),
            }
        }
        (events, left)
    }
}

pub async fn one(members: &Members, pocket: Pocket, is_decisive: bool) -> Result<Event> {
    let _turn = REQUESTS.acquire().await;
    Ok(richest(pocket, members.opinions(|client| entries(client, pocket), |_| is_decisive).await?))
}

fn richest(pocket: Pocket, lists: Vec<Vec<Unspent>>) -> Event {
    let worth = |list: &Vec<Unspent>| list.iter().map(|it| it.amount).sum::<u64>();
    let list = lists.into_iter().max_by_key(worth).unwrap_or_default();
    Event::Entries(
        pocket,
        list.into_iter().map(|it| Coin { id: it.id, amount: it.amount }).collect(),
    )
}

/// Entries are listed oldest first, so whatever the last page's snapshot has is on some page.
async fn entries(client: Client, Pocket { address, asset }: Pocket) -> Result<Vec<Unspent>> {
    let client = client.in_asset(asset);
    let (mut coins, mut after, mut total) = (Vec::new(), None, 0u64);
    loop {
        let page = client.entries(&address, PageQuery { after, limit: Some(MAX_LIMIT) }).await?;
        total = add_up(total, address, &page.entries)?;
        coins.extend(page.entries);
        ensure!(coins.len() <= MAX_LISTED, "it lists over {MAX_LISTED} entries of {address}");
        after = page.next;
        if after.is_none() {
            return Ok(coins);
        }
    }
}

/// The main ledger holds less than would overflow.
fn add_up(total: u64, address: Address, more: &[Unspent]) -> Result<u64> {
    let sum = more.iter().try_fold(total, |sum, it| sum.checked_add(it.amount));
    Ok(sum.ok_or_else(|| lie(format!("{address} has more money than there is")))?)
}

#[cfg(test)]
mod tests {
    use headwater_format::{Asset, SecretKey};

    use super::*;

    #[test]
    fn questions_that_come_one_by_one_during_a_stall_fill_whole_requests() {
        let (key, mut groups) = (SecretKey::generate().public(), Groups::default());
        for sub in 1..=2 * MAX_NAMED_SUBS as u32 + 1 {
            let address = Address::new(key, Some(key)).sub_account(sub);
            let pocket = Pocket { address, asset: Asset(sub % 2) };
            assert!(groups.add(Question::Entries { pocket, is_decisive: false }).is_none());
            assert_eq!(groups.take(GROUPS_AT_ONCE).count(), 0);
        }
        let asked = Vec::from_iter(groups.take(0).map(|it| (it.pocket.asset.0, it.subs.len())));
        assert_eq!(asked, [(1, MAX_NAMED_SUBS), (0, MAX_NAMED_SUBS), (1, 1)]);
    }
}
