//! Rebuilds a member's state from its newest usable checkpoint and its log.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::{CheckpointRef, Manifest, Round};
use headwater_state::{Pages, State};
use headwater_step::{Executed, LogEnd};
use headwater_store::{Chosen, Database, Summary, is_damage};

use super::open_rounds::{Unmade, made_after};
use super::reading::{first_state, recall, restore};
use super::state::run_chosen;
use crate::message::MAX_LISTED_CERTIFICATES;
use crate::notice::Notice;

pub(crate) struct Loaded {
    pub state: State,
    pub log_end: LogEnd,
    /// The log does not lead up to the state, so it must start afresh from there.
    pub needs_rebase: bool,
    /// The state's last round, if the log has only what was chosen for it.
    pub unlogged: Option<Arc<Round>>,
    pub checkpoints: Vec<CheckpointRef>,
    /// By the rounds that the settlement has left out.
    pub unmade: Unmade,
    pub troubles: Vec<Notice>,
    /// The round of the parting state that it began with.
    pub inherited: Option<u64>,
}

impl Loaded {
    /// Fails while rounds that were `saved` are cut off, as peers have those. The log then keeps the
    /// open rounds that this member has signed, and its standing in a group.
    pub fn keeping_saved(self, db: &Database, checkpoint: u64, saved: u64) -> io::Result<Self> {
        let must_wait = self.needs_rebase && db.rounds().start <= saved + 1;
        let lacking = db.lacking_rounds(checkpoint).filter(|_| must_wait);
        let Some(Range { start, end }) = lacking else { return Ok(self) };
        let causes: String = self.troubles.iter().map(|it| format!("; {it}")).collect();
        Err(io::Error::other(format!("damage has cut off rounds {start} to {}{causes}", end - 1)))
    }

    /// Runs the round that was chosen last, if the log lacks it. This member may have signed it.
    pub fn with_chosen(
        mut self,
        chosen: Option<Arc<Chosen>>,
        through: u64,
        settled: Option<u64>,
    ) -> Self {
        let last = settled.map_or(through, |settled| settled.min(through));
        let is_wanted = self.state.header().number < last && !self.needs_rebase;
        let round = chosen.filter(|_| is_wanted).and_then(|it| run_chosen(&mut self.state, &it));
        let Some(round) = round else { return self };
        self.log_end.uncertified.push(Executed::new(round.clone(), &self.state));
        Self { unlogged: Some(round), ..self }
    }

    pub fn with_open_rounds(mut self, from: Source, settled: Option<u64>) -> io::Result<Self> {
        let header = self.state.header();
        if settled == Some(header.number) {
            self.unmade = found(made_after(from.db, header).map(Some))?.unwrap_or_default();
        }
        Ok(self)
    }
}

/// Where to load from.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub db: &'a Database,
    pub manifest: &'a Manifest,
    pub hash_seed: u64,
}

/// Whether the disk has answered, with bytes that are of no use. Any other error may pass.
fn is_lost(error: &io::Error) -> bool {
    is_damage(error) || error.kind() == io::ErrorKind::Other
}

/// Leaves out the rounds above `through`. If damage has cut the log off from the `certified`
/// checkpoint, goes back to that one: a peer can catch up from no other. After an error nothing
/// has been dropped, so try again.
pub(crate) fn load(from: Source, through: u64, certified: u64) -> io::Result<Loaded> {
    let (db, returned) = (from.db, from.db.checkpoints_returned());
    let mut loaded = load_through(from, through)?;
    let anchor = anchor(db, certified.min(through));
    if loaded.state.header().number > anchor
        && (loaded.needs_rebase || db.replayable_rounds().start > anchor + 1)
    {
        let Loaded { mut troubles, .. } = { loaded };
        troubles.push(Notice::RoundsLost { after: anchor, why: "the log has a gap".to_owned() });
        let earlier = load_through(from, anchor)?;
        troubles.extend(earlier.troubles);
        loaded = Loaded { needs_rebase: true, troubles, ..earlier };
    }
    let later = loaded.state.header().number + 1..=through;
    // In this order, as another job may take one back at any moment.
    let has_missed_one = db.unread_checkpoints().iter().any(|it| later.contains(it))
        || db.checkpoints_returned() != returned;
    if loaded.needs_rebase && has_missed_one {
        return Err(io::Error::other("a checkpoint cannot be read"));
    }
    Ok(without_undone(db, loaded, through))
}

/// Drops the checkpoints that a close has undone. The next start would go back to one, and drop the
/// log again.
fn without_undone(db: &Database, mut loaded: Loaded, through: u64) -> Loaded {
    let numbers = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
    for number in numbers.chain(db.unread_checkpoints()) {
        if loaded.needs_rebase
            && number > through
            && let Err(error) = db.drop_checkpoint(number)
        {
            loaded.troubles.push(Notice::CheckpointStuck { number, why: error.to_string() });
        }
    }
    Loaded { checkpoints: db.checkpoints(), ..loaded }
}

