//! Submitting a transfer, and its answer in JSON.

use headwater_format::{Answer, Flaw, Invalid, Refusal, Rejection, TransferId};
use serde::{Deserialize, Serialize};
use serde_with::{hex::Hex, serde_as, skip_serializing_none};

/// A transfer's exact bytes. The other way to submit is the transfer's own JSON.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HexTransfer {
    #[serde_as(as = "Hex")]
    pub hex: Vec<u8>,
}

#[skip_serializing_none]
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaitQuery {
    pub wait_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Saved,
    Rejected,
    Refused,
    Pending,
    Unknown,
}

impl Outcome {
    pub const ALL: [Self; 5] =
        [Self::Saved, Self::Rejected, Self::Refused, Self::Pending, Self::Unknown];

    pub fn of(answer: Answer) -> Self {
        match answer {
            Answer::Saved { .. } => Self::Saved,
            Answer::Rejected(_) => Self::Rejected,
            Answer::Refused(_) => Self::Refused,
            Answer::Pending => Self::Pending,
            Answer::Unknown | Answer::Forgotten => Self::Unknown,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Saved => "saved",
            Self::Rejected => "rejected",
            Self::Refused => "refused",
            Self::Pending => "pending",
            Self::Unknown => "unknown",
        }
    }
}

#[skip_serializing_none]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferAnswer {
    /// None for bytes that are not a transfer.
    pub id: Option<TransferId>,
    pub outcome: Outcome,
    #[serde(rename = "final")]
    pub is_final: bool,
    /// When saved.
    pub snapshot: Option<u64>,
    /// When rejected or refused, or unknown because history is gone. Stable.
    pub code: Option<String>,
    /// When refused: whether sending the same bytes again can help.
    pub can_retry: Option<bool>,
    /// When refused for a reason that passes: see [`crate::RetryAfter`].
    pub retry_after_ms: Option<u32>,
    /// With the code `input_spent`.
    pub spent_by: Option<TransferId>,
    /// For people. It may change.
    pub message: String,
}

const INPUT_SPENT: &str = "input_spent";

const fn malformed(flaw: Flaw) -> Answer {
    Answer::Rejected(Rejection::Malformed(flaw))
}

const fn not_applied(reason: Invalid) -> Answer {
    Answer::Refused(Refusal::Invalid(reason))
}

/// Clients match on these, so they never change.
const CODES: [(&str, Answer); 45] = [
    ("undecodable", malformed(Flaw::Undecodable)),
    ("wrong_version", malformed(Flaw::Version)),
    ("input_count", malformed(Flaw::InputCount)),
    ("repeated_input", malformed(Flaw::RepeatedInput)),
    ("output_count", malformed(Flaw::OutputCount)),
    ("zero_amount", malformed(Flaw::ZeroAmount)),
    ("amount_overflow", malformed(Flaw::Overflow)),
    ("small_order_key", malformed(Flaw::SmallOrderKey)),
    ("long_reference", malformed(Flaw::LongReference)),
    ("empty_interval", malformed(Flaw::EmptyInterval)),
    ("not_for_head", malformed(Flaw::NotForHead)),
    ("not_for_main_ledger", malformed(Flaw::NotForMainLedger)),
    ("too_many_withdrawals", malformed(Flaw::TooManyWithdrawals)),
    ("malformed_rekey", malformed(Flaw::Rekey)),
    ("malformed_link", malformed(Flaw::Link)),
    ("withdrawal_to_sub_account", malformed(Flaw::WithdrawalToSubAccount)),
    ("malformed_offer", malformed(Flaw::Offer)),
    ("unbalanced", Answer::Rejected(Rejection::Unbalanced)),
    ("expired", Answer::Rejected(Rejection::Expired)),
    ("head_settled", Answer::Rejected(Rejection::Settled)),
    ("input_never_made", Answer::Rejected(Rejection::InputNeverMade)),
    ("payee_left", Answer::Rejected(Rejection::PayeeLeft)),
    ("owner_left", Answer::Rejected(Rejection::OwnerLeft)),
    ("busy", Answer::Refused(Refusal::Busy)),
    ("stalled", Answer::Refused(Refusal::Stalled)),
    ("catching_up", Answer::Refused(Refusal::CatchingUp)),
    ("closing", Answer::Refused(Refusal::Closing)),
    ("not_here_yet", Answer::Refused(Refusal::NotHereYet)),
    ("upgrading", Answer::Refused(Refusal::Upgrading)),
    ("amending", Answer::Refused(Refusal::Amending)),
    ("history_gone", Answer::Forgotten),
    ("bad_witness", not_applied(Invalid::BadWitness)),
    ("too_large", not_applied(Invalid::TooLarge)),
    ("input_missing", not_applied(Invalid::InputMissing)),
    ("not_yet_valid", not_applied(Invalid::NotYetValid)),
    ("unpaid_list_full", not_applied(Invalid::UnpaidListFull)),
    ("too_many_entries", not_applied(Invalid::TooManyEntries)),
    ("old_memo", not_applied(Invalid::OldMemo)),
    ("other_book", not_applied(Invalid::OtherBook)),
    ("not_at_from", not_applied(Invalid::NotAtFrom)),
    ("too_many_records", not_applied(Invalid::TooManyRecords)),
    ("offer_needs_link", not_applied(Invalid::OfferNeedsLink)),
    ("offer_interval", not_applied(Invalid::OfferInterval)),
    ("wrong_price", not_applied(Invalid::WrongPrice)),
    ("other_terms", not_applied(Invalid::OtherTerms)),
];

