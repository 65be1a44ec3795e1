//! Paging through a book's links.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use headwater_book::{Event, Links, Proven, SavedLink};
use headwater_format::{Address, AppliedRound, TransferId};
use headwater_mutants::mutant;

use crate::asking::first_kept_after;
use crate::proofs::stretches;
use crate::{Lack, Lie, LinksFrom, Member, Members, Proofs, ask, time_before};

const UNNAMED_STRETCHES: usize = 10;

/// See [`headwater_book::Question::Links`].
pub(crate) async fn page<All: Members>(
    members: &All,
    book: Address,
    after: (TransferId, u64),
) -> Result<Links> {
    let first = match ask(members, |it| async move { links_after(&it, book, after).await }).await {
        Ok(links) => return Ok(links),
        Err(error) => first_kept_after::<All>(after.1, error)?,
    };
    ask(members, |it| async move { links_kept(&it, book, first).await }).await
}

/// Some of the links that follow `after`, which is in `snapshot`.
pub async fn links_after(
    member: &impl Member,
    book: Address,
    (after, snapshot): (TransferId, u64),
) -> Result<Links> {
    let proven = member.proven_saved();
    let end = member.record_to_sign_on(book).await;
    match &end {
        // An old record could hide that a token has been taken away.
        Ok(end) if end.snapshot < proven => {
            bail!("it is behind snapshot {proven}, which is saved")
        }
        Ok(end) if end.record.last == after => {
            return Ok(Links { end: Some(*end), ..Links::default() });
        }
        // `after` need not be the last link of its snapshot.
        Ok(end) => ensure!(end.snapshot >= snapshot, "it is behind the journal"),
        Err(error) if error.is::<Lie>() => return end.map(|_| Links::default()),
        // In a stall there is no record, and the links that are saved are still news.
        Err(_) => {}
    }
    let from =
        if after == TransferId::default() { LinksFrom::Start } else { LinksFrom::After(after) };
    let mut links = named_links(member, book, from, end.as_ref().ok()).await?;
    links.links.drain(..place_after(&links.links, after));
    if links.links.is_empty() {
        return end.and(Err(anyhow!("it does not give the links that {book} has")));
    }
    Ok(links)
}

/// The same from the snapshot `first` on, where the member's history begins.
async fn links_kept(member: &impl Member, book: Address, first: u64) -> Result<Links> {
    let end = member.record(book).await?;
    let mut links = named_links(member, book, LinksFrom::Snapshot(first), Some(&end)).await?;
    links.end = links.end.or(links.links.is_empty().then_some(end));
    // Another firm's may have left out the first few that it has.
    let unseen_ms = links.links.first().map_or(end.time_ms, |link| link.time_ms);
    let gone_ms = time_before(member, first).await?;
    let is_own = member.is_own() || mutant("wallet-believes-where-a-gap-ends");
    links.gone_until_ms = Some(if is_own { gone_ms } else { gone_ms.max(unseen_ms) });
    links.kept_from = (!is_own).then_some((first, gone_ms));
    Ok(links)
}

/// See [`headwater_book::Question::Rounds`].
pub(crate) async fn search<All: Members>(
    members: &All,
    book: Address,
    (first, last): (u64, u64),
) -> Result<Event> {
    let read = |member: All::Member| async move {
        let (mut next, mut has_link, mut until_ms) = (first, false, None);
        while next <= last {
            let rounds = member.rounds(next..=last).await?;
            ensure!(!rounds.is_empty(), "it has no such snapshot");
            next += rounds.len() as u64;
            for round in rounds.iter().map(|it| &it.applied) {
                let is_linked =
                    !links_in(round, book).is_empty() && !mutant("wallet-overlooks-hidden-links");
                if is_linked || until_ms.is_none() {
                    until_ms = Some(round.header.highest_time_ms());
                }
                has_link |= is_linked;
            }
        }
        Ok(Event::Rounds { has_link, until_ms })
    };
    match ask(members, read).await {
        Err(error) if matches!(All::lack_in(&error), Some(Lack::GoneBefore(_))) => {
            Ok(Event::Rounds { has_link: false, until_ms: None })
        }
        answer => answer,
    }
}

/// The member only names the rounds. The links are taken from those, once they are checked.
async fn named_links(
    member: &impl Member,
    book: Address,
    from: LinksFrom,
    end: Option<&Proven>,
) -> Result<Links> {
    let (named, is_full) = member.named_links(book, from).await?;
    let named: BTreeSet<_> =
        named.into_iter().filter(|it| end.is_none_or(|end| *it <= end.snapshot)).collect();
    let mut wanted = stretches(named.into_iter().collect());
    // A book that is in nearly every round is likely to go on so, and its links are not read twice.
    if let (Some(end), [only], true) = (end, &wanted[..], is_full) {
        let (size, next) = (only.end() - only.start() + 1, only.end() + 1);
        let starts = (next..=end.snapshot).step_by(size as usize).take(UNNAMED_STRETCHES);
        wanted.extend(starts.map(|first| first..=end.snapshot.min(first + size - 1)));
    }
    let (links, _) = member.sift(wanted, move |it| links_in(&it.applied, book)).await?;
    let last = links.last().map(|link| (link.snapshot, link.body.id()));
    if let Some((snapshot, id)) = last.filter(|_| !mutant("wallet-reads-hidden-links")) {
        member.require_saved(snapshot, id).await?;
    }
    let end = end.copied().filter(|end| last.is_some_and(|it| it.1 == end.record.last));
    Ok(Links { links, end, ..Links::default() })
}

/// Rounds are read whole, so the first may have `after`, and links before it.
pub(crate) fn place_after(links: &[SavedLink], after: TransferId) -> usize {
    let mut first_round = links.iter().take_while(|it| it.snapshot == links[0].snapshot);
    first_round.position(|link| link.body.id() == after).map_or(0, |at| at + 1)
}

pub(crate) fn links_in(round: &AppliedRound, book: Address) -> Vec<SavedLink> {
    let (header, mut links) = (&round.header, Vec::new());
    // The header counts withdrawals up to the round's end.
    let mut number = header.withdrawals.count;
    for body in round.transfers.iter().rev().map(|it| &it.transfer.body) {
        let withdrawals = body.view().withdrawal_numbers();
        number = number.saturating_sub(withdrawals);
        if body.link().is_some_and(|link| link.book == book) {
            links.push(SavedLink {
                snapshot: header.number,
                time_ms: header.highest_time_ms(),
                first_withdrawal: (withdrawals > 0).then_some(number),
                body: body.clone(),
            });
        }
    }
    links.reverse();
    links
}
