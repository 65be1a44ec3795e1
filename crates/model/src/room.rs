//! The rules of room, as docs/format.md states them.

use headwater_format::limits::MAX_UNPAID;
use headwater_format::{Invalid, Transfer};

use crate::Model;
use crate::rounds::makes_list;

impl Model {
    pub fn check_room(&self, lane: usize, transfer: &Transfer) -> Result<(), Invalid> {
        let (inputs, outputs) = (transfer.body.money_inputs(), &transfer.body.outputs);
        let leaving = outputs.iter().filter(|output| output.to_main_ledger).count();
        if leaving > 0
            && !self.can_withdraw(lane, if makes_list(&transfer.body) { 1 } else { leaving })
        {
            return Err(Invalid::UnpaidListFull);
        }
        let added = (outputs.len() - leaving).saturating_sub(inputs.len());
        if added > 0 && !self.can_add(lane, added) {
            return Err(Invalid::TooManyEntries);
        }
        let named = self.named_by(transfer).unwrap_or_default().1;
        let new = named.iter().filter(|it| !self.records.contains_key(it)).count();
        if new > self.records_left(lane) {
            return Err(Invalid::TooManyRecords);
        }
        Ok(())
    }

    pub fn entries_charged_to(&self, lane: usize) -> usize {
        self.charged.values().filter(|&&to| to == lane).count()
    }

    pub fn records_left(&self, lane: usize) -> usize {
        let made = self.records.values().filter(|(_, by)| *by == lane).count();
        (self.max_entries / (16 * self.funds_keys.len())).max(16) - made
    }

    pub fn unpaid_of(&self, lane: usize) -> usize {
        self.withdrawn_in.range(self.paid..).filter(|(_, (by, _))| *by == lane).count()
    }

    fn others(&self, lane: usize) -> impl Iterator<Item = usize> {
        (0..self.funds_keys.len()).filter(move |&other| other != lane)
    }

    fn can_add(&self, lane: usize, added: usize) -> bool {
        if self.version == 1 {
            return self.entries.len() + added <= self.max_entries;
        }
        let slice = self.max_entries / (16 * self.funds_keys.len());
        let kept = self.others(lane).map(|it| slice.saturating_sub(self.entries_charged_to(it)));
        let free =
            self.max_entries.saturating_sub(self.entries.len() + added + kept.sum::<usize>());
        self.entries_charged_to(lane) + added <= slice + 16 * free
    }

    fn can_withdraw(&self, lane: usize, count: usize) -> bool {
        let recent = |lane| {
            let is_recent = |&&(by, at): &&(usize, u64)| by == lane && self.height - at < 30;
            self.withdrawn_in.values().filter(is_recent).count()
        };
        let is_quiet = (0..self.funds_keys.len()).all(|it| recent(it) + self.unpaid_of(it) == 0);
        let share = MAX_UNPAID / self.funds_keys.len();
        let (slice, own) = (share / 4, self.unpaid_of(lane) + count);
        let kept_for = |other| {
            if is_quiet || own <= slice {
                0
            } else if own <= share {
                slice
            } else {
                share.min(slice + recent(other))
            }
        };
        let kept = self.others(lane).map(|it| kept_for(it).saturating_sub(self.unpaid_of(it)));
        self.withdrawals.len() - self.paid + count + kept.sum::<usize>() <= MAX_UNPAID
    }
}
