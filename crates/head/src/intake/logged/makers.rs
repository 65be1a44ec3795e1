//! Logs, ahead of a transfer, the makers of its inputs that may never be saved.
//!
//! An entry's id does not name its maker, so without their bytes nobody could ask history whether
//! they have been rejected. They are only watched, and never offered, as one may have been refused.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use headwater_format::{Chunk, EntryId, Round};
use headwater_mutants::mutant;
use headwater_state::{Checked, recall_shared};

use super::Logged;
use crate::outbox::Outbox;

/// Follows a watched transfer's bytes in the log, so that nothing else can take them for a transfer.
pub(super) const WATCHED: &[u8] = b"only watched";

const RECALLED_AT_ONCE: usize = 512;

/// All that a transfer of the lane can rest on, besides the lane and the certified rounds.
#[derive(Default)]
pub(in crate::intake) struct Makers {
    uncertified: Vec<Arc<Round>>,
    /// Those that were skipped or undone. Each is kept until so many of the lane's have ended.
    strays: VecDeque<(u64, Bytes)>,
    /// It is worked out only in a stall.
    unlogged: Option<Unlogged>,
    has_new_rounds: bool,
}

/// The makers that the log lacks.
struct Unlogged {
    /// They share the bytes of their rounds.
    all: Vec<Bytes>,
    /// For each output, its maker's place among those. A transfer may have hundreds.
    places: HashMap<EntryId, u32>,
}

impl Makers {
    /// `ended` counts the transfers that have ever left the lane.
    pub fn follow(&mut self, uncertified: Vec<Arc<Round>>, ended: u64) {
        if !self.uncertified.iter().map(Arc::as_ptr).eq(uncertified.iter().map(Arc::as_ptr)) {
            (self.uncertified, self.unlogged, self.has_new_rounds) = (uncertified, None, true);
        }
        while self.strays.pop_front_if(|(entered, _)| *entered <= ended).is_some() {}
    }

    /// It has left the lane unsaved, which so many transfers have ever `entered`.
    pub fn on_skipped(&mut self, bytes: Bytes, entered: u64) {
        self.strays.push_back((entered, bytes));
        self.unlogged = None;
    }

    /// The uncertified rounds may be replaced.
    pub fn on_lane_cleared(&mut self, entered: u64) {
        let undone = applied_in(&std::mem::take(&mut self.uncertified));
        undone.into_iter().for_each(|bytes| self.on_skipped(bytes, entered));
    }

    pub(super) fn on_unwatched(&mut self) {
        self.unlogged = None;
    }
}

fn applied_in(rounds: &[Arc<Round>]) -> Vec<Bytes> {
    let applied = rounds.iter().flat_map(|round| {
        let all = (0..).zip(round.inputs.chunks().flat_map(Chunk::shared_transfers));
        all.filter(|(position, _)| round.results.skip_reason(*position).is_none())
    });
    applied.map(|(_, bytes)| bytes).collect()
}

impl Logged {
    /// For transfers that are about to be logged.
    pub(super) fn watch_makers_of(&mut self, transfers: &[Checked], out: &mut Outbox) {
        let mut unlogged = self.makers.unlogged.take().unwrap_or_else(|| self.unlogged_makers());
        transfers.iter().flat_map(|it| self.orphans.made_by(it)).for_each(|id| {
            unlogged.places.remove(&id);
        });
        let mut inputs: Vec<_> = transfers.iter().flat_map(Checked::inputs).copied().collect();
        let mut makers = Vec::new();
        while let Some(input) = inputs.pop().filter(|_| !mutant("watch-no-makers")) {
            let Some(place) = unlogged.places.remove(&input) else { continue };
            let maker = Checked::recall(&unlogged.all[place as usize]);
            self.orphans.made_by(&maker).for_each(|id| _ = unlogged.places.remove(&id));
            inputs.extend(maker.inputs());
            makers.push([maker.bytes(), WATCHED].concat());
        }
        self.makers.unlogged = Some(unlogged);
        for chunk in Chunk::pack(makers.iter().map(Vec::as_slice)) {
            self.append(&chunk, out);
            self.insert(&chunk, super::recall(&chunk), &[], None);
        }
    }

