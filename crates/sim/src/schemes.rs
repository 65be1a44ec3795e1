//! Attacks of several steps, which faults drawn one at a time would almost never add up to.
//! The steps are fixed. The world, the timing and the faults in between are drawn.

use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{Certificate, Operation, Terms, Transfer, encode};
use headwater_head::{Condition, Request};

use crate::dice::Dice;
use crate::traffic::Errand;
use crate::{Damage, Fault, Fuel, Lie, NO_STALL_LIMIT, Setup, Verdict, World};

#[derive(Debug, Clone, Copy)]
pub(crate) enum Scheme {
    /// Version 1 seals, from a new head's first round on.
    OldSeals,
    /// A frozen height and slow holds, while a client resends a chain as its links expire.
    FrozenExpiry,
    /// All peers hide a header from a member that then loses its disk. Later its watchtower does.
    HiddenFromTower,
    /// They hide it from a group that then loses all its data, and changes leaders.
    HiddenFromGroup,
    /// One lie to all, under traffic and with no other fault. Only liars may be named.
    Framing,
    /// Half of the members or more hold header time back, for longer than history is kept.
    HeldBackTime,
}

impl Scheme {
    const DRAWN: [Self; 5] = [
        Self::OldSeals,
        Self::FrozenExpiry,
        Self::HiddenFromTower,
        Self::HiddenFromGroup,
        Self::Framing,
    ];

    /// Changing what is drawn would give the seeds that once failed other stories.
    pub fn of_seed(seed: u64, dice: &mut Dice) -> Self {
        if seed.is_multiple_of(6) { Self::HeldBackTime } else { dice.one_of(&Self::DRAWN) }
    }

    pub fn fit(self, setup: Setup, dice: &mut Dice) -> Setup {
        let (towers, groups) = match self {
            Self::HiddenFromTower => (1, 0),
            Self::HiddenFromGroup => (0, 1),
            Self::HeldBackTime => {
                return Setup { heads: 1, liars: setup.members.div_ceil(2), ..setup };
            }
            _ => return Setup { heads: 1, liars: 1 + dice.index(setup.members - 1), ..setup },
        };
        // The head must outlast the doubt, or a hidden header would have nothing to undo.
        let terms = Terms { stall_limit_blocks: NO_STALL_LIMIT, ..setup.terms };
        let (liars, fuel) = (setup.members - 1, Fuel::AsPlanned);
        Setup { heads: 1, liars, towers, groups, terms, fuel, ..setup }
    }
}

const FRAMING: [Lie; 13] = [
    Lie::HideCertificates,
    Lie::WithholdHolds,
    Lie::FalseHolds,
    Lie::FrozenHeight,
    Lie::LowHeight,
    Lie::InflatedHeight,
    Lie::WithholdProposals,
    Lie::FalseBlame,
    Lie::FalseTrouble,
    Lie::TwoLeaders,
    Lie::TwoRuns,
    Lie::UnsignedSeals,
    Lie::FalseSeals,
];
/// A debt is a second old when it is listed, and its step may begin that much after the work.
const NAMED_BY_MS: u64 = 3_000;
const DAY_MS: u64 = 24 * 3_600_000;

fn lie(lie: Lie) -> Fault {
    Fault::Lie { head: 0, lie, victims: u16::MAX }
}

impl World {
    pub(crate) fn suffer(&mut self, scheme: Scheme) -> Verdict {
        match scheme {
            Scheme::HiddenFromTower | Scheme::HiddenFromGroup => {
                let hidden = self.hide_a_header()?;
                self.keep_it_alive(&hidden)?;
                self.show_once_outdated(hidden)?;
                return self.heal_and_finish();
            }
            Scheme::OldSeals => {
                let lasts_us = self.dice.within(20..=80) * self.setup.block_us();
                self.inject_for(lie(Lie::OldSeals), lasts_us)?;
                self.live()?;
            }
            Scheme::FrozenExpiry => self.resend_as_links_expire()?,
            Scheme::HeldBackTime => self.hold_time_back()?,
            Scheme::Framing => {
                self.await_funds()?;
                self.run_blocks(12)?;
                let (told, blocks) = (self.dice.one_of(&FRAMING), self.dice.within(10..=40));
                self.inject(lie(told))?;
                self.deposit_at_random(0);
                self.watch_names(told, blocks)?;
            }
        }
        self.end()
    }

