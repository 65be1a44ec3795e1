//! `Amend`, and which manifest's certificates the ledger takes when.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Asset, BadAmendment, BadManifest, Changing, EventKind, HeadAsset, HeadView, Manifest,
    Operation, Unit, decode, encode,
};
use headwater_ledger::testkit::{self, TestMember};
use headwater_ledger::{Erased, Rollback, Violation};
use headwater_mutants::with_mutant;

use crate::world::{DISPUTE_FEE, WINDOW, World, contest, show};

/// Member 1 leaves, another joins, and the window and the fee double.
fn next(world: &World) -> (Manifest, Vec<TestMember>) {
    let mut members = world.head.members.clone();
    members.remove(1);
    members.push(TestMember::new(9, 9));
    let mut manifest = world.head.manifest_with(&members);
    (manifest.terms.window_blocks, manifest.terms.dispute_fee) = (2 * WINDOW, 2 * DISPUTE_FEE);
    (manifest, members)
}

fn name(world: &mut World, manifest: &Manifest) {
    let naming = world.head.certify_at(Some(Changing::Announcing { next: manifest.hash() }));
    world.run(show(naming));
}

fn amend(manifest: &Manifest) -> Operation {
    Operation::Amend { manifest: manifest.alone() }
}

fn announced() -> (World, Manifest, Vec<TestMember>) {
    let mut world = World::funded();
    let (manifest, members) = next(&world);
    name(&mut world, &manifest);
    world.run(amend(&manifest));
    (world, manifest, members)
}

#[test]
fn only_the_next_manifest_of_an_open_head_is_announced() {
    let mut world = World::funded();
    let (manifest, _) = next(&world);
    world.refuses(amend(&manifest), Violation::NotNext);
    let agreed = Changing::Agreed { manifest: manifest.hash(), round: 99 };
    let agreed = world.head.certify_at(Some(agreed));
    world.run(show(agreed));
    world.refuses(amend(&manifest), Violation::NotNext);
    name(&mut world, &manifest);
    let mut closed = world.clone();
    closed.run(closed.head.close(0, None));
    closed.refuses(amend(&manifest), Violation::NotOpen);
    world.run(amend(&manifest));
    world.refuses(amend(&manifest), Violation::AlreadyAnnounced);
    let view: HeadView = decode(&encode(&world.view())).unwrap();
    assert_eq!(view.manifest_after(&world.head.manifest), Some(&manifest));
}

#[test]
fn a_manifest_that_all_have_named_must_still_keep_the_rules() {
    let refuses = |change: fn(&mut Manifest), why: Violation| {
        let mut world = World::new();
        let mut manifest = world.head.manifest.amended();
        change(&mut manifest);
        name(&mut world, &manifest);
        world.refuses(amend(&manifest), why);
    };
    let bad = |why: BadAmendment| Violation::Manifest(why.to_string());
    refuses(|_| {}, bad(BadAmendment::Same));
    refuses(|it| it.amends.as_mut().unwrap().edition = 2, bad(BadAmendment::OtherPrevious));
    let strangers =
        |it: &mut Manifest| it.members = [7, 8].map(|at| TestMember::new(at, 1).card()).into();
    refuses(strangers, bad(BadAmendment::NobodyStays));
    let other_owner = |it: &mut Manifest| {
        it.members[1] =
            TestMember { funds: testkit::key("thief", 0), ..TestMember::new(1, 0) }.card();
    };
    refuses(other_owner, bad(BadAmendment::UsedKey(1)));
    let unproven = Violation::Manifest(BadManifest::Proof(2).to_string());
    refuses(|it| it.members[2].keys.head = testkit::key("thief", 0).public(), unproven);
    let unissued = |it: &mut Manifest| {
        let unit = Unit { asset: Asset(1), code: "EUR".into(), decimals: 2 };
        it.assets.push(HeadAsset { unit, min_deposit: 1 });
    };
    refuses(unissued, Violation::UnknownAsset("EUR".into()));
}

#[test]
fn a_new_certificate_in_the_queue_does_not_outlive_an_erased_announcement() {
    let (mut world, manifest, members) = announced();
    let first = world.head.turn(manifest, members);
    assert!(world.on_ledger().accepts(&first));
    let queued = world.bid(1, show(first.clone())).unwrap();
    world.ledger.roll_back(&Rollback::new(1, Erased::Drop)).unwrap();
    world.mine(2);
    assert!(!world.is_included(&queued) && !world.on_ledger().accepts(&first));
    world.refuses(show(first), Violation::OtherManifest);
}

