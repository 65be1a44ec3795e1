//! Every round that was executed, checked against the reference model, and which are certified and saved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::rc::Rc;

use headwater_format::{
    Asset, Certificate, EntryId, EventKind, Hash, Header, Manifest, Round, Transfer, TransferId,
    decode, merkle,
};

use crate::Verdict;

/// The whole state after one round.
pub struct Snapshot {
    pub header: Header,
    model: headwater_model::Model,
    /// By this round alone.
    pub applied: Vec<(TransferId, Vec<EntryId>)>,
    /// What this round's lanes held, applied or not.
    pub offered: Vec<TransferId>,
}

impl Deref for Snapshot {
    type Target = headwater_model::Model;

    fn deref(&self) -> &Self::Target {
        &self.model
    }
}

fn is_forged(transfer: &Transfer) -> bool {
    !transfer.claims(transfer.id()).all(|claim| claim.is_valid())
}

impl Snapshot {
    /// By every rule but those of room.
    pub fn allows(&self, transfer: &Transfer) -> bool {
        self.check(transfer, || is_forged(transfer)).is_ok()
    }

    fn after(&self, round: &Round) -> Verdict<Self> {
        let (header, number) = (round.header.clone(), round.header.number);
        let newest = round.inputs.parcels.iter().map(|parcel| parcel.seal.version.number()).max();
        require!(P1, newest <= Some(header.version_number()), "header {number} has an old version");
        let mut credited = self.credited.clone();
        for event in &round.inputs.events {
            let EventKind::Absorbed { number, id, .. } = &event.kind else { continue };
            require!(P6, !credited.contains(id), "deposit {id:?} was credited twice");
            let next = credited.len() as u64;
            require!(
                P6,
                *number == next,
                "deposit number {number} was credited in place of {next}"
            );
            credited.push(*id);
        }
        let mut model = self.model.clone();
        let due = model.run(&round.inputs, |_, transfer| is_forged(transfer));
        let (mut applied, mut offered) = (Vec::new(), Vec::new());
        for (position, bytes) in (0..).zip(round.inputs.transfers()) {
            let (due, found) = (due.skip_reason(position), round.results.skip_reason(position));
            require!(P2, found.is_some() || due.is_none(), "round {number} applied a {due:?}");
            require!(P4, found == due, "round {number} skipped as {found:?}, and not {due:?}");
            let Ok(transfer) = decode::<Transfer>(bytes) else { continue };
            offered.push(transfer.id());
            applied.extend(found.is_none().then(|| (transfer.id(), transfer.body.inputs)));
        }
        let ids = applied.iter().map(|(id, _)| Hash(id.0)).collect();
        let agrees = model.totals.are_those_of(&header)
            && header.accounts_root() == model.accounts_root()
            && header.transfers_root == merkle::root(header.transfer_leaves(ids));
        require!(P2, agrees, "header {number} is not what its inputs give");
        Ok(Self { header, model, applied, offered })
    }
}

/// Every round that an honest member executed, and the one chain among them that is certified.
pub struct Model {
    pub(crate) manifest: Manifest,
    executed: BTreeMap<Hash, Rc<Snapshot>>,
    /// By number.
    certified: Vec<Rc<Snapshot>>,
    /// Certified snapshots that a rival chain has replaced, by the header before each.
    displaced: BTreeMap<Hash, Rc<Snapshot>>,
    /// Every certificate seen: what a liar can choose from.
    pub certificates: BTreeMap<u64, Certificate>,
    /// The highest snapshot that an honest member has called saved.
    pub saved: u64,
    pub saved_in: BTreeMap<TransferId, u64>,
    pub spent_by: BTreeMap<EntryId, TransferId>,
    /// The last saved snapshot whose lanes held each transfer.
    pub offered_in: BTreeMap<TransferId, u64>,
    /// Of every entry that an executed round ever made.
    pub amounts: BTreeMap<EntryId, (Asset, u64)>,
    /// What a client was told can never be saved.
    pub rejected: BTreeSet<TransferId>,
    /// For each entry that a client's transfer would make, that transfer.
    pub makers: BTreeMap<EntryId, Rc<Transfer>>,
}

impl Model {
    pub fn new(manifest: &Manifest) -> Self {
        let first = Rc::new(Snapshot {
            header: Header::first(manifest),
            model: headwater_model::Model::new(manifest),
            applied: Vec::new(),
            offered: Vec::new(),
        });
        Self {
            manifest: manifest.clone(),
            executed: BTreeMap::from([(first.header.hash(), first.clone())]),
            certified: vec![first],
            displaced: BTreeMap::new(),
            certificates: BTreeMap::new(),
            saved: 0,
            saved_in: BTreeMap::new(),
            spent_by: BTreeMap::new(),
            offered_in: BTreeMap::new(),
            amounts: BTreeMap::new(),
            rejected: BTreeSet::new(),
            makers: BTreeMap::new(),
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
        let next = parent.after(round)?;
        for event in &round.inputs.events {
            if let EventKind::Absorbed { id, entries, .. } = &event.kind {
                let made = entries.iter().enumerate();
                self.amounts.extend(
                    made.map(|(at, it)| (EntryId::of_deposit(*id, at), (it.asset, it.amount))),
                );
            }
        }
        for (position, bytes) in (0..).zip(round.inputs.transfers()) {
            if let (None, Ok(transfer)) =
                (round.results.skip_reason(position), decode::<Transfer>(bytes))
            {
                let from = transfer.body.link().map(|link| link.from);
                let mut offers = transfer.body.outputs.iter().filter(|it| it.offer.is_some());
                require!(
                    P1,
                    offers.all(|it| Some(it.address) == from),
                    "round {number} has an offer in another's name"
                );
                let (id, made) = (transfer.id(), transfer.body.outputs.iter().enumerate());
                self.amounts.extend(
                    made.map(|(at, it)| (EntryId::of_output(id, at), (it.asset, it.amount))),
                );
            }
        }
        self.executed.insert(hash, Rc::new(next));
        Ok(())
    }

    /// With `may_fork`, one that replaces only unsaved snapshots becomes the certified chain.
    pub fn certify(&mut self, certificate: &Certificate, may_fork: bool) -> Verdict {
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
                if Rc::ptr_eq(known, snapshot) {
                    break;
                }
                let forked = snapshot.header.number;
                require!(P1, may_fork && forked > self.saved, "certificate {number} is on a fork");
                let replaced = self.certified.drain(forked as usize..);
                self.displaced.extend(replaced.map(|it| (it.header.previous, it)));
                self.certificates.split_off(&forked);
            }
            hash = snapshot.header.previous;
            newer.push(snapshot.clone());
        }
        self.certified.extend(newer.into_iter().rev());
        // A chain that wins again has kept its later certificates, and nobody need show them twice.
        while let Some(next) =
            self.certified.last().and_then(|last| self.displaced.remove(&last.header.hash()))
        {
            self.certified.push(next);
        }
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
