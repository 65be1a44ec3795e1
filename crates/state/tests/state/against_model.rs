//! Random rounds give what the model gives.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::*;
use headwater_model::Model;
use headwater_state::{OpenOffer, Pages, State};
use proptest::prelude::*;

use crate::fixture::*;
use crate::traffic::Traffic;

pub fn assert_same_money(state: &State, model: &Model, manifest: &Manifest) {
    let header = state.header();
    assert!(header.conserves_value());
    assert!(model.totals.are_those_of(header));
    for lane in 0..manifest.members.len() {
        let used = state.room_used_by(lane);
        assert_eq!(used.entries as usize, model.entries_charged_to(lane));
        assert_eq!(state.records_left(lane) as usize, model.records_left(lane));
        assert_eq!(used.withdrawals as usize, model.unpaid_of(lane));
    }
    assert_eq!(state.entry_count(), model.entries.len() as u64);
    assert_eq!(state.unpaid(), model.withdrawals[model.paid..]);
    for (number, owed) in model.lists.range(model.paid..) {
        let place = headwater_format::ListRef::in_entry(&model.withdrawals[*number]).unwrap();
        assert_eq!(place.payouts(&state.list(place.hash).unwrap()).as_ref(), Some(owed));
    }
    assert_eq!(header.withdrawals.unpaid, unpaid_hash(&state.unpaid()));
    assert_eq!(header.withdrawals.first_unpaid, model.paid as u64);
    assert_eq!(header.deposits.approved, approved_hash(&state.approved()));

    assert_same_records(state, model);
    assert_same_offers(state, model);

    let (mut accounts, mut with_subs) = <(BTreeMap<_, Vec<_>>, BTreeMap<_, Vec<_>>)>::default();
    for ((address, asset), entries) in model.by_address() {
        let amount = entries.iter().map(|(_, amount)| amount).sum();
        assert_eq!(state.balance(&address, asset), (amount, entries.len() as u64));
        assert_eq!(all_pages(|after| state.entries(&address, asset, after, 3)), entries);
        accounts.entry((address.owner, asset)).or_default().push(Entry { amount, address, asset });
        with_subs.entry((address.account(), asset)).or_default().extend(entries);
    }
    for ((account, asset), entries) in with_subs {
        let amount = entries.iter().map(|(_, amount)| amount).sum();
        assert_eq!(state.account_balance(&account, asset), (amount, entries.len() as u64));
    }
    let mut others = model.owner_totals();
    for (&(owner, asset), total) in &others {
        assert_eq!(state.owner_total(&owner, asset), *total);
        let mut listed = all_pages(|after| state.addresses(&owner, asset, after, 2));
        let plain = listed.iter().copied().filter(|it| !it.address.is_sub_account());
        assert!(plain.eq(all_pages(|after| state.accounts(&owner, asset, after, 2))));
        listed.sort_by_key(|account| account.address);
        assert_eq!(listed, accounts.remove(&(owner, asset)).unwrap_or_default());
    }
    for AssetTotals { asset, member_totals, .. } in header.all_totals() {
        for (card, total) in manifest.members.iter().zip(member_totals) {
            assert_eq!(total, others.remove(&(card.keys.funds, asset)).unwrap_or(0));
            assert_eq!(state.page_of(&card.keys.funds, asset), None);
        }
    }
    assert_pages_pay(state, &others);
}

fn assert_same_offers(state: &State, model: &Model) {
    let open = |(&id, &entry)| Some(OpenOffer { id, entry, offer: *model.offers.get(&id)? });
    let all: Vec<_> = model.oldest_first().filter_map(open).collect();
    let parties = |it: &OpenOffer| [it.entry.address, it.offer.taker];
    for party in all.iter().flat_map(parties) {
        let own = all.iter().filter(|it| parties(it).contains(&party));
        assert!(own.eq(&all_pages(|after| state.offers(&party, false, after, 2))));
        let account = party.account();
        let whole = all.iter().filter(|it| parties(it).map(Address::account).contains(&account));
        assert!(whole.eq(&all_pages(|after| state.offers(&account, true, after, 2))));
    }
}

