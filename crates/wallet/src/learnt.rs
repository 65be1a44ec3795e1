//! What a wallet has proven of its head, kept in the journal so that a start needs neither the
//! main ledger nor old history. If it is lost, the wallet waits until it has proven it again.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_files::Found;
use headwater_format::{Manifest, Unit};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::{Verifier, doubled};

const FILE: &str = "manifests";
const INTERVAL: Duration = Duration::from_millis(50);

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Learnt {
    /// From the head's first.
    pub editions: Vec<Manifest>,
    pub in_force: u32,
    /// The lowest snapshot that was seen to take links.
    pub links_from: Option<u64>,
    /// See [`Verifier::first_seen`].
    pub first_seen: Option<u64>,
    /// Of the heads before this one, whose ids the journal still reports.
    pub earlier_units: Vec<Unit>,
}

/// Gives the verifier what that journal has, which may be an earlier head's. Returns any damage.
pub fn recall(journal: &Path, verifier: &Verifier) -> Result<Option<anyhow::Error>> {
    match Found::of(doubled::read(&journal.join(FILE)))? {
        Found::Is(learnt) => verifier.recall(learnt),
        Found::Missing => {}
        Found::Damaged(why) => return Ok(Some(why)),
    }
    Ok(None)
}

pub fn save(journal: &Path, learnt: &Learnt) -> Result<()> {
    doubled::write(&journal.join(FILE), learnt).context("cannot write the journal")
}

/// Ends only if the disk fails.
pub async fn keep_saving(journal: &Path, verifier: &Verifier) -> Result<()> {
    let mut saved = None;
    loop {
        let progress = Some(verifier.progress());
        if std::mem::replace(&mut saved, progress) != progress {
            let (journal, learnt) = (journal.to_owned(), verifier.learnt());
            spawn_blocking(move || save(&journal, &learnt)).await??;
        }
        sleep(INTERVAL).await;
    }
}
