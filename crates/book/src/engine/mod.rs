//! The engine's state, and the order of its steps.

mod accounts;
mod adopting;
mod answers;
mod batches;
mod callers;
mod doubts;
mod endings;
mod facts;
mod formers;
mod gaps;
mod hearsay;
mod heirs;
mod lines;
mod links;
mod lists;
mod memos;
mod offers;
mod preparing;
mod reading;
mod reports;
mod rivals;
mod rota;
mod settlements;
mod signing;
mod splits;
mod suspicions;
mod tasks;
mod tokens;
mod turns;
mod wholes;
mod withdrawals;

use std::collections::HashSet;
use std::io;

use foldhash::HashMap;
use headwater_format::{Address, Assumption, HeadId, TransferId};
use headwater_mutants::mutant;

pub use self::formers::LateSweep;
use crate::flights::Flights;
use crate::memory::{Memory, Sources};
use crate::*;
use lines::Open;
use preparing::Stage;

/// How often the cache is made durable. A power cut costs this much reading.
const SAVE_INTERVAL_MS: u64 = 1000;

/// A question that is asked again and again, one at a time.
#[derive(Default)]
struct Recurring {
    is_asked: bool,
    due_ms: u64,
}

impl Recurring {
    fn begin(&mut self, now_ms: u64) -> bool {
        let is_due = !self.is_asked && now_ms >= self.due_ms;
        self.is_asked |= is_due;
        is_due
    }

    fn rest_until(&mut self, due_ms: u64) {
        *self = Self { is_asked: false, due_ms };
    }
}

/// Give it a batch of requests and events, and then poll it. Every error is the cache's, and ends it.
pub struct Engine<R> {
    is_command: bool,
    stands_by: bool,
    /// Until a link of its own has shown that the book is read to its end, no id is called pending.
    may_have_forgotten: bool,
    disowned: HashSet<TransferId>,
    nonce: u64,
    cache: Cache<R>,
    memory: Memory,
    /// As the cache has it.
    noted: Memory,
    sources: Sources,
    /// The cache's sum at its last durable write.
    saved_sum: u128,
    save_due_ms: u64,
    now_ms: u64,
    status: Option<HeadStatus>,
    accounts: accounts::Accounts,
    stage: Stage,
    preparation: preparing::Preparation,
    reader: reading::Reader,
    doubts: doubts::Doubts,
    facts: facts::Facts,
    open: HashMap<IdHash, Box<Open>>,
    lines: lines::Lines,
    offers: offers::Checks,
    tokens: tokens::Tokens,
    callers: callers::Callers,
    batches: Vec<batches::Batch>,
    wholes: wholes::Wholes,
    clock: signing::HeadClock,
    flights: Flights,
    setbacks: answers::Setbacks,
    withdrawals: withdrawals::Withdrawals,
    counts: Counts,
    effects: Effects,
}

impl<R: Rows> Engine<R> {
    /// The cache must have a head. `tasks` are the order log's.
    pub fn new(config: Config, cache: Cache<R>, tasks: Vec<Task>) -> io::Result<Self> {
        let empty = || io::Error::new(io::ErrorKind::InvalidInput, "the cache has no head");
        let memory = cache.memory()?.ok_or_else(empty)?;
        let mut engine = Self {
            is_command: config.role == Role::Command,
            stands_by: config.role == Role::Standby,
            may_have_forgotten: config.may_have_forgotten && !mutant("wallet-forgets-endings"),
            disowned: config.disowned.into_iter().collect(),
            nonce: config.seed,
            sources: cache.sources()?,
            saved_sum: cache.sum(),
            cache,
            noted: memory.clone(),
            memory,
            save_due_ms: 0,
            now_ms: 0,
            status: None,
            accounts: accounts::Accounts::new(config.signers),
            stage: Stage::Asking,
            preparation: Default::default(),
            reader: Default::default(),
            doubts: Default::default(),
            facts: Default::default(),
            open: HashMap::default(),
            lines: Default::default(),
            offers: Default::default(),
            tokens: Default::default(),
            callers: <_>::default(),
            batches: Vec::new(),
            wholes: Default::default(),
            clock: Default::default(),
            flights: Flights::default(),
            setbacks: Default::default(),
            withdrawals: Default::default(),
            counts: Counts::default(),
            effects: Effects::default(),
        };
        engine.list_addresses();
        engine.review_doubts();
        engine.prepare_again();
        engine.resume_payouts()?;
        tasks.into_iter().try_for_each(|task| engine.resume(task))?;
        Ok(engine)
    }

