//! All that the server needs from its node.

use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::{path::PathBuf, sync::Arc};

use bytes::Bytes;
use headwater_format::{Answer, Manifest};
use headwater_head::{Order, Reply, Request, Sender, Tuning};
use headwater_http::Caller;
use headwater_ledger_net::LedgerClient;
use headwater_store::Database;
use tokio::sync::{mpsc, oneshot, watch};

use crate::Seats;

pub enum Call {
    /// Each transfer gets at most one `Pending`, then exactly one other answer, under its tag.
    /// The server bounds the transfers that share an `answers` channel, and so the channel.
    Submit {
        transfers: Vec<(u64, Bytes)>,
        answers: mpsc::UnboundedSender<Vec<(u64, Answer)>>,
        sender: Sender,
        /// To be freed as the transfers are answered.
        seats: Seats,
    },
    Request {
        request: Request,
        reply: oneshot::Sender<Reply>,
    },
    /// It must not begin once `reply` is closed, or the `caller` has hung up.
    Order {
        order: Order,
        caller: Caller,
        reply: oneshot::Sender<Reply>,
    },
}

pub type Preparation = (Manifest, oneshot::Sender<Result<(), String>>);

#[derive(Clone)]
pub struct Backend {
    /// Taken in order.
    pub calls: mpsc::Sender<Call>,
    /// The newest saved snapshot's number.
    pub saved: watch::Receiver<u64>,
    /// Of all lanes, since the node started.
    pub saved_transfers: Arc<AtomicUsize>,
    pub tuning: Tuning,
    pub db: Database,
    /// The newest that the head is known to have.
    pub manifest: watch::Receiver<Arc<Manifest>>,
    /// By member.
    pub names: watch::Receiver<Vec<Option<String>>>,
    /// Has the node get ready for a manifest, or say why it cannot.
    pub preparations: mpsc::Sender<Preparation>,
    /// See [`headwater_head::Effect::Exposed`].
    pub is_exposed: watch::Receiver<bool>,
    pub release: String,
    /// See [`headwater_api::Clock::node`].
    pub node: String,
    pub upgrade: watch::Receiver<Option<headwater_api::UpgradeStatus>>,
    /// See [`headwater_api::NodeStatus::awaited_release`].
    pub awaited_release: watch::Receiver<Option<String>>,
    /// For following deposits and withdrawals.
    pub ledger: LedgerClient,
    pub shares_fuel_key: watch::Receiver<bool>,
    /// Only for earlier snapshots was a limited token ever given cursors with positions.
    pub plain_cursors_until: u64,
    /// That the node may use.
    pub cores: usize,
    /// Seals limited tokens' cursors. The same at all of a member's nodes, and known to no client.
    pub cursor_key: [u8; 32],
    /// For reporting free disk space.
    pub data_dir: PathBuf,
    pub link_bytes_sent: &'static AtomicU64,
    pub stages: watch::Receiver<Vec<crate::StageTime>>,
}

impl Backend {
    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.borrow().clone()
    }
}
