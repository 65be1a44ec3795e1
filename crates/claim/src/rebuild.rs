//! Rebuilds the final snapshot's pages from a data folder, an archive, or one and then the other.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{AppliedRound, CheckpointRef, Header, Manifest};
use headwater_head::load_state;
use headwater_reconcile::Archive;
use headwater_state::{Pages, State};
use headwater_store::{ReadOnlyDisk, open_what_reads};

use crate::stored_checkpoint;

/// The pages of `last`, the header that the head settled on.
pub fn rebuild(
    manifest: &Manifest,
    last: &Header,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Pages> {
    let Reached { pages, .. } = reach(manifest, last, data, archive)?;
    ensure!(pages.header().other_owners == last.other_owners, falls_short(&pages, last));
    Ok(pages)
}

/// As far as the data goes. That has each list of withdrawals up to there which is still unpaid.
pub fn newest(
    manifest: &Manifest,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Pages> {
    let beyond_all = Header { number: u64::MAX, ..Header::first(manifest.first()) };
    Ok(reach(manifest, &beyond_all, data, archive)?.pages)
}

/// Every entry and record under `last`, for reading only.
pub fn final_state(
    manifest: &Manifest,
    last: &Header,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<State> {
    let Reached { pages, unproven } = reach(manifest, last, data, archive)?;
    ensure!(pages.header() == last, falls_short(&pages, last));
    // A header has each owner's total, but not how its accounts share that.
    if let Some(CheckpointRef { number, .. }) = unproven {
        bail!(
            "no header up to the settlement vouches for the archive's checkpoint {number}: \
             try a member's data folder, or another archive"
        );
    }
    Ok(pages.into_final_state(manifest, rand::random()))
}

struct Reached {
    pages: Pages,
    /// The archive's checkpoint from which they start, until a header has named it.
    unproven: Option<CheckpointRef>,
}

fn reach(
    manifest: &Manifest,
    last: &Header,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Reached> {
    let pages = match data {
        Some(folder) => from_data(manifest, last, folder)
            .with_context(|| format!("cannot use the data folder {}", folder.display()))?,
        None => Pages::from(State::new(manifest, rand::random())),
    };
    let Some(archive) = archive else { return Ok(Reached { pages, unproven: None }) };
    ensure!(archive.manifest().head_id() == manifest.head_id(), "the archive is of another head");
    run_archive(manifest, pages, last, archive).context("cannot use the archive")
}

fn falls_short(pages: &Pages, last: &Header) -> String {
    let (reached, wanted) = (pages.header().number, last.number);
    format!(
        "the head settled on snapshot {wanted}, and this data gets only as far as {reached}: \
         try another member's data folder, or a later archive"
    )
}

/// Gets as near to `last` as the folder allows.
fn from_data(manifest: &Manifest, last: &Header, folder: &Path) -> Result<Pages> {
    let (store, facts) = open_what_reads(ReadOnlyDisk::new(folder), manifest.head_id())?;
    let load = |through| load_state(&store, &facts, manifest, rand::random(), through);
    let (mut state, certified) = (load(last.number), store.certified().unwrap_or(0));
    // A round with no certificate here may be a version that the head gave up.
    if state.header() != last && state.header().number > certified {
        drop(state);
        state = load(certified);
    }
    // If the checkpoints are damaged, or later than a stale close that won, history still leads there.
    let mut pages = Pages::from(state);
    while pages.header().number < last.number
        && let Ok(round) = store.applied_round(pages.header().number + 1)
    {
        run(&mut pages, &round)?;
    }
    Ok(pages)
}

fn run_archive(
    manifest: &Manifest,
    mut pages: Pages,
    last: &Header,
    archive: &Archive,
) -> Result<Reached> {
    let (next, mut unproven) = (pages.header().number + 1, None);
    if next <= last.number
        && archive.snapshots().is_none_or(|all| *all.start() > next)
        && let Some(stored) = stored_checkpoint::newest_in(archive.folder(), manifest, last.number)?
    {
        (pages, unproven) = (Pages::from(stored.state), Some(stored.name));
    }
    while pages.header().number < last.number {
        let after = pages.header().number;
        let rounds = archive.rounds_after(after)?;
        let Some(first) = rounds.first().map(|round| round.header.number) else { break };
        ensure!(first == after + 1, "it starts at snapshot {first}, and lacks {}", after + 1);
        for round in rounds.iter().take_while(|round| round.header.number <= last.number) {
            run(&mut pages, round)?;
            unproven.take_if(|it| *it == round.header.checkpoint);
        }
    }
    Ok(Reached { pages, unproven })
}

fn run(pages: &mut Pages, round: &AppliedRound) -> Result<()> {
    let number = round.header.number;
    ensure!(pages.run(round), "snapshot {number} gives other results when run again");
    Ok(())
}
