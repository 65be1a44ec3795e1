//! The rules that a transfer meets on both ledgers.
//!
//! [`validate`] is all of them. A head calls its three steps apart, because the first two need no
//! state and so run in batches, ahead of the round.

use std::borrow::Borrow;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::limits::{
    MAX_INPUTS, MAX_NOTE_BYTES, MAX_OUTPUTS, MAX_REFERENCE_BYTES, MAX_TRANSFER_BYTES, MAX_UNPAID,
};
use crate::{
    Account, Address, Asset, BodyView, Entry, EntryId, HeadEntry, HeadId, Offered, Operation,
    Transfer, TransferId, TransferView, VERSION, all_valid, encoded_len,
};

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
    #[error(
        "a signature is wrong, or an input has no signature by its owner or present account key"
    )]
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
    #[error("it has a memo of a wallet before release 0.8.0; upgrade that wallet or command")]
    OldMemo,
    #[error("it names an account that is bound to another book, or opens a closed book again")]
    OtherBook,
    #[error("the link spends an entry that is neither at its `from` address nor offered to it")]
    NotAtFrom,
    #[error("this member has used its room for account records: send it to another member")]
    TooManyRecords,
    /// No round gives this reason. A member notes it of a transfer that it had called `pending`.
    #[error("the transfer that would have made one of its inputs was rejected")]
    InputNeverMade,
    #[error("only a link can spend an offer, and it can spend only one")]
    OfferNeedsLink,
    #[error(
        "the taker's link needs a valid_until of at most the offer's until, and the maker's a \
         valid_from above it"
    )]
    OfferInterval,
    #[error("the first output must pay the offer's maker its price, or give it the whole offer")]
    WrongPrice,
    #[error("a link's `takes` must be exactly the offer that it spends, with all of its terms")]
    OtherTerms,
    #[error("it pays a firm that the head has paid out and gone on without")]
    PayeeLeft,
    #[error("its money or its account is that of an owner whom the head has paid out")]
    OwnerLeft,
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
    #[error("a transfer in a head has no fee, and no operation but a link or a Rekey")]
    NotForHead,
    #[error("withdrawals, links, new keys, books, offers and sub-accounts exist only in heads")]
    NotForMainLedger,
    #[error("a transfer has at most {MAX_UNPAID} withdrawals")]
    TooManyWithdrawals,
    #[error("a Rekey has one input and no output, and names no sub-account")]
    Rekey,
    #[error("a link's book is no sub-account, and its note has at most {MAX_NOTE_BYTES} bytes")]
    Link,
    #[error("a withdrawal cannot pay a sub-account, as the main ledger has none")]
    WithdrawalToSubAccount,
    #[error(
        "an offer is a link's output to its own `from`, for another address, with a price above \
         zero or an until, and is no withdrawal"
    )]
    Offer,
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
    check_shape_of(&transfer.view(), encoded_len(transfer), venue)
}

/// [`check_shape`] of a transfer whose encoding has so many `bytes`.
pub fn check_shape_of(transfer: &TransferView, bytes: usize, venue: Venue) -> Result<(), Invalid> {
    let body = &transfer.body;
    require(body.version == VERSION, Flaw::Version)?;
    require((1..=MAX_INPUTS).contains(&body.inputs.len()), Flaw::InputCount)?;
    let repeats = |(index, input)| body.inputs[..index].contains(input);
    require(!body.inputs.iter().enumerate().any(repeats), Flaw::RepeatedInput)?;
    require(body.outputs.len() <= MAX_OUTPUTS, Flaw::OutputCount)?;
    for output in body.outputs.iter() {
        require(output.amount > 0, Flaw::ZeroAmount)?;
        require(!output.address.has_small_order_key(), Flaw::SmallOrderKey)?;
        require(output.reference.len() <= MAX_REFERENCE_BYTES, Flaw::LongReference)?;
    }
    require(value_needed(body).fits_64_bits(), Flaw::Overflow)?;
    let interval = body.valid_from.unwrap_or(0)..=body.valid_until.unwrap_or(u64::MAX);
    require(!interval.is_empty(), Flaw::EmptyInterval)?;
    match venue {
        Venue::MainLedger => require(is_for_main_ledger(body), Flaw::NotForMainLedger)?,
        Venue::Head => check_shape_in_head(body)?,
    }
    // Witnesses are not part of the id, so a fault in them must never count as a flaw. The one
    // beyond the inputs' is for the member who closes a head.
    require((1..=body.inputs.len() + 1).contains(&transfer.witnesses.len()), Invalid::BadWitness)?;
    require(bytes <= MAX_TRANSFER_BYTES, Invalid::TooLarge)
}

