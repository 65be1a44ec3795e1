//! What history proves about one transfer.

use std::{io, ops::Range, sync::Arc};

use headwater_format::{
    Answer, Body, Certificate, EntryId, Flaw, Header, Hold, Invalid, Receipt, Rejection, Snapshots,
    Transfer, TransferId, Venue, check_shape,
};
use headwater_mutants::mutant;

use crate::index::Key;
use crate::segment::Reader;
use crate::{Archive, damaged, is_damage, misuse};

/// The snapshot that a question is answered at. Later rounds are ignored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Horizon {
    pub saved: u64,
    /// The head has finally settled on that snapshot.
    pub settled: bool,
}

/// One unchanging stretch of certified history. A search of it is complete, or fails.
struct Search<'a> {
    rounds: Range<u64>,
    /// Newest first.
    readers: Vec<Reader<'a>>,
}

/// One appearance of a transfer in a round.
struct Sighting {
    snapshot: u64,
    id: TransferId,
    body: Body,
    skipped: Option<Invalid>,
}

impl Search<'_> {
    /// Newest first, or just the applied transfer if there is one.
    fn sightings(&self, key: Key, is_it: impl Fn(&Sighting) -> bool) -> io::Result<Vec<Sighting>> {
        let mut found = Vec::new();
        for reader in &self.readers {
            for slot in reader.find(key)?.iter().filter(|slot| self.rounds.contains(&slot.number)) {
                let Ok((id, Transfer { body, .. })) =
                    Transfer::decode_with_id(&reader.transfer(slot)?)
                else {
                    continue;
                };
                let sighting =
                    Sighting { snapshot: slot.number, id, body, skipped: slot.skip_reason()? };
                match (is_it(&sighting), sighting.skipped) {
                    (true, None) => return Ok(vec![sighting]),
                    (true, Some(_)) => found.push(sighting),
                    (false, _) => {}
                }
            }
        }
        found.sort_by_key(|sighting| std::cmp::Reverse(sighting.snapshot));
        Ok(found)
    }

    fn copies(&self, id: TransferId) -> io::Result<Vec<Sighting>> {
        self.sightings(Key::Transfer(id), |sighting| sighting.id == id)
    }

    fn spender(&self, entry: EntryId) -> io::Result<Option<Sighting>> {
        let spends = |sighting: &Sighting| sighting.body.inputs.contains(&entry);
        Ok(self.sightings(Key::Spent(entry), spends)?.pop())
    }
}

/// The snapshot that applied it.
fn saved_in(copies: &[Sighting]) -> Option<u64> {
    copies.iter().find(|copy| copy.skipped.is_none()).map(|copy| copy.snapshot)
}

/// Anyone can make a copy with other witnesses, so these say nothing about the id.
fn blames_witnesses(reason: Invalid) -> bool {
    matches!(reason, Invalid::BadWitness | Invalid::TooLarge)
}

impl Archive {
    /// The answer for a transfer: `Saved` first, then `Rejected` if history proves it, then
    /// `Refused` for the reason that this submission was `skipped`, or else `Unknown`.
    ///
    /// Without `bytes`, a copy that a saved snapshot skipped stands in for the submission.
    pub fn verdict(
        &self,
        id: TransferId,
        bytes: Option<&[u8]>,
        skipped: Option<Invalid>,
        at: Horizon,
    ) -> io::Result<Answer> {
        let transfer = match bytes.map(Transfer::decode_with_id) {
            None => None,
            Some(Ok((own_id, transfer))) if own_id == id => Some(transfer),
            // The caller did not decode them, as they are too long for a transfer.
            Some(Ok((own_id, _))) if id == TransferId::default() => {
                return self.verdict(own_id, bytes, skipped, at);
            }
            Some(Ok(_)) => return Err(misuse(format!("those bytes are not transfer {id}"))),
            Some(Err(_)) => return Ok(Answer::for_invalid(Flaw::Undecodable.into())),
        };
        if let Some(Err(Invalid::Malformed(flaw))) =
            transfer.as_ref().map(|transfer| check_shape(transfer, Venue::Head))
        {
            return Ok(Answer::Rejected(Rejection::Malformed(flaw)));
        }
        let body = transfer.as_ref().map(|transfer| &transfer.body);
        self.search(at, |search| self.judge(search, id, body, skipped, at))
    }

