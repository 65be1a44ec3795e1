//! Where history ends for others: at the saved snapshot, or at the one that the head settled on.
//!
//! Parts are made from certified rounds, which may never be saved. So a part is stored only once
//! its last round is saved, and one that would keep saved rounds waiting is made to end earlier.

use std::sync::atomic::Ordering::Relaxed;
use std::{io, ops::Range, sync::Arc};

use headwater_format::Certificate;

use super::block::Packer;
use super::keys::post;
use super::write::{PART_MS, Thinning};
use super::{Backlog, HistoryError, PartName, Posting};
use crate::files::ignore_missing;
use crate::{Database, Horizon};

/// Under any traffic the head's own clock ends the part first, and alike at every node of a group.
const OVERDUE_MS: u64 = PART_MS + 60_000;
pub(super) const UNSAVED_SUFFIX: &str = ".unsaved";

impl Database {
    pub fn note_saved(&self, saved: Horizon) {
        let mut known = self.history().saved.lock();
        if !known.settled {
            *known = saved;
        }
    }

    /// This member has left the head, so no round will come to end its last part.
    pub fn note_left(&self) {
        self.history().has_left.store(true, Relaxed);
    }

    /// As last noted.
    pub fn saved(&self) -> Horizon {
        *self.history().saved.lock()
    }

    /// The one that the head has settled on, once the log has been told.
    pub fn final_snapshot(&self) -> Option<u64> {
        self.shared.last.get().map(|last| last.number())
    }

    pub fn final_certificate(&self) -> Option<Arc<Certificate>> {
        self.shared.last.get().cloned()
    }

    /// The checkpoint from which each start rebuilds the final state. 0 is the empty head.
    pub(crate) fn final_base(&self) -> Option<u64> {
        self.final_snapshot().map(|_| self.base())
    }

    /// The first round that history must keep for that, as the log does not lead all the way.
    pub(super) fn final_state_needs_from(&self) -> Option<u64> {
        let (first, last) = (self.final_base()? + 1, self.final_snapshot()?);
        let logged = self.certified_rounds();
        (first <= last && !(logged.contains(&first) && logged.contains(&last))).then_some(first)
    }

    /// Call it before the log is dropped, so that history copies those rounds even if they had expired.
    pub(crate) fn revive_final_rounds(&self) {
        self.final_base().inspect(|base| self.history().holdings.lock().revive_from(base + 1));
    }

    /// Makes a part end with the saved snapshot's certificate, if the head has settled or that part is overdue.
    /// False if it made none.
    pub fn end_part_if_due(&self, now_ms: u64) -> io::Result<bool> {
        let (history, Horizon { saved, settled }) = (self.history(), self.saved());
        let mut writing = history.writing.lock();
        if settled {
            history.shares.wait_for_all();
            while self.write_step(&mut writing)? != Backlog::None {}
        }
        let written = history.holdings.lock().part_of(saved);
        let open = writing.as_ref().map(|open| open.extent()).filter(|it| it.0.contains(&saved));
        let unended = match written {
            Some(part) => (part.rounds().end > saved + 1 || self.lacks_final_certificate(saved)?)
                .then(|| (part.rounds(), part.first_ms())),
            None => open,
        };
        let is_last = settled || history.has_left.load(Relaxed);
        let is_due = |(_, first_ms): &(_, u64)| is_last || first_ms + OVERDUE_MS <= now_ms;
        let Some((rounds, first_ms)) = unended.filter(is_due) else {
            if settled {
                self.set_unsaved_aside(saved);
            }
            return Ok(false);
        };
        let Some((part, postings)) = self.write_ended_part(rounds.start..saved + 1, first_ms)?
        else {
            return Ok(false);
        };
        writing.take_if(|_| written.is_none());
        self.publish_part(part, "headwater-draft-ended-index", postings)?;
        if let Some(old) = written.filter(|old| old.rounds() == part.rounds() && *old != part) {
            history.remove_part(old);
        }
        Ok(true)
    }

    /// With its postings. None if one of these rounds is not here.
    pub(super) fn write_ended_part(
        &self,
        rounds: Range<u64>,
        first_ms: u64,
    ) -> io::Result<Option<(PartName, Vec<Posting>)>> {
        let history = self.history();
        let (mut thinning, mut packer, mut postings) = <(Thinning, Packer, Vec<_>)>::default();
        let mut file = self.create_part("headwater-draft-ended")?;
        for number in rounds.clone() {
            let Some(mut round) = HistoryError::if_here(self.applied_round(number))? else {
                return Ok(None);
            };
            // An archive ends at its last certificate.
            if number + 1 < rounds.end {
                thinning.apply(&mut round);
            }
            let ids: Vec<_> = round.transfers.iter().map(|it| it.transfer.id()).collect();
            post(history.index().secret(), &(&round).into(), &ids, &mut postings);
            packer.push(&(&round).into())?;
            file.append(&packer.take())?;
        }
        file.append(&packer.finish()?)?;
        Ok(Some((file.finish(&*history.disk, rounds, first_ms)?, postings)))
    }

    /// Whether that is the final snapshot, and its part has it without the certificate that it could have.
    fn lacks_final_certificate(&self, saved: u64) -> io::Result<bool> {
        Ok(self.final_snapshot() == Some(saved)
            && self.history().has_certificate(saved)? == Some(false)
            && HistoryError::if_here(self.saved_certificate(saved))?.flatten().is_some())
    }

    /// Once other parts have all that was saved. They are kept, as they show what all members signed.
    fn set_unsaved_aside(&self, saved: u64) {
        let history = self.history();
        let is_unsaved = |part: &PartName| part.rounds().end > saved + 1;
        let unsaved: Vec<_> = history.holdings.lock().parts_from(0).filter(is_unsaved).collect();
        for part in unsaved {
            let renamed = history.disk.rename(&part.to_string(), &part.with(UNSAVED_SUFFIX));
            if ignore_missing(renamed).is_ok() {
                history.remove_part(part);
            }
        }
    }
}
