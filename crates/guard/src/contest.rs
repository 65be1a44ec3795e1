//! When to contest, and with which certificate. A node, a watchtower and `exit` all go by this.
//!
//! Each contest costs a fee, and a liar can show higher certificates one by one. So a window has
//! four stages, and a guard picks one certificate in each at most. A certificate lands only once,
//! so that is four fees. Where a certificate came from and what it gains do not matter, as a cheat
//! controls both. `journal/decisions/contests.md` has the reasons, and `contest/search.rs` the proof.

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

/// All that a guard remembers of a window. Only a rival chain on the ledger undoes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Pick<C> {
    stage: Stage,
    certificate: C,
}

/// A closed head at one tip, as the rule sees it.
pub(crate) struct Moment {
    pub blocks_left: u64,
    /// That of the ledger's certificate.
    pub to_beat: Rank,
    /// The guard can pay for one contest only, and a higher certificate may yet come.
    pub keeps_its_fee: bool,
}

/// The pick to remember, and the certificate to contest with in the next block.
///
/// `accepts` says whether the ledger would take a contest, and `highest` is the guard's highest
/// certificate of which that is true.
pub(crate) fn decide<C: Ranked>(
    mut pick: Option<Pick<C>>,
    Moment { blocks_left, to_beat, keeps_its_fee }: Moment,
    highest: Option<&C>,
    accepts: impl Fn(&C) -> bool,
) -> (Option<Pick<C>>, Option<C>) {
    let stage = Stage::at(blocks_left);
    if mutant("stages-come-again") {
        pick.iter_mut().for_each(|it| it.stage = it.stage.min(stage));
    }
    // The ledger holds a rival of such a pick. It has cost no fee, so it uses up no stage.
    pick.take_if(|it| it.certificate.rank() > to_beat && !accepts(&it.certificate));
    let may_pick = |new: &&C| match &pick {
        _ if stage == Stage::AfterClose && (keeps_its_fee || mutant("no-first-stage")) => false,
        None => true,
        Some(last) => {
            (stage > last.stage || mutant("any-number-of-picks"))
                && new.rank() > last.certificate.rank()
        }
    };
    match highest.filter(may_pick) {
        Some(new) => pick = Some(Pick { stage, certificate: new.clone() }),
        None if mutant("offer-a-pick-once") => return (pick, None),
        None if mutant("unused-stages-lapse") => {
            pick.iter_mut().for_each(|it| it.stage = it.stage.max(stage));
        }
        None => {}
    }
    let offer = pick.as_ref().and_then(|Pick { certificate: picked, .. }| match accepts(picked) {
        true if mutant("offer-the-newest") => highest,
        true => Some(picked),
        false => None,
    });
    let offer = offer.cloned();
    (pick, offer)
}