fn assert_same_records(state: &State, model: &Model) {
    assert_eq!(state.header().accounts_root(), model.accounts_root());
    let strangers = (0..20).map(|number| Address::owner_only(made_up_key(number)));
    for account in model.records.keys().copied().chain(strangers) {
        let record = model.records.get(&account).map(|it| it.0);
        assert_eq!(state.record(&account.sub_account(3)), record);
        assert_eq!(
            state.account_proof(&account).verify_under(state.header(), &account),
            Ok(record)
        );
    }
}

fn assert_pages_pay(state: &State, others: &BTreeMap<(PublicKey, Asset), u64>) {
    let all = state.header().other_owners;
    let pages: Vec<_> = (0..).map_while(|index| state.page(index)).collect();
    for page in &pages {
        assert!(page.belongs_to(&all));
        let last = page.owners.last().unwrap();
        assert_eq!(state.page_of(&last.owner, last.asset).as_ref(), Some(page));
    }
    let leaves: Vec<_> = pages.into_iter().flat_map(|page| page.owners).collect();
    assert_eq!(all.root, merkle::root(leaves.iter().map(OwnerTotal::leaf).collect()));
    assert_eq!((all.count, leaves.len()), (others.len() as u64, others.len()));
    assert_eq!(
        leaves
            .iter()
            .map(|leaf| ((leaf.owner, leaf.asset), leaf.total))
            .collect::<BTreeMap<_, _>>(),
        *others
    );
    assert_eq!(state.page(u64::MAX), None);
}

/// Runs a round on both, and compares everything.
fn step(state: &mut State, traffic: &mut Traffic, manifest: &Manifest) -> RoundResults {
    let previous = state.header().hash();
    let (inputs, expected) = traffic.next_round(state);
    let Round { header, inputs: logged, results } = state.replay(inputs.clone());
    assert_eq!((&logged, &results), (&inputs, &expected));
    assert_eq!((header.previous, header.inputs), (previous, inputs.digest()));
    assert_eq!(header.transfer_count as usize, expected.applied_ids().len());
    assert_eq!(header.transfers_root, merkle::root(header.transfer_leaves(expected.applied_ids())));
    assert_same_money(state, &traffic.model, manifest);
    results
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn small_heads(seed: u64, owners in 0..40u64, max_entries in 5..300u64, size in 1..12usize) {
        let manifest = manifest(max_entries, 50);
        let mut state = State::new(&manifest, seed);
        let mut traffic = Traffic::new(&manifest, seed, owners, size);
        traffic.last_of_version_1 = seed % 3 * 10;
        traffic.last_of_version_2 = seed % 4 * 10;
        for round in 0..60 {
            traffic.merging = round % 30 >= 15;
            step(&mut state, &mut traffic, &manifest);
        }
    }
}

#[test]
fn heads_that_go_through_two_stays() {
    let mut reasons = BTreeSet::new();
    for seed in 0..12 {
        let asset = |number, code: &str| HeadAsset {
            unit: Unit { asset: Asset(number), code: code.into(), decimals: 0 },
            min_deposit: 1,
        };
        let mut manifest = manifest(300, 50).with_assets([asset(2, "EUR"), asset(u32::MAX, "USD")]);
        let (mut state, mut traffic) =
            (State::new(&manifest, seed), Traffic::new(&manifest, seed, 9, 8));
        traffic.last_of_version_2 = seed % 2 * 30;
        for round in 1..60 {
            let skipped = step(&mut state, &mut traffic, &manifest).skipped;
            reasons.extend(skipped.iter().map(|(_, reason)| encode(reason)));
            if round % 20 == 0 {
                let gone = Vec::from_iter(
                    (seed / 2 % 2 + 1 == round / 20).then_some(seed as usize % MEMBERS),
                );
                manifest = crate::stays::stay(&mut state, &manifest, &gone).0;
                traffic.model.stay(&manifest);
                assert_same_money(&state, &traffic.model, &manifest);
            }
        }
    }
    assert!(
        [Invalid::PayeeLeft, Invalid::OwnerLeft].iter().all(|it| reasons.contains(&encode(it)))
    );
}

