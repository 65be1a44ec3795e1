//! One seed: a world, a while of traffic and faults, and an ending.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_head::Request;
use headwater_ledger::Flood;

use crate::dice::Dice;
use crate::schemes::Scheme;
use crate::setup::NO_STALL_LIMIT;
use crate::{
    BadEndpoint, Damage, Fault, Fork, Lie, Listing, Paths, Setup, SliceLie, Verdict, World,
};

pub struct Outcome {
    pub verdict: Verdict,
    pub paths: Paths,
    pub fingerprint: u64,
}

/// From here on, each world has groups.
pub const FIRST_GROUP_SEED: u64 = 1_000_000_000;

/// From here on, the liars of each world follow a scheme instead.
pub const FIRST_SCHEME_SEED: u64 = 2_000_000_000;

/// From here on, every lane is passed on by peers instead.
pub const FIRST_RELAY_SEED: u64 = 3_000_000_000;

/// From here on, heads have several assets instead, and their clients trade.
pub const FIRST_TRADE_SEED: u64 = 3_500_000_000;

/// From here on, operators amend the terms again and again instead. Odd seeds have groups.
pub const FIRST_AMENDING_SEED: u64 = 3_750_000_000;

/// From here on, members are slow and overloaded instead. Odd seeds have groups.
pub const FIRST_LOAD_SEED: u64 = 3_900_000_000;

pub fn simulate(seed: u64) -> Outcome {
    let mut dice = Dice::new(seed);
    let setup = Setup::draw(&mut dice);
    let scheme = (FIRST_SCHEME_SEED..FIRST_RELAY_SEED)
        .contains(&seed)
        .then(|| Scheme::of_seed(seed, &mut dice));
    let setup = match scheme {
        Some(scheme) => scheme.fit(setup, &mut dice),
        None if seed >= FIRST_LOAD_SEED && seed % 2 == 1 => {
            setup.with_load().with_groups(&mut dice)
        }
        None if seed >= FIRST_LOAD_SEED => setup.with_load(),
        None if seed >= FIRST_AMENDING_SEED => {
            let setup = Setup { amends: true, ..setup };
            if seed % 2 == 1 { setup.with_groups(&mut dice) } else { setup }
        }
        None if seed >= FIRST_TRADE_SEED => setup.with_assets(&mut dice),
        None if seed >= FIRST_RELAY_SEED => setup.with_relays(&mut dice),
        None if seed >= FIRST_GROUP_SEED => setup.with_groups(&mut dice),
        None => setup,
    };
    if setup.trace {
        println!("seed {seed}: {setup:#?}");
    }
    match World::new(setup, dice.any()) {
        Ok(mut world) => {
            world.has_partings = seed % 8 >= 6;
            let verdict = match scheme {
                Some(scheme) => world.suffer(scheme),
                None => world.live().and_then(|()| world.end()),
            };
            Outcome { verdict, fingerprint: world.fingerprint(), paths: world.paths }
        }
        Err(violation) => {
            Outcome { verdict: Err(violation), paths: Paths::default(), fingerprint: 0 }
        }
    }
}

#[derive(Debug, Clone, Copy)]
enum Trouble {
    Links,
    Clocks,
    Crashes,
    Blackouts,
    LostData,
    BadDisks,
    Twins,
    Rollbacks,
    Floods,
    LedgerCuts,
    Towers,
    Lies,
    Closes,
    Groups,
}

impl World {
    pub(crate) fn live(&mut self) -> Verdict {
        let troubles = self.draw_troubles();
        if self.setup.is_relaying() {
            self.begin_slice_lies();
        }
        self.fund();
        if self.dice.percent(15) {
            // The opening and the first deposit meet faults too.
            for _ in 0..3 {
                let pause_us = self.dice.up_to(4 * self.setup.block_us());
                self.run_us(pause_us)?;
                self.cause(&troubles)?;
            }
        }
        let is_funded = |world: &Self| !world.heads[0].model.last_saved().entries.is_empty();
        self.run_until(40, is_funded)?;
        let fault_percent = self.dice.one_of(&[2, 5, 10, 25]);
        let most_bursts = if self.dice.percent(10) { 80 } else { 24 };
        for _ in 0..self.dice.within(6..=most_bursts) {
            self.approve_new_terms();
            if self.setup.is_loaded && self.dice.percent(25) {
                self.overload_at_random()?;
            }
            // Faults fall among requests, where they meet rounds that are under way.
            let round_us = 2 * (self.setup.delay_us + self.setup.sync_us);
            for _ in 0..self.dice.within(1..=10) {
                let head = self.dice.index(self.heads.len());
                self.use_head(head);
                let pause_us = self.dice.up_to(3 * round_us);
                self.run_us(pause_us)?;
                if self.dice.percent(fault_percent) {
                    self.cause(&troubles)?;
                }
            }
            if self.dice.percent(20) {
                let head = self.dice.index(self.heads.len());
                self.deposit_at_random(head);
            }
            if self.dice.percent(30) {
                let node = self.dice.index(self.nodes.len());
                self.back_up(node);
            }
            let pause_us = self.dice.within(0..=4 * self.setup.block_us());
            self.run_us(pause_us)?;
        }
        Ok(())
    }

