//! Proof that a transfer was saved, which verifies offline and shows nobody else's money.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

use crate::header_proof::{Ends, Place};
use crate::limits::MAX_OPEN_ROUNDS;
use crate::{
    BadAccountProof, BadCertificate, Body, Certificate, Hash, HeadId, Header, HeaderLink,
    HeaderProof, Hold, Manifest, TransferId, all_valid, merkle,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    pub id: TransferId,
    /// What was paid, and to whom. A receipt without it still proves the id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Body>,
    /// Its place among the transfers that its snapshot applied.
    pub index: u32,
    /// The salt of its leaf. None under a version 1 header.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub salt: Option<Hash>,
    pub proof: Vec<Hash>,
    #[serde(flatten)]
    pub snapshot: HeaderProof,
    /// The headers after the certified one, up to the highest hold or the settled one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later: Vec<HeaderLink>,
    /// One from each member, or none if a much later certificate or a settlement stands in.
    pub holds: Vec<Hold>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    #[error("the headers do not form a chain")]
    Links,
    #[error("the transfer that it shows does not have its id")]
    Transfer,
    #[error("the transfer is not in that snapshot")]
    Proof,
    #[error("not every member has a valid hold for that snapshot")]
    Holds,
    #[error("the receipt has no holds, so it needs the head's final settlement on the main ledger")]
    NeedsSettlement,
    #[error(transparent)]
    Record(#[from] BadAccountProof),
    #[error(
        "it is under another manifest of this head: if the head has been amended, get the new one \
         with `headwater amend fetch`"
    )]
    LaterManifest,
}

/// A member's headers and certificates, from which a receipt is made.
pub trait Snapshots {
    /// The newest saved snapshot.
    fn saved(&self) -> u64;
    /// Also of rounds that are signed and not yet saved, as a hold may name one.
    fn header(&self, number: u64) -> io::Result<Option<Header>>;
    /// Some numbers may have none.
    fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>>;
}

impl Receipt {
    /// For a transfer among `applied`, the ids that `header`'s snapshot applied. `holds` are the
    /// newest full set. None if it is not among them, or no saved certificate backs it.
    pub fn assemble(
        transfer: Body,
        header: &Header,
        applied: Vec<Hash>,
        holds: Vec<Hold>,
        snapshots: &impl Snapshots,
    ) -> io::Result<Option<Self>> {
        let id = transfer.id();
        let Some(index) = applied.iter().position(|it| it.0 == id.0) else { return Ok(None) };
        let saved = prove_saved(header.number, holds, snapshots)?;
        let Some((snapshot, later, holds)) = saved else { return Ok(None) };
        Ok(Some(Self {
            id,
            transfer: Some(transfer),
            index: index as u32,
            salt: header.transfer_salt(index),
            proof: merkle::proof(header.transfer_leaves(applied), index),
            snapshot,
            later,
            holds,
        }))
    }

    /// Returns the number of the snapshot that saved the transfer. `settled` is the header that the
    /// head finally settled on, or a stay did, if the caller has seen that on the main ledger.
    pub fn verify(&self, manifest: &Manifest, settled: Option<&Header>) -> Result<u64, BadReceipt> {
        let ends = self.snapshot.ends_within(manifest, settled)?;
        if self.transfer.as_ref().is_some_and(|body| body.id() != self.id) {
            return Err(BadReceipt::Transfer);
        }
        if !self.is_in_its_snapshot() {
            return Err(BadReceipt::Proof);
        }
        require_saved(manifest, &self.snapshot, ends, &self.later, &self.holds, settled)
    }

    fn is_in_its_snapshot(&self) -> bool {
        let (header, id) = (self.snapshot.header(), Hash(self.id.0));
        let (count, root) = match header {
            HeaderLink::Whole(it) => (it.transfer_count, it.transfers_root),
            HeaderLink::Public(it) => (it.summary.transfer_count, it.summary.transfers_root),
            HeaderLink::Digest(_) => return false,
        };
        let leaf = self.salt.map_or(id, |salt| merkle::parent(&salt, &id));
        self.salt.is_none() == header.is_v1()
            && merkle::root_from_proof(leaf, self.index.into(), count.into(), &self.proof)
                == Some(root)
    }
}

/// The parts of a receipt which show that its snapshot is saved.
type SavedProof = (HeaderProof, Vec<HeaderLink>, Vec<Hold>);

pub(crate) fn prove_saved(
    number: u64,
    holds: Vec<Hold>,
    snapshots: &impl Snapshots,
) -> io::Result<Option<SavedProof>> {
    let Some(nearest) = first_certificate(snapshots, number)? else { return Ok(None) };
    // Links to a far certificate show many version 1 headers whole, so holds are better. But those
    // of a later manifest would leave the receipt with no manifest under which it verifies.
    let is_amended = |it: Header| it.edition() > 0 || it.changing().is_some();
    let prefers_holds =
        nearest.header.is_v1() && !snapshots.header(snapshots.saved())?.is_some_and(is_amended);
    let far = match prefers_holds {
        true => None,
        false => first_certificate(snapshots, number + MAX_OPEN_ROUNDS)?,
    };
    let (certificate, (later, holds)) = match far {
        Some(far) => (far, Default::default()),
        None => {
            let held = link_holds(&nearest.header, holds, snapshots)?;
            let ending = match held {
                Some(held) => held,
                // Only a settlement saves a snapshot that the holds do not cover.
                None => (links_after(&nearest.header, snapshots.saved(), snapshots)?, Vec::new()),
            };
            (nearest, ending)
        }
    };
    let Some(headers) = headers(snapshots, number..certificate.number())? else {
        return Err(io::Error::other("a header left the history during a read"));
    };
    Ok(Some((HeaderProof::new(&headers, &certificate), later, holds)))
}

