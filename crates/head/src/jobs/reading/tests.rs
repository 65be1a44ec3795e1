//! Starts from a folder that is large enough for several threads to read it.

use std::sync::Arc;

use headwater_format::{
    Address, Body, Entry, EntryId, EventKind, HeadEvent, Output, PublicKey, RoundInputs, Terms,
    Transfer, TransferId, Witness, encode,
};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_mutants::with_mutant;
use headwater_store::{Chosen, Disk, FakeDisk, Record, StoreConfig, read_log_alone};

use super::*;
use crate::jobs::load::tests::parcel;
use crate::jobs::load::{Source, load};

const ENTRIES: usize = 70_000;
const ROUND_TRANSFERS: usize = 400;
const ROUNDS: u64 = 40;
const CONFIG: StoreConfig = StoreConfig { history_bytes: 1 << 30, segment_bytes: 1 << 20 };

struct Folder {
    head: TestHead,
    disk: FakeDisk,
    /// Of the state after the last round.
    image: Vec<Vec<u8>>,
}

fn address(number: usize) -> Address {
    Address::new(
        PublicKey([1 + (number % 7) as u8; 32]),
        Some(PublicKey([(number % 251) as u8 | 8; 32])),
    )
}

fn image_of(mut state: State) -> Vec<Vec<u8>> {
    state.parting_image().unwrap().rest()
}

/// Round 1 credits the entries, and each later one moves some. The last transfer of each is skipped.
fn inputs_of(number: u64) -> RoundInputs {
    let id = TransferId([9; 32]);
    let pay = |at: usize| {
        let body =
            Body::new(vec![EntryId::of_deposit(id, at)], vec![Output::new(1, address(at + 1))]);
        let witnesses = vec![Witness { key: address(at).owner, signature: <_>::default() }];
        encode(&Transfer { body, witnesses })
    };
    let first = number as usize * ROUND_TRANSFERS;
    let transfers = Vec::from_iter((first..first + ROUND_TRANSFERS).chain([first]).map(pay));
    let mut parcels =
        vec![parcel(&Vec::from_iter(transfers.iter().map(Vec::as_slice))), parcel(&[])];
    parcels.iter_mut().for_each(|it| (it.seal.round, it.seal.final_height) = (number, 1));
    let entries = || (0..ENTRIES).map(|at| Entry::new(1, address(at))).collect();
    let deposit =
        || HeadEvent { height: 1, kind: EventKind::Absorbed { number: 0, id, entries: entries() } };
    RoundInputs {
        number,
        parcels,
        events: Vec::from_iter((number == 1).then(deposit)),
        forged: Vec::new(),
    }
}

impl Folder {
    /// As a kill leaves it: with a checkpoint, half of the next, and an append that was not synced.
    fn new() -> io::Result<Self> {
        let terms = Terms { max_entries: 1 << 20, ..testkit::terms() };
        let (head, disk) = (TestHead::new(LEDGER_ID, 0, 2, terms), FakeDisk::new(0));
        let (mut log, db, _) = headwater_store::open(Arc::new(disk.clone()), head.id, CONFIG)?;
        let mut state = State::new(&head.manifest, 0);
        for number in 1..=ROUNDS {
            let round = state.replay(inputs_of(number));
            assert_eq!(round.header.transfer_count as usize, ROUND_TRANSFERS);
            let certificate = head.sign(round.header.clone(), Vec::new());
            log.append(&[Record::Round(round.into()), Record::Certified(certificate.into())])?;
            if [1, ROUNDS - 1].contains(&number) {
                db.begin_checkpoint(number, &[])?;
                db.put_pieces(number, &state.parting_image().unwrap().rest())?;
            }
        }
        db.finish_checkpoint(1)?;
        assert!(db.checkpoint_index(1)?.unwrap().len() >= MANY_PIECES);
        assert!(bytes_of(&db.stretches(2..ROUNDS)) >= MANY_LOG_BYTES);
        disk.set_syncs_failing(true);
        assert!(log.append(&[Record::Word(1)]).is_err());
        disk.set_syncs_failing(false);
        disk.kill();
        Ok(Self { head, disk, image: image_of(state) })
    }

