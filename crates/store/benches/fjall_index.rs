//! History's index on fjall, to compare with `history.rs`. It keeps no transfers.
//!
//! `cargo bench -p headwater-store --bench fjall_index -- TRANSFERS DIRECTORY`

mod measures;

use std::time::{Duration, Instant};

use fjall::{Database, KeyspaceCreateOptions, PersistMode};
use measures::{percentiles, resources};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use xxhash_rust::xxh3::xxh3_64;

const BATCH_TRANSFERS: u64 = 5000;
const ACCOUNTS: f64 = 190_000.0;

/// As short as the keys of our own index.
fn key(number: u64) -> [u8; 6] {
    *xxh3_64(&number.to_le_bytes()).to_le_bytes().first_chunk().unwrap()
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let transfers: u64 = arguments[1].parse().unwrap();
    let directory = tempfile::tempdir_in(&arguments[2]).unwrap();
    let database = Database::builder(directory.path()).open().unwrap();
    let [ids, addresses] = ["ids", "addresses"]
        .map(|name| database.keyspace(name, KeyspaceCreateOptions::default).unwrap());
    let (began, mut rng) = (Instant::now(), Xoshiro256PlusPlus::seed_from_u64(0));
    for first in (0..transfers).step_by(BATCH_TRANSFERS as usize) {
        let mut batch = database.batch();
        for transfer in first..first + BATCH_TRANSFERS {
            let round = ((transfer / 50) as u32).to_be_bytes();
            // Its id, and 1.7 inputs.
            for index in 0..2 + u64::from(transfer % 10 < 7) {
                batch.insert(&ids, key(transfer * 4 + index), round);
            }
            for account in [ACCOUNTS * rng.random::<f64>().powi(5), ACCOUNTS.powf(rng.random())] {
                batch.insert(&addresses, [&key(account as u64)[..], &round].concat(), []);
            }
        }
        batch.commit().unwrap();
    }
    database.persist(PersistMode::SyncData).unwrap();
    println!("indexed {:.0}/s", transfers as f64 / began.elapsed().as_secs_f64());
    std::thread::sleep(Duration::from_secs(5));
    let ((cpu, memory), bytes) = (resources(), ids.disk_space() + addresses.disk_space());
    let each = |total: f64| total / transfers as f64;
    println!("a transfer took {:.2} us, and {:.1} bytes", each(cpu * 1e6), each(bytes as f64));
    for (name, index) in [("hit", 0), ("miss", 3)] {
        let timed = |_| {
            let (began, transfer) = (Instant::now(), rng.random_range(0..transfers));
            ids.get(key(transfer * 4 + index)).unwrap();
            began.elapsed()
        };
        println!("{name:13}{}", percentiles((0..2000).map(timed).collect()));
    }
    println!("peak memory {memory} MiB");
}
