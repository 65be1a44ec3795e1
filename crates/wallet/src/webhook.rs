//! Posts each incoming payment to the firm's own service, in order and at least once. Requests are
//! signed as the Standard Webhooks specification says.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use headwater_client::api::{ApiError, MAX_LIMIT};
use headwater_files::{Readers, read_json, read_secret, replace};
use headwater_format::{Address, Hash, hash_of};
use headwater_http::{client_builder, retry::Retry};
use headwater_wallet_engine::Standing;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::header::CONTENT_TYPE;
use serde_json::json;
use sha2::Sha256;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::error;

use crate::Time;
use crate::incoming::{self, Incoming};
use crate::questions::api_error;
use crate::state::ServiceState;

const CURSORS_FILE: &str = "webhook.json";
const LEAST_SECRET_BYTES: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const FEED_WAIT: Duration = Duration::from_secs(5);
/// Between savings of the cursors, and between looks at whether this wallet is the one that pays.
const INTERVAL: Duration = Duration::from_secs(1);

pub struct Webhook {
    http: reqwest::Client,
    url: String,
    signer: Hmac<Sha256>,
}

/// How far each account's payments have been posted. If it is lost, they are posted again.
pub struct Delivered {
    path: PathBuf,
    cursors: Mutex<BTreeMap<String, String>>,
    pub posted: AtomicU64,
    pub failures: AtomicU64,
}

impl Webhook {
    pub fn new(url: &str, secret_file: &Path, ca_file: Option<&Path>) -> Result<Self> {
        let text = read_secret(secret_file)?;
        let secret =
            BASE64_STANDARD.decode(text.trim().trim_start_matches("whsec_")).unwrap_or_default();
        ensure!(
            secret.len() >= LEAST_SECRET_BYTES,
            "{} needs at least {LEAST_SECRET_BYTES} bytes in Base64, as from `openssl rand -base64 32`",
            secret_file.display()
        );
        let http = client_builder(url, ca_file)?.timeout(TIMEOUT).build()?;
        Ok(Self { http, url: url.into(), signer: Hmac::new_from_slice(&secret)? })
    }

    /// Ends when the core does.
    pub async fn deliver_all(&self, service: &ServiceState) {
        let accounts = join_all(
            service.accounts.iter().map(|(name, address)| self.deliver(service, name, *address)),
        );
        tokio::select! { _ = accounts => {}, () = service.delivered.keep_saving() => {} }
    }

    async fn deliver(&self, service: &ServiceState, name: &str, address: Address) -> Option<()> {
        let (mut reading, mut posting) =
            (Retry::new("the feed", INTERVAL), Retry::new("the webhook", LONGEST_PAUSE));
        let (delivered, is_paying) =
            (&service.delivered, || service.core.inspect(|it| it.standing() == Standing::Current));
        loop {
            if !is_paying().await? {
                sleep(INTERVAL).await;
                continue;
            }
            let page = incoming::read(
                &service.core.members,
                (name, address),
                delivered.get(name),
                MAX_LIMIT,
                FEED_WAIT,
            )
            .await;
            if let Some(&ApiError { history_from: Some(first), .. }) =
                page.as_ref().err().and_then(api_error)
            {
                error!(
                    account = name,
                    first,
                    "the webhook misses what came in before this snapshot: that history is gone"
                );
                delivered.set(name, first.to_string());
                continue;
            }
            let Some(page) = reading.check(page).await else { continue };
            if !is_paying().await? {
                continue;
            }
            for payment in page.payments {
                while posting.check(self.post(&payment, delivered).await).await.is_none() {}
                delivered.set(name, payment.cursor);
            }
            delivered.set(name, page.next);
        }
    }

    async fn post(&self, payment: &Incoming, delivered: &Delivered) -> Result<()> {
        let (id, seconds) = (payment.entry.to_string(), Time::now().0 / 1000);
        let body = json!({ "type": "payment.incoming", "data": payment }).to_string();
        let signature =
            self.signer.clone().chain_update(format!("{id}.{seconds}.{body}")).finalize();
        let request = (self.http.post(&self.url).header(CONTENT_TYPE, "application/json"))
            .header("webhook-id", id)
            .header("webhook-timestamp", seconds)
            .header(
                "webhook-signature",
                format!("v1,{}", BASE64_STANDARD.encode(signature.into_bytes())),
            );
        // The URL may hold a secret, and errors are logged.
        let status = request
            .body(body)
            .send()
            .await
            .map(|it| it.status())
            .map_err(reqwest::Error::without_url);
        let is_taken = status.as_ref().is_ok_and(|status| status.is_success());
        if is_taken { &delivered.posted } else { &delivered.failures }.fetch_add(1, Relaxed);
        let status = status?;
        ensure!(is_taken, "it answers {status}");
        Ok(())
    }
}

impl Delivered {
    /// Adds to `damage` if the file is bad.
    pub fn read(journal: &Path, damage: &mut Vec<String>) -> Self {
        let path = journal.join(CURSORS_FILE);
        let read = || {
            let (cursors, sum) = read_json(&path)?;
            (checksum(&cursors) == sum).then_some(cursors).context("it fails its checksum")
        };
        let cursors = path.exists().then(read).transpose().unwrap_or_else(|why| {
            damage.push(format!(
                "{CURSORS_FILE} is bad ({why:#}), so every incoming payment is posted again"
            ));
            None
        });
        Self {
            path,
            cursors: Mutex::new(cursors.unwrap_or_default()),
            posted: 0.into(),
            failures: 0.into(),
        }
    }

    pub fn get(&self, account: &str) -> Option<String> {
        self.all().get(account).cloned()
    }

    pub fn set(&self, account: &str, cursor: String) {
        self.all().insert(account.into(), cursor);
    }

    fn all(&self) -> std::sync::MutexGuard<'_, BTreeMap<String, String>> {
        self.cursors.lock().expect("nothing panics under the lock")
    }

    async fn keep_saving(&self) {
        let (mut saved, mut retry) = (self.all().clone(), Retry::new(CURSORS_FILE, LONGEST_PAUSE));
        loop {
            sleep(INTERVAL).await;
            let (cursors, path) = (self.all().clone(), self.path.clone());
            if cursors != saved {
                let text = json!((&cursors, checksum(&cursors))).to_string();
                let writing = spawn_blocking(move || replace(&path, text, Readers::OwnerOnly));
                if retry.check(async { writing.await? }.await).await.is_some() {
                    saved = cursors;
                }
            }
        }
    }
}

fn checksum(cursors: &BTreeMap<String, String>) -> Hash {
    hash_of("webhook cursors", cursors)
}
