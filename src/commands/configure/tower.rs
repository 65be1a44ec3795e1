//! The folder of a watchtower, which gets no key of the member's.

use anyhow::Result;
use headwater_files::{Readers, read_key, write_key};
use headwater_format::{Address, SecretKey};

use super::files::{File, Folders, fill, keep_token, quoted};
use super::places::Servers;
use super::{Part, Site};

const TEMPLATE: &str = include_str!("tower.template.toml");
pub const FOLDER: &str = "tower";
pub const SETTINGS: &str = "tower.toml";
const TOKEN: &str = "tower.token";

/// The `[tower]` table of the node's file.
pub fn table(tower: &Servers) -> String {
    let (url, ca) = (quoted(&tower.urls()[0]), tower.tls_line(r#"ca_file = "tower.pem""#));
    format!("[tower]\nurl = {url}\ntoken_file = \"tower.token\"\n{ca}")
}

pub fn files(site: &Site, tower: &Servers, folders: &Folders) -> Result<Vec<Part>> {
    let tls = tower.tls_line(r#"tls = { certificate = "tower.pem", key = "tower-tls.key" }"#);
    let listen = tower.places[0].listen().to_string();
    let (folder, values) = (&folders.paths()[0], [("LISTEN", listen.as_str()), ("TLS", &tls)]);
    let text = |common: &[(&str, &str)]| fill(TEMPLATE, &[common, &values].concat());
    let part = site.part(folder, (SETTINGS, TOKEN), text)?;
    part.settings.require("listen", "--tower")?;
    Ok(vec![part])
}

/// Returns the address for its fuel.
pub fn keep_secrets(site: &Site, tower: &Servers, folders: &Folders) -> Result<Address> {
    folders.create()?;
    let key = folders.share("tower-fuel.key", |path| write_key(path, &SecretKey::generate()))?;
    folders.share(TOKEN, keep_token)?;
    folders.share_tls("tower", tower)?;
    let folder = &folders.paths()[0];
    if tower.has_tls {
        let copy = site.args.folder.join("tower.pem");
        File::copy(&folder.join("tower.pem"), copy, Readers::Anyone)?.write()?;
    }
    Ok(Address::owner_only(read_key(&key)?.public()))
}
