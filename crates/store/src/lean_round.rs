//! A round as the log keeps it: without the results that its transfers' bytes give again.
//!
//! Those are the ids and most of each debit, a quarter of all. `journal/decisions/bytes-to-disk.md` has more.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Chunk, Debit, Entry, Flaw, Invalid, Outline, PublicKey, Round, RoundInputs,
    RoundResults, TransferId, Witness,
};

/// Stands where a whole round, as releases up to 0.7 logged it, has the count of its ids.
const LEAN: u32 = u32::MAX;
/// Most accounts are a member's. The list is searched for each debit, so it stays short.
const MOST_OWNERS: usize = 64;

/// All but `Whole` are of the coin, of the transfer after the last debit's, and from an address of
/// that transfer's last witness.
#[derive(BorshSerialize, BorshDeserialize)]
enum Short {
    Whole(u32, Debit),
    ByOwner { amount: u64 },
    ByAccountKey { amount: u64, owner: u8 },
}

/// What writer and reader both know at each debit.
struct Context<T> {
    /// From the one at `next` on.
    transfers: T,
    next: u32,
    /// Of the accounts that whole debits have named.
    owners: Vec<PublicKey>,
}

impl<'a, T: Iterator<Item = &'a [u8]>> Context<T> {
    fn new(transfers: T) -> Self {
        Self { transfers, next: 0, owners: Vec::new() }
    }

    /// Moves past the transfer at `position`, and returns the key of its last witness.
    fn signer_at(&mut self, position: u32) -> Option<PublicKey> {
        let between = position.checked_sub(self.next)?;
        self.next = position.saturating_add(1);
        let bytes = self.transfers.nth(between as usize)?;
        bytes.last_chunk::<{ size_of::<Witness>() }>()?.first_chunk().copied().map(PublicKey)
    }

    fn learn(&mut self, Address { owner, account, .. }: &Address) {
        if account.is_some() && self.owners.len() < MOST_OWNERS && !self.owners.contains(owner) {
            self.owners.push(*owner);
        }
    }

    fn shorten(&mut self, (position, debit): &(u32, Debit)) -> Short {
        let Entry { amount, address, asset } = debit.entry;
        let is_usual = *position == self.next
            && asset.is_coin()
            && debit.offer.is_none()
            && !address.is_sub_account();
        let signer = self.signer_at(*position);
        if is_usual && signer == address.account.or(Some(address.owner)) {
            if address.account.is_none() {
                return Short::ByOwner { amount };
            }
            if let Some(owner) = self.owners.iter().position(|it| *it == address.owner) {
                return Short::ByAccountKey { amount, owner: owner as u8 };
            }
        }
        self.learn(&address);
        Short::Whole(*position, debit.clone())
    }

    fn restore(&mut self, short: Short) -> Option<(u32, Debit)> {
        let next = self.next;
        let (amount, address) = match short {
            Short::Whole(position, debit) => {
                self.signer_at(position);
                self.learn(&debit.address);
                return Some((position, debit));
            }
            Short::ByOwner { amount } => (amount, Address::owner_only(self.signer_at(next)?)),
            Short::ByAccountKey { amount, owner } => {
                let owner = *self.owners.get(usize::from(owner))?;
                (amount, Address::new(owner, Some(self.signer_at(next)?)))
            }
        };
        Some((next, Entry::new(amount, address).into()))
    }
}

pub fn write(round: &Arc<Round>, writer: &mut impl Write) -> io::Result<()> {
    (&round.header, &round.inputs).serialize(writer)?;
    write_results(round, writer)
}

pub fn write_results(
    Round { inputs, results, .. }: &Round,
    writer: &mut impl Write,
) -> io::Result<()> {
    let RoundResults { ids, skipped, debits } = results;
    if ids.len() != inputs.chunks().map(Chunk::count).sum::<usize>() {
        return results.serialize(writer);
    }
    (LEAN, skipped, debits.len() as u32).serialize(writer)?;
    let mut context = Context::new(inputs.transfers());
    debits.iter().try_for_each(|debit| context.shorten(debit).serialize(writer))
}

pub fn read(reader: &mut impl Read) -> io::Result<Arc<Round>> {
    let (header, inputs) = BorshDeserialize::deserialize_reader(reader)?;
    let results = read_results(&inputs, reader)?;
    Ok(Arc::new(Round { header, inputs, results }))
}

/// The start of the results alone. None for a whole round.
pub fn read_skipped(reader: &mut impl Read) -> Option<Vec<(u32, Invalid)>> {
    u32::deserialize_reader(reader).ok().filter(|count| *count == LEAN)?;
    Vec::deserialize_reader(reader).ok()
}

