//! Random worlds in which the one honest member, which has a watchtower, loses its disk again and
//! again. Its peers go back with it, keep every header that it ever signed, and show those later.

use headwater_format::{Certificate, Operation, Phase};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};
use headwater_store::FakeDisk;

use crate::mutants::assert_script_catches;
use crate::script::Script;

const HONEST: usize = 0;
const SEEDS: u64 = 40;
const STEPS: usize = 40;

struct Plot {
    world: World,
    /// Every member's disk, at some earlier moments, with the snapshot that was saved then.
    pasts: Vec<(u64, Vec<FakeDisk>)>,
    signed: Vec<Certificate>,
}

impl Plot {
    fn new(seed: u64) -> Verdict<Self> {
        let members = 2 + seed as usize % 2;
        let setup = Setup { members, liars: members - 1, towers: 1, ..Setup::default() };
        let mut plot =
            Self { world: World::funded(setup, seed)?, pasts: Vec::new(), signed: Vec::new() };
        plot.remember_disks();
        Ok(plot)
    }

    fn remember_disks(&mut self) {
        let disks = self.world.nodes.iter().map(|node| node.disk.copy()).collect();
        self.pasts.push((self.world.saved(), disks));
    }

    /// The liars deny what is unsaved, or the head could never save again. The honest member's disk
    /// is emptied, or goes back to any moment, or stays.
    fn go_back(&mut self) -> Verdict {
        self.remember_disks();
        let (world, saved) = (&mut self.world, self.pasts[self.pasts.len() - 1].0);
        let (_, theirs) = self.pasts.iter().find(|(then, _)| *then == saved).expect("now is one");
        let (_, older) = world.dice.pick(&self.pasts).expect("now is one");
        let mut disks: Vec<_> = theirs.iter().map(Some).collect();
        disks[HONEST] = world.dice.one_of(&[None, disks[HONEST], Some(&older[HONEST])]);
        for (node, disk) in disks.into_iter().enumerate().skip(world.dice.percent(15).into()) {
            world.wipe(node)?;
            if let Some(disk) = disk {
                world.crash(node, true);
                world.nodes[node].disk = disk.copy();
                world.start(node)?;
            }
        }
        world.heal_all()
    }

    fn show(&mut self, operation: impl FnOnce(Certificate) -> Operation) {
        let world = &mut self.world;
        let shown = world.number_on_ledger(0);
        let usable = self.signed.iter().filter(|it| it.number() > shown);
        if let Some(certificate) = world.dice.pick(usable).cloned() {
            let transfer =
                world.paid_for(operation(certificate), world.setup.terms.dispute_fee, None);
            let _ = world.ledger.offer(transfer);
        }
    }

    fn pay(&mut self) {
        let world = &mut self.world;
        let withdraws = world.dice.percent(25);
        let transfer = if withdraws { world.withdrawal(&[5]) } else { world.payment() };
        world.send_transfer(HONEST, &transfer);
    }

    fn step(&mut self) -> Verdict {
        let world = &mut self.world;
        match world.dice.index(20) {
            0..6 => self.pay(),
            6..9 => {
                let lie = world.dice.one_of(&[Lie::HideCertificates, Lie::WithholdHolds]);
                self.remember_disks();
                self.world.inject(Fault::Lie { head: 0, lie, victims: u16::MAX })?;
                self.pay();
            }
            9..11 => self.go_back()?,
            11 | 12 => world.heal_all()?,
            13 => world.restart(HONEST)?,
            14 => world.censor = |operation| matches!(operation, Operation::Sync { .. }),
            15 => world.censor = |_| false,
            16 => self.show(|certificate| Operation::Sync {
                certificate,
                approved: Vec::new(),
                absorb: Vec::new(),
            }),
            _ => world.run_blocks(14)?,
        }
        let pause_us = self.world.dice.up_to(self.world.setup.block_us());
        self.world.run_us(pause_us)?;
        let newest = self.world.liars_best(0).filter(|it| !self.signed.contains(it));
        self.signed.extend(newest);
        Ok(())
    }

    /// The world's own audit requires that the head ends on the chain that was saved, and no lower.
    fn end(mut self) -> Verdict {
        self.world.censor = |_| false;
        self.world.order_close(HONEST)?;
        let deadline = self.world.ledger.tip().height + 2 * self.world.setup.terms.window_blocks;
        while self.world.heads[0].books.settled.is_none() {
            assert!(self.world.ledger.tip().height < deadline, "the head has not settled");
            if let Some(Phase::Closed { .. }) = self.world.phase(0)
                && self.world.dice.percent(10)
            {
                self.show(|certificate| Operation::Contest { certificate });
            }
            self.world.run_blocks(1)?;
        }
        Ok(())
    }
}

fn live(seed: u64) -> Verdict {
    let mut plot = Plot::new(seed)?;
    for _ in 0..STEPS {
        if plot.world.phase(0) == Some(Phase::Open) {
            plot.step()?;
        }
    }
    plot.end()
}

#[test]
fn nothing_saved_is_lost_though_the_only_honest_member_keeps_losing_its_disk() {
    assert_script_catches("hold-in-doubt", || (0..SEEDS).try_for_each(live));
}
