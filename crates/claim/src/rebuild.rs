//! Rebuilds the final snapshot's pages from a data folder, an archive, or one and then the other.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_format::{AppliedRound, Header, Manifest};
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
    let mut pages = start(manifest, last, data)?;
    let next = pages.header().number + 1;
    if let Some(archive) = archive.filter(|_| next <= last.number)
        && archive.snapshots().is_none_or(|all| *all.start() > next)
        && let Some(state) = stored_checkpoint::newest_in(archive.folder(), manifest, last.number)
            .context("cannot use the archive")?
    {
        pages = Pages::from(state);
    }
    reach(manifest, last, (pages, archive), |it| it.other_owners == last.other_owners)
}

/// As far as the data goes. That has each list of withdrawals up to there which is still unpaid.
pub fn newest(
    manifest: &Manifest,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Pages> {
    let beyond_all = Header { number: u64::MAX, ..Header::first(manifest.first()) };
    let pages = start(manifest, &beyond_all, data)?;
    reach(manifest, &beyond_all, (pages, archive), |_| true)
}

/// Every entry and record under `last`, for reading only.
pub fn final_state(
    manifest: &Manifest,
    last: &Header,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<State> {
    let pages = start(manifest, last, data)?;
    let pages = reach(manifest, last, (pages, archive), |it| it == last)?;
    Ok(pages.into_final_state(manifest, rand::random()))
}

fn start(manifest: &Manifest, last: &Header, data: Option<&Path>) -> Result<Pages> {
    match data {
        Some(folder) => from_data(manifest, last, folder)
            .with_context(|| format!("cannot use the data folder {}", folder.display())),
        None => Ok(Pages::from(State::new(manifest, rand::random()))),
    }
}

fn reach(
    manifest: &Manifest,
    last: &Header,
    (mut pages, archive): (Pages, Option<&Archive>),
    is_enough: impl Fn(&Header) -> bool,
) -> Result<Pages> {
    if let Some(archive) = archive {
        ensure!(
            archive.manifest().head_id() == manifest.head_id(),
            "the archive is of another head"
        );
        run_archive(&mut pages, last, archive).context("cannot use the archive")?;
    }
    let (reached, wanted) = (pages.header().number, last.number);
    ensure!(
        is_enough(pages.header()),
        "the head settled on snapshot {wanted}, and this data gets only as far as {reached}: \
         try another member's data folder, or a later archive"
    );
    Ok(pages)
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

fn run_archive(pages: &mut Pages, last: &Header, archive: &Archive) -> Result<()> {
    while pages.header().number < last.number {
        let after = pages.header().number;
        let rounds = archive.rounds_after(after)?;
        let Some(first) = rounds.first().map(|round| round.header.number) else { break };
        ensure!(first == after + 1, "it starts at snapshot {first}, and lacks {}", after + 1);
        let mut wanted = rounds.iter().take_while(|round| round.header.number <= last.number);
        wanted.try_for_each(|round| run(pages, round))?;
    }
    Ok(())
}

fn run(pages: &mut Pages, round: &AppliedRound) -> Result<()> {
    let number = round.header.number;
    ensure!(pages.run(round), "snapshot {number} gives other results when run again");
    Ok(())
}
