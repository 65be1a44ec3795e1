//! Readies a store for the life that a stay has begun. See `journal/decisions/the-stay.md`.
//!
//! The numbers of the rounds that the stay has undone are used again, and log, history, index and
//! checkpoints all go by number. So all that came of those rounds goes at a start, before any reader
//! has the store. Each step can be repeated, and the last is to log the new life's first certificate.

mod layout;
mod refunds;

use std::io;
use std::sync::Arc;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Beginning, Certificate, EntryId, HeadId, LifeId, Manifest};
use headwater_mutants::mutant;

use crate::{Database, Log, Record, Summary};

/// A life in which the member goes on, by a stay that is final.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NextLife {
    /// From the head's first manifest up to that life's.
    pub editions: Vec<Manifest>,
    pub first: Arc<Certificate>,
}

/// The operator's orders about a stay, and what has come of the last. It belongs to one life.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Staying {
    pub order: Option<Vec<u8>>,
    pub close: Option<StandingClose>,
    pub paid_out: PaidOut,
}

/// A close that was ordered while a signature on a stay may have been out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StandingClose {
    /// The head may have gone on already, so it holds in whatever life follows.
    Undated,
    /// The ledger has since shown that the next life had not begun.
    BeforeTheStay,
    /// One of those, in that next life. If the member has signed anything there, a later order
    /// has replaced it, and this log is a backup.
    Carried,
}

/// The inputs of pending transfers whose owners a stay has paid out.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PaidOut {
    /// The snapshot on which a life was settled had these, or the stay has refunded their deposit.
    pub unspent: Vec<EntryId>,
    /// An older state had these, or a pending transfer makes them. Only history can tell.
    pub unless_spent: Vec<EntryId>,
}

impl NextLife {
    pub fn manifest(&self) -> Manifest {
        Manifest::of_editions(self.editions.clone()).expect("a life has a manifest")
    }

    /// The last snapshot of the life before.
    pub fn follows(&self) -> u64 {
        self.editions.iter().rev().find_map(Manifest::beginning).map_or(0, |it| it.after.number)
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
        let last = self.settled_by(&life);
        let has_lost_data = self.least_to_publish > last;
        let least = life.first.number() + MAX_OPEN_ROUNDS;
        self.least_to_publish = (has_lost_data && !mutant("a-stay-ends-the-loss")).then_some(least);
        // It may be all that any stayer has of the round that the new life follows from.
        self.chosen
            .take_if(|it| Some(it.number()) > last || mutant("a-stay-drops-the-chosen-round"));
        let Staying { close, paid_out, .. } = std::mem::take(&mut self.staying);
        self.staying.paid_out.unspent = paid_out.unspent;
        let closes = close == Some(StandingClose::Undated);
        // No later life begins without a signature that the member gave in the next.
        let is_next = self.lives_to(&life).count() == 1 || mutant("carry-a-close-through-lives");
        let is_carried = close == Some(StandingClose::BeforeTheStay) && is_next;
        self.staying.close = is_carried.then_some(StandingClose::Carried);
        self.amending = None;
        if !mutant("closes-outlive-a-stay") {
            (self.closing, self.ending) = (closes, false);
            (self.close_reason, self.closers, self.stall, self.postponed) = Default::default();
        }
    }

    /// The snapshot on which the life of the best certificate was settled.
    fn settled_by(&self, life: &NextLife) -> Option<u64> {
        self.lives_to(life).map(|it| it.after.number).next()
    }

    /// Those after the best certificate's.
    fn lives_to<'a>(&self, life: &'a NextLife) -> impl Iterator<Item = &'a Beginning> {
        let best = self.best_edition();
        life.editions.iter().filter(move |it| it.edition() > best).filter_map(Manifest::beginning)
    }
}

/// False if there is no life to begin. Otherwise the store must be opened again.
pub(crate) fn begin(log: &mut Log, db: &Database, facts: &Summary) -> io::Result<bool> {
    let Some(life) = facts.life_to_begin() else { return Ok(false) };
    let stay = facts.lives_to(life).next();
    let stay = stay.ok_or_else(|| crate::damaged("its new life has no stay"))?;
    let last = stay.after.number;
    refunds::note(log, db, facts, stay)?;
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
