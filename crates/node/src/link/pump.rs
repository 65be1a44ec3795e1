//! A connection that a task serves, so that its bytes cost the driver's thread nothing: a peer's
//! bulk data, or all that passes between two nodes of a group while that is heavy.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use headwater_format::{decode, encoded_len};
use headwater_head::{Event, LinkId, MAX_MESSAGE_BYTES, Message};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;

use super::frame::{EMPTY_FRAME, frame, frame_pieces};
use super::packing::pack;
use super::wire::{Wire, weight};
use crate::driver::{Input, Inputs};

/// A peer further behind than this loses its link, and catches up over the next one.
/// Broadcasts share their bytes, so this is about the bound for all links together.
pub const MAX_QUEUED_BYTES: usize = 128 << 20;
const _: () = assert!(MAX_MESSAGE_BYTES < MAX_QUEUED_BYTES, "no one message ends a link");
/// Received, and not yet taken by the core. One larger message may wait alone.
const MAX_UNREAD_BYTES: usize = 4 << 20;
/// A mate's frame of this size takes its connection off the driver's thread, for at least that long.
pub const HEAVY_BYTES: usize = 128 << 10;
const HEAVY_SPELL: Duration = Duration::from_millis(500);
const BATCHES_PER_WRITE: usize = 64;
const SIGN_OF_LIFE_GAP: Duration = Duration::from_millis(250);
/// The core's pings do not pass over a connection for bulk data, so it shows its own life.
const IDLE_GAP: Duration = Duration::from_secs(3);
/// Counting gaps, not time, keeps a member that was itself paused from dropping good links.
const SILENT_GAPS: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Cargo {
    Bulk,
    Group,
}

pub enum Outgoing {
    /// For a mate. The task packs it.
    Frame(Bytes),
    /// The task encodes it.
    Bulk(Arc<Bulk>),
}

/// A message that links share.
pub struct Bulk {
    message: Message,
    /// At a group's leader, whose upload is scarcer than its processor time. The first link packs it.
    packed: Option<OnceLock<Bytes>>,
}

impl Bulk {
    pub fn new(message: Message, is_packed: bool) -> Arc<Self> {
        Arc::new(Self { message, packed: is_packed.then(OnceLock::new) })
    }

    fn packed(&self) -> Option<Bytes> {
        Some(self.packed.as_ref()?.get_or_init(|| pack(frame(&self.message))).clone())
    }
}

impl Outgoing {
    fn push_to(self, wire: &mut Wire) {
        match self {
            Self::Frame(frame) => wire.push(pack(frame)),
            Self::Bulk(bulk) => match bulk.packed() {
                Some(frame) => wire.push(frame),
                None => frame_pieces(&bulk.message).for_each(|it| wire.push(it)),
            },
        }
    }

    fn weight(&self) -> usize {
        weight(match self {
            Self::Frame(frame) => frame.len(),
            Self::Bulk(bulk) => encoded_len(&bulk.message),
        })
    }
}

/// With its weight.
type Batch = (Vec<Outgoing>, usize);

/// The driver's end. Dropping it closes the connection, once what was sent has left.
pub struct Feed {
    staged: Vec<Outgoing>,
    batches: mpsc::UnboundedSender<Batch>,
    queued_bytes: Arc<AtomicUsize>,
    is_paused: watch::Sender<bool>,
}

/// The task's end.
pub struct Pump {
    link: LinkId,
    cargo: Cargo,
    batches: mpsc::UnboundedReceiver<Batch>,
    queued_bytes: Arc<AtomicUsize>,
    pauses: watch::Receiver<bool>,
}

pub fn pump(link: LinkId, cargo: Cargo) -> (Feed, Pump) {
    let ((sender, batches), (is_paused, pauses)) =
        (mpsc::unbounded_channel(), watch::channel(false));
    let pump = Pump { link, cargo, batches, queued_bytes: Arc::default(), pauses };
    let queued_bytes = pump.queued_bytes.clone();
    (Feed { staged: Vec::new(), batches: sender, queued_bytes, is_paused }, pump)
}

impl Feed {
    /// TCP then slows the peer down.
    pub fn pause_reading(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    pub fn stage(&mut self, outgoing: Outgoing) {
        self.staged.push(outgoing);
    }

    /// Hands over all that is staged, for one write. False if the other end is too far behind.
    pub fn flush(&mut self) -> bool {
        if self.staged.is_empty() {
            return true;
        }
        let weight = self.staged.iter().map(Outgoing::weight).sum();
        let fits = self.queued_bytes.fetch_add(weight, Relaxed) <= MAX_QUEUED_BYTES;
        if fits {
            // If the link has just failed, the driver is about to hear of it.
            let _ = self.batches.send((std::mem::take(&mut self.staged), weight));
        }
        fits
    }
}

/// Reading and writing take turns within one task, so the lock is never contended.
struct Shared<'a> {
    wire: Mutex<&'a mut Wire>,
    /// Since the reader last looked.
    was_heavy: AtomicBool,
}

