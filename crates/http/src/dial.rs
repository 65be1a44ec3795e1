//! The client's side of the same rules.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use headwater_files::read_bytes;
use reqwest::{ClientBuilder, redirect};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;

use crate::ServiceUrl;
use crate::listener::IDLE_TIMEOUT;
use crate::names::SharedLookUps;
use crate::url::ip_of;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A client for the service at `url`. With a `ca_file` it trusts that alone, and otherwise the
/// system's authorities. Plain HTTP is only for loopback, as it would expose the token.
pub fn client_builder(url: impl Into<ServiceUrl>, ca_file: Option<&Path>) -> Result<ClientBuilder> {
    Ok(Dialler::new(&url.into(), ca_file)?.builder())
}

/// Reads the authorities once, and then makes clients without touching the disk.
#[derive(Clone)]
pub(crate) struct Dialler {
    tls: ClientConfig,
    is_loopback: bool,
}

impl Dialler {
    pub fn new(url: &ServiceUrl, ca_file: Option<&Path>) -> Result<Self> {
        let parsed = url.parsed()?;
        let is_loopback = parsed.host_str() == Some("localhost")
            || ip_of(&parsed).is_some_and(|ip| ip.is_loopback());
        ensure!(url.is_https() || is_loopback, "{url} would send the token unencrypted: use https");
        let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?;
        let tls = match ca_file {
            _ if !url.is_https() => tls.with_root_certificates(RootCertStore::empty()),
            Some(path) => tls.with_root_certificates(read_roots(path)?),
            None => tls.with_platform_verifier()?,
        };
        let mut tls = tls.with_no_client_auth();
        tls.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self { tls, is_loopback })
    }

    pub fn builder(&self) -> ClientBuilder {
        let builder = reqwest::Client::builder()
            .http1_only()
            .tls_backend_preconfigured(self.tls.clone())
            .redirect(redirect::Policy::none())
            .dns_resolver(SharedLookUps)
            .connect_timeout(CONNECT_TIMEOUT)
            // Below the server's, so that no request races with its closing.
            .pool_idle_timeout(IDLE_TIMEOUT / 2);
        if self.is_loopback { builder.no_proxy() } else { builder }
    }
}

fn read_roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    let mut read = || {
        let pem = read_bytes(path)?;
        CertificateDer::pem_slice_iter(&pem).try_for_each(|one| anyhow::Ok(roots.add(one?)?))
    };
    read().with_context(|| format!("cannot read the CA file {}", path.display()))?;
    ensure!(!roots.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(roots)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_never_goes_unencrypted_to_another_host() {
        for host in ["node.example", "192.0.2.1", "127.0.0.1.example", "localhost@node.example"] {
            let refusal = client_builder(&format!("http://{host}:7400"), None).unwrap_err();
            assert!(refusal.to_string().contains("unencrypted"), "{host}");
        }
        for url in ["http://localhost", "http://127.0.0.2", "http://[::1]", "https://a.example"] {
            assert!(client_builder(url, None).is_ok(), "{url}");
        }
    }
}
