//! What lets a reader end a period in an idle head, where no later snapshot does.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Claim, Domain, Hash, HeadId, Manifest, SecretKey, Signature, hash_of};

/// A member's word that each of its seals above round `sealed` will have this time or a later one.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct TimeWord {
    pub time_ms: u64,
    pub sealed: u64,
    pub signature: Signature,
}

impl TimeWord {
    pub fn new(head: HeadId, time_ms: u64, sealed: u64, key: &SecretKey) -> Self {
        Self { time_ms, sealed, signature: key.sign(Domain::Time, &digest(head, time_ms, sealed)) }
    }

    /// No snapshot above `saved` will have an earlier time, if these are all members' true words.
    /// 0 if they do not say so.
    pub fn complete_until_ms(words: &[Self], saved: u64) -> u64 {
        words.iter().map(|it| if it.sealed <= saved { it.time_ms } else { 0 }).min().unwrap_or(0)
    }

    /// Whether each member has signed the one in its place.
    pub fn are_everyones(words: &[Self], manifest: &Manifest) -> bool {
        let head = manifest.head_id();
        words.len() == manifest.members.len()
            && words.iter().zip(&manifest.members).all(|(word, card)| {
                let (hash, key) = (digest(head, word.time_ms, word.sealed), card.keys.head);
                Claim { domain: Domain::Time, hash, key, signature: word.signature }.is_valid()
            })
    }
}

fn digest(head: HeadId, time_ms: u64, sealed: u64) -> Hash {
    hash_of("time word", &(head, time_ms, sealed))
}
