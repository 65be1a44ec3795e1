//! The bytes of the file of tasks, which nothing else could give back.
//!
//! Each commit is a numbered frame with a checksum, written twice. So a flipped bit loses nothing,
//! and worse damage shows as a number that is missing.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, decode, encode};
use xxhash_rust::xxh3::xxh3_64;

use crate::{BatchId, Task, old};

const MAGIC: &[u8] = b"\xffhw-orders";
/// In a frame's version: its body is compressed. Orders repeat their keys, and so shrink to a quarter.
const COMPRESSED: u8 = 0x80;
/// A file may end in this, as room for more commits. It is not zero, which damage often leaves.
pub const PADDING: u8 = 0xa5;

/// What such a file can hold.
pub trait Item: BorshSerialize + BorshDeserialize {
    const VERSION: u8 = 2;

    fn of_older_version(_version: u8, _body: &[u8]) -> Option<Commit<Self>> {
        None
    }
}

impl Item for Task {
    const VERSION: u8 = 3;

    /// Releases 0.5.0 to 0.7.0 wrote version 1, and 0.8.0 version 2, which has no tokens.
    fn of_older_version(version: u8, body: &[u8]) -> Option<Commit<Self>> {
        let task =
            |(key, id, order, created_at_ms, verdict, valid_until, is_funded, is_bulk)| Self {
                key,
                id,
                order,
                created_at_ms,
                verdict,
                valid_until,
                is_funded,
                // That release did not note which batch it was.
                batch: bool::then_some(is_funded, BatchId::default()),
                is_begun: false,
                is_bulk,
                token: None,
                senders: Vec::new(),
                arrived_ms: None,
            };
        match version {
            1 => old::read_commit(body),
            2 => {
                let (head, number, tasks): Commit<_> = decode(body).ok()?;
                Some((head, number, tasks.into_iter().map(task).collect()))
            }
            _ => None,
        }
    }
}

/// Commits are numbered from 0. A later task for an id replaces an earlier one.
pub fn commit<T: Item>(head: HeadId, number: u64, tasks: &[T]) -> Vec<u8> {
    let body = lz4_flex::compress_prepend_size(&encode(&(head, number, tasks)));
    [MAGIC, &encode(&(T::VERSION | COMPRESSED, xxh3_64(&body), body.len() as u64)), &body]
        .concat()
        .repeat(2)
}

#[derive(Debug)]
pub struct Contents<T> {
    pub head: Option<HeadId>,
    pub tasks: Vec<T>,
    pub damage: Option<Damage>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// One copy of a commit is bad, and the other was read.
    Mended,
    /// The file ends in bytes that are no commit, as after a crash in the middle of a write.
    TornEnd,
    /// Tasks may be lost that callers were told are pending.
    Lost,
}

pub fn read<T: Item>(mut rest: &[u8]) -> Contents<T> {
    let mut contents = Contents { head: None, tasks: Vec::new(), damage: None };
    let mut note = |damage| contents.damage = contents.damage.max(Some(damage));
    let (mut next, mut copies, mut skipped) = (0, 2, false);
    let padding = rest.iter().rev().take_while(|it| **it == PADDING).count();
    while rest.len() > padding {
        let Some(((head, number, tasks), after)) = frame(rest) else {
            (rest, skipped) = (&rest[1..], true);
            continue;
        };
        if std::mem::take(&mut skipped) {
            note(Damage::Mended);
        }
        if number > next {
            note(Damage::Lost);
        }
        if number >= next {
            (contents.head, next, copies) = (Some(head), number + 1, 0);
            contents.tasks.extend(tasks);
        }
        (rest, copies) = (after, copies + 1);
    }
    if next == 0 {
        note(Damage::Lost);
    } else if skipped || copies < 2 {
        note(Damage::TornEnd);
    }
    contents
}

type Commit<T> = (HeadId, u64, Vec<T>);

