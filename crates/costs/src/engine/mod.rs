//! What an order costs a wallet's engine, from its request until it is final.

mod head;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::hint::black_box;
use std::io;

use anyhow::{Result, bail, ensure};
use headwater_book::{
    Action, Cache, Config, Durable, Effects, Ending, Engine, Event, IdHash, Keyed, Order, Reply,
    Report, Request, Role, Rows, Signer, Standing, State, Written, order_log,
};
use headwater_format::{Address, Output, TransferId};
use headwater_ledger::testkit;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::{Distribution, Zipf};

use crate::Costs;
use crate::meter::Meter;
use head::Head;

/// From a poll until the head's answers to it.
const HEAD_POLLS: usize = 10;
const POLL_MS: u64 = 1;
const PATIENCE_MS: u64 = 60_000;
const FIRST_BALANCE: u64 = 1 << 36;
const PAYEES: u32 = 1000;

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub orders: u32,
    /// So many arrive in each millisecond of virtual time.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(1..))]
    pub per_ms: u16,
    /// The payers, of whom a few are far busier than the rest. With 0, the account itself pays.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub sub_accounts: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

pub fn run(options: &Options) -> Result<Costs> {
    let mut wallet = Wallet::pay(options)?;
    wallet.check()?;
    let (orders, polls) = (wallet.requests.len() as u64, wallet.polls);
    let about = format!("{orders} orders, {} transfers, {polls} polls", wallet.head.saved.len());
    Ok(wallet.meter.into_costs(about, [("poll", polls), ("order", orders)]))
}

/// Its writes wait, and are stored outside the meter, as a service stores them on another thread.
#[derive(Default)]
struct Memory {
    rows: RefCell<Written>,
    queued: RefCell<Vec<Written>>,
}

impl Memory {
    fn store(&self) {
        self.rows.borrow_mut().extend(self.queued.take().into_iter().flatten());
    }
}

impl Rows for Memory {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let queued = self.queued.borrow().iter().rev().find_map(|it| it.get(key).cloned());
        Ok(queued.or_else(|| self.rows.borrow().get(key).cloned()))
    }

    fn scan(&self, first: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.store();
        let rows = self.rows.borrow();
        let sorted = BTreeMap::from_iter(rows.iter().filter(|it| it.0[..] >= *first));
        sorted.into_iter().all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&mut self, rows: Written, _: Durable) -> io::Result<()> {
        self.queued.get_mut().push(rows);
        Ok(())
    }
}

struct Wallet {
    engine: Engine<Memory>,
    head: Head,
    meter: Meter,
    now_ms: u64,
    polls: u64,
    /// The head's answers to each of the last polls.
    coming: VecDeque<Vec<Event>>,
    requests: Vec<Request>,
    decided: HashMap<IdHash, Reply>,
}

fn payers(options: &Options, account: Address) -> Vec<Address> {
    (options.sub_accounts.min(1)..=options.sub_accounts).map(|it| account.sub_account(it)).collect()
}

fn requests(options: &Options, payers: &[Address]) -> Vec<Request> {
    let mut rng = StdRng::seed_from_u64(options.seed);
    let ranks = Zipf::new(payers.len() as f64, 0.5).expect("a valid skew");
    let payee = testkit::address(&testkit::key("payee", 0));
    let request = |number| {
        let (from, id) = (payers[ranks.sample(&mut rng) as usize - 1], format!("invoice-{number}"));
        let to = payee.sub_account(rng.random_range(1..=PAYEES));
        let output = Output::new(rng.random_range(1..20_000), to);
        Request::new(id, Action::Pay(Order::new(from, output)))
    };
    (0..options.orders).map(request).collect()
}

impl Wallet {
    fn pay(options: &Options) -> Result<Self> {
        let (owner, key) = (testkit::key("owner", 0), testkit::key("desk", 0));
        let account = Address::new(owner.public(), Some(key.public()));
        let payers = payers(options, account);
        let (head, mut cache) =
            (Head::new(&payers, FIRST_BALANCE), Cache::open(Memory::default())?);
        cache.begin(head.id())?;
        let config = Config {
            role: Role::Service,
            signers: vec![Signer::new(key, account)],
            seed: options.seed,
            may_have_forgotten: false,
            disowned: Vec::new(),
        };
        let mut wallet = Self {
            engine: Engine::new(config, cache, Vec::new())?,
            coming: VecDeque::from(vec![vec![Event::Connected]]),
            head,
            meter: Meter::default(),
            now_ms: 0,
            polls: 0,
            requests: requests(options, &payers),
            decided: HashMap::new(),
        };
        wallet.coming.resize(HEAD_POLLS, Vec::new());
        wallet.poll_until("the start", |it| it.engine.standing() == Standing::Current)?;
        (wallet.meter, wallet.polls) = Default::default();
        let keyed = Vec::from_iter(wallet.requests.iter().cloned().map(Keyed::from));
        let mut keyed = keyed.into_iter().peekable();
        while keyed.peek().is_some() {
            let some = Vec::from_iter(keyed.by_ref().take(options.per_ms.into()));
            wallet.meter.time("request", || wallet.engine.warm_for(some.iter()));
            for request in some {
                let reply = wallet.meter.time("request", || wallet.engine.request(request))?;
                let is_taken = matches!(reply, Ok(Report { state: State::Pending(_), .. }));
                ensure!(is_taken, "a new order is told {reply:?}");
            }
            wallet.poll()?;
        }
        wallet.poll_until("the orders", |it| it.decided.len() == it.requests.len())?;
        Ok(wallet)
    }

