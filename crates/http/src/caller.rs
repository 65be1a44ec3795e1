//! Asking a connection's socket whether its caller is still there.
//!
//! The task that serves it finds that out only when it next runs. After a pause, that can be later
//! than the request which lay in front of the hang-up has been carried out.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Context, Poll};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) struct SharedSocket(Arc<Mutex<TcpStream>>);

/// It does not keep the connection open.
#[derive(Debug, Clone)]
pub struct Caller(Weak<Mutex<TcpStream>>);

impl Caller {
    /// Never waits.
    pub fn has_hung_up(&self) -> bool {
        let Some(socket) = self.0.upgrade().map(SharedSocket) else { return true };
        let stream = socket.lock();
        let mut asked = [PollFd::new(&*stream, PollFlags::RDHUP)];
        let events = rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default())));
        events.is_ok_and(|count| count > 0)
    }
}

impl SharedSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    pub fn caller(&self) -> Caller {
        Caller(Arc::downgrade(&self.0))
    }

    pub fn lock(&self) -> MutexGuard<'_, TcpStream> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock()).poll_read(cx, to)
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock()).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock()).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock()).poll_shutdown(cx)
    }
}
