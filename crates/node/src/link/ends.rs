//! The two ends of a link within a node: the driver's, and that of the task which keeps it.
//!
//! A link to a peer has a second connection, for bulk data, from when either side first has some.
//! If one of the two fails, so does the other.
//!
//! A mate's messages must stay in order, so its one connection is lent to the task while they are heavy.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use anyhow::{Context as _, Error, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use headwater_group::Event;
use headwater_head::{Incarnation, LinkId, MAX_MESSAGE_BYTES};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::direct::Direct;
use super::frame::is_refusal;
use super::pump::{Bulk, Cargo, Feed, HEAVY_BYTES, Outgoing, Pump, pump};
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

    pub fn log_loss(&self, link: LinkId, error: &Error) {
        let (why, what) = (describe(error), "link down, as a message was refused");
        match self {
            _ if !is_refusal(error) => self.log(link, Some(&why), "link down"),
            Self::Peer { peer, .. } => warn!(peer, link, why, "{what}"),
            Self::Mate { node } => warn!(node, link, why, "{what}"),
        }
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

/// A mate's connection, with the task's end of what the driver sends meanwhile.
pub struct Loan(Box<Direct>, Pump);

/// The driver's end. Dropping it closes the link, once what was sent has left.
pub struct Link {
    id: LinkId,
    pub remote: Remote,
    /// None while it is lent.
    direct: Option<Box<Direct>>,
    feed: Feed,
    /// Only a mate has this.
    loans: Option<mpsc::UnboundedSender<Loan>>,
    closing: Option<oneshot::Sender<Option<Box<Direct>>>>,
    /// Why the task has ended.
    ended: oneshot::Receiver<Error>,
}

impl Link {
    /// To be called on the driver's thread, before all else.
    pub fn adopt(&mut self) -> Result<()> {
        self.direct.as_mut().map_or(Ok(()), |direct| direct.adopt())
    }

    fn lend(&mut self) {
        if let Some(loans) = &self.loans
            && let Some(direct) = self.direct.take()
        {
            let (feed, pump) = pump(self.id, Cargo::Group);
            self.feed = feed;
            // If the task has just ended, the driver is about to hear of it.
            let _ = loans.send(Loan(direct, pump));
        }
    }

    pub fn take_back(&mut self, Loan(mut direct, pump): Loan) -> Result<()> {
        self.flush()?;
        pump.unload(&mut direct.wire);
        self.direct.insert(direct).adopt()
    }

    pub fn pause_bulk(&self, is_paused: bool) {
        self.feed.pause_reading(is_paused);
    }

    pub fn stage(&mut self, frame: Bytes) {
        if frame.len() >= HEAVY_BYTES {
            self.lend();
        }
        match &mut self.direct {
            Some(direct) => direct.wire.push(frame),
            None => self.feed.stage(Outgoing::Frame(frame)),
        }
    }

    pub fn stage_bulk(&mut self, bulk: Arc<Bulk>) {
        self.direct.iter_mut().for_each(|direct| direct.want_bulk());
        self.feed.stage(Outgoing::Bulk(bulk));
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

    /// Hands over what has come besides bulk data. After an error the link is to be dropped.
    pub fn read(&mut self, heard: impl FnMut(Event)) -> Result<()> {
        let Some(direct) = self.direct.as_mut().filter(|it| it.take_turn()) else { return Ok(()) };
        if !direct.read(self.id, heard)? {
            self.lend();
            return Ok(());
        }
        match self.ended.poll_unpin(&mut Context::from_waker(direct.waker())) {
            Poll::Ready(why) => Err(why.unwrap_or_else(|_| anyhow!("this node has fallen silent"))),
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
    let ((feed, mut pump), (wants_bulk, wanted)) = (pump(id, Cargo::Bulk), oneshot::channel());
    let direct = Some(Box::new(Direct::new(stream, is_peer.then_some(wants_bulk))));
    let (loans, lent) = (!is_peer).then(mpsc::unbounded_channel).unzip();
    let ((closing, mut closed), (end, ended)) = (oneshot::channel(), oneshot::channel());
    let link = Link { id, remote, direct, feed, loans, closing: Some(closing), ended };
    if inputs.send(Input::LinkUp { id, link }).await.is_err() {
        return;
    }
    let pumping = async {
        if let Some(lent) = lent {
            return Box::pin(serve_loans(id, lent, inputs)).await;
        }
        let (Some(second), Ok(())) = (second, wanted.await) else { return pending().await };
        let stream = in_time(second).await.context("no connection for bulk data")?;
        Box::pin(pump.run(&mut Box::new(Wire::new(stream, MAX_MESSAGE_BYTES)), inputs)).await
    };
    let mut pumping = std::pin::pin!(pumping);
    let direct = tokio::select! {
        biased;
        direct = &mut closed => direct,
        result = &mut pumping => {
            let why = result.err().unwrap_or_else(|| anyhow!("it was closed"));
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

async fn serve_loans(
    link: LinkId,
    mut lent: mpsc::UnboundedReceiver<Loan>,
    inputs: &Inputs,
) -> Result<()> {
    while let Some(Loan(mut direct, mut pump)) = lent.recv().await {
        direct.wire.adopt()?;
        pump.run(&mut direct.wire, inputs).await?;
        // It follows the messages that were read, which keeps them in order.
        let _ = inputs.send(Input::LinkBack { link, loan: Loan(direct, pump) }).await;
    }
    Ok(())
}

async fn close(wire: &mut Wire) {
    let _ = timeout(FLUSH_PATIENCE, poll_fn(|cx| wire.poll_close(cx))).await;
}
