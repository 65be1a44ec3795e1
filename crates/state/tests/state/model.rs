//! The plainest head that could work: one map, and everything else counted afresh.

use std::collections::BTreeMap;

use headwater_format::limits::MAX_UNPAID;
use headwater_format::*;

#[derive(Default)]
pub struct Model {
    pub max_entries: u64,
    /// Each with the count of entries made before it.
    pub entries: BTreeMap<EntryId, (u64, Entry)>,
    pub withdrawals: Vec<Entry>,
    pub paid: usize,
    pub deposited: u128,
    made: u64,
    height: u64,
}

impl Model {
    pub fn new(max_entries: u64) -> Self {
        Self { max_entries, ..Self::default() }
    }

    pub fn run(&mut self, inputs: &RoundInputs) -> RoundResults {
        let lowest = inputs.parts.iter().map(|part| part.seal.final_height).min().unwrap();
        self.height = self.height.max(lowest);
        for event in &inputs.events {
            match &event.kind {
                EventKind::WithdrawalsPaid { count } => self.paid = *count as usize,
                EventKind::Absorbed { id, entries, .. } => {
                    for (index, entry) in entries.iter().enumerate() {
                        self.add(EntryId::of_deposit(*id, index), *entry);
                        self.deposited += u128::from(entry.amount);
                    }
                }
            }
        }
        let mut results = RoundResults::default();
        for (position, bytes) in (0..).zip(inputs.transfers()) {
            let transfer = decode::<Transfer>(bytes).ok();
            results.ids.push(transfer.as_ref().map(Transfer::id).unwrap_or_default());
            let transfer = transfer.ok_or(Invalid::Malformed(Flaw::Undecodable));
            match transfer.and_then(|one| self.apply(&one, inputs.forged.contains(&position))) {
                Ok(debits) => results.debits.extend(debits.into_iter().map(|one| (position, one))),
                Err(reason) => results.skipped.push((position, reason)),
            }
        }
        results
    }

    pub fn by_address(&self) -> BTreeMap<Address, Vec<(EntryId, u64)>> {
        let mut oldest_first: Vec<_> = self.entries.iter().collect();
        oldest_first.sort_by_key(|(_, (made, _))| *made);
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (id, (_, entry)) in oldest_first {
            lists.entry(entry.address).or_default().push((*id, entry.amount));
        }
        lists
    }

    pub fn by_owner(&self) -> BTreeMap<PublicKey, u64> {
        let mut totals = BTreeMap::new();
        for (_, entry) in self.entries.values() {
            *totals.entry(entry.address.owner).or_default() += entry.amount;
        }
        totals
    }

    fn add(&mut self, id: EntryId, entry: Entry) {
        self.entries.insert(id, (self.made, entry));
        self.made += 1;
    }

    fn apply(&mut self, transfer: &Transfer, is_forged: bool) -> Result<Vec<Entry>, Invalid> {
        check_shape(transfer, Venue::Head)?;
        if is_forged {
            return Err(Invalid::BadWitness);
        }
        check_spend(transfer, self.height, |id| self.entries.get(id).map(|(_, entry)| *entry))?;
        let Body { inputs, outputs, .. } = &transfer.body;
        let staying = outputs.iter().filter(|output| !output.to_main_ledger).count();
        if self.withdrawals.len() - self.paid + outputs.len() - staying > MAX_UNPAID {
            return Err(Invalid::UnpaidListFull);
        }
        let count_after = self.entries.len() - inputs.len() + staying;
        if count_after > self.entries.len().max(self.max_entries as usize) {
            return Err(Invalid::TooManyEntries);
        }
        let mut debits = Vec::<Entry>::new();
        for input in inputs {
            let (_, entry) = self.entries.remove(input).unwrap();
            match debits.iter().position(|debit| debit.address == entry.address) {
                Some(earlier) => debits[earlier].amount += entry.amount,
                None => debits.push(entry),
            }
        }
        for (index, output) in outputs.iter().enumerate() {
            match output.to_main_ledger {
                true => self.withdrawals.push(output.entry()),
                false => self.add(EntryId::of_output(transfer.id(), index), output.entry()),
            }
        }
        Ok(debits)
    }
}
