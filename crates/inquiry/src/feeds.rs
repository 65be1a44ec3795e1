//! All that one address did, from every round or from those that a member names.
//! See `journal/decisions/reading-every-round.md`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Result, ensure};
use headwater_format::Address;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_mutants::mutant;
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};

use crate::proofs::{NEAR_ROUNDS, stretches};
use crate::{Lie, Member, Round};

/// A page ends with the round that gives it this many, so that a reader who is behind walks little twice.
const PAGE_MOVEMENTS: usize = 2000;
/// The same for a reader with a low limit. Not every movement is one of its items.
const SHORT_PAGE_MOVEMENTS: usize = 256;
/// So many in the rounds at hand make a page for a reader that [`Depth::follows`].
const EARLY_MOVEMENTS: usize = 64;
/// The last page may be as long as this many. Otherwise a party that fills one while the barrier is
/// passed would never be told that it has caught up.
const LAST_PAGES: usize = 16;
/// While a party is busy, so many rounds are read without asking which of them concern it.
const UNNAMED_ROUNDS: u64 = 64;
/// Between distant members, up to so many are saved while a reader passes the barrier.
const BARRIER_ROUNDS: u64 = 4 * MAX_OPEN_ROUNDS;
const FETCHES_AHEAD: u64 = 3;
/// A reader that gets [`news`] is no more than so many rounds behind.
const NEWS_ROUNDS: u64 = 16;
/// Once in so much of the head's time, its page passes the barrier, so that it can hear `caught_up`.
const END_EVERY_MS: u64 = 2000;

/// A member could leave rounds out of those that it names. This says where that does no harm.
#[derive(Clone, Copy)]
pub struct Depth {
    /// Through this snapshot the address had no key, so there is nothing to hide.
    pub since: u64,
    /// The reader would notice.
    pub can_check: bool,
    /// The reader waits for news, so it would rather have some now than hear that they are all.
    pub follows: bool,
    /// The most items that the reader takes. The rest of a page is made again for its next.
    pub limit: Option<usize>,
}

/// All that an address did in some rounds.
pub struct Feed {
    pub movements: Vec<Movement>,
    pub through: u64,
    /// The member's newest snapshot, if the page is the last.
    pub end: Option<u64>,
    /// See [`headwater_book::Spends::is_far_behind`].
    pub is_far_behind: bool,
}

pub async fn feed(
    member: &impl Member,
    (party, lens): (Party, Lens),
    from: Cursor,
    depth: Depth,
) -> Result<Feed> {
    let (start, is_own) = (from.snapshot.max(1), member.is_own() && !member.reads_all());
    let proven = member.proven_saved();
    let mut feed = if is_own
        || (depth.can_check && !member.reads_all())
        || mutant("wallet-reads-only-named-rounds")
    {
        named_rounds(member, (party, lens), start..=u64::MAX, depth).await?
    } else if start <= depth.since && depth.since <= member.newest_header().await?.number {
        // Certified, as a number that is yet to come would move the cursor past rounds that nobody has read.
        named_rounds(member, (party, lens), start..=depth.since, depth).await?
    } else {
        every_round(member, party, start).await?
    };
    feed.movements.retain_mut(|it| it.cursor >= from && lens.show(it));
    keep_saved(member, address_of(party), &mut feed, start).await?;
    feed.end = feed.end.filter(|end| Some(*end) >= member.settled());
    ensure!(
        feed.end.is_none_or(|end| end >= proven),
        "it calls an old snapshot the newest, as snapshot {proven} is saved"
    );
    Ok(feed)
}

/// Ends the page before the first round that is not proven saved.
async fn keep_saved(
    member: &impl Member,
    address: Address,
    feed: &mut Feed,
    start: u64,
) -> Result<()> {
    let is_stalled = feed.end.is_none();
    let proven = match feed.through >= start {
        true => member.require_saved_through(feed.through, address, is_stalled).await,
        false => Ok(()),
    };
    // If that has failed, a transfer may still have its receipt. A deposit has none.
    let is_transfer = |it: &&Movement| !matches!(it.kind, MovementKind::Deposit { .. });
    if let Some(last) = feed.movements.iter().rfind(is_transfer) {
        member.require_saved(last.cursor.snapshot, last.id).await?;
    }
    if let Err(error) = proven
        && (error.is::<Lie>() || (!is_stalled && member.proven_saved() < start))
    {
        return Err(error);
    }
    let last = member.proven_saved().max(start - 1);
    if feed.through > last {
        feed.movements.retain(|it| it.cursor.snapshot <= last);
        (feed.through, feed.end) = (last, None);
    }
    Ok(())
}

