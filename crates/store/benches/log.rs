//! Members' logs on one disk: each writes the same rounds at the same moments, as in a head.
//!
//! `cargo bench -p headwater-store --bench log -- --help`

mod measures;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use headwater_format::*;
use headwater_store::{Backlog, Database, Horizon, Log, RealDisk, Record, StoreConfig, open};
use measures::{percentiles, resources};

const MEMBERS: usize = 16;
const LOOK_UPS: u64 = 5000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1)]
    writers: usize,
    /// Transfers a second. 0 is as many as the disk takes.
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 40)]
    round_transfers: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Each writer also writes a checkpoint of this size, a third of the way through.
    #[arg(long, default_value_t = 0)]
    checkpoint_mib: usize,
    #[arg(long, default_value_t = 2048)]
    history_mib: u64,
    /// Where to put the files, which are removed afterwards.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn start(options: &Options, path: &Path) -> (Log, Database) {
    let config = StoreConfig { history_bytes: options.history_mib << 20, ..Default::default() };
    let disk = Arc::new(RealDisk::open(path).unwrap());
    let (log, db, _) = open(disk, HeadId::default(), config).unwrap();
    (log, db)
}

fn is_saved(db: &Database, id: TransferId) -> bool {
    let at = Horizon { saved: db.certified().unwrap_or(0), settled: false };
    db.verdict(id, None, None, at).unwrap().is_final()
}

/// One input, a payment and change. Its bytes do not compress, like real keys and signatures.
fn transfer(nonce: u64) -> Transfer {
    let mut noise = blake3::Hasher::new().update(&nonce.to_le_bytes()).finalize_xof();
    let mut bytes = [0; 8 * 32];
    noise.fill(&mut bytes);
    let (input, keys, signature): ([u8; 32], [PublicKey; 5], _) = decode(&bytes).unwrap();
    let output = |at: usize| Output::new(9, Address::new(keys[at], Some(keys[at + 1])));
    let body = Body::new(vec![EntryId(input)], vec![output(0), output(2)]);
    Transfer { body, witnesses: vec![Witness { key: keys[4], signature }] }
}

fn records(number: u64, count: u64) -> [Record; 2] {
    let transfers: Vec<_> = (number * count..(number + 1) * count).map(transfer).collect();
    let bytes: Vec<_> = transfers.iter().map(encode).collect();
    let signature = transfers[0].witnesses[0].signature;
    let mut lanes = bytes.chunks(bytes.len().div_ceil(MEMBERS));
    let mut parcels = Vec::new();
    for _ in 0..MEMBERS {
        let chunks = Chunk::pack(lanes.next().unwrap_or_default().iter().map(Vec::as_slice));
        let (hashes, proposals) = (vec![Hash::default(); chunks.len()], Proposals::default());
        let seal = Seal {
            round: number,
            version: SealVersion::V2(Default::default()),
            chunks: hashes,
            clock_ms: 0,
            final_height: 0,
            proposals,
        };
        parcels.push(Parcel { seal, signature: signature.into(), chunks });
    }
    parcels.rotate_right(number as usize % MEMBERS);
    let debits = (0..)
        .zip(transfers.iter().map(|it| it.body.outputs[1].entry()))
        .map(|(at, it)| (at, it.into()))
        .collect();
    let ids = transfers.iter().map(Transfer::id).collect();
    let (ledger, nonce, terms, members) = Default::default();
    let first = Header::first(&Manifest::new(ledger, nonce, terms, members));
    let header = Header { number, member_totals: vec![1; MEMBERS], ..first };
    let (signatures, unpaid) = (vec![signature.into(); MEMBERS], Vec::new());
    let certificate = Certificate { header: header.clone(), signatures, unpaid };
    let inputs = RoundInputs { number, parcels, events: Vec::new(), forged: Vec::new() };
    let round =
        Round { header, inputs, results: RoundResults { ids, skipped: Vec::new(), debits } };
    [Record::Round(Arc::new(round)), Record::Certified(Arc::new(certificate))]
}

