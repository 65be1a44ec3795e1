//! Images are the same everywhere, and a restored state carries on like the original.

use headwater_format::*;
use headwater_state::State;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::against_model::assert_same_money;
use crate::fixture::*;
use crate::traffic::Traffic;
use crate::version_1::old_image;

fn assert_money_is_read_from(image: &[Vec<u8>], state: &State) {
    let mut totals = std::collections::BTreeMap::<_, u64>::new();
    let visit = |Entry { amount, address, asset }, is_offer| {
        assert!(is_offer || state.balance(&address, asset).0 == amount);
        *totals.entry((address.owner, asset)).or_default() += amount;
    };
    headwater_state::money_in_image(image.iter().cloned().map(Ok), visit).unwrap();
    assert!(totals.iter().all(|((owner, asset), it)| state.owner_total(owner, *asset) == *it));
    let held: u128 = state.header().all_totals().map(|it| it.deposited - it.withdrawn).sum();
    assert_eq!(totals.into_values().map(u128::from).sum::<u128>(), held);
}

/// One member reads each image at once. Another, with another hash seed, reads it a few pieces at a
/// time between rounds. A third restarts from each image.
fn three_members_agree(seed: u64, owners: u64, size: usize) -> usize {
    let manifest = manifest(1 << 20, 30);
    let [mut prompt, mut slow, mut restarted] = [1, 2, 3].map(|n| State::new(&manifest, seed ^ n));
    let mut traffic = Traffic::new(&manifest, seed, owners, size);
    traffic.last_of_version_2 = seed % 3 * 15;
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut expected, mut read_so_far, mut most_pieces) = (Vec::new(), Vec::new(), 0);
    for round in 0..70 {
        traffic.merging = round % 40 >= 32;
        let (inputs, _) = traffic.next_round(&prompt);
        let result = prompt.replay(inputs.clone());
        assert_eq!(slow.replay(inputs.clone()), result);
        assert_eq!(restarted.replay(inputs), result);
        if frozen(&prompt).is_some() {
            assert_eq!(frozen(&slow), Some(result.header.number));
            let steps = prompt.image().unwrap().steps;
            (expected, read_so_far) = (image(&mut prompt), Vec::new());
            assert!(expected.len() <= steps);
            assert!(image(&mut restarted) == expected);
            restarted = restore(&manifest, rng.random(), &expected).unwrap();
            assert_eq!((restarted.header(), frozen(&restarted)), (&result.header, None));
            assert_same_money(&restarted, &traffic.model, &manifest);
            if result.header.version_number() == 3 {
                assert_money_is_read_from(&expected, &restarted);
            }
        }
        assert_eq!(restarted.pending_checkpoint(), prompt.pending_checkpoint());
        for _ in 0..rng.random_range(0..=expected.len() / 2) {
            slow.image().map(|image| image.step(&mut read_so_far));
        }
        assert!(expected.starts_with(&read_so_far));
        if frozen(&slow).is_none() {
            assert_eq!(read_so_far.len(), expected.len());
            most_pieces = most_pieces.max(expected.len());
        }
    }
    most_pieces
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn small_images_agree(seed: u64, owners in 0..40u64, size in 1..12usize) {
        three_members_agree(seed, owners, size);
    }
}

#[test]
fn images_of_many_pieces_agree() {
    assert!(three_members_agree(7, 5_000, 500) >= 10);
}