    /// `now_ms` is a clock that never goes back.
    pub fn handle(&mut self, now_ms: u64, event: Event) -> io::Result<()> {
        self.now_ms = now_ms;
        match event {
            Event::Connected => {
                self.setbacks.connections += 1;
                self.send_all_again()
            }
            Event::Disconnected => self.status.iter_mut().for_each(|it| it.is_saving = false),
            Event::Status(status) => self.on_status(status),
            Event::Answers(answers) => {
                answers.into_iter().for_each(|(tag, answer)| self.flights.answer(tag, answer))
            }
            Event::Record(account, proven) => self.on_record(account, proven),
            Event::Links(page) => self.on_links(page),
            Event::Spends(page) => self.on_spends(page)?,
            Event::Unreadable => self.on_unreadable(),
            Event::Entries(pocket, coins) => self.on_entries(pocket, coins),
            Event::Offers { ticket, said } => {
                self.on_offers(ticket, &said.assumed(Assumption::OneHonestAnswer))
            }
            Event::Clock { time_ms } => self.on_clock(time_ms),
            Event::Payouts(answer) => self.on_payouts(answer),
            Event::PaidOut(entries) => self.on_paid_out(entries),
            Event::TakeOver => self.set_standing_by(false),
            Event::StandBy => self.set_standing_by(true),
        }
        self.read_on()
    }

    /// Call it after each batch, and some twenty times a second.
    pub fn poll(&mut self, now_ms: u64) -> io::Result<Effects> {
        self.now_ms = now_ms;
        self.judge_flights()?;
        self.read_on()?;
        self.blame_teller();
        self.prepare()?;
        self.follow_callers();
        self.follow_tokens()?;
        self.review_wholes();
        self.sign_all();
        self.decide_batches()?;
        self.ask_records();
        self.ask_payouts();
        self.ask_for_history();
        self.ask_entries();
        self.ask_offers();
        self.write(now_ms >= self.save_due_ms)?;
        self.effects.transfers = self.flights.take_due();
        Ok(std::mem::take(&mut self.effects))
    }

    /// Makes the cache durable, and returns all that the order log still needs to hold.
    pub fn save(&mut self) -> io::Result<Vec<Task>> {
        self.saved_sum = !self.cache.sum();
        self.write(true)?;
        self.open.values_mut().for_each(|it| it.task.is_begun = self.wholes.is_begun(&it.task));
        Ok(self.open_in_order().into_iter().map(|key| self.open[&key].task.clone()).collect())
    }

    fn write(&mut self, is_due: bool) -> io::Result<()> {
        for (source, progress) in self.sources.take_changed() {
            self.cache.set_progress(source, progress)?;
        }
        if self.noted != self.memory {
            self.cache.set_memory(&self.memory)?;
            self.noted = self.memory.clone();
        }
        let is_durable = is_due && self.saved_sum != self.cache.sum();
        if is_durable {
            (self.saved_sum, self.save_due_ms) = (self.cache.sum(), self.now_ms + SAVE_INTERVAL_MS);
        }
        match self.cache.write(is_durable) {
            Err(_) if mutant("wallet-ignores-failed-writes") => Ok(()),
            written => written,
        }
    }

    pub fn cache(&self) -> &Cache<R> {
        &self.cache
    }

    /// The cache's sum after the last poll, if it has every ending that was ever told.
    pub fn whole_sum(&self) -> Option<u128> {
        (!self.may_have_forgotten).then(|| self.cache.sum())
    }

    pub fn is_settled(&self) -> bool {
        self.settled().is_some()
    }

    pub fn summary(&self) -> Summary {
        Summary {
            standing: self.standing(),
            book: self.memory.book,
            pending: self.open.len(),
            waiting: self.count_waiting(),
            counts: self.counts,
            gone_until_ms: self.gone_until_ms(),
            read_through: self.read_through(),
        }
    }

    /// See [`HeadStatus::height`].
    pub fn height(&self) -> u64 {
        self.status.map_or(0, |it| it.height)
    }

    fn settled(&self) -> Option<u64> {
        self.status?.settled
    }

    fn head(&self) -> HeadId {
        self.memory.head
    }

    fn scope(&self, account: Address) -> Scope {
        Scope { head: self.head(), account }
    }

    /// The wallet's own book, once it knows which that is.
    fn book(&self) -> Option<Source> {
        self.memory.book.map(|book| Source::Book(self.scope(book)))
    }
}
