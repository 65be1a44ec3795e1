//! When to contest, and with which certificate. A node, a watchtower and `exit` all go by this.
//!
//! Each contest costs a fee, and a liar can show higher certificates one by one. So a window has
//! four stages. Once in each, a guard picks all that it has, and it offers the highest of those that
//! the ledger accepts. The ledger then accepts none of the rest, so that is four fees. Where a
//! certificate came from and what it gains do not matter, as a cheat controls both.
//! `journal/decisions/contests.md` has the reasons, and `contest/search.rs` the proof.

#[cfg(test)]
mod search;

use headwater_format::{Certificate, RUN_BEGINS_AT, RUN_ENDS_AT, Rank};
use headwater_mutants::mutant;

/// The blocks left when the last stage begins: one to see that, one to contest in, and one to spare.
const LAST_STAGE_AT: u64 = 3;

/// Each begins at the last moment from which a contest still outlasts some kind of attack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    /// For a guard that does not stay to the window's end.
    AfterClose,
    /// The whole run is ahead, which outlasts floods and rollbacks together.
    Run,
    /// A flood only stops the window now, and the longest rollback leaves a block to contest in.
    AfterRun,
    /// This outlasts floods, but no rollback.
    Last,
}

impl Stage {
    fn at(blocks_left: u64) -> Self {
        let begun = |at: u64, removed: &str, delayed: &str| {
            blocks_left + u64::from(mutant(delayed)) <= at && !mutant(removed)
        };
        if blocks_left <= LAST_STAGE_AT && !mutant("no-last-stage") {
            Self::Last
        } else if begun(RUN_ENDS_AT, "no-stage-after-the-run", "late-stage-after-the-run") {
            Self::AfterRun
        } else if begun(RUN_BEGINS_AT, "no-stage-for-the-run", "late-stage-for-the-run") {
            Self::Run
        } else {
            Self::AfterClose
        }
    }
}

/// All that the rule asks of a certificate, so that a search can stand numbers in for them.
pub(crate) trait Ranked: Clone {
    fn rank(&self) -> Rank;
}

impl Ranked for Certificate {
    fn rank(&self) -> Rank {
        Certificate::rank(self)
    }
}

/// All that the guard had when it last picked. A rollback may let the ledger take any of them, also
/// one that a rival chain ruled out at the time.
pub(crate) struct Pick<C> {
    stage: Stage,
    certificates: Vec<C>,
}

/// A closed head at one tip, as the rule sees it.
pub(crate) struct Moment {
    pub blocks_left: u64,
    /// The guard can pay for one contest only, and a higher certificate may yet come.
    pub keeps_its_fee: bool,
}

/// The certificate to contest with in the next block. `accepts` says whether the ledger would take it.
pub(crate) fn decide<'a, C: Ranked + 'a>(
    pick: &mut Option<Pick<C>>,
    Moment { blocks_left, keeps_its_fee }: Moment,
    known: impl Iterator<Item = &'a C> + Clone,
    accepts: impl Fn(&C) -> bool,
) -> Option<C> {
    let stage = Stage::at(blocks_left);
    if mutant("stages-come-again") {
        pick.iter_mut().for_each(|it| it.stage = it.stage.min(stage));
    }
    let picked = pick.iter().flat_map(|it| &it.certificates);
    let offer = picked.filter(|it| accepts(it)).max_by_key(|it| it.rank()).cloned();
    let highest = known.clone().filter(|it| accepts(it)).max_by_key(|it| it.rank());
    let may_pick = pick.as_ref().is_none_or(|it| stage > it.stage || mutant("any-number-of-picks"))
        && !(stage == Stage::AfterClose && (keeps_its_fee || mutant("no-first-stage")));
    match highest.filter(|it| may_pick && Some(it.rank()) > offer.as_ref().map(C::rank)) {
        Some(new) => {
            let mut certificates = pick.take().map_or_else(Vec::new, |it| it.certificates);
            let is_wanted = |it: &&C| accepts(it) || !mutant("pick-one-chain");
            certificates.extend(known.filter(is_wanted).cloned());
            *pick = Some(Pick { stage, certificates });
            Some(new.clone())
        }
        None if mutant("offer-a-pick-once") => None,
        None if mutant("offer-the-newest") => offer.and(highest.cloned()),
        None => {
            if mutant("unused-stages-lapse") {
                pick.iter_mut().for_each(|it| it.stage = it.stage.max(stage));
            }
            offer
        }
    }
}
