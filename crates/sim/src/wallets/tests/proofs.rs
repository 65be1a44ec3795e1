//! What an archive or a member leaves out must not pass for all there is.

use headwater_format::{Entry, Offer};
use headwater_inquiry::{Depth, Members, Shown, feed};
use headwater_store::{Cursor, Lens, Party};

use super::super::scene::{Known, Scene, View, at_once};
use super::*;

#[test]
fn an_archive_that_begins_after_a_books_last_link_does_not_show_that_book_empty() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.lose_history();
        world.settle();
        world.wait(2)?;
        world.wallets[1].disk.0.borrow_mut().is_narrow = true;
        world.go_to_next_head()?;
        world.serve(0)?;
        world.wallets[1].disk = Default::default();
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-takes-an-archive-for-whole", Promise::W2, story, is_too_old);
}

#[test]
fn a_stopped_id_stays_so_when_a_thief_pays_it_in_a_new_book_that_has_adopted_nothing_yet() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.end_and_pay_in_a_new_book("rent", Unpaid::Stopped)?;
        world.serve(0)?;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_always(story, has_ended(Unpaid::Stopped));
}

#[test]
fn a_liar_has_no_id_paid_again_by_leaving_out_links() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        let ids = ["water", "rent", "power", "wages"];
        for id in ids {
            world.invoice(id, 5);
            assert!(is_saved(&world.pay(0, id, MAIN)?));
            if id == ids[0] {
                world.lose_history();
                world.wait(1)?;
            }
        }
        world.wallets[0].engine = None;
        for _ in 0..10 {
            (world.wallets[1].disk, world.wallets[1].is_lied_to) = (Default::default(), true);
            world.serve(1)?;
            ids.into_iter().try_for_each(|id| world.send(1, id, MAIN).map(drop))?;
            world.wait(2)?;
        }
        world.send(1, ids[0], MAIN)
    };
    for rule in ["wallet-takes-any-links", "wallet-believes-where-a-gap-ends"] {
        assert_needs(rule, Promise::W1, story, is_too_old);
    }
}

#[test]
fn nor_by_dating_memos_that_are_gone_too_early() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        (0..8).try_for_each(|_| world.run_round(&[]).map(drop))?;
        world.wait(1)?;
        world.pay_as_before("rent", MAIN)?;
        world.lose_history();
        world.upgrade()?;
        world.wallets[0].is_lied_to = true;
        world.start(0, Role::Service, vec![account(MAIN)]);
        world.wait(5)?;
        world.wallets[0].is_lied_to = false;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-dates-a-gap-by-any-header", Promise::W1, story, is_too_old);
}

#[test]
fn a_liar_cannot_call_an_open_offer_gone() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        let (maker, taker) = (world.address(SIDE), world.address(MAIN));
        world.wallets[0].is_lied_to = true;
        world.serve(0)?;
        for number in 0..8 {
            let [reserve, capture] = ["reserve", "capture"].map(|it| format!("{it}-{number}"));
            let offer = Offer { taker, price: None, until: Some(1 << 20) };
            let order = Order::offering(Entry::new(5, maker), offer, reserve.clone().into());
            world.insist(reserve, order.unwrap())?;
            let offered = *world.invoices.offers.last().unwrap();
            let order = Order::ending(offered, Kind::Capture, None, capture.clone().into());
            world.insist(capture, order.unwrap())?;
        }
        world.look(0, "capture-7")
    };
    assert_needs("wallet-asks-one-member-for-offers", Promise::W2, story, is_saved);
}

#[test]
fn an_honest_members_proof_shows_each_transfer_in_its_own_snapshot_and_head() -> Verdict {
    let head = World::with_payments(5)?.head;
    let proof = head.held_rounds(1);
    let (shown, other) = (Shown::by(&proof, &head.manifest), Head::new(1, 1000, true));
    assert_eq!((shown.saved, Shown::by(&proof, &other.manifest).saved), (head.saved(), 0));
    assert!(head.saved_in.len() > 5);
    assert!(head.saved_in.iter().all(|(id, at)| shown.has(*at, *id) && !shown.has(at + 1, *id)));
    Ok(())
}

#[test]
fn no_forged_proof_makes_a_payment_saved() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.wallets[0].is_lied_to = true;
        world.serve(0)?;
        world.invoice("rent", 5);
        world.await_final(0..1, vec!["rent".into()])?;
        world.look(0, "rent")
    };
    for rule in [
        "held-rounds-are-unsigned",
        "held-rounds-have-any-ids",
        "held-rounds-need-no-chain",
        "held-rounds-take-any-holds",
    ] {
        assert_needs(rule, Promise::W2, story, is_saved);
    }
}

