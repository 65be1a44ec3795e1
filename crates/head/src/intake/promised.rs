//! The transfers that have been answered `pending`, which look-ups ask about between the intake's
//! turns and during them.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::joiners::rekeyed_by;
use bytes::Bytes;
use headwater_format::{Address, Chunk, EntryId, Invalid, PublicKey, Transfer, TransferId};
use headwater_state::Checked;
use headwater_state::State;
use headwater_store::Skipped;
use parking_lot::Mutex;

use crate::evidence::unmade_by;
use crate::jobs::open_rounds::Unmade;

#[derive(Default)]
struct Known {
    /// With the number of open copies.
    open: BTreeMap<TransferId, (usize, Bytes)>,
    /// The makers of their inputs that were only watched when it started.
    watched: Vec<Bytes>,
    /// Those that have ended unsaved, as the log has them.
    skipped: Skipped,
    /// What rounds that the settlement has left out had made.
    left_out: Unmade,
    /// Worked out once, after the settlement.
    unmade: Option<Arc<Unmade>>,
}

#[derive(Clone, Default)]
pub(crate) struct Promised(Arc<Mutex<Known>>);

impl Promised {
    /// An account of one of these firms to which a `pending` transfer would give another key.
    pub fn rekeyed_account(&self, joiners: &[PublicKey]) -> Option<Address> {
        if joiners.is_empty() {
            return None;
        }
        let known = self.0.lock();
        known.open.values().find_map(|(_, bytes)| rekeyed_by(&Checked::recall(bytes), joiners))
    }

    /// The bytes of one that has no outcome yet.
    pub fn pending(&self, id: &TransferId) -> Option<Bytes> {
        self.0.lock().open.get(id).map(|(_, bytes)| bytes.clone())
    }

    /// What those with no outcome yet spend, and their makers. Each has its owner if one of them makes it.
    pub fn pending_inputs(&self) -> Vec<(EntryId, Option<PublicKey>)> {
        let (known, mut made, mut inputs) = (self.0.lock(), BTreeMap::new(), Vec::new());
        let all = known.open.values().map(|it| &it.1).chain(&known.watched);
        for (id, Transfer { body, .. }) in all.flat_map(|it| Transfer::decode_with_id(it)) {
            let ids = (0..).map(|at| EntryId::of_output(id, at));
            made.extend(ids.zip(body.outputs.iter().map(|it| it.address.owner)));
            inputs.extend_from_slice(body.money_inputs());
        }
        inputs.into_iter().map(|id| (id, made.get(&id).copied())).collect()
    }

    pub(super) fn watch(&self, maker: &[u8]) {
        self.0.lock().watched.push(Bytes::copy_from_slice(maker));
    }

    pub fn has_pending(&self) -> bool {
        !self.0.lock().open.is_empty()
    }

    /// Its bytes, and why it was skipped if it has been.
    pub fn find(&self, id: &TransferId) -> Option<(Bytes, Option<Invalid>)> {
        let known = self.0.lock();
        let skipped = || known.skipped.get(id).map(|it| (it.bytes.clone().into(), Some(it.reason)));
        known.open.get(id).map(|(_, bytes)| (bytes.clone(), None)).or_else(skipped)
    }

    /// For a member that has no intake of its own to open them.
    pub fn set_pending(&self, chunks: &[Chunk]) {
        self.0.lock().open.clear();
        for bytes in chunks.iter().flat_map(Chunk::transfers) {
            if let Ok((id, _)) = Transfer::decode_with_id(bytes) {
                self.open(id, Bytes::copy_from_slice(bytes));
            }
        }
    }

    /// What the open ones would have made, as far as the final `state` shows that they did not.
    pub fn unmade(&self, state: &State) -> Arc<Unmade> {
        let Known { open, left_out, unmade, .. } = &mut *self.0.lock();
        let transfers = open.values().map(|(_, bytes)| &bytes[..]);
        unmade
            .get_or_insert_with(|| Arc::new(unmade_by(transfers, state, left_out.clone())))
            .clone()
    }

    pub fn set_left_out(&self, left_out: Unmade) {
        let known = &mut *self.0.lock();
        (known.left_out, known.unmade) = (left_out, None);
    }

    /// For a new role, which has its own `pending` ones.
    pub fn inherit(&self, earlier: &Self) {
        let Known { skipped, left_out, .. } = &*earlier.0.lock();
        self.set_skipped(skipped.clone());
        self.set_left_out(left_out.clone());
    }

    pub fn skipped(&self) -> Skipped {
        self.0.lock().skipped.clone()
    }

    pub fn set_skipped(&self, skipped: Skipped) {
        self.0.lock().skipped = skipped;
    }

    pub(super) fn open(&self, id: TransferId, bytes: Bytes) {
        let Known { open, unmade, .. } = &mut *self.0.lock();
        *unmade = None;
        open.entry(id).or_insert((0, bytes)).0 += 1;
    }

    pub(super) fn add_skipped(&self, skipped: &Skipped) {
        self.0.lock().skipped.add(skipped);
    }

    pub(super) fn close(&self, ids: impl Iterator<Item = TransferId>) {
        let open = &mut self.0.lock().open;
        for id in ids {
            if let Some((copies, _)) = open.get_mut(&id) {
                *copies -= 1;
                if *copies == 0 {
                    open.remove(&id);
                }
            }
        }
    }
}
