//! The main ledger's half of a change of key: there, the key in the account's address is revoked.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use headwater_client::api::Unspent;
use headwater_client::wallet::{body_with_change, select_coins};
use headwater_format::{Address, Asset, Body, LedgerId, Rekey, SecretKey, Transfer};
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

pub enum Authority<'a> {
    /// It bids up to `most_fee` if the ledger is crowded.
    Owner {
        key: &'a SecretKey,
        most_fee: u64,
    },
    Signed(&'a Transfer),
    /// The revocation must have been made another way.
    Missing,
}

pub struct Revoking<'a> {
    pub account: Address,
    pub ledger: LedgerId,
    pub authority: Authority<'a>,
}

enum Step {
    Final,
    Waits(&'static str),
    Impossible(&'static str),
}

impl Revoking<'_> {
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

    async fn follow(&self, ledger: &LedgerArgs, told: &mut String, out: Output) -> Result<()> {
        let client = ledger.client()?.expecting(Stamp { ledger: self.ledger, final_height: 0 });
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
        let free = Rekey::revocation(self.ledger, self.account);
        match self.authority {
            Authority::Missing => return Ok(Step::Impossible("the file has no revocation")),
            Authority::Signed(transfer) => offer(client, transfer).await?,
            Authority::Owner { key, most_fee } => {
                let offered = offer(client, &free.clone().sign([key])).await;
                match is_late {
                    true => {
                        offer(client, &self.paid(free, (client, info), most_fee).await?.sign([key]))
                            .await?
                    }
                    false => offered?,
                }
            }
        }
        Ok(Step::Waits("the revocation waits for room on the main ledger"))
    }

    /// With the fee that the last block needed, from the owner or else from the account,
    /// whose entries a thief may be bidding with.
    async fn paid(
        &self,
        mut free: Body,
        (client, info): (&LedgerClient, &Info),
        most_fee: u64,
    ) -> Result<Body> {
        let crowd = client.blocks(info.height).await?.first().map_or(0, |it| it.crowded_out_fee);
        let fee = crowd.saturating_add(1).min(most_fee).max(info.config.min_fee);
        let owner = Address::owner_only(self.account.owner);
        for payer in [owner, self.account] {
            let entries = client.all_entries(&payer, Asset::COIN).await?;
            let coins = entries.iter().map(|it| Unspent { id: it.id, amount: it.entry.amount });
            if let Some(coins) = select_coins(coins.collect(), fee.into()) {
                let paying = body_with_change(&coins, Vec::new(), fee.into(), payer)?;
                free.inputs.extend(paying.inputs);
                return Ok(Body { fee, outputs: paying.outputs, ..free });
            }
        }
        bail!("the main ledger has no room for free, and {owner} lacks the {fee} that would buy it")
    }
}

async fn offer(client: &LedgerClient, transfer: &Transfer) -> Result<()> {
    match client.offer(transfer).await {
        // An earlier bid for the same revocation is still queued.
        Ok(_) | Err(LedgerError::Refused(OfferError::Outbid { .. })) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
