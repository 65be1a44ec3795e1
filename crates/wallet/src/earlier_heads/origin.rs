//! Which earlier heads' ids a journal was given.

use std::path::Path;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::Signer;
use headwater_files::Found;
use headwater_format::{Address, HeadId};

use crate::doubled;

const FILE: &str = "past";

/// What a journal was made from.
#[derive(BorshSerialize, BorshDeserialize)]
struct Origin {
    head: HeadId,
    earlier_heads: Vec<HeadId>,
    folders: Vec<Vec<u8>>,
    /// Those whose ids it was given, or that had none.
    accounts: Vec<Address>,
    is_stale: bool,
}

/// Whether this journal follows an earlier head, and may not know what the account paid there.
pub fn lacks_ids_of(journal: &Path, Signer { address, formers, .. }: &Signer) -> Result<bool> {
    let lacks = |origin: Origin| {
        let has = |it: &Address| origin.accounts.contains(it);
        !(origin.earlier_heads.is_empty() || formers.iter().chain([address]).any(has))
    };
    Ok(match Found::of(doubled::read(&journal.join(FILE)))? {
        Found::Is(origin) => lacks(origin),
        Found::Missing => false,
        Found::Damaged(_) => true,
    })
}

/// The heads whose ids this journal was made to follow.
pub fn heads_before(journal: &Path) -> Result<Vec<HeadId>> {
    Ok(match Found::<Origin>::of(doubled::read(&journal.join(FILE)))? {
        Found::Is(origin) => origin.earlier_heads,
        Found::Missing | Found::Damaged(_) => Vec::new(),
    })
}

/// For a journal that has lost its cache. Its book may never have adopted the old ids, so they are in
/// doubt from now on, unless `archived` has them.
pub fn forget_ids(journal: &Path, archived: &[HeadId]) -> Result<()> {
    let file = journal.join(FILE);
    match Found::<Origin>::of(doubled::read(&file))? {
        Found::Is(origin) if origin.earlier_heads.iter().any(|it| !archived.contains(it)) => {
            doubled::write(&file, &Origin { accounts: Vec::new(), ..origin })
        }
        _ => Ok(()),
    }
}
