//! The thread that runs the engine, and the handle by which everything else reaches it.

#[cfg(test)]
mod crowding;
mod writers;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use headwater_book::*;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};

use crate::archives::Archived;
use crate::caught::Caught;
use crate::config::Remotes;
use crate::journal::{Contents, Seal, Store};
use crate::link::{self, LinkState};
use crate::questions::Members;
use crate::report::{LONG_READ, explain_bar, explain_correction};
use crate::{Time, Verifier};
use writers::{ForCache, ForOrders, Replies, Word};

const QUEUED_MESSAGES: usize = 4096;
const BATCH_MESSAGES: usize = 1024;
/// Every look-up goes through the rows of each batch that waits for the cache, so those are few.
const BATCHES_BEFORE_CACHE: usize = 4;
const BATCHES_BEFORE_ORDERS: usize = 256;
const TICK: Duration = Duration::from_millis(50);
/// Stopping is safe at any moment, so a tidy close is not worth a long wait.
const STOP_PATIENCE: Duration = Duration::from_secs(2);

pub type Wallet = Engine<Store>;

/// Where the orders or the signed transfers of one batch go, before anything of it leaves. Once it
/// returns true, a later call has the only earlier tasks that it still needs to keep.
pub type Keeper = Box<dyn FnMut(Option<&[Task]>, &Effects) -> Result<bool> + Send>;

enum Message {
    Events(Vec<Event>),
    Requests(Vec<Keyed>, oneshot::Sender<Vec<Ticket>>),
    Whole(Vec<Request>, Option<Rest>, oneshot::Sender<Result<(), Refusal>>),
    Inspect(Box<dyn FnOnce(&mut Wallet) -> Word + Send>),
    Read(oneshot::Sender<()>),
    Tick,
    Stop,
}

pub struct Ticket {
    pub reply: Reply,
    /// If the reply is that it is pending: the one that follows.
    pub decided: Option<oneshot::Receiver<Reply>>,
}

/// Each call gives None once the core has stopped.
#[derive(Clone)]
pub struct Handle {
    messages: mpsc::Sender<Message>,
    pub members: Members,
}

impl Handle {
    pub async fn tell(&self, event: Event) {
        self.tell_all(vec![event]).await
    }

    pub async fn tell_all(&self, events: Vec<Event>) {
        let _ = self.messages.send(Message::Events(events)).await;
    }

    pub async fn request(&self, requests: Vec<Request>) -> Option<Vec<Ticket>> {
        let (reply, replied) = oneshot::channel();
        let requests = requests.into_iter().map(Keyed::from).collect();
        self.messages.send(Message::Requests(requests, reply)).await.ok()?;
        replied.await.ok()
    }

    /// Takes all of the ids, or none.
    pub async fn request_whole(
        &self,
        requests: Vec<Request>,
        rest: Option<Rest>,
    ) -> Option<Result<(), Refusal>> {
        let (reply, replied) = oneshot::channel();
        self.messages.send(Message::Whole(requests, rest, reply)).await.ok()?;
        replied.await.ok()
    }

    /// Returns once the wallet has read all that its book had at the call.
    pub async fn read_book(&self) -> Option<()> {
        let (reply, replied) = oneshot::channel();
        self.messages.send(Message::Read(reply)).await.ok()?;
        replied.await.ok()
    }

    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, replied) = oneshot::channel();
        let look = Box::new(|wallet: &mut Wallet| word(reply, look(wallet)));
        self.messages.send(Message::Inspect(look)).await.ok()?;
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
}

/// What the engine's thread owns.
struct Running {
    wallet: Wallet,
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
}

impl Core {
    pub fn new(config: Config, contents: Contents, keeper: Keeper) -> Result<Self> {
        let Contents { cache, seal, tasks, archives, .. } = contents;
        let (wallet, (batches, tickets, readers)) =
            (Engine::new(config, cache, tasks)?, Default::default());
        Ok(Self { engine: Running { wallet, batches, tickets, readers }, archives, seal, keeper })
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
        let (messages, inbox) = mpsc::channel(QUEUED_MESSAGES);
        let (transfers, to_send) = mpsc::unbounded_channel();
        let (questions, to_ask) = mpsc::unbounded_channel();
        let (state, watched) = watch::channel(LinkState::default());
        let handle = Handle { messages, members: Members::new(remotes, verifier, watched) };
        let outlets = Outlets { transfers, questions, caught: handle.members.caught.clone() };
        let archives = std::mem::take(&mut self.archives);
        let mut thread = spawn_blocking(move || self.work(inbox, outlets));
        let ticking = async {
            while handle.messages.send(Message::Tick).await.is_ok() {
                sleep(TICK).await;
            }
        };
        // As tasks of their own, so that reading a long page does not hold up the answers.
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(link::keep_linked(handle.clone(), to_send, state));
        tasks.spawn(crate::questions::answer_all(handle.clone(), archives, to_ask));
        let outcome = tokio::select! {
            biased;
            () = ticking => None,
            outcome = work(handle.clone()) => Some(outcome),
        };
        let stopping = async {
            // First, or the link would blame its member for the engine's end.
            tasks.shutdown().await;
            let _ = handle.messages.send(Message::Stop).await;
            (&mut thread).await?
        };
        let stopped = timeout(STOP_PATIENCE, stopping).await.unwrap_or(Ok(()));
        stopped.context("the wallet cannot use its journal, and has sent nothing unrecorded: check the disk, and start it again")?;
        outcome.context("the wallet stopped")?
    }

