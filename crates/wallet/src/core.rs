//! The thread that runs the engine, and the handle by which everything else reaches it.

mod calls;
#[cfg(test)]
pub mod crowding;
mod inbox;
mod waiting;
mod writers;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::OptionFuture;
use headwater_book::*;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout, timeout_at};
use tracing::{error, info, warn};

use crate::archives::Archived;
use crate::caught::Caught;
use crate::config::Remotes;
use crate::journal::{Contents, Seal, Store};
use crate::link::{self, LinkState, Outgoing};
use crate::questions::Members;
use crate::report::{LONG_READ, explain_bar, explain_correction};
use crate::waits::Waits;
use crate::{Time, Verifier};
pub use calls::Allowance;
use calls::{Call, Calls};
use inbox::{Inbox, Senders};
pub use waiting::Ticket;
use waiting::Waiting;
use writers::{Batch, CacheState, ForOrders, Word, Writers};

/// The longest that an order waits for others to share its costs.
const ORDER_GAP: Duration = Duration::from_millis(1);
/// Every look-up goes through the rows of each batch that waits for the cache, so those are few.
const BATCHES_BEFORE_CACHE: usize = 16;
const BATCHES_BEFORE_ORDERS: usize = 256;
const TICK: Duration = Duration::from_millis(50);
/// A full file of orders is written afresh once it has so many tasks for each that is still pending.
/// During a backlog that would else copy most of them, again and again, while all orders wait.
const TASKS_FOR_EACH_KEPT: usize = 8;
/// Or once so many have ended, which bounds what a start reads.
const MOST_ENDED_TASKS: usize = 2 * MAX_PENDING;
/// Stopping is safe at any moment, so a tidy close is not worth a long wait.
const STOP_PATIENCE: Duration = Duration::from_secs(2);

pub type Wallet = Engine<Store>;

/// Where the orders or the signed transfers of one batch go, before anything of it leaves. Once it
/// returns true, a later call has the only earlier tasks that it still needs to keep.
pub type Keeper = Box<dyn FnMut(Option<&[Task]>, &Effects) -> Result<bool> + Send>;

type Look = Box<dyn FnOnce(&mut Wallet, &mut Batch) + Send>;

enum Message {
    Events(Vec<Event>),
    Call(Call),
    Whole(Vec<Request>, Option<Rest>, oneshot::Sender<Result<(), Refusal>>),
    Inspect(Look),
    Read(oneshot::Sender<()>),
    Tick,
    Stop,
}

/// Each call gives None once the core has stopped.
#[derive(Clone)]
pub struct Handle {
    messages: Senders<Message>,
    pub members: Members,
    /// Rung when the wallet finds that it cannot pay.
    pub barred: Arc<Notify>,
}

impl Handle {
    pub async fn tell(&self, event: Event) {
        self.tell_all(vec![event]).await
    }

    pub async fn tell_all(&self, events: Vec<Event>) {
        let _ = self.messages.prompt.send(Message::Events(events)).await;
    }

    pub async fn request(&self, requests: Vec<Request>) -> Option<Vec<Ticket>> {
        self.request_within(requests, None, None).await?.into_iter().collect()
    }

    /// A new id that the allowance does not cover gets no ticket, and is not taken. The others pass
    /// anyway, or a batch that is sent again would never get past its first ones.
    ///
    /// With a `deadline`, it returns only then, or once every ticket has its last reply.
    pub async fn request_within(
        &self,
        requests: Vec<Request>,
        allowance: Option<Allowance>,
        deadline: Option<tokio::time::Instant>,
    ) -> Option<Vec<Option<Ticket>>> {
        // Only callers' orders have an allowance.
        let line = if allowance.is_some() { &self.messages.orders } else { &self.messages.prompt };
        let alarm = deadline.map(|deadline| {
            let (alarm, waking) = oneshot::channel();
            (alarm.into(), timeout_at(deadline, waking))
        });
        let (alarm, waking) = alarm.unzip();
        let (call, replied) = Call::new(requests, allowance, alarm);
        line.send(Message::Call(call)).await.ok()?;
        OptionFuture::from(waking).await;
        replied.await.ok()
    }

