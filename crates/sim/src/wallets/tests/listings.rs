//! Listings of entries that are false, or very long.

use headwater_format::{Asset, EntryId, Offer, Offered};
use headwater_inquiry::listings::{self, Begun, Budget, Group};

use super::*;
use crate::wallets::scene::{Known, Scene, View, at_once};

/// The member lists a customer's 5,000 as the account's, which has 1,000.
fn pay_on_a_padded_listing(seed: u64, amount: u64) -> Verdict<Reply> {
    let mut world = World::scripted(seed, true)?;
    let customer = world.address(MAIN).sub_account(8);
    world.fund_now(customer, 5000)?;
    world.serve(0)?;
    world.wallets[0].padding = world.head.coins(customer);
    world.invoice("rent", amount);
    world.await_final(0..1, vec!["rent".into()])?;
    assert_eq!(world.head.balance(customer), 5000);
    world.send(0, "rent", MAIN)
}

#[test]
fn an_order_takes_no_money_that_a_liar_lists_from_another_address() {
    let story = |seed| pay_on_a_padded_listing(seed, 4000);
    assert_needs("wallet-splits-with-no-link", Promise::W1, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn a_member_that_invents_money_keeps_no_order_waiting() {
    let story = |seed| pay_on_a_padded_listing(seed, 5);
    assert_needs("wallet-asks-a-liar-again", Promise::W3, story, is_saved);
}

#[test]
fn a_link_with_no_note_that_takes_money_raises_the_alarm() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(0)?;
    let book = world.address(MAIN);
    for (to, conflicts) in [(book, 0), (outsider("thief"), 1)] {
        let (coin, last) = (world.head.coins(book)[0], world.head.record(book).last);
        let outputs = vec![Output::new(coin.amount, to)];
        let body = Link::new(book, book, Vec::new()).into_body(
            world.head.id,
            last,
            vec![coin.id],
            outputs,
        );
        assert!(world.run_now(&witnessed(body, [owner()]))?);
        world.wait(2)?;
        assert_eq!(world.engine(0).summary().counts.conflicts, conflicts);
    }
    Ok(())
}

#[test]
fn very_many_entries_are_merged_a_part_at_a_time() {
    let signed_at_once = || {
        let mut world = World::scripted(0, true).unwrap();
        (0..130_000).for_each(|_| world.deposit(world.address(MAIN), 1));
        world.serve(0).unwrap();
        world.invoice("rent", 130_000);
        world.invoices.all.get_mut("rent").unwrap().created_at_ms = None;
        world.stalled_until_us = world.agenda.now_us() + 6 * SECOND_US;
        assert!(is_pending(&world.pay(0, "rent", MAIN).unwrap()));
        let merges = world.engine(0).summary().counts.merges;
        assert!(is_saved(&world.pay(0, "rent", MAIN).unwrap()));
        merges
    };
    assert!(signed_at_once() <= 512);
    assert!(with_mutant("wallet-merges-all-at-once", signed_at_once) > Some(1000));
}

#[test]
fn a_liar_fails_no_order_while_the_honest_member_is_briefly_out_of_reach() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        (world.wallets[0].is_denied_money, world.wallets[0].is_second_deaf) = (true, true);
        world.invoice("rent", 5);
        assert!(is_pending(&world.pay(0, "rent", MAIN)?));
        world.wallets[0].is_second_deaf = false;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-gives-a-teller-no-turn", Promise::W2, story, is_saved);
}

#[test]
fn nor_while_the_head_has_no_room_for_it() {
    let story = |seed| {
        let (mut world, crowd) = (World::scripted(seed, true)?, Address::owner_only(owner()));
        world.pays_out = false;
        for _ in 0..headwater_format::limits::MAX_UNPAID {
            world.fund_now(crowd, 1)?;
            let output = Output { to_main_ledger: true, ..Output::new(1, crowd) };
            world.run_now(&witnessed(
                Body::new(vec![world.head.coins(crowd)[0].id], vec![output]),
                [owner()],
            ))?;
        }
        world.serve(0)?;
        world.wallets[0].is_denied_money = true;
        world.invoice("out", 5);
        world.invoices.all.get_mut("out").unwrap().orders[MAIN].output.to_main_ledger = true;
        assert!(is_pending(&world.pay(0, "out", MAIN)?));
        world.wait(100)?;
        world.head.pay_out();
        world.wait(15)?;
        world.pay(0, "out", MAIN)
    };
    assert_needs("wallet-tries-no-listing", Promise::W2, story, is_saved);
}

