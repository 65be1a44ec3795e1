//! What history keeps of a round: its header, and what it applied.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Debit, HeadEvent, Header, Round, Transfer, decode};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppliedRound {
    pub header: Header,
    /// If None, a later round's certificate vouches for the header.
    pub certificate: Option<Certificate>,
    pub events: Vec<HeadEvent>,
    pub transfers: Vec<AppliedTransfer>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppliedTransfer {
    /// Among all of the round's transfers, skipped ones too.
    pub position: u32,
    pub transfer: Transfer,
    pub debits: Vec<Debit>,
}

impl AppliedRound {
    pub fn new(round: &Round, certificate: Option<Certificate>) -> Self {
        let (header, events) = (round.header.clone(), round.inputs.events.clone());
        Self { header, certificate, events, transfers: round.applied_from(0).collect() }
    }
}

impl Round {
    /// The applied transfers at or after position `first`.
    pub fn applied_from(&self, first: u32) -> impl Iterator<Item = AppliedTransfer> + '_ {
        let debits = &self.results.debits;
        let mut debits = debits[debits.partition_point(|(at, _)| *at < first)..].iter().peekable();
        let all = self.inputs.transfers().zip(0..).skip(first as usize);
        all.filter(|(_, position)| self.results.skip_reason(*position).is_none()).filter_map(
            move |(bytes, position)| {
                let own = std::iter::from_fn(|| debits.next_if(|(at, _)| *at == position));
                let debits = own.map(|(_, debit)| debit.clone()).collect();
                Some(AppliedTransfer { position, transfer: decode(bytes).ok()?, debits })
            },
        )
    }
}
