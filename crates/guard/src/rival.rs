//! Noticing a header on the ledger that is not on the owner's chain.

use headwater_format::{Certificate, HeadView, can_grow};

/// All members signed headers on two chains, so one of them has signed twice for some number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the main ledger's snapshot {on_ledger} is not on the chain of our snapshot {own}")]
pub struct Rival {
    pub on_ledger: u64,
    pub own: u64,
}

/// Whether the ledger's certificate contradicts `own`. Whoever has the headers between the two can
/// tell more. It compares only what was signed, so an outdated view raises no false alarm.
pub fn rival(view: &HeadView, own: &Certificate) -> Option<Rival> {
    let theirs = &view.head.as_ref()?.certificate;
    let (earlier, later) =
        if theirs.number() <= own.number() { (theirs, own) } else { (own, theirs) };
    let is_rival = match later.number() - earlier.number() {
        0 => earlier.header != later.header,
        1 if later.header.previous != earlier.header.hash() => true,
        _ => !can_lead_to(earlier, later),
    };
    is_rival.then_some(Rival { on_ledger: theirs.number(), own: own.number() })
}

fn can_lead_to(earlier: &Certificate, later: &Certificate) -> bool {
    let (old, new) = (&earlier.header, &later.header);
    let (old_out, new_out) = (&old.withdrawals, &new.withdrawals);
    !old.last
        && can_grow((old.deposits.count, &old.deposited()), (new.deposits.count, &new.deposited()))
        && can_grow((old_out.count, &old.withdrawn()), (new_out.count, &new.withdrawn()))
        && old_out.first_unpaid <= new_out.first_unpaid
        && later.lists_as_paid(earlier)
        && (old_out.count < new_out.first_unpaid || later.withdrawals_after(old).is_some())
}
