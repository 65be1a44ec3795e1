//! How long 400 heads take to leave when all are closed stale, at once or in two waves.
//!
//! `docs/operate/mass-exit.md` has these figures. `--no-capture` prints them.

use headwater_format::Phase;

use crate::world::World;

const HEADS: usize = 400;
const WINDOW: u64 = 60;

/// The blocks past the window that the slowest head takes, from its close's offer to its `Settle`.
///
/// The last `late` heads close `lag` blocks after the rest. With `has_liars`, each guard is shown a
/// higher certificate whenever the ledger has its last one, and so contests in every stage.
fn blocks_past_window(late: usize, lag: u64, has_liars: bool) -> u64 {
    let mut world = World::with_window(HEADS, WINDOW);
    let start_of = |head: usize| if head < HEADS - late { 0 } else { lag };
    let (mut leaving, mut slowest) = (Vec::from_iter(0..HEADS), 0);
    let mut owed = vec![0; HEADS];
    world.heads.iter_mut().for_each(|head| head.leave_only(usize::MAX));
    for block in 0..lag + 3 * WINDOW {
        for &index in &leaving {
            let on_ledger = world.ledger.head(world.heads[index].script.id).unwrap();
            let head = &mut world.heads[index];
            if block == start_of(index) {
                let stale = head.certify();
                owed[index] = head.certify().number();
                head.leave_only(1);
                world.close_stale(index, stale);
            } else if let Phase::Closed { blocks_left: 4.., .. } = on_ledger.phase
                && has_liars
                && on_ledger.certificate == head.best
            {
                owed[index] = head.certify().number();
            }
        }
        world.step();
        leaving.retain(|&index| {
            let on_ledger = world.ledger.head(world.heads[index].script.id).unwrap();
            let is_settled = matches!(on_ledger.phase, Phase::Settled { .. });
            if is_settled {
                assert_eq!(on_ledger.certificate.number(), owed[index]);
                world.heads[index].leave_only(usize::MAX);
                slowest = slowest.max(block + 1 - start_of(index));
            }
            !is_settled
        });
        if leaving.is_empty() {
            return slowest - WINDOW;
        }
    }
    panic!("{} heads have not settled", leaving.len());
}

#[test]
fn heads_that_close_at_once_wait_only_for_each_others_full_blocks() {
    assert_eq!([false, true].map(|has_liars| blocks_past_window(0, 0, has_liars)), [4, 7]);
}

#[test]
fn the_worst_two_waves_begin_each_others_runs_again() {
    assert_eq!(blocks_past_window(300, 47, false), 16);
    assert_eq!(blocks_past_window(100, 2, true), 31);
}

#[test]
#[ignore = "it runs 600 mass exits"]
fn no_two_waves_are_slower_than_those() {
    let worst = |has_liars| {
        let of_size = |late| {
            let of_lag = |lag| (blocks_past_window(late, lag, has_liars), late, lag);
            let worst = (1..=WINDOW).map(of_lag).max().unwrap();
            println!("liars {has_liars}: (blocks, late heads, lag) = {worst:?}");
            worst.0
        };
        let sizes = [1, 100, 200, 300, 399];
        std::thread::scope(|scope| {
            let threads = sizes.map(|late| scope.spawn(move || of_size(late)));
            threads.map(|it| it.join().unwrap()).into_iter().max().unwrap()
        })
    };
    assert_eq!([false, true].map(worst), [16, 31]);
}
