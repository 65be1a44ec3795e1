//! LEB128 numbers. Nearly all that the index has fit in one word, and those take no branch.

use integer_encoding::VarInt;

pub const MAX_BYTES: usize = 10;
const MORE: u64 = 0x8080_8080_8080_8080;

/// The number that `bytes` start with, and its length.
#[inline(always)]
pub fn read(bytes: &[u8]) -> Option<(u64, usize)> {
    let word = bytes.first_chunk().map(|word| u64::from_le_bytes(*word));
    let Some(word) = word.filter(|word| !word & MORE != 0) else { return u64::decode_var(bytes) };
    let ends = !word & MORE;
    let word = word & (ends ^ (ends - 1));
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    Some((word & 0x0fff_ffff | word >> 32 << 28, ends.trailing_zeros() as usize / 8 + 1))
}

/// Returns its length. `space` has at least [`MAX_BYTES`], and the rest of those may be zeroed.
#[inline]
pub fn write(number: u64, space: &mut [u8]) -> usize {
    if number >> 56 != 0 {
        return number.encode_var(space);
    }
    let word = number & 0x0fff_ffff | number >> 28 << 32;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let last = (word | 1).ilog2() / 8;
    space[..8].copy_from_slice(&(word | MORE & ((1 << (8 * last)) - 1)).to_le_bytes());
    last as usize + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn it_agrees_with_the_library(bits: u64, shift in 0..64, after: Vec<u8>) {
            let (number, mut space) = (bits >> shift, [0; MAX_BYTES]);
            let length = write(number, &mut space);
            assert_eq!(space[..length], number.encode_var_vec());
            assert_eq!(read(&[&space[..length], &after].concat()), Some((number, length)));
        }
    }
}