fn frame<T: Item>(bytes: &[u8]) -> Option<(Commit<T>, &[u8])> {
    let (start, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk::<17>()?;
    let (version, checksum, length): (u8, u64, u64) = decode(start).ok()?;
    let (body, rest) = rest.split_at_checked(length.try_into().ok()?)?;
    let commit = match version {
        _ if xxh3_64(body) != checksum => None,
        _ if version == T::VERSION => decode(body).ok(),
        _ if version == T::VERSION | COMPRESSED => {
            // A flipped version must not have some other bytes taken for a length.
            let (size, _) = lz4_flex::block::uncompressed_size(body).ok()?;
            let plain =
                (size <= 256 * body.len()).then(|| lz4_flex::decompress_size_prepended(body))?;
            decode(&plain.ok()?).ok()
        }
        _ => T::of_older_version(version, body),
    };
    Some((commit?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IdHash;

    fn read(bytes: &[u8]) -> Contents<Task> {
        super::read(bytes)
    }

    fn three_commits() -> (Vec<Task>, Vec<Vec<u8>>) {
        let task = |id: &str| {
            let (key, id) = (IdHash::of(id), id.into());
            let (order, verdict, valid_until, is_funded, is_bulk) = Default::default();
            Task {
                key,
                id,
                order,
                created_at_ms: Some(7),
                verdict,
                valid_until,
                is_funded,
                batch: None,
                is_begun: false,
                is_bulk,
                token: None,
                senders: Vec::new(),
                arrived_ms: None,
            }
        };
        let tasks = vec![task("a"), task("b"), task("c")];
        let commits = (0..).zip(tasks.chunks(1)).map(|(at, it)| commit(HeadId([1; 32]), at, it));
        (tasks.clone(), commits.collect())
    }

    #[test]
    fn any_flipped_bit_is_named_and_loses_nothing() {
        let (tasks, commits) = three_commits();
        let whole = commits.concat();
        assert_eq!(read(&whole).damage, None);
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let found = read(&flipped);
            assert_eq!(found.tasks, tasks);
            assert!(matches!(found.damage, Some(Damage::Mended | Damage::TornEnd)), "bit {bit}");
        }
    }

    #[test]
    fn padding_is_no_damage_and_hides_none() {
        let (tasks, commits) = three_commits();
        let mut padded = [commits.concat(), vec![PADDING; 99]].concat();
        assert_eq!((read(&padded).tasks, read(&padded).damage), (tasks, None));
        padded[commits[..2].concat().len()..commits.concat().len()].fill(0);
        assert_eq!(read(&padded).damage, Some(Damage::TornEnd));
    }

    #[test]
    fn a_commit_of_an_earlier_release_is_read() {
        let (task, head) = (three_commits().0.remove(0), HeadId([1; 32]));
        let old = (task.key, &task.id, &task.order, task.created_at_ms, task.verdict);
        let rest = (task.valid_until, task.is_funded, task.is_bulk);
        for (version, body) in [
            (1, encode(&(head, 0u64, vec![old]))),
            (2, encode(&(head, 0u64, vec![(old, rest)]))),
            (3, encode(&(head, 0u64, vec![&task]))),
        ] {
            let start = encode(&(xxh3_64(&body), body.len() as u64));
            let found =
                read(&[&b"\xffhw-orders"[..], &[version], &start, &body].concat().repeat(2));
            assert_eq!(
                (found.head, found.tasks, found.damage),
                (Some(head), vec![task.clone()], None)
            );
        }
    }

    #[test]
    fn a_torn_write_is_named_and_a_missing_commit_is_a_loss() {
        let (tasks, commits) = three_commits();
        for length in 1..commits[2].len() {
            let found = read(&[&commits[0], &commits[1], &commits[2][..length]].concat());
            assert!(found.tasks.starts_with(&tasks[..2]));
            assert_eq!(found.damage, Some(Damage::TornEnd));
        }
        let found = read(&[&commits[0][..], &commits[2]].concat());
        assert_eq!((found.tasks.len(), found.damage), (2, Some(Damage::Lost)));
        assert_eq!(read(&[]).damage, Some(Damage::Lost));
    }
}