    fn work(self, inbox: mpsc::Receiver<Message>, outlets: Outlets) -> Result<()> {
        let (Self { engine, seal, keeper, .. }, is_full) = (self, &AtomicBool::new(false));
        let store = engine.wallet.cache().rows().clone();
        store.defer();
        let (to_cache, for_cache) = sync_channel(BATCHES_BEFORE_CACHE);
        let (to_orders, for_orders) = sync_channel(BATCHES_BEFORE_ORDERS);
        let named = |name: &str| std::thread::Builder::new().name(name.into());
        std::thread::scope(|scope| {
            let threads = [
                named("engine").spawn_scoped(scope, || engine.run(inbox, to_cache, is_full))?,
                named("cache").spawn_scoped(scope, || {
                    writers::write_cache(store, seal, for_cache, to_orders)
                })?,
                named("orders").spawn_scoped(scope, || {
                    writers::write_orders(keeper, for_orders, is_full, outlets)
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
        mut inbox: mpsc::Receiver<Message>,
        writers: SyncSender<ForCache>,
        is_full: &AtomicBool,
    ) -> Result<()> {
        let (began, mut batch) = (Instant::now(), Vec::new());
        while inbox.blocking_recv_many(&mut batch, BATCH_MESSAGES) > 0 {
            let now_ms = began.elapsed().as_millis() as u64;
            let (mut replies, mut looks) = (Vec::new(), Vec::new());
            for message in batch.drain(..) {
                match message {
                    Message::Events(events) => {
                        events.into_iter().try_for_each(|it| self.wallet.handle(now_ms, it))?
                    }
                    Message::Requests(requests, caller) => {
                        let mut each = Vec::with_capacity(requests.len());
                        for request in requests {
                            each.push((request.key(), self.wallet.request(request)?));
                        }
                        replies.push((caller, each));
                    }
                    Message::Whole(requests, rest, caller) => {
                        self.tickets += 1;
                        self.batches.insert(self.tickets, caller);
                        self.wallet.request_whole(self.tickets, requests, rest);
                    }
                    Message::Inspect(look) => looks.push(look),
                    Message::Read(caller) => {
                        self.readers.push_back((self.wallet.want_all_read(), caller))
                    }
                    Message::Tick => {}
                    Message::Stop => {
                        self.wallet.save()?;
                        let _ = writers.send(self.for_writers(Vec::new(), ForOrders::default()));
                        return Ok(());
                    }
                }
            }
            let effects = self.wallet.poll(now_ms)?;
            let kept = is_full.swap(false, Relaxed).then(|| self.wallet.save()).transpose()?;
            let mut done =
                self.for_writers(replies, ForOrders { kept, effects, words: Vec::new() });
            done.rest.words.extend(looks.into_iter().map(|look| look(&mut self.wallet)));
            if writers.send(done).is_err() {
                break;
            }
        }
        Ok(())
    }

    fn for_writers(&mut self, replies: Vec<Replies>, mut rest: ForOrders) -> ForCache {
        for (ticket, outcome) in rest.effects.batches.drain(..) {
            rest.words.extend(self.batches.remove(&ticket).map(|it| word(it, outcome.map(drop))));
        }
        while let Some((_, caller)) =
            self.readers.pop_front_if(|it| self.wallet.has_read_all(it.0) || it.1.is_closed())
        {
            rest.words.push(word(caller, ()));
        }
        let (writes, sum) = (self.wallet.cache().rows().writes(), self.wallet.whole_sum());
        ForCache { writes, sum, replies, rest }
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
        Notice::Barred(bar) => error!("{}", explain_bar(bar)),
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

            let ((messages, inbox), (caller, mut reply)) = (mpsc::channel(2), oneshot::channel());
            let status =
                HeadStatus { links_from: Some(1), is_saving: true, ..HeadStatus::default() };
            let action = Action::Pay(Order::new(address, Output::new(5, address)));
            let request = Request::new("a".into(), action);
            assert!(messages.try_send(Message::Events(vec![Event::Status(status)])).is_ok());
            assert!(messages.try_send(Message::Requests(vec![request.into()], caller)).is_ok());
            drop(messages);
            let ((transfers, _sent), (questions, mut asked)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let outlets = Outlets { transfers, questions, caught: Default::default() };
            let has_run = core.work(inbox, outlets).is_ok();
            assert_eq!(
                [has_run, asked.try_recv().is_ok(), reply.try_recv().is_ok()],
                [is_written; 3]
            );
        }
    }
}
