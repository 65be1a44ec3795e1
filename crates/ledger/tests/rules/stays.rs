//! A stay: what it needs, whom it pays, and how the lives before and after it keep apart.

use headwater_format::limits::{FINALITY_BLOCKS, MAX_EDITIONS, MAX_MEMBERS, MAX_UNPAID};
use headwater_format::{
    Asset, BadAmendment, BadCertificate, BadStay, Changing, Entry, EntryId, EventKind, List,
    Operation, OwnerTotal, Page, PagesPaid, Phase, Stay, Stayers, ViewQuery, encoded_len,
};
use headwater_ledger::testkit::{self, TestHead, TestMember};
use headwater_ledger::{
    Config, DepositState, Erased, Flood, OfferError, Pledge, Pledged, Rollback, Violation,
};
use headwater_mutants::{ignoring, with_mutant};

use crate::world::*;

/// Five members, of which member `i` has `100 (i + 1)`.
fn five() -> World {
    let mut world = World::with(Config::default(), 5);
    world.fund(0, 1500);
    (1..5).for_each(|member| world.head.pay(0, member, 100 * (member as u64 + 1)));
    world
}

fn op(stay: Stay) -> Operation {
    Operation::Stay(Box::new(stay))
}

impl World {
    /// Closes on the header as it stands, and passes the window.
    fn pass_window(&mut self) {
        self.payer = self.head.members[0].head.clone();
        let certificate = self.head.certify();
        self.close(certificate);
        self.mine(self.head.manifest.terms.window_blocks);
    }

    fn stay_without(&self, gone: &[usize]) -> (Stay, TestHead) {
        self.head.stay(&self.on_ledger(), gone)
    }

    /// Lands a stay, and gives the life that it ends.
    fn land_stay(&mut self, gone: &[usize]) -> TestHead {
        let (stay, next) = self.stay_without(gone);
        self.run(op(stay));
        std::mem::replace(&mut self.head, next)
    }

    fn go_on_without(&mut self, gone: &[usize]) -> TestHead {
        self.pass_window();
        let ended = self.land_stay(gone);
        self.mine(FINALITY_BLOCKS);
        ended
    }

    fn in_life(&self, head: &TestHead) -> Self {
        Self { head: head.clone(), ..self.clone() }
    }

    fn all_funds(&self, head: &TestHead) -> Vec<u64> {
        let of = |it: &TestMember| self.ledger.balance(&testkit::address(&it.funds));
        head.members.iter().map(of).collect()
    }

    fn events(&self) -> Vec<EventKind> {
        self.view().events.into_iter().map(|event| event.kind).collect()
    }
}

fn page_of(life: &TestHead, page: &Page) -> Operation {
    Operation::Fanout { head: life.id, page: page.clone() }
}

#[test]
fn a_stay_pays_the_others_and_the_head_goes_on_under_its_id() {
    let mut world = five();
    let first = world.go_on_without(&[1, 3]);
    assert_eq!(world.all_funds(&first), [0, 200, 0, 400, 0]);
    let on_ledger = world.on_ledger();
    let header = &on_ledger.certificate.header;
    assert_eq!((&on_ledger.phase, on_ledger.balance.of(Asset::COIN)), (&Phase::Open, 900));
    assert_eq!((header.head, header.number), (first.id, first.header.number + 65));
    assert_eq!(world.view().final_number, header.number);
    assert_eq!(world.view().manifest_after(&first.manifest), Some(&world.head.manifest));

    world.fund(1, 50);
    world.head.withdraw(2, to_stranger(0, 7));
    world.end();
    world.mine(FINALITY_BLOCKS);
    assert_eq!(world.all_funds(&first), [100, 200, 350, 400, 493]);
    let paid = world.ledger.paid_withdrawal(&EntryId::of_withdrawal(first.id, 0));
    assert_eq!(paid, Some(to_stranger(0, 7)));
    assert_eq!(world.ledger.supply(Asset::COIN).in_heads, 0);
}

