//! Shows that a snapshot from before an amendment leads to what the present members have signed.

use std::sync::Arc;

use headwater_api::ErrorCode;
use headwater_format::{Ancestor, Descent, HeaderProof, Manifest};

use crate::app::App;
use crate::problem::{Problem, Result};

impl App {
    /// Not one that is only announced, as readers would believe nothing until its members sign.
    pub async fn manifest_in_force(&self) -> Result<Arc<Manifest>> {
        let known = self.backend.manifest();
        if known.edition() == 0 {
            return Ok(known);
        }
        // A head that has settled on the old manifest's last header never turns.
        let is_settled = self.status().await?.condition.has_ended();
        let edition = match is_settled {
            true => self.find_certificate(self.saved()).await?.map(|last| last.header.edition()),
            false => self.best_certificate().await?.map(|best| best.header.edition_after()),
        };
        Ok(edition.map_or(known.clone(), |edition| Arc::new(known.through(edition))))
    }

    pub async fn ancestors(&self, from: u64, to: u64) -> Result<Vec<Ancestor>> {
        let saved = self.saved();
        let best = if self.is_exposed() { self.best_certificate().await? } else { None };
        let best = best.map(|it| it.header);
        self.read_history(move |db| db.ancestors((from, to), saved, best.as_ref())).await
    }

    pub async fn add_descent(&self, proof: &mut HeaderProof) -> Result<()> {
        let (known, certified) = (self.backend.manifest(), &proof.certificate.header);
        if known.edition() == 0 {
            return Ok(());
        }
        let signers = certified.manifest_among(&known).filter(|it| it.edition() < known.edition());
        let Some((signers, to)) = signers.zip(certified.reference()) else { return Ok(()) };
        if signers.speaks_for(&*self.manifest_in_force().await?) {
            return Ok(());
        }
        let saved = self.find_certificate(self.saved()).await?;
        let all = self.best_certificate().await?.into_iter().chain(saved);
        // Of equals this takes the saved one, as a settlement may have undone the other.
        let later = all.max_by_key(|it| it.header.edition()).ok_or_else(|| {
            Problem::new(ErrorCode::NotHereYet, "this member has no later certificate yet")
        })?;
        let ancestors = match self.ancestors(later.number(), to.number).await {
            // No more headers reach a firm that has left. The proof holds for the manifest of its time.
            Err(problem) if self.is_exposed() && problem.0.code == ErrorCode::NotHereYet => {
                return Ok(());
            }
            found => found?,
        };
        proof.descent = Descent::new(&later, ancestors, to.number).map(Box::new);
        Ok(())
    }
}
