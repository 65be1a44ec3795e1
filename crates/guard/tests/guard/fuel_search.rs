//! Tries every short play of a cheat against a whole guard's fuel, on the real ledger.
//!
//! The search in `contest/search.rs` counts fees. This one has the entries, the queue, routine offers,
//! gifts and others' bids. The guard gets the true certificate when the run begins, and must land it.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Body, Certificate, DepositId, Entry, Operation, Output, Phase, RUN_BEGINS_AT, SecretKey,
    Transfer, ViewQuery,
};
use headwater_guard::{Guard, Knowledge, RESERVE_DISPUTES, fuel_plan};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Config, Erased, Flood, Ledger, Rollback};
use headwater_mutants::with_mutant;

const FEE: u64 = 10_000;
const LONGEST_PLAY: usize = 4;

#[derive(Debug, Clone, Copy)]
enum Move {
    /// The guard is shown a certificate that is a little higher.
    Decoy,
    Gift,
    /// Outsiders bid just below the dispute fee from now on, but for one block that lures routine bids.
    Crowd,
    /// Other heads' disputes fill a block, and the crowd is then gone.
    OtherHeads,
    /// All that is not final is dropped. The fork has whatever the guard has signed, and no gift.
    RollBack,
}

const MOVES: [Move; 5] = [Move::Decoy, Move::Gift, Move::Crowd, Move::OtherHeads, Move::RollBack];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Who {
    Node,
    /// It answers the cheat's close.
    Exit,
    ClosingExit,
    /// The cheat's close outbids its own.
    OvertakenExit,
}

/// An open head of the cheat and member 1, who each have deposits that a close makes refundable.
struct Game {
    who: Who,
    head: TestHead,
    ledger: Ledger,
    fuel: SecretKey,
    /// The stale one, a decoy for each move, and the true one.
    certificates: Vec<Certificate>,
    cheats_close: Transfer,
    cheats_deposits: Vec<DepositId>,
    gifts: Vec<Transfer>,
}

struct Play<'a> {
    game: &'a Game,
    ledger: Ledger,
    guard: Guard,
    shown: usize,
    signed: Vec<Transfer>,
}

impl Game {
    fn new(who: Who, amounts: &[u64]) -> Self {
        let terms = headwater_format::Terms { window_blocks: 70, ..testkit::terms() };
        let (mut head, mut ledger) =
            (TestHead::new(LEDGER_ID, 0, 2, terms), testkit::ledger(Config::default()));
        let (cheat, fuel) = (head.members[0].head.clone(), testkit::key("own fuel", 0));
        let mut post = |operation| {
            let transfer = testkit::funded(&mut ledger, &cheat, 1, operation);
            ledger.offer(transfer.clone()).unwrap();
            ledger.mine();
            transfer.id()
        };
        post(head.open());
        let [cheats_deposits, _] = [0, 1]
            .map(|member| Vec::from_iter((0..4).map(|_| post(head.deposit(member, 2 * FEE, 999)))));
        (0..FINALITY_BLOCKS).for_each(|_| drop(ledger.mine()));
        let address = testkit::address(&fuel);
        ledger.faucet(&Vec::from_iter(amounts.iter().map(|it| Entry::new(*it, address)))).unwrap();
        let gift = |_| {
            let coin = ledger.faucet(&[Entry::new(5 * FEE, testkit::address(&cheat))]).unwrap();
            Body { fee: FEE, ..Body::new(coin, vec![Output::new(4 * FEE, address)]) }.sign([&cheat])
        };
        let gifts = (0..LONGEST_PLAY).map(gift).collect();
        let certificates = Vec::from_iter((0..LONGEST_PLAY + 2).map(|_| head.certify()));
        let close = head.close(0, Some(certificates[0].clone()));
        let cheats_close = testkit::funded(&mut ledger, &cheat, FEE + 1, close);
        Self { who, head, ledger, fuel, certificates, cheats_close, cheats_deposits, gifts }
    }

    /// The shortest play that does harm, and what that is.
    fn harm(&self) -> Option<(Vec<Move>, &'static str)> {
        let mut plays = vec![Vec::new()];
        for _ in 0..=LONGEST_PLAY {
            if let Some(found) =
                plays.iter().find_map(|it| Some((it.clone(), self.play(it).err()?)))
            {
                return Some(found);
            }
            plays =
                plays.iter().flat_map(|it| MOVES.map(|next| [&it[..], &[next]].concat())).collect();
        }
        None
    }

    fn begin(&self) -> Play<'_> {
        let closer = self.head.members[1].head.clone();
        let guard = Guard::new(self.head.manifest.clone(), self.fuel.clone(), Some(closer));
        let guard = match self.who {
            Who::Node => guard,
            _ => guard.for_an_exit().expecting_higher(true),
        };
        Play { game: self, ledger: self.ledger.clone(), guard, shown: 0, signed: Vec::new() }
    }

    fn play(&self, moves: &[Move]) -> Result<(), &'static str> {
        let mut play = self.begin();
        play.act();
        if self.who != Who::ClosingExit {
            play.ledger.offer(self.cheats_close.clone()).unwrap();
        }
        moves.iter().enumerate().for_each(|(place, it)| play.take(*it, place));
        while play.blocks_left() > RUN_BEGINS_AT {
            play.run(1);
        }
        play.shown = LONGEST_PLAY + 1;
        play.run(1);
        play.judge()
    }
}

