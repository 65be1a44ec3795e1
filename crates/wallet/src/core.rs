//! The thread that runs the engine, and the handle by which everything else reaches it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use headwater_format::Address;
use headwater_wallet_engine::*;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};

use crate::config::Remotes;
use crate::journal::{Contents, Store};
use crate::link::{self, LinkState};
use crate::questions::{Caught, Members};
use crate::report::{LONG_READ, explain_correction};
use crate::time::Uptime;
use crate::verifier::lie;
use crate::{Time, Verifier};

const QUEUED_MESSAGES: usize = 4096;
const BATCH_MESSAGES: usize = 1024;
const TICK: Duration = Duration::from_millis(50);
/// Stopping is safe at any moment, so a tidy close is not worth a long wait.
const STOP_PATIENCE: Duration = Duration::from_secs(2);

pub type Wallet = Engine<Store>;

/// Where the orders or the signed transfers of one batch go, before anything of it leaves.
pub type Keeper = Box<dyn FnMut(&mut Wallet, &Effects) -> Result<()> + Send>;

enum Message {
    Event(Event),
    Requests(Vec<Request>, oneshot::Sender<Vec<Ticket>>),
    Inspect(Box<dyn FnOnce(&mut Wallet) + Send>),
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
        let _ = self.messages.send(Message::Event(event)).await;
    }

    pub async fn request(&self, requests: Vec<Request>) -> Option<Vec<Ticket>> {
        let (reply, replied) = oneshot::channel();
        self.messages.send(Message::Requests(requests, reply)).await.ok()?;
        replied.await.ok()
    }

    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, replied) = oneshot::channel();
        let look = Box::new(|wallet: &mut Wallet| _ = reply.send(look(wallet)));
        self.messages.send(Message::Inspect(look)).await.ok()?;
        replied.await.ok()
    }
}

pub struct Core {
    wallet: Wallet,
    accounts: Vec<Address>,
    keeper: Keeper,
    waiting: HashMap<IdHash, Vec<oneshot::Sender<Reply>>>,
}

struct Outlets {
    transfers: mpsc::UnboundedSender<Vec<(u64, Bytes)>>,
    questions: mpsc::UnboundedSender<Question>,
    caught: watch::Sender<Option<Caught>>,
}

impl Core {
    pub fn new(
        role: Role,
        signers: Vec<Signer>,
        contents: Contents,
        keeper: Keeper,
    ) -> Result<Self> {
        let accounts = signers.iter().map(|signer| signer.address).collect();
        let may_have_forgotten = contents.may_have_forgotten;
        let config = Config { role, signers, seed: rand::random(), may_have_forgotten };
        let mut wallet = Engine::new(config, contents.cache, contents.memory, contents.tasks)?;
        contents.old_cache.map(|old| wallet.recheck(old)).transpose()?;
        Ok(Self { wallet, accounts, keeper, waiting: HashMap::new() })
    }

    /// Until `work` ends, or the journal fails.
    pub(crate) async fn run<T>(
        self,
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
        let mut thread = spawn_blocking(move || self.work(inbox, outlets));
        let ticking = async {
            while handle.messages.send(Message::Tick).await.is_ok() {
                sleep(TICK).await;
            }
        };
        // As tasks of their own, so that reading a long page does not hold up the answers.
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(link::keep_linked(handle.clone(), to_send, state));
        tasks.spawn(crate::questions::answer_all(handle.clone(), to_ask));
        let outcome = tokio::select! {
            biased;
            () = ticking => None,
            outcome = work(handle.clone()) => Some(outcome),
        };
        let stopping = async {
            let _ = handle.messages.send(Message::Stop).await;
            (&mut thread).await?
        };
        let stopped = timeout(STOP_PATIENCE, stopping).await.unwrap_or(Ok(()));
        stopped.context("the wallet cannot use its journal, and has sent nothing unrecorded: check the disk, and start it again")?;
        outcome.context("the wallet stopped")?
    }

    fn work(mut self, mut inbox: mpsc::Receiver<Message>, outlets: Outlets) -> Result<()> {
        let (mut uptime, mut batch) = (Uptime::new(), Vec::new());
        while inbox.blocking_recv_many(&mut batch, BATCH_MESSAGES) > 0 {
            let now_ms = uptime.ms();
            let (mut replies, mut looks) = (Vec::new(), Vec::new());
            for message in batch.drain(..) {
                match message {
                    Message::Event(event) => self.wallet.handle(now_ms, event)?,
                    Message::Requests(requests, caller) => {
                        let tickets = requests.into_iter().map(|request| self.take(request));
                        replies.push((caller, tickets.collect::<Result<_>>()?));
                    }
                    Message::Inspect(look) => looks.push(look),
                    Message::Tick => {}
                    Message::Stop => {
                        self.wallet.save()?;
                        return (self.keeper)(&mut self.wallet, &Effects::default());
                    }
                }
            }
            let effects = self.wallet.poll(now_ms)?;
            (self.keeper)(&mut self.wallet, &effects)?;
            self.release(effects, &outlets);
            replies.into_iter().for_each(|(caller, tickets)| _ = caller.send(tickets));
            looks.into_iter().for_each(|look| look(&mut self.wallet));
        }
        Ok(())
    }

    fn take(&mut self, request: Request) -> Result<Ticket> {
        let key = IdHash::of(&request.id);
        let reply = self.wallet.request(request)?;
        let decided = matches!(reply, Ok(Report { state: State::Pending(_), .. })).then(|| {
            let (waiters, (waiter, decided)) =
                (self.waiting.entry(key).or_default(), oneshot::channel());
            waiters.retain(|waiter| !waiter.is_closed());
            waiters.push(waiter);
            decided
        });
        Ok(Ticket { reply, decided })
    }

