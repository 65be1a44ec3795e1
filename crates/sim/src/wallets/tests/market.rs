//! Two firms trade in two assets. Each has two wallets that race, lose their journals and are lied
//! to. What callers were told must account for every balance.

use std::collections::BTreeMap;

use headwater_book::*;
use headwater_format::{
    Address, Answer, Asset, Entry, Link, Offer, Offered, Price, Rejection, Transfer, TransferId,
};
use headwater_mutants::with_mutant;

use crate::dice::Dice;
use crate::wallets::disk::SharedDisk;
use crate::wallets::head::{Head, LANES, witnessed};
use crate::wallets::scene::{Known, Scene, View, at_once};
use crate::wallets::world::{account, outsider};

const ASSETS: [Asset; 2] = [Asset::COIN, Asset(1)];
const FUNDS: u64 = 1000;
const TICK_MS: u64 = 50;
const ROUGH_TICKS: u64 = 300;
const CALM_TICKS: u64 = 3000;

struct Call {
    firm: usize,
    order: Order,
    /// What it does to balances if it is saved, as its caller understands it.
    effects: Vec<(Address, Asset, i128)>,
    told: Option<Ending>,
}

struct Market {
    dice: Dice,
    head: Head,
    now_ms: u64,
    /// With its open questions. Wallet `at` is of the firm `at % 2`.
    wallets: Vec<(Engine<SharedDisk>, Vec<Question>)>,
    /// Each has its place as its id.
    calls: Vec<Call>,
    offers: Vec<Offered>,
    hoard: Vec<Transfer>,
}

fn address(firm: usize) -> Address {
    account(firm).address
}

impl Market {
    fn new(seed: u64) -> Self {
        let (mut head, (now_ms, wallets, calls, offers, hoard)) =
            (Head::new(0, 1_000_000, true), Default::default());
        for (firm, asset) in [0, 1].into_iter().flat_map(|firm| ASSETS.map(|it| (firm, it))) {
            head.deposit(Entry { amount: FUNDS, address: address(firm), asset });
        }
        head.run(0, &[]);
        let mut market =
            Self { dice: Dice::new(seed), head, now_ms, wallets, calls, offers, hoard };
        market.wallets = (0..4).map(|at| market.new_wallet(at)).collect();
        market
    }

    fn new_wallet(&mut self, at: usize) -> (Engine<SharedDisk>, Vec<Question>) {
        let mut cache = Cache::open(SharedDisk::default()).unwrap();
        cache.begin(self.head.id).unwrap();
        let (signers, seed, disowned) = (vec![account(at % 2)], self.dice.any(), Vec::new());
        let config =
            Config { role: Role::Service, signers, seed, may_have_forgotten: true, disowned };
        (Engine::new(config, cache, Vec::new()).unwrap(), Vec::new())
    }

    fn draw_spending(&mut self) -> Call {
        let (firm, at, amount) =
            (self.dice.index(2), self.dice.index(2), self.dice.within(1..=300));
        let (from, taker, asset) = (address(firm), address(1 - firm), ASSETS[at]);
        let price = self
            .dice
            .percent(60)
            .then(|| Price { asset: ASSETS[1 - at], amount: self.dice.within(2..=300) });
        let until = self.dice.percent(70).then(|| self.head.height + self.dice.within(1..=8));
        let mut effects = vec![(from, asset, -i128::from(amount))];
        let offering = Order::offering(
            Entry { amount, address: from, asset },
            Offer { taker, price, until },
            Vec::new(),
        );
        let order = offering.unwrap_or_else(|_| {
            effects.push((taker, asset, amount.into()));
            Order::new(from, Entry { amount, address: taker, asset }.into())
        });
        Call { firm, order, effects, told: None }
    }

