//! The folder of a watchtower, which gets no key of the member's.

use anyhow::Result;
use headwater_files::{Readers, read_key, write_key};
use headwater_format::{Address, SecretKey};

use super::Site;
use super::files::{File, Folders, fill, keep_token, nodes_token, quoted};
use super::places::Servers;

const TEMPLATE: &str = include_str!("tower.template.toml");
pub const FOLDER: &str = "tower";
pub const SETTINGS: &str = "tower.toml";

/// The `[tower]` table of the node's file.
pub fn table(tower: &Servers) -> String {
    let (url, ca) = (quoted(&tower.urls()[0]), tower.tls_line(r#"ca_file = "tower.pem""#));
    format!("[tower]\nurl = {url}\ntoken_file = \"tower.token\"\n{ca}")
}

pub fn files(site: &Site, tower: &Servers, folders: &Folders) -> Result<Vec<File>> {
    let tls = tower.tls_line(r#"tls = { certificate = "tower.pem", key = "tower-tls.key" }"#);
    let listen = tower.places[0].listen().to_string();
    let (folder, values) = (&folders.paths()[0], [("LISTEN", listen.as_str()), ("TLS", &tls)]);
    site.files_apart(folder, SETTINGS, |common| fill(TEMPLATE, &[common, &values].concat()))
}

/// Returns the address for its fuel.
pub fn write(site: &Site, tower: &Servers, folders: &Folders, files: &[File]) -> Result<Address> {
    folders.create()?;
    let key = folders.share("tower-fuel.key", |path| write_key(path, &SecretKey::generate()))?;
    let token = folders.share("tower.token", keep_token)?;
    folders.share_tls("tower", tower)?;
    files.iter().try_for_each(File::write)?;
    let folder = &folders.paths()[0];
    if tower.has_tls {
        let copy = site.args.folder.join("tower.pem");
        File::copy(&folder.join("tower.pem"), copy, Readers::Anyone)?.write()?;
    }
    File::copy(&token, nodes_token(folder), Readers::OwnerOnly)?.write()?;
    Ok(Address::owner_only(read_key(&key)?.public()))
}
