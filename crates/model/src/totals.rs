//! The sums that a header states.

use std::collections::BTreeMap;

use headwater_format::Header;

/// `Key` names an owner who is no member.
#[derive(Debug, Clone, Copy)]
pub enum Owner<Key> {
    Member(usize),
    Other(Key),
}

#[derive(Clone)]
pub struct Totals<Key> {
    members: Vec<u128>,
    /// None of them is zero.
    others: BTreeMap<Key, u128>,
    others_sum: u128,
    /// A count and a sum, as is the next.
    deposits: (u64, u128),
    withdrawals: (u64, u128),
}

impl<Key: Ord + Copy> Totals<Key> {
    pub fn new(members: usize) -> Self {
        let (others, others_sum, deposits, withdrawals) = Default::default();
        Self { members: vec![0; members], others, others_sum, deposits, withdrawals }
    }

    pub fn members(&self) -> &[u128] {
        &self.members
    }

    pub fn others(&self) -> &BTreeMap<Key, u128> {
        &self.others
    }

    /// For an entry that is made.
    pub fn add(&mut self, owner: Owner<Key>, amount: u64) {
        self.change(owner, |total| total + u128::from(amount));
    }

    /// For an entry that is spent.
    pub fn take(&mut self, owner: Owner<Key>, amount: u64) {
        self.change(owner, |total| total - u128::from(amount));
    }

    pub fn count_deposit(&mut self, amount: u128) {
        self.deposits = (self.deposits.0 + 1, self.deposits.1 + amount);
    }

    pub fn count_withdrawal(&mut self, amount: u64) {
        self.withdrawals = (self.withdrawals.0 + 1, self.withdrawals.1 + u128::from(amount));
    }

    pub fn are_those_of(&self, header: &Header) -> bool {
        header.member_totals.iter().map(|&total| u128::from(total)).eq(self.members.iter().copied())
            && u128::from(header.other_owners.total) == self.others_sum
            && header.other_owners.count == self.others.len() as u64
            && (header.deposits.count, header.deposits.total) == self.deposits
            && (header.withdrawals.count, header.withdrawals.total) == self.withdrawals
    }

    fn change(&mut self, owner: Owner<Key>, by: impl Fn(u128) -> u128) {
        match owner {
            Owner::Member(member) => self.members[member] = by(self.members[member]),
            Owner::Other(key) => {
                self.others_sum = by(self.others_sum);
                let total = self.others.entry(key).or_default();
                *total = by(*total);
                if *total == 0 {
                    self.others.remove(&key);
                }
            }
        }
    }
}