async fn every_round(member: &impl Member, party: Party, start: u64) -> Result<Feed> {
    let (end, is_all) = member.end().await?;
    let (is_late, mut found, mut next) = (member.page_timer(), Vec::new(), start);
    while next <= end && !is_late() && found.len() < PAGE_MOVEMENTS {
        match member.scan(party, next..=end).await {
            Ok((more, last)) => (_, next) = (found.extend(more), last + 1),
            // The next page gets that error, and what is read so far is not lost with it.
            Err(error) if next > start && !error.is::<Lie>() => break,
            Err(error) => return Err(error),
        }
    }
    let is_far = |end: u64| !member.reads_all() && member.is_long_read(end.saturating_sub(next));
    let is_far_behind = is_far(end) && is_far(member.newest_header().await?.number);
    let (through, end) = (next - 1, (is_all && next > end).then_some(end));
    Ok(Feed { movements: found, through, end, is_far_behind })
}

/// The next rounds as soon as they are saved, if the reader keeps up with a busy party. The barrier
/// would hold each of them up until a later one is saved too.
async fn news(
    member: &impl Member,
    (party, lens): (Party, Lens),
    first: u64,
) -> Result<Option<Feed>> {
    let at_hand = |number| member.rounds_at_hand(number..=number);
    let before = (first.saturating_sub(UNNAMED_ROUNDS)..first).rev().flat_map(at_hand);
    let mut counts = before.map(|it| it.movements(lens, party).count());
    let add_if_few = |sum: usize, count| Some(sum + count).filter(|it| *it < EARLY_MOVEMENTS);
    let Some(last) = at_hand(first - 1).pop() else { return Ok(None) };
    if member.proven_saved() >= first.saturating_add(NEWS_ROUNDS)
        || counts.try_fold(0, add_if_few).is_some()
        || mutant("wallet-follows-behind-the-barrier")
    {
        return Ok(None);
    }
    let rounds = match member.new_rounds(first).await {
        Some(Ok(rounds)) => rounds,
        Some(Err(error)) if error.is::<Lie>() => return Err(error),
        _ => return Ok(None),
    };
    let spell = |it: &Round| it.applied.header.time_ms / END_EVERY_MS;
    if rounds.iter().any(|it| spell(it) != spell(&last)) && !mutant("wallet-gives-only-news") {
        return Ok(None);
    }
    let movements = rounds.iter().flat_map(|it| it.movements(lens, party)).collect();
    let through = first - 1 + rounds.len() as u64;
    Ok(Some(Feed { movements, through, end: None, is_far_behind: false }))
}

/// Reads the rounds at hand, and more if the party is in the last few. It is then likely to be in
/// most, and a member's list of its movements would cost more than the rounds do.
async fn while_busy(
    member: &impl Member,
    (party, lens): (Party, Lens),
    wanted: RangeInclusive<u64>,
    (enough, most): (usize, usize),
) -> Result<Feed> {
    let (through, last) = (wanted.start() - 1, *wanted.end());
    let mut feed = Feed { movements: Vec::new(), through, end: None, is_far_behind: false };
    let add = |feed: &mut Feed, rounds: Vec<Arc<Round>>, most| {
        rounds.iter().all(|round| {
            feed.movements.extend(round.movements(lens, party));
            feed.through += 1;
            feed.movements.len() < most
        })
    };
    let is_busy = |through: u64| {
        let near = (through.saturating_sub(NEAR_ROUNDS)..=through).rev();
        let mut rounds = near.flat_map(|it| member.rounds_at_hand(it..=it));
        rounds.any(|it| it.movements(lens, party).next().is_some())
    };
    // Each step doubles the rounds so far, so that a short page is not cut from a long scan.
    while feed.movements.len() < most
        && let step = (feed.through + 1..=last.min(feed.through + 1 + (feed.through - through)))
        && !step.is_empty()
        && let Some((more, through)) = member.scan_at_hand(party, step)
    {
        feed.movements.extend(more);
        feed.through = through;
    }
    while feed.movements.len() < most
        && let rounds = member.rounds_at_hand(feed.through + 1..=last)
        && !rounds.is_empty()
        && add(&mut feed, rounds, most)
    {}
    if feed.movements.len() < enough && is_busy(feed.through) {
        let farthest = last.min(feed.through + UNNAMED_ROUNDS);
        let read_through = async |feed: &mut Feed, end: u64, most| {
            while feed.through < end {
                let rounds = member.rounds(feed.through + 1..=end).await?;
                // Rounds that are too large for one reply would push each other out of memory.
                if rounds.len() as u64 == UNNAMED_ROUNDS {
                    read_ahead(member, feed.through + UNNAMED_ROUNDS + 1..=last);
                }
                if !add(feed, rounds, most) {
                    break;
                }
            }
            anyhow::Ok(())
        };
        // The barrier takes a round, so a reader who is behind must not wait for it on each page.
        if !mutant("wallet-asks-for-the-end-on-each-page") {
            read_through(&mut feed, member.proven_saved().min(farthest), most).await?;
        }
        if feed.movements.len() < enough && feed.through < farthest {
            let (end, is_all) = member.end().await?;
            let pages = if mutant("wallet-cuts-its-last-page") { 1 } else { LAST_PAGES };
            let is_near = end.saturating_sub(feed.through) <= BARRIER_ROUNDS;
            read_through(&mut feed, end.min(if is_near { last } else { farthest }), pages * most)
                .await?;
            feed.end = (is_all && feed.through >= end).then_some(feed.through);
        }
    }
    Ok(feed)
}

