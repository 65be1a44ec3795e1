//! One client connection to a member: it sends on time whether or not answers come.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_client::api::ServerFrame;
use headwater_client::{Client, Error, StreamReceiver, StreamSender};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::board::{Board, Inbox};
use super::clock::{Clock, PreciseTimer};
use super::outbox::Outbox;
use crate::history::Heard;

const RECONNECT_DELAY: Duration = Duration::from_millis(25);
/// A host that is gone answers nothing, and its replacement should not be kept waiting.
const CONNECT_PATIENCE: Duration = Duration::from_secs(3);

pub struct Line {
    pub board: Arc<Board>,
    pub index: usize,
    pub client: Client,
    pub clock: Clock,
    /// From now on it waits only for answers to what it has sent.
    pub wind_up_us: u64,
    pub give_up_us: u64,
}

/// The three loops of a line run in one task, so nobody ever waits for this lock.
struct Desk {
    outbox: Mutex<Outbox>,
    has_queued: Notify,
}

impl Line {
    pub async fn run(self, outbox: Outbox) -> Result<Vec<Heard>> {
        let desk = Desk { outbox: Mutex::new(outbox), has_queued: Notify::new() };
        tokio::select! {
            biased;
            ended = self.keep_time(&desk) => ended?,
            Err(error) = self.stay_connected(&desk) => return Err(error.into()),
        }
        Ok(desk.outbox.into_inner().heard)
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
                let mut outbox = desk.outbox.lock();
                if now_us >= self.wind_up_us {
                    outbox.wind_up();
                }
                let next_us = outbox.advance(now_us, released);
                if now_us >= self.give_up_us || outbox.is_finished() {
                    return Ok(());
                }
                if outbox.has_queued() {
                    desk.has_queued.notify_one();
                }
                next_us
            };
            let limit_us = if now_us < self.wind_up_us { self.wind_up_us } else { self.give_up_us };
            let deadline = self.clock.instant(next_us.min(limit_us).min(self.give_up_us));
            // Behind schedule, this loop would never wait, and the other two would starve.
            if deadline <= Instant::now() {
                tokio::task::yield_now().await;
            }
            tokio::select! {
                slept = timer.sleep_until(deadline) => slept?,
                () = self.inbox().wake.notified() => {}
            }
        }
    }

    async fn stay_connected(&self, desk: &Desk) -> Result<Infallible, Error> {
        loop {
            if let Ok(stream) = tokio::time::timeout(CONNECT_PATIENCE, self.client.stream()).await {
                let Err(error) = match stream {
                    Ok((sender, receiver)) => {
                        desk.outbox.lock().reconnected();
                        // Answers first: a long queue to write would leave them unread.
                        tokio::select! {
                            biased;
                            broken = self.read(desk, receiver) => broken,
                            broken = self.write(desk, sender) => broken,
                        }
                    }
                    Err(error) => Err(error),
                };
                if matches!(error, Error::Setup(_)) {
                    return Err(error);
                }
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn write(&self, desk: &Desk, mut sender: StreamSender) -> Result<Infallible, Error> {
        let mut bytes = Vec::new();
        loop {
            let steps = desk.outbox.lock().take_batch(self.clock.now_us());
            if steps.is_empty() {
                desk.has_queued.notified().await;
                continue;
            }
            bytes.clear();
            let encode = |&step: &u32| {
                let start = bytes.len();
                self.board.signed.encode(step as usize, &mut bytes);
                (u64::from(step), start..bytes.len())
            };
            let spans: Vec<_> = steps.iter().map(encode).collect();
            let batch: Vec<_> = spans.into_iter().map(|(tag, span)| (tag, &bytes[span])).collect();
            sender.submit(&batch).await?;
        }
    }

    async fn read(&self, desk: &Desk, mut receiver: StreamReceiver) -> Result<Infallible, Error> {
        loop {
            let ServerFrame::Answers(answers) = receiver.next().await? else { continue };
            let mut outbox = desk.outbox.lock();
            if outbox.take_answers(answers, self.clock.now_us()) || outbox.is_finished() {
                self.inbox().wake.notify_one();
            }
            if outbox.has_queued() {
                desk.has_queued.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod capacity;
