//! The small record that ends each of a node's writes, and says where it stands in its group.

use borsh::BorshDeserialize;
use headwater_format::{LifeId, Manifest, decode, encode};
use headwater_head::GroupLog;
use headwater_mutants::mutant;
use headwater_store::Record;

use crate::consensus::Position;
use crate::content::Content;
use crate::roster::Roster;
use crate::start::Standing;

/// No leader has this term. It ranks logs that no leader vouches for by their length.
const UNVOUCHED_TERM: u64 = 1;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Trailer {
    pub standing: Standing,
    /// The log had the rounds up to here. With fewer it is damaged.
    pub last_round: u64,
    pub proposes_close: bool,
    pub roster: Roster,
    /// None in the head's first. It ends the record.
    life: Option<LifeId>,
}

impl Trailer {
    /// What a node that starts may claim. A lone member's log has no trailer, and a damaged one may
    /// lack what its trailer says.
    pub fn of(content: &Content) -> Self {
        let manifest = content.facts().life.as_ref().map(|it| it.manifest());
        let stored = content.facts().group.as_ref().and_then(|bytes| {
            let trailer = Self::read(bytes)?;
            Some(manifest.iter().fold(trailer, |it, manifest| it.after_stays(bytes, manifest)))
        });
        let is_whole = |trailer: &Self| {
            !content.facts().is_damaged && trailer.last_round <= content.last_round()
        };
        if let Some(trailer) = stored.clone().filter(is_whole) {
            return trailer;
        }
        let life = manifest.as_ref().map(Manifest::life);
        let mut trailer = stored.unwrap_or(Self { life, ..Self::default() });
        trailer.disown(content);
        trailer
    }

    /// A start in a new life ends the old one's close, and cuts the log at its last round. Every node
    /// does the same, so positions still say whose log has all that was committed.
    fn after_stays(mut self, stored: &[u8], manifest: &Manifest) -> Self {
        let since = manifest.stays().rev().take_while(|it| !stored.ends_with(&it.0.life().0));
        if let Some((_, beginning)) = since.last() {
            self.proposes_close &= mutant("a-proposed-close-outlives-a-stay");
            if !mutant("take-a-stays-cut-for-damage") {
                self.last_round = self.last_round.min(beginning.after.number);
            }
        }
        Self { life: Some(manifest.life()), ..self }
    }

    /// Gives up the position, and keeps the term.
    pub fn disown(&mut self, content: &Content) {
        self.last_round = content.last_round();
        self.standing.term = self.standing.term.max(UNVOUCHED_TERM);
        self.standing.pair = None;
        self.standing.position = match content.is_empty() {
            true => Position::default(),
            false => Position { term: UNVOUCHED_TERM, index: self.last_round + 1 },
        };
    }

    pub fn record(&self) -> Record {
        let Self { standing: Standing { term, position, pair }, last_round, roster, .. } = self;
        let mut bytes = encode(&(term, position, last_round, self.proposes_close, roster, pair));
        bytes.extend(self.life.iter().flat_map(|it| it.0));
        Record::Group(bytes)
    }

    fn read(mut bytes: &[u8]) -> Option<Self> {
        let (term, position, last_round, proposes_close, roster) =
            BorshDeserialize::deserialize(&mut bytes).ok()?;
        // Release 0.5 ended here, and 0.6 with a bare pair if it had one. 0.7 went on after the pair.
        let pair = match bytes {
            [] => None,
            _ => decode(bytes).map(Some).or_else(|_| Option::deserialize(&mut bytes)).ok()?,
        };
        Some(Self {
            standing: Standing { term, position, pair },
            last_round,
            proposes_close,
            roster,
            life: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Beginning, Hash, HeaderRef, LedgerId, Life, Terms};
    use headwater_mutants::with_mutant;

    use super::*;
    use crate::pair::{NodeId, Pair, Step};
    use crate::start::terms_of_entry;

    #[test]
    fn a_node_whose_trailer_does_not_decode_votes_in_no_term_that_it_may_have_voted_in() {
        let disk = std::sync::Arc::new(headwater_store::FakeDisk::new(0));
        let (_, db, mut facts) =
            headwater_store::open(disk, Default::default(), Default::default()).unwrap();
        facts.group = Some(vec![1]);
        let own = (NodeId(0), Trailer::of(&Content::read(facts, &db).0).standing);
        let at = |term| Standing { term, position: Position { term, index: 1 }, pair: None };
        // It had voted for the third in term 9, and the second knows nothing of that.
        let entry = |third| terms_of_entry(own, &[(NodeId(1), Some(at(8))), (NodeId(2), third)]);
        assert_eq!(entry(None), None);
        let (term, floor) = entry(Some(at(9))).unwrap();
        assert!(term == 9 && !floor.admits(at(8).position));
    }

    #[test]
    fn a_log_that_a_stay_has_cut_keeps_its_position() {
        let first = Manifest::new(LedgerId([1; 32]), Hash::default(), Terms::default(), Vec::new());
        let (mut next, after) = (first.amended(), HeaderRef { number: 5, hash: Hash::default() });
        let beginning = Beginning { after, refunds: 0, refunded: <_>::default() };
        next.amends.as_mut().unwrap().life = Life::Begins(beginning);
        let after = |old: &Trailer| {
            let Record::Group(bytes) = old.record() else { unreachable!() };
            Trailer::read(&bytes).unwrap().after_stays(&bytes, &next)
        };
        let old = Trailer { last_round: 9, proposes_close: true, ..<_>::default() };
        let new = after(&old);
        assert_eq!((new.last_round, new.proposes_close), (5, false));
        assert_eq!(with_mutant("take-a-stays-cut-for-damage", || after(&old).last_round), Some(9));
        let later = Trailer { last_round: 99, proposes_close: true, ..new };
        assert_eq!(after(&later), later);
    }

    #[test]
    fn the_marks_of_every_release_are_read_whole() {
        let numbers = [9_u64, 8, 40, 700].map(u64::to_le_bytes).concat();
        let stored = [&numbers[..], &[1], &[1, 0, 0, 0, 1, 0, 0, 0, b'a'], &[0; 4]].concat();
        let mut trailer = Trailer::read(&stored).unwrap();
        let position = Position { term: 8, index: 40 };
        assert_eq!(trailer.standing, Standing { term: 9, position, pair: None });
        assert!(
            trailer.last_round == 700
                && trailer.proposes_close
                && trailer.roster.seated().contains("a")
        );

        trailer.standing.pair =
            Some(Pair { nodes: ["a", "b"].map(NodeId::of), step: Step::Formed });
        let of_0_6 = [stored, encode(&trailer.standing.pair.unwrap())].concat();
        assert_eq!(Trailer::read(&of_0_6).as_ref(), Some(&trailer));

        for pair in [trailer.standing.pair, None] {
            trailer.standing.pair = pair;
            let Record::Group(bytes) = trailer.record() else { unreachable!() };
            for added_by_0_7 in [&[][..], &[0; 35], &[1; 51]] {
                let stored = [&bytes, added_by_0_7].concat();
                assert_eq!(Trailer::read(&stored).as_ref(), Some(&trailer));
            }
        }
    }
}
