//! Writes a history of any length with the main job's kind of traffic, and then reads it in a fresh
//! process: its size, and what a start, a look-up, a receipt and a feed cost.
//!
//! `cargo bench -p headwater-store --bench history -- --help`

mod aged;
mod measures;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, process::Command, thread};

use borsh::BorshDeserialize;
use clap::Parser;
use headwater_format::*;
use headwater_store::{
    Backlog, Cursor, Database, Horizon, Log, Objects, Party, RealDisk, Record, StoreConfig, open,
};
use measures::{percentiles, resources};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

const MEMBERS: usize = 16;
const ACCOUNTS: f64 = 190_000.0;
/// Inputs and outputs, each shape as often as in `busy-head.toml`.
const SHAPES: [((usize, usize), usize); 5] =
    [((1, 2), 5), ((2, 2), 8), ((2, 1), 4), ((1, 1), 2), ((3, 2), 1)];
const MAKERS: u64 = 6;
/// One append has the rounds of this many transfers.
const BATCH_TRANSFERS: u64 = 5000;
/// One transfer in this many is a resend or a double spend, and is looked up.
const TRANSFERS_PER_LOOK_UP: u64 = 167;
const QUESTIONS: u64 = 2000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1_000_000)]
    transfers: u64,
    /// Transfers a second. Headers' times run as at 20,000, whatever this is.
    #[arg(long, default_value_t = 500_000)]
    rate: u64,
    #[arg(long, default_value_t = 50)]
    round_transfers: u64,
    /// Segments are recycled once the log is this large.
    #[arg(long, default_value_t = 512)]
    history_mib: u64,
    /// Where to put the files, which are removed afterwards.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Moves parts and their index to a folder, as a node with an object store does.
    #[arg(long)]
    object_store: bool,
    /// Leaves out the measurements of reading.
    #[arg(long)]
    only_write: bool,
    /// Only reads the history in `directory`.
    #[arg(long, hide = true)]
    read: bool,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn start(options: &Options, path: &Path) -> (Log, Database) {
    let disk = Arc::new(RealDisk::open(path).unwrap());
    let config = StoreConfig { history_bytes: options.history_mib << 20, ..Default::default() };
    let (log, db, _) = open(disk, HeadId::default(), config).unwrap();
    (log, db)
}

fn random(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed)
}

/// One in ten is its own owner. The rest belong to a firm.
fn address(account: u64) -> Address {
    let key = |seed: u64| PublicKey(random(!seed).random());
    match account % 10 {
        9 => Address::owner_only(key(account)),
        _ => Address::new(key((1 << 32) + account % MEMBERS as u64), Some(key(account))),
    }
}

/// Payers and payees follow Zipf's law, with the exponents 0.8 and 1.
fn transfer(nonce: u64) -> (Transfer, Entry) {
    let mut rng = random(nonce);
    let mut shapes = SHAPES.iter().flat_map(|(shape, share)| std::iter::repeat_n(*shape, *share));
    let (inputs, outputs) = shapes.nth(rng.random_range(0..20)).unwrap();
    let payer = address((ACCOUNTS * rng.random::<f64>().powi(5)) as u64);
    let payee = address(ACCOUNTS as u64 - ACCOUNTS.powf(rng.random()) as u64);
    let output = |address| Output::new(rng.random_range(1..1 << 20), address);
    let outputs: Vec<_> = [payee, payer].into_iter().take(outputs).map(output).collect();
    let debit = Entry::new(outputs.iter().map(|it| it.amount).sum(), payer);
    let body = Body::new((0..inputs).map(|_| EntryId(rng.random())).collect(), outputs);
    let body = Body { valid_from: Some(7), valid_until: Some(9000), ..body };
    let witness =
        Witness { key: payer.account.unwrap_or(payer.owner), signature: Signature(rng.random()) };
    (Transfer { body, witnesses: vec![witness] }, debit)
}

