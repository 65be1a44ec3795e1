//! Proof of a feed's page. Its items must be just those that follow from the snapshots it names.
//!
//! A receipt would not do, as it shows neither deposits nor who paid.

use std::time::Duration;

use headwater_api::{FROM_NOW, HeadMark, Payment, Payments, PaymentsQuery};
use headwater_format::{AppliedRound, Manifest};
use headwater_store::{Cursor, Lens, Party, hide_sub_accounts, is_as_recorded, payment};
use tokio::time::Instant;

use crate::trust::OR_OWN;
use crate::{Client, Error};

/// A page ends with the snapshot whose proof passes this time.
const PAGE_TIME: Duration = Duration::from_secs(2);

impl Client {
    /// The page, or its start if that took long or a request has failed for now.
    pub(crate) async fn proven_page(
        &self,
        party: Party,
        query: &PaymentsQuery,
        page: Payments,
    ) -> Result<Payments, Error> {
        if self.trust.is_believed() {
            return Ok(page);
        }
        let member = self.for_head(self.trust.manifest()?.head_id());
        Box::pin(member.check_page(party, query, page)).await
    }

    async fn check_page(
        &self,
        party: Party,
        query: &PaymentsQuery,
        mut page: Payments,
    ) -> Result<Payments, Error> {
        let first = place(query.from.as_deref().filter(|it| *it != FROM_NOW).unwrap_or("0"))?;
        let places: Vec<_> =
            page.payments.iter().map(|it| place(&it.cursor)).collect::<Result<_, _>>()?;
        let end = place(&page.next)?;
        let is_rising = [first].iter().chain(&places).chain([&end]).is_sorted();
        require(is_rising, "its cursors go back, which would repeat payments")?;
        let listed = page.payments.iter().zip(&places);
        let listed =
            Vec::from_iter(listed.map(|(it, at)| Payment { cursor: at.to_string(), ..it.clone() }));

        let lens =
            Lens { asset: (!query.all_assets).then_some(self.asset()), offers: query.offers };
        let is_sub_account = matches!(party, Party::Address(it) if it.is_sub_account());
        let (deadline, mut done) = (Instant::now() + PAGE_TIME, 0);
        for listed in listed.chunk_by(|a, b| a.snapshot == b.snapshot) {
            if done > 0 && Instant::now() > deadline {
                break;
            }
            let number = listed[0].snapshot;
            let (round, manifest) = match self.saved_round(number).await {
                Err(error) if done > 0 && error.is_transient() => break,
                round => round?,
            };
            let mut real = Vec::from_iter(lens.movements(&round, party));
            real.retain(|it| (first..end).contains(&it.cursor));
            if !query.sub_accounts && !is_sub_account {
                hide_sub_accounts(&mut real);
            }
            let real = real.into_iter().map(|it| payment(it, &manifest, |at| at.to_string()));
            let is_true = real.eq(listed.iter().cloned());
            require(is_true, format!("those are not the payments of snapshot {number}"))?;
            done += listed.len();
        }
        if done < page.payments.len() {
            page.payments.truncate(done);
            (page.next, page.caught_up) = (page.payments[done - 1].cursor.clone(), false);
        }
        Ok(page)
    }

    /// With the manifest that its header names.
    async fn saved_round(&self, number: u64) -> Result<(AppliedRound, Manifest), Error> {
        let round = self.excerpts(&[number]).await?.into_iter().next();
        let round = round.ok_or_else(|| lack(format!("it does not show snapshot {number}")))?;
        let (receipt, header) = (self.snapshot_receipt(number).await?, &round.header);
        let verdict = self.check(|manifest| {
            let saved = receipt.verify(manifest, self.trust.settled.as_deref())?;
            let is_its = saved.hash == header.hash() && header.number == number;
            Ok(is_its.then(|| manifest.at(header.edition()).clone()))
        });
        let manifest = verdict.await?.map_err(lack)?;
        let manifest = manifest.ok_or_else(|| lack(format!("that is not snapshot {number}")))?;
        require(header.record().is_some(), "a header of version 1 does not show who paid")?;
        require(is_as_recorded(&round), format!("that is not what snapshot {number} applied"))?;
        Ok((round, manifest))
    }
}

fn place(cursor: &str) -> Result<Cursor, Error> {
    HeadMark::take_off_cursor(cursor).1.parse().map_err(|_| {
        lack(format!(
            "a token with `accounts`, and its cursors, get no proofs: use a token with none, or \
             {OR_OWN}"
        ))
    })
}

fn lack(why: impl std::fmt::Display) -> Error {
    Error::Unproven(format!("the member has not proven its feed: {why}"))
}

fn require(holds: bool, why: impl std::fmt::Display) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(lack(why)) }
}
