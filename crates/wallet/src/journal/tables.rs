//! The journal of release 0.4.0. Its signed transfers are dropped, as their memos are now refused.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use headwater_book::old::{self, Import, Memo};
use headwater_book::{Ending, IdHash, Order, Rows, Task, Unpaid, short_hash};
use headwater_format::{Address, EntryId, HeadId, Rejection, Transfer, TransferId, decode};

use super::{OldStore, Store, in_use, try_lock};

const VERSION: u8 = 2;
const TABLES_FOLDER: &str = "tables";
/// The number of commits. It is removed once the new files are durable.
const COMMITS_FILE: &str = "commits";
/// Rows whose keys start with `#` are not a payment id's. These are the ones with a [`Key`].
const KEY_PREFIX: &[u8] = b"#+";

type AccountKey = [u8; 12];

#[derive(BorshDeserialize)]
enum Key {
    HasBookmarks,
    Bookmark(AccountKey),
    Held(AccountKey, EntryId),
    /// An ending that history had yet to show.
    OwedNote(#[expect(dead_code)] AccountKey, Memo),
    Found(IdHash),
}

#[derive(BorshDeserialize)]
struct OpenRow {
    order: old::OldOrder,
    arrival: u64,
    transfer: Option<Transfer>,
    cancellation: Option<Transfer>,
}

#[derive(BorshDeserialize)]
enum EndingRow {
    Saved { transfer: TransferId, snapshot: Option<u64> },
    Cancelled,
    TooLittle,
    Rejected(Rejection),
}

pub struct Tables {
    pub head: HeadId,
    open: OldStore,
    ended: OldStore,
    _lock: File,
}

pub fn are_in(folder: &Path) -> Result<bool> {
    super::exists(&folder.join(COMMITS_FILE))
}

pub fn remove(folder: &Path) -> Result<()> {
    if are_in(folder)? && super::is_folder(&folder.join(TABLES_FOLDER))? {
        headwater_files::remove(&folder.join(COMMITS_FILE))?;
        fs::remove_dir_all(folder.join(TABLES_FOLDER))?;
    }
    Ok(())
}

impl Tables {
    pub fn open(folder: &Path) -> Result<Self> {
        let _lock = try_lock(&folder.join(COMMITS_FILE))?.with_context(|| in_use(folder))?;
        let (open, ended, head) = open_tables(folder).with_context(|| {
            format!(
                "the journal in {} is damaged, or from before 0.4.0. Move it aside, and restore a \
                 backup or run `headwater wallet init`: the wallet then catches up from the head",
                folder.display()
            )
        })?;
        Ok(Self { head, open, ended, _lock })
    }

