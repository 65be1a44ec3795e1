//! Checks of what a command is told beside its engine.

use std::sync::Arc;

use anyhow::{Result, ensure};
use headwater_client::api::ErrorCode;
use headwater_client::{Client, Signed};
use headwater_format::{Answer, BadReceipt, Body, Manifest, TransferId};
use headwater_store::{Lens, MovementKind, Party};

use super::{Round, Verifier, lie};
use crate::questions::api_error;
use crate::report::NEEDS_LEDGER;

impl Verifier {
    /// For a transfer that is in no book. Fails if a final answer is not proven.
    pub async fn check_answer(
        self: &Arc<Self>,
        client: &Client,
        signed: &Signed,
        answer: Answer,
    ) -> Result<()> {
        match answer {
            Answer::Saved { snapshot } => {
                self.confirm(client, [(snapshot, signed.transfer.id())].into()).await
            }
            Answer::Rejected(_) => self.check_rejection(client, signed).await,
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

    /// Reads every round that the member has. It chooses the newest, so whatever rules the transfer
    /// out from some snapshot on counts only if the rounds reach that far.
    async fn check_rejection(&self, client: &Client, signed: &Signed) -> Result<()> {
        let (body, id) = (&signed.transfer.body, signed.transfer.id());
        let status = client.status().await?.member;
        let is_said = status.condition.has_ended();
        let is_settled = is_said && self.has_settled(client).await?;
        let newest = self.latest_header(client).await?;
        let (kept, manifest) = (self.kept(), self.manifest());
        let reaches = |last: Option<u64>| last.is_some_and(|it| it <= newest.number);
        let mut is_over = body.valid_until.is_some_and(|last| last < newest.ledger_height)
            || (is_settled && reaches(self.settled()))
            || (self.stop().is_some_and(|it| it.is_for_good) && reaches(self.stop_snapshot()))
            || reaches(payee_leaves_after(&manifest, body));
        let mut next = status.history_from.max(1);
        let mut has_read_all = next == 1;
        while next <= newest.number {
            for round in self.rounds(client, next..=newest.number).await? {
                if round.ids.contains(&id) {
                    Err(lie(format!("it rejects transfer {id}, which is in snapshot {next}")))?;
                }
                let rival = round.applied.transfers.iter().position(|it| {
                    it.transfer.body.inputs.iter().any(|input| body.inputs.contains(input))
                });
                if let Some(at) = rival {
                    // A stay can undo a round that is only certified, and then save this transfer.
                    self.require_saved(client, next, round.ids[at]).await?;
                    return self.require_life_of(&kept);
                }
                is_over = is_over || reaches(input_leaves_after(&manifest, &round, signed));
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

/// The last snapshot before the first stay that has paid out a member whom it pays, or makes an offer.
fn payee_leaves_after(manifest: &Manifest, body: &Body) -> Option<u64> {
    let in_head = body.outputs.iter().filter(|it| !it.to_main_ledger);
    let payees = in_head.flat_map(|it| [Some(it.address), it.offer.as_ref().map(|it| it.taker)]);
    let payees = Vec::from_iter(payees.flatten());
    let is_without = |next: &Manifest| payees.iter().any(|it| next.has_paid_out(&it.owner));
    let stay = manifest.stays().find(|it| is_without(&manifest.through(it.0.edition())))?;
    Some(stay.1.after.number)
}

/// The same for an entry that this round has made, and that the transfer or its split spends. A split
/// pays its own owner, so what it makes goes with that stay too.
fn input_leaves_after(manifest: &Manifest, round: &Round, signed: &Signed) -> Option<u64> {
    let later = || manifest.stays().filter(|it| it.1.after.number >= round.applied.header.number);
    later().next()?;
    let own = || signed.split.iter().chain([&signed.transfer]);
    let made = round.movements(Lens::ALL, Party::Everyone).filter(|it| match it.kind {
        MovementKind::Deposit { entry, .. }
        | MovementKind::Received { entry, .. }
        | MovementKind::Returned { entry, .. } => own().any(|it| it.body.inputs.contains(&entry)),
        _ => false,
    });
    let leaves = |owner| later().find(|it| it.0.member_funded_by(&owner).is_none());
    made.filter_map(|it| leaves(it.address.owner)).map(|it| it.1.after.number).min()
}
