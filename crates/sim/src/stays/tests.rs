//! Stories that random ones seldom tell. Each passes with its rule, and fails without.

mod closes;
mod old_installs;
mod pending;
mod restores;

use headwater_format::{Answer, Certificate, Rejection, ViewQuery};
use headwater_guard::reserve_amount;
use headwater_head::{Condition, Failure, Message, ReadValue, Reply, Status, StayVote};
use headwater_ledger::{Erased, Rollback};
use headwater_mutants::with_mutant;

use super::clients::Deed;
use super::*;

const STAYERS: [usize; 2] = [0, 1];
const LOST: usize = 2;
const OUTSIDER: usize = 4;

fn needs(rule: &'static str, script: fn() -> Verdict) {
    script().expect("the script passes with the rule");
    let verdict = with_mutant(rule, script);
    assert!(!matches!(verdict, Some(Ok(()))), "the script does not notice the loss of {rule}");
}

/// Three firms that have saved some payments.
fn opened(change: impl FnOnce(&mut Plan)) -> Verdict<Story> {
    let mut plan = Plan {
        firms: 3,
        group_percent: 0,
        has_asset: false,
        has_crowd: false,
        tower_percent: 0,
        stall_limit_blocks: 10_000,
        checkpoint_transfers: 100_000,
        history_bytes: 4 << 20,
    };
    change(&mut plan);
    let mut story = Story::new(plan, Dice::new(1));
    story.open()?;
    story.pay(1)?;
    Ok(story)
}

impl Story {
    fn run_blocks(&mut self, blocks: u64) -> Verdict {
        self.run_us(blocks * BLOCK_US)
    }

    fn coin_of(&mut self, owner: usize) -> Coin {
        let at = self.clients.coins.iter().rposition(|it| it.owner == owner);
        self.clients.coins.remove(at.expect("it has a coin"))
    }

    /// Each in a snapshot of its own.
    fn pay(&mut self, count: usize) -> Verdict {
        for _ in 0..count {
            let coin = self.coin_of(0);
            self.clients.begin(coin, Deed::PayTo(0));
            while self.clients.open().next().is_some() {
                self.tick()?;
            }
        }
        Ok(())
    }

    fn ask(&mut self, firm: usize, request: Request) -> Verdict<Reply> {
        self.world.tell(firm, Event::Request { ticket: 1 << 40, request });
        self.run_until("the reply", |it| it.world.replies.contains_key(&(1 << 40)))?;
        Ok(self.world.replies.remove(&(1 << 40)).expect("it has come"))
    }

    /// Returns whether a stay has ended the life.
    fn await_end(&mut self) -> Verdict<bool> {
        let life = self.manifest.life();
        self.run_until("the life to end", |it| it.manifest.life() != life || it.is_settled())?;
        Ok(self.manifest.life() != life)
    }

    fn stay(&mut self) -> Verdict {
        self.order(&STAYERS);
        require!(Progress, self.await_end()?, "the stay failed");
        Ok(())
    }

    /// The lost firm alone gets the certificate of a payment, which this returns.
    fn lose_with_a_certificate(&mut self) -> Verdict<Certificate> {
        let (coin, saved) = (self.coin_of(0), self.highest().number());
        self.world.dumb.insert(LOST, false);
        self.clients.begin(coin, Deed::PayTo(1));
        self.run_until("a certificate", |it| it.highest().number() > saved)?;
        self.vanish(LOST);
        Ok(self.highest())
    }

    fn refusal(&mut self, order: StayOrder) -> Verdict<String> {
        match self.ask(0, Request::Stay { order: order.into(), least_snapshot: None })? {
            Reply::Failed(Failure::Amendment(why)) => Ok(why),
            other => broken!(P5, "the order got {other:?}"),
        }
    }
}

#[test]
fn random_stories_keep_the_promises() {
    let found = crate::sweep_with(simulate_stays, 0..12, None, 1);
    assert_eq!(found.failures, BTreeMap::new());
    assert_eq!(simulate_stays(3).fingerprint, simulate_stays(3).fingerprint);
}

