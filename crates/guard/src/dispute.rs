//! `Close`, `Contest`, and `Settle` or `Stay`: every member's duty at once, and a watchtower's.
//!
//! They always bid the dispute fee. That outbids any cheaper flood, a dearer one stops the window's
//! clock, and honest duplicates lose in the queue without paying.

use headwater_format::{Certificate, FuelEntry, HeadView, Manifest, Operation, Phase};
use headwater_mutants::mutant;

use crate::Context;
use crate::contest::{self, Moment, Pick};
use crate::fuel::{ExitFuel, cover, dispute_fee, spend, total};
use crate::lasting::Lasting;
use crate::offering::{Job, Offering};
use crate::staying::Staying;

#[derive(Default)]
pub(crate) struct Disputes {
    /// It outlasts an erased close too, as the contest that was signed for it can still be replayed.
    pick: Option<Pick<Certificate>>,
    pub staying: Staying,
}

impl Disputes {
    /// `lasting` is there for a guard that is [expecting higher](crate::Guard::expecting_higher).
    pub fn offer(&mut self, context: &Context, offering: &mut Offering, lasting: Option<&Lasting>) {
        let Some(operation) = self.due(context, offering, lasting) else {
            return offering.forget(|job| job == Job::Dispute);
        };
        if let Some(inputs) = inputs_for(context, offering) {
            let fee = context.fees.dispute_fee;
            offering.send(Job::Dispute, spend(&inputs, fee, Some(operation), &[], 1));
        }
    }

    fn due(
        &mut self,
        context: &Context,
        offering: &Offering,
        lasting: Option<&Lasting>,
    ) -> Option<Operation> {
        let (head, knows, on_ledger) = (context.life, context.knows, context.view.head.as_ref()?);
        let higher = knows.highest_accepted(on_ledger);
        let highest = higher.unwrap_or(&on_ledger.certificate);
        let fee = context.fees.dispute_fee;
        let keeps_its_fee = lasting.is_some_and(|it| it.fees(context.view, fee) < 2);
        match on_ledger.phase {
            Phase::Settled { .. } => None,
            _ if context.view.ending().is_some() => {
                self.staying.on_landed();
                None
            }
            _ if highest.header.last => {
                Some(Operation::Settle { head, last: Some(highest.clone()) })
            }
            Phase::Open => {
                let closer =
                    |it: &Certificate| offering.closer(context.manifest.at(it.header.edition()));
                let closer = closer(highest).or_else(|| closer(&on_ledger.certificate));
                let can_spare = offering.can_spare(Job::Dispute, &context.fuel, fee);
                let (_, by) = closer.filter(|_| knows.closing && can_spare && !keeps_its_fee)?;
                Some(Operation::Close { head, by, certificate: higher.cloned() })
            }
            Phase::Closed { blocks_left: 0, .. } => {
                Some(self.staying.settlement(context, on_ledger))
            }
            Phase::Closed { .. } if mutant("no-contest") => None,
            // It may take the last fee: `Settle` has no deadline, and anyone can pay for that.
            Phase::Closed { blocks_left, .. } => {
                let moment = Moment { blocks_left, keeps_its_fee };
                let accepts = |it: &_| on_ledger.accepts(it);
                let offer = contest::decide(&mut self.pick, moment, knows.certificates(), accepts);
                offer.map(|certificate| Operation::Contest { certificate })
            }
        }
    }
}

/// If it is enough, each dispute that remains can be built: one may spend every entry of the view.
pub fn exit_fuel(view: &HeadView, manifest: &Manifest, best: Option<&Certificate>) -> ExitFuel {
    // A close costs the ledger's fee, and brings in that of its certificate's manifest.
    let brought = best
        .filter(|_| !view.shows_close())
        .filter(|best| best.outranks(view.head.as_ref().map(|head| &head.certificate)));
    let brought = brought.map_or(0, |it| manifest.at(it.header.edition()).terms.dispute_fee);
    let fee = dispute_fee(view, &view.terms(manifest)).max(brought);
    ExitFuel { has: total(&view.fuel), needs: fee.saturating_mul(count_to_exit(view, best)) }
}

/// The disputes that it takes to get paid from this tip, if no higher certificate turns up.
fn count_to_exit(view: &HeadView, best: Option<&Certificate>) -> u64 {
    let Some(on_ledger) = &view.head else { return 2 };
    let higher = best.filter(|best| on_ledger.accepts(best));
    match on_ledger.phase {
        Phase::Settled { .. } => 0,
        _ if view.ending().is_some() => 0,
        _ if higher.unwrap_or(&on_ledger.certificate).header.last => 1,
        Phase::Open => 2,
        Phase::Closed { blocks_left, .. } => 1 + u64::from(blocks_left > 0 && higher.is_some()),
    }
}

/// The reserve if it can pay, and otherwise whatever there is: a dispute outbids the one routine offer
/// that may be using it.
fn inputs_for(context: &Context, offering: &Offering) -> Option<Vec<FuelEntry>> {
    let (fuel, fee) = (&context.fuel, context.fees.dispute_fee);
    offering
        .former_fuel(Job::Dispute, fuel.all(), fee)
        .or_else(|| {
            // Heads that share a fuel key start at different entries.
            let start = usize::from(context.life.0[0]) % fuel.reserve.len().max(1);
            let mut entries = fuel.reserve[start..].iter().chain(&fuel.reserve[..start]);
            entries.find(|it| it.entry.amount >= fee).map(|it| vec![*it])
        })
        .or_else(|| cover(fuel.all(), fee))
}
