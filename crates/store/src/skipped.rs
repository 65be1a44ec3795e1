//! Transfers that were answered `pending`, and that then ended without being saved.
//!
//! History has no skipped transfers, and whoever was told to ask again may have only the id. The log
//! carries the newest along, and older ones go to files.

mod carried;
mod filed;
mod index;

use std::collections::VecDeque;
use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Invalid, TransferId};

pub(crate) use carried::Carried;
pub(crate) use filed::Filed;

use crate::Database;

/// Every segment of the log starts with a copy of them all, or names one.
const MAX_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SkippedTransfer {
    pub id: TransferId,
    pub reason: Invalid,
    pub bytes: Vec<u8>,
}

impl SkippedTransfer {
    /// What it was told, if that needs no more proof. It holds for any copy, whatever its witnesses.
    pub fn rejection(&self) -> Option<Answer> {
        Some(Answer::for_invalid(self.reason)).filter(|it| it.is_final())
    }
}

/// The newest ones, oldest first. It is cheap to clone.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Skipped(Arc<VecDeque<SkippedTransfer>>);

impl Skipped {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// If not, none has ever been dropped from it.
    pub fn may_have_overflowed(&self) -> bool {
        self.0.iter().map(|it| it.bytes.len()).sum::<usize>() + MAX_TRANSFER_BYTES > MAX_BYTES
    }

    pub fn get(&self, id: &TransferId) -> Option<&SkippedTransfer> {
        self.0.iter().rfind(|it| it.id == *id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &SkippedTransfer> {
        self.0.iter()
    }

    pub fn add(&mut self, newer: &Self) {
        self.extend(newer.0.iter().cloned());
    }
}

impl Extend<SkippedTransfer> for Skipped {
    fn extend<I: IntoIterator<Item = SkippedTransfer>>(&mut self, newer: I) {
        let all = Arc::make_mut(&mut self.0);
        all.extend(newer);
        let mut bytes = 0;
        let is_too_much = |it: &SkippedTransfer| {
            bytes += it.bytes.len();
            bytes > MAX_BYTES
        };
        let oldest_kept = all.iter().rposition(is_too_much).map_or(0, |at| at + 1);
        all.drain(..oldest_kept);
    }
}

impl Database {
    /// The first file of skipped transfers from that number on, with its own number.
    pub fn skipped_file(&self, from: u32) -> io::Result<Option<(u32, Vec<SkippedTransfer>)>> {
        self.shared.skipped.file_from(from)
    }

    /// Keeps those that no file has yet.
    pub fn file_skipped(&self, transfers: &[SkippedTransfer]) -> io::Result<()> {
        if self.shared.skipped.copy(transfers)? {
            self.ask_for_upkeep();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_are_carried() {
        let (id, reason) = (|number| TransferId([number; 32]), Invalid::InputMissing);
        let mut skipped = Skipped::default();
        for number in 0..6 {
            let bytes = vec![0; MAX_BYTES / 4];
            skipped.extend([SkippedTransfer { id: id(number), reason, bytes }]);
        }
        let kept: Vec<_> = (0..6).filter(|&number| skipped.get(&id(number)).is_some()).collect();
        assert_eq!(kept, [2, 3, 4, 5]);
    }
}
