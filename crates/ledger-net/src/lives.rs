//! Asking for a head that may have had stays. The ledger answers for one life at a time.

use headwater_format::{EndedLife, HeadId, Header, Manifest, PublicKey, Stop};
use headwater_ledger::HeadStatus;

use crate::client::{Answer, LedgerClient};

/// The last life that a reader may enter.
pub struct Reached {
    pub status: HeadStatus,
    /// The final stays that lead to it, from the first.
    pub passed: Vec<EndedLife>,
    /// The final stay that has ended it.
    pub stop: Option<(Stop, EndedLife)>,
}

impl LedgerClient {
    /// The newest whose stay is final.
    pub async fn newest_life(&self, head: HeadId) -> Answer<Option<HeadStatus>> {
        let first = self.head(head).await?;
        let lives = first.iter().flat_map(|it| &it.lives).flat_map(|it| it.manifest.stays());
        for life in Vec::from_iter(lives.rev().map(|(it, _)| it.life())) {
            if let Some(status) = self.head(life).await? {
                return Ok(Some(status));
            }
        }
        Ok(first)
    }

    /// See [`Manifest::stop_for`].
    pub async fn reached(&self, given: &Manifest, owners: &[PublicKey]) -> Answer<Option<Reached>> {
        let Some(newest) = self.newest_life(given.head_id()).await? else { return Ok(None) };
        let ended = newest.lives.iter().flat_map(|it| &it.ended);
        let through = |last| ended.clone().filter(move |it| it.next.header.edition() <= last);
        let stop = newest.manifest.stop_for(given, owners);
        let Some((stop, ended)) = stop.and_then(|it| Some((it, through(it.edition).next_back()?)))
        else {
            let passed = through(newest.manifest.edition()).cloned().collect();
            return Ok(Some(Reached { status: newest, passed, stop: None }));
        };
        let passed = through(stop.edition - 1).cloned().collect();
        let status = self.head(ended.life).await?;
        Ok(status.map(|status| Reached { status, passed, stop: Some((stop, ended.clone())) }))
    }

    /// The header on which the life of `manifest` has ended for good, by a settlement or a stay.
    pub async fn final_header(&self, manifest: &Manifest) -> Answer<Option<Header>> {
        match self.reached(manifest, &[]).await? {
            Some(Reached { stop: Some((_, ended)), .. }) => Ok(Some(ended.last)),
            _ => self.settled_header(manifest.head_id()).await,
        }
    }
}
