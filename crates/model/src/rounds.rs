//! The plainest head that could work: one map, and nearly everything else counted afresh.

use std::collections::BTreeMap;

use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{
    Account, Address, DepositId, Entry, EntryId, EventKind, Flaw, Hash, HeadEvent, HeadId, Invalid,
    Manifest, PublicKey, RecordLeaf, RoundInputs, RoundResults, Seal, SealVersion, Transfer, Venue,
    check_shape, decode, sealed_version,
};

use crate::{Owner, Totals};

#[derive(Clone)]
pub struct Model {
    pub entries: BTreeMap<EntryId, Entry>,
    /// All ever made, by number.
    pub withdrawals: Vec<Entry>,
    /// How many of them the main ledger has paid for good.
    pub paid: usize,
    /// All ever credited, by number.
    pub credited: Vec<DepositId>,
    /// Each with the lane that made it.
    pub records: BTreeMap<Address, (Account, usize)>,
    pub totals: Totals<PublicKey>,
    pub(crate) funds_keys: Vec<PublicKey>,
    pub(crate) max_entries: usize,
    pub(crate) height: u64,
    pub(crate) head: HeadId,
    pub(crate) version: u8,
    /// The digest of the last round's inputs.
    pub(crate) inputs: Hash,
    /// Of the records, oldest first.
    pub(crate) leaves: Vec<RecordLeaf>,
    /// The lane that each entry is charged to, if any is.
    pub(crate) charged: BTreeMap<EntryId, usize>,
    /// By number, the lane and the height of each withdrawal of a version 2 round.
    pub(crate) withdrawn_in: BTreeMap<usize, (usize, u64)>,
    /// For each entry, how many were made before it.
    ages: BTreeMap<EntryId, u64>,
    made: u64,
}

