mod changes;
mod draft;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use headwater_client::api::{Approval, LeaversRisk};
use headwater_files::{read_manifest, write_manifest};
use headwater_format::{Amounts, Manifest, Unit};
use headwater_ledger_net::Stamp;

use super::client::{LedgerArgs, NodeArgs, amount_in};
use crate::output::Output;

/// Change an open head's members, keys, terms or assets, while it goes on saving.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a manifest to replace the head's, and show what changes. Send it to the other firms.
    Propose {
        /// The file to make.
        file: PathBuf,
        #[command(flatten)]
        head: HeadArgs,
        #[command(flatten)]
        changes: draft::Changes,
    },
    /// Check a proposed manifest, and show its fingerprint and what it changes.
    Show {
        /// The proposed manifest.
        file: PathBuf,
    },
    /// Have this member propose the manifest. Once all do, it cannot be called off. It needs an admin token.
    Approve {
        /// The proposed manifest.
        file: PathBuf,
        /// The file's fingerprint, as the other firms have confirmed it.
        #[arg(long)]
        fingerprint: String,
        /// For a member that leaves: the most that it may still own then, as 100 or EUR=1.50. It can be repeated.
        #[arg(long, value_name = "[CODE=]AMOUNT")]
        most_owned: Vec<String>,
        /// For a member that leaves: go although it has `pending` transfers. Their clients must send them to another member.
        #[arg(long)]
        despite_pending: bool,
        /// For a member that leaves: go although too many deposits wait for it to see whether any pays it.
        #[arg(long)]
        despite_unseen_deposits: bool,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Take this member's approval back, unless all have agreed. It needs an admin token.
    TakeBack {
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Write the manifest that is in force, as the main ledger has it.
    Fetch {
        /// The file to make.
        file: PathBuf,
        #[command(flatten)]
        head: HeadArgs,
    },
}

#[derive(clap::Args)]
struct HeadArgs {
    /// Any manifest that the head has had.
    #[arg(long, value_name = "FILE", env = "HEADWATER_MANIFEST", default_value = "manifest.json")]
    manifest: PathBuf,
    #[command(flatten)]
    ledger: LedgerArgs,
}

impl HeadArgs {
    async fn in_force(&self) -> Result<Manifest> {
        let known = read_manifest(&self.manifest)?;
        let ledger = self.ledger.client()?.expecting(Stamp::known_from(&known, None));
        let head = ledger.newest_life(known.head_id()).await?;
        Ok(Manifest::clone(&head.context("the main ledger does not have this head")?.manifest))
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    super::block_on(async {
        let accepted = match args.step {
            Step::Show { file } => return changes::show(&read_manifest(&file)?, out),
            Step::Propose { file, head, changes } => {
                let manifest =
                    changes.apply(&head.in_force().await?, &head.ledger.client()?).await?;
                write_manifest(&file, &manifest)?;
                out.progress(format_args!("wrote {}", file.display()));
                return changes::show(&manifest, out);
            }
            Step::Fetch { file, head } => {
                let manifest = head.in_force().await?;
                write_manifest(&file, &manifest)?;
                let known = read_manifest(&head.manifest)?;
                if manifest.within_life_of(&known).edition() < manifest.edition() {
                    out.progress(
                        "the head has had a stay since your manifest. Whoever uses this one trusts \
                         that one of the members below is honest",
                    );
                }
                return super::manifest::show(&manifest, out);
            }
            Step::TakeBack { node } => node.client()?.take_back().await?,
            Step::Approve {
                file,
                fingerprint,
                most_owned,
                despite_pending,
                despite_unseen_deposits,
                node,
            } => {
                let manifest = read_manifest(&file)?;
                ensure!(
                    manifest.hash().fingerprint().eq_ignore_ascii_case(&fingerprint),
                    "nothing was done: {} has another fingerprint, so it is not the manifest that \
                     the firms have confirmed",
                    file.display()
                );
                let most_owned = amounts(&manifest, &most_owned).context("--most-owned")?;
                let despite = [
                    despite_pending.then_some(LeaversRisk::Pending),
                    despite_unseen_deposits.then_some(LeaversRisk::UnseenDeposits),
                ];
                let (manifest, despite) =
                    (manifest.alone(), despite.into_iter().flatten().collect());
                node.client()?.approve(&Approval { manifest, most_owned, despite }).await?
            }
        };
        out.result(&accepted, &accepted.message);
        Ok(())
    })
}

fn amounts(manifest: &Manifest, texts: &[String]) -> Result<Amounts> {
    let read = |text: &String| {
        let (unit, amount) = match text.split_once('=') {
            Some((code, amount)) => (Unit::find(&manifest.units(), code)?, amount),
            None => (Unit::coin(), text.as_str()),
        };
        Ok((unit.asset, amount_in(&unit, amount)?))
    };
    texts.iter().map(read).collect()
}