#[test]
fn an_announcement_counts_only_while_the_header_names_it() {
    let (mut world, manifest, members) = announced();
    let rival = world.head.certify_at(None);
    world.run(show(rival));
    let first = world.head.turn(manifest, members);
    world.refuses(show(first), Violation::OtherManifest);
}

#[test]
fn after_the_turn_the_old_keys_can_do_nothing() {
    let (mut world, manifest, members) = announced();
    let (mut old, deposit) = (world.head.clone(), world.deposit(0, 5));
    // No number that the old keys sign keeps the new ones out.
    old.header.number += 1000;
    world.run(show(old.certify()));
    let first = world.head.turn(manifest.clone(), members);
    world.run(show(first));
    world.refuses(old.absorb(&[deposit]), Violation::OtherManifest);
    world.refuses(world.head.close(0, None), Violation::BelowDisputeFee { least: 2 * DISPUTE_FEE });
    world.payer = old.members[1].head.clone();
    let by_leaver = world.bid(2 * DISPUTE_FEE, old.close(1, None));
    assert_eq!(by_leaver.err(), Some(Violation::NotMember.into()));

    world.mine(FINALITY_BLOCKS);
    let (events, manifest) = (world.view().events, manifest.hash());
    let kinds: Vec<_> = events.into_iter().map(|event| event.kind).collect();
    assert!(kinds.ends_with(&[EventKind::Announced { manifest }, EventKind::Turned { manifest }]));
}

#[test]
fn a_turn_does_not_void_a_close_with_an_old_certificate() {
    let (mut world, manifest, members) = announced();
    let old = world.head.certify();
    let close = world.bid(2 * DISPUTE_FEE, world.head.close(0, Some(old))).unwrap();
    let first = world.head.turn(manifest, members);
    world.run(show(first.clone()));
    assert!(world.is_included(&close));
    assert_eq!(world.on_ledger().certificate, first);
}

#[test]
fn a_joiner_closes_with_its_first_certificate_under_the_new_terms() {
    let (mut world, manifest, members) = announced();
    world.payer = members[2].head.clone();
    let first = world.head.turn(manifest, members);
    world.refuses(world.head.close(2, None), Violation::NotMember);
    world.run(world.head.close(2, Some(first)));
    assert_eq!(world.blocks_left(), 2 * WINDOW);
}

#[test]
fn a_contest_under_the_new_manifest_keeps_the_terms_and_pays_its_members() {
    let (mut world, manifest, members) = announced();
    world.run(world.head.close(0, None));
    world.head.turn(manifest, members);
    world.head.pay(0, 2, 700);
    let newest = world.head.certify();
    world.run(contest(newest));
    world.mine(WINDOW - 1);
    world.run(world.settle());
    assert_eq!([0, 1, 2].map(|member| world.funds_of(member)), [999_300, 0, 700]);
}

#[test]
fn each_rule_is_missed_without_it() {
    let tests: [(_, fn()); 4] = [
        ("announce-any-manifest", only_the_next_manifest_of_an_open_head_is_announced),
        ("announced-for-good", an_announcement_counts_only_while_the_header_names_it),
        ("old-keys-stay-good", after_the_turn_the_old_keys_can_do_nothing),
        (
            "new-terms-in-a-close",
            a_contest_under_the_new_manifest_keeps_the_terms_and_pays_its_members,
        ),
    ];
    tests.into_iter().for_each(|(rule, test)| assert!(with_mutant(rule, test).is_none(), "{rule}"));
}

#[test]
fn waiting_copies_of_an_announcement_are_compared_with_earlier_manifests_once() {
    let mut world = World::funded();
    let (manifest, _) = next(&world);
    name(&mut world, &manifest);
    let before = headwater_ledger::manifest_comparisons_of_this_thread();
    world.ledger.set_flood(headwater_ledger::Flood { blocks: 5, fee: 2 });
    (0..20).for_each(|_| _ = world.bid(1, amend(&manifest)).unwrap());
    world.mine(5);
    assert_eq!(world.ledger.queued(), 20);
    world.mine(1);
    assert_eq!(world.view().manifest_after(&world.head.manifest), Some(&manifest));
    assert_eq!(headwater_ledger::manifest_comparisons_of_this_thread() - before, 1);
}
