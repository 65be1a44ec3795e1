//! Tries every play of a cheat against [`decide`], in the ledger's own [`Window`].
//!
//! The cheat owns all sources, so it chooses when the guard gets each certificate. It contests with
//! any certificate, buys blocks, and rolls back up to 10 blocks whenever two have come since the last
//! rollback. The guard may be away until the run begins, and may miss the block after a rollback.
//!
//! Certificates matter only by their order. So they are kept as 0, 2, 4 and so on, an odd number is
//! a new one in between, and the cheat never runs out of them. In some games it has two chains of them.
//! Once the ledger has one of either, it refuses the other's.

use std::collections::HashSet;

use headwater_format::limits::{FINALITY_BLOCKS, MIN_WINDOW_BLOCKS};
use headwater_format::{RUN_BEGINS_AT, RUN_ENDS_AT, Rank, Terms};
use headwater_ledger::Window;
use headwater_mutants::with_mutant;

use super::{LAST_STAGE_AT, Moment, Pick, Ranked, Stage, decide};
use crate::RESERVE_DISPUTES;

const SPARED_BLOCKS: u8 = 2;

/// The one with which the head was closed is on both chains.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Numbered {
    number: u8,
    chain: Option<u8>,
}

impl Numbered {
    fn on(chain: usize, number: u8) -> Self {
        Self { number, chain: Some(chain as u8) }
    }

    fn accepts(self, next: Self) -> bool {
        next.number > self.number && self.chain.is_none_or(|it| next.chain == Some(it))
    }

    fn chain(self) -> usize {
        self.chain.unwrap_or(0).into()
    }
}

impl Ranked for Numbered {
    fn rank(&self) -> Rank {
        Rank { edition: 0, number: self.number.into() }
    }
}

/// The head settles at least as high as the best certificate of its chain that the guard had at some
/// moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Promise {
    /// At the close, though it leaves after one block, if no flood or rollback follows.
    AtClose,
    /// When the run began, whatever follows.
    BeforeRun,
    /// When the run ended, unless both a bought block and a rollback follow.
    AfterRun,
    /// With three blocks left, unless a rollback follows.
    AtEnd,
}

impl Promise {
    fn blocks_left(self) -> u64 {
        match self {
            Self::AtClose => u64::MAX,
            Self::BeforeRun => RUN_BEGINS_AT,
            Self::AfterRun => RUN_ENDS_AT,
            Self::AtEnd => LAST_STAGE_AT,
        }
    }

    fn is_void(self, was_bought: bool, was_rolled_back: bool) -> bool {
        match self {
            Self::AtClose => was_bought || was_rolled_back,
            Self::BeforeRun => false,
            Self::AfterRun => was_bought && was_rolled_back,
            Self::AtEnd => was_rolled_back,
        }
    }
}

