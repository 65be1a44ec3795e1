//! Random rounds, with every kind of bad transfer among the good ones.

use std::collections::BTreeMap;

use headwater_format::*;
use headwater_model::Model;
use headwater_state::State;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

pub struct Traffic {
    pub model: Model,
    /// The most transfers in one lane, and a quarter of the most entries in one deposit.
    pub size: usize,
    /// While set, transfers gather entries at one member, so that other owners leave the tree.
    pub merging: bool,
    pub has_deposits: bool,
    /// The rounds up to this one are of version 1.
    pub last_of_version_1: u64,
    /// And then those up to this one of version 2.
    pub last_of_version_2: u64,
    /// Rounds before version 3 have no offers or assets.
    is_trading: bool,
    /// Those that are open, or that this round may open.
    offers: Vec<(EntryId, Entry, Offer)>,
    owners: Vec<PublicKey>,
    rng: StdRng,
}

impl Traffic {
    pub fn new(manifest: &Manifest, seed: u64, other_owners: u64, size: usize) -> Self {
        let members = manifest.members.iter().map(|card| card.keys.funds);
        Self {
            model: Model::new(manifest),
            size,
            merging: false,
            has_deposits: true,
            last_of_version_1: 0,
            last_of_version_2: 0,
            is_trading: false,
            offers: Vec::new(),
            owners: members.chain((0..other_owners).map(made_up_key)).collect(),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// The next round for `state`, and what the model made of it.
    pub fn next_round(&mut self, state: &State) -> (RoundInputs, RoundResults) {
        let inputs = self.draw_round(state);
        let results = self.model.run(&inputs, |position, _| inputs.forged.contains(&position));
        (inputs, results)
    }

    /// The model does not run it.
    pub fn draw_round(&mut self, state: &State) -> RoundInputs {
        let header = state.header();
        let height = header.ledger_height + self.rng.random_range(0..2);
        let mut inputs = empty_round(header, height);
        if inputs.number <= self.last_of_version_1 {
            inputs = sealed_in(SealVersion::V1, inputs);
        } else if inputs.number <= self.last_of_version_2 {
            inputs = sealed_in(SealVersion::V2(Salt::default()), inputs);
        }
        let is_old = inputs.parcels[0].seal.version.number() < 3;
        if height > header.ledger_height {
            let count = self.rng.random_range(self.model.paid..=self.model.withdrawals.len());
            let kind = EventKind::WithdrawalsPaid { count: count as u64 };
            inputs.events.extend(self.rng.random_bool(0.2).then_some(HeadEvent { height, kind }));
            if self.has_deposits && !self.merging {
                let asset = if is_old { Asset::COIN } else { self.asset() };
                let entries = (0..self.rng.random_range(1..=4 * self.size))
                    .map(|_| (self.rng.random_range(1..999), self.address()))
                    .map(|(amount, to)| Entry::new(amount, if is_old { to.account() } else { to }))
                    .map(|entry| Entry { asset, ..entry });
                inputs.events.push(absorbed(height, header.deposits.count, entries.collect()));
            }
        }
        let mut coins: Vec<_> = self.model.entries.iter().map(|(id, e)| (*id, *e)).collect();
        let mut records = self.model.records.iter().map(|(at, it)| (*at, it.0)).collect();
        self.offers =
            self.model.offers.iter().map(|(id, it)| (*id, self.model.entries[id], *it)).collect();
        self.is_trading = !is_old;
        let agrees_on_checkpoint = self.rng.random_bool(0.3);
        for member in 0..inputs.parcels.len() {
            let count = self.rng.random_range(0..=self.size);
            let lane: Vec<_> = (0..count)
                .map(|_| self.transfer(&mut coins, &mut records, header.head, height))
                .collect();
            fill_lane(&mut inputs, member, &lane);
            let seal = &mut inputs.parcels[member].seal;
            seal.clock_ms = self.rng.random_range(0..1000);
            seal.proposals.deposits = vec![deposit_id(header.deposits.count + 1)];
            seal.proposals.checkpoint = (state.pending_checkpoint())
                .filter(|_| agrees_on_checkpoint)
                .map(|number| CheckpointRef { number, digest: Hash::default() });
        }
        inputs.forged = (0..)
            .zip(inputs.transfers())
            .filter(|(_, bytes)| self.rng.random_bool(0.02) && is_well_formed(bytes, is_old))
            .map(|(position, _)| position)
            .collect();
        inputs
    }

    fn address(&mut self) -> Address {
        if self.merging {
            return Address::owner_only(self.owners[0]);
        }
        let among = if self.rng.random_bool(0.3) { &self.owners[..MEMBERS] } else { &self.owners };
        let owner = *among.choose(&mut self.rng).unwrap();
        let account = self.rng.random_bool(0.5).then(|| made_up_key(self.rng.random_range(0..9)));
        let number = if self.rng.random_bool(0.2) { self.rng.random_range(1..5) } else { 0 };
        Address::new(owner, account).sub_account(number)
    }

    fn asset(&mut self) -> Asset {
        Asset(*[0, 0, 2, u32::MAX].choose(&mut self.rng).unwrap())
    }

    /// Its taker has an entry of just the price.
    fn offer(&mut self, coins: &[(EntryId, Entry)], height: u64) -> Option<Box<Offer>> {
        let Entry { amount, address: taker, asset } = coins.choose(&mut self.rng)?.1;
        let price = self.rng.random_bool(0.7).then_some(Price { asset, amount });
        let until = self.rng.random_bool(0.7).then(|| height + self.rng.random_range(0..3));
        Some(Box::new(Offer { taker, price, until }))
    }

    /// Takes an offer, or takes it back, and often in the wrong way. Returns who does so.
    fn trade(&mut self, coins: &[(EntryId, Entry)], height: u64) -> Option<(Body, Address)> {
        let &(id, entry, Offer { taker, price, until }) = self.offers.choose(&mut self.rng)?;
        let from = *[taker, taker, entry.address, self.address()].choose(&mut self.rng)?;
        let from = if self.merging { entry.address } else { from };
        let mut body = Body::new(vec![id], vec![Entry { address: self.address(), ..entry }.into()]);
        if let Some(Price { asset, amount }) = price.filter(|_| from == taker) {
            let due = Entry { amount, address: taker, asset };
            if let Some((id, _)) = coins.iter().find(|(_, it)| *it == due) {
                body.inputs.push(*id);
                let place = usize::from(self.rng.random_bool(0.2));
                body.outputs.insert(place, Entry { address: entry.address, ..due }.into());
            }
        }
        match self.rng.random_range(0..8) {
            0 => body.valid_from = Some(height),
            _ if from == taker => body.valid_until = until,
            _ => body.valid_from = until.map(|it| it + 1),
        }
        Some((body, from))
    }

    fn book(&mut self) -> Address {
        Address::owner_only(self.owners[usize::from(self.rng.random_bool(0.2))])
    }

    /// Spends from `coins` and adds to them, so rounds have chains as well as rival spends.
    fn transfer(
        &mut self,
        coins: &mut Vec<(EntryId, Entry)>,
        records: &mut BTreeMap<Address, Account>,
        head: HeadId,
        height: u64,
    ) -> Vec<u8> {
        let (mut is_link, is_rekey) = match self.rng.random_range(0..20) {
            0..4 if !self.merging => (true, false),
            kind => (false, kind == 4),
        };
        let count = self.rng.random_range(if is_link { 0..=2 } else { 1..=4 });
        let spent: Vec<_> = coins.sample(&mut self.rng, count).copied().collect();
        let mut all_left: Amounts = spent.iter().map(|(_, entry)| entry.value()).collect();
        let mut body = Body::new(spent.iter().map(|(id, _)| *id).collect(), Vec::new());
        while let Some((asset, left)) = { all_left.iter().next() } {
            let left = left as u64;
            let is_last = self.merging || self.rng.random_bool(0.4);
            let amount = if is_last { left } else { self.rng.random_range(1..=left) };
            let begins_list = is_link && body.outputs.first().is_some_and(|it| it.to_main_ledger);
            let to_main_ledger = self.rng.random_bool(0.05) || begins_list;
            let to = if to_main_ledger { self.address().account() } else { self.address() };
            body.outputs.push(Output { to_main_ledger, asset, ..Output::new(amount, to) });
            all_left.take(asset, amount);
        }
        let record =
            |it: Address| records.get(&it.account()).copied().unwrap_or(Account::initial(&it));
        let mut signers: Vec<_> = spent.iter().map(|(_, entry)| entry.address).collect();
        let trade =
            (self.is_trading && self.rng.random_bool(0.1)).then(|| self.trade(coins, height));
        if let Some((trade, from)) = trade.flatten() {
            (body, signers, is_link) = (trade, vec![from], self.rng.random_bool(0.9));
        }
        if is_link {
            let (mut book, from) =
                (self.book(), signers.first().copied().unwrap_or(self.address()));
            if self.is_trading && self.rng.random_bool(0.7) {
                book = record(from).book.unwrap_or(from.account());
                if let Some(last) = body.outputs.last_mut().filter(|_| !self.merging) {
                    (last.address, last.offer) = (from, self.offer(coins, height));
                }
            }
            let taken = self.offers.iter().find(|it| body.inputs.contains(&it.0));
            let taken = taken.map(|&(id, entry, offer)| Offered::new(id, entry, offer));
            let link =
                Link::new(book, from, vec![1]).taking(taken.filter(|_| self.rng.random_bool(0.95)));
            body = link.into_body(head, record(book).last, body.inputs, body.outputs);
            signers = vec![book, from];
        }
        let mut spender = |address: Address| match self.rng.random_bool(0.9) {
            true => record(address).key.unwrap_or(address.owner),
            false => address.account.unwrap_or(address.owner),
        };
        let mut keys: Vec<_> = signers.into_iter().map(&mut spender).collect();
        if is_rekey {
            let (mut account, mut book) = (self.address().account(), self.book());
            // A maker whose book is closed needs another, to take its offer back.
            if let Some((_, made, _)) = self.offers.first().filter(|_| self.merging) {
                let open = records.iter().find(|(at, it)| it.book.is_none_or(|it| it == **at));
                (account, book) = (made.address.account(), open.map_or(book, |it| *it.0));
            }
            let key = self.rng.random_bool(0.8).then(|| made_up_key(self.rng.random_range(0..9)));
            let rekey = Rekey { account, key, book: self.rng.random_bool(0.5).then_some(book) };
            body = rekey.into_body(head, record(account).rekeys);
            let by_account = account.account.filter(|_| self.rng.random_bool(0.1));
            keys = vec![by_account.unwrap_or(account.owner)];
        }
        match self.rng.random_range(0..40) {
            0 => return vec![7; self.rng.random_range(0..50)],
            1 => body.fee = 1,
            2 => body.outputs.push(Output::new(1, self.address())),
            3 => body.valid_until = Some(height.saturating_sub(1)),
            4 => body.valid_from = Some(height + 1),
            5 => (body.valid_from, body.valid_until) = (Some(height), Some(height)),
            6 => keys = vec![made_up_key(u64::MAX)],
            7 => body.outputs.iter_mut().take(1).for_each(|it| it.asset = Asset(1)),
            _ => {}
        }
        let id = body.id();
        // As a wallet that signs ahead, and sometimes as its rival.
        for account in body.accounts().filter(|_| !self.merging && self.rng.random_bool(0.5)) {
            let record = records.entry(account).or_insert(Account::initial(&account));
            *record = body.view().record_after(id, &account, *record);
        }
        for (index, output) in body.outputs.iter().enumerate() {
            let (id, entry) = (EntryId::of_output(id, index), output.entry());
            coins.push((id, entry));
            self.offers.extend(output.offer.as_deref().map(|offer| (id, entry, *offer)));
        }
        unsigned(body, keys)
    }
}

fn is_well_formed(bytes: &[u8], in_old_round: bool) -> bool {
    decode(bytes).is_ok_and(|it| {
        check_shape(&it, Venue::Head).is_ok() && !(in_old_round && it.body.needs_version_3())
    })
}
