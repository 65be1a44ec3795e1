//! The rounds that follow from a stay without member 1, and the state after them.

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::{Checked, Objection, OwnLane, Pages, Recalled, State};

use crate::fixture::*;

const GONE: u8 = 1;
const OUTSIDER: u8 = 8;
const EURO: Asset = Asset(1);

fn address(owner: u8) -> Address {
    Address::owner_only(key(owner).public())
}

fn first_manifest() -> Manifest {
    let asset = |number, code: &str| HeadAsset {
        unit: Unit { asset: Asset(number), code: code.into(), decimals: 2 },
        min_deposit: 1,
    };
    manifest(1000, 1).with_assets([asset(1, "EUR"), asset(2, "USD")])
}

/// The next link of `owner`'s book, which has no other.
fn link(state: &State, owner: u8, money: &[EntryId], outputs: Vec<Output>) -> Vec<u8> {
    let book = address(owner);
    let last = state.record(&book).unwrap_or(Account::initial(&book)).last;
    let inputs = [&[EntryId::of_tip(state.header().head, &book, last)], money].concat();
    let link = Link { book, from: book, note: Vec::new(), takes: None };
    let body = Body { operation: Some(Operation::Link(link).into()), ..Body::new(inputs, outputs) };
    unsigned(body, [book.owner])
}

fn offered(amount: u64, maker: u8, taker: u8) -> Output {
    let offer = Offer { taker: address(taker), price: None, until: Some(99) };
    Output { offer: Some(offer.into()), ..Output::new(amount, address(maker)) }
}

fn coins(state: &State, owner: u8) -> Vec<EntryId> {
    state.entries(&address(owner), Asset::COIN, None, 9).0.into_iter().map(|it| it.0).collect()
}

/// Each of four owners has 60 coins, 40 on offer, and 7 euros at a sub-account. Member 1 has withdrawn
/// 5, a deposit is approved, and the first round's checkpoint is pending.
fn before_the_stay() -> (State, Vec<Round>) {
    let mut state = State::new(&first_manifest(), 1);
    let owners = [0, GONE, 2, OUTSIDER];
    let mut first = empty_round(state.header(), 1);
    let euros =
        owners.map(|it| Entry { amount: 7, address: address(it).sub_account(3), asset: EURO });
    let coins_of = owners.map(|it| Entry::new(if it == GONE { 105 } else { 100 }, address(it)));
    first.events = vec![absorbed(1, 0, coins_of.into()), absorbed(1, 1, euros.into())];
    let first = state.replay(first);
    let mut second = empty_round(state.header(), 1);
    for (owner, taker) in [(0, GONE), (GONE, 2), (2, OUTSIDER), (OUTSIDER, 0)] {
        let mut outputs = vec![Output::new(30, address(owner)); 2];
        outputs.push(offered(40, owner, taker));
        outputs.extend(
            (owner == GONE).then(|| Output { to_main_ledger: true, ..Output::new(5, address(9)) }),
        );
        let lane = usize::from(owner).min(2);
        let mut all = Vec::from_iter(
            second.parcels[lane].chunks.iter().flat_map(Chunk::transfers).map(Vec::from),
        );
        all.push(link(&state, owner, &coins(&state, owner), outputs));
        fill_lane(&mut second, lane, &all);
    }
    second.parcels.iter_mut().for_each(|it| it.seal.proposals.deposits = vec![deposit_id(7)]);
    let second = state.replay(second);
    assert_eq!((second.header.transfer_count, state.approved().len()), (4, 1));
    (state, vec![first, second])
}

/// As the ledger derives them, with a refund of 9 in an asset that the head has never held.
fn next_life(manifest: &Manifest, last: &Header, gone: &[usize]) -> (Manifest, Header) {
    let mut balance: Amounts =
        last.all_totals().map(|it| (it.asset, it.deposited - it.withdrawn)).collect();
    let refunds = u64::from(!manifest.assets.is_empty());
    balance.add(Asset(2), 9 * refunds);
    let absorbed = last.deposits.count + refunds;
    let closed =
        Closed { manifest, header: last, has_announced: false, absorbed, balance: &balance };
    let next = closed.next_manifest(&Stayers::without(manifest, gone)).unwrap();
    (next.clone().after(manifest), last.first_of_life(manifest, &next))
}

pub fn stay(state: &mut State, manifest: &Manifest, gone: &[usize]) -> (Manifest, Vec<Round>) {
    let (next, first) = next_life(manifest, state.header(), gone);
    assert_eq!(state.derive(), None);
    state.learn(&next.clone().into());
    let rounds = Vec::from_iter(std::iter::from_fn(|| state.derive()));
    assert_eq!((rounds.len(), state.header()), (65, &first));
    (next, rounds)
}

