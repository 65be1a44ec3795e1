//! Packs a heavy frame with LZ4. Transfers repeat their keys, and a leader's upload fills first.
//! `journal/decisions/relaying-entries.md` has the measurements.

use anyhow::{Result, ensure};
use bytes::Bytes;
use lz4_flex::block::{compress_into, decompress, get_maximum_output_size, uncompressed_size};

use super::frame::LENGTH_BYTES;

/// Set in the length of a packed frame, whose body starts with the length that it unpacks to.
pub const PACKED: u32 = 1 << 31;
const LEAST_BYTES: usize = 16 << 10;
/// So a few bytes on a link never take much memory, and the zeros of an audition's ballast stay heavy.
const MOST_RATIO: usize = 4;

/// Returns the frame as it is, if it is light or does not pack as transfers do.
pub fn pack(frame: Bytes) -> Bytes {
    let body = &frame[LENGTH_BYTES..];
    if body.len() < LEAST_BYTES {
        return frame;
    }
    let mut packed = vec![0; 2 * LENGTH_BYTES + get_maximum_output_size(body.len())];
    let (lengths, room) = packed.split_at_mut(2 * LENGTH_BYTES);
    let length = LENGTH_BYTES + compress_into(body, room).expect("it has room for the worst case");
    if !(length + 1..=length * MOST_RATIO).contains(&body.len()) {
        return frame;
    }
    lengths.copy_from_slice(
        [length as u32 | PACKED, body.len() as u32].map(u32::to_le_bytes).as_flattened(),
    );
    packed.truncate(LENGTH_BYTES + length);
    packed.into()
}

pub fn unpack(packed: &[u8], max_bytes: usize) -> Result<Vec<u8>> {
    let (length, block) = uncompressed_size(packed)?;
    let limit = max_bytes.min(packed.len() * MOST_RATIO);
    ensure!(length <= limit, "it packed a message of {length} bytes; the limit is {limit}");
    Ok(decompress(block, length)?)
}

#[cfg(test)]
mod tests {
    use super::super::frame::frame;
    use super::*;

    /// Each 100 bytes begin with so many random ones.
    fn frame_with(random: usize) -> Bytes {
        let byte = |at: usize| if at % 100 < random { rand::random() } else { 0_u8 };
        frame(&(0..100_000).map(byte).collect::<Vec<_>>())
    }

    #[test]
    fn a_frame_is_packed_only_if_that_gains_and_the_other_end_will_take_it() {
        let plain = frame_with(50);
        let packed = pack(plain.clone());
        assert!(packed.len() < plain.len() * 2 / 3);
        assert_eq!(unpack(&packed[LENGTH_BYTES..], plain.len()).unwrap(), plain[LENGTH_BYTES..]);
        assert!(unpack(&packed[LENGTH_BYTES..], 99_999).is_err());
        assert!(unpack(&packed[LENGTH_BYTES..100], usize::MAX).is_err());
        for plain in [0, 100].map(frame_with) {
            assert_eq!(pack(plain.clone()), plain);
        }
    }
}
