//! What a head should hold, worked out plainly and apart from the real execution.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use headwater_format::limits::MAX_UNPAID;
use headwater_format::{
    Address, Certificate, DepositId, Entry, EntryId, EventKind, Hash, Header, Invalid, Manifest,
    PublicKey, Round, Transfer, TransferId, Venue, check_shape, decode, merkle,
};

use crate::Verdict;

/// The whole state after one round.
#[derive(Clone)]
pub struct Snapshot {
    pub header: Header,
    pub entries: BTreeMap<EntryId, Entry>,
    /// All ever made, by number.
    pub withdrawals: Vec<Entry>,
    /// All ever credited, by number.
    pub credited: Vec<DepositId>,
    deposited: u128,
    /// By this round alone.
    pub applied: Vec<(TransferId, Vec<EntryId>)>,
    /// What this round's lanes held, applied or not.
    pub offered: Vec<TransferId>,
}

impl Snapshot {
    pub fn at(&self, address: Address) -> impl Iterator<Item = (EntryId, u64)> + '_ {
        let matching = self.entries.iter().filter(move |(_, entry)| entry.address == address);
        matching.map(|(id, entry)| (*id, entry.amount))
    }

    pub fn owner_totals(&self) -> BTreeMap<PublicKey, u64> {
        let mut totals = BTreeMap::new();
        for entry in self.entries.values() {
            *totals.entry(entry.address.owner).or_default() += entry.amount;
        }
        totals
    }

    pub fn owner_total(&self, owner: PublicKey) -> u64 {
        self.owner_totals().get(&owner).copied().unwrap_or(0)
    }

    pub fn allows(&self, transfer: &Transfer) -> bool {
        let (body, height) = (&transfer.body, self.header.ledger_height);
        let spent: Option<Vec<&Entry>> =
            body.inputs.iter().map(|id| self.entries.get(id)).collect();
        let Some(spent) = spent else { return false };
        let signed_for = |entry: &&Entry| {
            let keys = [Some(entry.address.owner), entry.address.account];
            transfer.witnesses.iter().any(|witness| keys.contains(&Some(witness.key)))
        };
        let taken: u128 = spent.iter().map(|entry| u128::from(entry.amount)).sum();
        let given: u128 = body.outputs.iter().map(|output| u128::from(output.amount)).sum();
        check_shape(transfer, Venue::Head).is_ok()
            && taken == given
            && spent.iter().all(signed_for)
            && (body.valid_from.unwrap_or(0)..=body.valid_until.unwrap_or(u64::MAX))
                .contains(&height)
            && transfer.claims(transfer.id()).all(|claim| claim.is_true())
    }

    fn apply(&mut self, transfer: &Transfer) {
        let id = transfer.id();
        self.entries.retain(|entry, _| !transfer.body.inputs.contains(entry));
        for (index, output) in transfer.body.outputs.iter().enumerate() {
            if output.to_main_ledger {
                self.withdrawals.push(output.entry());
            } else {
                self.entries.insert(EntryId::of_output(id, index), output.entry());
            }
        }
        self.applied.push((id, transfer.body.inputs.clone()));
    }

    fn credit(&mut self, number: u64, id: DepositId, entries: &[Entry]) -> Verdict {
        require!(P6, !self.credited.contains(&id), "deposit {id:?} was credited twice");
        let next = self.credited.len() as u64;
        require!(P6, number == next, "deposit number {number} was credited in place of {next}");
        self.credited.push(id);
        for (index, entry) in entries.iter().enumerate() {
            self.entries.insert(EntryId::of_deposit(id, index), *entry);
            self.deposited += u128::from(entry.amount);
        }
        Ok(())
    }

    /// Whether a bound of the head could be why a valid transfer was skipped.
    fn is_at_limit(&self, transfer: &Transfer, reason: Invalid, manifest: &Manifest) -> bool {
        let outputs = &transfer.body.outputs;
        let unpaid = self.withdrawals.len() as u64 - self.header.withdrawals.first_unpaid;
        let leaving = outputs.iter().filter(|output| output.to_main_ledger).count() as u64;
        match reason {
            Invalid::UnpaidListFull => unpaid + leaving > MAX_UNPAID as u64,
            Invalid::TooManyEntries => {
                (self.entries.len() + outputs.len()) as u64 > manifest.terms.max_entries
            }
            _ => false,
        }
    }

    fn check_header(&self, manifest: &Manifest) -> Verdict {
        let (header, mut totals) = (&self.header, self.owner_totals());
        let funds = manifest.members.iter().map(|card| card.keys.funds);
        let members: Vec<u64> = funds.map(|key| totals.remove(&key).unwrap_or(0)).collect();
        let withdrawn: u128 = self.withdrawals.iter().map(|entry| u128::from(entry.amount)).sum();
        let ids = self.applied.iter().map(|(id, _)| Hash(id.0)).collect();
        let root = merkle::root(header.transfer_leaves(ids));
        let agrees = header.member_totals == members
            && header.other_owners.total == totals.values().sum::<u64>()
            && header.other_owners.count == totals.len() as u64
            && header.withdrawals.count == self.withdrawals.len() as u64
            && header.withdrawals.total == withdrawn
            && header.deposits.count == self.credited.len() as u64
            && header.deposits.total == self.deposited
            && header.transfers_root == root;
        require!(P2, agrees, "header {} is not what its inputs give", header.number);
        Ok(())
    }
}

