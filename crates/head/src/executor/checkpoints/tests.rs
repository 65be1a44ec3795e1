use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::State;
use headwater_store::Record;

use super::*;
use crate::config::Now;
use crate::interface::Effect;
use crate::jobs::Job;
use crate::jobs::state::View;
use crate::timing::{SLOW_SYNC_US, WRITE_GAP_US};

const ENTRIES: usize = 200_000;
/// Of the image of that many.
const PIECES: usize = 99;
/// With those that only sort.
const STEPS: usize = PIECES + 24;
/// What each write takes, and the time between rounds.
const STEP_US: u64 = 1_000;

/// Runs a round with this many transfers' worth of work, and these events.
fn run_round(state: &mut State, work: usize, events: Vec<HeadEvent>) {
    let number = state.header().number + 1;
    let chunks = Chunk::pack(std::iter::repeat_n(&[0][..], work));
    let (version, clock_ms, proposals) =
        (SealVersion::V2(Default::default()), 0, Proposals::default());
    let seal =
        Seal { round: number, version, chunks: vec![], clock_ms, final_height: 1, proposals };
    let parcels = vec![Parcel { seal, signature: Default::default(), chunks }];
    state.replay(RoundInputs { number, parcels, events, forged: Vec::new() });
}

/// The time, and the checkpoint's age.
type Moment = (u64, f64);

/// Returns the writes that the checkpoint took, when it was finished, and when it was proposed.
fn write_checkpoint(work_per_step: usize, is_log_over_limit: bool) -> (usize, Moment, Moment) {
    write_beside_syncs(work_per_step, (0, 0), is_log_over_limit, STEP_US)
}

/// The log takes `sync_us` for each sync. The writer is told of more entries than there are.
fn write_beside_syncs(
    work_per_step: usize,
    (more_entries, entries_per_step): (u64, u64),
    is_log_over_limit: bool,
    sync_us: u64,
) -> (usize, Moment, Moment) {
    let key = SecretKey::from_seed([1; 32]);
    let ((ledger, nonce, terms), members) =
        (Default::default(), [MemberCard::new(&key, &key, &key)]);
    let manifest = Manifest::new(ledger, nonce, terms, members.into());
    let mut state = State::new(&manifest, 0);
    let entries = vec![Entry::new(1, Address::owner_only(key.public())); ENTRIES];
    let kind = EventKind::Absorbed { number: 0, id: DepositId::default(), entries };
    run_round(&mut state, ENTRIES / 2, vec![HeadEvent { height: 1, kind }]);

    let (mut writer, mut out) = (CheckpointWriter::default(), Outbox::new(Now::default()));
    let (mut writes, mut written, mut finished) = (0, 0, None);
    for mono_us in (0..).step_by(STEP_US as usize) {
        if work_per_step > 0 {
            run_round(&mut state, work_per_step, Vec::new());
        }
        writer.on_written(None, 0);
        out.begin_poll(Now { mono_us, ..Now::default() });
        if mono_us % sync_us == 0 {
            out.on_durable(out.appended().0);
            out.append(Record::Word(0));
        }
        let mut view = View::of(&state);
        view.entry_count += more_entries + mono_us / STEP_US * entries_per_step;
        let age = view.checkpoint_age;
        writer.follow(&mut view);
        if let Some(image) = &view.image {
            writer.write_more(image, age, is_log_over_limit, DiskTurns::ALONE, &mut out);
        }
        writer.rest(&view, is_log_over_limit, &mut out);
        for effect in out.take_effects() {
            let Effect::Run(Job(Task::WriteCheckpoint(job), _)) = effect else { continue };
            let job = job.list().unwrap();
            assert_eq!(job.is_first, writes == 0);
            (writes, written) = (writes + 1, written + job.pieces.len());
            if job.is_last {
                assert_eq!((written, state.image().is_none()), (PIECES, true));
                finished = Some((mono_us, age));
                writer.on_written(Some(CheckpointRef { number: 1, digest: Hash::default() }), 0);
            }
        }
        if writer.to_propose(1).is_some() {
            return (writes, finished.unwrap(), (mono_us, age));
        }
    }
    unreachable!("time does not end")
}

#[test]
fn with_time_to_spare_each_turn_takes_one_step() {
    let end = (STEPS as u64 * WRITE_GAP_US, 0.0);
    assert_eq!(write_checkpoint(0, false), (STEPS, end, end));
}

#[test]
fn writing_keeps_up_with_any_traffic() {
    for work_per_step in [30, 300, 3_000] {
        let (_, (_, age), _) = write_checkpoint(work_per_step, false);
        assert!((0.3..0.6).contains(&age), "{age} at {work_per_step}");
    }
}

#[test]
fn a_slow_disk_stretches_a_checkpoint_but_never_past_the_next() {
    let finished = |work_per_step, is_log_over_limit| {
        write_beside_syncs(work_per_step, (0, 0), is_log_over_limit, SLOW_SYNC_US + STEP_US).1
    };
    let is_stretched = |work_per_step| (0.7..1.0).contains(&finished(work_per_step, false).1);
    assert!(is_stretched(30) && is_stretched(300));
    assert_eq!(with_mutant("checkpoint-ignores-a-slow-disk", || is_stretched(30)), Some(false));
    assert!((2..3).contains(&(finished(0, false).0 / (STEPS as u64 * WRITE_GAP_US))));
    assert_eq!(finished(30, true).0, 3 * STEP_US);
}

#[test]
fn a_checkpoint_that_is_behind_takes_full_jobs_and_skips_its_turns() {
    let (writes, (_, age), _) = write_checkpoint(23_000, false);
    assert!(writes == 4 && age >= 1.0, "{writes} {age}");
}

#[test]
fn a_checkpoint_that_holds_up_the_log_waits_only_for_the_disk() {
    for work_per_step in [0, 30] {
        let (writes, finished, proposed) = write_checkpoint(work_per_step, true);
        assert_eq!((writes, finished.0, proposed), (4, 3 * STEP_US, finished));
    }
}

#[test]
fn a_hurried_checkpoint_is_proposed_late_but_before_it_is_old() {
    let gentle_us = (STEPS as u64 - 1) * WRITE_GAP_US;
    let (_, (finished_us, _), (proposed_us, _)) = write_checkpoint(30, false);
    assert!(finished_us < gentle_us / 2 && proposed_us >= gentle_us, "{finished_us} {proposed_us}");

    for (entries, oldest) in [(2_000_000, 1.0), (8_000_000, 1.25), (30_000_000, 1.5)] {
        let (_, _, (proposed_us, age)) = write_beside_syncs(3_000, (entries, 0), false, STEP_US);
        assert!(proposed_us < gentle_us, "{proposed_us}");
        assert!((oldest..oldest + 0.1).contains(&age), "{age} with {entries}");
    }
}

#[test]
fn and_before_a_restart_would_have_to_replay_millions_of_entries() {
    let proposed_us =
        || write_beside_syncs(30, (0, MOST_LACKED_ENTRIES / 1_000), false, STEP_US).2.0;
    assert_eq!(proposed_us(), 1_000 * STEP_US);
    let resting_us = headwater_mutants::with_mutant("rest-while-the-state-grows", proposed_us);
    assert!(resting_us >= Some((STEPS as u64 - 1) * WRITE_GAP_US));
}
