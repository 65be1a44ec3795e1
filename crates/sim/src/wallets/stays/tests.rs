use headwater_book::*;
use headwater_format::{Address, Entry, Offer, Output, Rekey, Terms};
use headwater_mutants::with_mutant;

use crate::cast::{Cast, Firm};
use crate::wallets::head::{Head, witnessed};
use crate::wallets::invoices::Invoice;
use crate::wallets::world::{SECOND_US, World, account, key, outsider};
use crate::wallets::{Story, Trouble};
use crate::{Outcome, Promise, Verdict, sweep_with};

/// Places in the first manifest.
const OWNER: usize = 0;
const PAYEE: usize = 1;
const TRADER: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Stays,
    IsLeftOut,
    IsOutside,
}

fn world_of(seed: u64, fate: Fate) -> World {
    let first = if fate == Fate::IsOutside { "stranger" } else { "owner" };
    let firm = |(number, role)| Firm { funds: crate::cast::key(role, 0), ..Firm::new(number) };
    let firms = [first, "payee", "trader", "bystander"].into_iter().enumerate().map(firm);
    let mut world = World::new(seed);
    world.head = Head::under(Cast::new(0, firms.collect(), Terms::default()).manifest, true);
    world
}

impl World {
    fn stay_without(&mut self, gone: &[usize]) -> Verdict {
        self.run_round(&[])?;
        let last = self.head.saved();
        self.head.stay(gone);
        self.stay_ms = self.wall_ms() + 1;
        let mut books =
            self.signers.iter().map(|it| self.head.record(it.address).book.unwrap_or(it.address));
        // Its ids are judged as after any settlement.
        if books.all(|it| self.head.manifest.has_paid_out(&it.owner)) {
            (self.head.settled, self.head.settled_ms) = (Some(last), Some(self.stay_ms));
        }
        self.invoices.on_round(&self.head, &[])
    }

    /// The operator puts the newest manifest in each wallet's file.
    fn name_the_new_life(&mut self) {
        self.edition = self.head.manifest.edition();
        self.wallets.iter_mut().for_each(|it| it.engine = None);
    }
}

fn simulate(seed: u64) -> Outcome {
    let fate = [Fate::Stays, Fate::Stays, Fate::IsLeftOut, Fate::IsOutside][seed as usize % 4];
    let mut story = Story::new(world_of(seed, fate));
    // Then nothing proves the book's end, and its orders stay pending.
    if fate == Fate::IsLeftOut && !story.world.has_own_member {
        story.troubles.retain(|it| *it != Trouble::GoneHistory);
        story.world.feigns_gaps = false;
    }
    let mut tell = || {
        story.live()?;
        let gone = match fate {
            Fate::IsLeftOut => &[OWNER][..],
            _ => story.world.dice.one_of(&[&[][..], &[PAYEE], &[PAYEE], &[TRADER]]),
        };
        story.world.invoices.keeps_promises &= fate == Fate::Stays;
        story.world.stay_without(gone)?;
        story.live_on(20)?;
        if fate != Fate::IsLeftOut && story.world.dice.percent(30) {
            story.world.stay_without(&[])?;
            story.live_on(10)?;
        }
        if fate == Fate::IsOutside {
            story.world.name_the_new_life();
            story.live()?;
        }
        story.calm_down()?;
        story.world.come_to_rest()
    };
    let verdict = tell();
    Outcome { verdict, fingerprint: story.world.fingerprint.value(), paths: story.world.paths }
}

#[test]
fn every_promise_holds_through_stays() {
    let seeds = std::env::var("STAY_SEEDS").unwrap_or("600".into());
    let (first, end) = seeds.split_once("..").unwrap_or(("0", &seeds));
    let found =
        sweep_with(simulate, first.parse().unwrap()..end.parse().unwrap(), 4.try_into().ok(), 10);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
    for path in [
        "wallet: a payee has left",
        "wallet: a stay has paid its outside owner out",
        "wallet: an offer is gone",
        "wallet: the head has settled",
    ] {
        assert!(found.paths.contains_key(path), "never reached: {path}");
    }
}

