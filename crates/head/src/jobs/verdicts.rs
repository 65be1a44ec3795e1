//! Asks history what became of a transfer.

use std::io;

use bytes::Bytes;
use headwater_format::{
    AccountProof, Answer, Changing, Flaw, Hold, Invalid, Refusal, Rejection, Transfer, TransferId,
};
use headwater_store::{
    Caller, Database, HistoryError, Horizon, LoggedAt, Skipped, SkippedTransfer,
};

use crate::request::{Reply, Ticket};

/// Who wants a list of verdicts.
pub(crate) enum Asker {
    Clients(Vec<Ticket>),
    /// Transfers of the log, by their numbers there.
    Logged(Vec<u64>),
    /// Clients' transfers that go on waiting for a round, unless they are saved.
    Screened(Vec<Ticket>),
}

/// A submitted transfer whose answer depends on history, as another copy may have been saved.
#[derive(Default)]
pub(crate) struct Question {
    pub bytes: Bytes,
    pub caller: Caller,
    /// The head's final state shows that it was never applied.
    pub is_left_out: bool,
    /// It may have had an effect, so a lack of history is no answer.
    pub is_owed: bool,
    skipped: Option<Invalid>,
    /// It never entered the lane, so it may be refused.
    is_untaken: bool,
    /// No round will run it for this member, and the state has one of its inputs unspent.
    is_unapplied: bool,
    /// It lacks an input that was paid out, unless history has a transfer that spent that.
    is_paid_out: bool,
    /// Stands unless history has a final answer.
    refusal: Option<Refusal>,
    /// An earlier release logged it then, and refused it if a later round skipped it.
    logged_at: Option<LoggedAt>,
}

impl Question {
    pub fn refused(bytes: Bytes, refusal: Refusal) -> Self {
        Self { bytes, refusal: Some(refusal), ..Self::default() }
    }

    pub fn ran(bytes: &[u8], skipped: Option<Invalid>) -> Self {
        Self { bytes: Bytes::copy_from_slice(bytes), skipped, ..Self::default() }
    }

    pub fn turned_away(bytes: &[u8], reason: Invalid) -> Self {
        Self { is_untaken: true, ..Self::ran(bytes, Some(reason)) }
    }

    pub fn earlier(bytes: &[u8], logged_at: LoggedAt) -> Self {
        Self { logged_at: Some(logged_at), ..Self::ran(bytes, None) }
    }

    pub fn watched(bytes: &[u8], is_unapplied: bool) -> Self {
        Self { is_unapplied, ..Self::ran(bytes, None) }
    }

    pub fn paid_out(bytes: &[u8]) -> Self {
        Self { is_paid_out: true, ..Self::ran(bytes, Some(Invalid::InputMissing)) }
    }

    pub fn owed_if(self, is_owed: bool) -> Self {
        Self { is_owed, ..self }
    }

    /// Any other may have been saved.
    pub fn without_history(&self) -> Answer {
        self.refusal.map_or(Answer::Unknown, Answer::Refused)
    }

    /// What it is told if history has too much else to do. None if it may have had an effect.
    pub fn when_crowded(&self) -> Option<Answer> {
        self.refusal.or(self.is_untaken.then_some(Refusal::Busy)).map(Answer::Refused)
    }