    /// Each run has only some kinds of fault, so that those pile up on each other.
    fn draw_troubles(&mut self) -> Vec<Trouble> {
        use Trouble::*;
        let mut all = vec![
            Links, Links, Clocks, Crashes, Crashes, Blackouts, LostData, LostData, BadDisks, Twins,
            Rollbacks, Rollbacks, Floods, LedgerCuts,
        ];
        all.extend((self.setup.towers > 0).then_some(Towers));
        let share = self.dice.one_of(&[15, 30, 60, 100]);
        all.retain(|_| self.dice.percent(share));
        all.extend(self.dice.percent(15).then_some(Closes));
        all.extend(vec![Groups; usize::from(self.setup.groups > 0) * (1 + all.len() / 2)]);
        let lies = if self.setup.liars > 0 { 1 + all.len() / 3 } else { 0 };
        all.extend(vec![Lies; lies]);
        trace!(self, "troubles: {all:?}");
        all
    }

    fn cause(&mut self, troubles: &[Trouble]) -> Verdict {
        let Some(&trouble) = self.dice.pick(troubles) else { return Ok(()) };
        let head = self.dice.index(self.heads.len());
        let (node, peer) = (self.any_seat(head), self.any_seat(head));
        let block_us = self.setup.block_us();
        let longest_us = if self.dice.percent(5) { 60 * block_us } else { 10 * block_us };
        let lasts_us = self.dice.up_to(longest_us / 1000) * 1000;
        let loses_power = self.dice.percent(70);
        if self.setup.terms.stall_limit_blocks < NO_STALL_LIMIT && self.dice.percent(15) {
            self.postpone_at_random(peer)?;
        }
        let fault = match trouble {
            Trouble::Links => match self.dice.index(4) {
                0 => {
                    self.reset_links(node, peer);
                    return Ok(());
                }
                1 => {
                    self.inject_for(Fault::Cut { from: peer, to: node }, lasts_us)?;
                    Fault::Cut { from: node, to: peer }
                }
                _ => Fault::Cut { from: node, to: peer },
            },
            Trouble::Clocks if self.dice.percent(50) => Fault::Pause { node },
            Trouble::Clocks => {
                let sign = self.dice.one_of(&[-1, 1]);
                Fault::ClockJump { node, by_ms: sign * self.dice.up_to(100_000_000) as i64 }
            }
            Trouble::Crashes => match self.dice.index(3) {
                0 => Fault::Crash { node, loses_power },
                1 => Fault::CrashAtEffect { node, after: self.dice.up_to(30), loses_power },
                _ => Fault::CrashInWrite { node, after: self.dice.up_to(20) },
            },
            Trouble::Blackouts => {
                for node in self.all_machines(head) {
                    let lasts_us = self.dice.up_to(lasts_us);
                    self.inject_for(Fault::Crash { node, loses_power: true }, lasts_us)?;
                }
                self.paths.reach("all members lost power at once");
                return Ok(());
            }
            Trouble::LostData => {
                let damage = self.dice.one_of(&[Damage::Wipe, Damage::OldCopy, Damage::Rot]);
                if self.setup.liars > 0 && self.dice.percent(60) {
                    let lie = self.dice.one_of(&[
                        Lie::InRecovery,
                        Lie::InStateTransfer,
                        Lie::InStateTransfer,
                    ]);
                    self.inject_for(
                        Fault::Lie { head, lie, victims: u16::MAX },
                        lasts_us + 8 * block_us,
                    )?;
                }
                Fault::LoseData { node, damage }
            }
            Trouble::BadDisks if self.dice.percent(20) => {
                let (are_reads, lasts_us) = (self.dice.percent(60), self.dice.up_to(60) * block_us);
                for node in self.all_machines(head) {
                    let (reads, writes) = (Fault::ReadErrors { node }, Fault::WriteErrors { node });
                    self.inject_for(if are_reads { reads } else { writes }, lasts_us)?;
                }
                self.paths.reach("every disk gave errors at once");
                return Ok(());
            }
            Trouble::BadDisks => self.dice.one_of(&[
                Fault::SlowDisk { node },
                Fault::HungDisk { node },
                Fault::FullDisk { node },
                Fault::ReadOnlyDisk { node },
                Fault::FailedSync { node },
                Fault::WriteErrors { node },
                Fault::ReadErrors { node },
                Fault::UnreadableFile { node },
                Fault::SilentRot { node },
            ]),
            Trouble::Twins => Fault::Twin { node, has_copy: self.dice.percent(50) },
            Trouble::Rollbacks => {
                return self
                    .roll_back_at_random(troubles.iter().any(|it| matches!(it, Trouble::Closes)));
            }
            Trouble::Floods => {
                self.flood_at_random(12);
                return Ok(());
            }
            Trouble::LedgerCuts => {
                let is = self.dice.one_of(&BadEndpoint::ALL);
                let endpoint = Fault::Endpoint { node, is };
                if self.dice.percent(30) {
                    let listing = self.dice.one_of(&[Listing::Moved, Listing::Rotating]);
                    let is = self.dice.percent(50).then_some(is);
                    // It lasts through any window.
                    return self.inject_for(Fault::Gateway { node, listing, is }, 20 * lasts_us);
                }
                self.dice.one_of(&[
                    Fault::LedgerCut { node },
                    Fault::Freeze { node },
                    endpoint,
                    endpoint,
                ])
            }
            Trouble::Towers => {
                let has_old_copy = self.dice.percent(50);
                let loss = Fault::TowerLosesData { node, has_old_copy };
                self.dice.one_of(&[Fault::TowerDown { node }, loss])
            }
            Trouble::Lies => self.draw_lie(head),
            Trouble::Groups => return self.trouble_a_group(head, lasts_us),
            Trouble::Closes => {
                self.close_at_random(head, node);
                return Ok(());
            }
        };
        self.inject_for(fault, lasts_us)
    }

