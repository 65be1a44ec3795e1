//! The wallet's TOML file, and the files that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use headwater_book::Signer;
use headwater_files::{Settings, read_key, read_manifest, read_toml};
use headwater_format::{Address, Asset, HeadAddress, HeadId, PublicKey, SecretKey, TransferId};
use headwater_http::{Server, ServerConfig, ServiceUrl, TlsFiles, Token, TokenConfig};
use headwater_ledger_net::LedgerClient;
use headwater_store::Lens;
use serde::Deserialize;
use serde_with::{OneOrMany, Same, serde_as};
use tokio::sync::watch;

use crate::questions::Members;
use crate::webhook::Webhook;
use crate::{Journal, Node, RemoteWallet, Verifier, cursors, keys};

const DEFAULT_PORT: u16 = 7403;
/// The record of each is read in turn. Sub-accounts do not count.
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
    ledger: Vec<ServiceUrl>,
    ledger_ca_file: Option<PathBuf>,
    #[serde(default)]
    read_all: bool,
    /// Keeps a payment from a payee who does not look in this head. It is off because feeds, reports
    /// and `keygen` show plain addresses, so that a refund to one is meant. Turn it on once all payees
    /// hand out addresses that name the head. See `journal/decisions/the-wallets-defaults.md`.
    #[serde(default)]
    named_payees: bool,
    /// See [`headwater_book::Config::disowned`].
    #[serde(default)]
    disowned: Vec<TransferId>,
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
    url: ServiceUrl,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Member {
    url: ServiceUrl,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
    /// See [`Node`].
    #[serde(default)]
    own: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WebhookFiles {
    url: ServiceUrl,
    secret_file: PathBuf,
    ca_file: Option<PathBuf>,
    #[serde(default)]
    sub_accounts: bool,
    /// These post more, and are off because an older receiver could take that for coin. Turn them on
    /// once the receiver looks at a post's `type`. See `journal/decisions/trades-in-the-wallet.md`.
    #[serde(default)]
    all_assets: bool,
    #[serde(default)]
    offers: bool,
    /// Puts up to 1,000 payments in a post, so a receiver that takes 10 ms keeps up with tens of
    /// thousands a second, and not 80. It is off because an older receiver would answer 2xx to a
    /// `type` that it does not know, and lose them. Turn it on once the receiver reads `batch`.
    /// See `journal/decisions/a-faster-wallet.md`.
    #[serde(default)]
    batches: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountFiles {
    key: PathBuf,
    /// Without it, the key is its own owner.
    owner: Option<PublicKey>,
    /// Needed where `key` is not the account's first, and the journal is new.
    address: Option<HeadAddress>,
    /// See [`Signer`] for these three.
    #[serde(default)]
    former: Vec<HeadAddress>,
    #[serde(default)]
    since: u64,
    #[serde(default)]
    former_since: u64,
    /// It has paid no id in an earlier head.
    #[serde(default)]
    new: bool,
    /// A cursor before which its feed has nothing. One of another head does not count.
    feed_from: Option<String>,
}

/// A checked configuration, with its keys and tokens read.
pub struct Setup {
    pub(crate) settings: Settings,
    pub journal: PathBuf,
    pub head: HeadId,
    pub(crate) named_payees: bool,
    pub(crate) disowned: Vec<TransferId>,
    pub(crate) api: ServerConfig,
    pub verifier: Arc<Verifier>,
    pub(crate) signers: BTreeMap<String, Signer>,
    /// The accounts that are `new`, and those that have a `feed_from` with its snapshot.
    pub(crate) new_accounts: BTreeSet<String>,
    /// Those with an `owner`, and no `address`.
    pub(crate) unnamed_accounts: Vec<String>,
    pub(crate) feed_starts: BTreeMap<String, u64>,
    pub(crate) remotes: Remotes,
}

/// Whom the wallet calls, with the tokens and certificates for them.
#[derive(Clone)]
pub(crate) struct Remotes {
    pub nodes: Vec<Node>,
    pub partner: Option<RemoteWallet>,
    pub webhook: Option<Webhook>,
}

fn owners_of(signers: &BTreeMap<String, Signer>) -> Vec<PublicKey> {
    Vec::from_iter(BTreeSet::from_iter(signers.values().map(|it| it.address.owner)))
}

impl Setup {
    pub(crate) fn owners(&self) -> Vec<PublicKey> {
        owners_of(&self.signers)
    }

    /// Relative paths in the file start at its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let (file, settings) = Settings::read(path)?;
        Self::resolve(file, settings).with_context(|| path.display().to_string())
    }

    /// It needs nothing else of the file to be right.
    pub(crate) fn journal_in(path: &Path) -> Result<PathBuf> {
        #[derive(Deserialize)]
        struct Named {
            journal: PathBuf,
        }
        let Named { journal } = read_toml(path)?;
        Ok(path.parent().unwrap_or(Path::new(".")).join(journal))
    }

    fn resolve(file: File, settings: Settings) -> Result<Self> {
        let folder = settings.path().parent().unwrap_or(Path::new("."));
        let manifest = read_manifest(&folder.join(&file.manifest)).context("`manifest`")?;
        let remotes = Remotes::of(&file, folder, manifest.head_id())?;
        let ledger_ca_file = file.ledger_ca_file.map(|file| folder.join(file));
        ensure!(
            !file.ledger.is_empty(),
            "`ledger`: give the main ledger's URL. Only it can show that the head has settled, so \
             without it orders could stay pending for ever"
        );
        let ledger = LedgerClient::new(ServiceUrl::list(&file.ledger), ledger_ca_file.as_deref());
        let ledger = Some(ledger.context("`ledger`")?);
        let head = manifest.head_id();
        let verifier = Arc::new(Verifier::new(manifest, ledger, file.read_all));
        let listen = file.api.listen.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into());
        let mut api =
            ServerConfig { listen, tls: file.api.tls, ..ServerConfig::new(file.api.tokens) };
        api.resolve_paths(folder);

        ensure!(
            (1..=MAX_ACCOUNTS).contains(&file.accounts.len()),
            "`accounts`: list from 1 to {MAX_ACCOUNTS}"
        );
        let (journal, named_payees) = (folder.join(file.journal), file.named_payees);
        let (mut signers, mut addresses) = (BTreeMap::new(), BTreeSet::new());
        let unnamed =
            file.accounts.iter().filter(|it| it.1.owner.is_some() && it.1.address.is_none());
        let unnamed_accounts = Vec::from_iter(unnamed.map(|it| it.0.clone()));
        let is_needed = !unnamed_accounts.is_empty();
        let remembered = if is_needed { keys::remembered(&journal)? } else { BTreeMap::new() };
        let (mut new_accounts, mut feed_starts) = (BTreeSet::new(), BTreeMap::new());
        for (name, account) in file.accounts {
            let is_new = account.new;
            new_accounts.extend(is_new.then(|| name.clone()));
            if let Some(cursor) = &account.feed_from {
                ensure!(
                    cursors::is_marked(cursor),
                    "`accounts.{name}.feed_from`: give it as it was printed"
                );
                match cursors::read_incoming(cursor, head) {
                    Ok(first) => _ = feed_starts.insert(name.clone(), first.snapshot),
                    Err(error) => ensure!(
                        error.code == cursors::of_other_head().code,
                        "`accounts.{name}.feed_from` is no cursor"
                    ),
                }
            }
            let signer = account.resolve(folder, head, remembered.get(&name));
            let mut signer = signer.with_context(|| format!("`accounts.{name}`"))?;
            signer.lacks_old_ids =
                !is_new && crate::earlier_heads::lacks_ids_of(&journal, &signer)?;
            for address in signer.formers.iter().chain([&signer.address]) {
                ensure!(addresses.insert(*address), "`accounts.{name}` repeats {address}");
            }
            signers.insert(name, signer);
        }
        verifier.note_owners(owners_of(&signers));
        let disowned = file.disowned;
        Ok(Self {
            settings,
            journal,
            head,
            named_payees,
            disowned,
            api,
            verifier,
            signers,
            new_accounts,
            unnamed_accounts,
            feed_starts,
            remotes,
        })
    }

    /// Fails as a start would, short of opening the journal and taking the port.
    pub async fn check(&self) -> Result<()> {
        Server::check(&self.api).context("`api`")?;
        Journal::check_exists(&self.journal)?;
        self.require_binding()?;
        self.require_known_addresses().await?;
        self.require_finished_move().await
    }

    /// For questions before any engine runs. They are answered only while the second part is kept.
    pub(crate) fn members(&self) -> (Members, impl Sized + use<>) {
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        (Members::new(remotes.1, self.verifier.clone(), link.1), (remotes.0, link.0))
    }

    /// Those that the file names, former ones too.
    pub fn listed(&self) -> Vec<Address> {
        let signers = self.signers.values();
        signers.flat_map(|it| it.formers.iter().chain([&it.address])).copied().collect()
    }

    /// Each account, with the key that the file gives it.
    pub fn keys(&self) -> BTreeMap<Address, PublicKey> {
        self.signers.values().map(|it| (it.address, it.key.public())).collect()
    }

    /// Each account's name and address.
    pub fn addresses(&self) -> BTreeMap<String, Address> {
        self.signers.iter().map(|(name, signer)| (name.clone(), signer.address)).collect()
    }
}