    /// Takes all of the ids, or none.
    pub async fn request_whole(
        &self,
        requests: Vec<Request>,
        rest: Option<Rest>,
    ) -> Option<Result<(), Refusal>> {
        let (reply, replied) = oneshot::channel();
        self.messages.prompt.send(Message::Whole(requests, rest, reply)).await.ok()?;
        replied.await.ok()
    }

    /// Returns once the wallet has read all that its book had at the call.
    pub async fn read_book(&self) -> Option<()> {
        let (reply, replied) = oneshot::channel();
        self.messages.prompt.send(Message::Read(reply)).await.ok()?;
        replied.await.ok()
    }

    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, replied) = oneshot::channel();
        let look =
            |it: &mut Wallet, done: &mut Batch| done.orders.words.push(word(reply, look(it)));
        self.messages.prompt.send(Message::Inspect(Box::new(look))).await.ok()?;
        replied.await.ok()
    }

    /// The same for what knows of no order, and so need not wait for a sync.
    pub async fn inspect_book<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Reader<Store>) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, replied) = oneshot::channel();
        let look = |it: &mut Wallet, done: &mut Batch| done.of_book.push(word(reply, look(it)));
        self.messages.prompt.send(Message::Inspect(Box::new(look))).await.ok()?;
        replied.await.ok()
    }
}

fn word<T: Send + 'static>(caller: oneshot::Sender<T>, value: T) -> Word {
    Box::new(|| _ = caller.send(value))
}

pub struct Core {
    engine: Running,
    archives: Vec<Archived>,
    seal: Option<Seal>,
    keeper: Keeper,
    pub(crate) waits: Arc<Mutex<Waits>>,
}

/// What the engine's thread owns.
struct Running {
    wallet: Wallet,
    waiting: Waiting,
    /// The callers of whole batches, by ticket, and how many there have been.
    batches: HashMap<u64, oneshot::Sender<Result<(), Refusal>>>,
    tickets: u64,
    /// Those who wait for a read of the book, each with its number.
    readers: VecDeque<(u64, oneshot::Sender<()>)>,
}

struct Outlets {
    transfers: mpsc::UnboundedSender<Vec<Unsigned>>,
    questions: mpsc::UnboundedSender<Question>,
    caught: watch::Sender<Option<Caught>>,
    clogged: watch::Sender<()>,
    barred: Arc<Notify>,
}

impl Core {
    pub fn new(config: Config, contents: Contents, keeper: Keeper) -> Result<Self> {
        let Contents { cache, seal, tasks, archives, .. } = contents;
        let (wallet, (waiting, batches, tickets, readers, waits)) =
            (Engine::new(config, cache, tasks)?, Default::default());
        let engine = Running { wallet, waiting, batches, tickets, readers };
        Ok(Self { engine, archives, seal, keeper, waits })
    }

    pub fn wallet(&mut self) -> &mut Wallet {
        &mut self.engine.wallet
    }

    /// Until `work` ends, or the journal fails.
    pub(crate) async fn run<T>(
        mut self,
        remotes: watch::Receiver<Remotes>,
        verifier: Arc<Verifier>,
        work: impl AsyncFnOnce(Handle) -> Result<T>,
    ) -> Result<T> {
        let (messages, inbox) = inbox::channel(ORDER_GAP);
        let (transfers, to_send) = mpsc::unbounded_channel();
        let (questions, to_ask) = mpsc::unbounded_channel();
        let (state, watched) = watch::channel(LinkState::default());
        let (members, barred) =
            (Members::new(remotes, verifier, watched), Arc::<Notify>::default());
        let (clogged, is_clogged) = watch::channel(());
        let outlets = Outlets {
            transfers,
            questions,
            clogged,
            caught: members.caught.clone(),
            barred: barred.clone(),
        };
        let handle = Handle { messages, members, barred };
        let archives = std::mem::take(&mut self.archives);
        let mut thread = spawn_blocking(move || self.work(inbox, outlets));
        let ticking = async {
            while handle.messages.prompt.send(Message::Tick).await.is_ok() {
                sleep(TICK).await;
            }
        };
        // As tasks of their own, so that reading a long page does not hold up the answers.
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(link::keep_linked(handle.clone(), Outgoing { to_send, is_clogged }, state));
        tasks.spawn(crate::questions::answer_all(handle.clone(), archives, to_ask));
        let outcome = tokio::select! {
            biased;
            () = ticking => None,
            outcome = work(handle.clone()) => Some(outcome),
        };
        let stopping = async {
            // First, or the link would blame its member for the engine's end.
            tasks.shutdown().await;
            let _ = handle.messages.prompt.send(Message::Stop).await;
            (&mut thread).await?
        };
        let stopped = timeout(STOP_PATIENCE, stopping).await.unwrap_or(Ok(()));
        stopped.context("the wallet cannot use its journal, and has sent nothing unrecorded: check the disk, and start it again")?;
        outcome.context("the wallet stopped")?
    }