#[test]
fn a_busy_feed_waits_for_the_barrier_only_near_the_heads_end() -> Verdict {
    // With so many, the wallet has the rounds just before the last at hand.
    let mut world = World::with_payments(103)?;
    let (of, saved) = ((Party::Address(world.address(MAIN)), Lens::ALL), world.head.saved());
    let mut page_from = |snapshot| {
        let known = Known { saved: saved.into(), ..Known::default() };
        let views = [(); 2].map(|()| View::honest(&world.head, true));
        let scene = &Scene::new(&world.head, &mut world.dice, &known, views);
        let depth = Depth { since: 0, can_check: false, follows: true, limit: None };
        let page = at_once(feed(&scene.member(0), of, Cursor::start_of(snapshot), depth)).unwrap();
        assert!(!page.movements.is_empty());
        (known.ends_asked.get(), page.end)
    };
    assert_eq!([page_from(15), page_from(saved - 3)], [(0, None), (1, Some(saved))]);
    let asked = with_mutant("wallet-asks-for-the-end-on-each-page", || page_from(15).0);
    assert_eq!(asked, Some(1));
    Ok(())
}

#[test]
fn a_reader_that_keeps_up_with_a_busy_feed_passes_the_barrier_only_now_and_then() -> Verdict {
    let mut world = World::with_payments(1)?;
    for step in 0..100 {
        for id in (0..3).map(|it| format!("more-{step}-{it}")) {
            world.invoice(&id, 1);
            assert!(is_pending(&world.send(0, &id, MAIN)?));
        }
        world.run_us(500_000)?;
    }
    let (of, last) = ((Party::Address(world.address(MAIN)), Lens::ALL), world.head.saved());
    let mut has_end = |saved: u64| {
        let (known, mut view) = (Known::default(), View::honest(&world.head, true));
        known.saved.set(saved - 1);
        view.newest = saved;
        let scene = &Scene::new(&world.head, &mut world.dice, &known, [view.clone(), view]);
        let depth = Depth { since: 0, can_check: false, follows: true, limit: None };
        let page = at_once(feed(&scene.member(0), of, Cursor::start_of(saved), depth)).unwrap();
        let all = world.head.rounds[saved as usize].movements(of.1, of.0).count();
        assert_eq!((page.through, page.movements.len()), (saved, all));
        page.end.is_some()
    };
    // The wallet has the round before each of these at hand.
    let pages = Vec::from_iter((70..=last).filter(|it| (it - 1) % 16 >= 10));
    let mut ends = || pages.iter().filter(|it| has_end(**it)).count();
    assert!((1..pages.len() / 2).contains(&ends()), "{} of {}", ends(), pages.len());
    assert_eq!(with_mutant("wallet-follows-behind-the-barrier", &mut ends), Some(pages.len()));
    assert_eq!(with_mutant("wallet-gives-only-news", &mut ends), Some(0));
    Ok(())
}

#[test]
fn a_feed_that_fills_a_page_during_the_barrier_still_gets_to_its_end() -> Verdict {
    let mut world = World::with_payments(6)?;
    let proven = world.head.saved();
    for id in (0..300).map(|it| format!("more-{it}")) {
        world.invoice(&id, 1);
        assert!(is_pending(&world.send(0, &id, MAIN)?));
        world.run_us(2500)?;
    }
    world.wait(1)?;
    assert!(world.head.saved() > proven + 64, "they should take more rounds than one fetch has");
    let (of, saved) = ((Party::Address(world.address(MAIN)), Lens::ALL), world.head.saved());
    let mut end = || {
        let known = Known { saved: proven.into(), ..Known::default() };
        let views = [(); 2].map(|()| View::honest(&world.head, true));
        let scene = &Scene::new(&world.head, &mut world.dice, &known, views);
        let depth = Depth { since: 0, can_check: false, follows: false, limit: Some(10) };
        at_once(feed(&scene.member(0), of, Cursor::start_of(proven + 1), depth)).unwrap().end
    };
    assert_eq!(end(), Some(saved));
    assert_eq!(with_mutant("wallet-cuts-its-last-page", end), Some(None));
    Ok(())
}

impl World {
    /// Each has a round of its own.
    fn with_payments(count: u32) -> Verdict<Self> {
        let mut world = World::scripted(0, true)?;
        world.serve(0)?;
        for id in (0..count).map(|it| format!("bill-{it}")) {
            world.invoice(&id, 1);
            assert!(is_saved(&world.pay(0, &id, MAIN)?));
        }
        Ok(world)
    }

    fn insist(&mut self, id: String, order: Order) -> Verdict {
        self.invoice(&id, 5);
        self.invoices.all.get_mut(&id).unwrap().orders = vec![order];
        self.await_final(0..1, vec![id])
    }
}
