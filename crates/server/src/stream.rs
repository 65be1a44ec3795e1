//! One WebSocket connection.
//!
//! A single task reads and writes. So a client that stops reading stops being read, and what it
//! can make the node hold is bounded by its unanswered transfers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{BoxFuture, Fuse, FusedFuture, FutureExt, OptionFuture};
use headwater_api::{
    ClientFrame, ErrorBody, ErrorCode, Follow, MAX_FRAME_BYTES, MAX_FRAME_TRANSFERS, Outcome,
    Proof, RetryAfter, ServerFrame, Snapshots, StreamQuery,
};
use headwater_format::{Answer, Refusal, encode};
use headwater_http::websocket::{self, Message, Served};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::Scope;
use crate::access::Grant;
use crate::admission::shortest_wait;
use crate::app::App;
use crate::problem::{Problem, Result};
use crate::submit::{self, Answers, Submitter, Unanswered};

const FRAME_SNAPSHOTS: usize = 64;
/// Bounds the work that one frame of answers can cause.
const PROVEN_ROUNDS: u64 = 16;
const JOINED_BYTES: usize = 128 * 1024;
/// Before a subscriber looks again for something that the member could not give yet.
const FOLLOW_RETRY: Duration = Duration::from_millis(200);
/// For what is over its token's rate, which is no reason to put other tokens off.
const OVER_RATE_RETRY: Duration = Duration::from_millis(200);

/// The connection is over.
struct Ended;

type Received = Option<std::result::Result<Message, websocket::Error>>;
type Step = std::result::Result<(), Ended>;

/// Those of a frame that never became open.
#[derive(Default)]
struct Refused {
    no_room: Answers,
    over_rate: Answers,
}

struct Stream {
    app: Arc<App>,
    grant: Arc<Grant>,
    socket: Served,
    /// What came after frames that were joined, and could not join them.
    read_ahead: Option<Received>,
    /// The further kinds of frame that the client has asked for.
    query: StreamQuery,
    submitter: Submitter,
    /// The last frame's transfers, on their way to the member. No frame is read meanwhile.
    submitting: Fuse<BoxFuture<'static, Result<()>>>,
    /// Nor is one read until then, after many refusals.
    rests_until: Option<tokio::time::Instant>,
    /// Taken by the first `Follow`.
    snapshots: Option<mpsc::Sender<Message>>,
    /// Aborted with the connection.
    subscriber: JoinSet<()>,
}

/// Runs until the client leaves, the node stops, or `cut_off` completes.
pub async fn converse(
    app: Arc<App>,
    grant: Arc<Grant>,
    socket: Served,
    query: StreamQuery,
    cut_off: impl Future,
) {
    let (submitter, mut unanswered) = submit::channel(&app, None);
    let (snapshots, followed) = mpsc::channel(1);
    let (submitting, subscriber) = (Fuse::terminated(), JoinSet::new());
    let snapshots = Some(snapshots);
    let stream = Stream {
        app,
        grant,
        socket,
        read_ahead: None,
        query,
        submitter,
        submitting,
        rests_until: None,
        snapshots,
        subscriber,
    };
    tokio::select! { _ = stream.run(&mut unanswered, followed) => {}, _ = cut_off => {} }
    tokio::spawn(unanswered.settle());
}

impl Stream {
    async fn run(mut self, open: &mut Unanswered, mut followed: mpsc::Receiver<Message>) -> Step {
        let app = self.app.clone();
        let most_open = app.limits.stream_transfers.get() as usize;
        let mut stopped = std::pin::pin!(app.stopped());
        loop {
            let is_submitting = !self.submitting.is_terminated();
            let rests_until = self.rests_until;
            let is_reading = !is_submitting && rests_until.is_none() && open.len() < most_open;
            tokio::select! {
                Some(answers) = open.next() => self.answer(answers).await?,
                Some(()) = OptionFuture::from(rests_until.map(sleep_until)) => self.rests_until = None,
                // It fails only when the node stops, which the last branch sees.
                _ = &mut self.submitting, if is_submitting => {}
                message = receive(&mut self.socket, &mut self.read_ahead), if is_reading => {
                    self.take(message, open).await?;
                }
                Some(message) = followed.recv() => self.send(message).await?,
                () = &mut stopped => {
                    self.answer_last(open).await?;
                    return self.end(Problem::stopping()).await;
                }
            }
        }
    }