#[test]
fn a_stay_waits_for_the_window_like_any_settlement() {
    let mut world = five();
    let shown = show(world.head.certify());
    world.run(shown);
    world.refuses(op(world.stay_without(&[4]).0), Violation::NotClosed);
    world.run(world.head.close(0, None));
    world.mine(WINDOW - 1);
    world.refuses(op(world.stay_without(&[4]).0), Violation::WindowRunning { blocks_left: 1 });
    world.mine(1);
    let (stay, _) = world.stay_without(&[4]);
    let cheap = world.bid(DISPUTE_FEE - 1, op(stay.clone())).err();
    assert_eq!(cheap, Some(Violation::BelowDisputeFee { least: DISPUTE_FEE }.into()));
    let mut settled = world.clone();
    settled.run(settled.settle());
    settled.refuses(op(stay.clone()), Violation::AlreadySettled);
    world.run(op(stay.clone()));
    world.refuses(op(stay), Violation::AlreadySettled);
    world.refuses(world.settle(), Violation::AlreadySettled);
}

#[test]
fn a_head_that_all_have_agreed_to_end_cannot_stay() {
    let mut world = five();
    world.head.header.last = true;
    world.pass_window();
    let (stay, _) = ignoring("stay-after-last", || world.stay_without(&[4]));
    world.refuses(op(stay), BadStay::Last);
}

#[test]
fn every_stayer_signs_the_first_header_with_its_head_key() {
    let mut world = five();
    world.pass_window();
    let (mut stay, next) = world.stay_without(&[4]);
    stay.certificate.signatures[2] = next.header.signed_by(&next.members[2].funds);
    world.refuses(op(stay.clone()), BadStay::from(BadCertificate::Signature));
    stay.certificate.signatures.pop();
    world.refuses(op(stay), BadStay::from(BadCertificate::MemberCount));
}

#[test]
fn the_first_header_is_the_one_that_the_ledger_derives() {
    let mut world = five();
    world.pass_window();
    let (stay, mut next) = world.stay_without(&[4]);
    next.pay(1, 0, 1);
    let certificate = next.sign(next.header.clone(), Vec::new());
    world.refuses(op(Stay { certificate, ..stay }), BadStay::OtherHeader);
}

#[test]
fn a_stolen_head_key_keeps_no_firms_money_in_the_head() {
    let mut world = five();
    world.pass_window();
    let (mut stay, next) = world.stay_without(&[3, 4]);
    stay.consents[2] = stay.stayers.consent(&world.head.manifest, &next.members[2].head);
    world.refuses(op(stay.clone()), BadStay::Consent);
    stay.consents.pop();
    world.refuses(op(stay), BadStay::Consent);
}

#[test]
fn consent_is_for_one_list() {
    let mut world = five();
    world.pass_window();
    let mut stay = world.stay_without(&[3, 4]).0;
    stay.consents[0] = world.stay_without(&[4]).0.consents[0];
    world.refuses(op(stay), BadStay::Consent);
}

#[test]
fn consent_is_for_one_life() {
    let mut world = five();
    world.pass_window();
    let consents = world.stay_without(&[]).0.consents;
    world.land_stay(&[]);
    world.mine(FINALITY_BLOCKS);
    world.pass_window();
    world.refuses(op(Stay { consents, ..world.stay_without(&[]).0 }), BadStay::Consent);
}

#[test]
fn over_half_must_stay_and_each_counts_once() {
    let mut world = World::with(Config::default(), 4);
    world.pass_window();
    let (half, _) = ignoring("a-minority-stays", || world.stay_without(&[2, 3]));
    world.refuses(op(half.clone()), BadStay::Minority);
    for places in [vec![0, 1, 1], vec![1, 0, 2], vec![0, 1, 4], vec![0, 1, 255]] {
        world.refuses(op(Stay { stayers: Stayers(places), ..half.clone() }), BadStay::Places);
    }
    world.land_stay(&[3]);
}

