//! What goes wrong by accident, and what firms do to cheat.

use headwater_format::{Certificate, Operation, Phase};
use headwater_head::{Event, Message};
use headwater_ledger::{Erased, Flood, Rollback, testkit};
use headwater_store::FakeDisk;

use super::Story;

impl Story {
    pub(super) fn suffer(&mut self, firms: &[usize]) {
        let firm = self.world.dice.one_of(firms);
        let firm = self.world.any_node(firm);
        match self.world.dice.index(8) {
            7 => self.flood(),
            0 | 1 => self.roll_back(),
            2 => self.world.cut_links(firm),
            3 | 4 if self.may_lose_data => {
                self.may_lose_data = false;
                self.lose_disk(firm);
            }
            // Then the power fails at some step of its next start.
            5 => {
                self.world.lose_power(firm);
                let disk = self.world.firms[firm].disk.clone();
                disk.fail_after_writes(self.world.dice.up_to(60));
                _ = headwater_store::open(
                    std::sync::Arc::new(disk.clone()),
                    self.manifest.head_id(),
                    self.world.store,
                );
                disk.crash();
            }
            _ => self.world.lose_power(firm),
        }
    }

    /// It gets a backup, or an empty one.
    pub(super) fn lose_disk(&mut self, firm: usize) {
        let backups = self.backups.iter().filter(|it| it.0 == firm);
        let backup = self.world.dice.pick(backups.map(Some).chain([None])).flatten();
        let is_older = backup.is_some_and(|it| it.1 < self.manifest.edition());
        self.paths.reach_if(is_older, "a backup of an earlier life was put back");
        self.paths.reach_if(backup.is_none(), "a disk was lost");
        let disk = backup.map_or_else(|| FakeDisk::new(self.world.dice.any()), |it| it.2.copy());
        self.restore(firm, disk);
    }

    /// A dear one stops the window, and a cheap one holds up pages and lists.
    fn flood(&mut self) {
        let (dice, dispute_fee) = (&mut self.world.dice, self.manifest.terms.dispute_fee);
        let fee = dice.one_of(&[2, dispute_fee - 1, dispute_fee + 1]);
        self.paths.reach(if fee > dispute_fee {
            "blocks were bought"
        } else {
            "a flood was outbid"
        });
        self.world.ledger.set_flood(Flood { fee, blocks: dice.within(1..=8) });
    }

    pub(super) fn back_up(&mut self, firm: usize) {
        self.backups.push((firm, self.manifest.edition(), self.world.firms[firm].disk.copy()));
    }

    pub(super) fn restore(&mut self, firm: usize, disk: FakeDisk) {
        self.world.trace(firm, "gets another disk");
        self.world.lose_power(firm);
        self.world.firms[firm].disk = disk;
        // A group has lost nothing.
        if self.world.firms[firm].group.is_none() {
            self.clients.on_data_lost(firm);
            self.accepted.remove(&firm);
        }
    }

    pub(super) fn roll_back(&mut self) {
        let (ledger, dice) = (&self.world.ledger, &mut self.world.dice);
        let depth = dice.within(0..=ledger.tip().height - ledger.last_final().height);
        self.roll_back_by(depth);
    }

    pub(super) fn roll_back_by(&mut self, depth: u64) {
        let (ledger, dice) = (&mut self.world.ledger, &mut self.world.dice);
        let rollback = Rollback::new(depth, dice.one_of(&[Erased::Drop, Erased::Requeue]));
        let erased = ledger.roll_back(&rollback).expect("the depth is within the open blocks");
        self.world.trace(0, format_args!("sees a rollback of {depth}"));
        let mut all = erased.iter().flat_map(|block| &block.transactions);
        let had_stay =
            all.any(|it| matches!(it.transfer.body.operation.as_deref(), Some(Operation::Stay(_))));
        self.paths.reach_if(had_stay, "a rollback erased the stay");
    }

    /// Whether the ledger took it into its queue.
    pub(super) fn offer_as(&mut self, firm: usize, operation: Operation) -> bool {
        let (ledger, payer) = (&mut self.world.ledger, testkit::key("liar", 0));
        let closer = matches!(operation, Operation::Close { .. })
            .then_some(&self.world.firms[firm].keys.funds);
        let body = testkit::funded_body(ledger, &payer, self.manifest.terms.dispute_fee, operation);
        let transfer = body.sign([&payer].into_iter().chain(closer));
        ledger.offer(transfer).is_ok()
    }

    /// With any certificate that the ledger takes, also one of an earlier life.
    pub(super) fn close_stale(&mut self, firm: usize) {
        let stale = self.world.dice.pick(self.world.certificates.values()).map(|it| (**it).clone());
        let (head, by) = (self.manifest.life(), self.world.firms[firm].keys.funds.public());
        for certificate in [stale, None] {
            if self.on_ledger().phase == Phase::Open
                && self.offer_as(firm, Operation::Close { head, by, certificate })
            {
                return;
            }
        }
    }

    /// It may be one that only a firm which fell silent has.
    pub(super) fn highest(&self) -> Certificate {
        Certificate::clone(
            self.world.certificates.values().next_back().expect("the head has opened"),
        )
    }

    /// Over any link, as a stayer could pass it on.
    pub(super) fn show_highest(&mut self, firm: usize) {
        let Some(firm) = self.world.voice_of(firm) else { return };
        let process = self.world.firms[firm].process.as_ref();
        if let Some(&link) = process.and_then(|it| it.links.keys().next()) {
            let message = Message::Certificates(vec![self.highest().into()]);
            self.world.tell(firm, Event::Message { link, message });
        }
    }
}