    fn release(&mut self, effects: Effects, outlets: &Outlets) {
        if !effects.transfers.is_empty() {
            let _ = outlets.transfers.send(effects.transfers);
        }
        effects.questions.into_iter().for_each(|question| _ = outlets.questions.send(question));
        for (key, reply) in effects.decided {
            let waiters = self.waiting.remove(&key).into_iter().flatten();
            waiters.for_each(|waiter| _ = waiter.send(reply.clone()));
        }
        effects.notices.into_iter().for_each(|notice| self.report(notice, outlets));
    }

    fn report(&self, notice: Notice, outlets: &Outlets) {
        match notice {
            Notice::CaughtUp => info!("caught up with the head"),
            Notice::OtherSpender { account } => {
                warn!(account = %self.accounts[account], "another spender took entries; catching up again")
            }
            Notice::Replaced => error!(
                "another wallet has taken these accounts over, so this one has stopped paying"
            ),
            Notice::Succeeds(Move { from, to }) => {
                warn!(account = %to, former = %from, "an address was swept to this account, and the ids that it has ended are refused: list it under `former`, or else `not_former`")
            }
            Notice::LongRead(account) => error!(%account, "{LONG_READ}"),
            Notice::Left(Move { from, to }) => error!(
                account = %from, new = %to,
                "an account was swept to a new address, so this wallet has stopped paying: give it the new key"
            ),
            Notice::HistoryGone { until_ms } => warn!(
                until = %Time(until_ms),
                "history that the journal lacks is gone: an order now needs a later `created_at`"
            ),
            Notice::ReadsWhole { address, from } => warn!(
                account = %address, from,
                "its feed does not add up to its entries: reading every snapshot"
            ),
            Notice::FalseListing(address) => {
                let lie = lie(format!("its history of {address} does not add up to its entries"));
                outlets.caught.send_replace(Some(Caught { member: None, lie }));
            }
            Notice::Corrected(old) => error!("{}", explain_correction(&old)),
            Notice::Dropped { id } => {
                error!(id, "a pending order is given up, as history that is gone may have paid it")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{
        Answer, Body, EntryId, HeadId, Output, SecretKey, Transfer, TransferId, decode,
    };

    use super::*;

    /// Has caught up with a head in which it has one entry.
    fn paying(folder: &std::path::Path, signer: Signer, keeper: Keeper) -> Core {
        let contents = Contents::of_cache(folder, HeadId([1; 32])).unwrap();
        let mut core = Core::new(Role::Service, vec![signer], contents, keeper).unwrap();
        let mut events = vec![Event::Status(HeadStatus {
            is_settled: false,
            needs_ledger: false,
            valid_from: 0,
            valid_until: 9,
        })];
        let deposit = Coin { id: EntryId([2; 32]), amount: 100 };
        let (transfer, kind) = (TransferId([2; 32]), ItemKind::Entry(deposit));
        let (mut unread, mut saved) = (vec![Item { snapshot: 1, transfer, kind }], 1);
        for _ in 0..20 {
            events.drain(..).for_each(|event| core.wallet.handle(0, event).unwrap());
            let Effects { questions, transfers, .. } = core.wallet.poll(0).unwrap();
            for (tag, sweep) in transfers {
                saved += 1;
                events.push(Event::Answers(vec![(tag, Answer::Saved { snapshot: saved })]));
                let Transfer { body, .. } = decode(&sweep).unwrap();
                let (transfer, Body { inputs, outputs, .. }) = (body.id(), body);
                let swept =
                    ItemKind::Entry(Coin { id: EntryId::of_output(transfer, 0), ..deposit });
                let kinds = [ItemKind::Spent { amount: deposit.amount, inputs, outputs }, swept];
                unread.extend(kinds.map(|kind| Item { snapshot: saved, transfer, kind }));
            }
            events.extend(questions.into_iter().map(|question| match question {
                Question::Entries { account, sweep, .. } => {
                    Event::Entries { account, sweep, snapshot: 1, coins: vec![deposit] }
                }
                _ => {
                    let (items, next) = (std::mem::take(&mut unread), (saved + 1).to_string());
                    let page = Page {
                        items,
                        next,
                        through: saved,
                        is_last: true,
                        basis: Basis::EveryRound,
                        is_far_behind: false,
                    };
                    Event::Feed { account: 0, page }
                }
            }));
        }
        assert_eq!(core.wallet.standing(), Standing::Current);
        core
    }

    #[test]
    fn nothing_is_sent_or_answered_unless_its_order_is_written() {
        for is_written in [true, false] {
            let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
            let address = Address::owner_only(key.public());
            let keeper = Box::new(move |_: &mut Wallet, effects: &Effects| {
                assert_eq!(effects.tasks.len(), 1);
                is_written.then_some(()).context("the disk is full")
            });
            let core = paying(folder.path(), Signer::new(key, address), keeper);

            let ((messages, inbox), (caller, mut reply)) = (mpsc::channel(1), oneshot::channel());
            let action = Action::Pay(Order { from: address, output: Output::new(5, address) });
            let request = Request { id: "a".into(), action, created_at_ms: None };
            assert!(messages.try_send(Message::Requests(vec![request], caller)).is_ok());
            drop(messages);
            let ((transfers, mut sent), (questions, _asked)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let has_run = core
                .work(inbox, Outlets { transfers, questions, caught: Default::default() })
                .is_ok();
            assert_eq!(
                [has_run, sent.try_recv().is_ok(), reply.try_recv().is_ok()],
                [is_written; 3]
            );
        }
    }
}
