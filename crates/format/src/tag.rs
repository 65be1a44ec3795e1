//! The tag of a deposit, or of a payment on the main ledger, stands for the id that its payer chose.

use crate::{Hash, Operation, Output, PublicKey, Transfer, hash_of};

const PREFIX: &[u8] = b"tag:";
const PAYMENT_PREFIX: &[u8] = b"pay:";

/// What the last output of a payment says of its id.
#[derive(Debug, Clone, Copy)]
pub struct PaymentMark(pub Hash);

impl PaymentMark {
    pub fn reference(self) -> Vec<u8> {
        [PAYMENT_PREFIX, &self.0.0].concat()
    }

    /// Hashed, so that no payment can be given a deposit's tag.
    pub fn tag(self) -> PublicKey {
        PublicKey(hash_of("payment tag", &self.0).0)
    }
}

impl Output {
    /// For a deposit's change. The payer signs this, while anyone can swap a witness.
    pub fn name_tag(&mut self, tag: PublicKey) {
        self.reference = [PREFIX, &tag.0].concat();
    }
}

impl Transfer {
    /// The one that its change names, or else its last witness's key. None unless it is a deposit.
    pub fn deposit_tag(&self) -> Option<PublicKey> {
        let Operation::Deposit(_) = self.body.operation.as_deref()? else { return None };
        self.named_tag().or(self.witnesses.last().map(|it| it.key))
    }

    /// None if it has an operation, or no mark.
    pub fn payment_tag(&self) -> Option<PublicKey> {
        let last = self.body.outputs.last().filter(|_| self.body.operation.is_none())?;
        let mark = last.reference.strip_prefix(PAYMENT_PREFIX)?.try_into().ok()?;
        Some(PaymentMark(Hash(mark)).tag())
    }

    pub fn named_tag(&self) -> Option<PublicKey> {
        let named = |it: &Output| it.reference.strip_prefix(PREFIX)?.try_into().ok().map(PublicKey);
        self.body.outputs.iter().find_map(named)
    }
}
