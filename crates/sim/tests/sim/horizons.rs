//! The members' word that no snapshot with an earlier time is still to come.

mod known_issues {
    use headwater_head::{Reply, Request};
    use headwater_sim::{Fault, Setup, Verdict, World};

    use crate::script::Script;

    #[test]
    #[should_panic(expected = "known issue: a snapshot is stamped before the horizon")]
    fn a_members_word_on_the_time_holds_after_its_clock_is_set_back() {
        let script = || {
            let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
            world.run_us(200_000_000)?;
            world.reply_to(0, Request::Horizon)?;
            world.run_us(100_000)?;
            let reply = world.reply_to(0, Request::Horizon)?;
            let Some(Reply::Horizon(horizon)) = reply else { panic!("{reply:?}") };
            world.inject(Fault::ClockJump { node: 1, by_ms: -75_000 })?;
            let before = world.saved();
            // Even a transfer that has expired starts a round.
            world.pay(0, 100)?;
            assert!(world.saved() > before);
            Verdict::Ok((
                horizon.complete_until_ms,
                world.heads[0].model.last_saved().header.time_ms,
            ))
        };
        let (promised_ms, stamp_ms) = script().unwrap();
        assert!(stamp_ms >= promised_ms, "known issue: a snapshot is stamped before the horizon");
    }
}