fn after_the_stay() -> State {
    let (mut state, _) = before_the_stay();
    stay(&mut state, &first_manifest(), &[GONE.into()]);
    state
}

fn run(state: &mut State, transfers: &[Vec<u8>], events: Vec<HeadEvent>) -> Round {
    let mut inputs = RoundInputs { events, ..empty_round(state.header(), 9) };
    fill_lane(&mut inputs, 0, transfers);
    state.replay(inputs)
}

#[test]
fn the_first_derived_round_drops_what_was_paid_out_and_keeps_every_record() {
    let story = || {
        let (mut state, _) = before_the_stay();
        let records =
            |state: &State| [0, GONE, 2, OUTSIDER].map(|it| state.record(&address(it)).unwrap());
        let (before, kept) = (records(&state), coins(&state, 2));
        let (_, rounds) = stay(&mut state, &first_manifest(), &[GONE.into()]);
        assert!(rounds.iter().all(|it| it.results == RoundResults::default() && !it.header.last));
        assert_eq!((records(&state), coins(&state, 2), state.entry_count()), (before, kept, 8));
        for (owner, has) in [(0, 1), (GONE, 0), (2, 1), (OUTSIDER, 0)] {
            let totals = [Asset::COIN, EURO].map(|it| state.owner_total(&key(owner).public(), it));
            assert_eq!(totals, [100 * has, 7 * has]);
            assert_eq!(state.offers_made_by(&key(owner).public(), None, 9).0.len() as u64, has);
            assert_eq!(state.account_balance(&address(owner), EURO), (7 * has, has));
        }
        assert_eq!((state.page(0), state.approved(), state.unpaid().len()), (None, vec![], 1));
        // Member 2 has moved up, and the outsider's entries were charged to its lane.
        assert_eq!([0, 1].map(|lane| state.room_used_by(lane).entries), [2, 2]);
    };
    story();
    assert_eq!(with_mutant("paid-out-entries-stay", story), None);
    assert_eq!(with_mutant("approvals-outlive-a-stay", story), None);
}

#[test]
fn the_new_life_credits_from_the_ledgers_next_number_and_drains_the_unpaid_list() {
    let mut state = after_the_stay();
    let paid = HeadEvent { height: 8, kind: EventKind::WithdrawalsPaid { count: 1 } };
    let dollars = Entry { amount: 4, address: address(OUTSIDER), asset: Asset(2) };
    let header = run(&mut state, &[], vec![paid, absorbed(9, 3, vec![dollars])]).header;
    assert_eq!((header.deposits.count, state.unpaid()), (4, vec![]));
    assert!(header.conserves_value() && state.page(0).unwrap().belongs_to(&header.other_owners));
    assert_eq!(state.owner_total(&dollars.address.owner, dollars.asset), 4);
}

#[test]
fn a_paid_out_members_key_is_dead_but_for_withdrawals() {
    let story = || {
        let mut state = after_the_stay();
        let (head, own) = (state.header().head, coins(&state, 0));
        let pay = |output| unsigned(Body::new(vec![own[0]], vec![output]), [key(0).public()]);
        let account = Address::new(key(GONE).public(), Some(key(50).public()));
        let rekey = Operation::Rekey(Rekey { account, key: None, book: None });
        let rekey = Body {
            operation: Some(rekey.into()),
            ..Body::new(vec![EntryId::of_key(head, &account, 0)], vec![])
        };
        let cases = [
            (pay(Output::new(30, account.sub_account(1))), Some(Invalid::PayeeLeft)),
            (link(&state, 0, &own[..1], vec![offered(30, 0, GONE)]), Some(Invalid::PayeeLeft)),
            (link(&state, GONE, &[], vec![]), Some(Invalid::OwnerLeft)),
            (unsigned(rekey, [account.owner]), Some(Invalid::OwnerLeft)),
            (pay(Output { to_main_ledger: true, ..Output::new(30, address(GONE)) }), None),
            (link(&state, 0, &own[1..], vec![Output::new(30, address(OUTSIDER))]), None),
            (link(&state, OUTSIDER, &[], vec![]), None),
            // Its input is gone, so it may be one that was saved before the stay.
            (pay(Output::new(30, address(GONE))), Some(Invalid::InputMissing)),
        ];
        for (bytes, expected) in cases {
            let checked = Checked::recall(&bytes);
            let judged = OwnLane::new(0).judge(&state.excerpt(&[&checked]), 0, &checked, None, 9);
            assert_eq!(judged.err(), expected.map(Objection::Invalid));
            assert_eq!(run(&mut state, &[bytes], vec![]).results.skip_reason(0), expected);
        }
    };
    story();
    assert_eq!(with_mutant("pay-paid-out-keys", story), None);
    assert_eq!(with_mutant("paid-out-keys-still-link", story), None);
}

