mod files;
mod nodes;
mod places;
mod tower;
mod wallets;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Readers, read_key, read_manifest};
use headwater_format::{Address, HeadAddress, Manifest, PublicKey};
use headwater_guard::{dearer, fuel_plan};
use headwater_http::ServiceUrl;
use headwater_ledger_net::LedgerClient;
use headwater_node::member_of;
use serde_json::json;

use super::manifest::refuse_reused_keys;
use crate::output::Output;
use files::{File, Folders, quoted};
use nodes::Nodes;
use places::{Place, Servers};

/// Write all that a member runs from: the files of its node or group, its watchtower and its wallets,
/// with their keys, tokens and TLS certificates.
///
/// It replaces no file, and can be run again.
#[derive(clap::Args)]
pub struct Args {
    /// Every member's card, for their addresses.
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// Holds manifest.json, head.key and fuel.key. The new files go there too.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
    /// The main ledger's URL.
    #[arg(long, value_name = "URL", env = "HEADWATER_LEDGER_URL", hide_env_values = true)]
    ledger: ServiceUrl,
    /// Trusted for an https ledger instead of the system's authorities.
    #[arg(long, value_name = "FILE", env = "HEADWATER_LEDGER_CA_FILE")]
    ledger_ca_file: Option<PathBuf>,
    /// Where clients reach the node's API. A group may give one for each node.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400", value_delimiter = ',')]
    api: Vec<Place>,
    /// Where a group's three nodes reach each other [default: their hosts on the card, port 7404]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    group: Vec<Place>,
    /// Write a watchtower too, which the node reaches here.
    #[arg(long, value_name = "HOST:PORT")]
    tower: Option<Place>,
    /// Write a wallet too, which your programs reach here. A second address is for its standby.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    wallet: Vec<Place>,
    /// The wallet's accounts, with commas between. Each gets a new key, and the funds key owns it.
    #[arg(long, value_name = "NAME", default_value = "main", value_delimiter = ',')]
    #[arg(requires = "wallet", value_parser = wallets::account_name)]
    account: Vec<String>,
    /// Use TLS on loopback addresses too. Any other address always gets it.
    #[arg(long)]
    tls: bool,
}

/// What every file of the set-up is made from.
struct Site {
    args: Args,
    manifest: Manifest,
    member: usize,
    nodes: Nodes,
}

/// What the operator needs next. It lacks what is in folders that have been moved away.
#[derive(Default)]
struct Written {
    nodes: Vec<PathBuf>,
    tower: Option<(PathBuf, Address)>,
    wallets: Vec<PathBuf>,
    accounts: BTreeMap<String, HeadAddress>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let folder = &args.folder;
    let manifest = read_manifest(&folder.join("manifest.json"))?;
    let fuel_key = read_key(&folder.join("fuel.key"))?;
    let member = member_of(&manifest, &read_key(&folder.join("head.key"))?, &fuel_key)?;
    let ledger =
        LedgerClient::new(&args.ledger, args.ledger_ca_file.as_deref()).context("--ledger")?;
    refuse_reused_keys(&ledger, &manifest, out)?;
    let site = Site { nodes: Nodes::new(&args, &manifest, member)?, args, manifest, member };
    site.check_options()?;
    site.report(&site.write(out)?, out)
}

impl Site {
    fn funds_key(&self) -> PublicKey {
        self.manifest.members[self.member].keys.funds
    }

    /// Refuses a set-up whose parts could not reach each other.
    fn check_options(&self) -> Result<()> {
        let (Args { tower, wallet, account, .. }, Nodes { own, inner, api, .. }) =
            (&self.args, &self.nodes);
        ensure!(wallet.len() <= 2, "--wallet: give one address, or a second for a standby");
        ensure!(
            BTreeSet::from_iter(account).len() == account.len(),
            "--account: a name is given twice"
        );
        let mut taken = Vec::from_iter(own.iter().chain(inner));
        for place in api.places.iter().chain(tower).chain(wallet) {
            ensure!(!place.is_unspecified(), "nobody can call {place}: give the machine's name");
            ensure!(!taken.contains(&place), "{place} is given to two servers");
            taken.push(place);
        }
        let is_spread = own.iter().any(|it| !it.is_loopback() && it.host != own[0].host);
        ensure!(
            !(is_spread && tower.as_ref().is_some_and(Place::is_loopback)),
            "--tower: a group's nodes cannot all reach a loopback address"
        );
        ensure!(
            wallet.iter().all(|it| it.is_loopback() == wallet[0].is_loopback()),
            "--wallet: a wallet on another machine cannot reach its partner's loopback address"
        );
        let is_with_node = |it: &Place| it.is_loopback() || own.iter().any(|at| at.host == it.host);
        if let Some(apart) = wallet.iter().find(|it| !is_with_node(it))
            && api.places.iter().all(Place::is_loopback)
        {
            bail!(
                "a wallet at {apart} could not reach the node's API on loopback: give the node's \
                 host in --api"
            );
        }
        Ok(())
    }

