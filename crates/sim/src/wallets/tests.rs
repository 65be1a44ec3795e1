//! Stories that need an order of events which seeds seldom reach.

mod adopters;
mod backlogs;
mod crowds;
mod early_links;
mod endings;
mod firsts;
mod funds;
mod gaps;
mod joins;
mod listings;
mod market;
mod notes;
mod payouts;
mod proofs;
mod reuses;
mod senders;
mod settlements;
mod stops;
mod thieves;
mod tokens;
mod turns;
mod wholes;

use headwater_book::old::{Import, Memo};
use headwater_book::*;
use headwater_format::{Address, Body, Link, Output, TransferId};
use headwater_mutants::with_mutant;

use super::head::{Head, witnessed};
use super::invoices::Invoice;
use super::past::{Past, with_sum};
use super::world::{SECOND_US, World, account, outsider, owner};
use crate::{Promise, Verdict};

const MAIN: usize = 0;
const SIDE: usize = 1;
/// They vary the delays, and a liar's choices.
const SEEDS: u64 = 60;

impl World {
    fn scripted(seed: u64, is_upgraded: bool) -> Verdict<Self> {
        let mut world = World::new(seed);
        world.head = Head::new(0, 1_000_000, is_upgraded);
        (world.is_calm, world.skew_ms, world.longest_delay_us) = (true, 0, 2000);
        (world.signers, world.has_own_member) = (vec![account(MAIN), account(SIDE)], true);
        world.wallets.resize_with(2, Default::default);
        [MAIN, SIDE].into_iter().for_each(|at| world.deposit(world.address(at), 1000));
        world.wait(1).map(|()| world)
    }

    fn address(&self, account: usize) -> Address {
        self.signers[account].address
    }

    fn wait(&mut self, seconds: u64) -> Verdict {
        self.run_us(seconds * SECOND_US)
    }

    fn serve(&mut self, wallet: usize) -> Verdict {
        self.start(wallet, Role::Service, self.signers.clone());
        self.wait(2)
    }

    fn upgrade(&mut self) -> Verdict {
        self.head.is_upgraded = true;
        self.wait(2)
    }

    fn lose_history(&mut self) {
        self.head.gone_through = self.head.saved();
        // The first header that is kept dates the gap.
        self.run_round(&[]).unwrap();
    }

    /// It is created now, and may be sent for either account. Returns its output.
    fn invoice(&mut self, id: &str, amount: u64) -> Output {
        let output = Output { reference: id.into(), ..Output::new(amount, outsider("payee")) };
        let mut invoice = Invoice::default();
        let order = |at| Order::new(self.invoices.origin(self.address(at)), output.clone());
        (invoice.orders, invoice.created_at_ms) =
            (vec![order(MAIN), order(SIDE)], Some(self.wall_ms()));
        self.invoices.open(id.into(), invoice);
        output
    }

    /// Returns the reply to a resend, a while later.
    fn pay(&mut self, wallet: usize, id: &str, account: usize) -> Verdict<Reply> {
        self.send_twice(wallet, self.order_for(wallet, id, account))
    }

    fn cancel(&mut self, wallet: usize, id: &str) -> Verdict<Reply> {
        self.send_twice(
            wallet,
            Request { action: Action::Cancel, ..self.order_for(wallet, id, MAIN) },
        )
    }

    fn send(&mut self, wallet: usize, id: &str, account: usize) -> Verdict<Reply> {
        Ok(self.request(wallet, self.order_for(wallet, id, account))?.expect("it runs"))
    }

    fn send_twice(&mut self, wallet: usize, request: Request) -> Verdict<Reply> {
        self.request(wallet, request.clone())?;
        self.wait(5)?;
        Ok(self.request(wallet, request)?.expect("it runs"))
    }

    fn pay_as_before(&mut self, id: &str, account: usize) -> Verdict {
        let (output, memo) = (self.invoice(id, 5), Some(Memo::Paid(IdHash::of(id))));
        self.spend_all(self.address(account), &Default::default(), vec![output], memo).map(drop)
    }

    /// As an older release changed an account's key. Returns the former address.
    fn move_account(&mut self, past: &mut Past, account: usize) -> Verdict<Address> {
        let former = self.address(account);
        self.change_key_as_before(past, account).map(|()| former)
    }

