//! A peer's first connection, which the driver's own thread reads and writes: a vote then crosses
//! no task, channel or thread on its way.
//!
//! An empty frame on it says that the connection for bulk data is wanted.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::task::AtomicWaker;
use headwater_head::{Event, LinkId, MAX_MESSAGE_BYTES, Message};
use tokio::sync::oneshot;

use super::frame::EMPTY_FRAME;
use super::pump::MAX_QUEUED_BYTES;
use super::secure::Stream;
use super::wire::{STEP_BYTES, Wire};

/// With [`STEP_BYTES`], the most that one peer can put before the next poll.
const FRAMES_PER_TURN: usize = 64;

/// Tells the driver which of its links to look at.
#[derive(Default)]
struct Bell {
    has_rung: AtomicBool,
    driver: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::SeqCst);
        self.driver.wake();
    }
}

pub struct Direct {
    pub wire: Wire,
    bell: Arc<Bell>,
    waker: Waker,
    is_blocked: bool,
    wants_bulk: Option<oneshot::Sender<()>>,
}

impl Direct {
    pub fn new(stream: Stream, wants_bulk: oneshot::Sender<()>) -> Self {
        let (wire, bell) = (Wire::new(stream, MAX_MESSAGE_BYTES), Arc::<Bell>::default());
        let waker = Waker::from(bell.clone());
        // The handshake may have read ahead.
        waker.wake_by_ref();
        Self { wire, bell, waker, is_blocked: false, wants_bulk: Some(wants_bulk) }
    }

    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Whether there is something to do. If not, `driver` is woken once there is.
    pub fn is_ready_or_wake(&self, driver: &Waker) -> bool {
        self.bell.driver.register(driver);
        self.bell.has_rung.load(Ordering::SeqCst)
    }

    pub fn take_turn(&self) -> bool {
        let has_rung = &self.bell.has_rung;
        has_rung.load(Ordering::SeqCst) && has_rung.swap(false, Ordering::SeqCst)
    }

    pub fn want_bulk(&mut self) {
        if let Some(wanted) = self.wants_bulk.take() {
            let _ = wanted.send(());
            self.wire.push(EMPTY_FRAME);
        }
    }

    /// What was heard before an error is good.
    pub fn read(&mut self, link: LinkId, mut heard: impl FnMut(Event)) -> Result<()> {
        let mut bytes = 0;
        for _ in 0..FRAMES_PER_TURN {
            let frame = match self.wire.poll_frame(&mut Context::from_waker(&self.waker))? {
                Poll::Pending => return Ok(()),
                Poll::Ready(Some(frame)) => frame,
                Poll::Ready(None) => {
                    heard(Event::Receiving { link });
                    break;
                }
            };
            match frame.is_empty() {
                true => self.want_bulk(),
                false => heard(Event::Message { link, message: in_order(&frame)? }),
            }
            bytes += frame.len();
            if bytes >= STEP_BYTES {
                break;
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    /// Writes what the socket takes. Returns false if the peer is too far behind.
    pub fn flush(&mut self) -> Result<bool> {
        if self.is_blocked || self.wire.unsent_weight() > 0 {
            let cx = &mut Context::from_waker(&self.waker);
            self.is_blocked = self.wire.poll_flush(cx)?.is_pending();
        }
        Ok(self.wire.unsent_weight() <= MAX_QUEUED_BYTES)
    }
}

fn in_order(frame: &Bytes) -> Result<Message> {
    let message = Message::decode_shared(frame)?;
    ensure!(!message.is_bulk(), "it sent bulk data among its votes");
    Ok(message)
}