    fn await_funds(&mut self) -> Verdict {
        self.fund();
        self.run_until(60, |world| !world.heads[0].model.last_saved().entries.is_empty()).map(drop)
    }

    /// Keeps the head busy, and requires each stall to be in a liar's name.
    pub fn watch_names(&mut self, told: Lie, blocks: u64) -> Verdict {
        let (end_us, honest) =
            (self.now_us() + blocks * self.setup.block_us(), self.setup.members - self.setup.liars);
        while self.now_us() < end_us {
            if self.dice.percent(50) {
                let node = self.any_seat(0);
                let transfers = self.wallets(0).run(Errand::Pay).concat();
                self.submit(node, transfers);
            }
            let (node, pause_us) = (self.dice.index(honest), self.dice.up_to(100_000));
            self.run_us(pause_us)?;
            let Some(status) = self.status(node)? else { continue };
            // Two runs look like a restart, so whoever has the other version is named as well.
            let is_framed = told != Lie::TwoRuns && status.owed.iter().any(|it| it.member < honest);
            require!(Blame, !is_framed, "node {node} says {:?} of {told:?}", status.owed);
            if status.condition == Condition::Stalled && status.stall_ms > NAMED_BY_MS {
                let is_named = status.waiting_for.iter().any(|&member| member >= honest);
                require!(Blame, is_named, "node {node} names no liar for {told:?}: {status:?}");
                self.paths.reach("a liar was named for a stall");
            }
        }
        Ok(())
    }

    /// Days pass at the honest members, which the ledger admits only once more history is written.
    fn hold_time_back(&mut self) -> Verdict {
        let keep_ms = self.dice.within(1..=30) * DAY_MS;
        let by_ms = keep_ms + self.dice.within(DAY_MS..=10 * DAY_MS);
        let jump = |node| Fault::ClockJump { node, by_ms: by_ms as i64 };
        let honest: Vec<_> = self.intact(0).collect();
        for &node in &honest {
            self.inject(jump(node))?;
            self.nodes[node].disk.set_clock_ms(self.nodes[node].clock(self.now_us()).wall_ms);
        }
        self.await_funds()?;
        for _ in 0..2 {
            for _ in 0..self.dice.within(20..=60) {
                self.use_head(0);
                self.pay(0, 1)?;
            }
            self.ledger_leap_ms = by_ms;
        }
        for node in honest {
            let Some(db) = self.nodes[node].db() else { continue };
            db.expire_history(self.nodes[node].clock(self.now_us()).wall_ms, keep_ms);
            require!(P1, db.history_from() == 1, "node {node} deleted history that is new");
        }
        self.paths.reach("lie: header time held back");
        Ok(())
    }

    /// Returns how long it waited.
    fn idle_up_to(&mut self, blocks: u64) -> Verdict<u64> {
        let pause_us = self.dice.within(0..=blocks * self.setup.block_us());
        self.run_us(pause_us).map(|()| pause_us)
    }

    fn resend_as_links_expire(&mut self) -> Verdict {
        self.await_funds()?;
        let (height, mut chain) = (self.ledger.last_final().height, Vec::<Transfer>::new());
        for _ in 0..4 {
            let last = height + self.dice.within(1..=2 * MAX_HEIGHT_LAG);
            let link = self.wallets(0).pass_on_until(chain.last(), last);
            chain.extend(link);
        }
        let sent_in_time = self.dice.index(chain.len() + 1);
        self.submit(0, chain[..sent_in_time].iter().map(encode).collect());
        self.idle_up_to(MAX_HEIGHT_LAG)?;
        self.use_head(0);
        self.idle_up_to(1)?;
        let frozen = self.dice.one_of(&[Lie::FrozenHeight, Lie::LowHeight]);
        self.inject(lie(frozen))?;
        for _ in 0..self.dice.within(4..=24) {
            let pause_us = self.idle_up_to(3)?;
            if self.dice.percent(30) {
                self.inject_for(lie(Lie::WithholdHolds), pause_us)?;
            }
            let resent = chain.iter().filter(|_| self.dice.percent(70)).map(encode).collect();
            self.submit(0, resent);
            self.use_head(0);
        }
        Ok(())
    }

