//! The main ledger's half of a change of key: there, the key in the account's address is revoked.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use headwater_client::api::Unspent;
use headwater_client::wallet::{body_with_change, select_coins};
use headwater_format::{Address, Asset, Body, HeadId, LedgerId, Rekey, SecretKey, Transfer};
use headwater_ledger_net::{Info, LedgerClient, LedgerError, OfferError, Stamp};
use tokio::time::{sleep, timeout};

use super::client::{LEDGER_TIMEOUT, LedgerArgs};
use crate::output::Output;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// After so many blocks with no room for free, it bids.
const FREE_BLOCKS: u64 = 2;

/// Where a change of key is made.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Half {
    Head,
    Ledger,
}

/// Whether the address has a key besides its owner's.
pub fn has_own_key(account: Address) -> bool {
    account.account.is_some_and(|first| first != account.owner)
}

/// Whether the change ends the key in the account's address.
pub fn is_due(Rekey { account, key, .. }: Rekey) -> bool {
    has_own_key(account) && key != account.account
}

pub struct Revoking<'a> {
    pub account: Address,
    pub ledger: LedgerId,
    /// The bare revocation. With none, it must have been made another way.
    pub signed: Option<Transfer>,
    /// If the ledger has no room for free, this key's plain address bids up to `most_fee`, or
    /// to the dispute fee of `head` if that is more.
    pub payer: Option<&'a SecretKey>,
    pub most_fee: u64,
    pub head: Option<HeadId>,
}

enum Step {
    Final,
    Waits(&'static str),
    Impossible(&'static str),
}

impl<'a> Revoking<'a> {
    pub fn by_owner(
        (key, payer): (&'a SecretKey, Option<&'a SecretKey>),
        account: Address,
        ledger: LedgerId,
        most_fee: u64,
    ) -> Self {
        let signed = Some(Rekey::revocation(ledger, account).sign([key]));
        Self { account, ledger, signed, payer: payer.or(Some(key)), most_fee, head: None }
    }

    /// For a command that does nothing else.
    pub async fn run(
        &self,
        ledger: &LedgerArgs,
        patience: Option<Duration>,
        out: Output,
    ) -> Result<()> {
        self.finish(ledger, patience, out).await?;
        let account = self.account;
        out.result(
            &serde_json::json!({ "account": account, "revoked": true }),
            format_args!("on the main ledger, only its owner can now spend from {account}"),
        );
        Ok(())
    }

    /// Returns once the revocation is final, through outages and rollbacks.
    pub async fn finish(
        &self,
        ledger: &LedgerArgs,
        patience: Option<Duration>,
        out: Output,
    ) -> Result<()> {
        self.finish_at(ledger.client(), patience, out).await
    }

    pub async fn finish_at(
        &self,
        ledger: Result<LedgerClient>,
        patience: Option<Duration>,
        out: Output,
    ) -> Result<()> {
        let mut note = String::from("the main ledger has not answered");
        let following = self.follow(ledger, &mut note, out);
        let outcome = timeout(patience.unwrap_or(LEDGER_TIMEOUT), following).await;
        outcome.unwrap_or_else(|_| Err(anyhow!(note))).with_context(|| {
            format!(
                "the first key may still spend on the main ledger, until \
                 `headwater rekey {} --only ledger` has succeeded",
                self.account
            )
        })
    }

    async fn follow(
        &self,
        ledger: Result<LedgerClient>,
        told: &mut String,
        out: Output,
    ) -> Result<()> {
        let client = ledger?.expecting(Stamp { ledger: self.ledger, final_height: 0 });
        let (mut tip, mut first_height) = (None, None);
        loop {
            let step = async {
                let info = match tip {
                    Some(tip) => client.info_past(tip).await?,
                    None => client.info().await?,
                };
                tip = Some(info.tip());
                let is_late = info.height >= *first_height.get_or_insert(info.height) + FREE_BLOCKS;
                self.step(&client, &info, is_late).await
            };
            let (note, pause) = match step.await {
                Ok(Step::Final) => return Ok(()),
                Ok(Step::Impossible(why)) => bail!(why),
                Ok(Step::Waits(note)) => (note.to_owned(), Duration::ZERO),
                Err(error) => (format!("still trying: {error:#}"), RETRY_PAUSE),
            };
            if note != *told {
                out.progress(&note);
                *told = note;
            }
            sleep(pause).await;
        }
    }

    async fn step(&self, client: &LedgerClient, info: &Info, is_late: bool) -> Result<Step> {
        match client.revocation(&self.account).await {
            Ok(None) => {}
            Ok(Some(made)) if made.is_final => return Ok(Step::Final),
            Ok(Some(_)) => {
                return Ok(Step::Waits(
                    "the revocation is in a block; waiting until that is final",
                ));
            }
            Err(LedgerError::Failed { status: 404, .. }) => {
                return Ok(Step::Impossible("a main ledger before release 0.9.0 revokes no keys"));
            }
            Err(error) => return Err(error.into()),
        }
        let Some(free) = &self.signed else {
            return Ok(Step::Impossible("the file has no revocation"));
        };
        let offered = offer(client, free).await;
        match is_late {
            true => offer(client, &self.paid(free, client, info).await?).await?,
            false => offered?,
        }
        Ok(Step::Waits("the revocation waits for room on the main ledger"))
    }

    /// With the fee that the last block needed. The account's own entries will not do, as a thief
    /// could outbid it for them.
    async fn paid(&self, free: &Transfer, client: &LedgerClient, info: &Info) -> Result<Transfer> {
        let no_room = "the main ledger has no room for free";
        let key = self.payer.with_context(|| format!("{no_room}: any --fee-key can buy it"))?;
        let crowd = client.blocks(info.height).await?.first().map_or(0, |it| it.crowded_out_fee);
        let mut most_fee = self.most_fee;
        if let Some(head) = self.head
            && let Some(head) = client.head(head).await?
        {
            most_fee = most_fee.max(head.manifest.terms.dispute_fee);
        }
        let fee = crowd.saturating_add(1).min(most_fee).max(info.config.min_fee);
        let payer = Address::owner_only(key.public());
        let entries = client.all_entries(&payer, Asset::COIN).await?;
        let coins = entries.iter().map(|it| Unspent { id: it.id, amount: it.entry.amount });
        let coins = select_coins(coins.collect(), fee.into())
            .with_context(|| format!("{no_room}, and {payer} lacks the {fee} that would buy it"))?;
        let mut body = body_with_change(&coins, Vec::new(), fee.into(), payer)?;
        body.inputs.splice(..0, free.body.inputs.iter().copied());
        body.outputs.iter_mut().for_each(|change| change.reference.clear());
        let mut paid = Body { fee, operation: free.body.operation.clone(), ..body }.sign([key]);
        paid.witnesses.splice(..0, free.witnesses.iter().cloned());
        Ok(paid)
    }
}

async fn offer(client: &LedgerClient, transfer: &Transfer) -> Result<()> {
    match client.offer(transfer).await {
        // An earlier bid for the same revocation is still queued.
        Ok(_) | Err(LedgerError::Refused(OfferError::Outbid { .. })) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
