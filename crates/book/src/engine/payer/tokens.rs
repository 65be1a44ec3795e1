//! A customer's token is the newest id of its series. Its orders end with it, and a change of it ends
//! with the request that asked for it. See `journal/bugs/an-order-outlived-its-token.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use super::Payer;
use crate::engine::Engine;
use crate::flights::Purpose;
use crate::*;

type Series = [u8; 8];

#[derive(Default)]
pub struct Tokens {
    /// The pending ids that tokens have ordered, and the pending changes of tokens.
    orders: BTreeSet<(Series, IdHash)>,
    changes: BTreeSet<(Series, IdHash)>,
    /// Orders whose token may have been replaced since they were last checked.
    unchecked: BTreeSet<IdHash>,
    /// The changes whose requests are under way, pending or not.
    begun: BTreeSet<(Series, IdHash)>,
    abandoned: BTreeSet<IdHash>,
    /// Changes that are to replace none from after that snapshot.
    limits: BTreeMap<IdHash, (SeriesId, u64)>,
    wants_probe: bool,
    /// By series, the last token that the wallet has begun to refuse in this run.
    dropped: BTreeMap<Series, IdHash>,
}

fn within(all: &BTreeSet<(Series, IdHash)>, series: Series) -> impl Iterator<Item = IdHash> {
    all.range((series, IdHash([0; 16]))..=(series, IdHash([u8::MAX; 16]))).map(|entry| entry.1)
}

/// Of a change, by its id's hash.
fn time_in(key: IdHash) -> u64 {
    u64::from_be_bytes(*key.0.last_chunk().expect("a hash is longer")) >> SeriesId::RANDOM_BITS
}

impl Tokens {
    pub fn count(&mut self, task: &Task, is_in: bool) {
        let change = SeriesId::read(&task.id);
        for (all, id) in [(&mut self.orders, task.token), (&mut self.changes, change)] {
            match id.map(|id| (id.key_prefix(), task.key)) {
                Some(entry) if is_in => _ = all.insert(entry),
                Some(entry) => _ = all.remove(&entry),
                None => {}
            }
        }
    }

    pub fn note_task(&mut self, task: &Task) {
        self.unchecked.extend(task.token.map(|_| task.key));
        self.note_id(task.key);
    }

    /// That id is pending or has ended. If it is of a series, it may replace a token.
    pub fn note_id(&mut self, key: IdHash) {
        let series = *key.0.first_chunk().expect("a hash is longer");
        self.unchecked.extend(within(&self.orders, series));
    }

    fn is_dropped(&self, token: SeriesId) -> bool {
        self.dropped.get(&token.key_prefix()) == Some(&token.key())
    }

    /// Whether it is a change whose request is under way.
    pub fn has_begun(&self, key: IdHash) -> bool {
        self.begun.contains(&(*key.0.first_chunk().expect("a hash is longer"), key))
    }

    pub fn check_all(&mut self) {
        self.unchecked.extend(self.orders.iter().map(|entry| entry.1));
    }
}

impl Payer {
    /// Its caller has gone, and may since have asked another wallet for a token that this would replace.
    pub fn abandon(&mut self, change: SeriesId) {
        self.tokens.begun.remove(&(change.key_prefix(), change.key()));
        self.tokens.abandoned.insert(change.key());
        self.tokens.limits.remove(&change.key());
    }

    /// Call it before the request. That gets [`Refusal::Busy`] if another change has come since that
    /// snapshot, as it may then have been held up on its way until its caller had made the other.
    pub fn limit_change(&mut self, change: SeriesId, snapshot: u64) {
        self.tokens.limits.insert(change.key(), (change, snapshot));
    }
}

impl<R: Rows> Engine<R> {
    /// Whether a nonce of this run's is in the book. If not, it links one. Until then, a member may
    /// be showing a true but old end of the book, from before a token was taken away.
    pub fn prove_present(&mut self) -> bool {
        self.payer.tokens.wants_probe = true;
        self.reader.preparation.has_probed
    }

    /// The wallet refuses that token from now on, although the book may never get a later one. Its
    /// orders are cancelled at once, also in a wallet that cannot sign yet, so that a restart keeps that.
    pub fn drop_token(&mut self, token: SeriesId) {
        if mutant("wallet-pays-for-a-dropped-token") {
            return;
        }
        self.payer.tokens.dropped.insert(token.key_prefix(), token.key());
        for key in Vec::from_iter(within(&self.payer.tokens.orders, token.key_prefix())) {
            if self.payer.open[&key].task.token == Some(token) {
                self.cancel(key);
            }
        }
    }

