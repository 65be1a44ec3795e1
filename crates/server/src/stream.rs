//! One WebSocket connection.
//!
//! A single task reads and writes. So a client that stops reading stops being read, and what it
//! can make the node hold is bounded by its unanswered transfers.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::ws::{Message, WebSocket};
use bytes::Bytes;
use headwater_api::{
    ClientFrame, ErrorBody, ErrorCode, Follow, MAX_FRAME_BYTES, ServerFrame, Snapshots,
};
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Invalid, Refusal, encode};
use slab::Slab;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::access::Grant;
use crate::app::App;
use crate::problem::{Problem, Result};
use crate::{Call, Scope};

/// A client that takes nothing for this long is dropped.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Answers that are ready together share a frame, until it has this many.
const FRAME_ANSWERS: usize = 4096;
const FRAME_SNAPSHOTS: usize = 64;
/// Before a follower looks again for something that the member could not give yet.
const FOLLOW_RETRY: Duration = Duration::from_millis(200);

type Answers = Vec<(u64, Answer)>;

/// The connection is over.
struct Ended;

struct Connection {
    app: Arc<App>,
    grant: Arc<Grant>,
    socket: WebSocket,
    /// The client's tag and arrival time of each unanswered transfer. The member is given the key,
    /// as a client's tags need not be unique.
    open: Slab<(u64, Instant)>,
    answers: mpsc::UnboundedSender<Answers>,
    /// Taken by the first `Follow`.
    snapshots: Option<mpsc::Sender<Message>>,
    /// Aborted with the connection.
    follower: JoinSet<()>,
}

pub async fn converse(app: Arc<App>, grant: Arc<Grant>, socket: WebSocket) {
    let (answers, mut answered) = mpsc::unbounded_channel();
    let (snapshots, mut followed) = mpsc::channel(1);
    let most_open = app.limits.stream_transfers.get() as usize;
    let mut stopped = pin!(app.stopped());
    let mut connection = Connection {
        app: app.clone(),
        grant,
        socket,
        open: Slab::new(),
        answers,
        snapshots: Some(snapshots),
        follower: JoinSet::new(),
    };
    let mut step = Ok(());
    while step.is_ok() {
        step = tokio::select! {
            Some(mut ready) = answered.recv() => {
                while ready.len() < FRAME_ANSWERS && let Ok(more) = answered.try_recv() {
                    ready.extend(more);
                }
                connection.answer(ready).await
            }
            message = connection.socket.recv(), if connection.open.len() < most_open => {
                connection.take(message).await
            }
            Some(message) = followed.recv() => connection.send(message).await,
            () = &mut stopped => {
                let last = std::iter::from_fn(|| answered.try_recv().ok()).flatten().collect();
                let _ = connection.answer(last).await;
                connection.end(Problem::stopping()).await
            }
        };
    }
}

impl Connection {
    async fn take(
        &mut self,
        message: Option<std::result::Result<Message, axum::Error>>,
    ) -> std::result::Result<(), Ended> {
        let frame = match message.ok_or(Ended)? {
            Ok(Message::Binary(frame)) => ClientFrame::decode(frame).map_err(Problem),
            Ok(Message::Text(_)) => Err(Problem::bad_request("send binary frames, not text")),
            // The library answers pings and closes.
            Ok(_) => return Ok(()),
            Err(why) => {
                let advice = format!("send whole frames of at most {MAX_FRAME_BYTES} bytes: {why}");
                return self.end(Problem::bad_request(advice)).await;
            }
        };
        let taken = match frame {
            Ok(ClientFrame::Submit(transfers)) => self.submit(transfers).await,
            Ok(ClientFrame::Follow(follow)) => self.follow(follow),
            Err(problem) => Err(problem),
        };
        match taken {
            Ok(()) => Ok(()),
            Err(problem) => self.send(error_frame(problem)).await,
        }
    }

