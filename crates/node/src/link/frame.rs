//! A link carries frames: a length of four bytes, little-endian, and one encoded value.

use std::fmt;

use anyhow::{Error, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{Undecodable, decode, encode, encoded_len};
use headwater_head::{BadMessage, MAX_MESSAGE_BYTES, Message};
use tokio::io::{AsyncRead, AsyncReadExt};

pub const LENGTH_BYTES: usize = 4;
/// No message is empty, so this can be a signal.
pub const EMPTY_FRAME: Bytes = Bytes::from_static(&[0; LENGTH_BYTES]);

pub fn frame(value: &impl BorshSerialize) -> Bytes {
    let length = encoded_len(value);
    let mut bytes = Vec::with_capacity(LENGTH_BYTES + length);
    (length as u32, value).serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes.into()
}

/// The frame of a message to peers. A slice's chunks are pieces of their own, and are not copied.
pub fn frame_pieces(message: &Message) -> impl Iterator<Item = Bytes> + use<> {
    let Message::Slice(slice) = message else { return vec![frame(message)].into_iter() };
    let length = encode(&(encoded_len(message) as u32));
    std::iter::once(length.into())
        .chain(headwater_head::encode_slice(slice))
        .collect::<Vec<_>>()
        .into_iter()
}

pub async fn read_frame<T: BorshDeserialize>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> Result<T> {
    Ok(decode(&read_body(reader, max_bytes).await?)?)
}

/// The reply in a call.
pub async fn read_message(reader: &mut (impl AsyncRead + Unpin)) -> Result<Message> {
    Ok(Message::decode_shared(&read_body(reader, MAX_MESSAGE_BYTES).await?.into())?)
}

async fn read_body(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> Result<Vec<u8>> {
    let mut length = [0; LENGTH_BYTES];
    reader.read_exact(&mut length).await?;
    let mut bytes = vec![0; checked_length(length, max_bytes)?];
    reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}

#[derive(Debug)]
struct TooLong {
    length: usize,
    max_bytes: usize,
}

impl fmt::Display for TooLong {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "it sent a message of {} bytes; the limit is {}", self.length, self.max_bytes)
    }
}

/// Whether a message has come that this node does not take. No fault of a network does that.
pub fn is_refusal(error: &Error) -> bool {
    error.is::<TooLong>() || error.is::<BadMessage>() || error.is::<Undecodable>()
}

pub fn checked_length(length: [u8; LENGTH_BYTES], max_bytes: usize) -> Result<usize> {
    let length = u32::from_le_bytes(length) as usize;
    ensure!(length <= max_bytes, TooLong { length, max_bytes });
    Ok(length)
}

#[cfg(test)]
mod tests {
    use headwater_format::Chunk;
    use headwater_head::Slice;

    use super::*;

    #[test]
    fn pieces_make_the_usual_frame() {
        let chunks = Chunk::pack_up_to(100, [&[1; 200][..], &[2; 30]]);
        let slice = Slice { author: 1, is_to_pass_on: false, first: 5, chunks };
        for message in [Message::Slice(slice), Message::Ping(7)] {
            assert_eq!(frame_pieces(&message).collect::<Vec<_>>().concat(), frame(&message));
        }
    }
}