    fn poll_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline_ms = self.now_ms + PATIENCE_MS;
        while !is_done(self) {
            ensure!(self.now_ms < deadline_ms, "waited in vain for {what}");
            self.poll()?;
        }
        Ok(())
    }

    fn poll(&mut self) -> Result<()> {
        (self.now_ms, self.polls) = (self.now_ms + POLL_MS, self.polls + 1);
        let Self { engine, head, meter, coming, now_ms, .. } = self;
        for event in coming.pop_front().into_iter().flatten() {
            meter.time("handle", || engine.handle(*now_ms, event))?;
        }
        let Effects { tasks, transfers, questions, decided, .. } =
            meter.time("poll", || engine.poll(*now_ms))?;
        if !tasks.is_empty() {
            meter.time("order log", || black_box(order_log::commit(head.id(), *now_ms, &tasks)));
        }
        engine.cache().rows().store();
        let mut events = head.run(*now_ms, &transfers);
        events.extend(questions.into_iter().map(|it| head.answer(it)).collect::<Result<Vec<_>>>()?);
        coming.push_back(events);
        for (key, reply) in decided {
            ensure!(self.decided.insert(key, reply).is_none(), "an order ended twice");
        }
        Ok(())
    }

    /// Each order has a transfer of its own, a resend says the same, and no other money has moved.
    fn check(&mut self) -> Result<()> {
        let (mut balances, mut used) = (HashMap::<_, i128>::new(), HashSet::new());
        for request in &self.requests {
            let (id, order) = (&request.id, request.action.order().expect("it pays"));
            let reply = &self.decided[&IdHash::of(id)];
            let Some(transfer) = transfer_of(reply) else { bail!("{id} ended as {reply:?}") };
            let is_paid = self.head.saved.get(&transfer) == Some(&order.output.entry());
            ensure!(is_paid && used.insert(transfer), "{id} is not paid by {transfer}");
            let again = self.engine.request(request.clone())?;
            ensure!(transfer_of(&again) == Some(transfer), "a resend of {id} is told {again:?}");
            let amount = i128::from(order.output.amount);
            *balances.entry(order.from).or_insert(FIRST_BALANCE.into()) -= amount;
            *balances.entry(order.output.address).or_default() += amount;
        }
        for (address, due) in balances {
            let has = self.head.balance(address);
            ensure!(i128::from(has) == due, "{address} has {has}, and should have {due}");
        }
        Ok(())
    }
}

fn transfer_of(reply: &Reply) -> Option<TransferId> {
    match reply {
        Ok(Report { state: State::Ended { ending: Ending::Saved(id), .. }, .. }) => Some(*id),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Options = Options { orders: 600, per_ms: 20, sub_accounts: 0, seed: 1 };

    #[test]
    fn orders_are_paid_once_from_an_account_and_from_sub_accounts() {
        for sub_accounts in [0, 200] {
            let costs = run(&Options { sub_accounts, ..SMALL }).unwrap();
            assert_eq!(costs.units[1], ("order", 600));
            assert_eq!(costs.parts.len(), 4, "{costs}");
        }
    }

    #[test]
    fn a_wrong_ending_or_a_payment_too_many_fails_the_run() {
        let mut wallet = Wallet::pay(&SMALL).unwrap();
        let [first, second] = [0, 1].map(|at| IdHash::of(&wallet.requests[at].id));
        let right = wallet.decided.insert(first, wallet.decided[&second].clone()).unwrap();
        assert!(wallet.check().unwrap_err().to_string().contains("is not paid by"));
        wallet.decided.insert(first, right);
        wallet.check().unwrap();
        wallet.requests.pop();
        assert!(wallet.check().unwrap_err().to_string().contains("should have"));
    }
}
