//! Beginning a journal with the ids of another, as in the next head.

use std::io;

use headwater_format::HeadId;
use headwater_mutants::mutant;

use super::{Cache, HEARSAY, Rows, for_each_record};
use crate::memory::Memory;
use crate::{Ending, IdHash, Origin, Record, Source, Task, Unpaid};

impl<R: Rows> Cache<R> {
    /// Begins an empty cache with all that is written in `old`, for the book to adopt. Returns the
    /// tasks of the new journal, given those of the old.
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
        let mut copy = |page: Vec<(IdHash, Record)>| {
            for (key, mut record) in page {
                match (record.origin, record.ending, record.id.clone()) {
                    (Origin::Settlement, Ending::Unpaid(why), Some(id)) if is_next_head => {
                        tasks.push(Task::unpaid(id, record.order, why));
                        continue;
                    }
                    _ if is_next_head => {
                        (record.origin, record.head) =
                            (Origin::Journal, record.head.or(Some(its.head)));
                    }
                    _ => {}
                }
                self.add(key, record)?;
            }
            self.write(false)
        };
        for_each_record(&old.rows, &[], &mut copy)?;
        if its.has_hearsay {
            for_each_record(&old.rows, &[HEARSAY], &mut copy)?;
        }
        self.copy_dates(&old.rows)?;
        for (source, progress) in old.sources()?.iter() {
            let mut progress = progress.clone();
            if let Some(settled) =
                settled.filter(|_| source.scope().is_some_and(|it| it.head == its.head))
            {
                let is_own = matches!(source, Source::Book(it) if Some(it.account) == its.book);
                progress.is_read = (progress.is_covered && !is_own)
                    || progress.through.max(progress.memos.known_through) >= settled
                    || mutant("wallet-takes-an-old-journal-for-whole");
                progress.gone_until_ms = progress.gone_until_ms.max(progress.memos.lacked_until_ms);
                (progress.turn, progress.whole) = (0, progress.whole.map(|it| (it.0, 0)));
            }
            self.set_progress(source, &progress)?;
        }
        if is_next_head && !mutant("wallet-moves-orders-to-the-next-head") {
            tasks.iter_mut().for_each(|task| _ = task.verdict.get_or_insert(Unpaid::Settled));
        }
        let memory = if is_next_head { Memory::new(head) } else { its.clone() };
        self.set_memory(&Memory { told_early: its.told_early, has_hearsay: false, ..memory })?;
        self.write(true)?;
        Ok(tasks)
    }
}

impl Task {
    fn unpaid(id: String, order: Option<crate::Order>, why: Unpaid) -> Self {
        let (key, (created_at_ms, valid_until, is_funded)) = (IdHash::of(&id), Default::default());
        Self { key, id, order, created_at_ms, verdict: Some(why), valid_until, is_funded }
    }
}