    /// Returns the former address, which keeps its money.
    fn replace_side_key(&mut self, number: usize) -> Address {
        let (old, mut next) = (self.signers[SIDE].clone(), account(number));
        next.formers = [old.formers, vec![old.address]].concat();
        next.formers.retain(|it| *it != next.address);
        let origin = self.invoices.origin(old.address);
        self.invoices.origins.insert(next.address, origin);
        self.invoices.presents.insert(origin, next.address);
        self.signers[SIDE] = next;
        old.address
    }

    fn move_side_to(&mut self, number: usize) -> Verdict<Address> {
        let former = self.replace_side_key(number);
        self.send_all(former, self.address(SIDE), Memo::Moved).map(|_| former)
    }

    fn send_all(&mut self, from: Address, to: Address, memo: Memo) -> Verdict<TransferId> {
        let all = Output {
            reference: memo.reference([0; 7]),
            ..Output::new(self.head.balance(from), to)
        };
        let inputs = self.head.coins(from).iter().map(|it| it.id).collect();
        let transfer = witnessed(Body::new(inputs, vec![all]), [owner()]);
        assert!(self.run_now(&transfer)?);
        Ok(transfer.id())
    }

    fn look(&mut self, wallet: usize, id: &str) -> Verdict<Reply> {
        Ok(self.request(wallet, Request::new(id.into(), Action::Look))?.expect("it runs"))
    }

    /// It takes an entry of the book's account, under this id.
    fn pay_as_thief(&mut self, id: &str) -> Verdict {
        let book = self.head.record(self.address(MAIN)).book.unwrap_or(self.address(MAIN));
        self.fund_now(book, 7)?;
        let (coin, last) = (self.head.coins(book)[0], self.head.record(book).last);
        let loot = vec![Output::new(coin.amount, outsider("thief"))];
        let link = Link::new(book, book, Note::Paid(IdHash::of(id)).bytes());
        let transfer =
            witnessed(link.into_body(self.head.id, last, vec![coin.id], loot), [owner()]);
        let is_first = !self.invoices.all[id].has_ended();
        assert!(self.run_now(&transfer)?);
        let invoice = self.invoices.all.get_mut(id).unwrap();
        (invoice.forged, invoice.loot) = (Some(is_first), vec![transfer.id()]);
        invoice.end_in(&self.head);
        Ok(())
    }

    /// Only the first wallet's journal goes on to the next head. `teller` has said `head_settled`.
    fn after_failing(seed: u64, teller: usize, id: &str) -> Verdict<Self> {
        let mut world = World::scripted(seed, true)?;
        world.invoice(id, 5);
        world.serve(0)?;
        world.settle();
        world.serve(teller)?;
        assert!(has_ended(Unpaid::Settled)(&world.pay(teller, id, MAIN)?));
        world.wallets[1].disk.0.borrow_mut().is_narrow = true;
        world.go_to_next_head().map(|()| world)
    }

    /// The old book adopts nothing of the side account's, so only its place tells against the payment.
    fn end_and_pay_in_a_new_book(&mut self, id: &str, why: Unpaid) -> Verdict {
        self.start(0, Role::Service, vec![account(MAIN)]);
        self.wait(2)?;
        self.invoice(id, 5);
        self.invoices.all.get_mut(id).unwrap().orders.reverse();
        self.link_as_thief(self.address(MAIN), Note::Unpaid(IdHash::of(id), why))?;
        self.invoices.all.get_mut(id).unwrap().is_cancelled = true;
        self.wallets[0].engine = None;
        self.bind_to_one_book(true)?;
        self.pay_as_ordered(&[owner()], self.address(SIDE), id)
    }

    fn link_as_thief(&mut self, book: Address, note: Note) -> Verdict {
        let (link, last) = (Link::new(book, book, note.bytes()), self.head.record(book).last);
        assert!(self.run_now(&witnessed(
            link.into_body(self.head.id, last, Vec::new(), Vec::new()),
            [owner()]
        ))?);
        Ok(())
    }
}

