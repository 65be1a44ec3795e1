//! Taking the first head through a stay.
//!
//! A stay must be signed within the window, and reach the first block after it. With blocks of a
//! fraction of a second, a busy machine misses either, so blocks wait for the stayers here.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::api::{Status, StayOrder, StayRequest};
use headwater_format::{
    Address, BY_HAND_BLOCK_MS, Entry, Operation, SecretKey, Stayers, ViewQuery,
};
use headwater_guard::pay_for;
use headwater_ledger_net::HeadStatus;

use crate::{Devnet, MemberId, wait_for};

/// For a contest to reach the ledger, once its member has seen a block.
const BLOCK_GAP: Duration = Duration::from_millis(50);

impl Devnet {
    /// Has all others order a stay without these, and waits until they save again. For a second
    /// stay, `gone` names those of the first too.
    pub async fn stay(&self, gone: &[usize]) -> Result<()> {
        let edition = self.sign_stay(gone).await?;
        self.land_stay().await?;
        for id in self.stayers(gone) {
            self.wait_for_stayer(id, |it| it.edition > edition).await?;
            self.wait_until_saving(id).await?;
        }
        Ok(())
    }

    /// Has this member's operator order a stay without the members that had these numbers at first.
    pub async fn order_stay(&self, id: MemberId, gone: &[usize]) -> Result<()> {
        let (client, firms) = (self.client(id)?, self.plan().head(id.head));
        let status = client.status().await?.member;
        let manifest = client.newest_manifest().await?.on_its_word().through(status.edition);
        let place = |&it: &usize| manifest.member_funded_by(&firms[it].funds_key.public());
        let stayers = Stayers::without(&manifest, &Vec::from_iter(gone.iter().filter_map(place)));
        let order = StayOrder::new(&manifest, stayers, &firms[id.member].funds_key);
        client.stay(&StayRequest { order, least_snapshot: Some(status.saved) }).await?;
        Ok(())
    }

    /// From now on, blocks are made only by hand.
    pub async fn hold_blocks(&self) -> Result<()> {
        self.ledger_admin()?.set_block_ms(BY_HAND_BLOCK_MS).await?;
        // A lease goes by the pace of the block that renewed it.
        self.ledger_admin()?.mine(1).await?;
        Ok(())
    }

    /// Until each stayer has all signatures, and the window has one block left. Blocks are held
    /// from then on. Returns the edition that the stay is to end.
    pub async fn sign_stay(&self, gone: &[usize]) -> Result<u32> {
        let (admin, stayers) = (self.ledger_admin()?, self.stayers(gone));
        self.hold_blocks().await?;
        for &id in &stayers {
            self.wait_for_stayer(id, |it| it.ledger.is_some()).await?;
            wait_for(None, || self.order_stay(id, gone)).await?;
        }
        while self.life().await?.blocks_left.is_none_or(|left| left > 1) {
            ensure!(self.life().await?.settled_height.is_none(), "the head has settled");
            let tip = admin.mine(1).await?.height;
            let has_seen_it = |it: &Status| it.ledger.as_ref().is_some_and(|it| it.height >= tip);
            for &id in &stayers {
                self.wait_for_stayer(id, has_seen_it).await?;
            }
            tokio::time::sleep(BLOCK_GAP).await;
        }
        for &id in &stayers {
            let has_all = |it: &Status| {
                it.stay.as_ref().is_some_and(|it| it.signed_by.len() == stayers.len())
            };
            self.wait_for_stayer(id, has_all).await?;
        }
        Ok(self.life().await?.certificate.header.edition())
    }

    /// Follows [`Self::sign_stay`]. It returns once a block has the stay, and blocks come by themselves again.
    pub async fn land_stay(&self) -> Result<()> {
        let (admin, ledger) = (self.ledger_admin()?, self.ledger_client());
        let (life, payer) = (self.life().await?.manifest, SecretKey::generate());
        let (head, fee) = (life.life(), life.terms.dispute_fee);
        admin.faucet(&[Entry::new(fee, Address::owner_only(payer.public()))]).await?;
        admin.mine(1).await?;
        let query =
            ViewQuery { head, fuel: payer.public(), events_after: u64::MAX, known_final: None };
        let fuel = ledger.view(&query, None).await?.fuel;
        let settle = pay_for(Operation::Settle { head, last: None }, fee, &fuel);
        let settle = settle.context("too little fuel")?.sign([&payer]);
        // The queue has one place for anyone's `Settle`, and one for a stay.
        let has_both = || async {
            let _ = ledger.offer(&settle).await;
            ensure!(ledger.info().await?.queued >= 2, "no stayer has offered the stay");
            Ok(())
        };
        wait_for(None, has_both).await?;
        admin.mine(1).await?;
        let lives = ledger.head(head).await?.and_then(|it| it.lives);
        ensure!(lives.is_some_and(|it| it.ending_of(head).is_some()), "the head has settled");
        admin.set_block_ms(self.plan().spec.ledger.block_ms).await?;
        Ok(())
    }

    fn stayers(&self, gone: &[usize]) -> Vec<MemberId> {
        self.plan().head(0).iter().map(|it| it.id).filter(|it| !gone.contains(&it.member)).collect()
    }

    async fn life(&self) -> Result<HeadStatus> {
        let head = self.plan().manifests[0].head_id();
        self.ledger_client().newest_life(head).await?.context("the head has not opened")
    }

    async fn wait_for_stayer(&self, id: MemberId, is_so: impl Fn(&Status) -> bool) -> Result<()> {
        let client = self.client(id)?;
        let probe = || async {
            let status = client.status().await?.member;
            ensure!(is_so(&status), "{id} says {status:?}");
            Ok(())
        };
        wait_for(None, probe).await
    }
}
