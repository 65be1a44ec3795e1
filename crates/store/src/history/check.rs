//! Checks rounds from anyone against their headers, and the headers against each other.

use headwater_format::{
    Address, AppliedRound, AppliedTransfer, BrokenChain, Claim, Hash, Header, HeaderChain,
    Manifest, TransferId, all_valid, merkle, record_hash,
};

use crate::{Party, movements};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("snapshot {number} fails its checks: {why}")]
pub struct FalseRound {
    pub number: u64,
    pub why: String,
}

/// Returns the ids of each round's transfers. `previous` is the header before the first, if known.
///
/// This ties all to the last header. The caller must have a reason to trust that one.
pub fn check_rounds<'a>(
    manifest: &Manifest,
    previous: Option<&'a Header>,
    rounds: &'a [AppliedRound],
) -> Result<Vec<Vec<TransferId>>, FalseRound> {
    let mut claims = Vec::new();
    let ids = check_stretch(manifest, previous, rounds, |_| true, &mut claims)?;
    require_signed(rounds, &claims).map(|()| ids)
}

/// For what [`crate::Database::excerpts`] gave. Returns the first few of the `wanted` rounds, each of
/// which every member has signed, or a later one that follows from it.
pub fn check_excerpts<'a>(
    manifest: &Manifest,
    rounds: &'a [AppliedRound],
    wanted: &[u64],
) -> Result<Vec<&'a AppliedRound>, FalseRound> {
    let is_wanted = |round: &AppliedRound| wanted.binary_search(&round.header.number).is_ok();
    let (whole, mut claims) =
        (Vec::from_iter(rounds.iter().filter(|it| is_wanted(it))), Vec::new());
    for (at, round) in whole.iter().enumerate() {
        require(round, wanted.get(at) == Some(&round.header.number), "it is out of turn")?;
    }
    for stretch in rounds.split_inclusive(|round| round.certificate.is_some()) {
        let last = &stretch[stretch.len() - 1];
        require(last, last.certificate.is_some(), "no certificate backs it")?;
        check_stretch(manifest, None, stretch, is_wanted, &mut claims)?;
    }
    require_signed(rounds, &claims).map(|()| whole)
}

/// Checks all headers, and the contents of each round that `is_whole`. Signatures go to `claims`.
fn check_stretch<'a>(
    manifest: &Manifest,
    mut previous: Option<&'a Header>,
    rounds: &'a [AppliedRound],
    is_whole: impl Fn(&AppliedRound) -> bool,
    claims: &mut Vec<Claim>,
) -> Result<Vec<Vec<TransferId>>, FalseRound> {
    let (mut chain, mut all_ids) = (HeaderChain::new(manifest, previous), Vec::new());
    for round in rounds {
        let AppliedRound { header, certificate, transfers, .. } = round;
        let signatures = chain.push(header, certificate.as_ref());
        let fail = |why: BrokenChain| FalseRound { number: header.number, why: why.to_string() };
        claims.extend(signatures.map_err(fail)?);
        let before = previous.replace(header);
        if !is_whole(round) {
            continue;
        }
        let ids: Vec<_> = transfers.iter().map(|applied| applied.transfer.id()).collect();
        require(
            round,
            names_transfers(header, ids.iter().map(|id| Hash(id.0)).collect()),
            "its transfers are not those that its header names",
        )?;
        let is_recorded = match header.record() {
            Some(record) => Some(record) == record_of(round),
            None => is_plausible(manifest.first(), before, round, &ids, claims),
        };
        require(round, is_recorded, "its record of payers, signatures or deposits is wrong")?;
        all_ids.push(ids);
    }
    Ok(all_ids)
}

/// Whether its header vouches for all of it. One of version 1 does not.
pub fn is_as_recorded(round: &AppliedRound) -> bool {
    let ids = round.transfers.iter().map(|it| Hash(it.transfer.id().0)).collect();
    names_transfers(&round.header, ids)
        && round.header.record().is_some_and(|record| Some(record) == record_of(round))
}

fn require(round: &AppliedRound, holds: bool, why: &str) -> Result<(), FalseRound> {
    if holds { Ok(()) } else { Err(FalseRound { number: round.header.number, why: why.into() }) }
}

fn require_signed(rounds: &[AppliedRound], claims: &[Claim]) -> Result<(), FalseRound> {
    let why = "a signature up to it is wrong";
    rounds.last().map_or(Ok(()), |last| require(last, all_valid(claims), why))
}

pub(super) fn names_transfers(header: &Header, ids: Vec<Hash>) -> bool {
    ids.len() == header.transfer_count as usize
        && merkle::root(header.transfer_leaves(ids)) == header.transfers_root
}

fn record_of(AppliedRound { events, transfers, .. }: &AppliedRound) -> Option<Hash> {
    let debits =
        transfers.iter().flat_map(|it| it.debits.iter().map(|debit| (it.position, debit.clone())));
    let witnesses = transfers.iter().map(|applied| &applied.transfer.witnesses[..]);
    // The hash has the debits as one list, so this is what ties each to its transfer.
    let has_debits =
        |it: &AppliedTransfer| it.debits.is_empty() == it.transfer.body.money_inputs().is_empty();
    let is_shaped =
        transfers.iter().all(has_debits) && transfers.is_sorted_by(|a, b| a.position < b.position);
    is_shaped.then(|| record_hash(events, &debits.collect::<Vec<_>>(), witnesses))
}

/// A version 1 header names neither payers nor deposits. So each payer must have signed, and all
/// must add up to the header's totals. No key had been replaced yet, so the address says whose it is.
fn is_plausible(
    manifest: &Manifest,
    previous: Option<&Header>,
    round: &AppliedRound,
    ids: &[TransferId],
    claims: &mut Vec<Claim>,
) -> bool {
    let is_paid_for = |AppliedTransfer { transfer, debits, .. }: &AppliedTransfer| {
        let paid: u128 = transfer.body.outputs.iter().map(|it| u128::from(it.amount)).sum();
        let has_signed =
            |address: Address| transfer.witnesses.iter().any(|by| address.is_spendable_by(&by.key));
        paid == debits.iter().map(|debit| u128::from(debit.amount)).sum::<u128>()
            && debits.len() <= transfer.body.inputs.len()
            && debits.iter().all(|debit| has_signed(debit.address))
    };
    let transfers = &round.transfers;
    claims.extend(transfers.iter().zip(ids).flat_map(|(it, id)| it.transfer.claims(*id)));
    transfers.is_sorted_by(|a, b| a.position < b.position)
        && transfers.iter().all(is_paid_for)
        && previous.is_none_or(|previous| adds_up(manifest, previous, round))
}

fn adds_up(manifest: &Manifest, previous: &Header, round: &AppliedRound) -> bool {
    let totals = |header: &Header| -> Vec<i128> {
        let all = header.member_totals.iter().chain([&header.other_owners.total]);
        all.map(|&total| total.into()).collect()
    };
    let mut expected = totals(previous);
    for movement in movements(round, Party::Everyone) {
        let mut funds = manifest.members.iter().map(|card| card.keys.funds);
        let owner = funds.position(|key| key == movement.address.owner);
        let Some(total) = expected.get_mut(owner.unwrap_or(manifest.members.len())) else {
            return false;
        };
        *total += movement.change();
    }
    expected == totals(&round.header)
}
