//! Uneven transfers, signed beforehand, and those that make the entries which they spend.

use std::collections::HashMap;

use bytes::Bytes;
use headwater_format::{Address, Body, Entry, EntryId, Output, SecretKey, encode};
use headwater_ledger::testkit::{self, TestHead};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::{Distribution, Zipf};

use super::Options;

const ACCOUNTS_PER_MEMBER: f64 = 10_000.0;
const ENTRY_AMOUNT: u64 = 1_000_000;
const OUTPUTS_PER_LOAD: usize = 128;
/// Inputs and outputs.
const SHAPES: [(usize, usize); 6] = [(1, 2), (1, 2), (2, 2), (2, 2), (2, 1), (1, 1)];
/// Of so many, one is forged and one has a rival, as in the main job.
const ODD_ONE_IN: usize = 1000;

#[derive(Debug, Clone, Copy)]
pub enum Kind {
    Valid,
    Forged,
    /// It spends the same entries as the one at that place.
    RivalOf(usize),
}

pub struct Planned {
    pub after_us: u64,
    pub member: usize,
    pub bytes: Bytes,
    pub kind: Kind,
    /// From which member's total to which, and how much.
    pub moves: (usize, usize, u64),
}

pub struct Traffic {
    /// Each spends the change of the one before.
    pub load: Vec<Bytes>,
    /// By member, after the load.
    pub first_totals: Vec<u64>,
    pub planned: Vec<Planned>,
}

/// A member, and one of its customers.
type Account = (usize, u64);

struct Accounts<'a> {
    head: &'a TestHead,
    keys: HashMap<Account, SecretKey>,
    rng: StdRng,
}

impl Accounts<'_> {
    fn draw(&mut self) -> Account {
        let members = self.head.members.len() as f64;
        let mut rank =
            |count, skew| Zipf::new(count, skew).expect("a valid skew").sample(&mut self.rng);
        (rank(members, 1.0) as usize - 1, rank(ACCOUNTS_PER_MEMBER, 0.8) as u64)
    }

    fn key(&mut self, account @ (member, number): Account) -> &SecretKey {
        self.keys.entry(account).or_insert_with(|| testkit::key(&format!("at {member}"), number))
    }

    fn output(&mut self, amount: u64, account: Account) -> Output {
        let owner = self.head.members[account.0].funds.public();
        Output::new(amount, Address::new(owner, Some(self.key(account).public())))
    }
}

fn treasurer() -> SecretKey {
    testkit::key("treasurer", 0)
}

/// It is no member's.
pub fn treasury() -> Entry {
    Entry::new(1 << 50, testkit::address(&treasurer()))
}

impl Traffic {
    /// `deposit` is the [`treasury`]'s entry in the head.
    pub fn new(options: &Options, head: &TestHead, deposit: EntryId) -> Self {
        let rng = StdRng::seed_from_u64(options.seed);
        let mut accounts = Accounts { head, keys: HashMap::new(), rng };
        let count = (u64::from(options.rate) * u64::from(options.ms)).div_ceil(1000) as usize;
        let shape = |at: usize| SHAPES[at % SHAPES.len()];
        let payers = Vec::from_iter((0..count).map(|_| accounts.draw()));
        let mut owners: Vec<_> = (0..count).flat_map(|at| vec![payers[at]; shape(at).0]).collect();
        owners.extend((0..options.entries).map(|_| accounts.draw()));
        let (mut traffic, entries) = Self::loading(&mut accounts, &owners, deposit);

        let mut entries = entries.into_iter();
        for (at, payer) in payers.into_iter().enumerate() {
            let inputs: Vec<_> = entries.by_ref().take(shape(at).0).collect();
            let place = traffic.planned.len();
            let copies = match at % ODD_ONE_IN {
                20 => vec![(0, Kind::Forged)],
                40 => vec![(0, Kind::RivalOf(place + 1)), (1, Kind::RivalOf(place))],
                _ => vec![(0, Kind::Valid)],
            };
            let after_us = accounts.rng.random_range(0..u64::from(options.ms) * 1000);
            for (away, kind) in copies {
                let (worth, payee) = (ENTRY_AMOUNT * inputs.len() as u64, accounts.draw());
                let has_change = shape(at).1 > 1;
                let amount = if has_change { accounts.rng.random_range(1..worth) } else { worth };
                let mut outputs = vec![accounts.output(amount, payee)];
                outputs.extend(has_change.then(|| accounts.output(worth - amount, payer)));
                // Rivals must differ, though they may have drawn the same payee.
                outputs[0].reference = vec![0; away];
                let mut transfer = Body::new(inputs.clone(), outputs).sign([accounts.key(payer)]);
                transfer.witnesses[0].signature.0[40] ^= u8::from(matches!(kind, Kind::Forged));
                let (member, bytes) =
                    ((payer.0 + away) % head.members.len(), encode(&transfer).into());
                let moves = (payer.0, payee.0, amount);
                traffic.planned.push(Planned { after_us, member, bytes, kind, moves });
            }
        }
        traffic
    }

    /// With an entry for each of `owners`.
    fn loading(
        accounts: &mut Accounts,
        owners: &[Account],
        deposit: EntryId,
    ) -> (Self, Vec<EntryId>) {
        let mut first_totals = vec![0; accounts.head.members.len()];
        owners.iter().for_each(|(member, _)| first_totals[*member] += ENTRY_AMOUNT);
        let (mut load, mut entries, mut input, mut left) =
            (Vec::new(), Vec::new(), deposit, treasury());
        for owners in owners.chunks(OUTPUTS_PER_LOAD) {
            left.amount -= ENTRY_AMOUNT * owners.len() as u64;
            let outputs = owners.iter().map(|it| accounts.output(ENTRY_AMOUNT, *it));
            let transfer =
                Body::new(vec![input], outputs.chain([left.into()]).collect()).sign([&treasurer()]);
            let id = transfer.id();
            entries.extend((0..owners.len()).map(|at| EntryId::of_output(id, at)));
            input = EntryId::of_output(id, owners.len());
            load.push(encode(&transfer).into());
        }
        (Self { load, first_totals, planned: Vec::new() }, entries)
    }
}
