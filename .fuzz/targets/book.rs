//! No note or memo causes a panic, and a damaged file of orders gives back only what was written,
//! and says if that is not all.
#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::order_log::{Damage, Item, commit, read};
use headwater_book::{Note, Task};
use headwater_fuzz::{HEAD, edit, first};

#[derive(BorshSerialize, BorshDeserialize)]
struct Number(u64);

impl Item for Number {}

const COMMITS: u64 = 4;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let listing = Note::listed(bytes).map(|ids| Note::listing(&ids));
    Note::read(bytes).inspect(|note| assert_eq!(listing.unwrap_or(note.bytes()), bytes));
    let _ = (first::<Task>(bytes), Task::of_version_1(bytes), read::<Task>(bytes));
    let _ = headwater_book::old::Memo::in_reference(bytes);

    let written = |number| commit(HEAD.manifest.head_id(), number, &[Number(number)]);
    let mut file: Vec<_> = (0..COMMITS).flat_map(written).collect();
    edit(&mut file, bytes);
    let contents = read::<Number>(&file);
    assert!(contents.tasks.iter().map(|it| it.0).chain([COMMITS]).is_sorted_by(|a, b| a < b));
    if contents.tasks.len() < COMMITS as usize {
        assert!(contents.damage > Some(Damage::Mended) && bytes.len() >= 6);
    }
});
