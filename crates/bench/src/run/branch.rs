//! Some of a head's clients, on another host than the one that funds and audits it.

use std::sync::Arc;

use anyhow::{Result, bail};

use super::clock::Clock;
use super::relay::Relay;
use super::send_queue::SendQueue;
use super::senders::Senders;
use super::{Stage, network, setup};
use crate::plan::Plan;

pub struct Branch {
    senders: Senders,
    send_queues: Vec<SendQueue>,
    home: Relay,
}

impl Branch {
    pub async fn set_up(stage: Arc<Stage>, head: usize, plan: Plan) -> Result<Self> {
        let mut home = stage.join_home(head).await?;
        let (keys, plan) = setup::key_ring(&stage, head, plan).await?;
        let board = setup::sign(&stage, head, plan, keys, home.terms().await?).await?;
        home.send_ready(board.signed.fingerprint()).await?;
        let senders = Senders { head, board, entrances: network::entrances(&stage, head)? };
        Ok(Self { send_queues: senders.schedule_traffic(&stage), senders, home })
    }

    pub async fn run(self, stage: Arc<Stage>, clock: Clock) -> Result<()> {
        let Self { senders, send_queues, mut home } = self;
        let heard = tokio::select! {
            heard = senders.send_traffic(&stage, clock, send_queues) => heard?,
            ended = home.trade_news(&senders.board) => {
                ended?;
                bail!("host {} spoke out of turn", home.host);
            }
        };
        home.send_returns(&senders.board, &heard).await
    }
}
