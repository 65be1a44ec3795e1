//! Makes a WebSocket's sender wait for the frames that ask for nothing.

use std::io::{self, Cursor};
use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use governor::clock::Clock;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;

/// A shorter piece of a message costs more to parse than to send.
const SHORT_PIECE_BYTES: u64 = 512;
const LONGEST_HEADER: usize = 14;

/// So many idle frames a second, for all the sockets that share it.
#[derive(Clone)]
pub struct Allowance {
    frames: Arc<DefaultDirectRateLimiter>,
    per_s: NonZeroU32,
}

/// Reads nothing more until what is owed has been paid.
pub(super) struct Meter<T> {
    io: T,
    allowance: Allowance,
    owed: u32,
    pause: Option<Pin<Box<Sleep>>>,
    /// The start of a frame's header, or else how much of its payload is still to come.
    header: Vec<u8>,
    payload_left: u64,
}

impl Allowance {
    pub fn per_second(per_s: NonZeroU32) -> Self {
        Self { frames: Arc::new(RateLimiter::direct(Quota::per_second(per_s))), per_s }
    }
}

impl<T> Meter<T> {
    pub fn new(io: T, allowance: Allowance) -> Self {
        Self { io, allowance, owed: 0, pause: None, header: Vec::new(), payload_left: 0 }
    }

    pub fn charge(&mut self, frames: u32) {
        self.owed = self.owed.saturating_add(frames);
    }

    pub fn poll_paid(&mut self, context: &mut Context) -> Poll<()> {
        let Allowance { frames, per_s } = &self.allowance;
        while let Some(owed) = NonZeroU32::new(self.owed) {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(context));
            }
            let part = owed.min(*per_s);
            self.pause = match frames.check_n(part).expect("a second's worth fits") {
                Ok(()) => {
                    self.owed -= part.get();
                    None
                }
                Err(until) => Some(Box::pin(sleep(until.wait_time_from(frames.clock().now())))),
            };
        }
        Poll::Ready(())
    }

    /// The library joins a message's pieces unseen, however many and empty they are.
    fn charge_short_pieces(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.payload_left > 0 {
                let passed = self.payload_left.min(bytes.len() as u64);
                (self.payload_left, bytes) =
                    (self.payload_left - passed, &bytes[passed as usize..]);
                continue;
            }
            let known = self.header.len();
            self.header.extend_from_slice(&bytes[..bytes.len().min(LONGEST_HEADER)]);
            let mut cursor = Cursor::new(&self.header);
            let parsed = FrameHeader::parse(&mut cursor).map_err(io::Error::other)?;
            let Some((header, length)) = parsed else { break };
            (self.payload_left, bytes) = (length, &bytes[cursor.position() as usize - known..]);
            self.header.clear();
            self.charge((!header.is_final && length < SHORT_PIECE_BYTES).into());
        }
        Ok(())
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Meter<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_paid(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.io).poll_read(context, buffer))?;
        Poll::Ready(self.charge_short_pieces(&buffer.filled()[before..]))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Meter<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_pieces_are_counted_wherever_the_reads_end() {
        let empty_piece = [0x00, 0x80, 0, 0, 0, 0];
        let long_piece = [&[0x02, 0xfe, 2, 0, 0, 0, 0, 0][..], &[0; 512]].concat();
        let last_piece = [0x80, 0x81, 0, 0, 0, 0, 7];
        let bytes = [&long_piece[..], &empty_piece, &empty_piece, &last_piece].concat().repeat(2);
        for read in 1..=bytes.len() {
            let mut meter = Meter::new((), Allowance::per_second(NonZeroU32::MIN));
            bytes.chunks(read).for_each(|chunk| meter.charge_short_pieces(chunk).unwrap());
            assert_eq!((meter.owed, meter.payload_left), (4, 0), "in reads of {read}");
        }
    }
}
