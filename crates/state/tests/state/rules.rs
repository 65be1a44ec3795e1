//! The rules of a round, one at a time.

use headwater_format::limits::{APPROVAL_BLOCKS, MAX_APPROVED, MAX_UNPAID};
use headwater_format::*;
use headwater_state::{State, check_transfers};

use crate::fixture::*;

fn address(number: u8) -> Address {
    Address::owner_only(key(number).public())
}

/// A head in which member 0 has `count` entries of `amount`.
fn funded(max_entries: u64, count: usize, amount: u64) -> (State, Vec<EntryId>) {
    let mut state = State::new(&manifest(max_entries, 1_000), 0);
    let ids = credit(&mut state, vec![Entry::new(amount, address(0)); count]);
    (state, ids)
}

fn pay(inputs: &[EntryId], outputs: Vec<Output>) -> Vec<u8> {
    encode(&Body::new(inputs.to_vec(), outputs).sign([&key(0)]))
}

#[test]
fn a_false_signature_skips_only_its_own_copy_and_replays_alike() {
    let (mut state, ids) = funded(100, 40, 5);
    let mut lane: Vec<_> =
        ids.iter().map(|id| pay(&[*id], vec![Output::new(5, address(9))])).collect();
    lane.push(lane[7].clone());
    *lane[7].last_mut().unwrap() ^= 1;
    lane[3] = b"junk".to_vec();
    let checked = check_transfers(lane.iter().map(Vec::as_slice));
    assert_eq!((checked[7].id, checked[7].fault()), (checked[40].id, Some(Invalid::BadWitness)));
    let mut inputs = empty_round(state.header(), 0);
    fill_lane(&mut inputs, 1, &lane);
    let round = execute(&mut state, inputs);
    assert_eq!(round.inputs.forged, [7]);
    assert_eq!(round.results.skipped, [(3, Flaw::Undecodable.into()), (7, Invalid::BadWitness)]);
    assert_eq!(state.balance(&address(9), Asset::COIN), (39 * 5, 39));
    assert_eq!(funded(100, 40, 5).0.replay(round.inputs.clone()), round);
    for forged in [vec![], vec![7, 8]] {
        let doctored = RoundInputs { forged, ..round.inputs.clone() };
        assert_ne!(funded(100, 40, 5).0.replay(doctored).header, round.header);
    }
}

#[test]
fn rival_spends_have_one_winner_that_rotates_with_the_round() {
    let (mut state, ids) = funded(100, MEMBERS, 5);
    for id in ids {
        let mut inputs = empty_round(state.header(), 0);
        for member in 0..MEMBERS {
            let rival = pay(&[id], vec![Output::new(5, address(10 + member as u8))]);
            fill_lane(&mut inputs, member, &[rival]);
        }
        let Round { header, results, .. } = execute(&mut state, inputs);
        assert_eq!(results.skipped, [(1, Invalid::InputMissing), (2, Invalid::InputMissing)]);
        assert_eq!(state.balance(&address(10 + header.number as u8 % 3), Asset::COIN), (5, 1));
    }
}

#[test]
fn a_full_head_takes_deposits_and_any_transfer_that_adds_no_entry() {
    let (mut state, ids) = funded(2, 4, 6);
    assert_eq!(state.entry_count(), 4);
    let split = |amount| vec![Output::new(amount, address(1)); 2];
    let lane = [pay(&ids[..1], split(3)), pay(&ids[..1], split(4)), pay(&ids[..2], split(6))];
    let skipped = replay_lane(&mut state, &lane).results.skipped;
    assert_eq!(skipped, [(0, Invalid::TooManyEntries), (1, Invalid::Unbalanced)]);
}

#[test]
fn a_withdrawal_waits_for_room_on_the_unpaid_list() {
    let (mut state, ids) = funded(100, 2, MAX_UNPAID as u64);
    let withdrawal = |amount| Output { to_main_ledger: true, ..Output::new(amount, address(1)) };
    let late = pay(&ids[1..], vec![withdrawal(MAX_UNPAID as u64)]);
    let lane = [pay(&ids[..1], vec![withdrawal(1); MAX_UNPAID]), late.clone()];
    assert_eq!(replay_lane(&mut state, &lane).results.skipped, [(1, Invalid::UnpaidListFull)]);
    let mut inputs = empty_round(state.header(), 2);
    inputs.events.push(HeadEvent { height: 2, kind: EventKind::WithdrawalsPaid { count: 1 } });
    fill_lane(&mut inputs, 1, &[late]);
    let withdrawals = execute(&mut state, inputs).header.withdrawals;
    assert_eq!((withdrawals.first_unpaid, withdrawals.count, withdrawals.total), (1, 65, 128));
    assert_eq!((state.entry_count(), state.unpaid().len()), (0, MAX_UNPAID));
}

#[test]
fn the_largest_amount_can_be_paid_to_its_own_address() {
    let (mut state, ids) = funded(100, 1, u64::MAX);
    let round = replay_lane(&mut state, &[pay(&ids, vec![Output::new(u64::MAX, address(0))])]);
    assert_eq!((round.header.transfer_count, round.header.member_totals[0]), (1, u64::MAX));
}

fn propose_deposits(state: &mut State, height: u64, lists: [&[u64]; MEMBERS]) {
    let mut inputs = empty_round(state.header(), height);
    for (parcel, list) in inputs.parcels.iter_mut().zip(lists) {
        parcel.seal.proposals.deposits = list.iter().copied().map(deposit_id).collect();
    }
    state.replay(inputs);
}