/// Takes what [`HeaderProof::ends`] gave for `snapshot`, and returns the proven header's number.
pub(crate) fn require_saved(
    manifest: &Manifest,
    snapshot: &HeaderProof,
    ends: Ends,
    later: &[HeaderLink],
    holds: &[Hold],
    settled: Option<&Header>,
) -> Result<u64, BadReceipt> {
    let Ends { proven: own, certified, is_before_end, .. } = ends;
    if is_before_end {
        return Ok(own.number);
    }
    // A certificate alone may be one that a liar hid from the other members. But no member
    // seals a round until the one `MAX_OPEN_ROUNDS` before it is saved. And every head starts
    // with snapshot 0.
    if certified.number.saturating_sub(own.number) >= MAX_OPEN_ROUNDS || own.number == 0 {
        return ends.number();
    }
    let chain = follow(certified, later).ok_or(BadReceipt::Links)?;
    let is_covered = |number, hash| match snapshot.certificate.header.is_v1() {
        true => number >= certified.number,
        false => is_on(&chain, number, hash),
    };
    let settled = settled.filter(|last| last.head == certified.head);
    if settled.is_some_and(|last| is_covered(last.number, Some(last.hash()))) {
        return ends.number();
    }
    if holds.is_empty() {
        return Err(BadReceipt::NeedsSettlement);
    }
    let are_by = |signers: &Manifest| are_held_by(signers, certified.head, holds);
    // The last snapshots of one manifest may be held by the members of the next.
    let header = &snapshot.certificate.header;
    let signers = header.manifest_among(manifest).unwrap_or(manifest);
    let next =
        Some(manifest.at(signers.edition() + 1)).filter(|_| header.is_changing() == Some(true));
    let all_cover = holds.iter().all(|hold| is_covered(hold.number, hold.header));
    // Any edition's holds can show a version 1 header saved. But they match it only by number, so
    // their signers have not vouched for what it says.
    let holds_vouch = !header.is_v1() || mutant("holds-vouch-by-number");
    let later = manifest.editions().rev().filter(|_| header.is_v1());
    match later.chain(next).chain([signers]).find(|it| all_cover && are_by(it)) {
        Some(holders) if holds_vouch && holders.speaks_for(manifest) => Ok(own.number),
        Some(_) => ends.number(),
        None if all_cover && next == Some(signers) => Err(BadReceipt::LaterManifest),
        None => Err(BadReceipt::Holds),
    }
}

/// Whether these are one true hold from each member.
pub(crate) fn are_held_by(signers: &Manifest, head: HeadId, holds: &[Hold]) -> bool {
    let holders = holds.iter().zip(&signers.members);
    let claims = holders.map(|(hold, card)| hold.claim(head, card.keys.head));
    holds.len() == signers.members.len() && all_valid(&claims.collect::<Vec<_>>())
}

pub(crate) fn follow(start: Place, links: &[HeaderLink]) -> Option<Vec<Place>> {
    let mut chain = vec![start];
    for link in links {
        chain.push(link.place(chain.last().copied())?);
    }
    Some(chain)
}

pub(crate) fn is_on(chain: &[Place], number: u64, hash: Option<Hash>) -> bool {
    chain.iter().any(|place| (place.number, Some(place.hash)) == (number, hash))
}

/// The holds with the links that lead to them, if they all cover `certified`.
fn link_holds(
    certified: &Header,
    holds: Vec<Hold>,
    snapshots: &impl Snapshots,
) -> io::Result<Option<(Vec<HeaderLink>, Vec<Hold>)>> {
    let number = certified.number;
    if holds.is_empty() {
        return Ok(None);
    }
    if certified.is_v1() {
        return Ok(holds.iter().all(|hold| hold.number >= number).then_some((Vec::new(), holds)));
    }
    let highest = holds.iter().map(|hold| hold.number).max().unwrap_or(0);
    let later = links_after(certified, highest, snapshots)?;
    let chain = follow(Place::of(certified), &later).unwrap_or_default();
    Ok(holds.iter().all(|hold| is_on(&chain, hold.number, hold.header)).then_some((later, holds)))
}

/// Empty after a version 1 header, which is covered by number.
fn links_after(
    certified: &Header,
    last: u64,
    snapshots: &impl Snapshots,
) -> io::Result<Vec<HeaderLink>> {
    let numbers = (certified.number + 1..=last).take_while(|_| !certified.is_v1());
    Ok(headers(snapshots, numbers)?.iter().flatten().map(HeaderLink::digest).collect())
}

fn first_certificate(
    snapshots: &impl Snapshots,
    from: u64,
) -> io::Result<Option<Arc<Certificate>>> {
    (from..=snapshots.saved())
        .find_map(|number| snapshots.certificate(number).transpose())
        .transpose()
}

fn headers(
    snapshots: &impl Snapshots,
    numbers: impl Iterator<Item = u64>,
) -> io::Result<Option<Vec<Header>>> {
    numbers.map(|number| snapshots.header(number)).collect()
}