    async fn submit(&mut self, mut transfers: Vec<(u64, Bytes)>) -> Result<()> {
        self.grant.require(Scope::Pay)?;
        let (arrived, mut refused) = (Instant::now(), Vec::new());
        let mut allowed = 0..self.grant.allow_transfers(transfers.len());
        transfers.retain_mut(|(tag, transfer)| {
            *tag = self.open.insert((*tag, arrived)) as u64;
            let refusal = allowed.next().map_or(Some(Refusal::Busy), |_| refuse_size(transfer));
            refused.extend(refusal.map(|why| (*tag, Answer::Refused(why))));
            refusal.is_none()
        });
        if !refused.is_empty() {
            let _ = self.answers.send(refused);
        }
        if transfers.is_empty() {
            return Ok(());
        }
        let call = Call::Submit { transfers, answers: self.answers.clone() };
        self.app.backend.calls.send(call).await.map_err(|_| Problem::stopping())
    }

    async fn answer(&mut self, mut answers: Answers) -> std::result::Result<(), Ended> {
        let mut timed = Vec::with_capacity(answers.len());
        answers.retain_mut(|(key, answer)| {
            let open = match answer {
                Answer::Pending => self.open.get(*key as usize).copied(),
                _ => self.open.try_remove(*key as usize),
            };
            let Some((tag, arrived)) = open else { return false };
            timed.push((*answer, arrived));
            *key = tag;
            true
        });
        if self.open.is_empty() && self.open.capacity() > FRAME_ANSWERS {
            self.open = Slab::new();
        }
        if answers.is_empty() {
            return Ok(());
        }
        let sent = self.send(binary_frame(&ServerFrame::Answers(answers))).await;
        self.app.metrics.record(timed);
        sent
    }

    fn follow(&mut self, follow: Follow) -> Result<()> {
        let frames = self.snapshots.take().ok_or_else(|| {
            Problem::bad_request("a connection takes one Follow: open another for a new cursor")
        })?;
        let app = self.app.clone();
        self.follower.spawn(async move {
            if let Err(problem) = send_snapshots(&app, follow, &frames).await {
                let _ = frames.send(error_frame(problem)).await;
            }
        });
        Ok(())
    }

    async fn send(&mut self, message: Message) -> std::result::Result<(), Ended> {
        timeout(WRITE_TIMEOUT, self.socket.send(message)).await.map_err(|_| Ended)?.or(Err(Ended))
    }

    async fn end(&mut self, problem: Problem) -> std::result::Result<(), Ended> {
        self.send(error_frame(problem)).await?;
        self.send(Message::Close(None)).await.and(Err(Ended))
    }
}

/// Spares the member the work on bytes that no head could take.
pub fn refuse_size(transfer: &[u8]) -> Option<Refusal> {
    (transfer.len() > MAX_TRANSFER_BYTES).then_some(Refusal::Invalid(Invalid::TooLarge))
}

/// Reads from the archive at the client's pace, so nothing queues up for a slow one.
async fn send_snapshots(app: &App, follow: Follow, frames: &mpsc::Sender<Message>) -> Result<()> {
    let mut first_unsent = match follow.after {
        Some(after) => after.saturating_add(1),
        None => pass_barrier(app).await?,
    };
    let mut saved = app.backend.saved.clone();
    while let Ok(room) = frames.reserve().await {
        let newest = saved.wait_for(|saved| *saved >= first_unsent).await.map(|saved| *saved);
        let newest = newest.map_err(|_| Problem::stopping())?;
        let Snapshots { certificates, next } = if follow.newest_only || first_unsent == newest {
            let certificate = app.find_certificate(newest).await?;
            Snapshots { certificates: certificate.into_iter().collect(), next: newest }
        } else {
            app.certificates(first_unsent.saturating_sub(1), newest, FRAME_SNAPSHOTS).await?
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

/// Outlasts a stall: a follower has nothing else to wait for.
async fn pass_barrier(app: &App) -> Result<u64> {
    loop {
        match app.barrier().await {
            Err(Problem(error)) if matches!(error.code, ErrorCode::Stalled | ErrorCode::Busy) => {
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
