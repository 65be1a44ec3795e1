//! One firm's wallet service, as a process.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use headwater_client::service::WalletService;
use headwater_devnet::{MemberId, Process};
use headwater_files::{Readers, replace, write_key};
use headwater_format::{Address, HeadId, SecretKey, Unit};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use super::{SET_UP_PATIENCE, old_ids};
use crate::run::Stage;
use crate::workload::Wallets;

pub const KEY_FILE: &str = "desk.key";
/// Each open call has a connection of its own.
const CALLS: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Firm {
    pub member: MemberId,
    pub account: Address,
    pub process: Process,
    pub calls: Semaphore,
    /// For its webhook, until the receiver takes it.
    pub listener: Mutex<Option<TcpListener>>,
    head: HeadId,
    url: Mutex<String>,
    token: String,
    http: reqwest::Client,
    binary: PathBuf,
    file: PathBuf,
    config: Value,
}

impl Firm {
    pub async fn start(stage: &Stage, settings: &Wallets, member: MemberId) -> Result<Self> {
        let (net, key) = (&stage.devnet, SecretKey::generate());
        let (plan, members) = (net.plan(), net.folder(member));
        let (folder, owner) = (folder_of(stage, member.member), net.address(member).owner);
        std::fs::create_dir(&folder)?;
        write_key(&folder.join(KEY_FILE), &key)?;
        let urls: Vec<_> = plan.machines(member).map(|it| it.api_url()).collect();
        let token_file = members.join("token");
        let mut config = json!({
            "journal": "journal",
            "manifest": members.join("manifest.json"),
            "ledger": plan.ledger_url(),
            "api": { "listen": "127.0.0.1:0", "tokens": [{ "file": token_file, "scope": "pay" }] },
            "members": [{ "url": urls.join(","), "token_file": token_file, "own": true }],
            "accounts": { "desk": { "key": KEY_FILE, "owner": owner } },
        });
        let mut listener = None;
        if let Some(webhook) = &settings.webhook {
            let address = listener.insert(TcpListener::bind("127.0.0.1:0").await?).local_addr()?;
            replace(&folder.join("secret"), key.public().to_string(), Readers::OwnerOnly)?;
            config["webhook"] = json!({
                "url": format!("http://{address}/"),
                "secret_file": "secret",
                "sub_accounts": true,
                "all_assets": true,
            });
            if webhook.batches {
                config["webhook"]["batches"] = json!(true);
            }
        }
        let (binary, file) = (stage.binary.clone(), folder.join("wallet.toml"));
        let firm = Self {
            member,
            account: Address::new(owner, Some(key.public())),
            process: command(&binary, &file, &["serve"]),
            calls: Semaphore::new(CALLS),
            listener: listener.into(),
            head: plan.manifests[member.head].head_id(),
            url: Mutex::default(),
            token: plan.member(member).token.clone(),
            http: headwater_http::client_builder(&urls[0], None)?.build()?,
            binary,
            file,
            config,
        };
        firm.init(&firm.config, &["init", "--first"]).await?;
        if settings.old_ids > 0 && member.member == settings.members[0] {
            block_in_place(|| {
                old_ids::add(&folder.join("journal"), firm.account, settings.old_ids)
            })?;
        }
        firm.restart().await?;
        let subs = Vec::from_iter(1..=settings.sub_accounts);
        firm.service()?.open_sub_accounts(None, &subs).await?;
        Ok(firm)
    }

    /// Starts it on an empty journal, at a member that it does not trust. Returns how long it takes
    /// until it pays.
    pub async fn rebuild(&self) -> Result<Duration> {
        self.process.kill();
        let mut config = self.config.clone();
        (config["journal"], config["members"][0]["own"]) = (json!("rebuilt"), json!(false));
        self.init(&config, &["init"]).await?;
        self.restart().await
    }

    async fn init(&self, config: &Value, init: &[&str]) -> Result<()> {
        std::fs::write(&self.file, toml::to_string(config)?)?;
        let init = command(&self.binary, &self.file, init);
        init.start()?;
        while init.pid().is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        ensure!(init.exit_status().is_some_and(|it| it.success()), "{}", init.log_tail());
        Ok(())
    }

    /// Kills it, if it runs. Returns how long it takes until it pays.
    pub async fn restart(&self) -> Result<Duration> {
        self.process.kill();
        // Its log names its port, which is new at each start.
        let earlier = (0..).map(|number| self.file.with_file_name(format!("serve-{number}.log")));
        if self.process.log().exists() {
            std::fs::rename(
                self.process.log(),
                { earlier }.find(|it| !it.exists()).expect("no end"),
            )?;
        }
        let began = Instant::now();
        self.process.start()?;
        while let Err(why) = self.require_paying().await {
            let may_come = self.process.pid().is_some() && began.elapsed() < SET_UP_PATIENCE;
            ensure!(may_come, "a wallet does not pay: {why:#}. {}", self.process.log_tail());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(began.elapsed())
    }

    async fn require_paying(&self) -> Result<()> {
        let log = std::fs::read_to_string(self.process.log())?;
        let url = |line| Some(serde_json::from_str::<Value>(line).ok()?["url"].as_str()?.into());
        *self.url.lock() = log.lines().find_map(url).context("it does not listen")?;
        self.request(Method::GET, "/readyz").send().await?.error_for_status()?;
        Ok(())
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", self.url.lock());
        self.http.request(method, url).bearer_auth(&self.token)
    }

    /// The command that writes the firm's statement as CSV, with its orders' ids.
    pub fn statement(&self, unit: &Unit) -> Command {
        let [member, token] =
            ["url", "token_file"].map(|it| self.config["members"][0][it].as_str().unwrap_or(""));
        let mut command = Command::new(&self.binary);
        command.env_clear().args(["statement", &self.account.to_string(), "--sub-accounts"]);
        command.args(["--asset", &unit.code, "--url", member, "--token-file", token]);
        let [manifest, ledger] =
            ["manifest", "ledger"].map(|it| self.config[it].as_str().unwrap_or(""));
        command.args(["--own-member", "--manifest", manifest, "--ledger", ledger]);
        command.args(["--wallet", &self.url.lock(), "--wallet-token-file", token]);
        command
    }

    pub fn service(&self) -> Result<WalletService> {
        Ok(WalletService::new(self.url.lock().as_str(), &self.token, None, self.head)?)
    }
}

pub fn folder_of(stage: &Stage, member: usize) -> PathBuf {
    stage.devnet.root().join(format!("wallet-{member}"))
}

fn command(binary: &Path, file: &Path, action: &[&str]) -> Process {
    let words = ["--json", "wallet"].iter().chain(action).chain(&["--config"]);
    let arguments = words.map(OsString::from).chain([file.into()]).collect();
    Process::new(binary, arguments, file.with_file_name(format!("{}.log", action[0])))
}
