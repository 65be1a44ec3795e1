//! Checks of what a command is told beside its engine.

use std::sync::Arc;

use anyhow::{Result, ensure};
use headwater_client::Client;
use headwater_client::api::ErrorCode;
use headwater_format::{Answer, BadReceipt, Body, TransferId};

use super::{Verifier, lie};
use crate::questions::api_error;
use crate::report::NEEDS_LEDGER;

impl Verifier {
    /// For a transfer that is in no book. Fails if a final answer is not proven.
    pub async fn check_answer(
        self: &Arc<Self>,
        client: &Client,
        body: &Body,
        answer: Answer,
    ) -> Result<()> {
        match answer {
            Answer::Saved { snapshot } => {
                self.confirm(client, [(snapshot, body.id())].into()).await
            }
            Answer::Rejected(_) => self.check_rejection(client, body).await,
            _ => Ok(()),
        }
    }

    /// The snapshot and body of a transfer that is said to be saved. Fails unless its receipt proves
    /// that. It waits for the main ledger if it needs it, so give it a deadline.
    pub async fn saved(&self, client: &Client, id: TransferId) -> Result<(u64, Body)> {
        let receipt = client.receipt(id).await?;
        if !self.is_confirmed_for(client) {
            self.confirmed_manifest().await;
        }
        let verify = |manifest: &_| receipt.verify(manifest, self.final_header().as_ref());
        let snapshot = match self.check_proof(client, &receipt.snapshot, verify).await? {
            Err(BadReceipt::NeedsSettlement) => {
                self.require_settled(client).await?;
                self.check_proof(client, &receipt.snapshot, verify).await?
            }
            verdict => verdict,
        }
        .map_err(lie)?;
        let body = receipt.transfer.filter(|_| receipt.id == id);
        Ok((snapshot, body.ok_or_else(|| lie(format!("its receipt does not show transfer {id}")))?))
    }

    /// For what an older release took on a member's word. That stands where history is gone.
    pub async fn bears_out(&self, client: &Client, id: TransferId, snapshot: u64) -> Result<bool> {
        let kept = self.kept();
        match self.rounds(client, snapshot..=snapshot).await {
            Ok(rounds) if !rounds[0].ids.contains(&id) => Ok(false),
            Ok(_) => {
                self.require_saved(client, snapshot, id).await?;
                self.require_life_of(&kept).map(|()| true)
            }
            Err(error) if api_error(&error).is_some_and(|it| it.code == ErrorCode::Pruned) => {
                Ok(true)
            }
            Err(_) if !(1..=self.latest_header(client).await?.number).contains(&snapshot) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    fn pays_one_that_left(&self, body: &Body) -> bool {
        let mut in_head = body.outputs.iter().filter(|it| !it.to_main_ledger);
        in_head.any(|it| self.manifest().has_paid_out(&it.address.owner))
    }

    /// Reads every round that the member has.
    async fn check_rejection(&self, client: &Client, body: &Body) -> Result<()> {
        let (status, id) = (client.status().await?.member, body.id());
        let is_said = status.condition.has_ended();
        let is_settled = is_said && self.has_settled(client).await?;
        let newest = self.latest_header(client).await?;
        let is_over = body.valid_until.is_some_and(|last| last < newest.ledger_height)
            || (is_settled && Some(newest.number) >= self.settled())
            || self.stop().is_some_and(|it| it.is_for_good)
            || self.pays_one_that_left(body);
        let mut next = status.history_from.max(1);
        let mut has_read_all = next == 1;
        while next <= newest.number {
            for round in self.rounds(client, next..=newest.number).await? {
                if round.ids.contains(&id) {
                    Err(lie(format!("it rejects transfer {id}, which is in snapshot {next}")))?;
                }
                let mut inputs =
                    round.applied.transfers.iter().flat_map(|it| &it.transfer.body.inputs);
                if inputs.any(|input| body.inputs.contains(input)) {
                    return Ok(());
                }
                has_read_all |= Some(round.applied.header.ledger_height) < body.valid_from;
                next += 1;
            }
        }
        ensure!(is_over || !is_said || self.has_ledger(), NEEDS_LEDGER);
        ensure!(
            is_over && has_read_all,
            "the member rejects it, and its history does not show why"
        );
        Ok(())
    }
}