    async fn answer_last(&mut self, open: &mut Unanswered) -> Step {
        let app = self.app.clone();
        let mut out_of_time = std::pin::pin!(app.out_of_time());
        while open.len() > 0 {
            tokio::select! {
                biased;
                Some(answers) = open.next() => self.answer(answers).await?,
                () = &mut out_of_time => break,
            }
        }
        Ok(())
    }

    async fn take(&mut self, message: Received, open: &mut Unanswered) -> Step {
        let (bytes, frame) = match message.ok_or(Ended)? {
            Ok(Message::Binary(frame)) => {
                (frame.len(), ClientFrame::decode(frame).map_err(Problem))
            }
            Ok(text) => (text.len(), Err(Problem::bad_request("send binary frames, not text"))),
            Err(why) => {
                let advice = format!("send whole frames of at most {MAX_FRAME_BYTES} bytes: {why}");
                return self.end(Problem::bad_request(advice)).await;
            }
        };
        let open_before = open.len();
        let refused = match frame {
            Ok(ClientFrame::Submit(transfers)) => self.submit(transfers, open),
            Ok(ClientFrame::Follow(follow)) => self.follow(follow).map(|()| Refused::default()),
            Err(problem) => Err(problem),
        };
        if open.len() == open_before && !refused.as_ref().is_ok_and(|it| !it.no_room.is_empty()) {
            self.socket.charge_idle(bytes);
        }
        match refused {
            Ok(Refused { no_room, over_rate }) => {
                if !no_room.is_empty() {
                    self.answer(no_room).await?;
                }
                self.answer_with(over_rate, Some(OVER_RATE_RETRY)).await
            }
            Err(problem) => self.send(error_frame(problem)).await,
        }
    }

    fn submit(
        &mut self,
        mut transfers: Vec<(u64, Bytes)>,
        open: &mut Unanswered,
    ) -> Result<Refused> {
        self.grant.require(Scope::Pay)?;
        self.join_arrived(&mut transfers, open.len());
        let too_many = transfers.split_off(self.grant.allow_transfers(transfers.len()));
        let over_rate = self.refuse(too_many);
        if self.submitter.turns_away(transfers.len()) {
            return Ok(Refused { no_room: self.refuse(transfers), over_rate });
        }
        self.submitting = self.submitter.clone().submit(open.list(transfers)).boxed().fuse();
        Ok(Refused { no_room: Vec::new(), over_rate })
    }

    fn refuse(&self, transfers: Vec<(u64, Bytes)>) -> Answers {
        if !transfers.is_empty() {
            self.app.metrics.record([(Outcome::Refused, Instant::now(), transfers.len() as u32)]);
        }
        transfers.into_iter().map(|(tag, _)| (tag, Answer::Refused(Refusal::Busy))).collect()
    }

    /// Adds the transfers of frames that have arrived too, as a frame costs more than a transfer.
    fn join_arrived(&mut self, transfers: &mut Vec<(u64, Bytes)>, open: usize) {
        let (most_open, mut bytes) = (self.app.limits.stream_transfers.get() as usize, 0);
        while bytes < JOINED_BYTES
            && transfers.len() < MAX_FRAME_TRANSFERS.min(most_open.saturating_sub(open))
            && let Some(message) = self.socket.recv().now_or_never()
        {
            if let Some(Ok(Message::Binary(frame))) = &message
                && let Ok(ClientFrame::Submit(more)) = ClientFrame::decode(frame.clone())
                && !more.is_empty()
            {
                bytes += frame.len();
                transfers.extend(more);
            } else {
                self.read_ahead = Some(message);
                return;
            }
        }
    }

    async fn answer(&mut self, answers: Answers) -> Step {
        let told = answers.iter().map(|(_, answer)| *answer);
        let advice = self.app.admission.advise(told.clone(), Instant::now());
        if advice.is_some() {
            self.rests_until = self.submitter.rest_after(told.filter_map(shortest_wait).count());
        }
        if let Some(proof) = self.proof_of(&answers) {
            self.socket.feed(Message::Binary(proof.frame())).await.or(Err(Ended))?;
        }
        self.answer_with(answers, advice).await
    }

