//! The links by which a new head's book takes in the old ids. Until they are saved, only the
//! journal knows of those, so a command would pay one again.

use std::time::Duration;

use anyhow::Result;
use headwater_book::{Config, Effects, Role, Standing, Task};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::core::{Core, Handle};
use crate::{EarlierHeads, Journal, Setup, keys};

const PAUSE: Duration = Duration::from_millis(20);

impl Setup {
    /// Does what the wallet's first start would, and takes up none of its orders.
    pub async fn adopt_old_ids(&self, patience: Duration) -> Result<()> {
        if keys::has_run(&self.journal)? {
            return Ok(());
        }
        let (_journal, mut contents) = Journal::open(&self.journal, self.head, &self.listed())?;
        contents.tasks.clear();
        let config = Config {
            role: Role::Service,
            signers: self.signers.values().cloned().collect(),
            seed: rand::random(),
            may_have_forgotten: false,
            disowned: self.disowned.clone(),
        };
        let mut core =
            Core::new(config, contents, Box::new(|_: Option<&[Task]>, _: &Effects| Ok(false)))?;
        core.wallet().set_earlier_formers(EarlierHeads::read(&self.journal)?.formers);
        let mut remotes = self.remotes.clone();
        remotes.partner = None;
        let (_reloaded, remotes) = watch::channel(remotes);
        let adopting = async |core: Handle| {
            let standing = async || core.inspect(|it| it.standing()).await;
            let _ = timeout(patience, async {
                while standing().await == Some(Standing::CatchingUp) {
                    sleep(PAUSE).await;
                }
            })
            .await;
            Ok(standing().await == Some(Standing::Current))
        };
        // A key may be missing on purpose, so that must not stop a move.
        if !core.run(remotes, self.verifier.clone(), adopting).await? {
            warn!(
                "the book has NOT adopted the old ids, as a member or a key is missing: start the \
                 wallet before any command pays an id from its accounts"
            );
        }
        Ok(())
    }
}