fn is_pending(reply: &Reply) -> bool {
    matches!(reply, Ok(Report { state: State::Pending(_), .. }))
}

fn is_saved(reply: &Reply) -> bool {
    matches!(reply, Ok(Report { state: State::Ended { ending: Ending::Saved(_), .. }, .. }))
}

/// The story always gives what `is_right`, and without the rule it breaks the promise.
#[track_caller]
fn assert_needs(
    rule: &'static str,
    promise: Promise,
    story: impl Fn(u64) -> Verdict<Reply>,
    is_right: impl Fn(&Reply) -> bool,
) {
    assert_always(&story, is_right);
    let breaks = |seed| {
        with_mutant(rule, || story(seed))
            .is_some_and(|it| it.is_err_and(|it| it.promise == promise))
    };
    assert!((0..SEEDS).any(breaks), "nothing notices the loss of {rule}");
}

#[track_caller]
fn assert_always(story: impl Fn(u64) -> Verdict<Reply>, is_right: impl Fn(&Reply) -> bool) {
    for seed in 0..SEEDS {
        let reply = story(seed).unwrap();
        assert!(is_right(&reply), "seed {seed}: {reply:?}");
    }
}

fn has_ended(why: Unpaid) -> impl Fn(&Reply) -> bool {
    move |reply| matches!(reply, Ok(Report { state: State::Ended { ending, .. }, .. }) if *ending == Ending::Unpaid(why))
}

/// It reads `stopped`, and names the payment that may be the firm's or a thief's.
fn is_in_doubt(reply: &Reply) -> bool {
    has_ended(Unpaid::Stopped)(reply) && reply.as_ref().is_ok_and(|it| it.other_payments.len() == 1)
}

/// It has no status, and names the payment that may be the firm's or a thief's.
fn has_rivals(reply: &Reply) -> bool {
    matches!(reply, Err(Refusal::Rivals { payments }) if payments.len() == 1)
}

fn is_too_old(reply: &Reply) -> bool {
    matches!(reply, Err(Refusal::HistoryGone { .. }))
}

#[test]
fn a_command_leaves_an_id_that_an_old_service_may_have_paid_soon_after_a_sweep_that_is_gone() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.sweep_as_before(&mut Past::default())?;
        world.lose_history();
        world.wait(10)?;
        world.pay_as_before("rent", MAIN)?;
        world.upgrade()?;
        world.start(0, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        world.pay(0, "rent", SIDE)
    };
    assert_needs("wallet-command-trusts-the-edge", Promise::W1, story, is_too_old);
}

#[test]
fn a_command_pays_what_was_created_just_after_history_that_had_no_memos() {
    let mut world = World::scripted(0, true).unwrap();
    world.lose_history();
    world.wait(1).unwrap();
    world.start(0, Role::Command, vec![account(SIDE)]);
    world.wait(2).unwrap();
    world.invoice("rent", 5);
    assert!(is_saved(&world.pay(0, "rent", SIDE).unwrap()));
}

#[test]
fn a_thiefs_digest_does_not_pass_what_is_left_of_memos_for_all() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.pay_as_before("rent", MAIN)?;
        let old = world.head.saved();
        world.upgrade()?;
        world.serve(0)?;
        let of = Scope { head: world.head.id, account: world.address(MAIN) };
        world.link_as_thief(
            of.account,
            Note::Memos { of, heir: None, digest: Some(Digest::default()), vouches: Vouches::ALL },
        )?;
        world.head.gone_through = old;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-believes-any-digest", Promise::W1, story, is_too_old);
}

#[test]
fn a_new_account_pays_nothing_until_its_formers_book_is_closed() {
    let story = |closes: bool, seed| {
        let mut world = World::scripted(seed, true)?;
        world.start(0, Role::Service, vec![account(MAIN)]);
        world.wait(2)?;
        world.start(
            1,
            Role::Service,
            vec![Signer { formers: vec![world.address(MAIN)], ..account(SIDE) }],
        );
        world.wait(2)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        if closes {
            world.rekey(MAIN, Some(world.address(SIDE)))?;
            world.wait(5)?;
        }
        world.pay(1, "rent", SIDE)
    };
    let is_barred = |it: &Reply| matches!(it, Err(Refusal::Barred(Bar::OpenBook(_))));
    assert_needs("wallet-adopts-an-open-book", Promise::W1, |seed| story(false, seed), is_barred);
    assert!(is_saved(&story(true, 0).unwrap()));
}

