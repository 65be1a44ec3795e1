//! Journals that were begun with the ids of an earlier head, as releases up to 0.10.0 made them.

use std::collections::BTreeSet;
use std::io;

use headwater_format::{Address, HeadId};
use headwater_mutants::mutant;

use super::{Cache, FAILED, HEARSAY, Rows, for_each_record};
use crate::memory::{Memory, Progress};
use crate::{Ending, IdHash, Origin, Record, Source, Task, Unpaid};

/// What a cache knows of the heads before its own, and of addresses that were given up.
pub struct Past {
    /// 0 if it does not know when the head before settled.
    pub settled_ms: u64,
    /// The others of which it has ids, or its book adopts some.
    pub heads: BTreeSet<HeadId>,
    /// Those that an operator has listed as former in an earlier head.
    pub earlier_formers: Vec<Address>,
}

impl<R: Rows> Cache<R> {
    pub fn past(&self) -> io::Result<Past> {
        let (its, sources) = (self.memory()?.unwrap_or_default(), self.sources()?);
        let formers = sources.iter().filter(|it| it.1.listed_heir.is_some());
        let formers = Vec::from_iter(formers.filter_map(|it| it.0.scope()));
        let earlier = formers.iter().filter(|it| it.head != its.head);
        let scopes = sources.iter().filter_map(|it| it.0.scope());
        let heads = scopes.filter(|it| !it.is_of_ended_head(its.head)).map(|it| it.head);
        Ok(Past {
            settled_ms: its.earlier_settled_ms,
            heads: heads.filter(|it| *it != its.head).collect(),
            earlier_formers: earlier.map(|it| it.account).collect(),
        })
    }

    /// Whether it has its wallet's ids up to the snapshot on which its head has `settled`.
    fn is_whole(&self, settled: Option<u64>) -> io::Result<bool> {
        let (its, sources) = (self.memory()?.unwrap_or_default(), self.sources()?);
        // A journal of an older release has no book, and shows only by its memos how far it has got.
        let has_read = |it: &Progress| Some(it.through.max(it.memos.known_through)) >= settled;
        let has_read_memos =
            sources.iter().next().is_some() && sources.iter().all(|it| has_read(it.1));
        Ok(its.has_ended || (its.book.is_none() && has_read_memos && !its.has_hearsay))
    }

    /// Has no id paid that may have been created before this time, at which an earlier head settled.
    pub fn note_earlier_settlement(&mut self, time_ms: u64) -> io::Result<()> {
        let mut memory = self.memory()?.ok_or_else(|| io::Error::other("the journal is empty"))?;
        memory.earlier_settled_ms = memory.earlier_settled_ms.max(time_ms);
        self.set_memory(&memory)?;
        self.write(true)
    }

