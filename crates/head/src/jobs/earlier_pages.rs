//! Rebuilds the pages of a life that has ended, for a member whose state has gone on.

use std::sync::Arc;

use headwater_format::{Header, Manifest, Page};
use headwater_state::Pages;
use headwater_store::{Database, Summary};

use super::load::load_state;

/// None if the store cannot give all rounds from a checkpoint up to `last` just now.
pub(super) fn rebuild(
    db: &Database,
    manifest: &Manifest,
    hash_seed: u64,
    last: &Header,
) -> Option<Arc<[Page]>> {
    let mut pages =
        Pages::from(load_state(db, &Summary::default(), manifest, hash_seed, last.number));
    for number in pages.header().number + 1..=last.number {
        pages.run(&db.await_applied_round(number).ok()?).then_some(())?;
    }
    let all = (0..last.other_owners.page_count()).map(|index| pages.page(index));
    (pages.header() == last).then(|| all.collect())?
}
