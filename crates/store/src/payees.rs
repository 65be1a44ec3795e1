//! Whom the main ledger pays for a round's withdrawals.
//!
//! A transfer does not show that: if its payee's key has been replaced, the owner alone is paid.
//! The unpaid withdrawals of the next certificate do.

use headwater_format::{Address, AppliedRound, Certificate, Entry, ListRef};

use crate::movement::count_withdrawals;
use crate::{Movement, MovementKind};

#[derive(Debug, Clone, Default)]
pub struct Payees {
    /// The number of the first of `unpaid`.
    first: u64,
    unpaid: Vec<Entry>,
}

impl Payees {
    /// For the first of `rounds`, which must be in order. The caller must check the first
    /// certificate among them.
    pub fn of_first(rounds: &[AppliedRound]) -> Self {
        let count = rounds.first().map_or(0, |it| count_withdrawals(&it.transfers));
        let certificate = || rounds.iter().find_map(|it| it.certificate.as_ref());
        let Some(Certificate { header, unpaid, .. }) = (count > 0).then(certificate).flatten()
        else {
            return Self::default();
        };
        let (end, first_unpaid) =
            (rounds[0].header.withdrawals.count, header.withdrawals.first_unpaid);
        let first = end.saturating_sub(count).max(first_unpaid);
        let own = unpaid.iter().zip(first_unpaid..end).filter(|(_, number)| *number >= first);
        Self { first, unpaid: own.map(|(entry, _)| *entry).collect() }
    }

    /// Drops each certificate but the last, unless a withdrawal's payee needs it. The last vouches
    /// for all headers, and each costs a signature check for every member.
    pub fn drop_needless_certificates(rounds: &mut [AppliedRound]) {
        let (earlier, mut is_needed) = (rounds.len().saturating_sub(1), false);
        for round in &mut rounds[..earlier] {
            is_needed |= count_withdrawals(&round.transfers) > 0;
            round.certificate.take_if(|_| !std::mem::take(&mut is_needed));
        }
    }

    /// Adds its payee to a withdrawal of that round.
    pub fn name(&self, mut movement: Movement) -> Movement {
        let named = movement.address;
        if let MovementKind::Withdrawal { number, place, payee, .. } = &mut movement.kind
            && let Some(at) = number.checked_sub(self.first)
            && let Some(entry) = self.unpaid.get(at as usize)
        {
            *payee = match place {
                Some(place) => ListRef::in_entry(entry).map(|it| it.payee((*place).into(), named)),
                None => Some(entry.address),
            };
        }
        movement
    }
}

impl Movement {
    /// The address that the main ledger pays for a withdrawal. If no certificate at hand shows
    /// which, the two that it can be. Empty for any other movement.
    pub fn payees(&self) -> Vec<Address> {
        let MovementKind::Withdrawal { payee, .. } = self.kind else { return Vec::new() };
        let mut either = vec![self.address, Address::owner_only(self.address.owner)];
        either.dedup();
        payee.map_or(either, |it| vec![it])
    }
}
