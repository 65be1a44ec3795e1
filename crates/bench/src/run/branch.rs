//! Some of a head's clients, on another host than the one that funds and audits it.

use std::sync::Arc;

use anyhow::{Result, bail};

use super::clock::Clock;
use super::outbox::Outbox;
use super::relay::Relay;
use super::senders::Senders;
use super::{Stage, network, setup};
use crate::plan::Plan;

pub struct Branch {
    senders: Senders,
    outboxes: Vec<Outbox>,
    home: Relay,
}

impl Branch {
    pub async fn set_up(stage: Arc<Stage>, head: usize, plan: Plan) -> Result<Self> {
        let mut home = stage.join_home(head).await?;
        let (keys, plan) = setup::key_ring(&stage, head, plan).await?;
        let board = setup::sign(&stage, head, plan, keys, home.terms().await?).await?;
        home.send_ready(board.signed.fingerprint()).await?;
        let senders = Senders { head, board, entrances: network::entrances(&stage, head)? };
        Ok(Self { outboxes: senders.schedule_traffic(&stage), senders, home })
    }

    pub async fn run(self, stage: Arc<Stage>, clock: Clock) -> Result<()> {
        let Self { senders, outboxes, mut home } = self;
        let heard = tokio::select! {
            heard = senders.send_traffic(&stage, clock, outboxes) => heard?,
            ended = home.trade_news(&senders.board) => {
                ended?;
                bail!("host {} spoke out of turn", home.host);
            }
        };
        home.send_returns(&senders.board, &heard).await
    }
}