#[test]
fn a_liar_cannot_show_a_settled_book_without_its_last_links() {
    let story = |seed| {
        // An old record of the side account would hide its whole book.
        let payer = if seed % 4 == 0 { MAIN } else { SIDE };
        let mut world = World::scripted(seed, true)?;
        world.start(0, Role::Service, vec![account(payer)]);
        world.wait(2)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", payer)?));
        world.settle();
        world.wallets[1].is_lied_to = true;
        world.start(1, Role::Service, world.signers.clone());
        world.pay(1, "rent", payer)
    };
    assert_needs("wallet-ends-on-any-record", Promise::W2, story, is_saved);
}

#[test]
fn a_whole_batch_keeps_its_money_from_later_orders() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.invoices.keeps_promises = true;
        world.serve(0)?;
        for id in ["wages-1", "wages-2", "rent"] {
            world.invoice(id, 400);
        }
        world.invoices.all.get_mut("wages-2").unwrap().created_at_ms = Some(world.wall_ms() + 3000);
        world.request_whole(
            0,
            ["wages-1", "wages-2"].map(|id| world.order_for(0, id, MAIN)).into(),
        )?;
        world.wait(1)?;
        assert!(!is_saved(&world.pay(0, "rent", MAIN)?));
        world.pay(0, "wages-2", MAIN)
    };
    assert_needs("wallet-keeps-no-money", Promise::W2, story, is_saved);
}

#[test]
fn a_whole_batch_that_is_not_covered_takes_no_id() {
    let mut world = World::scripted(0, true).unwrap();
    world.serve(0).unwrap();
    let ids = ["a", "b", "c"].map(|id| (world.invoice(id, 400), id).1);
    world.request_whole(0, ids.map(|id| world.order_for(0, id, MAIN)).into()).unwrap();
    world.wait(5).unwrap();
    assert_eq!(world.paths.count("wallet: a whole batch is not covered"), 1);
    for id in ids {
        let look = Request::new(id.into(), Action::Look);
        assert_eq!(world.request(0, look).unwrap(), Some(Err(Refusal::NotFound)));
    }
}

#[test]
fn history_that_has_turned_up_is_read_to_its_end_after_a_crash() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        (0..300).try_for_each(|_| world.run_round(&[]).map(drop))?;
        world.pay_as_before("rent", SIDE)?;
        let old = world.head.saved();
        world.upgrade()?;
        world.serve(0)?;
        // Only the book tells the second wallet of the side account.
        for (gone_through, life_us) in [(old, SECOND_US), (0, 150 * seed), (0, SECOND_US)] {
            world.head.gone_through = gone_through;
            world.start(1, Role::Service, vec![account(MAIN)]);
            world.run_us(life_us)?;
        }
        world.pay(1, "rent", MAIN)
    };
    let is_known = |it: &Reply| matches!(it, Err(Refusal::Conflict(_)));
    assert_needs("wallet-leaves-a-reading-unfinished", Promise::W1, story, is_known);
}

#[test]
fn an_ending_in_the_old_book_stands_against_a_thiefs_in_the_new_one() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        world.link_as_thief(
            world.address(SIDE),
            Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled),
        )?;
        world.serve(1)?;
        let look = world.look(1, "rent")?;
        assert_eq!(world.pay(1, "rent", MAIN)?, look);
        Ok(look)
    };
    assert_needs("wallet-orders-books-by-adoption", Promise::W3, story, is_saved);
}

#[test]
fn a_wallet_that_was_paused_at_its_start_adopts_the_book_that_an_account_has_had_since() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        world.wait(1)?;
        world.run_round(&[])?;
        world.start(0, Role::Service, world.signers.clone());
        world.request(0, world.order_for(0, "rent", SIDE))?;
        world.run_us(20 * seed)?;
        world.wallets[0].frozen_until_us = world.agenda.now_us() + 10 * SECOND_US;
        world.start(1, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        // It is refused if the wallet has bound the account in time.
        let _ = world.pay(1, "rent", SIDE)?;
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.wait(5)?;
        world.pay(0, "rent", SIDE)
    };
    assert_needs("wallet-pays-once-it-has-bound", Promise::W1, story, is_saved);
}

