//! Old history's index and catalog move to the object store, and every answer stays right.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{io, ops::Range};

use headwater_format::*;
use headwater_store::{
    Backlog, Caller, Cursor, Database, Disk, Filled, HistoryError, Objects, PartName, Party,
    VolumeConfig, VolumeName,
};

use crate::head::*;
use crate::history::{NOT_HERE_YET, Past, files, fill, let_ledger_pass};
use crate::model::{MANIFEST, saved};
use crate::object_store::upload;
use crate::statements::{assert_kept, keep_balances};

const ROUNDS: u64 = 900;
const CONFIG: VolumeConfig = VolumeConfig { key: [5; 32], least_bytes: 1 << 10 };

struct Bucket {
    objects: Mutex<BTreeMap<String, Vec<u8>>>,
    /// All later calls fail.
    calls_left: AtomicU64,
    keeps_all: AtomicBool,
    /// This object cannot be read.
    cold: Mutex<Option<String>>,
}

impl Bucket {
    fn call<T>(&self, call: impl FnOnce(&mut BTreeMap<String, Vec<u8>>) -> T) -> io::Result<T> {
        let counted = self.calls_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        counted.map(|_| call(&mut self.objects.lock().unwrap())).or(Err(io::Error::other("away")))
    }

    fn names(&self) -> Vec<String> {
        self.objects.lock().unwrap().keys().cloned().collect()
    }
}

impl Objects for Bucket {
    fn get_part(&self, part: PartName, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        self.get(&part.to_string(), bytes)
    }

    fn get(&self, name: &str, Range { start, end }: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        if self.cold.lock().unwrap().as_deref() == Some(name) {
            return Err(io::Error::other("cold"));
        }
        let cut = |it: &Vec<u8>| it.iter().take(end as _).skip(start as _).copied().collect();
        self.call(|objects| objects.get(name).map(cut))
    }

    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.call(|objects| _ = objects.insert(name.into(), bytes.into()))
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        if self.keeps_all.load(Relaxed) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.call(|objects| _ = objects.remove(name))
    }
}

/// A member with an object store, and a peer that has all on its disk.
struct Rig {
    peer: Past,
    own: Head,
    bucket: Arc<Bucket>,
}

impl Rig {
    fn uploaded(rounds: u64) -> Self {
        let peer = Past::with_pauses(Head::busy(), rounds, keep_balances);
        assert!(peer.head.db.rounds().start > rounds / 2);
        peer.head.db.flush_history().unwrap();
        let bucket = Arc::new(Bucket {
            objects: Mutex::default(),
            calls_left: u64::MAX.into(),
            keeps_all: false.into(),
            cold: Mutex::default(),
        });
        let mut rig = Self { own: peer.head.copy(), peer, bucket };
        rig.restart();
        rig.upload();
        rig
    }

    fn new() -> Self {
        let rig = Self::uploaded(ROUNDS);
        rig.tend().unwrap();
        rig
    }

    fn db(&self) -> &Database {
        &self.own.db
    }

    fn objects(&self) -> Arc<dyn Objects> {
        self.bucket.clone()
    }

    fn restart(&mut self) {
        self.own.restart();
        self.db().use_object_store(|| {});
        self.db().make_volumes(CONFIG);
    }

    fn upload(&self) {
        for (part, bytes) in upload(self.db()) {
            self.bucket.put(&part.to_string(), &bytes).unwrap();
        }
    }

    fn tend(&self) -> io::Result<()> {
        while self.db().tend_volumes(&self.objects())? != Backlog::None {}
        self.own.keep_up();
        Ok(())
    }

    /// Asks again for as long as the store has something to fetch.
    fn patiently<T>(&self, ask: impl Fn(&Database) -> T) -> T {
        loop {
            let answer = ask(self.db());
            if !self.db().is_downloading() {
                return answer;
            }
            self.serve();
        }
    }

    fn serve(&self) {
        for errand in self.db().take_errands() {
            let _ = self.db().run_errand(errand, &self.objects());
        }
        for wanted in self.db().take_downloads() {
            let bytes = self.bucket.get_part(wanted.part, wanted.bytes.clone());
            self.db().on_downloaded(wanted, bytes.ok().flatten());
        }
    }

