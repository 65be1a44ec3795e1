//! Measures signing and checking on this processor, in microseconds for each signature.
//!
//! `cargo run --release -p headwater-format --example signature_cost`

use std::hint::black_box;
use std::time::Instant;

use headwater_format::{Claim, Domain, Hash, SecretKey, Verifier, hash_of};

const BATCH_SIZES: [usize; 12] = [1, 4, 8, 16, 32, 64, 96, 160, 256, 512, 4096, 16_384];
const CLAIMS: usize = 16_384;
/// One member's payers, of whom a few are far busier than the rest, as in the workloads.
const PAYERS: f64 = 100_000.0;
const PAYER_SKEW: f64 = 0.8;

/// Each batch counts with its best run, which leaves out time lost to other processes.
fn micros_each<T>(claims: &[Claim], size: usize, work: impl Fn(&[Claim]) -> T) -> f64 {
    let batches = claims.chunks_exact(size).take(32);
    let mut best = vec![f64::INFINITY; batches.len()];
    for _ in 0..3 {
        for (batch, best) in batches.clone().zip(&mut best) {
            let start = Instant::now();
            black_box(work(batch));
            *best = best.min(start.elapsed().as_secs_f64());
        }
    }
    best.iter().sum::<f64>() * 1e6 / (best.len() * size) as f64
}

fn claim(key: &SecretKey) -> Claim {
    let (domain, hash) = (Domain::Transfer, Hash(rand::random()));
    Claim { domain, hash, key: key.public(), signature: key.sign(domain, &hash) }
}

fn payer() -> SecretKey {
    let power = 1.0 - PAYER_SKEW;
    let rank = rand::random_range(1.0..PAYERS.powf(power)).powf(1.0 / power);
    SecretKey::from_seed(hash_of("payer", &(rank as u64)).0)
}

fn main() {
    let (key, claims) = (payer(), Vec::from_iter((0..CLAIMS).map(|_| claim(&payer()))));
    println!("signing: {:.1}", micros_each(&claims, 1, |_| claim(&key)));
    println!("in use here: {:?}", Verifier::fastest());
    for verifier in [Verifier::Commonware, Verifier::CachedZebra] {
        print!("{verifier:?}, so many at once");
        for size in BATCH_SIZES {
            print!("  {size}: {:.1}", micros_each(&claims, size, |it| verifier.all_valid(it)));
        }
        println!();
        for one_in in [4000, 100, 5] {
            let mut claims = claims.clone();
            for position in rand::seq::index::sample(&mut rand::rng(), CLAIMS, CLAIMS / one_in) {
                claims[position].hash.0[0] ^= 1;
            }
            let whole = |size| micros_each(&claims, size, |it| verifier.invalid_claims(it));
            let sifted = micros_each(&claims, 4096, |it| verifier.sift_claims(it));
            let (small, large) = (whole(512), whole(4096));
            println!(
                "  1 in {one_in} false  512: {small:.1}  4096: {large:.1}  sifted: {sifted:.1}"
            );
        }
    }
}