impl Play<'_> {
    fn blocks_left(&self) -> u64 {
        match self.ledger.head(self.game.head.id).unwrap().phase {
            Phase::Closed { blocks_left, .. } => blocks_left,
            _ => u64::MAX,
        }
    }

    fn act(&mut self) {
        let Game { who, head, fuel, certificates, .. } = self.game;
        let (head, fuel) = (head.id, fuel.public());
        let view =
            self.ledger.view(&ViewQuery { head, fuel, events_after: u64::MAX, known_final: None });
        let closing = matches!(who, Who::ClosingExit | Who::OvertakenExit);
        let knows = Knowledge::of_certificate(Some(&certificates[self.shown]), closing);
        for offer in self.guard.offers(&view, &knows) {
            if !self.signed.contains(&offer) {
                self.signed.push(offer.clone());
            }
            let _refusal = self.ledger.offer(offer);
        }
    }

    fn run(&mut self, blocks: u64) {
        for _ in 0..blocks {
            self.act();
            self.ledger.mine();
        }
    }

    fn run_in_crowd(&mut self, fee: u64, blocks: u64) {
        self.ledger.set_flood(Flood { fee, blocks: 999 });
        self.run(blocks);
    }

    fn take(&mut self, next: Move, place: usize) {
        match next {
            Move::Decoy => self.shown += 1,
            Move::Gift => _ = self.ledger.offer(self.game.gifts[place].clone()).unwrap(),
            Move::Crowd => {
                self.run_in_crowd(FEE - 1, 6);
                self.run_in_crowd(FEE / 2 - 1, 1);
                self.ledger.set_flood(Flood { fee: FEE - 1, blocks: 999 });
            }
            Move::OtherHeads => self.ledger.set_flood(Flood { fee: FEE, blocks: 1 }),
            Move::RollBack => {
                let since = self.game.ledger.tip().height.max(self.ledger.last_final().height);
                let depth = self.ledger.tip().height - since;
                let mut fork = vec![Vec::new(); depth as usize + 1];
                fork[0] =
                    [&self.signed[..], std::slice::from_ref(&self.game.cheats_close)].concat();
                fork[depth.min(1) as usize].extend(self.signed.iter().cloned());
                self.ledger.roll_back(&Rollback { depth, erased: Erased::Drop, fork }).unwrap();
            }
        }
        self.run(2);
    }

    fn judge(&self) -> Result<(), &'static str> {
        let Game { who, head, ledger, fuel, certificates, cheats_deposits, .. } = self.game;
        let is_dispute =
            |it: &Transfer| it.body.operation.as_deref().is_some_and(Operation::is_dispute);
        let is_dear_favour = |it: &Transfer| match it.body.operation.as_deref() {
            Some(Operation::Recover { deposit }) => {
                cheats_deposits.contains(deposit) && it.body.fee > 1
            }
            _ => false,
        };
        let is_paid = |it: &&Transfer| {
            matches!(
                self.ledger.transfer(&it.id()),
                headwater_ledger::TransferStatus::Included { .. }
            )
        };
        let disputes =
            self.signed.iter().filter(|it| is_dispute(it)).filter(is_paid).count() as u64;
        let [before, after] = [ledger, &self.ledger].map(|it| it.balance(&testkit::address(fuel)));
        if Some(&self.ledger.head(head.id).unwrap().certificate) != certificates.last() {
            Err("the true certificate is kept out")
        } else if after + disputes * FEE < before.min(RESERVE_DISPUTES * FEE) {
            Err("routine work has spent the fuel for disputes")
        } else if *who != Who::Node && !self.signed.iter().all(is_dispute) {
            Err("an exit has done routine work")
        } else if self.signed.iter().any(is_dear_favour) {
            Err("a peer's deposit has cost more than the least fee")
        } else {
            Ok(())
        }
    }
}

/// No play harms that guard, and some play does once any of those rules is taken out.
macro_rules! searches {
    ($($test:ident: $who:ident with $fuel:expr, needs $rules:expr;)*) => {$(
        #[test]
        fn $test() {
            let game = Game::new(Who::$who, &$fuel);
            let rules: &[&str] = &$rules;
            assert!(game.harm().is_none(), "{:?}", game.harm());
            for rule in rules {
                let harm = with_mutant(rule, || game.harm()).expect("the search has failed");
                println!("{rule}: {:?}", harm.unwrap_or_else(|| panic!("{rule} does no harm")));
            }
        }
    )*};
}

searches! {
    an_exit_with_one_fee: Exit with [FEE], needs ["exit-counts-gifts"];
    an_exit_that_closes_with_two_fees: ClosingExit with [2 * FEE], needs ["exit-counts-gifts"];
    an_exit_whose_close_is_overtaken: OvertakenExit with [FEE; 2], needs ["an-overtaken-close-is-free"];
    an_exit_with_small_entries: ClosingExit with [FEE / 2; 12], needs [];
    an_exit_that_pays_from_its_funds: ClosingExit with [500 * FEE], needs ["exit-does-routine-work"];
    a_node_with_small_entries: Node with [FEE / 2; 12], needs ["small-entries-are-working-fuel"];
    a_node_with_only_its_reserve: Node with [4 * FEE; 3], needs ["a-gift-fills-the-reserve"];
    a_node_with_all_its_fuel: Node with fuel_plan(&testkit::terms()), needs ["bid-for-any-refund"];
}

/// Its change is not final, and lasts all the same.
#[test]
fn an_exit_with_fees_to_spare_contests_at_once_after_its_own_close() {
    let game = Game::new(Who::ClosingExit, &[3 * FEE]);
    let mut play = game.begin();
    play.run(1);
    play.shown = 1;
    play.run(1);
    assert_eq!(play.ledger.head(game.head.id).unwrap().certificate, game.certificates[1]);
}
