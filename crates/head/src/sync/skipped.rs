//! Copies from a node's mates the skipped transfers that were dropped from the log in its absence.
//!
//! Mates are asked only once the log has overflowed with them, which takes a very large stall.

use std::collections::BTreeMap;

use headwater_mutants::mutant;

use super::Mate;
use crate::config::LinkId;
use crate::intake::Promised;
use crate::interface::Effect;
use crate::jobs::Task;
use crate::message::{Fetch, Found, Message};
use crate::outbox::Outbox;
use crate::timing::SKIPPED_GAP_US;

#[derive(Default)]
pub(crate) struct SkippedCopying {
    /// A mate that comes back may have another disk, so each link starts from its first file.
    links: BTreeMap<LinkId, Progress>,
    /// Every linked mate has had nothing more, since this node last may have missed something.
    is_whole: bool,
}

#[derive(Default)]
struct Progress {
    next_file: u32,
    ask_at_us: u64,
    has_no_more: bool,
}

impl SkippedCopying {
    /// Whether a mate may know an id that this node does not.
    pub fn may_lack(&self) -> bool {
        !self.is_whole && !self.links.is_empty() && !mutant("say-unknown-while-copying")
    }

    /// The leader has changed what the log carries, perhaps by more than the log can carry.
    pub fn on_changed(&mut self) {
        self.is_whole = false;
        for progress in self.links.values_mut() {
            *progress = Progress { next_file: progress.next_file, ..Progress::default() };
        }
    }

    pub fn advance(&mut self, mates: &[Mate], promised: &Promised, out: &mut Outbox) {
        self.links.retain(|link, _| mates.iter().any(|mate| mate.link == Some(*link)));
        for link in mates.iter().filter_map(|mate| mate.link) {
            let progress = self.links.entry(link).or_default();
            if out.now_us() < progress.ask_at_us {
                continue;
            }
            progress.ask_at_us = out.now_us() + SKIPPED_GAP_US;
            if promised.skipped().may_have_overflowed() && !mutant("copy-no-skipped") {
                let message = Message::Fetch(Fetch::Skipped { from_file: progress.next_file });
                out.push(Effect::Send { links: vec![link], message });
            } else {
                progress.has_no_more = true;
            }
        }
        self.is_whole |= !self.links.is_empty() && self.links.values().all(|it| it.has_no_more);
    }

    pub fn on_fetched(&mut self, link: LinkId, from_file: u32, found: Found, out: &mut Outbox) {
        let progress = self.links.get_mut(&link).filter(|it| it.next_file == from_file);
        match (progress, found) {
            (None, _) => {}
            (_, Found::Skipped { file, transfers }) => {
                out.run(Task::FileSkipped { link, file, transfers });
            }
            (Some(progress), _) => progress.has_no_more = true,
        }
    }

    pub fn on_filed(&mut self, link: LinkId, file: u32) {
        if let Some(progress) = self.links.get_mut(&link).filter(|it| it.next_file <= file) {
            *progress = Progress { next_file: file.saturating_add(1), ..Progress::default() };
        }
    }
}
