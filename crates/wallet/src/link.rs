//! The connection to one member at a time: transfers out; answers and status in.

use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, stream};
use headwater_book::{Event, HeadStatus, Standing, Unsigned};
use headwater_client::api::{Condition, ServerFrame, Status};
use headwater_client::{Client, StreamSender};
use headwater_format::{Answer, Refusal, Stop, TransferId};
use headwater_http::retry::Backoff;
use headwater_inquiry::Shown;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::core::Handle;
use crate::mates::{Mate, first_to_do_better};
use crate::report::NEEDS_LEDGER;
use crate::verifier::Lie;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A member that is not saving is kept this long if there are others.
const SHORTEST_TURN: Duration = Duration::from_secs(2);
/// One that says it is saving is kept this long while no work ends.
const LONGEST_IDLE_TURN: Duration = Duration::from_secs(10);
/// Twice the longest that a sound node keeps silent about a transfer.
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// A member may answer `saved` a moment before it can give the proof.
const PROOF_PATIENCE: Duration = Duration::from_secs(2);
/// Up to this many take less time to sign than to hand to another thread.
const SIGNED_IN_PLACE: usize = 8;
const SIGNED_AT_ONCE: usize = 48;
const SIGNING_THREADS: usize = 8;

#[derive(Debug, Clone, Default)]
pub struct LinkState {
    /// The index of the member in use.
    pub member: Option<usize>,
    /// The same, or that of the one being tried.
    pub turn: usize,
    pub condition: Option<Condition>,
    pub saved: u64,
    pub ledger_height: Option<u64>,
    /// Why the last member was left, and whether waiting could help.
    pub complaint: Option<(String, bool)>,
}

pub struct Outgoing {
    pub to_send: mpsc::UnboundedReceiver<Vec<Unsigned>>,
    /// See [`headwater_book::Notice::Clogged`].
    pub is_clogged: watch::Receiver<()>,
}

/// Takes the members in turn, for ever.
pub async fn keep_linked(core: Handle, mut outgoing: Outgoing, state: watch::Sender<LinkState>) {
    let mut complaints = vec![String::new(); core.members.count()];
    let mut backoff = Backoff::new(LONGEST_PAUSE);
    let mut reloads = core.members.remotes.clone();
    loop {
        let index = state.borrow().turn;
        let mut client = core.members.client(index);
        let complaint = &mut complaints[index];
        let turn = take_turn(&core, (index, &mut client), &mut outgoing, &state, complaint);
        let error = tokio::select! {
            Err(error) = turn => Some(error),
            // Its URL or token may be another now.
            Ok(()) = reloads.changed() => None,
        };
        core.tell(Event::Disconnected).await;
        let Some(error) = error else { continue };
        let why = format!("{error:#}");
        // Its next turn is at another address of its name.
        client.move_on();
        if complaints[index] != why {
            warn!(member = client.url(), why, "cannot use this member now; payments are kept");
            complaints[index] = why.clone();
        }
        let may_pass = !error.is::<Lie>()
            && error.downcast_ref().is_none_or(headwater_client::Error::is_transient);
        let mate = error.downcast_ref().map(|&Mate(mate)| mate);
        let turn = mate.unwrap_or((index + 1) % complaints.len());
        state.send_replace(LinkState {
            turn,
            complaint: Some((why, may_pass)),
            ..Default::default()
        });
        if mate.is_none() {
            backoff.wait().await;
        }
    }
}

/// Narrows `client` to one address, so that the status is that of the node which has the stream.
async fn take_turn(
    core: &Handle,
    (index, client): (usize, &mut Client),
    outgoing: &mut Outgoing,
    state: &watch::Sender<LinkState>,
    complaint: &mut String,
) -> Result<Infallible> {
    core.members.status_at(client).await?;
    *client = client.at_first_node().await;
    let (client, sound) = (&*client, Notify::new());
    // Its own index stands for the other addresses of its name.
    let mates = [core.members.mates_of(index), vec![index]].concat();
    let is_saving = |mate| match mate == index {
        true => is_any_saving(core, client.at_other_nodes()),
        false => is_any_saving(core, vec![core.members.client(mate)]),
    };
    tokio::select! {
        ended = use_member(core, (index, client, &sound), outgoing, state, complaint) => ended,
        mate = first_to_do_better(&sound, &mates, is_saving) => Err(mate.into()),
    }
}