#[test]
fn a_head_that_grows_past_several_pages_and_shrinks_to_none() {
    let manifest = manifest(3_000, 50);
    let mut state = State::new(&manifest, 1);
    let mut traffic = Traffic::new(&manifest, 1, 1_500, 150);
    let mut reasons = BTreeSet::new();
    for _ in 0..50 {
        let skipped = step(&mut state, &mut traffic, &manifest).skipped;
        reasons.extend(skipped.iter().map(|(_, reason)| encode(reason)[0]));
    }
    assert_eq!(reasons.len(), 15, "every reason to skip but TooLarge: {reasons:?}");
    assert!(state.header().other_owners.page_count() >= 5);
    traffic.merging = true;
    while state.header().other_owners.count > 0 {
        step(&mut state, &mut traffic, &manifest);
        assert!(state.header().number < 500);
    }
    assert_eq!(state.header().other_owners, OtherOwners::default());
}

#[test]
fn history_alone_gives_the_pages_of_all_versions_and_a_changed_round_is_noticed() {
    let manifest = manifest(3_000, 50);
    let (mut state, mut pages) = (State::new(&manifest, 3), Pages::from(State::new(&manifest, 4)));
    let mut traffic = Traffic::new(&manifest, 3, 1_500, 150);
    (traffic.last_of_version_1, traffic.last_of_version_2) = (15, 30);
    for round in 0..60 {
        traffic.merging = round % 20 >= 15;
        let inputs = traffic.next_round(&state).0;
        assert!(pages.run(&AppliedRound::new(&state.replay(inputs), None)));
        assert!((0..8).all(|index| pages.page(index) == state.page(index)));
    }
    assert!(pages.page(1).is_some() && !traffic.model.records.is_empty());
    traffic.merging = false;
    let inputs = traffic.next_round(&state).0;
    let mut changed = AppliedRound::new(&state.replay(inputs), None);
    changed.transfers.truncate(1);
    assert!(!pages.run(&changed));
}

#[test]
fn earlier_pages_are_those_of_their_round_while_owners_come_and_go() {
    let manifest = manifest(3_000, 50);
    let mut state = State::new(&manifest, 2);
    let mut traffic = Traffic::new(&manifest, 2, 1_500, 150);
    let mut pages_by_round = vec![Vec::new()];
    while !traffic.merging || state.header().other_owners.count > 0 {
        let inputs = traffic.next_round(&state).0;
        let number = state.replay(inputs).header.number;
        traffic.merging = number >= 50;
        // A quiet round leaves most pages as they were.
        traffic.size = if number % 4 < 2 { 1 } else { 150 };
        pages_by_round.push((0..).map_while(|index| state.page(index)).collect());
        for earlier in [1, 2, 7].into_iter().filter_map(|back| number.checked_sub(back)) {
            let pages = state.earlier_pages(earlier).unwrap();
            let found: Vec<_> = (0..).map_while(|index| pages.page(index)).collect();
            assert_eq!(found, pages_by_round[earlier as usize], "{earlier}, from {number}");
            assert_eq!(pages.page(u64::MAX), None);
        }
    }
    assert!(pages_by_round.iter().any(|pages| pages.len() >= 4));

    let number = state.header().number;
    assert!(state.earlier_pages(number - MAX_OPEN_ROUNDS).is_some());
    assert!(state.earlier_pages(number - MAX_OPEN_ROUNDS - 1).is_none());
    state.forget_pages_below(number - 1);
    assert!(state.earlier_pages(number - 1).is_some());
    assert!(state.earlier_pages(number - 2).is_none());
}