/// Several threads load it, and the runs that they take begin inside an account, among one owner's
/// accounts and sub-accounts, and among owners.
#[test]
fn a_large_image_gives_the_state_that_it_was_made_of() {
    let manifest = manifest(1 << 20, 1);
    let (mut first, firm) = (State::new(&manifest, 1), key(0).public());
    let account = |number| Address::new(firm, Some(made_up_key(number)));
    let address = |at: u64| match at {
        ..70_000 => account(0),
        70_000..110_000 => account(1 + at / 1_000).sub_account(at as u32 % 3),
        110_000..150_000 => account(1).sub_account(at as u32),
        _ => Address::owner_only(made_up_key(at % 25_000)),
    };
    let entries = Vec::from_iter((0..180_000).map(|at| Entry::new(1 + at, address(at))));
    let ids = credit(&mut first, entries.clone());
    let mut again = restore(&manifest, 2, &first.parting_image().unwrap().rest()).unwrap();
    let spend = |at: usize| {
        let Entry { amount, address, .. } = entries[at];
        let body = Body::new(vec![ids[at]], vec![Output::new(amount, account(at as u64 % 5))]);
        unsigned(body, [address.owner])
    };
    let lane = Vec::from_iter((0..ids.len()).step_by(61).chain(32_700..32_800).map(spend));
    let views = [&mut first, &mut again].map(|state| {
        let round = replay_lane(state, &lane);
        let lists = (
            all_pages(|after| state.entries(&account(0), Asset::COIN, after, 999)),
            all_pages(|after| state.addresses(&firm, Asset::COIN, after, 999)),
            all_pages(|after| state.accounts(&firm, Asset::COIN, after, 7)),
        );
        let totals = (0..120).map(|it| state.account_balance(&account(it), Asset::COIN));
        (
            round,
            lists,
            Vec::from_iter(totals),
            state.room_used_by(0),
            state.parting_image().unwrap().rest(),
        )
    });
    assert!(views[0].0.header.transfer_count > 3_000 && views[0].4.len() > 100);
    assert!(views[0] == views[1]);
}

/// Each round spends some entries of every age, pays new owners and empties old ones. So slots are
/// freed and used again before, between and during the steps that sort.
#[test]
fn an_image_that_another_thread_lists_during_rounds_is_that_of_its_own_round() {
    let manifest = manifest(1 << 20, 1);
    let mut states = [1, 2].map(|seed| State::new(&manifest, seed));
    let address = |number| Address::owner_only(made_up_key(number));
    let entries: Vec<_> = (0..20_000).map(|it| Entry::new(1, address(it % 17_000))).collect();
    let [ids, _] = states.each_mut().map(|state| credit(state, entries.clone()));
    let mut coins: Vec<_> = ids.into_iter().zip(entries.iter().map(|it| it.address)).collect();
    let (mut rng, mut compared) = (StdRng::seed_from_u64(1), 0);
    let mut run_round = |states: &mut [State; 2]| {
        let pay = |_| {
            let to = address(rng.random_range(0..40_000));
            let (id, from) = coins.swap_remove(rng.random_range(0..coins.len()));
            let body = Body::new(vec![id], vec![Output::new(1, to)]);
            coins.push((EntryId::of_output(body.id(), 0), to));
            unsigned(body, [from.owner])
        };
        let lane: Vec<_> = (0..200).map(pay).collect();
        let [one, other] = states.each_mut().map(|state| replay_lane(state, &lane));
        assert!(one == other && one.results.skipped.is_empty());
    };
    while compared < 3 {
        run_round(&mut states);
        let Some(busy) = states[1].image().cloned() else { continue };
        let (expected, mut pieces) = (image(&mut states[0]), Vec::new());
        assert!(busy.steps > expected.len(), "no step only sorts");
        for _ in 0..busy.steps {
            std::thread::scope(|scope| {
                scope.spawn(|| assert!(busy.step(&mut pieces)));
                run_round(&mut states);
            });
        }
        assert!(pieces == expected && frozen(&states[1]).is_none());
        let written = Some(CheckpointRef { number: busy.number, digest: Hash::default() });
        states.iter_mut().for_each(|state| _ = propose(state, [written; MEMBERS]));
        compared += 1;
    }
}

