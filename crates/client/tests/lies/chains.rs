//! One head's manifests, and headers that any of their keys have signed.

use std::collections::BTreeMap;

use headwater_format::*;

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn card(head: u8, funds: u8) -> MemberCard {
    MemberCard::new(&key(head), &key(head + 100), &key(funds))
}

pub fn first() -> Manifest {
    let cards = (0..3).map(|member| card(10 + member, 30 + member));
    Manifest::new(LedgerId([0xaa; 32]), Hash([0xbb; 32]), Terms::default(), cards.collect())
}

fn amended(before: Manifest, change: impl FnOnce(&mut Manifest)) -> Manifest {
    let mut next = before.amended();
    change(&mut next);
    next
}

/// Member 0 has replaced its head key.
pub fn rekeyed() -> Manifest {
    amended(first(), |it| it.members[0] = card(13, 30))
}

pub fn joined() -> Manifest {
    amended(first(), |it| it.members.push(card(14, 34)))
}

pub fn fewer() -> Manifest {
    amended(first(), |it| _ = it.members.pop())
}

pub fn with_other_terms(before: Manifest) -> Manifest {
    amended(before, |it| it.terms.min_deposit += 1)
}

/// Members 0 and 1 go on after `last`. Gives their manifest, and its first header.
pub fn stay(before: &Manifest, last: Header) -> (Manifest, Header) {
    let (phase, absorbed) = (Phase::Closed { height: 50, blocks_left: 0 }, last.deposits.count);
    let (certificate, (balance, amended, lists)) = (certified(last, before), Default::default());
    let closed = HeadOnLedger { certificate, phase, balance, absorbed, amended, lists };
    closed.next_life(before, &Stayers(vec![0, 1])).unwrap()
}

pub fn stayed() -> (Manifest, Header) {
    stay(&rekeyed(), header(&rekeyed(), 300))
}

pub fn manifests() -> BTreeMap<String, Manifest> {
    let all = [
        ("first", first()),
        ("rekeyed", rekeyed()),
        ("joined", joined()),
        ("fewer", fewer()),
        ("stayed", stayed().0),
        ("other_terms", with_other_terms(first())),
    ];
    all.map(|(name, manifest)| (name.into(), manifest)).into()
}

pub fn next(before: &Header, version: u8) -> Header {
    let mut header = before.clone();
    header.begin_round(&RoundInputs::derived(before.number + 1), version);
    applying(header, &[])
}

pub fn header_v1(number: u64) -> Header {
    Header { number, ..Header::first(&first()) }
}

/// Of version 3, under that manifest.
pub fn header(manifest: &Manifest, number: u64) -> Header {
    let mut header = next(&header_v1(number - 1), 3);
    if manifest.edition() > 0 {
        header.turn(manifest.at(manifest.edition() - 1), manifest);
    }
    with_step(header, None)
}

pub fn with_step(mut header: Header, step: Option<Changing>) -> Header {
    if let HeaderVersion::V3 { changing, .. } = &mut header.version {
        *changing = step.map(Box::new);
    }
    header
}

pub fn applying(mut header: Header, ids: &[Hash]) -> Header {
    header.transfer_count = ids.len() as u32;
    header.set_roots(header.root_over(ids.into()), record_hash_of(&[], &[], &[]));
    header
}

fn head_keys(manifest: &Manifest) -> impl Iterator<Item = SecretKey> {
    let secret = |public| (10..15).map(key).find(|it| it.public() == public).unwrap();
    manifest.members.iter().map(move |card| secret(card.keys.head))
}

pub fn certified(header: Header, by: &Manifest) -> Certificate {
    let signatures = head_keys(by).map(|key| header.signed_by(&key)).collect();
    Certificate { header, signatures, unpaid: Vec::new() }
}

pub fn holds(on: &Header, by: &Manifest) -> Vec<Hold> {
    head_keys(by).map(|key| Hold::new(on.head, on.number, on.hash(), &key)).collect()
}

/// What any true receipt under that manifest has.
pub fn true_holds(manifest: &Manifest) -> Vec<Hold> {
    holds(&header(manifest, 500), manifest)
}

/// `by` has signed the last of `headers`, and the first is the one to prove.
pub fn saved(headers: &[Header], by: &Manifest, holds: Vec<Hold>) -> SnapshotReceipt {
    let (last, before) = headers.split_last().unwrap();
    let snapshot = HeaderProof::new(before, &certified(last.clone(), by));
    SnapshotReceipt { snapshot, later: Vec::new(), holds }
}

/// All of these spend one entry.
pub fn payment(amount: u64) -> Body {
    let output = Output::new(amount, Address::new(key(2).public(), None));
    Body::new(vec![EntryId([0xee; 32])], vec![output])
}

pub fn paying(header: Header, body: &Body) -> Header {
    applying(header, &[Hash(body.id().0)])
}

/// For a transfer that is the only one of `own`, which is the header that `saved` proves.
pub fn receipt(body: Body, own: &Header, saved: SnapshotReceipt) -> Receipt {
    let SnapshotReceipt { snapshot, later, holds } = saved;
    let salt = (!own.is_v1()).then(|| Hash(blake3::keyed_hash(&own.inputs.0, &[]).into()));
    let (id, transfer) = (body.id(), Some(body));
    Receipt { id, transfer, index: 0, salt, proof: Vec::new(), snapshot, later, holds }
}

/// A header of version 1 and its certificate, which follow `before` though no version ever falls.
pub fn fallen_after(before: &Header) -> [Header; 2] {
    [before.clone(), Header { previous: before.hash(), ..header_v1(before.number + 1) }]
}
