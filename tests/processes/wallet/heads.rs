//! A firm that is in one head after another.

use std::path::{Path, PathBuf};

use headwater_client::api::Condition;
use headwater_devnet::{MemberId, Spec, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, HeadAddress, HeadId, Output, SecretKey};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service, persist};
use crate::support::*;

pub const NEXT: MemberId = MemberId { head: 1, member: 0 };

pub(super) fn in_head(head: usize) -> MemberId {
    MemberId { head, member: 0 }
}

impl Firm {
    pub(super) fn head(&self, head: usize) -> HeadId {
        self.net.plan().manifests[head].head_id()
    }

    pub(super) fn config_in(&self, head: usize) -> Value {
        let (mut config, folder) = (self.config.clone(), self.net.folder(in_head(head)));
        let url = self.net.plan().member(in_head(head)).api_url();
        config["manifest"] = json!(folder.join("manifest.json"));
        config["members"] = json!([{ "url": url, "token_file": folder.join("token") }]);
        config
    }

    pub(super) fn home_with(&self, name: &str, config: &Value) -> PathBuf {
        let home = self.folder.path().join(name);
        std::fs::create_dir(&home).unwrap();
        std::fs::write(home.join("wallet.toml"), toml::to_string(config).unwrap()).unwrap();
        home
    }

    pub(super) fn owner_key(&self) -> String {
        self.net.folder(member(0)).join("funds.key").display().to_string()
    }

    /// Runs a command as the first member of that head.
    pub(super) fn run_in(&self, head: usize, command: &str) -> Result<Value, String> {
        let url = self.net.plan().member(in_head(head)).api_url();
        try_run(
            &self.net.folder(in_head(head)),
            &format!(
                "{command} --url {url} --token-file token --ledger {}",
                self.net.plan().ledger_url()
            ),
        )
    }

    pub(super) async fn close(&self, head: usize) {
        let client = self.net.client(in_head(head)).unwrap();
        persist(|| client.close(self.head(head))).await;
        self.wait_until_settled(head).await;
    }

    pub(super) async fn wait_until_settled(&self, head: usize) {
        let is_settled = || async {
            let header = self.net.ledger_client().settled_header(self.head(head)).await?;
            header.ok_or(anyhow::anyhow!("the head has not settled"))
        };
        wait_for(None, is_settled).await.unwrap();
    }

    /// The command that makes a journal for a head after its first.
    pub(super) fn init_after(&self) -> String {
        format!("wallet init --after-head {}", self.head(0))
    }

    /// A new account of the same owner's, with the file of a wallet that has it in that head.
    pub(super) fn new_account_in(&self, head: usize) -> (Address, Value) {
        let (key, mut config) = (SecretKey::generate(), self.config_in(head));
        write_key(&self.folder.path().join("new.key"), &key).unwrap();
        config["accounts"]["desk"]["key"] = json!("../new.key");
        (Address::new(self.account.owner, Some(key.public())), config)
    }

    /// The command that writes the first head's balances as payments to that account.
    pub(super) fn rows_to(&self, to: HeadAddress) -> String {
        let (data, ledger) = (self.net.data_folder(member(0)), self.net.plan().ledger_url());
        format!("payout {} --csv rows --to {}={to} --ledger {ledger}", data.display(), self.account)
    }

    /// The commands that pay those `rows` in that head: each asset's deposit, and then its files.
    pub(super) fn steps_to_restore(&self, head: usize, rows: &Value) -> Vec<String> {
        let (plan, folder) = (self.net.plan(), self.net.folder(in_head(head)));
        let common = format!(
            "--key {} --url {} --token-file {} --ledger {} --manifest {} --timeout 600",
            self.owner_key(),
            plan.member(in_head(head)).api_url(),
            folder.join("token").display(),
            plan.ledger_url(),
            folder.join("manifest.json").display()
        );
        let (carrier, mut steps) = (text(&rows["carrier"]), Vec::new());
        for asset in rows["assets"].as_array().unwrap() {
            let [code, amount, id] = ["code", "amount", "deposit_id"].map(|it| text(&asset[it]));
            steps
                .push(format!("deposit {amount} --asset {code} --to {carrier} --id {id} {common}"));
            for file in asset["files"].as_array().unwrap().iter().map(text) {
                steps.push(format!("pay --csv {file} --asset {code} --from {carrier} {common}"));
            }
        }
        steps
    }

    /// A wallet that begins in the next head.
    pub(super) async fn serve_next(&self, config: &Value) -> Service {
        self.wait_until_settled(0).await;
        self.serve("next", config, |home| _ = run_past_stalls(home, &self.init_after()).unwrap())
            .await
    }
}

/// For a `wallet init`, which gives up after some seconds with no word from the head or the ledger.
pub fn run_past_stalls(home: &Path, command: &str) -> Result<Value, String> {
    let stalls =
        ["wait until a member answers", "not been heard lately", "is not saving", "timed out"];
    let is_over = |it: &Result<_, String>| {
        !it.as_ref().is_err_and(|why| stalls.iter().any(|stall| why.contains(stall)))
    };
    let mut runs = std::iter::repeat_with(|| try_run(home, command)).take(30);
    runs.find(is_over).expect("the stall ends")
}

pub(super) async fn ended(wallet: &Service, path: &str, order: Value) -> Value {
    wallet.until(Method::POST, path, &order, |it| it["final"] == true).await
}

/// Has paid "wage" in its first head. The configuration is for the next head.
pub async fn firm_of_two_heads() -> (Firm, Value, Value) {
    let mut firm = Firm::prepare_in(Spec { heads: vec![2, 2], ..spec(2) }, FUNDS).await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (firm, file) = (firm.started().await, |net: &Net, name| net.folder(NEXT).join(name));
    firm.net.pay(NEXT, Output::new(FUNDS, firm.account)).await.unwrap();
    let (paid, mut config) = (firm.pay("wage", 250).await, firm.config.clone());
    config["manifest"] = json!(file(&firm.net, "manifest.json"));
    let url = firm.net.plan().member(NEXT).api_url();
    config["members"] = json!([{ "url": url, "token_file": file(&firm.net, "token") }]);
    (firm, config, paid)
}

pub async fn settle(firm: &Firm) {
    firm.end().await;
    firm.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
}

/// Sends it until the wallet has a last word, or says that it will have none.
pub async fn send_dated(wallet: &Service, id: &str, created_at: Option<Time>) -> Value {
    let mut order = wallet.order(id, 7);
    order["created_at"] = json!(created_at);
    let is_over =
        |it: &Value| it["final"] == true || is_sent_on(it) || it["error"]["code"] == "pruned";
    wallet.until(Method::POST, "/v1/payments", &order, is_over).await
}

pub fn is_sent_on(reply: &Value) -> bool {
    reply["error"]["message"].as_str().is_some_and(|it| it.contains("the next head"))
}