    /// The date for an id that the wallet makes up, once it knows all. A link waits until the head's
    /// clock has reached its date, so a clock that is ahead must not give that.
    pub fn own_date_ms(&self) -> u64 {
        let known_ms = self.payer.clock.time_ms().max(self.reader.memory.earlier_settled_ms);
        known_ms.max(self.reader.gone_until_ms().unwrap_or(0)).saturating_add(1)
    }

    /// The id for a change of that sub-account's token, until [`Self::abandon`].
    ///
    /// Times order only links of one snapshot, and those are all one wallet's: any other signs behind a
    /// link only once that is saved.
    pub fn begin_change(&mut self, address: &Address, wall_ms: u64, random: u64) -> SeriesId {
        let time_ms = match self.reader.knows_all() && !mutant("wallet-dates-tokens-by-its-clock") {
            true => wall_ms.min(self.own_date_ms()),
            false => wall_ms,
        };
        let Tokens { begun, changes, .. } = &mut self.payer.tokens;
        let series = SeriesId::new(address, 0).key_prefix();
        let earlier = within(begun, series).chain(within(changes, series));
        let earlier = earlier.filter(|_| !mutant("wallet-gives-two-tokens-one-time"));
        let time_ms = earlier.map(|it| time_in(it) + 1).fold(time_ms, u64::max);
        let random = random >> (u64::BITS - SeriesId::RANDOM_BITS);
        let change = SeriesId::new(address, time_ms << SeriesId::RANDOM_BITS | random);
        begun.insert((series, change.key()));
        change
    }

    fn refuse_overtaken_changes(&mut self) -> io::Result<()> {
        for (key, (change, snapshot)) in self.payer.tokens.limits.clone() {
            let Some(open) = self.payer.open.get(&key).filter(|it| !it.line.is_signed()) else {
                continue;
            };
            let mut pending = within(&self.payer.tokens.changes, change.key_prefix());
            let is_behind = pending.any(|other| self.payer.open[&other].arrival < open.arrival);
            drop(pending);
            if is_behind
                || self
                    .reader
                    .cache
                    .newest_in_series(change)?
                    .is_some_and(|it| it.snapshot > snapshot)
            {
                self.payer.decide(key, Err(Refusal::Busy));
            }
        }
        Ok(())
    }

    /// It comes before anything is signed.
    pub(crate) fn follow_tokens(&mut self) -> io::Result<()> {
        for key in std::mem::take(&mut self.payer.tokens.abandoned) {
            match self.payer.open.get(&key).map(|open| open.line) {
                // That link can follow no newer change. It is only never signed again.
                Some(line) if line.is_signed() => _ = self.payer.tokens.abandoned.insert(key),
                Some(_) => self.payer.decide(key, Err(Refusal::CatchingUp)),
                None => {}
            }
        }
        if !self.reader.knows_all() || self.reader.is_settled() {
            return Ok(());
        }
        if !self.payer.tokens.unchecked.is_empty() || !self.payer.tokens.limits.is_empty() {
            // The search for a series' newest id sees only what has been written.
            self.reader.write(false)?;
        }
        self.refuse_overtaken_changes()?;
        let mut verdicts = BTreeMap::new();
        for key in std::mem::take(&mut self.payer.tokens.unchecked) {
            let Some(token) = self.payer.open.get(&key).and_then(|open| open.task.token) else {
                continue;
            };
            let is_replaced = match verdicts.get(&token.key()) {
                Some(verdict) => *verdict,
                None => self.is_replaced(token)?,
            };
            verdicts.insert(token.key(), is_replaced);
            // A series is one address's, so its token does not follow the account to another.
            let from = self.payer.open[&key]
                .task
                .order
                .as_ref()
                .map(|order| self.reader.present(order.from));
            let has_moved = from.is_some_and(|from| SeriesId::new(&from, token.number) != token);
            if is_replaced || has_moved || self.payer.tokens.is_dropped(token) {
                self.cancel(key);
            }
        }
        let is_wanted = self.payer.tokens.wants_probe && !self.reader.preparation.has_probed;
        if is_wanted
            && self.reader.preparation.bar.is_none()
            && self.can_link()
            && !self.payer.flights.has_probe()
        {
            self.probe(Purpose::Probes);
        }
        Ok(())
    }

    /// The partner may hand over an order of a token whose link this wallet has yet to read. No link
    /// of this wallet's can be saved before it has.
    fn is_replaced(&self, token: SeriesId) -> io::Result<bool> {
        let is_read = self.reader.cache.record(token.key())?.is_some();
        Ok(within(&self.payer.tokens.changes, token.key_prefix()).any(|key| key != token.key())
            || self.reader.doubt_about_token(token).is_some()
            || (is_read
                && self.reader.cache.newest_in_series(token)?.map(|it| it.key)
                    != Some(token.key())))
    }
}
