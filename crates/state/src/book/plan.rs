//! Looks up a group of transfers against the state before their round, on any thread.

use headwater_format::{Entry, check_spend};

use super::Book;
use crate::Checked;
use crate::checked::Sound;
use crate::records::NO_SLOT;
use crate::slab::gather;

/// An account's slot, and its sequence number.
pub type AccountHint = (u32, u64);

#[derive(Default)]
pub struct Plans {
    inputs: Vec<(u32, Entry)>,
    payees: Vec<AccountHint>,
    /// For each transfer that passed, where its inputs and payees start.
    starts: Vec<Option<(usize, usize)>>,
}

impl Book {
    pub fn plan(&self, group: &[&Checked], height: u64) -> Plans {
        self.prefetch(group.iter().filter_map(|one| one.sound().ok()));
        let mut plans = Plans::default();
        for one in group {
            let start = (plans.inputs.len(), plans.payees.len());
            let passed = one.sound().ok().filter(|sound| {
                let find =
                    |id: &_| self.find(id).inspect(|it| plans.inputs.push(*it)).map(|it| it.1);
                check_spend(&sound.transfer, height, find).is_ok()
            });
            plans.payees.extend(passed.iter().flat_map(|it| it.staying()).map(|(_, output)| {
                let slot = self.find_account(&output.address);
                slot.map_or((NO_SLOT, 0), |it| (it, self.accounts.slots[it].link.sequence))
            }));
            plans.starts.push(passed.map(|_| start));
        }
        plans
    }

    pub fn prefetch_planned(&self, group: &[&Checked], plans: &Plans) {
        let sounds = group.iter().filter_map(|one| one.sound().ok());
        self.entries.slots.prefetch(plans.inputs.iter().map(|it| it.0));
        self.accounts.slots.prefetch(plans.payees.iter().map(|it| it.0));
        let ids = sounds.flat_map(|it| it.transfer.body.inputs.iter().chain(&it.output_ids));
        gather(ids.map(|id| self.hasher.key(&id.0)))
            .into_iter()
            .for_each(|it| self.entries.index.prefetch(it));
        let inputs = plans.inputs.iter().map(|it| &self.entries.slots[it.0]);
        let payees =
            plans.payees.iter().filter(|it| it.0 != NO_SLOT).map(|it| &self.accounts.slots[it.0]);
        let neighbours = inputs.clone().flat_map(|entry| [entry.link.previous, entry.link.next]);
        self.entries.slots.prefetch(neighbours.chain(payees.clone().map(|it| it.entries.last)));
        self.accounts.slots.prefetch(inputs.map(|entry| entry.account));
        self.owners.slots.prefetch(payees.map(|account| account.owner));
    }

    /// The inputs and payees of the group's transfer `at`, if it passed and they are still there.
    pub fn still_planned<'a>(
        &self,
        plans: &'a Plans,
        at: usize,
        sound: &Sound,
    ) -> Option<(&'a [(u32, Entry)], &'a [AccountHint])> {
        let ((inputs, payees), ids) = ((*plans.starts.get(at)?)?, &sound.transfer.body.inputs);
        let inputs = &plans.inputs[inputs..][..ids.len()];
        let is_there = inputs.iter().zip(ids).all(|(it, id)| self.entries.slots[it.0].id == id.0);
        is_there.then(|| (inputs, &plans.payees[payees..]))
    }
}