#[test]
fn entries_that_outlast_history_show_that_an_old_journal_lacks_nothing() {
    let story = |pays_meanwhile: bool, seed| {
        let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
        world.sweep_as_before(&mut past)?;
        world.wallets[0].disk = world.old_journal(&past, 7, false);
        match pays_meanwhile {
            true => world.pay_as_before("rent", MAIN)?,
            false => _ = (world.invoice("rent", 5), world.run_round(&[])?),
        }
        world.lose_history();
        world.upgrade()?;
        world.serve(0)?;
        world.pay(0, "rent", MAIN)
    };
    assert!(is_saved(&story(false, 0).unwrap()));
    assert_needs("wallet-assumes-no-spender", Promise::W1, |seed| story(true, seed), is_too_old);
}

#[test]
fn a_payment_of_the_first_release_that_left_no_memo_is_known_by_its_transfer() {
    let mut world = World::scripted(0, false).unwrap();
    let (from, output) = (world.address(MAIN), world.invoice("rent", 1000));
    let payment =
        witnessed(Body::new(vec![world.head.coins(from)[0].id], vec![output.clone()]), [owner()]);
    assert!(world.run_now(&payment).unwrap());
    let mut import =
        Import::new(Cache::open(world.wallets[0].disk.clone()).unwrap(), world.head.id);
    let (order, ending) = (Some(Order::new(from, output)), Ending::Saved(payment.id()));
    import.record(IdHash::of("rent"), Some("rent".into()), order, ending, None).unwrap();
    import.address(from, 0);
    import.finish().unwrap();
    world.deposit(from, 1000);
    world.upgrade().unwrap();
    world.serve(0).unwrap();
    assert!(is_saved(&world.pay(0, "rent", MAIN).unwrap()));
    assert_eq!(world.paths.count("wallet: an old ending is corrected"), 0);
}

#[test]
fn accounts_that_have_no_room_for_a_record_hold_up_no_other() {
    let mut world = World::scripted(0, true).unwrap();
    world.head = Head::new(0, 96, true);
    world.signers = (0..20).map(account).collect();
    [MAIN, 19].into_iter().for_each(|at| world.deposit(world.address(at), 1000));
    world.serve(0).unwrap();
    let unbound =
        world.signers.iter().map(|it| it.address).find(|it| world.head.record(*it).book.is_none());
    let (from, output) = (unbound.unwrap(), world.invoice("stuck", 5));
    world.deposit(from, 1000);
    world.invoices.all.get_mut("stuck").unwrap().orders[MAIN] = Order::new(from, output);
    world.wait(1).unwrap();
    assert!(matches!(
        world.pay(0, "stuck", MAIN).unwrap(),
        Ok(Report { state: State::Pending(_), .. })
    ));
    world.invoice("rent", 5);
    assert!(is_saved(&world.pay(0, "rent", MAIN).unwrap()));
}

#[test]
fn a_payment_gathers_more_entries_than_one_transfer_takes() {
    let mut world = World::scripted(0, true).unwrap();
    (0..2000).for_each(|_| world.deposit(world.address(MAIN), 1));
    world.serve(0).unwrap();
    world.invoice("rent", 2900);
    assert!(is_saved(&world.pay(0, "rent", MAIN).unwrap()));
    assert_eq!(world.head.balance(world.address(MAIN)), 100);
}

#[test]
fn an_order_that_no_head_could_save_holds_up_no_other() {
    let story = || {
        let mut world = World::scripted(0, true).unwrap();
        world.start(0, Role::Service, world.signers.clone());
        for (id, amount) in [("nothing", 0), ("rent", 5)] {
            world.invoice(id, amount);
            world.request(0, world.order_for(0, id, MAIN)).unwrap();
        }
        is_saved(&world.pay(0, "rent", MAIN).unwrap())
    };
    assert!(story());
    assert_eq!(with_mutant("wallet-sets-nothing-aside", story), Some(false));
}