    /// No file is written until all the settings are known to have room. The nodes' come last, so
    /// that all which they name is there.
    fn write(&self, out: Output) -> Result<Written> {
        let Args { folder, tls, .. } = &self.args;
        let tower = Servers::new(Vec::from_iter(self.args.tower.clone()), *tls);
        let wallets = Servers::new(self.args.wallet.clone(), *tls);
        let find = |names: &[&str], settings| -> Result<_> {
            if names.is_empty() {
                return Ok(None);
            }
            let found = Folders::find(names.iter().map(|it| folder.join(it)).collect(), settings)?;
            if found.is_none() {
                let name = names[0];
                out.progress(format_args!(
                    "an earlier run wrote the {name}'s files, which have been moved away: no others are made"
                ));
            }
            Ok(found)
        };
        let tower_folder = find(&[tower::FOLDER][..tower.places.len()], tower::SETTINGS)?;
        let wallet_folders = find(&wallets::FOLDERS[..wallets.places.len()], wallets::SETTINGS)?;
        let with_accounts = |it| wallets::accounts(self, &it).map(|accounts| (it, accounts));
        let wallet_folders = wallet_folders.map(with_accounts).transpose()?;
        let tower_table = self.args.tower.as_ref().map(|_| tower::table(&tower));
        let [node_files, tower_files, wallet_files] = [
            self.nodes.files(self, tower_table.as_deref())?,
            tower_folder.as_ref().map_or(Ok(Vec::new()), |it| tower::files(self, &tower, it))?,
            wallet_folders
                .as_ref()
                .map_or(Ok(Vec::new()), |it| wallets::files(self, &wallets, it))?,
        ];
        let mut all = node_files.iter().chain(&tower_files).chain(&wallet_files);
        all.try_for_each(File::check_is_free)?;

        let mut written = Written::default();
        self.nodes.keep_secrets(folder)?;
        if let Some(folders) = tower_folder {
            let fuel_address = tower::write(self, &tower, &folders, &tower_files)?;
            written.tower = Some((folders.paths()[0].join(tower::SETTINGS), fuel_address));
        }
        if let Some(folders) = wallet_folders {
            written.accounts = wallets::write(self, &wallets, &folders, &wallet_files)?;
            written.wallets =
                folders.0.paths().iter().map(|it| it.join(wallets::SETTINGS)).collect();
        }
        node_files.iter().try_for_each(File::write)?;
        written.nodes = node_files.into_iter().map(|file| file.path).collect();
        Ok(written)
    }

    /// A TOML file, which names the ledger.
    fn settings(&self, path: PathBuf, text: String) -> File {
        let has_secret = self.args.ledger.has_secret();
        let readers = if has_secret { Readers::OwnerOnly } else { Readers::Anyone };
        File { path, text, readers }
    }

    /// For a folder that goes to another machine: its settings, and copies of the public files that
    /// they name. `text` gets the values that all such templates have.
    fn files_apart(
        &self,
        folder: &Path,
        settings: &str,
        text: impl FnOnce(&[(&str, &str)]) -> Result<String>,
    ) -> Result<Vec<File>> {
        let Args { ledger, ledger_ca_file, .. } = &self.args;
        let copy = |from: &Path, name| File::copy(from, folder.join(name), Readers::Anyone);
        let mut files = vec![copy(&self.args.folder.join("manifest.json"), "manifest.json")?];
        files.extend(ledger_ca_file.as_ref().map(|it| copy(it, "ledger.pem")).transpose()?);
        let comment = if ledger_ca_file.is_some() { "" } else { "# " };
        let text = text(&[
            ("MEMBER", &self.member.to_string()),
            ("FINGERPRINT", &self.manifest.hash().fingerprint()),
            ("LEDGER_URL", &quoted(ledger.expose_secret())),
            ("LEDGER_CA", &format!("{comment}ledger_ca_file = \"ledger.pem\"")),
        ])?;
        files.push(self.settings(folder.join(settings), text));
        Ok(files)
    }

    fn report(&self, written: &Written, out: Output) -> Result<()> {
        let (Self { manifest, member, .. }, Written { nodes, tower, wallets, accounts }) =
            (self, written);
        let (fingerprint, fuel_key) =
            (manifest.hash().fingerprint(), manifest.members[*member].keys.fuel);
        // A key that comes in by an amendment may have to pay the fee from before it.
        let before = manifest.at(manifest.edition().saturating_sub(1));
        let is_new = before.members.iter().all(|card| card.keys.fuel != fuel_key);
        let priced = if is_new { dearer(before, manifest) } else { manifest };
        let fuel: u64 = fuel_plan(&priced.terms).iter().sum();
        let fuel_address = Address::owner_only(fuel_key);

        let mut text = format!("configured member {member} of {fingerprint}\n\n");
        writeln!(text, "On the main ledger, send {fuel} for fees to each of these:")?;
        writeln!(text, "  node        {fuel_address}")?;
        tower.iter().try_for_each(|(_, address)| writeln!(text, "  watchtower  {address}"))?;
        writeln!(
            text,
            "`headwater ledger pay ADDRESS,... --fuel` sends it in the entries that they need.\n"
        )?;
        for (name, address) in accounts {
            writeln!(text, "The account {name} is paid at {address}\n")?;
        }
        text +=
            "Then run each of these on its own machine, with the files of that TOML file's folder:";
        let show = |path: &PathBuf| path.display().to_string();
        tower.iter().try_for_each(|it| write!(text, "\n  headwater watch {}", show(&it.0)))?;
        nodes.iter().try_for_each(|it| write!(text, "\n  headwater node {}", show(it)))?;
        for file in wallets {
            write!(text, "\n  headwater wallet serve --first --config {}", show(file))?;
        }
        if !wallets.is_empty() {
            text += "\nIf your programs have paid ids in an earlier head, leave out --first, and \
                     see docs/operate/new-head.md.";
        }
        let tower = tower.as_ref().map(|it| json!({ "file": show(&it.0), "fuel_address": it.1 }));
        let value = json!({
            "file": show(&nodes[0]), "files": Vec::from_iter(nodes.iter().map(show)),
            "member": member, "fingerprint": fingerprint,
            "fuel_address": fuel_address, "fuel": fuel.to_string(),
            "tower": tower, "wallet_files": Vec::from_iter(wallets.iter().map(show)),
            "head_addresses": accounts,
        });
        out.result(&value, text);
        Ok(())
    }
}
