//! Makes a volume from the local index, and a larger one from several.

use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::{cmp::Reverse, io, ops::Range, sync::Arc};

use headwater_format::Hash;

use super::label::{Label, key_of};
use super::pages::{Upload, put_checked, stream};
use super::tending::BEGUN_SUFFIX;
use super::{Objects, Volume, VolumeConfig, VolumeName, catalog};
use crate::Database;
use crate::history::keys::Posting;
use crate::history::part::PartName;
use crate::history::read::header_in;
use crate::history::run::{PAGE_BYTES, Postings, RunWriter, Summary};

/// This many neighbours of one tier become one of the next.
const MERGED_VOLUMES: usize = 8;
/// Of a volume's parts. A larger one would take days to merge, and a restart begins that again.
const MOST_BYTES: u64 = 16 << 40;
const STEP_POSTINGS: usize = 64 << 10;
const MOST_PIECE_PAGES: u64 = 2048;
/// A volume expires as a whole, so at least this many share a limit on history's age.
const VOLUMES_PER_LIMIT: u64 = 16;

pub struct Making {
    /// Its summary comes last.
    volume: Volume,
    /// Each with its volume, unless it is a local run.
    inputs: Vec<(Postings, Option<Arc<Volume>>)>,
    /// The next posting of each input, by its rank.
    heads: BinaryHeap<Reverse<(u128, usize)>>,
    catalog: Vec<Posting>,
    output: RunWriter<Upload>,
}

/// What a new volume is made from.
struct Plan {
    rounds: Range<u64>,
    headers: [Hash; 2],
    times_ms: [u64; 2],
    written_ms: u64,
    part_bytes: u64,
    secret: u64,
    inputs: Vec<(Postings, Option<Arc<Volume>>)>,
    catalog: Vec<Posting>,
}

/// What a limit on history's age allows a new volume, by the head's clock.
struct Term {
    /// Older parts might expire before it is made.
    earliest_ms: u64,
    longest_ms: u64,
}

/// From 1. Tier 0 is the local index.
fn tier_of(volume: &Volume, config: VolumeConfig) -> u32 {
    1 + (volume.label.part_bytes / config.least_bytes).max(1).ilog(MERGED_VOLUMES as u64)
}

impl Database {
    /// False if there is nothing to make.
    pub(super) fn make_step(&self, objects: &Arc<dyn Objects>) -> io::Result<bool> {
        if self.step_lowest_tier(objects)? {
            return Ok(true);
        }
        let put_off = std::mem::take(&mut *self.history().volumes.put_off.lock());
        Ok(!put_off.is_empty() && self.step_lowest_tier(objects)?)
    }

    /// Passes on a read of the part or volume that has these rounds.
    fn or_put_off<T>(&self, rounds: Range<u64>, read: io::Result<T>) -> io::Result<T> {
        read.inspect_err(|_| self.history().volumes.put_off.lock().insert(rounds))
    }

    fn is_put_off(&self, rounds: &Range<u64>) -> bool {
        self.history().volumes.put_off.lock().overlaps(rounds)
    }

    /// A small volume never waits for a large one.
    fn step_lowest_tier(&self, objects: &Arc<dyn Objects>) -> io::Result<bool> {
        let volumes = &self.history().volumes;
        let Some(&config) = volumes.config.get() else { return Ok(false) };
        let mut all = volumes.making.lock();
        for tier in 0..=(MOST_BYTES / config.least_bytes).ilog(MERGED_VOLUMES as u64) {
            let making = match all.remove(&tier) {
                Some(making) => making,
                None => {
                    let busy: Vec<_> = all.values().map(|it| it.volume.rounds()).collect();
                    let plan = match tier {
                        0 if self.fits_under_limit() => None,
                        0 => self.plan_shelving(config, objects)?,
                        _ => self.plan_merge(tier, &busy, config, objects)?,
                    };
                    let Some(plan) = plan else { continue };
                    self.begin(plan, config, objects)?
                }
            };
            let begun = making.volume.label.name.with(BEGUN_SUFFIX);
            let stepped = self.make_more(making, &**objects);
            if !matches!(stepped, Ok(Some(_))) {
                volumes.waste.lock().push(begun);
            }
            all.extend(stepped?.map(|making| (tier, making)));
            return Ok(true);
        }
        Ok(false)
    }

