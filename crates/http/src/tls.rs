//! A server's certificate and key.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use headwater_files::{Readers, read_bytes, read_secret, write_new};
use headwater_format::hash_of;
use rcgen::{CertificateParams, DnType, IsCa, KeyPair};
use rustls::client::verify_server_name;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::{Expiries, Expiry, expiry};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// PEM: the server's certificate, then any intermediates.
    pub certificate: PathBuf,
    /// PEM.
    pub key: PathBuf,
}

impl TlsFiles {
    /// Makes a key and a certificate for `hosts` (names or IP addresses), which does not expire.
    /// Clients take the certificate as their CA file. Files that exist are kept, and must fit.
    pub fn create_self_signed(&self, hosts: &[String]) -> anyhow::Result<()> {
        let names = hosts.iter().map(|host| {
            ServerName::try_from(host.as_str())
                .with_context(|| format!("no certificate can name the host {host:?}"))
        });
        let names = names.collect::<anyhow::Result<Vec<_>>>()?;
        if !self.certificate.exists() {
            if !self.key.exists() {
                write_new(&self.key, KeyPair::generate()?.serialize_pem(), Readers::OwnerOnly)?;
            }
            let key = KeyPair::from_pem(&read_secret(&self.key)?)
                .with_context(|| format!("{} is not a PEM private key", self.key.display()))?;
            // OpenSSL finds a trusted certificate by its subject and key id, and tries only the first.
            let (mut details, id) =
                (CertificateParams::new(hosts)?, hash_of("tls subject", &key.public_key_raw()));
            details
                .distinguished_name
                .push(DnType::CommonName, format!("headwater {:.32}", id.to_string()));
            (details.is_ca, details.use_authority_key_identifier_extension) =
                (IsCa::ExplicitNoCa, true);
            let certificate = details.self_signed(&key)?;
            write_new(&self.certificate, certificate.pem(), Readers::Anyone)?;
        }
        self.acceptor()?;
        let found = CertificateDer::from_pem_file(&self.certificate)?;
        let found = ParsedCertificate::try_from(&found)?;
        for (name, host) in names.iter().zip(hosts) {
            ensure!(
                verify_server_name(&found, name).is_ok(),
                "{} does not name {host}: remove it and its copies to have a new one made",
                self.certificate.display()
            );
        }
        Ok(())
    }

    /// Takes relative paths to start at `folder`.
    pub fn resolve_paths(&mut self, folder: &Path) {
        self.certificate = folder.join(&self.certificate);
        self.key = folder.join(&self.key);
    }

    /// Also notes when the certificate ends.
    pub(crate) fn load(&self, expiries: &watch::Sender<Expiries>) -> anyhow::Result<TlsAcceptor> {
        let acceptor = self.acceptor()?;
        expiry::note(expiries, "api", Expiry::of_certificate_file(&self.certificate)?);
        Ok(acceptor)
    }

    pub(crate) fn acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let (certificate, key) = (self.certificate.display(), self.key.display());
        let chain: Vec<_> = read_bytes(&self.certificate)
            .map_err(rustls::pki_types::pem::Error::Io)
            .and_then(|pem| CertificateDer::pem_slice_iter(&pem).collect())
            .with_context(|| format!("tls.certificate: cannot read {certificate} as PEM"))?;
        let secret =
            PrivateKeyDer::from_pem_slice(read_secret(&self.key).context("tls.key")?.as_bytes())
                .with_context(|| format!("tls.key: cannot read {key} as a PEM private key"))?;
        let provider = Arc::new(aws_lc_rs::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, secret)
            .with_context(|| format!("{certificate} is not a certificate for the key {key}"))?;
        Ok(Arc::new(config).into())
    }
}
