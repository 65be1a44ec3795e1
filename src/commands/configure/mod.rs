mod files;
mod keys;
mod nodes;
mod places;
mod settings;
mod tower;
mod wallets;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Readers, read_key, read_manifest, read_toml};
use headwater_format::{Address, HeadAddress, Manifest, PublicKey};
use headwater_guard::{dearer, fuel_plan};
use headwater_http::ServiceUrl;
use headwater_ledger_net::LedgerClient;
use headwater_node::member_of;
use serde_json::json;

use super::manifest::refuse_reused_keys;
use crate::output::Output;
use files::{File, Folders, nodes_token, quoted};
use nodes::Nodes;
use places::{Place, Servers};
use settings::Settings;

/// Write all that a member runs from: the files of its node or group, its watchtower and its wallets,
/// with their keys, tokens and TLS certificates.
///
/// It can be run again, also to add a watchtower, a wallet or a standby. It replaces no key, token or setting.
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
    /// Where clients reach the node's API. A group may give one for each node [default: 127.0.0.1:7400]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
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
    manifest_file: PathBuf,
    manifest: Manifest,
    member: usize,
    nodes: Nodes,
}

/// A folder that goes to another machine.
struct Part {
    folder: PathBuf,
    settings: Settings,
    /// Of the public files that new settings name.
    copies: Vec<File>,
    /// The file of the token that it shares with the node.
    token: &'static str,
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
    let node_file =
        ["node.toml", "node-a.toml"].map(|it| folder.join(it)).into_iter().find(|it| it.exists());
    let node: Option<toml::Table> = node_file.as_deref().map(read_toml).transpose()?;
    let named = |field, usual| {
        folder.join(node.as_ref().and_then(|it| it.get(field)?.as_str()).unwrap_or(usual))
    };
    let manifest_file = named("manifest", "manifest.json");
    let manifest = read_manifest(&manifest_file)?;
    let fuel_key = read_key(&named("fuel_key", "fuel.key"))?;
    let member = member_of(&manifest, &read_key(&named("head_key", "head.key"))?, &fuel_key)?;
    // A client's connections end with the runtime that made them.
    let ledger =
        || LedgerClient::new(&args.ledger, args.ledger_ca_file.as_deref()).context("--ledger");
    refuse_reused_keys(&ledger()?, &manifest, out)?;
    if node.is_none() {
        super::block_on(keys::refuse_replaced_keys(&ledger()?, &manifest, member, out))?;
    }
    let nodes = Nodes::new(&args, &manifest, member)?;
    let site = Site { nodes, args, manifest_file, manifest, member };
    site.check_options()?;
    if node.is_none() && site.nodes.is_spread() {
        keys::refuse_funds_key(&site.args.folder, site.funds_key())?;
    }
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
        ensure!(
            !(self.nodes.is_spread() && tower.as_ref().is_some_and(Place::is_loopback)),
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

    /// No file is written until all the settings are known to fit. The order lets the next run tell a
    /// killed one from an operator's edits: a part's secrets, the nodes' settings, the part's
    /// settings, and last the nodes' tokens.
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
        let tower_files = tower_folder.as_ref().map(|it| tower::files(self, &tower, it));
        let tower_files = tower_files.transpose()?.unwrap_or_default();
        let wallet_files = wallet_folders.as_ref().map(|it| wallets::files(self, &wallets, it));
        let wallet_files = wallet_files.transpose()?.unwrap_or_default();
        let parts = || tower_files.iter().chain(&wallet_files);
        parts().flat_map(|it| &it.copies).try_for_each(File::check_is_free)?;
        let tower_table = self.args.tower.as_ref().map(|_| tower::table(&tower));
        let mut node_files = self.nodes.files(self, tower_table.as_deref())?;
        let is_new =
            |name: &str| parts().any(|it| it.folder.ends_with(name) && it.settings.is_new());
        for file in &mut node_files {
            self.fit_node(file, tower_table.as_deref(), is_new)?;
        }

        let mut written = Written::default();
        self.nodes.keep_certificate(folder)?;
        if let Some(folders) = &tower_folder {
            let fuel_address = tower::keep_secrets(self, &tower, folders)?;
            written.tower = Some((folders.paths()[0].join(tower::SETTINGS), fuel_address));
        }
        if let Some(folders) = &wallet_folders {
            written.accounts = wallets::keep_secrets(self, &wallets, folders)?;
            written.wallets = wallet_files.iter().map(|it| it.settings.path.clone()).collect();
        }
        parts().flat_map(|it| &it.copies).try_for_each(File::write)?;
        for file in node_files.iter().chain(parts().map(|it| &it.settings)) {
            file.write()?;
            if file.is_added_to() {
                let name = file.path.display();
                out.progress(format_args!(
                    "added to {name}, which takes effect once its program restarts"
                ));
            }
        }
        for Part { folder, token, .. } in parts().filter(|it| !nodes_token(&it.folder).exists()) {
            File::copy(&folder.join(token), nodes_token(folder), Readers::OwnerOnly)?.write()?;
        }
        nodes::keep_tokens(folder, &node_files[0])?;
        written.nodes = node_files.into_iter().map(|file| file.path).collect();
        Ok(written)
    }

