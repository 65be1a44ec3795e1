//! Withdrawals whose numbers do not show whether they are paid: behind an unpaid list, or where two
//! signed chains give one number to different ones.

use super::*;

impl World {
    fn withdraw(&mut self, wallet: usize, id: &str) -> Verdict<Reply> {
        self.invoice(id, 5);
        let orders = &mut self.invoices.all.get_mut(id).unwrap().orders;
        orders.iter_mut().for_each(|it| it.output.to_main_ledger = true);
        self.pay(wallet, id, MAIN)
    }
}

/// Up to where the chains part.
fn trunk(seed: u64) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    world.pays_out = false;
    world.serve(0)?;
    assert!(is_saved(&world.withdraw(0, "first")?));
    Ok(world)
}

/// The ledger has paid its second withdrawal, which is a stranger's.
fn rival(seed: u64) -> Verdict<Head> {
    let mut world = trunk(seed)?;
    let Coin { id, amount } = world.head.coins(world.address(SIDE))[0];
    let loot = Output { to_main_ledger: true, ..Output::new(amount, outsider("thief")) };
    assert!(world.run_now(&witnessed(Body::new(vec![id], vec![loot]), [owner()]))?);
    world.head.pay_out();
    (0..20).try_for_each(|_| world.run_round(&[]).map(drop))?;
    world.head.is_rival = true;
    Ok(world.head)
}

#[test]
fn a_withdrawal_is_not_final_because_a_rival_chains_is_paid_under_its_number() {
    let story = |seed| {
        let (mut world, mut rival) = (trunk(seed)?, rival(seed)?);
        (world.wallets[0].has_heard_lies, world.is_ledger_down) = (true, true);
        let mut show_rival = |world: &mut World| {
            std::mem::swap(&mut world.head, &mut rival);
            world.wait(3)?;
            std::mem::swap(&mut world.head, &mut rival);
            world.serve(0)
        };
        show_rival(&mut world)?;
        assert!(is_saved(&world.withdraw(0, "second")?));
        show_rival(&mut world)?;
        world.head.paid_out = 1;
        assert!(world.pay(0, "first", MAIN)?.unwrap().state.is_final(), "both chains have it");
        world.pay(0, "second", MAIN)
    };
    let is_unpaid = |it: &Reply| is_saved(it) && !it.as_ref().unwrap().state.is_final();
    assert_needs("wallet-believes-any-chains-payouts", Promise::W2, story, is_unpaid);
}

impl World {
    /// The world's own checks know of only one chain, so this asks the engine itself.
    fn calls_final(&mut self, id: &str) -> bool {
        let look = Request::new(id.into(), Action::Look);
        self.engine(0).request(look.clone()).unwrap().unwrap();
        self.wait(3).unwrap();
        self.engine(0).request(look).unwrap().unwrap().state.is_final()
    }
}

/// The wallet's second withdrawal is not in the chain that `rival` has, and a member calls it gone.
fn after_a_feigned_gap(mut rival: Head) -> World {
    let mut world = trunk(1).unwrap();
    world.wallets[0].has_heard_lies = true;
    assert!(is_saved(&world.withdraw(0, "second").unwrap()));
    (rival.gone_through, rival.is_rival) = (rival.saved(), true);
    (world.head, world.is_ledger_down) = (rival, true);
    world.wait(3).unwrap();
    assert!(world.engine(0).summary().gone_until_ms.is_some());
    world.is_ledger_down = false;
    world
}

#[test]
fn a_withdrawal_is_not_final_because_a_gap_leads_to_a_rival_chain() {
    let story = || {
        let mut world = after_a_feigned_gap(rival(1).unwrap());
        world.serve(0).unwrap();
        ["first", "second"].map(|id| world.calls_final(id))
    };
    assert_eq!(story(), [true, false]);
    for rule in ["wallet-assumes-one-chain", "wallet-takes-any-payout"] {
        assert_eq!(with_mutant(rule, story), Some([true, true]), "{rule}");
    }
}

#[test]
fn nor_because_that_chain_has_settled() {
    let story = || {
        let mut world = after_a_feigned_gap(rival(1).unwrap());
        world.settle();
        world.wait(3).unwrap();
        world.wallets[1].disk.0.borrow_mut().is_narrow = true;
        world.go_to_next_head().unwrap();
        world.serve(0).unwrap();
        ["first", "second"].map(|id| world.calls_final(id))
    };
    assert_eq!(story(), [true, false]);
    assert_eq!(with_mutant("wallet-takes-a-settlement-for-a-payout", story), Some([true, true]));
}

#[test]
fn one_payout_makes_only_one_of_two_equal_withdrawals_final() {
    let story = || {
        let mut other = trunk(1).unwrap();
        (0..20).for_each(|_| _ = other.run_round(&[]).unwrap());
        let mut world = after_a_feigned_gap(other.head);
        assert!(is_saved(&world.withdraw(0, "third").unwrap()));
        world.head.pay_out();
        ["second", "third"].map(|id| world.calls_final(id))
    };
    assert_eq!(story(), [false, true]);
    assert_eq!(with_mutant("wallet-counts-a-payout-twice", story), Some([true, true]));
}

#[test]
fn a_withdrawal_behind_an_unpaid_list_becomes_final_with_no_caller_also_after_a_restart() {
    let story = || {
        let mut world = trunk(1).unwrap();
        world.head.unpaid_list = Some(0);
        assert!(is_saved(&world.withdraw(0, "second").unwrap()));
        world.head.pay_out();
        world.serve(0).unwrap();
        let listed = world.engine(0).list(Place::FIRST, 9).unwrap();
        Vec::from_iter(listed.iter().map(|it| it.2.state.is_final()))
    };
    assert_eq!(story(), [false, true]);
    assert_eq!(with_mutant("wallet-never-asks-the-ledger", story), Some(vec![false, false]));
}
