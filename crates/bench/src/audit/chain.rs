//! Rules 1, 2, 3 and 8, as far as they concern snapshots: one certified chain that all stay on.

use headwater_format::{Hash, Header, invalid_claims, merkle};
use rayon::prelude::*;

use super::{Breaches, Case, Findings};
use crate::history::{Snapshot, Unread};

/// Certificates whose signatures are checked in one batch.
const BATCH_SNAPSHOTS: usize = 64;

pub(super) fn check(case: Case, breaches: &mut Breaches, findings: &mut Findings) {
    let head = case.head;
    let batches = head.snapshots.par_chunks(BATCH_SNAPSHOTS);
    for flaw in batches.flat_map_iter(|batch| flaws(case, batch)).collect::<Vec<_>>() {
        breaches.add(1, flaw);
    }
    let mut hashes = vec![Header::first(&head.manifest).hash()];
    for Snapshot { certificate, .. } in &head.snapshots {
        let number = hashes.len() as u64;
        if certificate.number() != number || hashes.last() != Some(&certificate.header.previous) {
            breaches.add(2, format_args!("snapshot {number} does not follow the one before"));
        }
        hashes.push(certificate.header.hash());
    }
    let differs = |number: u64, hash| hashes.get(number as usize).is_some_and(|&h| h != hash);
    for seen in head.sightings.iter().filter(|seen| differs(seen.number, seen.header_hash)) {
        let (member, number) = (seen.member, seen.number);
        breaches.add(2, format_args!("member {member} shows another snapshot {number}"));
    }
    let on_ledger = &head.ledger.head.certificate;
    if differs(on_ledger.number(), on_ledger.header.hash()) {
        breaches.add(2, format_args!("the ledger has another snapshot {}", on_ledger.number()));
    }
    reads(case, breaches);
    nothing_lost(case, breaches, findings);
}

fn flaws(case: Case, batch: &[Snapshot]) -> Vec<String> {
    let manifest = &case.head.manifest;
    let head_id = manifest.head_id();
    let (mut flaws, mut claims, mut claimed_by) = (Vec::new(), Vec::new(), Vec::new());
    for Snapshot { certificate, ids, .. } in batch {
        let (header, number) = (&certificate.header, certificate.number());
        let root = merkle::root(header.transfer_leaves(ids.iter().map(|id| Hash(id.0)).collect()));
        if root != header.transfers_root || ids.len() != header.transfer_count as usize {
            flaws.push(format!("snapshot {number} does not cover the transfers listed for it"));
        }
        // A later certificate vouches for the headers that lead to it.
        let mut later = case.head.snapshots.iter().skip(number as usize);
        let is_vouched =
            later.any(|later| !later.certificate.signatures.is_empty()) || case.lacks_snapshots();
        match certificate.claims(head_id, manifest) {
            Ok(more) => claims.extend(more),
            Err(_) if certificate.signatures.is_empty() && is_vouched => {}
            Err(error) => flaws.push(format!("snapshot {number}: {error}")),
        }
        claimed_by.resize(claims.len(), number);
    }
    let forged = |claim: usize| format!("snapshot {} has a false signature", claimed_by[claim]);
    flaws.extend(invalid_claims(&claims).into_iter().map(forged));
    flaws
}

/// Rule 3.
fn reads(case: Case, breaches: &mut Breaches) {
    for probe in &case.head.probes {
        let (member, at_s) = (probe.member, probe.at_us as f64 / 1e6);
        if !probe.followed.is_sorted_by(|earlier, later| earlier < later) {
            let numbers = &probe.followed;
            breaches.add(3, format_args!("at {at_s:.3} s member {member} streamed {numbers:?}"));
        }
        // What a member signed beyond the snapshot that the head settled on is void.
        let signed = probe.signed.min(case.head.settled_number().unwrap_or(u64::MAX));
        let told = probe.told;
        let shown = probe.read.iter().map(|read| &read.snapshot).chain(probe.followed.first());
        for number in shown.filter(|&&number| number < signed.max(told)) {
            let behind = format_args!("after it had signed {signed} and clients were told {told}");
            breaches.add(3, format_args!("at {at_s:.3} s member {member} read {number}, {behind}"));
        }
    }
}

/// The newest snapshot that anyone was told of must be the head's at the end.
fn nothing_lost(case: Case, breaches: &mut Breaches, findings: &mut Findings) {
    let head = case.head;
    let answered = head.saved_answers().map(|(_, _, snapshot)| snapshot);
    let read = head.probes.iter().flat_map(|probe| probe.read).map(|read| read.snapshot);
    let followed = head.probes.iter().flat_map(|probe| probe.followed.iter().copied());
    let told = answered.chain(read).chain(followed).fold(head.snapshots.len() as u64, u64::max);
    if let Some(settled) = head.settled_number() {
        if settled < told {
            breaches.add(8, format_args!("it settled on snapshot {settled}, and {told} was saved"));
        }
        return;
    }
    for member in case.survivors() {
        let last = head.sightings.iter().rfind(|seen| seen.member == member);
        let number = last.map_or(0, |seen| seen.number);
        if number >= told {
            continue;
        }
        if let Some(why) = case.why_unread(Unread::BestCertificate { member }) {
            findings.leave_unchecked(format_args!("where member {member} ends"), why);
        } else {
            breaches.add(1, format_args!("member {member} ends at {number}, and {told} was saved"));
        }
    }
}
