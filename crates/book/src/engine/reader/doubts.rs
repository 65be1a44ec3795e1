//! History that is gone. An id ends only once a header's time has reached its `created_at`, so one
//! that was created after the last header that the wallet lacks cannot have ended there.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{HeadId, TransferId};
use headwater_mutants::mutant;

use super::Reader;
use crate::memory::Progress;
use crate::*;

/// An older service left a memo in every account this often while it paid. So a command cannot see
/// one that paid this long after history that is gone.
const MEMO_LASTS_MS: u64 = 3_600_000;

#[derive(Default)]
pub struct Doubts {
    /// Those that lack something, and count, each with the time up to which it does.
    sources: BTreeMap<Source, u64>,
    /// The earlier heads that the firm has used. A thief can make up others.
    heads: BTreeSet<HeadId>,
    until_ms: Option<u64>,
    told_ms: Option<u64>,
}

impl<R: Rows> Reader<R> {
    pub(crate) fn gone_until_ms(&self) -> Option<u64> {
        self.doubts.until_ms
    }

    pub(super) fn doubted(&self) -> impl Iterator<Item = Source> {
        self.doubts.sources.keys().copied()
    }

    pub(super) fn set_gone(&mut self, source: Source, until_ms: Option<u64>) {
        let known = self.sources[source].gone_until_ms;

        if known != until_ms {
            self.sources.edit(source).gone_until_ms = until_ms;
            match until_ms < known && self.doubts.sources.contains_key(&source) {
                true => self.review_doubts(),
                false => self.weigh_doubt(source),
            }
        }
    }

    pub(crate) fn review_doubts(&mut self) {
        (self.doubts.sources, self.doubts.until_ms) = Default::default();
        if self.accounts.signers.iter().any(|it| it.lacks_old_ids) {
            self.doubts.until_ms = self.memory.earlier_settled_ms.checked_sub(1);
        }
        let earlier_head = |(source, progress): (Source, &Progress)| {
            let of = source.scope().filter(|it| it.head != self.head())?;
            let is_own = self.owns(self.present(of.account)) && self.counts(source);
            (progress.is_listed || is_own).then_some(of.head)
        };
        self.doubts.heads = self.sources.iter().filter_map(earlier_head).collect();
        let lacking = self.sources.iter().filter(|it| it.1.gone_until_ms.is_some()).map(|it| it.0);
        lacking.collect::<Vec<_>>().into_iter().for_each(|source| self.weigh_doubt(source));
    }

    pub(super) fn is_disowned(&self, link: TransferId) -> bool {
        self.disowned.contains(&link) && !mutant("wallet-disowns-nothing")
    }

    /// The links through which history is lacking, for an operator who looks for a thief's.
    pub fn unread_adoptions(&self) -> Vec<TransferId> {
        let unlisted = self.doubted().map(|it| &self.sources[it]).filter(|it| !it.is_listed);
        let links = unlisted.flat_map(|it| it.adopted_by.values().flatten().copied());
        links.filter(|it| !self.is_disowned(*it)).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Until when history may have an ending before this one, for an id of this date.
    pub(super) fn doubt_of(&self, record: &Record, created_at_ms: Option<u64>) -> Option<u64> {
        if self.is_contested(record) {
            return record.doubted_until_ms.or(Some(u64::MAX));
        }
        self.gap_before(record, created_at_ms)
    }

    /// The same, whatever its rivals.
    pub(super) fn gap_before(&self, record: &Record, created_at_ms: Option<u64>) -> Option<u64> {
        let known = record.doubted_until_ms.and_then(|until_ms| match self.knows_all() {
            true => {
                Some(until_ms.min(self.gone_until_ms().filter(|_| !self.was_read_whole(record))?))
            }
            false => Some(until_ms),
        });
        let elsewhere = self.doubts.sources.iter().filter(|it| self.has_older_gap(*it.0, record));
        let until_ms = known.max(elsewhere.map(|it| *it.1).max())?;
        (created_at_ms <= Some(until_ms)).then_some(until_ms)
    }

    pub(crate) fn may_lack_sweep(&self, source: Source) -> bool {
        let Progress { gone_until_ms, memos, .. } = &self.sources[source];
        (gone_until_ms.is_some() || memos.gone_through > 0)
            && source.scope().is_some_and(|it| !self.owns(it.account))
    }

    /// A source counts if the wallet lists it, or the book adopts it by links that are not disowned.
    /// So do its own accounts' memos in a head that it can read, whoever has adopted them.
    pub(super) fn counts(&self, source: Source) -> bool {
        let is_root = |source: Source, progress: &Progress| {
            let is_own = source.scope().is_some_and(|it| self.owns(self.present(it.account)))
                && matches!(source, Source::Memos(_))
                && progress.through > 0
                && !mutant("wallet-disowns-endings-that-are-gone");
            progress.is_listed || Some(source) == self.book() || is_own
        };
        self.sources.is_reached(source, is_root, |link| !self.is_disowned(link))
    }

    pub(super) fn weigh_doubt(&mut self, source: Source) {
        let Some(mut until_ms) = self.sources[source].gone_until_ms else { return };
        let Progress { through, whole, adopted_by, .. } = &self.sources[source];
        // Another wallet may have read this history before it went, or in an archive, and told callers
        // of its endings.
        let may_be_archived = source.scope().is_some_and(|of| {
            self.doubts.heads.contains(&of.head)
                && adopted_by.keys().any(|by| by.head == self.head())
        }) && !mutant("wallet-disowns-endings-in-an-archive");
        let may_have_been_told = !adopted_by.is_empty()
            && (*through > 0 || whole.is_some() || may_be_archived)
            && !mutant("wallet-disowns-endings-that-are-gone");
        if !(may_have_been_told || self.counts(source)) || mutant("wallet-ignores-gone-history") {
            return;
        }
        let first_kept = self.sources[source].memos.gone_through + 1;
        let memos_follow =
            self.status.and_then(|it| it.links_from).is_none_or(|it| first_kept < it);
        if self.is_command
            && memos_follow
            && matches!(source, Source::Memos(it) if it.head == self.head())
            && !mutant("wallet-command-trusts-the-edge")
        {
            until_ms = until_ms.saturating_add(MEMO_LASTS_MS);
        }
        self.doubts.sources.insert(source, until_ms);
        self.doubts.until_ms = self.doubts.until_ms.max(Some(until_ms));
        self.preparation.has_news = true;
    }

    pub(crate) fn tell_doubts(&mut self) {
        let Doubts { until_ms, told_ms, .. } = &mut self.doubts;
        if let Some(until_ms) =
            until_ms.filter(|_| std::mem::replace(told_ms, *until_ms) < *until_ms)
        {
            self.notices.push(Notice::HistoryGone { until_ms });
        }
    }

    pub(crate) fn doubt(&self, created_at_ms: Option<u64>) -> Option<Refusal> {
        let until_ms = self.gone_until_ms()?;
        let is_old = created_at_ms <= Some(until_ms) || mutant("wallet-doubts-every-date");
        is_old.then_some(Refusal::HistoryGone { until_ms })
    }

    /// What the book is to show of an id that is not to be paid.
    pub(crate) fn verdict(&self, task: &Task, why: Unpaid) -> Unpaid {
        let is_in_doubt =
            self.doubt(task.created_at_ms).is_some() && !mutant("wallet-cancels-in-doubt");
        if is_in_doubt { Unpaid::Stopped } else { why }
    }
}
