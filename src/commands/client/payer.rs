//! Spending from a key file, at most once for each payment.

use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use headwater_client::api::{TransferAnswer, explain};
use headwater_client::{Client, Journal, wallet::Wallet};
use headwater_files::read_key;
use headwater_format::{
    self as format, Address, Answer, HeadAddress, HeadId, Rejection, SecretKey, Transfer,
};
use serde::Serialize;
use tokio::time::Instant;

use crate::output::Output;

const HEAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a payment that waits for the main ledger is followed, by default.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
#[command(next_help_heading = "Payer")]
pub struct PayerArgs {
    /// The secret key that signs.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    key: PathBuf,
    /// The address to spend from [default: the key's own]. Needed with an account key.
    #[arg(long, value_name = "ADDRESS")]
    from: Option<HeadAddress>,
    /// Your name for this payment. It is then made once, however often you run the command.
    #[arg(long)]
    id: Option<String>,
    /// Where signed transfers are kept [default: the key file's name, with .journal added].
    #[arg(long, env = "HEADWATER_JOURNAL", value_name = "FOLDER")]
    journal: Option<PathBuf>,
    /// Stop waiting after this many seconds [default: 60 for the head, 3600 for the main ledger].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
}

/// A payment in the head, as far as it has got.
#[derive(Serialize)]
pub struct Payment {
    #[serde(flatten)]
    pub answer: TransferAnswer,
    /// An earlier run signed it.
    pub resumed: bool,
    pub transfer: Transfer,
}

/// Parses an amount on the command line.
pub fn amount(text: &str) -> Result<u64, String> {
    let amount = text.parse().ok().filter(|amount| *amount > 0);
    amount.ok_or_else(|| format!("an amount is a whole number from 1 to {}", u64::MAX))
}

impl PayerArgs {
    pub fn signer(&self) -> Result<(SecretKey, Address)> {
        let key = read_key(&self.key)?;
        let address = self.from.map_or(Address::owner_only(key.public()), HeadAddress::plain);
        if !address.is_spendable_by(&key.public()) {
            bail!("{} is neither the owner key nor the account key of --from", self.key.display());
        }
        Ok((key, address))
    }

    pub fn journal(&self, head: HeadId, what: &str) -> Result<Journal> {
        self.from.map(|from| from.in_head(head)).transpose().context("--from")?;
        let folder = match &self.journal {
            Some(folder) => folder.clone(),
            // Every link to the key must lead to the one journal.
            None => self.key.canonicalize()?.with_added_extension("journal"),
        };
        let details = format!("{what}, from {}, in head {head}", self.signer()?.1);
        Journal::open(&folder, self.id.clone(), details)
    }

    pub fn ledger_deadline(&self) -> Instant {
        self.deadline(LEDGER_TIMEOUT)
    }

    fn deadline(&self, default: Duration) -> Instant {
        Instant::now() + self.timeout.map_or(default, |seconds| Duration::from_secs(seconds.into()))
    }

    /// Returns once the `output` for `to` is saved. Otherwise it prints how far it got, and fails. The caller
    /// finishes the journal, after it has told the user.
    pub async fn pay(
        &self,
        client: &Client,
        to: HeadAddress,
        output: impl FnOnce(Address) -> format::Output,
        out: Output,
    ) -> Result<(Payment, Journal)> {
        let ((key, from), deadline) = (self.signer()?, self.deadline(HEAD_TIMEOUT));
        let head = client.manifest().await?.head_id();
        let output = output(to.in_head(head).context("nothing was paid")?);
        let journal = self.journal(head, &describe(&output))?;
        let wallet = Wallet::new(client.clone(), key, from)?;
        let mut earlier = journal.recall()?;
        loop {
            let resumed = earlier.is_some();
            let (transfer, saved_in) = match earlier.take() {
                Some(recalled) => {
                    out.progress("an earlier run signed this payment: asking about that one");
                    recalled
                }
                None => {
                    let prepared = wallet.prepare(vec![output.clone()], deadline).await;
                    let transfer = prepared.context("nothing was paid")?;
                    journal.record(&transfer)?;
                    (transfer, None)
                }
            };
            let id = transfer.id();
            let answer = match saved_in {
                Some(snapshot) => Ok(Answer::Saved { snapshot }),
                None => client.deliver(&format::encode(&transfer), deadline).await,
            };
            let answer = answer.map_err(|cause| still_open(&transfer, cause))?;
            let payment =
                Payment { answer: TransferAnswer::new(Some(id), answer), resumed, transfer };
            match answer {
                Answer::Saved { snapshot } => {
                    // The payment is made either way, and the bytes on disk stop a second one.
                    if let Err(error) = journal.record_saved(&payment.transfer, snapshot) {
                        out.progress(format_args!("{error:#}"));
                    }
                    return Ok((payment, journal));
                }
                // Proven dead, so a new transfer cannot pay twice.
                Answer::Rejected(Rejection::Spent { .. } | Rejection::Expired)
                    if Instant::now() < deadline => {}
                _ => return Err(give_up(&payment, journal, out)),
            }
        }
    }
}

fn give_up(payment: &Payment, journal: Journal, out: Output) -> anyhow::Error {
    if out.json {
        out.result(payment, "");
    }
    let why = anyhow::anyhow!(explain(payment.answer.answer()));
    if payment.answer.is_final {
        journal.discard().err().unwrap_or(why).context("nothing was paid")
    } else {
        still_open(&payment.transfer, why)
    }
}

/// Even a refused token proves nothing: an earlier try may have got through.
fn still_open(transfer: &Transfer, cause: impl Display) -> anyhow::Error {
    anyhow::anyhow!(
        "{cause}. Transfer {} may still be saved, so do not pay another way; \
         run the same command again, which cannot pay twice",
        transfer.id()
    )
}

/// Journals are looked up by this text, so it must not change between versions.
fn describe(output: &format::Output) -> String {
    let verb = if output.to_main_ledger { "withdraw" } else { "pay" };
    let reference = output.reference.escape_ascii();
    format!("{verb} {} to {} with reference '{reference}'", output.amount, output.address)
}