    fn term(&self) -> Term {
        let keep_ms = self.history().keep_ms.lock().unwrap_or(u64::MAX);
        let longest_ms = keep_ms / VOLUMES_PER_LIMIT;
        Term {
            earliest_ms: self.history().newest_ms().saturating_sub(keep_ms - 2 * longest_ms),
            longest_ms,
        }
    }

    fn plan_shelving(
        &self,
        config: VolumeConfig,
        objects: &Arc<dyn Objects>,
    ) -> io::Result<Option<Plan>> {
        let (history, index) = (self.history(), self.history().index());
        // All of a run is read for any of its rounds. So a large one, as after an outage, goes in one piece.
        let large = index.runs().iter().filter(|run| Some(run.bytes()) > self.room_for_index());
        let large: Vec<_> = large.flat_map(|run| run.rounds()).collect();
        let may_end = |end| !large.iter().any(|rounds| rounds.start < end && end < rounds.end);
        let Term { earliest_ms, longest_ms } = self.term();
        let is_fit = |rounds: &_, part: PartName| {
            index.covers(rounds) && part.first_ms() >= earliest_ms && !self.is_put_off(rounds)
        };
        let is_enough = |bytes, span_ms| bytes >= config.least_bytes || span_ms >= longest_ms;
        let stretch = history.holdings.lock().ready_for_shelf(is_fit, is_enough, may_end);
        let (Some((oldest, first_part)), Some((newest, last_part))) =
            (stretch.first(), stretch.last())
        else {
            return Ok(None);
        };
        let rounds = oldest.start..newest.end;
        let first = self.stored_header(*first_part, rounds.start, &**objects)?;
        let last = self.stored_header(*last_part, rounds.end - 1, &**objects)?;
        let mut inputs = Vec::new();
        for run in index.runs() {
            if run.rounds().any(|it| it.start < rounds.end && rounds.start < it.end) {
                let Some(postings) = history.unless_damaged(run, run.seek(Posting::default()))
                else {
                    return Ok(None);
                };
                inputs.push((postings, None));
            }
        }
        Ok(Some(Plan {
            rounds,
            headers: [first.previous, last.hash()],
            times_ms: [first.highest_time_ms(), last.highest_time_ms()],
            written_ms: (stretch.iter())
                .try_fold(0, |latest, it| history.written_ms(it.1).map(|ms| ms.max(latest)))?,
            part_bytes: stretch.iter().map(|(_, part)| part.bytes()).sum(),
            secret: index.secret(),
            inputs,
            catalog: stretch
                .iter()
                .flat_map(|(it, part)| catalog::postings(it.end - 1, *part))
                .collect(),
        }))
    }

    fn stored_header(
        &self,
        part: PartName,
        round: u64,
        objects: &dyn Objects,
    ) -> io::Result<headwater_format::Header> {
        let lacks = || io::Error::other(format!("it does not give {part}"));
        let opened = self.history().open_part(part)?.ok_or_else(lacks)?;
        let read = header_in(&opened.table, round, |bytes| {
            Ok(objects.get_part(part, bytes)?.unwrap_or_default())
        });
        let read = self.or_put_off(part.rounds(), read);
        if read.as_ref().is_err_and(crate::is_damage) {
            self.on_examined(part, &objects.get_part(part, 0..part.bytes())?.unwrap_or_default())?;
        }
        read
    }