#[test]
fn if_everybody_stays_only_other_owners_are_paid() {
    let mut world = five();
    let pages = world.head.set_owners(4, &owners(3));
    let first = world.go_on_without(&[]);
    world.run(page_of(&first, &pages[0]));
    assert_eq!(world.all_funds(&first), [0; 5]);
    assert_eq!([0, 1, 2].map(|it| world.ledger.balance(&stranger(it))), [1, 2, 3]);
    assert_eq!(world.on_ledger().balance.of(Asset::COIN), 1494);
    // The same keys signed this, and its number is higher.
    let mut undone = first.clone();
    undone.header.number += 100;
    world.refuses(show(undone.certify()), Violation::NotOpen);
    world.refuses(contest(undone.certify()), Violation::AlreadySettled);
    world.run(world.head.close(0, Some(undone.certify())));
    assert_eq!(world.on_ledger().certificate.header, world.head.header);
}

/// The window is over on a header, and a rollback of `depth` brings one with other totals.
fn with_fork_to_a_rival() -> (World, Rollback) {
    let mut world = five();
    world.run(world.head.close(0, None));
    world.mine(WINDOW - 1);
    let mut rival = world.head.clone();
    rival.pay(0, 4, 1);
    let late = contest(world.head.certify());
    world.run(late);
    let rival = world.transfer(DISPUTE_FEE, contest(rival.certify()));
    (world, Rollback { depth: 1, erased: Erased::Drop, fork: vec![vec![rival]] })
}

#[test]
fn a_waiting_stay_is_dropped_if_a_fork_has_another_header() {
    let (mut world, fork) = with_fork_to_a_rival();
    let stay = world.bid(DISPUTE_FEE, op(world.stay_without(&[4]).0)).unwrap();
    world.ledger.roll_back(&fork).unwrap();
    world.mine(1);
    assert!(!world.is_included(&stay));
    world.land_stay(&[4]);
}

#[test]
fn a_stay_for_an_erased_header_begins_another_life() {
    let (mut world, fork) = with_fork_to_a_rival();
    let (_, mut erased) = world.stay_without(&[4]);
    world.ledger.roll_back(&fork).unwrap();
    world.land_stay(&[4]);
    world.mine(FINALITY_BLOCKS);
    world.refuses(show(erased.certify()), Violation::OtherManifest);
}

fn announce(world: &mut World, members: &[TestMember]) -> Result<(), OfferError> {
    let manifest = world.head.manifest_with(members);
    let naming = world.head.certify_at(Some(Changing::Announcing { next: manifest.hash() }));
    world.run(show(naming));
    world.bid(1, Operation::Amend { manifest: manifest.alone() }).map(|_| world.mine(1))
}

#[test]
fn no_stay_comes_between_an_announcement_and_its_turn() {
    let mut world = five();
    let members = [&world.head.members[..], &[TestMember::new(9, 9)]].concat();
    announce(&mut world, &members).unwrap();
    let mut turned = world.clone();
    world.pass_window();
    let (stay, _) = ignoring("stay-while-announced", || world.stay_without(&[4]));
    world.refuses(op(stay), BadStay::Amending);

    turned.head.turn(turned.head.manifest_with(&members), members);
    turned.go_on_without(&[4]);
    let header = turned.on_ledger().certificate.header;
    assert_eq!((header.edition(), header.changing(), header.member_totals.len()), (2, None, 5));
}

#[test]
fn a_firm_that_was_paid_out_rejoins_only_with_new_keys() {
    let mut world = five();
    let first = world.go_on_without(&[4]);
    let old_funds = TestMember { funds: first.members[4].funds.clone(), ..TestMember::new(9, 9) };
    let with = |joiner| [&first.members[..4], &[joiner]].concat();
    let used = Violation::Manifest(BadAmendment::UsedKey(4).to_string());
    assert_eq!(announce(&mut world, &with(old_funds)), Err(used.into()));

    let (joiner, life) = (TestMember::new(9, 9), world.head.id);
    let next = world.head.manifest_with(&with(joiner.clone()));
    world.ledger.faucet(&[Entry::new(1, testkit::address(&joiner.fuel))]).unwrap();
    let pledge = Pledge::new(&next, [&joiner.head, &joiner.fuel]);
    assert_eq!(world.ledger.pledge(&pledge), Pledged::Kept);
    announce(&mut world, &with(joiner.clone())).unwrap();
    let turn = world.head.turn(next, with(joiner.clone()));
    world.run(show(turn));
    assert_eq!((world.head.manifest.life(), world.head.manifest.check()), (life, Ok(())));
    let served = [&first.members[0], &first.members[4], &joiner]
        .map(|it| world.ledger.heads_served_by(it.head.public()));
    assert_eq!(served, [vec![first.id], vec![], vec![first.id]]);
}