/// Its hashes and signatures are noise, which the store does not check.
fn records(number: u64, count: u64) -> [Record; 2] {
    let (transfers, debits): (Vec<_>, Vec<_>) =
        (number * count..(number + 1) * count).map(transfer).unzip();
    let (bytes, mut rng) = (transfers.iter().map(encode).collect::<Vec<_>>(), random(number << 32));
    let (version, chunks, proposals) =
        (SealVersion::V2(Salt::default()), Vec::new(), Proposals::default());
    let seal = Seal { round: number, version, chunks, clock_ms: 0, final_height: 0, proposals };
    let mut parcels =
        vec![Parcel { seal, signature: Default::default(), chunks: Vec::new() }; MEMBERS];
    parcels[0].chunks = Chunk::pack(bytes.iter().map(Vec::as_slice));
    parcels[0].seal.chunks = vec![Hash::default(); parcels[0].chunks.len()];
    let mut header: Header = Header::deserialize(&mut &[&[1], &[0; 500][..]].concat()[..]).unwrap();
    let (manifest, record) = (Hash::default(), Hash(rng.random()));
    (header.version, header.number) =
        (HeaderVersion::V2 { manifest, record, time_fall: None }, number);
    [header.previous, header.inputs, header.transfers_root, header.other_owners.root] =
        [(); 4].map(|()| Hash(rng.random()));
    header.member_totals = (0..MEMBERS).map(|_| (1 << 40) + rng.random_range(0..1 << 24)).collect();
    (header.transfer_count, header.time_ms) = (count as u32, number * count / 20);
    let signatures = (0..MEMBERS).map(|_| Signature(rng.random()).into()).collect();
    let certificate = Certificate { header: header.clone(), signatures, unpaid: Vec::new() };
    let inputs = RoundInputs { number, parcels, events: Vec::new(), forged: Vec::new() };
    let (ids, debits) = (
        transfers.iter().map(Transfer::id).collect(),
        (0..).zip(debits).map(|(at, it)| (at, it.into())).collect(),
    );
    let results = RoundResults { ids, skipped: Vec::new(), debits };
    [
        Record::Round(Arc::new(Round { header, inputs, results })),
        Record::Certified(Arc::new(certificate)),
    ]
}

/// Chains the headers, of which the one before has the hash `last`.
fn link(records: &mut [Record], last: &mut Hash) {
    for pair in records.chunks_mut(2) {
        let [Record::Round(round), Record::Certified(certificate)] = pair else { unreachable!() };
        Arc::make_mut(round).header.previous = *last;
        Arc::make_mut(certificate).header.previous = *last;
        *last = round.header.hash();
    }
}

/// The CPU seconds that this thread has had.
fn thread_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    stat.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

/// Runs `step` as a node does, and returns [`thread_seconds`].
fn repeat(done: &AtomicBool, mut step: impl FnMut() -> io::Result<Backlog>) -> f64 {
    loop {
        let was_done = done.load(Relaxed);
        match step().unwrap() {
            Backlog::None if was_done => return thread_seconds(),
            Backlog::Large => {}
            _ => thread::sleep(Duration::from_millis(10)),
        }
    }
}

fn hurried(backlog: Backlog) -> Backlog {
    if backlog == Backlog::None { backlog } else { Backlog::Large }
}

/// Asks about recent transfers, as many as the main job's clients send twice.
fn look_up_recent(db: &Database, count: u64, asked: &mut u64) {
    let at = Horizon { saved: db.certified().unwrap_or(0), settled: false };
    while (*asked + 1) * TRANSFERS_PER_LOOK_UP < at.saved * count {
        *asked += 1;
        let mut sent = transfer(count + *asked * TRANSFERS_PER_LOOK_UP - 1).0;
        sent.body.outputs[0].amount += u64::from(asked.is_multiple_of(6));
        let answer = db.verdict(sent.id(), Some(&encode(&sent)), None, at).unwrap();
        assert!(answer.is_final(), "{answer:?}");
    }
}

