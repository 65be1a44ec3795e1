//! `Close`, `Contest` and `Settle`: every member's duty at once, and a watchtower's.
//!
//! They always bid the dispute fee. That outbids any cheaper flood, a dearer one stops the window's
//! clock, and honest duplicates lose in the queue without paying.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Certificate, FuelEntry, Gain, HeadOnLedger, HeadView, Header, Manifest, Operation, Phase, Rank,
    UNBROKEN_RUN_BLOCKS,
};
use headwater_mutants::mutant;

use crate::Context;
use crate::fuel::{ExitFuel, cover, dispute_fee, spend, total};
use crate::offering::{Job, Offering};

/// Liars can show certificates one by one, to have a contest paid for each. But an owner that has
/// lost data may get a saved one from an honest peer at any time. So such contests have a few turns.
const SHOWN_TURNS: usize = 3;
/// The last turn leaves a block to spare.
const LAST_TURN_BLOCKS: u64 = 3;
/// With this many left, the longest replacement still leaves a block to contest in again.
const IN_TIME_BLOCKS: u64 = FINALITY_BLOCKS + 2;
/// The turn that outlasts any one rollback, with blocks to spare.
const SAFE_TURN_BLOCKS: u64 = UNBROKEN_RUN_BLOCKS + 1;
/// A contest between turns needs its own fee, the last turn's, and one for pages.
const FEES_BETWEEN_TURNS: u64 = 3;

/// The rank of the first contest of some kind that this guard offered.
#[derive(Default, Clone, Copy)]
struct FirstContest(Option<Rank>);

impl FirstContest {
    /// False until the ledger has reached it, and again if a rollback erases that.
    fn is_on_chain(self, on_ledger: &HeadOnLedger) -> bool {
        self.0.is_some_and(|rank| rank <= on_ledger.certificate.rank())
    }
}

#[derive(Default)]
pub(crate) struct Disputes {
    /// With a certificate of the owner's own.
    own: FirstContest,
    /// With ones that others first showed after the close: one for each turn.
    shown: [FirstContest; SHOWN_TURNS],
    /// The highest rank that was known in time. Whenever it is a gain, it needs no turn of its own.
    known_in_time: Option<Rank>,
    /// With certificates that came after the safe turn: one for each block that is still in time. They are
    /// counted, as a liar can buy a block to have those come again.
    just_in_time: [FirstContest; (SAFE_TURN_BLOCKS - IN_TIME_BLOCKS) as usize],
}

impl Disputes {
    pub fn offer(&mut self, context: &Context, offering: &mut Offering) {
        let Some(operation) = self.due(context, offering) else {
            return offering.forget(|job| job == Job::Dispute);
        };
        if let Some(inputs) = inputs_for(context, offering) {
            let fee = context.fees.dispute_fee;
            offering.send(Job::Dispute, spend(&inputs, fee, Some(operation), &[], 1));
        }
    }

    fn note_known(&mut self, rank: Rank, blocks_left: u64, on_ledger: &HeadOnLedger) {
        if blocks_left < IN_TIME_BLOCKS || self.known_in_time >= Some(rank) {
            return;
        }
        if blocks_left < SAFE_TURN_BLOCKS {
            let unused = self.just_in_time.iter_mut().find(|it| !it.is_on_chain(on_ledger));
            let Some(first) = unused else { return };
            first.0.get_or_insert(rank);
        }
        self.known_in_time = Some(rank);
    }