/// The first that says so is asked first from then on.
async fn is_any_saving(core: &Handle, nodes: Vec<Client>) -> bool {
    let ask = |node: Client| async move {
        let status = core.members.status_at(&node).await;
        let is_saving = status.is_ok_and(|it| condition_for_payers(&it) == Condition::Saving);
        if is_saving {
            node.prefer_this_node();
        }
        is_saving
    };
    FuturesUnordered::from_iter(nodes.into_iter().map(ask)).any(std::future::ready).await
}

/// A member that is leaving or replacing its key saves others' transfers, and takes none itself.
fn condition_for_payers(status: &Status) -> Condition {
    let refuses = status.amendment.as_ref().is_some_and(|it| it.refuses_transfers);
    match status.condition {
        Condition::Saving if refuses => Condition::Stalled,
        condition => condition,
    }
}

/// In a head that is saving, another member would take the transfer.
fn is_members_own_refusal(answer: Answer) -> bool {
    matches!(answer, Answer::Refused(Refusal::Stalled | Refusal::Amending))
}

async fn use_member(
    core: &Handle,
    (index, node, sound): (usize, &Client, &Notify),
    outgoing: &mut Outgoing,
    state: &watch::Sender<LinkState>,
    complaint: &mut String,
) -> Result<Infallible> {
    let (client, began) = (&core.members.client(index), Instant::now());
    let mut caught = core.members.caught.subscribe();
    let has_others = || core.members.count() > 1 || client.node_count() > 1;
    let is_saving = || state.borrow().condition == Some(Condition::Saving);
    let (sent, (claims, to_prove)) = (Sent::default(), mpsc::unbounded_channel());
    let carrying = async {
        let (Outgoing { to_send, is_clogged }, mut is_first) = (outgoing, true);
        loop {
            let (mut sender, mut receiver) = node.stream_with_proofs().await?;
            // The engine sends all that is still open again.
            while to_send.try_recv().is_ok() {}
            sent.open.lock().expect("nothing panics under the lock").clear();
            is_clogged.mark_unchanged();
            core.tell(Event::Connected).await;
            if complaint.is_empty() && std::mem::take(&mut is_first) {
                info!(member = client.url(), "connected");
            }
            let sending = sign_and_send(to_send, &sent, &mut sender);
            let receiving = async {
                // The engine resends what it hears was refused, so it hears that when the member advises.
                let mut put_off = FuturesUnordered::new();
                loop {
                    let answers = tokio::select! {
                        Some(refusals) = put_off.next() => refusals,
                        frame = receiver.next() => {
                            let ServerFrame::Answers(mut answers) = frame? else { continue };
                            // Behind a balancer, the status may come from another node than these.
                            let is_left_out = answers.iter().any(|it| is_members_own_refusal(it.1));
                            ensure!(
                                !(is_left_out && is_saving() && began.elapsed() >= SHORTEST_TURN),
                                "the head is saving, but not through this connection"
                            );
                            complaint.clear();
                            let shown = core.members.verifier.shown_by(client, receiver.take_proof());
                            sent.take_unproven(&mut answers, &shown).into_iter().try_for_each(|it| claims.send(it))?;
                            if let Some(wait) = receiver.retry_after() {
                                let refusals = answers.extract_if(.., |it| matches!(it.1, Answer::Refused(_)));
                                let refusals: Vec<_> = refusals.collect();
                                put_off.push(sleep(wait).map(|()| refusals));
                            }
                            answers
                        }
                    };
                    if !answers.is_empty() {
                        core.tell(Event::Answers(answers)).await;
                    }
                }
            };
            tokio::select! {
                Err(error) = sending => return Err(error),
                ended = receiving => return ended,
                // What the member has yet to read ends with the socket.
                changed = is_clogged.changed() => changed.context("stopping")?,
            }
        }
    };
    let watching = async {
        loop {
            let status = core.members.status_at(node).await?;
            let (verifier, stop) = (&core.members.verifier, follow_stays(core).await?);
            let condition = match stop {
                Some(_) if verifier.settled().is_some() => Condition::PaidOut,
                Some(_) => Condition::Stalled,
                None => condition_for_payers(&status),
            };
            let is_sound =
                stop.is_some() || matches!(condition, Condition::Saving | Condition::Settled);
            let may_stay = is_sound || !has_others() || began.elapsed() < SHORTEST_TURN;
            ensure!(may_stay, "its condition is {condition:?}");
            if is_sound {
                sound.notify_one();
            }
            state.send_replace(LinkState {
                member: Some(index),
                turn: index,
                condition: Some(condition),
                saved: status.saved,
                ledger_height: status.ledger.as_ref().map(|it| it.height),
                complaint: None,
            });
            let is_said = condition == Condition::Settled;
            let is_settled = is_said && verifier.has_settled(client).await?;
            let needs_ledger = condition.has_ended() && !is_settled && !verifier.has_ledger();
            ensure!(!needs_ledger || began.elapsed() < SHORTEST_TURN, NEEDS_LEDGER);
            if is_said && !is_settled && began.elapsed() >= SHORTEST_TURN {
                bail!("it says that the head has settled, and the main ledger does not");
            }
            let status = HeadStatus {
                settled: verifier.settled(),
                settled_ms: verifier.settled_ms(),
                needs_ledger,
                stop,
                links_from: verifier.links_from(client).await,
                is_saving: condition == Condition::Saving,
                height: status.next_height(),
            };
            core.tell(Event::Status(status)).await;
            sleep(STATUS_INTERVAL).await;
        }
    };
    let catching = async {
        loop {
            caught.changed().await?;
            let member_of = |node| core.members.node(node).member;
            let is_only = (0..core.members.count()).all(|it| member_of(it) == member_of(index));
            if let Some(why) = caught.borrow().clone().and_then(|it| it.against(index, is_only)) {
                return Err(why);
            }
        }
    };
    tokio::select! {
        ended = carrying => ended,
        ended = watching => ended,
        ended = catching => ended,
        ended = prove_saved(core, index, to_prove) => ended,
        ended = expect_progress(core, has_others) => ended,
        ended = sent.expect_answers(is_saving) => ended,
    }
}

