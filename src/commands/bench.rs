use std::path::PathBuf;

use anyhow::Context;
use headwater_bench::report::Report;
use headwater_bench::run::{Cluster, Host, Options, Spread};
use headwater_bench::workload::Workload;
use headwater_bench::{audit, files};
use headwater_files::{Draft, Readers, Replaces};

use crate::output::Output;

/// Run a workload against real processes, audit what its clients saw, and report.
#[derive(clap::Args)]
pub struct Args {
    /// A workload, such as workloads/smoke.toml.
    file: PathBuf,
    /// Multiply rates, keys and entries by this.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Keep the processes' data and logs in this folder, instead of a temporary one.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Write all that this host saw to a file, for `headwater audit`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Write this host's audited results to a small file, for `headwater audit` to merge.
    #[arg(long, value_name = "FILE")]
    findings: Option<PathBuf>,
    /// Each member's `cores` setting. By default a host's cores are shared out.
    #[arg(long, value_name = "COUNT")]
    member_cores: Option<usize>,
    /// Each member's `history_mib` setting.
    #[arg(long, value_name = "MIB")]
    member_history_mib: Option<u64>,
    /// Give each member a watchtower, on this host.
    #[arg(long, conflicts_with = "hosts")]
    towers: bool,
    /// Run the members and the ledger with this build of `headwater`, to compare it with another.
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    #[command(flatten)]
    machines: Machines,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Across machines (the same on all hosts, but for --host-index)")]
struct Machines {
    /// NAME or NAME:FIRST_PORT, with commas between. The first runs the ledger.
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "secret"])]
    hosts: Vec<Host>,
    /// This host's place in the list, from 0.
    #[arg(long, requires = "hosts")]
    host_index: Option<usize>,
    /// Any text that outsiders don't know. The run's keys and tokens are made from it.
    #[arg(long, env = "HEADWATER_BENCH_SECRET", hide_env_values = true)]
    secret: Option<String>,
    /// What is dealt out over the hosts.
    #[arg(long, value_enum, default_value = "members", requires = "hosts")]
    spread: Spread,
    /// Give the first host members too.
    #[arg(long, requires = "hosts")]
    share_first_host: bool,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    let name = args.file.display();
    let text =
        std::fs::read_to_string(&args.file).with_context(|| format!("cannot read {name}"))?;
    Workload::parse(&text, args.scale).with_context(|| name.to_string())?;
    // Before the run, so that a bad path wastes none.
    let create = |path: &Option<PathBuf>| {
        let create =
            |path: &PathBuf| Draft::new(path, Readers::Anyone, Replaces::Earlier(files::is_output));
        path.as_ref().map(create).transpose()
    };
    let (history_file, findings_file) = (create(&args.history)?, create(&args.findings)?);
    let Machines { hosts, host_index, secret, spread, share_first_host } = args.machines;
    let cluster =
        |(this_host, secret)| Cluster { hosts, this_host, spread, share_first_host, secret };
    let binary = args.binary.map_or_else(std::env::current_exe, std::fs::canonicalize);
    let options = Options {
        workload: text,
        scale: args.scale,
        binary: binary.context("cannot find the program to run the members with")?,
        folder: args.dir,
        member_cores: args.member_cores,
        towers: args.towers,
        member_history_mib: args.member_history_mib,
        cluster: host_index.zip(secret).map(cluster),
    };

    let history = headwater_bench::run::run(&options, &|text| out.progress(text))?;
    out.progress("auditing");
    let findings = audit::audit(&history)?;
    let written = history_file
        .map_or(Ok(()), |it| files::write_history(it.file(), &history).and_then(|()| it.finish()))
        .and(findings_file.map_or(Ok(()), |it| {
            files::write_findings(it.file(), &findings).and_then(|()| it.finish())
        }));
    let report = Report::new(vec![findings], options.cluster.is_none())?;
    super::audit::conclude(&report, out)?;
    written.context("cannot write the history or the findings")
}
