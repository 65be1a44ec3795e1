//! Bounds the numbers in a mate's message as it arrives, so that no later sum can overflow.
//!
//! A mate has the member's key, and so is believed. But an overflow ends the process, and one
//! machine with bad memory must not be able to take the two others with it. Nor may a record that
//! does not decode take the place of a sound one.

use headwater_format::Round;
use headwater_head::{Status, Target, note_undecodable};
use headwater_mutants::mutant;
use headwater_store::{Record, Summary};

use crate::audition::Probe;
use crate::consensus::Position;
use crate::content::{Batch, Carried};
use crate::interface::Body;
use crate::relay::Relayed;

/// No count of terms, entries, rounds or microseconds gets this far.
const MOST: u64 = 1 << 56;

pub(crate) trait Bounded {
    fn is_in_bounds(&self) -> bool;
}

impl Bounded for u64 {
    fn is_in_bounds(&self) -> bool {
        *self <= MOST
    }
}

impl<T: Bounded> Bounded for [T] {
    fn is_in_bounds(&self) -> bool {
        self.iter().all(T::is_in_bounds)
    }
}

impl Bounded for Position {
    fn is_in_bounds(&self) -> bool {
        [self.term, self.index].is_in_bounds()
    }
}

/// Its number must follow on from the log.
impl Bounded for Round {
    fn is_in_bounds(&self) -> bool {
        self.results.ids.len() == self.inputs.transfers().count()
    }
}

impl Bounded for Record {
    fn is_in_bounds(&self) -> bool {
        match self {
            Self::Best(it) | Self::Settled(it) | Self::LeftOut(it) => it.number().is_in_bounds(),
            Self::Rebase(number) | Self::Publish(number) => number.is_in_bounds(),
            Self::Round(it) => it.is_in_bounds(),
            // Each node writes its own.
            Self::NextLife(_) | Self::Undo(_) => false,
            Self::Stall(Some(it)) => {
                [it.blocks, it.time_us, it.height, it.overdue_blocks].is_in_bounds()
            }
            Self::Marks(_)
            | Self::Staying(_)
            | Self::Amending(_)
            | Self::Closers(_)
            | Self::Successions(_)
            | Self::Retirements(_) => {
                let mut facts = Summary::default();
                facts.apply(self);
                note_undecodable(&mut facts);
                !facts.is_damaged || mutant("copy-undecodable-records")
            }
            _ => true,
        }
    }
}

impl Bounded for Carried {
    fn is_in_bounds(&self) -> bool {
        match self {
            Self::Whole(record) => record.is_in_bounds(),
            Self::Verdicts(verdicts) => verdicts.header.number.is_in_bounds(),
        }
    }
}

impl<R: Bounded> Bounded for Batch<R> {
    fn is_in_bounds(&self) -> bool {
        self.records.is_in_bounds()
    }
}

/// A follower shows these members by name.
impl Bounded for Status {
    fn is_in_bounds(&self) -> bool {
        let approvers = self.amendment.iter().flat_map(|it| &it.waiting_for);
        let named = self.waiting_for.iter().chain(&self.unreachable);
        let named = named.chain(&self.peers_proposing_end).chain(approvers);
        let named = named.chain(self.slowness.iter().flat_map(|it| &it.members));
        let mut named = named.chain(self.lateness.iter().map(|it| &it.member));
        named.all(|&member| member < headwater_format::limits::MAX_MEMBERS)
    }
}

impl Bounded for Body {
    fn is_in_bounds(&self) -> bool {
        match self {
            _ if mutant("trust-a-mates-numbers") => true,
            Self::Hello { standing, .. } => {
                standing.term.is_in_bounds()
                    && standing.position.is_in_bounds()
                    && standing.position.term <= standing.term
            }
            Self::Health(it) => {
                let waited = it.waited.unwrap_or_default();
                [it.term, it.certified, it.synced, waited.blocks, waited.time_us].is_in_bounds()
                    && it.tip.is_none_or(|tip| [tip.height, tip.block_us].is_in_bounds())
            }
            Self::Status(status) => status.is_in_bounds(),
            Self::Raft(message) | Self::Relayed(Relayed::PassOn(message)) => message.is_in_bounds(),
            Self::Relayed(Relayed::Announced(message, absent)) => {
                message.is_in_bounds() && message.is_append() && absent.is_in_bounds()
            }
            Self::Relayed(Relayed::Entries(end, _)) => end.is_in_bounds(),
            Self::Probe(Probe::Audition(work)) => work.is_in_bounds(),
            Self::Join { reach, .. } => reach.certified.is_in_bounds(),
            Self::Image { position, image } => {
                position.is_in_bounds() && position.index > 0 && image.is_in_bounds()
            }
            Self::Portion { records, pieces, .. } => {
                records.is_in_bounds() && pieces.is_in_bounds()
            }
            Self::Behind { target: Target { number, checkpoint }, .. } => {
                [*number, checkpoint.number].is_in_bounds()
            }
            Self::Clock { now_us, .. } => now_us.is_in_bounds(),
            // Their numbers are only compared, or are checked as a peer's or a client's would be.
            Self::Certificate(_)
            | Self::Knocked
            | Self::Relayed(Relayed::Late)
            | Self::Probe(_)
            | Self::Receiving
            | Self::Call { .. }
            | Self::AskClock { .. }
            | Self::Recall { .. }
            | Self::Answers { .. }
            | Self::Reply { .. }
            | Self::Recalled { .. }
            | Self::Member(_) => true,
        }
    }
}

#[test]
fn a_tip_or_a_stall_that_would_overflow_is_refused() {
    use borsh::BorshDeserialize;

    let blank = crate::health::Health::deserialize(&mut &[0; 256][..]).unwrap();
    for (height, is_sound) in [(7, true), (u64::MAX, false)] {
        let tip = Some(headwater_head::Tip { height, block_us: 1 });
        let health = Body::Health(crate::health::Health { tip, ..blank });
        let stall = Record::Stall(Some(headwater_store::Stall { height, ..<_>::default() }));
        assert_eq!([health.is_in_bounds(), stall.is_in_bounds()], [is_sound; 2]);
    }
}
