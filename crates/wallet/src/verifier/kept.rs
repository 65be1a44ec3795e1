//! The rounds that a wallet keeps. A stay undoes some that were certified, and uses their numbers
//! again. So what was read in one life must never meet a proof of the next that its number is saved.

use std::sync::Arc;

use super::Verifier;
use super::recent::Recent;
use super::scans::Scans;

#[derive(Default)]
pub struct Kept {
    /// How many the wallet had passed when it began to keep these.
    stays: usize,
    pub recent: Recent,
    pub scans: Scans,
}

impl Verifier {
    fn stays(&self) -> usize {
        self.word.known.borrow().manifest.trusted().stays().count()
    }

    /// Take it before the manifest by which rounds are checked.
    pub(super) fn kept(&self) -> Arc<Kept> {
        let mut kept = self.kept.lock();
        let stays = self.stays();
        if kept.stays != stays {
            *kept = Arc::new(Kept { stays, ..Kept::default() });
        }
        kept.clone()
    }

    /// Ask once a snapshot is proven saved, and before anything that was read of it is believed.
    pub(super) fn require_life_of(&self, kept: &Kept) -> anyhow::Result<()> {
        anyhow::ensure!(kept.stays == self.stays(), "the head has begun a new life meanwhile");
        Ok(())
    }
}