    /// How many transfers it cannot answer for. No answer on the way may be wrong.
    fn unanswered(&self) -> usize {
        let lacks = |(transfer, snapshot): &&(Transfer, u64)| {
            self.patiently(|db| {
                let answer = self.peer.answer(db, transfer);
                assert!(
                    [NOT_HERE_YET, Answer::Saved { snapshot: *snapshot }].contains(&answer),
                    "{answer:?}"
                );
                answer == NOT_HERE_YET
            })
        };
        self.peer.paid.iter().filter(lacks).count()
    }

    fn assert_whole(&self) {
        let at = saved(self.peer.paid.last().unwrap().1);
        assert_eq!((self.unanswered(), self.db().holes()), (0, vec![]));
        for (transfer, _) in self.peer.paid.iter().step_by(7) {
            let rival = by_alice(pay(&transfer.body.inputs, 1, ALICE));
            let (bytes, skipped) = (encode(&rival), Some(Invalid::InputMissing));
            let answer =
                self.patiently(|db| db.verdict(rival.id(), Some(&bytes), skipped, at).unwrap());
            assert_eq!(answer, Answer::Rejected(Rejection::Spent { by: transfer.id() }));
        }
        let stranger = by_alice(pay(&[EntryId([8; 32])], 1, BOB));
        assert_eq!(self.patiently(|db| self.peer.answer(db, &stranger)), Answer::Unknown);
        let (party, mut feed, mut next) =
            (Party::Address(address(BOB)), Vec::new(), Cursor::default());
        while next.snapshot <= at.saved {
            let page = self.patiently(|db| db.payments(party, next, 70, at)).unwrap();
            feed.extend(page.movements.iter().map(|it| (it.id, it.cursor.snapshot)));
            next = page.next;
        }
        let to_bob =
            self.peer.paid.iter().filter(|it| it.0.body.outputs[0].address == address(BOB));
        assert!(to_bob.map(|(transfer, snapshot)| (transfer.id(), *snapshot)).eq(feed));
    }

    fn labels(&self) -> Vec<VolumeName> {
        self.bucket.names().iter().filter_map(|name| VolumeName::parse(name)).collect()
    }

    /// As a node does for a hole that no volume fills.
    fn adopt_parts(&self) {
        for part in self.bucket.names().iter().rev().filter_map(|name| PartName::parse(name)) {
            if self.db().lacks_any(&part.rounds()) {
                let bytes = self.bucket.get_part(part, 0..part.bytes()).unwrap().unwrap();
                let filled = self.patiently(|db| db.adopt_part(&MANIFEST, part, &bytes).unwrap());
                assert_eq!(filled, Filled::Some);
            }
        }
    }
}

#[test]
fn the_disk_does_not_grow_with_history_and_answers_of_any_age_stay_right() {
    for rounds in [ROUNDS / 3, 3 * ROUNDS] {
        let mut rig = Rig::uploaded(rounds);
        rig.tend().unwrap();
        for _ in 0..2 {
            assert_eq!(rig.peer.answer(rig.db(), &rig.peer.paid[0].0), NOT_HERE_YET);
            rig.assert_whole();
            let names = rig.own.disk.folder("history").list().unwrap();
            assert!(names.len() < 30, "{names:?}");
            let bytes = |name: &String| Some(PartName::parse(name)?.bytes());
            let stored_bytes = rig.bucket.names().iter().filter_map(bytes).sum();
            assert_eq!(rig.db().history_status(0).unwrap().stored_bytes, Some(stored_bytes));
            rig.restart();
            rig.tend().unwrap();
        }
    }
}

#[test]
fn a_crash_at_any_call_to_the_store_loses_no_answer_and_leaves_no_piece_behind() {
    let mut rig = Rig::uploaded(ROUNDS / 6);
    for calls in (1..).flat_map(|most| 0..most).step_by(3) {
        rig.bucket.calls_left.store(calls, Relaxed);
        let is_done = rig.tend().is_ok();
        rig.bucket.calls_left.store(u64::MAX, Relaxed);
        if is_done {
            break;
        }
        rig.restart();
        assert_eq!(rig.unanswered(), 0);
    }
    rig.assert_whole();
    let parts = rig.bucket.names().iter().filter_map(|name| PartName::parse(name)).count();
    assert!(rig.labels().len() < parts / 2, "none were merged");
    let labels: String = rig.labels().iter().map(ToString::to_string).collect();
    assert!(
        rig.bucket
            .names()
            .iter()
            .filter_map(|it| it.split_once('/'))
            .all(|it| labels.contains(it.0))
    );
}