    /// Begins a cache with all that is written in `old`, for the book to adopt. Returns the tasks of
    /// the new journal, given those of the old. Only the simulator calls it, to make such a journal.
    ///
    /// If `old` is another head's, that must have settled on the snapshot `settled`. Its orders do not
    /// follow: they are to be linked as failed, so that a late resend pays nothing.
    pub fn inherit(
        &mut self,
        head: HeadId,
        old: &Cache<impl Rows>,
        mut tasks: Vec<Task>,
        settled: Option<u64>,
    ) -> io::Result<Vec<Task>> {
        let refuse = |why: &str| io::Error::new(io::ErrorKind::InvalidInput, why);
        let its = old.memory()?.ok_or_else(|| refuse("the old journal is empty"))?;
        let is_next_head = its.head != head;
        let settled = match settled {
            None if is_next_head => Err(refuse("the old journal's head has not settled"))?,
            settled => settled.filter(|_| is_next_head),
        };
        if is_next_head && !mutant("wallet-moves-orders-to-the-next-head") {
            // Any wallet may have said so, also of an id whose cancellation was pending here.
            for task in &mut tasks {
                let stays =
                    its.told_early.contains(&task.key) || mutant("wallet-hands-on-verdicts");
                task.verdict = task.verdict.filter(|_| stays).or(Some(Unpaid::Settled));
            }
        }
        let mut copy = |page: Vec<(IdHash, Record)>, is_hearsay: bool| {
            for (key, mut record) in page {
                if let (Ending::Unpaid(why), Some(id)) = (record.ending, &record.id)
                    && is_next_head
                    && (record.origin == Origin::Settlement
                        || (is_hearsay && why == Unpaid::Settled))
                {
                    let keeps_date = why == Unpaid::Settled && !mutant("wallet-hands-on-no-date");
                    let created_at_ms = old.created_at_ms(key)?.filter(|_| keeps_date);
                    if keeps_date && record.doubted_until_ms.is_none() {
                        self.set_failure(key, &record.order)?;
                    }
                    tasks.push(Task {
                        created_at_ms,
                        ..Task::unpaid(id.clone(), record.order, why)
                    });
                    continue;
                }
                if is_next_head {
                    record.leave_head(its.head);
                }
                match is_hearsay {
                    true => self.add_hearsay(key, &record)?,
                    false => _ = self.add(key, record)?,
                }
            }
            self.write(false)
        };
        for_each_record(&old.rows, &[], |page| copy(page, false))?;
        if its.has_hearsay {
            for_each_record(&old.rows, &[HEARSAY], |page| copy(page, true))?;
        }
        self.copy_dates(&old.rows)?;
        // No book has these failures, if no wallet ran in the old head.
        for_each_record(&old.rows, &[FAILED], |page| {
            page.into_iter().try_for_each(|(key, order)| self.set_failure(key, &order))?;
            self.write(false)
        })?;
        // So that they stay failed even if a thief is first to link them.
        for task in tasks.iter().filter(|it| is_next_head && it.verdict == Some(Unpaid::Settled)) {
            self.set_created_at_ms(task.key, task.created_at_ms.unwrap_or(0))?;
        }
        let (sources, is_whole) = (old.sources()?, old.is_whole(settled)?);
        // Only a thief's note names a book or memos of a head that is yet to come.
        let looks_ahead = |it: Source| is_next_head && it.scope().is_some_and(|of| of.head == head);
        for (source, progress) in sources.iter().filter(|it| !looks_ahead(it.0)) {
            let mut progress = progress.clone();
            let is_own = matches!(source, Source::Book(it) if it.head == its.head && Some(it.account) == its.book);
            progress.is_listed |= is_own;
            if is_next_head && source.scope().is_some_and(|it| it.head == its.head) {
                let was_closed = progress.is_covered
                    && matches!(source, Source::Memos(_))
                    && !progress.memos.awaits_entries()
                    && !progress.is_unfinished;
                progress.is_read = is_whole || was_closed;
                progress.is_unfinished = !progress.is_read;
                progress.gone_until_ms = progress.gone_until_ms.max(progress.memos.lacked_until_ms);
                progress.adopted_ms.take_if(|_| !progress.is_read);
            }
            if is_next_head {
                (progress.turn, progress.whole) = (0, progress.whole.map(|it| (it.0, 0)));
            }
            self.set_progress(source, &progress)?;
        }
        let (unread_head, has_hearsay) = ((!is_whole).then_some(its.head), its.has_hearsay);
        self.set_memory(&match is_next_head {
            true => {
                let slots = its.slots_in_doubt();
                Memory {
                    slots,
                    told_early: its.told_early,
                    has_hearsay,
                    unread_head,
                    ..Memory::new(head)
                }
            }
            false => its,
        })?;
        self.write(true)?;
        Ok(tasks)
    }
}

impl Task {
    fn unpaid(id: String, order: Option<crate::Order>, why: Unpaid) -> Self {
        let (key, (created_at_ms, valid_until, is_funded, is_bulk)) =
            (IdHash::of(&id), Default::default());
        Self {
            key,
            id,
            order,
            created_at_ms,
            verdict: Some(why),
            valid_until,
            is_funded,
            batch: None,
            is_begun: false,
            is_bulk,
            token: None,
            senders: Vec::new(),
            arrived_ms: None,
        }
    }
}