/// One member lists its checkpoints slowly, and parting images beside and between them.
#[test]
fn a_parting_image_leads_to_the_same_rounds_and_checkpoints_and_spoils_none() {
    let (manifest, mut rng) = (manifest(1 << 20, 4_000), StdRng::seed_from_u64(1));
    let [mut prompt, mut slow] = [1, 2].map(|seed| State::new(&manifest, seed));
    let mut traffic = Traffic::new(&manifest, 1, 5_000, 500);
    let (mut rounds, mut checkpoints) = (Vec::new(), std::collections::BTreeMap::new());
    let (mut listed, mut parting, mut kinds) = (Vec::new(), None, [0; 2]);
    for _ in 0..120 {
        let (inputs, _) = traffic.next_round(&prompt);
        rounds.push(prompt.replay(inputs.clone()));
        assert_eq!(Some(&slow.replay(inputs)), rounds.last());
        if let Some(number) = frozen(&prompt) {
            checkpoints.insert(number, image(&mut prompt));
            listed.clear();
        }
        if let Some(image) = slow.image().cloned() {
            (0..4).for_each(|_| _ = image.step(&mut listed));
            assert!(checkpoints[&image.number].starts_with(&listed));
        }
        if parting.is_none() && rng.random_bool(0.5) {
            parting = slow.parting_image().map(|image| (image, 0, Vec::new()));
        }
        let Some((image, steps, pieces)) = &mut parting else { continue };
        let taken = (0..3).filter(|_| image.step(pieces)).count();
        *steps += taken;
        if *steps == image.steps {
            let mut heir = restore(&manifest, 3, pieces).unwrap();
            heir.freeze_if_due();
            kinds[usize::from(frozen(&heir).is_some())] += 1;
            for round in rounds.iter().filter(|it| it.header.number >= image.number) {
                if round.header.number > image.number {
                    assert_eq!(&heir.replay(round.inputs.clone()), round);
                }
                let own = heir.image().map(|it| it.rest());
                assert!(own.as_ref() == checkpoints.get(&round.header.number));
            }
        }
        parting.take_if(|(image, steps, _)| taken == 0 || *steps == image.steps);
    }
    assert!(kinds.iter().all(|count| *count > 0), "{kinds:?}");
}

#[test]
fn an_image_that_a_later_one_has_replaced_gives_no_more_pieces() {
    let mut state = State::new(&manifest(100, 1), 0);
    replay_lane(&mut state, &[vec![0]]);
    let first = state.image().unwrap().clone();
    propose(&mut state, [Some(CheckpointRef { number: 1, digest: Hash::default() }); MEMBERS]);
    replay_lane(&mut state, &[vec![0]]);
    assert_eq!((frozen(&state), first.rest().len()), (Some(3), 0));
}

#[test]
fn an_image_shrinks_with_the_state() {
    let mut state = State::new(&manifest(10_000, 1), 0);
    let address = Address::owner_only(made_up_key(0));
    let ids = credit(&mut state, vec![Entry::new(1, address); 5_000]);
    let merge = |ids: &[EntryId]| {
        let body = Body::new(ids.to_vec(), vec![Output::new(100, address)]);
        unsigned(body, [address.owner])
    };
    replay_lane(&mut state, &ids.chunks(100).map(merge).collect::<Vec<_>>());
    assert!(image(&mut state).concat().len() < 3_000);
    assert_eq!((state.entry_count(), state.pending_checkpoint()), (50, Some(2)));
}

fn some_image(manifest: &Manifest) -> Vec<Vec<u8>> {
    image_in(SealVersion::V3(Salt::default()), manifest)
}

fn image_in(version: SealVersion, manifest: &Manifest) -> Vec<Vec<u8>> {
    let (mut state, is_new) = (State::new(manifest, 0), version.number() == 3);
    let address = |n| Address::new(made_up_key(n % 3), Some(made_up_key(n % 4)));
    let number = |n| if is_new { n as u32 % 2 } else { 0 };
    let entries = (1..9).map(|n| Entry::new(n, address(n).sub_account(number(n))));
    let mut inputs = sealed_in(version, empty_round(state.header(), 1));
    inputs.events.push(absorbed(1, 0, entries.collect()));
    let rekey = Rekey { account: address(1), key: None, book: Some(address(2)) };
    let rekey = unsigned(rekey.into_body(manifest.head_id(), 0), [address(1).owner]);
    fill_lane(&mut inputs, 1, is_new.then_some(rekey).as_slice());
    state.replay(inputs);
    image(&mut state)
}

/// Members on different builds must hash the same bytes. A change here needs a new image version.
#[test]
fn the_image_format_is_pinned() {
    let digest = |version| hash_of("image", &image_in(version, &manifest(100, 1))).to_string();
    assert_eq!(
        [SealVersion::V2, SealVersion::V3].map(|version| digest(version(Salt::default()))),
        [
            "c3b29f10891f2ee6518210997dcfc941227a33c116b32c862025a6dc6d6fcd94",
            "a1ab00f32f2ab60b11aa6680cc35069eb27b2657f5723558e8f1f40c9f824b51"
        ]
    );
}

