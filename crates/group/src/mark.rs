//! The small record that ends each of a node's writes, and says where it stands in its group.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{decode, encode};
use headwater_store::Record;

use crate::consensus::Position;
use crate::content::Content;
use crate::roster::Roster;
use crate::start::Standing;

/// No leader has this term. It ranks logs that no leader vouches for by their length.
const UNVOUCHED_TERM: u64 = 1;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    pub standing: Standing,
    /// The log had the rounds up to here. With fewer it is damaged.
    pub last_round: u64,
    pub proposes_close: bool,
    pub roster: Roster,
}

impl Mark {
    /// What a node that starts may claim. A lone member's log has no mark, and a damaged one may
    /// lack what its mark says.
    pub fn of(content: &Content) -> Self {
        let stored = content.facts().group.as_ref().and_then(|bytes| decode::<Self>(bytes).ok());
        let is_whole =
            |mark: &Self| !content.facts().is_damaged && mark.last_round <= content.last_round();
        if let Some(mark) = stored.clone().filter(is_whole) {
            return mark;
        }
        let mut mark = stored.unwrap_or_default();
        mark.disown(content);
        mark
    }

    /// Gives up the position, and keeps the term.
    pub fn disown(&mut self, content: &Content) {
        self.last_round = content.last_round();
        self.standing.term = self.standing.term.max(UNVOUCHED_TERM);
        self.standing.position = match content.is_empty() {
            true => Position::default(),
            false => Position { term: UNVOUCHED_TERM, index: self.last_round + 1 },
        };
    }

    pub fn record(&self) -> Record {
        Record::Group(encode(self))
    }
}
