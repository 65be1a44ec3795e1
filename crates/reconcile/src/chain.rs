//! Checks rounds, in order, against the manifest's keys and against each other.

use anyhow::{Result, ensure};
use headwater_format::{AppliedRound, Header, Manifest, TransferId};
use headwater_store::check_rounds;

pub struct Chain {
    manifest: Manifest,
    after: u64,
    /// The header numbered `after`, if it is known.
    last: Option<Header>,
}

impl Chain {
    /// For the rounds above `after`.
    pub fn new(manifest: &Manifest, after: u64) -> Self {
        let last = (after == 0).then(|| Header::first(manifest));
        Self { manifest: manifest.clone(), after, last }
    }

    pub(crate) fn set_manifest(&mut self, later: &Manifest) {
        self.manifest = later.clone();
    }

    pub fn resume(manifest: &Manifest, last: Header) -> Self {
        Self { last: Some(last.clone()), ..Self::new(manifest, last.number) }
    }

    /// The last round that passed.
    pub fn after(&self) -> u64 {
        self.after
    }

    pub(crate) fn last(&self) -> Option<&Header> {
        self.last.as_ref()
    }

    /// Takes all of `rounds`, or none. Returns the ids of each one's transfers.
    pub fn extend(&mut self, rounds: &[AppliedRound]) -> Result<Vec<Vec<TransferId>>> {
        let Some(AppliedRound { header, certificate, .. }) = rounds.last() else {
            return Ok(Vec::new());
        };
        for (round, number) in rounds.iter().zip(self.after + 1..) {
            ensure!(round.header.number == number, "snapshot {number} is missing");
        }
        ensure!(certificate.is_some(), "no certificate backs snapshot {}", header.number);
        let ids = check_rounds(&self.manifest, self.last.as_ref(), rounds)?;
        (self.after, self.last) = (header.number, Some(header.clone()));
        Ok(ids)
    }
}
