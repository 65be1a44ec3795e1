use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use headwater_files::read_manifest;
use headwater_format::{Address, HeadId, PublicKey};
use serde_json::json;

use super::client::NodeArgs;
use crate::output::Output;

/// Print the address of an owner's public key, with or without an account key.
///
/// It names the head of --manifest, or else of the member, and cannot be paid in another.
#[derive(clap::Args)]
pub struct Args {
    /// The public key that is paid when the head ends.
    owner: PublicKey,
    /// A public key that can spend from this address too.
    account: Option<PublicKey>,
    /// Name this head, and ask no member.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Name no head: for the main ledger.
    #[arg(long)]
    plain: bool,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { owner, account, .. } = args;
    let address = Address::new(owner, account);
    ensure!(!address.has_small_order_key(), "anyone could sign for that key: use one from keygen");
    let named = head(&args)?.map(|head| address.named(head));
    let report =
        json!({ "address": address, "head_address": named, "owner": owner, "account": account });
    out.result(&report, named.unwrap_or(address.into()));
    Ok(())
}

fn head(args: &Args) -> Result<Option<HeadId>> {
    if args.plain {
        return Ok(None);
    }
    if let Some(file) = &args.manifest {
        return Ok(Some(read_manifest(file)?.head_id()));
    }
    let asking = async { Ok(Some(args.node.client()?.manifest().await?.head_id())) };
    super::block_on(asking).context("cannot learn the head: give --manifest, or --plain")
}
