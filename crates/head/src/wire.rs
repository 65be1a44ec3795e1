//! A message's usual encoding, made and read without copying the chunks of a slice.

use borsh::BorshDeserialize;
use bytes::Bytes;
use headwater_format::{Chunk, Undecodable, decode, encode};

use crate::message::{Message, Slice};

/// The place of `Message::Slice` among the variants.
const SLICE_TAG: u8 = 14;
/// A chunk that shares a message's bytes keeps them all alive, so a small one gets its own.
const LEAST_SHARE: usize = 4;

impl Slice {
    /// The encoding of the message with this slice, in pieces.
    pub fn encode_shared(&self) -> impl Iterator<Item = Bytes> {
        let Self { author, is_to_pass_on, first, chunks } = self;
        let start = encode(&(SLICE_TAG, author, is_to_pass_on, first, chunks.len() as u32));
        let pieces = |it: &Chunk| [encode(&(it.byte_len() as u32)).into(), it.bytes().clone()];
        std::iter::once(start.into()).chain(chunks.iter().flat_map(pieces))
    }

    fn decode_shared(message: &Bytes) -> Option<Self> {
        let mut rest = message.strip_prefix(&[SLICE_TAG])?;
        let (author, is_to_pass_on, first, count): (_, _, _, u32) =
            <_>::deserialize(&mut rest).ok()?;
        let next_chunk = |_| {
            let length = u32::deserialize(&mut rest).ok()? as usize;
            let bytes = rest.split_off(..length)?;
            Chunk::from_bytes(match length * LEAST_SHARE >= message.len() {
                true => message.slice_ref(bytes),
                false => Bytes::copy_from_slice(bytes),
            })
        };
        let chunks = (0..count).map(next_chunk).collect::<Option<_>>()?;
        rest.is_empty().then_some(Self { author, is_to_pass_on, first, chunks })
    }
}

impl Message {
    pub fn decode_shared(bytes: &Bytes) -> Result<Self, Undecodable> {
        Slice::decode_shared(bytes).map_or_else(|| decode(bytes), |slice| Ok(Self::Slice(slice)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slice(sizes: &[usize]) -> Slice {
        let chunks = sizes.iter().flat_map(|&size| Chunk::pack([&vec![7; size][..]])).collect();
        Slice { author: 3, is_to_pass_on: true, first: 1 << 40, chunks }
    }

    #[test]
    fn large_chunks_are_shared_in_both_directions_and_small_ones_pin_nothing() {
        let sent = slice(&[10, 30_000]);
        let pieces: Vec<_> = sent.encode_shared().collect();
        assert!(pieces.iter().any(|piece| piece.as_ptr() == sent.chunks[1].bytes().as_ptr()));
        let bytes = Bytes::from(pieces.concat());
        assert_eq!(bytes, encode(&Message::Slice(sent.clone())));
        let Ok(Message::Slice(got)) = Message::decode_shared(&bytes) else { panic!("no slice") };
        let is_shared = |chunk: &Chunk| bytes.as_ptr_range().contains(&chunk.bytes().as_ptr());
        assert_eq!(got.chunks.iter().map(is_shared).collect::<Vec<_>>(), [false, true]);
        assert_eq!(got, sent);
    }

    #[test]
    fn damaged_slices_decode_as_they_usually_would() {
        let whole = encode(&Message::Slice(slice(&[3, 0, 9])));
        let cut = (0..whole.len()).map(|length| whole[..length].to_vec());
        let changed = (0..whole.len()).flat_map(|at| [1, 2, 255].map(|bits| (at, bits)));
        let changed = changed.map(|(at, bits)| {
            let mut bytes = whole.clone();
            bytes[at] ^= bits;
            bytes
        });
        for bytes in cut.chain(changed).chain([[&whole[..], &[0]].concat()]).map(Bytes::from) {
            assert_eq!(Message::decode_shared(&bytes).ok(), decode(&bytes).ok());
        }
    }
}
