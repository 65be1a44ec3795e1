//! The folders of a wallet and its standby, which have the same account keys and callers' tokens.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use headwater_files::{Readers, read_key, write_key};
use headwater_format::{Address, HeadAddress, SecretKey};

use super::files::{File, Folders, fill, keep_token, nodes_token, quoted};
use super::places::Servers;
use super::{Site, nodes};

const TEMPLATE: &str = include_str!("wallet.template.toml");
pub const FOLDERS: [&str; 2] = ["wallet", "standby"];
pub const SETTINGS: &str = "wallet.toml";

/// It names the key's file too.
pub fn account_name(text: &str) -> Result<String> {
    let is_plain = text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
    ensure!(is_plain && (1..=32).contains(&text.len()), "use 1 to 32 letters, digits, - or _");
    Ok(text.into())
}

fn key_file(account: &str) -> String {
    format!("accounts/{account}.key")
}

pub fn files(site: &Site, wallets: &Servers, folders: &Folders) -> Result<Vec<File>> {
    let (api, owner) = (&site.nodes.api, site.funds_key());
    let account = |name: &String| {
        format!("[accounts.{name}]\nkey = \"{}\"\nowner = \"{owner}\"", key_file(name))
    };
    let accounts = Vec::from_iter(site.args.account.iter().map(account)).join("\n\n");
    let tls = wallets.tls_line(r#"tls = { certificate = "wallet.pem", key = "wallet-tls.key" }"#);
    let (urls, mut files) = (wallets.urls(), Vec::new());
    for (at, folder) in folders.paths().iter().enumerate() {
        let partner = urls.get(1 - at).map(|url| {
            format!(
                "\n# The other wallet. One of the two pays, and the other stands by.\n\
                 [partner]\nurl = {}\ntoken_file = \"partner.token\"\n{}\n",
                quoted(url),
                wallets.tls_line(r#"ca_file = "wallet.pem""#)
            )
        });
        let token = partner.as_ref().map(|_| "  { file = \"partner.token\", scope = \"pay\" },\n");
        let values: [(_, &str); _] = [
            ("LISTEN", &wallets.places[at].listen().to_string()),
            ("TLS", &tls),
            ("PARTNER_TOKEN", token.unwrap_or_default()),
            ("MEMBER_URL", &quoted(&api.urls().join(","))),
            ("MEMBER_CA", &api.tls_line(r#"ca_file = "api.pem""#)),
            ("PARTNER", partner.as_deref().unwrap_or_default()),
            ("ACCOUNTS", &accounts),
        ];
        let text = |common: &[(&str, &str)]| fill(TEMPLATE, &[common, &values].concat());
        files.extend(site.files_apart(folder, SETTINGS, text)?);
    }
    Ok(files)
}

/// Returns each account's address.
pub fn write(
    site: &Site,
    wallets: &Servers,
    folders: &Folders,
    files: &[File],
) -> Result<BTreeMap<String, HeadAddress>> {
    folders.create()?;
    let mut addresses = BTreeMap::new();
    for name in &site.args.account {
        let key = folders.share(&key_file(name), |it| write_key(it, &SecretKey::generate()))?;
        let address = Address::new(site.funds_key(), Some(read_key(&key)?.public()));
        addresses.insert(name.clone(), address.named(site.manifest.head_id()));
    }
    let partners = (wallets.places.len() > 1).then_some("partner.token");
    for name in ["gateway.token", "monitor.token"].into_iter().chain(partners) {
        folders.share(name, keep_token)?;
    }
    folders.share_tls("wallet", wallets)?;
    if site.nodes.api.has_tls {
        let certificate = site.args.folder.join(nodes::CERTIFICATE);
        folders.spread(&certificate, nodes::CERTIFICATE, Readers::Anyone)?;
    }
    // A node counts its limits by token, so each wallet has its own.
    folders.paths().iter().try_for_each(|folder| keep_token(&folder.join("node.token")))?;
    files.iter().try_for_each(File::write)?;
    for folder in folders.paths() {
        File::copy(&folder.join("node.token"), nodes_token(folder), Readers::OwnerOnly)?.write()?;
    }
    Ok(addresses)
}
