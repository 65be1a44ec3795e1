//! Makes up messages by answering a decoder's reads. So it reaches every kind and every field, also
//! those that no node happens to send, and many of them at once.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use crate::dice::Dice;

const TRIES: usize = 200;
/// Ends a list whose length came out huge.
const MOST_BYTES: usize = 8_000;

/// For a number of this many bytes.
pub fn extreme(bytes: usize, dice: &mut Dice) -> u128 {
    let most = u128::MAX >> (128 - 8 * bytes);
    let far = most >> dice.index(8 * bytes);
    dice.one_of(&[0, 1, far, most / 2, most / 2 + 1, most - 1, most, most])
}

/// How many variants the enum has. The decoder reads no further than a tag that it does not know.
pub fn kinds_of<T: BorshDeserialize>() -> u8 {
    let is_unknown = |&kind: &u8| {
        let mut rest = &[kind, 0][..];
        T::deserialize_reader(&mut rest).is_err() && !rest.is_empty()
    };
    (0..u8::MAX).find(is_unknown).expect("no enum has so many")
}

/// Some numbers are from `usual`, as a message with a wrong term or round is not read to its end.
pub fn invent<T: BorshDeserialize>(start: &[u8], usual: &[u64], dice: &mut Dice) -> Option<T> {
    let percent = dice.one_of(&[10, 30, 90]);
    (0..TRIES).find_map(|_| {
        let inventor = Inventor { dice, usual, percent, bytes: 0 };
        T::deserialize_reader(&mut start.chain(inventor)).ok()
    })
}

struct Inventor<'a> {
    dice: &'a mut Dice,
    usual: &'a [u64],
    /// Of the numbers, this many are extreme.
    percent: u64,
    bytes: usize,
}

impl Read for Inventor<'_> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        self.bytes += field.len();
        let dice = &mut *self.dice;
        let value = match field.len() {
            _ if self.bytes > MOST_BYTES => return Ok(0),
            // Most of these are tags and lengths, whose extreme values do not decode.
            1 | 4 if dice.percent(80) => dice.index(2) as u128,
            1 | 4 if dice.percent(60) => dice.up_to(40).into(),
            bytes @ (1 | 4) => extreme(bytes, dice),
            bytes @ (2 | 8 | 16) if dice.percent(self.percent) => extreme(bytes, dice),
            8 => dice.one_of(self.usual).into(),
            // A chunk starts with the length of the rest.
            bytes => dice.one_of(&[0, 1, bytes.saturating_sub(4) as u128]),
        };
        field.fill(0);
        field.iter_mut().zip(value.to_le_bytes()).for_each(|(to, byte)| *to = byte);
        Ok(field.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_all_kinds_come<T: BorshDeserialize>(at_least: u8) {
        let dice = &mut Dice::new(1);
        assert!(kinds_of::<T>() >= at_least);
        for kind in 0..kinds_of::<T>() {
            let made = (0..20).filter_map(|_| invent::<T>(&[kind], &[1], dice)).count();
            assert!(made >= 10, "kind {kind} came {made} times");
        }
    }

    #[test]
    fn every_kind_of_a_peers_and_of_a_mates_message_is_invented() {
        assert_all_kinds_come::<headwater_head::Message>(29);
        assert_all_kinds_come::<headwater_group::Message>(19);
    }
}
