//! An amendment's work on the ledger: the headers that it must see, and the `Amend`.

use headwater_format::{HeadOnLedger, Header, Operation};
use headwater_mutants::mutant;

use crate::Context;
use crate::bidding::{DutyOrder, Waits, Work};
use crate::funding::{offer_routine, show};
use crate::offering::{Job, Offering};

/// An amendment cannot be called off, so one whose joiner never catches up must go on all the same.
const JOINER_BLOCKS: u64 = 45;

/// Rises with each header that the ledger must have. The old manifest's last is one of them, for a
/// member that has missed it: its peers have turned, and no longer link under that manifest.
pub(crate) fn stage(header: &Header) -> (u32, bool, bool) {
    (
        header.edition(),
        header.next().is_some(),
        header.turns_to().is_some() && !mutant("keep-the-last-header-back"),
    )
}

pub(crate) fn offer(
    context: &Context,
    on_ledger: &HeadOnLedger,
    (duty, awaits_joiners): (DutyOrder, bool),
    offering: &mut Offering,
    waits: &mut Waits,
) {
    let theirs = &on_ledger.certificate.header;
    let higher = context.knows.highest_accepted(on_ledger);
    let sync = higher.filter(|it| stage(&it.header) > stage(theirs));
    let amend = || {
        let next = theirs.next().filter(|_| on_ledger.announced().is_none())?;
        let mut known = context.coming.into_iter().chain([context.manifest]);
        let manifest = known.find_map(|it| it.with_hash(next))?.alone();
        Some((Job::Amend(None), Operation::Amend { manifest }))
    };
    let due = sync.map(|it| (Job::Amend(Some(stage(&it.header))), show(it))).or_else(amend);
    let job = due.as_ref().map(|it| it.0);
    offering.forget(|other| matches!(other, Job::Amend(_)) && Some(other) != job);
    let Some((job, operation)) = due else { return };
    let wait = waits.of(Work::Amend(stage(theirs)));
    let is_early = awaits_joiners && job == Job::Amend(None) && wait.blocks < JOINER_BLOCKS;
    if !is_early && duty.is_on_duty(theirs.edition().into(), wait) {
        offer_routine(context, offering, job, context.fees.routine_bid(wait), || operation);
    }
}