    pub(crate) fn draw_lie(&mut self, head: usize) -> Fault {
        let is_mild = self.dice.percent(50);
        let of_slices = SliceLie::STALLING.into_iter().filter(|_| self.setup.is_relaying());
        let lies = Lie::ALL
            .into_iter()
            .chain(of_slices.map(Lie::Slices))
            .filter(|lie| !is_mild || lie.is_survivable());
        let lie = self.dice.pick(lies).unwrap_or(Lie::HideCertificates);
        let victims = if self.dice.percent(60) { u16::MAX } else { self.dice.any() as u16 };
        Fault::Lie { head, lie, victims }
    }

    pub(crate) fn roll_back_at_random(&mut self, may_close: bool) -> Verdict {
        let depth =
            if self.dice.percent(50) { FINALITY_BLOCKS } else { self.dice.up_to(FINALITY_BLOCKS) };
        let forks = [Fork::Requeue, Fork::Drop, Fork::Shuffle, Fork::StaleClose];
        let fork = self.dice.one_of(&forks[..3 + usize::from(may_close)]);
        if self.may_roll_back() { self.roll_back(depth, fork) } else { Ok(()) }
    }

    pub(crate) fn flood_at_random(&mut self, most_blocks: u64) {
        let dispute_fee = self.setup.terms.dispute_fee;
        let (fee, path) = match self.dice.index(5) {
            4 => {
                let blocks = self.dice.within(1..=most_blocks);
                return self.let_bidder_in(blocks);
            }
            0 => {
                self.paths.reach("queue stuffed");
                return self.stuff_queue();
            }
            1 => (dispute_fee * self.dice.within(1..=2), "flood at or above the dispute fee"),
            _ => (self.dice.up_to(dispute_fee - 1), "flood below the dispute fee"),
        };
        self.paths.reach(path);
        let flood = Flood { fee, blocks: self.dice.within(1..=most_blocks) };
        trace!(self, "ledger: {flood:?}");
        self.ledger.set_flood(flood);
    }

    fn close_at_random(&mut self, head: usize, node: usize) {
        self.hatch_plot(head);
        match self.dice.index(4) {
            0 => self.insist(node, Request::Close),
            1 => self.heads[head]
                .seats
                .clone()
                .into_iter()
                .for_each(|node| self.insist(node, Request::End)),
            _ => self.stale_close(head).into_iter().for_each(|close| self.offer(close)),
        }
    }

    pub(crate) fn hatch_plot(&mut self, head: usize) {
        let plot = &mut self.heads[head].plot;
        plot.ignores_close = self.dice.percent(60);
        plot.contests_last = self.dice.percent(60);
        plot.creeps = self.dice.percent(40);
    }
}