    /// Of one of the newest offers, which may have ended.
    fn draw_ending(&mut self) -> Option<Call> {
        let mut offered @ Offered { maker, asset, amount, offer, .. } =
            *self.dice.pick(self.offers.iter().rev().take(3))?;
        let (whole, part) = (i128::from(amount), self.dice.within(1..=amount));
        let (kind, effects) = match (self.dice.index(4), offer.price) {
            (0, _) => (Kind::Retract, vec![(maker, asset, whole)]),
            (1, Some(_)) => (Kind::Decline, vec![(maker, asset, whole)]),
            (1, None) => (Kind::Release, vec![(maker, asset, whole)]),
            (_, None) => (
                Kind::Capture,
                vec![(offer.taker, asset, part.into()), (maker, asset, (amount - part).into())],
            ),
            (_, Some(Price { asset: paid, amount })) => {
                let price = i128::from(amount);
                (
                    Kind::Accept,
                    vec![
                        (offer.taker, asset, whole),
                        (offer.taker, paid, -price),
                        (maker, paid, price),
                    ],
                )
            }
        };
        if self.dice.percent(10) {
            offered.offer.price.iter_mut().for_each(|it| it.amount -= 1);
        }
        let order =
            Order::ending(offered, kind, (kind == Kind::Capture).then_some(part), Vec::new())
                .unwrap();
        Some(Call { firm: usize::from(order.from != address(0)), order, effects, told: None })
    }

    fn send(&mut self, id: usize, is_cancel: bool) -> Result<(), String> {
        let call = &mut self.calls[id];
        let action = if is_cancel { Action::Cancel } else { Action::Pay(call.order.clone()) };
        let engine = &mut self.wallets[call.firm + 2 * self.dice.index(2)].0;
        // A settled head fails an order that is new to a wallet only by its date.
        let created_at_ms = self.head.settled.map(|_| 0);
        match engine
            .request(Request { created_at_ms, ..Request::new(id.to_string(), action) })
            .unwrap()
        {
            Ok(Report { state: State::Ended { ending, .. }, .. }) => {
                match (call.told.replace(ending), ending) {
                    (Some(told), _) if told != ending => {
                        Err(format!("{id} was {told:?}, and is {ending:?}"))?
                    }
                    (None, Ending::Saved(link)) if call.order.takes.is_none() => {
                        self.offers.extend(call.order.offered(Some(link)))
                    }
                    _ => {}
                }
            }
            Err(Refusal::Conflict(other)) => Err(format!("{id} is taken for {other:?}"))?,
            _ => {}
        }
        Ok(())
    }

    fn answer(&mut self, question: Question, lies: bool) -> Event {
        let mut view = View::honest(&self.head, true);
        if let (Question::Offers { offers, .. }, true) = (&question, lies) {
            (view.false_offers, view.is_own) = (offers.clone(), false);
        }
        let (views, known) = ([view, View::honest(&self.head, false)], Known::default());
        let scene = &Scene::new(&self.head, &mut self.dice, &known, views);
        at_once(headwater_inquiry::answer(&scene, &question)).unwrap()
    }

