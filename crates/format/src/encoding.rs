//! The one binary encoding, and hashing with a domain.

use borsh::{BorshDeserialize, BorshSerialize};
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
