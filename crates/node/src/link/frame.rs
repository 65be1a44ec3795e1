//! A link carries frames: a length of four bytes, little-endian, and one encoded value.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{decode, encoded_len};
use tokio::io::{AsyncRead, AsyncReadExt};

pub fn frame(value: &impl BorshSerialize) -> Bytes {
    let length = encoded_len(value);
    let mut bytes = Vec::with_capacity(4 + length);
    (length as u32, value).serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes.into()
}

pub async fn read_frame<T: BorshDeserialize>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> Result<T> {
    let length = read_length(reader, max_bytes).await?;
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await?;
    Ok(decode(&bytes)?)
}

pub async fn read_length(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> Result<usize> {
    let length = reader.read_u32_le().await? as usize;
    ensure!(length <= max_bytes, "it sent a message of {length} bytes; the limit is {max_bytes}");
    Ok(length)
}
