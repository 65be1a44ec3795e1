//! Before version 3, an address that was swept away could be used again.

use std::collections::BTreeMap;

use super::*;

impl World {
    /// Where each former address's feed ends, at a wallet with a new journal.
    fn former_ends(&mut self) -> Verdict<BTreeMap<Address, Option<u64>>> {
        self.upgrade()?;
        self.wallets[0].disk = self.new_disk();
        self.start(0, Role::Service, self.signers.clone());
        self.watch_feed()
    }

    /// A reader credits what it is shown, so the feed must be the same from the moment that it is known.
    fn watch_feed(&mut self) -> Verdict<BTreeMap<Address, Option<u64>>> {
        let (side, mut first) = (self.address(SIDE), None);
        for _ in 0..10_000 {
            self.run_us(200)?;
            let engine = self.engine(0);
            if let Some(now) = engine.formers(side).map(|it| (it, engine.late_sweep(side))) {
                assert_eq!(&now, first.get_or_insert_with(|| now.clone()));
            }
        }
        Ok(first.unwrap().0.into_iter().collect())
    }

    /// Returns where each address that is now a former one was last given up.
    fn move_side_along(&mut self, keys: &[usize]) -> Verdict<BTreeMap<Address, Option<u64>>> {
        let mut ends = BTreeMap::new();
        for key in keys {
            ends.insert(self.move_side_to(*key)?, Some(self.head.saved()));
        }
        ends.remove(&self.address(SIDE));
        Ok(ends)
    }

    fn cancel_as_before(&mut self, id: &str) -> Verdict {
        self.invoice(id, 5);
        let memo = Some(Memo::Cancelled(IdHash::of(id)));
        assert!(
            self.spend_all(self.address(SIDE), &Default::default(), Vec::new(), memo)?.is_some()
        );
        self.invoices.all.get_mut(id).unwrap().cancel_in(&self.head);
        Ok(())
    }
}

#[test]
fn an_id_that_was_cancelled_at_a_reused_address_is_never_paid() -> Verdict {
    for later_keys in [&[][..], &[3], &[3, SIDE]] {
        for case in ["swept back", "not swept back", "gone", "crowded", "unlisted", "old journal"] {
            let mut world = World::scripted(0, false)?;
            world.move_side_to(2)?;
            if case == "old journal" {
                world.wallets[0].disk = world.old_journal(&Past::default(), 7, false);
            } else if case == "crowded" {
                world.sweep_in_strangers(account(SIDE).address)?;
            }
            let second = world.replace_side_key(SIDE);
            match case {
                "not swept back" => world.fund_now(world.address(SIDE), 100)?,
                _ => _ = world.send_all(second, world.address(SIDE), Memo::Moved)?,
            }
            if case == "gone" {
                world.lose_history();
            }
            world.wait(1)?;
            world.cancel_as_before("rent")?;
            world.move_side_along(later_keys)?;
            world.upgrade()?;
            if case == "unlisted" {
                let mut signers = world.signers.clone();
                signers[SIDE].formers.retain(|it| *it != second);
                world.start(0, Role::Service, signers);
                assert!(!is_saved(&world.pay(0, "rent", SIDE)?));
            }
            world.serve(0)?;
            let reply = world.pay(0, "rent", SIDE)?;
            assert!(has_ended(Unpaid::Cancelled)(&reply), "{case} {later_keys:?}: {reply:?}");
            world.invoice("large", 5000);
            assert!(has_ended(Unpaid::TooLittle)(&world.pay(0, "large", SIDE)?));
        }
    }
    Ok(())
}

#[test]
fn a_command_sees_the_service_of_a_reused_address() -> Verdict {
    for later_keys in [&[][..], &[4]] {
        let mut world = World::scripted(0, false)?;
        world.move_side_along(&[2, 3, SIDE])?;
        world.sweep_as_before(&mut Past::default())?;
        world.pay_as_before("rent", MAIN)?;
        world.move_side_along(later_keys)?;
        world.upgrade()?;
        world.start(0, Role::Command, vec![world.signers[SIDE].clone()]);
        world.wait(2)?;
        assert!(matches!(world.pay(0, "rent", SIDE)?, Err(Refusal::Barred(Bar::Served(..)))));
    }
    Ok(())
}

#[test]
fn a_reused_address_keeps_its_feed_up_to_its_last_turn() -> Verdict {
    for keys in [
        &[2, SIDE, 3][..],
        &[2, SIDE, 2],
        &[2, 3, SIDE, 2],
        &[2, SIDE, 3, SIDE, 2],
        &[2, 3, SIDE, 3, 2],
    ] {
        let mut world = World::scripted(0, false)?;
        let ends = world.move_side_along(keys)?;
        for reader in ["the first", "a later one"] {
            assert_eq!(world.former_ends()?, ends, "{keys:?} at {reader}");
        }
    }
    Ok(())
}

#[test]
fn a_journal_of_the_last_release_hands_on_the_feed_of_a_second_turn() -> Verdict {
    let mut world = World::scripted(0, false)?;
    world.move_side_along(&[2, SIDE, 3])?;
    let ([reused, sender], end) = ([SIDE, 2].map(|it| account(it).address), world.head.saved());
    let reuse = (sender, Some(end), 0u64, Some((world.address(SIDE), end, false)), false, true);
    let reuses = BTreeMap::from([(reused, BTreeMap::from([((end - 1, sender), reuse)]))]);
    let mut rows = world.old_memory(&Past::default(), 7);
    rows.insert(b"mn".into(), headwater_format::encode(&([0u8; 24], reuses, [0u8; 21])));
    let old = world.new_disk();
    old.store(with_sum(rows), true).unwrap();
    let mut import =
        Import::new(Cache::open(world.wallets[0].disk.clone()).unwrap(), world.head.id);
    import.cache(&old).and_then(|()| import.finish()).unwrap();
    world.lose_history();
    world.upgrade()?;
    world.serve(0)?;
    assert!(world.engine(0).formers(account(3).address).unwrap().contains(&(reused, Some(end))));
    Ok(())
}

