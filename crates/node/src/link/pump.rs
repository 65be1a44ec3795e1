//! Moves messages over one link, in both directions.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use headwater_head::{LinkId, MAX_MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::frame::{read_length, read_value};
use super::handshake::{Session, Stream};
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
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// The driver's end of a link. Dropping it closes the link, once what was sent has left.
pub struct Outbox {
    pub peer: usize,
    staged: Vec<Bytes>,
    batches: mpsc::UnboundedSender<Vec<Bytes>>,
    queued_bytes: Arc<AtomicUsize>,
    _open: oneshot::Sender<()>,
}

impl Outbox {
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
pub async fn run(link: LinkId, session: Session, inputs: &Inputs) {
    let Session { mut stream, peer, incarnation } = session;
    let buffer_limit = Some(WRITE_BUFFER_BYTES);
    match &mut stream {
        Stream::Client(tls) => tls.get_mut().1.set_buffer_limit(buffer_limit),
        Stream::Server(tls) => tls.get_mut().1.set_buffer_limit(buffer_limit),
    }
    let (batches, outgoing) = mpsc::unbounded_channel();
    let (_open, dropped) = oneshot::channel();
    let queued = Arc::new(AtomicUsize::new(0));
    let outbox = Outbox { peer, staged: Vec::new(), batches, queued_bytes: queued.clone(), _open };
    if inputs.send(Input::LinkUp { link, incarnation, outbox }).await.is_err() {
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
        result = read(reader, link, inputs) => result,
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

async fn read(mut reader: impl AsyncRead + Unpin, link: LinkId, inputs: &Inputs) -> Result<()> {
    let room = Arc::new(Semaphore::new(MAX_UNREAD_BYTES));
    loop {
        let length = read_length(&mut reader, MAX_MESSAGE_BYTES).await?;
        let room = room.clone().acquire_many_owned(length.min(MAX_UNREAD_BYTES) as u32).await?;
        let message = read_value(&mut reader, length).await?;
        if inputs.send(Input::Message { link, message, _room: room }).await.is_err() {
            return Ok(());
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
            IoSlice::advance_slices(&mut rest, written);
        }
        writer.flush().await?;
        queued_bytes.fetch_sub(weight(&frames), Relaxed);
    }
    Ok(writer.shutdown().await?)
}