impl AccountFiles {
    fn resolve(self, folder: &Path, head: HeadId, remembered: Option<&Address>) -> Result<Signer> {
        let key = read_key(&folder.join(self.key))?;
        let formers = self.former.into_iter().map(|it| it.in_head(head)).collect::<Result<_, _>>();
        let formers: Vec<_> = formers.context("`former`")?;
        let remembered =
            remembered.filter(|it| Some(it.owner) == self.owner && !formers.contains(it));
        let address = match (self.address, self.owner) {
            (Some(address), _) => address.in_head(head).context("`address`")?,
            (None, Some(owner)) => *remembered.unwrap_or(&Address::new(owner, Some(key.public()))),
            (None, None) => Address::owner_only(key.public()),
        };
        ensure!(self.owner.is_none_or(|it| it == address.owner), "`address` has another `owner`");
        ensure!(!address.has_small_order_key(), "anyone could sign for `owner`");
        ensure!(
            !formers.iter().chain([&address]).any(Address::is_sub_account),
            "it names a sub-account: list the account, which has them all"
        );
        Ok(Signer {
            lacks_old_ids: false,
            formers,
            since: self.since,
            former_since: self.former_since,
            ..Signer::new(key, address)
        })
    }
}

/// A running wallet takes these up, besides its API's. A change to any other is reported.
pub(crate) const RELOADED: &[&str] =
    &["members", "partner", "webhook", "ledger_ca_file", "accounts.*.key"];

