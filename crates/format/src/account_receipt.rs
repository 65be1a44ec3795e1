//! Proof of an account's record in a saved snapshot, which verifies offline as a receipt does.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::receipt::{prove_saved, require_saved};
use crate::{
    Account, AccountProof, Address, BadReceipt, Header, HeaderLink, HeaderProof, Hold, Manifest,
    Snapshots,
};

/// The fields after `account` are as in a [`crate::Receipt`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountReceipt {
    pub account: AccountProof,
    #[serde(flatten)]
    pub snapshot: HeaderProof,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later: Vec<HeaderLink>,
    pub holds: Vec<Hold>,
}

impl AccountReceipt {
    /// For a proof under the header of snapshot `number`. None if no saved certificate backs that.
    pub fn assemble(
        account: AccountProof,
        number: u64,
        holds: Vec<Hold>,
        snapshots: &impl Snapshots,
    ) -> io::Result<Option<Self>> {
        let saved = prove_saved(number, holds, snapshots)?;
        Ok(saved.map(|(snapshot, later, holds)| Self { account, snapshot, later, holds }))
    }

    /// Returns a saved snapshot's number, and the record that it has for the account of `address`.
    /// A later snapshot may have another. `settled` is as for [`crate::Receipt::verify`].
    pub fn verify(
        &self,
        manifest: &Manifest,
        address: &Address,
        settled: Option<&Header>,
    ) -> Result<(u64, Option<Account>), BadReceipt> {
        let ends = self.snapshot.ends_within(manifest, settled)?;
        let record = self.account.verify(self.snapshot.header(), address)?;
        let number =
            require_saved(manifest, &self.snapshot, ends, &self.later, &self.holds, settled)?;
        Ok((number, record))
    }
}
