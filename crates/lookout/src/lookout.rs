//! Judging one view after another: which to use, whether finality holds, and the lease.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{BlockRef, HeadView, pace_ms};
use headwater_mutants::mutant;

use crate::{Now, Stamp, Unusable};

/// A close that a lookout has not heard of is at most this old, which is far inside any window.
pub const LEASE_BLOCKS: u64 = 5;
/// Older tips have a lower final height, which gives them away.
const REMEMBERED_TIPS: usize = 32;
/// Each probe takes a new connection.
const SHORTEST_PROBE_INTERVAL_MS: u64 = 500;

/// How often to try whether offers get through. An answer counts for [`LEASE_BLOCKS`] of these.
pub fn probe_interval_ms(block_ms: u64) -> u64 {
    block_ms.max(SHORTEST_PROBE_INTERVAL_MS)
}

/// One endpoint's answer to one query.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sighting {
    /// Tells the configured endpoints apart.
    pub endpoint: usize,
    /// When the query left. The answer may have sat in a buffer for any length of time.
    pub sent: Now,
    /// How long before the answer its tip was made. None if the endpoint does not know, or if it
    /// has passed on the answer to another query.
    pub tip_age_ms: Option<u64>,
    /// The ledger's time when it answered. None if this is the answer to another query.
    pub time_ms: Option<u64>,
    /// The query's, which is what `view.final_erased` speaks of.
    pub known_final: Option<BlockRef>,
    pub view: HeadView,
    /// It has answered this very query as a ledger before 0.10.0 does. Such a one takes no stay, and
    /// its windows let a cheat use up a guard's contests.
    pub has_old_rules: bool,
    /// The last renewal of the process that ran before this one, if both clocks have run since.
    pub inherited: Option<Renewal>,
    /// When the newest probe left that the ledger has answered, at any endpoint.
    pub offer_answered: Option<Now>,
}

impl Sighting {
    pub fn has_young_tip(&self) -> bool {
        self.tip_age_ms.is_some_and(|ms| ms / LEASE_BLOCKS < self.view.block_ms)
    }
}

/// An endpoint has shown a young tip.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    /// The tip was made no earlier.
    pub since: Now,
    pub final_height: u64,
    /// The ledger's pace, as it last said in a view that cannot have been a replay.
    pub block_ms: u64,
}

/// Why there is no lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lapse {
    NoAnswer,
    NoNewBlock,
    OldBlocks,
    NoOffers,
    OldRules,
}

impl Lapse {
    pub fn text(self) -> &'static str {
        match self {
            Self::NoAnswer => "the main ledger is not answering",
            Self::NoNewBlock => "the main ledger answers, but has shown no new block",
            Self::OldBlocks => "the main ledger's URL shows old blocks, or does not say their age",
            Self::NoOffers => "offers do not get through to the main ledger",
            Self::OldRules => "the main ledger must be upgraded, as one before 0.10.0 is unsafe",
        }
    }
}

#[derive(Clone)]
pub struct Lookout {
    least: Stamp,
    newest: Option<Newest>,
    /// Those of the views that were used, oldest first.
    tips: VecDeque<BlockRef>,
    /// When the last query left that took the view to a new tip.
    moved: Option<Now>,
    renewal: Option<Renewal>,
    offer_answered: Option<Now>,
    first_sent: Option<Now>,
    is_finality_broken: bool,
}

/// The view in use.
#[derive(Clone)]
struct Newest {
    endpoint: usize,
    sent: Now,
    tip: BlockRef,
    last_final: BlockRef,
    block_ms: u64,
    has_old_rules: bool,
}

impl Lookout {
    /// `least` names the ledger, and a height that is known to be final on it.
    pub fn new(least: Stamp) -> Self {
        Self {
            least,
            newest: None,
            tips: VecDeque::new(),
            moved: None,
            renewal: None,
            offer_answered: None,
            first_sent: None,
            is_finality_broken: false,
        }
    }

    /// For the next query.
    pub fn known_final(&self) -> Option<BlockRef> {
        self.newest.as_ref().map(|newest| newest.last_final)
    }

    /// On success the caller uses this view in place of the last.
    pub fn take(&mut self, sighting: &Sighting) -> Result<(), Unusable> {
        let &Sighting { endpoint, sent, ref view, has_old_rules, .. } = sighting;
        let is_new = !self.tips.contains(&view.tip);
        // The caller has used this tip, so its age counts however late it comes. The endpoint that
        // is ahead may say none.
        if !is_new {
            self.renew(sighting);
        }
        Stamp::of(view).check(self.least)?;
        let erases_final = self.erases_final(sighting)?;
        let answers = self.offer_answered.into_iter().chain(sighting.offer_answered);
        self.offer_answered = answers.max_by_key(|it| it.mono_us);
        // An endpoint may itself go back in a rollback. Another that shows a former tip is late.
        let is_elsewhere = |newest: &Newest| newest.endpoint != endpoint && newest.tip != view.tip;
        if !is_new && self.newest.as_ref().is_some_and(is_elsewhere) {
            return Err(Unusable::Behind);
        }

        let final_height = view.last_final.height;
        if is_new {
            self.renew(sighting);
            self.moved = self.newest.is_some().then_some(sent);
            if self.tips.len() == REMEMBERED_TIPS {
                self.tips.pop_front();
            }
            self.tips.push_back(view.tip);
        }
        self.first_sent.get_or_insert(sent);
        self.is_finality_broken |= erases_final;
        self.least.final_height = final_height;
        let &HeadView { tip, last_final, block_ms, .. } = view;
        self.newest = Some(Newest { endpoint, sent, tip, last_final, block_ms, has_old_rules });
        Ok(())
    }

