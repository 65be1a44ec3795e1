use std::io::{BufWriter, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_format::{Address, PublicKey};
use headwater_reconcile::{Archive, Bound, Format, Party, Source, Statement};

use super::client::NodeArgs;
use crate::output::Output;

/// Write a statement: opening balance, movements, closing balance, and their certificates.
///
/// It is CSV, or JSON with --json.
#[derive(clap::Args)]
pub struct Args {
    /// The account, as its exact address.
    #[arg(required_unless_present = "owner")]
    address: Option<Address>,
    /// Instead, all accounts of this public key.
    #[arg(long, value_name = "PUBLIC_KEY", conflicts_with = "address")]
    owner: Option<PublicKey>,
    /// Open just after this snapshot, or at this UTC date or RFC 3339 time [default: the oldest].
    #[arg(long, value_name = "SNAPSHOT|TIME")]
    from: Option<Bound>,
    /// Close there, likewise [default: the newest].
    #[arg(long, value_name = "SNAPSHOT|TIME")]
    to: Option<Bound>,
    /// Read this archive, and ask no member.
    #[arg(long, value_name = "FOLDER")]
    archive: Option<PathBuf>,
    /// The balance at --from, for an archive that does not start at snapshot 1.
    #[arg(long, value_name = "AMOUNT")]
    opening_balance: Option<u64>,
    /// Write to this file, whole or not at all [default: standard output].
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let party = args.address.map(Party::Address).or(args.owner.map(Party::Owner));
    let party = party.context("say whose: give an address or --owner")?;
    let source = match &args.archive {
        Some(folder) => Source::Archive(Archive::open(folder)?),
        None => Source::Member(args.node.client()?),
    };
    let (given, format) = (args.opening_balance, if out.json { Format::Json } else { Format::Csv });
    super::block_on(async {
        let statement = Statement::new(source, party, args.from, args.to).await?;
        let Some(path) = &args.out else {
            return statement.write(given, format, BufWriter::new(stdout())).await.map(drop);
        };
        let unwritable = || format!("cannot write {}", path.display());
        let draft = tempfile::NamedTempFile::new_in(Path::new(".").join(path).with_file_name(""));
        let draft = draft.with_context(unwritable)?;
        let totals = statement.write(given, format, BufWriter::new(draft.as_file())).await?;
        draft.as_file().sync_all().with_context(unwritable)?;
        draft.persist(path).with_context(unwritable)?;
        let text = format!(
            "wrote {}: {} at snapshot {}, {} movements, {} at snapshot {}",
            path.display(),
            totals.opening,
            totals.from,
            totals.movements,
            totals.closing,
            totals.to
        );
        out.result(&totals, text);
        Ok(())
    })
}
