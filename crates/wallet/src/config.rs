//! The wallet's TOML file, and the files that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{read_key, read_manifest, read_toml};
use headwater_format::{Address, HeadAddress, HeadId, PublicKey};
use headwater_http::{Server, ServerConfig, TlsFiles, Token, TokenConfig};
use headwater_ledger_net::LedgerClient;
use headwater_wallet_engine::Signer;
use serde::Deserialize;
use serde_with::{OneOrMany, Same, serde_as};
use tokio::sync::watch;

use crate::webhook::Webhook;
use crate::{Journal, Node, RemoteWallet, Verifier};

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
    #[serde(default)]
    named_payees: bool,
    api: Api,
    members: Vec<Member>,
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
struct Member {
    url: String,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
    /// See [`Node`].
    #[serde(default)]
    own: bool,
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
    /// See [`Signer`] for these four.
    #[serde(default)]
    no_other_former: bool,
    #[serde(default)]
    not_former: Vec<HeadAddress>,
    #[serde(default)]
    since: u64,
    #[serde(default)]
    former_since: u64,
}

/// A checked configuration, with its keys and tokens read.
pub struct Setup {
    pub(crate) path: PathBuf,
    pub journal: PathBuf,
    pub head: HeadId,
    pub(crate) named_payees: bool,
    pub(crate) api: ServerConfig,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) signers: BTreeMap<String, Signer>,
    pub(crate) remotes: Remotes,
}

/// Whom the wallet calls, with the tokens and certificates for them.
pub(crate) struct Remotes {
    pub nodes: Vec<Node>,
    pub partner: Option<RemoteWallet>,
    pub webhook: Option<Webhook>,
}

impl Setup {
    /// Relative paths in the file start at its folder.
    pub fn load(path: &Path) -> Result<Self> {
        Self::resolve(read_toml(path)?, path).with_context(|| path.display().to_string())
    }

    fn resolve(file: File, path: &Path) -> Result<Self> {
        let folder = path.parent().unwrap_or(Path::new("."));
        let manifest = read_manifest(&folder.join(&file.manifest)).context("`manifest`")?;
        let remotes = Remotes::of(&file, folder, manifest.head_id())?;
        let ledger_ca_file = file.ledger_ca_file.map(|file| folder.join(file));
        ensure!(
            !file.ledger.is_empty(),
            "`ledger`: give the main ledger's URL. Only it can show that the head has settled, so \
             without it orders could stay pending for ever"
        );
        let ledger = LedgerClient::new(&file.ledger.join(","), ledger_ca_file.as_deref());
        let ledger = Some(ledger.context("`ledger`")?);
        let verifier = Arc::new(Verifier::new(manifest, ledger, file.read_all));
        let head = verifier.head();
        let listen = file.api.listen.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into());
        let mut api =
            ServerConfig { listen, tls: file.api.tls, ..ServerConfig::new(file.api.tokens) };
        api.resolve_paths(folder);

        ensure!(
            (1..=MAX_ACCOUNTS).contains(&file.accounts.len()),
            "`accounts`: list from 1 to {MAX_ACCOUNTS}"
        );
        let (mut signers, mut addresses) = (BTreeMap::new(), BTreeSet::new());
        for (name, account) in file.accounts {
            let AccountFiles { key, owner, former, not_former, since, former_since, .. } = account;
            let has_no_other_former =
                account.no_other_former || former.as_ref().is_some_and(Vec::is_empty);
            let key = read_key(&folder.join(key)).with_context(|| format!("`accounts.{name}`"))?;
            let address = match owner {
                Some(owner) => Address::new(owner, Some(key.public())),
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
            let strangers: Result<Vec<_>, _> = in_head(not_former);
            let strangers = strangers.with_context(|| format!("`accounts.{name}.not_former`"))?;
            if let Some(both) = formers.iter().flatten().find(|it| strangers.contains(it)) {
                bail!("`accounts.{name}` has {both} as both `former` and `not_former`");
            }
            let signer = Signer {
                key,
                address,
                formers,
                has_no_other_former,
                strangers,
                since,
                former_since,
            };
            signers.insert(name, signer);
        }
        let journal = folder.join(file.journal);
        Ok(Self {
            path: path.into(),
            journal,
            head,
            named_payees: file.named_payees,
            api,
            verifier,
            signers,
            remotes,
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

impl Remotes {
    fn of(file: &File, folder: &Path, head: HeadId) -> Result<Self> {
        let within = |file: &Option<PathBuf>| file.as_ref().map(|file| folder.join(file));
        ensure!(!file.members.is_empty(), "`members`: list at least one url and token_file");
        let mut nodes = Vec::new();
        for (number, Member { url, token_file, ca_file, own }) in file.members.iter().enumerate() {
            let token = Token::read(&folder.join(token_file)).context("`members`")?;
            let more = Node::of_member(
                (head, number, *own),
                url,
                token.secret(),
                within(ca_file).as_deref(),
            );
            nodes.extend(more.context("`members`")?);
        }
        let partner = file.partner.as_ref().map(|Endpoint { url, token_file, ca_file }| {
            let partner =
                RemoteWallet::new(url, &folder.join(token_file), within(ca_file).as_deref());
            partner.map(|it| it.in_head(head)).context("`partner`")
        });
        let webhook = file.webhook.as_ref().map(|WebhookFiles { url, secret_file, ca_file }| {
            Webhook::new(url, &folder.join(secret_file), within(ca_file).as_deref())
                .context("`webhook`")
        });
        Ok(Self { nodes, partner: partner.transpose()?, webhook: webhook.transpose()? })
    }

    /// The same servers, with what the file now names for them.
    pub fn read_again(&self, path: &Path, head: HeadId) -> Result<Self> {
        let new = Self::of(&read_toml(path)?, path.parent().unwrap_or(Path::new(".")), head)?;
        let shape = |it: &Self| {
            let urls: Vec<_> = it.nodes.iter().map(|node| node.client.url()).collect();
            (urls, it.partner.is_some(), it.webhook.is_some())
        };
        ensure!(
            shape(&new) == shape(self),
            "other members, or adding or removing a partner or a webhook, need a restart"
        );
        Ok(new)
    }

    pub fn of_command(nodes: Vec<Node>) -> watch::Receiver<Self> {
        watch::channel(Self { nodes, partner: None, webhook: None }).1
    }
}