/// Returns, for each writer, how long each of its appends took.
fn run(options: &Options, stores: &mut [(Log, Database)]) -> Vec<Vec<Duration>> {
    let (newest, done) = (&AtomicU64::new(0), &AtomicBool::new(false));
    let length = Duration::from_secs(options.seconds);
    thread::scope(|scope| {
        for db in stores.iter().map(|(_, db)| db.clone()) {
            let for_checkpoint = db.clone();
            scope.spawn(move || write_checkpoint(&for_checkpoint, options, length / 3));
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    while db.write_history().unwrap() == Backlog::Large {}
                    if db.needs_upkeep() {
                        db.upkeep(newest.load(Relaxed)).unwrap();
                    }
                    thread::sleep(Duration::from_millis(5));
                }
            });
        }
        let (mut queues, mut writers) = (Vec::new(), Vec::new());
        for (log, _) in stores {
            let (queue, records) = mpsc::sync_channel::<Record>(16);
            let timed = move |record| {
                let began = Instant::now();
                log.append(&[record]).unwrap();
                began.elapsed()
            };
            queues.push(queue);
            writers.push(scope.spawn(move || records.into_iter().map(timed).collect()));
        }
        let began = Instant::now();
        for number in (1..).take_while(|_| began.elapsed() < length) {
            let records = records(number, options.round_transfers);
            let due_us = (number * options.round_transfers * 1_000_000).checked_div(options.rate);
            thread::sleep(
                Duration::from_micros(due_us.unwrap_or(0)).saturating_sub(began.elapsed()),
            );
            for record in records {
                queues.iter().for_each(|queue| queue.send(record.clone()).unwrap());
            }
            newest.store(number, Relaxed);
        }
        drop(queues);
        let times = writers.into_iter().map(|writer| writer.join().unwrap()).collect();
        done.store(true, Relaxed);
        times
    })
}

fn write_checkpoint(db: &Database, options: &Options, after: Duration) {
    if options.checkpoint_mib > 0 {
        thread::sleep(after);
        let (number, piece) = (u64::MAX / 2, vec![1; 256 << 10]);
        db.begin_checkpoint(number, &[]).unwrap();
        (0..4 * options.checkpoint_mib).for_each(|_| db.put_pieces(number, &[&piece]).unwrap());
        db.finish_checkpoint(number).unwrap();
    }
}

fn main() {
    let options = Options::parse();
    let directory = tempfile::tempdir_in(&options.directory).unwrap();
    let path = |writer: usize| directory.path().join(writer.to_string());
    let mut stores: Vec<_> = (0..options.writers).map(|at| start(&options, &path(at))).collect();

    let began = Instant::now();
    let times = run(&options, &mut stores);
    let transfers = times[0].len() as u64 / 2 * options.round_transfers;
    let rate = transfers as f64 / began.elapsed().as_secs_f64();
    let (cpu_seconds, peak_mib) = resources();
    let cpu_us = cpu_seconds * 1e6 / (transfers * options.writers as u64) as f64;
    let slowest = (0..times[0].len()).filter_map(|at| times.iter().map(|own| own[at]).max());
    println!("{rate:.0} transfers/s, {cpu_us:.1} us of CPU each, peak memory {peak_mib} MiB");
    println!("append, p50 / p99 / p99.9 / max in ms: {}", percentiles(times.concat()));
    println!("slowest writer of each append: {}", percentiles(slowest.collect()));

    drop(stores);
    let began = Instant::now();
    let (_, db) = start(&options, &path(0));
    let opened = began.elapsed();
    is_saved(&db, TransferId([1; 32]));
    let look_ups = |nonce: &dyn Fn(u64) -> u64| {
        let began = Instant::now();
        let found = (0..LOOK_UPS).filter(|&at| is_saved(&db, transfer(nonce(at)).id())).count();
        format!("{:.0}/s ({found} found)", LOOK_UPS as f64 / began.elapsed().as_secs_f64())
    };
    let logged = look_ups(&|at| options.round_transfers + at * transfers / LOOK_UPS);
    println!("open {opened:.0?}; look-ups: logged {logged}, never sent {}", look_ups(&|at| !at));
}
