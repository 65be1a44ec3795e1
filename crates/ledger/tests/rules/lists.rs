//! Lists of withdrawals.

use headwater_format::{Asset, Entry, EntryId, EventKind, List, ListRef, Operation};
use headwater_ledger::Violation;
use headwater_mutants::with_mutant;

use crate::world::*;

fn list() -> List {
    List(vec![to_stranger(0, 3), to_stranger(1, 4)])
}

/// The ledger has a header whose withdrawal 0 is that list, and whose withdrawal 1 is a plain one.
fn waiting(list: ListRef) -> World {
    let mut world = World::funded();
    [list.entry(), to_stranger(2, 5)].into_iter().for_each(|it| world.head.withdraw(0, it));
    let sync = show(world.head.certify());
    world.run(sync);
    world
}

fn payout(world: &World, number: u64, list: List) -> Operation {
    Operation::Payout { head: world.head.id, number, list }
}

#[test]
fn a_list_is_paid_once_and_only_as_it_was_signed_also_after_the_settlement() {
    let story = |settles: bool| {
        let mut world = waiting(list().reference(|_| false));
        if settles {
            world.end();
        }
        assert!(world.ledger.counted_supply(Asset::COIN).adds_up());
        let diverted = List(vec![to_stranger(0, 3), to_stranger(9, 4)]);
        world.refuses(payout(&world, 0, diverted), Violation::ForgedList);
        world.refuses(payout(&world, 1, list()), Violation::NoSuchList);
        world.run(payout(&world, 0, list()));
        world.refuses(payout(&world, 0, list()), Violation::NoSuchList);
        assert_eq!([0, 1, 2].map(|it| world.ledger.balance(&stranger(it))), [3, 4, 5]);
        assert!(world.ledger.counted_supply(Asset::COIN).adds_up());
    };
    [false, true].into_iter().for_each(story);
    for rule in ["pay-any-list", "pay-lists-again"] {
        assert_eq!(with_mutant(rule, || story(false)), None, "{rule}");
    }
}

#[test]
fn members_who_all_lie_get_no_more_out_of_a_list_than_was_set_aside() {
    let good = to_stranger(1, 4);
    let to_sub_account = Entry::new(4, good.address.sub_account(2));
    for bad in [to_stranger(1, 5), Entry { asset: Asset(1), ..good }, to_sub_account] {
        let list = List(vec![to_stranger(0, 3), bad]);
        let mut world = waiting(ListRef { amount: 7, ..list.reference(|_| false) });
        world.refuses(payout(&world, 0, list), Violation::ForgedList);
    }
}

#[test]
fn a_head_keeps_a_list_until_its_payout_is_final() {
    let mut world = waiting(list().reference(|_| false));
    world.mine(12);
    assert!(
        !world.view().events.iter().any(|it| matches!(it.kind, EventKind::WithdrawalsPaid { .. }))
    );
    world.head.unpaid.clear();
    let early = world.head.certify();
    assert!(!world.on_ledger().accepts(&early));
    world.refuses(show(early), Violation::WithdrawalMismatch);
    let is_final = |world: &World| {
        world.ledger.head_status(world.head.id).unwrap().withdrawal_is_final(0, None)
    };
    assert_eq!(is_final(&world), None);
    world.run(payout(&world, 0, list()));
    assert_eq!(is_final(&world), Some(false));
    world.mine(10);
    assert_eq!(is_final(&world), Some(true));
    assert_eq!(world.view().events.pop().unwrap().kind, EventKind::WithdrawalsPaid { count: 2 });
}

#[test]
fn a_withdrawal_behind_an_unpaid_list_is_final_with_its_block() {
    let mut world = waiting(list().reference(|_| false));
    world.mine(12);
    assert_eq!(world.ledger.balance(&stranger(2)), 5);
    let is_final = world.ledger.head_status(world.head.id).unwrap().withdrawal_is_final(1, None);
    assert_eq!(is_final, Some(true));
    let (head, paid) = (world.head.id, |world: &World, id| world.ledger.paid_withdrawal(&id));
    assert_eq!(paid(&world, EntryId::of_withdrawal(head, 1)), Some(to_stranger(2, 5)));
    world.run(payout(&world, 0, list()));
    assert_eq!(paid(&world, EntryId::of_listed(head, 0, 1)), None, "its block is not final");
    world.mine(10);
    assert_eq!(paid(&world, EntryId::of_listed(head, 0, 1)), Some(to_stranger(1, 4)));
}
