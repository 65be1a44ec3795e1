//! One member's processor is slow, and clients offer as much as it can run, or more. They come
//! through the API's own rule of admission. Times are virtual.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;
use std::time::{Duration, Instant};

use headwater_format::{Answer, Refusal, Transfer};
use headwater_head::{Request, Ticket};
use headwater_server::{Admission, Saved, Seats};
use headwater_sim::{Damage, FIRST_LOAD_SEED, Fault, Lie, Processor, Setup, Verdict, World};

use crate::mutants::{assert_script_catches, assert_seeds_from_catch};
use crate::script::Script;
use crate::seeds::assert_pass_and_reach;

const SECOND_US: u64 = 1_000_000;
const STEP_US: u64 = 2_000;
const SLOW: usize = 1;
const NEAR_US: u64 = 1_500;
const FAR_US: u64 = 30_000;
const BUSY: Answer = Answer::Refused(Refusal::Busy);

/// All of one member's. They come back when they are told to.
struct Clients {
    admission: Admission,
    epoch: Instant,
    last: Option<Transfer>,
    /// With when each lot was sent, and its last ticket.
    open: VecDeque<(u64, Ticket, Seats)>,
    returning: BTreeMap<u64, usize>,
    saved: usize,
}

#[derive(Debug, Default)]
struct Figures {
    saved: u64,
    refused: usize,
    longest_wait_us: u64,
}

struct Trial {
    world: World,
    clients: Clients,
}

impl Trial {
    /// The clients are member 0's.
    fn new(setup: Setup, processor: Processor) -> Verdict<Self> {
        let mut setup = Setup { hiccup_us: 0, ..setup }.with_load();
        (setup.terms.checkpoint_transfers, setup.store) = (1_000_000, Default::default());
        let mut world = World::funded(setup, 1)?;
        // Members time their links meanwhile.
        world.run_us(SECOND_US)?;
        world.nodes[SLOW].processor = Some(processor);
        let (epoch, (last, open, returning, saved)) = (Instant::now(), Default::default());
        let admission = Admission::new(world.setup.tuning, epoch);
        Ok(Self { world, clients: Clients { admission, epoch, last, open, returning, saved } })
    }

    fn offer(&mut self, per_second: u64, for_us: u64) -> Verdict<Figures> {
        let (Self { world, clients }, mut figures) = (self, Figures::default());
        for step in 0..for_us / STEP_US {
            let now_us = world.now_us();
            let now = clients.epoch + Duration::from_micros(now_us);
            let due = |step| (step * STEP_US * per_second / SECOND_US) as usize;
            let later = clients.returning.split_off(&now_us);
            let back: usize = std::mem::replace(&mut clients.returning, later).values().sum();
            let offered = due(step + 1) - due(step) + back;
            let saved = Saved { snapshot: world.saved(), transfers: clients.saved };
            let seats = clients.admission.admit(repeat_n(200, offered), false, saved, now);
            let refused = offered - seats.count();
            if let Some(wait) = clients.admission.advise(repeat_n(BUSY, refused), now) {
                *clients.returning.entry(now_us + wait.as_micros() as u64).or_default() += refused;
                figures.refused += refused;
            }
            if seats.count() > 0 {
                let tickets = world.send_chain(0, &mut clients.last, seats.count());
                clients.open.push_back((now_us, tickets[tickets.len() - 1], seats));
            }
            world.run_us(STEP_US)?;
            while let Some((sent_us, ticket, seats)) =
                clients.open.pop_front_if(|it| world.outcome(it.1).is_some())
            {
                assert!(matches!(world.outcome(ticket), Some(Answer::Saved { .. })));
                clients.saved += seats.count();
                figures.saved += seats.count() as u64;
                figures.longest_wait_us = figures.longest_wait_us.max(world.now_us() - sent_us);
            }
        }
        Ok(figures)
    }

    /// Nobody but the slow member may be named, by any honest one.
    fn assert_no_blame(&mut self) -> Verdict {
        for node in 0..self.world.setup.members - self.world.setup.liars {
            let status = self.world.status_of(node)?;
            assert_eq!(status.owed, []);
            let slowness = status.slowness;
            assert!(
                slowness.as_ref().is_none_or(|it| it.members == [SLOW]),
                "{node}: {slowness:?}"
            );
        }
        Ok(())
    }
}