#[test]
fn a_wrong_image_is_refused_with_the_reason() {
    let manifest = manifest(100, 1);
    let good = some_image(&manifest);
    let error = |change: fn(&mut Vec<Vec<u8>>)| {
        let mut pieces = good.clone();
        change(&mut pieces);
        restore(&manifest, 0, &pieces).err().unwrap().to_string()
    };
    assert!(error(|pieces| pieces.clear()).contains("empty"));
    assert!(error(|pieces| pieces[0][0] = 4).contains("another version"));
    assert!(error(|pieces| pieces[0].push(0)).contains("malformed"));
    assert!(error(|pieces| pieces.truncate(1)).contains("cut short"));
    assert!(error(|pieces| pieces.push(vec![0])).contains("too many"));
    assert!(error(|pieces| pieces[1].push(0)).contains("an item is malformed"));
    assert!(error(|pieces| *pieces[1].last_mut().unwrap() ^= 1).contains("totals"));
    let other_head = Manifest { nonce: Hash([1; 32]), ..manifest.clone() };
    assert!(restore(&other_head, 0, &good).err().unwrap().to_string().contains("another head"));
    let failing = good.iter().cloned().map(Ok).take(1).chain([Err(std::io::Error::other("EIO"))]);
    assert_eq!(State::restore(&manifest, 0, failing).err().unwrap().to_string(), "EIO");
}

#[test]
fn no_damaged_byte_makes_a_restore_panic_or_change_the_payouts() {
    let manifest = manifest(100, 1);
    survives_damage(&manifest, some_image(&manifest));
    let (manifest, pieces) = old_image();
    survives_damage(&manifest, pieces);
}

fn survives_damage(manifest: &Manifest, good: Vec<Vec<u8>>) {
    let payouts = |state: State| (state.header().member_totals.clone(), state.page(0));
    let expected = payouts(restore(manifest, 0, &good).unwrap());
    for (piece, bytes) in good.iter().enumerate() {
        for (byte, mask) in (0..bytes.len()).flat_map(|byte| [(byte, 1), (byte, 0xff)]) {
            let mut pieces = good.clone();
            pieces[piece][byte] ^= mask;
            if let Ok(state) = restore(manifest, 0, &pieces) {
                assert_eq!(payouts(state), expected);
            }
        }
    }
}

fn propose(state: &mut State, checkpoints: [Option<CheckpointRef>; MEMBERS]) -> CheckpointRef {
    let mut inputs = empty_round(state.header(), 0);
    for (parcel, checkpoint) in inputs.parcels.iter_mut().zip(checkpoints) {
        parcel.seal.proposals.checkpoint = checkpoint;
    }
    state.replay(inputs).header.checkpoint
}

#[test]
fn a_checkpoint_enters_the_header_when_all_propose_the_pending_one_alike() {
    let mut state = State::new(&manifest(100, 1), 0);
    replay_lane(&mut state, &[vec![0]]);
    assert_eq!((state.pending_checkpoint(), frozen(&state)), (Some(1), Some(1)));
    let [right, other_digest, other_number] = [(1, 1), (1, 2), (2, 1)]
        .map(|(number, byte)| Some(CheckpointRef { number, digest: Hash([byte; 32]) }));
    for proposals in [[right, right, None], [right, other_digest, right], [other_number; 3]] {
        assert_eq!(propose(&mut state, proposals), CheckpointRef::default());
        assert_eq!(state.pending_checkpoint(), Some(1));
    }
    assert_eq!(Some(propose(&mut state, [right; 3])), right);
    assert_eq!(state.pending_checkpoint(), None);
}

#[test]
fn empty_rounds_make_a_checkpoint_due_only_after_many_of_them() {
    let mut state = State::new(&manifest(100, 1), 0);
    while state.pending_checkpoint().is_none() {
        replay_lane(&mut state, &[]);
    }
    assert_eq!(state.pending_checkpoint(), Some(256));
}

#[test]
fn a_larger_state_waits_for_more_work() {
    let mut state = State::new(&manifest(10_000, 1), 0);
    let entry = Entry::new(1, Address::owner_only(made_up_key(0)));
    credit(&mut state, vec![entry; 4_000]);
    replay_lane(&mut state, &vec![vec![0]; 1_939]);
    assert_eq!(state.pending_checkpoint(), None);
    replay_lane(&mut state, &[vec![0]]);
    assert_eq!(state.pending_checkpoint(), Some(3));
}
