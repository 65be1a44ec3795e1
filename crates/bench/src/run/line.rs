//! One client connection to a member: it sends on time whether or not answers come.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::select_all;
use headwater_client::api::{NodeRole, ServerFrame};
use headwater_client::{Client, Error, StreamReceiver, StreamSender};
use headwater_format::Answer;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::board::{Board, Inbox};
use super::clock::{Clock, PreciseTimer};
use super::send_queue::SendQueue;
use crate::history::Heard;

const RECONNECT_DELAY: Duration = Duration::from_millis(25);
/// A host that is gone answers nothing, and its replacement should not be kept waiting.
const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
/// How long a group's node may leave transfers unanswered before the others are asked who leads.
const SILENCE: Duration = Duration::from_millis(50);
/// A silent leader is replaced after about this long, so they are then asked more often.
const ELECTION: Range<Duration> = Duration::from_millis(150)..Duration::from_millis(350);
const ELECTION_LOOK: Duration = Duration::from_millis(10);
/// They are also asked after this many looks that found answers, to notice a hand-over.
const LOOKS_BETWEEN_ASKING: u32 = 20;
const ASK_PATIENCE: Duration = Duration::from_secs(1);
/// How long a node that is left for the leader may go on answering what it has passed on.
const LAST_ANSWERS: Duration = Duration::from_secs(1);

pub struct Line {
    pub board: Arc<Board>,
    pub index: usize,
    /// A client of each of the member's nodes.
    pub nodes: Vec<Client>,
    pub clock: Clock,
    /// What falls due this soon after a frame waits for the next. That is counted in its wait.
    pub gap_us: u64,
    /// From now on it waits only for answers to what it has sent.
    pub wind_up_us: u64,
    pub give_up_us: u64,
}

/// The three loops of a line run in one task, so nobody ever waits for this lock.
struct Desk {
    send_queue: Mutex<SendQueue>,
    has_queued: Notify,
    /// Whether an answer has come since the last look.
    has_heard: AtomicBool,
}

type Stream = (StreamSender, StreamReceiver);

/// Each frame costs the driver more than its transfers do, so the gap grows with the head's rate:
/// from 0.2 ms at 20,000 a second to 1 ms at 100,000, where waits are tens of milliseconds.
pub fn gap_us(rate_per_s: f64) -> u64 {
    (rate_per_s as u64 / 100).clamp(200, 1000)
}

impl Line {
    pub async fn run(self, send_queue: SendQueue) -> Result<Vec<Heard>> {
        let desk = Desk {
            send_queue: Mutex::new(send_queue),
            has_queued: Notify::new(),
            has_heard: true.into(),
        };
        tokio::select! {
            biased;
            ended = self.keep_time(&desk) => ended?,
            Err(error) = self.stay_connected(&desk) => return Err(error.into()),
        }
        Ok(desk.send_queue.into_inner().heard)
    }

    fn inbox(&self) -> &Inbox {
        &self.board.inboxes[self.index]
    }

    async fn keep_time(&self, desk: &Desk) -> Result<()> {
        let timer = PreciseTimer::new()?;
        timer.sleep_until(self.clock.instant(0)).await?;
        loop {
            let now_us = self.clock.now_us();
            let released = std::mem::take(&mut *self.inbox().released.lock());
            let next_us = {
                let mut send_queue = desk.send_queue.lock();
                if now_us >= self.wind_up_us {
                    send_queue.wind_up();
                }
                let next_us = send_queue.advance(now_us, released);
                if now_us >= self.give_up_us || send_queue.is_finished() {
                    return Ok(());
                }
                if send_queue.has_queued() {
                    desk.has_queued.notify_one();
                }
                next_us.max(now_us + self.gap_us)
            };
            let limit_us = if now_us < self.wind_up_us { self.wind_up_us } else { self.give_up_us };
            let deadline = self.clock.instant(next_us.min(limit_us).min(self.give_up_us));
            // Behind schedule, this loop would never wait, and the other two would starve.
            if deadline <= Instant::now() {
                tokio::task::yield_now().await;
            }
            tokio::select! {
                slept = timer.sleep_until(deadline) => slept?,
                () = self.inbox().wake.notified() => {
                    timer.sleep_until(self.clock.instant(now_us + self.gap_us)).await?;
                }
            }
        }
    }