fn is_for_main_ledger(body: &BodyView) -> bool {
    let is_refundable = match body.rare_operation().as_deref() {
        Some(Operation::Deposit(deposit)) => !deposit.refund.is_sub_account(),
        _ => true,
    };
    is_refundable
        && body.link().is_none()
        && body.rekey().is_none_or(|it| it.only_revokes())
        && body.outputs.iter().all(|it| !it.to_main_ledger && !it.address.is_sub_account())
        && body.outputs.iter().all(|it| it.offer().is_none())
}

fn check_shape_in_head(body: &BodyView) -> Result<(), Invalid> {
    require(body.fee == 0, Flaw::NotForHead)?;
    if body.is_plain() {
        require(!body.outputs.is_empty(), Flaw::OutputCount)?;
    } else if let Some(link) = body.link() {
        require(!link.book.is_sub_account() && link.note.len() <= MAX_NOTE_BYTES, Flaw::Link)?;
        let is_weak = link.book.has_small_order_key() || link.from.has_small_order_key();
        require(!is_weak, Flaw::SmallOrderKey)?;
    } else {
        let rekey = body.rekey().ok_or(Flaw::NotForHead)?;
        let named = || rekey.book.iter().chain([&rekey.account]);
        let is_bare = body.inputs.len() == 1 && body.outputs.is_empty();
        require(is_bare && !named().any(Address::is_sub_account), Flaw::Rekey)?;
        let is_weak = rekey.key.is_some_and(|key| key.has_small_order());
        require(!is_weak && !named().any(Address::has_small_order_key), Flaw::SmallOrderKey)?;
    }
    for output in body.outputs.iter() {
        if let Some(offer) = output.offer() {
            require(offer.fits(&output, body.link()), Flaw::Offer)?;
            require(!offer.taker.has_small_order_key(), Flaw::SmallOrderKey)?;
        }
    }
    let mut withdrawals = body.outputs.iter().filter(|output| output.to_main_ledger);
    require(body.withdrawal_numbers() <= MAX_UNPAID as u64, Flaw::TooManyWithdrawals)?;
    require(!withdrawals.any(|it| it.address.is_sub_account()), Flaw::WithdrawalToSubAccount)
}

/// [`check_spend_in_head`] where accounts have no records.
pub fn check_spend(
    transfer: &Transfer,
    height: u64,
    mut find: impl FnMut(&EntryId) -> Option<Entry>,
) -> Result<(), Invalid> {
    let find = |id: &_| find(id).map(HeadEntry::from);
    check_spend_in_head(transfer, HeadId::default(), height, find, Account::initial)
}

