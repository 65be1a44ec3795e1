//! A firm's wallets, and a caller of each.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::ensure;
use headwater_client::api::{MAX_LIMIT, PaymentKind, PaymentsQuery};
use headwater_devnet::{Process, Spec, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_http::Token;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

pub const FUNDS: u64 = 500_000;

/// Has one account of member 0's, which pays member 1. It stands for its first wallet.
pub struct Firm {
    first: Option<Service>,
    pub account: Address,
    pub config: Value,
    pub folder: TempDir,
    pub net: Net,
}

/// One `wallet serve`.
pub struct Service {
    pub process: Process,
    pub url: Mutex<String>,
    pub token: String,
    pub payee: Address,
    pub home: PathBuf,
    http: reqwest::Client,
}

impl Deref for Firm {
    type Target = Service;

    fn deref(&self) -> &Service {
        self.first.as_ref().expect("it has started")
    }
}

impl Firm {
    pub async fn start(funds: u64) -> Self {
        Self::prepare(funds).await.started().await
    }

    /// Starts no wallet, so that `config` can be changed.
    pub async fn prepare(funds: u64) -> Self {
        Self::prepare_in(spec(2), funds).await
    }

    pub async fn prepare_in(spec: Spec, funds: u64) -> Self {
        let (net, folder) = (Net::funded(spec).await, folder_for_processes());
        let (at, key, owner) = (folder.path(), SecretKey::generate(), net.address(member(0)).owner);
        let account = Address::new(owner, Some(key.public()));
        if funds > 0 {
            net.pay(member(0), Output::new(funds, account)).await.unwrap();
        }
        write_key(&at.join("desk.key"), &key).unwrap();
        Token::create(&at.join("token")).unwrap();
        let file = |index, name| net.folder(member(index)).join(name);
        let members = [0, 1].map(|index| {
            json!({ "url": net.plan().member(member(index)).api_url(), "token_file": file(index, "token") })
        });
        let config = json!({
            "journal": "journal",
            "manifest": file(0, "manifest.json"),
            "ledger": net.plan().ledger_url(),
            "api": { "listen": "127.0.0.1:0", "tokens": [{ "file": "../token", "scope": "pay" }] },
            "members": members,
            "accounts": { "desk": { "key": "../desk.key", "owner": owner } },
        });
        Self { first: None, account, config, folder, net }
    }

    pub async fn started(self) -> Self {
        Self { first: Some(self.serve("first", &self.config, init).await), ..self }
    }

    /// `prepare` gets the wallet's own folder, and must put a journal there.
    pub async fn serve(&self, name: &str, config: &Value, prepare: impl FnOnce(&Path)) -> Service {
        let folder = self.folder.path().join(name);
        let file = folder.join("wallet.toml");
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(&file, toml::to_string(config).unwrap()).unwrap();
        prepare(&folder);
        let arguments = ["--json", "wallet", "serve", "--config", file.to_str().unwrap()];
        let service = Service {
            process: background(&arguments, &folder.join("log")),
            url: Mutex::default(),
            token: Token::read(&self.folder.path().join("token")).unwrap().secret().into(),
            payee: self.net.address(member(1)),
            home: folder,
            http: headwater_http::client_builder("http://127.0.0.1", None)
                .unwrap()
                .build()
                .unwrap(),
        };
        service.learn_url().await;
        service
    }

    /// All members agree to it.
    pub async fn end(&self) {
        let head = self.net.plan().manifests[0].head_id();
        for index in [0, 1] {
            let client = self.net.client(member(index)).unwrap();
            persist(|| client.end(head)).await;
        }
    }

    /// What the head says that the payee got: each reference, with its transfer. Fails on a repeat.
    pub async fn received(&self) -> BTreeMap<String, Value> {
        let (client, mut all) = (self.net.client(member(1)).unwrap(), BTreeMap::new());
        let payee = self.net.address(member(1));
        let mut query = PaymentsQuery { limit: Some(MAX_LIMIT), ..Default::default() };
        loop {
            let page = client.payments(&payee, &query).await.unwrap();
            for payment in page.payments {
                if let PaymentKind::Received { reference, .. } = payment.kind {
                    let reference = String::from_utf8(reference).unwrap();
                    assert_eq!(
                        all.insert(reference.clone(), json!(payment.id)),
                        None,
                        "{reference}"
                    );
                }
            }
            if page.caught_up {
                return all;
            }
            query.from = Some(page.next);
        }
    }
}

/// Asks again after an error that says so. A busy machine can stall a head for longer than a call waits.
pub async fn persist<T, F>(ask: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, headwater_client::Error>>,
{
    let probe = || async {
        match ask().await {
            Err(error) if error.is_transient() => Err(error.into()),
            answer => Ok(answer),
        }
    };
    wait_for(None, probe).await.unwrap().unwrap()
}

/// Drops each connection.
pub async fn dead_url() -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    url
}

pub fn init(folder: &Path) {
    for serve in ["wallet serve", "wallet serve --check"] {
        assert_fails(folder, serve, "there is no journal");
    }
    assert!(run(folder, "wallet init --first")["accounts"]["desk"].is_string());
}

impl Service {
    async fn learn_url(&self) {
        let started: Value =
            serde_json::from_str(&wait_for_log(&self.process, "\"accounts\":").await).unwrap();
        *self.url.lock().unwrap() = text(&started["url"]).into();
    }

    pub async fn crash(&self) {
        self.crash_and(|_| {}).await;
    }

    pub async fn restart_with(&self, config: &Value) {
        let text = toml::to_string(config).unwrap();
        self.crash_and(|home| std::fs::write(home.join("wallet.toml"), text).unwrap()).await;
    }

    /// Returns at once.
    pub fn reload_with(&self, config: &Value) {
        std::fs::write(self.home.join("wallet.toml"), toml::to_string(config).unwrap()).unwrap();
        self.process.signal(headwater_devnet::Signal::HUP);
    }

    /// `meanwhile` gets the wallet's folder.
    pub async fn crash_and(&self, meanwhile: impl FnOnce(&Path)) {
        // The old port may become another program's.
        self.url.lock().unwrap().clear();
        self.process.kill();
        std::fs::remove_file(self.process.log()).unwrap();
        meanwhile(&self.home);
        self.process.start().unwrap();
        self.learn_url().await;
    }

    /// Tries until it gets a reply, as a gateway does.
    pub async fn call(&self, method: Method, path: &str, body: &Value) -> Value {
        let attempt = || async {
            let url = format!("{}{path}", self.url.lock().unwrap());
            let request = self.http.request(method.clone(), url).bearer_auth(&self.token);
            Ok(request.json(body).send().await?.json().await?)
        };
        wait_for(None, attempt).await.unwrap()
    }

    pub async fn until(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        is_it: impl Fn(&Value) -> bool,
    ) -> Value {
        let probe = || async {
            let reply = self.call(method.clone(), path, body).await;
            ensure!(is_it(&reply), "{path} says {reply}. {}", self.process.log_tail());
            Ok(reply)
        };
        wait_for(None, probe).await.unwrap()
    }

    pub fn order(&self, id: &str, amount: u64) -> Value {
        json!({ "id": id, "to": self.payee, "amount": amount.to_string(), "reference": id })
    }

    /// Returns at once.
    pub async fn submit(&self, id: &str, amount: u64) -> Value {
        self.call(Method::POST, "/v1/payments?wait_ms=0", &self.order(id, amount)).await
    }

    pub async fn pay(&self, id: &str, amount: u64) -> Value {
        self.until(Method::POST, "/v1/payments", &self.order(id, amount), |it| it["final"] == true)
            .await
    }

    /// For a head that has settled. The order has a date from before that.
    pub async fn pay_old(&self, id: &str, amount: u64) -> Value {
        let mut order = self.order(id, amount);
        order["created_at"] = json!(headwater_wallet::Time(1));
        self.until(Method::POST, "/v1/payments", &order, |it| it["final"] == true).await
    }

    pub async fn cancel(&self, id: &str) -> Value {
        self.call(Method::POST, &format!("/v1/payments/{id}/cancel?wait_ms=0"), &Value::Null).await
    }

    pub async fn status_when(&self, is_it: impl Fn(&Value) -> bool) -> Value {
        self.until(Method::GET, "/v1/status", &Value::Null, is_it).await
    }
}