#[test]
fn approval_needs_every_seal_and_lapses_unless_renewed() {
    let mut state = State::new(&manifest(100, 1_000), 0);
    propose_deposits(&mut state, 1, [&[1, 2, 2, 3], &[3, 2, 1], &[4, 2, 3]]);
    assert_eq!(state.approved(), [2, 3].map(deposit_id));
    propose_deposits(&mut state, APPROVAL_BLOCKS, [&[2, 3], &[3], &[2, 3]]);
    assert_eq!(state.approved(), [2, 3].map(deposit_id));
    propose_deposits(&mut state, APPROVAL_BLOCKS + 1, [&[]; 3]);
    assert_eq!(state.approved(), [deposit_id(3)]);
    let many: Vec<_> = (10..1_000).collect();
    propose_deposits(&mut state, 0, [&many; 3]);
    assert_eq!((state.approved().len(), state.approved()[0]), (MAX_APPROVED, deposit_id(3)));
}

#[test]
fn a_deposit_is_credited_once_in_its_turn_and_leaves_the_approved_list() {
    let mut state = State::new(&manifest(100, 1_000), 0);
    propose_deposits(&mut state, 1, [&[0, 1]; 3]);
    let mut inputs = empty_round(state.header(), 2);
    let event = |height, number| absorbed(height, number, vec![Entry::new(5, address(0))]);
    inputs.events = vec![event(2, 0), event(2, 0), event(2, 2), event(3, 1)];
    inputs
        .parcels
        .iter_mut()
        .for_each(|parcel| parcel.seal.proposals.deposits = vec![deposit_id(0)]);
    let deposits = state.replay(inputs).header.deposits;
    assert_eq!((deposits.count, deposits.total), (1, 5));
    assert_eq!(state.approved(), [deposit_id(1)]);
}

#[test]
fn one_liar_moves_neither_the_end_nor_a_time_of_version_2() {
    let mut state = State::new(&manifest(100, 1_000), 0);
    let mut run = |seals: [(u64, bool); MEMBERS]| {
        let mut inputs = round_at(&state, [0; MEMBERS]);
        for (Parcel { seal, .. }, (value, end)) in inputs.parcels.iter_mut().zip(seals) {
            (seal.clock_ms, seal.proposals.end) = (value, end);
        }
        let header = state.replay(inputs).header;
        (header.time_ms, header.last)
    };
    assert_eq!(run([(u64::MAX, true), (5, false), (7, false)]), (7, false));
    assert_eq!(run([(0, false), (6, true), (6, true)]), (7, false));
    assert_eq!(run([(u64::MAX, true); 3]), (u64::MAX, true));
}

fn round_at(state: &State, heights: [u64; MEMBERS]) -> RoundInputs {
    let mut inputs = empty_round(state.header(), 0);
    for (Parcel { seal, .. }, height) in inputs.parcels.iter_mut().zip(heights) {
        (seal.final_height, seal.version) = (height, SealVersion::V2(Salt(*b"of 0.6 on...lag1")));
    }
    inputs
}

#[test]
fn the_height_is_the_lowest_but_never_falls_and_lags_ten_blocks_at_most() {
    let mut state = State::new(&manifest(100, 1_000), 0);
    let mut run = |heights| state.replay(round_at(&state, heights)).header.ledger_height;
    assert_eq!([[15, 5, 7], [0, 6, 6], [0, 16, 6], [5, 100, 99]].map(&mut run), [5, 5, 6, 90]);
    assert_eq!(run([u64::MAX; 3]), u64::MAX);
}

#[test]
fn a_round_that_was_stored_with_its_lowest_height_keeps_it() {
    let new = || State::new(&manifest(100, 1_000), 0);
    let inputs = round_at(&new(), [5, 100, 99]);
    let stored = Header { ledger_height: 5, ..new().replay(inputs.clone()).header };
    assert_eq!(new().execute_again(inputs.parcels, Vec::new(), &[], &stored).header, stored);
}

#[test]
fn a_round_that_all_sealed_before_an_upgrade_takes_its_lowest_height() {
    let height_with_old_seals = |count: usize| {
        let mut state = State::new(&manifest(100, 1_000), 0);
        let mut inputs = round_at(&state, [5, 100, 99]);
        for (place, parcel) in inputs.parcels.iter_mut().enumerate().take(count) {
            let key = SecretKey::from_seed([place as u8; 32]);
            parcel.seal.version = SealVersion::V2(key.seal_salt(state.header().head, 1));
        }
        state.replay(inputs).header.ledger_height
    };
    assert_eq!([0, 1, 2, MEMBERS].map(height_with_old_seals), [90, 90, 89, 5]);
}

#[test]
fn a_round_counts_steps_in_proportion_to_its_work() {
    let steps_of = |transfers| {
        let (mut state, ids) = funded(2_000, transfers, 5);
        let pay = |id: &EntryId| pay(&[*id], vec![Output::new(5, address(9))]);
        let before = state.steps().count();
        replay_lane(&mut state, &Vec::from_iter(ids.iter().map(pay)));
        state.steps().count() - before
    };
    assert!(steps_of(1) > 0 && steps_of(1_000) >= steps_of(1) + 10);
}
