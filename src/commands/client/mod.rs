//! What the commands that talk to a member's API have in common.

mod amounts;
mod journaled;
mod named;
mod payer;
mod plain;
mod stall;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_files::read_manifest;
use headwater_format::{Address, HeadAddress, HeadId, Manifest, PublicKey, SecretKey};
use headwater_http::{ServiceUrl, Token};
use headwater_ledger_net::LedgerClient;
use headwater_wallet::{GoneOn, Node, Verifier};
use tokio::time::timeout;

pub use amounts::{Addresses, AssetArg, addresses, amount, amount_in, naming, reference};
pub use journaled::describe_entry;
pub use named::{saved_by, why_unpaid, with_advice};
pub use payer::{HEAD_TIMEOUT, LEDGER_TIMEOUT, PayerArgs, Payment, payment_id};
pub use stall::{naming_stalls, patiently, within};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct NodeArgs {
    /// The member's client API. For several nodes, put commas between their URLs.
    #[arg(
        long,
        env = "HEADWATER_URL",
        hide_env_values = true,
        default_value = "http://127.0.0.1:7400"
    )]
    url: ServiceUrl,
    /// A file with one of the node's API tokens.
    #[arg(long, env = "HEADWATER_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// For an https URL: the PEM certificate to trust, instead of the system's.
    #[arg(long, env = "HEADWATER_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct LedgerArgs {
    /// The main ledger. Several URLs of it may be given, with commas between them.
    #[arg(long, env = "HEADWATER_LEDGER_URL", hide_env_values = true, value_name = "URL")]
    ledger: Option<ServiceUrl>,
    /// For an https ledger: the PEM certificate to trust, instead of the system's.
    #[arg(long, env = "HEADWATER_LEDGER_CA_FILE", value_name = "FILE")]
    ledger_ca_file: Option<PathBuf>,
    #[arg(skip)]
    owners: Vec<PublicKey>,
}

impl NodeArgs {
    pub fn is_given(&self) -> bool {
        self.token_file.is_some()
    }

    fn token(&self) -> Result<Token> {
        let file = self.token_file.as_ref();
        Token::read(
            file.context("the node needs a token: set --token-file or HEADWATER_TOKEN_FILE")?,
        )
    }

    /// Each command checks what it needs of the answers.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(&self.url, self.token()?.secret(), self.ca_file.as_deref())?.on_its_word())
    }

    /// The one that `client` has reached comes first.
    fn nodes(&self, client: &Client, head: HeadId, is_own: bool) -> Result<Vec<Node>> {
        let token = self.token()?;
        let mut nodes =
            Node::of_member((head, 0, is_own), &self.url, token.secret(), self.ca_file.as_deref())?;
        nodes.sort_by_key(|node| node.client.url() != client.url());
        Ok(nodes)
    }
}

/// A paying command's member.
pub struct Member {
    pub client: Client,
    pub verifier: Arc<Verifier>,
    pub nodes: Vec<Node>,
}

impl Member {
    /// The address to pay in this head. One that names an earlier head is good if it has moved here.
    pub async fn payee(&self, to: HeadAddress) -> Result<Address> {
        within(HEAD_TIMEOUT, self.verifier.payee(&self.client, to)).await
    }
}

/// For a reader that can stop at a stay which it does not pass.
pub fn up_to_stay(error: anyhow::Error) -> Result<Manifest> {
    error.downcast().map(|it: GoneOn| Arc::unwrap_or_clone(it.manifest))
}

impl LedgerArgs {
    pub fn is_given(&self) -> bool {
        self.ledger.is_some()
    }

    /// The head is then followed through each stay that has this owner as a member.
    pub fn for_owner(&self, owner: Option<PublicKey>) -> Self {
        Self { owners: Vec::from_iter(owner), ..self.clone() }
    }

    pub fn verifier(&self, trusted: Manifest, reads_all: bool) -> Result<Verifier> {
        let verifier = Verifier::new(trusted, self.client_if_given()?, reads_all);
        Ok(verifier.for_owners(self.owners.clone()))
    }

    /// The later of `trusted` and the one that the ledger, if it is given, has in force. A member
    /// could hide an amendment, and forge proofs with the keys that it replaced.
    pub async fn confirm(&self, trusted: Manifest, patience: Duration) -> Result<Manifest> {
        let verifier = self.verifier(trusted, false)?;
        let confirmed = timeout(patience, verifier.confirmed_manifest()).await.ok().context(
            "the main ledger has not been heard, so the head's keys may have been replaced: check --ledger",
        )?;
        Ok(Arc::unwrap_or_clone(confirmed))
    }

    /// The manifest that is in force, from a `trusted` one. A later one may be announced, and never be.
    pub async fn follow_amendments(&self, client: &Client, trusted: Manifest) -> Result<Manifest> {
        let verifier = self.verifier(trusted, false)?;
        let newest = verifier.follow_amendments(client).await?;
        // The head turns before the ledger hears of it. If that is not shown here, later proofs will.
        if newest.edition() > verifier.manifest().edition() {
            let open_to_all = Address::owner_only(SecretKey::of_nonce_account().public());
            match client.exit_kit().await {
                Ok(kit) => _ = verifier.certified(client, kit.certificate).await,
                // A limited token sees no kit.
                Err(_) => _ = verifier.record(client, open_to_all).await,
            }
        }
        Ok(Arc::unwrap_or_clone(verifier.manifest()))
    }

    /// The same from a file, once the member is seen to be in its head.
    pub async fn newest_of(&self, file: &Path, client: &Client) -> Result<Manifest> {
        let (given, shown) = (read_manifest(file)?, client.newest_manifest().await?);
        let (head, name) = (shown.head_id(), file.display());
        ensure!(given.head_id() == head, "the member is in head {head}, not {name}'s");
        if shown.is_within(&given) {
            return Ok(given);
        }
        self.follow_amendments(client, given).await
    }

    pub fn client_if_given(&self) -> Result<Option<LedgerClient>> {
        self.is_given().then(|| self.client()).transpose()
    }

    pub fn client(&self) -> Result<LedgerClient> {
        let url = self.ledger.as_ref();
        let url =
            url.context("this needs the main ledger: set --ledger or HEADWATER_LEDGER_URL")?;
        LedgerClient::new(url, self.ledger_ca_file.as_deref())
    }
}
