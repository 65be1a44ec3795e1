//! The steps of filling in history that touch the store.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::Manifest;
use headwater_store::{Archive, Filled};

pub(crate) enum FillStep {
    /// Only asks what is missing, which takes no disk.
    Look,
    Take {
        manifest: Arc<Manifest>,
        part: Vec<u8>,
    },
    Pause {
        end: u64,
        for_good: bool,
    },
}

pub(crate) struct FillProgress {
    /// What became of the part, if the step had one.
    pub filled: io::Result<Option<Filled>>,
    pub wanted: Option<Range<u64>>,
    /// The object store is being asked for the newest of them.
    pub awaits_store: bool,
    pub history_from: u64,
}

impl FillStep {
    pub(super) fn run(self, archive: &Archive) -> FillProgress {
        let filled = match self {
            Self::Look => Ok(None),
            Self::Take { manifest, part } => archive.fill_history(&manifest, &part).map(Some),
            Self::Pause { end, for_good } => archive.pause_filling(end, for_good).map(|()| None),
        };
        let (wanted, awaits_store) = (archive.wanted_history(), archive.awaits_object_store());
        FillProgress { filled, wanted, awaits_store, history_from: archive.history_from() }
    }
}