#[track_caller]
fn assert_breaks(rule: &'static str, promise: Promise, story: impl Fn(u64) -> Verdict) {
    let breaks = |seed| {
        with_mutant(rule, || story(seed))
            .is_some_and(|it| it.is_err_and(|it| it.promise == promise))
    };
    assert!((0..600).any(breaks), "nothing notices the loss of {rule}");
}

#[test]
fn the_seeds_notice_the_loss_of_each_rule() {
    for (rule, promise) in [
        ("wallet-pays-a-payee-that-left", Promise::W3),
        ("wallet-ends-at-any-stay", Promise::W2),
        ("wallet-ends-on-the-record-it-had", Promise::W2),
    ] {
        assert_breaks(rule, promise, |seed| simulate(seed).verdict);
    }
}

/// The wallet's second account is the trader's.
fn with_two_owners(seed: u64) -> Verdict<World> {
    let mut world = world_of(seed, Fate::Stays);
    (world.is_calm, world.skew_ms, world.longest_delay_us) = (true, 0, 2000);
    let address = Address::new(key("trader", 0).public(), account(1).address.account);
    world.signers = vec![account(0), Signer { address, ..account(1) }];
    world.wallets.resize_with(2, Default::default);
    world.signers.clone().into_iter().for_each(|it| world.deposit(it.address, 1000));
    world.run_us(SECOND_US).map(|()| world)
}

impl World {
    fn serve_with(&mut self, wallet: usize, accounts: &[usize]) -> Verdict {
        self.start(
            wallet,
            Role::Service,
            accounts.iter().map(|it| self.signers[*it].clone()).collect(),
        );
        self.run_us(2 * SECOND_US)
    }

    fn order(&mut self, wallet: usize, id: &str, account: usize) -> Verdict {
        let output = Output { reference: id.into(), ..Output::new(5, outsider("payee")) };
        let mut invoice = Invoice::default();
        invoice.orders = vec![Order::new(self.signers[account].address, output)];
        invoice.created_at_ms = Some(self.wall_ms());
        self.invoices.open(id.into(), invoice);
        self.request(wallet, self.order_for(wallet, id, 0)).map(drop)
    }

    fn end_all(&mut self) -> Verdict {
        self.await_final(0..1, self.invoices.all.keys().cloned().collect())
    }
}

#[test]
fn an_account_whose_owner_was_left_out_holds_up_no_other() {
    let story = |is_bound: bool, seed| {
        let mut world = with_two_owners(seed)?;
        world.serve_with(0, if is_bound { &[0, 1] } else { &[0] })?;
        world.stay_without(&[TRADER])?;
        world.serve_with(0, &[0, 1])?;
        world.order(0, "lost", 1)?;
        world.order(0, "rent", 0)?;
        world.end_all()?;
        assert!(world.invoices.all["rent"].paid.is_some());
        assert_eq!(world.invoices.all["lost"].told, Some(Unpaid::TooLittle));
        Ok(())
    };
    (0..20).for_each(|seed| story(seed % 2 == 0, seed).unwrap());
    assert_breaks("wallet-binds-an-owner-that-left", Promise::W3, |seed| story(false, seed));
}

#[test]
fn a_reservation_for_an_account_whose_owner_was_left_out_is_not_captured() {
    let story = |seed| {
        let mut world = with_two_owners(seed)?;
        world.serve_with(0, &[0, 1])?;
        let (maker, taker) = (world.signers[0].address, world.signers[1].address);
        let ask = |world: &mut World, id: &str, order| {
            let mut invoice = Invoice::default();
            invoice.orders = vec![order];
            world.invoices.open(id.into(), invoice);
            world.end_all()
        };
        let offer = Offer { taker, price: None, until: Some(999) };
        ask(
            &mut world,
            "hold",
            Order::offering(Entry::new(5, maker), offer, "hold".into()).unwrap(),
        )?;
        world.stay_without(&[TRADER])?;
        let offered = world.invoices.offers[0];
        ask(
            &mut world,
            "take",
            Order::ending(offered, Kind::Capture, Some(5), "take".into()).unwrap(),
        )?;
        assert_eq!(world.invoices.all["take"].told, Some(Unpaid::PayeeLeft));
        Ok(())
    };
    (0..20).for_each(|seed| story(seed).unwrap());
    assert_breaks("wallet-pays-for-an-owner-that-left", Promise::W3, story);
}

