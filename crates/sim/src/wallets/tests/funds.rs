//! Which orders hold money.

use super::*;

impl World {
    pub(super) fn withdrawal(&mut self, id: &str, amount: u64) -> &mut Invoice {
        self.invoice(id, amount);
        let invoice = self.invoices.all.get_mut(id).unwrap();
        invoice.orders.iter_mut().for_each(|it| it.output.to_main_ledger = true);
        invoice
    }

    /// The main ledger pays none of them.
    pub(super) fn fill_the_unpaid_list(&mut self) -> Verdict {
        self.pays_out = false;
        for id in (0..70).map(|it| format!("filler-{it}")) {
            self.withdrawal(&id, 1);
            let _ = self.send(0, &id, SIDE)?;
        }
        self.wait(10)
    }
}

#[test]
fn an_order_waits_for_the_money_of_one_that_the_head_calls_expired() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        for id in ["late", "rent"] {
            world.invoice(id, 900);
            world.invoices.all.get_mut(id).unwrap().created_at_ms = None;
        }
        world.invoices.all.get_mut("late").unwrap().valid_until = Some(world.head.height);
        world.head.height += 1;
        let _ = world.send(0, "late", MAIN)?;
        let reply = world.pay(0, "rent", MAIN)?;
        require!(W2, !has_ended(Unpaid::TooLittle)(&reply), "its money was always there");
        Ok(reply)
    };
    assert_needs("wallet-keeps-expired-money", Promise::W2, story, is_saved);
}

#[test]
fn a_withdrawal_expires_while_it_waits_for_a_place() -> Verdict {
    for is_bulk in [false, true] {
        let mut world = World::scripted(0, true)?;
        world.serve(0)?;
        world.fill_the_unpaid_list()?;
        let last = world.head.height + 2;
        let invoice = world.withdrawal("late", 700);
        (invoice.valid_until, invoice.is_bulk) = (Some(last), is_bulk);
        assert!(is_pending(&world.send(0, "late", MAIN)?));
        world.wait(20)?;
        assert!(has_ended(Unpaid::Expired)(&world.look(0, "late")?));
        world.invoice("rent", 700);
        let _ = world.send(0, "rent", MAIN)?;
        world.await_that("it is not paid", |world| Ok(is_saved(&world.look(0, "rent")?)))?;
    }
    Ok(())
}

#[test]
fn a_payment_that_is_being_cancelled_covers_no_whole_batch() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.invoices.keeps_promises = true;
        world.serve(0)?;
        for id in ["regretted", "wages"] {
            world.invoice(id, 600);
            world.invoices.all.get_mut(id).unwrap().created_at_ms = None;
        }
        world.stalled_until_us = world.agenda.now_us() + 12 * SECOND_US;
        let _ = world.pay(0, "regretted", MAIN)?;
        let signed = world.hoard.clone();
        assert!(is_pending(&world.cancel(0, "regretted")?));
        world.reconnect(0);
        world.wait(1)?;
        world.request_whole(0, vec![world.order_for(0, "wages", MAIN)])?;
        world.run_us(SECOND_US / 2)?;
        signed.iter().try_for_each(|it| world.run_now(it).map(drop))?;
        world.wait(10)?;
        world.look(0, "wages")
    };
    let is_not_taken = |it: &Reply| *it == Err(Refusal::NotFound);
    assert_needs("wallet-frees-what-it-has-signed", Promise::W2, story, is_not_taken);
}

#[test]
fn an_order_for_later_holds_no_money_against_a_whole_batch() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(0)?;
    world.invoice("later", 5000);
    world.invoices.all.get_mut("later").unwrap().created_at_ms = Some(world.wall_ms() + 50_000);
    assert!(is_pending(&world.pay(0, "later", MAIN)?));
    world.invoice("wages", 600);
    world.request_whole(0, vec![world.order_for(0, "wages", MAIN)])?;
    world.wait(5)?;
    assert!(is_saved(&world.look(0, "wages")?));
    Ok(())
}