#[test]
fn a_certified_round_that_is_shown_too_late_is_undone_and_its_payment_saved_anew() {
    needs("keep-undone-rounds", || {
        let mut story = opened(|_| {})?;
        let hidden = story.lose_with_a_certificate()?;
        story.order(&STAYERS);
        story.run_until("the stay", |it| it.has_ended())?;
        STAYERS.into_iter().for_each(|it| story.show_highest(it));
        story.run_blocks(1)?;
        let db = &story.world.firms[0].process.as_ref().expect("it runs").db;
        assert_eq!(db.certified(), Some(hidden.number()));
        story.await_end()?;
        story.save_again()?;
        story.end()
    });
}

#[test]
fn stayers_sign_again_after_a_contest_in_the_last_block() -> Verdict {
    let mut story = opened(|_| {})?;
    let certificate = story.lose_with_a_certificate()?;
    story.order(&STAYERS);
    story.run_until("the last block", |it| it.blocks_left() == Some(1))?;
    assert!(story.offer_as(LOST, Operation::Contest { certificate: certificate.clone() }));
    assert!(story.await_end()?);
    assert_eq!(story.manifest.beginning().map(|it| it.after), Some(certificate.header.reference()));
    story.save_again()?;
    story.end()
}

#[test]
fn no_stay_is_signed_before_the_close_is_final() {
    needs("sign-a-stay-early", || {
        let mut story = opened(|_| {})?;
        story.vanish(LOST);
        story.stay()
    });
}

#[test]
fn no_stay_goes_on_without_what_was_saved_though_every_contest_fails() {
    needs("stay-below-what-was-saved", || {
        let mut story = opened(|_| {})?;
        story.pay(3)?;
        story.vanish(LOST);
        story.world.sole_guard = Some(LOST);
        let (head, by) = (story.manifest.life(), story.world.firms[LOST].keys.funds.public());
        story.offer_as(LOST, Operation::Close { head, by, certificate: None });
        story.order(&STAYERS);
        story.run_until("the window to end", |it| it.blocks_left() == Some(0))?;
        story.world.sole_guard = None;
        assert!(!story.await_end()?);
        Ok(())
    });
}

#[test]
fn a_node_with_an_old_disk_signs_no_stay_until_it_has_heard_its_watchtower() {
    needs("stay-before-the-watchtower", || {
        let mut story = opened(|it| it.tower_percent = 100)?;
        let old = STAYERS.map(|it| story.world.firms[it].disk.copy());
        story.pay(3)?;
        story.vanish(LOST);
        story.world.firms[0].tower.iter_mut().for_each(|it| it.is_down = true);
        // The others hide the later snapshots.
        story.world.firms[1..].iter_mut().for_each(|it| it.tower = None);
        STAYERS.into_iter().zip(old).for_each(|(firm, disk)| story.restore(firm, disk));
        story.clients.answered_for.clear();
        story.order(&STAYERS);
        story.await_end()?;
        require!(P1, story.votes.is_empty(), "it would go on without what it had saved");
        Ok(())
    });
}

#[test]
fn no_stay_is_signed_without_the_state_to_go_on_from() {
    needs("stay-without-the-state", || {
        let mut story = opened(|_| {})?;
        story.vanish(LOST);
        STAYERS.into_iter().for_each(|firm| story.restore(firm, FakeDisk::new(1)));
        story.clients.answered_for.clear();
        story.order(&STAYERS);
        require!(P5, !story.await_end()?, "a head that nobody can run went on");
        Ok(())
    });
}

#[test]
fn a_node_goes_on_only_once_the_stay_is_final() {
    needs("go-on-before-final", || {
        let mut story = opened(|_| {})?;
        story.stay()
    });
}

#[test]
fn a_firm_that_is_left_out_is_paid_and_does_not_follow() {
    needs("follow-any-stay", || {
        let mut story = opened(|_| {})?;
        story.stay()?;
        story.save_again()?;
        story.end()
    });
}