/// The engine knows the book's owner, and the verifier what the main ledger says of that.
async fn follow_stays(core: &Handle) -> Result<Option<Stop>> {
    let (verifier, manifest) = (&core.members.verifier, core.members.verifier.manifest());
    let book = core.inspect(move |wallet| {
        wallet.follow_stays(&manifest);
        wallet.book_owner()
    });
    book.await.context("stopping")?.into_iter().for_each(|it| verifier.go_by(it));
    Ok(verifier.stop())
}

async fn sign_and_send(
    outgoing: &mut mpsc::UnboundedReceiver<Vec<Unsigned>>,
    sent: &Sent,
    sender: &mut StreamSender,
) -> Result<Infallible> {
    let shares = stream::poll_fn(|context| outgoing.poll_recv(context)).flat_map(|transfers| {
        sent.note(&transfers);
        stream::iter(Vec::from_iter(transfers.chunks(SIGNED_AT_ONCE).map(<[_]>::to_vec)))
    });
    let mut signed = shares.map(sign).buffered(SIGNING_THREADS).ready_chunks(SIGNING_THREADS);
    while let Some(shares) = signed.next().await {
        sender.submit(&shares.into_iter().collect::<Result<Vec<_>>>()?.concat()).await?;
    }
    bail!("stopping")
}

async fn sign(share: Vec<Unsigned>) -> Result<Vec<(u64, Bytes)>> {
    let is_small = share.len() <= SIGNED_IN_PLACE;
    let sign = move || share.iter().map(|it| (it.tag, it.signed_bytes())).collect();
    Ok(if is_small { sign() } else { spawn_blocking(sign).await? })
}

