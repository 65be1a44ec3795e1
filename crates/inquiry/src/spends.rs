//! Paging through what an address spent, where wallets before 0.8.0 left their memos.

use anyhow::Result;
use headwater_book::old::Memo;
use headwater_book::{Spend, Spends};
use headwater_format::{Address, Asset, TransferId};
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};

use crate::asking::first_kept_after;
use crate::{Depth, Members, Proofs, ask, feed, time_before};

/// See [`headwater_book::Question::Spends`].
pub(crate) async fn page<All: Members>(
    members: &All,
    address: Address,
    first: u64,
    depth: Depth,
) -> Result<Spends> {
    let party = (Party::Address(address), Lens::of(Asset::COIN));
    let read = |member: All::Member| async move {
        let feed = feed(&member, party, Cursor::start_of(first), depth).await?;
        let has_memos = |it: &&Movement| !member.has_only_links_from(it.cursor.snapshot);
        Ok(Spends {
            gone_until_ms: None,
            ends_memos: false,
            swept_in: sweeps_in(feed.movements.iter().filter(has_memos)),
            spends: spends_in(feed.movements),
            through: feed.through,
            is_last: feed.end.is_some(),
            is_far_behind: feed.is_far_behind,
        })
    };
    let kept = match ask(members, read).await {
        Ok(spends) => return Ok(spends),
        Err(error) => first_kept_after::<All>(first, error)?,
    };
    let gap = |member: All::Member| async move {
        let gone_until_ms = Some(time_before(&member, kept).await?);
        let ends_memos = member.has_only_links_from(kept);
        Ok(Spends { gone_until_ms, ends_memos, through: kept - 1, ..Spends::default() })
    };
    ask(members, gap).await
}

/// The sweeps that an address got before the first of its spends among these, which must be from
/// before version 3.
pub fn sweeps_in<'a>(
    movements: impl IntoIterator<Item = &'a Movement>,
) -> Vec<(TransferId, Address)> {
    let mut sweeps = Vec::new();
    for Movement { id, kind, .. } in movements {
        match kind {
            MovementKind::Spent { outputs, .. } if !Memo::returns_loan(outputs) => break,
            MovementKind::Received { reference, from, .. }
                if Memo::in_reference(reference) == Some(Memo::Moved) =>
            {
                sweeps.extend(from.iter().map(|from| (*id, *from)))
            }
            _ => {}
        }
    }
    sweeps
}

pub fn spends_in(movements: impl IntoIterator<Item = Movement>) -> Vec<Spend> {
    let mut spends = Vec::<Spend>::new();
    for Movement { cursor: Cursor { snapshot, .. }, id: transfer, kind, .. } in movements {
        match (kind, spends.last_mut()) {
            (MovementKind::Spent { inputs, outputs }, _) => {
                spends.push(Spend { snapshot, transfer, inputs, outputs, first_withdrawal: None })
            }
            (MovementKind::Withdrawal { number, .. }, Some(spend))
                if spend.transfer == transfer =>
            {
                spend.first_withdrawal.get_or_insert(number);
            }
            _ => {}
        }
    }
    spends
}
