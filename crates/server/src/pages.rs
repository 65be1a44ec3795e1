//! Room for pages of history, from before each is read until it has become a reply.
//!
//! A page waits for threads and for the read barrier on its way, so the threads do not bound them.

use std::ops::{Deref, DerefMut};

use borsh::BorshSerialize;
use headwater_format::encoded_len;
use headwater_store::{Database, HistoryError};

use crate::app::App;
use crate::budget::{PAGE_BYTES, Room};
use crate::history::lack;
use crate::problem::Result;

/// How many times more than its encoding a value may take in memory.
const DECODED_FACTOR: usize = 4;

pub struct Held<T> {
    pub page: T,
    pub room: Room,
}

impl<T> Held<T> {
    /// For what takes no more memory than the page did.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Held<U> {
        Held { page: change(self.page), room: self.room }
    }
}

impl<T> Deref for Held<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.page
    }
}

impl<T> DerefMut for Held<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.page
    }
}

pub fn decoded_bytes(value: &impl BorshSerialize) -> usize {
    DECODED_FACTOR * encoded_len(value)
}

impl App {
    /// Takes room for the largest page, reads one, and keeps room for its `bytes`.
    ///
    /// A caller that holds another page must limit its wait, as all the room may be such callers'.
    pub async fn read_page<T: Send + 'static>(
        &self,
        read: impl Fn(&Database) -> std::result::Result<T, HistoryError> + Send + Sync + Clone + 'static,
        bytes: fn(&T) -> usize,
    ) -> Result<Held<T>> {
        let (budget, read) = (&self.budgets.of_caller(), &read);
        let attempt = async || {
            let _turn = budget.page_turn().await;
            let (mut room, read) = (budget.room(PAGE_BYTES).await, read.clone());
            let hold = move |page| {
                room.keep(bytes(&page));
                Held { page, room }
            };
            self.with_db(move |db| Ok(read(db).map(hold))).await
        };
        let is_lacking = |read: &_| matches!(read, Err(HistoryError::NotHereYet));
        self.patiently(|| attempt(), is_lacking).await?.map_err(lack)
    }

    /// The room lasts until the caller has the reply, which then counts among the buffers.
    pub async fn write_page<T: Send + 'static, Reply: Send + 'static>(
        &self,
        held: Held<T>,
        write: impl FnOnce(T) -> Reply + Send + 'static,
    ) -> Result<Reply> {
        Ok(self.off_thread(move || Ok(held.map(write))).await?.page)
    }
}