#[test]
fn a_recent_double_spend_needs_no_store_and_an_old_transfer_is_not_denied_in_an_outage() {
    let rig = Rig::new();
    rig.bucket.calls_left.store(0, Relaxed);
    let (newest, snapshot) = rig.peer.paid.last().unwrap();
    let judge = |it: &Transfer| {
        rig.db().verdict(it.id(), Some(&encode(it)), Some(Invalid::InputMissing), saved(*snapshot))
    };
    let answer = judge(&by_alice(pay(&newest.body.inputs, 1, ALICE))).unwrap();
    assert_eq!(answer, Answer::Rejected(Rejection::Spent { by: newest.id() }));
    assert!(!rig.db().is_downloading());
    for _ in 0..3 {
        assert_eq!(judge(&rig.peer.paid[0].0).unwrap(), NOT_HERE_YET);
        assert!(matches!(rig.db().applied_round(5), Err(HistoryError::NotHereYet)));
        rig.serve();
    }
    rig.bucket.calls_left.store(u64::MAX, Relaxed);
    rig.assert_whole();
}

#[test]
fn a_new_disk_takes_only_its_own_labels_and_then_answers_for_all_history() {
    let mut rig = Rig::new();
    let labels = rig.labels();
    let stranger = rig.peer.newcomer();
    stranger.db.make_volumes(VolumeConfig { key: [6; 32], ..CONFIG });
    let adopt = |db: &Database, label| db.adopt_volume(label, &*rig.bucket).unwrap();
    assert!(matches!(adopt(&stranger.db, *labels.last().unwrap()), Filled::False(_)));
    let forked = Past::new(Head::of_version_3(), ROUNDS).newcomer();
    forked.db.make_volumes(CONFIG);
    assert!(matches!(adopt(&forked.db, *labels.last().unwrap()), Filled::False(_)));

    rig.own = rig.peer.newcomer();
    rig.restart();
    rig.bucket.calls_left.store(labels.len() as u64, Relaxed);
    for label in labels.into_iter().rev() {
        assert_eq!(rig.db().adopt_volume(label, &*rig.bucket).unwrap(), Filled::Some);
    }
    rig.bucket.calls_left.store(u64::MAX, Relaxed);
    rig.restart();
    rig.assert_whole();
    assert_kept(ROUNDS, |ask| rig.patiently(ask));
}

#[test]
fn a_volume_that_the_store_spoils_gives_no_wrong_answer_and_is_made_again() {
    let damages: [fn(&mut Vec<u8>); 3] = [Vec::clear, |it| it[4000] ^= 1, |it| _ = it.pop()];
    for damage in damages {
        let mut rig = Rig::new();
        rig.restart();
        let oldest = rig.labels()[0].to_string();
        let is_its = |name: &String| name.strip_suffix("/0").is_some_and(|id| oldest.contains(id));
        let piece = rig.bucket.names().into_iter().find(is_its).unwrap();
        rig.bucket.call(|objects| damage(objects.get_mut(&piece).unwrap())).unwrap();
        assert!(rig.unanswered() > 0 && rig.db().history_from() == 1);
        rig.adopt_parts();
        rig.upload();
        rig.tend().unwrap();
        rig.restart();
        rig.assert_whole();
        assert!(rig.db().volumes()[0].rounds().start == 1 && !rig.bucket.names().contains(&piece));
    }
}

#[test]
fn a_part_that_the_store_loses_under_a_volume_comes_from_a_peer() {
    let mut rig = Rig::new();
    let lost = rig.db().shelved_parts(1..100, &rig.objects()).unwrap()[3];
    rig.bucket.delete(&lost.to_string()).unwrap();
    for _ in 0..2 {
        assert_eq!(
            (rig.unanswered(), rig.db().holes()),
            (lost.rounds().count(), vec![lost.rounds()])
        );
        rig.restart();
    }
    rig.patiently(|db| fill(&rig.peer.head.db, db));
    rig.upload();
    rig.tend().unwrap();
    assert_eq!(rig.db().lost_parts(), []);
    rig.own.disk.folder("history").sync_directory().unwrap();
    rig.restart();
    rig.assert_whole();
}

#[test]
fn volumes_expire_under_a_limit_that_is_set_later() {
    let mut rig = Rig::uploaded(ROUNDS);
    while rig.db().volumes().last().is_none_or(|it| it.rounds().end < ROUNDS / 2) {
        rig.db().tend_volumes(&rig.objects()).unwrap();
    }
    rig.own.restart();
    rig.db().use_object_store(|| {});
    rig.db().expire_history(300, 300);
    rig.assert_whole();
    let_ledger_pass(&rig.own);
    rig.db().expire_history(u64::MAX, 300);
    rig.tend().unwrap();
    assert_eq!(rig.patiently(|db| rig.peer.answer(db, &rig.peer.paid[0].0)), Answer::Forgotten);
    assert_eq!((rig.labels(), files(&rig.own, ".volume")), (vec![], vec![]));
}