#[derive(Debug, Clone, Copy)]
enum Move {
    Show(Numbered),
    Contest(Numbered),
    /// A block in which a rival of the guard's contest comes first.
    Overtake(Numbered),
    Mine,
    Buy,
    /// The cheat settles on this tip as the one that its next rollback goes back to.
    PlanRollback,
    RollBack {
        new_blocks: u8,
        is_noticed: bool,
    },
    GuardComes,
    GuardRestarts,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Tip {
    window: Window,
    certificate: Numbered,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Rollback {
    /// After so many more blocks.
    Possible(u8),
    Planned {
        to: Tip,
        depth: u8,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Presence {
    NotYet,
    Present,
    MissesABlock,
    Gone,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Play {
    tip: Tip,
    rollback: Rollback,
    presence: Presence,
    restarts_left: u8,
    /// Each of these pairs has one for each chain.
    best: [u8; 2],
    picked: [u8; 2],
    picked_in: Option<Stage>,
    /// The highest that the guard has signed a contest with. Each is taken to cost a fee for good,
    /// as the cheat can replay one that was erased. It cannot do so on the other chain.
    signed: [u8; 2],
    fees_left: [u8; 2],
    expects_higher: bool,
    /// The contest that waits for the next block.
    offered: Option<Numbered>,
    /// What the promise is owed, and what has happened since.
    owed: [u8; 2],
    was_bought: bool,
    was_rolled_back: bool,
    /// A fork that is shorter than what it erased has taken the window back past the promise's moment.
    is_moment_over: bool,
}

#[derive(Clone, Copy)]
struct Game {
    promise: Promise,
    terms: Terms,
    fees: u8,
    /// Whether the guard keeps its last fee for the run.
    expects_higher: bool,
    restarts: u8,
    /// Whether a rollback may put in fewer blocks than it erases.
    has_short_forks: bool,
    /// How many the cheat has, and of how many it shows the guard certificates.
    chains: usize,
    shown_chains: usize,
    has_rollbacks: bool,
    do_lower_rivals_overtake: bool,
}

impl Game {
    fn new(promise: Promise) -> Self {
        let terms = Terms { window_blocks: MIN_WINDOW_BLOCKS, ..Terms::default() };
        Self {
            promise,
            terms,
            fees: 4,
            expects_higher: false,
            restarts: 0,
            has_short_forks: true,
            chains: 1,
            shown_chains: 1,
            has_rollbacks: true,
            do_lower_rivals_overtake: true,
        }
    }

    fn openings(&self) -> Vec<Play> {
        let opening = |best, presence| Play {
            tip: Tip { window: Window::new(&self.terms), certificate: Numbered::default() },
            rollback: Rollback::Possible(0),
            presence,
            restarts_left: self.restarts,
            best: [best, 0],
            picked: [0; 2],
            picked_in: None,
            signed: [0; 2],
            fees_left: [self.fees; 2],
            expects_higher: self.expects_higher,
            offered: None,
            owed: [if self.promise == Promise::AtClose { best } else { 0 }, 0],
            was_bought: false,
            was_rolled_back: false,
            is_moment_over: false,
        };
        let presence = match self.promise {
            Promise::AtClose => Presence::Present,
            _ => Presence::NotYet,
        };
        [0, 2].map(|best| opening(best, presence).after_the_guard()).into()
    }

    fn after(&self, mut play: Play, next: Move) -> Play {
        let before = play.blocks_left();
        match next {
            Move::Show(it) => play.best[it.chain()] = it.number,
            Move::Contest(certificate) => play.tip.certificate = certificate,
            Move::Mine | Move::Buy | Move::Overtake(_) => {
                let counts = !matches!(next, Move::Buy);
                let first = if let Move::Overtake(it) = next { Some(it) } else { play.offered };
                play.tip.certificate = first.filter(|_| counts).unwrap_or(play.tip.certificate);
                play.tip.window = play.tip.window.after(counts, &self.terms);
                play.was_bought |= !counts;
                play.rollback = match play.rollback {
                    Rollback::Possible(blocks) => Rollback::Possible(blocks.saturating_sub(1)),
                    Rollback::Planned { to, depth } => Rollback::Planned { to, depth: depth + 1 },
                };
                play.presence = match play.presence {
                    _ if self.promise == Promise::AtClose => Presence::Gone,
                    Presence::MissesABlock => Presence::Present,
                    presence => presence,
                };
            }
            Move::PlanRollback => play.rollback = Rollback::Planned { to: play.tip, depth: 0 },
            Move::RollBack { new_blocks, is_noticed } => {
                let Rollback::Planned { to, .. } = play.rollback else { unreachable!() };
                let window = (0..new_blocks).fold(to.window, |it, _| it.after(true, &self.terms));
                (play.tip, play.rollback) =
                    (Tip { window, ..to }, Rollback::Possible(SPARED_BLOCKS));
                if !is_noticed && play.presence == Presence::Present {
                    play.presence = Presence::MissesABlock;
                }
            }
            Move::GuardComes => play.presence = Presence::Present,
            Move::GuardRestarts => {
                (play.picked, play.picked_in) = Default::default();
                play.restarts_left -= 1;
            }
        }
        let (now, moment) = (play.blocks_left(), self.promise.blocks_left());
        let is_rollback = matches!(next, Move::RollBack { .. });
        if before > moment && now <= moment && !play.is_moment_over {
            (play.owed, play.was_bought, play.was_rolled_back) = (play.best, false, false);
        }
        play.is_moment_over |= is_rollback && before <= moment && now > moment;
        play.was_rolled_back |= is_rollback;
        if self.promise.is_void(play.was_bought, play.was_rolled_back) {
            play.owed = [0; 2];
        }
        // What can no longer matter must not tell two plays apart.
        if play.owed == [0; 2] || self.promise != Promise::AfterRun {
            (play.was_bought, play.was_rolled_back) = (false, false);
        }
        if now <= RUN_BEGINS_AT && play.presence == Presence::NotYet {
            play.presence = Presence::Present;
        }
        play.after_the_guard().renumbered()
    }

    /// The shortest play that breaks the promise, with the blocks left before each move but `Mine`.
    fn loss(&self) -> Option<Vec<(u64, Move)>> {
        let mut plays = Vec::from_iter(self.openings().into_iter().map(|play| (play, None)));
        let mut seen: HashSet<_> = plays.iter().map(|(play, _)| *play).collect();
        let (mut at, mut was_ever_owed) = (0, false);
        while let Some(&(play, _)) = plays.get(at) {
            let is_over = play.blocks_left() == 0 && matches!(play.rollback, Rollback::Possible(_));
            if is_over && play.is_short() {
                let came_by = |&(from, _): &(usize, Move)| plays[from].1;
                let steps = std::iter::successors(plays[at].1, came_by);
                let mut story = Vec::from_iter(steps.map(|it| (plays[it.0].0.blocks_left(), it.1)));
                story.retain(|(_, it)| !matches!(it, Move::Mine));
                story.reverse();
                return Some(story);
            }
            was_ever_owed |= play.is_short();
            for next in play.moves(self).into_iter().filter(|_| !is_over) {
                let after = self.after(play, next);
                if seen.insert(after) {
                    plays.push((after, Some((at, next))));
                }
            }
            at += 1;
        }
        assert!(was_ever_owed, "the search never put the promise to the test");
        println!("{:?}: no loss in {} positions", self.promise, plays.len());
        None
    }

    #[track_caller]
    fn assert_safe(&self) {
        if let Some(story) = self.loss() {
            panic!("{:?} is broken by {story:?}", self.promise);
        }
    }
}

impl Play {
    fn blocks_left(&self) -> u64 {
        self.tip.window.blocks_left()
    }

    /// Whether the ledger would take a certificate that the promise is owed.
    fn is_short(&self) -> bool {
        (0..2).any(|chain| self.tip.certificate.accepts(Numbered::on(chain, self.owed[chain])))
    }

    fn moves(&self, game: &Game) -> Vec<Move> {
        let Game { has_rollbacks, has_short_forks, chains, shown_chains, .. } = *game;
        let mut moves = Vec::new();
        match self.rollback {
            Rollback::Possible(0) if has_rollbacks => moves.push(Move::PlanRollback),
            Rollback::Possible(_) => {}
            Rollback::Planned { depth, .. } => {
                for is_noticed in [true, false] {
                    let forks = if has_short_forks { 0 } else { depth }..=depth + 1;
                    moves.extend(forks.map(|new_blocks| Move::RollBack { new_blocks, is_noticed }));
                }
            }
        }
        let is_deepest = |depth| depth == FINALITY_BLOCKS as u8;
        let can_mine =
            !matches!(self.rollback, Rollback::Planned { depth, .. } if is_deepest(depth));
        if can_mine {
            moves.extend([Move::Mine, Move::Buy]);
        }
        if self.blocks_left() > 0 {
            let next = self.highest() + 1;
            moves.extend((0..shown_chains).map(|chain| Move::Show(Numbered::on(chain, next))));
            let all =
                (0..chains).flat_map(|chain| (1..=next).map(move |it| Numbered::on(chain, it)));
            for contest in all.filter(|it| self.tip.certificate.accepts(*it)) {
                let is_ahead =
                    |it: Numbered| contest.number >= it.number || game.do_lower_rivals_overtake;
                let is_rival =
                    self.offered.is_some_and(|it| it.chain != contest.chain && is_ahead(it));
                moves.push(Move::Contest(contest));
                moves.extend((is_rival && can_mine).then_some(Move::Overtake(contest)));
            }
            moves.extend((self.presence == Presence::NotYet).then_some(Move::GuardComes));
            moves.extend((self.restarts_left > 0).then_some(Move::GuardRestarts));
        }
        moves
    }

    fn after_the_guard(mut self) -> Self {
        self.offered = None;
        if self.presence != Presence::Present || self.blocks_left() == 0 {
            return self;
        }
        let on_ledger = self.tip.certificate;
        let accepts = |it: &Numbered| on_ledger.accepts(*it);
        let moment = Moment {
            blocks_left: self.blocks_left(),
            keeps_its_fee: self.expects_higher && self.fees_left[on_ledger.chain()] < 2,
        };
        let both = |numbers: [u8; 2]| [0, 1].map(|chain| Numbered::on(chain, numbers[chain]));
        let certificates = both(self.picked).into();
        let mut pick = self.picked_in.map(|stage| Pick { stage, certificates });
        let offer = decide(&mut pick, moment, both(self.best).iter(), accepts);
        self.picked_in = pick.as_ref().map(|it| it.stage);
        for it in pick.into_iter().flat_map(|it| it.certificates) {
            self.picked[it.chain()] = it.number.max(self.picked[it.chain()]);
        }
        if let Some(chain) = offer.map(Numbered::chain) {
            let (signed, fees_left) = (&mut self.signed[chain], &mut self.fees_left[chain]);
            if let Some(offer) = offer.filter(|it| it.number != *signed && *fees_left > 0) {
                (*signed, *fees_left) = (offer.number, *fees_left - 1);
            }
            // With no fee left, either the last one that it signed lands, or that fee is free again.
            self.offered = Some(Numbered::on(chain, *signed)).filter(accepts);
        }
        self
    }

    fn certificates(&mut self) -> impl Iterator<Item = &mut u8> {
        let base = match &mut self.rollback {
            Rollback::Planned { to, .. } => Some(&mut to.certificate),
            Rollback::Possible(_) => None,
        };
        let whole = [Some(&mut self.tip.certificate), base, self.offered.as_mut()];
        let pairs = [&mut self.best, &mut self.picked, &mut self.signed, &mut self.owed];
        whole.into_iter().flatten().map(|it| &mut it.number).chain(pairs.into_iter().flatten())
    }

    fn highest(mut self) -> u8 {
        self.certificates().map(|it| *it).max().unwrap_or(0)
    }

    /// All that no rollback can put above the ledger's certificate again become 0.
    fn renumbered(mut self) -> Self {
        let floor = match self.rollback {
            Rollback::Planned { to, .. } => to.certificate,
            Rollback::Possible(_) => self.tip.certificate,
        };
        // Nor does a chain matter that is ruled out for good.
        if let Some(other) = floor.chain.map(|it| usize::from(1 - it)) {
            (self.best[other], self.signed[other], self.owed[other]) = (0, 0, 0);
            (self.picked[other], self.fees_left[other]) = (0, 0);
        }
        let floor = floor.number;
        let in_use = self.certificates().fold(0u32, |all, it| all | 1 << (*it).max(floor));
        for certificate in self.certificates() {
            let lower = in_use & ((1 << (*certificate).max(floor)) - 1);
            *certificate = 2 * lower.count_ones() as u8;
        }
        self
    }
}

#[test]
fn two_fees_save_what_was_known_before_the_run_from_any_cheat() {
    Game { fees: 2, ..Game::new(Promise::BeforeRun) }.assert_safe();
}

#[test]
fn one_fee_does_that_too_if_the_guard_keeps_it_for_the_run() {
    for fees in [1, 2] {
        Game { fees, expects_higher: true, ..Game::new(Promise::BeforeRun) }.assert_safe();
    }
}

#[test]
fn three_fees_save_what_was_known_after_the_run_from_floods_or_from_rollbacks() {
    Game { fees: 3, ..Game::new(Promise::AfterRun) }.assert_safe();
}

#[test]
fn four_fees_save_what_was_known_with_three_blocks_left_from_floods() {
    Game::new(Promise::AtEnd).assert_safe();
}

#[test]
fn a_guard_that_leaves_after_one_block_has_contested() {
    Game { fees: 1, ..Game::new(Promise::AtClose) }.assert_safe();
}

#[test]
fn the_default_window_is_as_safe_as_the_shortest() {
    Game { fees: 2, terms: Terms::default(), ..Game::new(Promise::BeforeRun) }.assert_safe();
}

#[test]
fn a_restart_costs_one_fee() {
    Game { fees: 3, restarts: 1, ..Game::new(Promise::BeforeRun) }.assert_safe();
    Game { fees: 5, restarts: 1, has_short_forks: false, ..Game::new(Promise::AtEnd) }
        .assert_safe();
}

/// Those can take the window back to stages that the guard has forgotten.
#[test]
fn with_short_forks_a_restart_costs_no_more_than_a_window() {
    Game { fees: 8, restarts: 1, ..Game::new(Promise::AtEnd) }.assert_safe();
}

const FEES: [(Promise, u8); 3] =
    [(Promise::BeforeRun, 2), (Promise::AfterRun, 3), (Promise::AtEnd, 4)];

#[test]
fn a_rival_chain_costs_no_fee_however_often_rollbacks_erase_it() {
    let game = |(promise, fees)| Game { fees, chains: 2, ..Game::new(promise) };
    FEES.map(game).iter().for_each(Game::assert_safe);
}

#[test]
fn a_guard_that_is_shown_both_chains_saves_its_best_of_the_one_that_wins() {
    let game = |(promise, fees)| Game {
        fees,
        chains: 2,
        shown_chains: 2,
        has_rollbacks: false,
        ..Game::new(promise)
    };
    FEES.map(game).iter().for_each(Game::assert_safe);
}

/// As the ledger's queue has it, only a rival with no lower number overtakes a contest.
#[test]
#[ignore = "it searches 40 million positions"]
fn it_does_so_under_any_rollbacks() {
    let game = |(promise, fees)| Game {
        fees,
        chains: 2,
        shown_chains: 2,
        do_lower_rivals_overtake: false,
        ..Game::new(promise)
    };
    std::thread::scope(|scope| {
        FEES.map(game).map(|it| drop(scope.spawn(move || it.assert_safe())))
    });
}

#[test]
fn each_of_those_fees_is_needed() {
    for (promise, fees) in FEES {
        assert!(Game { fees: fees - 1, ..Game::new(promise) }.loss().is_some(), "{promise:?}");
    }
}

/// Without the rule, the cheat wins even against a guard that has its whole reserve.
macro_rules! is_needed {
    ($($test:ident: $rule:literal breaks $promise:ident,)*) => {$(
        #[test]
        fn $test() {
            let game = Game { fees: RESERVE_DISPUTES as u8, ..Game::new(Promise::$promise) };
            let story = with_mutant($rule, || game.loss()).expect("the search has failed");
            println!("{:?}", story.expect("no loss was found"));
        }
    )*};
}

is_needed! {
    the_run_is_needed: "no-unbroken-run" breaks BeforeRun,
    the_run_must_come_before_the_last_blocks: "run-in-the-last-blocks" breaks AtEnd,
    the_first_stage_is_needed: "no-first-stage" breaks AtClose,
    the_stage_for_the_run_is_needed: "no-stage-for-the-run" breaks BeforeRun,
    the_stage_for_the_run_cannot_be_a_block_later: "late-stage-for-the-run" breaks BeforeRun,
    the_stage_after_the_run_is_needed: "no-stage-after-the-run" breaks AfterRun,
    the_stage_after_the_run_cannot_be_a_block_later: "late-stage-after-the-run" breaks AfterRun,
    the_last_stage_is_needed: "no-last-stage" breaks AtEnd,
    a_stage_must_have_one_pick_only: "any-number-of-picks" breaks BeforeRun,
    a_stage_must_not_come_again: "stages-come-again" breaks AtEnd,
    an_unused_stage_must_stay_open: "unused-stages-lapse" breaks BeforeRun,
    a_pick_must_be_offered_again: "offer-a-pick-once" breaks BeforeRun,
    only_the_pick_may_be_offered: "offer-the-newest" breaks BeforeRun,
}

/// Another pick would win this, and cost a fee each time that a short fork brings the block back.
#[test]
#[should_panic(expected = "known issue: a certificate after the last pick is lost")]
fn a_certificate_that_comes_after_the_last_pick_is_offered() {
    let (mut pick, decoy, newest) = (None, Numbered::on(0, 1), Numbered::on(0, 2));
    let mut offer = |blocks_left, on_ledger: Numbered, best: Numbered| {
        let moment = Moment { blocks_left, keeps_its_fee: false };
        decide(&mut pick, moment, [best].iter(), |it| on_ledger.accepts(*it))
    };
    assert_eq!(offer(LAST_STAGE_AT, Numbered::default(), decoy), Some(decoy));
    let next = offer(LAST_STAGE_AT - 1, decoy, newest);
    assert_eq!(next, Some(newest), "known issue: a certificate after the last pick is lost");
}
