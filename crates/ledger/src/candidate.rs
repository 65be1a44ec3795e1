//! The checks that need no state: shape first, and signatures last as they cost the most.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::{
    MAX_APPROVED, MAX_DEPOSIT_ENTRIES, MAX_MEMBERS, MAX_OUTPUTS, MAX_UNCREDITED, MAX_UNPAID,
};
use headwater_format::{
    BadCertificate, BadManifest, Certificate, Deposit, DepositId, Entry, HeadId, Invalid, Manifest,
    Operation, OtherOwners, Page, Stay, Transfer, TransferId, Venue, all_valid, approved_hash,
    check_shape, encoded_len,
};

use crate::error::require;
use crate::{OfferError, Tag, Violation};

/// A well-formed transfer whose signatures nobody has checked.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Candidate {
    pub(crate) id: TransferId,
    pub(crate) transfer: Arc<Transfer>,
    pub(crate) byte_len: usize,
    /// Spares hashing a queued page again at every block.
    #[borsh(skip)]
    page_proven_for: OnceLock<OtherOwners>,
    /// A candidate holds only what follows from its transfer, as the journal has no more.
    #[borsh(serialize_with = "write_no_tags", deserialize_with = "skip_tags")]
    room_for_tags: (),
}

fn write_no_tags((): &(), writer: &mut impl io::Write) -> io::Result<()> {
    Vec::<Tag>::new().serialize(writer)
}

/// The snapshots of 0.10.0 have an offer's former tags here.
fn skip_tags(reader: &mut impl io::Read) -> io::Result<()> {
    Vec::<Tag>::deserialize_reader(reader).map(drop)
}

/// A transfer whose witnesses, certificate and manifest all bear true signatures.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Verified(pub(crate) Candidate);

/// What a certificate's signatures are checked with, outside the ledger's lock.
#[derive(Debug)]
pub(crate) struct Signers {
    pub manifest: Arc<Manifest>,
    /// The ledger's, with its manifest.
    pub last: Arc<Certificate>,
    pub before: Arc<Manifest>,
}

impl Verified {
    pub fn transfer(&self) -> &Arc<Transfer> {
        &self.0.transfer
    }
}

impl Candidate {
    pub fn new(transfer: impl Into<Arc<Transfer>>) -> Result<Self, OfferError> {
        let transfer = transfer.into();
        check_shape(&transfer, Venue::MainLedger)?;
        // The owner has not signed a revocation's outputs, so none may pass for the mark of a move.
        let has_reference = transfer.body.outputs.iter().any(|it| !it.reference.is_empty());
        require(transfer.body.rekey().is_none() || !has_reference, Invalid::BadWitness)?;
        if let Some(operation) = &transfer.body.operation {
            check_operation(operation)?;
            let outputs = transfer.body.outputs.len() + most_payouts(operation);
            require(outputs <= MAX_OUTPUTS, Violation::TooManyOutputs)?;
        }
        let (id, byte_len) = (transfer.id(), encoded_len(&*transfer));
        Ok(Self { id, transfer, byte_len, page_proven_for: OnceLock::new(), room_for_tags: () })
    }

    /// Only for replaying this ledger's own record of transfers that it once verified.
    pub fn verified_before(self) -> Verified {
        Verified(self)
    }

    pub(crate) fn verify_witnesses(&self) -> Result<(), OfferError> {
        let mut witnesses: Vec<_> = self.transfer.claims(self.id).collect();
        if let Some((bare, _)) = crate::revocations::split(&self.transfer) {
            witnesses.splice(..1, bare.claims(bare.id()));
        }
        Ok(require(all_valid(&witnesses), Invalid::BadWitness)?)
    }

    /// `known` is None unless the ledger has the certificate's manifest. A header names that by its
    /// hash, so the signatures hold on every fork. Whether a fork takes it is for the contract.
    pub(crate) fn verify_operation(self, known: Option<&Signers>) -> Result<Verified, OfferError> {
        if let Some(Operation::Open { manifest, .. } | Operation::Amend { manifest }) =
            self.operation()
        {
            manifest.check_alone().map_err(|bad| Violation::Manifest(bad.to_string()))?;
        }
        if let Some(Operation::Open { manifest, certificate }) = self.operation() {
            certificate.verify(manifest)?;
        } else if let Some(stay) = self.stay() {
            let Signers { manifest, last, before } = known.ok_or(Violation::UnknownHead)?;
            stay.verify(&last.header, before, manifest).map_err(Violation::from)?;
        } else if let Some(certificate) = self.certificate() {
            let Signers { manifest, last, .. } = known.ok_or(Violation::UnknownHead)?;
            let claims = certificate.claims(last.header.head, manifest)?;
            require(all_valid(&claims), BadCertificate::Signature)?;
        }
        Ok(Verified(self))
    }

    pub fn witness_count(&self) -> usize {
        self.transfer.witnesses.len()
    }

    pub(crate) fn fee(&self) -> u64 {
        self.transfer.body.fee
    }

