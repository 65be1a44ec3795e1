//! Writes a zstd frame from the places where repeats may start.
//!
//! The library spends most of its time looking for repeats in hashes and signatures. This looks only
//! where it is told to, leaves literals raw, and uses the predefined tables of RFC 8878.

use std::{iter::repeat_n, sync::LazyLock};

/// The magic number, that the size follows in 4 bytes, and a window of 16 MiB.
const FRAME_START: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0x80, (24 - 10) << 3];
/// Half of zstd's limit, so that a block with no repeats stays within it, and lengths have 16 bits.
const BLOCK_BYTES: usize = 64 << 10;
const COMPRESSED_BLOCK: usize = 2;
const RAW_LITERALS_WITH_LONG_SIZE: usize = 0b1100;
const WORD: usize = 8;
const SEEN_BITS: u32 = 13;
const SMALL: u32 = 512;

/// Some literal bytes, and then a copy of earlier ones.
#[derive(Clone, Copy)]
struct Sequence {
    literals: u32,
    length: u32,
    distance: u32,
}

/// `starts` rise. They decide only how well it packs. `bytes` are not empty, and under 16 MiB.
pub fn write(bytes: &[u8], starts: &[u32]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(bytes.len() * 2 / 3);
    frame.extend(FRAME_START.into_iter().chain((bytes.len() as u32).to_le_bytes()));
    let (mut seen, mut sequences) = ([0; 1 << SEEN_BITS], Vec::new());
    let mut starts = starts.iter().map(|start| *start as usize).peekable();
    for first in (0..bytes.len()).step_by(BLOCK_BYTES) {
        let (is_last, header_at) = (first + BLOCK_BYTES >= bytes.len(), frame.len());
        let (bytes, mut done) = (&bytes[..bytes.len().min(first + BLOCK_BYTES)], first);
        frame.extend([0; 6]);
        sequences.clear();
        while let Some(start) = starts.next_if(|start| *start < bytes.len()) {
            let Some(word) = word_at(bytes, start) else { continue };
            let slot = word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SEEN_BITS);
            let earlier = std::mem::replace(&mut seen[slot as usize], start as u32) as usize;
            if start < done || earlier >= start || word_at(bytes, earlier) != Some(word) {
                continue;
            }
            let back = same_before(&bytes[..earlier], &bytes[done..start]);
            let end = start + same_after(&bytes[earlier..], &bytes[start..]);
            frame.extend_from_slice(&bytes[done..start - back]);
            let [literals, length, distance] =
                [start - back - done, end + back - start, start - earlier].map(|it| it as u32);
            sequences.push(Sequence { literals, length, distance });
            done = end;
        }
        frame.extend_from_slice(&bytes[done..]);
        let literals = (frame.len() - header_at - 6) << 4 | RAW_LITERALS_WITH_LONG_SIZE;
        write_sequences(&sequences, &mut frame);
        let block =
            (frame.len() - header_at - 3) << 3 | COMPRESSED_BLOCK << 1 | usize::from(is_last);
        let headers = (literals as u64) << 24 | block as u64;
        frame[header_at..][..6].copy_from_slice(&headers.to_le_bytes()[..6]);
    }
    frame
}

fn word_at(bytes: &[u8], at: usize) -> Option<u64> {
    bytes.get(at..)?.first_chunk().map(|word| u64::from_le_bytes(*word))
}

/// How many bytes both start with, short of the last few.
fn same_after(a: &[u8], b: &[u8]) -> usize {
    same(a.as_chunks().0.iter().zip(b.as_chunks().0), u64::trailing_zeros)
}

/// How many bytes both end with, short of the first few.
fn same_before(a: &[u8], b: &[u8]) -> usize {
    same(a.as_rchunks().1.iter().rev().zip(b.as_rchunks().1.iter().rev()), u64::leading_zeros)
}

fn same<'a>(
    words: impl Iterator<Item = (&'a [u8; WORD], &'a [u8; WORD])>,
    equal_bits: impl Fn(u64) -> u32,
) -> usize {
    let mut length = 0;
    for (a, b) in words {
        let difference = u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b);
        length += equal_bits(difference) as usize / 8;
        if difference != 0 {
            break;
        }
    }
    length
}

/// A number is written as a symbol, and then extra bits that count from the symbol's base.
struct Alphabet {
    state_bits: u32,
    /// By symbol: its base, and the count of its extra bits.
    symbols: Vec<(u32, u32)>,
    /// By number, for small ones.
    symbol_of: Vec<u8>,
    /// By symbol and the reader's next state: its state before that, and the bits that it reads between.
    steps: Vec<[(u8, u8); 64]>,
}

impl Alphabet {
    /// `shares` of the states are by symbol, and 0 stands for less than one.
    fn new(first: u32, extra_bits: impl Iterator<Item = u32>, shares: &[usize]) -> Self {
        let with_base = |base: &mut u32, bits: u32| {
            *base += 1 << bits;
            Some((*base - (1 << bits), bits))
        };
        let symbols: Vec<_> = extra_bits.scan(first, with_base).collect();
        let symbol_of = (0..SMALL).map(|number| search(&symbols, number) as u8).collect();

        let size: usize = shares.iter().map(|share| share.max(&1)).sum();
        let rare: Vec<_> = (0..shares.len()).rev().filter(|symbol| shares[*symbol] == 0).collect();
        let mut by_state = [vec![0; size - rare.len()], rare.clone()].concat();
        let spread = (0..size).map(|turn| turn * (size / 2 + size / 8 + 3) % size);
        let common = shares.iter().enumerate().flat_map(|(symbol, share)| repeat_n(symbol, *share));
        let free = spread.filter(|state| *state < size - rare.len());
        free.zip(common).for_each(|(state, symbol)| by_state[state] = symbol);

        let (mut steps, mut turns) = (vec![[(0, 0); 64]; shares.len()], vec![0; shares.len()]);
        for (state, symbol) in by_state.into_iter().enumerate() {
            let turn = shares[symbol].max(1) + turns[symbol];
            turns[symbol] += 1;
            let bits = size.ilog2() - turn.ilog2();
            steps[symbol][(turn << bits) - size..][..1 << bits].fill((state as u8, bits as u8));
        }
        Self { state_bits: size.ilog2(), symbols, symbol_of, steps }
    }