#[test]
fn a_thief_with_two_former_keys_adds_nothing_to_the_feed() -> Verdict {
    for keys in [&[2, 3][..], &[3, 2, SIDE, 3], &[3, SIDE, 2, 3]] {
        for (is_emptied, later_keys) in [(false, &[][..]), (true, &[]), (false, &[4])] {
            let mut world = World::scripted(0, false)?;
            let mut ends = world.move_side_along(keys)?;
            let ([first, second], side) =
                ([SIDE, 2].map(|it| account(it).address), world.address(SIDE));
            world.start(0, Role::Standby, world.signers.clone());
            world.wait(2)?;
            if is_emptied {
                world.send_all(side, world.address(MAIN), Memo::Moved)?;
            }
            world.fund_now(second, 1)?;
            world.send_all(second, first, Memo::Moved)?;
            world.fund_now(first, 500)?;
            world.wait(1)?;
            let loot = vec![Output::new(500, outsider("thief"))];
            world.spend_all(first, &Default::default(), loot, None)?;
            world.send_all(first, side, Memo::Moved)?;
            ends.extend(world.move_side_along(later_keys)?);
            if later_keys.is_empty() {
                world.head.is_upgraded = true;
                assert_eq!(world.watch_feed()?, ends, "{keys:?} at a wallet that was running");
            }
            assert_eq!(world.former_ends()?, ends, "{keys:?} {later_keys:?}");
        }
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum Fate {
    Swept,
    TakenBack,
    LeftBehind,
    SweptElsewhere,
}

/// A reused address is paid once, the other former address is swept to the next key, and it is paid
/// twice more. Each entry then meets its fate in a transfer of its own. Returns which
/// of the three the feed has.
fn feed_before_a_late_sweep(fates: [Fate; 3]) -> Verdict<[bool; 3]> {
    let mut world = World::scripted(0, false)?;
    world.move_side_along(&[2, SIDE])?;
    let (reused, other) = (world.replace_side_key(3), account(2).address);
    let present = world.address(SIDE);
    let pay_in = |world: &mut World, amount| -> Verdict<_> {
        world.fund_now(reused, amount)?;
        let coin = world.head.coins(reused).into_iter().find(|it| it.amount == amount);
        Ok((world.head.saved(), coin.unwrap().id))
    };
    let early = pay_in(&mut world, 6)?;
    world.fund_now(other, 30)?;
    world.send_all(other, present, Memo::Moved)?;
    let paid = [early, pay_in(&mut world, 7)?, pay_in(&mut world, 8)?];
    for (((_, entry), amount), fate) in paid.into_iter().zip(6..).zip(fates) {
        let moved =
            |to| Output { reference: Memo::Moved.reference([0; 7]), ..Output::new(amount, to) };
        let output = match fate {
            Fate::Swept => moved(present),
            Fate::SweptElsewhere => moved(other),
            Fate::TakenBack => Output::new(amount, outsider("thief")),
            Fate::LeftBehind => continue,
        };
        assert!(world.run_now(&witnessed(Body::new(vec![entry], vec![output]), [owner()]))?);
    }
    let end = world.former_ends()?[&reused];
    let late = world.engine(0).late_sweep(present);
    Ok(paid.map(|(snapshot, entry)| match &late {
        Some(late) => snapshot <= late.last && !late.leaves_out(reused, snapshot, entry),
        None => Some(snapshot) <= end,
    }))
}

#[test]
fn a_reused_address_is_in_the_feed_up_to_its_sweep_although_another_is_swept_first() -> Verdict {
    assert_eq!(feed_before_a_late_sweep([Fate::Swept; 3])?, [true; 3]);
    Ok(())
}

/// A thief with both former keys could write each of these.
#[test]
fn a_late_sweep_brings_only_payments_into_the_feed_whose_money_it_hands_over() -> Verdict {
    for fate in [Fate::TakenBack, Fate::LeftBehind, Fate::SweptElsewhere] {
        for arrives in (0..7).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0)) {
            let fates = arrives.map(|it| if it { Fate::Swept } else { fate });
            assert_eq!(feed_before_a_late_sweep(fates)?, [true, arrives[1], arrives[2]]);
        }
    }
    Ok(())
}

/// Only a holder of the reused address's key could cancel there, whoever swept to it.
#[test]
fn disowning_a_sweep_back_frees_the_wallet_and_no_id_that_was_cancelled_after_it() -> Verdict {
    let mut world = World::scripted(0, false)?;
    world.move_side_to(2)?;
    let second = world.replace_side_key(SIDE);
    let sweep_back = world.send_all(second, world.address(SIDE), Memo::Moved)?;
    world.cancel_as_before("rent")?;
    world.move_side_to(3)?;
    world.upgrade()?;
    world.signers[SIDE].formers.retain(|it| *it != second);
    world.disowned.push(sweep_back);
    world.serve(0)?;
    assert!(has_ended(Unpaid::Cancelled)(&world.pay(0, "rent", SIDE)?));
    world.invoice("water", 5);
    assert_eq!(
        world.request(0, Request::new("water".into(), Action::Look))?,
        Some(Err(Refusal::NotFound))
    );
    assert!(is_saved(&world.pay(0, "water", SIDE)?));
    Ok(())
}
