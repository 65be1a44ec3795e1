//! Turns the journal of release 0.4.0 into an old cache and a file of orders.
//!
//! Its signed transfers are dropped: the first sweep kills those that history does not show.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use headwater_files::remove;
use headwater_format::{Address, EntryId, HeadId, Rejection, Transfer, TransferId, decode};
use headwater_wallet_engine::{
    Cache, Ending, IdHash, Memo, Memory, Order, Record, Rows, Task, Unpaid, short_hash,
};

use super::{OLD_CACHE_FOLDER, Store, check_head, in_use, open_cache, try_lock, write_orders};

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
    order: Order,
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

struct Upgraded {
    cache: Cache<Store>,
    memory: Memory,
    tasks: Vec<Task>,
}

pub fn is_in(folder: &Path) -> bool {
    folder.join(COMMITS_FILE).exists()
}

/// It can be interrupted, and then starts again.
pub fn upgrade(folder: &Path, head: HeadId, accounts: &[Address]) -> Result<()> {
    let _lock = try_lock(&folder.join(COMMITS_FILE))?.with_context(|| in_use(folder))?;
    let tables = open_tables(folder).with_context(|| {
        format!(
            "the journal in {} is damaged, or from before 0.4.0. Move it aside, and restore a \
             backup or run `headwater wallet init`: the wallet then catches up from the head",
            folder.display()
        )
    });
    let (open, ended, its_head) = tables?;
    check_head(folder, its_head, head)?;
    let (cache, _) = open_cache(&folder.join(OLD_CACHE_FOLDER), Cache::open, &mut Vec::new())?;
    let mut contents = Upgraded { cache, memory: Memory::new(head), tasks: Vec::new() };
    let owed = read_open(&open, accounts, &mut contents)?;
    read_ended(&ended, &owed, &mut contents)?;
    drop((open, ended));

    let Upgraded { mut cache, memory, tasks } = contents;
    cache.set_memory(&memory)?;
    cache.write(true)?;
    write_orders(folder, head, &tasks)?;
    remove(&folder.join(COMMITS_FILE))?;
    Ok(fs::remove_dir_all(folder.join(TABLES_FOLDER))?)
}

fn open_tables(folder: &Path) -> Result<(Store, Store, HeadId)> {
    let open = Store::open(&folder.join(TABLES_FOLDER), "open")?;
    let ended = open.sibling("ended")?;
    let commits: u64 = decode(&fs::read(folder.join(COMMITS_FILE))?)?;
    let check = |table: &Store| {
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

fn for_each_row(table: &Store, mut visit: impl FnMut(Row, &[u8]) -> Result<()>) -> Result<()> {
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

/// Returns the ids whose endings history had yet to show.
fn read_open(table: &Store, accounts: &[Address], into: &mut Upgraded) -> Result<HashSet<IdHash>> {
    let by_key: HashMap<AccountKey, _> =
        accounts.iter().map(|it| (short_hash("wallet account", it), *it)).collect();
    let account = |key| {
        let lacking = "`accounts` lacks one of the journal's accounts: put it back for this start";
        by_key.get(&key).copied().context(lacking)
    };
    let (mut tasks, mut owed, mut is_sound) = (Vec::new(), HashSet::new(), true);
    let bookmarks = &mut into.memory.bookmarks;
    for_each_row(table, |row, value| {
        match row {
            Row::Payment(id) => {
                let OpenRow { order, arrival, transfer, cancellation } = decode(value)?;
                let key = IdHash::of(id);
                // The transfer that made its earmark may be in history that is gone.
                if let Some(body) = transfer.map(|it| it.body)
                    && let ([entry], [output]) = (&body.inputs[..], &body.outputs[..])
                {
                    bookmarks.entry(order.from).or_default().earmark(*entry, key, output);
                }
                let (order, verdict) = (Some(order), cancellation.map(|_| Unpaid::Cancelled));
                tasks.push((
                    arrival,
                    Task { key, id: id.into(), order, created_at_ms: None, verdict },
                ));
            }
            Row::Other(Key::Bookmark(of)) => {
                let (first_unknown, trusts_memos, trails_payments): (u64, bool, bool) =
                    decode(value)?;
                let bookmark = bookmarks.entry(account(of)?).or_default();
                if trusts_memos && trails_payments {
                    bookmark.known_through = first_unknown.saturating_sub(1);
                }
                is_sound &= trusts_memos;
            }
            Row::Other(Key::Held(of, entry)) => {
                bookmarks.entry(account(of)?).or_default().held.get_or_insert_default().push(entry)
            }
            Row::Other(Key::OwedNote(_, Memo::Cancelled(key) | Memo::TooLittle(key))) => {
                owed.insert(key);
            }
            Row::Other(_) => {}
        }
        Ok(())
    })?;
    // That release paid from an empty account's new money without touching any other account.
    if !is_sound || bookmarks.values().any(|it| it.held.is_none()) {
        bookmarks.values_mut().for_each(|it| it.held = None);
    }
    tasks.sort_by_key(|(arrival, _)| *arrival);
    into.tasks.extend(tasks.into_iter().map(|(_, task)| task));
    Ok(owed)
}

fn read_ended(table: &Store, owed: &HashSet<IdHash>, into: &mut Upgraded) -> Result<()> {
    for_each_row(table, |row, value| {
        let (key, id) = match row {
            Row::Payment(id) => (IdHash::of(id), Some(id.to_owned())),
            Row::Other(Key::Found(key)) => (key, None),
            Row::Other(_) => return Ok(()),
        };
        let (order, ending): (Option<Order>, _) = decode(value)?;
        let (ending, snapshot) = match ending {
            EndingRow::Saved { transfer, snapshot } => (Ending::Saved(transfer), snapshot),
            EndingRow::Cancelled => (Ending::Unpaid(Unpaid::Cancelled), None),
            EndingRow::TooLittle => (Ending::Unpaid(Unpaid::TooLittle), None),
            EndingRow::Rejected(why) => (Ending::Rejected(why), None),
        };
        match (ending, id) {
            (Ending::Unpaid(why), Some(id)) if owed.contains(&key) => {
                into.memory.told_early.insert(key);
                into.tasks.push(Task { key, id, order, created_at_ms: None, verdict: Some(why) })
            }
            (_, id) => {
                let record = Record { id, order, ..Record::new(ending, snapshot) };
                into.cache.add(key, record)?;
                into.cache.write(false)?;
            }
        }
        Ok(())
    })
}
