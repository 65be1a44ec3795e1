//! A gap in history puts only what follows it in doubt, and no list passes it in silence.

use super::*;

#[test]
fn a_later_gap_leaves_earlier_endings_alone_and_stops_the_list() -> Verdict {
    for seed in 0..SEEDS {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        for id in ["rent", "wage"] {
            world.invoice(id, 5);
        }
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.serve(1)?;
        let listed = world.engine(1).list(Place::FIRST, 10).unwrap();
        world.wallets[1].engine = None;
        assert!(is_saved(&world.pay(0, "wage", MAIN)?));
        world.lose_history();
        world.serve(1)?;
        assert_eq!(world.engine(1).list(Place::FIRST, 10).unwrap(), listed);
        let (last, first_kept) = world.engine(1).gap_in_list(listed[0].0.next()).unwrap();
        assert!(last >= listed[0].0.snapshot && first_kept > world.head.gone_through);
        let onward = Place { snapshot: first_kept, ..Place::FIRST };
        assert_eq!(world.engine(1).gap_in_list(onward), None);
    }
    Ok(())
}
