//! A state that one program leaves to the next in memory, so that an upgrade replays little.
//!
//! It is only a short cut. The log must show that its round is certified, or it is not used.

use std::io;

use headwater_format::Manifest;
use headwater_mutants::mutant;
use headwater_state::{Image, State};

use super::load::{Loaded, Source, anchor, replay_on};
use super::state::SharedState;

/// No piece of an image has more.
const PIECE_BYTES: u64 = 110 << 10;

/// A member's state, for a thread that may wait for its lock.
#[derive(Clone)]
pub struct Parting(pub(crate) SharedState);

/// The pieces of one round's image. It gives an error if the state drops that image.
pub struct Listing {
    image: Image,
    steps_left: usize,
}

/// What the program before this one has listed.
pub struct Inherited(Box<dyn FnOnce() -> Option<(State, Manifest)> + Send>);

impl Parting {
    /// Until that is over, it can list only the checkpoint's round, however old.
    pub fn is_listing_a_checkpoint(&self) -> bool {
        self.0.read().image().is_some()
    }

    /// Rounds go on meanwhile.
    pub fn list(&self) -> Option<Listing> {
        let image = self.0.write().parting_image()?;
        Some(Listing { steps_left: image.steps, image })
    }
}

impl Listing {
    pub fn round(&self) -> u64 {
        self.image.number
    }

    pub fn most_bytes(&self) -> u64 {
        self.image.steps as u64 * PIECE_BYTES
    }
}

impl Iterator for Listing {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut pieces = Vec::new();
        while pieces.is_empty() {
            self.steps_left = self.steps_left.checked_sub(1)?;
            if !self.image.step(&mut pieces) {
                self.steps_left = 0;
                return Some(Err(io::ErrorKind::Interrupted.into()));
            }
        }
        pieces.pop().map(Ok)
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.image.abandon();
    }
}

impl Inherited {
    /// The `manifest` need not be proven, as the load compares it with the member's.
    pub fn new(
        manifest: impl FnOnce() -> Manifest + Send + 'static,
        hash_seed: u64,
        pieces: impl Iterator<Item = io::Result<Vec<u8>>> + Send + 'static,
    ) -> Self {
        Self(Box::new(move || {
            let manifest = manifest();
            Some((State::restore(&manifest, hash_seed, pieces).ok()?, manifest))
        }))
    }

    /// Restores it on a thread of its own, so that the store can open meanwhile.
    pub fn begin(self) -> Option<Self> {
        let restoring = std::thread::Builder::new().spawn(self.0).ok()?;
        Some(Self(Box::new(move || restoring.join().ok()?)))
    }

    /// None if anything is amiss, as only a load from the disk mends the disk.
    pub(super) fn load(self, from: Source, through: u64, checkpoint: u64) -> Option<Loaded> {
        let state = self.certified_state(from, through)?;
        let inherited = Some(state.header().number);
        let loaded = replay_on(state, from, through, Vec::new()).ok()?;
        let first_needed = anchor(from.db, checkpoint.min(through)) + 1;
        let is_whole = !loaded.needs_rebase && from.db.replayable_rounds().start <= first_needed;
        is_whole.then_some(Loaded { inherited, ..loaded })
    }

