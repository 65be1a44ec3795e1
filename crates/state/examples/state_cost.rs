//! Measures what the state costs on uneven traffic, on one thread.
//!
//! `cargo run --release -p headwater-state --example state_cost -- --help`

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use headwater_format::*;
use headwater_state::{State, check_transfers, recall_checks};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// A member's.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const MEMBERS: u64 = 16;
const AMOUNT: u64 = 1 << 36;
/// Inputs and outputs. The number of entries stays level.
const SHAPES: [(usize, u64); 5] = [(1, 2), (2, 2), (2, 2), (2, 1), (1, 1)];
const FILL_ROUND_ENTRIES: u64 = 100;
const STEPS_PER_ROUND: usize = 2;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 2_000_000)]
    entries: u64,
    #[arg(long, default_value_t = 200_000)]
    addresses: u64,
    /// The share of addresses that are their own owners.
    #[arg(long, default_value_t = 0.1)]
    self_custody: f64,
    /// Transfers in a round.
    #[arg(long, default_value_t = 40)]
    round: usize,
    #[arg(long, default_value_t = 1_200_000)]
    transfers: usize,
}

struct Traffic {
    options: Options,
    manifest: Manifest,
    /// Unspent entries, with their addresses' numbers and their amounts.
    coins: Vec<(EntryId, u64, u64)>,
    rng: StdRng,
}

impl Traffic {
    fn new(options: Options) -> Self {
        let card = |_| {
            MemberCard::new(&SecretKey::generate(), &SecretKey::generate(), &SecretKey::generate())
        };
        let (ledger, nonce, terms) = Default::default();
        let members = (0..MEMBERS).map(card).collect();
        let manifest = Manifest::new(ledger, nonce, terms, members);
        // Written now, so that its memory is not counted as the state's.
        let mut coins = vec![(EntryId([1; 32]), 1, 1); options.entries as usize];
        coins.clear();
        Self { options, manifest, coins, rng: StdRng::seed_from_u64(1) }
    }

    fn address(&self, number: u64) -> Address {
        let key = PublicKey(hash_of("key", &number).0);
        if f64::from(key.0[0]) < 256.0 * self.options.self_custody {
            return Address::owner_only(key);
        }
        let owner = self.manifest.members[(number % MEMBERS) as usize].keys.funds;
        Address::new(owner, Some(key))
    }

    /// Zipf with exponent 0.8.
    fn skewed_address(&mut self) -> u64 {
        (self.rng.random::<f64>().powi(5) * self.options.addresses as f64) as u64
    }

    fn round(number: u64, transfers: &[Vec<u8>]) -> RoundInputs {
        let mut lanes = transfers.chunks(transfers.len().div_ceil(MEMBERS as usize).max(1));
        let parcel = |_| {
            let chunks = Chunk::pack(lanes.next().unwrap_or_default().iter().map(Vec::as_slice));
            let seal = Seal {
                round: number,
                version: SealVersion::V3(Default::default()),
                chunks: chunks.iter().map(Chunk::hash).collect(),
                clock_ms: number,
                final_height: number,
                proposals: Proposals::default(),
            };
            Parcel { seal, signature: Default::default(), chunks }
        };
        let parcels = (0..MEMBERS).map(parcel).collect();
        RoundInputs { number, parcels, events: Vec::new(), forged: Vec::new() }
    }

    fn deposit_round(&mut self, state: &State) -> RoundInputs {
        let number = state.header().deposits.count;
        let id = TransferId(hash_of("deposit", &number).0);
        let mut entries = Vec::new();
        for index in 0..FILL_ROUND_ENTRIES.min(self.options.entries - state.entry_count()) {
            let made = self.coins.len() as u64;
            let address = if made < self.options.addresses { made } else { self.skewed_address() };
            self.coins.push((EntryId::of_deposit(id, index as usize), address, AMOUNT));
            entries.push(Entry::new(AMOUNT, self.address(address)));
        }
        let mut inputs = Self::round(state.header().number + 1, &[]);
        let kind = EventKind::Absorbed { number, id, entries };
        inputs.events.push(HeadEvent { height: inputs.number, kind });
        inputs
    }

    /// Inputs are drawn from all entries alike, which is the worst case for the caches.
    fn transfer_round(&mut self, number: u64) -> RoundInputs {
        let (mut transfers, mut made) = (Vec::new(), Vec::new());
        for _ in 0..self.options.round {
            let &(inputs, outputs) = SHAPES.choose(&mut self.rng).expect("there are shapes");
            let spent: Vec<_> = (0..inputs)
                .map(|_| self.coins.swap_remove(self.rng.random_range(0..self.coins.len())))
                .collect();
            let value: u64 = spent.iter().map(|(_, _, amount)| amount).sum();
            let change = if outputs == 2 { value / 2 } else { 0 };
            let mut paid = vec![(self.skewed_address(), value - change), (spent[0].1, change)];
            paid.retain(|(_, amount)| *amount > 0);
            let outputs = paid.iter().map(|&(to, amount)| Output::new(amount, self.address(to)));
            let body = Body::new(spent.iter().map(|(id, ..)| *id).collect(), outputs.collect());
            let ids = (0..).map(|index| EntryId::of_output(body.id(), index));
            made.extend(paid.iter().zip(ids).map(|(&(to, amount), id)| (id, to, amount)));
            let spenders = spent.iter().map(|(_, from, _)| self.address(*from));
            let witnesses = spenders.map(|from| Witness {
                key: from.account.unwrap_or(from.owner),
                signature: Signature::default(),
            });
            transfers.push(encode(&Transfer { witnesses: witnesses.collect(), body }));
        }
        self.coins.extend(made);
        Self::round(number, &transfers)
    }
}

