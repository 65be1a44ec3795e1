//! Measures signing and checking on this processor, in microseconds for each signature.
//!
//! `cargo run --release -p headwater-format --example signature_cost`

use std::hint::black_box;
use std::time::Instant;

use headwater_format::{Claim, Domain, Hash, SecretKey, Verifier};

const BATCH_SIZES: [usize; 7] = [1, 8, 16, 32, 64, 512, 2048];
const REPEATS: usize = 25;

/// The best of several runs, which leaves out time lost to other processes.
fn micros_each<T>(count: usize, work: impl Fn() -> T) -> f64 {
    let run = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64() * 1e6 / count as f64
    };
    (0..REPEATS).map(run).fold(f64::INFINITY, f64::min)
}

fn claim(key: &SecretKey) -> Claim {
    let (domain, hash) = (Domain::Transfer, Hash(rand::random()));
    Claim { domain, hash, key: key.public(), signature: key.sign(domain, &hash) }
}

fn main() {
    let key = SecretKey::generate();
    println!("signing: {:.1}", micros_each(1, || claim(&key)));
    println!("in use here: {:?}", Verifier::fastest());
    let claims: Vec<_> = (0..2048).map(|_| claim(&SecretKey::generate())).collect();
    for verifier in [Verifier::Commonware, Verifier::Zebra, Verifier::CachedZebra] {
        for size in BATCH_SIZES {
            let cost = micros_each(size, || verifier.all_valid(&claims[..size]));
            println!("{verifier:?}, {size} at once: {cost:.1}");
        }
        for false_count in [1, 5, 26, 102] {
            let mut batch = claims[..512].to_vec();
            for position in rand::seq::index::sample(&mut rand::rng(), 512, false_count) {
                batch[position].hash.0[0] ^= 1;
            }
            let cost = micros_each(512, || verifier.invalid_claims(&batch));
            println!("{verifier:?}, {false_count} false in 512: {cost:.1}");
        }
    }
}
