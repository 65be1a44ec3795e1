//! Posts each incoming payment to the firm's own service, in order and at least once. Requests are
//! signed as the Standard Webhooks specification says.

mod delivered;

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use headwater_client::api::{ApiError, MAX_LIMIT};
use headwater_files::read_secret;
use headwater_format::Address;
use headwater_http::{client_builder, retry::Retry};
use headwater_wallet_engine::Standing;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::header::CONTENT_TYPE;
use serde_json::json;
use sha2::Sha256;
use tokio::time::sleep;
use tracing::error;

use crate::Time;
use crate::incoming::{self, Incoming};
use crate::questions::api_error;
use crate::state::ServiceState;

pub use delivered::Delivered;

const LEAST_SECRET_BYTES: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const FEED_WAIT: Duration = Duration::from_secs(5);
/// Between savings of the cursors, and between looks at whether this wallet is the one that pays.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Webhook {
    http: reqwest::Client,
    url: String,
    signer: Hmac<Sha256>,
}

/// Ends when the core does.
pub async fn deliver_all(service: &ServiceState) -> Option<()> {
    service.webhook()?.deliver_all(service).await;
    None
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

    async fn deliver_all(&self, service: &ServiceState) {
        let accounts = join_all(
            service
                .accounts
                .iter()
                .map(|(name, address)| self.deliver(service, (name, *address), None)),
        );
        tokio::select! { _ = accounts => {}, () = service.delivered.keep_saving() => {} }
    }

    /// For a former address of the account `name`, it ends after the snapshot `last`.
    async fn deliver(
        &self,
        service: &ServiceState,
        (name, address): (&str, Address),
        last: Option<u64>,
    ) -> Option<()> {
        let wait = if last.is_some() { Duration::ZERO } else { FEED_WAIT };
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
                delivered.get(address),
                MAX_LIMIT,
                wait,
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
                delivered.set(address, first.to_string());
                continue;
            }
            let Some(page) = reading.check(page).await else { continue };
            if !is_paying().await? {
                continue;
            }
            for payment in page.payments {
                if last.is_some_and(|last| payment.snapshot > last) {
                    return Some(());
                }
                self.finish_former(service, name, &payment).await?;
                while posting
                    .check(service.webhook()?.post(&payment, delivered).await)
                    .await
                    .is_none()
                {}
                delivered.set(address, payment.cursor);
            }
            delivered.set(address, page.next);
            if last.is_some() && page.caught_up {
                return Some(());
            }
        }
    }

    /// If `payment` is the first sweep from an address that the wallet no longer lists, posts what
    /// came in there until then. A thief could pay in more, have it credited, and take it back.
    async fn finish_former(
        &self,
        service: &ServiceState,
        name: &str,
        payment: &Incoming,
    ) -> Option<()> {
        let is_unfinished =
            |it: &Address| service.name_of(*it).is_none() && service.delivered.get(*it).is_some();
        if let Some(former) = payment.swept_from().filter(is_unfinished) {
            Box::pin(self.deliver(service, (name, former), Some(payment.snapshot))).await?;
            service.delivered.forget(former);
        }
        Some(())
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
