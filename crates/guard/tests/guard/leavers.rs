//! The others go on without member 2, or without a firm that was to join, and name any dispute fee. Its guards still run.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Certificate, Changing, HeadView, Manifest, Operation, Phase, SecretKey, ViewQuery,
};
use headwater_guard::{Guard, Knowledge, fuel_plan};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead, TestMember};
use headwater_ledger::{Config, Flood, Ledger};
use headwater_mutants::with_mutant;

use crate::world::WINDOW;

const FEE: u64 = 10_000;

#[derive(Debug, Clone, Copy)]
enum Kind {
    Node,
    /// A node whose folder does not open has only its fuel key.
    EarlyNode,
    Tower,
    Exit,
}

const KINDS: [Kind; 4] = [Kind::Node, Kind::EarlyNode, Kind::Tower, Kind::Exit];

impl Kind {
    /// With its fuel key.
    fn guard(self, manifest: &Manifest, member: &TestMember) -> (Guard, SecretKey) {
        let TestMember { head: key, fuel, .. } = member.clone();
        let guard = |fuel: &SecretKey, closer| Guard::new(manifest.clone(), fuel.clone(), closer);
        let other = testkit::key("other fuel", 0);
        match self {
            Kind::Node => (guard(&fuel, Some(key)), fuel),
            Kind::EarlyNode => (guard(&fuel, None), fuel),
            Kind::Tower => (guard(&other, None), other),
            Kind::Exit => (guard(&other, Some(key)).for_an_exit(), other),
        }
    }
}

struct Story {
    ledger: Ledger,
    head: TestHead,
    guard: Guard,
    fuel: SecretKey,
    /// The guard is given no later one.
    best: Certificate,
}

impl Story {
    fn new(kind: Kind) -> Self {
        let mut head = TestHead::new(LEDGER_ID, 0, 3, testkit::terms());
        let (guard, fuel) = kind.guard(&head.manifest, &head.members[2]);
        let (mut ledger, open) = (testkit::ledger(Config::default()), head.open());
        let entry = |amount| headwater_format::Entry::new(amount, testkit::address(&fuel));
        ledger
            .faucet(&Vec::from_iter(fuel_plan(&testkit::terms()).into_iter().map(entry)))
            .unwrap();
        let mut story = Self { ledger, best: head.certify(), head, guard, fuel };
        story.post(1, open);
        story
    }

    /// From here on the guard is that of `joiner`, with fuel in one entry and the head's last certificate.
    fn propose(&mut self, kind: Kind, joiner: &TestMember) {
        let members = [&self.head.members[..], std::slice::from_ref(joiner)].concat();
        (self.guard, self.fuel) = kind.guard(&self.head.manifest_with(&members), joiner);
        self.best = self.head.certify();
        let entry = headwater_format::Entry::new(112 * FEE, testkit::address(&self.fuel));
        self.ledger.faucet(&[entry]).unwrap();
    }

    fn view(&self) -> HeadView {
        let (head, fuel) = (self.head.id, self.fuel.public());
        self.ledger.view(&ViewQuery { head, fuel, events_after: u64::MAX, known_final: None })
    }

    fn post(&mut self, fee: u64, operation: Operation) {
        let transfer =
            testkit::funded(&mut self.ledger, &self.head.members[0].head, fee, operation);
        self.ledger.offer(transfer).unwrap();
        self.ledger.mine();
    }

    fn show(&mut self, certificate: Certificate) {
        self.post(1, Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() });
    }

    fn amend(&mut self, places: &[usize], dispute_fee: u64) {
        let members = Vec::from_iter(places.iter().map(|it| self.head.members[*it].clone()));
        let mut next: Manifest = self.head.manifest_with(&members);
        next.terms.dispute_fee = dispute_fee;
        let naming = self.head.certify_at(Some(Changing::Announcing { next: next.hash() }));
        self.show(naming);
        self.post(1, Operation::Amend { manifest: next.alone() });
        let first = self.head.turn(next, members);
        self.show(first);
    }

    fn close(&mut self) {
        self.post(self.head.manifest.terms.dispute_fee, self.head.close(0, None));
    }

    fn stay_without_it(&mut self) {
        self.close();
        (0..WINDOW).for_each(|_| drop(self.ledger.mine()));
        let (stay, next) = self.head.stay(&self.ledger.head(self.head.id).unwrap(), &[2]);
        self.post(FEE, Operation::Stay(stay.into()));
        (0..FINALITY_BLOCKS).for_each(|_| drop(self.ledger.mine()));
        self.head = next;
    }

    /// What the guard spends while a crowd lures its bids, and the head is then closed.
    fn spent(&mut self) -> u64 {
        let address = testkit::address(&self.fuel);
        let before = self.ledger.balance(&address);
        self.ledger.set_flood(Flood { fee: FEE / 2, blocks: 12 });
        self.run(12);
        self.close();
        self.run(WINDOW + 2);
        before - self.ledger.balance(&address)
    }

    fn run(&mut self, blocks: u64) {
        for _ in 0..blocks {
            let view = self.view();
            let offers =
                self.guard.offers(&view, &Knowledge::of_certificate(Some(&self.best), false));
            offers.into_iter().for_each(|it| _ = self.ledger.offer(it));
            self.ledger.mine();
        }
    }

    fn has_settled(&self) -> bool {
        matches!(self.ledger.head(self.head.id).unwrap().phase, Phase::Settled { .. })
    }
}

