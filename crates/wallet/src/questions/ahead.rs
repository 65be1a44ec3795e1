//! Fetches the next page of a long book while the engine takes in the last.

use headwater_book::{Links, SavedLink};
use headwater_format::{Address, TransferId};
use headwater_inquiry::{ask, links_after};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Members;

/// A book, and a link with its snapshot.
type Place = (Address, (TransferId, u64));

#[derive(Default)]
pub struct Ahead(Mutex<Option<(Place, JoinSet<anyhow::Result<Links>>)>>);

impl Ahead {
    pub fn fetch_after(&self, members: &Members, book: Address, page: &Links) {
        if let (None, Some(SavedLink { body, snapshot, .. })) = (page.end, page.links.last()) {
            let (next, mut fetching) = ((book, (body.id(), *snapshot)), JoinSet::new());
            fetching.spawn(fetch(members.clone(), next));
            *self.0.lock() = Some((next, fetching));
        }
    }

    pub async fn take(&self, place: Place) -> Option<Links> {
        let (_, mut fetching) = self.0.lock().take().filter(|it| it.0 == place)?;
        let page = fetching.join_next().await?.ok()?.ok().filter(|page| !page.links.is_empty())?;
        // Its end is from before the question, so it does not show that nothing is left.
        Some(Links { end: None, ..page })
    }
}

async fn fetch(members: Members, (book, after): Place) -> anyhow::Result<Links> {
    ask(&members, |it| async move { links_after(&it, book, after).await }).await
}
