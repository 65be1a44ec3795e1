//! The assets that callers name. One that the wallet does not know may have come with an amendment,
//! so it is a mistake only once the manifest is known to be the newest.

use headwater_client::api::ErrorCode;
use headwater_format::Unit;
use headwater_http::problem::{Problem, Result};
use headwater_store::Lens;

use super::{ServiceState, bad};

impl ServiceState {
    /// By code or number. With none, the coin.
    pub(super) async fn unit(&self, name: Option<&str>) -> Result<Unit> {
        let Some(name) = name else { return Ok(Unit::coin()) };
        let find = || Unit::find(&self.manifest().units(), name);
        if find().is_err() {
            self.confirm_manifest().await?;
        }
        find().map_err(|why| bad(why.to_string()))
    }

    pub(super) async fn lens(
        &self,
        asset: Option<&str>,
        all_assets: bool,
        offers: bool,
    ) -> Result<Lens> {
        Ok(Lens { asset: Some(self.unit(asset).await?.asset).filter(|_| !all_assets), offers })
    }

    /// All that the head has, as of a few blocks ago at most.
    pub(super) async fn units(&self) -> Result<Vec<Unit>> {
        if self.core.members.verifier.heard_height().is_none() {
            self.confirm_manifest().await?;
        }
        Ok(self.manifest().units())
    }

    pub(super) async fn confirm_manifest(&self) -> Result<()> {
        self.core.members.confirm_manifest().await.map_err(|why| {
            let message = format!("the wallet cannot tell now which assets its head has: {why:#}");
            Problem::new(ErrorCode::NotReady, message)
        })
    }
}
