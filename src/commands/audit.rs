use std::path::PathBuf;

use headwater_bench::files::findings_in;
use headwater_bench::report::Report;

use crate::output::Output;

/// Check the histories of a bench run, and merge its hosts' results into one report.
#[derive(clap::Args)]
pub struct Args {
    /// One from each host, written by `headwater bench --history` or `--findings`.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    let findings = args.files.iter().map(|file| findings_in(file)).collect::<Result<_, _>>()?;
    conclude(&Report::new(findings, true)?, out)
}

/// Prints the report, and fails unless the run passed.
pub fn conclude(report: &Report, out: Output) -> anyhow::Result<()> {
    out.result(report, report);
    anyhow::ensure!(report.passed(), "{} did not pass", report.name);
    Ok(())
}