/// With rounds of any size it could run 1,000 a second, and is offered 80% of that. Rounds must then
/// be 25 ms apart.
fn keeps_up(setup: Setup, lie: Option<Lie>, most_us: u64) -> Verdict {
    let mut trial = Trial::new(setup, Processor::new(5_000, 1_000))?;
    if let Some(lie) = lie {
        trial.world.inject(Fault::Lie { head: 0, lie, victims: u16::MAX })?;
    }
    trial.offer(800, 3 * SECOND_US)?;
    let figures = trial.offer(800, 2 * SECOND_US)?;
    assert!(figures.refused == 0 && figures.longest_wait_us < most_us, "{figures:?}");
    trial.assert_no_blame()
}

#[test]
fn a_wait_lasts_a_few_of_a_slow_members_rounds_and_not_all_that_may_be_open() {
    assert_script_catches("seal-without-pause", || {
        keeps_up(Setup { delay_us: NEAR_US, ..Setup::default() }, None, 250_000)
    });
}

#[test]
fn between_sites_it_lasts_those_and_the_way_there_and_back() {
    assert_script_catches("keep-the-tick-when-behind", || {
        keeps_up(Setup { delay_us: FAR_US, ..Setup::default() }, None, 400_000)
    });
}

#[test]
fn a_liar_that_seals_far_ahead_does_not_keep_rounds_small() {
    assert_script_catches("join-any-round-at-once", || {
        let setup = Setup { delay_us: NEAR_US, liars: 1, ..Setup::default() };
        keeps_up(setup, Some(Lie::RaceAhead), 400_000)
    });
}

#[test]
fn nor_can_it_put_a_burst_of_empty_rounds_ahead_of_a_transfer() {
    assert_script_catches("open-any-number-of-rounds", || {
        let setup = Setup { delay_us: NEAR_US, liars: 1, ..Setup::default() };
        let mut trial = Trial::new(setup, Processor::new(5_000, 0))?;
        trial.world.inject(Fault::Lie { head: 0, lie: Lie::RaceAhead, victims: u16::MAX })?;
        let figures = trial.offer(500, SECOND_US / 2)?;
        assert!(figures.longest_wait_us < 100_000, "{figures:?}");
        trial.assert_no_blame()
    });
}

/// It seals all that it may have signed at once, and holds nothing until the ledger has those.
#[test]
fn a_member_that_loses_its_disk_while_rounds_queue_gets_them_all_sealed() -> Verdict {
    let setup = Setup { delay_us: NEAR_US, towers: 3, ..Setup::default() };
    let mut trial = Trial::new(setup, Processor::new(600_000, 0))?;
    trial.offer(500, SECOND_US / 2)?;
    let world = &mut trial.world;
    world.nodes[SLOW].processor = Some(Processor::new(20_000, 0));
    (0..3).for_each(|node| world.crash(node, true));
    world.inject_for(Fault::LoseData { node: 0, damage: Damage::Wipe }, 1_000)?;
    (1..3).try_for_each(|node| world.start(node))?;
    world.run_blocks(60)?;
    world.trade(3)?;
    trial.assert_no_blame()
}

#[test]
fn no_headway_is_left_once_the_slow_member_has_caught_up() {
    assert_script_catches("keep-a-headway-when-level", || {
        let mut trial = Trial::new(Setup::default(), Processor::new(100_000, 0))?;
        trial.offer(500, SECOND_US)?;
        trial.world.nodes[SLOW].processor = None;
        trial.offer(500, SECOND_US)?;
        let figures = trial.offer(500, SECOND_US / 2)?;
        assert!(figures.longest_wait_us < 10_000, "{figures:?}");
        Ok(())
    });
}

#[test]
fn a_member_that_is_behind_runs_one_round_after_another_with_no_pause() {
    assert_script_catches("run-rounds-one-by-one", || {
        let setup = Setup { delay_us: NEAR_US, ..Setup::default() };
        let mut trial = Trial::new(setup, Processor::new(2_000, 1_000).waking_in(10_000))?;
        trial.offer(850, 3 * SECOND_US)?;
        let figures = trial.offer(850, 2 * SECOND_US)?;
        assert!(figures.longest_wait_us < 250_000, "{figures:?}");
        Ok(())
    });
}