fn timed<T>(times: &mut Vec<Duration>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    times.push(start.elapsed());
    result
}

/// `items` is how many transfers or entries each timed call dealt with.
fn report(what: &str, mut times: Vec<Duration>, items: usize) {
    times.sort_unstable();
    let Some(last) = times.len().checked_sub(1) else { return };
    let micros = |share: f64| times[(last as f64 * share) as usize].as_secs_f64() * 1e6;
    let mean = times.iter().sum::<Duration>().as_secs_f64() * 1e6 / (times.len() * items) as f64;
    println!(
        "{what:26} {mean:10.2} us each; a call of {items}: p50 {:.0}, p99.9 {:.0}, max {:.0} us",
        micros(0.5),
        micros(0.999),
        micros(1.0)
    );
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}

fn measure_checks(round: usize) {
    let transfer = |_| {
        let key = SecretKey::generate();
        let address = Address::new(key.public(), Some(key.public()));
        let inputs = vec![EntryId([1; 32]), EntryId([2; 32])];
        encode(&Body::new(inputs, vec![Output::new(1, address); 2]).sign([&key]))
    };
    let (transfers, mut times): (Vec<_>, _) = ((0..round).map(transfer).collect(), Vec::new());
    for _ in 0..200 {
        let checked = timed(&mut times, || check_transfers(transfers.iter().map(Vec::as_slice)));
        assert!(checked.iter().all(|one| one.fault().is_none()));
    }
    report("decode and check signature", times, round);
}

fn main() {
    let mut traffic = Traffic::new(Options::parse());
    let (round, idle_kib) = (traffic.options.round, resident_kib());
    let mut state = State::new(&traffic.manifest, 1);
    let [mut fill, mut plain, mut frozen, mut piece, mut restore] = Default::default();
    while state.entry_count() < traffic.options.entries {
        let inputs = traffic.deposit_round(&state);
        timed(&mut fill, || state.replay(inputs));
        state.image().inspect(|image| image.abandon());
    }
    println!("memory after filling       {:10.1} MiB", (resident_kib() - idle_kib) as f64 / 1024.0);

    let (mut image, mut reading) = (Vec::new(), Vec::new());
    let (manifest, (sender, rounds)) = (traffic.manifest.clone(), mpsc::sync_channel(0));
    let numbers = (state.header().number + 1..).take(traffic.options.transfers / round);
    // On another thread, as in a member, so that the transfers are not in this one's cache.
    let making = thread::Builder::new().name("traffic".into()).spawn(move || {
        let mut times = Vec::new();
        for inputs in numbers.map(|number| traffic.transfer_round(number)) {
            sender.send((timed(&mut times, || recall_checks(&inputs)), inputs)).expect("it waits");
        }
        times
    });
    for (checked, mut inputs) in rounds {
        let written = state.pending_checkpoint().filter(|_| state.image().is_none());
        let written = written.map(|number| CheckpointRef { number, digest: Hash::default() });
        inputs.parcels.iter_mut().for_each(|it| it.seal.proposals.checkpoint = written);
        let checked: Vec<_> = checked.iter().collect();
        let times = if state.image().is_some() { &mut frozen } else { &mut plain };
        let done = timed(times, || state.execute(inputs.parcels, inputs.events, &checked));
        assert_eq!(done.results.skipped, []);
        let Some(due) = state.image() else { continue };
        for _ in 0..STEPS_PER_ROUND.max(round / 200) {
            timed(&mut piece, || due.step(&mut reading));
        }
        if state.image().is_none() {
            image = std::mem::take(&mut reading);
        }
    }
    if !image.is_empty() {
        let bytes: usize = image.iter().map(Vec::len).sum();
        println!("image                      {:10.1} MiB", bytes as f64 / 1048576.0);
        let pieces = image.iter().cloned().map(Ok);
        timed(&mut restore, || State::restore(&manifest, 2, pieces)).expect("it is whole");
    }
    report("credit while growing", fill, FILL_ROUND_ENTRIES as usize);
    report("decode", making.expect("it started").join().expect("no panic"), round);
    report("execute", plain, round);
    report("execute while frozen", frozen, round);
    report("checkpoint step", piece, 1);
    report("restore", restore, 1);
    measure_checks(round);
}