#[test]
fn lying_stayers_cannot_reach_what_the_pages_pay() {
    let mut world = World::funded();
    let pages = world.head.set_owners(0, &owners(300));
    let owed = world.head.header.other_owners.total;
    world.pass_window();
    let first = world.land_stay(&[2]);
    let pages_paid = |world: &World| world.ledger.lives(first.id).unwrap().ended.remove(0).pages;
    world.run(page_of(&first, &pages[1]));
    assert_eq!(pages_paid(&world), PagesPaid::These([1].into()));
    world.mine(FINALITY_BLOCKS);
    let mut greedy = world.head.clone();
    greedy.header.withdrawals.total -= u128::from(owed);
    greedy.header.member_totals[0] += owed;
    world.refuses(show(greedy.certify()), Violation::WithdrawalMismatch);
    world.end();
    world.refuses(page_of(&first, &pages[1]), Violation::PagePaid);
    world.refuses(world.fanout(&pages[0]), Violation::ForgedPage);
    world.run(page_of(&first, &pages[0]));
    assert_eq!(pages_paid(&world), PagesPaid::All { height: world.ledger.tip().height });
    assert_eq!((0..300).map(|it| world.ledger.balance(&stranger(it))).sum::<u64>(), owed);
}

#[test]
fn a_refunded_deposit_is_never_credited_and_its_number_is_passed() {
    let mut world = five();
    let refunded = world.absorbed(4, 70);
    let first = world.go_on_without(&[3]);
    assert_eq!(world.state_of(refunded), Some(DepositState::Refunded { number: 1 }));
    assert_eq!((world.all_funds(&first), world.events()), (vec![0, 0, 0, 400, 70], vec![]));
    let mut again = world.head.clone();
    again.credit(3, 70);
    world.refuses(show(again.certify()), Violation::CreditMismatch);
    let next = world.absorbed(0, 5);
    assert_eq!(world.state_of(next), Some(DepositState::Absorbed { number: 2 }));
    world.head.credit(0, 5);
    world.end();
    assert_eq!(world.all_funds(&first), [105, 200, 300, 400, 570]);
}

#[test]
fn no_later_life_absorbs_a_deposit_and_it_is_recovered_at_once() {
    let mut world = five();
    let (early, late) = (world.deposit(4, 70), world.head.deposit(4, 80, FAR_DEADLINE));
    let first = world.go_on_without(&[4]);
    let late = world.run(late).id();
    assert_eq!(world.view().deposits, []);
    for deposit in [early, late] {
        let absorb = world.head.absorb(&[deposit]);
        world.refuses(absorb, Violation::DepositUnavailable(deposit));
        world.run(Operation::Recover { deposit });
    }
    assert_eq!(world.all_funds(&first)[4], 650);
}

#[test]
fn a_close_of_one_life_does_not_close_the_next() {
    let mut world = five();
    let first = world.go_on_without(&[4]);
    world.refuses(first.close(0, None), Violation::AlreadySettled);
    world.payer = first.members[4].head.clone();
    let by = world.payer.public();
    let by_leaver = Operation::Close { head: world.head.id, by, certificate: None };
    world.refuses(by_leaver, Violation::NotMember);
}

