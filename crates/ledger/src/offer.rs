//! The way into the queue, in three steps so that a server checks signatures outside its lock.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Invalid, PublicKey, Transfer};

use crate::candidate::Signers;
use crate::contract::Plan;
use crate::error::require;
use crate::{Candidate, Ledger, OfferError, Verified};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Offered {
    /// Not a promise: a better bid may still displace it.
    Queued,
    AlreadyQueued,
    AlreadyIncluded {
        height: u64,
    },
}

#[derive(Debug)]
pub enum Screened {
    /// The ledger has it already.
    Known(Offered),
    New(Unverified),
}

/// A transfer that passed every check but those of its signatures.
#[derive(Debug)]
pub struct Unverified {
    candidate: Candidate,
    signers: Option<Box<Signers>>,
    /// The first input's.
    address: Option<Address>,
}

/// One whose witnesses are all true. They are no part of its id, so until then it may be anyone's
/// spoilt copy of another's transfer.
#[derive(Debug)]
pub struct Witnessed {
    unverified: Unverified,
    /// The key that spends the first input.
    pub payer: PublicKey,
}

impl Unverified {
    pub fn verify_witnesses(self) -> Result<Witnessed, OfferError> {
        self.candidate.verify_witnesses()?;
        let mut keys = self.candidate.transfer.witnesses.iter().map(|witness| witness.key);
        let payer = keys.find(|key| self.address.is_some_and(|at| at.is_spendable_by(key)));
        Ok(Witnessed { payer: payer.ok_or(Invalid::BadWitness)?, unverified: self })
    }

    pub fn verify(self) -> Result<Verified, OfferError> {
        self.candidate.verify_witnesses()?;
        self.verify_operation()
    }

    fn verify_operation(self) -> Result<Verified, OfferError> {
        self.candidate.verify_operation(self.signers.as_deref())
    }
}

impl Witnessed {
    pub fn verify(self) -> Result<Verified, OfferError> {
        self.unverified.verify_operation()
    }
}

impl Ledger {
    /// All three steps at once.
    pub fn offer(&mut self, transfer: Transfer) -> Result<Offered, OfferError> {
        match self.screen(Candidate::new(transfer)?)? {
            Screened::Known(offered) => Ok(offered),
            Screened::New(unverified) => self.admit(unverified.verify()?),
        }
    }

    /// Turns away whatever can be turned away without checking a signature.
    pub fn screen(&self, candidate: Candidate) -> Result<Screened, OfferError> {
        if let Some(offered) = self.known(&candidate) {
            return Ok(Screened::Known(offered));
        }
        self.plan(&candidate)?;
        self.queue.displaced_by(&candidate, &self.state, self.state.rules)?;
        Ok(Screened::New(self.unverified(candidate)))
    }

    /// Only [`Offered::Queued`] and [`OfferError::QueueFull`] change the ledger.
    pub fn admit(&mut self, verified: Verified) -> Result<Offered, OfferError> {
        if let Some(offered) = self.known(&verified.0) {
            return Ok(offered);
        }
        self.plan(&verified.0)?;
        let (id, transfer) = (verified.0.id, verified.transfer().clone());
        self.queue.insert(
            verified,
            &self.state,
            self.config.queue_tx as usize,
            self.state.rules,
        )?;
        self.note_queued_tag(id, &transfer);
        Ok(Offered::Queued)
    }

    pub(crate) fn unverified(&self, candidate: Candidate) -> Unverified {
        let first_input = self.state.entries.get(&candidate.transfer.body.inputs[0]);
        let address = first_input.map(|found| found.entry.address);
        Unverified { signers: self.signers_of(&candidate).map(Box::new), address, candidate }
    }

    fn signers_of(&self, candidate: &Candidate) -> Option<Signers> {
        let head = self.state.heads.get(&self.state.life_of(candidate)?)?;
        let manifest = match candidate.stay() {
            Some(stay) => Arc::new(head.next_manifest(&stay.stayers).ok()?),
            None => head.with_edition(candidate.certificate()?.header.edition())?.clone(),
        };
        Some(Signers { manifest, last: head.certificate.clone(), before: head.manifest.clone() })
    }

    /// What `candidate` would do in the next block.
    pub(crate) fn plan(&self, candidate: &Candidate) -> Result<Plan, OfferError> {
        self.check_limits(candidate)?;
        Plan::new(&self.state, candidate, self.tip().height + 1)
    }

    pub(crate) fn check_limits(&self, candidate: &Candidate) -> Result<(), OfferError> {
        let (limit_bytes, least) = (self.config.max_tx_bytes, self.config.min_fee);
        require(candidate.byte_len <= limit_bytes as usize, OfferError::TooLarge { limit_bytes })?;
        let pays_enough = candidate.fee() >= least || self.state.needs_no_fee(candidate);
        require(pays_enough, OfferError::FeeTooLow { least })
    }

    fn known(&self, candidate: &Candidate) -> Option<Offered> {
        // One with an unspent input is in no block, so a new offer never reads the archive.
        let is_new = self.state.entries.contains_key(&candidate.transfer.body.inputs[0]);
        match (!is_new).then(|| self.transfer_height(&candidate.id)).flatten() {
            Some(height) => Some(Offered::AlreadyIncluded { height }),
            None => self.queue.contains(&candidate.id).then_some(Offered::AlreadyQueued),
        }
    }
}
