//! Turns what members say into answers for a wallet's engine: which member is asked, how history is
//! paged, and what must be proven before it counts.
//!
//! It has no sockets and no clock. The service gives it [`Members`] that it reaches over HTTP, and
//! the simulator gives it some that lie. See `journal/decisions/simulating-the-verifier.md`.

pub mod archives;
mod asking;
mod feeds;
mod links;
pub mod listings;
mod member;
mod proofs;
mod spends;
mod stays;

use anyhow::Result;
use headwater_book::{Event, OffersSaid, Question};
use headwater_format::{Address, Offered, Unproven};
use headwater_mutants::mutant;
use tracing::debug;

pub use asking::{ask, opinions};
pub use feeds::{Depth, Feed, address_of, feed};
pub use links::links_after;
pub use member::*;
pub use proofs::{Shown, confirm, settlement, time_before, visit};
pub use spends::{spends_in, sweeps_in};
pub use stays::{DatedRecord, Records, is_paid_out};

/// No honest member sends this.
#[derive(Debug, Clone, thiserror::Error)]
#[error("the member has sent something false, so use another: {0}")]
pub struct Lie(String);

pub fn lie(what: impl ToString) -> Lie {
    Lie(what.to_string())
}

/// For a question about the present head. After an error, ask again.
pub async fn answer<All: Members>(members: &All, question: &Question) -> Result<Event> {
    Ok(match *question {
        Question::Record(account) => {
            let record = |it: All::Member| async move { it.record_to_sign_on(account).await };
            Event::Record(account, ask(members, record).await?)
        }
        Question::Links { book, after, snapshot } => {
            Event::Links(links::page(members, book.account, (after, snapshot)).await?)
        }
        Question::Rounds { book, first, last } => {
            links::search(members, book, (first, last)).await?
        }
        Question::Spends { of, first, since, can_check } => {
            let depth = Depth { since, can_check, follows: false, limit: None };
            Event::Spends(spends::page(members, of.account, first, depth).await?)
        }
        Question::Entries { pocket, ref wanted } => {
            let begun = listings::Begun::within(Default::default());
            listings::one(members, pocket, wanted, &begun).await?.event(pocket)
        }
        Question::Offers { ticket, address, ref offers, asks_all } => {
            let said = open_offers(members, address, offers, asks_all).await?;
            Event::Offers { ticket, said: Unproven::new(said) }
        }
        Question::Clock => {
            let header = ask(members, |it| async move { it.latest_header().await }).await?;
            Event::Clock { time_ms: header.highest_time_ms() }
        }
        Question::Payouts { snapshot, accounts } => {
            let payouts = |it| async move { proofs::payouts(&it, snapshot, accounts).await };
            // That snapshot may be gone by now, and the next question has a later one.
            let answer = ask(members, payouts).await;
            Event::Payouts(answer.inspect_err(|why| debug!("no payouts: {why:#}")).ok())
        }
        Question::PaidOut(ref ids) => {
            let paid = members.paid_out(ids).await.inspect_err(|why| debug!("no payouts: {why:#}"));
            Event::PaidOut(paid.unwrap_or_default())
        }
    })
}

async fn open_offers<All: Members>(
    members: &All,
    address: Address,
    offers: &[Offered],
    asks_all: bool,
) -> Result<Vec<OffersSaid>> {
    let entries = &Vec::from_iter(offers.iter().map(|it| it.entry));
    let named = |node| async move {
        let it = members.member(node);
        let open = it.named_offers(address, entries).await?;
        Ok(OffersSaid { teller: asking::teller(members, &it), open })
    };
    let needs_others = |first: &OffersSaid| {
        (asks_all || offers.iter().any(|it| !first.open.contains(it)))
            && !mutant("wallet-asks-one-member-for-offers")
    };
    opinions(members, named, needs_others, |_| 0).await
}
