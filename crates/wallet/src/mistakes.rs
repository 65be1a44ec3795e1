//! Orders that could be carried out, and that their callers cannot have meant.
//!
//! A refusal says that the id is unused. So a mistake refuses only an id that nothing knows: any
//! other was taken under other rules, and keeps its report.
//! See `journal/bugs/orders-that-nobody-meant.md`.

use headwater_client::MOST_BLOCKS_AHEAD;
use headwater_format::{Address, HeadAddress};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Mistake {
    #[error(
        "`{field}` is a height of the main ledger, not a time, and may be at most \
         {MOST_BLOCKS_AHEAD} blocks ahead: the final height is {present}, so send that plus the \
         number of blocks to wait"
    )]
    FarHeight { field: &'static str, present: u64 },
    #[error(
        "a withdrawal pays on the main ledger, but this address names a head, where its owner \
         would wait for the money in vain: send a payment instead, or ask the payee for its plain \
         address on the main ledger"
    )]
    WithdrawalIntoHead,
    #[error(
        "with no `to`, this would pay a sub-account's money to the owner of its account: give the \
         payee's plain address on the main ledger as `to`"
    )]
    NoPayee,
    #[error(
        "`to` names no head, so its owner may have no node in this one: ask the payee for an \
         address that does"
    )]
    UnnamedPayee,
}

impl Mistake {
    /// `present` is the main ledger's final height.
    pub fn in_height(field: &'static str, height: Option<u64>, present: u64) -> Option<Self> {
        (height?.saturating_sub(present) > MOST_BLOCKS_AHEAD)
            .then_some(Self::FarHeight { field, present })
    }

    pub fn in_withdrawal(from: Address, to: Option<HeadAddress>) -> Option<Self> {
        match to {
            Some(to) => Self::in_ledger_payee(to),
            None => from.is_sub_account().then_some(Self::NoPayee),
        }
    }

    pub fn in_ledger_payee(to: HeadAddress) -> Option<Self> {
        (to != to.plain().into()).then_some(Self::WithdrawalIntoHead)
    }
}

#[test]
fn a_height_is_judged_from_the_present_one() {
    let is_mistake = |height| Mistake::in_height("until", Some(height), 2_000_000_000).is_some();
    let last = 2_000_000_000 + MOST_BLOCKS_AHEAD;
    assert_eq!([0, last, last + 1, u64::MAX].map(is_mistake), [false, false, true, true]);
}
