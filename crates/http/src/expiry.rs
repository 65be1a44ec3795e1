//! When certificates expire. An expired one at the watchtower or the ledger stops the head.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::shown_chain::shown_chain;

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
pub struct Dependency {
    pub url: String,
    pub ca_file: Option<PathBuf>,
}

impl Expiry {
    /// Of the first link to end. A client needs each subject, and takes any issue of it that is valid.
    fn of_chain(chain: &[CertificateDer]) -> Result<Self> {
        by_subject(chain)?.into_values().min().context("it has no certificate")
    }

    /// Of a server's own certificate and its intermediates.
    pub fn of_certificate_file(path: &Path) -> Result<Self> {
        in_file(path, Self::of_chain)
    }

    /// Of the one that lasts longest: the file may hold an old certificate beside its successor.
    pub fn of_ca_file(path: &Path) -> Result<Self> {
        in_file(path, |all| by_subject(all)?.into_values().max().context("it has no certificate"))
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

/// The latest end for each subject. The first certificate counts apart, as it alone has the key.
fn by_subject(all: &[CertificateDer]) -> Result<BTreeMap<(bool, Vec<u8>), Expiry>> {
    let mut ends = BTreeMap::new();
    for (place, one) in all.iter().enumerate() {
        let (_, parsed) = x509_parser::parse_x509_certificate(one)?;
        let end = Expiry(parsed.validity().not_after.timestamp());
        let latest = ends.entry((place == 0, parsed.subject().as_raw().to_vec())).or_insert(end);
        *latest = end.max(*latest);
    }
    Ok(ends)
}

fn in_file(path: &Path, end_of: fn(&[CertificateDer]) -> Result<Expiry>) -> Result<Expiry> {
    let read = || {
        let all: Vec<_> = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
        ensure!(!all.is_empty(), "it holds no PEM certificate");
        end_of(&all)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl Dependency {
    /// Of the first to end, among the certificates that it shows now and the CA file.
    async fn expiry(&self) -> Result<Expiry> {
        let (shown, ca_file) = (shown_chain(&self.url).await?, self.ca_file.clone());
        // The file's disk may hang, and this thread has other work.
        let trusted = spawn_blocking(move || ca_file.as_deref().map(Expiry::of_ca_file)).await?;
        let shown = Expiry::of_chain(&shown)?;
        Ok(trusted.transpose()?.map_or(shown, |trusted| trusted.min(shown)))
    }

    /// Keeps its entry in `expiries` current. One that cannot be reached keeps its last.
    pub(crate) async fn watch(self, expiries: watch::Sender<Expiries>) {
        let mut backoff = crate::retry::Backoff::new(PROBE_INTERVAL);
        loop {
            match self.expiry().await {
                Ok(expiry) => {
                    note(&expiries, &self.url, expiry);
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