    /// Returns its pending ids.
    pub fn read(self, accounts: &[Address], import: &mut Import<Store>) -> Result<Vec<Task>> {
        let (mut tasks, owed) = read_open(&self.open, accounts, import)?;
        read_ended(&self.ended, &owed, import, &mut tasks)?;
        Ok(tasks)
    }
}

fn task(id: String, order: Option<Order>, verdict: Option<Unpaid>) -> Task {
    let key = IdHash::of(&id);
    Task {
        key,
        id,
        order,
        created_at_ms: None,
        verdict,
        valid_until: None,
        is_funded: false,
        batch: None,
        is_begun: false,
        is_bulk: false,
        token: None,
        senders: Vec::new(),
        arrived_ms: None,
    }
}

fn open_tables(folder: &Path) -> Result<(OldStore, OldStore, HeadId)> {
    let open = OldStore::open(&folder.join(TABLES_FOLDER), "open")?;
    let ended = open.sibling("ended")?;
    let commits: u64 = decode(&fs::read(folder.join(COMMITS_FILE))?)?;
    let check = |table: &OldStore| {
        let (version, head): (u8, _) =
            decode(&table.get(b"#identity")?.context("a table is lost")?)?;
        ensure!(version == VERSION, "its version is {version}");
        let kept = table.get(b"#commits")?.map_or(Ok(0), |it| decode(&it))?;
        ensure!(commits <= kept, "it has {kept} of its {commits} commits");
        Ok(head)
    };
    let head = check(&open).and(check(&ended))?;
    Ok((open, ended, head))
}

enum Row<'a> {
    Payment(&'a str),
    Other(Key),
}

fn for_each_row(table: &OldStore, mut visit: impl FnMut(Row, &[u8]) -> Result<()>) -> Result<()> {
    let mut outcome = Ok(());
    let mut read = |key: &[u8], value: &[u8]| match key.strip_prefix(KEY_PREFIX) {
        Some(key) => visit(Row::Other(decode(key)?), value),
        None if key.starts_with(b"#") => Ok(()),
        None => visit(Row::Payment(str::from_utf8(key)?), value),
    };
    table.scan(&[], |key, value| {
        outcome = read(key, value);
        outcome.is_ok()
    })?;
    outcome
}

/// Also returns the ids whose endings history had yet to show.
fn read_open(
    table: &OldStore,
    accounts: &[Address],
    import: &mut Import<Store>,
) -> Result<(Vec<Task>, HashSet<IdHash>)> {
    let by_key: HashMap<AccountKey, _> =
        accounts.iter().map(|it| (short_hash("wallet account", it), *it)).collect();
    let account = |key| {
        let lacking = "`accounts` lacks one of the journal's accounts: put it back for this start";
        by_key.get(&key).copied().context(lacking)
    };
    let (mut tasks, mut owed, mut is_sound) = (Vec::new(), HashSet::new(), true);
    let mut held = HashMap::<_, Vec<_>>::new();
    for_each_row(table, |row, value| {
        match row {
            Row::Payment(id) => {
                let OpenRow { order, arrival, transfer, cancellation } = decode(value)?;
                let key = IdHash::of(id);
                // The transfer that made its earmark may be in history that is gone.
                if let Some(body) = transfer.map(|it| it.body)
                    && let ([entry], [output]) = (&body.inputs[..], &body.outputs[..])
                {
                    held.entry(order.from).or_default();
                    import.earmark(order.from, *entry, key, output);
                }
                let verdict = cancellation.map(|_| Unpaid::Cancelled);
                tasks.push((arrival, task(id.into(), Some(order.into()), verdict)));
            }
            Row::Other(Key::Bookmark(of)) => {
                let (first_unknown, trusts_memos, trails_payments): (u64, bool, bool) =
                    decode(value)?;
                let is_known = trusts_memos && trails_payments;
                held.entry(account(of)?).or_default();
                import.address(
                    account(of)?,
                    if is_known { first_unknown.saturating_sub(1) } else { 0 },
                );
                is_sound &= trusts_memos;
            }
            Row::Other(Key::Held(of, entry)) => held.entry(account(of)?).or_default().push(entry),
            Row::Other(Key::OwedNote(_, Memo::Cancelled(key) | Memo::TooLittle(key))) => {
                owed.insert(key);
            }
            Row::Other(_) => {}
        }
        Ok(())
    })?;
    // That release paid from an empty account's new money without touching any other account.
    if is_sound && held.values().all(|it| !it.is_empty()) {
        held.into_iter().for_each(|(address, entries)| import.held(address, entries));
    }
    tasks.sort_by_key(|(arrival, _)| *arrival);
    Ok((tasks.into_iter().map(|(_, task)| task).collect(), owed))
}

fn read_ended(
    table: &OldStore,
    owed: &HashSet<IdHash>,
    import: &mut Import<Store>,
    tasks: &mut Vec<Task>,
) -> Result<()> {
    for_each_row(table, |row, value| {
        let (key, id) = match row {
            Row::Payment(id) => (IdHash::of(id), Some(id.to_owned())),
            Row::Other(Key::Found(key)) => (key, None),
            Row::Other(_) => return Ok(()),
        };
        let (order, ending): (Option<old::OldOrder>, _) = decode(value)?;
        let order = order.map(Order::from);
        let (ending, snapshot) = match ending {
            EndingRow::Saved { transfer, snapshot } => (Ending::Saved(transfer), snapshot),
            EndingRow::Cancelled => (Ending::Unpaid(Unpaid::Cancelled), None),
            EndingRow::TooLittle => (Ending::Unpaid(Unpaid::TooLittle), None),
            EndingRow::Rejected(why) => (Ending::Unpaid(old::unpaid(why)), None),
        };
        match (ending, id) {
            (Ending::Unpaid(why), Some(id)) if owed.contains(&key) => {
                import.told_early(key);
                tasks.push(task(id, order, Some(why)))
            }
            (_, id) => import.record(key, id, order, ending, snapshot)?,
        }
        Ok(())
    })
}