/// For a head that has settled on snapshot `last`. If the checkpoints and the log have all been cut
/// past that, as when an old exit kit has won, or give errors, history still leads there.
pub(crate) fn load_final(
    from: Source,
    through: u64,
    last: u64,
    certified: u64,
) -> io::Result<Loaded> {
    let db = from.db;
    let through = if db.replayable_rounds().start > last { last } else { through.min(last) };
    let has_history_from =
        |first| first <= last && [first, last].iter().all(|it| db.await_applied_round(*it).is_ok());
    let loaded = match load(from, through, certified) {
        Ok(loaded) if !has_history_from(loaded.state.header().number + 1) => return Ok(loaded),
        Err(_) if has_history_from(anchor(db, last) + 1) => load_through(from, anchor(db, last))?,
        other => other?,
    };
    let first = loaded.state.header().number + 1;
    let mut pages = Pages::from(loaded.state);
    if !(first..=last).all(|it| db.await_applied_round(it).is_ok_and(|round| pages.run(&round))) {
        drop(pages);
        return load(from, through, certified);
    }
    let (certificates, approved, uncertified) = Default::default();
    Ok(Loaded {
        state: pages.into_final_state(from.manifest, from.hash_seed),
        log_end: LogEnd { certified: last, certificates, approved, uncertified },
        needs_rebase: db.rounds() != (last + 1..last + 1),
        ..loaded
    })
}

/// The state after round `through`, or as near below it as the store allows.
pub fn load_state(
    db: &Database,
    facts: &Summary,
    manifest: &Manifest,
    hash_seed: u64,
    through: u64,
) -> State {
    let from = Source { db, manifest, hash_seed };
    match load_through(from, through) {
        Ok(loaded) => loaded.with_chosen(facts.chosen.clone(), through, None).state,
        Err(_) => newest_checkpoint(from, through, &mut Vec::new()),
    }
}

pub(crate) fn last_to_load(db: &Database, only_certified: bool) -> u64 {
    let certified = db.certified().unwrap_or(0).max(anchor(db, u64::MAX));
    if only_certified { certified } else { u64::MAX }
}

/// This member's newest checkpoint up to the `certified` one, or 0. History stays from there.
pub(crate) fn anchor(db: &Database, certified: u64) -> u64 {
    let own = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
    own.filter(|&number| number <= certified).max().unwrap_or(0)
}

fn load_through(from: Source, through: u64) -> io::Result<Loaded> {
    let mut troubles = Vec::new();
    let state = newest_checkpoint(from, through, &mut troubles);
    replay_on(state, from, through, troubles)
}

pub(super) fn replay_on(
    mut state: State,
    from: Source,
    through: u64,
    mut troubles: Vec<Notice>,
) -> io::Result<Loaded> {
    let db = from.db;
    // A checkpoint is only ever written for a certified round.
    let base = state.header().number;
    let logged_certified = db.certified().unwrap_or(0).max(base);
    // A fetched checkpoint may outrank this member's own version of its round. Carrying on from
    // that log would show transfers as saved that never were.
    let is_rival = db.certified() < Some(base)
        && db.rounds().contains(&base)
        && found(db.header(base))?.as_ref() != Some(state.header());
    let through = if is_rival { base } else { through };
    let (mut approved, mut uncertified) = (Vec::new(), Vec::new());
    let numbers = base + 1..db.rounds().end.min(through.saturating_add(1));
    let replayed = recall(db, numbers.clone(), |rounds| {
        state.redo(rounds.take((logged_certified - base) as usize))?;
        approved = state.approved();
        for round in rounds {
            let round = Arc::new(state.run_again(round?)?);
            uncertified.push(Executed::new(round, &state));
        }
        Ok(())
    });
    if let Err(error) = replayed {
        if !is_lost(&error) {
            return Err(error);
        }
        // A log with a hole could not be replayed at the next start either, so all that follows
        // the checkpoint is salvaged or fetched, and logged again.
        drop(state);
        // A read notes the damage that it meets. So all of it is mended before the next load.
        for number in numbers.filter(|number| *number >= db.rounds().start) {
            if found(db.round(number)).is_err() {
                break;
            }
        }
        let mut loaded = load_through(from, base)?;
        troubles.push(Notice::RoundsLost { after: base, why: error.to_string() });
        loaded.troubles.extend(troubles);
        return Ok(Loaded { needs_rebase: true, ..loaded });
    }
    let (number, logged) = (state.header().number, db.replayable_rounds());
    let certified = logged_certified.min(number);
    let recent = certified.saturating_sub(MAX_LISTED_CERTIFICATES as u64 - 1).max(1)..=certified;
    let certificates = recent.filter_map(|number| found(db.certificate(number)).transpose());
    let certificates = certificates.collect::<io::Result<Vec<_>>>()?;
    let newest = certificates.last().map(|certificate| certificate.number());
    let needs_rebase = is_rival || !(logged.start..=logged.end).contains(&(number + 1));
    let approved = (newest == Some(logged_certified)).then_some(approved);
    Ok(Loaded {
        state,
        log_end: LogEnd { certified, certificates, approved, uncertified },
        needs_rebase,
        unlogged: None,
        checkpoints: db.checkpoints(),
        unmade: Unmade::default(),
        troubles,
        inherited: None,
    })
}

/// None if it is lost.
fn found<T>(read: io::Result<Option<T>>) -> io::Result<Option<T>> {
    read.or_else(|error| if is_lost(&error) { Ok(None) } else { Err(error) })
}

fn newest_checkpoint(from: Source, through: u64, troubles: &mut Vec<Notice>) -> State {
    let Source { db, manifest, hash_seed } = from;
    let numbers = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
    for number in numbers.rev().filter(|&number| number <= through) {
        let why = match restore(db, manifest, hash_seed, number) {
            Ok(state) => return state,
            Err(error) if !is_lost(&error) => continue,
            Err(error) => error.to_string(),
        };
        troubles.push(Notice::CheckpointDamaged { number, why });
        if let Err(error) = db.set_checkpoint_aside(number) {
            troubles.push(Notice::CheckpointStuck { number, why: error.to_string() });
        }
    }
    first_state(db, manifest, hash_seed)
}

#[cfg(test)]
pub(super) mod tests;
