//! Attacks of several steps, which faults drawn one at a time would almost never add up to.
//! The steps are fixed. The world, the timing and the faults in between are drawn.

use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{Transfer, encode};

use crate::dice::Dice;
use crate::{Fault, Lie, Setup, Verdict, World};

#[derive(Debug, Clone, Copy)]
pub(crate) enum Scheme {
    /// Version 1 seals, from a new head's first round on.
    OldSeals,
    /// A frozen height and slow holds, while a client resends a chain as its links expire.
    FrozenExpiry,
}

impl Scheme {
    pub const ALL: [Self; 2] = [Self::OldSeals, Self::FrozenExpiry];

    pub fn fit(self, setup: Setup, dice: &mut Dice) -> Setup {
        Setup { heads: 1, liars: 1 + dice.index(setup.members - 1), ..setup }
    }
}

fn lie(lie: Lie) -> Fault {
    Fault::Lie { head: 0, lie, victims: u16::MAX }
}

impl World {
    pub(crate) fn suffer(&mut self, scheme: Scheme) -> Verdict {
        match scheme {
            Scheme::OldSeals => {
                let lasts_us = self.dice.within(20..=80) * self.setup.block_us();
                self.inject_for(lie(Lie::OldSeals), lasts_us)?;
                self.live()?;
            }
            Scheme::FrozenExpiry => self.resend_as_links_expire()?,
        }
        self.end()
    }

    fn await_funds(&mut self) -> Verdict {
        self.fund();
        self.run_until(60, |world| !world.heads[0].model.last_saved().entries.is_empty()).map(drop)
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
        self.inject(lie(Lie::FrozenHeight))?;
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
}
