//! No lane can take another's room.

use headwater_format::limits::MAX_UNPAID;
use headwater_format::*;
use headwater_state::State;

use crate::fixture::*;

const MAX_ENTRIES: u64 = 4_800;
/// Of `MAX_ENTRIES`, for each lane.
const SLICE: u64 = 100;
const TURN_BLOCKS: u64 = 12;

/// A head in which each member's client has one large entry, and spends its change.
struct Head {
    state: State,
    coins: [(EntryId, u64); MEMBERS],
    is_version_1: bool,
}

impl Head {
    fn new(is_version_1: bool) -> Self {
        let (amount, state) = (1 << 40, State::new(&manifest(MAX_ENTRIES, 1_000_000), 0));
        let coins = std::array::from_fn(|at| (EntryId::of_deposit(deposit_id(0), at), amount));
        let mut head = Self { state, coins, is_version_1 };
        let entries = vec![Entry::new(amount, address()); MEMBERS];
        head.run(1, |inputs| inputs.events.push(absorbed(1, 0, entries)));
        head
    }

    fn run(&mut self, blocks: u64, fill: impl FnOnce(&mut RoundInputs)) -> Round {
        let header = self.state.header();
        let mut inputs = empty_round(header, header.ledger_height + blocks);
        if self.is_version_1 {
            inputs.parcels.iter_mut().for_each(|parcel| parcel.seal.version = SealVersion::V1);
        }
        fill(&mut inputs);
        self.state.replay(inputs)
    }

    /// Whether a transfer with this many small outputs, and change, is applied.
    fn send(&mut self, lane: usize, outputs: usize, to_main_ledger: bool) -> bool {
        let (coin, amount) = self.coins[lane];
        let (small, change) = (Output::new(1, address()), amount - outputs as u64);
        let mut body = Body::new(vec![coin], vec![Output { to_main_ledger, ..small }; outputs]);
        body.outputs.push(Output::new(change, address()));
        let change = (EntryId::of_output(body.id(), outputs), change);
        let transfer = unsigned(body, [address().owner]);
        let round = self.run(0, |inputs| fill_lane(inputs, lane, &[transfer]));
        let is_applied = round.results.skipped.is_empty();
        if is_applied {
            self.coins[lane] = change;
        }
        is_applied
    }

    /// Sends one output at a time until the lane has no room, and counts them.
    fn fill(&mut self, lane: usize, to_main_ledger: bool) -> u64 {
        (0..).take_while(|_| self.send(lane, 1, to_main_ledger)).count() as u64
    }

    fn pay_withdrawals(&mut self) {
        let header = self.state.header();
        let kind = EventKind::WithdrawalsPaid { count: header.withdrawals.count };
        let event = HeadEvent { height: header.ledger_height + TURN_BLOCKS, kind };
        self.run(TURN_BLOCKS, |inputs| inputs.events.push(event));
    }
}

fn address() -> Address {
    Address::owner_only(made_up_key(0))
}

#[test]
fn a_lone_lane_gets_most_of_the_entries_and_each_other_still_gets_some() {
    let mut head = Head::new(false);
    let made = [0, 1, 2].map(|lane| head.fill(lane, false));
    assert!(made[0] > MAX_ENTRIES * 9 / 10 && made[1] > 3 * SLICE && made[2] >= SLICE, "{made:?}");
    assert!(head.state.entry_count() <= MAX_ENTRIES);
    assert_eq!([0, 1, 2].map(|lane| head.state.room_used_by(lane).entries), made);
    assert!(head.send(0, 0, false), "a transfer that adds no entry needs no room");
}

#[test]
fn a_head_that_was_full_at_the_upgrade_gives_each_lane_its_slice() {
    let mut head = Head::new(true);
    assert_eq!([0, 1].map(|lane| head.fill(lane, false)), [MAX_ENTRIES - MEMBERS as u64, 0]);
    assert_eq!([0, 1].map(|lane| head.fill(lane, true)), [MAX_UNPAID as u64, 0]);
    head.is_version_1 = false;
    assert_eq!([0, 1, 2].map(|lane| head.fill(lane, false)), [SLICE; 3]);
    assert_eq!(head.fill(1, true), 0);
    head.pay_withdrawals();
    assert_eq!([0, 1, 2].map(|lane| head.fill(lane, true)), [54, 5, 5]);
}

#[test]
fn entries_that_are_moved_through_another_lane_stay_charged_and_merging_frees_them() {
    let mut head = Head::new(false);
    head.send(0, 9, false);
    let mut move_all = |lane, outputs: u64| {
        let entries = all_pages(|after| head.state.entries(&address(), Asset::COIN, after, 99));
        let (small, _): (Vec<_>, Vec<_>) = entries.into_iter().filter(|it| it.1 == 1).unzip();
        let each = Output::new(small.len() as u64 / outputs, address());
        let transfer = unsigned(Body::new(small, vec![each; outputs as usize]), [address().owner]);
        head.run(0, |inputs| fill_lane(inputs, lane, &[transfer]));
        [0, 1].map(|lane| head.state.room_used_by(lane).entries)
    };
    assert_eq!(move_all(1, 9), [9, 0]);
    assert_eq!(move_all(1, 1), [1, 0]);
}

#[test]
fn each_busy_lane_gets_its_share_of_the_unpaid_list_although_another_always_comes_first() {
    let mut head = Head::new(false);
    let mut turn = |busy: usize| {
        head.pay_withdrawals();
        (0..busy).map(|lane| head.fill(lane, true)).collect::<Vec<_>>()
    };
    assert_eq!(turn(1), [54]);
    assert_eq!([turn(2), turn(2), turn(2), turn(2)], [[54, 5], [49, 10], [39, 20], [38, 21]]);
    assert_eq!([turn(1), turn(1), turn(1)], [[38], [38], [54]]);
}

#[test]
fn a_transfer_that_takes_the_whole_list_is_applied_only_in_a_quiet_head() {
    let mut head = Head::new(false);
    assert!(head.send(0, MAX_UNPAID, true));
    head.pay_withdrawals();
    assert!(!head.send(0, MAX_UNPAID, true) && !head.send(1, MAX_UNPAID, true));
    head.pay_withdrawals();
    head.pay_withdrawals();
    assert!(head.send(1, MAX_UNPAID, true));
}
