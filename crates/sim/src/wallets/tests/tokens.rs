//! Changes of a customer's token at a wallet whose clock is ahead of the head's.

use super::*;

const AHEAD_MS: u64 = 50_000;

impl World {
    fn change_token(&mut self, random: u64) -> Verdict<SeriesId> {
        let (customer, wall_ms) = (self.address(MAIN).sub_account(7), self.wall_ms() + AHEAD_MS);
        let change = self.engine(0).begin_change(&customer, wall_ms, random);
        let (id, created_at_ms) = (change.text(), Some(change.time_ms()));
        self.invoice(&id, 1);
        self.request(0, Request { created_at_ms, ..Request::new(id, Action::Cancel) })?;
        Ok(change)
    }
}

#[test]
fn the_later_of_two_changes_soon_counts_although_the_heads_clock_stood_still_between_them() {
    let newest = || {
        let mut world = World::scripted(0, true)?;
        world.serve(0)?;
        // Their random bits would put them the other way round.
        let changes = [world.change_token(u64::MAX)?, world.change_token(0)?];
        world.wait(5)?;
        Verdict::Ok(changes.map(|it| world.engine(0).is_newest(it).unwrap().unwrap()))
    };
    assert_eq!(newest().unwrap(), [false, true]);
    let without = |rule| with_mutant(rule, || newest().unwrap()).unwrap();
    assert_eq!(without("wallet-dates-tokens-by-its-clock"), [false, false]);
    assert_eq!(without("wallet-gives-two-tokens-one-time"), [true, false]);
}

#[test]
fn a_token_that_is_made_behind_a_gap_is_not_in_doubt() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(1)?;
    world.wallets[1].engine = None;
    world.lose_history();
    world.serve(0)?;
    assert!(world.engine(0).summary().gone_until_ms.is_some());
    let change = world.change_token(0)?;
    world.wait(5)?;
    assert_eq!(world.engine(0).is_newest(change).unwrap(), Ok(true));
    Ok(())
}

#[test]
fn an_order_ends_once_the_wallet_refuses_its_token_although_the_book_has_no_change() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.start(0, Role::Service, world.signers.clone());
        world.invoice("rent", 5);
        let token = SeriesId::new(&world.address(MAIN), 1);
        let request = Request { token: Some(token), ..world.order_for(0, "rent", MAIN) };
        assert!(is_pending(&world.request(0, request.clone())?.unwrap()));
        world.engine(0).drop_token(token);
        world.invoices.all.get_mut("rent").unwrap().is_cancelled = true;
        world.wait(5)?;
        world.look(0, "rent")
    };
    assert_always(story, has_ended(Unpaid::Cancelled));
    let without = with_mutant("wallet-pays-for-a-dropped-token", || story(0)).unwrap();
    assert!(without.is_err() || without.is_ok_and(|it| is_saved(&it)));
}
