//! Many seeds, on many threads.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::thread;

use serde::Serialize;

use crate::{Outcome, simulate};

#[derive(Debug, Default, Serialize)]
pub struct Reach {
    pub times: u64,
    pub seeds: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Sweep {
    pub seeds: u64,
    pub failures: BTreeMap<u64, String>,
    pub paths: BTreeMap<&'static str, Reach>,
    /// Of all the runs, whatever their order.
    pub fingerprint: u64,
}

impl Sweep {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        self.fingerprint ^= outcome.fingerprint;
        self.failures.extend(outcome.verdict.err().map(|violation| (seed, violation.to_string())));
        for (path, times) in outcome.paths.0 {
            let reach = self.paths.entry(path).or_default();
            (reach.times, reach.seeds) = (reach.times + times, reach.seeds + 1);
        }
    }
}

/// Names the seed of a panic, whether panics unwind or abort.
fn name_seeds_in_panics() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if let Some(seed) = RUNNING.get() {
                eprintln!("FAILED seed {seed}: it panicked");
            }
            usual(panic);
        }));
    });
}

thread_local! {
    static RUNNING: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
}

/// Runs `seeds` in order until `max_failures` have failed. `threads` defaults to the cores.
pub fn sweep(
    seeds: impl Iterator<Item = u64> + Send,
    threads: Option<NonZeroUsize>,
    max_failures: usize,
) -> Sweep {
    sweep_with(simulate, seeds, threads, max_failures)
}

/// As [`sweep`], for any kind of world.
pub fn sweep_with(
    simulate: impl Fn(u64) -> Outcome + Sync,
    seeds: impl Iterator<Item = u64> + Send,
    threads: Option<NonZeroUsize>,
    max_failures: usize,
) -> Sweep {
    name_seeds_in_panics();
    let threads = threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let shared = Mutex::new((seeds, Sweep::default()));
    let lock = || shared.lock().expect("nothing panics under the lock");
    let next = || {
        let (seeds, found) = &mut *lock();
        seeds.next().filter(|_| found.failures.len() < max_failures)
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    RUNNING.set(Some(seed));
                    let outcome = simulate(seed);
                    lock().1.add(seed, outcome);
                }
            });
        }
    });
    std::mem::take(&mut lock().1)
}
