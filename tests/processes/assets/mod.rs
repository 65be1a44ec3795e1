//! Other assets than the coin, and offers, from the ledger to a statement.

mod commands;
mod liars;
mod offers;
mod records;
mod rescues;
mod wallets;

use std::path::PathBuf;

use headwater_format::{Asset, Unit};
use serde_json::Value;

use crate::support::*;

const EUR: Asset = Asset(1);
const BOND: Asset = Asset(2);

fn with_assets() -> headwater_devnet::Spec {
    let mut spec = spec(2);
    let unit = |(asset, code, decimals): (_, &str, _)| Unit { asset, code: code.into(), decimals };
    spec.assets = [(EUR, "EUR", 2), (BOND, "BOND", 0)].map(unit).into();
    spec
}

/// Two members, who each have [`DEPOSIT`] of every asset. Commands run as the first.
struct Market {
    net: Net,
    folder: PathBuf,
    /// The options that reach its node, and those that also pay.
    node: String,
    payer: String,
}

impl Market {
    async fn new() -> Self {
        let net = Net::funded(with_assets()).await;
        net.deposit_in(&[EUR, BOND], &[0, 1].map(|at| (member(at), DEPOSIT))).await.unwrap();
        let node = format!("--url {} --token-file token", net.plan().member(member(0)).api_url());
        let payer =
            format!("{node} --key funds.key {} --ledger {}", net.naming(), net.plan().ledger_url());
        Self { folder: net.folder(member(0)), net, node, payer }
    }

    fn pay(&self, command: &str) -> Result<Value, String> {
        try_run(&self.folder, &format!("{command} {}", self.payer))
    }

    /// Of the coin, EUR and BOND.
    async fn balances(&self, at: usize) -> [u64; 3] {
        let of = async |asset| self.net.balance_in(member(at), asset).await.unwrap();
        [of(Asset::COIN).await, of(EUR).await, of(BOND).await]
    }

    /// Each line's kind, with its own and others' amount. The statement must verify.
    fn statement(&self, whose: &str) -> Vec<String> {
        run(
            &self.folder,
            &format!(
                "statement {whose} --out statement.json {} --ledger {}",
                self.node,
                self.net.plan().ledger_url()
            ),
        );
        run(&self.folder, "statement --verify statement.json --manifest manifest.json");
        let written = std::fs::read(self.folder.join("statement.json")).unwrap();
        let written: Value = serde_json::from_slice(&written).unwrap();
        let line =
            |it: &Value| ["kind", "amount", "others_amount"].map(|name| text(&it[name])).join(" ");
        written["movements"].as_array().unwrap().iter().map(line).collect()
    }
}