#[test]
fn a_close_that_is_ordered_after_the_signature_closes_the_next_life() {
    needs("a-stay-forgets-a-close", || {
        let mut story = opened(|_| {})?;
        story.vanish(LOST);
        story.order(&STAYERS);
        story.run_until("the signatures", |it| it.blocks_left() == Some(5))?;
        assert_eq!(story.ask(0, Request::Close)?, Reply::Accepted);
        assert!(story.await_end()? && !story.await_end()?);
        story.judge()
    });
}

#[test]
fn a_backup_from_the_window_does_not_close_the_next_life() {
    needs("closes-outlive-a-stay", || {
        let mut story = opened(|_| {})?;
        story.order(&STAYERS);
        story.run_until("the window", |it| it.blocks_left() == Some(5))?;
        let backup = story.world.firms[0].disk.copy();
        story.await_end()?;
        story.save_again()?;
        story.restore(0, backup);
        story.save_again()?;
        story.end()
    });
}

#[test]
fn a_view_of_the_life_before_does_not_close_the_next() {
    needs("heed-another-lifes-view", || {
        let mut story = opened(|_| {})?;
        story.stay()?;
        story.save_again()?;
        story.world.stop(0);
        story.world.start(0);
        let (head, fuel) = (story.manifest.head_id(), story.world.firms[0].keys.fuel.public());
        story
            .world
            .show_view(0, &ViewQuery { head, fuel, events_after: u64::MAX, known_final: None });
        story.save_again()
    });
}

#[test]
fn a_pending_transfer_whose_coin_was_paid_out_is_rejected() {
    needs("paid-out-inputs-wait-for-ever", || {
        let mut story = opened(|_| {})?;
        story.vanish(LOST);
        let coin = story.coin_of(OUTSIDER);
        let id = story.clients.begin(coin, Deed::PayTo(0));
        story.run_blocks(8)?;
        story.stay()?;
        story.save_again()?;
        assert_eq!(story.clients.ended[&id], Answer::Rejected(Rejection::OwnerLeft));
        story.end()
    });
}

#[test]
fn pages_that_are_left_are_paid_in_a_later_life_though_history_expires() {
    needs("forget-earlier-pages", || {
        let mut story = opened(|it| (it.checkpoint_transfers, it.history_bytes) = (1, 96 << 10))?;
        story.pay(100)?;
        story.vanish(LOST);
        story.world.pays_no_pages = true;
        story.stay()?;
        for _ in 0..3 {
            story.fund()?;
            story.pay(100)?;
            for process in story.world.firms.iter().flat_map(|it| &it.process) {
                process.db.expire_history(u64::MAX, 1);
            }
        }
        STAYERS.into_iter().for_each(|it| story.world.lose_power(it));
        story.world.pays_no_pages = false;
        let outsider = story.clients.address(OUTSIDER);
        story.run_until("the page", |it| it.world.ledger.balance(&outsider) > 0)
    });
}

#[test]
fn an_order_needs_a_majority_the_funds_keys_consent_and_fuel() {
    needs("stay-without-fuel", || {
        let mut story = opened(|_| {})?;
        let sound = story.order_for(0, &STAYERS);
        for (order, why) in [
            (story.order_for(0, &[0]), "over half"),
            (story.order_for(0, &[1, 2]), "has not consented"),
            (story.order_for(1, &STAYERS), "has not consented"),
            (StayOrder { stayers: Stayers(vec![0, 2]), ..sound.clone() }, "has not consented"),
            (StayOrder { stayers: Stayers(vec![0, 9]), ..sound.clone() }, "places"),
            (StayOrder { manifest: Default::default(), ..sound.clone() }, "another manifest"),
        ] {
            assert!(story.refusal(order)?.contains(why), "{why}");
        }
        story.world.stop(0);
        let (key, reserve) =
            (testkit::key("little fuel", 0), reserve_amount(&story.manifest.terms));
        story.world.ledger.faucet(&[Entry::new(reserve / 2, address(&key)); 3]).expect("a grant");
        story.world.firms[0].keys.fuel = key;
        story.run_blocks(2 * FINALITY_BLOCKS)?;
        assert!(story.refusal(sound)?.contains("a new reserve"));
        assert_eq!(story.blocks_left(), None);
        Ok(())
    });
}

