//! What history a node's mates have, while its own has holes.
//!
//! That shows whether any of it rests on one disk, and where it goes on below a gap. No header leads
//! down there, so nothing else would ever ask for those rounds.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Mate;
use crate::config::LinkId;
use crate::interface::Effect;
use crate::message::{Fetch, Message};
use crate::outbox::Outbox;
use crate::timing::{LOOK_GAP_US, OFFER_TIMEOUT_US};

#[derive(Default)]
pub(super) struct Copies {
    /// A mate that comes back may have another disk, so its word ends with its link.
    words: BTreeMap<LinkId, Word>,
}

#[derive(Default)]
struct Word {
    /// Oldest first. None until it has answered.
    held: Option<Vec<Range<u64>>>,
    ask_at_us: u64,
}

impl Copies {
    /// True if it has forgotten a mate's word.
    pub fn advance(&mut self, mates: &[Mate], has_holes: bool, out: &mut Outbox) -> bool {
        let links = || mates.iter().filter_map(|mate| mate.link).filter(|_| has_holes);
        let before = self.words.len();
        self.words.retain(|link, _| links().any(|it| it == *link));
        let has_forgotten = self.words.len() < before;
        for link in links() {
            let word = self.words.entry(link).or_default();
            if word.ask_at_us <= out.now_us() {
                word.ask_at_us = out.now_us() + OFFER_TIMEOUT_US;
                out.push(Effect::Send { links: vec![link], message: Message::Fetch(Fetch::Held) });
            }
        }
        has_forgotten
    }

    pub fn on_held(&mut self, link: LinkId, held: Vec<Range<u64>>, out: &Outbox) {
        if let Some(word) = self.words.get_mut(&link) {
            *word = Word { held: Some(held), ask_at_us: out.now_us() + LOOK_GAP_US };
        }
    }

    /// Whether one mate has rounds of these holes that the other lacks, or either has yet to say.
    pub fn may_be_single(&self, holes: &[Range<u64>]) -> bool {
        let mut within = self.words.values().map(|word| {
            let held = word.held.as_ref()?;
            let shared = holes.iter().flat_map(|hole| held.iter().map(|it| shared(it, hole)));
            Some(shared.filter(|it| !it.is_empty()).collect::<Vec<_>>())
        });
        let both = within.next().flatten().zip(within.next().flatten());
        !holes.is_empty() && both.is_none_or(|(first, second)| first != second)
    }

    /// The newest rounds of a hole that a mate has, where it lacks the round after them too.
    pub fn below_gap(&self, hole: &Range<u64>) -> Option<(LinkId, Range<u64>)> {
        let of_mate = |(link, word): (&LinkId, &Word)| {
            // Its newest end where its log does, which is no gap.
            let (_, older) = word.held.as_ref()?.split_last()?;
            let rounds = older.iter().rfind(|it| hole.start < it.end && it.end < hole.end)?;
            Some((*link, shared(rounds, hole)))
        };
        self.words.iter().filter_map(of_mate).max_by_key(|(_, rounds)| rounds.end)
    }
}

fn shared(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}