#[test]
fn each_life_pays_its_own_entries_while_earlier_pages_are_unpaid() {
    let mut world = five();
    let mut lives = Vec::new();
    for gone in [&[1][..], &[1]] {
        let pages = world.head.set_owners(0, &owners(2));
        lives.push((world.go_on_without(gone), pages));
    }
    let pages = world.head.set_owners(0, &owners(2));
    world.end();
    lives.push((world.head.clone(), pages));
    lives.iter().rev().for_each(|(life, pages)| _ = world.run(page_of(life, &pages[0])));
    assert_eq!(world.all_funds(&lives[0].0), [91, 200, 300, 400, 500]);
    assert_eq!([0, 1].map(|it| world.ledger.balance(&stranger(it))), [3, 6]);
    let paid = |life: &TestHead| {
        world
            .ledger
            .entry(&EntryId::of_member_payout(life.id, 1, Asset::COIN))
            .unwrap()
            .entry
            .amount
    };
    assert_eq!(Vec::from_iter(lives.iter().map(|it| paid(&it.0))), [200, 300, 400]);
    let listed = world.view().lives.unwrap();
    assert_eq!(
        Vec::from_iter(listed.ended.iter().map(|it| it.life)),
        [lives[0].0.id, lives[1].0.id]
    );
    assert_eq!(listed.manifest_after(&listed.ended[0]), lives[1].0.manifest);
    assert_eq!(listed.manifest, world.head.manifest);
}

#[test]
fn the_new_life_opens_once_its_stay_is_final() {
    let mut world = five();
    world.pass_window();
    world.land_stay(&[4]);
    world.mine(FINALITY_BLOCKS - 1);
    assert_eq!((world.view().head, world.ledger.head_status(world.head.id)), (None, None));
    world.refuses(world.head.close(0, None), Violation::NotOpen);
    let shown = show(world.head.certify());
    world.refuses(shown.clone(), Violation::NotOpen);
    world.mine(1);
    assert_eq!(world.on_ledger().phase, Phase::Open);
    world.run(shown);
}

#[test]
fn an_erased_stay_leaves_nothing_and_can_land_again_or_yield_to_a_settlement() {
    let mut world = five();
    world.absorbed(4, 70);
    let pages = world.head.set_owners(4, &owners(3));
    world.pass_window();
    let (before, settle) = (world.on_ledger(), world.transfer(DISPUTE_FEE, world.settle()));
    let first = world.land_stay(&[4]);
    world.run(page_of(&first, &pages[0]));
    let mut settled = world.in_life(&first);

    world.ledger.roll_back(&Rollback::new(2, Erased::Requeue)).unwrap();
    let old = world.in_life(&first);
    assert_eq!((old.on_ledger(), old.view().lives), (before, None));
    assert_eq!(world.all_funds(&first), [0; 5]);
    assert_eq!(world.ledger.heads_served_by(first.members[4].head.public()), [first.id]);
    world.mine(1 + FINALITY_BLOCKS);
    assert_eq!((world.on_ledger().phase, world.all_funds(&first)[4]), (Phase::Open, 564));
    assert_eq!(world.ledger.balance(&stranger(2)), 3);

    let fork = Rollback { depth: 2, erased: Erased::Requeue, fork: vec![vec![settle], vec![]] };
    settled.ledger.roll_back(&fork).unwrap();
    settled.mine(1 + FINALITY_BLOCKS);
    assert_eq!(settled.all_funds(&first), [100, 200, 300, 400, 564]);
    assert_eq!((settled.ledger.head(world.head.id), settled.view().lives), (None, None));
}

#[test]
fn whoever_asks_for_an_ended_life_sees_it_closed_for_ever() {
    let mut world = five();
    world.head.withdraw(4, to_stranger(0, 1));
    world.pass_window();
    world.ledger.advance_time(777);
    let (before, status) = (world.view(), world.ledger.head_status(world.head.id).unwrap());
    let first = world.land_stay(&[4]);
    let height = world.ledger.tip().height;
    world.ledger.advance_time(999);
    world.mine(FINALITY_BLOCKS);
    world.fund(0, 9);
    world.head.withdraw(0, to_stranger(1, 1));
    world.end();
    world.mine(FINALITY_BLOCKS);

    let after = world.in_life(&first).view();
    assert_eq!((after.phase(), after.final_certificate()), (before.phase(), None));
    assert_eq!((&after.events, after.final_number), (&before.events, before.final_number));
    let [old, new] = [&before, &after].map(|it| it.head.as_ref().unwrap());
    assert_eq!((&new.certificate, &new.amended), (&old.certificate, &None));
    let now = world.ledger.head_status(first.id).unwrap();
    assert_eq!(
        headwater_ledger::HeadStatus { lives: None, balance: status.balance, ..now },
        status
    );
    let ended = after.lives.as_ref().unwrap().ending_of(first.id).unwrap();
    assert_eq!((&ended.last, ended.height, ended.time_ms), (&first.header, height, 777));
    assert_eq!(ended.pages, PagesPaid::All { height });
}