/// The stable code of a rejection or refusal.
pub fn answer_code(answer: Answer) -> Option<&'static str> {
    match answer {
        Answer::Rejected(Rejection::Spent { .. }) => Some(INPUT_SPENT),
        _ => CODES.iter().find(|(_, known)| *known == answer).map(|(code, _)| *code),
    }
}

/// Says what an answer means, and what to do next.
pub fn explain(answer: Answer) -> String {
    match answer {
        Answer::Saved { snapshot } => format!("saved in snapshot {snapshot}"),
        Answer::Rejected(why) => format!("it can never be saved: {why}"),
        Answer::Refused(why @ Refusal::NotHereYet) => why.to_string(),
        Answer::Refused(why) => format!("not taken this time: {why}"),
        Answer::Pending => "the member has it on disk and waits for the head; ask again".into(),
        Answer::Unknown => {
            "no outcome is known, and it may still be saved; send the same bytes again".into()
        }
        Answer::Forgotten => "the history that would tell whether it was saved is gone from this \
                              member; ask one that keeps more, or read an archive"
            .into(),
    }
}

impl TransferAnswer {
    pub fn new(id: Option<TransferId>, answer: Answer) -> Self {
        let (mut snapshot, mut can_retry, mut spent_by) = (None, None, None);
        match answer {
            Answer::Saved { snapshot: number } => snapshot = Some(number),
            Answer::Refused(why) => can_retry = Some(why.can_retry()),
            Answer::Rejected(Rejection::Spent { by }) => spent_by = Some(by),
            _ => {}
        }
        Self {
            id,
            outcome: Outcome::of(answer),
            is_final: answer.is_final(),
            snapshot,
            code: answer_code(answer).map(str::to_owned),
            can_retry,
            retry_after_ms: None,
            spent_by,
            message: explain(answer),
        }
    }

    /// A code that this version does not know reads as `Unknown`, which is always safe.
    pub fn answer(&self) -> Answer {
        let answer = match (self.outcome, self.code.as_deref()) {
            (Outcome::Saved, _) => self.snapshot.map(|snapshot| Answer::Saved { snapshot }),
            (Outcome::Pending, _) => Some(Answer::Pending),
            (_, Some(INPUT_SPENT)) => {
                self.spent_by.map(|by| Answer::Rejected(Rejection::Spent { by }))
            }
            (_, code) => CODES.iter().find(|known| Some(known.0) == code).map(|known| known.1),
        };
        answer.filter(|answer| Outcome::of(*answer) == self.outcome).unwrap_or(Answer::Unknown)
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::decode;

    use super::*;

    /// Found by decoding short byte strings, so a new variant cannot be forgotten here.
    fn every_answer() -> Vec<Answer> {
        let short = (0..32 * 32 * 32).flat_map(|n: u32| {
            let bytes = [n % 32, n / 32 % 32, n / 1024].map(|byte| byte as u8);
            (1..=3).filter_map(move |length| decode::<Answer>(&bytes[..length]).ok())
        });
        let by = TransferId([7; 32]);
        // These are rejections, never refusals.
        let impossible = [
            Invalid::Unbalanced,
            Invalid::Expired,
            Invalid::InputNeverMade,
            Invalid::PayeeLeft,
            Invalid::OwnerLeft,
        ]
        .map(not_applied);
        short
            .filter(|answer| !impossible.contains(answer))
            .chain([Answer::Saved { snapshot: 9 }, Answer::Rejected(Rejection::Spent { by })])
            .collect()
    }

    #[test]
    fn every_answer_survives_its_json_form() {
        for answer in every_answer() {
            assert_eq!(TransferAnswer::new(None, answer).answer(), answer);
        }
    }

    #[test]
    fn a_strange_code_is_never_read_as_final() {
        let mut sent = TransferAnswer::new(None, Answer::Refused(Refusal::Busy));
        for code in ["from_the_future", "expired"] {
            sent.code = Some(code.into());
            assert_eq!(sent.answer(), Answer::Unknown);
        }
    }
}
