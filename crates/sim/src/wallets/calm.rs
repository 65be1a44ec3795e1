//! The end of a story: every fault is healed, and every id must end.

use std::collections::BTreeSet;
use std::ops::Range;

use headwater_book::*;

use super::world::{SECOND_US, World};
use super::{Story, Trouble};
use crate::Verdict;

const PATIENCE_S: u64 = 120;

impl Story {
    pub(super) fn calm_down(&mut self) -> Verdict {
        let (is_whole, world) = (!self.has(Trouble::GoneHistory), &mut self.world);
        world.trace(|| "calm".into());
        (world.is_calm, world.stalled_until_us) = (true, 0);
        world.wallets.iter_mut().for_each(|it| (it.frozen_until_us, it.is_lied_to) = (0, false));
        world.wallets.iter().for_each(|it| it.disk.0.borrow_mut().failure = None);
        world.wallets.iter_mut().skip(1).for_each(|it| it.engine = None);
        world.run_us(SECOND_US)?;
        let mut must_restart = world.needs_restart();
        if let Some(mut thief) = self.thief.take() {
            (0..world.signers.len()).try_for_each(|at| world.replace_key(at))?;
            world.disowned.append(&mut thief.links);
            world.act_as_thief(&mut thief)?;
            must_restart = true;
        }
        match must_restart {
            true => world.start(0, Role::Service, world.signers.clone()),
            false => world.reconnect(0),
        }
        world.tell(0, Event::TakeOver)?;

        // Withdrawals that lack room hold up nothing else.
        let is_withdrawal =
            |it: &Task| it.order.as_ref().is_some_and(|it| it.output.to_main_ledger);
        world.await_that("a pending id does not end", |world| {
            world.bind_to_one_book(false)?;
            let engine = world.wallets[0].engine.as_ref().expect("it runs");
            Ok(engine.standing() == Standing::Current
                && world.tasks_to_end(0).iter().all(is_withdrawal))
        })?;
        world.pays_out = true;
        world.await_final(0..1, world.invoices.all.keys().cloned().collect())?;
        world.check_wallets_agree(is_whole)
    }
}

impl World {
    fn needs_restart(&self) -> bool {
        let wallet = &self.wallets[0];
        let keys = |signers: &[Signer]| {
            signers.iter().map(|it| (it.address, it.key.public())).collect::<Vec<_>>()
        };
        wallet.engine.is_none() || wallet.is_command || keys(&wallet.signers) != keys(&self.signers)
    }

    /// An order that is dated after the settlement is the next head's to end.
    fn tasks_to_end(&self, wallet: usize) -> Vec<Task> {
        let mut tasks =
            self.wallets[wallet].engine.as_ref().expect("it runs").open_tasks(usize::MAX);
        let disk = self.wallets[wallet].disk.0.borrow();
        let date = |it: &Task| {
            let taken_ms = disk.taken_ms.get(&it.id).copied().or(it.arrived_ms);
            self.invoices.all[&it.id].created_at_ms.or(taken_ms)
        };
        tasks
            .retain(|it| self.head.settled_ms.is_none_or(|settled_ms| date(it) < Some(settled_ms)));
        tasks
    }

    pub fn await_that(
        &mut self,
        failure: &str,
        mut holds: impl FnMut(&mut Self) -> Verdict<bool>,
    ) -> Verdict {
        for _ in 0..PATIENCE_S {
            if holds(self)? {
                return Ok(());
            }
            self.merge_others()?;
            self.run_us(SECOND_US)?;
        }
        let engine = self.wallets[0].engine.as_ref().expect("it runs");
        broken!(W3, "{failure}: {:?} {:?}", engine.standing(), engine.list_pending(1, |_| true));
    }

    pub fn await_final(&mut self, wallets: Range<usize>, ids: Vec<String>) -> Verdict {
        let mut open: Vec<_> =
            ids.iter().flat_map(|id| wallets.clone().map(move |it| (it, id))).collect();
        self.await_that("an id never becomes final", |world| {
            for (wallet, id) in std::mem::take(&mut open) {
                if !world.insist_on(wallet, id)? {
                    open.push((wallet, id));
                }
            }
            // An id that is in conflict may still be pending for its other order.
            Ok(open.is_empty() && wallets.clone().all(|it| world.tasks_to_end(it).is_empty()))
        })
    }

    /// True once the wallet gives a final answer.
    fn insist_on(&mut self, wallet: usize, id: &str) -> Verdict<bool> {
        let request = self.order_for(wallet, id, 0);
        let with = |action| Request { action, ..request.clone() };
        let mut reply = self.request(wallet, request.clone())?;
        // A caller who has kept no date can only say that its order is old.
        for created_at_ms in [request.created_at_ms, Some(0)] {
            if let Some(Err(Refusal::HistoryGone { .. } | Refusal::Undated { .. })) = reply {
                reply = self.request(wallet, Request { created_at_ms, ..with(Action::Cancel) })?;
            }
        }
        Ok(match reply {
            Some(Ok(report)) if report.state.is_final() => {
                for look in [with(Action::Look), Request::new(id.into(), Action::Look)] {
                    let seen = self.engine(wallet).request(look).expect("its cache is whole");
                    require!(
                        W2,
                        seen.as_ref() == Ok(&report),
                        "{id} is {report:?}, and a look gives {seen:?}"
                    );
                }
                true
            }
            reply => matches!(
                reply,
                Some(Err(Refusal::Conflict(_) | Refusal::Settled | Refusal::Rivals { .. }))
            ),
        })
    }

    /// A wallet with no journal says the same of every id, and lists every payment of this head.
    fn check_wallets_agree(&mut self, is_whole: bool) -> Verdict {
        if self.first_disk.is_some() {
            return Ok(());
        }
        self.wallets[0].disk = self.new_disk();
        self.start(0, Role::Service, self.signers.clone());
        self.await_that("a new wallet does not catch up", |world| {
            Ok(world.wallets[0]
                .engine
                .as_ref()
                .is_some_and(|it| it.standing() == Standing::Current))
        })?;
        let engine = self.wallets[0].engine.as_ref().expect("it runs");
        let lacks = engine.summary().gone_until_ms.is_some();
        let may_lack = !is_whole || self.last_head.is_some();
        require!(W3, !lacks || may_lack, "a new wallet lacks history that is there");
        let listed = engine.list(Place::FIRST, usize::MAX).expect("its cache is whole");
        let listed: BTreeSet<_> = listed.into_iter().map(|it| it.0.key).collect();
        for (id, invoice) in &self.invoices.all {
            let is_here = invoice
                .paid
                .as_ref()
                .is_some_and(|it| it.head == self.head.id && invoice.loose != Some(it.transfer));
            require!(
                W2,
                !is_here || lacks || listed.contains(&IdHash::of(id)),
                "{id} is paid, and not listed"
            );
        }
        for id in self.invoices.all.keys().cloned().collect::<Vec<_>>() {
            self.request(0, self.order_for(0, &id, 0))?;
        }
        self.run_us(3 * SECOND_US)
    }
}
