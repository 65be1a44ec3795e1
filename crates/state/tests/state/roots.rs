//! Roots come out the same as their definitions give, and when a restart puts them off.

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::{Recalled, State};
use proptest::prelude::*;

use crate::against_model::assert_same_money;
use crate::fixture::*;
use crate::traffic::Traffic;

fn redo(state: &mut State, rounds: &[Round]) -> std::io::Result<()> {
    state.redo(rounds.iter().map(|it| Ok(Recalled::new(it.header.clone(), it.inputs.clone()))))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_state_that_redoes_rounds_carries_on_like_one_that_ran_them(
        seed: u64, owners in 0..40u64, stretch in 1..30usize,
    ) {
        let manifest = manifest(1 << 20, 30);
        let [mut first, mut again] = [1, 2].map(|it| State::new(&manifest, seed ^ it));
        let mut traffic = Traffic::new(&manifest, seed, owners, 8);
        traffic.last_of_version_2 = seed % 3 * 15;
        while first.header().number < 70 {
            let run = |_| {
                traffic.merging = first.header().number % 40 >= 32;
                first.replay(traffic.next_round(&first).0)
            };
            redo(&mut again, &(0..stretch).map(run).collect::<Vec<_>>()).unwrap();
            assert_same_money(&again, &traffic.model, &manifest);
            assert!(image(&mut again) == image(&mut first));
            let (inputs, _) = traffic.next_round(&first);
            assert_eq!(again.replay(inputs.clone()), first.replay(inputs));
        }
    }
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
    let [_, Round { header, inputs, results }] = payments(&manifest(1 << 20, 1), 2_000);
    let transfers: Vec<Transfer> = inputs.transfers().map(|it| decode(it).unwrap()).collect();
    let witnesses = transfers.iter().map(|it| &it.witnesses[..]);
    let mut expected = Header { transfer_count: 2_000, ..header.clone() };
    let record = record_hash(&[], &results.debits, witnesses);
    expected.set_roots(header.root_over(results.applied_ids()), record);
    assert_eq!((header, results.debits.len()), (expected, 2_000));
}
