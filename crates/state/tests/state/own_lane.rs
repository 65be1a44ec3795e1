//! A member's judgement of its own lane is what execution then finds.

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::{Checked, Objection, OwnLane, State, check_transfers, recall_checks};
use proptest::prelude::*;

use crate::fixture::*;
use crate::traffic::Traffic;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn what_passes_is_applied(seed: u64, max_entries in 5..300u64, size in 1..20usize) {
        let manifest = manifest(max_entries, 1_000_000);
        let (mut state, mut lane) = (State::new(&manifest, seed), OwnLane::new(1));
        let mut traffic = Traffic::new(&manifest, seed, 10, size);
        for _ in 0..30 {
            let inputs = traffic.next_round(&state).0;
            state.replay(inputs);
            let offered = traffic.draw_round(&state);
            let (checked, height) = (recall_checks(&offered), state.header().ledger_height);
            let (mut passed, mut bytes) = (Vec::new(), Vec::new());
            for (one, encoded) in checked.iter().zip(offered.transfers()) {
                let verdict = judge_in(&lane, &state, one, height);
                if passed.is_empty() && one.fault().is_none() {
                    let (model, transfer) = (&traffic.model, &decode(encoded).unwrap());
                    let due = model.check(transfer, || false).and(model.check_room(1, transfer));
                    assert_eq!(verdict, due.map_err(Objection::Invalid));
                }
                if verdict.is_ok() {
                    lane.add(one);
                    passed.push(one);
                    bytes.push(encoded.to_vec());
                }
            }
            let mut inputs = empty_round(state.header(), height);
            fill_lane(&mut inputs, 1, &bytes);
            traffic.model.run(&inputs, |_, _| false);
            assert_eq!(state.replay(inputs).results.skipped, []);
            passed.into_iter().for_each(|_| lane.remove_oldest());
        }
    }
}

fn judge_in(lane: &OwnLane, state: &State, one: &Checked, height: u64) -> Result<(), Objection> {
    lane.judge(&state.excerpt(&[one, one]), 1, one, None, height)
}

fn funded(max_entries: u64) -> (State, Vec<EntryId>) {
    let mut state = State::new(&manifest(max_entries, 1_000), 0);
    let ids = credit(&mut state, vec![Entry::new(60, address()); 2]);
    (state, ids)
}

fn address() -> Address {
    Address::owner_only(key(0).public())
}

fn split(input: EntryId, amount: u64, outputs: u64) -> Body {
    Body::new(vec![input], vec![Output::new(amount / outputs, address()); outputs as usize])
}

fn checked(body: Body) -> Checked {
    check_transfers([&encode(&body.sign([&key(0)]))[..]]).remove(0)
}

#[test]
fn the_lane_has_its_outputs_and_its_spends_until_they_are_removed() {
    let ((state, ids), mut lane) = (funded(100), OwnLane::new(0));
    let (first, rival) = (checked(split(ids[0], 60, 2)), checked(split(ids[0], 60, 3)));
    let chained = checked(split(EntryId::of_output(first.id, 1), 30, 1));
    let judge =
        |lane: &OwnLane| [&first, &rival, &chained].map(|one| judge_in(lane, &state, one, 0));
    let before = [Ok(()), Ok(()), Err(Objection::Invalid(Invalid::InputMissing))];
    assert_eq!(judge(&lane), before);
    lane.add(&first);
    let taken = Err(Objection::Rival(first.id));
    assert_eq!(judge(&lane), [taken, taken, Ok(())]);
    lane.remove_oldest();
    assert_eq!(judge(&lane), before);
}

#[test]
fn outputs_that_only_the_lane_has_prove_nothing_against_their_spender() {
    let script = || {
        let ((mut state, ids), mut lane) = (funded(100), OwnLane::new(0));
        let parent = split(ids[0], 60, 1);
        let input = EntryId::of_output(checked(parent.clone()).id, 0);
        let child = Body { valid_until: Some(1), ..split(input, 60, 1) };
        let both = [&parent, &child].map(|body| encode(&body.clone().sign([&key(0)])));
        assert_eq!(replay_lane(&mut state, &both).results.skipped, []);
        state.replay(empty_round(state.header(), 5));
        lane.add(&checked(parent));
        judge_in(&lane, &state, &checked(child), 5)
    };
    assert_eq!(script(), Err(Objection::Invalid(Invalid::InputMissing)));
    let expired = Err(Objection::Invalid(Invalid::Expired));
    assert_eq!(with_mutant("reject-by-own-outputs", script), Some(expired));
}

#[test]
fn room_that_the_lane_has_taken_is_told_from_room_that_is_gone() {
    let ((state, ids), mut lane) = (funded(40), OwnLane::new(0));
    lane.add(&checked(split(ids[0], 60, 30)));
    let judge = |outputs| judge_in(&lane, &state, &checked(split(ids[1], 60, outputs)), 0);
    assert_eq!(judge(2), Ok(()));
    assert_eq!(judge(30), Err(Objection::Crowded(Invalid::TooManyEntries)));
    assert_eq!(judge(60), Err(Objection::Invalid(Invalid::TooManyEntries)));
}

#[test]
fn a_transfer_passes_if_the_next_round_may_have_a_height_that_suits_it() {
    let ((state, ids), lane) = (funded(100), OwnLane::new(0));
    let judge = |valid_from, valid_until| {
        let body = Body { valid_from, valid_until, ..split(ids[0], 60, 1) };
        judge_in(&lane, &state, &checked(body), 9)
    };
    assert_eq!([judge(Some(9), None), judge(None, Some(1))], [Ok(()); 2]);
    assert_eq!(judge(Some(10), None), Err(Objection::Invalid(Invalid::NotYetValid)));
    assert_eq!(judge(None, Some(0)), Err(Objection::Invalid(Invalid::Expired)));
}
