//! Random rounds, with every kind of bad transfer among the good ones.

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
    /// The rounds up to this one are of version 1.
    pub last_of_version_1: u64,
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
            last_of_version_1: 0,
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
            inputs.parcels.iter_mut().for_each(|parcel| parcel.seal.version = SealVersion::V1);
        }
        if height > header.ledger_height {
            let count = self.rng.random_range(self.model.paid..=self.model.withdrawals.len());
            let kind = EventKind::WithdrawalsPaid { count: count as u64 };
            inputs.events.extend(self.rng.random_bool(0.2).then_some(HeadEvent { height, kind }));
            if !self.merging {
                let entries = (0..self.rng.random_range(1..=4 * self.size))
                    .map(|_| Entry::new(self.rng.random_range(1..999), self.address()));
                inputs.events.push(absorbed(height, header.deposits.count, entries.collect()));
            }
        }
        let mut coins: Vec<_> = self.model.entries.iter().map(|(id, e)| (*id, *e)).collect();
        let agrees_on_checkpoint = self.rng.random_bool(0.3);
        for member in 0..MEMBERS {
            let count = self.rng.random_range(0..=self.size);
            let lane: Vec<_> = (0..count).map(|_| self.transfer(&mut coins, height)).collect();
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
            .filter(|(_, bytes)| self.rng.random_bool(0.02) && is_well_formed(bytes))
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
        Address::new(owner, account)
    }

    /// Spends from `coins` and adds to them, so rounds have chains as well as rival spends.
    fn transfer(&mut self, coins: &mut Vec<(EntryId, Entry)>, height: u64) -> Vec<u8> {
        let count = self.rng.random_range(1..=4);
        let spent: Vec<_> = coins.sample(&mut self.rng, count).copied().collect();
        let mut left: u64 = spent.iter().map(|(_, entry)| entry.amount).sum();
        let mut body = Body::new(spent.iter().map(|(id, _)| *id).collect(), Vec::new());
        while left > 0 {
            let is_last = self.merging || self.rng.random_bool(0.4);
            let amount = if is_last { left } else { self.rng.random_range(1..=left) };
            let to_main_ledger = self.rng.random_bool(0.05);
            body.outputs.push(Output { to_main_ledger, ..Output::new(amount, self.address()) });
            left -= amount;
        }
        let spender =
            |(_, entry): &(_, Entry)| entry.address.account.unwrap_or(entry.address.owner);
        let mut keys: Vec<_> = spent.iter().map(spender).collect();
        match self.rng.random_range(0..40) {
            0 => return vec![7; self.rng.random_range(0..50)],
            1 => body.fee = 1,
            2 => body.outputs.push(Output::new(1, self.address())),
            3 => body.valid_until = Some(height.saturating_sub(1)),
            4 => body.valid_from = Some(height + 1),
            5 => (body.valid_from, body.valid_until) = (Some(height), Some(height)),
            6 => keys = vec![made_up_key(u64::MAX)],
            _ => {}
        }
        let id = body.id();
        let outputs = body.outputs.iter().enumerate();
        coins
            .extend(outputs.map(|(index, output)| (EntryId::of_output(id, index), output.entry())));
        unsigned(body, keys)
    }
}

fn is_well_formed(bytes: &[u8]) -> bool {
    decode(bytes).is_ok_and(|transfer| check_shape(&transfer, Venue::Head).is_ok())
}
