//! `Close`, `Contest` and `Settle`: every member's duty at once, and a watchtower's.
//!
//! They always bid the dispute fee. That outbids any cheaper flood, a dearer one stops the window's
//! clock, and honest duplicates lose in the queue without paying.

use headwater_format::{Certificate, FuelEntry, HeadOnLedger, Operation, Phase, PublicKey};
use headwater_mutants::mutant;

use crate::Scene;
use crate::desk::{Desk, Job};
use crate::fuel::{cover, spend};

pub(crate) fn offer(scene: &Scene, desk: &mut Desk) {
    let Some(operation) = due(scene, desk.closer()) else {
        return desk.forget(|job| job == Job::Dispute);
    };
    if let Some(inputs) = fuel(scene, desk) {
        let fee = scene.market.dispute_fee;
        desk.send(Job::Dispute, spend(&inputs, fee, Some(operation), &[], 1));
    }
}

fn due(scene: &Scene, closer: Option<PublicKey>) -> Option<Operation> {
    let (head, on_ledger) = (scene.head, scene.view.head.as_ref()?);
    let higher = scene.knows.best.filter(|best| raises(best, on_ledger));
    let highest = higher.unwrap_or(&on_ledger.certificate);
    match on_ledger.phase {
        Phase::Settled { .. } => None,
        _ if highest.header.last => Some(Operation::Settle { head, last: Some(highest.clone()) }),
        Phase::Closed { blocks_left: 0, .. } => Some(Operation::Settle { head, last: None }),
        Phase::Closed { .. } if mutant("no-contest") => None,
        Phase::Closed { .. } => Some(Operation::Contest { certificate: higher?.clone() }),
        Phase::Open if scene.knows.closing => {
            Some(Operation::Close { head, by: closer?, certificate: higher.cloned() })
        }
        Phase::Open => None,
    }
}

/// Whether the ledger would take this header in place of its own. After a rollback deeper than
/// finality, a higher one may rest on erased events, and a close must go ahead without it.
pub(crate) fn raises(certificate: &Certificate, on_ledger: &HeadOnLedger) -> bool {
    let (header, theirs) = (&certificate.header, &on_ledger.certificate.header);
    header.number > theirs.number
        && header.deposits.count <= on_ledger.absorbed
        && header.withdrawals.first_unpaid <= theirs.withdrawals.count
}

/// The reserve if it can pay, and otherwise whatever there is: a dispute outbids any routine offer
/// that was using it.
fn fuel(scene: &Scene, desk: &Desk) -> Option<Vec<FuelEntry>> {
    let (purse, fee) = (&scene.purse, scene.market.dispute_fee);
    desk.former_fuel(Job::Dispute, purse.all(), fee)
        .or_else(|| {
            // Heads that share a fuel key start at different entries.
            let start = usize::from(scene.head.0[0]) % purse.reserve.len().max(1);
            let mut entries = purse.reserve[start..].iter().chain(&purse.reserve[..start]);
            entries.find(|fuel| fuel.entry.amount >= fee).map(|fuel| vec![*fuel])
        })
        .or_else(|| cover(purse.all(), fee))
}