    async fn stay_connected(&self, desk: &Desk) -> Result<Infallible, Error> {
        // The term is the one in which this node was seen to lead.
        let (mut node, mut term, mut stream, mut left) = (0, 0, None::<Stream>, None::<Stream>);
        loop {
            let hear_out = async {
                if let Some((_, receiver)) = &mut left {
                    // Any other answer would be about a copy that has been sent again.
                    let is_saved = |answer: &Answer| matches!(answer, Answer::Saved { .. });
                    let _ = timeout(LAST_ANSWERS, self.read(desk, receiver, is_saved)).await;
                }
                left = None;
                pending().await
            };
            tokio::select! {
                biased;
                () = hear_out => {}
                Err(error) = self.talk(desk, node, &mut stream) => {
                    if matches!(error, Error::Setup(_)) {
                        return Err(error);
                    }
                    (node, stream) = ((node + 1) % self.nodes.len(), None);
                    if std::mem::take(&mut term) == 0 && node == 0 {
                        sleep(RECONNECT_DELAY).await;
                    }
                }
                (leader, newer, opened) = self.find_newer_leader(desk, node, term), if self.nodes.len() > 1 => {
                    (node, term, left) = (leader, newer, stream.replace(opened));
                }
            }
        }
    }

    async fn talk(
        &self,
        desk: &Desk,
        node: usize,
        stream: &mut Option<Stream>,
    ) -> Result<Infallible, Error> {
        let (sender, receiver) = match stream {
            Some(stream) => stream,
            None => {
                let opened = timeout(CONNECT_PATIENCE, self.nodes[node].stream()).await;
                stream.insert(opened.map_err(|_| Error::StreamBroken("it did not open".into()))??)
            }
        };
        desk.send_queue.lock().reconnected();
        // Answers first: a long queue to write would leave them unread.
        tokio::select! {
            biased;
            broken = self.read(desk, receiver, |_| true) => broken,
            broken = self.write(desk, sender) => broken,
        }
    }

    /// Returns another node that leads in a later term, with that term and a stream to it.
    async fn find_newer_leader(&self, desk: &Desk, node: usize, term: u64) -> (usize, u64, Stream) {
        let watch = async |other: usize, is_due: &Notify| loop {
            is_due.notified().await;
            let open = async {
                let group = self.nodes[other].status().await.ok()?.member.group?;
                (group.role == NodeRole::Leader && group.term > term).then_some(())?;
                Some((other, group.term, self.nodes[other].stream().await.ok()?))
            };
            if let Ok(Some(found)) = timeout(ASK_PATIENCE, open).await {
                return found;
            }
        };
        let is_due = Notify::new();
        let others = (0..self.nodes.len()).filter(|&other| other != node);
        let watches = select_all(others.map(|other| Box::pin(watch(other, &is_due))));
        let look = async {
            let (mut busy_looks, mut silent) = (0, Duration::ZERO);
            loop {
                let (has_heard, is_owed) =
                    (desk.has_heard.swap(false, Relaxed), desk.send_queue.lock().has_open());
                if has_heard && busy_looks % LOOKS_BETWEEN_ASKING == 0 || !has_heard && is_owed {
                    is_due.notify_waiters();
                }
                busy_looks += u32::from(has_heard);
                silent *= u32::from(!has_heard && is_owed);
                let gap =
                    if ELECTION.contains(&(silent + SILENCE)) { ELECTION_LOOK } else { SILENCE };
                silent += gap;
                sleep(gap).await;
            }
        };
        tokio::select! {
            biased;
            (found, ..) = watches => found,
            never = look => never,
        }
    }

    async fn write(&self, desk: &Desk, sender: &mut StreamSender) -> Result<Infallible, Error> {
        loop {
            let steps = desk.send_queue.lock().take_batch(self.clock.now_us());
            if steps.is_empty() {
                desk.has_queued.notified().await;
                continue;
            }
            let tagged = |&step: &u32| (step.into(), self.board.signed.bytes(step as usize));
            let batch: Vec<_> = steps.iter().map(tagged).collect();
            sender.submit_with_any_heights(&batch).await?;
        }
    }

    async fn read(
        &self,
        desk: &Desk,
        receiver: &mut StreamReceiver,
        counts: fn(&Answer) -> bool,
    ) -> Result<Infallible, Error> {
        loop {
            let ServerFrame::Answers(mut answers) = receiver.next().await? else { continue };
            answers.retain(|(_, answer)| counts(answer));
            desk.has_heard.store(true, Relaxed);
            let advice_us = || receiver.retry_after().map(|wait| wait.as_micros() as u64);
            let mut send_queue = desk.send_queue.lock();
            if send_queue.take_answers(answers, advice_us, self.clock.now_us())
                || send_queue.is_finished()
            {
                self.inbox().wake.notify_one();
            }
            if send_queue.has_queued() {
                desk.has_queued.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod capacity;
