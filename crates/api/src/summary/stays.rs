//! A stay in words.

use super::{Alarm, Tone, blocks_and_time};
use crate::{NodeStatus, StayList};

impl NodeStatus {
    /// The list that this member's operator has ordered, or that the main ledger has with it.
    pub fn own_stay(&self) -> Option<&StayList> {
        self.stay_lists().find(|it| it.ordered_by.contains(&self.member.member))
    }

    /// One that others have ordered with this member in it, while its operator has not.
    pub fn stay_to_order(&self) -> Option<&StayList> {
        let me = &self.member.member;
        let wanted =
            self.stay_lists().filter(|it| it.stayers.contains(me) && !it.ordered_by.contains(me));
        // Of two lists, the one with fewer orders is the one to give up.
        let own = self.own_stay().map_or(0, |it| it.ordered_by.len());
        wanted.filter(|it| it.ordered_by.len() >= own).max_by_key(|it| it.ordered_by.len())
    }

    fn stay_lists(&self) -> impl Iterator<Item = &StayList> {
        self.member.stay.iter().flat_map(|it| &it.lists).filter(|it| !it.ordered_by.is_empty())
    }

    /// The stayers of this member's list that have yet to order it.
    pub fn stay_waits_for(&self) -> Vec<usize> {
        let own = self.own_stay().into_iter();
        own.flat_map(|it| it.stayers.iter().filter(|one| !it.ordered_by.contains(one)))
            .copied()
            .collect()
    }

    fn left_out_by(&self, list: &StayList) -> Vec<usize> {
        (0..self.member.members).filter(|it| !list.stayers.contains(it)).collect()
    }

    fn a_stay(&self, list: &StayList) -> String {
        match self.left_out_by(list) {
            gone if gone.is_empty() => "stay with all members".to_owned(),
            gone => format!("stay without {}", self.all_named(&gone)),
        }
    }

    fn all_named(&self, members: &[usize]) -> String {
        super::listed(&Vec::from_iter(members.iter().map(|&it| self.name_of(it))))
    }

    /// How far each stay has got.
    pub fn stay_in_words(&self) -> Vec<String> {
        let Some(stay) = &self.member.stay else { return Vec::new() };
        if let Some((height, list)) = stay.height.zip(stay.lists.first()) {
            let final_height = self.member.ledger.as_ref().map_or(0, |it| it.final_height);
            let rest = match height.saturating_sub(final_height) {
                0 => "is final".to_owned(),
                left => format!("is final in {}", super::words::blocks(left)),
            };
            return vec![format!("The main ledger has a {}, which {rest}.", self.a_stay(list))];
        }
        let ordered = self.stay_lists().map(|list| {
            let (count, all, by) = (list.ordered_by.len(), list.stayers.len(), &list.ordered_by);
            match count == all {
                true => format!("All {all} have ordered a {}.", self.a_stay(list)),
                false => format!(
                    "A {} has {count} of {all} orders: {}.",
                    self.a_stay(list),
                    self.all_named(by)
                ),
            }
        });
        let (missing, own) = (self.stay_waits_for(), self.own_stay());
        let step = own.map(|own| match &stay.obstacle {
            _ if !missing.is_empty() => {
                format!("It waits for the order of {}.", self.all_named(&missing))
            }
            Some(why) => format!("This member has yet to sign it, as {why}."),
            None if stay.signed_by.len() == own.stayers.len() => {
                "All have signed it, and it goes to the main ledger when the window ends."
                    .to_owned()
            }
            None => format!("{} of them have signed it.", stay.signed_by.len()),
        });
        let mut sentences = Vec::from_iter(ordered);
        step.into_iter().for_each(|it| sentences.insert(1, it));
        sentences
    }

    pub fn life_in_words(&self) -> Option<String> {
        let life = self.member.life.as_ref()?;
        let paid = match life.paid_out.len() {
            0 => "no member".to_owned(),
            1 => "1 member".to_owned(),
            count => format!("{count} members"),
        };
        let (number, first) = (life.stays + 1, life.first_snapshot);
        Some(format!("Life {number} began at snapshot {first}, after a stay that paid out {paid}."))
    }

    pub(super) fn stay_alarm(&self) -> Option<Alarm> {
        let list = self.stay_to_order()?;
        let arguments = match self.left_out_by(list) {
            gone if gone.is_empty() => "--with-all".to_owned(),
            gone => {
                format!("--without {}", Vec::from_iter(gone.iter().map(usize::to_string)).join(","))
            }
        };
        let when = match self.window_blocks_left().zip(self.member.ledger.as_ref()) {
            Some((left, ledger)) => format!("within {}", blocks_and_time(left, ledger.block_ms)),
            None => "before the window ends".to_owned(),
        };
        let advice = format!(
            "Confirm the list with the other firms. To agree to a {}, run `headwater stay \
             {arguments} --key funds.key` {when}. Otherwise the head ends.",
            self.a_stay(list)
        );
        Some(Alarm { tone: Tone::Bad, brief: "a stay waits for your order", advice })
    }
}
