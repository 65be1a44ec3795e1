//! A head: the real state, and the history that its members keep of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use headwater_book::old::Memo;
use headwater_book::{Coin, Pocket, Proven, SavedLink, Spend};
use headwater_format::*;
use headwater_inquiry::Round;
use headwater_state::State;

use crate::cast::{Cast, Firm};

pub const LANES: usize = 2;

/// The state checks whose witnesses a transfer has. Their signatures would only cost time.
pub fn witnessed(body: Body, keys: impl IntoIterator<Item = PublicKey>) -> Transfer {
    let witness = |key| Witness { key, signature: Signature::default() };
    Transfer { body, witnesses: keys.into_iter().map(witness).collect() }
}

/// A transfer that a round has applied.
pub struct Applied {
    pub id: TransferId,
    pub body: Body,
    /// Whose money it spent.
    pub from: Option<Address>,
    pub withdrawal: Option<u64>,
    /// It moved money between one owner's addresses, with no order's reference.
    pub mixes_money: bool,
}

pub struct Head {
    pub id: HeadId,
    pub manifest: Manifest,
    pub max_entries: u64,
    state: State,
    /// The highest time up to each snapshot, from 0 on.
    times_ms: Vec<u64>,
    /// From 0 on.
    pub rounds: Vec<Arc<Round>>,
    pub saved_in: BTreeMap<TransferId, u64>,
    spent_by: BTreeMap<EntryId, TransferId>,
    pub links: BTreeMap<Address, Vec<(TransferId, SavedLink)>>,
    pub spends: BTreeMap<Address, Vec<Spend>>,
    /// What came to each address at an older release's change of key: when, by which transfer, and from where.
    pub sweeps: BTreeMap<Address, Vec<(u64, TransferId, Address)>>,
    /// Each with the snapshot that wrote it.
    records: BTreeMap<Address, Vec<(u64, Account)>>,
    /// The last snapshot whose history is gone.
    pub gone_through: u64,
    /// Wallets have read another chain of this head.
    pub is_rival: bool,
    /// Its members seal version 3.
    pub is_upgraded: bool,
    pub links_from: Option<u64>,
    pub settled: Option<u64>,
    pub settled_ms: Option<u64>,
    /// Wallets see a settlement that is not yet final.
    pub is_settling: bool,
    /// The main ledger's, and what happened there since the last round.
    pub height: u64,
    events: Vec<EventKind>,
    deposits: u64,
    /// So many withdrawals are paid for good.
    pub paid_out: u64,
    /// But for this list, which nobody has shown to the ledger.
    pub unpaid_list: Option<u64>,
    /// The entry that each withdrawal is to make, with its number.
    payouts: BTreeMap<EntryId, (u64, Entry)>,
}

impl Head {
    pub fn new(number: usize, max_entries: u64, is_upgraded: bool) -> Self {
        thread_local!(static FIRST: Manifest = Cast::new(0, (0..LANES).map(Firm::new).collect(), Terms::default()).manifest);
        let (nonce, terms) = (
            hash_of("simulated nonce", &(number as u64)),
            Terms { max_entries, ..Terms::default() },
        );
        Self::under(Manifest { nonce, terms, ..FIRST.with(Clone::clone) }, is_upgraded)
    }

    pub fn under(manifest: Manifest, is_upgraded: bool) -> Self {
        Self {
            id: manifest.head_id(),
            max_entries: manifest.terms.max_entries,
            state: State::new(&manifest, 0),
            times_ms: vec![0],
            rounds: vec![round_of(Header::first(&manifest), Vec::new())],
            sweeps: BTreeMap::new(),
            saved_in: BTreeMap::new(),
            spent_by: BTreeMap::new(),
            links: BTreeMap::new(),
            spends: BTreeMap::new(),
            records: BTreeMap::new(),
            gone_through: 0,
            is_rival: false,
            is_upgraded,
            links_from: None,
            settled: None,
            settled_ms: None,
            is_settling: false,
            height: 0,
            events: Vec::new(),
            deposits: 0,
            paid_out: 0,
            unpaid_list: None,
            payouts: BTreeMap::new(),
            manifest,
        }
    }

    pub fn header(&self) -> &Header {
        self.state.header()
    }

    pub fn saved(&self) -> u64 {
        self.header().number
    }

    pub fn time_ms(&self, snapshot: u64) -> u64 {
        self.times_ms[snapshot as usize]
    }

    pub fn deposit(&mut self, entry: Entry) {
        let (number, id) =
            (self.deposits, TransferId(hash_of("simulated deposit", &(self.id, self.deposits)).0));
        self.deposits += 1;
        self.events.push(EventKind::Absorbed { number, id, entries: vec![entry] });
    }