    fn tick(&mut self, is_rough: bool) {
        self.now_ms += TICK_MS;
        self.head.height += u64::from(self.now_ms.is_multiple_of(1000));
        let (Head { links_from, height, settled, .. }, now_ms) = (&self.head, self.now_ms);
        let status = HeadStatus {
            links_from: *links_from,
            height: *height,
            settled: *settled,
            is_saving: true,
            ..<_>::default()
        };
        let mut pool = Vec::new();
        for at in 0..self.wallets.len() {
            let due: Vec<_> =
                self.wallets[at].1.extract_if(.., |_| self.dice.percent(70)).collect();
            let lies = is_rough && self.dice.percent(30);
            let events: Vec<_> = due.into_iter().map(|it| self.answer(it, lies)).collect();
            let (engine, asked) = &mut self.wallets[at];
            events
                .into_iter()
                .chain([Event::Status(status)])
                .for_each(|it| engine.handle(now_ms, it).unwrap());
            let Effects { transfers, questions, .. } = engine.poll(now_ms).unwrap();
            asked.extend(questions);
            pool.extend(transfers.iter().map(|it| (at, it.tag, witnessed(it.body(), it.keys()))));
        }
        if status.settled.is_some() {
            return;
        }
        // A liar keeps a wallet's transfers, calls them rejected, and sends them later.
        let robbed = (is_rough && self.dice.percent(15)).then(|| self.dice.index(4));
        let (kept, pool): (Vec<_>, Vec<_>) = pool.into_iter().partition(|it| Some(it.0) == robbed);
        let late = if self.dice.percent(30) { std::mem::take(&mut self.hoard) } else { Vec::new() };
        let all: Vec<_> = pool
            .iter()
            .map(|it| (it.0 / 2 % LANES, &it.2))
            .chain(late.iter().map(|it| (0, it)))
            .collect();
        let answers = if all.is_empty() { Vec::new() } else { self.head.run(now_ms, &all).0 };
        let lie = Answer::Rejected(Rejection::Spent { by: TransferId([1; 32]) });
        for ((at, tag, _), answer) in
            pool.iter().zip(answers).chain(kept.iter().map(|it| (it, lie)))
        {
            self.wallets[*at].0.handle(now_ms, Event::Answers(vec![(*tag, answer)])).unwrap();
        }
        self.hoard.extend(kept.into_iter().map(|it| it.2));
    }

    fn run(&mut self) -> Result<(), String> {
        for _ in 0..ROUGH_TICKS {
            if self.dice.percent(25) {
                let ending = self.dice.percent(55).then(|| self.draw_ending()).flatten();
                let call = ending.unwrap_or_else(|| self.draw_spending());
                self.calls.push(call);
            }
            for id in 0..self.calls.len() {
                if self.dice.percent(if self.calls[id].told.is_some() { 1 } else { 30 }) {
                    let is_cancel = self.dice.percent(1);
                    self.send(id, is_cancel)?;
                }
            }
            if self.dice.percent(2) {
                let at = self.dice.index(4);
                self.wallets[at] = self.new_wallet(at);
            }
            self.tick(true);
        }
        self.head.settled = self.dice.percent(20).then(|| self.head.saved());
        for _ in 0..CALM_TICKS {
            let open =
                Vec::from_iter((0..self.calls.len()).filter(|id| self.calls[*id].told.is_none()));
            if open.is_empty() {
                return self.check_balances();
            }
            open.into_iter().try_for_each(|id| self.send(id, false))?;
            self.tick(false);
        }
        Err(format!(
            "{:?} never ends",
            self.calls.iter().find(|it| it.told.is_none()).map(|it| &it.order)
        ))
    }

    fn check_balances(&self) -> Result<(), String> {
        let saved = self.calls.iter().filter(|it| matches!(it.told, Some(Ending::Saved(_))));
        for (address, asset) in
            [0, 1].into_iter().flat_map(|firm| ASSETS.map(|it| (address(firm), it)))
        {
            let own = saved
                .clone()
                .flat_map(|it| &it.effects)
                .filter(|it| (it.0, it.1) == (address, asset));
            let due = own.map(|it| it.2).sum::<i128>() + i128::from(FUNDS);
            let has: u64 =
                self.head.entries(Pocket { address, asset }).iter().map(|it| it.amount).sum();
            if due != has.into() {
                return Err(format!("{address} has {has} of {asset:?}, and not {due}"));
            }
        }
        Ok(())
    }
}

#[test]
fn every_order_ends_once_and_the_saved_ones_account_for_every_balance() {
    let seeds = std::env::var("HEADWATER_MARKET_SEEDS").map_or(100, |it| it.parse().unwrap());
    let mut endings = BTreeMap::new();
    for seed in 0..seeds {
        let mut market = Market::new(seed);
        assert_eq!(market.run(), Ok(()), "seed {seed}");
        for Call { order, told, .. } in market.calls {
            let name = match told {
                Some(Ending::Unpaid(why)) => format!("{why:?}"),
                _ => format!("{:?}", order.kind()),
            };
            *endings.entry(name).or_insert(0) += 1;
        }
    }
    assert_eq!(endings.len(), 8 + 6, "all but withdrawals and `stopped`: {endings:?}");
}

