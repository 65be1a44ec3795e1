//! Wallets, their ways to the head, and virtual time.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use headwater_book::order_log;
use headwater_book::*;
use headwater_format::{
    Address, Answer, Entry, Invalid, Offered, PublicKey, Refusal as Refused, SecretKey, Transfer,
    TransferId,
};

use super::disk::{Disk, SharedDisk};
use super::gaps::Gaps;
use super::head::{Head, LANES, witnessed};
use super::invoices::Invoices;
use super::scene::Known;
use crate::agenda::Agenda;
use crate::dice::Dice;
use crate::findings::Fingerprint;
use crate::{Paths, Verdict, cast};

pub const SECOND_US: u64 = 1_000_000;
const START_MS: u64 = 1_800_000_000_000;
const TICK_US: u64 = 100_000;
const BLOCK_US: u64 = SECOND_US;

pub fn key(role: &'static str, number: usize) -> Arc<SecretKey> {
    type Keys = std::cell::RefCell<BTreeMap<(&'static str, usize), Arc<SecretKey>>>;
    thread_local!(static KEYS: Keys = Keys::default());
    KEYS.with_borrow_mut(|keys| {
        keys.entry((role, number)).or_insert_with(|| cast::key(role, number).into()).clone()
    })
}

pub fn owner() -> PublicKey {
    key("owner", 0).public()
}

/// One of the firm's, with its first key.
pub fn account(number: usize) -> Signer {
    let key = key("account", number);
    let address = Address::new(owner(), Some(key.public()));
    Signer { key, address, formers: Vec::new(), since: 0, former_since: 0, lacks_old_ids: false }
}

/// One that is somebody else's.
pub fn outsider(role: &'static str) -> Address {
    Address::owner_only(key(role, 0).public())
}

/// One run of a wallet, and one of its connections.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Run {
    pub wallet: usize,
    number: u64,
    connection: u64,
    member: usize,
}

pub enum Step {
    Tick(Run),
    Ask(Run, Question),
    Tell(Run, Event),
    Submit(Run, Vec<Unsigned>),
    /// By a slow member, unless the connection has ended.
    Read(Run, Unsigned),
    Round,
    Block,
}

#[derive(Default)]
pub struct Wallet {
    pub engine: Option<Engine<SharedDisk>>,
    pub disk: SharedDisk,
    /// Ids that a story sends past the checks.
    pub load: std::collections::BTreeSet<IdHash>,
    pub run: Run,
    pub is_command: bool,
    pub signers: Vec<Signer>,
    pub disowned: Vec<TransferId>,
    /// That of the manifest in its file.
    pub edition: u32,
    pub stands_by: bool,
    pub commits: u64,
    pub frozen_until_us: u64,
    pub known: Known,
    /// The member that gets its transfers, and until when the second does.
    pub turn: usize,
    pub turn_until_us: u64,
    /// That one answers questions, and takes no transfers.
    pub is_second_deaf: bool,
    /// It has no ledger, and was last told that the head has settled.
    pub needs_ledger: bool,
    /// Its first member lists no entries, and refuses each transfer that spends any.
    pub is_denied_money: bool,
    /// Its members show the book's bell as it was at the start.
    pub hears_no_bell: bool,
    /// Its first member lies.
    pub is_lied_to: bool,
    pub has_heard_lies: bool,
    /// All its members show the head as it was at this snapshot.
    pub shown_through: Option<u64>,
    /// Its transfers take so much longer to reach the head.
    pub lag_us: u64,
    /// Its member takes so long to read each transfer, as it does once a token's have failed.
    pub reading_us: u64,
    /// How many it has sent that the member has yet to read.
    pub unread: usize,
    /// What one of two members adds to each listing and shows open, and which.
    pub padding: Vec<Coin>,
    pub false_offers: Vec<Offered>,
    pub padder: usize,
    /// In this run: what it was denied of history, and whether it has got to pay.
    pub denied: Gaps,
    pub has_paid: bool,
    /// Its transfers arrive in order.
    sent_until_us: u64,
    ids: BTreeMap<IdHash, String>,
    batches: BTreeMap<u64, Vec<Request>>,
}

struct Submission {
    from: Option<(Run, u64)>,
    lane: usize,
    transfer: Transfer,
    /// Its member has called it pending, and so keeps it while it lacks room.
    is_logged: bool,
}

