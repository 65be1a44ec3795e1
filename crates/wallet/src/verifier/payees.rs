//! Payees whose addresses name an earlier head.

use std::collections::HashSet;
use std::sync::{PoisonError, RwLock};

use anyhow::Result;
use headwater_book::Proven;
use headwater_client::Client;
use headwater_client::api::ErrorCode;
use headwater_format::{Address, HeadAddress, OtherHead};
use headwater_inquiry::Proofs;

use super::{Contact, Verifier};
use crate::questions::api_error;

/// Those that are proven. The head keeps each for good, and has room for only so many.
#[derive(Default)]
pub(super) struct Signposts(RwLock<HashSet<Address>>);

impl Verifier {
    /// The address to pay in this head.
    pub async fn payee(&self, client: &Client, to: HeadAddress) -> Result<Address> {
        self.has_moved(client, to).await?;
        Ok(self.known_payee(to)?)
    }

    /// The same, by what [`Self::has_moved`] has found so far.
    pub fn known_payee(&self, to: HeadAddress) -> Result<Address, OtherHead> {
        self.unproven_signpost(to).map_or(Ok(to.plain()), |_| to.in_head(self.head))
    }

    /// False if `to` names another head, and its owner has not brought it here.
    pub async fn has_moved(&self, client: &Client, to: HeadAddress) -> Result<bool> {
        self.has_moved_by(to, |signpost| self.record(client, signpost)).await
    }

    /// The same as of a stay that it does not pass, for which it may have to read all history.
    pub(crate) async fn had_moved(&self, member: &Contact, to: HeadAddress) -> Result<bool> {
        self.has_moved_by(to, |signpost| member.record(signpost)).await
    }

    async fn has_moved_by<Asking: Future<Output = Result<Proven>>>(
        &self,
        to: HeadAddress,
        record_of: impl FnOnce(Address) -> Asking,
    ) -> Result<bool> {
        let Some(signpost) = self.unproven_signpost(to) else { return Ok(true) };
        let stands = match record_of(signpost).await {
            // A token for some accounts can prove nothing of others.
            Err(it) if api_error(&it).is_some_and(|it| it.code == ErrorCode::Forbidden) => false,
            proven => proven?.record.rekeys > 0,
        };
        if stands {
            self.signposts.0.write().unwrap_or_else(PoisonError::into_inner).insert(signpost);
        }
        Ok(stands)
    }

    fn unproven_signpost(&self, to: HeadAddress) -> Option<Address> {
        let signpost = to.plain().signpost(to.in_head(self.head).err()?.named);
        let known = self.signposts.0.read().unwrap_or_else(PoisonError::into_inner);
        (!known.contains(&signpost)).then_some(signpost)
    }
}
