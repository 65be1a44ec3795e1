//! Bounds the requests for entries that are under way, and has those that wait share one.

use std::collections::VecDeque;

use anyhow::Result;
use headwater_book::{Event, Pocket, Question, Wanted};
use headwater_client::api::MAX_NAMED_SUBS;
use headwater_inquiry::listings::{self, Begun, Group};
use tokio::task::spawn_blocking;

use super::Members;

/// A member takes 32 listings of a token at a time, and the token's other reads wait behind more.
const GROUPS_AT_ONCE: usize = 24;

/// The questions about sub-accounts' entries that wait for a request, oldest first.
#[derive(Default)]
pub struct Groups(VecDeque<Group>);

impl Groups {
    /// Gives any other question back.
    pub fn add(&mut self, question: Question) -> Option<Question> {
        let Some(new) = Group::of(&question) else { return Some(question) };
        let kind = |it: &Group| (it.pocket, it.is_decisive);
        match self.0.iter_mut().rfind(|it| kind(it) == kind(&new)) {
            Some(group) if group.subs.len() < MAX_NAMED_SUBS => group.subs.extend(new.subs),
            _ => self.0.push_back(new),
        }
        None
    }

    /// Those to ask now, beside the ones that are `under_way`.
    pub fn take(&mut self, under_way: usize) -> impl Iterator<Item = Group> {
        self.0.drain(..self.0.len().min(GROUPS_AT_ONCE - under_way))
    }
}

pub async fn one(
    members: &Members,
    pocket: Pocket,
    wanted: &Wanted,
    begun: &Begun<u128>,
) -> Result<Event> {
    let said = listings::one(members, pocket, wanted, begun).await?;
    Ok(spawn_blocking(move || said.event(pocket)).await?)
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, Asset, SecretKey};

    use super::*;

    #[test]
    fn questions_that_come_one_by_one_during_a_stall_fill_whole_requests() {
        let (key, mut groups) = (SecretKey::generate().public(), Groups::default());
        for sub in 1..=2 * MAX_NAMED_SUBS as u32 + 1 {
            let address = Address::new(key, Some(key)).sub_account(sub);
            let pocket = Pocket { address, asset: Asset(sub % 2) };
            assert!(groups.add(Question::Entries { pocket, wanted: Wanted::default() }).is_none());
            assert_eq!(groups.take(GROUPS_AT_ONCE).count(), 0);
        }
        let asked = Vec::from_iter(groups.take(0).map(|it| (it.pocket.asset.0, it.subs.len())));
        assert_eq!(asked, [(1, MAX_NAMED_SUBS), (0, MAX_NAMED_SUBS), (1, 1)]);
    }
}
