//! The engine's state, and the order of its stages.

mod audit;
mod gap;
mod held;
mod lineage;
mod presence;
mod reading;
mod recheck;
mod reuse;
mod signing;
mod sweeping;
mod tasks;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use crate::flights::Flights;
use crate::memory::Crowd;
use crate::purse::Purse;
use crate::*;
use gap::GapCheck;
use reading::Feed;
use sweeping::Phase;

/// How often the cache is told how far it has got. A crash costs this much reading.
const SAVE_INTERVAL_MS: u64 = 1000;
const PAYOUTS_INTERVAL_MS: u64 = 500;

/// A former address is one too, whose purse and queue stay empty.
struct Account {
    address: Address,
    /// The index of the signer that pays its ids.
    heir: usize,
    /// False if only a sweep ties it to the account.
    is_listed: bool,
    /// Only for a signer's: an address that history ties to it is not read.
    crowd: Option<Crowd>,
    purse: Purse,
    /// Ids to pay, oldest first. One that no longer waits is dropped when it gets to the front.
    queue: VecDeque<IdHash>,
    feed: Feed,
    /// The snapshot whose entries the last sweep took.
    swept_at: u64,
    listed: Option<audit::Listed>,
    /// When this wallet last signed a memo here that has been saved.
    memo_ms: Option<u64>,
}

struct Open {
    task: Task,
    arrival: u64,
    /// Of the transfer that pays it, or that writes its verdict.
    flight: Option<u64>,
    /// Funds count as too little only after this read of the feed.
    first_read: u64,
    /// An unlisted address may have ended it, so it waits for the user to say whose that is.
    held_by: Option<Refusal>,
    /// The account that should write its verdict.
    writer: Option<usize>,
}

impl Open {
    fn is_unsigned(&self) -> bool {
        self.flight.is_none() && self.held_by.is_none()
    }
}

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
    role: Role,
    seed: [u8; 16],
    /// Counts the random values drawn from the seed.
    draws: u64,
    cache: Cache<R>,
    memory: Memory,
    gap_check: GapCheck,
    recheck: Option<recheck::Recheck<R>>,
    save_due_ms: u64,
    now_ms: u64,
    status: Option<HeadStatus>,
    phase: Phase,
    attempts: sweeping::Attempts,
    signers: Vec<Signer>,
    /// The signers' come first.
    accounts: Vec<Account>,
    /// Until a sweep has shown that history is read to its end, no id is called pending.
    may_have_forgotten: bool,
    /// Why it stands by for good.
    bar: Option<Refusal>,
    /// Numbers the reads of all feeds.
    reads: u64,
    open: HashMap<IdHash, Open>,
    /// How many of those each account has.
    open_by_account: HashMap<Option<usize>, usize>,
    arrivals: u64,
    /// By account: ids whose verdict is to be written. Like a queue, it may hold some that no longer wait.
    verdicts: BTreeMap<Option<usize>, VecDeque<IdHash>>,
    /// By `created_at` and arrival: ids that wait for the head's clock.
    early: BTreeSet<(u64, u64, IdHash)>,
    clock: signing::HeadClock,
    payouts: Recurring,
    held_check: Recurring,
    flights: Flights,
    counts: Counts,
    effects: Effects,
}

impl<R: Rows> Engine<R> {
    /// `memory` is the cache's own, or new. `tasks` are the order log's; those that pay must do so
    /// from a signer's address, or a former one.
    pub fn new(
        config: Config,
        cache: Cache<R>,
        memory: Memory,
        tasks: Vec<Task>,
    ) -> io::Result<Self> {
        let mut engine = Self {
            role: config.role,
            seed: config.seed,
            draws: 0,
            signers: config.signers,
            accounts: Vec::new(),
            may_have_forgotten: config.may_have_forgotten && !mutant("wallet-forgets-endings"),
            bar: None,
            cache,
            memory,
            gap_check: GapCheck::Due,
            recheck: None,
            save_due_ms: 0,
            now_ms: 0,
            status: None,
            phase: Phase::StandingBy { was_replaced: false },
            attempts: Default::default(),
            reads: 0,
            open: HashMap::new(),
            open_by_account: HashMap::new(),
            arrivals: 0,
            verdicts: BTreeMap::new(),
            early: BTreeSet::new(),
            clock: Default::default(),
            payouts: Recurring::default(),
            held_check: Recurring::default(),
            flights: Flights::default(),
            counts: Counts::default(),
            effects: Effects::default(),
        };
        engine.list_accounts();
        engine.take_over_listed_endings()?;
        for mut task in tasks {
            if engine.named_record(task.key, &task.id)?.is_none() {
                // That key may be a thief's, and any other payee would not be what was ordered.
                if task
                    .order
                    .as_ref()
                    .is_some_and(|it| it.pays_replaced_owner(engine.present(it.from)))
                {
                    task.verdict.get_or_insert(Unpaid::Cancelled);
                }
                engine.keep(task)?;
            }
        }
        if engine.role != Role::Standby {
            engine.take_over();
        }
        Ok(engine)
    }

