//! How the facts about a stay are stored. Each layout begins as that of release 0.10.0 does.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::encode;

use super::{NextLife, PaidOut, StandingClose, Staying};
use crate::spans::added_later;

/// Stored as its place here, in one byte. In 0.10.0 that byte was a flag.
const CLOSES: [Option<StandingClose>; 4] = [
    None,
    Some(StandingClose::Undated),
    Some(StandingClose::BeforeTheStay),
    Some(StandingClose::Carried),
];

impl BorshSerialize for NextLife {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.editions, &self.first, false).serialize(writer)
    }
}

impl BorshDeserialize for NextLife {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // In the flag, 0.10.0 repeated the close that it had just logged in `Staying`.
        let (editions, first, _): (_, _, bool) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { editions, first })
    }
}

impl BorshSerialize for Staying {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let close = CLOSES.iter().position(|it| *it == self.close).expect("all are listed") as u8;
        let PaidOut { unspent, unless_spent } = &self.paid_out;
        encode(&(&self.order, close, unspent, unless_spent)).serialize(writer)
    }
}

impl BorshDeserialize for Staying {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let rest = &mut &bytes[..];
        // Nothing could give 0.10.0 an order, so it stored none.
        let (order, close, unspent): (_, u8, _) = BorshDeserialize::deserialize(rest)?;
        let paid_out = PaidOut { unspent, unless_spent: added_later(rest)? };
        match CLOSES.get(usize::from(close)) {
            Some(&close) if rest.is_empty() => Ok(Self { order, close, paid_out }),
            _ => Err(crate::damaged("it has facts about a stay that this release does not know")),
        }
    }
}