#[test]
fn an_unaffordable_order_fails_although_a_member_that_is_never_in_use_invents_money() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        let (invented, wallet) =
            (Coin { id: EntryId([7; 32]), amount: 5000 }, &mut world.wallets[0]);
        (wallet.padding, wallet.padder, wallet.is_second_deaf) = (vec![invented], 1, true);
        world.invoice("rent", 4000);
        world.await_final(0..1, vec!["rent".into()])?;
        world.look(0, "rent")
    };
    assert_needs("wallet-waits-for-any-teller", Promise::W3, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn an_order_fails_although_a_member_shows_its_gone_offer() {
    let liars = [(0, "wallet-asks-a-liar-again"), (1, "wallet-waits-for-any-teller")];
    for (liar, rule) in liars {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            let offer = Offer { taker: world.address(MAIN), price: None, until: None };
            let (entry, maker) = (EntryId([7; 32]), outsider("payee"));
            let gone = Offered { entry, maker, asset: Asset::COIN, amount: 5, offer };
            let wallet = &mut world.wallets[0];
            (wallet.false_offers, wallet.padder, wallet.is_second_deaf) = (vec![gone], liar, true);
            world.invoice("capture", 5);
            let order = Order::ending(gone, Kind::Capture, None, "capture".into()).unwrap();
            world.invoices.all.get_mut("capture").unwrap().orders = vec![order];
            world.await_final(0..1, vec!["capture".into()])?;
            world.look(0, "capture")
        };
        assert_needs(rule, Promise::W3, story, has_ended(Unpaid::OfferGone));
    }
}

#[test]
fn a_listing_with_no_barrier_fails_no_order_and_shows_all_that_was_seen_saved() -> Verdict {
    let mut world = World::scripted(0, true)?;
    let customer = world.address(MAIN).sub_account(8);
    // The member lists the last snapshot whose number is a multiple of four.
    while world.head.saved() % 4 != 0 {
        world.run_round(&[])?;
    }
    let old = world.head.saved();
    let inputs = vec![world.head.coins(world.address(MAIN))[0].id];
    let payment = witnessed(Body::new(inputs, vec![Output::new(1000, customer)]), [owner()]);
    world.head.run(0, &[(0, &payment)]);
    let mut listed = |is_decisive, seen: u64| {
        let known = Known { saved: seen.into(), ..Known::default() };
        let views = [(); 2].map(|()| View::honest(&world.head, true));
        let scene = &Scene::new(&world.head, &mut world.dice, &known, views);
        let pocket = Pocket::of_coin(customer.account());
        let group = Group { pocket, is_decisive, subs: vec![(customer.number, 5)] };
        let Some(Event::Entries(_, said)) = at_once(group.ask(&scene)).unwrap().0.pop() else {
            panic!("it has few entries")
        };
        said.for_the_head_to_check().coins.worth()
    };
    assert_eq!([listed(false, old), listed(true, old), listed(false, old + 1)], [0, 1000, 1000]);
    assert_eq!(with_mutant("wallet-decides-with-no-barrier", || listed(true, old)), Some(0));
    assert_eq!(
        with_mutant("wallet-spends-from-an-old-listing", || listed(false, old + 1)),
        Some(0)
    );
    Ok(())
}

