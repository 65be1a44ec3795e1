//! The plainest head that could work: one map, and nearly everything else counted afresh.

use std::collections::BTreeMap;

use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{
    Account, Address, Asset, Body, Debit, DepositId, Entry, EntryId, EventKind, Flaw, Hash,
    HeadEvent, HeadId, Invalid, Manifest, Offer, Offered, PublicKey, RecordLeaf, RoundInputs,
    RoundResults, Seal, SealVersion, Transfer, Venue, check_shape, decode, hash_of, sealed_version,
};

use crate::{Owner, Totals};

#[derive(Clone)]
pub struct Model {
    pub entries: BTreeMap<EntryId, Entry>,
    /// Of those entries that carry one.
    pub offers: BTreeMap<EntryId, Offer>,
    /// All ever made, by number.
    pub withdrawals: Vec<Entry>,
    /// What the main ledger is to pay for those of them that are lists.
    pub lists: BTreeMap<usize, Vec<Entry>>,
    /// How many of them the main ledger has paid for good.
    pub paid: usize,
    /// All ever credited, by number.
    pub credited: Vec<DepositId>,
    /// Each with the lane that made it.
    pub records: BTreeMap<Address, (Account, usize)>,
    pub totals: Totals<PublicKey>,
    pub(crate) funds_keys: Vec<PublicKey>,
    /// Those of the members that stays have left out.
    pub(crate) paid_out: Vec<PublicKey>,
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
    pub(crate) ages: BTreeMap<EntryId, u64>,
    made: u64,
}

impl Model {
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            entries: BTreeMap::new(),
            offers: BTreeMap::new(),
            withdrawals: Vec::new(),
            lists: BTreeMap::new(),
            paid: 0,
            credited: Vec::new(),
            totals: Totals::new(manifest.members.len()),
            funds_keys: manifest.members.iter().map(|card| card.keys.funds).collect(),
            paid_out: Vec::new(),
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
                    Ok(debits) => {
                        results.debits.extend(debits.into_iter().map(|it| (position, it)))
                    }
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
        let offered: Vec<_> = money.clone().filter(|id| self.offers.contains_key(id)).collect();
        let own = money.clone().filter(|id| link.is_none() || !offered.contains(id));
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
        let mut signers: Vec<_> = own.map(|id| self.entries[id].address).collect();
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
        require(offered.len() <= usize::from(link.is_some()), Invalid::OfferNeedsLink)?;
        if let Some((id, link)) = offered.first().zip(link) {
            check_offer(self.offers[id], self.entries[id], link.from, body)?;
        }
        let terms = offered.first().map(|id| Offered::new(**id, self.entries[id], self.offers[id]));
        require(link.is_none_or(|it| it.takes == terms.map(Box::new)), Invalid::OtherTerms)?;
        let mut books = named.iter().flatten().filter_map(|account| self.record(*account).book);
        require(link.is_none_or(|link| books.all(|it| it == link.book)), Invalid::OtherBook)?;
        let is_closed = |book: Address| {
            self.record(book).last != Default::default() && self.record(book).book != Some(book)
        };
        let reopens = rekey.is_some_and(|it| it.book == Some(it.account) && is_closed(it.account));
        require(!reopens, Invalid::OtherBook)?;
        require(self.height >= body.valid_from.unwrap_or(0), Invalid::NotYetValid)?;
        self.check_paid_out(transfer)?;
        let has_memo =
            body.view().has_old_memo(|output| spent.iter().any(|it| it.address == output.address));
        require(self.version < 3 || !has_memo, Invalid::OldMemo)
    }

    pub fn oldest_first(&self) -> impl Iterator<Item = (&EntryId, &Entry)> {
        let mut all: Vec<_> = self.entries.iter().collect();
        all.sort_by_key(|(id, _)| self.ages[id]);
        all.into_iter()
    }

    /// Each address's entries in each asset, oldest first, without its offers.
    pub fn by_address(&self) -> BTreeMap<(Address, Asset), Vec<(EntryId, u64)>> {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (id, entry) in self.oldest_first().filter(|(id, _)| !self.offers.contains_key(id)) {
            lists.entry((entry.address, entry.asset)).or_default().push((*id, entry.amount));
        }
        lists
    }

    pub fn at(&self, address: Address) -> impl Iterator<Item = (EntryId, u64)> + '_ {
        let matching = self.entries.iter().filter(move |(_, entry)| entry.address == address);
        matching.map(|(id, entry)| (*id, entry.amount))
    }

    /// Of every owner who has entries.
    pub fn owner_totals(&self) -> BTreeMap<(PublicKey, Asset), u64> {
        let mut totals = BTreeMap::new();
        for entry in self.entries.values() {
            *totals.entry((entry.address.owner, entry.asset)).or_default() += entry.amount;
        }
        totals
    }

    pub fn owner_total(&self, owner: PublicKey, asset: Asset) -> u64 {
        self.owner_totals().get(&(owner, asset)).copied().unwrap_or(0)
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
                self.totals.count_deposit(entries.iter().map(Entry::value));
                self.credited.push(*id);
            }
        }
    }

    /// Returns what it took from each address.
    fn apply(&mut self, lane: usize, transfer: &Transfer) -> Vec<Debit> {
        let (mut debits, mut freed) = (Vec::<Debit>::new(), Vec::new());
        self.change_records(lane, transfer);
        for input in transfer.body.money_inputs() {
            let entry = self.entries.remove(input).expect("the transfer was checked");
            self.totals.take(self.owner_of(&entry), entry.value());
            self.ages.remove(input);
            freed.push(self.charged.remove(input));
            let offer = self.offers.remove_entry(input).map(Box::new);
            let kind = |entry: Entry| (entry.address, entry.asset);
            match debits.iter_mut().find(|it| kind(it.entry) == kind(entry) && it.offer == offer) {
                Some(debit) => debit.entry.amount += entry.amount,
                None => debits.push(Debit { entry, offer }),
            }
        }
        let (id, lane) = (transfer.id(), (self.version > 1).then_some(lane));
        let mut freed = freed.into_iter();
        let mut leaving = Vec::new();
        for (index, output) in transfer.body.outputs.iter().enumerate() {
            if output.to_main_ledger {
                let (mut paid, key) = (output.entry(), self.record(output.address).key);
                paid.address.account.take_if(|first| Some(*first) != key);
                leaving.push(paid);
            } else {
                let id = EntryId::of_output(id, index);
                self.offers.extend(output.offer.as_deref().map(|offer| (id, *offer)));
                self.add(id, output.entry(), freed.next().unwrap_or(lane));
            }
        }
        if makes_list(&transfer.body) {
            let place = place_of_list(&transfer.body, &leaving);
            self.lists.insert(self.withdrawals.len(), std::mem::replace(&mut leaving, vec![place]));
        }
        for paid in leaving {
            let number = self.withdrawals.len();
            self.withdrawn_in.extend(lane.map(|lane| (number, (lane, self.height))));
            self.withdrawals.push(paid);
            self.totals.count_withdrawal(paid.value());
        }
        debits
    }

    fn add(&mut self, id: EntryId, entry: Entry, lane: Option<usize>) {
        self.entries.insert(id, entry);
        self.totals.add(self.owner_of(&entry), entry.value());
        self.charged.extend(lane.map(|lane| (id, lane)));
        self.ages.insert(id, self.made);
        self.made += 1;
    }

    fn owner_of(&self, entry: &Entry) -> Owner<PublicKey> {
        let member = self.funds_keys.iter().position(|key| *key == entry.address.owner);
        member.map_or(Owner::Other(entry.address.owner), Owner::Member)
    }
}