impl Shared<'_> {
    fn with<T>(&self, step: impl FnOnce(&mut Wire) -> T) -> T {
        step(&mut self.wire.lock().expect("a panic aborts the process"))
    }

    async fn drive<T>(&self, step: fn(&mut Wire, &mut Context) -> Poll<T>) -> T {
        poll_fn(|cx| self.with(|wire| step(wire, cx))).await
    }
}

impl Pump {
    /// Moves what the task has not taken yet to the connection.
    pub fn unload(mut self, wire: &mut Wire) {
        while let Ok((batch, _)) = self.batches.try_recv() {
            batch.into_iter().for_each(|outgoing| outgoing.push_to(wire));
        }
    }

    /// Runs until the connection fails, or its feed is dropped and all is sent, or a group's traffic
    /// is light again.
    pub async fn run(&mut self, wire: &mut Wire, inputs: &Inputs) -> Result<()> {
        let (link, cargo, pauses) = (self.link, self.cargo, self.pauses.clone());
        let wire = Shared { wire: Mutex::new(wire), was_heavy: AtomicBool::new(false) };
        tokio::select! {
            biased;
            result = self.write(&wire) => result,
            result = read(&wire, link, cargo, pauses, inputs) => result,
        }
    }

    async fn write(&mut self, wire: &Shared<'_>) -> Result<()> {
        let mut batches = Vec::new();
        wire.drive(Wire::poll_flush).await?;
        loop {
            let next = self.batches.recv_many(&mut batches, BATCHES_PER_WRITE);
            let count = match self.cargo {
                Cargo::Bulk => timeout(IDLE_GAP, next).await.ok(),
                Cargo::Group => Some(next.await),
            };
            match count {
                Some(0) => return wire.drive(Wire::poll_close).await,
                Some(_) => {}
                None => wire.with(|wire| wire.push(EMPTY_FRAME)),
            }
            let weight = batches.iter().map(|(_, weight)| weight).sum();
            for outgoing in batches.drain(..).flat_map(|(batch, _)| batch) {
                wire.was_heavy.fetch_or(outgoing.weight() >= HEAVY_BYTES, Relaxed);
                wire.with(|wire| outgoing.push_to(wire));
            }
            wire.drive(Wire::poll_flush).await?;
            self.queued_bytes.fetch_sub(weight, Relaxed);
        }
    }
}

async fn read(
    wire: &Shared<'_>,
    link: LinkId,
    cargo: Cargo,
    mut pauses: watch::Receiver<bool>,
    inputs: &Inputs,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(MAX_UNREAD_BYTES));
    let mut looked = Instant::now();
    loop {
        let length = hear(wire, cargo, Wire::poll_length).await?;
        wire.was_heavy.fetch_or(length >= HEAVY_BYTES, Relaxed);
        if cargo == Cargo::Group && looked.elapsed() >= HEAVY_SPELL {
            looked = Instant::now();
            if !wire.was_heavy.swap(false, Relaxed) && wire.with(|it| it.unsent_weight()) == 0 {
                return Ok(());
            }
        }
        // An error means that the link is being closed.
        let _ = pauses.wait_for(|is_paused| !is_paused).await;
        let _room = room.clone().acquire_many_owned(length.min(MAX_UNREAD_BYTES) as u32).await?;
        let mut told = None;
        let bytes = loop {
            if let Some(bytes) = hear(wire, cargo, Wire::poll_frame).await? {
                break bytes;
            }
            // On a slow link one message can take longer than a member waits for a sign of life.
            if told.get_or_insert_with(Instant::now).elapsed() >= SIGN_OF_LIFE_GAP {
                told = None;
                let _ = inputs.send(Event::Receiving { link }.into()).await;
            }
        };
        let input = match cargo {
            Cargo::Group => Input::FromMate { link, message: decode(&bytes)?, _room },
            Cargo::Bulk if bytes.is_empty() => continue,
            Cargo::Bulk => {
                let message = Message::decode_shared(&bytes)?;
                ensure!(message.is_bulk(), "it sent a message out of order, among bulk data");
                Input::Bulk { link, message, _room }
            }
        };
        if inputs.send(input).await.is_err() {
            return Ok(());
        }
    }
}

async fn hear<T>(
    wire: &Shared<'_>,
    cargo: Cargo,
    step: fn(&mut Wire, &mut Context) -> Poll<Result<T>>,
) -> Result<T> {
    if cargo == Cargo::Group {
        return wire.drive(step).await;
    }
    for _ in 0..SILENT_GAPS {
        if let Ok(heard) = timeout(IDLE_GAP, wire.drive(step)).await {
            return heard;
        }
    }
    bail!("its connection for bulk data has gone silent")
}

#[test]
fn all_links_send_the_bytes_that_the_first_has_packed() {
    let bulk = Bulk::new(Message::Ping(7), true);
    let [first, second] = [(); 2].map(|()| bulk.packed().unwrap());
    assert_eq!(first.as_ptr(), second.as_ptr());
}
