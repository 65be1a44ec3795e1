//! Reads who has what from a checkpoint image, without building its state.

use std::io;

use headwater_format::{Address, Asset, Entry, PublicKey, decode};

use super::{Rest, Summary, damaged};
use crate::book::OpenOffer;
use crate::book::item::{Item, Place};

/// Visits each address's balance of each asset, and then each open offer, for which the flag is set.
/// Only for the newest version of image. The caller must check the pieces.
pub fn money_in_image(
    mut pieces: impl Iterator<Item = io::Result<Vec<u8>>>,
    mut visit: impl FnMut(Entry, bool),
) -> io::Result<()> {
    let first = pieces.next().ok_or_else(|| damaged("it is empty"))??;
    let Ok((3, Summary { mut funding, rest: (_, contents, _, records, offers), .. })) =
        decode::<(u8, Summary<Rest>)>(&first)
    else {
        return Err(damaged("it is from another version of Headwater"));
    };
    funding.load_lists(&mut pieces)?;
    let mut next = || pieces.next().unwrap_or_else(|| Err(damaged("it is cut short")));
    let (mut place, mut balance) =
        (Place::default(), Entry::new(0, Address::owner_only(PublicKey::default())));
    let mut end_address = |balance: &mut Entry| {
        if balance.amount > 0 {
            visit(*balance, false);
            balance.amount = 0;
        }
    };
    for _ in 0..contents.pieces() {
        let mut bytes = &next()?[..];
        while !bytes.is_empty() {
            match Item::read(&mut bytes, &mut place)
                .ok_or_else(|| damaged("an item is malformed"))?
            {
                Item::Entry { amount, .. } => balance.amount += amount,
                Item::Owner { key, asset, .. } => {
                    end_address(&mut balance);
                    (balance.address.owner, balance.asset) = (PublicKey(key), Asset(asset));
                }
                Item::Account { key, number } => {
                    end_address(&mut balance);
                    (balance.address.account, balance.address.number) =
                        (key.map(PublicKey), number);
                }
            }
        }
    }
    end_address(&mut balance);
    (0..records.pieces()).try_for_each(|_| next().map(drop))?;
    for _ in 0..offers.pieces() {
        let listed: Vec<(u64, OpenOffer, u8)> =
            decode(&next()?).map_err(|_| damaged("an offer is malformed"))?;
        listed.into_iter().for_each(|(_, open, _)| visit(open.entry, true));
    }
    Ok(())
}
