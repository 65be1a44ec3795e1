//! Moves messages over one link, in both directions.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use headwater_format::decode;
use headwater_head::{Event, Incarnation, LinkId, MAX_MESSAGE_BYTES, Message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use super::frame::read_length;
use super::secure::Stream;
use crate::driver::{Input, Inputs};

/// A peer further behind than this loses its link, and catches up over the next one.
/// Broadcasts share their bytes, so this is about the bound for all links together.
const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Received, and not yet taken by the core. One larger message may wait alone.
const MAX_UNREAD_BYTES: usize = 4 << 20;
/// Counted for each frame on top of its length, for its allocation and its place in the queue.
const FRAME_OVERHEAD_BYTES: usize = 128;
/// How much is encrypted ahead of the socket, and so the most that one system call writes.
const WRITE_BUFFER_BYTES: usize = 256 * 1024;
const SIGN_OF_LIFE_GAP: Duration = Duration::from_millis(250);
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// An image for a follower can hold many full rounds, and the nodes of a group do not lie.
const MAX_GROUP_MESSAGE_BYTES: usize = u32::MAX as usize;

/// What this process has written to its links, before encryption.
pub static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// Who is at the other end.
#[derive(Clone)]
pub enum Remote {
    Peer {
        peer: usize,
        incarnation: Incarnation,
    },
    /// Another node of this member's group.
    Mate {
        node: String,
    },
}

impl Remote {
    pub fn peer(&self) -> Option<usize> {
        if let Self::Peer { peer, .. } = self { Some(*peer) } else { None }
    }

    pub fn node(&self) -> Option<&str> {
        if let Self::Mate { node } = self { Some(node) } else { None }
    }
}

/// The driver's end of a link. Dropping it closes the link, once what was sent has left.
pub struct Outbox {
    pub remote: Remote,
    staged: Vec<Bytes>,
    batches: mpsc::UnboundedSender<Vec<Bytes>>,
    queued_bytes: Arc<AtomicUsize>,
    is_paused: watch::Sender<bool>,
    _open: oneshot::Sender<()>,
}

impl Outbox {
    /// TCP then slows the peer down.
    pub fn pause_reading(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    pub fn stage(&mut self, frame: Bytes) {
        self.staged.push(frame);
    }

    /// Sends all staged frames in one write. False if the peer is too far behind.
    pub fn flush(&mut self) -> bool {
        if self.staged.is_empty() {
            return true;
        }
        let fits = self.queued_bytes.fetch_add(weight(&self.staged), Relaxed) <= MAX_QUEUED_BYTES;
        if fits {
            // If the link has just failed, the driver is about to hear of it.
            let _ = self.batches.send(std::mem::take(&mut self.staged));
        }
        fits
    }
}

fn weight(frames: &[Bytes]) -> usize {
    frames.iter().map(|frame| frame.len() + FRAME_OVERHEAD_BYTES).sum()
}

/// Hands the link to the driver, and runs until either end closes it.
pub async fn run(link: LinkId, mut stream: Stream, remote: Remote, inputs: &Inputs) {
    let is_peer = remote.peer().is_some();
    let buffer_limit = Some(WRITE_BUFFER_BYTES);
    match &mut stream {
        Stream::Client(tls) => tls.get_mut().1.set_buffer_limit(buffer_limit),
        Stream::Server(tls) => tls.get_mut().1.set_buffer_limit(buffer_limit),
    }
    let (batches, outgoing) = mpsc::unbounded_channel();
    let (_open, dropped) = oneshot::channel();
    let queued = Arc::new(AtomicUsize::new(0));
    let (is_paused, pauses) = watch::channel(false);
    let (staged, queued_bytes) = (Vec::new(), queued.clone());
    let outbox = Outbox { remote, staged, batches, queued_bytes, is_paused, _open };
    if inputs.send(Input::LinkUp { link, outbox }).await.is_err() {
        return;
    }
    let (reader, writer) = tokio::io::split(stream);
    let given_up = async {
        let _ = dropped.await;
        tokio::time::sleep(FLUSH_PATIENCE).await;
    };
    let result = tokio::select! {
        biased;
        result = write(writer, outgoing, &queued) => result,
        result = read(reader, link, is_peer, pauses, inputs) => result,
        () = given_up => Ok(()),
    };
    if let Err(error) = result {
        let _ = inputs.send(Input::LinkDown { link, why: describe(&error) }).await;
    }
}

pub fn describe(error: &anyhow::Error) -> String {
    match error.downcast_ref::<std::io::Error>().map(std::io::Error::kind) {
        Some(std::io::ErrorKind::UnexpectedEof) => "it closed the connection".into(),
        _ => format!("{error:#}"),
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    link: LinkId,
    is_peer: bool,
    mut pauses: watch::Receiver<bool>,
    inputs: &Inputs,
) -> Result<()> {
    let limit = if is_peer { MAX_MESSAGE_BYTES } else { MAX_GROUP_MESSAGE_BYTES };
    let room = Arc::new(Semaphore::new(MAX_UNREAD_BYTES));
    loop {
        // An error means that the link is being closed.
        let _ = pauses.wait_for(|is_paused| !is_paused).await;
        let length = read_length(&mut reader, limit).await?;
        let room = room.clone().acquire_many_owned(length.min(MAX_UNREAD_BYTES) as u32).await?;
        let bytes = read_slowly(&mut reader, length, link, inputs).await?;
        let input = match is_peer {
            true => Input::Message {
                link,
                message: Message::decode_shared(&bytes.into())?,
                _room: room,
            },
            false => Input::FromMate { link, message: decode(&bytes)?, _room: room },
        };
        if inputs.send(input).await.is_err() {
            return Ok(());
        }
    }
}

/// On a slow link one message can take longer than a member waits for a sign of life.
async fn read_slowly(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
    link: LinkId,
    inputs: &Inputs,
) -> Result<Vec<u8>> {
    let (mut bytes, mut told) = (Vec::with_capacity(length), None);
    loop {
        let rest = (length - bytes.len()) as u64;
        let read = (&mut *reader).take(rest).read_buf(&mut bytes).await?;
        if bytes.len() == length {
            return Ok(bytes);
        }
        ensure!(read > 0, "it closed the connection");
        if told.get_or_insert_with(Instant::now).elapsed() >= SIGN_OF_LIFE_GAP {
            told = None;
            let _ = inputs.send(Event::Receiving { link }.into()).await;
        }
    }
}

async fn write(
    mut writer: impl AsyncWrite + Unpin,
    mut outgoing: mpsc::UnboundedReceiver<Vec<Bytes>>,
    queued_bytes: &AtomicUsize,
) -> Result<()> {
    while let Some(mut frames) = outgoing.recv().await {
        while frames.len() < 64
            && let Ok(more) = outgoing.try_recv()
        {
            frames.extend(more);
        }
        let mut slices: Vec<_> = frames.iter().map(|frame| IoSlice::new(frame)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = writer.write_vectored(rest).await?;
            ensure!(written > 0, "it closed the connection");
            SENT_BYTES.fetch_add(written as u64, Relaxed);
            IoSlice::advance_slices(&mut rest, written);
        }
        writer.flush().await?;
        queued_bytes.fetch_sub(weight(&frames), Relaxed);
    }
    Ok(writer.shutdown().await?)
}
