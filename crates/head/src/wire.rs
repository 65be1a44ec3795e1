//! A message's usual encoding, made and read without copying the chunks of a slice.

use borsh::BorshDeserialize;
use bytes::Bytes;
use headwater_format::{Chunk, Undecodable, decode, encode};

use crate::message::{Message, MessageKind, Slice};
use crate::sizes::most_bytes;

const SLICE_TAG: u8 = MessageKind::Slice as u8;
/// A chunk that shares a message's bytes keeps them all alive, so a small one gets its own.
const LEAST_SHARE: usize = 4;

/// The encoding of the message with this slice, in pieces.
pub fn encode_slice(slice: &Slice) -> impl Iterator<Item = Bytes> {
    let Slice { author, is_to_pass_on, first, chunks } = slice;
    let start = encode(&(SLICE_TAG, author, is_to_pass_on, first, chunks.len() as u32));
    let pieces = |it: &Chunk| [encode(&(it.byte_len() as u32)).into(), it.bytes().clone()];
    std::iter::once(start.into()).chain(chunks.iter().flat_map(pieces))
}

fn decode_slice(message: &Bytes) -> Option<Slice> {
    let mut rest = message.strip_prefix(&[SLICE_TAG])?;
    let (author, is_to_pass_on, first, count): (_, _, _, u32) = <_>::deserialize(&mut rest).ok()?;
    let next_chunk = |_| {
        let length = u32::deserialize(&mut rest).ok()? as usize;
        let bytes = rest.split_off(..length)?;
        Chunk::from_bytes(match length * LEAST_SHARE >= message.len() {
            true => message.slice_ref(bytes),
            false => Bytes::copy_from_slice(bytes),
        })
    };
    let chunks = (0..count).map(next_chunk).collect::<Option<_>>()?;
    rest.is_empty().then_some(Slice { author, is_to_pass_on, first, chunks })
}

impl Message {
    /// From a peer. A message can take many times its size once decoded, so that is checked first.
    pub fn decode_shared(bytes: &Bytes) -> Result<Self, BadMessage> {
        if bytes.len() > most_bytes(bytes) {
            return Err(BadMessage::TooLarge(bytes.len()));
        }
        Ok(decode_slice(bytes).map_or_else(|| decode(bytes), |it| Ok(Self::Slice(it)))?)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BadMessage {
    #[error("it sent {0} bytes, which no message of that kind has")]
    TooLarge(usize),
    #[error(transparent)]
    Undecodable(#[from] Undecodable),
}

#[cfg(test)]
mod tests {
    use headwater_format::limits::MAX_PARCEL_BYTES;
    use headwater_format::{Parcel, Seal};
    use headwater_store::Offer;

    use super::*;
    use crate::message::{Fetch, Found};
    use crate::sizes::REPLY_BYTES;

    fn slice(sizes: &[usize]) -> Slice {
        let chunks = sizes.iter().flat_map(|&size| Chunk::pack([&vec![7; size][..]])).collect();
        Slice { author: 3, is_to_pass_on: true, first: 1 << 40, chunks }
    }

    #[test]
    fn large_chunks_are_shared_in_both_directions_and_small_ones_pin_nothing() {
        let sent = slice(&[10, 30_000]);
        let pieces: Vec<_> = encode_slice(&sent).collect();
        assert!(pieces.iter().any(|piece| piece.as_ptr() == sent.chunks[1].bytes().as_ptr()));
        let bytes = Bytes::from(pieces.concat());
        assert_eq!(bytes, encode(&Message::Slice(sent.clone())));
        let Ok(Message::Slice(got)) = Message::decode_shared(&bytes) else { panic!("no slice") };
        let is_shared = |chunk: &Chunk| bytes.as_ptr_range().contains(&chunk.bytes().as_ptr());
        assert_eq!(got.chunks.iter().map(is_shared).collect::<Vec<_>>(), [false, true]);
        assert_eq!(got, sent);
    }

    fn parcel(hashes: usize, chunks: usize) -> Message {
        let (chunk, proposals) = (Chunk::pack([&[][..]]).remove(0), Default::default());
        let (chunks, hashes) = (vec![chunk.clone(); chunks], vec![chunk.hash(); hashes]);
        let seal = Seal {
            round: 1,
            version: headwater_format::SealVersion::V1,
            chunks: hashes,
            clock_ms: 0,
            final_height: 0,
            proposals,
        };
        let parcel = Parcel { seal, signature: Default::default(), chunks };
        Message::Parcel { member: 0, parcel: Box::new(parcel), is_bulk: false, best: None }
    }

    #[test]
    fn what_no_honest_member_could_send_is_not_decoded() {
        let is_taken = |it: Message| Message::decode_shared(&encode(&it).into()).is_ok();
        let fetched = |found| Message::Fetched { asked: Fetch::Rounds { from: 1 }, found };
        let most_chunks = MAX_PARCEL_BYTES / 256;
        assert!(is_taken(parcel(most_chunks, most_chunks)));
        assert!(!is_taken(parcel(0, most_chunks)));
        assert!(!is_taken(parcel(16 * most_chunks, 16 * most_chunks)));
        assert!(!is_taken(fetched(Found::Pieces(vec![Vec::new(); 3 << 20]))));
        assert!(is_taken(fetched(Found::Pieces(vec![vec![0; REPLY_BYTES / 4]; 5]))));
        assert!(is_taken(fetched(Found::History(Offer::Part(vec![0; 3 * REPLY_BYTES])))));
        assert!(is_taken(fetched(Found::Packed(vec![0; REPLY_BYTES + 16 * MAX_PARCEL_BYTES]))));
        let Message::Parcel { parcel, .. } = parcel(most_chunks, 0) else { panic!("no parcel") };
        assert!(is_taken(Message::Seals(vec![(parcel.seal, parcel.signature); 16])));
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
