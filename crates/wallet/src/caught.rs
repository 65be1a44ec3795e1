//! Why the link leaves its member, when another part of the wallet has met something that may be false.

use anyhow::{Error, anyhow};

use crate::verifier::{Lie, lie};

#[derive(Clone)]
pub enum Caught {
    /// With the node that has told it.
    Lie(usize, Lie),
    /// The engine does not know which member gave those links.
    BrokenChain,
    DisputedListing,
}

impl Caught {
    /// None if the node in use can stay. It is called a liar only if nothing else explains this.
    pub fn against(self, in_use: usize, is_only_member: bool) -> Option<Error> {
        Some(match self {
            Self::Lie(teller, lie) => (teller == in_use).then_some(lie)?.into(),
            Self::BrokenChain if is_only_member => {
                lie("its links of the wallet's book form no chain").into()
            }
            Self::BrokenChain => {
                anyhow!("it or another member has given links of the book that form no chain")
            }
            Self::DisputedListing => anyhow!(
                "it refuses entries or an offer that another node has listed: they were spent \
                 meanwhile, or one of the two is wrong"
            ),
        })
    }
}

#[test]
fn a_member_that_may_be_honest_is_left_but_not_called_a_liar() {
    let verdicts = |caught: Caught| {
        [true, false].map(|is_only| caught.clone().against(0, is_only).map(|it| it.is::<Lie>()))
    };
    assert_eq!(verdicts(Caught::Lie(0, lie("this"))), [Some(true); 2]);
    assert_eq!(verdicts(Caught::Lie(1, lie("that"))), [None; 2]);
    assert_eq!(verdicts(Caught::BrokenChain), [Some(true), Some(false)]);
    assert_eq!(verdicts(Caught::DisputedListing), [Some(false); 2]);
}
