//! One request reads no more of a long history than of a short one.

use headwater_format::{Asset, EntryId, TransferId};
use headwater_store::{Bookmark, Cursor, Database, Party, old_reads_of_this_thread};

use crate::head::{BOB, Head, address};
use crate::history::Past;
use crate::model::saved;

const LIMIT: usize = 5;

/// The blocks that each request reads, with nothing cached.
fn blocks_read(rounds: u64) -> Vec<(&'static str, u64)> {
    let Past { mut head, paid } = Past::new(Head::busy(), rounds);
    let (at, (transfer, early)) = (saved(paid.last().unwrap().1), paid[3].clone());
    let [busy, quiet] = [BOB, 99].map(|it| Party::Address(address(it)));
    let (start, first_link) = (Cursor::start_of(1), Bookmark { snapshot: 1, tip: None });
    let mut count = |name, read: &dyn Fn(&Database)| {
        head.restart();
        let before = old_reads_of_this_thread();
        read(&head.db);
        (name, old_reads_of_this_thread() - before)
    };
    vec![
        count("a busy feed", &|db| _ = db.payments(busy, start, LIMIT, at).unwrap()),
        count("an empty feed", &|db| _ = db.payments(quiet, start, LIMIT, at).unwrap()),
        count("all payments", &|db| _ = db.payments(Party::Everyone, start, LIMIT, at).unwrap()),
        count("mentions", &|db| _ = db.mentions(busy, 1..at.saved, LIMIT).unwrap()),
        count("an old id", &|db| _ = db.verdict(transfer.id(), None, None, at).unwrap()),
        count("an unknown id", &|db| {
            _ = db.verdict(TransferId::default(), None, None, at).unwrap()
        }),
        count("a receipt", &|db| _ = db.receipt(transfer.id(), at, Vec::new()).unwrap().unwrap()),
        count("a round", &|db| _ = db.encoded_proven_round(early).unwrap()),
        count("a certificate", &|db| _ = db.saved_certificate(early).unwrap()),
        count("excerpts", &|db| _ = db.excerpts(&[early], at).unwrap()),
        count("a kept balance", &|db| _ = db.kept_balance(busy, Asset::COIN, 1, at).unwrap()),
        count("a tip", &|db| _ = db.link_at(EntryId::default(), at).unwrap()),
        count("an empty book", &|db| _ = db.links(address(BOB), first_link, LIMIT, at).unwrap()),
    ]
}

#[test]
fn no_request_reads_more_blocks_of_a_history_of_ten_times_the_length() {
    let (usual, tenfold) = (blocks_read(200), blocks_read(2_000));
    assert!(usual[0].1 > 0, "it reads history, and not the log");
    for ((read, usual), (_, tenfold)) in usual.into_iter().zip(tenfold) {
        println!("{read}: {usual}, and then {tenfold}");
        assert!(tenfold <= 2 * usual + 4, "{read}: {usual}, and then {tenfold}");
    }
}
