//! Whose a listed entry is. A plain transfer does not name the address that it spends from, and one
//! key signs for many, so a member that lists another address's entry could have it spent.

use std::collections::HashSet;

use headwater_api::{MAX_NAMED_ORIGINS, OriginsQuery, Unspent};
use headwater_format::{Address, Asset, Body, Entry, EntryId, Operation, decode};

use crate::{Client, Error};

/// Those of `listed` for which the member shows a body that gives just that amount to `address`.
pub async fn proven(
    client: &Client,
    address: Address,
    listed: &[Unspent],
) -> Result<HashSet<(EntryId, u64)>, Error> {
    let mut made = HashSet::new();
    for some in listed.chunks(MAX_NAMED_ORIGINS) {
        let (mut entries, mut before) = (Vec::from_iter(some.iter().map(|it| it.id)), None);
        while !entries.is_empty() {
            let query = OriginsQuery { entries: entries.clone(), before };
            let page = client.origins(&address, &query).await?;
            for bytes in &page.bodies {
                let body = decode(bytes).map_err(|why| Error::BadReply(why.to_string()))?;
                for (id, amount) in entries_made(&body, address, client.asset()) {
                    entries.retain(|it| *it != id);
                    made.insert((id, amount));
                }
            }
            match page.before.filter(|it| *it < before.unwrap_or(u64::MAX)) {
                None => break,
                earlier => before = earlier,
            }
        }
    }
    Ok(made)
}

fn entries_made(body: &Body, address: Address, asset: Asset) -> Vec<(EntryId, u64)> {
    let (id, is_own) = (body.id(), |it: &Entry| (it.address, it.asset) == (address, asset));
    if let Some(Operation::Deposit(deposit)) = body.operation.as_deref() {
        let own = deposit.entries.iter().enumerate().filter(|it| is_own(it.1));
        return own.map(|(index, it)| (EntryId::of_deposit(id, index), it.amount)).collect();
    }
    (body.outputs.iter().enumerate())
        .filter(|(_, it)| is_own(&it.entry()) && it.offer.is_none() && !it.to_main_ledger)
        .map(|(index, it)| (EntryId::of_output(id, index), it.amount))
        .collect()
}

#[cfg(test)]
mod tests {
    use serde_with::{hex::Hex, serde_as};

    use super::*;

    #[serde_as]
    #[derive(serde::Deserialize)]
    struct Case {
        name: String,
        #[serde_as(as = "Hex")]
        body: Vec<u8>,
        address: Address,
        asset: Asset,
        entries: Vec<Unspent>,
    }

    #[test]
    fn a_body_shows_whose_its_entries_are() {
        let cases = include_str!("../../../../clients/cases/origins.json");
        for case in serde_json::from_str::<Vec<Case>>(cases).unwrap() {
            let made = entries_made(&decode(&case.body).unwrap(), case.address, case.asset);
            let expected = Vec::from_iter(case.entries.iter().map(|it| (it.id, it.amount)));
            assert_eq!(made, expected, "{}", case.name);
        }
    }
}