    /// None if it is later than `through`, or than a checkpoint that it cannot write.
    fn certified_state(self, Source { db, manifest, .. }: Source, through: u64) -> Option<State> {
        let (mut state, its_manifest) = self.0()?;
        let (round, edition) = (state.header().number, state.header().edition());
        let certificate = db.certificate(round).ok().flatten();
        let is_certified = certificate.is_some_and(|it| it.header == *state.header())
            && manifest.includes(&its_manifest.through(edition));
        let on_disk = Vec::from_iter(db.checkpoints().into_iter().map(|it| it.number));
        let is_newest = !on_disk.iter().any(|number| (round + 1..=through).contains(number));
        // Only an earlier state can write that checkpoint, and the head waits for it.
        let can_go_on =
            state.pending_checkpoint().is_none_or(|it| it == round || on_disk.contains(&it));
        state.learn(&manifest.clone().into());
        state.freeze_if_due();
        let is_sound = (is_certified || mutant("inherit-any-state"))
            && (can_go_on || mutant("inherit-past-a-checkpoint"));
        (is_sound && is_newest && round <= through).then_some(state)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use headwater_format::{Round, Terms};
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
    use headwater_mutants::with_mutant;
    use headwater_state::check_transfers;
    use headwater_store::{FakeDisk, Record, StoreConfig};

    use super::*;
    use crate::jobs::load::tests::parcel;

    fn head(checkpoint_transfers: u64) -> TestHead {
        TestHead::new(LEDGER_ID, 0, 2, Terms { checkpoint_transfers, ..testkit::terms() })
    }

    /// Two rounds, and the parting image of the round `listed`. No checkpoint reaches a disk.
    fn run(head: &TestHead, work: &[u8], listed: u64) -> (Vec<Round>, Vec<Vec<u8>>) {
        let state = Parting(Arc::new(State::new(&head.manifest, 0).into()));
        let (mut rounds, mut pieces) = (Vec::new(), Vec::new());
        for number in 1..=2 {
            let mut parcels = vec![parcel(&[work]), parcel(&[])];
            parcels.iter_mut().for_each(|it| it.seal.round = number);
            let checked = check_transfers([work]);
            rounds.push(state.0.write().execute(parcels, Vec::new(), &[&checked[0]]));
            state.0.read().image().inspect(|it| it.abandon());
            if number == listed {
                pieces = state.list().unwrap().map(Result::unwrap).collect();
            }
        }
        (rounds, pieces)
    }

    fn load(head: &TestHead, certified: u64, through: u64, pieces: Vec<Vec<u8>>) -> Option<State> {
        let disk = Arc::new(FakeDisk::new(0));
        let (mut log, db, _) =
            headwater_store::open(disk, head.id, StoreConfig::default()).unwrap();
        for round in run(head, b"work", 0).0 {
            let certificate = head.sign(round.header.clone(), Vec::new());
            log.append(&[Record::Round(round.into())]).unwrap();
            if certificate.number() <= certified {
                log.append(&[Record::Certified(certificate.into())]).unwrap();
            }
        }
        let from = Source { db: &db, manifest: &head.manifest, hash_seed: 1 };
        let manifest = head.manifest.clone();
        let state = Inherited::new(|| manifest, 1, pieces.into_iter().map(Ok)).begin().unwrap();
        state.load(from, through, 0).map(|it| it.state)
    }

    #[test]
    fn a_state_is_taken_over_only_if_it_is_whole_and_the_log_certifies_it() {
        let head = head(1_000_000);
        let (own, rival) = (|| run(&head, b"work", 1).1, run(&head, b"other", 1).1);
        assert_eq!(load(&head, 1, u64::MAX, own()).unwrap().header().number, 2);
        assert!(load(&head, 2, u64::MAX, rival).is_none());
        assert!(load(&head, 2, 0, own()).is_none(), "a close has undone its round");
        let torn = own().into_iter().map(|it| it[..it.len() - 1].to_vec());
        assert!(load(&head, 2, u64::MAX, torn.collect()).is_none());
        let takes_uncertified = || load(&head, 0, u64::MAX, own()).is_some();
        assert!(!takes_uncertified());
        assert_eq!(with_mutant("inherit-any-state", takes_uncertified), Some(true));
    }

    #[test]
    fn once_its_checkpoint_is_listed_a_state_lists_its_newest_round() {
        let state = Parting(Arc::new(State::new(&head(1).manifest, 0).into()));
        for number in 1..=2 {
            let mut parcels = vec![parcel(&[b"work"]), parcel(&[])];
            parcels.iter_mut().for_each(|it| it.seal.round = number);
            let checked = check_transfers([&b"work"[..]]);
            state.0.write().execute(parcels, Vec::new(), &[&checked[0]]);
        }
        let listed = || (state.is_listing_a_checkpoint(), state.list().unwrap().round());
        assert_eq!(listed(), (true, 1));
        state.0.read().image().unwrap().rest();
        assert_eq!(listed(), (false, 2));
    }

    #[test]
    fn a_state_that_is_taken_over_can_still_write_the_checkpoint_that_is_due() {
        let head = head(1);
        let writes = |listed| {
            let state = load(&head, 2, u64::MAX, run(&head, b"work", listed).1)?;
            Some(state.image().map(|it| it.number))
        };
        assert_eq!([writes(1), writes(2)], [Some(Some(1)), None]);
        assert_eq!(with_mutant("inherit-past-a-checkpoint", || writes(2)), Some(Some(None)));
    }
}
