//! A peer's first connection, or a mate's, which the driver's own thread reads and writes: a vote then crosses
//! no task, channel or thread on its way.
//!
//! A peer's empty frame says that the connection for bulk data is wanted.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::task::AtomicWaker;
use headwater_format::decode;
use headwater_group as group;
use headwater_head::{Event, LinkId, MAX_ORDERED_BYTES, Message};
use tokio::sync::oneshot;

use super::frame::EMPTY_FRAME;
use super::packing::PACKED;
use super::pump::{HEAVY_BYTES, MAX_QUEUED_BYTES};
use super::secure::Stream;
use super::wire::{STEP_BYTES, Wire};

/// With [`STEP_BYTES`], the most that one peer can put before the next poll.
const FRAMES_PER_TURN: usize = 64;

/// An image for a follower can hold many full rounds, and the nodes of a group do not lie.
const MAX_GROUP_MESSAGE_BYTES: usize = PACKED as usize - 1;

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
    is_mate: bool,
    wants_bulk: Option<oneshot::Sender<()>>,
}

impl Direct {
    /// Only a peer has a connection for bulk data.
    pub fn new(stream: Stream, wants_bulk: Option<oneshot::Sender<()>>) -> Self {
        let is_mate = wants_bulk.is_none();
        let limit = if is_mate { MAX_GROUP_MESSAGE_BYTES } else { MAX_ORDERED_BYTES };
        let (wire, bell) = (Wire::new(stream, limit), Arc::<Bell>::default());
        let waker = Waker::from(bell.clone());
        Self { wire, bell, waker, is_blocked: false, is_mate, wants_bulk }
    }

    /// To be called on the driver's thread. Whoever had it may have read ahead, or left bytes unsent.
    pub fn adopt(&mut self) -> Result<()> {
        self.is_blocked = true;
        self.waker.wake_by_ref();
        self.wire.adopt()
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

    /// What was heard before an error is good. Returns false if it stopped at a mate's heavy frame.
    pub fn read(&mut self, link: LinkId, mut heard: impl FnMut(group::Event)) -> Result<bool> {
        let mut bytes = 0;
        for _ in 0..FRAMES_PER_TURN {
            let cx = &mut Context::from_waker(&self.waker);
            match self.wire.poll_length(cx)? {
                Poll::Pending => return Ok(true),
                Poll::Ready(HEAVY_BYTES..) if self.is_mate => return Ok(false),
                Poll::Ready(_) => {}
            }
            let frame = match self.wire.poll_frame(cx)? {
                Poll::Pending => return Ok(true),
                Poll::Ready(Some(frame)) => frame,
                Poll::Ready(None) if self.is_mate => break,
                Poll::Ready(None) => {
                    heard(group::Event::Member(Event::Receiving { link }));
                    break;
                }
            };
            match frame.is_empty() {
                _ if self.is_mate => {
                    heard(group::Event::Message { link, message: decode(&frame)? })
                }
                true => self.want_bulk(),
                false => {
                    heard(group::Event::Member(Event::Message { link, message: in_order(&frame)? }))
                }
            }
            bytes += frame.len();
            if bytes >= STEP_BYTES {
                break;
            }
        }
        self.waker.wake_by_ref();
        Ok(true)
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
