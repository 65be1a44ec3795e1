//! The headers that are known to be on a head's one true chain, as ancestors of a trusted one.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use headwater_format::{Ancestor, Hash, HeadId, HeaderRef};

/// Some 5 MB.
const MAX_PROVEN: usize = 100_000;

pub struct Lineage {
    head: HeadId,
    proven: Mutex<BTreeMap<u64, Hash>>,
}

impl Lineage {
    pub fn new(head: HeadId) -> Self {
        Self { head, proven: Mutex::default() }
    }

    pub fn trust(&self, HeaderRef { number, hash }: HeaderRef) {
        let mut proven = self.lock();
        if proven.len() >= MAX_PROVEN {
            // Every other one stays, and the highest, so that no way gets much longer.
            *proven = proven.iter().rev().step_by(2).map(|(at, hash)| (*at, *hash)).collect();
        }
        proven.insert(number, hash);
    }

    /// The nearest at or above that number.
    pub fn above(&self, number: u64) -> Option<HeaderRef> {
        self.lock().range(number..).next().map(|(&number, &hash)| HeaderRef { number, hash })
    }

    /// False if `header` is no ancestor, or `path` lies. That gives [`Ancestor::path`].
    pub async fn has<Asking: Future<Output = Result<Vec<Ancestor>>>>(
        &self,
        header: HeaderRef,
        path: impl Fn(u64, u64) -> Asking,
    ) -> Result<bool> {
        let Some(mut at) = self.above(header.number) else { return Ok(false) };
        while at.number > header.number {
            let step = |at, it: &Ancestor| {
                it.step(self.head, at, header.number).inspect(|next| self.trust(*next))
            };
            match path(at.number, header.number).await?.iter().try_fold(at, step) {
                Some(next) if next != at => at = next,
                _ => return Ok(false),
            }
        }
        Ok(at == header)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Hash>> {
        self.proven.lock().expect("nothing panics under the lock")
    }
}