    fn symbol(&self, number: u32) -> usize {
        let small = self.symbol_of.get(number as usize);
        small.map_or_else(|| search(&self.symbols, number), |symbol| usize::from(*symbol))
    }
}

fn search(symbols: &[(u32, u32)], number: u32) -> usize {
    symbols.partition_point(|(base, _)| *base <= number).saturating_sub(1)
}

/// Of the count of literals, a copy's length, and its distance.
static ALPHABETS: LazyLock<[Alphabet; 3]> = LazyLock::new(|| {
    let literals = [&[4, 3][..], &[2; 11], &[1; 3], &[2; 9], &[3, 2], &[1; 5], &[0; 4]].concat();
    let lengths = [&[1, 4, 3][..], &[2; 6], &[1; 37], &[0; 7]].concat();
    let distances = [&[1; 6][..], &[2; 3], &[1; 15], &[0; 5]].concat();
    let middle = [1, 1, 1, 1, 2, 2, 3, 3, 4];
    [
        Alphabet::new(0, repeat_n(0, 16).chain(middle).chain(6..=16), &literals),
        Alphabet::new(3, repeat_n(0, 32).chain(middle).chain([4, 5]).chain(7..=16), &lengths),
        Alphabet::new(1, 0..=28, &distances),
    ]
});

/// The reader takes the bits from the last to the first.
fn write_sequences(sequences: &[Sequence], frame: &mut Vec<u8>) {
    const PREDEFINED_TABLES: u8 = 0;
    match sequences.len() {
        0 => return frame.push(0),
        count @ ..128 => frame.extend([count as u8, PREDEFINED_TABLES]),
        count => frame.extend([(count >> 8) as u8 | 0x80, count as u8, PREDEFINED_TABLES]),
    }
    let (alphabets, mut states, mut is_first) = (&*ALPHABETS, [0; 3], true);
    let mut bits = Bits { frame, word: 0, count: 0 };
    for &Sequence { literals, length, distance } in sequences.iter().rev() {
        // The lowest three stand for recent distances.
        let numbers = [literals, length, distance + 3];
        let symbols = [
            alphabets[0].symbol(literals),
            alphabets[1].symbol(length),
            numbers[2].ilog2() as usize,
        ];
        for at in [2, 1, 0] {
            let (before, count) = alphabets[at].steps[symbols[at]][usize::from(states[at])];
            bits.put(states[at].into(), if is_first { 0 } else { count.into() });
            states[at] = before;
        }
        for at in [0, 1, 2] {
            let (base, count) = alphabets[at].symbols[symbols[at]];
            bits.put(numbers[at] - base, count);
            if at != 1 {
                bits.flush();
            }
        }
        is_first = false;
    }
    [1, 2, 0].into_iter().for_each(|at| bits.put(states[at].into(), alphabets[at].state_bits));
    // The last bit that is set marks the end.
    bits.put(1, 8);
    bits.flush();
}

struct Bits<'a> {
    frame: &'a mut Vec<u8>,
    word: u64,
    count: u32,
}

impl Bits<'_> {
    /// The lowest `count` bits of `number`. At most 56 fit between two flushes.
    fn put(&mut self, number: u32, count: u32) {
        self.word |= (u64::from(number) & ((1 << count) - 1)) << self.count;
        self.count += count;
    }

    /// Writes the whole bytes.
    fn flush(&mut self) {
        let length = self.frame.len() + self.count as usize / 8;
        self.frame.extend_from_slice(&self.word.to_le_bytes());
        self.frame.truncate(length);
        (self.word, self.count) = (self.word >> (self.count / 8 * 8), self.count % 8);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    /// Noise and copies of every order of length and distance, with starts at them and elsewhere.
    #[test]
    fn the_library_unpacks_it_to_the_same_bytes() {
        let (mut unpacked, mut packed) = (0, 0);
        for seed in 0..600 {
            let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
            let (size, longest) = (1 << rng.random_range(7..21), rng.random_range(4..19));
            let (mut bytes, mut starts) = (vec![0; 100], vec![0]);
            while bytes.len() < size {
                let length = rng.random_range(0..1 << longest) >> rng.random_range(0..longest);
                let (start, from) = (bytes.len(), starts[rng.random_range(0..starts.len())]);
                bytes.resize(start + length, 0);
                match rng.random_bool(0.6) {
                    true => {
                        (0..length).for_each(|at| bytes[start + at] = bytes[from as usize + at])
                    }
                    false => rng.fill_bytes(&mut bytes[start..]),
                }
                starts.push(start as u32);
                starts.extend(rng.random_bool(0.1).then(|| (start + length / 2) as u32));
            }
            let frame = super::write(&bytes, &starts);
            assert!(zstd::bulk::decompress(&frame, bytes.len()).unwrap() == bytes, "seed {seed}");
            (unpacked, packed) = (unpacked + bytes.len(), packed + frame.len());
        }
        assert!(packed < unpacked * 9 / 10, "{packed} of {unpacked}");
    }
}