impl Model {
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            entries: BTreeMap::new(),
            withdrawals: Vec::new(),
            paid: 0,
            credited: Vec::new(),
            totals: Totals::new(manifest.members.len()),
            funds_keys: manifest.members.iter().map(|card| card.keys.funds).collect(),
            max_entries: manifest.terms.max_entries as usize,
            height: 0,
            head: manifest.head_id(),
            version: 1,
            inputs: Hash::default(),
            leaves: Vec::new(),
            records: BTreeMap::new(),
            charged: BTreeMap::new(),
            withdrawn_in: BTreeMap::new(),
            ages: BTreeMap::new(),
            made: 0,
        }
    }

    /// `is_forged` says whether the transfer at a position has a false signature.
    pub fn run(
        &mut self,
        inputs: &RoundInputs,
        is_forged: impl Fn(u32, &Transfer) -> bool,
    ) -> RoundResults {
        let seals = inputs.parcels.iter().map(|parcel| &parcel.seal);
        let lowest = seals.clone().map(|seal| seal.final_height).min();
        self.height = lowest.unwrap_or(0).max(self.height);
        let is_bounding = |seal: &&Seal| match seal.version {
            SealVersion::V1 => false,
            SealVersion::V2(salt) => salt.0.ends_with(b"lag1"),
            SealVersion::V3(_) => true,
        };
        for seal in seals.clone().filter(is_bounding) {
            self.height = self.height.max(seal.final_height.saturating_sub(MAX_HEIGHT_LAG));
        }
        self.version = self.version.max(sealed_version(seals));
        self.inputs = inputs.digest();
        inputs.events.iter().for_each(|event| self.take_in(event));
        let (mut results, lanes) = (RoundResults::default(), inputs.parcels.len());
        for lane in (0..lanes).map(|turn| (inputs.number as usize + turn) % lanes) {
            for bytes in inputs.parcels[lane].chunks.iter().flat_map(|chunk| chunk.transfers()) {
                let (position, transfer) = (results.ids.len() as u32, decode::<Transfer>(bytes));
                let transfer =
                    transfer.ok().filter(|it| self.version == 3 || !it.body.needs_version_3());
                results.ids.push(transfer.as_ref().map(Transfer::id).unwrap_or_default());
                let debits = transfer.ok_or(Flaw::Undecodable.into()).and_then(|transfer| {
                    self.check(&transfer, || is_forged(position, &transfer))?;
                    self.check_room(lane, &transfer)?;
                    Ok(self.apply(lane, &transfer))
                });
                match debits {
                    Ok(debits) => results.debits.extend(debits.iter().map(|it| (position, *it))),
                    Err(reason) => results.skipped.push((position, reason)),
                }
            }
        }
        results
    }

    /// Every rule but those of room, in the order that gives a skipped transfer its reason.
    pub fn check(&self, transfer: &Transfer, is_forged: impl Fn() -> bool) -> Result<(), Invalid> {
        let require = |holds: bool, otherwise| holds.then_some(()).ok_or(otherwise);
        check_shape(transfer, Venue::Head)?;
        require(!is_forged(), Invalid::BadWitness)?;
        let body = &transfer.body;
        let (link, rekey) = (body.link(), body.rekey());
        let (first, named) = self.named_by(transfer).unzip();
        require(first.is_none_or(|first| first == body.inputs[0]), Invalid::InputMissing)?;
        let money = body.inputs.iter().skip(first.iter().len());
        let spent: Option<Vec<_>> = money.map(|id| self.entries.get(id)).collect();
        let spent = spent.ok_or(Invalid::InputMissing)?;
        let mut left = BTreeMap::<_, i128>::new();
        spent.iter().for_each(|it| *left.entry(it.asset).or_default() += i128::from(it.amount));
        body.outputs
            .iter()
            .for_each(|it| *left.entry(it.asset).or_default() -= i128::from(it.amount));
        let is_signed_for = |address: Address| {
            let keys = [Some(address.owner), self.record(address).key];
            transfer.witnesses.iter().any(|witness| keys.contains(&Some(witness.key)))
        };
        let mut signers: Vec<_> = spent.iter().map(|entry| entry.address).collect();
        require(left.values().all(|&left| left == 0), Invalid::Unbalanced)?;
        require(self.height <= body.valid_until.unwrap_or(u64::MAX), Invalid::Expired)?;
        require(
            link.is_none_or(|link| signers.iter().all(|it| *it == link.from)),
            Invalid::NotAtFrom,
        )?;
        signers.extend(named.iter().flatten());
        require(signers.into_iter().all(is_signed_for), Invalid::BadWitness)?;
        require(
            rekey.is_none_or(|it| transfer.is_witnessed_by(&it.account.owner)),
            Invalid::BadWitness,
        )?;
        let mut books = named.iter().flatten().filter_map(|account| self.record(*account).book);
        require(link.is_none_or(|link| books.all(|it| it == link.book)), Invalid::OtherBook)?;
        let is_closed = |book: Address| {
            self.record(book).last != Default::default() && self.record(book).book != Some(book)
        };
        let reopens = rekey.is_some_and(|it| it.book == Some(it.account) && is_closed(it.account));
        require(!reopens, Invalid::OtherBook)?;
        require(self.height >= body.valid_from.unwrap_or(0), Invalid::NotYetValid)?;
        let has_memo =
            body.has_old_memo(|output| spent.iter().any(|it| it.address == output.address));
        require(self.version < 3 || !has_memo, Invalid::OldMemo)
    }

    /// Each address's entries, oldest first.
    pub fn by_address(&self) -> BTreeMap<Address, Vec<(EntryId, u64)>> {
        let mut oldest_first: Vec<_> = self.entries.iter().collect();
        oldest_first.sort_by_key(|(id, _)| self.ages[id]);
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (id, entry) in oldest_first {
            lists.entry(entry.address).or_default().push((*id, entry.amount));
        }
        lists
    }

    pub fn at(&self, address: Address) -> impl Iterator<Item = (EntryId, u64)> + '_ {
        let matching = self.entries.iter().filter(move |(_, entry)| entry.address == address);
        matching.map(|(id, entry)| (*id, entry.amount))
    }

    /// Of every owner who has entries.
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

    fn take_in(&mut self, event: &HeadEvent) {
        match &event.kind {
            EventKind::Announced { .. } | EventKind::Turned { .. } => {}
            EventKind::WithdrawalsPaid { count } => {
                self.paid = (*count as usize).clamp(self.paid, self.withdrawals.len());
            }
            EventKind::Absorbed { id, entries, .. } => {
                for (index, entry) in entries.iter().enumerate() {
                    self.add(EntryId::of_deposit(*id, index), *entry, None);
                }
                self.totals.count_deposit(entries.iter().map(|it| u128::from(it.amount)).sum());
                self.credited.push(*id);
            }
        }
    }

    /// Returns what it took from each address.
    fn apply(&mut self, lane: usize, transfer: &Transfer) -> Vec<Entry> {
        let (mut debits, mut freed) = (Vec::<Entry>::new(), Vec::new());
        self.change_records(lane, transfer);
        for input in transfer.body.money_inputs() {
            let entry = self.entries.remove(input).expect("the transfer was checked");
            self.totals.take(self.owner_of(&entry), entry.amount);
            self.ages.remove(input);
            freed.push(self.charged.remove(input));
            match debits.iter_mut().find(|debit| debit.address == entry.address) {
                Some(debit) => debit.amount += entry.amount,
                None => debits.push(entry),
            }
        }
        let (id, lane) = (transfer.id(), (self.version > 1).then_some(lane));
        let mut freed = freed.into_iter();
        for (index, output) in transfer.body.outputs.iter().enumerate() {
            if output.to_main_ledger {
                let number = self.withdrawals.len();
                self.withdrawn_in.extend(lane.map(|lane| (number, (lane, self.height))));
                let (mut paid, key) = (output.entry(), self.record(output.address).key);
                paid.address.account.take_if(|first| Some(*first) != key);
                self.withdrawals.push(paid);
                self.totals.count_withdrawal(output.amount);
            } else {
                self.add(
                    EntryId::of_output(id, index),
                    output.entry(),
                    freed.next().unwrap_or(lane),
                );
            }
        }
        debits
    }

    fn add(&mut self, id: EntryId, entry: Entry, lane: Option<usize>) {
        self.entries.insert(id, entry);
        self.totals.add(self.owner_of(&entry), entry.amount);
        self.charged.extend(lane.map(|lane| (id, lane)));
        self.ages.insert(id, self.made);
        self.made += 1;
    }

    fn owner_of(&self, entry: &Entry) -> Owner<PublicKey> {
        let member = self.funds_keys.iter().position(|key| *key == entry.address.owner);
        member.map_or(Owner::Other(entry.address.owner), Owner::Member)
    }
}
