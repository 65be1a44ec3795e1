//! Checks an archive with nothing but a manifest.

use anyhow::{Context, Result, ensure};
use headwater_format::{HeadId, Manifest};
use headwater_state::{State, check_transfers};
use serde::Serialize;

use crate::{Archive, chain::Chain};

#[derive(Serialize)]
pub struct Verified {
    pub head: HeadId,
    pub first: u64,
    pub last: u64,
    pub transfers: u64,
    /// Every round was run again, payers' signatures included. That needs snapshot 1.
    pub replayed: bool,
}

pub fn verify(archive: &Archive, manifest: &Manifest) -> Result<Verified> {
    ensure!(archive.manifest() == manifest, "the archive is of another head than that manifest");
    let (first, last) = archive.snapshots().context("the archive has no snapshots")?.into_inner();
    let (mut chain, mut transfers) = (Chain::new(manifest, first - 1), 0);
    let mut state = (first == 1).then(|| State::new(manifest, rand::random()));
    while chain.after() < last {
        let rounds = archive.rounds_after(chain.after())?;
        chain.extend(&rounds)?;
        for round in rounds.iter().map(|full| &*full.round) {
            transfers += u64::from(round.header.transfer_count);
            let Some(state) = &mut state else { continue };
            let (inputs, checked) =
                (round.inputs.clone(), check_transfers(round.inputs.transfers()));
            let again =
                state.execute(inputs.parts, inputs.events, &checked.iter().collect::<Vec<_>>());
            // Running a round can start a checkpoint, which nothing here would ever read.
            state.thaw();
            ensure!(
                again == *round,
                "snapshot {} gives other results when run again",
                round.header.number
            );
        }
    }
    Ok(Verified { head: manifest.head_id(), first, last, transfers, replayed: state.is_some() })
}