    /// Release 0.7 logged no makers. Those of its transfers are in the rounds that it left open.
    pub(in crate::intake) fn watch_makers_of_earlier(&mut self, out: &mut Outbox) {
        let may_have_any = self.earlier_at_start > 0 && self.refusable != Some(Vec::new());
        if std::mem::take(&mut self.makers.has_new_rounds) && may_have_any {
            let earlier = self.transfers.values().filter(|it| it.earlier.is_some());
            let earlier: Vec<_> = earlier.map(|it| it.checked.clone()).collect();
            if !earlier.is_empty() && !mutant("watch-no-earlier-makers") {
                self.watch_makers_of(&earlier, out);
            }
        }
    }

    fn unlogged_makers(&self) -> Unlogged {
        let Makers { uncertified, strays, .. } = &self.makers;
        let all = applied_in(uncertified).into_iter().chain(strays.iter().map(|it| it.1.clone()));
        let (all, mut places) = (Vec::from_iter(all), HashMap::default());
        let makers = all.chunks(RECALLED_AT_ONCE).flat_map(|some| recall_shared(some.to_vec()));
        for (place, maker) in (0..).zip(makers) {
            places.extend(self.orphans.made_by(&maker).map(|id| (id, place)));
        }
        if !places.is_empty() {
            let logged = self.transfers.values().flat_map(|it| self.orphans.made_by(&it.checked));
            logged.for_each(|id| _ = places.remove(&id));
        }
        Unlogged { all, places }
    }

    /// Stops watching those on which no logged transfer rests any more.
    pub(super) fn drop_needless_makers(&mut self) {
        if self.watched.is_empty() {
            return;
        }
        let (mut needless, mut makers) = (self.watched.clone(), HashMap::default());
        for number in &needless {
            let made = self.orphans.made_by(&self.transfers[number].checked);
            makers.extend(made.map(|id| (id, *number)));
        }
        let mut needed: Vec<_> =
            self.transfers.keys().filter(|it| !needless.contains(it)).collect();
        while let Some(number) = needed.pop() {
            let inputs = self.transfers[number].checked.inputs().iter();
            needed.extend(inputs.filter_map(|id| makers.get(id)).filter(|it| needless.remove(it)));
        }
        needless.into_iter().for_each(|number| _ = self.remove(number));
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{
        Address, Answer, Body, Output, PublicKey, Signature, Transfer, Witness, encode,
    };

    use super::*;
    use crate::config::Now;

    /// Each spends the output of the one before.
    fn chain<const N: usize>() -> [Bytes; N] {
        let (mut input, key) = (EntryId([1; 32]), PublicKey([9; 32]));
        std::array::from_fn(|_| {
            let body = Body::new(vec![input], vec![Output::new(1, Address::owner_only(key))]);
            let witnesses = vec![Witness { key, signature: Signature([7; 64]) }];
            let transfer = Transfer { body, witnesses };
            input = EntryId::of_output(transfer.id(), 0);
            encode(&transfer).into()
        })
    }

    #[test]
    fn skipped_makers_are_watched_only_while_a_transfer_rests_on_them() {
        for (ended, watched) in [(2, 2), (3, 0)] {
            let ([first, second, last], mut logged) = (chain(), Logged::default());
            let out = &mut Outbox::new(Now::default());
            [first, second].into_iter().for_each(|it| logged.makers.on_skipped(it, 3));
            logged.makers.follow(Vec::new(), ended);
            let numbers = logged.add(&Chunk::pack([&last[..]])[0], &[0], out);
            assert_eq!(logged.watched.len(), watched);
            logged.on_ran(numbers[0], Err(None));
            logged.write_ends(out);
            assert_eq!(logged.watched.len(), watched);
            logged.on_ran(numbers[0], Ok(Answer::Saved { snapshot: 1 }));
            logged.write_ends(out);
            assert!(logged.transfers.is_empty() && logged.records.is_empty());
        }
    }
}