#[test]
fn a_false_signature_delays_no_exit() -> Verdict {
    let mut story = opened(|_| {})?;
    story.vanish(LOST);
    story.order(&STAYERS);
    story.orders.remove(&1);
    story.run_until("the window", |it| it.blocks_left() == Some(5))?;
    let (_, first) =
        story.on_ledger().next_life(&story.manifest, &story.orders[&0].stayers).expect("a stay");
    let (signature, consent) =
        (first.signed_by(&story.world.firms[1].keys.head), story.orders[&0].consent);
    let message = Message::Stay(StayVote { first: first.hash(), signature, consent }.into());
    let link = story.world.firms[0].process.iter().flat_map(|it| it.links.keys()).next().copied();
    story.world.tell(0, Event::Message { link: link.expect("a link"), message });
    assert_eq!(story.run_blocks(1).map_err(|it| it.promise), Err(crate::Promise::Blame));
    story.world.sole_guard = Some(0);
    story.run_until("the window to end", |it| it.blocks_left() == Some(0))?;
    story.run_blocks(1)?;
    assert!(story.has_ended() && !story.await_end()?);
    story.judge()
}

#[test]
fn an_old_disk_with_the_new_manifest_blames_nobody_for_an_undone_certificate() {
    needs("blame-for-undone-certificates", || {
        let mut story = opened(|_| {})?;
        let backup = story.world.firms[0].disk.copy();
        story.lose_with_a_certificate()?;
        story.stay()?;
        story.away.clear();
        story.save_again()?;
        story.restore(0, backup);
        story.world.firms[0].manifest = story.manifest.clone();
        story.world.start(0);
        story.save_again()
    });
}

#[test]
fn an_order_that_an_amendment_would_defeat_closes_nothing() {
    needs("order-a-stay-while-announced", || {
        let mut story = opened(|_| {})?;
        story.propose();
        story.run_until("the announcement", |it| it.on_ledger().announced().is_some())?;
        story.vanish(LOST);
        story.run_blocks(2)?;
        assert!(story.refusal(story.order_for(0, &STAYERS))?.contains("has been announced"));
        Ok(())
    });
}

#[test]
fn a_deposit_that_a_rollback_has_dropped_stays_with_its_payer_and_is_not_refunded_too() {
    needs("refund-a-dropped-deposit", || {
        let mut story = opened(|_| {})?;
        let deposit = story.deposit(&[0], Asset::COIN);
        story.run_until("the deposit", |it| it.world.ledger.deposit(&deposit).is_some())?;
        story.world.ledger.roll_back(&Rollback::new(2, Erased::Drop)).expect("it is not final");
        story.vanish(LOST);
        story.stay()?;
        story.save_again()?;
        story.end()
    });
}

impl Story {
    fn status(&mut self, firm: usize) -> Verdict<Status> {
        match self.ask(firm, Request::Status)? {
            Reply::Status(status) => Ok(*status),
            other => broken!(Progress, "the status is {other:?}"),
        }
    }

    /// The firm that is left out runs all along.
    fn leave_out(&mut self) -> Verdict {
        self.stay()?;
        self.run_blocks(2)?;
        let condition = self.status(LOST)?.condition;
        require!(Progress, condition == Condition::PaidOut, "it is {condition:?}");
        Ok(())
    }
}

