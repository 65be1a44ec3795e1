use anyhow::Result;

use super::client::NodeArgs;
use crate::output::Output;

/// Change who leads this member's group, or who is in it. It needs an admin token.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Have another node lead.
    HandOver {
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Say that a node is gone for good. The group never takes it back.
    Retire {
        /// Its name in [group.nodes]. It must not be running.
        name: String,
        #[command(flatten)]
        node: NodeArgs,
    },
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let accepted = super::block_on(async {
        Ok(match args.action {
            Action::HandOver { node } => node.client()?.hand_over().await?,
            Action::Retire { name, node } => node.client()?.retire(name).await?,
        })
    })?;
    out.result(&accepted, &accepted.message);
    Ok(())
}
