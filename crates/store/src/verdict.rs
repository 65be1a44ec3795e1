//! What history proves about one transfer.

use std::{io, sync::Arc};

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{
    AccountProof, AccountReceipt, Ancestor, Answer, Body, Certificate, Flaw, Hash, Header,
    HeaderProof, Hold, Invalid, Receipt, Refusal, Rejection, SnapshotReceipt, Snapshots, Transfer,
    TransferId, Venue, check_shape,
};
use headwater_mutants::mutant;

use crate::excerpts::MOST_LINKS;
use crate::search::{Search, Sighting};
use crate::{Database, HistoryError, misuse};

/// The snapshot that a question is answered at. Later rounds are ignored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Horizon {
    pub saved: u64,
    /// The head has finally settled on that snapshot.
    pub settled: bool,
}

/// When a release before 0.8 logged a `pending` transfer.
#[derive(Debug, Clone, Copy)]
pub struct LoggedAt {
    pub member: usize,
    /// The last snapshot that its disk had saved. A disk that is behind knows of too few.
    pub after: u64,
    /// See [`crate::Summary::pending_at`].
    pub moment: Option<[u64; 2]>,
}

impl Database {
    /// The answer for a transfer: `Saved` first, then `Rejected` if history proves it, then
    /// `Refused` for the reason that this submission was `skipped`, or else `Unknown`. Where a hole
    /// in history could hide the transfer, the answer says that instead.
    ///
    /// Without `bytes`, a copy that a saved snapshot skipped stands in for the submission. With them,
    /// that copy's rejection counts too.
    pub fn verdict(
        &self,
        id: TransferId,
        bytes: Option<&[u8]>,
        skipped: Option<Invalid>,
        at: Horizon,
    ) -> io::Result<Answer> {
        if bytes.is_none() {
            return match self.shared.skipped.get(&id)? {
                Some(filed) => self.verdict_of(id, Some(&filed.bytes), Some(filed.reason), at),
                None => self.verdict_of(id, None, skipped, at),
            };
        }
        let answer = self.verdict_of(id, bytes, skipped, at)?;
        if answer.is_final() || mutant("judge-bytes-without-the-files") {
            return Ok(answer);
        }
        Ok(self.shared.skipped.get(&id)?.and_then(|filed| filed.rejection()).unwrap_or(answer))
    }

    fn verdict_of(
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
        // Resends and double spends are mostly of recent transfers, and then cost the object store nothing.
        let is_enough = |answer: &Answer| {
            *answer != Answer::Refused(Refusal::NotHereYet)
                && *answer != Answer::for_invalid(Invalid::InputMissing)
        };
        let answer = self.search(at, |search| {
            search.nearest_first(|| self.judge(search, id, body, skipped, at), is_enough)
        })?;
        let receipted =
            (answer == Answer::Refused(Refusal::NotHereYet)).then(|| self.receipted(id));
        let snapshot = receipted.flatten().filter(|it| *it <= at.saved);
        Ok(snapshot.map_or(answer, |snapshot| Answer::Saved { snapshot }))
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
        let whole_from = search.whole_from();
        if let Some(&Sighting { snapshot, skipped: None, .. }) = copies.first() {
            return Ok(Answer::Saved { snapshot });
        }
        let logged_reasons = copies.iter().filter_map(|copy| copy.skipped);
        let logged_reasons = logged_reasons.filter(|reason| !reason.blames_witnesses());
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

        // It is in no round from there on. Only if it cannot be in earlier ones was it never saved.
        let was_unspent = logged_reasons.clone().any(|reason| reason != Invalid::InputMissing);
        let never_saved = match body.and_then(|body| body.valid_from) {
            _ if whole_from == 1 => Some(true),
            _ if whole_from > at.saved => Some(false),
            _ if was_unspent || mutant("guess-rejected") => Some(true),
            Some(first) => self.ledger_height(whole_from)?.map(|height| height < first),
            None => Some(false),
        };
        if never_saved == Some(true) {
            if let Some(last) = body.and_then(|body| body.valid_until)
                && self.ledger_height(at.saved)? > Some(last)
            {
                return Ok(Answer::Rejected(Rejection::Expired));
            }
            if at.settled {
                return Ok(Answer::Rejected(Rejection::Settled));
            }
            if reason == Some(Invalid::InputMissing) && search.awaits_part() {
                return Ok(Answer::Refused(Refusal::NotHereYet));
            }
            return Ok(reason.map_or(Answer::Unknown, Answer::for_invalid));
        }
        Ok(match reason {
            Some(reason) if reason != Invalid::InputMissing => Answer::for_invalid(reason),
            _ if search.awaits_part() => Answer::Refused(Refusal::NotHereYet),
            // The transfer itself may have spent the input, in a round that history lacks.
            _ if never_saved.is_some() && whole_from <= self.history_from() => Answer::Forgotten,
            _ => Answer::Refused(Refusal::NotHereYet),
        })
    }

    /// Why a round skipped the transfer after it was logged. Only the log has skipped ones, so any
    /// round that it lacks may have.
    pub fn may_have_skipped(
        &self,
        id: TransferId,
        LoggedAt { member, after, moment }: LoggedAt,
        at: Horizon,
    ) -> io::Result<Option<Invalid>> {
        let first = self.rounds().start;
        if self.readable_rounds().start > first.max(after + 1) {
            return Err(io::Error::other(HistoryError::NotHereYet));
        }
        // Only its own seal dates a round. The header goes by the peers', which can be much older.
        let is_later = |number| -> io::Result<bool> {
            let Some([height, time_ms]) = moment else { return Ok(true) };
            let round = self.round(number)?.ok_or(io::Error::other(HistoryError::NotHereYet))?;
            let seal = round.inputs.parcels.get(member).map(|it| &it.seal);
            // One with no time was made before the member had seen the ledger.
            let seal = seal.filter(|it| it.clock_ms > 0);
            Ok(seal.is_none_or(|it| it.final_height > height || it.clock_ms >= time_ms))
        };
        for copy in self.search(at, |search| search.copies(id))? {
            if copy.skipped.is_some() && copy.snapshot > after && is_later(copy.snapshot)? {
                return Ok(copy.skipped);
            }
        }
        let is_hidden = first > after + 1 && is_later(first)?;
        Ok(is_hidden.then_some(Invalid::InputMissing))
    }

