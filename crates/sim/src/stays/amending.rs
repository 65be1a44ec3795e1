//! Amendments before a stay, after one, and cut short by one.

use headwater_format::{Changing, Manifest};
use headwater_head::{Approval, LeaversRisk, Request};
use headwater_ledger::testkit::TestMember;

use super::Story;
use crate::Verdict;
use crate::members::world::BLOCK_US;

impl Story {
    /// It is the last, and runs once it is to join.
    pub(super) fn joiner(&self) -> usize {
        self.world.firm_count() - 1
    }

    pub(super) fn is_in(&self, firm: usize, manifest: &Manifest) -> bool {
        manifest.member_funded_by(&self.world.firms[firm].keys.funds.public()).is_some()
    }

    pub(super) fn take_manifest(&mut self, manifest: Manifest) {
        self.members =
            (0..self.world.firm_count()).filter(|&it| self.is_in(it, &manifest)).collect();
        (self.manifest, self.proposed) = (manifest, None);
    }

    /// The terms change, and perhaps a firm joins, leaves or replaces its head key.
    pub(super) fn propose(&mut self) {
        let (mut next, joiner) = (self.manifest.amended(), self.joiner());
        next.terms.checkpoint_transfers += 1;
        let place = self.world.dice.index(self.members.len());
        let firm = self.members[place];
        if self.members.len() > 2 && self.world.dice.percent(30) {
            self.paths.reach("a firm was to leave");
            next.members.remove(place);
            self.leavers.insert(firm);
            // It goes only once its lists are paid.
            self.world.pays_no_lists.clear();
        } else if self.world.firms[firm].next_keys.is_none() && self.world.dice.percent(50) {
            let fresh = TestMember::new(firm, next.edition().into());
            let keys = TestMember { head: fresh.head, ..self.world.firms[firm].keys.clone() };
            next.members[place] = keys.card();
            self.world.firms[firm].next_keys = Some(keys);
            self.world.nodes_of(firm).into_iter().for_each(|it| self.world.give_next_keys(it));
        }
        if !self.has_called_joiner && self.world.dice.percent(50) {
            self.paths.reach_if(!next.is_of_first_life(), "a firm was to join after a stay");
            next.members.push(self.world.firms[joiner].keys.card());
            (self.world.firms[joiner].manifest, self.has_called_joiner) = (next.clone(), true);
        }
        self.proposed = Some(next);
    }

    pub(super) fn approve(&mut self, node: usize) {
        let firm = self.world.firm_of(node);
        let Some(manifest) = self.proposed.clone().filter(|_| self.members.contains(&firm)) else {
            return;
        };
        if self.orders.is_empty() && self.highest().header.changing().is_none() {
            let mut approval =
                Approval { manifest, most_owned: <_>::default(), despite: Vec::new() };
            if !self.is_in(firm, &approval.manifest) {
                let units = self.manifest.units();
                approval.most_owned =
                    units.iter().map(|it| (it.asset, u64::from(u32::MAX))).collect();
                approval.despite.push(LeaversRisk::Pending);
            }
            self.request(node, Request::Approve(Some(approval.into())));
        }
    }

    /// Operators then consent anew, as consent is for one manifest.
    pub(super) fn follow_turn(&mut self) {
        let is_signed = |it: &Manifest| self.highest().header.manifest_hash() == it.hash();
        if let Some(next) = self.proposed.clone().filter(is_signed) {
            self.take_manifest(next);
            let stayers = self.orders.keys().copied().filter(|it| self.members.contains(it));
            self.order(&Vec::from_iter(stayers));
        }
    }

    pub(super) fn amend(&mut self) -> Verdict {
        self.propose();
        self.run_until("the amendment", |it| {
            it.proposed.is_none() && it.highest().header.changing().is_none()
        })?;
        self.paths.reach_if(!self.manifest.is_of_first_life(), "a later life was amended");
        self.save_again()?;
        for firm in self.members.clone() {
            let this = &mut self.world.firms[firm];
            if let Some(keys) =
                this.next_keys.clone().filter(|it| self.manifest.members.contains(&it.card()))
                && self.world.dice.percent(50)
            {
                (this.keys, this.next_keys, this.manifest) = (keys, None, self.manifest.clone());
            }
        }
        Ok(())
    }

    /// Up to some step.
    pub(super) fn begin_amending(&mut self) -> Verdict {
        self.propose();
        let wanted = self.world.dice.index(5);
        while self.proposed.is_some()
            && wanted
                > match self.highest().header.changing() {
                    None => 0,
                    Some(Changing::Agreed { .. }) => 1,
                    Some(Changing::Announcing { .. }) => 2,
                    Some(_) => 3,
                }
        {
            self.run_us(BLOCK_US / 4)?;
            require!(Progress, self.blocks_left().is_none(), "the head closed in an amendment");
            require!(Progress, self.world.ledger.tip().height < 5_000, "the amendment is stuck");
        }
        Ok(())
    }
}