#[test]
fn a_firm_that_is_left_out_says_so_also_after_a_restart() {
    let story = || {
        let mut story = opened(|_| {})?;
        story.leave_out()?;
        story.world.lose_power(LOST);
        story.run_blocks(3)?;
        let status = story.status(LOST)?;
        assert_eq!((status.condition, status.exit_amount), (Condition::PaidOut, 2 * COIN));
        assert_eq!(status.stay.map(|it| it.signed_by), Some(STAYERS.into()));
        Ok(())
    };
    needs("stay-closing-when-left-out", story);
    needs("log-a-stay-as-the-end", story);
}

#[test]
fn a_group_that_is_left_out_says_so_too() {
    needs("stay-closing-when-left-out", || {
        let mut story = opened(|it| it.group_percent = 100)?;
        story.leave_out()?;
        story.run_blocks(3)?;
        let status = story.status(LOST)?;
        assert_eq!((status.condition, status.exit_amount), (Condition::PaidOut, 2 * COIN));
        Ok(())
    });
}

#[test]
fn a_firm_that_is_left_out_rejects_nothing_that_a_stayer_can_save() {
    needs("reject-when-left-out", || {
        let mut story = opened(|_| {})?;
        story.leave_out()?;
        let coin = story.coin_of(0);
        STAYERS.into_iter().for_each(|it| story.vanish(it));
        let id = story.clients.begin(coin, Deed::PayTo(1));
        story.run_blocks(20)?;
        assert_eq!(story.ask(LOST, Request::Lookup { id })?, Reply::Lookup(Answer::Unknown));
        story.away.clear();
        story.save_again()?;
        story.end()
    });
}

#[test]
fn a_firm_that_is_left_out_shows_no_balance_but_its_own() {
    needs("read-when-left-out", || {
        let mut story = opened(|_| {})?;
        story.leave_out()?;
        let mut total = |it: usize| {
            let (owner, asset) = (story.clients.address(it).owner, Default::default());
            story.ask(LOST, Request::OwnerTotal { owner, asset })
        };
        assert!(
            matches!(total(LOST)?, Reply::Read { value: ReadValue::OwnerTotal(it), .. } if it == 2 * COIN)
        );
        assert_eq!(total(0)?, Reply::Failed(Failure::LeftOut));
        let [own, other] = [LOST, 0].map(|it| story.clients.address(it).owner);
        assert!(matches!(story.ask(LOST, Request::BarrierOf { owner: own })?, Reply::Read { .. }));
        for barrier in [Request::Barrier, Request::BarrierOf { owner: other }] {
            assert_eq!(story.ask(LOST, barrier)?, Reply::Failed(Failure::LeftOut));
        }
        Ok(())
    });
}

#[test]
fn a_firm_that_is_left_out_fails_a_read_that_was_waiting() {
    needs("read-when-left-out", || {
        let mut story = opened(|_| {})?;
        story.vanish(LOST);
        story.stay()?;
        story.away.clear();
        story.world.start(LOST);
        let (owner, asset) = (story.clients.address(0).owner, Default::default());
        let reply = story.ask(LOST, Request::OwnerTotal { owner, asset })?;
        assert_eq!(reply, Reply::Failed(Failure::LeftOut));
        Ok(())
    });
}

#[test]
fn a_firm_that_is_left_out_pays_pages_from_its_reserve() {
    needs("keep-a-reserve-when-left-out", || {
        let mut story = opened(|_| {})?;
        story.world.stop(LOST);
        let (key, reserve) = (testkit::key("a reserve", 0), reserve_amount(&story.manifest.terms));
        story.world.ledger.faucet(&[Entry::new(reserve / 3, address(&key)); 3]).expect("a grant");
        story.world.firms[LOST].keys.fuel = key;
        story.vanish(LOST);
        story.world.pays_no_pages = true;
        story.stay()?;
        (story.away, story.world.pays_no_pages, story.world.sole_guard) =
            ([].into(), false, Some(LOST));
        let outsider = story.clients.address(OUTSIDER);
        story.run_until("the page", |it| it.world.ledger.balance(&outsider) > 0)
    });
}