    /// The members at these places are left out. The ledger must have no deposit that the head lacks.
    pub fn stay(&mut self, gone: &[usize]) {
        let (header, manifest) = (self.header(), &self.manifest);
        let balance =
            &header.all_totals().map(|it| (it.asset, it.deposited - it.withdrawn)).collect();
        let closed =
            Closed { manifest, header, has_announced: false, absorbed: self.deposits, balance };
        let next = closed.next_manifest(&Stayers::without(manifest, gone)).expect("most stay");
        self.manifest = next.after(manifest);
        self.state.learn(&self.manifest.clone().into());
        while let Some(round) = self.state.derive() {
            self.times_ms.push(self.time_ms(round.header.number - 1));
            self.rounds.push(with_ids(AppliedRound::new(&round, None)));
        }
        self.pay_out();
    }

    pub fn pay_out(&mut self) {
        self.pay_out_below(self.header().withdrawals.count);
    }

    pub fn pay_out_below(&mut self, count: u64) {
        let before = self.paid_in_order();
        self.paid_out = count;
        if before < self.paid_in_order() {
            self.events.push(EventKind::WithdrawalsPaid { count: self.paid_in_order() });
        }
    }

    pub fn paid_in_order(&self) -> u64 {
        self.paid_out.min(self.unpaid_list.unwrap_or(u64::MAX))
    }

    pub fn has_paid_out(&self, number: u64) -> bool {
        number < self.paid_out && Some(number) != self.unpaid_list
    }

    /// What the main ledger has made for good under this id.
    pub fn payout(&self, id: &EntryId) -> Option<Entry> {
        self.payouts.get(id).filter(|it| self.has_paid_out(it.0)).map(|it| it.1)
    }

    /// Whether its members would seal a round with no transfer.
    pub fn has_news(&self) -> bool {
        !self.events.is_empty() || (self.is_upgraded && self.links_from.is_none())
    }

    /// Runs a round with these transfers, each in its lane. Returns what each is answered, and what was applied.
    pub fn run(
        &mut self,
        clock_ms: u64,
        transfers: &[(usize, &Transfer)],
    ) -> (Vec<Answer>, Vec<Applied>) {
        if !self.events.is_empty() {
            self.height = self.height.max(self.header().ledger_height + 1);
        }
        let (number, height, lanes) = (self.saved() + 1, self.height, self.manifest.members.len());
        let version = if self.is_upgraded { SealVersion::V3 } else { SealVersion::V2 };
        let parcel = |lane| {
            let own = transfers.iter().filter(|it| it.0 == lane);
            let bytes: Vec<_> = own.map(|it| encode(it.1)).collect();
            let chunks = Chunk::pack(bytes.iter().map(Vec::as_slice));
            let seal = Seal {
                round: number,
                version: version(Default::default()),
                chunks: chunks.iter().map(Chunk::hash).collect(),
                clock_ms,
                final_height: height,
                proposals: Proposals::default(),
            };
            Parcel { seal, signature: Default::default(), chunks }
        };
        let events = self.events.drain(..).map(|kind| HeadEvent { height, kind }).collect();
        let mut withdrawals = self.header().withdrawals.count;
        let inputs = RoundInputs {
            number,
            parcels: (0..lanes).map(parcel).collect(),
            events,
            forged: Vec::new(),
        };
        let round = self.state.replay(inputs);
        self.times_ms.push(self.time_ms(number - 1).max(round.header.time_ms));
        self.rounds.push(with_ids(AppliedRound::new(&round, None)));
        self.links_from = self.links_from.or(self.is_upgraded.then_some(number));

        let mut applied = Vec::new();
        for AppliedTransfer { transfer: Transfer { body, .. }, debits, .. } in round.applied_from(0)
        {
            let count = body.view().withdrawal_numbers();
            let (from, withdrawal) =
                (debits.first().map(|it| it.address), (count > 0).then_some(withdrawals));
            withdrawals += count;
            let is_moved = |to: &Output| {
                let is_sibling =
                    |it: &Debit| it.address != to.address && it.address.owner == to.address.owner;
                to.reference.is_empty() && debits.iter().any(is_sibling)
            };
            let mixes_money = body.outputs.iter().any(is_moved);
            applied.push(Applied { id: body.id(), body, from, withdrawal, mixes_money });
        }
        applied.iter().for_each(|it| self.keep(it));
        let mut answers = vec![Answer::Unknown; transfers.len()];
        let places = lane_order(number, lanes)
            .flat_map(|lane| (0..transfers.len()).filter(move |at| transfers[*at].0 == lane));
        for (at, position) in places.zip(0..) {
            let id = round.results.ids[position as usize];
            answers[at] = match round.results.skip_reason(position) {
                None => Answer::Saved { snapshot: number },
                Some(why) => {
                    self.outcome(id, &transfers[at].1.body).unwrap_or(Answer::for_invalid(why))
                }
            };
        }
        (answers, applied)
    }

