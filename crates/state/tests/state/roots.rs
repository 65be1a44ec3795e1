//! Roots come out the same as their definitions give, and when a restart puts them off.

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::{Logged, Recalled, State};
use proptest::prelude::*;

use crate::against_model::assert_same_money;
use crate::fixture::*;
use crate::traffic::Traffic;

fn logged(Round { header, inputs, results }: &Round) -> Logged {
    let skipped = results.skipped.iter().map(|(position, _)| *position).collect();
    Logged { header: header.clone(), inputs: inputs.clone(), skipped }
}

/// In runs of a few. Every third round comes as a stand-in does, with no word of what it skipped.
fn redo(state: &mut State, rounds: &[Round]) -> std::io::Result<()> {
    let logged = |round: &Round| match round.header.number % 3 {
        0 => Logged { skipped: Vec::new(), ..logged(round) },
        _ => logged(round),
    };
    let runs = rounds.chunks(7).map(|run| Recalled::all(run.iter().map(logged).collect()));
    state.redo(runs.flatten().map(Ok))
}

fn redone_carries_on(seed: u64, owners: u64, size: usize, stretch: usize) {
    let manifest = manifest(1 << 20, 30);
    let [mut first, mut again] = [1, 2].map(|it| State::new(&manifest, seed ^ it));
    let mut traffic = Traffic::new(&manifest, seed, owners, size);
    traffic.last_of_version_2 = seed % 3 * 15;
    while first.header().number < 70 {
        let run = |_| {
            traffic.merging = first.header().number % 40 >= 32;
            first.replay(traffic.next_round(&first).0)
        };
        let rounds = Vec::from_iter((0..stretch).map(run));
        redo(&mut again, &rounds).unwrap();
        assert_same_money(&again, &traffic.model, &manifest);
        assert!(are_found_alike([&again, &first], &rounds));
        assert!(image(&mut again) == image(&mut first));
        let (inputs, _) = traffic.next_round(&first);
        assert_eq!(again.replay(inputs.clone()), first.replay(inputs));
    }
}

/// Every input and output that the rounds name.
fn are_found_alike([one, other]: [&State; 2], rounds: &[Round]) -> bool {
    let transfers = rounds.iter().flat_map(|it| it.inputs.transfers()).flat_map(decode::<Transfer>);
    let mut ids = transfers.flat_map(|Transfer { body, .. }| {
        let id = body.id();
        (0..body.outputs.len()).map(move |index| EntryId::of_output(id, index)).chain(body.inputs)
    });
    ids.all(|id| one.entry(&id) == other.entry(&id))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_state_that_redoes_rounds_carries_on_like_one_that_ran_them(
        seed: u64, owners in 0..40u64, stretch in 1..30usize,
    ) {
        redone_carries_on(seed, owners, 8, stretch);
    }
}

#[test]
fn so_does_one_that_redoes_heavy_rounds() {
    (0..3).for_each(|seed| redone_carries_on(seed, 300, 300, 35));
}

fn whole_image(state: &mut State) -> Vec<Vec<u8>> {
    state.parting_image().unwrap().rest()
}

