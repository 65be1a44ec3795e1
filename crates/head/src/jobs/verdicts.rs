//! Asks history what became of a transfer.

use std::io;

use bytes::Bytes;
use headwater_format::{
    AccountProof, Answer, Flaw, Hold, Invalid, Refusal, Rejection, Transfer, TransferId,
};
use headwater_store::{Database, Horizon};

use crate::request::{Reply, Ticket};

/// Who wants a list of verdicts.
pub(crate) enum Asker {
    Clients(Vec<Ticket>),
    /// Before these transfers of an open chunk are answered `pending`, in case they are resends.
    Pending {
        chunk: u64,
        offsets: Vec<usize>,
    },
}

/// A submitted transfer whose answer depends on history, as another copy may have been saved.
pub(crate) struct Question {
    pub bytes: Bytes,
    /// The head's final state shows that it was never applied.
    pub is_left_out: bool,
    /// It may have had an effect, or was called `pending`, so it must not be refused.
    pub is_owed: bool,
    skipped: Option<Invalid>,
    /// Stands unless history has a final answer.
    refusal: Option<Refusal>,
}

impl Question {
    pub fn refused(bytes: Bytes, refusal: Refusal) -> Self {
        Self { bytes, is_left_out: false, is_owed: false, skipped: None, refusal: Some(refusal) }
    }

    pub fn ran(bytes: &[u8], skipped: Option<Invalid>) -> Self {
        Self {
            bytes: Bytes::copy_from_slice(bytes),
            is_left_out: false,
            is_owed: false,
            skipped,
            refusal: None,
        }
    }

    pub fn owed_if(self, is_owed: bool) -> Self {
        Self { is_owed, ..self }
    }

    pub(super) fn judge(&self, db: &Database, at: Horizon) -> Answer {
        let Ok((id, _)) = Transfer::decode_with_id(&self.bytes) else {
            return Answer::for_invalid(Flaw::Undecodable.into());
        };
        // History that cannot be read proves nothing either way.
        let verdict = db.verdict(id, Some(&self.bytes), self.skipped, at);
        match (verdict.unwrap_or(Answer::Refused(Refusal::NotHereYet)), self.refusal) {
            (verdict, _) if verdict.is_unsure() && self.is_left_out => {
                Answer::Rejected(Rejection::Settled)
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
    },
    /// Shows that `snapshot`, under whose header the proof is, has been saved.
    Account { proof: Box<AccountProof>, snapshot: u64, at: Horizon, holds: Vec<Hold> },
}

/// A reply with a proof, or else what a look-up says.
pub(crate) type LookupResult = Result<Reply, Answer>;

impl Lookup {
    pub(super) fn run(self, db: &Database) -> io::Result<LookupResult> {
        match self {
            Self::Transfer { id, bytes, skipped, at, holds } => {
                if let Some(holds) = holds
                    && let Some(receipt) = db.receipt(id, at, holds)?
                {
                    return Ok(Ok(Reply::Receipt(Ok(Box::new(receipt)))));
                }
                db.verdict(id, bytes.as_deref(), skipped, at).map(Err)
            }
            Self::Account { proof, snapshot, at, holds } => {
                let receipt = db.account_receipt(*proof, snapshot, at, holds)?;
                Ok(Ok(Reply::Account(receipt.map(Box::new))))
            }
        }
    }
}
