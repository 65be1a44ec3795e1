//! Reading a book with no engine, for a command that only looks for a link.

use std::sync::Arc;

use anyhow::{Result, bail};
use headwater_book::{Event, Links, Question, Scope};
use headwater_client::Client;
use headwater_format::{Address, TransferId};
use tokio::sync::watch;

use crate::config::Remotes;
use crate::questions::Members;
use crate::{Node, Verifier};

/// Some of the links that follow `after`, which is in `snapshot`, or else the first that are kept.
pub async fn page_of_book(
    (client, verifier): (&Client, &Arc<Verifier>),
    book: Address,
    after: (TransferId, u64),
) -> Result<Links> {
    let node = Node { client: client.clone().on_its_word(), member: 0, is_own: false };
    let (_kept_open, link) = watch::channel(<_>::default());
    let members = Members::new(Remotes::of_command(vec![node]), verifier.clone(), link);
    members.page_of_book(book, after).await
}

impl Members {
    pub(crate) async fn page_of_book(
        &self,
        book: Address,
        (after, snapshot): (TransferId, u64),
    ) -> Result<Links> {
        let book = Scope { head: self.head, account: book };
        match headwater_inquiry::answer(self, &Question::Links { book, after, snapshot }).await? {
            Event::Links(links) => Ok(links),
            _ => bail!("the member gives no links"),
        }
    }
}
