//! Checks rounds, in order, against the manifest's keys and against each other.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::api::FullRound;
use headwater_format::{
    Hash, HeadId, Header, Manifest, Part, PublicKey, Round, Transfer, all_true, merkle,
};
use headwater_store::{Party, movements};

pub struct Chain {
    manifest: Manifest,
    head: HeadId,
    /// The members' indexes, by funds key.
    members: HashMap<PublicKey, usize>,
    after: u64,
    /// The header numbered `after`, if it is known.
    last: Option<Header>,
}

impl Chain {
    /// For the rounds above `after`.
    pub fn new(manifest: &Manifest, after: u64) -> Self {
        let members = manifest.members.iter().map(|card| card.keys.funds).zip(0..).collect();
        let last = (after == 0).then(|| Header::first(manifest));
        Self { manifest: manifest.clone(), head: manifest.head_id(), members, after, last }
    }

    pub fn resume(manifest: &Manifest, last: Header) -> Self {
        Self { last: Some(last.clone()), ..Self::new(manifest, last.number) }
    }

    /// The last round that passed.
    pub fn after(&self) -> u64 {
        self.after
    }

    /// Takes all of `rounds`, or none.
    pub fn extend(&mut self, rounds: &[FullRound]) -> Result<()> {
        let Some(newest) = rounds.last() else { return Ok(()) };
        let (mut previous, mut claims) = (self.last.as_ref(), Vec::new());
        for (FullRound { round, certificate }, number) in rounds.iter().zip(self.after + 1..) {
            let at = || format!("snapshot {number} fails its checks");
            ensure!(round.header.number == number, "snapshot {number} is missing");
            ensure!(round.header.head == self.head, "snapshot {number} is of another head");
            self.check(round, previous).with_context(at)?;
            if let Some(certificate) = certificate {
                ensure!(certificate.header == round.header, "{}: a wrong certificate", at());
                claims.extend(certificate.claims(self.head, &self.manifest).with_context(at)?);
            }
            previous = Some(&round.header);
        }
        let (first, last) = (self.after + 1, newest.round.header.number);
        ensure!(newest.certificate.is_some(), "no certificate backs snapshot {last}");
        ensure!(all_true(&claims), "a member's signature is wrong in snapshots {first} to {last}");
        (self.after, self.last) = (last, Some(newest.round.header.clone()));
        Ok(())
    }

    fn check(&self, round: &Round, previous: Option<&Header>) -> Result<()> {
        let Round { header, inputs, results } = round;
        ensure!(
            previous.is_none_or(|previous| header.previous == previous.hash()),
            "it does not follow the header before it"
        );
        ensure!(
            inputs.digest() == header.inputs && inputs.parts.iter().all(Part::matches_seal),
            "its inputs are not those that its header names"
        );
        let (mut applied, mut debits) = (Vec::new(), results.debits.iter().peekable());
        ensure!(inputs.transfers().count() == results.ids.len(), "it lists the wrong transfers");
        for ((bytes, listed), position) in inputs.transfers().zip(&results.ids).zip(0..) {
            if results.skip_reason(position).is_some() {
                continue;
            }
            let (id, transfer) = Transfer::decode_with_id(bytes)?;
            let paid: u128 = transfer.body.outputs.iter().map(|it| u128::from(it.amount)).sum();
            let taken = std::iter::from_fn(|| debits.next_if(|(at, _)| *at == position));
            let taken: u128 = taken.map(|(_, debit)| u128::from(debit.amount)).sum();
            ensure!(id == *listed && paid == taken, "its record of transfer {id} is wrong");
            applied.push(Hash(id.0));
        }
        ensure!(
            debits.next().is_none()
                && applied.len() == header.transfer_count as usize
                && merkle::root(header.transfer_leaves(applied)) == header.transfers_root,
            "its applied transfers are not those that its header names"
        );
        previous.map_or(Ok(()), |previous| self.check_totals(round, previous))
    }

    /// No header names the payers, so this is what ties a debit to its member.
    fn check_totals(&self, round: &Round, previous: &Header) -> Result<()> {
        let totals = |header: &Header| -> Vec<i128> {
            header
                .member_totals
                .iter()
                .chain([&header.other_owners.total])
                .map(|&it| it.into())
                .collect()
        };
        let (mut expected, others) = (totals(previous), self.members.len());
        for movement in movements(round, Party::Everyone, 0) {
            let owner = self.members.get(&movement.address.owner).unwrap_or(&others);
            let Some(total) = expected.get_mut(*owner) else { bail!("it lacks a member's total") };
            *total += movement.change();
        }
        ensure!(expected == totals(&round.header), "its movements do not add up to its totals");
        Ok(())
    }
}
