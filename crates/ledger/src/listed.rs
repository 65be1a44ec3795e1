//! Which of a head's open deposits its view lists.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use headwater_format::limits::SURELY_LISTED_DEPOSITS;
use headwater_format::{Deposit, DepositId, Hash, HeadId};

use crate::Ledger;
use crate::state::Stage;

const VIEW_DEPOSITS: usize = SURELY_LISTED_DEPOSITS + VIEW_REFUNDS;
/// Of those, the room that is kept for refunds.
const VIEW_REFUNDS: usize = 16;

type OpenDeposit<'a> = (DepositId, &'a Deposit);

/// For each head that has too many, the last choice, with the tip and the least fee that it was made
/// at. Choosing reads all of them, so it is done once a block, and not once for each caller.
#[derive(Debug, Default)]
pub(crate) struct Choices(Mutex<BTreeMap<HeadId, Choice>>);

#[derive(Debug, Default)]
struct Choice {
    made_at: Option<(Hash, u64)>,
    ids: Vec<DepositId>,
}

impl Clone for Choices {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Ledger {
    pub(crate) fn listed_deposits(&self, head: HeadId) -> Vec<(DepositId, Deposit)> {
        let all = (head, 0, DepositId::default())..(head, u64::MAX, DepositId::default());
        let ids = || self.state.open_deposits.range(all.clone()).map(|(_, _, id)| id);
        let terms = |id: &DepositId| (*id, &*self.state.deposits[id].terms);
        let owned = |(id, terms): OpenDeposit| (id, terms.clone());
        if ids().nth(VIEW_DEPOSITS).is_none() {
            return ids().map(terms).map(owned).collect();
        }
        let mut choices = self.choices.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (choice, now) =
            (choices.entry(head).or_default(), (self.tip().hash, self.config.min_fee));
        if choice.made_at != Some(now) {
            let chosen = self.most_pressing(head, ids().map(terms).collect());
            *choice = Choice { made_at: Some(now), ids: chosen.iter().map(|it| it.0).collect() };
        }
        choice.ids.iter().map(terms).map(owned).collect()
    }

    /// Dust must hide neither the deposits that the head could take, oldest first, nor the refunds
    /// that its members would pay for: their own first, and then the largest.
    fn most_pressing<'a>(&self, id: HeadId, open: Vec<OpenDeposit<'a>>) -> Vec<OpenDeposit<'a>> {
        let head = self.state.heads.get(&id);
        let (manifest, fee) = (head.map(|head| &head.manifest), self.config.min_fee);
        let members = head.map_or(&[][..], |head| &head.manifest.members);
        let has_ended = head.is_some_and(|head| head.stage != Stage::Open);
        let is_lapsed = |terms: &Deposit| has_ended || terms.deadline <= self.tip().height;
        let (mut wanted, mut rest): (Vec<_>, Vec<_>) = open
            .into_iter()
            .partition(|(_, it)| !is_lapsed(it) && manifest.is_none_or(|head| head.takes(it)));
        rest.sort_by_cached_key(|(_, terms)| {
            let is_due = is_lapsed(terms)
                && manifest
                    .map_or(terms.value() > fee.into(), |it| it.is_worth_refunding(terms, fee));
            let is_members = members.iter().any(|card| card.keys.funds == terms.refund.owner);
            Reverse((is_due, is_members, terms.value()))
        });
        wanted.truncate(VIEW_DEPOSITS - rest.len().min(VIEW_REFUNDS));
        wanted.into_iter().chain(rest).take(VIEW_DEPOSITS).collect()
    }
}

#[test]
fn a_heads_open_deposits_are_read_once_a_block_however_many_ask() {
    use headwater_format::{Address, Entry, SecretKey};

    use crate::DepositState;
    use crate::state::DepositRecord;

    let (mut ledger, head) =
        (Ledger::new(<_>::default(), <_>::default()).unwrap(), HeadId::default());
    let refund = Address::owner_only(SecretKey::generate().public());
    let add = |ledger: &mut Ledger, number: u64| {
        let terms = Deposit { head, refund, deadline: 99, entries: vec![Entry::new(5, refund)] };
        let record = DepositRecord {
            terms: terms.into(),
            made_height: number,
            state: DepositState::Open,
            state_height: 0,
        };
        let id = headwater_format::TransferId(headwater_format::hash_of("test", &number).0);
        ledger.state.set_deposit(id, record);
        id
    };
    let ids = Vec::from_iter((1..10 * VIEW_DEPOSITS as u64).map(|it| add(&mut ledger, it)));
    let (listed, last) = (ledger.listed_deposits(head), ids[ids.len() - 1]);
    let unlisted = ledger.state.deposits.remove(&last).unwrap();
    assert_eq!(ledger.listed_deposits(head), listed);

    ledger.state.deposits.insert(last, unlisted);
    let oldest = add(&mut ledger, 0);
    ledger.mine();
    assert_eq!(ledger.listed_deposits(head)[0].0, oldest);
}