/// What a wallet finds of 5,000 in 4,001 entries, at members whose connections break after every 30 pages.
fn list_at_members_that_are_cut(is_first_a_liar: bool, are_listed_together: bool) -> Option<u128> {
    let mut world = World::scripted(0, true).unwrap();
    (0..4000).for_each(|_| world.deposit(world.address(MAIN), 1));
    world.wait(1).unwrap();
    let (pocket, known) = (Pocket::of_coin(world.address(MAIN)), Known::default());
    let mut views = [(); 2].map(|()| View::honest(&world.head, false));
    views.iter_mut().for_each(|it| it.pages_in_a_row = Some(30));
    views[0].lists_nothing = is_first_a_liar;
    views[1].is_listed_with_first = are_listed_together;
    let scene = &Scene::new(&world.head, &mut world.dice, &known, views);
    let wanted = Wanted { enough: 5000, is_decisive: true, passed_over: Vec::new() };
    let begun = Begun::within(Default::default());
    let said =
        (0..10).find_map(|_| at_once(listings::one(&scene, pocket, &wanted, &begun)).ok())?;
    let Event::Entries(_, listing) = said.event(pocket) else { panic!("it is a listing") };
    Some(listing.for_the_head_to_check().coins.worth())
}

#[test]
fn a_long_listing_goes_on_where_it_was_cut_and_outweighs_a_liars_short_one() {
    let list = || [false, true].map(|lies| list_at_members_that_are_cut(lies, false));
    assert_eq!(list(), [Some(5000); 2]);
    assert_eq!(with_mutant("wallet-lists-from-the-start-again", list), Some([None, Some(0)]));
}

#[test]
fn a_liars_list_is_not_taken_for_that_of_a_node_that_is_listed_with_it() {
    let list = || list_at_members_that_are_cut(true, true);
    assert_eq!(list(), Some(5000));
    assert_eq!(with_mutant("wallet-shares-pages-among-nodes", list), Some(Some(0)));
}

/// An account has 1,000, and the members in `padders` add entries of 1 with these ids. Returns whose
/// list counts, for each of three questions. The first is still open when the second is asked.
fn tellers_of_padded_lists(padders: &[usize], ids: &[u8]) -> [Option<usize>; 3] {
    let mut world = World::scripted(0, true).unwrap();
    let (pocket, known) = (Pocket::of_coin(world.address(MAIN)), Known::default());
    let mut views = [(); 2].map(|()| View::honest(&world.head, false));
    for &padder in padders {
        views[padder].padding =
            ids.iter().map(|it| Coin { id: EntryId([*it; 32]), amount: 1 }).collect();
    }
    let scene = &Scene::new(&world.head, &mut world.dice, &known, views);
    let wanted = Wanted { enough: 5000, is_decisive: true, passed_over: Vec::new() };
    let budget = std::sync::Arc::new(Budget::of(50));
    let [first, second, third] = [(); 3].map(|()| Begun::within(budget.clone()));
    let teller = |begun: &Begun<usize>| {
        let said = at_once(listings::one(&scene, pocket, &wanted, begun)).ok()?;
        let Event::Entries(_, listing) = said.event(pocket) else { panic!("it is a listing") };
        Some(listing.for_the_head_to_check().teller.member)
    };
    let tellers = [teller(&first), teller(&second)];
    drop(first);
    [tellers[0], tellers[1], teller(&third)]
}

#[test]
fn a_nodes_lists_share_a_budget_that_no_other_node_can_use_up() {
    let ids = Vec::from_iter(0..30);
    assert_eq!(tellers_of_padded_lists(&[1], &ids), [Some(1), Some(0), Some(1)]);
    assert_eq!(tellers_of_padded_lists(&[0, 1], &ids), [Some(0), None, Some(0)]);
    let unshared = || tellers_of_padded_lists(&[0, 1], &ids);
    assert_eq!(with_mutant("wallet-has-a-budget-for-each-listing", unshared), Some([Some(0); 3]));
}

#[test]
fn a_list_that_repeats_an_entry_counts_for_nothing() {
    let tellers = || tellers_of_padded_lists(&[1], &[1, 2, 1]);
    assert_eq!(tellers(), [Some(0); 3]);
    assert_eq!(with_mutant("wallet-counts-an-entry-twice", tellers), Some([Some(1); 3]));
}