    /// Only spans of time pass between the ledger and a lookout, so their clocks need not agree.
    fn renew(&mut self, sighting: &Sighting) {
        if sighting.has_old_rules && !mutant("lease-from-old-rules") {
            return;
        }
        let &Sighting { sent, tip_age_ms, inherited, ref view, .. } = sighting;
        let is_credulous = mutant("lease-without-new-block")
            || (self.newest.is_none() && mutant("lease-from-first-view"));
        let (final_height, block_ms) = (view.last_final.height, pace_ms(view.block_ms));
        let shown = (if is_credulous { Some(0) } else { tip_age_ms }).map(|age_ms| Renewal {
            since: sent.earlier_by(age_ms),
            final_height,
            block_ms,
        });
        let inherited = inherited.filter(|it| it.final_height <= final_height);
        let offered = [inherited, shown].into_iter().flatten();
        let offered = offered.filter(|it| lasts(it.since, sent, block_ms));
        self.renewal = offered.chain(self.renewal).max_by_key(|it| it.since.mono_us);
        // A URL that is late may show a former block time.
        let is_newest = self.newest.as_ref().is_none_or(|it| it.tip.height <= view.tip.height);
        if let Some(renewal) = self.renewal.as_mut().filter(|_| is_newest) {
            renewal.block_ms =
                if shown.is_some() { block_ms } else { block_ms.min(renewal.block_ms) };
        }
    }

    /// Only for a view that is not behind: below its final height, another block is no mere fork.
    fn erases_final(&self, sighting: &Sighting) -> Result<bool, Unusable> {
        let (view, Some(known)) = (&sighting.view, self.known_final()) else { return Ok(false) };
        if view.last_final.height == known.height {
            Ok(view.last_final != known)
        } else if sighting.known_final == Some(known) {
            Ok(view.final_erased)
        } else {
            Err(Unusable::Overtaken)
        }
    }

    /// As of the view in use, unless another endpoint has lately shown otherwise.
    pub fn has_old_rules(&self, now: Now) -> bool {
        let is_refuted = matches!(self.lease(now), Ok(()) | Err(Lapse::NoOffers));
        self.newest.as_ref().is_some_and(|it| it.has_old_rules) && !is_refuted
    }

    /// Whether the ledger has shown two blocks as final at one height.
    pub fn is_finality_broken(&self) -> bool {
        self.is_finality_broken
    }

    /// Holds while the view in use is under [`LEASE_BLOCKS`] block times old, and a dispute would get
    /// through to the ledger.
    pub fn lease(&self, now: Now) -> Result<(), Lapse> {
        let newest = self.newest.as_ref().ok_or(Lapse::NoAnswer)?;
        let is_recent = |then| lasts(then, now, pace_ms(newest.block_ms));
        if self
            .renewal
            .is_some_and(|it| lasts(it.since, now, it.block_ms.min(pace_ms(newest.block_ms))))
        {
            let is_answered = self.is_recent_for_probe(self.offer_answered, now);
            if is_answered { Ok(()) } else { Err(Lapse::NoOffers) }
        } else if !is_recent(newest.sent) {
            Err(Lapse::NoAnswer)
        } else if newest.has_old_rules {
            Err(Lapse::OldRules)
        } else if self.moved.is_some_and(is_recent) {
            Err(Lapse::OldBlocks)
        } else {
            Err(Lapse::NoNewBlock)
        }
    }

    /// Whether the ledger shows its blocks, and yet has had ample time to answer an offer.
    pub fn do_offers_fail(&self, now: Now) -> bool {
        self.lease(now) == Err(Lapse::NoOffers)
            && !self.is_recent_for_probe(self.offer_answered.or(self.first_sent), now)
    }

    fn is_recent_for_probe(&self, then: Option<Now>, now: Now) -> bool {
        let block_ms = self.newest.as_ref().map_or(0, |newest| newest.block_ms);
        then.is_some_and(|then| lasts(then, now, probe_interval_ms(block_ms)))
    }

    pub fn renewal(&self) -> Option<Renewal> {
        self.renewal
    }

    /// The time since the lease was last renewed, or else since the first view.
    pub fn lag_ms(&self, now: Now) -> u64 {
        self.renewal.map(|it| it.since).or(self.first_sent).map_or(0, |then| now.ms_since(then))
    }
}

fn lasts(then: Now, now: Now, block_ms: u64) -> bool {
    now.ms_since(then) < block_ms.saturating_mul(LEASE_BLOCKS)
}