    /// Only for the newest snapshots. A client proves the answers to its resends by other routes.
    fn proof_of(&self, answers: &Answers) -> Option<Proof> {
        if !self.query.proofs || self.app.is_exposed() {
            return None;
        }
        let snapshots = answers.iter().filter_map(|(_, answer)| match answer {
            Answer::Saved { snapshot } => Some(*snapshot),
            _ => None,
        });
        let last = snapshots.clone().max()?;
        let first = snapshots.filter(|it| last - it < PROVEN_ROUNDS).min()?;
        self.app.backend.db.held_rounds(first..=last).map(Proof)
    }

    async fn answer_with(&mut self, answers: Answers, advice: Option<Duration>) -> Step {
        if answers.is_empty() {
            return Ok(());
        }
        if let Some(wait) = advice.filter(|_| self.query.retry_after) {
            let frame = Message::Binary(RetryAfter::new(wait).frame());
            self.socket.feed(frame).await.or(Err(Ended))?;
        }
        self.send(binary_frame(&ServerFrame::Answers(answers))).await
    }

    fn follow(&mut self, follow: Follow) -> Result<()> {
        let frames = self.snapshots.take().ok_or_else(|| {
            Problem::bad_request("a connection takes one Follow: open another for a new cursor")
        })?;
        let app = self.app.clone();
        self.subscriber.spawn(self.app.budgets.of_caller().charge(async move {
            if let Err(problem) = send_snapshots(&app, follow, &frames).await {
                let _ = frames.send(error_frame(problem)).await;
            }
        }));
        Ok(())
    }

    /// The listener's write deadline ends a connection whose client takes nothing.
    async fn send(&mut self, message: Message) -> Step {
        self.socket.send(message).await.or(Err(Ended))
    }

    async fn end(&mut self, problem: Problem) -> Step {
        self.send(error_frame(problem)).await?;
        self.send(Message::Close(None)).await.and(Err(Ended))
    }
}

/// Cancel-safe.
async fn receive(socket: &mut Served, read_ahead: &mut Option<Received>) -> Received {
    match read_ahead.take() {
        Some(message) => message,
        None => socket.recv().await,
    }
}

/// Reads from the database at the client's pace, so nothing queues up for a slow one.
async fn send_snapshots(app: &App, follow: Follow, frames: &mpsc::Sender<Message>) -> Result<()> {
    let mut first_unsent = match follow.after {
        Some(after) => after.saturating_add(1),
        None => pass_barrier(app).await?,
    };
    let (mut saved, mut is_exposed) = (app.backend.saved.clone(), app.backend.is_exposed.clone());
    while let Ok(room) = frames.reserve().await {
        let newest = saved.wait_for(|saved| *saved >= first_unsent).await.map(|saved| *saved);
        let newest = newest.map_err(|_| Problem::stopping())?;
        is_exposed.wait_for(|it| !it).await.map_err(|_| Problem::stopping())?;
        let Snapshots { certificates, next } = if follow.newest_only || first_unsent == newest {
            let certificate = app.find_certificate(newest).await?;
            Snapshots { certificates: certificate.into_iter().collect(), next: newest }
        } else {
            app.certificates(first_unsent.saturating_sub(1), newest, FRAME_SNAPSHOTS).await?.page
        };
        let is_stuck = next < first_unsent;
        first_unsent = next + 1;
        if is_stuck {
            sleep(FOLLOW_RETRY).await;
        } else if !certificates.is_empty() {
            room.send(binary_frame(&ServerFrame::Snapshots(certificates)));
        }
    }
    Ok(())
}

/// Outlasts a stall: a subscriber has nothing else to wait for.
async fn pass_barrier(app: &App) -> Result<u64> {
    loop {
        match app.barrier().await {
            Err(Problem(error))
                if matches!(error.code, ErrorCode::Stalled | ErrorCode::Busy)
                    || app.is_exposed() =>
            {
                sleep(FOLLOW_RETRY).await;
            }
            passed => return passed,
        }
    }
}

fn binary_frame(frame: &ServerFrame) -> Message {
    Message::Binary(encode(frame).into())
}

fn error_frame(Problem(error): Problem) -> Message {
    Message::text(serde_json::json!(ErrorBody { error }).to_string())
}
