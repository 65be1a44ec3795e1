//! Crashes, failed syncs and full disks, against the model.

use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, thread};

use headwater_format::{Answer, Chunk, encode};
use headwater_store::{Backlog, Database, Disk, FakeDisk, Log, Record, StoreConfig};
use proptest::prelude::*;
use rand::RngExt;

use crate::model::*;

/// A store, and every state that a crash may leave it in.
struct Trial {
    disk: FakeDisk,
    log: Log,
    db: Database,
    script: Script,
    allowed: Vec<Model>,
    /// The highest checkpoint that upkeep was told of, since the last rebase.
    checkpoint: u64,
}

impl Trial {
    fn new(disk_seed: u64, script_seed: u64) -> Self {
        let (disk, script) = (FakeDisk::new(disk_seed), Script::new(script_seed));
        let (log, db, _) = open_fake(&disk, TINY);
        Self { disk, log, db, script, allowed: vec![Model::default()], checkpoint: 0 }
    }

    fn step(&mut self) -> io::Result<()> {
        let (records, states) = self.script.batch(&self.allowed[0]);
        self.allowed = states;
        self.log.append(&records)?;
        self.allowed.drain(..records.len());
        if records.iter().any(|record| matches!(record, Record::Rebase(_))) {
            self.checkpoint = 0;
        }
        let share = self.db.take_share();
        while self.script.0.random_bool(0.8) && self.db.write_history()? != Backlog::None {}
        if let Some(share) = share.filter(|_| self.script.0.random_bool(0.8)) {
            share.write()?;
        }
        if self.script.0.random_bool(0.5) {
            self.db.tidy_history()?;
        }
        if self.db.needs_upkeep() && self.script.0.random_bool(0.7) {
            self.checkpoint = self.checkpoint.max(self.allowed[0].certified().saturating_sub(3));
            self.db.upkeep(self.checkpoint)?;
        }
        Ok(())
    }

    /// Requires all that was acknowledged, and then a prefix of the append that failed.
    fn reopen(&mut self) {
        let (log, db, summary) = open_fake(&self.disk, TINY);
        let best = summary.best.as_ref().map(|best| best.number());
        // A rebase can leave the log as it was before the append. The best certificate tells them apart.
        let found = self.allowed.iter().rposition(|model| {
            let may_start_at = self.checkpoint.max(model.base) + 1;
            db.rounds().start <= may_start_at && model.best() <= best && model.is_in(&db, &summary)
        });
        let found = found.unwrap_or_else(|| panic!("{db:?} after {:?}", summary.repairs));
        let (least, most) = (&self.allowed[0], self.allowed.last().unwrap());
        assert!((least.best()..=most.best()).contains(&best));
        assert!((least.facts.closing..=most.facts.closing).contains(&summary.closing));
        assert!((least.facts.ending..=most.facts.ending).contains(&summary.ending));
        assert!(least.facts.first.is_none() || least.facts.first == summary.first);
        assert!(!summary.repairs.iter().any(|repair| repair.contains("is damaged")), "{summary:?}");

        let mut model = self.allowed.swap_remove(found);
        // A crash may have come between a part and its index.
        while db.tidy_history().unwrap() != Backlog::None {}
        model.check_answers(&db);
        model.facts = summary;
        (self.log, self.db, self.allowed) = (log, db, vec![model]);
    }
}

#[test]
fn a_crash_at_any_write_keeps_all_that_was_acknowledged() {
    const STEPS: usize = 70;
    for script in 0..2 {
        let mut whole = Trial::new(0, script);
        (0..STEPS).try_for_each(|_| whole.step()).unwrap();
        assert!(whole.db.rounds().start > 1, "the script must reach pruning");
        let crash_after = |writes| {
            let mut trial = Trial::new(writes, script);
            trial.disk.fail_after_writes(writes);
            let _ = (0..STEPS).try_for_each(|_| trial.step());
            trial.disk.crash();
            trial.reopen();
            (0..3).try_for_each(|_| trial.step()).unwrap();
            trial.disk.crash();
            trial.reopen();
        };
        let (next, all) = (AtomicU64::new(0), whole.disk.writes());
        let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|writes| *writes < all);
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| std::iter::from_fn(take).for_each(crash_after));
            }
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_series_of_faults_leaves_what_the_model_allows(
        seed: u64,
        faults in prop::collection::vec((0..4u8, 0..120u64), 1..10),
    ) {
        let mut trial = Trial::new(seed, seed);
        for (fault, writes) in faults {
            match fault {
                0 => trial.disk.fail_next_sync(),
                1 => trial.disk.set_capacity(Some(trial.disk.used_bytes() + 100 * writes)),
                _ => trial.disk.fail_after_writes(writes),
            }
            if (0..40).try_for_each(|_| trial.step()).is_ok() {
                let model = &trial.allowed[0];
                prop_assert!(model.is_in(&trial.db, &model.facts));
                model.check_answers(&trial.db);
            }
            trial.disk.set_capacity(None);
            if fault == 0 || fault == 2 {
                // What a start shows after a mere kill must then survive a power cut.
                trial.disk.kill();
                trial.reopen();
            }
            trial.disk.crash();
            trial.reopen();
        }
    }
}

