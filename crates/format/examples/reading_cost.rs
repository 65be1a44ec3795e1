//! Measures reading a transfer, checking its shape and hashing its ids: decoded, and through a view.
//!
//! `cargo run --release -p headwater-format --example reading_cost`

use std::hint::black_box;
use std::time::Instant;

use headwater_format::*;

const TRANSFERS: usize = 512;
const REPEATS: usize = 200;

fn transfer() -> Vec<u8> {
    let key = || PublicKey(rand::random());
    let inputs = (0..rand::random_range(1..=2)).map(|_| EntryId(rand::random()));
    let output = |_| Output::new(5, Address::new(key(), Some(key())));
    let body = Body::new(inputs.collect(), (0..rand::random_range(1..=2)).map(output).collect());
    encode(&body.sign([&SecretKey::generate()]))
}

fn decoded(transfers: &[Vec<u8>]) {
    let read = |bytes: &Vec<u8>| {
        let (id, transfer) = Transfer::decode_with_id(bytes).expect("it was encoded");
        let made = (0..transfer.body.outputs.len()).map(|index| EntryId::of_output(id, index));
        (check_shape(&transfer, Venue::Head), Vec::from_iter(made), transfer)
    };
    black_box(Vec::from_iter(transfers.iter().map(read)));
}

fn viewed(transfers: &[Vec<u8>]) {
    let (mut bodies, mut counts) = (Vec::new(), Vec::new());
    for bytes in transfers {
        let outline = Outline::of(bytes).expect("it was encoded");
        let view = outline.view(bytes);
        check_shape_of(&view, bytes.len(), Venue::Head).expect("it is well formed");
        bodies.push(outline.body(bytes));
        counts.push(view.body.outputs.len());
    }
    let ids = TransferId::of_bodies(&bodies).zip(counts);
    black_box(EntryId::of_outputs(ids.flat_map(|(id, count)| (0..count).map(move |it| (id, it)))));
}

fn main() {
    let transfers = Vec::from_iter((0..TRANSFERS).map(|_| transfer()));
    for (name, read) in [("decoded", decoded as fn(&[Vec<u8>])), ("viewed", viewed)] {
        let run = |_| {
            let start = Instant::now();
            read(&transfers);
            start.elapsed()
        };
        let mut times = Vec::from_iter((0..REPEATS).map(run));
        times.sort_unstable();
        println!("{name}: {:?} each, at the median", times[REPEATS / 2] / TRANSFERS as u32);
    }
}
