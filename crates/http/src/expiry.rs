//! When certificates expire. An expired one at the watchtower or the ledger stops the head.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use headwater_files::read_bytes;
use headwater_threads::blocking;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::sync::watch;

use crate::shown_chain::shown_chain;
use crate::{ServiceUrl, names};

const DAY_S: i64 = 86_400;
const WARNING_DAYS: i64 = 21;
/// Also the longest that a renewed certificate of another service goes unnoticed.
const PROBE_INTERVAL: Duration = Duration::from_secs(600);

/// The last second at which a certificate is valid, in Unix time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry(pub i64);

/// By the setting or the URL that leads to the certificate.
pub type Expiries = BTreeMap<String, Expiry>;

/// A service that this one calls.
#[derive(Clone)]
pub struct Dependency {
    pub url: ServiceUrl,
    pub ca_file: Option<PathBuf>,
}

/// What a certificate says of its place in a chain.
struct Link {
    subject: Vec<u8>,
    issuer: Vec<u8>,
    end: Expiry,
}

impl Expiry {
    /// Of the first link to end on a client's path, which leads from the server's own certificate to
    /// an authority in `trusted`. None stands for clients whose authorities are not known here.
    fn of_chain(mut chain: Vec<Link>, trusted: Option<&[Link]>) -> Result<Self> {
        ensure!(!chain.is_empty(), "it has no certificate");
        let Link { mut issuer, mut end, .. } = chain.remove(0);
        // A client takes a root from its own store, and any issue of the rest that is valid.
        chain.retain(|link| link.subject != link.issuer);
        chain.sort_by_key(|link| link.end);
        let mut issues: BTreeMap<_, _> =
            chain.into_iter().map(|link| (link.subject.clone(), link)).collect();
        for step in 0.. {
            let is_trusted = trusted.is_some_and(|all| all.iter().any(|it| it.subject == issuer));
            let Some(link) = issues.remove(&issuer).filter(|_| !is_trusted) else { break };
            // Up here a root's old cross-certificate looks just like an intermediate.
            if step > 0 && trusted.is_none() && link.end.has_passed() {
                tracing::warn!(
                    "a certificate high in a chain has expired: only clients that trust its \
                     subject directly can connect"
                );
                break;
            }
            (issuer, end) = (link.issuer, end.min(link.end));
        }
        Ok(end)
    }

    /// Of a server's own certificate and its intermediates.
    pub fn of_certificate_file(path: &Path) -> Result<Self> {
        Self::of_chain(links_in(path)?, None)
    }

    pub fn of_ca_file(path: &Path) -> Result<Self> {
        Self::of_authorities(&links_in(path)?)
    }

    /// Of the one that lasts longest: a file may hold an old certificate beside its successor.
    fn of_authorities(all: &[Link]) -> Result<Self> {
        all.iter().map(|link| link.end).max().context("it has no certificate")
    }

    /// None while it has long to go.
    pub fn warning(self) -> Option<String> {
        let days = self.seconds_left().div_euclid(DAY_S);
        (days < WARNING_DAYS).then(|| match days {
            ..0 => "has expired: renew it".into(),
            _ => format!("expires within {} days: renew it", days + 1),
        })
    }

    pub fn has_passed(self) -> bool {
        self.seconds_left() < 0
    }

    fn seconds_left(self) -> i64 {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.0.saturating_sub(now.as_secs() as i64)
    }
}

fn links(all: &[CertificateDer]) -> Result<Vec<Link>> {
    let link = |one: &CertificateDer| {
        let (_, parsed) = x509_parser::parse_x509_certificate(one)?;
        Ok(Link {
            subject: parsed.subject().as_raw().to_vec(),
            issuer: parsed.issuer().as_raw().to_vec(),
            end: Expiry(parsed.validity().not_after.timestamp()),
        })
    };
    all.iter().map(link).collect()
}

fn links_in(path: &Path) -> Result<Vec<Link>> {
    let read = || {
        let pem = read_bytes(path)?;
        let all: Vec<_> = CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?;
        ensure!(!all.is_empty(), "it holds no PEM certificate");
        links(&all)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl Dependency {
    async fn expiry(&self) -> Result<Expiry> {
        let url = self.url.parsed()?;
        let (host, port) = (url.host_str(), url.port_or_known_default());
        let name = format!("{}:{}", host.unwrap_or_default(), port.unwrap_or_default());
        self.expiry_at(&names::look_up(&name).await.unwrap_or_default()).await
    }

    /// Of the first to end, among the certificates that its gateways show now and the CA file. A
    /// standby's must be sound before it is needed.
    async fn expiry_at(&self, addresses: &[SocketAddr]) -> Result<Expiry> {
        let mut addresses: Vec<_> = addresses.iter().copied().map(Some).collect();
        // A proxy may know a name that does not resolve here.
        addresses.resize(addresses.len().max(1), None);
        let shown = join_all(addresses.into_iter().map(|it| shown_chain(&self.url, it))).await;
        let ca_file = self.ca_file.clone();
        // The file's disk may hang, and this thread has other work.
        let trusted = blocking(move || ca_file.as_deref().map(links_in)).await.transpose()?;
        let end = |chain: Result<Vec<_>>| Expiry::of_chain(links(&chain?)?, trusted.as_deref());
        let shown = shown.into_iter().flat_map(end).min().context("it showed no certificate")?;
        Ok(shown.min(trusted.map_or(Ok(shown), |all| Expiry::of_authorities(&all))?))
    }

    /// Keeps its entry in `expiries` current. One that cannot be reached keeps its last.
    pub(crate) async fn watch(self, expiries: watch::Sender<Expiries>) {
        let mut backoff = crate::retry::Backoff::new(PROBE_INTERVAL);
        loop {
            match self.expiry().await {
                Ok(expiry) => {
                    note(&expiries, &self.url.to_string(), expiry);
                    tokio::time::sleep(PROBE_INTERVAL).await;
                }
                Err(_) => backoff.wait().await,
            }
        }
    }
}

pub(crate) fn note(expiries: &watch::Sender<Expiries>, name: &str, expiry: Expiry) {
    expiries.send_modify(|all| _ = all.insert(name.into(), expiry));
    if let Some(warning) = expiry.warning() {
        tracing::warn!("the certificate of {name} {warning}");
    }
}

#[cfg(test)]
mod tests {
    use headwater_files::{Readers, replace};
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;
    use crate::{Listener, TlsFiles};

    async fn gateway(folder: &Path, until_year: i32) -> SocketAddr {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.not_after = date_time_ymd(until_year, 1, 1);
        let tls = TlsFiles { certificate: folder.join("own.pem"), key: folder.join("own.key") };
        std::fs::write(&tls.certificate, params.self_signed(&key).unwrap().pem()).unwrap();
        replace(&tls.key, key.serialize_pem(), Readers::OwnerOnly).unwrap();
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), Some(&tls)).await.unwrap();
        let address = listener.address();
        tokio::spawn(listener.serve(axum::Router::new(), 4, std::future::pending()));
        address
    }

    #[tokio::test]
    async fn the_certificate_of_each_address_of_a_name_counts() {
        let folder = tempfile::tempdir().unwrap();
        let both = [gateway(folder.path(), 2200).await, gateway(folder.path(), 2100).await];
        let ledger = Dependency { url: "https://localhost".into(), ca_file: None };
        let end = Expiry(date_time_ymd(2100, 1, 1).unix_timestamp());
        assert_eq!(ledger.expiry_at(&both).await.unwrap(), end);
    }
}
