//! A deposit's tag stands for the id that its payer chose.

use crate::{Operation, Output, PublicKey, Transfer};

const PREFIX: &[u8] = b"tag:";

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

    pub fn named_tag(&self) -> Option<PublicKey> {
        let named = |it: &Output| it.reference.strip_prefix(PREFIX)?.try_into().ok().map(PublicKey);
        self.body.outputs.iter().find_map(named)
    }
}
