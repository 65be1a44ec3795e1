use anyhow::ensure;
use headwater_format::{Address, PublicKey};
use serde_json::json;

use crate::output::Output;

/// Print the address of an owner's public key, with or without an account key.
#[derive(clap::Args)]
pub struct Args {
    /// The public key that is paid when the head ends.
    owner: PublicKey,
    /// A public key that can spend from this address too.
    account: Option<PublicKey>,
}

pub fn run(Args { owner, account }: Args, out: Output) -> anyhow::Result<()> {
    let address = Address { owner, account };
    ensure!(!address.has_small_order_key(), "anyone could sign for that key: use one from keygen");
    out.result(&json!({ "address": address, "owner": owner, "account": account }), address);
    Ok(())
}
