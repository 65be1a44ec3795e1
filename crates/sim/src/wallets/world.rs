//! Wallets that share their accounts, their shells, and the loop that moves them.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{
    Address, Answer, Entry, HeadId, Invalid, Refusal, SecretKey, Transfer, decode,
};
use headwater_wallet_engine::{
    Cache, Config, Effects, Engine, Event, HeadStatus, IdHash, Memory, Notice, Question, Reply,
    Request, Role, Signer, State, order_log,
};

use super::books::Books;
use super::disk::{Disk, SharedDisk};
use super::head::Head;
use super::liar::Liar;
use crate::agenda::Agenda;
use crate::dice::Dice;
use crate::findings::Fingerprint;
use crate::{Paths, Verdict, cast};

pub const HEAD: HeadId = HeadId([3; 32]);
const START_MS: u64 = 1_800_000_000_000;
const TICK_US: u64 = 100_000;
pub const VALID_BLOCKS: u64 = 180;
pub const ENGINE_WORKS: &str = "a cache that has opened can be read";

/// One run of one wallet's process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    wallet: usize,
    number: u64,
}

pub enum Action {
    /// These two are dropped once their run has ended, and wait while it is frozen.
    Tick(Run),
    Deliver(Run, Event),
    /// A transfer is on its way whatever becomes of its sender.
    Arrive(Option<(Run, u64)>, Transfer),
    Ask(Run, Question),
    Round,
}

#[derive(Default)]
pub struct Wallet {
    pub engine: Option<Engine<SharedDisk>>,
    pub disk: SharedDisk,
    pub is_frozen: bool,
    pub role: Option<Role>,
    /// As at its start.
    pub accounts: Vec<Address>,
    /// What it has called ended since it got its journal.
    pub ended: BTreeSet<String>,
    pub lists_formers: bool,
    runs: u64,
    commits: u64,
    backlog: Vec<Action>,
}

pub struct World {
    pub dice: Dice,
    pub paths: Paths,
    pub fingerprint: Fingerprint,
    pub head: Head,
    pub books: Books,
    pub owner: SecretKey,
    pub signers: Vec<Signer>,
    /// The keys that accounts had before, and whether history shows each change.
    pub old_keys: Vec<(Signer, bool)>,
    pub loses_history: bool,
    pub has_upgrades: bool,
    pub wallets: Vec<Wallet>,
    pub backups: Vec<Disk>,
    /// What now and then comes on top of a message's delay.
    pub hiccup_us: u64,
    pub page_items: usize,
    /// How often money comes just after a listing, where a sweep misses it and other wallets see it.
    tease_percent: u64,
    pub stalled_until_us: u64,
    /// Until then, feeds answer that history is not here yet.
    pub filling_until_us: u64,
    /// Of the members' clocks, against the callers'.
    pub skew_ms: i64,
    pub is_calm: bool,
    pub liar: Liar,
    /// The operator has been asked to.
    pub lists_formers: bool,
    /// The accounts of each run that is a service's.
    served_by: BTreeMap<Run, Vec<Address>>,
    agenda: Agenda<Action>,
    offered: Vec<(Option<(Run, u64)>, Transfer)>,
    deposits: Vec<Entry>,
    is_round_due: bool,
}