/// Takes them from the CA file that the file at `path` now names.
pub(crate) fn read_authorities_again(path: &Path, ledger: &LedgerClient) -> Result<()> {
    let (file, folder): (File, _) = (read_toml(path)?, path.parent().unwrap_or(Path::new(".")));
    let ca_file = file.ledger_ca_file.map(|it| folder.join(it));
    ledger.read_authorities_again(&ServiceUrl::list(&file.ledger), ca_file.as_deref())
}

/// The key that the file at `path` now names for an account.
pub(crate) fn read_key_of(path: &Path, name: &str) -> Result<SecretKey> {
    let file: File = read_toml(path)?;
    let account = file.accounts.get(name).with_context(|| format!("`accounts.{name}` is gone"))?;
    read_key(&path.parent().unwrap_or(Path::new(".")).join(&account.key))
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
        let webhook = file.webhook.as_ref().map(
            |WebhookFiles {
                 url,
                 secret_file,
                 ca_file,
                 sub_accounts,
                 all_assets,
                 offers,
                 batches,
             }| {
                let lens = Lens { asset: (!all_assets).then_some(Asset::COIN), offers: *offers };
                Webhook::new(
                    url,
                    &folder.join(secret_file),
                    within(ca_file).as_deref(),
                    (*sub_accounts, lens, *batches),
                )
                .context("`webhook`")
            },
        );
        Ok(Self { nodes, partner: partner.transpose()?, webhook: webhook.transpose()? })
    }

    /// The same servers, with what the file now names for them.
    pub fn read_again(&self, path: &Path, head: HeadId) -> Result<Self> {
        let new = Self::of(&read_toml(path)?, path.parent().unwrap_or(Path::new(".")), head)?;
        let shape = |it: &Self| {
            let urls: Vec<_> = it.nodes.iter().map(|node| node.client.url()).collect();
            (urls, it.partner.is_some(), it.webhook.as_ref().map(|it| it.has_sub_accounts))
        };
        ensure!(
            shape(&new) == shape(self),
            "other members, or adding or removing a partner, a webhook or its `sub_accounts`, need a restart"
        );
        Ok(new)
    }

    pub fn of_command(nodes: Vec<Node>) -> watch::Receiver<Self> {
        watch::channel(Self { nodes, partner: None, webhook: None }).1
    }
}