/// The rules that need the unspent entries, and each account's `record`. Shape and signatures must
/// have passed. `find` is asked for the money inputs, in order.
///
/// Any error but `InputMissing` shows that every input is unspent, and so that the transfer was
/// never applied. Final answers to clients rest on that order, and none rests on a key or a binding.
pub fn check_spend_in_head<'a, E: Borrow<HeadEntry>>(
    transfer: impl Into<TransferView<'a>>,
    head: HeadId,
    height: u64,
    mut find: impl FnMut(&EntryId) -> Option<E>,
    record: impl Fn(&Address) -> Account,
) -> Result<(), Invalid> {
    let transfer = transfer.into();
    let (body, link) = (&transfer.body, transfer.body.link());
    let is_witnessed = |address: &Address| {
        transfer.is_witnessed_by(&address.owner)
            || record(&address.account()).key.is_some_and(|key| transfer.is_witnessed_by(&key))
    };
    let mut witnessed = true;
    if let Some(link) = link {
        require(body.follows(head, record(&link.book).last), Invalid::InputMissing)?;
        witnessed = is_witnessed(&link.book) && is_witnessed(&link.from);
    } else if let Some(rekey) = body.rekey() {
        // No key entry follows the highest count, so none is ever spent twice.
        let rekeys = record(&rekey.account).rekeys;
        let is_next = body.inputs.starts_with(&[EntryId::of_key(head, &rekey.account, rekeys)]);
        require(is_next && rekeys < u32::MAX, Invalid::InputMissing)?;
        witnessed = transfer.is_witnessed_by(&rekey.account.owner);
    }
    let (mut given, mut is_at_from) = (Sums::default(), true);
    let (mut offer_verdict, mut taken) = (None, None);
    for input in body.money_inputs() {
        let found = find(input).ok_or(Invalid::InputMissing)?;
        let HeadEntry { entry, offer } = found.borrow();
        let Entry { amount, address, asset } = entry;
        given.add(*asset, *amount);
        match link {
            Some(link) => is_at_from &= *address == link.from || offer.is_some(),
            None => witnessed &= is_witnessed(address),
        }
        if let Some(offer) = offer {
            taken = Some(Offered::new(*input, *entry, **offer));
            offer_verdict = Some(match offer_verdict {
                // One payment must not pass for the price of two offers.
                Some(_) if !mutant("one-price-for-two-offers") => Err(Invalid::OfferNeedsLink),
                _ => offer.allows(entry, body),
            });
        }
    }
    require(given == value_needed(body), Invalid::Unbalanced)?;
    require(body.valid_until.is_none_or(|last| height <= last), Invalid::Expired)?;
    require(is_at_from, Invalid::NotAtFrom)?;
    require(witnessed, Invalid::BadWitness)?;
    offer_verdict.unwrap_or(Ok(()))?;
    if let Some(link) = link {
        let is_named = link.takes() == taken;
        require(is_named || mutant("links-name-any-terms"), Invalid::OtherTerms)?;
        let is_free = |account| record(&account).book.is_none_or(|book| book == link.book);
        require(body.accounts().all(is_free), Invalid::OtherBook)?;
    } else if let Some(rekey) = body.rekey().filter(|it| it.book == Some(it.account)) {
        // Another book may have adopted this one's ids, and links that were signed ahead would
        // pay them again.
        let Account { book, last, .. } = record(&rekey.account);
        require(book == rekey.book || last == TransferId::default(), Invalid::OtherBook)?;
    }
    require(body.valid_from.is_none_or(|first| height >= first), Invalid::NotYetValid)
}

/// What the inputs must add up to.
#[inline]
fn value_needed(body: &BodyView) -> Sums {
    let mut needed = Sums { coins: body.fee.into(), others: Vec::new() };
    body.outputs.iter().for_each(|output| needed.add(output.asset, output.amount));
    if !body.is_plain()
        && let Some(Operation::Deposit(deposit)) = body.rare_operation().as_deref()
    {
        deposit.entries.iter().for_each(|entry| needed.add(entry.asset, entry.amount));
    }
    needed
}

/// One side of a transfer, by asset. Unlike [`crate::Amounts`], it allocates nothing for the coin.
#[derive(Default, PartialEq)]
struct Sums {
    coins: u128,
    /// In order, and none is zero.
    others: Vec<(Asset, u128)>,
}

impl Sums {
    #[inline]
    fn add(&mut self, asset: Asset, amount: u64) {
        if asset.is_coin() || amount == 0 {
            self.coins += u128::from(amount);
            return;
        }
        match self.others.binary_search_by_key(&asset, |it| it.0) {
            Ok(at) => self.others[at].1 += u128::from(amount),
            Err(at) => self.others.insert(at, (asset, amount.into())),
        }
    }

    fn fits_64_bits(&self) -> bool {
        self.others.iter().map(|it| it.1).chain([self.coins]).all(|sum| sum <= u64::MAX.into())
    }
}

fn require(holds: bool, otherwise: impl Into<Invalid>) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}