    /// Member 0 starts on empty disks. Its peers are down, and will return with no trace of it.
    fn hide_a_header(&mut self) -> Verdict<Certificate> {
        self.await_funds()?;
        self.run_blocks(3)?;
        self.liars(0).into_iter().for_each(|liar| self.back_up(liar));
        self.inject(lie(Lie::HideCertificates))?;
        self.censor = |operation| matches!(operation, Operation::Sync { .. });
        let errand = self.dice.one_of(&[Errand::Pay, Errand::Withdraw]);
        let transfers = self.wallets(0).run(errand).concat();
        self.submit(0, transfers);
        self.run_blocks(3)?;
        let Some(hidden) = self.liars_best(0).filter(|it| it.number() > self.heads[0].model.saved)
        else {
            broken!(Progress, "member 0 signed nothing that could be hidden");
        };
        for node in self.liars(0) {
            self.inject(Fault::LoseData { node, damage: Damage::OldCopy })?;
        }
        self.heal(lie(Lie::HideCertificates))?;
        match self.group_of(0) {
            Some(_) => self.rebuild_group(0, &[Damage::Wipe; 3])?,
            None => self.wipe(0)?,
        }
        self.run_blocks(2).map(|()| hidden)
    }

    /// Shakes member 0, while no `Sync` reaches the ledger.
    fn keep_it_alive(&mut self, hidden: &Certificate) -> Verdict {
        let peers_return = self.dice.index(3);
        for step in 0..self.dice.within(3..=6) as usize {
            for node in self.liars(0).into_iter().filter(|_| step == peers_return) {
                self.heal(Fault::LoseData { node, damage: Damage::OldCopy })?;
            }
            self.pay(0, 1)?;
            self.idle_up_to(4)?;
            if self.group_of(0).is_some() {
                self.unseat_leader()?;
                continue;
            }
            self.lose_tower()?;
            let saved = self.heads[0].model.saved;
            require!(P1, saved < hidden.number(), "{saved} was saved beside a hidden header");
        }
        Ok(())
    }

    fn unseat_leader(&mut self) -> Verdict {
        let (node, lasts_us) = (self.any_machine(0), self.dice.up_to(8 * self.setup.block_us()));
        match self.leader_of(0).filter(|_| self.dice.percent(50)) {
            Some(leader) => self.reply_to(leader, Request::HandOver).map(drop),
            None => self.inject_for(Fault::Crash { node, loses_power: true }, lasts_us),
        }
    }

    /// It loses its disk or is taken away for good, and the member may restart before they meet.
    fn lose_tower(&mut self) -> Verdict {
        let loss = Fault::TowerLosesData { node: 0, has_old_copy: false };
        let is_taken_away = self.setup.towers == 0 || self.dice.percent(20);
        self.inject(loss)?;
        if is_taken_away {
            self.paths.reach("a watchtower was taken away");
            self.setup.towers = 0;
        }
        if is_taken_away || self.dice.percent(70) {
            self.crash(0, true);
            self.start(0)?;
        }
        if !is_taken_away {
            self.heal(loss)?;
        }
        self.run_blocks(2)
    }

    fn show_once_outdated(&mut self, certificate: Certificate) -> Verdict {
        self.heal_all()?;
        self.censor = |_| false;
        let number = certificate.number();
        let is_outdated = self.run_until(100, |world| world.heads[0].books.highest >= number)?;
        require!(P1, is_outdated, "the ledger would still take the hidden header {number}");
        self.paths.reach("lie: hidden header shown");
        let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
        let shown = self.paid_for(sync, 2 * self.setup.terms.dispute_fee, None);
        self.offer(shown);
        self.run_blocks(2)
    }
}