    /// Adds the parts that are new to a node's file, and refuses an option that would have no effect.
    fn fit_node(
        &self,
        file: &mut Settings,
        tower_table: Option<&str>,
        is_new: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let Args { api, tls, group, wallet, ledger_ca_file, .. } = &self.args;
        if let Some(table) = tower_table {
            if is_new(tower::FOLDER) {
                file.add_table("tower", table)?;
                // A table with another token is for a watchtower that exists already.
                file.require("tower.token_file", "a new watchtower")?;
            }
            ensure!(
                file.get("tower")?.is_some(),
                "{} no longer has the watchtower of an earlier run. To have a new one, take away \
                 tower/, tower.token and tower.pem",
                file.path.display()
            );
            file.require("tower.url", "--tower")?;
        }
        for name in wallets::FOLDERS.into_iter().filter(|it| is_new(it)) {
            file.add_pay_token(&format!("{name}.token"))?;
        }
        if !api.is_empty() || *tls || !wallet.is_empty() {
            file.require("api.listen", "--api")?;
            file.require("api.tls", "--api and --tls")?;
        }
        if !group.is_empty() {
            file.require("group.nodes", "--group")?;
        }
        // Otherwise these serve the new part.
        if !wallets::FOLDERS.into_iter().chain([tower::FOLDER]).any(is_new) {
            file.require("ledger", "--ledger")?;
            ledger_ca_file
                .iter()
                .try_for_each(|_| file.require("ledger_ca_file", "--ledger-ca-file"))?;
            ["peers", "names"].iter().try_for_each(|it| file.require(it, "the cards"))?;
        }
        Ok(())
    }

    /// A TOML file, which names the ledger.
    fn settings(&self, path: PathBuf, text: String) -> Result<Settings> {
        let has_secret = !self.args.ledger.hidden_parts().is_empty();
        let readers = if has_secret { Readers::OwnerOnly } else { Readers::Anyone };
        Settings::new(path, text, readers)
    }

    /// `text` gets the values that all such templates have.
    fn part(
        &self,
        folder: &Path,
        (settings, token): (&str, &'static str),
        text: impl FnOnce(&[(&str, &str)]) -> Result<String>,
    ) -> Result<Part> {
        let Args { ledger, ledger_ca_file, .. } = &self.args;
        let comment = if ledger_ca_file.is_some() { "" } else { "# " };
        let text = text(&[
            ("MEMBER", &self.member.to_string()),
            ("FINGERPRINT", &self.manifest.hash().fingerprint()),
            ("LEDGER_URL", &quoted(ledger.expose_secret())),
            ("LEDGER_CA", &format!("{comment}ledger_ca_file = \"ledger.pem\"")),
        ])?;
        let (settings, mut copies) = (self.settings(folder.join(settings), text)?, Vec::new());
        if settings.is_new() {
            let copy = |from: &Path, name| File::copy(from, folder.join(name), Readers::Anyone);
            copies.push(copy(&self.manifest_file, "manifest.json")?);
            copies.extend(ledger_ca_file.as_ref().map(|it| copy(it, "ledger.pem")).transpose()?);
        }
        Ok(Part { folder: folder.into(), settings, copies, token })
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
