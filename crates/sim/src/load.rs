//! Members whose processors are slow, and more transfers than they can run.

use headwater_format::{Transfer, encode};
use headwater_head::Ticket;

use crate::{Fault, Lie, Setup, Verdict, World};

/// What running a round costs a node.
#[derive(Debug, Clone, Copy)]
pub struct Processor {
    round_us: u64,
    transfer_us: u64,
    /// From when a round is handed over, until an idle thread begins it.
    wake_us: u64,
    free_at_us: u64,
    /// It shows no progress until a round is done.
    pub(crate) is_silent: bool,
}

impl Processor {
    pub fn new(round_us: u64, transfer_us: u64) -> Self {
        Self { round_us, transfer_us, wake_us: 0, free_at_us: 0, is_silent: false }
    }

    pub fn waking_in(self, wake_us: u64) -> Self {
        Self { wake_us, ..self }
    }

    pub fn silent(self) -> Self {
        Self { is_silent: true, ..self }
    }

    /// Takes on a round behind those that it has, and returns how long that will take.
    pub(crate) fn run(&mut self, transfers: usize, now_us: u64) -> u64 {
        let begins_us = self.free_at_us.max(now_us + self.wake_us);
        self.free_at_us = begins_us + self.round_us + self.transfer_us * transfers as u64;
        self.free_at_us - now_us
    }
}

impl Setup {
    /// A round that runs on the thread that votes takes no virtual time.
    pub fn with_load(mut self) -> Self {
        (self.is_loaded, self.tuning.inline_transfers) = (true, 0);
        self
    }
}

impl World {
    /// Sends `count` transfers that each spend the one before, beginning with the first output of
    /// `last`, or with any entry. `last` is then the newest of them.
    pub fn send_chain(
        &mut self,
        node: usize,
        last: &mut Option<Transfer>,
        count: usize,
    ) -> Vec<Ticket> {
        let mut wallets = self.wallets(self.nodes[node].head);
        let until = wallets.snapshot.header.ledger_height + 300;
        let next = |_| {
            *last = wallets.pass_on_until(last.as_ref(), until);
            last.as_ref().map(encode)
        };
        let chain = (0..count).map_while(next).collect();
        self.submit(node, chain)
    }

    /// Keeps a head busier than one of its members can follow, for a moment.
    pub(crate) fn overload_at_random(&mut self) -> Verdict {
        let head = self.dice.index(self.heads.len());
        let slow = self.any_seat(head);
        let (round_us, transfer_us) = (self.dice.up_to(30_000), self.dice.up_to(3_000));
        self.nodes[slow].processor = Some(Processor::new(round_us, transfer_us));
        // The head may then owe transfers for longer than a short stall limit.
        self.excuse_stall();
        if self.setup.liars > 0 && self.dice.percent(30) {
            self.inject_for(Fault::Lie { head, lie: Lie::RaceAhead, victims: u16::MAX }, 200_000)?;
        }
        let (node, mut last) = (self.any_seat(head), None);
        for _ in 0..self.dice.up_to(40) {
            self.send_chain(node, &mut last, 2);
            self.run_us(2_000)?;
        }
        let model = &self.heads[head].model;
        let ahead = self.nodes[node].executed.saturating_sub(model.saved);
        self.paths.reach_if(ahead >= 6, "rounds queued at a slow member");
        Ok(())
    }
}