    /// `now_ms` is a clock that never goes back.
    pub fn handle(&mut self, now_ms: u64, event: Event) -> io::Result<()> {
        self.now_ms = now_ms;
        match event {
            Event::Linked => self.flights.send_all_again(),
            Event::Status(status) => self.on_status(status),
            Event::Answers(answers) => {
                answers.into_iter().try_for_each(|(tag, answer)| self.on_answer(tag, answer))?
            }
            Event::Entries { account, sweep, snapshot, coins } => {
                self.on_entries(account, sweep, snapshot, coins)
            }
            Event::Feed { .. } if self.gap_check == GapCheck::Asked => self.on_gap_checked(None),
            Event::Feed { account, page } => self.on_page(account, page)?,
            Event::Gone { account, first, until_ms } => match self.gap_check {
                GapCheck::Asked => self.on_gap_checked(Some(until_ms)),
                _ => self.on_gone(account, first, until_ms),
            },
            Event::Clock { time_ms } => self.on_clock(time_ms),
            Event::Payouts { snapshot, count, final_below } => {
                self.memory.payouts.advance(snapshot, count, final_below);
                self.payouts.rest_until(now_ms + PAYOUTS_INTERVAL_MS);
            }
            Event::TakeOver => self.take_over(),
        }
        Ok(())
    }

    /// Call it after each batch, and some twenty times a second.
    pub fn poll(&mut self, now_ms: u64) -> io::Result<Effects> {
        self.now_ms = now_ms;
        self.compare_old_records()?;
        self.advance()?;
        if matches!(self.phase, Phase::Paying) {
            self.sign_all();
        }
        self.ask_feeds();
        if self.memory.payouts.are_awaited() && self.payouts.begin(now_ms) {
            self.effects.questions.push(Question::Payouts);
        }
        if now_ms >= self.save_due_ms && self.note_memory()? {
            self.cache.write(true)?;
        }
        self.cache.write(false)?;
        self.effects.transfers = self.flights.take_due(now_ms);
        Ok(std::mem::take(&mut self.effects))
    }

    /// Makes the cache durable, and returns all that the order log still needs to hold.
    pub fn save(&mut self) -> io::Result<Vec<Task>> {
        self.note_memory()?;
        self.cache.write(true)?;
        Ok(self.open_in_order().into_iter().map(|key| self.open[&key].task.clone()).collect())
    }

    pub fn cache(&self) -> &Cache<R> {
        &self.cache
    }

    /// The cache's sum after the last poll, if it has every ending that was ever told.
    pub fn whole_sum(&self) -> Option<u128> {
        (!self.may_have_forgotten).then(|| self.cache.sum())
    }

    /// False if the cache has it already.
    fn note_memory(&mut self) -> io::Result<bool> {
        self.save_due_ms = self.now_ms + SAVE_INTERVAL_MS;
        self.note_held_entries();
        let is_news = self.cache.memory()?.as_ref() != Some(&self.memory);
        if is_news {
            self.cache.set_memory(&self.memory)?;
        }
        Ok(is_news)
    }

    pub fn summary(&self) -> Summary {
        let mut accounts: Vec<_> = (self.paying_accounts().iter())
            .map(|Account { purse, .. }| AccountSummary {
                available: purse.worth(),
                free_entries: purse.free_entries(),
                queued: 0,
            })
            .collect();
        for open in self.open.values().filter(|open| open.flight.is_none()) {
            self.account_of(&open.task).inspect(|index| accounts[*index].queued += 1);
        }
        Summary {
            standing: self.standing(),
            pending: self.open.len(),
            counts: self.counts,
            gone_until_ms: self.memory.gone_until_ms,
            read_through: self.read_through(),
            accounts,
        }
    }

    fn account_of(&self, task: &Task) -> Option<usize> {
        self.heir_of(task.order.as_ref()?.from)
    }

    fn paying_accounts(&self) -> &[Account] {
        &self.accounts[..self.signers.len()]
    }

    fn bookmark(&mut self, address: Address) -> &mut Bookmark {
        self.memory.bookmarks.get_mut(&address).expect("every account has a bookmark")
    }

    fn draw<const BYTES: usize>(&mut self) -> [u8; BYTES] {
        self.draws += 1;
        short_hash("wallet draw", &(self.seed, self.draws))
    }
}
