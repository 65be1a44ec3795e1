//! The tokens that stand behind a pending order.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bounds the tokens that a partner can name, and that this wallet's file lacks.
const MAX_UNLISTED: usize = 8;

/// The hash of a token, or the alias by which the partner has named it.
pub type Caller = [u8; 32];

/// A token that has sent an order, to this wallet or to its partner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sender {
    pub token: Caller,
    /// The token of this wallet's file whose rights count. For one that the file lacks, that is the
    /// token with which the order was handed over. None for a customer's, which the book judges.
    pub judged_by: Option<Caller>,
}

impl Sender {
    /// A token that counts while this wallet's file has it.
    pub fn listed(token: Caller) -> Self {
        Self { token, judged_by: Some(token) }
    }

    pub fn is_listed(&self) -> bool {
        self.judged_by == Some(self.token)
    }

    /// True if that changes `all`. The partner's word brings back no token that this wallet has listed.
    pub(crate) fn join(self, all: &mut Vec<Self>) -> bool {
        let rank = |it: &Self| (it.is_listed(), it.judged_by.is_none());
        let has_room = all.iter().filter(|it| !it.is_listed()).count() < MAX_UNLISTED;
        match all.iter_mut().find(|it| it.token == self.token) {
            Some(known) if rank(&self) > rank(known) => *known = self,
            None if self.is_listed() || has_room => all.push(self),
            _ => return false,
        }
        true
    }
}

#[test]
fn a_token_that_was_listed_stays_judged_by_the_file() {
    let (listed, mut all) = (Sender::listed([1; 32]), Vec::new());
    let [handed, asked] = [Some([2; 32]), None].map(|judged_by| Sender { judged_by, ..listed });
    let changes = [handed, asked, handed, listed, asked, handed].map(|it| it.join(&mut all));
    assert_eq!((changes, all), ([true, true, false, true, false, false], vec![listed]));
}
