mod rows;

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use headwater_files::Payout;
use headwater_format::Unit;

use crate::output::Output;

/// Show a member's payout by account, once its head has settled. It needs no running node.
///
/// With --csv it writes the payments that restore any owner's balances, in a new head or after a stay.
#[derive(clap::Args)]
pub struct Args {
    /// The node's data folder, or a copy of the payout.csv in it. For --csv, any member's data folder or archive.
    path: PathBuf,
    /// In a data folder: the code of the asset to show [default: the coin].
    #[arg(long, value_name = "CODE", conflicts_with = "csv")]
    asset: Option<String>,
    #[command(flatten)]
    rows: rows::Args,
}

pub fn run(Args { path, asset, rows }: Args, out: Output) -> Result<()> {
    ensure!(path.exists(), "there is no file or folder named {}", path.display());
    if let Some(folder) = &rows.csv {
        return super::block_on(rows::write(&path, folder, &rows, out));
    }
    let code = asset.map(|it| it.to_uppercase()).filter(|it| *it != Unit::coin().code);
    let file = if path.is_dir() { path.join(Payout::file_name(code.as_deref())) } else { path };
    ensure!(
        file.exists(),
        "there is no {}: a running node writes it once its head's settlement is final",
        file.display()
    );
    let (payout, mut text) = (Payout::read(&file)?, String::new());
    let unit = payout.unit.clone().unwrap_or_default();
    for account in &payout.accounts {
        writeln!(text, "{:>20}  {}", unit.show(account.amount), account.address)?;
    }
    write!(
        text,
        "{:>20}  in all, by the final snapshot {}",
        unit.show(payout.total.amount),
        payout.snapshot
    )?;
    if let Some(entry) = payout.ledger_entry {
        write!(text, "\npaid to {}\nas main-ledger entry {entry}", payout.total.address)?;
    }
    out.result(&payout, text);
    Ok(())
}