#[test]
fn no_deposit_to_a_paid_out_key_is_taken() {
    let story = || {
        let (next, _) = next_life(&first_manifest(), before_the_stay().0.header(), &[GONE.into()]);
        let to = |owner| {
            let entries = vec![Entry::new(5, address(0)), Entry::new(5, address(owner))];
            Deposit { head: next.life(), entries, refund: address(0), deadline: 99 }
        };
        assert_eq!([GONE, OUTSIDER].map(|it| next.amended().takes(&to(it))), [false, true]);
    };
    story();
    assert_eq!(with_mutant("deposits-to-paid-out-keys", story), None);
}

#[test]
fn a_state_that_has_run_an_undone_round_derives_nothing() {
    let (mut state, _) = before_the_stay();
    let (next, _) = next_life(&first_manifest(), state.header(), &[]);
    run(&mut state, &[], vec![]);
    state.learn(&next.into());
    assert_eq!(state.derive(), None);
}

#[test]
fn a_head_of_any_version_can_stay_twice_also_with_everybody() {
    for version in [None, Some(SealVersion::V1), Some(SealVersion::V2(Salt::default()))] {
        let mut state = State::new(&manifest(1000, 1), 1);
        if let Some(version) = version {
            let mut inputs = sealed_in(version, empty_round(state.header(), 1));
            inputs.events.push(absorbed(
                1,
                0,
                [0, 2, OUTSIDER].map(|it| Entry::new(5, address(it))).into(),
            ));
            state.replay(inputs);
        }
        let (second, _) = stay(&mut state, &manifest(1000, 1), &[]);
        stay(&mut state, &second, &[0]);
        assert_eq!(state.header().member_totals, [0, 5 * u64::from(version.is_some())]);
    }
}

#[test]
fn checkpoints_the_log_and_history_all_lead_through_a_stay() {
    let early = image(&mut before_the_stay().0);
    let (mut state, mut rounds) = before_the_stay();
    let (next, derived) = stay(&mut state, &first_manifest(), &[GONE.into()]);
    assert_eq!(image(&mut state), early, "an image outlasts the stay");
    rounds.extend(derived);
    let recall = |it: &Round| Recalled::new(it.header.clone(), it.inputs.clone());
    let mut redone = restore(&next, 2, &early).unwrap();
    redone.redo(rounds[1..].iter().map(|it| Ok(recall(it)))).unwrap();
    let mut again = restore(&next, 3, &early).unwrap();
    rounds[1..].iter().for_each(|it| assert_eq!(&again.run_again(recall(it)).unwrap(), it));
    let mut pages = Pages::from(restore(&next, 4, &early).unwrap());
    assert!(rounds[1..].iter().all(|it| pages.run(&AppliedRound::new(it, None))));

    let mut agreeing = empty_round(state.header(), 1);
    agreeing.parcels.pop();
    let checkpoint = Some(CheckpointRef { number: 1, digest: Hash::default() });
    agreeing.parcels.iter_mut().for_each(|it| it.seal.proposals.checkpoint = checkpoint);
    let images = [&mut state, &mut redone].map(|state| {
        state.replay(agreeing.clone());
        run(state, &[], vec![absorbed(9, 3, vec![Entry::new(1, address(OUTSIDER))])]);
        image(state)
    });
    assert_eq!(images[0], images[1]);
    let mut late = restore(&next, 5, &images[0]).unwrap();
    let dead = [link(&late, GONE, &[], vec![])];
    assert_eq!(run(&mut late, &dead, vec![]), run(&mut state, &dead, vec![]));
    assert_eq!(late.header().transfer_count, 0);
}

#[test]
fn what_a_stay_has_paid_out_is_not_found_after_a_restart() {
    let (mut state, mut rounds) = before_the_stay();
    let ids = Vec::from_iter((0..4).map(|index| EntryId::of_deposit(deposit_id(1), index)));
    let before = ids.iter().filter_map(|id| state.entry(id)).count();
    let (next, derived) = stay(&mut state, &first_manifest(), &[GONE.into()]);
    assert!(ids.iter().filter_map(|id| state.entry(id)).count() < before);
    rounds.extend(derived);
    let finds_the_same = || {
        let mut again = State::new(&next, 2);
        let recall = |it: &Round| Ok(Recalled::new(it.header.clone(), it.inputs.clone()));
        again.redo(rounds.iter().map(recall)).is_ok()
            && ids.iter().all(|id| again.entry(id) == state.entry(id))
    };
    assert!(finds_the_same());
    assert_eq!(with_mutant("redo-a-stay-as-moves", finds_the_same), Some(false));
}