fn fill(log: &mut Log, db: &Database, rounds: std::ops::Range<u64>, checkpoint: u64) {
    for number in rounds {
        log.append(&certified_round(number)).unwrap();
        while db.write_history().unwrap() != Backlog::None {}
        if db.needs_upkeep() {
            db.upkeep(checkpoint.min(number)).unwrap();
        }
    }
}

#[test]
fn the_records_of_a_failed_append_are_written_once_by_the_next() {
    for (seed, failures) in (0..20).zip([1, 2, 30].into_iter().cycle()) {
        let disk = FakeDisk::new(seed);
        let (mut log, db, _) = open_fake(&disk, TINY);
        log.append(&certified_round(1)).unwrap();
        disk.set_syncs_failing(true);
        let chunks = Chunk::pack([&encode(&transfer(0))[..]]);
        assert!(log.append(&certified_round(2)).is_err());
        assert!(
            log.append(&[Record::Pending { replaces: false, chunks: chunks.clone() }]).is_err()
        );
        (0..failures).for_each(|_| assert!(log.append(&[]).is_err()));
        assert_eq!((db.rounds(), db.certified()), (1..2, Some(1)));
        assert!(disk.list().unwrap().len() < 6, "each try has left a file");
        disk.set_syncs_failing(false);
        log.append(&certified_round(3)).unwrap();
        disk.crash();
        let (_, db, facts) = open_fake(&disk, TINY);
        assert_eq!(
            (db.certified(), facts.pending.to_vec(), facts.is_damaged),
            (Some(3), chunks, false)
        );
        for number in 1..=3 {
            let round = db.round(number).unwrap().map(Record::Round);
            assert_eq!(round.as_ref(), certified_round(number).first());
        }
    }
}

#[test]
fn a_store_that_opened_on_a_disk_that_took_no_write_appends_once_it_does() {
    let disk = FakeDisk::new(1);
    disk.set_read_only(true);
    let (mut log, ..) = open_fake(&disk, TINY);
    assert!(log.append(&certified_round(1)).is_err());
    disk.set_read_only(false);
    log.append(&[]).unwrap();
    disk.crash();
    let (_, db, facts) = open_fake(&disk, TINY);
    assert_eq!((db.certified(), facts.repairs), (Some(1), vec![]));
}

#[test]
fn what_a_start_shows_after_a_failed_sync_survives_a_power_cut() {
    for seed in 0..20 {
        let disk = FakeDisk::new(seed);
        let (mut log, ..) = open_fake(&disk, TINY);
        log.append(&certified_round(1)).unwrap();
        disk.fail_next_sync();
        assert!(log.append(&certified_round(2)).is_err());
        disk.kill();
        assert_eq!(open_fake(&disk, TINY).1.certified(), Some(2));
        disk.crash();
        assert_eq!(open_fake(&disk, TINY).1.certified(), Some(2));
    }
}

#[test]
fn a_full_or_dead_disk_still_gives_its_certificate() {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, TINY);
    fill(&mut log, &db, 1..10, 0);
    disk.set_capacity(Some(disk.used_bytes()));
    let last = (10..).find(|&number| log.append(&certified_round(number)).is_err()).unwrap() - 1;
    assert_eq!(log.append(&[]).unwrap_err().kind(), io::ErrorKind::StorageFull);

    disk.crash();
    disk.fail_after_writes(0);
    let (mut log, db, summary) = open_fake(&disk, TINY);
    assert_eq!(summary.best.unwrap().number(), last);
    assert!(db.round(last).unwrap().is_some());
    assert!(log.append(&[Record::Closing]).is_err());
}

