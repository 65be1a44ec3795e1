//! Addresses that are given one by one, or in a file if they are many.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_files::read_text_up_to;
use headwater_format::{Address, HeadAddress, HeadId, PublicKey};
use headwater_reconcile::Holder;

/// Room for a million addresses.
const MAX_FILE_BYTES: u64 = 160 << 20;

/// The accounts that an owner counts as its own.
#[derive(clap::Args)]
pub struct OwnAccounts {
    /// An account of --owner's whose key is in your hands. It can be repeated. What is in other
    /// accounts shows apart, as money that others can spend.
    #[arg(long, value_name = "ADDRESS", requires = "owner")]
    account: Vec<HeadAddress>,
    /// A file of such accounts, one on each line.
    #[arg(long, value_name = "FILE", requires = "owner")]
    accounts_file: Option<PathBuf>,
}

impl OwnAccounts {
    pub fn holders(&self, owners: &[PublicKey], head: HeadId) -> Result<Vec<Holder>> {
        Holder::owners(owners, &addresses(&self.account, self.accounts_file.as_deref(), head)?)
    }
}

pub fn addresses(given: &[HeadAddress], file: Option<&Path>, head: HeadId) -> Result<Vec<Address>> {
    let mut all = given.iter().map(|it| it.in_head(head)).collect::<Result<Vec<_>, _>>()?;
    let Some(file) = file else { return Ok(all) };
    let text = read_text_up_to(file, MAX_FILE_BYTES)?;
    for (number, line) in (1..).zip(text.lines().map(str::trim)).filter(|it| !it.1.is_empty()) {
        let read = || anyhow::Ok(line.parse::<HeadAddress>()?.in_head(head)?);
        all.push(read().with_context(|| format!("{}: line {number}", file.display()))?);
    }
    Ok(all)
}
