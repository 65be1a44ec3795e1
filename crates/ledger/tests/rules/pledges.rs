//! Keys that are set aside for a head's next manifest.

use headwater_format::Entry;
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead, TestMember};
use headwater_ledger::{Erased, Pledge, Pledged, Rollback};

use crate::world::World;

#[test]
fn keys_are_pledged_to_one_head_until_that_has_no_use_for_them() {
    let (mut world, other) = (World::new(), TestHead::new(LEDGER_ID, 1, 2, testkit::terms()));
    world.run(other.open());
    let TestMember { head: key, fuel, .. } = TestMember::new(0, 9);
    let [first, second] =
        [&world.head, &other].map(|it| Pledge::new(&it.manifest.amended(), [&key, &fuel]));
    assert!(first.is_signed_for(LEDGER_ID));
    assert!(!Pledge { head: other.id, ..first }.is_signed_for(LEDGER_ID));
    assert_eq!(world.ledger.pledge(&first), Pledged::NoFuel);
    world.ledger.faucet(&[Entry::new(1, testkit::address(&fuel))]).unwrap();
    assert_eq!(world.ledger.pledge(&first), Pledged::Kept);
    world.mine(1);
    world.ledger.roll_back(&Rollback::new(1, Erased::Drop)).unwrap();
    assert_eq!(world.ledger.answer_without_change(&first), Some(Pledged::Kept));
    let serves = Pledged::Serves { key: key.public(), head: world.head.id };
    assert_eq!(world.ledger.pledge(&second), serves);
    assert_eq!(world.ledger.heads_served_by(fuel.public()), [world.head.id]);
    world.end();
    assert_eq!(world.ledger.pledge(&second), Pledged::Kept);
    assert_eq!(world.ledger.heads_served_by(fuel.public()), [other.id]);
}

#[test]
fn a_key_serves_its_head_until_the_settlement_is_final() {
    let mut world = World::new();
    let TestMember { head: key, fuel: joiner, .. } = TestMember::new(0, 9);
    world.ledger.faucet(&[Entry::new(1, testkit::address(&joiner))]).unwrap();
    world.ledger.pledge(&Pledge::new(&world.head.manifest.amended(), [&key, &joiner]));
    let keys = [joiner.public(), world.head.members[0].fuel.public()];
    world.end();
    for _ in 0..FINALITY_BLOCKS {
        assert_eq!(keys.map(|it| world.ledger.heads_served_by(it)), [[]; 2]);
        assert_eq!(keys.map(|it| world.ledger.heads_served_until_final(it)), [[world.head.id]; 2]);
        world.mine(1);
    }
    assert_eq!(keys.map(|it| world.ledger.heads_served_until_final(it)), [[]; 2]);
}
