//! The tag of a deposit, or of a payment on the main ledger, stands for the id that its payer chose.

use crate::{Hash, LedgerId, Operation, Output, PublicKey, Transfer, hash_of};

const PREFIX: &[u8] = b"tag:";
const PAYMENT_PREFIX: &[u8] = b"pay:";
const LEDGER_PREFIX: &[u8] = b"led:";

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

    /// For a payment's first output. An offline signer cannot tell which ledger the inputs are on,
    /// and the mark of another would pay the id again.
    pub fn name_ledger(&mut self, ledger: LedgerId) {
        self.reference = [LEDGER_PREFIX, &ledger.0].concat();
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

    /// The only ledger that takes this payment, if it names one.
    pub fn named_ledger(&self) -> Option<LedgerId> {
        let first = self.body.outputs.first().filter(|_| self.payment_tag().is_some())?;
        first.reference.strip_prefix(LEDGER_PREFIX)?.try_into().ok().map(LedgerId)
    }

    pub fn named_tag(&self) -> Option<PublicKey> {
        let named = |it: &Output| it.reference.strip_prefix(PREFIX)?.try_into().ok().map(PublicKey);
        self.body.outputs.iter().find_map(named)
    }
}
