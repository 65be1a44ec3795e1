//! What the step says to peers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Beat, Certificate, Chunk, Hash, HeaderRef, HeaderSignature};

pub const MAX_LISTED_CERTIFICATES: usize = 2 * MAX_OPEN_ROUNDS as usize;

/// How a peer broke the protocol.
pub type Offence = &'static str;

/// The member's message of the same name says what each means.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Message {
    Chunk(Chunk),
    Announce { first: u64, chunks: Vec<Announced> },
    Slice(Slice),
    Want(Vec<u64>),
    Beat(Box<Beat>),
    Signature { header: HeaderRef, signature: HeaderSignature },
    Certificates(Vec<Arc<Certificate>>),
}

/// An author's word on one of its chunks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announced {
    pub hash: Hash,
    pub bytes: u32,
    pub transfers: u32,
    /// The member that sends the bytes to the others: a relay, or the author.
    pub sender: u8,
}

impl Announced {
    pub fn new(chunk: &Chunk, hash: Hash, sender: usize) -> Self {
        let (bytes, transfers) = (chunk.byte_len() as u32, chunk.count() as u32);
        Self { hash, bytes, transfers, sender: sender as u8 }
    }
}

/// The bytes of chunks that `author` announces, numbered from `first`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slice {
    pub author: u8,
    /// The receiver is to send them to the other members. Only the author may ask that.
    pub is_to_pass_on: bool,
    pub first: u64,
    pub chunks: Vec<Chunk>,
}
