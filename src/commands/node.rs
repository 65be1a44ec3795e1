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
    headwater_http::listen_for_hangups()?;
    super::end_start_at_signals()?;
    out.start_logging();
    headwater_node::run(&args.config, super::stop_signal).and_then(super::upgrade::give_way)
}