pub fn account(owner: &SecretKey, number: usize) -> Signer {
    let key = cast::key("wallet account", number);
    let address = Address::new(owner.public(), Some(key.public()));
    Signer::new(key, address)
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (mut dice, owner) = (Dice::new(seed), cast::key("wallet owner", 0));
        Self {
            signers: (0..dice.one_of(&[1, 2, 2, 3]))
                .map(|number| account(&owner, number))
                .collect(),
            old_keys: Vec::new(),
            loses_history: false,
            has_upgrades: seed % 8 == 5,
            wallets: (0..dice.one_of(&[1, 2, 2, 3, 3])).map(|_| Wallet::default()).collect(),
            hiccup_us: dice.up_to(1_000_000),
            page_items: dice.one_of(&[1, 3, 1000]),
            tease_percent: dice.one_of(&[0, 0, 50]),
            skew_ms: dice.within(0..=4000) as i64 - 2000,
            dice,
            owner,
            paths: Paths::default(),
            fingerprint: Fingerprint::default(),
            head: Head::default(),
            books: Books::default(),
            backups: Vec::new(),
            stalled_until_us: 0,
            filling_until_us: 0,
            is_calm: false,
            liar: Liar::new(seed),
            lists_formers: false,
            served_by: BTreeMap::new(),
            agenda: Agenda::new(),
            offered: Vec::new(),
            deposits: Vec::new(),
            is_round_due: false,
        }
    }

    pub fn now_us(&self) -> u64 {
        self.agenda.now_us()
    }

    /// The callers' clock.
    pub fn wall_ms(&self) -> u64 {
        START_MS + self.now_us() / 1000
    }

    pub fn run_us(&mut self, duration_us: u64) -> Verdict {
        let limit_us = self.now_us() + duration_us;
        while let Some(action) = self.agenda.next_by(limit_us) {
            self.act(action)?;
        }
        Ok(())
    }

    pub fn start(&mut self, index: usize, role: Role) {
        let signers = self.signers_for(index);
        self.start_with(index, role, signers);
    }

    pub fn replace_journal(&mut self, index: usize, disk: Disk) {
        self.wallets[index].disk = SharedDisk(std::rc::Rc::new(disk.into()));
        self.wallets[index].ended.clear();
    }

    /// Ends the wallet's process, if it has one, and opens its journal as the shell does.
    pub fn start_with(&mut self, index: usize, role: Role, signers: Vec<Signer>) {
        let wallet = &mut self.wallets[index];
        let keys: Vec<_> = self.books.invoices.keys().map(|id| IdHash::of(id)).collect();
        let opened = match role {
            Role::Command => Cache::open_for(wallet.disk.clone(), &keys, &[]),
            _ => Cache::open(wallet.disk.clone()),
        };
        let cache = opened.unwrap_or_else(|_| {
            self.paths.reach("wallet: a damaged cache is set aside");
            wallet.disk.0.borrow_mut().forget_rows();
            Cache::open(wallet.disk.clone()).expect("an empty cache opens")
        });
        let old = wallet.disk.0.borrow().old.clone().map(|it| Cache::open(it).expect(ENGINE_WORKS));
        let memory_of = |cache: &Cache<_>| cache.memory().expect(ENGINE_WORKS);
        let memory = memory_of(&cache).or_else(|| Some(memory_of(old.as_ref()?)?.for_recheck()));
        let mut memory = memory.unwrap_or_else(|| Memory::new(HEAD));
        let old = old.filter(|_| memory.awaits_old_cache());
        if role == Role::Command {
            memory.rewind_for_lineages();
        }
        let tasks = order_log::read(&wallet.disk.0.borrow().orders).tasks;
        wallet.disk.0.borrow_mut().orders = order_log::commit(HEAD, 0, &tasks);
        let seed = u128::from(self.dice.any()).to_le_bytes();
        let may_have_forgotten =
            wallet.disk.0.borrow().seal.is_some_and(|it| it != Some(cache.sum()));
        wallet.accounts = signers.iter().map(|signer| signer.address).collect();
        let config = Config { role, signers, seed, may_have_forgotten };
        let engine = Engine::new(config, cache, memory, tasks).expect(ENGINE_WORKS);
        let engine = wallet.engine.insert(engine);
        old.into_iter().for_each(|old| engine.recheck(old).expect(ENGINE_WORKS));
        (wallet.runs, wallet.commits, wallet.is_frozen) = (wallet.runs + 1, 1, false);
        (wallet.role, wallet.lists_formers) = (Some(role), self.lists_formers);
        let run = Run { wallet: index, number: wallet.runs };
        if role != Role::Command {
            self.served_by.insert(run, wallet.accounts.clone());
        }
        self.agenda.after(0, Action::Tick(run));
    }

    pub fn thaw(&mut self, index: usize) {
        self.wallets[index].is_frozen = false;
        self.wallets[index].backlog.drain(..).for_each(|action| self.agenda.after(0, action));
    }

    pub fn tell(&mut self, wallet: usize, event: Event) {
        self.agenda
            .after(0, Action::Deliver(Run { wallet, number: self.wallets[wallet].runs }, event));
    }

    /// None if the wallet does not answer, or lacks the account.
    pub fn request(&mut self, index: usize, mut request: Request) -> Verdict<Option<Reply>> {
        if let headwater_wallet_engine::Action::Pay(order) = &mut request.action {
            let mut accounts = self.wallets[index].accounts.iter();
            let Some(from) = accounts.find(|it| self.books.origin(**it) == order.from) else {
                return Ok(None);
            };
            order.from = *from;
        }
        let wallet = &mut self.wallets[index];
        // No real command cancels. One that reads all accounts can still do so truthfully.
        let is_blind = wallet.accounts.len() < self.signers.len() && self.loses_history;
        if is_blind && request.action == headwater_wallet_engine::Action::Cancel(None) {
            return Ok(None);
        }
        let Some(engine) = wallet.engine.as_mut().filter(|_| !wallet.is_frozen) else {
            return Ok(None);
        };
        let (id, reply) = (request.id.clone(), engine.request(request).expect(ENGINE_WORKS));
        self.on_reply(index, &id, &reply)?;
        self.poll(index)?;
        Ok(Some(reply))
    }

    fn on_reply(&mut self, index: usize, id: &str, reply: &Reply) -> Verdict {
        let ended = &mut self.wallets[index].ended;
        match reply.as_ref().map(|report| report.state) {
            Ok(State::Ended { .. }) => _ = ended.insert(id.into()),
            Ok(State::Pending(_)) => {
                // If its ending is gone from both the cache and history, it is being stopped.
                let created_at_ms = self.books.invoices[id].created_at_ms;
                let is_gone = self.head.gone().is_some_and(|it| created_at_ms <= Some(it.1));
                require!(W2, !ended.contains(id) || is_gone, "{id} is pending again");
            }
            Err(_) => {}
        }
        let is_command = self.wallets[index].role == Some(Role::Command);
        self.books.on_reply((id, reply), is_command, &self.head, &mut self.paths)
    }

    pub fn deposit(&mut self, entry: Entry) {
        self.deposits.push(entry);
        self.want_round();
    }

    /// For a transfer that no wallet sent.
    pub fn offer(&mut self, transfer: Transfer) {
        self.send(Action::Arrive(None, transfer));
    }

    fn send(&mut self, action: Action) {
        let is_late = !self.is_calm && self.dice.percent(10);
        let delay_us = self.dice.up_to(if is_late { self.hiccup_us } else { 2000 });
        self.agenda.after(delay_us, action);
    }

    fn want_round(&mut self) {
        if !std::mem::replace(&mut self.is_round_due, true) {
            let delay_us = self.dice.up_to(10_000);
            self.agenda.after(delay_us, Action::Round);
        }
    }

    fn act(&mut self, action: Action) -> Verdict {
        match action {
            Action::Tick(run) | Action::Deliver(run, _) | Action::Ask(run, _)
                if self.wallets[run.wallet].runs != run.number
                    || self.wallets[run.wallet].engine.is_none() => {}
            Action::Tick(run) | Action::Deliver(run, _) if self.wallets[run.wallet].is_frozen => {
                self.wallets[run.wallet].backlog.push(action)
            }
            Action::Tick(run) => {
                let (is_settled, height) = (self.head.is_settled, self.told_height());
                let status = HeadStatus {
                    is_settled,
                    needs_ledger: false,
                    valid_from: height,
                    valid_until: height + VALID_BLOCKS,
                };
                self.agenda.after(TICK_US, Action::Tick(run));
                self.act(Action::Deliver(run, Event::Status(status)))?;
            }
            Action::Deliver(run, event) => {
                let (now_ms, engine) = (self.now_us() / 1000, &mut self.wallets[run.wallet].engine);
                engine.as_mut().expect("it runs").handle(now_ms, event).expect(ENGINE_WORKS);
                self.poll(run.wallet)?;
            }
            Action::Arrive(sender, _) if !self.is_calm && self.dice.percent(3) => {
                self.answer(sender, Answer::Refused(Refusal::Busy))
            }
            Action::Arrive(sender, transfer) => {
                self.offered.push((sender, transfer));
                self.want_round();
            }
            Action::Ask(run, question) => match self.look_up(&question) {
                Some(event) => self.send(Action::Deliver(run, event)),
                None => self.agenda.after(TICK_US, Action::Ask(run, question)),
            },
            Action::Round if self.now_us() < self.stalled_until_us => {
                self.agenda.after(TICK_US, Action::Round)
            }
            Action::Round => self.run_round()?,
        }
        Ok(())
    }

    fn answer(&mut self, sender: Option<(Run, u64)>, answer: Answer) {
        if let Some((run, tag)) = sender {
            // A connection that breaks takes its answers with it.
            // Not one that is given again and again, or each resend of many would cause more than one.
            let recurs = answer == Answer::for_invalid(Invalid::NotYetValid);
            let is_lost = !self.is_calm && self.dice.percent(3) && !recurs;
            let event = if is_lost { Event::Linked } else { Event::Answers(vec![(tag, answer)]) };
            self.send(Action::Deliver(run, event));
        }
    }

    fn run_round(&mut self) -> Verdict {
        self.is_round_due = false;
        if !self.head.is_settled {
            self.head.begin_round(self.wall_ms().saturating_add_signed(self.skew_ms));
            self.deposits.drain(..).for_each(|entry| self.head.deposit(entry));
        }
        for (sender, transfer) in std::mem::take(&mut self.offered) {
            let judged = self.head.judge(&transfer);
            if judged.is_none() {
                let (id, (from, withdrawal)) = (transfer.id(), self.head.apply(&transfer));
                self.fingerprint.mix((self.now_us(), id));
                self.paths.reach_if(transfer.body.inputs.len() == 128, "wallet: a merge is full");
                let is_payment =
                    self.books.on_transfer(id, from, &transfer.body.outputs, withdrawal)?;
                if let Some(accounts) = sender.and_then(|(run, _)| self.served_by.get(&run))
                    && is_payment
                {
                    self.head.served.extend(accounts);
                }
            }
            self.answer(sender, judged.unwrap_or(Answer::Saved { snapshot: self.head.saved() }));
        }
        Ok(())
    }

    /// None if no member can say just now.
    fn look_up(&mut self, question: &Question) -> Option<Event> {
        let (head, snapshot) = (&self.head, self.head.saved());
        Some(match *question {
            Question::Entries { account, address, sweep } => {
                let coins = head.coins(address);
                if !self.is_calm && self.dice.percent(self.tease_percent) {
                    self.head.begin_round(0);
                    self.head.deposit(Entry::new(3000, address));
                    self.wallets
                        .iter_mut()
                        .flat_map(|it| &mut it.engine)
                        .for_each(|it| _ = it.want_all_read());
                    (0..self.wallets.len()).for_each(|wallet| self.tell(wallet, Event::Linked));
                }
                let (snapshot, coins) = self.falsify_listing(snapshot, coins);
                Event::Entries { account, sweep, snapshot, coins }
            }
            Question::Feed { .. } if self.now_us() < self.filling_until_us => {
                self.paths.reach("wallet: history is not here yet");
                return None;
            }
            Question::Feed { account, address, ref from, depth } => {
                match head.page(address, from.as_deref(), self.page_items) {
                    Some(mut page) => {
                        page.is_last &= self.now_us() >= self.stalled_until_us;
                        self.omit_from_feed(address, depth, &mut page);
                        Event::Feed { account, page }
                    }
                    None => head.gone().map(|(first, until_ms)| Event::Gone {
                        account,
                        first,
                        until_ms,
                    })?,
                }
            }
            Question::Clock => Event::Clock { time_ms: head.time_ms() },
            Question::Payouts => Event::Payouts {
                snapshot,
                count: head.withdrawals,
                final_below: head.final_withdrawals,
            },
        })
    }

    fn poll(&mut self, index: usize) -> Verdict {
        let (now_ms, wallet) = (self.now_us() / 1000, &mut self.wallets[index]);
        let engine = wallet.engine.as_mut().expect("it runs");
        let Effects { tasks, transfers, questions, decided, notices, .. } =
            engine.poll(now_ms).expect(ENGINE_WORKS);
        wallet.disk.0.borrow_mut().seal = Some(engine.whole_sum());
        let run = Run { wallet: index, number: wallet.runs };
        if !tasks.is_empty() {
            wallet.disk.0.borrow_mut().orders.extend(order_log::commit(
                HEAD,
                wallet.commits,
                &tasks,
            ));
            wallet.commits += 1;
        }
        for (tag, bytes) in transfers {
            self.send(Action::Arrive(Some((run, tag)), decode(&bytes).expect("a transfer")));
        }
        questions.into_iter().for_each(|question| self.send(Action::Ask(run, question)));
        for (key, reply) in decided {
            let id = self
                .books
                .invoices
                .keys()
                .find(|id| IdHash::of(id) == key)
                .expect("an ordered id")
                .clone();
            self.on_reply(index, &id, &reply)?;
        }
        for notice in notices {
            self.check_accusation(&notice)?;
            let is_lie = !matches!(notice, Notice::Corrected(_)) || !self.loses_history;
            require!(W2, is_lie, "a true ending is taken back: {notice:?}");
            self.paths.reach(match notice {
                Notice::CaughtUp => "wallet: caught up",
                Notice::OtherSpender { .. } => "wallet: another spender took its entries",
                Notice::Replaced => "wallet: replaced by another",
                Notice::Succeeds(_) => "wallet: history shows a former address",
                Notice::LongRead(_) => "wallet: a read is too long",
                Notice::Left(_) => "wallet: its key has been replaced",
                Notice::HistoryGone { .. } => "wallet: history that it needs is gone",
                Notice::ReadsWhole { .. } => "wallet: a feed does not add up",
                Notice::FalseListing(_) => "wallet: a listing does not fit whole history",
                Notice::Corrected(_) => "wallet: an old ending is corrected",
                Notice::Dropped { .. } => "wallet: a pending order is given up",
            });
        }
        Ok(())
    }
}
