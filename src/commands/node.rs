use std::path::PathBuf;

use headwater_node::Setup;
use serde_json::json;

use crate::output::Output;

/// Run one member of a head, until SIGTERM or Ctrl-C.
#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML file. `headwater configure` writes one.
    #[arg(default_value = "node.toml")]
    config: PathBuf,
    /// Only check the file, and the manifest, keys, tokens and certificates that it names.
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    if args.check {
        let Setup { config, manifest, member, .. } = headwater_node::check(&args.config)?;
        let warnings = config.check_certificates()?;
        warnings.iter().for_each(|warning| out.progress(format_args!("warning: {warning}")));
        let head = manifest.head_id();
        let text = format!("{} is good: member {member} of head {head}", args.config.display());
        out.result(&json!({ "head": head, "member": member, "warnings": warnings }), text);
        return Ok(());
    }
    let fuel_key = || Ok(headwater_node::starting_setup(&args.config)?.0.fuel_key);
    super::upgrade::run_guard(out, fuel_key, || match crate::arguments::is_trial() {
        true => headwater_node::check_start(&args.config).map(|()| None),
        false => headwater_node::run(&args.config, super::stop_signal),
    })
}