    pub(super) fn judge(&self, db: &Database, at: Horizon, carried: &Skipped) -> Answer {
        let Ok((id, transfer)) = Transfer::decode_with_id(&self.bytes) else {
            return Answer::for_invalid(Flaw::Undecodable.into());
        };
        if let Some(last) = transfer.body.valid_until.filter(|_| self.is_unapplied && at.saved > 0)
            && db.saved_header(at.saved).is_ok_and(|it| it.ledger_height > last)
        {
            return Answer::Rejected(Rejection::Expired);
        }
        let db = db.for_caller(self.caller);
        // History that cannot be read proves nothing either way.
        let verdict = db.verdict(id, Some(&self.bytes), self.skipped, at).and_then(|verdict| {
            let ended = (!verdict.is_final()).then(|| carried.get(&id)).flatten();
            let verdict = ended.and_then(SkippedTransfer::rejection).unwrap_or(verdict);
            let Some(logged_at) = self.logged_at.filter(|_| !verdict.is_final()) else {
                return Ok(verdict);
            };
            let skipped = db.may_have_skipped(id, logged_at, at)?;
            Ok(skipped.map_or(Answer::Unknown, Answer::for_invalid))
        });
        match (verdict.unwrap_or(Answer::Refused(Refusal::NotHereYet)), self.refusal) {
            (verdict, _) if verdict.is_unsure() && self.is_left_out => {
                Answer::Rejected(Rejection::Settled)
            }
            (Answer::Refused(Refusal::Invalid(Invalid::InputMissing)), _) if self.is_paid_out => {
                Answer::Rejected(Rejection::OwnerLeft)
            }
            (verdict, Some(refusal)) if !verdict.is_final() && !at.settled => {
                Answer::Refused(refusal)
            }
            (verdict, _) => verdict,
        }
    }
}

/// A read that needs history.
pub(crate) enum Lookup {
    Transfer {
        id: TransferId,
        bytes: Option<Bytes>,
        /// Why a saved round skipped those bytes.
        skipped: Option<Invalid>,
        at: Horizon,
        /// Given if a receipt is wanted.
        holds: Option<Vec<Hold>>,
        /// It finds only what was saved before all agreed on this member's departure.
        is_leavers: bool,
    },
    /// Shows that `snapshot`, under whose header the proof is, has been saved.
    Account {
        proof: Box<AccountProof>,
        snapshot: u64,
        at: Horizon,
        holds: Vec<Hold>,
    },
    Snapshot {
        snapshot: u64,
        at: Horizon,
        holds: Vec<Hold>,
    },
}

/// A reply with a proof, or else what a look-up says.
pub(crate) type LookupResult = Result<Reply, Answer>;

impl Lookup {
    pub(super) fn run(self, db: &Database) -> io::Result<LookupResult> {
        match self {
            Self::Transfer { id, bytes, skipped, at, holds, is_leavers } => {
                if is_leavers {
                    let saved = match last_before_agreement(db, at.saved) {
                        Ok(saved) => saved,
                        Err(HistoryError::Io(error)) => return Err(error),
                        Err(_) => return Ok(Err(Answer::Refused(Refusal::NotHereYet))),
                    };
                    let verdict = db.verdict(id, None, None, Horizon { saved, ..at })?;
                    if !matches!(verdict, Answer::Saved { .. }) {
                        return Ok(Err(verdict));
                    }
                }
                if let Some(holds) = holds
                    && let Some(receipt) = db.receipt(id, at, holds)?
                {
                    return Ok(Ok(Reply::Receipt(Ok(Box::new(receipt)))));
                }
                db.verdict(id, bytes.as_deref(), skipped, at).map(Err)
            }
            Self::Snapshot { snapshot, at, holds } => {
                let receipt = db.snapshot_receipt(snapshot, at, holds)?;
                Ok(Ok(Reply::SnapshotReceipt(receipt.map(Box::new))))
            }
            Self::Account { proof, snapshot, at, holds } => {
                let receipt = db.account_receipt(*proof, snapshot, at, holds)?;
                Ok(Ok(Reply::Account(receipt.map(Box::new))))
            }
        }
    }
}

/// For a firm that has left. Searches back from `saved` in growing steps, as older history may be gone.
pub fn last_before_agreement(db: &Database, saved: u64) -> Result<u64, HistoryError> {
    let edition = db.saved_header(saved)?.edition();
    let is_before = |number| {
        let is_agreed = |it| !matches!(it, None | Some(Changing::Retiring));
        let header = db.saved_header(number);
        header.map(|it| it.edition() < edition || !is_agreed(it.changing()))
    };
    let (mut before, mut after, mut step) = (saved, saved + 1, 1);
    while before > 0 && !is_before(before)? {
        (before, after, step) = (before.saturating_sub(step), before, 2 * step);
    }
    while before + 1 < after {
        let middle = before.midpoint(after);
        *(if is_before(middle)? { &mut before } else { &mut after }) = middle;
    }
    Ok(before)
}