#[test]
fn under_a_limit_the_index_leaves_the_disk_and_volumes_expire_one_by_one() {
    let (mut rig, keep_ms) = (Rig::uploaded(ROUNDS), 3 * ROUNDS / 2);
    let_ledger_pass(&rig.own);
    rig.db().expire_history(u64::MAX, keep_ms);
    rig.tend().unwrap();
    assert!(rig.labels().len() >= 12 && files(&rig.own, ".stored").len() < 20);
    let mut starts = Vec::new();
    for _ in 0..2 {
        rig.db().expire_history(u64::MAX, keep_ms / 2);
        rig.tend().unwrap();
        let first = rig.db().history_from();
        for (transfer, snapshot) in &rig.peer.paid {
            let saved = Answer::Saved { snapshot: *snapshot };
            let answer = rig.patiently(|db| rig.peer.answer(db, transfer));
            assert_eq!(answer, if *snapshot < first { Answer::Forgotten } else { saved });
        }
        assert_eq!((rig.labels()[0].rounds().start, rig.db().holes()), (first, vec![]));
        starts.push(first);
        rig.restart();
    }
    // A round takes 2 ms.
    let kept_ms = 2 * (ROUNDS - starts[0]);
    assert!(
        starts[0] == starts[1] && (keep_ms / 2..keep_ms * 2 / 3).contains(&kept_ms),
        "{starts:?}"
    );
}