    fn plan_merge(
        &self,
        tier: u32,
        busy: &[Range<u64>],
        config: VolumeConfig,
        objects: &Arc<dyn Objects>,
    ) -> io::Result<Option<Plan>> {
        let mut volumes = self.history().volumes.all();
        let is_busy = |volume: &Volume| busy.iter().any(|it| it.contains(&volume.rounds().start));
        let Term { earliest_ms, longest_ms } = self.term();
        volumes.retain(|it| {
            tier_of(it, config) == tier
                && !is_busy(it)
                && it.label.first_ms >= earliest_ms
                && !self.is_put_off(&it.rounds())
        });
        // A new disk hashes keys with another secret.
        let mut rows = volumes.chunk_by(|older, newer| {
            older.rounds().end == newer.rounds().start
                && older.label.summary.secret == newer.label.summary.secret
        });
        let is_short = |[first, .., last]: &&[Arc<Volume>; MERGED_VOLUMES]| {
            last.label.last_ms.saturating_sub(first.label.first_ms) <= longest_ms
        };
        let Some(row) = rows.find_map(|row| row.array_windows().find(is_short)) else {
            return Ok(None);
        };
        let open = |volume: &Arc<Volume>| {
            let postings = stream(volume, objects).seek(Posting::default());
            let postings = self.or_put_off(volume.rounds(), postings);
            Ok((self.history().or_give_up(volume, postings)?, Some(volume.clone())))
        };
        let [first, .., last] = row;
        Ok(Some(Plan {
            rounds: first.rounds().start..last.rounds().end,
            headers: [first.label.header_before, last.label.last_header],
            times_ms: [first.label.first_ms, last.label.last_ms],
            written_ms: row.iter().fold(0, |latest, it| it.label.written_ms.max(latest)),
            part_bytes: row.iter().map(|volume| volume.label.part_bytes).sum(),
            secret: first.label.summary.secret,
            inputs: row.iter().map(open).collect::<io::Result<_>>()?,
            catalog: Vec::new(),
        }))
    }

    fn begin(
        &self,
        plan: Plan,
        config: VolumeConfig,
        objects: &Arc<dyn Objects>,
    ) -> io::Result<Making> {
        let Plan { rounds, headers: [header_before, last_header], written_ms, part_bytes, .. } =
            plan;
        let [first_ms, last_ms] = plan.times_ms;
        let (head, disk) = (self.history().head, &self.history().disk);
        let name = VolumeName { first: rounds.start, last: rounds.end - 1, id: disk.secret() };
        disk.create(&name.with(BEGUN_SUFFIX))?;
        disk.sync_directory()?;
        let piece_pages = (config.least_bytes / 8 / PAGE_BYTES as u64).clamp(1, MOST_PIECE_PAGES);
        let summary = Summary::empty(plan.secret, vec![rounds]);
        let label = Label {
            head,
            name,
            header_before,
            last_header,
            first_ms,
            last_ms,
            written_ms,
            part_bytes,
            piece_pages,
            summary,
        };
        let volume = Volume { key: key_of(name, &config.key), label };
        let upload = Upload::new(&volume, objects.clone());
        let output = RunWriter::onto(upload, name.id, volume.label.summary.clone());
        let head = |(at, (input, _)): (usize, &(Postings, _))| {
            Some(Reverse((input.current()?.rank(), at)))
        };
        let heads = plan.inputs.iter().enumerate().filter_map(head).collect();
        Ok(Making { volume, inputs: plan.inputs, heads, catalog: plan.catalog, output })
    }

    /// None once it is over.
    fn make_more(&self, mut making: Making, objects: &dyn Objects) -> io::Result<Option<Making>> {
        let (history, rounds, mut merged) = (self.history(), making.volume.rounds(), Vec::new());
        for _ in 0..STEP_POSTINGS {
            let Some(mut head) = making.heads.peek_mut() else { break };
            let (input, source) = &mut making.inputs[head.0.1];
            // A local run may have other rounds too.
            let is_wanted = |it: &Posting| source.is_some() || rounds.contains(&it.place.round());
            merged.extend(input.current().filter(is_wanted));
            if let Err(error) = input.advance() {
                return match source {
                    Some(volume) => {
                        history.or_give_up(volume, self.or_put_off(volume.rounds(), Err(error)))
                    }
                    None => Ok(history.unless_damaged(input.run(), Err(error))),
                };
            }
            match input.current() {
                Some(next) => head.0.0 = next.rank(),
                None => _ = PeekMut::pop(head),
            }
        }
        making.output.extend(&merged)?;
        if !making.heads.is_empty() {
            return Ok(Some(making));
        }
        let Making { mut volume, mut output, catalog, .. } = making;
        output.extend(&catalog)?;
        let (mut upload, summary) = output.end()?;
        upload.flush()?;
        volume.label.summary = summary;
        // The next start would miss the parts that have expired meanwhile.
        if rounds.start < self.expired_before() {
            return Ok(None);
        }
        put_checked(objects, &volume.label.name.to_string(), &volume.sealed())?;
        history.add_volume(volume).map(|()| None)
    }
}
