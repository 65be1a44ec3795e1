//! What releases before 0.8.0 have left: memos in the head's history, and journals.

mod journal;
mod memos;

pub(crate) use journal::read_commit;
pub use journal::{Import, OldOrder, head_of, paid_in, unpaid};
pub use memos::Memo;
pub(crate) use memos::{Earmark, Fate, LATE_RANK, Memos};