fn write(options: &Options, path: &Path) {
    let ((mut log, db), count) = (start(options, path), options.round_transfers);
    let (rounds, batch) = (options.transfers / count, BATCH_TRANSFERS.div_ceil(count));
    let (logged, written, began) = (AtomicBool::new(false), AtomicBool::new(false), Instant::now());
    thread::scope(|scope| {
        let (db, logged, written) = (&db, &logged, &written);
        let spawn = |name: &str, done, step: Box<dyn FnMut() -> io::Result<Backlog> + Send>| {
            let thread = thread::Builder::new().name(name.into());
            thread.spawn_scoped(scope, move || repeat(done, step)).unwrap()
        };
        let ([a, b, c, d], mut asked) = ([(); 4].map(|()| db.clone()), 0);
        let writing = spawn("history", logged, Box::new(move || a.write_history_on_threads()));
        let tidying = spawn("tidy", written, Box::new(move || b.tidy_history()));
        let upkeep = move || c.upkeep(c.rounds().end.saturating_sub(1)).map(|_| Backlog::None);
        let upkeeping = spawn("upkeep", written, Box::new(upkeep));
        let folder = options.object_store.then(|| aged::Folder::under(path, db));
        let storing = folder.map(|folder| {
            let (objects, [a, b]) = (folder.clone() as Arc<dyn Objects>, [db.clone(), db.clone()]);
            [
                spawn("uploads", written, Box::new(move || folder.upload(&a))),
                spawn("volumes", written, Box::new(move || b.tend_volumes(&objects).map(hurried))),
            ]
        });
        let look_up = move || {
            look_up_recent(&d, count, &mut asked);
            Ok(Backlog::None)
        };
        let looking = spawn("look-ups", logged, Box::new(look_up));
        let maker = |maker: u64| {
            let (send, batches) = mpsc::sync_channel::<Vec<Record>>(2);
            let make = move |first: u64| {
                (first..=rounds).take(batch as usize).flat_map(|it| records(it, count)).collect()
            };
            let firsts = (1 + maker * batch..=rounds).step_by((MAKERS * batch) as usize);
            let run = move || {
                firsts.map(make).for_each(|records| send.send(records).unwrap());
                thread_seconds()
            };
            (batches, thread::Builder::new().name("maker".into()).spawn_scoped(scope, run).unwrap())
        };
        let (queues, makers): (Vec<_>, Vec<_>) = (0..MAKERS).map(maker).unzip();
        let (mut most_behind, mut appends) = (0, Vec::new());
        let mut last = Hash::default();
        for mut records in queues.iter().cycle().map_while(|batches| batches.recv().ok()) {
            link(&mut records, &mut last);
            let appending = Instant::now();
            log.append(&records).unwrap();
            appends.push(appending.elapsed());
            let newest = db.rounds().end - 1;
            if appends.len().is_multiple_of(16) {
                let written_through = db.history_status(0).unwrap().written_through;
                most_behind = most_behind.max(newest.saturating_sub(written_through));
            }
            let due = Duration::from_secs_f64((newest * count) as f64 / options.rate as f64);
            thread::sleep(due.saturating_sub(began.elapsed()));
        }
        let rate = options.transfers as f64 / began.elapsed().as_secs_f64();
        println!("logged {rate:.0}/s; parts were at most {} transfers behind", most_behind * count);
        println!("append, p50 / p99 / p99.9 / max in ms: {}", percentiles(appends));
        logged.store(true, Relaxed);
        let [_, looking] = [writing, looking].map(|thread| thread.join().unwrap());
        written.store(true, Relaxed);
        let [tidying, upkeeping] = [tidying, upkeeping].map(|thread| thread.join().unwrap());
        let making: f64 = makers.into_iter().map(|thread| thread.join().unwrap()).sum();
        let storing = storing.map(|threads| threads.map(|thread| thread.join().unwrap()));
        if let Some([uploads, volumes]) =
            storing.map(|it| it.map(|it| it * 1e6 / options.transfers as f64))
        {
            println!(
                "us of CPU a transfer: uploads {uploads:.2}, volumes {volumes:.2}; and besides:"
            );
        }
        let making = making + storing.iter().flatten().sum::<f64>();
        let (all, logging) = (resources().0 - making, thread_seconds());
        let writing = all - logging - upkeeping - tidying - looking;
        let [all, logging, upkeeping, writing, tidying, looking] =
            [all, logging, upkeeping, writing, tidying, looking]
                .map(|seconds| seconds * 1e6 / options.transfers as f64);
        println!(
            "{all:.2} us of CPU a transfer: log {logging:.2}, upkeep {upkeeping:.2}, \
             history {writing:.2}, merging {tidying:.2}, look-ups {looking:.2}"
        );
    });
    // The log would answer for its own rounds, which are most of a short history.
    log.append(&[Record::Rebase(rounds)]).unwrap();
    repeat(&written, || db.upkeep(0).and_then(|_| db.tidy_history()));
}