    fn due(&mut self, context: &Context, offering: &Offering) -> Option<Operation> {
        let (head, knows, on_ledger) = (context.head, context.knows, context.view.head.as_ref()?);
        let higher = knows.highest_accepted(on_ledger);
        let highest = higher.unwrap_or(&on_ledger.certificate);
        let can_spare = offering.can_spare(Job::Dispute, &context.fuel, context.fees.dispute_fee);
        let blocks_left = match on_ledger.phase {
            Phase::Settled { .. } => return None,
            _ if highest.header.last => {
                return Some(Operation::Settle { head, last: Some(highest.clone()) });
            }
            Phase::Open => {
                let closer =
                    |it: &Certificate| offering.closer(context.manifest.at(it.header.edition()));
                let closer = closer(highest).or_else(|| closer(&on_ledger.certificate));
                let (_, by) = closer.filter(|_| knows.closing && can_spare)?;
                return Some(Operation::Close { head, by, certificate: higher.cloned() });
            }
            Phase::Closed { blocks_left: 0, .. } => {
                return Some(Operation::Settle { head, last: None });
            }
            Phase::Closed { .. } if mutant("no-contest") => return None,
            Phase::Closed { blocks_left, .. } => blocks_left,
        };
        // A bought block can wind the window back, and it must not end with no turn.
        if blocks_left > LAST_TURN_BLOCKS && has_fees_to_spare(context, offering) {
            self.shown[SHOWN_TURNS - 1] = FirstContest::default();
        }
        let certificate = higher?;
        let headers = [&on_ledger.certificate.header, &certificate.header];
        let is_gain = may_be_worth_a_fee(headers, context, offering);
        self.note_known(certificate.rank(), blocks_left, on_ledger);
        // The last fee waits for as long as is safe, as more fuel or a better certificate may come.
        // But `Settle` has no deadline, and anyone can pay for it, while a gain is lost for good.
        let can_spare = can_spare || (blocks_left <= SAFE_TURN_BLOCKS && is_gain);
        let (first, is_due) = if knows.own.is_some_and(|own| on_ledger.accepts(own)) {
            // Whoever has only one fee left had better save the money than hasten its theft.
            let is_due = can_spare || !self.own.is_on_chain(on_ledger);
            (&mut self.own, is_due)
        } else {
            let terms = context.view.terms(context.manifest);
            let is_time: [_; SHOWN_TURNS] = [
                terms.is_second_half(blocks_left),
                blocks_left <= SAFE_TURN_BLOCKS,
                blocks_left <= LAST_TURN_BLOCKS,
            ];
            let turn = self.shown.iter().position(|it| !it.is_on_chain(on_ledger));
            let Some(turn) = turn.filter(|&turn| is_time[turn]) else {
                // From here on, each block of waiting lets a shallower rollback erase the contest.
                let is_owed =
                    is_gain && can_spare && self.known_in_time > Some(on_ledger.certificate.rank());
                let is_due = blocks_left < SAFE_TURN_BLOCKS
                    && (is_owed || pays_for_itself(headers, context, offering));
                return is_due.then(|| Operation::Contest { certificate: certificate.clone() });
            };
            (&mut self.shown[turn], can_spare)
        };
        is_due.then(|| {
            first.0.get_or_insert(certificate.rank());
            Operation::Contest { certificate: certificate.clone() }
        })
    }
}

/// What a contest would gain the member. None for a watchtower, which does not know whose it is.
fn own_gain(headers: [&Header; 2], context: &Context, offering: &Offering) -> Option<Gain> {
    let funds = context.manifest.funds_of(&offering.closers.first()?.public())?;
    Some(context.manifest.gain(&funds, headers, context.fees.dispute_fee))
}

/// Whether a contest would gain the member more than its fee, so that no liar can drain it that way.
fn pays_for_itself(headers: [&Header; 2], context: &Context, offering: &Offering) -> bool {
    own_gain(headers, context, offering) > Some(Gain::Small) && has_fees_to_spare(context, offering)
}

fn has_fees_to_spare(context: &Context, offering: &Offering) -> bool {
    let fees = context.fees.dispute_fee.saturating_mul(FEES_BETWEEN_TURNS);
    offering.can_spare(Job::Dispute, &context.fuel, fees)
}

/// A watchtower goes by any member's gain.
fn may_be_worth_a_fee(headers: [&Header; 2], context: &Context, offering: &Offering) -> bool {
    let (manifest, fee) = (context.manifest, context.fees.dispute_fee);
    let members = manifest.at(headers[1].edition()).members.iter();
    let anyones = || members.map(|it| manifest.gain(&it.keys.funds, headers, fee)).max();
    own_gain(headers, context, offering).or_else(anyones) > Some(Gain::UnderFee)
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
        _ if higher.unwrap_or(&on_ledger.certificate).header.last => 1,
        Phase::Open => 2,
        Phase::Closed { blocks_left, .. } => 1 + u64::from(blocks_left > 0 && higher.is_some()),
    }
}

/// The reserve if it can pay, and otherwise whatever there is: a dispute outbids any routine offer
/// that was using it.
fn inputs_for(context: &Context, offering: &Offering) -> Option<Vec<FuelEntry>> {
    let (fuel, fee) = (&context.fuel, context.fees.dispute_fee);
    offering
        .former_fuel(Job::Dispute, fuel.all(), fee)
        .or_else(|| {
            // Heads that share a fuel key start at different entries.
            let start = usize::from(context.head.0[0]) % fuel.reserve.len().max(1);
            let mut entries = fuel.reserve[start..].iter().chain(&fuel.reserve[..start]);
            entries.find(|it| it.entry.amount >= fee).map(|it| vec![*it])
        })
        .or_else(|| cover(fuel.all(), fee))
}