    pub(crate) fn operation(&self) -> Option<&Operation> {
        self.transfer.body.operation.as_deref()
    }

    /// The head or the life that the operation names.
    pub(crate) fn named(&self) -> Option<HeadId> {
        match self.operation()? {
            Operation::Open { certificate, .. }
            | Operation::Sync { certificate, .. }
            | Operation::Contest { certificate } => Some(certificate.header.head),
            Operation::Deposit(Deposit { head, .. })
            | Operation::Close { head, .. }
            | Operation::Settle { head, .. }
            | Operation::Fanout { head, .. }
            | Operation::Payout { head, .. } => Some(*head),
            Operation::Amend { manifest } => Some(manifest.head_id()),
            Operation::Stay(stay) => Some(stay.life),
            Operation::Recover { .. } | Operation::Rekey(_) | Operation::Link(_) => None,
        }
    }

    /// One that the ledger could take as its life's. A stay's is for the next.
    pub(crate) fn certificate(&self) -> Option<&Certificate> {
        certificate_of(self.operation()?)
    }

    pub(crate) fn stay(&self) -> Option<&Stay> {
        match self.operation()? {
            Operation::Stay(stay) => Some(stay),
            _ => None,
        }
    }

    /// Whether it closes, contests or settles a life.
    pub fn is_dispute(&self) -> bool {
        self.operation().is_some_and(Operation::is_dispute)
    }

    /// An `Open`, `Sync`, `Recover`, `Fanout` or `Payout`: work that anyone may do, and that is done once.
    pub(crate) fn is_routine_work(&self) -> bool {
        self.operation().is_some_and(|it| !it.is_dispute() && !matches!(it, Operation::Deposit(_)))
    }

    /// The deposits that a `Sync` absorbs, in order.
    pub(crate) fn absorbs(&self) -> impl Iterator<Item = DepositId> + '_ {
        let (approved, absorb) = match self.operation() {
            Some(Operation::Sync { approved, absorb, .. }) => (&approved[..], &absorb[..]),
            _ => (&[][..], &[][..]),
        };
        absorb.iter().map(|&index| approved[usize::from(index)])
    }

    /// `page` is this transfer's own.
    pub(crate) fn proves_page(&self, page: &Page, all: &OtherOwners) -> bool {
        if self.page_proven_for.get() == Some(all) {
            return true;
        }
        let proven = page.belongs_to(all);
        if proven {
            self.page_proven_for.get_or_init(|| *all);
        }
        proven
    }
}

pub(crate) fn is_payable(entry: &Entry) -> bool {
    entry.amount > 0 && !entry.address.has_small_order_key()
}

fn certificate_of(operation: &Operation) -> Option<&Certificate> {
    match operation {
        Operation::Open { certificate, .. }
        | Operation::Sync { certificate, .. }
        | Operation::Contest { certificate } => Some(certificate),
        Operation::Close { certificate, .. } | Operation::Settle { last: certificate, .. } => {
            certificate.as_ref()
        }
        _ => None,
    }
}

fn check_operation(operation: &Operation) -> Result<(), Violation> {
    match operation {
        Operation::Deposit(Deposit { entries, refund, .. }) => require(
            (1..=MAX_DEPOSIT_ENTRIES).contains(&entries.len())
                && entries.iter().all(|it| is_payable(it) && it.asset == entries[0].asset)
                && !refund.has_small_order_key(),
            Violation::MalformedDeposit,
        ),
        Operation::Sync { certificate, approved, absorb } => {
            let is_signed_list = approved.len() <= MAX_APPROVED
                && approved_hash(approved) == certificate.header.deposits.approved;
            require(approved.is_empty() || is_signed_list, Violation::NotApproved)?;
            let mut seen = std::collections::BTreeSet::new();
            let is_new =
                |&index| approved.get(usize::from(index)).is_some_and(|id| seen.insert(id));
            require(absorb.iter().all(is_new), Violation::NotApproved)
        }
        // JSON could carry them, though neither the transfer's id nor a block's record would.
        Operation::Open { manifest, .. } | Operation::Amend { manifest } => require(
            manifest.earlier.is_empty(),
            Violation::Manifest(BadManifest::Earlier.to_string()),
        ),
        Operation::Settle { last: Some(certificate), .. } => {
            require(certificate.header.last, Violation::NotLast)
        }
        _ => Ok(()),
    }
}

/// Taken at its worst, so that a dispute cannot hold its head's place in the queue and then be
/// pushed over the limit by its own author.
fn most_payouts(operation: &Operation) -> usize {
    match operation {
        // For a head with assets, the contract leaves more room.
        Operation::Settle { .. } | Operation::Stay(_) => MAX_UNPAID + MAX_MEMBERS + MAX_UNCREDITED,
        Operation::Fanout { page, .. } => page.owners.len(),
        Operation::Payout { list, .. } => list.0.len(),
        Operation::Recover { .. } => 1,
        other => certificate_of(other).map_or(0, |certificate| certificate.unpaid.len()),
    }
}