#[test]
fn a_full_unpaid_list_drains_in_the_new_life() {
    let mut world = five();
    (0..MAX_UNPAID as u64).for_each(|at| world.head.withdraw(4, to_stranger(at, 1)));
    world.go_on_without(&[4]);
    assert_eq!(world.on_ledger().certificate.unpaid.len(), MAX_UNPAID);
    assert_eq!(world.events(), [EventKind::WithdrawalsPaid { count: MAX_UNPAID as u64 }]);
    world.head.unpaid.clear();
    world.head.withdraw(0, to_stranger(0, 5));
    world.end();
    assert_eq!([0, 1].map(|it| world.ledger.balance(&stranger(it))), [6, 1]);
}

#[test]
fn a_list_of_a_firm_that_was_paid_out_can_be_paid_at_any_time() {
    let mut world = five();
    let list = List(vec![to_stranger(0, 3), to_stranger(1, 4)]);
    world.head.withdraw(4, list.reference(|_| false).entry());
    world.pass_window();
    let first = world.land_stay(&[4]);
    let payout = Operation::Payout { head: first.id, number: 0, list };
    world.clone().run(payout.clone());

    world.mine(FINALITY_BLOCKS);
    let is_final =
        |world: &World| world.ledger.head_status(first.id).unwrap().withdrawal_is_final(0, None);
    assert_eq!((world.in_life(&first).on_ledger().lists.len(), is_final(&world)), (1, None));
    let mut forgetful = world.head.clone();
    forgetful.unpaid.clear();
    world.refuses(show(forgetful.certify()), Violation::WithdrawalMismatch);
    world.run(payout.clone());
    world.refuses(payout, Violation::NoSuchList);
    assert_eq!((world.in_life(&first).on_ledger().lists.len(), is_final(&world)), (0, Some(false)));
    world.mine(FINALITY_BLOCKS);
    assert_eq!(
        (world.events(), is_final(&world)),
        (vec![EventKind::WithdrawalsPaid { count: 1 }], Some(true))
    );
    let paid = world.ledger.paid_withdrawal(&EntryId::of_listed(first.id, 0, 1));
    assert_eq!(paid, Some(to_stranger(1, 4)));
}

#[test]
fn the_largest_stay_fits_and_pays_every_asset() {
    let mut world = World::unopened(Config::default(), MAX_MEMBERS).with_assets(7);
    world.run(world.head.open());
    // The header has never held the last asset, of which a deposit is refunded.
    let held = Vec::from_iter((0..7).map(Asset));
    for &asset in &held {
        world.fund_in(0, (asset, 1000));
        world.head.edit(asset, |it| it.member_totals = [vec![850], vec![10; 15]].concat());
    }
    let owner = |&asset| OwnerTotal { asset, ..OwnerTotal::new(stranger(0).owner, 5) };
    let pages = world.head.set_owners(0, &Vec::from_iter(held.iter().map(owner)));
    let address = headwater_format::Address::new(stranger(1).owner, Some(stranger(2).owner));
    (0..MAX_UNPAID)
        .for_each(|_| world.head.withdraw(0, Entry { amount: 1, address, asset: Asset(1) }));
    let refunded = world.deposit_in(15, (Asset(7), 33));
    let absorb = world.head.absorb(&[refunded]);
    world.run(absorb);
    world.pass_window();
    // A guard may spend all of a view's 64 entries on it.
    assert!(encoded_len(&world.stay_without(&[]).0) + 64 * 32 + 512 < 16_384);
    let first = world.land_stay(&[15]);
    world.run(page_of(&first, &pages[0]));
    world.mine(FINALITY_BLOCKS);
    let (gone, ledger) = (testkit::address(&first.members[15].funds), &world.ledger);
    for &asset in &held {
        assert_eq!([gone, stranger(0)].map(|it| ledger.balance_in(&it, asset)), [10, 5]);
    }
    assert_eq!(ledger.balance_in(&gone, Asset(7)), 33);
    world.fund_in(1, (Asset(7), 2));
    world.end();
    assert!((0..8).all(|it| world.ledger.supply(Asset(it)).in_heads == 0));
}

