//! The TLS certificates that a node shows and relies on.

use std::path::PathBuf;

use anyhow::{Result, bail};
use headwater_http::{Dependency, Expiry};

use crate::{Config, tower};

impl Config {
    /// A reload may have changed which file is trusted for the ledger.
    pub(crate) fn dependencies(&self, ledger_ca_file: Option<PathBuf>) -> Vec<Dependency> {
        let ledgers = self.ledger.iter().map(|url| (url.clone(), ledger_ca_file.clone()));
        let tower = self.tower.iter().map(tower::current).map(|it| (it.url, it.ca_file));
        let all = ledgers.chain(tower).flat_map(|(urls, ca_file)| {
            urls.each().into_iter().map(move |url| Dependency { url, ca_file: ca_file.clone() })
        });
        all.collect()
    }

    /// Fails if a certificate in its files has expired, and warns of those that soon will.
    pub fn check_certificates(&self) -> Result<Vec<String>> {
        let own = self.api.tls.as_ref().map(|tls| Expiry::of_certificate_file(&tls.certificate));
        let tower = self.tower.as_ref().and_then(|tower| tower.ca_file.as_deref());
        let mut warnings = Vec::new();
        for (field, expiry) in [
            ("api.tls.certificate", own),
            ("ledger_ca_file", self.ledger_ca_file.as_deref().map(Expiry::of_ca_file)),
            ("tower.ca_file", tower.map(Expiry::of_ca_file)),
        ] {
            let Some(expiry) = expiry.transpose()? else { continue };
            match expiry.warning().map(|warning| format!("`{field}` {warning}")) {
                Some(warning) if expiry.has_passed() => bail!(warning),
                warning => warnings.extend(warning),
            }
        }
        Ok(warnings)
    }
}