#[test]
fn a_store_that_deletes_nothing_still_takes_the_index() {
    let rig = Rig::uploaded(ROUNDS);
    rig.bucket.keeps_all.store(true, Relaxed);
    assert_eq!(rig.tend().unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    assert!(rig.db().volumes().last().unwrap().rounds().end > ROUNDS - 20);
    rig.assert_whole();
}

#[test]
fn an_object_that_cannot_be_read_holds_up_no_later_volume() {
    for suffix in [".part", "/0"] {
        let rig = Rig::uploaded(ROUNDS);
        let first = || rig.bucket.names().into_iter().find(|it| it.ends_with(suffix));
        while first().is_none() {
            rig.db().tend_volumes(&rig.objects()).unwrap();
        }
        *rig.bucket.cold.lock().unwrap() = first();
        let errors = Vec::from_iter((0..20).filter_map(|_| rig.tend().err()));
        assert!(
            !errors.is_empty() && errors.iter().all(|it| it.to_string() == "cold"),
            "{errors:?}"
        );
        let (volumes, tables) = (rig.db().volumes(), files(&rig.own, ".stored").len());
        assert!(volumes.last().is_some_and(|it| it.rounds().end > ROUNDS - 20), "{volumes:?}");
        assert!(volumes.len() < 20 && tables < 20, "{tables} tables, and {volumes:?}");

        *rig.bucket.cold.lock().unwrap() = None;
        rig.tend().unwrap();
        assert_eq!(rig.db().volumes()[0].rounds().start, 1);
        rig.assert_whole();
    }
}

#[test]
fn rounds_that_a_new_disk_has_indexed_again_make_no_kept_balance_zero() {
    let mut rig = Rig::new();
    rig.own = rig.peer.newcomer();
    rig.restart();
    for part in rig.bucket.names().iter().rev().filter_map(|name| PartName::parse(name)) {
        if part.rounds().start > 150 && rig.db().lacks_any(&part.rounds()) {
            let bytes = rig.bucket.get_part(part, 0..part.bytes()).unwrap().unwrap();
            rig.patiently(|db| db.adopt_part(&MANIFEST, part, &bytes).unwrap());
        }
    }
    for label in rig.labels().into_iter().rev() {
        rig.patiently(|db| db.adopt_volume(label, &*rig.bucket).unwrap());
    }
    let alice = Party::Address(address(ALICE));
    let kept =
        |first| rig.patiently(|db| db.kept_balance(alice, Asset::COIN, first, saved(ROUNDS)).ok());
    assert_eq!(kept(1), Some(Some((100, 100))));
    let next = kept(101).unwrap();
    assert!(next.is_none_or(|(snapshot, amount)| snapshot == amount), "{next:?}");
}

#[test]
fn peers_stand_in_for_a_volume_while_the_store_is_away() {
    let rig = Rig::new();
    rig.bucket.calls_left.store(0, Relaxed);
    let (transfer, snapshot) = &rig.peer.paid[0];
    let stranger = by_alice(pay(&[EntryId([8; 32])], 1, BOB));
    let ask = || [transfer, &stranger].map(|it| rig.peer.answer(rig.db(), it));
    assert_eq!((ask(), rig.db().wanted_receipts()), ([NOT_HERE_YET; 2], vec![]));
    rig.serve();
    assert_eq!(ask(), [NOT_HERE_YET; 2]);
    assert_eq!(rig.db().wanted_receipts(), [transfer.id(), stranger.id()]);

    rig.peer.head.db.note_saved(saved(ROUNDS));
    let receipt = rig.peer.head.db.receipt_for_peer(transfer.id(), Vec::new()).unwrap().unwrap();
    let forged = Receipt { id: stranger.id(), transfer: None, ..receipt.clone() };
    for it in [forged, receipt] {
        rig.db().take_receipt(&MANIFEST, &it);
    }
    assert_eq!(ask(), [Answer::Saved { snapshot: *snapshot }, NOT_HERE_YET]);
}

#[test]
fn a_flood_of_unknown_inputs_holds_up_no_look_up_of_an_old_transfer() {
    let (rig, at) = (Rig::new(), saved(ROUNDS));
    let ask_beside = |flood, transfer| {
        for _ in 0..5 {
            for _ in 0..flood {
                let junk = by_alice(pay(&[EntryId(rand::random())], 1, BOB));
                let (bytes, skipped) = (encode(&junk), Some(Invalid::InputMissing));
                rig.db()
                    .for_caller(Caller(1))
                    .verdict(junk.id(), Some(&bytes), skipped, at)
                    .unwrap();
            }
            rig.peer.answer(rig.db(), transfer);
            rig.serve();
        }
        rig.peer.answer(rig.db(), transfer)
    };
    let (transfer, snapshot) = &rig.peer.paid[100];
    assert_eq!(ask_beside(0, transfer), Answer::Saved { snapshot: *snapshot });
    let (transfer, snapshot) = &rig.peer.paid[0];
    assert_eq!(ask_beside(2000, transfer), Answer::Saved { snapshot: *snapshot });
}

#[test]
fn a_lost_disks_volumes_leave_the_store_once_a_new_disk_has_made_them_again() {
    let mut rig = Rig::new();
    let old = rig.labels();
    rig.own = rig.peer.newcomer();
    rig.own.restart();
    rig.db().use_object_store(|| {});
    // The member's head key has changed, so the new disk can adopt none of them.
    rig.db().make_volumes(VolumeConfig { key: [6; 32], ..CONFIG });
    for label in old.iter().rev() {
        assert!(matches!(rig.db().adopt_volume(*label, &*rig.bucket).unwrap(), Filled::False(_)));
    }
    rig.adopt_parts();
    rig.upload();
    rig.tend().unwrap();
    // As a node's audit does.
    rig.db().audit_volumes(&rig.objects()).unwrap();
    rig.labels().into_iter().try_for_each(|it| rig.db().discard_if_needless(it)).unwrap();
    rig.tend().unwrap();
    rig.assert_whole();
    let new = rig.db().volumes();
    let is_made_again = |round| new.iter().any(|it| it.rounds().contains(&round));
    assert!(!new.contains(&old[0]) && old[0].rounds().all(is_made_again), "{old:?}, {new:?}");
    assert!(!rig.labels().contains(&old[0]));
}

#[test]
fn an_old_input_is_not_called_missing_while_its_spender_is_being_looked_for() {
    let (rig, at) = (Rig::new(), saved(ROUNDS));
    let spender = &rig.peer.paid[0].0;
    let rival = by_alice(pay(&spender.body.inputs, 1, ALICE));
    let by_id = rig.patiently(|db| db.verdict(rival.id(), None, None, at).unwrap());
    assert_eq!(by_id, Answer::Unknown);
    let (bytes, skipped) = (encode(&rival), Some(Invalid::InputMissing));
    let judge = |db: &Database| db.verdict(rival.id(), Some(&bytes), skipped, at).unwrap();
    assert_eq!(judge(rig.db()), NOT_HERE_YET);
    assert_eq!(rig.patiently(judge), Answer::Rejected(Rejection::Spent { by: spender.id() }));
}
