//! The simplest entry store: one map, cloned for a checkpoint. It keeps no balances or lists.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use headwater_format::{Address, Entry, EntryId, PublicKey};

fn main() {
    let entry = Entry { amount: 1, address: Address::owner_only(PublicKey::default()) };
    let mut ids: Vec<_> = (0..2_000_000).map(|_| EntryId(rand::random())).collect();
    let (mut map, mut longest) = (HashMap::new(), Duration::ZERO);
    for id in &ids {
        let start = Instant::now();
        map.insert(*id, entry);
        longest = longest.max(start.elapsed());
    }
    let mebibytes = map.capacity() * 8 / 7 * (size_of::<(EntryId, Entry)>() + 1) / (1 << 20);
    println!("longest insert while filling: {longest:?}; table: {mebibytes} MiB");
    let mut total = Duration::ZERO;
    for _ in 0..30_000 {
        // 40 transfers of 1.6 inputs and outputs.
        let swap = |_| {
            let new = EntryId(rand::random());
            (std::mem::replace(&mut ids[rand::random_range(0..2_000_000)], new), new)
        };
        let round: Vec<_> = (0..64).map(swap).collect();
        let start = Instant::now();
        for (old, new) in round {
            let entry = map.remove(&old).expect("it is unspent");
            map.insert(new, entry);
        }
        total += start.elapsed();
    }
    println!("each transfer: {:?}", total / 1_200_000);
    let start = Instant::now();
    let copy = std::hint::black_box(map.clone());
    println!("clone of {} entries: {:?}", copy.len(), start.elapsed());
}