/// With no deposit between them, many rounds are one batch. Entries and accounts come and go within
/// it, and checkpoints fall due.
fn redoes_long_batches(seed: u64, owners: u64, size: usize) -> bool {
    let manifest = manifest(1 << 20, 30);
    let [mut first, mut again] = [1, 2].map(|it| State::new(&manifest, seed ^ it));
    let mut traffic = Traffic::new(&manifest, seed, owners, size);
    (0..3).all(|turn| {
        let run = |at| {
            (traffic.has_deposits, traffic.merging) = (at < 8, turn == 1 && at > 22);
            first.replay(traffic.next_round(&first).0)
        };
        let rounds = Vec::from_iter((0..28).map(run));
        let runs = rounds.chunks(7).map(|run| Recalled::all(run.iter().map(logged).collect()));
        let is_alike = again.redo(runs.flatten().map(Ok)).is_ok()
            && image(&mut again) == image(&mut first)
            && whole_image(&mut again) == whole_image(&mut first)
            && are_found_alike([&again, &first], &rounds);
        if is_alike {
            assert_same_money(&again, &traffic.model, &manifest);
        }
        is_alike
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn so_does_one_that_redoes_long_batches(seed: u64, owners in 0..40u64, size in 1..20usize) {
        prop_assert!(redoes_long_batches(seed, owners, size));
    }
}

#[test]
fn and_batches_that_several_threads_share() {
    assert!((0..2).all(|seed| redoes_long_batches(seed, 300, 300)));
}

#[test]
fn a_batch_must_remember_what_it_has_spent_and_use_no_slot_twice() {
    let is_right = || redoes_long_batches(0, 20, 16);
    assert!(is_right());
    for mutant in ["redo-forgets-what-is-spent", "redo-reuses-slots"] {
        assert_ne!(with_mutant(mutant, is_right), Some(true), "{mutant}");
    }
}

/// Each round spends all that the last one made, and empties every account. Three fill a batch.
#[test]
fn one_batch_follows_another() {
    const WIDTH: usize = 100;
    let manifest = manifest(1 << 20, 1 << 20);
    let (mut first, owner) = (State::new(&manifest, 0), made_up_key(0));
    let address = |number: usize| Address::new(owner, Some(made_up_key(number as u64)));
    let (mut inputs, entries) = (empty_round(first.header(), 1), 400 * WIDTH);
    inputs.events.push(absorbed(1, 0, vec![Entry::new(1, address(0)); entries]));
    let mut ids = Vec::from_iter((0..entries).map(|it| EntryId::of_deposit(deposit_id(0), it)));
    let mut rounds = vec![first.replay(inputs)];
    for turn in 1..=7 {
        let outputs = || (0..WIDTH).map(|it| Output::new(1, address(turn % 2 * WIDTH + it)));
        let pay = |ids: &[EntryId]| Body::new(ids.to_vec(), outputs().collect());
        let bodies = Vec::from_iter(ids.chunks(WIDTH).map(pay));
        let made = |id| (0..WIDTH).map(move |index| EntryId::of_output(id, index));
        ids = bodies.iter().map(Body::id).flat_map(made).collect();
        let transfers = Vec::from_iter(bodies.into_iter().map(|it| unsigned(it, [owner])));
        rounds.push(replay_lane(&mut first, &transfers));
        assert_eq!(first.header().transfer_count as usize, transfers.len());
    }
    let mut again = State::new(&manifest, 1);
    again.redo(rounds.iter().flat_map(|it| Recalled::all(vec![logged(it)])).map(Ok)).unwrap();
    assert!(whole_image(&mut again) == whole_image(&mut first));
    assert!(are_found_alike([&again, &first], &rounds));
}

/// A deposit, and a round in which each of its entries goes to a new owner.
fn payments(manifest: &Manifest, count: usize) -> [Round; 2] {
    let (mut state, from) = (State::new(manifest, 0), Address::owner_only(made_up_key(0)));
    let mut inputs = empty_round(state.header(), 1);
    inputs.events.push(absorbed(1, 0, vec![Entry::new(1, from); count]));
    let EventKind::Absorbed { id, .. } = inputs.events[0].kind else { unreachable!() };
    let pay = |index| {
        let output = Output::new(1, Address::owner_only(made_up_key(index as u64 + 1)));
        unsigned(Body::new(vec![EntryId::of_deposit(id, index)], vec![output]), [from.owner])
    };
    [state.replay(inputs), replay_lane(&mut state, &(0..count).map(pay).collect::<Vec<_>>())]
}

#[test]
fn a_log_that_does_not_lead_to_its_own_headers_is_refused() {
    let manifest = manifest(1 << 20, 1);
    let is_refused = |change: &dyn Fn(&mut [Round; 2])| {
        let mut rounds = payments(&manifest, 3);
        change(&mut rounds);
        redo(&mut State::new(&manifest, 1), &rounds).is_err()
    };
    let other = Hash([1; 32]);
    assert!(!is_refused(&|_| {}));
    assert!(is_refused(&|it| it[0].header.transfers_root = other));
    assert!(is_refused(&|it| it[1].header.other_owners.root = other));
    assert!(is_refused(&|it| it[1].header.transfer_count = 2));
    assert!(is_refused(&|it| it[1].header.inputs = other));
    assert!(is_refused(&|it| {
        if let HeaderVersion::V3 { accounts, .. } = &mut it[1].header.version {
            *accounts = other;
        }
    }));
    // It moves the same money, and makes an entry with another id.
    let add_a_reference = |[_, round]: &mut [Round; 2]| {
        let mut all: Vec<Transfer> =
            round.inputs.transfers().map(|it| decode(it).unwrap()).collect();
        all[0].body.outputs[0].reference = [1].into();
        let parcel = round.inputs.parcels.iter_mut().find(|it| !it.chunks.is_empty()).unwrap();
        parcel.chunks =
            Chunk::pack(Vec::from_iter(all.iter().map(encode)).iter().map(Vec::as_slice));
    };
    assert!(is_refused(&add_a_reference));
    assert_eq!(with_mutant("redo-any-bytes", || is_refused(&add_a_reference)), Some(false));
}

#[test]
fn a_heavy_rounds_header_names_all_that_it_applied() {
    // Its ids are hashed in runs of 2,048.
    for count in [2_000, 2_048, 2_049, 7_000] {
        let [_, Round { header, inputs, results }] = payments(&manifest(1 << 20, 1), count);
        let transfers: Vec<Transfer> = inputs.transfers().map(|it| decode(it).unwrap()).collect();
        let witnesses = transfers.iter().map(|it| &it.witnesses[..]);
        let mut expected = Header { transfer_count: count as u32, ..header.clone() };
        let record = record_hash(&[], &results.debits, witnesses);
        expected.set_roots(header.root_over(results.applied_ids()), record);
        assert_eq!((header, results.debits.len()), (expected, count));
    }
}

#[test]
fn a_wrong_list_of_skipped_transfers_is_refused_or_changes_nothing() {
    let manifest = manifest(1 << 20, 1 << 20);
    let (mut first, from) = (State::new(&manifest, 0), Address::owner_only(made_up_key(0)));
    let mut inputs = empty_round(first.header(), 1);
    inputs.events.push(absorbed(1, 0, vec![Entry::new(1, from); 2]));
    let deposit = first.replay(inputs);
    let pay = |(index, to)| {
        let output = Output::new(1, Address::new(from.owner, Some(made_up_key(to))));
        unsigned(
            Body::new(vec![EntryId::of_deposit(deposit_id(0), index)], vec![output]),
            [from.owner],
        )
    };
    let round = replay_lane(&mut first, &[(0, 1), (0, 2), (1, 3)].map(pay));
    assert_eq!(logged(&round).skipped, [1]);
    let (rounds, lists) = ([deposit, round], [&[][..], &[0], &[1], &[2], &[7], &[0, 1]]);
    let outcome = |skipped: &[u32]| {
        let (mut again, skipped) = (State::new(&manifest, 1), skipped.to_vec());
        let logged = vec![logged(&rounds[0]), Logged { skipped, ..logged(&rounds[1]) }];
        let redone = again.redo(Recalled::all(logged).into_iter().map(Ok));
        redone.ok().map(|()| are_found_alike([&again, &first], &rounds))
    };
    assert_eq!(lists.map(outcome), [Some(true), None, Some(true), None, None, Some(true)]);
    assert_eq!(with_mutant("redo-any-verdict", || outcome(&[2])), Some(Some(false)));
    assert_ne!(with_mutant("redo-deposits-as-moves", || outcome(&[1])), Some(Some(true)));
}
