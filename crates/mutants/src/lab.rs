//! Switches and stopwatches for timing trials. `scripts/lab.py` sets and reads them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

static KNOBS: [AtomicU64; 40] = [const { AtomicU64::new(0) }; 40];
static SUMS: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];

pub fn knob(at: usize) -> u64 {
    KNOBS[at].load(Relaxed)
}

pub fn knob_or(at: usize, usual: usize) -> usize {
    Some(knob(at) as usize).filter(|it| *it > 0).unwrap_or(usual)
}

pub fn add(at: usize, ns: u64) {
    SUMS[2 * at].fetch_add(ns, Relaxed);
    SUMS[2 * at + 1].fetch_add(1, Relaxed);
}

pub struct Span(usize, Instant);

pub fn span(at: usize) -> Span {
    Span(at, Instant::now())
}

impl Drop for Span {
    fn drop(&mut self) {
        add(self.0, self.1.elapsed().as_nanos() as u64);
    }
}

pub fn start() {
    let Ok(folder) = std::env::var("LAB") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(format!("{folder}/knobs")).unwrap_or_default();
            for (knob, value) in KNOBS.iter().zip(text.split_whitespace()) {
                knob.store(value.parse().unwrap_or(0), Relaxed);
            }
            let sums: String = SUMS.iter().map(|it| format!("{} ", it.load(Relaxed))).collect();
            let name = format!("{folder}/{}", std::process::id());
            let _ = std::fs::write(format!("{name}.new"), sums);
            let _ = std::fs::rename(format!("{name}.new"), name);
            std::thread::sleep(Duration::from_millis(25));
        }
    });
}
