//! Putting lists of withdrawals together again from their payer's reports.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use headwater_files::read_text_up_to;
use headwater_format::{Address, Asset, Entry, EntryId, HeadId, List, Unit};
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};

const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Deserialize)]
struct Page {
    payments: Vec<Report>,
}

#[serde_as]
#[derive(Deserialize)]
struct Report {
    to: Option<Address>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    amount: Option<u64>,
    unit: Option<Unit>,
    payout: Option<Payout>,
}

#[derive(Deserialize)]
struct Payout {
    number: Option<u64>,
    place: Option<u8>,
    entry: Option<EntryId>,
}

/// By their numbers. The file may have several pages, one after the other, and the lists of earlier heads.
pub fn read(path: &Path, head: HeadId) -> Result<BTreeMap<u64, List>> {
    let (text, mut lists) =
        (read_text_up_to(path, MAX_FILE_BYTES)?, BTreeMap::<_, BTreeMap<_, _>>::new());
    for page in serde_json::Deserializer::from_str(&text).into_iter::<Page>() {
        for Report { to, amount, unit, payout } in page?.payments {
            if let Some(Payout { number: Some(number), place: Some(place), entry }) = payout
                && entry.is_none_or(|it| it == EntryId::of_listed(head, number, place))
                && let Some((address, amount)) = to.zip(amount)
            {
                let asset = unit.map_or(Asset::COIN, |it| it.asset);
                lists.entry(number).or_default().insert(place, Entry { amount, address, asset });
            }
        }
    }
    Ok(lists.into_iter().map(|(number, it)| (number, List(it.into_values().collect()))).collect())
}