    /// Also says how many writes the load itself made.
    fn start(&self, disk: &FakeDisk) -> io::Result<(crate::jobs::load::Loaded, u64)> {
        let (mut log, db, facts) =
            headwater_store::open(Arc::new(disk.clone()), self.head.id, CONFIG)?;
        assert!(!facts.is_damaged);
        let (writes, manifest) = (disk.writes(), &self.head.manifest);
        let loaded = load(Source { db: &db, manifest, hash_seed: writes }, u64::MAX, 1)?;
        let writes = disk.writes() - writes;
        log.append(&[Record::Word(2)])?;
        db.upkeep(1)?;
        Ok((loaded, writes))
    }
}

/// A load writes nothing, so a kill inside it is one between the writes around it.
#[test]
fn a_start_that_dies_at_any_step_loses_nothing_and_leaves_the_guard_its_certificate() {
    let folder = Folder::new().unwrap();
    for writes in 0.. {
        let mut has_ended = true;
        for die in [FakeDisk::kill, FakeDisk::crash] {
            let disk = folder.disk.copy();
            let last_write = disk.writes() + writes;
            disk.fail_after_writes(writes);
            let _ = folder.start(&disk);
            has_ended &= disk.writes() <= last_write;
            die(&disk);
            let best = read_log_alone(&disk, folder.head.id).unwrap().best;
            assert_eq!(best.map(|it| it.number()), Some(ROUNDS));
            let (loaded, own_writes) = folder.start(&disk).unwrap();
            assert_eq!((own_writes, loaded.needs_rebase, loaded.troubles.len()), (0, false, 0));
            assert!(image_of(loaded.state) == folder.image, "after {writes} writes");
        }
        if has_ended {
            return assert!(writes > 5);
        }
    }
}

#[test]
fn a_bad_byte_anywhere_in_the_checkpoint_gives_the_same_state_from_the_log() {
    let folder = Folder::new().unwrap();
    let name =
        folder.disk.list().unwrap().into_iter().find(|it| it.starts_with("checkpoint-")).unwrap();
    let size = folder.disk.open(&name).unwrap().size().unwrap();
    for offset in [9, size / 3, size - 5_000] {
        let disk = folder.disk.copy();
        assert!(disk.rot_at(&name, offset));
        let (loaded, _) = folder.start(&disk).unwrap();
        assert_eq!(loaded.troubles.len(), 1);
        assert!(image_of(loaded.state) == folder.image);
    }
}

/// Each round covers three stretches, and every second one borrows them from its `Chosen` record.
#[test]
fn heavy_rounds_are_read_from_the_disk_once() {
    const HEAVY_ROUNDS: u64 = 8;
    let (head, disk) = (TestHead::new(LEDGER_ID, 0, 2, testkit::terms()), FakeDisk::new(0));
    let (mut log, db, _) =
        headwater_store::open(Arc::new(disk.clone()), head.id, StoreConfig::default()).unwrap();
    let (mut state, junk) = (State::new(&head.manifest, 0), vec![1; 10_000]);
    for number in 1..=HEAVY_ROUNDS {
        let mut parcels = vec![parcel(&[&junk[..]; 300]), parcel(&[])];
        parcels.iter_mut().for_each(|it| it.seal.round = number);
        let (events, forged) = Default::default();
        let round = state.replay(RoundInputs { number, parcels: parcels.clone(), events, forged });
        let chosen = Chosen { previous: round.header.previous, parcels, events: Vec::new() };
        log.append((number % 2 == 0).then(|| Record::Chosen(chosen.into())).as_slice()).unwrap();
        log.append(&[Record::Round(round.into())]).unwrap();
    }
    let (numbers, before) = (1..HEAVY_ROUNDS + 1, disk.bytes_read());
    let stretches = db.stretches(numbers.clone());
    let times_read = |before| (disk.bytes_read() - before) as f64 / bytes_of(&stretches) as f64;
    let read =
        recall(&db, numbers.clone(), |all| Vec::from_iter(all.map(|it| it.unwrap().number())));
    assert_eq!(read, Vec::from_iter(numbers));
    assert!(times_read(before) < 1.1, "{}", times_read(before));

    // A mutant holds only on this thread.
    let before = disk.bytes_read();
    with_mutant("read-heavy-rounds-twice", || stretches.iter().for_each(|it| _ = db.rounds_in(it)));
    assert!(times_read(before) > 1.8);
}
