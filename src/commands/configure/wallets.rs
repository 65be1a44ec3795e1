//! The folders of a wallet and its standby, which have the same account keys and callers' tokens.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use headwater_files::{
    Readers, create_folder, pretty_json, read_json, read_key, replace, write_key,
};
use headwater_format::{Address, HeadAddress, SecretKey};

use super::files::{Folders, fill, keep_token, quoted};
use super::places::Servers;
use super::{Part, Site, nodes};

const TEMPLATE: &str = include_str!("wallet.template.toml");
pub const FOLDERS: [&str; 2] = ["wallet", "standby"];
pub const SETTINGS: &str = "wallet.toml";
const NODE_TOKEN: &str = "node.token";
const PARTNER_TOKEN: &str = "partner.token";

/// It names the key's file too.
pub fn account_name(text: &str) -> Result<String> {
    let is_plain = text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
    ensure!(is_plain && (1..=32).contains(&text.len()), "use 1 to 32 letters, digits, - or _");
    Ok(text.into())
}

fn key_file(account: &str) -> String {
    format!("accounts/{account}.key")
}

/// The key may be replaced, and then no longer shows the address.
fn address_file(account: &str) -> String {
    format!("accounts/{account}.address")
}

pub struct Account {
    name: String,
    /// None if an earlier run has written it.
    new_key: Option<SecretKey>,
    /// None if a release that kept no address has.
    address: Option<Address>,
}

/// It writes nothing.
pub fn accounts(site: &Site, folders: &Folders) -> Result<Vec<Account>> {
    let account = |name: &String| {
        let new_key = (!folders.source_of(&key_file(name)).exists()).then(SecretKey::generate);
        let file = folders.source_of(&address_file(name));
        let address = match &new_key {
            Some(key) => Some(Address::new(site.funds_key(), Some(key.public()))),
            None => file.exists().then(|| read_json(&file)).transpose()?,
        };
        Ok(Account { name: name.clone(), new_key, address })
    };
    site.args.account.iter().map(account).collect()
}

pub fn files(
    site: &Site,
    wallets: &Servers,
    (folders, accounts): &(Folders, Vec<Account>),
) -> Result<Vec<Part>> {
    let (api, owner) = (&site.nodes.api, site.funds_key());
    let account = |Account { name, address, .. }: &Account| {
        let address = address.map(|it| format!("\naddress = \"{it}\"")).unwrap_or_default();
        format!("[accounts.{name}]\nkey = \"{}\"\nowner = \"{owner}\"{address}", key_file(name))
    };
    let tables = Vec::from_iter(accounts.iter().map(account)).join("\n\n");
    let tls = wallets.tls_line(r#"tls = { certificate = "wallet.pem", key = "wallet-tls.key" }"#);
    let (urls, mut parts) = (wallets.urls(), Vec::<Part>::new());
    let is_standby_new = folders.paths().get(1).is_some_and(|it| !it.join(SETTINGS).exists());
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
        // A standby takes the orders that its partner takes.
        let named_payees = parts.first().map(|it| it.settings.get("named_payees")).transpose()?;
        let comment = if named_payees.flatten() == Some(true.into()) { "" } else { "# " };
        let values: [(_, &str); _] = [
            ("NAMED_PAYEES", &format!("{comment}named_payees = true")),
            ("LISTEN", &wallets.places[at].listen().to_string()),
            ("TLS", &tls),
            ("PARTNER_TOKEN", token.unwrap_or_default()),
            ("MEMBER_URL", &quoted(&api.urls().join(","))),
            ("MEMBER_CA", &api.tls_line(r#"ca_file = "api.pem""#)),
            ("PARTNER", partner.as_deref().unwrap_or_default()),
            ("ACCOUNTS", &tables),
        ];
        let text = |common: &[(&str, &str)]| fill(TEMPLATE, &[common, &values].concat());
        let mut part = site.part(folder, (SETTINGS, NODE_TOKEN), text)?;
        let file = &mut part.settings;
        if let Some(table) = &partner {
            if is_standby_new {
                file.add_table("partner", table)?;
                file.add_pay_token(PARTNER_TOKEN)?;
            }
            file.require("partner.url", "--wallet")?;
        }
        file.require("api.listen", "--wallet")?;
        file.require("api.tls", "--wallet and --tls")?;
        for Account { name, .. } in accounts {
            file.require(&format!("accounts.{name}.owner"), "--account")?;
        }
        if is_standby_new {
            let edits = file.edits(&["journal", "named_payees"])?;
            ensure!(
                edits.is_empty(),
                "{} has its own `{}`, which a new standby would lack: make the standby from a copy \
                 of that folder, as docs/operate/standby.md says",
                file.path.display(),
                edits.join("`, `")
            );
        }
        parts.push(part);
    }
    Ok(parts)
}

/// Returns each account's address.
pub fn keep_secrets(
    site: &Site,
    wallets: &Servers,
    (folders, accounts): &(Folders, Vec<Account>),
) -> Result<BTreeMap<String, HeadAddress>> {
    folders.create()?;
    let mut addresses = BTreeMap::new();
    for Account { name, new_key, address } in accounts {
        let (key, file) = (key_file(name), address_file(name));
        let key = folders.share(&key, |path| {
            create_folder(path.parent().context("it is in no folder")?, Readers::OwnerOnly)?;
            replace(&folders.source_of(&file), pretty_json(address), Readers::Anyone)?;
            write_key(path, new_key.as_ref().context("its key has gone meanwhile")?)
        })?;
        if address.is_some() {
            folders.spread(&folders.source_of(&file), &file, Readers::Anyone)?;
        }
        let first_key = read_key(&key)?.public();
        let address = address.unwrap_or(Address::new(site.funds_key(), Some(first_key)));
        addresses.insert(name.clone(), address.named(site.manifest.head_id()));
    }
    let partners = (wallets.places.len() > 1).then_some(PARTNER_TOKEN);
    if folders.paths().get(1).is_some_and(|it| !it.join(SETTINGS).exists()) {
        // The first wallet may have had its settings before it had a partner.
        keep_token(&folders.source_of(PARTNER_TOKEN))?;
    }
    for name in ["gateway.token", "monitor.token"].into_iter().chain(partners) {
        folders.share(name, keep_token)?;
    }
    folders.share_tls("wallet", wallets)?;
    if site.nodes.api.has_tls {
        let certificate = site.args.folder.join(nodes::CERTIFICATE);
        folders.spread(&certificate, nodes::CERTIFICATE, Readers::Anyone)?;
    }
    // A node counts its limits by token, so each wallet has its own.
    folders.paths().iter().try_for_each(|folder| keep_token(&folder.join(NODE_TOKEN)))?;
    Ok(addresses)
}
