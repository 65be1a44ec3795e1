use std::path::PathBuf;

use headwater_files::{read_key, write_key};
use headwater_format::{Address, SecretKey};
use serde_json::json;

use crate::output::Output;

/// Make a secret key file, and print its public key and address.
#[derive(clap::Args)]
pub struct Args {
    /// The file to make. Only you can read it. An existing file is never overwritten.
    file: PathBuf,
    /// Make nothing: print the public key and address of an existing file.
    #[arg(long)]
    show: bool,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    if !args.show {
        write_key(&args.file, &SecretKey::generate())?;
    }
    let key = read_key(&args.file)?.public();
    let (file, address) = (args.file.display().to_string(), Address::owner_only(key));
    out.result(
        &json!({ "file": file, "public_key": key, "address": address }),
        format_args!(
            "file        {file}\npublic key  {key}\naddress     {address}\n\n\
             That is for the main ledger. For one to be paid at in a head, run `headwater address`."
        ),
    );
    Ok(())
}