/// Whether a link `from` this address may spend the offer that `entry` carries.
fn check_offer(offer: Offer, entry: Entry, from: Address, body: &Body) -> Result<(), Invalid> {
    let (first, last) = (body.valid_from.unwrap_or(0), body.valid_until);
    if from == entry.address {
        let is_bound = offer.until.is_some_and(|until| first <= until);
        return if is_bound { Err(Invalid::OfferInterval) } else { Ok(()) };
    }
    let paid = body.outputs.first().filter(|it| it.address == entry.address && !it.to_main_ledger);
    let paid = paid.map(|it| (it.asset, it.amount));
    if from != offer.taker {
        Err(Invalid::NotAtFrom)
    } else if offer.until.is_some() && (last.is_none() || last > offer.until) {
        Err(Invalid::OfferInterval)
    } else if offer.price.is_some_and(|it| paid != Some((it.asset, it.amount)))
        && paid != Some(entry.value())
    {
        Err(Invalid::WrongPrice)
    } else {
        Ok(())
    }
}

pub(crate) fn makes_list(body: &Body) -> bool {
    let all = &body.outputs;
    let are_alike = all.iter().all(|it| it.to_main_ledger && it.asset == all[0].asset);
    body.link().is_some() && (2..=100).contains(&all.len()) && are_alike
}

fn place_of_list(body: &Body, paid: &[Entry]) -> Entry {
    let ordered: Vec<_> = body.outputs.iter().map(|it| it.entry()).collect();
    let mut bits: [u8; 32] = std::array::from_fn(|at| u8::from(at >= 16));
    (0..paid.len())
        .filter(|at| paid[*at] != ordered[*at])
        .for_each(|at| bits[at / 8] |= 1 << (at % 8));
    let address = Address {
        owner: PublicKey(hash_of("list", &ordered).0),
        account: (ordered != paid).then_some(PublicKey(bits)),
        number: paid.len() as u32,
    };
    Entry { amount: paid.iter().map(|it| it.amount).sum(), address, asset: paid[0].asset }
}