#[test]
fn a_close_that_is_ordered_on_a_new_disk_closes_the_life_that_the_old_one_signed() {
    needs("a-lost-disk-forgets-a-close", || {
        let mut story = opened(|_| {})?;
        story.vanish(LOST);
        story.order(&STAYERS);
        story.run_until("the stay", |it| it.has_ended())?;
        story.order(&[]);
        story.restore(0, FakeDisk::new(1));
        story.run_blocks(2)?;
        assert_eq!(story.ask(0, Request::CloseFrom { least_snapshot: 0 })?, Reply::Accepted);
        assert!(story.await_end()? && !story.await_end()?);
        story.judge()
    });
}

#[test]
fn each_status_shows_who_has_ordered_which_stay() -> Verdict {
    let mut story = opened(|_| {})?;
    story.orders = [(0, story.order_for(0, &STAYERS)), (2, story.order_for(2, &[1, 2]))].into();
    story.run_blocks(2 * FINALITY_BLOCKS)?;
    let shown = |story: &mut Story, firm| {
        let stay = story.status(firm)?.stay.expect("it has heard of one");
        let lists = stay.lists.into_iter().map(|it| (it.stayers, it.ordered_by));
        Ok((Vec::from_iter(lists), stay.signed_by))
    };
    let rival = (vec![1, 2], vec![2]);
    assert_eq!(shown(&mut story, 1)?, (vec![(vec![0, 1], vec![0]), rival.clone()], vec![]));
    story.orders.insert(1, story.order_for(1, &STAYERS));
    assert_eq!(story.ask(2, Request::Close)?, Reply::Accepted);
    story.run_blocks(2)?;
    assert_eq!(shown(&mut story, 0)?, (vec![(vec![0, 1], vec![0, 1])], vec![0, 1]));
    assert!(story.await_end()?);
    story.save_again()?;
    let status = story.status(0)?;
    let paid_out = vec![story.clients.address(LOST).owner];
    assert_eq!(
        (status.stay, status.life.map(|it| (it.stays, it.paid_out))),
        (None, Some((1, paid_out)))
    );
    Ok(())
}

#[test]
fn a_groups_close_ends_with_its_life() {
    needs("a-proposed-close-outlives-a-stay", || {
        let mut story = opened(|it| it.group_percent = 100)?;
        story.lose_with_a_certificate()?;
        story.stay()?;
        story.save_again()?;
        story.end()
    });
}

#[test]
fn a_leaders_stay_takes_the_fuel_from_its_followers_earlier_settle() -> Verdict {
    let mut story = opened(|it| it.group_percent = 100)?;
    story.vanish(LOST);
    story.order(&STAYERS);
    story.run_until("the last block", |it| it.blocks_left() == Some(1))?;
    story.world.late_viewers = STAYERS.iter().flat_map(|&it| story.world.voice_of(it)).collect();
    assert!(story.await_end()?);
    Ok(())
}

#[test]
fn a_node_that_was_away_at_the_order_signs_the_stay_once_it_leads() {
    needs("image-without-the-stay", || {
        let mut story = opened(|it| it.group_percent = 100)?;
        let leader = story.world.voice_of(0);
        let late =
            story.world.nodes_of(0).into_iter().find(|&it| Some(it) != leader).expect("a follower");
        story.vanish(LOST);
        story.away.insert(0);
        story.world.lose_power(late);
        story.order(&STAYERS);
        story.run_until("the orders", |it| it.accepted.len() == STAYERS.len())?;
        story.away.remove(&0);
        story.run_blocks(3)?;
        story.run_until("its turn", |it| {
            let others = it.world.voice_of(0).filter(|&node| node != late);
            others.into_iter().for_each(|node| it.world.lose_power(node));
            it.world.voice_of(0) == Some(late)
        })?;
        require!(
            Progress,
            story.status(late)?.stay.is_some_and(|it| it.lists[0].ordered_by.contains(&0)),
            "it has no order"
        );
        require!(Progress, story.await_end()?, "the stay failed");
        story.save_again()
    });
}

