//! The book that has adopted a journal's old ids. Only an engine that has those ids can tell that, as
//! whoever has an account's key can write any note. So it leaves word here for a move.

use std::future::pending;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_book::Standing;
use headwater_files::Found;
use headwater_format::Address;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::core::{Handle, Wallet};
use crate::doubled;

const FILE: &str = "adopter";
const INTERVAL: Duration = Duration::from_millis(250);

pub fn adopter_in(journal: &Path) -> Result<Option<Address>> {
    Ok(match Found::of(doubled::read(&journal.join(FILE)))? {
        Found::Is(book) => book,
        Found::Missing | Found::Damaged(_) => None,
    })
}

pub(crate) fn write(journal: &Path, book: Option<Address>) -> Result<()> {
    doubled::write(&journal.join(FILE), &book).context("cannot write the journal")
}

/// Its book, once that has adopted the old ids.
pub(crate) fn of(wallet: &mut Wallet) -> Option<Address> {
    let has_adopted = match wallet.standing() {
        Standing::Current => !wallet.has_ended(),
        Standing::StandingBy => wallet.has_adopted_other_heads(),
        _ => false,
    };
    has_adopted.then(|| wallet.summary().book)?
}

/// For a wallet whose journal has the old ids. Ends only if the disk fails.
pub(crate) async fn note(core: &Handle, journal: &Path) -> Result<()> {
    let book = loop {
        match core.inspect(of).await.flatten() {
            Some(book) => break Some(book),
            None => sleep(INTERVAL).await,
        }
    };
    let journal = journal.to_owned();
    spawn_blocking(move || match adopter_in(&journal)? == book {
        true => Ok(()),
        false => write(&journal, book),
    })
    .await??;
    pending().await
}
