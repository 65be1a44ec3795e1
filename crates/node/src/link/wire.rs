//! Reads and writes the frames of one connection, for whichever thread polls it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use anyhow::{Error, Result};
use bytes::{Buf, Bytes};
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::net::TcpStream;

use super::frame::{LENGTH_BYTES, checked_length};
use super::packing::{PACKED, unpack};
use super::secure::{Mute, Stream};

/// How much is encrypted ahead of the socket, and how much of a long frame is read in one step.
pub const STEP_BYTES: usize = 256 * 1024;
/// Counted for each piece on top of its length, for its allocation and its place in the queue.
const OVERHEAD_BYTES: usize = 128;
const PIECES_PER_WRITE: usize = 64;

/// What this process has written to its links, before encryption.
pub static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// What so many bytes count for while they wait to be sent.
pub fn weight(bytes: usize) -> usize {
    bytes + OVERHEAD_BYTES
}

pub struct Wire {
    stream: Stream,
    max_frame_bytes: usize,
    /// The frame that is arriving.
    length: Vec<u8>,
    body: Vec<u8>,
    unsent: VecDeque<Bytes>,
    unsent_weight: usize,
}

impl Wire {
    pub fn new(mut stream: Stream, max_frame_bytes: usize) -> Self {
        match &mut stream {
            Stream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(STEP_BYTES)),
            Stream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(STEP_BYTES)),
        }
        let (length, body, unsent) = Default::default();
        Self { stream, max_frame_bytes, length, body, unsent, unsent_weight: 0 }
    }

    /// From now on the socket wakes the calling runtime, and not the one that connected it.
    pub fn adopt(&mut self) -> Result<()> {
        let socket = self.stream.get_mut().0.get_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// The length of the next frame.
    pub fn poll_length(&mut self, cx: &mut Context) -> Poll<Result<usize>> {
        loop {
            if let Some(&length) = self.length.first_chunk() {
                let length = (u32::from_le_bytes(length) & !PACKED).to_le_bytes();
                return Poll::Ready(checked_length(length, self.max_frame_bytes));
            }
            ready!(read_up_to(&mut self.stream, &mut self.length, LENGTH_BYTES, cx))?;
        }
    }

    /// The next frame's body, or None if only more of it has come.
    pub fn poll_frame(&mut self, cx: &mut Context) -> Poll<Result<Option<Bytes>>> {
        let (length, had) = (ready!(self.poll_length(cx))?, self.body.len());
        self.body.reserve_exact(length - had);
        while self.body.len() < length {
            let is_dry = read_up_to(&mut self.stream, &mut self.body, length, cx)?.is_pending();
            match self.body.len() - had {
                0 if is_dry => return Poll::Pending,
                _ if self.body.len() == length => {}
                read if is_dry || read >= STEP_BYTES => return Poll::Ready(Ok(None)),
                _ => {}
            }
        }
        let mut body = std::mem::take(&mut self.body);
        if self.length.as_slice().get_u32_le() & PACKED != 0 {
            body = unpack(&body, self.max_frame_bytes)?;
        }
        self.length.clear();
        Poll::Ready(Ok(Some(body.into())))
    }

    /// Queues a frame, or a piece of one.
    pub fn push(&mut self, piece: Bytes) {
        self.unsent_weight += weight(piece.len());
        self.unsent.push_back(piece);
    }

    pub fn unsent_weight(&self) -> usize {
        self.unsent_weight
    }

    /// Small frames share one record and one system call.
    pub fn poll_flush(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        while !self.unsent.is_empty() {
            let pieces = self.unsent.iter().take(PIECES_PER_WRITE);
            let slices: Vec<_> = pieces.map(|piece| IoSlice::new(piece)).collect();
            let mut written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, &slices))?;
            if written == 0 {
                return Poll::Ready(Err(closed()));
            }
            SENT_BYTES.fetch_add(written as u64, Relaxed);
            self.unsent_weight -= written;
            while let Some(piece) = self.unsent.pop_front_if(|piece| piece.len() <= written) {
                written -= piece.len();
                self.unsent_weight -= OVERHEAD_BYTES;
            }
            self.unsent.front_mut().into_iter().for_each(|piece| piece.advance(written));
        }
        Pin::new(&mut self.stream).poll_flush(cx).map_err(Into::into)
    }

    pub fn poll_close(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        ready!(self.poll_flush(cx))?;
        Pin::new(&mut self.stream).poll_shutdown(cx).map_err(Into::into)
    }
}

fn read_up_to(
    stream: &mut Stream,
    bytes: &mut Vec<u8>,
    length: usize,
    cx: &mut Context,
) -> Poll<Result<()>> {
    let arrived = ready!(Pin::new(&mut *stream).poll_fill_buf(cx))?;
    if arrived.is_empty() {
        return Poll::Ready(Err(closed()));
    }
    let taken = arrived.len().min(length - bytes.len());
    bytes.extend_from_slice(&arrived[..taken]);
    Pin::new(stream).consume(taken);
    Poll::Ready(Ok(()))
}

fn closed() -> Error {
    io::Error::from(ErrorKind::UnexpectedEof).into()
}

/// A hang-up ends in a reset or not by chance. It has one wording, as each new one is logged.
pub fn describe(error: &Error) -> String {
    if error.is::<Mute>() {
        return Mute.to_string();
    }
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(ErrorKind::UnexpectedEof) => "it closed the connection".into(),
        _ => format!("{error:#}"),
    }
}