#[test]
fn offers_of_those_who_were_paid_out_go_and_offers_to_them_can_be_taken_back() {
    for rule in ["paid-out-entries-stay", "paid-out-keys-still-link", "pay-paid-out-keys"] {
        needs(rule, || {
            let mut story = opened(|it| it.has_asset = true)?;
            for (maker, taker) in [(LOST, 1), (0, LOST)] {
                let coin = story.coin_of(maker);
                story.clients.begin(coin, Deed::OfferTo(taker));
            }
            story.run_until("the offers", |it| it.clients.open().next().is_none())?;
            story.vanish(LOST);
            let deeds = [
                (LOST, Deed::EndOffer { by: 1 }),
                (0, Deed::EndOffer { by: LOST }),
                (0, Deed::OfferTo(LOST)),
            ];
            let ids = deeds.map(|(owner, deed)| {
                let coin = story.coin_of(owner);
                story.clients.begin(coin, deed)
            });
            story.run_blocks(20)?;
            story.stay()?;
            story.run_until("the answers", |it| it.clients.open().next().is_none())?;
            let whys = [Rejection::OwnerLeft, Rejection::OwnerLeft, Rejection::PayeeLeft];
            assert_eq!(ids.map(|it| story.clients.ended[&it]), whys.map(Answer::Rejected));
            let at = story.clients.coins.iter().position(|it| it.taker == Some(LOST));
            let offered = story.clients.coins.remove(at.expect("its maker still has it"));
            story.clients.begin(offered, Deed::EndOffer { by: 0 });
            story.save_again()?;
            story.end()
        });
    }
}

#[test]
fn a_lost_firms_list_and_two_pages_are_paid_after_the_stay() -> Verdict {
    let mut story = opened(|it| (it.has_crowd, it.has_asset) = (true, true))?;
    (story.world.pays_no_lists, story.world.pays_no_pages) = ((0..3).collect(), true);
    let coin = story.coin_of(LOST);
    story.clients.begin(coin, Deed::WithdrawInAList);
    story.run_until("the list", |it| !it.on_ledger().lists.is_empty())?;
    story.vanish(LOST);
    story.stay()?;
    story.save_again()?;
    assert_eq!(story.on_ledger().lists.len(), 1);
    story.world.pays_no_lists.clear();
    story.end()
}

#[test]
fn a_new_disk_that_lacks_its_lifes_newest_manifest_blames_no_mate() {
    needs("blame-a-later-manifest", || {
        let mut story = opened(|it| (it.group_percent, it.checkpoint_transfers) = (100, 1))?;
        story.vanish(LOST);
        story.stay()?;
        story.save_again()?;
        story.amend()?;
        let node =
            story.world.nodes_of(0).into_iter().find(|&it| story.world.voice_of(0) != Some(it));
        story.restore(node.expect("a follower"), FakeDisk::new(1));
        story.run_blocks(20)?;
        story.end()
    });
}

#[test]
fn a_node_that_is_given_a_life_which_the_ledger_lacks_says_so() -> Verdict {
    let (mut elsewhere, mut story) = (opened(|_| {})?, opened(|_| {})?);
    elsewhere.stay()?;
    story.world.lose_power(0);
    story.world.firms[0].manifest = elsewhere.manifest;
    story.world.start(0);
    story.run_blocks(3)?;
    assert!(story.status(0)?.obstacle.is_some_and(|it| it.contains("follows a stay")));
    Ok(())
}

#[test]
fn an_old_disk_takes_no_undone_round_back_out_of_its_logs_files() -> Verdict {
    let mut story = opened(|_| {})?;
    let backup = story.world.firms[0].disk.copy();
    story.lose_with_a_certificate()?;
    story.stay()?;
    // The old disk fetches that round from the lost firm, before it has seen the ledger.
    story.away.clear();
    story.save_again()?;
    story.stay()?;
    story.save_again()?;
    story.vanish(1);
    story.restore(0, backup);
    story.world.start(0);
    story.run_blocks(10)?;
    story.away.clear();
    story.save_again()?;
    story.end()
}
