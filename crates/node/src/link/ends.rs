//! The two ends of a link within a node: the driver's, and that of the task which keeps it.
//!
//! A link to a peer has a second connection, for bulk data, from when either side first has some.
//! If one of the two fails, so does the other.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use headwater_head::{Event, Incarnation, LinkId, Message};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::direct::Direct;
use super::pump::{Cargo, Feed, Outgoing, pump};
use super::secure::{Stream, in_time};
use super::wire::{Wire, describe};
use crate::driver::{Input, Inputs};

const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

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

    /// Followers call every few seconds, so their links are not worth a line.
    pub fn log(&self, link: LinkId, why: Option<&str>, what: &str) {
        match self {
            Self::Peer { incarnation, .. } if incarnation.term == Some(0) => {}
            Self::Peer { peer, .. } => info!(peer, link, why, "{what}"),
            Self::Mate { node } => info!(node, link, why, "{what}"),
        }
    }
}

/// Dials the second connection, or waits for the side that dialled the first to do so.
pub type Second = BoxFuture<'static, Result<Stream>>;

/// The driver's end. Dropping it closes the link, once what was sent has left.
pub struct Link {
    id: LinkId,
    pub remote: Remote,
    /// Only a peer has one.
    direct: Option<Box<Direct>>,
    feed: Feed,
    closing: Option<oneshot::Sender<Option<Box<Direct>>>>,
    /// Why the task has ended.
    ended: oneshot::Receiver<String>,
}

impl Link {
    /// To be called on the driver's thread, before all else.
    pub fn adopt(&mut self) -> Result<()> {
        self.direct.as_mut().map_or(Ok(()), |direct| direct.wire.adopt())
    }

    pub fn pause_bulk(&self, is_paused: bool) {
        self.feed.pause_reading(is_paused);
    }

    pub fn stage(&mut self, frame: Bytes) {
        match &mut self.direct {
            Some(direct) => direct.wire.push(frame),
            None => self.feed.stage(Outgoing::Frame(frame)),
        }
    }

    pub fn stage_bulk(&mut self, message: Arc<Message>) {
        self.direct.iter_mut().for_each(|direct| direct.want_bulk());
        self.feed.stage(Outgoing::Bulk(message));
    }

    /// Sends all that is staged in one write. After an error the link is to be dropped.
    pub fn flush(&mut self) -> Result<()> {
        let fits = self.direct.as_mut().map_or(Ok(true), |direct| direct.flush())?;
        ensure!(fits && self.feed.flush(), "the peer is too far behind in reading");
        Ok(())
    }

    /// Whether [`Self::read`] has something to do. If not, `driver` is woken once it has.
    pub fn is_ready_or_wake(&self, driver: &Waker) -> bool {
        self.direct.as_ref().is_some_and(|direct| direct.is_ready_or_wake(driver))
    }

    /// Hands over what a peer has sent besides bulk data. After an error the link is to be dropped.
    pub fn read(&mut self, heard: impl FnMut(Event)) -> Result<()> {
        let Some(direct) = self.direct.as_mut().filter(|it| it.take_turn()) else { return Ok(()) };
        direct.read(self.id, heard)?;
        match self.ended.poll_unpin(&mut Context::from_waker(direct.waker())) {
            Poll::Ready(why) => bail!(why.unwrap_or_else(|_| "this node has fallen silent".into())),
            Poll::Pending => Ok(()),
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.feed.flush();
        if let Some(closing) = self.closing.take() {
            let _ = closing.send(self.direct.take());
        }
    }
}

/// Hands the link to the driver, and runs until either side closes it.
pub async fn keep(
    id: LinkId,
    remote: Remote,
    stream: Stream,
    second: Option<Second>,
    inputs: &Inputs,
) {
    let is_peer = second.is_some();
    let (feed, pump) = pump(id, if is_peer { Cargo::Bulk } else { Cargo::Group });
    let (direct, pumped): (_, Second) = match second {
        None => (None, Box::pin(async { Ok(stream) })),
        Some(second) => {
            let (wants_bulk, wanted) = oneshot::channel();
            let opened = async {
                if wanted.await.is_err() {
                    return pending().await;
                }
                in_time(second).await.context("no connection for bulk data")
            };
            (Some(Box::new(Direct::new(stream, wants_bulk))), Box::pin(opened))
        }
    };
    let ((closing, mut closed), (end, ended)) = (oneshot::channel(), oneshot::channel());
    let link = Link { id, remote, direct, feed, closing: Some(closing), ended };
    if inputs.send(Input::LinkUp { id, link }).await.is_err() {
        return;
    }
    let pumping = async {
        let stream = pumped.await?;
        Box::pin(pump.run(stream, inputs)).await
    };
    let mut pumping = std::pin::pin!(pumping);
    let direct = tokio::select! {
            biased;
            direct = &mut closed => direct,
            result = &mut pumping => {
                let why = result.err().map_or("it was closed".into(), |error| describe(&error));
                if !is_peer {
                    let _ = inputs.send(Input::LinkDown { link: id, why }).await;
    return;
                }
                let _ = end.send(why);
                closed.await
            }
        };
    match direct {
        // Bulk data is worth nothing once its link has gone.
        Ok(Some(mut direct)) => close(&mut direct.wire).await,
        _ if is_peer => {}
        _ => tokio::select! { _ = pumping => {}, () = sleep(FLUSH_PATIENCE) => {} },
    }
}

async fn close(wire: &mut Wire) {
    let _ = timeout(FLUSH_PATIENCE, poll_fn(|cx| wire.poll_close(cx))).await;
}
