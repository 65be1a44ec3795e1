//! The client's side of the same rules.

use std::{net::IpAddr, path::Path, time::Duration};

use anyhow::{Context, bail, ensure};
use reqwest::{Certificate, ClientBuilder, Url, redirect};

use crate::listener::IDLE_TIMEOUT;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A client for the service at `url`. With a `ca_file` it trusts that alone, and otherwise the
/// system's authorities. Plain HTTP is only for loopback, as it would expose the token.
pub fn client_builder(url: &str, ca_file: Option<&Path>) -> anyhow::Result<ClientBuilder> {
    let not_a_url = || format!("{url} is not a URL like http://127.0.0.1:7400");
    let parsed = Url::parse(url).with_context(not_a_url)?;
    let builder = reqwest::Client::builder()
        .http1_only()
        .redirect(redirect::Policy::none())
        .dns_resolver(crate::AddressOrder::default())
        .connect_timeout(CONNECT_TIMEOUT)
        // Below the server's, so that no request races with its closing.
        .pool_idle_timeout(IDLE_TIMEOUT / 2);
    let builder = if is_loopback(&parsed) { builder.no_proxy() } else { builder };
    match (parsed.scheme(), ca_file) {
        // Trusting nobody saves loading the system's certificates.
        ("http", _) if is_loopback(&parsed) => Ok(builder.tls_certs_only([])),
        ("http", _) => bail!("{url} would send the token unencrypted: use https"),
        ("https", None) => Ok(builder),
        ("https", Some(path)) => {
            let unreadable = || format!("cannot read the CA file {}", path.display());
            let pem = std::fs::read(path).with_context(unreadable)?;
            let roots = Certificate::from_pem_bundle(&pem).with_context(unreadable)?;
            ensure!(!roots.is_empty(), "{} holds no PEM certificate", path.display());
            Ok(builder.tls_certs_only(roots))
        }
        _ => bail!(not_a_url()),
    }
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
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