    fn judge(
        &self,
        search: &Search,
        id: TransferId,
        body: Option<&Body>,
        skipped: Option<Invalid>,
        at: Horizon,
    ) -> io::Result<Answer> {
        let copies = search.copies(id)?;
        if let Some(snapshot) = saved_in(&copies) {
            return Ok(Answer::Saved { snapshot });
        }
        let logged_reasons = copies.iter().filter_map(|copy| copy.skipped);
        let logged_reasons = logged_reasons.filter(|reason| !blames_witnesses(*reason));
        let mut answers =
            skipped.into_iter().chain(logged_reasons.clone()).map(Answer::for_invalid);
        if let Some(rejected) = answers.find(|answer| answer.is_final()) {
            return Ok(rejected);
        }
        let reason = skipped.or(logged_reasons.clone().find(|_| body.is_none()));
        let body = body.or(copies.first().map(|copy| &copy.body));

        for input in body.iter().flat_map(|body| &body.inputs) {
            if let Some(rival) = search.spender(*input)?.filter(|rival| rival.id != id) {
                return Ok(Answer::Rejected(Rejection::Spent { by: rival.id }));
            }
        }

        // It is not in the rounds searched. Only if it cannot be in earlier ones was it never saved.
        let was_unspent = logged_reasons.clone().any(|reason| reason != Invalid::InputMissing);
        let never_saved = search.rounds.end > at.saved
            && (search.rounds.start == 1
                || mutant("guess-rejected")
                || was_unspent
                || self.began_within(search, body)?);
        if never_saved {
            if let Some(last) = body.and_then(|body| body.valid_until)
                && self.ledger_height(at.saved)? > last
            {
                return Ok(Answer::Rejected(Rejection::Expired));
            }
            if at.settled {
                return Ok(Answer::Rejected(Rejection::Settled));
            }
        }
        Ok(match reason {
            // The transfer itself may have spent the input, before this history began.
            Some(Invalid::InputMissing) if !never_saved => Answer::Unknown,
            Some(reason) => Answer::for_invalid(reason),
            None => Answer::Unknown,
        })
    }

    /// Whether the transfer was not yet valid in the oldest round searched.
    fn began_within(&self, search: &Search, body: Option<&Body>) -> io::Result<bool> {
        match body.and_then(|body| body.valid_from).filter(|_| !search.rounds.is_empty()) {
            Some(first) => Ok(self.ledger_height(search.rounds.start)? < first),
            None => Ok(false),
        }
    }

    fn ledger_height(&self, number: u64) -> io::Result<u64> {
        if number == 0 {
            return Ok(0);
        }
        Ok(self.header(number)?.ok_or_else(|| gone(number))?.ledger_height)
    }

    /// None unless the transfer was saved, as far as history goes. `holds` are the newest.
    pub fn receipt(
        &self,
        id: TransferId,
        at: Horizon,
        holds: Vec<Hold>,
    ) -> io::Result<Option<Receipt>> {
        self.search(at, |search| {
            let mut copies = search.copies(id)?.into_iter();
            let Some(Sighting { snapshot, body, .. }) = copies.find(|it| it.skipped.is_none())
            else {
                return Ok(None);
            };
            let round = self.round(snapshot)?.ok_or_else(|| gone(snapshot))?;
            let snapshots = SavedUpTo(self, search.rounds.end - 1);
            Receipt::assemble(
                body,
                &round.header,
                round.results.applied_ids(),
                holds.clone(),
                &snapshots,
            )
        })
    }

    /// The rounds that are both certified and within the horizon. A round that is only signed may
    /// yet be replaced, whatever its number.
    pub(crate) fn saved_rounds(logged: &crate::spans::Spans, at: Horizon) -> Range<u64> {
        logged.rounds.start..(at.saved.min(logged.certified) + 1).min(logged.rounds.end)
    }

    /// Runs `ask`, and again on the shorter history if damage or pruning got in its way.
    fn search<T>(&self, at: Horizon, ask: impl Fn(&Search) -> io::Result<T>) -> io::Result<T> {
        loop {
            let mut catalog = self.catalog();
            let rounds = Self::saved_rounds(&catalog.logged, at);
            let overlaps =
                |held: &Range<u64>| held.start.max(rounds.start) < held.end.min(rounds.end);
            let spans = catalog.logged.spans.iter().rev().filter(|span| overlaps(&span.rounds));
            let spans: Vec<_> = spans.cloned().collect();
            let readers = spans.into_iter().map(|span| self.reader(&mut catalog, span)).collect();
            drop(catalog);
            let search = Search { rounds, readers };
            let result = ask(&search);
            // Another reader may have met the damage, and left this one an index with a hole.
            let start = self.rounds().start;
            match result {
                Err(error) if !is_damage(&error) => return Err(error),
                _ if start != search.rounds.start => {}
                result => return result,
            }
        }
    }
}

struct SavedUpTo<'a>(&'a Archive, u64);

impl Snapshots for SavedUpTo<'_> {
    fn saved(&self) -> u64 {
        self.1
    }

    fn header(&self, number: u64) -> io::Result<Option<Header>> {
        self.0.header(number)
    }

    fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>> {
        self.0.certificate(number)
    }
}

pub(crate) fn gone(number: u64) -> io::Error {
    damaged(format!("round {number} left the history during a read"))
}