#[test]
fn an_old_payment_stands_against_a_thief_who_was_first_to_write_the_book() {
    let mut world = World::scripted(0, false).unwrap();
    world.pay_as_before("rent", MAIN).unwrap();
    world.upgrade().unwrap();
    let note = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled);
    world.link_as_thief(world.address(MAIN), note).unwrap();
    for wallet in 0..2 {
        world.serve(wallet).unwrap();
        assert!(is_saved(&world.pay(wallet, "rent", MAIN).unwrap()));
    }
}

#[test]
fn an_old_journals_earmark_still_shows_its_payment_when_history_turns_up() {
    let story = |seed| {
        let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
        let output = world.invoice("rent", 5);
        let payment = world.earmark(&mut past, world.address(MAIN), IdHash::of("rent"), &output)?;
        let known = world.head.saved();
        world.run_round(&[])?;
        world.wallets[0].disk = world.old_journal(&past, 7, false);
        world.wait(1)?;
        assert!(world.run_now(&payment.unwrap())?);
        world.lose_history();
        world.upgrade()?;
        world.serve(0)?;
        world.head.gone_through = known;
        world.serve(0)?;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-drops-old-earmarks", Promise::W1, story, is_saved);
}

#[test]
fn a_liar_cannot_have_a_closed_book_adopted_without_its_last_links() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        world.wallets[1].is_lied_to = true;
        world.serve(1)?;
        world.wallets[1].is_lied_to = false;
        world.reconnect(1);
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-takes-an-old-end", Promise::W1, story, is_saved);
}

#[test]
fn a_command_that_is_behind_does_not_call_a_paid_id_unaffordable() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        (0..2).for_each(|wallet| world.start(wallet, Role::Command, world.signers.clone()));
        world.run_us(SECOND_US + 10_000 * seed)?;
        world.invoice("rent", 600);
        world.request(0, world.order_for(0, "rent", MAIN))?;
        world.run_us(SECOND_US / 10)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-probes-with-no-nonce", Promise::W2, story, is_saved);
}

#[test]
fn a_wallet_pays_nothing_while_one_of_its_accounts_has_another_book() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.start(0, Role::Service, vec![account(MAIN)]);
        world.start(1, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(1, "rent", SIDE)?));
        // With no key for that account, it signs nothing that the head would refuse.
        world.replace_key(SIDE)?;
        world.start(0, Role::Service, vec![account(MAIN), account(SIDE)]);
        world.wait(2)?;
        world.pay(0, "rent", MAIN)
    };
    let is_barred = |it: &Reply| matches!(it, Err(Refusal::Barred(Bar::OtherBook(_))));
    assert_needs("wallet-ignores-other-books", Promise::W1, story, is_barred);
}

#[test]
fn a_payment_stays_saved_when_a_book_is_joined_that_had_cancelled_its_id() {
    let mut world = World::scripted(0, true).unwrap();
    world.invoice("rent", 5);
    let cancellation = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled);
    world.link_as_thief(world.address(SIDE), cancellation).unwrap();
    world.start(0, Role::Service, vec![account(MAIN)]);
    assert!(is_saved(&world.pay(0, "rent", MAIN).unwrap()));
    world.rekey(SIDE, Some(world.address(MAIN))).unwrap();
    for wallet in 0..2 {
        world.serve(wallet).unwrap();
        assert!(is_saved(&world.pay(wallet, "rent", MAIN).unwrap()));
    }
}

#[test]
fn a_wallet_pays_nothing_until_it_has_the_key_to_bind_each_account() {
    let mut world = World::scripted(0, true).unwrap();
    world.replace_key(SIDE).unwrap();
    world.start(0, Role::Service, vec![account(MAIN), account(SIDE)]);
    world.wait(2).unwrap();
    world.invoice("rent", 5);
    assert_eq!(
        world.pay(0, "rent", MAIN).unwrap(),
        Err(Refusal::Barred(Bar::Key(world.address(SIDE))))
    );
    let Signer { address, key, .. } = world.signers[SIDE].clone();
    world.wallets[0].engine.as_mut().unwrap().set_key(address, key);
    assert!(is_saved(&world.pay(0, "rent", MAIN).unwrap()));
}