pub struct World {
    pub dice: Dice,
    pub agenda: Agenda<Step>,
    pub paths: Paths,
    pub fingerprint: Fingerprint,
    is_traced: bool,
    pub head: Head,
    /// The head before, and whether the firm has its archive.
    pub last_head: Option<(Head, bool)>,
    pub invoices: Invoices,
    /// As the operator would list them now.
    pub signers: Vec<Signer>,
    pub disowned: Vec<TransferId>,
    pub edition: u32,
    /// When the main ledger took the head's last stay.
    pub stay_ms: u64,
    /// A thief's links that adopt what nobody can read, each with its time.
    pub riddles: Vec<(TransferId, u64)>,
    /// An old journal has an ending that a member made up.
    pub has_false_hearsay: bool,
    pub keys_made: usize,
    pub wallets: Vec<Wallet>,
    pub backups: Vec<Disk>,
    /// What `wallet init` must begin with, until the book has adopted it.
    pub first_disk: Option<Disk>,
    /// A wallet that lists everything has become current in this head.
    pub has_adopted: bool,
    pub has_unadopted_memos: bool,
    pool: Vec<Submission>,
    is_round_due: bool,
    /// All that was ever signed, which a liar may send at any time.
    pub hoard: Vec<Transfer>,
    pub longest_delay_us: u64,
    pub skew_ms: i64,
    pub stalled_until_us: u64,
    /// Until then, no member answers a question.
    pub silent_until_us: u64,
    pub is_rough: bool,
    /// Callers also withdraw in bulk, and trade.
    pub is_diverse: bool,
    pub has_bold_thief: bool,
    pub is_besieged: bool,
    pub is_divided: bool,
    /// A wallet's first member is the firm's own, while it does not lie.
    pub has_own_member: bool,
    pub pays_out: bool,
    pub is_ledger_down: bool,
    pub is_calm: bool,
    pub feigns_gaps: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let head = Head::new(0, dice.one_of(&[1_000_000, 1_000_000, 96]), true);
        let mut agenda = Agenda::new();
        agenda.after(BLOCK_US, Step::Block);
        Self {
            agenda,
            paths: Paths::default(),
            fingerprint: Fingerprint::default(),
            is_traced: std::env::var_os("HEADWATER_SIM_TRACE").is_some(),
            head,
            last_head: None,
            invoices: Invoices::default(),
            signers: (0..=dice.index(3)).map(account).collect(),
            disowned: Vec::new(),
            edition: 0,
            stay_ms: 0,
            riddles: Vec::new(),
            has_false_hearsay: false,
            wallets: (0..=dice.index(3)).map(|_| Wallet::default()).collect(),
            keys_made: 0,
            backups: Vec::new(),
            first_disk: None,
            has_adopted: false,
            has_unadopted_memos: false,
            pool: Vec::new(),
            is_round_due: false,
            hoard: Vec::new(),
            longest_delay_us: dice.up_to(200_000),
            skew_ms: dice.one_of(&[0, 0, -1500, 1500]),
            stalled_until_us: 0,
            silent_until_us: 0,
            is_rough: super::rough::is_rough(seed),
            is_diverse: super::rough::is_diverse(seed),
            has_bold_thief: super::thief::is_bold(seed),
            is_besieged: super::thief::is_besieged(seed),
            is_divided: super::thief::is_divided(seed),
            has_own_member: !seed.is_multiple_of(3),
            pays_out: true,
            is_ledger_down: false,
            is_calm: false,
            feigns_gaps: false,
            dice,
        }
    }

    pub fn trace(&self, what: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:10.3} {}", self.agenda.now_us() as f64 / 1e6, what());
        }
    }

    pub fn wall_ms(&self) -> u64 {
        START_MS + self.agenda.now_us() / 1000
    }

    pub fn delay_us(&mut self) -> u64 {
        self.dice.up_to(self.longest_delay_us)
    }

    pub fn is_stalled(&self) -> bool {
        self.agenda.now_us() < self.stalled_until_us
    }

    pub fn run_us(&mut self, duration_us: u64) -> Verdict {
        let end_us = self.agenda.now_us() + duration_us;
        while let Some(step) = self.agenda.next_by(end_us) {
            self.step(step)?;
        }
        Ok(())
    }

    fn is_running(&self, run: Run) -> bool {
        let wallet = &self.wallets[run.wallet];
        wallet.engine.is_some() && wallet.run.number == run.number
    }

    fn step(&mut self, step: Step) -> Verdict {
        match step {
            Step::Tick(run) | Step::Tell(run, _) | Step::Ask(run, _) if !self.is_running(run) => {}
            Step::Tick(run) | Step::Tell(run, _) if self.is_frozen(run.wallet) => {
                self.agenda.at(self.wallets[run.wallet].frozen_until_us, step)
            }
            Step::Tick(run) => {
                self.agenda.after(TICK_US, Step::Tick(run));
                if self.head.is_settling {
                    let not_final_ms = self.head.settled.map_or(self.wall_ms(), |_| 0);
                    let news = PayoutNews { is_on_tip: true, not_final_ms };
                    self.tell(run.wallet, Event::PayoutNews(news))?;
                }
                let status = self.status_for(run.wallet);
                self.tell(run.wallet, Event::Status(status))?;
            }
            Step::Tell(run, Event::Answers(_)) if run != self.wallets[run.wallet].run => {}
            Step::Tell(run, event) => self.tell(run.wallet, event)?,
            Step::Ask(..) if self.agenda.now_us() < self.silent_until_us => {
                self.agenda.at(self.silent_until_us, step)
            }
            Step::Ask(run, question) => {
                match (self.answer(run.wallet, &question)?, self.delay_us()) {
                    (Some(answer), delay_us) => {
                        self.agenda.after(delay_us, Step::Tell(run, answer))
                    }
                    (None, delay_us) => {
                        self.agenda.after(TICK_US + delay_us, Step::Ask(run, question))
                    }
                }
            }
            Step::Read(run, _) if run != self.wallets[run.wallet].run => {}
            Step::Read(run, transfer) => {
                self.wallets[run.wallet].unread -= 1;
                self.take_in(run, transfer)
            }
            Step::Submit(run, transfers) => {
                transfers.into_iter().for_each(|it| self.take_in(run, it))
            }
            Step::Round => self.run_pool()?,
            Step::Block => {
                self.agenda.after(BLOCK_US, Step::Block);
                self.head.height += 1;
                if self.pays_out && self.dice.percent(50) {
                    let all = self.head.header().withdrawals.count;
                    let is_partial = self.is_rough && !self.is_calm;
                    let count =
                        if is_partial { self.dice.within(self.head.paid_out..=all) } else { all };
                    self.head.pay_out_below(count);
                }
                self.want_round();
            }
        }
        Ok(())
    }

    pub fn is_frozen(&self, wallet: usize) -> bool {
        self.agenda.now_us() < self.wallets[wallet].frozen_until_us
    }

    /// On whatever its disk has.
    pub fn start(&mut self, index: usize, role: Role, mut signers: Vec<Signer>) {
        self.trace(|| format!("wallet {index} starts as {role:?} with {} accounts", signers.len()));
        let (head, disk) = (self.head.id, self.wallets[index].disk.clone());
        disk.0.borrow_mut().failure = None;
        let mut cache = Cache::open(disk.clone()).unwrap_or_else(|_| {
            self.paths.reach("wallet: a damaged cache is set aside");
            disk.0.borrow_mut().forget_rows();
            Cache::open(disk.clone()).expect("it is empty")
        });
        if cache.head().expect("it was checked").is_none() {
            if self.first_disk.is_some() {
                self.wallets[index].disk = self.new_disk();
                return self.start(index, role, signers);
            }
            cache.begin(head).expect("the disk takes every write");
        }
        let archived_ms = self.last_head.as_ref().and_then(|it| it.0.settled_ms.filter(|_| it.1));
        let noted_ms = disk.0.borrow().earlier_settled_ms;
        if let Some(time_ms) = archived_ms.or(noted_ms) {
            cache.note_earlier_settlement(time_ms).expect("the disk takes every write");
        }
        let may_have_forgotten = disk.0.borrow().seal.is_some_and(|it| it != Some(cache.sum()));
        let tasks = order_log::read::<Task>(&disk.0.borrow().orders).tasks;
        disk.0.borrow_mut().orders = order_log::commit(head, 0, &tasks);
        // A command has no file of orders.
        let tasks = if role == Role::Command { Vec::new() } else { tasks };
        // The shell does not start unless the file lists the address of each pending order.
        for signer in &mut signers {
            let known = self
                .signers
                .iter()
                .filter(|it| it.address == signer.address)
                .flat_map(|it| &it.formers);
            let orders = || tasks.iter().filter_map(|it| it.order.as_ref());
            if known.clone().any(|former| orders().any(|it| it.from.account() == *former)) {
                signer.formers = known.copied().collect();
            }
        }
        let config = Config {
            role,
            signers: signers.clone(),
            seed: self.dice.any(),
            may_have_forgotten,
            disowned: self.disowned.clone(),
        };
        let ids = tasks.iter().map(|task| (task.key, task.id.clone())).collect();
        let mut engine = Engine::new(config, cache, tasks).expect("its cache was checked");
        if role != Role::Command {
            engine.note_start(self.wall_ms());
        }
        let old = &self.wallets[index];
        let run = Run { wallet: index, number: old.run.number + 1, ..Run::default() };
        // A journal keeps them, and every other run finds them lost.
        let records = headwater_inquiry::Records::default();
        if old.known.head == Some(head) && run.number.is_multiple_of(2) {
            records.recall(old.known.records.oldest_first());
        }
        self.wallets[index] = Wallet {
            ids,
            engine: Some(engine),
            is_command: role == Role::Command,
            stands_by: role == Role::Standby,
            disowned: self.disowned.clone(),
            edition: self.edition,
            known: Known {
                owners: signers.iter().map(|it| it.address.owner).collect(),
                records,
                head: Some(head),
                ..Known::default()
            },
            is_lied_to: old.is_lied_to,
            disk,
            run,
            signers,
            commits: 1,
            ..Wallet::default()
        };
        self.agenda.after(0, Step::Tick(run));
    }

    /// What `wallet init` makes.
    pub fn new_disk(&self) -> SharedDisk {
        // `wallet init` seals only a head's first journal. In a first head, a wallet must be right anyway.
        let later = || Disk::with_seal(self.last_head.as_ref().map(|_| None));
        SharedDisk::new(self.first_disk.clone().unwrap_or_else(later))
    }

    pub fn reconnect(&mut self, wallet: usize) {
        if std::mem::take(&mut self.wallets[wallet].unread) > 0 {
            self.wallets[wallet].sent_until_us = 0;
        }
        self.wallets[wallet].run.connection += 1;
        self.wallets[wallet].run.member = self.wallets[wallet].turn;
        self.agenda.after(0, Step::Tell(self.wallets[wallet].run, Event::Connected));
    }

    pub fn tell(&mut self, wallet: usize, event: Event) -> Verdict {
        if !matches!(event, Event::Status(_) | Event::PayoutNews(_)) {
            self.trace(|| format!("wallet {wallet} hears {:.300}", format!("{event:?}")));
        }
        let now_ms = self.agenda.now_us() / 1000;
        if matches!(event, Event::TakeOver | Event::StandBy) {
            self.wallets[wallet].stands_by = matches!(event, Event::StandBy);
        }
        let done = self.work(wallet, |engine| engine.handle(now_ms, event));
        done.map_or(Ok(()), |((), effects)| self.release(wallet, effects))
    }

    pub fn engine(&mut self, wallet: usize) -> &mut Engine<SharedDisk> {
        self.wallets[wallet].engine.as_mut().expect("it runs")
    }

    /// One batch and its poll. As in the shell, nothing of it leaves if the journal fails.
    fn work<T>(
        &mut self,
        wallet: usize,
        batch: impl FnOnce(&mut Engine<SharedDisk>) -> io::Result<T>,
    ) -> Option<(T, Effects)> {
        let (now_ms, engine) = (self.agenda.now_us() / 1000, self.wallets[wallet].engine.as_mut()?);
        let done = batch(engine).and_then(|it| Ok((it, engine.poll(now_ms)?)));
        let decided = done.iter().flat_map(|it| &it.1.decided);
        decided.for_each(|it| self.fingerprint.mix(format!("{it:?}")));
        self.fingerprint.mix(engine.cache().sum());
        done.inspect_err(|error| self.stop_for(wallet, error)).ok()
    }

    pub fn stop_for(&mut self, wallet: usize, error: &io::Error) {
        assert_eq!(error.kind(), io::ErrorKind::StorageFull, "its cache was checked");
        self.trace(|| format!("wallet {wallet} cannot write its journal"));
        self.paths.reach("wallet: its journal refuses a write");
        self.wallets[wallet].engine = None;
    }

    /// None if the wallet is not there to answer.
    pub fn request(&mut self, wallet: usize, request: Request) -> Verdict<Option<Reply>> {
        if self.is_frozen(wallet) || self.wallets[wallet].engine.is_none() {
            return Ok(None);
        }
        self.note_request(wallet, &request);
        let Some((reply, effects)) = self.work(wallet, |it| it.request(request.clone())) else {
            return Ok(None);
        };
        self.check_reply(wallet, &request, &reply)?;
        self.release(wallet, effects).map(|()| Some(reply))
    }

    pub fn request_whole(&mut self, wallet: usize, requests: Vec<Request>) -> Verdict {
        self.hand_over(wallet, requests, None)
    }

    /// With no `rest`, the batch is a caller's.
    pub fn hand_over(
        &mut self,
        wallet: usize,
        requests: Vec<Request>,
        rest: Option<Rest>,
    ) -> Verdict {
        if self.is_frozen(wallet) || self.wallets[wallet].engine.is_none() {
            return Ok(());
        }
        requests.iter().for_each(|request| self.note_request(wallet, request));
        let ticket = self.dice.any();
        self.wallets[wallet].batches.insert(ticket, requests.clone());
        self.engine(wallet).request_whole(ticket, requests, rest);
        self.work(wallet, |_| Ok(())).map_or(Ok(()), |((), effects)| self.release(wallet, effects))
    }

    fn note_request(&mut self, wallet: usize, request: &Request) {
        self.wallets[wallet].ids.insert(IdHash::of(&request.id), request.id.clone());
        self.invoices.note_request(request, &self.head);
    }

    fn release(&mut self, index: usize, effects: Effects) -> Verdict {
        let (now_ms, wallet) = (self.wall_ms(), &mut self.wallets[index]);
        let (engine, run) = (wallet.engine.as_mut().expect("it runs"), wallet.run);
        let Effects { tasks, transfers, questions, decided, batches, notices, .. } = effects;
        let mut disk = wallet.disk.0.borrow_mut();
        disk.is_narrow |= wallet.signers.len() < self.signers.len();
        disk.seal = Some(engine.whole_sum());
        if !tasks.is_empty() && !wallet.is_command {
            disk.orders.extend(order_log::commit(self.head.id, wallet.commits, &tasks));
            tasks.iter().for_each(|it| _ = disk.taken_ms.entry(it.id.clone()).or_insert(now_ms));
            disk.taken.extend(tasks.into_iter().map(|task| task.id));
            wallet.commits += 1;
        }
        drop(disk);
        let lists_all =
            wallet.signers.iter().map(|it| it.address).eq(self.signers.iter().map(|it| it.address));
        let book = engine.summary().book;
        let has_book = self.signers.iter().all(|it| self.head.record(it.address).book == book);
        let Summary { standing, pending, .. } = engine.summary();
        let pays = standing == Standing::Current && !engine.is_settled();
        wallet.has_paid |= pays;
        if lists_all && has_book && pays {
            (self.has_adopted, self.has_unadopted_memos) = (true, false);
            self.first_disk.take_if(|_| pending == 0 && !wallet.is_command);
        }
        if notices.contains(&Notice::CaughtUp) {
            self.note_caught_up(index);
        }
        transfers.iter().try_for_each(|it| self.check_signed(index, &it.body()))?;
        for question in questions {
            if let Question::Links { book: of, .. } | Question::Spends { of, .. } = question {
                require!(W3, !of.account.is_sub_account(), "it asks what no member answers");
            }
            self.trace(|| format!("wallet {index} asks {:.200}", format!("{question:?}")));
            let delay_us = self.delay_us();
            self.agenda.after(delay_us, Step::Ask(run, question));
        }
        if self.wallets[index].reading_us > 0 {
            for transfer in transfers {
                let wallet = &mut self.wallets[index];
                wallet.sent_until_us =
                    wallet.sent_until_us.max(self.agenda.now_us()) + wallet.reading_us;
                wallet.unread += 1;
                self.agenda.at(wallet.sent_until_us, Step::Read(run, transfer));
            }
        } else if !transfers.is_empty() {
            self.trace(|| {
                format!(
                    "wallet {index} sends {:x?}",
                    transfers.iter().map(|it| it.tag).collect::<Vec<_>>()
                )
            });
            let arrival_us = (self.agenda.now_us() + self.delay_us() + self.wallets[index].lag_us)
                .max(self.wallets[index].sent_until_us);
            self.wallets[index].sent_until_us = arrival_us;
            self.agenda.at(arrival_us, Step::Submit(run, transfers));
        }
        for (ticket, outcome) in batches {
            let requests =
                self.wallets[index].batches.remove(&ticket).expect("a batch has one outcome");
            self.check_batch(index, &requests, outcome)?;
        }
        for (key, reply) in decided {
            if self.wallets[index].load.remove(&key) {
                continue;
            }
            let id = self.wallets[index].ids[&key].clone();
            let request = Request {
                created_at_ms: self.invoices.all[&id].created_at_ms,
                ..Request::new(id, Action::Look)
            };
            self.check_reply(index, &request, &reply)?;
        }
        notices.iter().try_for_each(|notice| self.check_notice(index, notice))?;
        notices.into_iter().for_each(|notice| self.note(index, notice));
        Ok(())
    }

    fn note(&mut self, wallet: usize, notice: Notice) {
        self.trace(|| format!("wallet {wallet}: {notice:?}"));
        let path = match notice {
            Notice::CaughtUp | Notice::LongRead(_) => return,
            Notice::Clogged => return self.reconnect(wallet),
            Notice::DisputedListing => {
                self.leave_member(wallet);
                "wallet: two members differ, and it leaves the one in use"
            }
            Notice::OtherSpender(_) => "wallet: another spender took its entries",
            Notice::SecondPayment(_) => "wallet: an id that has ended is paid by another",
            Notice::OtherWriter { .. } => "wallet: another writer took its tip",
            Notice::Barred(Bar::Key(_)) => "wallet: its key has been replaced",
            Notice::Barred(Bar::UnlistedBook(_)) => "wallet: it does not list its book",
            Notice::Barred(Bar::OtherBook(_)) => "wallet: its accounts have two books",
            Notice::Barred(Bar::OpenBook(_)) => "wallet: a book to adopt is open",
            Notice::Barred(Bar::Moved(_)) => "wallet: its account was swept away",
            Notice::Barred(Bar::UnlistedFormer(..)) => "wallet: a former address is not listed",
            Notice::Barred(Bar::Served(..)) => "wallet: a command leaves memos to the service",
            Notice::Barred(Bar::GoneOn) => "wallet: a stay has paid its outside owner out",
            Notice::HistoryGone { .. } => "wallet: history that it needs is gone",
            Notice::UnreadAdoption { .. } => "wallet: an adoption cannot be read",
            Notice::FalseLinks => "wallet: a member's links are no chain",
            Notice::Corrected(_) => "wallet: an old ending is corrected",
            Notice::Dropped { id } => {
                self.wallets[wallet].disk.0.borrow_mut().taken.remove(&id);
                self.wallets[wallet].disk.0.borrow_mut().taken_ms.remove(&id);
                "wallet: a pending order is given up"
            }
        };
        self.paths.reach(path);
    }

    fn answer_with(&mut self, run: Run, tag: u64, answer: Answer) {
        let last = self.stop_of(run.wallet).map_or(u64::MAX, |it| it.1);
        if matches!(answer, Answer::Saved { snapshot } if snapshot > last) {
            return;
        }
        // The shell takes time to prove it.
        let proof_us = if matches!(answer, Answer::Saved { .. }) { self.delay_us() } else { 0 };
        let delay_us = self.delay_us() + proof_us;
        self.agenda.after(delay_us, Step::Tell(run, Event::Answers(vec![(tag, answer)])));
    }

    fn take_in(&mut self, run: Run, unsigned: Unsigned) {
        self.fingerprint.mix((self.agenda.now_us(), unsigned.id));
        let transfer = witnessed(unsigned.body(), unsigned.keys());
        self.hoard.push(transfer.clone());
        let is_late = transfer.body.valid_until.is_some_and(|it| it + 1 < self.head.height);
        let refusal = match self.head.outcome(unsigned.id, &transfer.body) {
            _ if run.member == 0 && self.lies_to(run.wallet) => {
                self.false_answer(run.wallet, unsigned.id)
            }
            _ if run.member == 0
                && self.wallets[run.wallet].is_denied_money
                && !transfer.body.outputs.is_empty() =>
            {
                Some(Answer::for_invalid(Invalid::InputMissing))
            }
            Some(outcome) => Some(outcome),
            None if is_late => Some(Answer::Refused(Refused::Stalled)),
            None if self.is_stalled() && self.dice.percent(70) => {
                Some(Answer::Refused(Refused::Stalled))
            }
            None if !self.is_calm && self.dice.percent(2) => Some(Answer::Refused(Refused::Busy)),
            None => None,
        };
        if let Some(answer) = refusal {
            return self.answer_with(run, unsigned.tag, answer);
        }
        let is_logged = self.dice.percent(20);
        if is_logged {
            self.agenda
                .after(0, Step::Tell(run, Event::Answers(vec![(unsigned.tag, Answer::Pending)])));
        }
        self.pool.push(Submission {
            from: Some((run, unsigned.tag)),
            lane: run.wallet % LANES,
            transfer,
            is_logged,
        });
        self.want_round();
    }

    /// For the next round, from somebody who awaits no answer.
    pub fn submit(&mut self, transfer: Transfer) {
        let lane = self.dice.index(LANES);
        self.pool.push(Submission { from: None, lane, transfer, is_logged: false });
        self.want_round();
    }

    pub fn deposit(&mut self, address: Address, amount: u64) {
        self.head.deposit(Entry::new(amount, address));
        self.want_round();
    }

    pub fn want_round(&mut self) {
        if (!self.pool.is_empty() || self.head.has_news())
            && !std::mem::replace(&mut self.is_round_due, true)
        {
            let due_us = self.agenda.now_us().max(self.stalled_until_us) + self.delay_us();
            self.agenda.at(due_us, Step::Round);
        }
    }

    fn run_pool(&mut self) -> Verdict {
        self.is_round_due = false;
        let pool = std::mem::take(&mut self.pool);
        let answers =
            self.run_round(&pool.iter().map(|it| (it.lane, &it.transfer)).collect::<Vec<_>>())?;
        for (submission, answer) in pool.into_iter().zip(answers) {
            let lacks_room = matches!(
                answer,
                Answer::Refused(Refused::Invalid(
                    Invalid::UnpaidListFull | Invalid::TooManyEntries
                ))
            );
            self.paths.reach_if(
                answer == Answer::for_invalid(Invalid::UnpaidListFull),
                "wallet: a withdrawal lacks room",
            );
            self.paths.reach_if(
                answer == Answer::for_invalid(Invalid::TooManyEntries),
                "wallet: a split lacks room",
            );
            match submission.from {
                _ if lacks_room && submission.is_logged => self.pool.push(submission),
                Some((run, tag)) => self.answer_with(run, tag, answer),
                None => {}
            }
        }
        Ok(())
    }

    pub fn run_round(&mut self, transfers: &[(usize, &Transfer)]) -> Verdict<Vec<Answer>> {
        if self.head.settled.is_some() {
            let outcome = |it: &(_, &Transfer)| {
                self.head.outcome(it.1.id(), &it.1.body).expect("it has settled")
            };
            return Ok(transfers.iter().map(outcome).collect());
        }
        let (answers, applied) =
            self.head.run(self.wall_ms().saturating_add_signed(self.skew_ms), transfers);
        for it in &applied {
            self.trace(|| {
                let note = it.body.link().map(|link| {
                    (
                        format!("{:.4}", link.book.account.unwrap_or(link.book.owner).to_string()),
                        Note::read(&link.note),
                    )
                });
                let outputs: Vec<_> = it
                    .body
                    .outputs
                    .iter()
                    .map(|it| (it.amount, String::from_utf8_lossy(&it.reference)))
                    .collect();
                format!(
                    "snapshot {}: {:.8} {:.200} {outputs:?}",
                    self.head.saved(),
                    it.id.to_string(),
                    format!("{note:?}")
                )
            });
        }
        self.invoices.on_round(&self.head, &applied).map(|()| answers)
    }

    /// In a round of its own. Returns whether it was saved.
    pub fn run_now(&mut self, transfer: &Transfer) -> Verdict<bool> {
        Ok(matches!(self.run_round(&[(0, transfer)])?[0], Answer::Saved { .. }))
    }
}