fn files(path: &Path, kind: &str) -> Vec<fs::File> {
    let all = path.join("history").read_dir().unwrap().map(|file| file.unwrap().path());
    all.filter(|it| it.extension() == Some(kind.as_ref()))
        .map(|it| fs::File::open(it).unwrap())
        .collect()
}

fn read(options: &Options, path: &Path) {
    let began = Instant::now();
    let ((_log, db), count) = (start(options, path), options.round_transfers);
    println!("opened in {:.1} ms", began.elapsed().as_secs_f64() * 1e3);
    for kind in ["part", "index"] {
        let files = files(path, kind);
        let bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
        println!(
            "{kind}: {} files, {:.1} bytes a transfer",
            files.len(),
            bytes as f64 / options.transfers as f64
        );
    }
    let at = Horizon { saved: options.transfers / count, settled: true };
    let old = |rng: &mut Xoshiro256PlusPlus| {
        transfer(rng.random_range(count..options.transfers * 9 / 10)).0
    };
    let verdict = |it: Transfer| db.verdict(it.id(), Some(&encode(&it)), None, at).unwrap();
    let feed = |account| db.payments(Party::Address(address(account)), Cursor::default(), 10, at);
    type Question<'a> = &'a dyn Fn(&mut Xoshiro256PlusPlus) -> bool;
    let questions: [(&str, Question); 4] = [
        ("hit", &|rng| matches!(verdict(old(rng)), Answer::Saved { .. })),
        ("miss", &|rng| matches!(verdict(transfer(rng.random()).0), Answer::Rejected(_))),
        ("receipt", &|rng| db.receipt(old(rng).id(), at, Vec::new()).unwrap().is_some()),
        ("10 movements", &|rng| feed(rng.random_range(1000..5000)).is_ok()),
    ];
    println!("p50 / p99 / p99.9 / max in ms, from the page cache and then from the disk:");
    let rng = &mut random(0);
    for (name, ask) in questions {
        let mut time = |questions| {
            let timed = |_| {
                let began = Instant::now();
                assert!(ask(rng), "a wrong answer to: {name}");
                began.elapsed()
            };
            percentiles((0..questions).map(timed).collect())
        };
        let all = || files(path, "part").into_iter().chain(files(path, "index"));
        all().for_each(|mut file| _ = io::copy(&mut file, &mut io::sink()).unwrap());
        let cached = time(QUESTIONS);
        all().for_each(|file| {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap()
        });
        println!("{name:13}{cached:30}{}", time(QUESTIONS / 10));
    }
    println!("peak memory {} MiB", resources().1);
}

fn main() {
    let options = Options::parse();
    if options.read {
        let read = if options.object_store { aged::read } else { read };
        return read(&options, &options.directory);
    }
    let directory = tempfile::tempdir_in(&options.directory).unwrap();
    write(&options, directory.path());
    println!("peak memory while writing, with the made-up traffic, {} MiB", resources().1);
    if options.only_write {
        return;
    }
    let sizes = [
        format!("--transfers={}", options.transfers),
        format!("--round-transfers={}", options.round_transfers),
    ];
    let mut reader = Command::new(std::env::current_exe().unwrap());
    assert!(
        reader
            .args(sizes)
            .args(options.object_store.then_some("--object-store"))
            .args(["--read", "--directory"])
            .arg(directory.path())
            .status()
            .unwrap()
            .success()
    );
}
