//! Reads the certificates that a server shows. An HTTP client reports only the first.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};

use crate::endpoint::pinned;
use crate::{ServiceUrl, client_builder};

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Notes a chain, and trusts none. So the handshake ends there, and no request is sent.
#[derive(Debug, Default)]
struct Onlooker(OnceLock<Vec<CertificateDer<'static>>>);

/// The server's own comes first. They are not verified, so an expired one is read too. With no
/// `address`, it asks the first of the URL's that answers.
pub(crate) async fn shown_chain(
    url: &ServiceUrl,
    address: Option<SocketAddr>,
) -> Result<Vec<CertificateDer<'static>>> {
    let onlooker = Arc::new(Onlooker::default());
    let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(onlooker.clone())
        .with_no_client_auth();
    let client = pinned(client_builder(url, None)?.tls_backend_preconfigured(tls), url, address);
    let _refused = url.request(&client, reqwest::Method::HEAD).timeout(PROBE_TIMEOUT).send().await;
    onlooker.0.get().cloned().context("it showed no certificate")
}

fn distrust<T>() -> Result<T, Error> {
    Err(Error::General("this connection only looks at the certificates".into()))
}

impl ServerCertVerifier for Onlooker {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = [own].into_iter().chain(intermediates);
        self.0.get_or_init(|| chain.map(|one| one.clone().into_owned()).collect());
        distrust()
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        distrust()
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        distrust()
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        aws_lc_rs::default_provider().signature_verification_algorithms.supported_schemes()
    }
}
