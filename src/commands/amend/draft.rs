//! Makes the manifest that an operator asks for.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::Manifest;
use headwater_ledger_net::LedgerClient;
use headwater_node::require_new_keys_unused;

use crate::commands::card::read_card;
use crate::commands::manifest::head_asset;

#[derive(clap::Args)]
#[command(next_help_heading = "Changes")]
pub struct Changes {
    /// The card of a firm that joins, or a member's card with new keys. It can be repeated.
    #[arg(long, value_name = "FILE")]
    card: Vec<PathBuf>,
    /// The number of a member that leaves. It can be repeated.
    #[arg(long, value_name = "MEMBER")]
    leave: Vec<usize>,
    /// An asset to add, or a new smallest deposit for one: EUR or EUR=100.00. It can be repeated.
    #[arg(long, value_name = "CODE[=AMOUNT]")]
    asset: Vec<String>,
    /// A term of `headwater manifest new`, such as window-blocks=360. It can be repeated.
    #[arg(long, value_name = "NAME=VALUE")]
    term: Vec<String>,
}

impl Changes {
    pub async fn apply(&self, present: &Manifest, ledger: &LedgerClient) -> Result<Manifest> {
        let (mut next, last) = (present.amended(), present.members.len() - 1);
        ensure!(
            self.leave.iter().all(|&it| it <= last),
            "--leave: members are numbered from 0 to {last}"
        );
        next.members.retain(|card| self.leave.iter().all(|&it| present.members[it] != *card));
        for path in &self.card {
            let card = read_card(path)?.card;
            match next.member_funded_by(&card.keys.funds) {
                Some(member) => next.members[member] = card,
                None => next.members.push(card),
            }
        }
        for text in &self.asset {
            let asset = head_asset(&ledger.units().await?, text).context("--asset")?;
            match next.assets.iter_mut().find(|it| it.unit == asset.unit) {
                Some(listed) => *listed = asset,
                None => next.assets.push(asset),
            }
        }
        self.term.iter().try_for_each(|text| set_term(&mut next, text)).context("--term")?;
        next.check()?;
        next.may_replace(present).context("that cannot replace the head's manifest")?;
        require_new_keys_unused(ledger, &next).await?;
        Ok(next)
    }
}

fn set_term(Manifest { terms, .. }: &mut Manifest, text: &str) -> Result<()> {
    let (name, value) = text.split_once('=').context("write it as NAME=VALUE")?;
    let mut all = [
        ("window-blocks", &mut terms.window_blocks),
        ("dispute-fee", &mut terms.dispute_fee),
        ("stall-limit-blocks", &mut terms.stall_limit_blocks),
        ("min-deposit", &mut terms.min_deposit),
        ("max-entries", &mut terms.max_entries),
        ("checkpoint-transfers", &mut terms.checkpoint_transfers),
    ];
    let Some((_, term)) = all.iter_mut().find(|it| it.0 == name.replace('_', "-")) else {
        bail!("the terms are {}", all.map(|it| it.0).join(", "));
    };
    **term = value.parse().with_context(|| format!("{name} must be a whole number"))?;
    Ok(())
}
