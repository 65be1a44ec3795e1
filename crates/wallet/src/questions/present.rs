//! Questions about the present, to which a member could give a true but old answer.

use anyhow::{Result, bail};
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{Members, SHORT_STATUS_TIMEOUT};
use crate::Node;

impl Members {
    /// The newest saved snapshot, if the firm's own member or any honest one answers.
    pub(crate) async fn newest_saved(&self) -> Result<u64> {
        let latest = |node: Node| async move {
            Ok((node.is_own, self.verifier.latest_header(&node.client).await?.number))
        };
        let (is_own, first) = self.ask(latest).await?;
        let others = (0..self.count()).filter(|_| !is_own && self.count() > 1);
        let others = others.map(|index| timeout(SHORT_STATUS_TIMEOUT, latest(self.node(index))));
        let said = join_all(others).await.into_iter().flatten().flatten().map(|it| it.1);
        Ok(said.fold(first.max(self.verifier.proven_saved()), u64::max))
    }

    /// Takes up any amendment so far, from the main ledger or else from the firm's own member.
    pub(crate) async fn confirm_manifest(&self) -> Result<()> {
        if self.verifier.ask_ledger().await {
            return Ok(());
        }
        for node in (0..self.count()).map(|index| self.node(index)).filter(|node| node.is_own) {
            let newest = self.verifier.latest_header(&node.client);
            if let Ok(Ok(_)) = timeout(SHORT_STATUS_TIMEOUT, newest).await {
                return Ok(());
            }
        }
        bail!("neither the main ledger nor the firm's own member answers")
    }
}
