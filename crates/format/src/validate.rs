//! The rules that a transfer meets on both ledgers.
//!
//! [`validate`] is all of them. A head calls its three steps apart, because the first two need no
//! state and so run in batches, ahead of the round.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_INPUTS, MAX_OUTPUTS, MAX_REFERENCE_BYTES, MAX_TRANSFER_BYTES, MAX_UNPAID};
use crate::{Entry, EntryId, Transfer, VERSION, all_valid, encoded_len};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Venue {
    MainLedger,
    Head,
}

/// Why a transfer cannot be applied. Logs store these by position, so new ones go last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Invalid {
    #[error("{0}")]
    Malformed(Flaw),
    #[error("a signature is wrong, or an input has no signature by its owner or account key")]
    BadWitness,
    #[error("the transfer with its witnesses is over {MAX_TRANSFER_BYTES} bytes")]
    TooLarge,
    #[error("an input does not exist: it is spent, or not there yet")]
    InputMissing,
    #[error("the inputs do not add up to the outputs and the fee")]
    Unbalanced,
    #[error("the validity interval has not begun")]
    NotYetValid,
    #[error("the validity interval is over")]
    Expired,
    #[error("this member has used its room among the withdrawals that wait for the main ledger")]
    UnpaidListFull,
    #[error("this member has used its room for entries: spend as many as the transfer makes")]
    TooManyEntries,
}

/// A fault in the body itself: no transfer with this id can ever be valid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Flaw {
    #[error("the bytes are not a transfer")]
    Undecodable,
    #[error("the transfer's version is not {VERSION}")]
    Version,
    #[error("a transfer needs 1 to {MAX_INPUTS} inputs")]
    InputCount,
    #[error("an input is listed twice")]
    RepeatedInput,
    #[error("a transfer has at most {MAX_OUTPUTS} outputs, and at least one in a head")]
    OutputCount,
    #[error("an output's amount is zero")]
    ZeroAmount,
    #[error("the amounts add up to more than 64 bits hold")]
    Overflow,
    #[error("an address has a key that anyone could sign for")]
    SmallOrderKey,
    #[error("a reference is over {MAX_REFERENCE_BYTES} bytes")]
    LongReference,
    #[error("the validity interval ends before it begins")]
    EmptyInterval,
    #[error("a transfer in a head has no fee and no operation")]
    NotForHead,
    #[error("a withdrawal can only be made in a head")]
    NotForMainLedger,
    #[error("a transfer has at most {MAX_UNPAID} withdrawals")]
    TooManyWithdrawals,
}

impl From<Flaw> for Invalid {
    fn from(flaw: Flaw) -> Self {
        Self::Malformed(flaw)
    }
}

/// Whether `transfer` may be applied at `height`, given the unspent entries that `find` knows.
pub fn validate(
    transfer: &Transfer,
    venue: Venue,
    height: u64,
    find: impl FnMut(&EntryId) -> Option<Entry>,
) -> Result<(), Invalid> {
    check_shape(transfer, venue)?;
    let claims: Vec<_> = transfer.claims(transfer.id()).collect();
    require(all_valid(&claims), Invalid::BadWitness)?;
    check_spend(transfer, height, find)
}

/// The rules that need no state.
pub fn check_shape(transfer: &Transfer, venue: Venue) -> Result<(), Invalid> {
    let body = &transfer.body;
    require(body.version == VERSION, Flaw::Version)?;
    require((1..=MAX_INPUTS).contains(&body.inputs.len()), Flaw::InputCount)?;
    let repeats = |(index, input)| body.inputs[..index].contains(input);
    require(!body.inputs.iter().enumerate().any(repeats), Flaw::RepeatedInput)?;
    require(body.outputs.len() <= MAX_OUTPUTS, Flaw::OutputCount)?;
    for output in &body.outputs {
        require(output.amount > 0, Flaw::ZeroAmount)?;
        require(!output.address.has_small_order_key(), Flaw::SmallOrderKey)?;
        require(output.reference.len() <= MAX_REFERENCE_BYTES, Flaw::LongReference)?;
    }
    require(value_needed(transfer) <= u64::MAX.into(), Flaw::Overflow)?;
    let interval = body.valid_from.unwrap_or(0)..=body.valid_until.unwrap_or(u64::MAX);
    require(!interval.is_empty(), Flaw::EmptyInterval)?;
    let withdrawals = body.outputs.iter().filter(|output| output.to_main_ledger).count();
    match venue {
        Venue::MainLedger => require(withdrawals == 0, Flaw::NotForMainLedger)?,
        Venue::Head => {
            require(body.fee == 0 && body.operation.is_none(), Flaw::NotForHead)?;
            require(!body.outputs.is_empty(), Flaw::OutputCount)?;
            require(withdrawals <= MAX_UNPAID, Flaw::TooManyWithdrawals)?;
        }
    }
    // Witnesses are not part of the id, so a fault in them must never count as a flaw. The one
    // beyond the inputs' is for the member who closes a head.
    require((1..=body.inputs.len() + 1).contains(&transfer.witnesses.len()), Invalid::BadWitness)?;
    require(encoded_len(transfer) <= MAX_TRANSFER_BYTES, Invalid::TooLarge)
}

/// The rules that need the unspent entries. Shape and signatures must have passed.
///
/// Any error but `InputMissing` shows that every input is unspent, and so that the transfer was
/// never applied. Final answers to clients rest on that order.
pub fn check_spend(
    transfer: &Transfer,
    height: u64,
    mut find: impl FnMut(&EntryId) -> Option<Entry>,
) -> Result<(), Invalid> {
    let body = &transfer.body;
    let (mut value, mut witnessed) = (0u128, true);
    for input in &body.inputs {
        let entry = find(input).ok_or(Invalid::InputMissing)?;
        value += u128::from(entry.amount);
        witnessed &= transfer.witnesses.iter().any(|by| entry.address.is_spendable_by(&by.key));
    }
    require(value == value_needed(transfer), Invalid::Unbalanced)?;
    require(body.valid_until.is_none_or(|last| height <= last), Invalid::Expired)?;
    require(witnessed, Invalid::BadWitness)?;
    require(body.valid_from.is_none_or(|first| height >= first), Invalid::NotYetValid)
}

fn value_needed(transfer: &Transfer) -> u128 {
    let body = &transfer.body;
    let outputs: u128 = body.outputs.iter().map(|output| u128::from(output.amount)).sum();
    let locked = body.operation.as_ref().map_or(0, |operation| operation.locked_value());
    outputs + u128::from(body.fee) + locked
}

fn require(holds: bool, otherwise: impl Into<Invalid>) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}