#[test]
fn records_out_of_order_are_refused() {
    let [round, certified] = certified_round(1);
    let wrong = [
        vec![certified_round(2)[0].clone()],
        vec![certified.clone()],
        vec![round.clone(), certified.clone(), Record::Rewind(0)],
        vec![round.clone(), Record::Rewind(2)],
        vec![round.clone(), certified, round],
        vec![Record::Rebase(u64::MAX)],
    ];
    for records in wrong {
        let (mut log, ..) = open_fake(&FakeDisk::new(1), TINY);
        assert_eq!(log.append(&records).unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}

#[test]
fn an_append_is_one_write_and_one_sync_even_into_a_new_segment() {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, TINY);
    for number in 1..200 {
        db.upkeep(number - 1).unwrap();
        let before = disk.writes();
        log.append(&certified_round(number)[..1]).unwrap();
        assert_eq!(disk.writes() - before, 2);
    }
}

#[test]
fn a_step_that_does_not_fit_goes_whole_into_the_next_segment() {
    let (disk, config) = (FakeDisk::new(1), StoreConfig { segment_bytes: 64 << 10, ..UNPRUNED });
    let (mut log, db, _) = open_fake(&disk, config);
    let round = |number| round_of(number, &[encode(&transfer(number))]);
    for number in 1..200 {
        db.upkeep(0).unwrap();
        let (before, rest) = (disk.writes(), step(&round(number), &round(number + 1)));
        log.append(&[&[Record::Round(round(number))][..], &rest].concat()).unwrap();
        assert_eq!(disk.writes() - before, 2, "at round {number}");
        assert_eq!(open_fake(&disk.copy(), config).1.certified(), Some(number));
    }
    assert!(crate::damage::logs(&disk).len() > 5);
}

#[test]
fn the_logs_disk_use_is_bounded_and_sticky_facts_outlive_pruning() {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, TINY);
    let mut model = Model::default();
    let (mut facts, _) = Script::new(0).batch(&model);
    facts.truncate(1);
    let chunks = Chunk::pack([&encode(&transfer(0))[..]]);
    facts.push(Record::CloseReason(vec![3]));
    facts.extend([Record::Closing, Record::Ending, Record::Pending { replaces: false, chunks }]);
    log.append(&facts).unwrap();

    fill(&mut log, &db, 1..200, 20);
    let usage = db.upkeep(20).unwrap();
    assert!(usage.bytes > usage.limit_bytes, "rounds above the checkpoint must stay");
    assert!((2..=21).contains(&db.rounds().start));

    fill(&mut log, &db, 200..600, u64::MAX);
    let usage = db.upkeep(599).unwrap();
    assert!((usage.limit_bytes / 2..=usage.limit_bytes).contains(&usage.bytes));
    let of_log = disk.list().unwrap().into_iter().filter(|name| !name.starts_with("history/"));
    let bytes: u64 = of_log.map(|name| disk.open(&name).unwrap().size().unwrap()).sum();
    assert!(bytes < 2 * TINY.history_bytes);

    facts.iter().chain(&certified_round(599)[1..]).for_each(|record| model.apply(record));
    disk.crash();
    let (_, db, summary) = open_fake(&disk, TINY);
    assert_eq!(summary, model.facts);
    assert_eq!(db.certificate(0).unwrap(), model.facts.first);
}

#[test]
fn restarts_do_not_pile_up_files() {
    let disk = FakeDisk::new(1);
    for _ in 0..50 {
        let (mut log, db, _) = open_fake(&disk, StoreConfig::default());
        db.upkeep(0).unwrap();
        log.append(&[Record::Holds(Vec::new())]).unwrap();
        db.upkeep(0).unwrap();
        disk.crash();
    }
    assert!(disk.list().unwrap().len() < 10 && disk.used_bytes() < 4 << 20);
}

#[test]
fn readers_stay_right_while_the_log_rotates_and_upkeep_prunes() {
    const ROUNDS: u64 = 1500;
    let (mut log, db, _) = open_fake(&FakeDisk::new(1), TINY);
    let logged = AtomicU64::new(0);
    let until_done = || Some(logged.load(Ordering::SeqCst)).filter(|&last| last < ROUNDS);
    thread::scope(|scope| {
        scope.spawn(|| {
            while let Some(last) = until_done() {
                db.upkeep(last.saturating_sub(20)).unwrap();
                thread::yield_now();
            }
        });
        for task in [Database::write_history, Database::tidy_history] {
            let (db, until_done) = (&db, &until_done);
            scope.spawn(move || {
                while until_done().is_some() {
                    task(db).unwrap();
                    thread::yield_now();
                }
            });
        }
        for back in [0, 15, 35, 300] {
            let (db, until_done) = (&db, &until_done);
            scope.spawn(move || {
                while let Some(last) = until_done() {
                    let snapshot = last.saturating_sub(back);
                    let id = transfer(3 * snapshot).id();
                    let answer = db.verdict(id, None, None, saved(last)).unwrap();
                    let round = db.round(snapshot).unwrap().map(Record::Round);
                    assert!(snapshot == 0 || answer == Answer::Saved { snapshot }, "{answer:?}");
                    if snapshot >= db.rounds().start {
                        assert_eq!(round.as_ref(), certified_round(snapshot).first());
                    }
                }
            });
        }
        for number in 1..=ROUNDS {
            log.append(&certified_round(number)).unwrap();
            logged.store(number, Ordering::SeqCst);
        }
    });
    assert!(db.rounds().start <= ROUNDS - 19, "a race was taken for damage");
    assert_eq!(db.wanted_history(), None);
}
