//! Readies a store for the life that a stay has begun. See `journal/decisions/the-stay.md`.
//!
//! The numbers of the rounds that the stay has undone are used again, and log, history, index and
//! checkpoints all go by number. So all that came of those rounds goes at a start, before any reader
//! has the store. Each step can be repeated, and the last is to log the new life's first certificate.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Certificate, HeadId, LifeId, Manifest};
use headwater_mutants::mutant;

use crate::{Database, Log, Record, Summary};

/// A life in which the member goes on, by a stay that is final.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NextLife {
    /// From the head's first manifest up to that life's.
    pub editions: Vec<Manifest>,
    pub first: Arc<Certificate>,
    /// The operator has ordered a close since the order to stay.
    pub closes: bool,
}

impl NextLife {
    pub fn manifest(&self) -> Manifest {
        Manifest::of_editions(self.editions.clone()).expect("a life has a manifest")
    }
}

impl Summary {
    pub fn life_of(&self, head: HeadId) -> LifeId {
        self.life.as_ref().map_or(head, |it| it.manifest().life())
    }

    /// The life that the log names, while none of its certificates is there.
    fn life_to_begin(&self) -> Option<&Arc<NextLife>> {
        self.life.as_ref().filter(|it| self.best_edition() < it.first.header.edition())
    }

    fn best_edition(&self) -> u32 {
        self.best.as_ref().map_or(0, |best| best.header.edition())
    }

    /// Call it before a certificate is taken. The first of a new life ends what belonged to the old.
    pub(crate) fn end_life_before(&mut self, certificate: &Certificate) {
        let life = self.life_to_begin().cloned();
        let Some(life) =
            life.filter(|it| it.first.header.edition() <= certificate.header.edition())
        else {
            return;
        };
        // A disk that was lost may have signed in the new life too.
        let has_lost_data = self.least_to_publish > self.settled_by(&life);
        let least = life.first.number() + MAX_OPEN_ROUNDS;
        self.least_to_publish = (has_lost_data && !mutant("a-stay-ends-the-loss")).then_some(least);
        (self.chosen, self.amending, self.staying) = Default::default();
        if !mutant("closes-outlive-a-stay") {
            (self.closing, self.ending) = (life.closes, false);
            (self.close_reason, self.closers, self.stall, self.postponed) = Default::default();
        }
    }

    /// The snapshot on which the life of the best certificate was settled.
    fn settled_by(&self, life: &NextLife) -> Option<u64> {
        let later = life.editions.iter().filter(|it| it.edition() > self.best_edition());
        later.filter_map(Manifest::beginning).map(|it| it.after.number).next()
    }
}

/// False if there is no life to begin. Otherwise the store must be opened again.
pub(crate) fn begin(log: &mut Log, db: &Database, facts: &Summary) -> io::Result<bool> {
    let Some(life) = facts.life_to_begin() else { return Ok(false) };
    let last = facts.settled_by(life).ok_or_else(|| crate::damaged("its new life has no stay"))?;
    if !mutant("keep-undone-history") {
        db.cut_history_after(last)?;
    }
    if !mutant("keep-undone-checkpoints") {
        db.drop_checkpoints_after(last)?;
    }
    db.shared.stand_ins.drop_after(&*db.shared.disk, last)?;
    db.shared.disk.sync_directory()?;
    // The next start will not find this one's damage again.
    let loss = facts.is_damaged.then_some(Record::Publish(last + 1));
    let is_cut = db.rounds().end > last + 1 && !mutant("keep-undone-rounds");
    log.append(&Vec::from_iter(is_cut.then_some(Record::Undo(last)).into_iter().chain(loss)))?;
    log.append(&[Record::Best(life.first.clone())])?;
    Ok(true)
}
