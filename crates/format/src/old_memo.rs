//! The references by which the wallets of releases up to 0.7 recorded their payment ids.
//!
//! Rounds of version 3 apply none. So a book that has adopted an address's memos has them all, and
//! an old wallet that is still running cannot pay one of its ids.

use std::cell::LazyCell;

use crate::{BodyView, OutputView, Outputs};

const MAGIC: &[u8] = b"\xffw";
/// Of the whole reference, by the kind of memo that follows the magic.
const LENGTHS: [usize; 9] = [26, 36, 26, 26, 19, 26, 10, 10, 10];
const EARMARK_KIND: usize = 1;
/// From this kind on, a memo was on a transfer's only output. The others returned to the payer.
const FIRST_SENT_KIND: usize = 6;

#[inline]
fn kind_of(output: &OutputView) -> Option<usize> {
    let kind = usize::from(*output.reference.strip_prefix(MAGIC)?.first()?);
    (LENGTHS.get(kind) == Some(&output.reference.len()) && !output.to_main_ledger).then_some(kind)
}

/// Whether these could be the outputs of an old wallet's split, the only transfer that had earmarks.
/// An earmark is as long as a reference can be, so elsewhere it is somebody's random bytes.
pub fn is_old_split(outputs: Outputs, pays_from: impl Fn(&OutputView) -> bool) -> bool {
    outputs.iter().all(|it| (it.reference.is_empty() || kind_of(&it).is_some()) && pays_from(&it))
}

impl BodyView<'_> {
    /// Exact, so that a reference of random bytes is hardly ever taken for one. `pays_from` says
    /// whether an input is at an output's address.
    pub fn has_old_memo(&self, pays_from: impl Fn(&OutputView) -> bool) -> bool {
        let is_split = LazyCell::new(|| is_old_split(self.outputs, &pays_from));
        self.outputs.iter().any(|output| match kind_of(&output) {
            None => false,
            Some(EARMARK_KIND) => *is_split,
            Some(FIRST_SENT_KIND..) => self.outputs.len() == 1,
            Some(_) => pays_from(&output),
        })
    }
}
