//! Finds the inputs of pending transfers whose deposits a stay has refunded.
//!
//! An entry's id does not name its deposit, so only the rounds that the stay undoes can tell.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshDeserialize;
use headwater_format::{Beginning, Body, EntryId, EventKind, HeadEvent};
use headwater_mutants::mutant;

use crate::{Database, Log, Record, Summary};

/// Call it before those rounds go. It keeps what a start that was cut short has found.
pub(super) fn note(
    log: &mut Log,
    db: &Database,
    facts: &Summary,
    stay: &Beginning,
) -> io::Result<()> {
    let mut gone = BTreeSet::from_iter(facts.staying.paid_out.unspent.iter().copied());
    for event in events_after(db, facts, stay) {
        if let EventKind::Absorbed { id, entries, .. } = event.kind {
            gone.extend((0..entries.len()).map(|at| EntryId::of_deposit(id, at)));
        }
    }
    if gone.is_empty() || mutant("forget-refunded-deposits") {
        return Ok(());
    }
    // A maker that is only watched has a mark at its end.
    let transfers = facts.pending.iter().flat_map(|it| it.transfers());
    let bodies = transfers.filter_map(|mut bytes| Body::deserialize(&mut bytes).ok());
    let mut staying = facts.staying.clone();
    staying.paid_out.unspent =
        bodies.flat_map(|it| it.inputs).filter(|it| gone.remove(it)).collect();
    log.append(&[Record::Staying(staying)])
}

/// Of the rounds that build on the settled snapshot. It may have credited those of any other.
fn events_after(db: &Database, facts: &Summary, stay: &Beginning) -> Vec<HeadEvent> {
    let (mut tip, mut events) = (stay.after, Vec::new());
    while let Ok(Some(round)) = db.round(tip.number + 1)
        && round.header.previous == tip.hash
    {
        events.extend_from_slice(&round.inputs.events);
        tip = round.header.reference();
    }
    let chosen = facts.chosen.iter().filter(|it| it.previous == tip.hash);
    events.extend(chosen.flat_map(|it| it.events.iter().cloned()));
    events
}