#[test]
fn those_who_go_on_without_a_firm_burn_none_of_its_fuel() {
    for (kind, is_by_stay) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let spent = || {
            let mut story = Story::new(kind);
            if is_by_stay {
                story.stay_without_it()
            } else {
                story.amend(&[0, 1], FEE)
            }
            story.amend(&[0, 1], 5 * FEE);
            story.spent()
        };
        assert_eq!(spent(), 0, "{kind:?}");
        assert!(with_mutant("guard-any-manifest", spent) >= Some(5 * FEE), "{kind:?}");
    }
}

#[test]
fn a_leaver_settles_under_the_manifest_that_it_left_by_and_under_no_later_one() {
    for kind in KINDS {
        let spent = |amendments| {
            let mut story = Story::new(kind);
            (1..=amendments).for_each(|it| story.amend(&[0, 1], FEE / it));
            story.spent()
        };
        assert_eq!(spent(1), FEE, "{kind:?}");
        // An exit is an order, and the fee is no higher than the firm knew.
        assert_eq!(spent(2), if matches!(kind, Kind::Exit) { FEE / 2 } else { 0 }, "{kind:?}");
    }
}

#[test]
fn nobody_has_agreed_to_a_life_that_has_left_it_out() {
    for kind in [Kind::Node, Kind::EarlyNode, Kind::Tower] {
        let mut story = Story::new(kind);
        story.stay_without_it();
        assert_eq!(story.spent(), 0, "{kind:?}");
    }
}

#[test]
fn a_guard_that_has_missed_amendments_settles_if_nobody_has_left() {
    for kind in KINDS {
        let mut story = Story::new(kind);
        (2..4).for_each(|fees| story.amend(&[0, 1, 2], fees * FEE));
        story.spent();
        assert!(story.has_settled(), "{kind:?}");
    }
}

#[test]
fn a_guard_settles_after_another_has_left_if_it_knows_that_its_member_has_not() {
    for (kind, is_told) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut story = Story::new(kind);
        story.amend(&[0, 2], FEE);
        story.amend(&[0, 1], 2 * FEE);
        if is_told {
            story.best = story.head.certify();
        }
        story.spent();
        assert_eq!(story.has_settled(), is_told || !matches!(kind, Kind::Tower), "{kind:?}");
    }
}

#[test]
fn a_firm_that_was_to_join_pays_nothing_under_the_manifest_that_took_the_place_of_its_own() {
    for kind in KINDS {
        let spent = || {
            let mut story = Story::new(kind);
            story.propose(kind, &TestMember::new(3, 0));
            story.run(FINALITY_BLOCKS + 2);
            story.amend(&[0, 1, 2], 5 * FEE);
            story.spent()
        };
        assert_eq!(spent(), 0, "{kind:?}");
        assert!(with_mutant("guard-for-a-dropped-joiner", spent) >= Some(5 * FEE), "{kind:?}");
    }
}

#[test]
fn a_members_guard_outlasts_a_dropped_proposal() {
    for kind in KINDS {
        let mut story = Story::new(kind);
        let members = [&story.head.members[..], &[TestMember::new(3, 0)]].concat();
        (story.guard, _) = kind.guard(&story.head.manifest_with(&members), &members[2]);
        story.amend(&[0, 1, 2], 2 * FEE);
        if matches!(kind, Kind::Tower) {
            story.best = story.head.certify();
        }
        story.spent();
        assert!(story.has_settled(), "{kind:?}");
    }
}

#[test]
fn a_firm_that_returns_makes_its_reserve() {
    let has_reserve = || {
        let mut story = Story::new(Kind::Node);
        let funds = story.head.members[2].funds.clone();
        (1..=2).for_each(|it| story.amend(&[0, 1], FEE / it));
        story.propose(Kind::Node, &TestMember { funds, ..TestMember::new(3, 0) });
        story.run(2 * FINALITY_BLOCKS + 2);
        story.guard.has_reserve(&story.view())
    };
    assert!(has_reserve());
    assert_eq!(with_mutant("a-firm-joins-once", has_reserve), Some(false));
}

/// A node that restarts begins with the manifests that it has stored.
#[test]
fn a_leavers_old_card_does_not_make_it_a_joiner() {
    let mut story = Story::new(Kind::Node);
    let leaver = story.head.members[2].clone();
    (1..=2).for_each(|fees| story.amend(&[0, 1], fees * FEE));
    story.propose(Kind::Node, &leaver);
    assert_eq!(story.spent(), 0);
}
