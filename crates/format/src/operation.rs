//! What a transfer can do besides moving money.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Amounts, Asset, Certificate, DepositId, Entry, HeadId, Header, LifeId, Link, List,
    ListRef, Manifest, Page, PublicKey, Rekey, Stay,
};

/// An operation with a certificate is for the head that its header names. Where `head` is a
/// [`LifeId`], the operation is for that life alone, so it cannot be replayed in a later one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Open {
        manifest: Manifest,
        certificate: Certificate,
    },
    Deposit(Deposit),
    /// Takes the header if it is higher, then absorbs `approved[i]` for each `i` of `absorb`.
    /// With nothing to absorb, `approved` may be left empty.
    Sync {
        certificate: Certificate,
        approved: Vec<DepositId>,
        absorb: Vec<u8>,
    },
    Recover {
        deposit: DepositId,
    },
    /// `by` is a member's head or funds key, and must witness the transfer.
    Close {
        head: LifeId,
        by: PublicKey,
        certificate: Option<Certificate>,
    },
    Contest {
        certificate: Certificate,
    },
    /// Before the window is over, it needs a certificate marked `last`.
    Settle {
        head: LifeId,
        last: Option<Certificate>,
    },
    Fanout {
        head: LifeId,
        page: Page,
    },
    /// On the main ledger, only as a [`Rekey::revocation`].
    Rekey(Rekey),
    /// Only in a head. Besides these two, all are only on the main ledger.
    Link(Link),
    /// Announces the manifest that the ledger's header of its head names as next.
    Amend {
        manifest: Manifest,
    },
    /// Pays the list that is the head's withdrawal `number`.
    Payout {
        head: HeadId,
        number: u64,
        list: List,
    },
    Stay(Box<Stay>),
}

impl Operation {
    pub fn is_dispute(&self) -> bool {
        matches!(
            self,
            Self::Close { .. } | Self::Contest { .. } | Self::Settle { .. } | Self::Stay(_)
        )
    }

    /// What the transfer's inputs must cover besides its outputs and fee.
    pub fn locked_value(&self) -> Amounts {
        match self {
            Self::Deposit(deposit) => deposit.entries.iter().map(Entry::value).collect(),
            _ => Amounts::default(),
        }
    }
}

impl Certificate {
    /// None unless it is on the unpaid list.
    pub fn listed_withdrawal(&self, number: u64) -> Option<&Entry> {
        let place = number.checked_sub(self.header.withdrawals.first_unpaid)?;
        self.unpaid.get(usize::try_from(place).ok()?)
    }

    /// Whether each withdrawal on its list that `on_ledger` has paid is listed as it was paid.
    /// Counts and totals do not show that: a rival header may pay the same amount to another.
    pub fn lists_as_paid(&self, on_ledger: &Self) -> bool {
        let paid = self.header.withdrawals.first_unpaid..on_ledger.header.withdrawals.count;
        let is_same = |(number, entry)| on_ledger.listed_withdrawal(number) == Some(entry);
        paid.zip(&self.unpaid).all(is_same)
    }

    /// The withdrawals to pay if this header replaces `on_ledger`, all of whose own are paid. None
    /// if the two do not agree on what has been paid.
    pub fn withdrawals_after(&self, on_ledger: &Header) -> Option<&[Entry]> {
        let (old, new) = (&on_ledger.withdrawals, &self.header.withdrawals);
        let listed_yet_paid = usize::try_from(old.count.checked_sub(new.first_unpaid)?).ok()?;
        let due = self.unpaid.get(listed_yet_paid..)?;
        let mut paid = on_ledger.withdrawn();
        paid.extend(due.iter().map(Entry::value));
        // The main ledger has no sub-accounts.
        let is_payable =
            due.iter().all(|it| !it.address.is_sub_account() || ListRef::in_entry(it).is_some());
        (is_payable && paid == self.header.withdrawn()).then_some(due)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Deposit {
    /// No later life can absorb it, as its payer may be no member there.
    pub head: LifeId,
    /// The entries to make in the head, all of one asset.
    pub entries: Vec<Entry>,
    pub refund: Address,
    /// The last height at which it can be absorbed.
    pub deadline: u64,
}

impl Deposit {
    pub fn asset(&self) -> Asset {
        self.entries.first().map_or(Asset::COIN, |entry| entry.asset)
    }

    pub fn value(&self) -> u128 {
        self.entries.iter().map(|entry| u128::from(entry.amount)).sum()
    }
}