#[test]
fn numbers_and_editions_do_not_wrap() {
    let mut world = five();
    let mut high = world.clone();
    high.head.header.number = u64::MAX - 66;
    high.pass_window();
    let stayers = Stayers::without(&high.head.manifest, &[]);
    assert_eq!(high.on_ledger().next_life(&high.head.manifest, &stayers), Err(BadStay::Exhausted));
    (1..MAX_EDITIONS).for_each(|_| _ = world.go_on_without(&[]));
    world.pass_window();
    let refused = world.on_ledger().next_life(&world.head.manifest, &stayers);
    assert_eq!(refused, Err(BadStay::Exhausted));
    world.run(world.settle());
    assert_eq!(world.all_funds(&world.head), [100, 200, 300, 400, 500]);
}

fn has_stayed(world: &World) -> bool {
    world.ledger.lives(world.head.id).is_some()
}

#[test]
fn a_stay_goes_before_a_plain_settlement_which_then_pays_nothing() {
    for (settles_first, settle_fee) in [(true, 1), (false, 1), (true, 9), (false, 9)] {
        let mut world = five();
        world.pass_window();
        let settle = world.transfer(settle_fee * DISPUTE_FEE, world.settle());
        let stay = world.transfer(DISPUTE_FEE, op(world.stay_without(&[4]).0));
        let order = if settles_first { [&settle, &stay] } else { [&stay, &settle] };
        order.into_iter().for_each(|it| _ = world.ledger.offer(it.clone()).unwrap());
        world.mine(1);
        assert!(has_stayed(&world) && !world.is_included(&settle));
        assert_eq!(world.ledger.queued(), 0);
    }
}

#[test]
fn in_a_full_block_a_stay_takes_the_turn_of_a_settlement_with_its_fee() {
    let mut world = five();
    world.pass_window();
    world.ledger.configure(Config { tx_per_block: 1, ..Config::default() }).unwrap();
    world.bid(DISPUTE_FEE, world.settle()).unwrap();
    let other = world.payment(DISPUTE_FEE);
    world.ledger.offer(other).unwrap();
    world.run(op(world.stay_without(&[4]).0));
}

#[test]
fn a_stay_leaves_no_room_unsold() {
    let mut world = five();
    world.pass_window();
    world.ledger.configure(Config { tx_per_block: 2, ..Config::default() }).unwrap();
    world.bid(2 * DISPUTE_FEE, world.settle()).unwrap();
    let other = world.payment(1);
    world.ledger.offer(other.clone()).unwrap();
    world.run(op(world.stay_without(&[4]).0));
    assert!(world.is_included(&other));
}

#[test]
fn a_stay_that_buys_no_room_keeps_no_settlement_out() {
    let mut world = five();
    world.pass_window();
    world.ledger.set_flood(Flood { fee: DISPUTE_FEE, blocks: 99 });
    world.bid(DISPUTE_FEE, op(world.stay_without(&[4]).0)).unwrap();
    world.bid(DISPUTE_FEE + 1, world.settle()).unwrap();
    world.mine(1);
    assert_eq!(world.all_funds(&world.head), [100, 200, 300, 400, 500]);
}

#[test]
fn a_hidden_last_header_goes_before_a_stay() {
    let mut world = five();
    world.pass_window();
    world.bid(9 * DISPUTE_FEE, op(world.stay_without(&[4]).0)).unwrap();
    world.head.pay(0, 4, 100);
    world.end();
    assert_eq!(world.all_funds(&world.head), [0, 200, 300, 400, 600]);
}

