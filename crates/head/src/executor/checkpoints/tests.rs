use std::sync::Arc;

use headwater_format::*;
use headwater_state::State;
use parking_lot::RwLock;

use super::*;
use crate::config::Now;
use crate::interface::Effect;
use crate::jobs::Job;
use crate::jobs::state::View;

const ENTRIES: usize = 200_000;
/// Of the image of that many.
const PIECES: usize = 99;
/// What each write takes, and the time between rounds.
const STEP_US: u64 = 1_000;

/// Runs a round with this many transfers' worth of work, and these events.
fn run_round(state: &mut State, work: usize, events: Vec<HeadEvent>) {
    let number = state.header().number + 1;
    let chunks = Chunk::pack(std::iter::repeat_n(&[0][..], work));
    let (salt, clock_ms, proposals) = (Some(Default::default()), 0, Proposals::default());
    let seal = Seal { round: number, salt, chunks: vec![], clock_ms, final_height: 1, proposals };
    let parts = vec![Part { seal, signature: Signature::default(), chunks }];
    state.replay(RoundInputs { number, parts, events, forged: Vec::new() });
}

/// Returns the writes that the checkpoint took, the time, and its age at the end.
fn write_checkpoint(work_per_step: usize, is_log_over_limit: bool) -> (usize, u64, f64) {
    let key = SecretKey::from_seed([1; 32]);
    let ((ledger, nonce, terms), members) =
        (Default::default(), [MemberCard::new(&key, &key, &key)]);
    let manifest = Manifest { version: VERSION, ledger, nonce, terms, members: members.into() };
    let mut state = State::new(&manifest, 0);
    let entries = vec![Entry { amount: 1, address: Address::owner_only(key.public()) }; ENTRIES];
    let kind = EventKind::Absorbed { number: 0, id: DepositId::default(), entries };
    run_round(&mut state, ENTRIES / 2, vec![HeadEvent { height: 1, kind }]);

    let (mut writer, mut out) = (CheckpointWriter::default(), Outbox::new(Now::default()));
    let state = Arc::new(RwLock::new(state));
    let (mut writes, mut written) = (0, 0);
    for mono_us in (0..).step_by(STEP_US as usize) {
        if work_per_step > 0 {
            run_round(&mut state.write(), work_per_step, Vec::new());
        }
        writer.on_written(None, 0);
        out.begin_poll(Now { mono_us, ..Now::default() });
        let mut image = View::of(&state.read()).image;
        writer.follow(&state, &mut image);
        writer.write_more(&state, image.unwrap(), is_log_over_limit, DiskTurns::ALONE, &mut out);
        for effect in out.take_effects() {
            let Effect::Run(Job(Task::WriteCheckpoint(job), _)) = effect else { continue };
            let (job, state) = (job.list().unwrap(), state.read());
            assert_eq!(job.is_first, writes == 0);
            (writes, written) = (writes + 1, written + job.pieces.len());
            if job.is_last {
                assert_eq!((written, state.frozen()), (PIECES, None));
                return (writes, mono_us, state.checkpoint_age());
            }
        }
    }
    unreachable!("time does not end")
}

#[test]
fn with_time_to_spare_each_turn_writes_one_piece() {
    assert_eq!(write_checkpoint(0, false), (PIECES, PIECES as u64 * WRITE_GAP_US, 0.0));
}

#[test]
fn writing_keeps_up_with_any_traffic() {
    for work_per_step in [30, 300, 3_000] {
        let (_, _, age) = write_checkpoint(work_per_step, false);
        assert!((0.3..0.6).contains(&age), "{age} at {work_per_step}");
    }
}

#[test]
fn a_checkpoint_that_holds_up_the_log_waits_only_for_the_disk() {
    for work_per_step in [0, 30] {
        let (writes, took_us, _) = write_checkpoint(work_per_step, true);
        assert_eq!((writes, took_us), (4, 3 * STEP_US));
    }
}
