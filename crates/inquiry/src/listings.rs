//! What members say that an address has. Many sub-accounts share one request.

mod budget;
mod list;
mod pages;

use std::sync::Arc;

use anyhow::{Result, ensure};
use headwater_book::{Coin, Event, Listing, Pocket, Question, Teller, Wanted};
use headwater_format::Unproven;
use headwater_mutants::mutant;

use crate::asking::teller;
use crate::{Member, Members, Sayings, SubLists, opinions};
pub use budget::Budget;
use list::List;
pub use pages::Begun;
use pages::{Heard, Next, Pages};

pub type CursorOf<All> = <<All as Members>::Member as Sayings>::Cursor;

/// One member's listing.
pub struct Said {
    teller: Teller,
    entries: Arc<Vec<Coin>>,
    worth: u64,
    /// See [`Listing::unlisted`].
    unlisted: u64,
}

/// Sub-accounts of one account.
pub struct Group {
    /// Of the account.
    pub pocket: Pocket,
    pub is_decisive: bool,
    /// Each with what is enough for it.
    pub subs: Vec<(u32, u128)>,
}

impl Group {
    /// None unless the question can share a request.
    pub fn of(question: &Question) -> Option<Self> {
        let Question::Entries { pocket, wanted } = question else { return None };
        (pocket.address.is_sub_account() && wanted.passed_over.is_empty()).then(|| Self {
            pocket: Pocket { address: pocket.address.account(), ..*pocket },
            is_decisive: wanted.is_decisive,
            subs: vec![(pocket.address.number, wanted.enough)],
        })
    }

    /// Also returns the questions that must be asked one by one, as of those that have many entries.
    pub async fn ask<All: Members>(&self, members: &All) -> Result<(Vec<Event>, Vec<Question>)> {
        let Self { pocket: account, is_decisive, ref subs } = *self;
        let numbers = &Vec::from_iter(subs.iter().map(|it| it.0));
        let question = |node| async move {
            let member = members.member(node);
            let lists = sub_lists(&member, account, numbers, is_decisive).await?;
            ensure!(lists.len() == subs.len(), "it lists other sub-accounts");
            let teller = teller(members, &member);
            let said = |entries: Vec<_>| {
                let mut list = List::default();
                list.add(entries, account.address)?;
                Ok(Said { teller, entries: list.entries, worth: list.worth, unlisted: 0 })
            };
            lists.into_iter().map(|it| it.map(said).transpose()).collect::<Result<Vec<_>>>()
        };
        let lacks_any = |lists: &Vec<Option<Said>>| {
            let mut all = lists.iter().zip(subs);
            is_decisive
                && all.any(|(said, sub)| said.as_ref().is_some_and(|it| it.lacks(sub.1)))
                && !mutant("wallet-asks-one-member-for-sub-accounts")
        };
        let mut opinions = opinions(members, question, lacks_any, |_| 0).await?;
        let (mut events, mut left) = (Vec::new(), Vec::new());
        for (at, &(sub, enough)) in subs.iter().enumerate() {
            let pocket = Pocket { address: account.address.sub_account(sub), ..account };
            let wanted = Wanted { enough, is_decisive, passed_over: Vec::new() };
            match opinions.iter_mut().map(|it| it[at].take()).collect::<Option<Vec<_>>>() {
                Some(all) => events.push(best(all, &wanted).event(pocket)),
                None => left.push(Question::Entries { pocket, wanted }),
            }
        }
        Ok((events, left))
    }
}

/// The head checks what is spent, so only a listing that orders may fail by needs the barrier. Any
/// other need only show all that the wallet has seen saved, or it would spend an entry twice.
async fn sub_lists(
    member: &impl Member,
    account: Pocket,
    subs: &[u32],
    is_decisive: bool,
) -> Result<SubLists> {
    let least = if mutant("wallet-spends-from-an-old-listing") { 0 } else { member.proven_saved() };
    if (!is_decisive || mutant("wallet-decides-with-no-barrier"))
        && let Ok((snapshot, lists)) = member.saved_sub_entries(account, subs).await
        && snapshot >= least
    {
        return Ok(lists);
    }
    member.sub_entries(account, subs).await
}

/// Give it the same `begun` when it is asked again after an error.
pub async fn one<All: Members>(
    members: &All,
    pocket: Pocket,
    wanted: &Wanted,
    begun: &Begun<CursorOf<All>>,
) -> Result<Said> {
    let needs_others = |first: &Said| {
        let is_short = first.lacks(wanted.enough) && !mutant("wallet-asks-one-member-for-money");
        wanted.passed_over.contains(&first.teller.member) || (wanted.is_decisive && is_short)
    };
    let question = |node| entries(members, node, (pocket, wanted.enough), begun);
    let progress = |node| begun.progress(node);
    Ok(best(opinions(members, question, needs_others, progress).await?, wanted))
}

/// The richest. Of those that are worth enough, it is the last, which the member in use gave.
fn best(all: Vec<Said>, wanted: &Wanted) -> Said {
    let rank = |it: &Said| {
        (!wanted.passed_over.contains(&it.teller.member), wanted.enough.min(it.worth.into()))
    };
    all.into_iter().max_by_key(rank).expect("one member has answered")
}

impl Said {
    fn lacks(&self, enough: u128) -> bool {
        u128::from(self.worth) < enough
    }

    /// It sorts the entries, of which there may be millions.
    pub fn event(self, pocket: Pocket) -> Event {
        let Self { teller, entries, unlisted, .. } = self;
        let listing = Listing { coins: entries.iter().copied().collect(), unlisted, teller };
        Event::Entries(pocket, Unproven::new(listing))
    }
}

async fn entries<All: Members>(
    members: &All,
    node: usize,
    (pocket, enough): (Pocket, u128),
    begun: &Begun<CursorOf<All>>,
) -> Result<Said> {
    let member = members.member(node);
    let node = if mutant("wallet-shares-pages-among-nodes") { member.number() } else { node };
    if mutant("wallet-lists-from-the-start-again") {
        begun.with(node, Pages::begin_again);
    }
    loop {
        let heard = match begun.with(node, |it| it.next.clone()) {
            Next::Page(after) => member.entries(pocket, after).await.map(Heard::Page),
            Next::Balance => member.balance(pocket).await.map(Heard::Balance),
            Next::End { unlisted } => {
                let (entries, worth) =
                    begun.with(node, |it| (it.list.entries.clone(), it.list.worth));
                return Ok(Said { teller: teller(members, &member), entries, worth, unlisted });
            }
        };
        let before = begun.progress(node);
        begun.with(node, |it| it.take(heard, pocket.address, enough))?;
        if begun.progress(node) > before {
            members.note_long_listing(&member);
        }
    }
}

#[test]
fn a_richer_member_counts_only_if_money_lacks_and_it_is_not_passed_over() {
    let chosen = |enough, passed_over: &[usize]| {
        let said = |(member, worth)| {
            let teller = Teller { member, ..Teller::default() };
            Said { teller, entries: Arc::default(), worth, unlisted: 0 }
        };
        let wanted = Wanted { enough, is_decisive: true, passed_over: passed_over.into() };
        best([(1, 900), (0, 5)].map(said).into(), &wanted).teller.member
    };
    assert_eq!([chosen(5, &[]), chosen(6, &[]), chosen(6, &[1]), chosen(6, &[0, 1])], [0, 1, 0, 1]);
}
