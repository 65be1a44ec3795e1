//! Spending from a key file, at most once for each payment.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::api::{TransferAnswer, explain};
use headwater_client::{Client, Journal, Signed};
use headwater_files::{read_key, read_manifest};
use headwater_format::{
    self as format, Address, Answer, HeadAddress, HeadId, Manifest, SecretKey, Transfer,
    TransferId, Unit,
};
use headwater_wallet::engine::old::Memo;
use headwater_wallet::engine::{Action, Order, Scope, Signer};
use headwater_wallet::{GoneOn, Time, keep_formers};
use serde::Serialize;
use tokio::time::Instant;

use super::named::pay_once;
use super::plain::Plain;
use super::{LedgerArgs, Member, NodeArgs, up_to_stay, within};
use crate::output::Output;

pub const HEAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a payment that waits for the main ledger is followed, by default.
pub const LEDGER_TIMEOUT: Duration = Duration::from_secs(3600);
/// For this long after a run that failed, a like one with no id is taken for its retry.
const RETRY_TIME: Duration = Duration::from_secs(600);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Payer")]
pub struct PayerArgs {
    /// The secret key that signs.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE", required = true)]
    key: Option<PathBuf>,
    /// The address to spend from [default: the key's own]. Needed with an account key, and for a sub-account.
    #[arg(long, value_name = "ADDRESS")]
    from: Option<HeadAddress>,
    /// An earlier address of the same account, whose ids it keeps. Give it once for each.
    #[arg(long, value_name = "ADDRESS")]
    former: Vec<HeadAddress>,
    /// Your name for this payment. It is then made once, however often you run the command.
    #[arg(long, value_parser = payment_id)]
    pub(super) id: Option<String>,
    /// Take up the like payment with no id that an earlier run left unfinished, however long ago.
    #[arg(long, conflicts_with = "id")]
    pub resume: bool,
    /// When a payment with an id was first tried. Needed if members have dropped old history, or a wallet has begun the book after another head.
    #[arg(long, value_name = "TIME")]
    pub(super) created_at: Option<Time>,
    /// Where signed transfers are kept [default: the key file's name, with .journal added].
    #[arg(long, env = "HEADWATER_JOURNAL", value_name = "FOLDER")]
    journal: Option<PathBuf>,
    /// Stop waiting after this many seconds [default: 60 for the head, 3600 for the main ledger].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    /// The head's manifest. With --own-member, a --from that names the head will do.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// The member is your firm's own. Its lists of entries and of snapshots then need no proof.
    #[arg(long, env = "HEADWATER_OWN_MEMBER", value_parser = clap::builder::BoolishValueParser::new())]
    pub own_member: bool,
    /// A snapshot from before this key existed. With an id, every later one is read.
    #[arg(long, value_name = "SNAPSHOT", default_value_t = 0, hide_default_value = true)]
    since: u64,
    /// The same for the keys of --former.
    #[arg(long, value_name = "SNAPSHOT", default_value_t = 0, hide_default_value = true)]
    former_since: u64,
    /// With an id, a thief's or a stranger's transfer that is to bar nothing. Give it on every run.
    #[arg(long, value_name = "TRANSFER")]
    pub(super) disowned: Vec<headwater_format::TransferId>,
    /// With an id, read every snapshot however long that takes, and also at your own member.
    #[arg(long)]
    read_all: bool,
    #[command(flatten)]
    pub ledger: LedgerArgs,
}

/// A payment in the head, as far as it has got.
#[derive(Serialize)]
pub struct Payment {
    #[serde(flatten)]
    pub answer: TransferAnswer,
    /// An earlier run signed it.
    pub resumed: bool,
    /// None if only history knows the payment, as when another journal made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Transfer>,
    /// From the address that the account had then.
    #[serde(skip)]
    pub order: Order,
    /// In its list of withdrawals, if it is in one.
    #[serde(skip)]
    pub place: Option<u8>,
}

impl Payment {
    pub fn id(&self) -> TransferId {
        self.answer.id.expect("a payment is a transfer")
    }
}