    fn work(self, inbox: Inbox<Message>, outlets: Outlets) -> Result<()> {
        let (Self { engine, seal, keeper, waits, .. }, is_full) = (self, &AtomicBool::new(false));
        let store = &engine.wallet.cache().rows().clone();
        store.defer();
        let (to_cache, for_cache) = sync_channel(BATCHES_BEFORE_CACHE);
        let (to_orders, for_orders) = sync_channel(BATCHES_BEFORE_ORDERS);
        let behind = &AtomicU64::new(0);
        let writers = Writers::new(to_cache, to_orders.clone(), outlets.questions.clone(), behind);
        let named = |name: &str| std::thread::Builder::new().name(name.into());
        std::thread::scope(|scope| {
            let threads = [
                named("engine").spawn_scoped(scope, || engine.run(inbox, writers, is_full))?,
                named("cache").spawn_scoped(scope, || {
                    writers::write_cache((store, seal), (for_cache, behind), to_orders, &waits)
                })?,
                named("orders").spawn_scoped(scope, || {
                    let write_through = |count| store.write_through(count);
                    writers::write_orders((write_through, keeper), for_orders, is_full, outlets)
                })?,
            ];
            threads.into_iter().try_for_each(|it| it.join().expect("a panic ends the process"))
        })
    }
}

impl Running {
    /// It also ends if a writer has failed, which then has the error.
    fn run(
        mut self,
        mut inbox: Inbox<Message>,
        mut writers: Writers,
        is_full: &AtomicBool,
    ) -> Result<()> {
        let (began, mut batch) = (Instant::now(), Vec::new());
        let (mut calls, mut has_work, mut logged) =
            (Calls::default(), false, self.wallet.summary().pending);
        while inbox.take(&mut batch, !has_work) {
            let now_ms = began.elapsed().as_millis() as u64;
            let (mut done, mut looks) = (Batch::default(), Vec::new());
            for message in batch.drain(..) {
                match message {
                    Message::Events(events) => {
                        events.into_iter().try_for_each(|it| self.wallet.handle(now_ms, it))?
                    }
                    Message::Call(call) => calls.add(call),
                    Message::Whole(requests, rest, caller) => {
                        self.tickets += 1;
                        self.batches.insert(self.tickets, caller);
                        self.wallet.request_whole(self.tickets, requests, rest);
                    }
                    Message::Inspect(look) => looks.push(look),
                    Message::Read(caller) => {
                        self.readers.push_back((self.wallet.want_all_read(), caller))
                    }
                    Message::Tick => done.is_tick = true,
                    Message::Stop => {
                        self.wallet.save()?;
                        writers.give(self.complete(Batch::default()));
                        return Ok(());
                    }
                }
            }
            calls.take(&mut self.wallet, &mut self.waiting, &mut done)?;
            done.orders.effects = self.wallet.poll(now_ms)?;
            has_work = done.orders.effects.is_cut_short || !calls.is_empty();
            logged += done.orders.effects.tasks.len();
            if is_full.load(Relaxed)
                && let pending = self.wallet.summary().pending
                && logged >= (TASKS_FOR_EACH_KEPT * pending).min(pending + MOST_ENDED_TASKS)
            {
                is_full.store(false, Relaxed);
                (done.orders.kept, logged) = (Some((self.wallet.save()?, self.writes())), pending);
            }
            let mut done = self.complete(done);
            looks.into_iter().for_each(|look| look(&mut self.wallet, &mut done));
            if !writers.give(done) {
                break;
            }
        }
        Ok(())
    }

