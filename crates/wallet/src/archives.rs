//! Archives of earlier heads, whose ids a release up to 0.10.0 has given to this journal.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use headwater_book::{Event, Question};
use headwater_format::{AppliedRound, HeadId, HeaderRef};
use headwater_inquiry::archives::Pager;
use headwater_reconcile::{Archive, Chain, Lineage};

use crate::doubled;

const FILE: &str = "archives";

pub struct Archived {
    pub head: HeadId,
    pub folder: PathBuf,
    /// The snapshot on which that head has settled. The archive reaches it.
    pub settled: HeaderRef,
    pub settled_ms: u64,
}

/// Has the cache read these accounts' ids from the archives.
pub fn list_in(
    cache: &mut headwater_book::Cache<crate::Store>,
    archives: &[Archived],
    accounts: &[headwater_format::Address],
) -> Result<()> {
    use headwater_book::{Scope, Source};
    for &Archived { head, .. } in archives {
        for &account in accounts {
            cache.list_source(Source::Memos(Scope { head, account }))?;
            cache.list_source(Source::Book(Scope { head, account }))?;
        }
    }
    Ok(())
}

pub fn read(journal: &Path) -> Result<Vec<Archived>> {
    let path = journal.join(FILE);
    let rows: Vec<_> = doubled::read(&path)?;
    let archived = |(head, folder, settled, settled_ms)| Archived {
        head,
        folder: OsString::from_vec(folder).into(),
        settled,
        settled_ms,
    };
    Ok(rows.into_iter().map(archived).collect())
}

/// One archive, open for reading.
pub struct Reader {
    archive: Archive,
    settled: u64,
    lineage: Lineage,
}

impl Archived {
    pub fn open(&self) -> Result<Reader> {
        let archive = Archive::open(&self.folder)?;
        let name = self.folder.display();
        ensure!(archive.manifest().head_id() == self.head, "{name} is now another head's archive");
        let lineage = Lineage::new(self.head);
        lineage.trust(self.settled);
        Ok(Reader { archive, settled: self.settled.number, lineage })
    }
}

impl Reader {
    pub fn answer(&self, question: &Question) -> Result<Event> {
        Pager { settled: self.settled, rounds: |first| self.rounds(first) }.answer(question)
    }

    /// Checked, and never empty. They start at `first`, or where the archive does.
    fn rounds(&self, first: u64) -> Result<Vec<AppliedRound>> {
        let kept = self.archive.snapshots().context("the archive is empty")?;
        let after = first.max(*kept.start()) - 1;
        let mut rounds = self.archive.rounds_after(after)?;
        Chain::new(self.archive.manifest(), after).extend(&rounds)?;
        rounds.retain(|round| round.header.number <= self.settled);
        let lacks = || format!("the archive lacks snapshot {}", after + 1);
        let (last, manifest) =
            (&rounds.last().with_context(lacks)?.header, self.archive.manifest());
        if !manifest.at(last.edition()).speaks_for(manifest) {
            let path = |from, to| std::future::ready(self.archive.ancestors(from, to));
            let leads_there = self.lineage.has(last.reference(), path).now_or_never();
            ensure!(
                leads_there.expect("nothing in it waits")?,
                "the archive's snapshot {} does not lead to the one on which its head settled",
                last.number
            );
        }
        Ok(rounds)
    }
}
