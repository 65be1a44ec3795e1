//! Two signed chains that give one number to different withdrawals.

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
    // So it answers no question about the trunk.
    world.head.headers[..10].fill(Default::default());
    Ok(world.head)
}

#[test]
fn a_withdrawal_is_not_final_because_a_rival_chains_is_paid_under_its_number() {
    let story = |seed| {
        let (mut world, mut rival) = (trunk(seed)?, rival(seed)?);
        world.wallets[0].has_heard_lies = true;
        let mut show_rival = |world: &mut World| {
            std::mem::swap(&mut world.head, &mut rival);
            world.wait(3).map(|()| std::mem::swap(&mut world.head, &mut rival))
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

#[test]
#[should_panic(expected = "known issue: a gap hides another chain")]
fn a_withdrawal_is_not_final_because_a_gap_leads_to_a_rival_chain() {
    let (mut world, mut rival) = (trunk(1).unwrap(), rival(1).unwrap());
    world.wallets[0].has_heard_lies = true;
    assert!(is_saved(&world.withdraw(0, "second").unwrap()));
    rival.gone_through = rival.saved();
    world.head = rival;
    // The simulator's own checks may stop at the false report, which is read here in any case.
    let _ = world.wait(3);
    assert!(world.engine(0).summary().gone_until_ms.is_some());
    let look = Request::new("second".into(), Action::Look);
    let report = world.engine(0).request(look).unwrap().unwrap();
    assert!(!report.state.is_final(), "known issue: a gap hides another chain");
}