    fn writes(&self) -> u64 {
        self.wallet.cache().rows().writes()
    }

    fn complete(&mut self, mut done: Batch) -> Batch {
        let ForOrders { effects, words, .. } = &mut done.orders;
        for (ticket, outcome) in effects.batches.drain(..) {
            words.extend(self.batches.remove(&ticket).map(|it| word(it, outcome.map(drop))));
        }
        while let Some((_, caller)) =
            self.readers.pop_front_if(|it| self.wallet.has_read_all(it.0) || it.1.is_closed())
        {
            words.push(word(caller, ()));
        }
        done.decided = self.waiting.decide(std::mem::take(&mut effects.decided));
        done.cache = CacheState { writes: self.writes(), sum: self.wallet.whole_sum() };
        done
    }
}

fn report(notice: Notice, outlets: &Outlets) {
    match notice {
        Notice::CaughtUp => info!("caught up with the head"),
        Notice::OtherSpender(account) => warn!(%account, "another spender took entries"),
        Notice::OtherWriter { snapshot } => {
            warn!(snapshot, "another holder of this wallet's keys has written into its book")
        }
        Notice::SecondPayment(transfer) => error!(
            %transfer,
            "this transfer pays under an id that has another ending: a key may be stolen, and a payee paid twice"
        ),
        Notice::Barred(bar) => {
            error!("{}", explain_bar(bar));
            outlets.barred.notify_one();
        }
        Notice::LongRead(account) => error!(%account, "{LONG_READ}"),
        Notice::HistoryGone { until_ms } => warn!(
            until = %Time(until_ms),
            "history that the journal lacks is gone: an order now needs a later `created_at`"
        ),
        Notice::UnreadAdoption { link, snapshot } => warn!(
            %link, snapshot,
            "this link adopts ids that cannot be read here. If a thief wrote it, list it under `disowned`"
        ),
        Notice::FalseLinks => _ = outlets.caught.send_replace(Some(Caught::BrokenChain)),
        Notice::DisputedListing => _ = outlets.caught.send_replace(Some(Caught::DisputedListing)),
        Notice::Clogged => outlets.clogged.send_replace(()),
        Notice::Corrected(old) => error!("{}", explain_correction(&old)),
        Notice::Dropped { id } => {
            error!(id, "a pending order is given up, as history that is gone may have paid it")
        }
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, HeadId, Output, SecretKey};

    use super::*;

    #[test]
    fn nothing_is_asked_or_answered_unless_its_order_is_written() {
        for is_written in [true, false] {
            let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
            let address = Address::owner_only(key.public());
            let keeper = Box::new(move |_: Option<&_>, effects: &Effects| {
                assert_eq!(effects.tasks.len(), 1);
                is_written.then_some(false).context("the disk is full")
            });
            let (signers, disowned) = (vec![Signer::new(key, address)], Vec::new());
            let config = Config {
                role: Role::Service,
                signers,
                seed: 1,
                may_have_forgotten: false,
                disowned,
            };
            let contents = Contents::open(
                folder.path(),
                Some(HeadId([1; 32])),
                crate::journal::Kind::Service(&[]),
            );
            let core = Core::new(config, contents.unwrap(), keeper).unwrap();

            let (messages, inbox) = inbox::channel(ORDER_GAP);
            let status =
                HeadStatus { links_from: Some(1), is_saving: true, ..HeadStatus::default() };
            let action = Action::Pay(Order::new(address, Output::new(5, address)));
            let (call, mut reply) = Call::new(vec![Request::new("a".into(), action)], None, None);
            assert!(messages.prompt.try_send(Message::Events(vec![Event::Status(status)])).is_ok());
            assert!(messages.prompt.try_send(Message::Call(call)).is_ok());
            drop(messages);
            let ((transfers, _sent), (questions, mut asked)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let (caught, clogged, barred) = Default::default();
            let outlets = Outlets { transfers, questions, caught, clogged, barred };
            let has_run = core.work(inbox, outlets).is_ok();
            assert_eq!(
                [has_run, asked.try_recv().is_ok(), reply.try_recv().is_ok()],
                [is_written; 3]
            );
        }
    }
}