    fn keep(
        &mut self,
        &Applied { id, ref body, from, withdrawal: first_withdrawal, .. }: &Applied,
    ) {
        let snapshot = self.saved();
        self.saved_in.insert(id, snapshot);
        for (output, at) in body.outputs.iter().filter(|it| it.to_main_ledger).zip(0..) {
            let first = first_withdrawal.expect("it withdraws");
            let (number, place) =
                if body.view().makes_list() { (first, at) } else { (first + u64::from(at), 0) };
            self.payouts
                .insert(EntryId::of_listed(self.id, number, place), (number, output.entry()));
        }
        self.spent_by.extend(body.inputs.iter().map(|input| (*input, id)));
        if let Some(link) = body.link() {
            let saved = SavedLink {
                snapshot,
                time_ms: self.time_ms(snapshot),
                first_withdrawal,
                body: body.clone(),
            };
            self.links.entry(link.book).or_default().push((id, saved));
        }
        if let Some(from) = from {
            let is_sweep = |it: &&Output| Memo::in_reference(&it.reference) == Some(Memo::Moved);
            for output in body.outputs.iter().filter(is_sweep) {
                self.sweeps.entry(output.address).or_default().push((snapshot, id, from));
            }
            let (inputs, outputs) = (body.inputs.clone(), body.outputs.clone());
            self.spends.entry(from).or_default().push(Spend {
                snapshot,
                transfer: id,
                inputs,
                outputs,
                first_withdrawal,
            });
        }
        for account in body.accounts() {
            let record = self.state.record(&account).expect("it was written");
            self.records.entry(account).or_default().push((snapshot, record));
        }
    }

    /// One that could follow its last, and never does.
    pub fn rival_round(&self, transfers: Vec<Transfer>) -> Arc<Round> {
        round_of(Header { number: self.saved() + 1, ..self.header().clone() }, transfers)
    }

    /// What history says of a transfer that cannot be applied now.
    pub fn outcome(&self, id: TransferId, body: &Body) -> Option<Answer> {
        let is_kept = |id: &TransferId| self.saved_in[id] > self.gone_through;
        let spender = body.inputs.iter().find_map(|input| self.spent_by.get(input));
        match (self.saved_in.get(&id), spender) {
            (Some(&snapshot), _) if is_kept(&id) => Some(Answer::Saved { snapshot }),
            (Some(_), _) => Some(Answer::Forgotten),
            (_, Some(&by)) if is_kept(&by) => Some(Answer::Rejected(Rejection::Spent { by })),
            _ => self.settled.map(|_| Answer::Rejected(Rejection::Settled)),
        }
    }

    pub fn proven(&self, account: Address, snapshot: u64) -> Proven {
        let written = self.records.get(&account).into_iter().flatten().rfind(|it| it.0 <= snapshot);
        let record = written.map_or(Account::initial(&account), |it| it.1);
        let accounts = self.rounds[snapshot as usize]
            .applied
            .header
            .summary()
            .and_then(|it| it.accounts)
            .unwrap_or_default();
        Proven { record, snapshot, accounts, time_ms: self.time_ms(snapshot) }
    }

    /// All to which it was ever bound.
    pub fn books_of(&self, account: Address) -> impl Iterator<Item = Address> {
        self.records.get(&account).into_iter().flatten().filter_map(|it| it.1.book)
    }

    pub fn record(&self, account: Address) -> Account {
        self.proven(account, self.saved()).record
    }

    pub fn coins(&self, address: Address) -> Vec<Coin> {
        self.entries(Pocket::of_coin(address))
    }

    pub fn offer(&self, entry: EntryId) -> Option<Offered> {
        self.state.entry(&entry)?.offered(entry)
    }

    pub fn entries(&self, Pocket { address, asset }: Pocket) -> Vec<Coin> {
        let (entries, _) = self.state.entries(&address, asset, None, 1 << 20);
        entries.into_iter().map(|(id, amount)| Coin { id, amount }).collect()
    }

    pub fn balance(&self, address: Address) -> u64 {
        self.balance_in(address, Asset::COIN)
    }

    pub fn balance_in(&self, address: Address, asset: Asset) -> u64 {
        self.state.balance(&address, asset).0
    }
}

fn round_of(header: Header, transfers: Vec<Transfer>) -> Arc<Round> {
    let applied = |(transfer, position)| AppliedTransfer { position, transfer, debits: Vec::new() };
    let transfers = transfers.into_iter().zip(0..).map(applied).collect();
    with_ids(AppliedRound { header, certificate: None, events: Vec::new(), transfers })
}

fn with_ids(applied: AppliedRound) -> Arc<Round> {
    let ids = applied.transfers.iter().map(|it| it.transfer.id()).collect();
    Arc::new(Round { applied, ids, payees: Default::default() })
}
