//! What a new journal keeps for `wallet move`, so that the command can be run again.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::Signer;
use headwater_files::Found;
use headwater_format::{Address, Entry, HeadId};

use crate::init::Legacy;
use crate::{
    Due, EarlierHeads, Journal, Outlook, Pockets, Records, Setup, adopter_in, doubled, keys,
};

const PAST_FILE: &str = "past";
const LOADS_FILE: &str = "loads";
const DEBTS_FILE: &str = "debts";

/// What a move is to bring for one load. If its head ends first, the next move brings the rest.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Debt {
    pub accounts: Vec<Address>,
    pub old_head: HeadId,
    /// Earlier heads whose unfinished moves this one takes up, each with an account.
    pub inherited: Vec<(HeadId, Address)>,
    pub balances: Vec<Entry>,
    pub signposts: Vec<Address>,
}

impl Debt {
    /// Those of the moves that made this journal.
    pub fn all_in(journal: &Path) -> Result<Vec<Self>> {
        Ok(doubled::read_if_there(&journal.join(DEBTS_FILE))?.unwrap_or_default())
    }

    pub fn note(&self, journal: &Path) -> Result<()> {
        let mut debts = Self::all_in(journal)?;
        if let Some(noted) = debts.iter().find(|it| it.accounts == self.accounts) {
            ensure!(
                noted.balances == self.balances,
                "an earlier run began to move other balances: give the --after that it had"
            );
            return Ok(());
        }
        debts.push(self.clone());
        doubled::write(&journal.join(DEBTS_FILE), &debts)
    }
}

/// What a journal was made from.
#[derive(BorshSerialize, BorshDeserialize)]
struct Origin {
    head: HeadId,
    earlier_heads: Vec<HeadId>,
    folders: Vec<Vec<u8>>,
    /// Those whose ids it was given, or that had none.
    accounts: Vec<Address>,
    is_stale: bool,
}

/// Whether this journal follows an earlier head, and may not know what the account paid there.
pub fn lacks_ids_of(journal: &Path, Signer { address, formers, .. }: &Signer) -> Result<bool> {
    let lacks = |origin: Origin| {
        let has = |it: &Address| origin.accounts.contains(it);
        !(origin.earlier_heads.is_empty() || formers.iter().chain([address]).any(has))
    };
    Ok(match Found::of(doubled::read(&journal.join(PAST_FILE)))? {
        Found::Is(origin) => lacks(origin),
        Found::Missing => false,
        Found::Damaged(_) => true,
    })
}

/// The heads whose ids this journal was made to follow.
pub fn heads_before(journal: &Path) -> Result<Vec<HeadId>> {
    Ok(match Found::<Origin>::of(doubled::read(&journal.join(PAST_FILE)))? {
        Found::Is(origin) => origin.earlier_heads,
        Found::Missing | Found::Damaged(_) => Vec::new(),
    })
}

/// For a journal that has lost its cache. Its book may never have adopted the old ids, so they are in
/// doubt from now on, unless `archived` has them.
pub fn forget_ids(journal: &Path, archived: &[HeadId]) -> Result<()> {
    let file = journal.join(PAST_FILE);
    match Found::<Origin>::of(doubled::read(&file))? {
        Found::Is(origin) if origin.earlier_heads.iter().any(|it| !archived.contains(it)) => {
            doubled::write(&file, &Origin { accounts: Vec::new(), ..origin })
        }
        _ => Ok(()),
    }
}

impl Setup {
    pub(crate) fn note_past(&self, journal: &Path, legacy: &Legacy) -> Result<()> {
        doubled::write(&journal.join(PAST_FILE), &self.origin(legacy))
    }

    fn origin(&self, legacy: &Legacy) -> Origin {
        Origin {
            head: self.head,
            earlier_heads: Vec::from_iter(legacy.heads()),
            folders: legacy.folders().map(|it| it.as_os_str().as_bytes().into()).collect(),
            accounts: legacy.accounts(self.listed()),
            is_stale: legacy.is_stale(),
        }
    }

    /// As [`Self::init`] after `folders`, and safe to repeat. If they have more than the journal was
    /// made from, it is made again, unless a wallet has put orders of its own there.
    /// `pockets` are this owner's that had a balance.
    /// `unaccounted` are those for which no journal tells of a move into the old head.
    pub async fn follow(
        &self,
        (old_head, records, pockets): (HeadId, &Records, &Pockets),
        (folders, due): (&[PathBuf], Vec<Due>),
        (credited, unused): (&[String], &[HeadId]),
        unaccounted: &[Address],
    ) -> Result<Outlook> {
        self.discard_unbound_journal()?;
        let mut legacy = self.legacy_in(folders, Some((old_head, records))).await?;
        (legacy.due, legacy.credited) = (due, credited.into());
        self.require_no_other_successor(&legacy, unused)?;
        self.require_arrivals(&legacy, (old_head, records), unaccounted).await?;
        let under_way = self.loads_to_move(Vec::new())?.concat();
        self.require_all_credited((&legacy, pockets), &under_way)?;
        let exists = Journal::is_in(&self.journal)?;
        if exists {
            let (name, new) = (self.journal.display(), self.origin(&legacy));
            let old: Option<Origin> = doubled::read_if_there(&self.journal.join(PAST_FILE))?;
            let follows =
                |it: &Origin| it.head == self.head && it.earlier_heads.contains(&old_head);
            let Some(old) = old.filter(follows) else {
                anyhow::bail!(
                    "the journal {name} was not made to follow the old head, so ids could be paid \
                     again: name a new `journal` in the wallet's file"
                );
            };
            let mut books = self.listed().into_iter().filter_map(|it| records.get(&it)?.book);
            if new.folders.iter().all(|it| old.folders.contains(it))
                && books.all(|it| old.accounts.contains(&it) || !new.accounts.contains(&it))
                && (new.is_stale || !old.is_stale)
                && !(new.folders == old.folders && self.has_dropped_a_former()?)
            {
                self.note_later_run(&legacy.due, credited)?;
                return Ok(Outlook { was_there: true, needs_dates: true, is_stale: old.is_stale });
            }
            ensure!(
                !keys::has_run(&self.journal)?,
                "the journal {name} lacks some of what is given now, and a wallet has run on \
                 it: stop that, name a new `journal` in its file, and run this again. Callers must \
                 then send again what is not final"
            );
        }
        if exists {
            Journal::unmake(&self.journal)?;
            crate::adopter::write(&self.journal, None)?;
        }
        self.make_journal(legacy, self.is_first_in_head().await)
    }

    /// A journal goes on listing what it has once listed, such as a book that this address's thief has
    /// begun. That can hold up the adoption for good.
    fn has_dropped_a_former(&self) -> Result<bool> {
        let (listed, before) = (self.listed(), EarlierHeads::read(&self.journal)?.listed_formers);
        Ok(before.iter().any(|it| !listed.contains(it))
            && !keys::has_run(&self.journal)?
            && adopter_in(&self.journal)?.is_none())
    }

    /// Each load is the accounts that share a deposit. Once noted it stays as it is, so a change to
    /// the wallet's file neither repeats a deposit nor strands one.
    pub fn loads_to_move(&self, mut accounts: Vec<Address>) -> Result<Vec<Vec<Address>>> {
        let file = self.journal.join(LOADS_FILE);
        let mut loads: Vec<Vec<_>> = doubled::read_if_there(&file)?.unwrap_or_default();
        accounts.retain(|account| !loads.iter().flatten().any(|it| it == account));
        if !accounts.is_empty() {
            loads.push(accounts);
            doubled::write(&file, &loads)?;
        }
        Ok(loads)
    }
}
