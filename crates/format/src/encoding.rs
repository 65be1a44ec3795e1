//! The one binary encoding, and hashing with a domain.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::Hasher;
use commonware_parallel::Sequential;
use sha2::{Digest, Sha256};

use crate::Hash;

/// Bytes that are not exactly one value of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Undecodable(#[from] std::io::Error);

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Each value has one encoding, and trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Undecodable> {
    Ok(borsh::from_slice(bytes)?)
}

pub fn encoded_len<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// SHA-256 of the domain's length (one byte), the domain, and the parts.
pub fn hash_bytes(domain: &str, parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    hasher.update([domain.len() as u8]);
    hasher.update(domain);
    parts.iter().for_each(|part| hasher.update(part));
    Hash(hasher.finalize().into())
}

pub fn hash_of<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Hash {
    hash_bytes(domain, &[&encode(value)])
}

/// The [`hash_bytes`] of each message. With AVX-512, sixteen of one length are hashed at once.
pub fn hash_many(domain: &str, messages: &[impl AsRef<[u8]>]) -> Vec<Hash> {
    // So many copies stay in the nearest cache.
    const AT_ONCE: usize = 128;
    let length = |index: &usize| 1 + domain.len() + messages[*index].as_ref().len();
    let mut by_length: Vec<_> = (0..messages.len()).collect();
    by_length.sort_by_key(length);
    let (mut hashes, mut copies) = (vec![Hash::default(); messages.len()], Vec::new());
    for alike in by_length.chunk_by(|a, b| length(a) == length(b)) {
        let length = length(&alike[0]);
        copies.resize(alike.len().min(AT_ONCE) * length, 0);
        for copy in copies.chunks_exact_mut(length) {
            copy[0] = domain.len() as u8;
            copy[1..=domain.len()].copy_from_slice(domain.as_bytes());
        }
        for indexes in alike.chunks(AT_ONCE) {
            let filled = copies.chunks_exact_mut(length).zip(indexes).map(|(copy, &index)| {
                copy[1 + domain.len()..].copy_from_slice(messages[index].as_ref());
                &*copy
            });
            let filled: Vec<_> = filled.collect();
            let digests = commonware_cryptography::Sha256::hash_many(&filled, &Sequential);
            indexes.iter().zip(digests).for_each(|(&index, it)| hashes[index] = Hash(it.0));
        }
    }
    hashes
}