/// Every link to the key must lead to the one journal.
fn journal_beside(key_file: &Path) -> Result<PathBuf> {
    Ok(key_file.canonicalize()?.with_added_extension("journal"))
}

/// A script's unset variable would give all its payments one id, and only the first would be made.
pub fn payment_id(text: &str) -> Result<String, &'static str> {
    if text.trim().is_empty() { Err("an id cannot be empty") } else { Ok(text.into()) }
}

impl PayerArgs {
    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    fn key_file(&self) -> Result<&Path> {
        self.key.as_deref().context("this needs a key: set --key or HEADWATER_KEY_FILE")
    }

    /// In a head, only the account's record says whether the key can spend.
    pub fn key_and_address(&self) -> Result<(SecretKey, Address)> {
        let key = read_key(self.key_file()?)?;
        let address = self.from.map_or(Address::owner_only(key.public()), HeadAddress::plain);
        Ok((key, address))
    }

    /// For the main ledger, where an address has only the keys that it names.
    pub fn signer(&self) -> Result<(SecretKey, Address)> {
        let (key, address) = self.key_and_address()?;
        if !address.is_spendable_by(&key.public()) {
            let name = self.key_file()?.display();
            bail!("{name} is neither the owner key nor the account key of --from");
        }
        Ok((key, address))
    }

    /// The address that pays. With --from it needs no key.
    pub fn address(&self) -> Result<Address> {
        self.from.map_or_else(|| Ok(self.key_and_address()?.1), |from| Ok(from.plain()))
    }

    /// `done` says what the payment did. With no id, the user may have meant another.
    pub fn headline(&self, payment: &Payment, done: impl Display) -> String {
        match payment.resumed && !self.has_id() {
            true => format!(
                "this run made NO new payment: it finished an earlier run's. To make another, \
                 run it again\nthe earlier run: {done}"
            ),
            false => done.to_string(),
        }
    }

    pub fn has_id(&self) -> bool {
        self.id.is_some()
    }

    pub fn id(&self) -> Option<&str> {
        self.id.as_deref()
    }

    /// Fails if --from names another head.
    pub fn check_from(&self, head: HeadId) -> Result<()> {
        self.from.map_or(Ok(()), |from| from.in_head(head).map(drop)).context("--from")
    }

    pub fn journal_folder(&self, head: HeadId) -> Result<PathBuf> {
        self.check_from(head)?;
        match &self.journal {
            Some(folder) => Ok(folder.clone()),
            None if self.key.is_none() => bail!("with no key, an id needs a folder: set --journal"),
            None => journal_beside(self.key_file()?),
        }
    }

    /// Notes those that this run lists, and gives all that the journal has been told.
    pub fn formers(&self, head: HeadId) -> Result<Vec<Address>> {
        let given: Result<Vec<_>, _> = self.former.iter().map(|it| it.in_head(head)).collect();
        let scope = Scope { head, account: self.address()?.account() };
        keep_formers(&self.journal_folder(head)?, scope, &given.context("--former")?)
    }

    pub(super) fn account(&self, head: HeadId) -> Result<Signer> {
        let ((key, address), since, former_since) =
            (self.key_and_address()?, self.since, self.former_since);
        let formers = self.formers(head)?;
        Ok(Signer { formers, since, former_since, ..Signer::new(key, address.account()) })
    }

    /// For a run that may never reach the member.
    pub fn note_formers(&self) -> Result<()> {
        match self.manifest.as_ref().filter(|_| !self.former.is_empty()) {
            Some(file) => self.formers(read_manifest(file)?.head_id()).map(drop),
            None => Ok(()),
        }
    }