#[test]
fn a_wallet_that_never_asks_for_offers_hangs_on_one_that_is_gone() {
    let hangs =
        || (0..20).any(|seed| Market::new(seed).run().is_err_and(|it| it.contains("never ends")));
    assert_eq!(with_mutant("wallet-never-asks-for-offers", hangs), Some(true));
}

#[test]
fn a_thiefs_link_that_pays_the_price_and_keeps_the_goods_is_not_the_order() {
    let offer = Offer {
        taker: address(1),
        price: Some(Price { asset: ASSETS[1], amount: 9 }),
        until: None,
    };
    let offered = Offered::new(Default::default(), Entry::new(5, address(0)), offer);
    let order = Order::ending(offered, Kind::Accept, None, Vec::new()).unwrap();
    let is_it = |goods_to| {
        let (link, mut outputs) =
            (Link::new(order.from, order.from, Vec::new()).taking(Some(offered)), order.outputs());
        outputs[1].address = goods_to;
        let body = link.into_body(Default::default(), Default::default(), Vec::new(), outputs);
        Order::done_by(&body, 0).as_ref() == Some(&order)
    };
    assert_eq!([order.from, outsider("thief")].map(is_it), [true, false]);
    assert_eq!(with_mutant("wallet-reads-one-leg", || is_it(outsider("thief"))), Some(true));
}

#[test]
fn a_transfer_is_not_given_up_as_stuck_while_its_member_is_away() {
    let mut market = Market::new(1);
    (0..100).for_each(|_| market.tick(false));
    let order = Order::new(address(0), Entry::new(5, address(1)).into());
    let request = Request::new("a".into(), Action::Pay(order));
    assert!(market.wallets[0].0.request(request).unwrap().is_ok());
    let now_ms = market.now_ms;
    let sent = (0..100).find_map(|_| {
        for question in std::mem::take(&mut market.wallets[0].1) {
            let answer = market.answer(question, false);
            market.wallets[0].0.handle(now_ms, answer).unwrap();
        }
        let Effects { transfers, questions, .. } = market.wallets[0].0.poll(now_ms).unwrap();
        market.wallets[0].1 = questions;
        transfers.first().map(|it| it.id)
    });

    let (engine, later_ms) = (&mut market.wallets[0].0, now_ms + 60_000);
    engine.handle(now_ms, Event::Disconnected).unwrap();
    engine.poll(later_ms).unwrap();
    engine.handle(later_ms, Event::Connected).unwrap();
    let again = engine.poll(later_ms).unwrap().transfers;
    assert_eq!(again.first().map(|it| it.id), Some(sent.unwrap()));
}

#[test]
fn a_capture_waits_for_no_listing() {
    let is_captured_with_no_listing = || {
        let mut market = Market::new(0);
        market.wallets.truncate(2);
        let end = |market: &mut Market, firm: usize, order| {
            let request = Request::new("order".into(), Action::Pay(order));
            (0..100).find_map(|_| {
                market.wallets[1].1.retain(|it| !matches!(it, Question::Entries { .. }));
                market.tick(false);
                match market.wallets[firm].0.request(request.clone()).unwrap().ok()?.state {
                    State::Ended { ending: Ending::Saved(link), .. } => Some(link),
                    _ => None,
                }
            })
        };
        let offer = Offer { taker: address(1), price: None, until: Some(1000) };
        let reservation = Order::offering(Entry::new(5, address(0)), offer, Vec::new()).unwrap();
        let offered = reservation.offered(end(&mut market, 0, reservation.clone())).unwrap();
        let capture = Order::ending(offered, Kind::Capture, Some(3), Vec::new()).unwrap();
        end(&mut market, 1, capture).is_some()
    };
    assert!(is_captured_with_no_listing());
    assert_eq!(with_mutant("wallet-lists-for-a-capture", is_captured_with_no_listing), Some(false));
}
