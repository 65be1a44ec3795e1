//! Fetches the next page of a long book while the engine takes in the last.

use headwater_book::{Links, SavedLink};
use headwater_format::{Address, TransferId};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Members;
use crate::Node;

/// A book, and a link with its snapshot.
type Place = (Address, (TransferId, u64));

#[derive(Default)]
pub struct Ahead(Mutex<Option<(Place, JoinSet<anyhow::Result<Links>>)>>);

impl Ahead {
    pub async fn links_after(&self, members: &Members, place: Place) -> anyhow::Result<Links> {
        let page = match self.fetched(place).await {
            // That end is from before the question, so it does not show that nothing is left.
            Some(page) if page.end.is_some() => return Ok(Links { end: None, ..page }),
            Some(page) => page,
            None => fetch(members.clone(), place).await?,
        };
        if let (None, Some(SavedLink { body, snapshot, .. })) = (page.end, page.links.last()) {
            let (next, mut fetching) = ((place.0, (body.id(), *snapshot)), JoinSet::new());
            fetching.spawn(fetch(members.clone(), next));
            *self.0.lock() = Some((next, fetching));
        }
        Ok(page)
    }

    async fn fetched(&self, place: Place) -> Option<Links> {
        let (_, mut fetching) = self.0.lock().take().filter(|it| it.0 == place)?;
        fetching.join_next().await?.ok()?.ok().filter(|page| !page.links.is_empty())
    }
}

async fn fetch(members: Members, (book, after): Place) -> anyhow::Result<Links> {
    let verifier = &members.verifier;
    members.ask(|it: Node| async move { verifier.links_after(&it.client, book, after).await }).await
}