/// Every round that an honest member executed, and the one chain among them that is certified.
pub struct Model {
    manifest: Manifest,
    executed: BTreeMap<Hash, Rc<Snapshot>>,
    /// By number.
    certified: Vec<Rc<Snapshot>>,
    /// Every certificate seen: what a liar can choose from.
    pub certificates: BTreeMap<u64, Certificate>,
    /// The highest snapshot that an honest member has called saved.
    pub saved: u64,
    pub saved_in: BTreeMap<TransferId, u64>,
    pub spent_by: BTreeMap<EntryId, TransferId>,
    /// The last saved snapshot whose lanes held each transfer.
    pub offered_in: BTreeMap<TransferId, u64>,
    /// Of every entry that an executed round ever made.
    pub amounts: BTreeMap<EntryId, u64>,
    /// What a client was told can never be saved.
    pub rejected: BTreeSet<TransferId>,
}

impl Model {
    pub fn new(manifest: &Manifest) -> Self {
        let first = Rc::new(Snapshot {
            header: Header::first(manifest),
            entries: BTreeMap::new(),
            withdrawals: Vec::new(),
            credited: Vec::new(),
            deposited: 0,
            applied: Vec::new(),
            offered: Vec::new(),
        });
        Self {
            manifest: manifest.clone(),
            executed: BTreeMap::from([(first.header.hash(), first.clone())]),
            certified: vec![first],
            certificates: BTreeMap::new(),
            saved: 0,
            saved_in: BTreeMap::new(),
            spent_by: BTreeMap::new(),
            offered_in: BTreeMap::new(),
            amounts: BTreeMap::new(),
            rejected: BTreeSet::new(),
        }
    }

    pub fn snapshot(&self, number: u64) -> Verdict<&Snapshot> {
        match self.certified.get(number as usize) {
            Some(snapshot) => Ok(snapshot),
            None => broken!(P1, "snapshot {number} was relied on, but has no certificate"),
        }
    }

    pub fn executed(&self, header: &Hash) -> Option<&Snapshot> {
        self.executed.get(header).map(Rc::as_ref)
    }

    pub fn last_saved(&self) -> &Snapshot {
        &self.certified[self.saved as usize]
    }

    pub fn highest_certified(&self) -> u64 {
        self.certified.len() as u64 - 1
    }

    /// Runs the round's inputs again, and compares.
    pub fn execute(&mut self, round: &Round) -> Verdict {
        let (hash, number) = (round.header.hash(), round.header.number);
        if self.executed.contains_key(&hash) {
            return Ok(());
        }
        let Some(parent) = self.executed.get(&round.header.previous) else {
            broken!(P1, "round {number} follows a state that no honest member ever had");
        };
        let mut next = Snapshot::clone(parent);
        (next.header, next.applied, next.offered) = (round.header.clone(), Vec::new(), Vec::new());
        for event in &round.inputs.events {
            if let EventKind::Absorbed { number, id, entries } = &event.kind {
                next.credit(*number, *id, entries)?;
                let made = entries.iter().enumerate();
                self.amounts
                    .extend(made.map(|(at, made)| (EntryId::of_deposit(*id, at), made.amount)));
            }
        }
        for (position, bytes) in (0..).zip(round.inputs.transfers()) {
            let transfer = decode::<Transfer>(bytes).ok();
            next.offered.extend(transfer.as_ref().map(Transfer::id));
            let valid = transfer.filter(|transfer| next.allows(transfer));
            match (valid, round.results.skip_reason(position)) {
                (Some(transfer), None) => {
                    let (id, made) = (transfer.id(), transfer.body.outputs.iter().enumerate());
                    self.amounts
                        .extend(made.map(|(at, made)| (EntryId::of_output(id, at), made.amount)));
                    next.apply(&transfer);
                }
                (None, None) => broken!(P2, "round {number} applied an invalid transfer"),
                (Some(transfer), Some(why))
                    if !next.is_at_limit(&transfer, why, &self.manifest) =>
                {
                    broken!(P4, "round {number} skipped a valid transfer as {why:?}")
                }
                (_, Some(_)) => {}
            }
        }
        next.check_header(&self.manifest)?;
        self.executed.insert(hash, Rc::new(next));
        Ok(())
    }

    pub fn certify(&mut self, certificate: &Certificate) -> Verdict {
        let number = certificate.number();
        if self.certificates.get(&number) == Some(certificate) {
            return Ok(());
        }
        let verified = certificate.verify(&self.manifest);
        require!(P1, verified.is_ok(), "certificate {number} was accepted, but {verified:?}");
        let (mut hash, mut newer) = (certificate.header.hash(), Vec::new());
        loop {
            let Some(snapshot) = self.executed.get(&hash) else {
                broken!(P1, "snapshot {number} is certified, but no honest member executed it");
            };
            if let Some(known) = self.certified.get(snapshot.header.number as usize) {
                require!(P1, Rc::ptr_eq(known, snapshot), "certificate {number} is on a fork");
                break;
            }
            hash = snapshot.header.previous;
            newer.push(snapshot.clone());
        }
        self.certified.extend(newer.into_iter().rev());
        self.certificates.insert(number, certificate.clone());
        Ok(())
    }

    pub fn save(&mut self, number: u64) -> Verdict {
        self.snapshot(number)?;
        while self.saved < number {
            self.saved += 1;
            let snapshot = &self.certified[self.saved as usize];
            self.offered_in.extend(snapshot.offered.iter().map(|id| (*id, self.saved)));
            for (id, inputs) in &snapshot.applied {
                require!(P4, !self.rejected.contains(id), "{id:?} was rejected, and then saved");
                self.saved_in.insert(*id, self.saved);
                for input in inputs {
                    let earlier = self.spent_by.insert(*input, *id);
                    require!(P2, earlier.is_none(), "entry {input:?} was spent twice");
                }
            }
        }
        Ok(())
    }
}
