//! The connection for a peer's bulk data. A task serves it, so that its bytes cost the driver's
//! thread nothing.

use std::future::poll_fn;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use headwater_format::encoded_len;
use headwater_head::{Event, LinkId, MAX_MESSAGE_BYTES, Message};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;

use super::frame::{EMPTY_FRAME, frame_pieces};
use super::secure::Stream;
use super::wire::{Wire, weight};
use crate::driver::{Input, Inputs};

/// A peer further behind than this loses its link, and catches up over the next one.
/// Broadcasts share their bytes, so this is about the bound for all links together.
pub const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Received, and not yet taken by the core. One larger message may wait alone.
const MAX_UNREAD_BYTES: usize = 4 << 20;
const BATCHES_PER_WRITE: usize = 64;
const SIGN_OF_LIFE_GAP: Duration = Duration::from_millis(250);
/// The core's pings do not pass over a connection for bulk data, so it shows its own life.
const IDLE_GAP: Duration = Duration::from_secs(3);
/// Counting gaps, not time, keeps a member that was itself paused from dropping good links.
const SILENT_GAPS: u32 = 4;

/// With its weight.
type Batch = (Vec<Arc<Message>>, usize);

/// The driver's end. Dropping it closes the connection, once what was sent has left.
pub struct Feed {
    staged: Vec<Arc<Message>>,
    batches: mpsc::UnboundedSender<Batch>,
    queued_bytes: Arc<AtomicUsize>,
    is_paused: watch::Sender<bool>,
}

/// The task's end.
pub struct Pump {
    link: LinkId,
    batches: mpsc::UnboundedReceiver<Batch>,
    queued_bytes: Arc<AtomicUsize>,
    pauses: watch::Receiver<bool>,
}

pub fn pump(link: LinkId) -> (Feed, Pump) {
    let ((sender, batches), (is_paused, pauses)) =
        (mpsc::unbounded_channel(), watch::channel(false));
    let pump = Pump { link, batches, queued_bytes: Arc::default(), pauses };
    let queued_bytes = pump.queued_bytes.clone();
    (Feed { staged: Vec::new(), batches: sender, queued_bytes, is_paused }, pump)
}

impl Feed {
    /// TCP then slows the peer down.
    pub fn pause_reading(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    pub fn stage(&mut self, message: Arc<Message>) {
        self.staged.push(message);
    }

    /// Hands over all that is staged, for one write. False if the other end is too far behind.
    pub fn flush(&mut self) -> bool {
        if self.staged.is_empty() {
            return true;
        }
        let weight = self.staged.iter().map(|it| weight(encoded_len(&**it))).sum();
        let fits = self.queued_bytes.fetch_add(weight, Relaxed) <= MAX_QUEUED_BYTES;
        if fits {
            // If the link has just failed, the driver is about to hear of it.
            let _ = self.batches.send((std::mem::take(&mut self.staged), weight));
        }
        fits
    }
}

/// Reading and writing take turns within one task, so the lock is never contended.
struct Shared(Mutex<Wire>);

impl Shared {
    fn with<T>(&self, step: impl FnOnce(&mut Wire) -> T) -> T {
        step(&mut self.0.lock().expect("a panic aborts the process"))
    }

    async fn drive<T>(&self, step: fn(&mut Wire, &mut Context) -> Poll<T>) -> T {
        poll_fn(|cx| self.with(|wire| step(wire, cx))).await
    }
}

impl Pump {
    /// Runs until the connection fails, or its feed is dropped and all is sent.
    pub async fn run(mut self, stream: Stream, inputs: &Inputs) -> Result<()> {
        let (link, pauses) = (self.link, self.pauses.clone());
        let wire = Shared(Mutex::new(Wire::new(stream, MAX_MESSAGE_BYTES)));
        tokio::select! {
            biased;
            result = self.write(&wire) => result,
            result = read(&wire, link, pauses, inputs) => result,
        }
    }

    async fn write(&mut self, wire: &Shared) -> Result<()> {
        let mut batches = Vec::new();
        loop {
            let next = self.batches.recv_many(&mut batches, BATCHES_PER_WRITE);
            match timeout(IDLE_GAP, next).await.ok() {
                Some(0) => return wire.drive(Wire::poll_close).await,
                Some(_) => {}
                None => wire.with(|wire| wire.push(EMPTY_FRAME)),
            }
            let weight = batches.iter().map(|(_, weight)| weight).sum();
            for message in batches.drain(..).flat_map(|(batch, _)| batch) {
                wire.with(|wire| frame_pieces(&message).for_each(|it| wire.push(it)));
            }
            wire.drive(Wire::poll_flush).await?;
            self.queued_bytes.fetch_sub(weight, Relaxed);
        }
    }
}

async fn read(
    wire: &Shared,
    link: LinkId,
    mut pauses: watch::Receiver<bool>,
    inputs: &Inputs,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(MAX_UNREAD_BYTES));
    loop {
        let length = hear(wire, Wire::poll_length).await?;
        // An error means that the link is being closed.
        let _ = pauses.wait_for(|is_paused| !is_paused).await;
        let _room = room.clone().acquire_many_owned(length.min(MAX_UNREAD_BYTES) as u32).await?;
        let mut told = None;
        let bytes = loop {
            if let Some(bytes) = hear(wire, Wire::poll_frame).await? {
                break bytes;
            }
            // On a slow link one message can take longer than a member waits for a sign of life.
            if told.get_or_insert_with(Instant::now).elapsed() >= SIGN_OF_LIFE_GAP {
                told = None;
                let _ = inputs.send(Event::Receiving { link }.into()).await;
            }
        };
        if bytes.is_empty() {
            continue;
        }
        let message = Message::decode_shared(&bytes)?;
        ensure!(message.is_bulk(), "it sent a message out of order, among bulk data");
        if inputs.send(Input::Bulk { link, message, _room }).await.is_err() {
            return Ok(());
        }
    }
}

async fn hear<T>(wire: &Shared, step: fn(&mut Wire, &mut Context) -> Poll<Result<T>>) -> Result<T> {
    for _ in 0..SILENT_GAPS {
        if let Ok(heard) = timeout(IDLE_GAP, wire.drive(step)).await {
            return heard;
        }
    }
    bail!("its connection for bulk data has gone silent")
}