#[test]
fn a_stay_takes_a_settlements_inputs_at_no_lower_fee_and_never_gives_them_back() {
    let mut world = five();
    world.pass_window();
    let (coin, stay) = (world.coin(9 * DISPUTE_FEE), op(world.stay_without(&[4]).0));
    let mut offer = |fee, operation: Option<&Operation>| {
        let transfer =
            world.spend(&[coin], fee, Some(operation.cloned().unwrap_or(world.settle())));
        world.ledger.offer(transfer).is_ok()
    };
    assert!(offer(DISPUTE_FEE + 1, None));
    assert!(!offer(DISPUTE_FEE, Some(&stay)));
    assert!(offer(DISPUTE_FEE + 1, Some(&stay)));
    assert!(!offer(5 * DISPUTE_FEE, None));
    assert!(offer(DISPUTE_FEE + 2, Some(&stay)));
    assert_eq!(world.ledger.queued(), 1);
}

#[test]
fn a_later_lifes_closes_and_contests_share_one_place() {
    let mut world = five();
    let first = world.go_on_without(&[4]);
    world.run(world.head.close(0, None));
    let [low, high] = [(); 2].map(|()| world.head.certify());
    let close = world.bid(9 * DISPUTE_FEE, world.head.close(0, Some(low))).unwrap();
    world.run(contest(high));
    assert!(!world.is_included(&close));
    let query = ViewQuery { head: first.id, ..world.query() };
    assert_eq!(world.ledger.view(&query).head.unwrap().certificate.header, first.header);
}

#[test]
fn each_rule_is_missed_without_it() {
    let tests: [(_, fn()); 23] = [
        ("stay-within-the-window", a_stay_waits_for_the_window_like_any_settlement),
        ("stay-after-last", a_head_that_all_have_agreed_to_end_cannot_stay),
        ("stay-by-funds-keys", every_stayer_signs_the_first_header_with_its_head_key),
        ("any-first-header", the_first_header_is_the_one_that_the_ledger_derives),
        ("stay-by-head-keys", a_stolen_head_key_keeps_no_firms_money_in_the_head),
        ("consent-to-any-list", consent_is_for_one_list),
        ("consent-outlives-its-manifest", consent_is_for_one_life),
        ("a-minority-stays", over_half_must_stay_and_each_counts_once),
        ("stay-on-any-header", a_waiting_stay_is_dropped_if_a_fork_has_another_header),
        ("manifest-names-no-header", a_stay_for_an_erased_header_begins_another_life),
        ("stay-while-announced", no_stay_comes_between_an_announcement_and_its_turn),
        ("paid-out-keys-rejoin", a_firm_that_was_paid_out_rejoins_only_with_new_keys),
        ("pages-not-set-aside", lying_stayers_cannot_reach_what_the_pages_pay),
        ("refunds-not-counted", a_refunded_deposit_is_never_credited_and_its_number_is_passed),
        ("deposit-names-no-life", no_later_life_absorbs_a_deposit_and_it_is_recovered_at_once),
        ("close-names-no-life", a_close_of_one_life_does_not_close_the_next),
        ("payouts-name-no-life", each_life_pays_its_own_entries_while_earlier_pages_are_unpaid),
        ("new-life-opens-at-once", the_new_life_opens_once_its_stay_is_final),
        ("paid-not-told-again", a_full_unpaid_list_drains_in_the_new_life),
        ("lists-wait-for-the-new-life", a_list_of_a_firm_that_was_paid_out_can_be_paid_at_any_time),
        ("settle-outranks-a-stay", a_stay_goes_before_a_plain_settlement_which_then_pays_nothing),
        ("stay-keeps-a-settle-out", a_stay_that_buys_no_room_keeps_no_settlement_out),
        ("stay-outranks-a-later-header", a_hidden_last_header_goes_before_a_stay),
    ];
    tests.into_iter().for_each(|(rule, test)| assert!(with_mutant(rule, test).is_none(), "{rule}"));
}