/// An answer of `saved`, which the engine does not hear until it is proven.
struct Claim {
    tag: u64,
    id: TransferId,
    snapshot: u64,
}

/// The transfers that the member owes an answer, by tag.
#[derive(Default)]
struct Sent {
    open: Mutex<HashMap<u64, TransferId>>,
    /// How many frames of answers have come.
    frames: AtomicU64,
}

impl Sent {
    fn note(&self, transfers: &[Unsigned]) {
        let mut sent = self.open.lock().expect("nothing panics under the lock");
        sent.extend(transfers.iter().map(|it| (it.tag, it.id)));
    }

    /// A path can drop a connection and tell neither end. A new one may work, also to the same member.
    async fn expect_answers(&self, is_saving: impl Fn() -> bool) -> Result<Infallible> {
        let mut before = None;
        loop {
            let is_owed = !self.open.lock().expect("nothing panics under the lock").is_empty();
            let now = (is_owed && is_saving()).then(|| self.frames.load(Relaxed));
            ensure!(now.is_none() || now != before, "it has answered no transfer for a while");
            before = now;
            sleep(ANSWER_PATIENCE).await;
        }
    }

    /// Leaves no `saved` among the answers but those that are `shown`. After any other answer, the
    /// engine sends again or gives up.
    fn take_unproven(&self, answers: &mut Vec<(u64, Answer)>, shown: &Shown) -> Vec<Claim> {
        let mut sent = self.open.lock().expect("nothing panics under the lock");
        self.frames.fetch_add(1, Relaxed);
        let mut claims = Vec::new();
        answers.retain(|&(tag, answer)| {
            let id = if answer == Answer::Pending { None } else { sent.remove(&tag) };
            let Answer::Saved { snapshot } = answer else { return true };
            let is_shown = id.is_some_and(|id| shown.has(snapshot, id));
            claims.extend(id.filter(|_| !is_shown).map(|id| Claim { tag, id, snapshot }));
            is_shown
        });
        claims
    }
}

/// For answers that came with no proof. One covers all the claims that came during the last.
async fn prove_saved(
    core: &Handle,
    index: usize,
    mut to_prove: mpsc::UnboundedReceiver<Claim>,
) -> Result<Infallible> {
    let mut claims = Vec::new();
    while to_prove.recv_many(&mut claims, usize::MAX).await > 0 {
        let (began, mut backoff) = (Instant::now(), Backoff::new(LONGEST_PAUSE));
        let client = &core.members.client(index);
        let places = || claims.iter().map(|it| (it.snapshot, it.id)).collect();
        while let Err(error) = core.members.verifier.confirm(client, places()).await {
            if error.is::<Lie>() {
                return Err(error);
            }
            ensure!(began.elapsed() < PROOF_PATIENCE, "it has no proof of `saved`: {error:#}");
            backoff.wait().await;
        }
        let saved = claims.drain(..).map(|it| (it.tag, Answer::Saved { snapshot: it.snapshot }));
        core.tell(Event::Answers(saved.collect())).await;
    }
    bail!("stopping")
}

/// A member could hold the wallet up for ever, by dropping its transfers or never ending a feed.
async fn expect_progress(core: &Handle, has_others: impl Fn() -> bool) -> Result<Infallible> {
    let mut before = None;
    loop {
        let now = core.inspect(|wallet| wallet.summary()).await.context("stopping")?;
        let has_work = match now.standing {
            Standing::CatchingUp => true,
            Standing::Current => now.pending > 0,
            Standing::StandingBy | Standing::Barred(_) => false,
        };
        // Another firm's pages may be made up. A listing goes on from its cursor at its next turn.
        let listed = core.members.pages.of_own.load(Relaxed);
        let ended = (has_work && has_others())
            .then_some(now.counts.saved + now.counts.cancelled + now.counts.failed + listed);
        ensure!(ended.is_none() || ended != before, "no payment has ended there for a while");
        before = ended;
        sleep(LONGEST_IDLE_TURN).await;
    }
}