    pub async fn manifest(&self, client: &Client) -> Result<Manifest> {
        self.require_head()?;
        self.note_formers()?;
        let shown = within(self.head_patience(), client.newest_manifest()).await?;
        let trusted = match &self.manifest {
            Some(file) => {
                let (given, head, name) = (read_manifest(file)?, shown.head_id(), file.display());
                ensure!(given.head_id() == head, "the member is in head {head}, not {name}'s");
                given
            }
            None => {
                self.check_from(shown.head_id())?;
                (!self.former.is_empty()).then(|| self.formers(shown.head_id())).transpose()?;
                shown.first()
            }
        };
        if shown.is_within(&trusted) {
            return Ok(trusted);
        }
        // An owner that was left out can still learn how its ids have ended.
        let is_paid_out = |it: &GoneOn| it.stop.is_for_good;
        self.own_ledger().follow_amendments(client, trusted).await.or_else(|error| {
            if error.downcast_ref().is_some_and(is_paid_out) {
                up_to_stay(error)
            } else {
                Err(error)
            }
        })
    }

    fn own_ledger(&self) -> LedgerArgs {
        self.ledger.for_owner(self.address().ok().map(|it| it.owner))
    }

    /// The head's assets, from --manifest or else from the member.
    pub async fn units(&self, node: &NodeArgs) -> Result<Vec<Unit>> {
        match self.manifest.as_ref().filter(|_| !node.is_given()) {
            Some(file) => Ok(read_manifest(file)?.units()),
            None => Ok(self.manifest(&node.client()?).await?.units()),
        }
    }

    /// Takes `file`, if it is there, for the manifest of a head that is not named otherwise.
    pub fn default_to_manifest(&mut self, file: &Path) {
        if self.require_head().is_err() && file.exists() {
            self.manifest = Some(file.into());
        }
    }

    /// Another firm's member could make a manifest up, with keys and decimals of its own. An address
    /// has only 8 bytes of the true one's hash, and that one's author can make a second with the same.
    fn require_head(&self) -> Result<()> {
        let is_named = self.from.is_some_and(|from| from != from.plain().into());
        ensure!(
            self.manifest.is_some() || (self.own_member && is_named),
            "this run paid nothing, as it needs its head named: set --manifest or HEADWATER_MANIFEST"
        );
        Ok(())
    }

    pub async fn member(&self, node: &NodeArgs, client: &Client) -> Result<Member> {
        let manifest = self.manifest(client).await?;
        let verifier = Arc::new(self.own_ledger().verifier(manifest, self.read_all)?);
        let nodes = node.nodes(client, verifier.head(), self.own_member)?;
        verifier.note_own(&nodes);
        Ok(Member { client: client.for_head(verifier.head()), verifier, nodes })
    }

    pub fn journal(&self, head: HeadId, what: &str) -> Result<Journal> {
        self.journal_from(head, what, self.address()?)
    }

    pub(super) fn journal_from(&self, head: HeadId, what: &str, from: Address) -> Result<Journal> {
        let details = format!("{what}, from {from}, in head {head}");
        if !self.has_id() {
            let payers = self.formers(head)?.into_iter().chain([from]);
            self.refuse_unfinished(
                head,
                &payers.map(|it| (what.into(), it)).collect::<Vec<_>>(),
                &details,
            )?;
        }
        let retry_time = if self.resume { Duration::MAX } else { RETRY_TIME };
        let folder = self.journal_folder(head)?;
        let journal = Journal::open(&folder, self.id.clone(), details, retry_time)?;
        ensure!(
            !self.resume || self.has_id() || journal.recall()?.is_some(),
            "this run did nothing: {} has no unfinished like payment to resume. If one was begun with \
             another key or journal, run it as it was then. For a new one, leave out --resume",
            folder.display()
        );
        Ok(journal)
    }

    /// Fails if a payment with no id, which is one of `likes` with its payer, is unfinished in any head,
    /// unless it has these very `details`.
    pub(super) fn refuse_unfinished(
        &self,
        head: HeadId,
        likes: &[(String, Address)],
        details: &str,
    ) -> Result<()> {
        let is_elsewhere = |other: &str| {
            other != details
                && likes
                    .iter()
                    .any(|(what, from)| other.starts_with(&format!("{what}, from {from}, ")))
        };
        if let Some((file, other)) =
            Journal::find_unfinished(&self.journal_folder(head)?, is_elsewhere)?
        {
            bail!(
                "this run did nothing: a like one was left unfinished in another head or under a former \
                 key ({other}), and may have taken effect. Run it as it was then, with --resume. If that \
                 cannot be done, look in a statement, and then delete {}",
                file.display()
            );
        }
        Ok(())
    }

