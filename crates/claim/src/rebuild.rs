//! Rebuilds the final snapshot's pages from a data folder, an archive, or one and then the other.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{AppliedRound, CheckpointRef, Header, Manifest};
use headwater_head::load_state;
use headwater_reconcile::Archive;
use headwater_state::{Pages, State};
use headwater_store::{Database, ReadOnlyDisk, open_what_reads};

use crate::stored_checkpoint;

/// The pages of `last`, the header that the head settled on.
pub fn rebuild(
    manifest: &Manifest,
    last: &Header,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Pages> {
    alone_first(archive, |archive| {
        let Reached { pages, .. } = reach(manifest, (last, u64::MAX), data, archive)?;
        ensure!(pages.header().other_owners == last.other_owners, falls_short(&pages, last));
        Ok(pages)
    })
}

/// As far as the data goes. That has each list of withdrawals up to there which is still unpaid.
pub fn newest(
    manifest: &Manifest,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Pages> {
    let beyond_all = Header { number: u64::MAX, ..Header::first(manifest.first()) };
    let read = |archive: Option<&Archive>| {
        Ok(reach(manifest, (&beyond_all, u64::MAX), data, archive)?.pages)
    };
    // The other folders may lead further, but a flaw in them must not spoil this one.
    let together = archive.and_then(|it| read(Some(&it.with_other_folders().ok()??)).ok());
    together.map_or_else(|| read(archive), Ok)
}

/// Every entry and record under `last`, for reading only.
pub fn final_state(
    manifest: &Manifest,
    last: &Header,
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<State> {
    alone_first(archive, |archive| {
        let Reached { pages, unproven } =
            reach(manifest, (last, last.checkpoint.number), data, archive)?;
        ensure!(pages.header() == last, falls_short(&pages, last));
        // A header has each owner's total, but not how its accounts share that.
        if let Some(CheckpointRef { number, .. }) = unproven {
            bail!(
                "no header up to the settlement vouches for checkpoint {number}: \
             try another member's data folder, or another archive"
            );
        }
        Ok(pages.into_final_state(manifest, rand::random()))
    })
}

/// Turns to the member's other folders only if it must, as they may be damaged.
fn alone_first<T>(
    archive: Option<&Archive>,
    read: impl Fn(Option<&Archive>) -> Result<T>,
) -> Result<T> {
    read(archive).or_else(|error| {
        let together = archive.and_then(|it| it.with_other_folders().transpose());
        let Some(together) = together else { return Err(error) };
        let read = together.and_then(|it| read(Some(&it)));
        read.with_context(|| format!("{error:#}. With that member's other folders"))
    })
}

struct Reached {
    pages: Pages,
    /// The checkpoint from which they start, until a header has named it.
    unproven: Option<CheckpointRef>,
}

/// It uses no checkpoint of the data folder that is past `newest_checkpoint`.
fn reach(
    manifest: &Manifest,
    (last, newest_checkpoint): (&Header, u64),
    data: Option<&Path>,
    archive: Option<&Archive>,
) -> Result<Reached> {
    let reached = match data {
        Some(folder) => from_data(manifest, (last, newest_checkpoint), folder)
            .with_context(|| format!("cannot use the data folder {}", folder.display()))?,
        None => Reached { pages: State::new(manifest, rand::random()).into(), unproven: None },
    };
    let Some(archive) = archive else { return Ok(reached) };
    ensure!(archive.manifest().head_id() == manifest.head_id(), "the archive is of another head");
    run_archive(manifest, reached, last, archive).context("cannot use the archive")
}

fn falls_short(pages: &Pages, last: &Header) -> String {
    let (reached, wanted) = (pages.header().number, last.number);
    format!(
        "the head settled on snapshot {wanted}, and this data gets only as far as {reached}: \
         try another member's data folder, or a later archive. If this member has an object store, \
         name its folder there with --archive"
    )
}

/// Gets as near to `last` as the folder allows.
fn from_data(
    manifest: &Manifest,
    (last, newest_checkpoint): (&Header, u64),
    folder: &Path,
) -> Result<Reached> {
    let (store, facts) = open_what_reads(ReadOnlyDisk::new(folder), manifest.head_id())?;
    for checkpoint in store.checkpoints().iter().filter(|it| it.number > newest_checkpoint) {
        // That unlists it. Renaming its file then fails, as this disk is only read.
        let _ = store.set_checkpoint_aside(checkpoint.number);
    }
    let load = |through| load_state(&store, &facts, manifest, rand::random(), through);
    // A checkpoint is only ever written for a certified round.
    let checkpoints = store.checkpoints().into_iter().map(|it| it.number);
    let certified = checkpoints.filter(|it| *it <= last.number).chain(store.certified()).max();
    let (mut state, certified) = (load(last.number), certified.unwrap_or(0));
    // A round with no certificate here may be a version that the head gave up.
    if state.header() != last && state.header().number > certified {
        drop(state);
        state = load(certified);
    }
    // One that could not be loaded is no longer listed.
    let base = store.checkpoints().into_iter().rfind(|it| it.number <= state.header().number);
    let mut unproven = base.filter(|it| !is_named(*it, state.header(), &store));
    // If the checkpoints are damaged, or later than a stale close that won, history still leads there.
    let mut pages = Pages::from(state);
    while pages.header().number < last.number
        && let Ok(round) = store.applied_round(pages.header().number + 1)
    {
        run(&mut pages, &round)?;
        unproven.take_if(|it| *it == round.header.checkpoint);
    }
    Ok(Reached { pages, unproven })
}

/// Whether `header`, or one that it follows from, has that checkpoint.
fn is_named(checkpoint: CheckpointRef, header: &Header, store: &Database) -> bool {
    let before = |it: &Header| {
        let earlier = store.saved_header(it.number.checked_sub(1)?).ok()?;
        (earlier.hash() == it.previous).then_some(earlier)
    };
    let mut headers = std::iter::successors(Some(header.clone()), before);
    headers
        .find(|it| it.checkpoint.number <= checkpoint.number)
        .is_some_and(|it| it.checkpoint == checkpoint)
}

fn run_archive(
    manifest: &Manifest,
    Reached { mut pages, mut unproven }: Reached,
    last: &Header,
    archive: &Archive,
) -> Result<Reached> {
    let next = pages.header().number + 1;
    if next <= last.number
        && archive.unbroken_from(last.number).is_none_or(|first| first > next)
        && let Some(stored) =
            stored_checkpoint::newest_in(archive.folders(), manifest, last.number)?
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
