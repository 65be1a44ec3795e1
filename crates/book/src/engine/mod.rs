//! The engine: a [reader] of the book, a [payer], and the order of their steps.

mod following;
mod passed_on;
mod payer;
mod reader;
mod stages;

use std::io;

use headwater_format::Assumption;

use self::payer::Payer;
use crate::*;

pub use reader::Reader;
pub use reader::formers::LateSweep;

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
    reader: Reader<R>,
    payer: Payer,
}

/// All that the reader knows can be asked of the engine.
impl<R> std::ops::Deref for Engine<R> {
    type Target = Reader<R>;

    fn deref(&self) -> &Reader<R> {
        &self.reader
    }
}

impl<R: Rows> Engine<R> {
    /// The cache must have a head. `tasks` are the order log's.
    pub fn new(config: Config, cache: Cache<R>, tasks: Vec<Task>) -> io::Result<Self> {
        let payer = Payer::new(config.seed);
        let mut engine = Self { reader: Reader::new(config, cache)?, payer };
        engine.reader.list_addresses();
        engine.reader.review_doubts();
        engine.prepare_again();
        engine.reader.resume_payouts()?;
        tasks.into_iter().try_for_each(|task| engine.resume(task))?;
        Ok(engine)
    }

    /// `now_ms` is a clock that never goes back.
    pub fn handle(&mut self, now_ms: u64, event: Event) -> io::Result<()> {
        (self.reader.now_ms, self.payer.now_ms) = (now_ms, now_ms);
        match event {
            Event::Connected => self.on_connected(),
            Event::Disconnected => {
                self.reader.status.iter_mut().for_each(|it| it.is_saving = false)
            }
            Event::Status(status) => self.reader.on_status(status),
            Event::PayoutNews(news) => self.reader.on_payout_news(news),
            Event::Answers(answers) => self.payer.on_answers(answers),
            Event::Record(bell, proven) if self.payer.setbacks.turn.awaits_record_of(bell) => {
                self.on_bell(bell, proven)
            }
            Event::Record(account, proven) => self.reader.on_record(account, proven),
            Event::Links(page) => self.reader.on_links(page),
            Event::Rounds { has_link, until_ms } => self.reader.on_rounds(has_link, until_ms),
            Event::Spends(page) => self.on_spends(page)?,
            Event::Unreadable => self.reader.on_unreadable(),
            Event::Entries(pocket, coins) => self.payer.on_entries(pocket, coins),
            Event::Offers { ticket, said } => {
                self.on_offers(ticket, &said.assumed(Assumption::OneHonestAnswer))
            }
            Event::Clock { time_ms } => self.payer.on_clock(time_ms),
            Event::Payouts(answer) => self.reader.on_payouts(answer),
            Event::PaidOut(entries) => self.reader.on_paid_out(entries),
            Event::TakeOver => self.set_standing_by(false),
            Event::StandBy => self.set_standing_by(true),
        }
        self.heed_reader();
        self.read_on()
    }

    /// Call it after each batch, and some twenty times a second.
    pub fn poll(&mut self, now_ms: u64) -> io::Result<Effects> {
        (self.reader.now_ms, self.payer.now_ms) = (now_ms, now_ms);
        self.judge_flights()?;
        self.read_on()?;
        self.blame_teller();
        self.prepare()?;
        self.follow_callers();
        self.follow_tokens()?;
        self.review_wholes();
        self.sign_all();
        self.decide_batches()?;
        self.reader.ask_records();
        self.ask_bell();
        self.reader.ask_payouts();
        self.reader.ask_for_history();
        self.reader.ask_for_rounds();
        self.payer.ask_entries();
        self.ask_offers();
        self.reader.write(now_ms >= self.reader.save_due_ms)?;
        self.payer.check_invariants();
        self.payer.last_keys = None;
        self.payer.effects.transfers.extend(self.payer.flights.take_due());
        let mut effects = std::mem::take(&mut self.payer.effects);
        effects.questions.append(&mut self.reader.questions);
        effects.notices.append(&mut self.reader.notices);
        Ok(effects)
    }

    /// Makes the cache durable, and returns all that the order log still needs to hold.
    pub fn save(&mut self) -> io::Result<Vec<Task>> {
        self.reader.must_sync = true;
        self.reader.write(false)?;
        self.payer
            .open
            .values_mut()
            .for_each(|it| it.task.is_begun = self.payer.wholes.is_begun(&it.task));
        Ok(self
            .payer
            .open_in_order()
            .into_iter()
            .map(|key| self.payer.open[&key].task.clone())
            .collect())
    }

    pub fn summary(&self) -> Summary {
        let (read, paid) = (self.reader.counts, self.payer.counts);
        let conflicts = read.conflicts + paid.conflicts;
        Summary {
            standing: self.reader.standing(),
            book: self.reader.memory.book,
            pending: self.payer.open.len(),
            waiting: self.payer.count_waiting(),
            counts: Counts {
                conflicts,
                corrected: read.corrected,
                old_pages: read.old_pages,
                ..paid
            },
            gone_until_ms: self.reader.gone_until_ms(),
            read_through: self.reader.read_through(),
        }
    }
}