/// Fetching and checking take most of a late reader's time, so the next ones run beside its pages.
fn read_ahead(member: &impl Member, rest: RangeInclusive<u64>) {
    let (first, last) = (*rest.start(), member.proven_saved().min(*rest.end()));
    let starts = (0..FETCHES_AHEAD).map(|count| first + count * UNNAMED_ROUNDS);
    for start in starts.take_while(|start| start + UNNAMED_ROUNDS < last) {
        member.expect_read(start..=start + UNNAMED_ROUNDS - 1);
    }
}

async fn named_rounds(
    member: &impl Member,
    (party, lens): (Party, Lens),
    wanted: RangeInclusive<u64>,
    depth: Depth,
) -> Result<Feed> {
    let most = depth.limit.map_or(PAGE_MOVEMENTS, |limit| SHORT_PAGE_MOVEMENTS.max(2 * limit));
    let enough = if depth.follows { EARLY_MOVEMENTS } else { most };
    let last = *wanted.end();
    if depth.follows
        && last == u64::MAX
        && let Some(news) = news(member, (party, lens), *wanted.start()).await?
    {
        return Ok(news);
    }
    let first = while_busy(member, (party, lens), wanted, (enough, most)).await?;
    if first.end.is_some() || first.movements.len() >= enough {
        return Ok(first);
    }
    let (mut found, next) = (first.movements, first.through + 1);
    let page = member.named_rounds(party, lens, next).await?;
    // Rounds are read whole, so the next page begins after the last that this one names.
    let (named, said) = (BTreeSet::from_iter(page.snapshots), page.read_through);
    let said = named.last().map_or(said, |last| said.max(*last)).max(next - 1);
    let named = named.into_iter().filter(|it| (next..=last).contains(it));
    let (more, cut_at) = movements_in(member, (party, lens), stretches(named.collect())).await?;
    found.extend(more);
    let whole = said.min(last).max(next - 1);
    let through = cut_at.unwrap_or(whole);
    let end = (page.is_last && said == through).then_some(said);
    Ok(Feed { movements: found, through, end, is_far_behind: false })
}

/// As [`crate::Proofs::sift`], but it fetches no round that another reader's fetch has scanned.
async fn movements_in(
    member: &impl Member,
    (party, lens): (Party, Lens),
    stretches: Vec<RangeInclusive<u64>>,
) -> Result<(Vec<Movement>, Option<u64>)> {
    let (mut found, mut unread) = (Vec::new(), Vec::new());
    for (mut next, last) in stretches.into_iter().map(RangeInclusive::into_inner) {
        while next <= last {
            let (more, through) = member.scan_at_hand(party, next..=last).unwrap_or_else(|| {
                unread.push(next);
                (Vec::new(), next)
            });
            found.extend(more);
            next = through + 1;
        }
    }
    let unread =
        unread.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..=run[run.len() - 1]).collect();
    let pick = move |it: &Round| it.movements(lens, party).collect();
    let (more, cut_at) = member.sift(unread, pick).await?;
    found.retain(|it| cut_at.is_none_or(|last| it.cursor.snapshot <= last));
    found.extend(more);
    found.sort_by_key(|it| it.cursor.snapshot);
    Ok((found, cut_at))
}

/// A wallet reads only addresses and accounts.
pub fn address_of(party: Party) -> Address {
    match party {
        Party::Address(address) | Party::Account(address) => address,
        Party::Owner(_) | Party::Everyone => unreachable!("a wallet has no such feed"),
    }
}