#[test]
fn but_none_after_the_heads_last() {
    assert_script_catches("queue-behind-any-header", || {
        // Between sites, later rounds are sealed before any member has run the last.
        let setup = Setup { delay_us: FAR_US, ..Setup::default() };
        let mut trial = Trial::new(setup, Processor::new(50_000, 0))?;
        trial.offer(500, SECOND_US / 5)?;
        let Trial { mut world, mut clients } = trial;
        (0..3).for_each(|node| _ = world.ask(node, Request::End));
        for _ in 0..100 {
            world.send_chain(0, &mut clients.last, 1);
            world.run_us(STEP_US)?;
        }
        world.await_payouts(0)?;
        assert_eq!(world.heads[0].highest_signed[SLOW], world.saved());
        world.finish()
    });
}

#[test]
fn and_it_logs_them_in_order_whichever_is_reported_first() {
    assert_seeds_from_catch(FIRST_LOAD_SEED, "take-rounds-as-they-end");
}

/// It can run 3,000 a second.
fn overloaded(delay_us: u64, times: u64) -> Verdict {
    let setup = Setup { members: 2, delay_us, ..Setup::default() };
    let mut trial = Trial::new(setup, Processor::new(1_000, 333))?;
    trial.offer(1_000, 2 * SECOND_US)?;
    trial.offer(3_000 * times, 2 * SECOND_US)?;
    trial.offer(3_000 * times, 4 * SECOND_US)?;
    let (during, drain) = (trial.offer(3_000 * times, SECOND_US)?, trial.offer(0, 2 * SECOND_US)?);
    assert!(during.saved >= 2_700 && drain.saved >= 2 * 2_700, "{during:?} {drain:?}");
    assert!(during.longest_wait_us < 700_000 + 4 * delay_us, "{during:?}");
    trial.assert_no_blame()
}

#[test]
fn an_overload_and_its_drain_keep_the_head_busy_and_the_queue_short() {
    assert_script_catches("admit-any-queue", || overloaded(NEAR_US, 2));
}

#[test]
fn so_they_do_where_distance_alone_takes_longer_than_that_queue() {
    assert_script_catches("admit-as-if-near", || overloaded(200_000, 2));
}

#[test]
fn an_overloads_rounds_are_so_short_that_no_second_falls_behind_wherever_it_begins() {
    const SLICES_PER_SECOND: u64 = 50;
    assert_script_catches("let-a-round-gather-the-queue", || {
        let setup = Setup { members: 2, delay_us: NEAR_US, ..Setup::default() };
        let mut trial = Trial::new(setup, Processor::new(1_000, 333))?;
        trial.offer(1_000, 2 * SECOND_US)?;
        trial.offer(6_000, 6 * SECOND_US)?;
        let slice = |_| Ok(trial.offer(6_000, SECOND_US / SLICES_PER_SECOND)?.saved);
        let saved = (0..3 * SLICES_PER_SECOND).map(slice).collect::<Verdict<Vec<_>>>()?;
        let seconds = saved.windows(SLICES_PER_SECOND as usize).map(|it| it.iter().sum::<u64>());
        assert!(seconds.min() >= Some(2_700), "{saved:?}");
        trial.assert_no_blame()
    });
}

#[test]
fn a_distant_member_that_is_always_behind_names_itself() {
    assert_script_catches("overlook-own-backlog", || {
        // Each of its rounds ends while a peer's hold on an earlier one is on its way.
        let setup = Setup { members: 2, delay_us: 200_000, ..Setup::default() };
        let mut trial = Trial::new(setup, Processor::new(1_000, 2_000))?;
        trial.offer(550, 12 * SECOND_US)?;
        assert_eq!(trial.world.status_of(SLOW)?.slowness.map(|it| it.members), Some(vec![SLOW]));
        Ok(())
    });
}

#[test]
fn the_first_seeds_with_slow_members_keep_every_promise() {
    let paths = ["rounds queued at a slow member", "lie: raced ahead"];
    assert_pass_and_reach(FIRST_LOAD_SEED..FIRST_LOAD_SEED + 100, &paths);
}