    /// None if that header is not at hand.
    fn ledger_height(&self, number: u64) -> io::Result<Option<u64>> {
        if number == 0 {
            return Ok(Some(0));
        }
        Ok(HistoryError::if_here(self.saved_header(number))?.map(|header| header.ledger_height))
    }

    /// None unless the transfer was saved, and the proof is at hand. `holds` are the newest.
    pub fn receipt(
        &self,
        id: TransferId,
        at: Horizon,
        holds: Vec<Hold>,
    ) -> io::Result<Option<Receipt>> {
        let copy = self.search(at, |search| Ok(search.copies(id)?.pop()))?;
        let Some(Sighting { snapshot, body, skipped: None, .. }) = copy else { return Ok(None) };
        let receipt = self.prove(snapshot, at, |snapshots| {
            let header = self.saved_header(snapshot).map_err(io::Error::other)?;
            let ids = self.applied_ids(snapshot).map_err(io::Error::other)?;
            let ids = ids.into_iter().map(|id| Hash(id.0)).collect();
            Receipt::assemble(body, &header, ids, snapshots.lasting(holds, at), snapshots)
        })?;
        Ok(receipt.filter(|it| shows_saved(&it.snapshot, &it.holds, at)))
    }

    /// For a proof under the header of the saved `snapshot`. None unless what shows that is at hand.
    pub fn account_receipt(
        &self,
        proof: AccountProof,
        snapshot: u64,
        at: Horizon,
        holds: Vec<Hold>,
    ) -> io::Result<Option<AccountReceipt>> {
        let assemble =
            |it: &SavedUpTo| AccountReceipt::assemble(proof, snapshot, it.lasting(holds, at), it);
        let receipt = self.prove(snapshot, at, assemble)?;
        Ok(receipt.filter(|it| snapshot == 0 || shows_saved(&it.snapshot, &it.holds, at)))
    }

    /// The way down from one certified header to an earlier one. A firm that has left never ran the
    /// new members' first round, so it has that header only as `certified`.
    pub fn ancestors(
        &self,
        (from, to): (u64, u64),
        saved: u64,
        certified: Option<&Header>,
    ) -> Result<Vec<Ancestor>, HistoryError> {
        let header = |number| match certified {
            Some(header) if header.number == number => Ok(header.clone()),
            _ if number > saved => self.header(number)?.ok_or(HistoryError::NotHereYet),
            _ => self.saved_header(number),
        };
        Ancestor::path((from, to), header).collect()
    }

    /// None unless what shows `snapshot` saved is at hand.
    pub fn snapshot_receipt(
        &self,
        snapshot: u64,
        at: Horizon,
        holds: Vec<Hold>,
    ) -> io::Result<Option<SnapshotReceipt>> {
        if snapshot > at.saved {
            return Ok(None);
        }
        let assemble =
            |it: &SavedUpTo| SnapshotReceipt::assemble(snapshot, it.lasting(holds, at), it);
        let receipt = self.prove(snapshot, at, assemble)?;
        Ok(receipt.filter(|it| snapshot == 0 || shows_saved(&it.snapshot, &it.holds, at)))
    }

    /// None if history lacks something that `assemble` asks for.
    fn prove<T>(
        &self,
        snapshot: u64,
        at: Horizon,
        assemble: impl FnOnce(&SavedUpTo) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let made =
            assemble(&SavedUpTo { db: self, saved: at.saved, farthest: snapshot + MOST_LINKS });
        let made = made.map_err(|error| error.downcast().unwrap_or_else(HistoryError::Io));
        Ok(HistoryError::if_here(made)?.flatten())
    }
}

/// After damage, the newest holds may name a header that has yet to be fetched again.
fn shows_saved(proof: &HeaderProof, holds: &[Hold], at: Horizon) -> bool {
    at.settled || proof.links.len() as u64 >= MAX_OPEN_ROUNDS || !holds.is_empty()
}

/// Its errors hold a [`HistoryError`].
struct SavedUpTo<'a> {
    db: &'a Database,
    saved: u64,
    /// No certificate past this is looked for.
    farthest: u64,
}

impl SavedUpTo<'_> {
    /// If the head has settled just before a turn, its holds may be by members that it never had.
    fn lasting(&self, holds: Vec<Hold>, at: Horizon) -> Vec<Hold> {
        let last = if at.settled { self.header(self.saved).ok().flatten() } else { None };
        if last.is_some_and(|it| it.turns_to().is_some()) { Vec::new() } else { holds }
    }
}

impl Snapshots for SavedUpTo<'_> {
    fn saved(&self) -> u64 {
        self.saved
    }

    fn header(&self, number: u64) -> io::Result<Option<Header>> {
        if number > self.saved {
            return self.db.header(number);
        }
        self.db.saved_header(number).map(Some).map_err(io::Error::other)
    }

    fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>> {
        if number > self.farthest {
            return Err(io::Error::other(HistoryError::NotHereYet));
        }
        Ok(self.db.saved_certificate(number).map_err(io::Error::other)?.map(Arc::new))
    }
}