    pub fn ledger_deadline(&self) -> Instant {
        Instant::now() + self.patience(LEDGER_TIMEOUT)
    }

    pub fn head_patience(&self) -> Duration {
        self.patience(HEAD_TIMEOUT)
    }

    pub fn with_id(&self, id: &str) -> Self {
        Self { id: Some(id.into()), ..self.clone() }
    }

    fn patience(&self, default: Duration) -> Duration {
        self.timeout.map_or(default, |seconds| Duration::from_secs(seconds.into()))
    }

    /// The order that pays `output`'s amount to `to`.
    pub async fn order(
        &self,
        member: &Member,
        to: HeadAddress,
        output: impl FnOnce(Address) -> format::Output,
    ) -> Result<Order> {
        let to = member.payee(to).await.context("this run paid nothing")?;
        Ok(Order::new(self.address()?, output(to)))
    }

    /// Returns once the order is saved. Otherwise it prints how far it got, and fails.
    /// The caller finishes the journal, if it gets one, after it has told the user.
    pub async fn pay(
        &self,
        member: &Member,
        action: Action,
        out: Output,
    ) -> Result<(Payment, Option<Journal>)> {
        let deadline = Instant::now() + self.head_patience();
        let (journal, order) = self.journal_of(member.verifier.head(), &action)?;
        let unit = member.verifier.manifest().unit(order.output.asset);
        let (key, from) = self.key_and_address()?;
        let earlier =
            journal.recall()?.map(|it| if order.from == from { it.witnessed_by(&key) } else { it });
        let plain = Plain { member, is_own_member: self.own_member, key, order, deadline, out };
        let Some(id) = &self.id else { return plain.pay(earlier, journal, &unit).await };
        // Release 0.4.0 left no memo in history, so only its journal knows what it paid.
        // A transfer with a memo is now refused, and the book adopts it if it was saved.
        let has_memo = |it: &Signed| {
            it.transfer.body.outputs.iter().any(|it| Memo::in_reference(&it.reference).is_some())
        };
        if let Some(signed) = earlier.filter(|it| it.saved_in.is_some() || !has_memo(it)) {
            let payment = plain.follow_named(signed, &journal).await?;
            match payment.answer.answer() {
                Answer::Saved { .. } => return Ok((payment, Some(journal))),
                // Another transfer may have paid the id, which history will show.
                Answer::Rejected(_) => {
                    journal.discard()?;
                    return Box::pin(self.pay(member, action, out)).await;
                }
                _ => return Err(give_up(&payment, Some(journal), out)),
            }
        }
        let command = self.engine(member, deadline, out).await?;
        let request = (self.request(id, action), &unit);
        let patience = deadline.saturating_duration_since(Instant::now());
        Ok((pay_once(command, request, journal, patience, out).await?, None))
    }
}

pub(super) fn give_up(payment: &Payment, journal: Option<Journal>, out: Output) -> anyhow::Error {
    if out.json {
        out.result(payment, "");
    }
    let why = anyhow::anyhow!(explain(payment.answer.answer()));
    match journal.filter(|_| payment.answer.is_final) {
        Some(journal) => journal.discard().err().unwrap_or(why).context("nothing was paid"),
        None if payment.answer.answer() == Answer::Forgotten => anyhow::anyhow!(
            "{why}. Pay another way only if a statement shows that transfer {} was not saved",
            payment.id()
        ),
        None => still_open(payment.id(), why),
    }
}

/// Even a refused token proves nothing: an earlier try may have got through.
pub(super) fn still_open(transfer: TransferId, cause: impl Display) -> anyhow::Error {
    anyhow::anyhow!(
        "{cause}. Transfer {transfer} may be saved, so do not pay another way; \
         run the same command again, which cannot pay twice"
    )
}