#[test]
fn a_wallet_goes_by_the_owner_of_the_book_that_its_accounts_had_at_the_stay() {
    let story = |is_rebound: bool, seed| {
        let mut world = with_two_owners(seed)?;
        world.serve_with(0, &[1, 0])?;
        world.wallets[0].engine = None;
        for (at, owner) in [(0, "owner"), (1, "trader")].into_iter().filter(|_| is_rebound) {
            let (account, book) = (world.signers[at].address, Some(world.signers[0].address));
            let body = Rekey { account, key: account.account, book }.into_body(world.head.id, 0);
            assert!(world.run_now(&witnessed(body, [key(owner, 0).public()]))?);
        }
        world.start(0, Role::Service, world.signers.clone());
        world.order(0, "rent", 0)?;
        world.stay_without(&[TRADER])?;
        world.end_all()?;
        Ok(world.invoices.all["rent"].paid.is_some())
    };
    for seed in 0..20 {
        assert!(story(true, seed).unwrap());
        assert!(!story(false, seed).unwrap());
    }
    assert_breaks("wallet-ends-by-an-old-book", Promise::W2, |seed| story(true, seed).map(drop));
}

#[test]
fn no_journal_of_a_new_head_pays_an_id_of_the_old_one() {
    let story = |seed| {
        let mut world = with_two_owners(seed)?;
        world.signers.truncate(1);
        world.serve_with(0, &[0])?;
        world.order(0, "rent", 0)?;
        world.end_all()?;
        world.settle();
        let ended = Scope::of_ended_head(world.head.header().hash(), key("owner", 0).public());
        let old = std::mem::replace(&mut world.head, Head::new(1, 1_000_000, true));
        world.wallets[0].engine = None;
        world.wallets[0].disk = world.new_disk();
        let mut cache = Cache::open(world.wallets[0].disk.clone()).unwrap();
        cache.begin(world.head.id).unwrap();
        cache.list_ended_head(ended, world.wall_ms()).unwrap();
        world.last_head = Some((old, false));
        world.deposit(world.signers[0].address, 1000);
        world.serve_with(0, &[0])?;
        let (link, SavedLink { time_ms, .. }) = world.head.links[&world.signers[0].address][0];
        world.disowned = vec![link];
        // The judge lets this put older ids in doubt, as nobody has disowned it.
        world.riddles.push((Default::default(), time_ms));
        world.serve_with(1, &[0])?;
        for wallet in [0, 1] {
            let reply = world.request(wallet, world.order_for(wallet, "rent", 0))?;
            world.run_us(2 * SECOND_US)?;
            assert!(matches!(reply, Some(Err(Refusal::HistoryGone { .. }))), "{reply:?}");
        }
        world.order(1, "new", 0)?;
        world.run_us(2 * SECOND_US)?;
        assert!(world.invoices.all["new"].paid.is_some());
        Ok(())
    };
    (0..20).for_each(|seed| story(seed).unwrap());
    assert_breaks("wallet-disowns-its-date", Promise::W1, story);
}

#[test]
fn a_late_date_that_names_its_heads_end_puts_only_older_orders_in_doubt() {
    let story = |seed| {
        let mut world = with_two_owners(seed)?;
        world.signers.truncate(1);
        world.serve_with(0, &[0])?;
        let over_ms = world.wall_ms();
        world.run_us(2 * SECOND_US)?;
        let ended = Scope::of_head_ended_by(over_ms, key("owner", 0).public());
        world.wallets[0].engine = None;
        let mut cache = Cache::open(world.wallets[0].disk.clone()).unwrap();
        cache.list_ended_head(ended, over_ms).unwrap();
        world.riddles.push((Default::default(), u64::MAX));
        world.serve_with(0, &[0])?;
        world.serve_with(1, &[0])?;
        Verdict::Ok([0, 1].map(|it| world.engine(it).summary().gone_until_ms == Some(over_ms)))
    };
    (0..20).for_each(|seed| assert_eq!(story(seed).unwrap(), [true; 2]));
    let without = with_mutant("wallet-dates-a-head-by-its-adoption", || story(0).unwrap());
    assert_eq!(without.unwrap(), [false; 2]);
}
