//! How each account's posts are going, for the status. A standby has none, as its partner posts.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::Time;

/// By account's name.
#[derive(Default)]
pub struct Postings(Mutex<BTreeMap<String, Posting>>);

#[derive(Clone)]
pub struct Posting {
    /// Why posts do not go on, or leave payments out.
    pub trouble: Option<String>,
    /// Nothing from before this time is left to post. While it waits for news, that wait's end.
    pub through_ms: u64,
    /// The most payments that the last post could have.
    pub batch_size: Option<usize>,
}

impl Posting {
    pub fn lag_ms(&self) -> u64 {
        Time::now().0.saturating_sub(self.through_ms)
    }

    /// From now on, payments may come in unseen.
    pub fn lose_sight(&mut self) {
        self.through_ms = self.through_ms.min(Time::now().0);
    }
}

impl Postings {
    pub fn change(&self, account: &str, change: impl FnOnce(&mut Posting)) {
        let new = || Posting { trouble: None, through_ms: Time::now().0, batch_size: None };
        change(self.0.lock().entry(account.into()).or_insert_with(new))
    }

    pub fn note_trouble(&self, account: &str, why: String) {
        self.change(account, |it| {
            it.lose_sight();
            it.trouble = Some(why);
        })
    }

    pub fn leave_to_partner(&self, account: &str) {
        self.0.lock().remove(account);
    }

    pub fn all(&self) -> BTreeMap<String, Posting> {
        self.0.lock().clone()
    }
}