pub fn read_results(inputs: &RoundInputs, reader: &mut impl Read) -> io::Result<RoundResults> {
    let count = u32::deserialize_reader(reader)?;
    if count != LEAN {
        return RoundResults::deserialize_reader(&mut count.to_le_bytes().chain(reader));
    }
    let (skipped, count) = <(Vec<_>, u32)>::deserialize_reader(reader)?;
    let ids = ids_of(inputs, &skipped);
    let (mut context, mut debits) =
        (Context::new(inputs.transfers()), Vec::with_capacity(ids.len()));
    for _ in 0..count {
        let debit = context.restore(Short::deserialize_reader(reader)?);
        debits.push(debit.ok_or(io::ErrorKind::InvalidData)?);
    }
    Ok(RoundResults { ids, skipped, debits })
}

/// For a peer that has the round's inputs.
pub fn lean_results(round: &Round) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_results(round, &mut bytes).expect("writing to a Vec cannot fail");
    bytes
}

/// The ids are worked out from the `inputs`. All else is only what the bytes say.
pub fn results_from_lean(inputs: &RoundInputs, mut bytes: &[u8]) -> Option<RoundResults> {
    let results = bytes.starts_with(&LEAN.to_le_bytes()).then(|| read_results(inputs, &mut bytes));
    results?.ok().filter(|_| bytes.is_empty())
}

fn ids_of(inputs: &RoundInputs, skipped: &[(u32, Invalid)]) -> Vec<TransferId> {
    let body = |bytes| Outline::of(bytes).map(|outline| outline.body(bytes));
    let bodies: Vec<_> = inputs.transfers().map(|bytes| body(bytes).unwrap_or_default()).collect();
    let id = |(id, body): (_, &&[u8])| if body.is_empty() { TransferId::default() } else { id };
    let mut ids: Vec<_> = TransferId::of_bodies(&bodies).zip(&bodies).map(id).collect();
    // To a round of an earlier version, newer kinds of bytes were no transfer either.
    for (position, _) in skipped.iter().filter(|it| it.1 == Flaw::Undecodable.into()) {
        ids.get_mut(*position as usize).map(std::mem::take);
    }
    ids
}

#[cfg(test)]
mod tests {
    use headwater_format::{Asset, decode, encode};
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    /// As far as a debit's short form reads it.
    fn signed_by(key: u8) -> Vec<u8> {
        [&[9; 40][..], &[key; 32], &[7; 64]].concat()
    }

    fn rarely() -> impl Strategy<Value = u32> {
        prop::bool::weighted(0.1).prop_map(u32::from)
    }

    prop_compose! {
        fn debit()(
            amount in 1..u64::MAX,
            owner in prop_oneof![0..2u8, any::<u8>()],
            key in option::of(0..2u8),
            (number, asset) in (rarely(), rarely()),
        ) -> Debit {
            let address = Address::new(PublicKey([owner; 32]), key.map(|it| PublicKey([it; 32])));
            Entry { amount, address: address.sub_account(number), asset: Asset(asset) }.into()
        }
    }

    proptest! {
        #[test]
        fn any_debits_come_back(
            signers in vec(option::weighted(0.9, 0..2u8), 0..400),
            debits in vec((prop_oneof![Just(1), 0..3u32], debit()), 0..400),
        ) {
            let bytes = |signer: &Option<u8>| signer.map(signed_by).unwrap_or_default();
            let transfers: Vec<_> = signers.iter().map(bytes).collect();
            let context = || Context::new(transfers.iter().map(Vec::as_slice));
            let (mut writer, mut reader, mut position) = (context(), context(), 0);
            for (step, debit) in debits {
                let debit = (position, debit);
                let short = decode(&encode(&writer.shorten(&debit))).unwrap();
                prop_assert_eq!(reader.restore(short), Some(debit));
                position += step;
            }
        }
    }

    #[test]
    fn a_usual_debit_takes_ten_bytes_once_its_owner_is_known() {
        let transfers = [1, 2, 3].map(signed_by);
        let mut context = Context::new(transfers.iter().map(Vec::as_slice));
        let lengths = [1, 2, 3].map(|key| {
            let address = Address::new(PublicKey([8; 32]), Some(PublicKey([key; 32])));
            encode(&context.shorten(&(u32::from(key) - 1, Entry::new(5, address).into()))).len()
        });
        assert_eq!(lengths, [79, 10, 10]);
    }
}
