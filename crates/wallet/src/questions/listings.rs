//! What a member says that an address has. Many sub-accounts share one request.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use headwater_book::{Coin, Event, Listing, Pocket, Question, Wanted};
use headwater_client::api::{MAX_LIMIT, MAX_NAMED_SUBS, PageQuery, Unspent};
use headwater_format::{Address, Unproven};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::{Members, until_answered};
use crate::Node;
use crate::verifier::lie;

/// Bounds the memory that a listing with no end can take.
const MAX_LISTED: usize = 20_000_000;
/// No listing ends early with fewer entries, so that the engine finds some to merge.
const LEAST_LISTED: usize = 3000;
/// Each takes a connection.
static REQUESTS: Semaphore = Semaphore::const_new(256);
/// A member takes 32 listings of a token at a time, and the token's other reads wait behind more.
const GROUPS_AT_ONCE: usize = 24;

pub struct Group {
    /// Of the account.
    pocket: Pocket,
    is_decisive: bool,
    /// Each with what is enough for it.
    subs: Vec<(u32, u128)>,
}

/// One member's listing.
struct Said {
    member: usize,
    entries: Vec<Unspent>,
    worth: u64,
    has_more: bool,
}

/// The questions about sub-accounts' entries that wait for a request, oldest first.
#[derive(Default)]
pub struct Groups(VecDeque<Group>);

impl Groups {
    /// Gives any other question back.
    pub fn add(&mut self, question: Question) -> Option<Question> {
        let (pocket, is_decisive, sub) = match question {
            Question::Entries { pocket, wanted }
                if pocket.address.is_sub_account() && wanted.passed_over.is_empty() =>
            {
                let account = Pocket { address: pocket.address.account(), ..pocket };
                (account, wanted.is_decisive, (pocket.address.number, wanted.enough))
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
        let numbers = &Vec::from_iter(subs.iter().map(|it| it.0));
        let ask = |Node { client, member, .. }| async move {
            let lists = client.in_asset(asset).sub_entries(&address, numbers).await?.lists;
            ensure!(lists.len() == subs.len(), "it lists other sub-accounts");
            let said = |entries: Vec<_>| {
                Ok(Said { member, worth: add_up(0, address, &entries)?, entries, has_more: false })
            };
            lists.into_iter().map(|it| it.map(said).transpose()).collect::<Result<Vec<_>>>()
        };
        let lacks_any = |lists: &Vec<Option<Said>>| {
            let mut all = lists.iter().zip(subs);
            is_decisive && all.any(|(said, sub)| said.as_ref().is_some_and(|it| it.lacks(sub.1)))
        };
        let mut opinions = until_answered(|| members.opinions(ask, lacks_any)).await;
        let (mut events, mut left) = (Vec::new(), Vec::new());
        for (at, &(sub, enough)) in subs.iter().enumerate() {
            let pocket = Pocket { address: address.sub_account(sub), asset };
            let wanted = Wanted { enough, is_decisive, passed_over: Vec::new() };
            match opinions.iter_mut().map(|it| it[at].take()).collect::<Option<Vec<_>>>() {
                Some(all) => events.push(best(all, &wanted).event(pocket, in_use(members))),
                None => left.push(Question::Entries { pocket, wanted }),
            }
        }
        (events, left)
    }
}

pub async fn one(members: &Members, pocket: Pocket, wanted: &Wanted) -> Result<Event> {
    let _turn = REQUESTS.acquire().await;
    let needs_others = |first: &Said| {
        wanted.passed_over.contains(&first.member)
            || (wanted.is_decisive && first.lacks(wanted.enough))
    };
    let all = members.opinions(|node| entries(node, pocket, wanted.enough), needs_others).await?;
    let (said, in_use) = (best(all, wanted), in_use(members));
    Ok(spawn_blocking(move || said.event(pocket, in_use)).await?)
}

fn in_use(members: &Members) -> usize {
    let turn = members.link.borrow().turn;
    members.node(turn).member
}

/// The richest. Of those that are worth enough, it is the last, which the member in use gave.
fn best(all: Vec<Said>, wanted: &Wanted) -> Said {
    let rank =
        |it: &Said| (!wanted.passed_over.contains(&it.member), wanted.enough.min(it.worth.into()));
    all.into_iter().max_by_key(rank).expect("one member has answered")
}

impl Said {
    fn lacks(&self, enough: u128) -> bool {
        u128::from(self.worth) < enough
    }

    fn event(self, pocket: Pocket, in_use: usize) -> Event {
        let Self { member: teller, entries, has_more, .. } = self;
        let coins = entries.into_iter().map(|it| Coin { id: it.id, amount: it.amount }).collect();
        let listing = Listing { coins, has_more, teller, is_in_use: teller == in_use };
        Event::Entries(pocket, Unproven::new(listing))
    }
}

/// Entries are listed oldest first. They can come in faster than that, so a listing is also whole
/// once it is worth the balance that the address had at its start.
async fn entries(node: Node, Pocket { address, asset }: Pocket, enough: u128) -> Result<Said> {
    let client = node.client.in_asset(asset);
    let mut said = Said { member: node.member, entries: Vec::new(), worth: 0, has_more: false };
    let (mut after, mut balance) = (None, None);
    loop {
        let page = client.entries(&address, PageQuery { after, limit: Some(MAX_LIMIT) }).await?;
        said.worth = add_up(said.worth, address, &page.entries)?;
        said.entries.extend(page.entries);
        ensure!(
            said.entries.len() <= MAX_LISTED,
            "it lists over {MAX_LISTED} entries of {address}"
        );
        after = page.next;
        if after.is_none() || balance.is_some_and(|it| said.worth >= it) {
            return Ok(said);
        } else if said.entries.len() >= LEAST_LISTED && !said.lacks(enough) {
            return Ok(Said { has_more: true, ..said });
        } else if balance.is_none() {
            balance = Some(client.balance(&address).await?.amount);
            // It begins again, as the first page's entries may have been spent before that balance.
            (said.entries, said.worth, after) = (Vec::new(), 0, None);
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
    fn a_richer_member_counts_only_if_money_lacks_and_it_is_not_passed_over() {
        let chosen = |enough, passed_over: &[usize]| {
            let said =
                |(member, worth)| Said { member, entries: Vec::new(), worth, has_more: false };
            let wanted = Wanted { enough, is_decisive: true, passed_over: passed_over.into() };
            best([(1, 900), (0, 5)].map(said).into(), &wanted).member
        };
        assert_eq!(
            [chosen(5, &[]), chosen(6, &[]), chosen(6, &[1]), chosen(6, &[0, 1])],
            [0, 1, 0, 1]
        );
    }

    #[test]
    fn questions_that_come_one_by_one_during_a_stall_fill_whole_requests() {
        let (key, mut groups) = (SecretKey::generate().public(), Groups::default());
        for sub in 1..=2 * MAX_NAMED_SUBS as u32 + 1 {
            let address = Address::new(key, Some(key)).sub_account(sub);
            let pocket = Pocket { address, asset: Asset(sub % 2) };
            assert!(groups.add(Question::Entries { pocket, wanted: Wanted::default() }).is_none());
            assert_eq!(groups.take(GROUPS_AT_ONCE).count(), 0);
        }
        let asked = Vec::from_iter(groups.take(0).map(|it| (it.pocket.asset.0, it.subs.len())));
        assert_eq!(asked, [(1, MAX_NAMED_SUBS), (0, MAX_NAMED_SUBS), (1, 1)]);
    }
}
