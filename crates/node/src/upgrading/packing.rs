//! Once all have staged a release, each node packs its state for the next program, and goes on voting.
//!
//! The switch waits until all have packed. That is a courtesy and no rule: a yes means what it did,
//! and a node with no packed state loads from its disk.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::Manifest;
use headwater_head::{Inherited, Parting};
use headwater_release::PartingState;
use headwater_release::words::{Call, Question, Reply};
use headwater_server::UpgradeStatus;
use headwater_threads::blocking;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Upgrader;
use crate::driver::Input;

/// After a release's name, it asks "Have you packed?". No release has such a name.
const SUFFIX: &str = " packed";
const ASK_GAP: Duration = Duration::from_millis(100);
/// For the slowest member, and again for the switch to follow.
const PATIENCE: Duration = Duration::from_secs(20);
/// Before that, for a checkpoint to end. The next program would else replay all the rounds since it began.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(60);

/// Who is known to have packed.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Packed {
    #[default]
    Nobody,
    Node,
    Member,
    /// Or they have had their time.
    All,
}

impl Upgrader {
    pub(super) async fn keep_packing(self: Arc<Self>) -> Option<()> {
        let mut status = self.status.subscribe();
        let have_all_staged =
            |it: &Option<UpgradeStatus>| it.as_ref().is_some_and(|it| it.waiting_for.is_empty());
        loop {
            let release = status.wait_for(have_all_staged).await.ok()?.clone()?.release;
            let _ = timeout(CHECKPOINT_PATIENCE + PATIENCE, self.pack_own()).await;
            let _ = timeout(PATIENCE, self.until_all_have_packed(release)).await;
            self.packed.send_replace(Packed::All);
            sleep(PATIENCE).await;
            self.packed.send_replace(Packed::Nobody);
            self.state.send_replace(None);
        }
    }

    async fn pack_own(&self) {
        let (reply, parting) = oneshot::channel();
        let _ = self.inputs.send(Input::Parting(reply)).await;
        if let Ok(Some(parting)) = parting.await {
            let _ = timeout(CHECKPOINT_PATIENCE, until_no_checkpoint(&parting)).await;
            self.state.send_replace(blocking(move || pack(&parting)).await);
        }
        self.packed.send_replace(Packed::Node);
    }

    /// A peer that can call nobody never learns that all have staged, so this may never return.
    async fn until_all_have_packed(self: &Arc<Self>, release: String) {
        let call = Call::Ask(self.question(release + SUFFIX));
        for address in self.mates().values() {
            while !self.ask(address, &call).await.is_ok_and(|it| it.node.is_some()) {
                sleep(ASK_GAP).await;
            }
        }
        self.packed.send_replace(Packed::Member);
        let peers = Vec::from_iter(self.membership.addresses.borrow().keys().copied());
        for member in peers.into_iter().filter(|it| Some(*it) != self.place()) {
            while self.ask_member(member, &call).await.member.is_none() {
                sleep(ASK_GAP).await;
            }
        }
    }

    /// None unless that is what it asks.
    pub(super) fn reply_on_packing(&self, question: &Question) -> Option<Reply> {
        let runs_it = question.release.strip_suffix(SUFFIX)? == self.staging.own.to_string();
        let packed = if runs_it { Packed::All } else { *self.packed.borrow() };
        let yes = || question.yes(None, &self.membership.head_keys.borrow()[0]);
        let (node, member) = (packed >= Packed::Node, packed >= Packed::Member);
        Some(Reply { node: node.then(yes), member: member.then(yes), ..Reply::default() })
    }
}

/// Begins to restore what the program before this one has packed. The kit has its newest manifest.
pub fn unpack(data: &Path, given: Arc<Manifest>) -> Option<Inherited> {
    let (pieces, kit) = (PartingState::inherited()?, data.join(KIT_FILE));
    let manifest = move || ExitKit::read(&kit).map_or_else(|_| (*given).clone(), |it| it.manifest);
    Inherited::new(manifest, rand::random(), pieces).begin()
}

async fn until_no_checkpoint(parting: &Parting) {
    let is_listing = |parting: Parting| blocking(move || parting.is_listing_a_checkpoint());
    while is_listing(parting.clone()).await {
        sleep(ASK_GAP).await;
    }
}

fn pack(parting: &Parting) -> Option<PartingState> {
    let began = Instant::now();
    let write = || {
        let listing = parting.list()?;
        Some((listing.round(), PartingState::write(listing.most_bytes(), listing)))
    };
    // A checkpoint that falls due takes its place, and then serves as well.
    let was_overtaken = |(_, it): &(_, io::Result<_>)| {
        it.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted)
    };
    let (round, written) =
        write().and_then(|it| if was_overtaken(&it) { write() } else { Some(it) })?;
    match &written {
        Ok(_) => {
            tracing::info!(took = ?began.elapsed(), "packed round {round} for the next release")
        }
        Err(why) => tracing::warn!("the next release will have to load from the disk: {why}"),
    }
    written.ok()
}
