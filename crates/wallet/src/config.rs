//! The wallet's TOML file, and the files that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_files::{read_key, read_manifest, read_toml};
use headwater_format::{Address, HeadAddress, HeadId, PublicKey};
use headwater_http::{Server, ServerConfig, TlsFiles, Token, TokenConfig};
use headwater_ledger_net::LedgerClient;
use headwater_wallet_engine::Signer;
use serde::Deserialize;
use serde_with::{OneOrMany, Same, serde_as};

use crate::webhook::Webhook;
use crate::{Journal, RemoteWallet, Verifier};

const DEFAULT_PORT: u16 = 7403;
/// The feed of each is read every second.
const MAX_ACCOUNTS: usize = 256;

#[serde_as]
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    journal: PathBuf,
    manifest: PathBuf,
    /// See [`Verifier`] for these three.
    #[serde(default)]
    #[serde_as(as = "OneOrMany<Same>")]
    ledger: Vec<String>,
    ledger_ca_file: Option<PathBuf>,
    #[serde(default)]
    read_all: bool,
    api: Api,
    members: Vec<Endpoint>,
    partner: Option<Endpoint>,
    webhook: Option<WebhookFiles>,
    accounts: BTreeMap<String, AccountFiles>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Api {
    listen: Option<SocketAddr>,
    tls: Option<TlsFiles>,
    tokens: Vec<TokenConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Endpoint {
    url: String,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WebhookFiles {
    url: String,
    secret_file: PathBuf,
    ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountFiles {
    key: PathBuf,
    /// Without it, the key is its own owner.
    owner: Option<PublicKey>,
    /// Its addresses before a change of key.
    former: Option<Vec<HeadAddress>>,
}

/// A checked configuration, with its keys and tokens read.
pub struct Setup {
    pub(crate) path: PathBuf,
    pub journal: PathBuf,
    pub head: HeadId,
    pub(crate) api: ServerConfig,
    pub(crate) members: Vec<Client>,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) signers: BTreeMap<String, Signer>,
    pub(crate) partner: Option<RemoteWallet>,
    pub(crate) webhook: Option<Webhook>,
}

impl Setup {
    /// Relative paths in the file start at its folder.
    pub fn load(path: &Path) -> Result<Self> {
        Self::resolve(read_toml(path)?, path).with_context(|| path.display().to_string())
    }

    fn resolve(file: File, path: &Path) -> Result<Self> {
        let folder = path.parent().unwrap_or(Path::new("."));
        let manifest = read_manifest(&folder.join(file.manifest)).context("`manifest`")?;
        let ledger_ca_file = file.ledger_ca_file.map(|file| folder.join(file));
        let ledger = (!file.ledger.is_empty())
            .then(|| LedgerClient::new(&file.ledger.join(","), ledger_ca_file.as_deref()));
        let ledger = ledger.transpose().context("`ledger`")?;
        let verifier = Arc::new(Verifier::new(manifest, ledger, file.read_all));
        let head = verifier.head();
        let listen = file.api.listen.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into());
        let mut api =
            ServerConfig { listen, tls: file.api.tls, ..ServerConfig::new(file.api.tokens) };
        api.resolve_paths(folder);

        ensure!(!file.members.is_empty(), "`members`: list at least one url and token_file");
        let members = file.members.iter().map(|member| member.client(folder));
        let members = members.collect::<Result<_>>().context("`members`")?;

        ensure!(
            (1..=MAX_ACCOUNTS).contains(&file.accounts.len()),
            "`accounts`: list from 1 to {MAX_ACCOUNTS}"
        );
        let (mut signers, mut addresses) = (BTreeMap::new(), BTreeSet::new());
        for (name, AccountFiles { key, owner, former }) in file.accounts {
            let key = read_key(&folder.join(key)).with_context(|| format!("`accounts.{name}`"))?;
            let address = match owner {
                Some(owner) => Address { owner, account: Some(key.public()) },
                None => Address::owner_only(key.public()),
            };
            ensure!(
                !address.has_small_order_key(),
                "`accounts.{name}`: anyone could sign for `owner`"
            );
            ensure!(addresses.insert(address), "`accounts.{name}` repeats another account");
            let in_head =
                |all: Vec<HeadAddress>| all.into_iter().map(|it| it.in_head(head)).collect();
            let formers: Option<Vec<_>> = former
                .map(in_head)
                .transpose()
                .with_context(|| format!("`accounts.{name}.former`"))?;
            for former in formers.iter().flatten() {
                ensure!(addresses.insert(*former), "`accounts.{name}.former` repeats {former}");
            }
            signers.insert(name, Signer { key, address, formers });
        }
        let within = |file: Option<PathBuf>| file.map(|file| folder.join(file));
        let partner = file.partner.map(|Endpoint { url, token_file, ca_file }| {
            RemoteWallet::new(&url, &folder.join(token_file), within(ca_file).as_deref())
                .context("`partner`")
        });
        let webhook = file.webhook.map(|WebhookFiles { url, secret_file, ca_file }| {
            Webhook::new(&url, &folder.join(secret_file), within(ca_file).as_deref())
                .context("`webhook`")
        });
        let (journal, partner, webhook) =
            (folder.join(file.journal), partner.transpose()?, webhook.transpose()?);
        Ok(Self {
            path: path.into(),
            journal,
            head,
            api,
            members,
            verifier,
            signers,
            partner,
            webhook,
        })
    }

    /// Fails as a start would, short of opening the journal and taking the port.
    pub fn check(&self) -> Result<()> {
        Server::check(&self.api).context("`api`")?;
        Journal::check_exists(&self.journal)
    }

    /// Those that the file names, former ones too.
    pub(crate) fn listed(&self) -> Vec<Address> {
        let signers = self.signers.values();
        signers.flat_map(|it| it.formers.iter().flatten().chain([&it.address])).copied().collect()
    }

    /// Each account's name and address.
    pub fn addresses(&self) -> BTreeMap<String, Address> {
        self.signers.iter().map(|(name, signer)| (name.clone(), signer.address)).collect()
    }
}

impl Endpoint {
    fn client(&self, folder: &Path) -> Result<Client> {
        let token = Token::read(&folder.join(&self.token_file))?;
        let ca_file = self.ca_file.as_ref().map(|file| folder.join(file));
        Ok(Client::new(&self.url, token.secret(), ca_file.as_deref())?)
    }
}
