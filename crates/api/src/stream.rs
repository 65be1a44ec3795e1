//! The WebSocket's binary frames. An error comes as a text frame with an [`crate::ErrorBody`].

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use headwater_format::{Answer, Certificate, HeldRounds, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode};

/// The largest frame that a client may send.
pub const MAX_FRAME_BYTES: usize = 1024 * 1024;
pub const MAX_FRAME_TRANSFERS: usize = 4096;
/// The WebSocket library clears this much before every read, so more costs time on small frames.
pub const READ_BUFFER_BYTES: usize = 16 * 1024;

const SUBMIT: u8 = 0;
const FOLLOW: u8 = 1;
/// The kinds after those of [`ServerFrame`].
const RETRY_AFTER: u8 = 2;
const PROOF: u8 = 3;
/// The kind and the count.
const SUBMIT_HEAD_BYTES: usize = 1 + 4;
/// The tag and the length.
const ITEM_HEAD_BYTES: usize = 8 + 4;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct StreamQuery {
    /// Asks for [`RetryAfter`] frames, which a client that does not know them could not skip.
    #[serde(default)]
    pub retry_after: bool,
    /// Likewise for [`Proof`] frames.
    #[serde(default)]
    pub proofs: bool,
}

/// For the `saved` answers in the frame that follows it. It may leave some of them out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proof(pub HeldRounds);

/// The least time to wait before sending a refused transfer again. As a frame, it is for the
/// refusals in the frame that follows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RetryAfter {
    pub ms: u32,
}

/// Asks for saved snapshots' certificates. A connection takes one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    /// Without it, the stream starts at the read barrier.
    pub after: Option<u64>,
    /// Skips to the newest each time, for subscribers that need not see every number.
    pub newest_only: bool,
}

/// Borsh, coded by hand so that transfers are not copied.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClientFrame {
    /// Encoded transfers in order, each with a tag that its answers carry.
    Submit(Vec<(u64, Bytes)>),
    Follow(Follow),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerFrame {
    /// A submission gets at most one `Pending`, and then exactly one other answer.
    Answers(Vec<(u64, Answer)>),
    Snapshots(Vec<Certificate>),
}

impl Follow {
    pub fn frame(&self) -> Bytes {
        encode(&(FOLLOW, self)).into()
    }
}

impl RetryAfter {
    pub fn new(wait: Duration) -> Self {
        Self { ms: wait.as_millis().try_into().unwrap_or(u32::MAX) }
    }

    pub fn frame(self) -> Bytes {
        encode(&(RETRY_AFTER, self.ms)).into()
    }

    /// None for a frame of another kind.
    pub fn from_frame(frame: &[u8]) -> Option<Self> {
        let ms = frame.strip_prefix(&[RETRY_AFTER])?.try_into().ok()?;
        Some(Self { ms: u32::from_le_bytes(ms) })
    }
}

impl Proof {
    pub fn frame(&self) -> Bytes {
        encode(&(PROOF, &self.0)).into()
    }

    /// None for a frame of another kind, or one that cannot be read.
    pub fn from_frame(frame: &[u8]) -> Option<Self> {
        decode(frame.strip_prefix(&[PROOF])?).ok().map(Self)
    }
}

/// Packs transfers, in order, into as few frames as hold them.
pub fn submit_frames<T: AsRef<[u8]>>(mut rest: &[(u64, T)]) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let (mut count, mut length) = (0, SUBMIT_HEAD_BYTES);
        for (_, transfer) in rest.iter().take(MAX_FRAME_TRANSFERS) {
            let longer = length + ITEM_HEAD_BYTES + transfer.as_ref().len();
            if count > 0 && longer > MAX_FRAME_BYTES {
                break;
            }
            (count, length) = (count + 1, longer);
        }
        let packed = rest.split_off(..count).filter(|packed| !packed.is_empty())?;
        let mut frame = Vec::with_capacity(length);
        frame.put_u8(SUBMIT);
        frame.put_u32_le(count as u32);
        for (tag, transfer) in packed {
            frame.put_u64_le(*tag);
            frame.put_u32_le(transfer.as_ref().len() as u32);
            frame.put_slice(transfer.as_ref());
        }
        Some(frame.into())
    })
}

impl ClientFrame {
    pub fn decode(mut frame: Bytes) -> Result<Self, ApiError> {
        let decoded = match frame.try_get_u8() {
            Ok(SUBMIT) => decode_transfers(frame).map(Self::Submit),
            Ok(FOLLOW) => decode(&frame).ok().map(Self::Follow),
            _ => None,
        };
        decoded.ok_or_else(|| {
            let message = format!(
                "nothing in that frame was taken: send a binary Submit of at most \
                 {MAX_FRAME_TRANSFERS} transfers or a Follow, laid out as in docs/api.md"
            );
            ApiError::new(ErrorCode::BadRequest, message)
        })
    }
}

fn decode_transfers(mut frame: Bytes) -> Option<Vec<(u64, Bytes)>> {
    let count = frame.try_get_u32_le().ok()? as usize;
    let mut transfers = (count <= MAX_FRAME_TRANSFERS).then(|| Vec::with_capacity(count))?;
    for _ in 0..count {
        let (tag, length) = (frame.try_get_u64_le().ok()?, frame.try_get_u32_le().ok()? as usize);
        transfers.push((tag, (length <= frame.len()).then(|| frame.split_to(length))?));
    }
    frame.is_empty().then_some(transfers)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transfers(count: u64, length: usize) -> Vec<(u64, Bytes)> {
        (0..count).map(|tag| (tag, vec![tag as u8; length].into())).collect()
    }

    #[test]
    fn packing_keeps_the_order_and_the_limits() {
        for sent in [transfers(0, 0), transfers(10_000, 3), transfers(200, 16_000)] {
            let mut received = Vec::new();
            for frame in submit_frames(&sent) {
                assert!(frame.len() <= MAX_FRAME_BYTES);
                let Ok(ClientFrame::Submit(part)) = ClientFrame::decode(frame) else { panic!() };
                received.extend(part);
            }
            assert_eq!(received, sent);
        }
    }

    #[test]
    fn a_frame_is_borsh_and_must_be_whole() {
        let sent = transfers(3, 5);
        let frame = submit_frames(&sent).next().unwrap();
        assert_eq!(frame, encode(&(SUBMIT, &sent)));
        for length in 0..frame.len() {
            assert!(ClientFrame::decode(frame.slice(..length)).is_err());
        }
        assert!(ClientFrame::decode([&frame[..], &[0]].concat().into()).is_err());
        assert!(ClientFrame::decode(encode(&(SUBMIT, u32::MAX)).into()).is_err());
    }
}
