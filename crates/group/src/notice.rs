//! What a node has to tell its operator about its group.

use thiserror::Error;

#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum Notice {
    #[error("has heard from its group, in term {term}")]
    Started { term: u64 },
    #[error("follows node {leader}, in term {term}")]
    Follows { leader: String, term: u64 },
    #[error("leads its group, in term {term}")]
    Leads { term: u64 },
    #[error("no longer leads its group, as it did in term {term}, because {why}")]
    Deposed { term: u64, why: &'static str },
    #[error("hands over to node {to}, because {why}")]
    HandsOver { to: String, why: String },
    #[error("node {0} counts again")]
    In(String),

    #[error("node {0} is out: the two others go on, and can restart, without it")]
    Out(String),
    #[error("a peer remembers term {term}, so the next will be above that")]
    Outranked { term: u64 },
    #[error("the end of the log cannot be read: {0}")]
    LogUnreadable(String),
    #[error("has lost part of its log, and joins its group afresh")]
    LogLost,
    #[error("its pings are late, so node {0} tries whether it would lead better")]
    Lags(String),
    #[error("node {0} is retired for good")]
    Retired(String),
    #[error("node {0} is retired: list a node with a new name in its place")]
    ListsRetired(String),
    #[error("node {0} has no seat: first retire the node that it replaces")]
    ListsUnseated(String),
    #[error("two nodes run under the name {0}: stop one of them")]
    Twins(String),
}

impl Notice {
    pub fn is_serious(&self) -> bool {
        use Notice::{Deposed, Follows, HandsOver, In, Lags, Leads, Started};
        !matches!(
            self,
            Started { .. }
                | Follows { .. }
                | Lags(_)
                | Leads { .. }
                | Deposed { .. }
                | HandsOver { .. }
                | In(_)
        )
    }
}
