//! The steps of an amendment as rounds take them, and the state on both sides of the turn.

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::{Recalled, State};

use crate::fixture::*;

const JOINER: u8 = 7;

/// Member 0 leaves, and a firm joins that owns money as an outside owner.
struct Story {
    state: State,
    next: Manifest,
    rounds: Vec<Round>,
}

fn address(owner: u8) -> Address {
    Address::owner_only(key(owner).public())
}

impl Story {
    fn new() -> Self {
        let mut next = manifest(1000, 1).amended();
        next.members.remove(0);
        next.members.push(MemberCard::new(&key(107), &key(207), &key(JOINER)));
        next.terms.max_entries = 4800;
        let mut story = Self { state: State::new(&next, 1), next, rounds: Vec::new() };
        let owned = [(0, 5), (1, 10), (2, 20), (JOINER, 70), (8, 80)];
        let entries = owned.map(|(owner, amount)| Entry::new(amount, address(owner)));
        story.take_in(absorbed(0, 0, entries.to_vec()).kind);
        story
    }

    fn run(&mut self, edit: impl FnOnce(&mut RoundInputs)) -> Option<Changing> {
        let mut inputs = empty_round(self.state.header(), self.state.header().ledger_height + 1);
        edit(&mut inputs);
        self.rounds.push(self.state.replay(inputs));
        self.state.header().changing()
    }

    fn take_in(&mut self, kind: EventKind) -> Option<Changing> {
        let height = self.state.header().ledger_height + 1;
        self.run(|inputs| inputs.events.push(HeadEvent { height, kind }))
    }

    /// By the first `members`. The leaver would keep `most`.
    fn propose(&mut self, members: usize, most: u64) -> Option<Changing> {
        let manifest = self.next.hash();
        self.run(|inputs| {
            for (member, parcel) in inputs.parcels.iter_mut().enumerate().take(members) {
                let most_owned = Vec::from_iter((member == 0).then_some((Asset::COIN, most)));
                parcel.seal.proposals.amend =
                    Some(Box::new(AmendProposal { manifest, most_owned }));
            }
        })
    }

    /// The step must last until no rival of the round that began it can have been signed.
    fn pass_hidden_headers(&mut self) -> Option<Changing> {
        let step = self.state.header().changing();
        (1..MAX_OPEN_ROUNDS).for_each(|_| assert_eq!(self.run(|_| {}), step));
        self.run(|_| {})
    }

    fn split_in_two_lanes(&mut self) {
        self.run(|inputs| {
            for (lane, amounts) in [(0, &[1, 4][..]), (1, &[1, 2, 7])] {
                let outputs = amounts.iter().map(|&it| Output::new(it, address(lane))).collect();
                let body =
                    Body::new(vec![EntryId::of_deposit(deposit_id(0), lane.into())], outputs);
                fill_lane(inputs, lane.into(), &[unsigned(body, [key(lane).public()])]);
            }
        });
    }

    fn turn(&mut self) {
        self.announce();
        assert_eq!(self.pass_hidden_headers(), Some(Changing::Retiring));
    }

    fn announce(&mut self) {
        let next = self.next.hash();
        assert!(matches!(self.propose(MEMBERS, 5), Some(Changing::Agreed { .. })));
        assert_eq!(self.pass_hidden_headers(), Some(Changing::Announcing { next }));
        let other = EventKind::Announced { manifest: Hash::default() };
        assert_eq!(self.take_in(other), Some(Changing::Announcing { next }));
        self.take_in(EventKind::Announced { manifest: next });
    }
}

#[test]
fn an_amendment_takes_each_step_in_its_time() {
    let mut story = Story::new();
    assert_eq!((story.propose(MEMBERS - 1, 5), story.propose(MEMBERS, 4)), (None, None));
    story.turn();
    assert_eq!(story.run(|_| {}), Some(Changing::Retiring));
    assert_eq!(story.take_in(EventKind::Turned { manifest: story.next.hash() }), None);
    assert_eq!(story.propose(MEMBERS, u64::MAX), None);
}

#[test]
fn each_rule_of_the_turn_is_missed_without_it() {
    for rule in [
        "amend-by-one",
        "leaver-without-limit",
        "name-next-at-once",
        "turn-unannounced",
        "turn-at-once",
        "retire-at-once",
    ] {
        assert!(with_mutant(rule, an_amendment_takes_each_step_in_its_time).is_none(), "{rule}");
    }
}

#[test]
fn money_and_charges_follow_their_members_through_the_turn() {
    let mut story = Story::new();
    story.split_in_two_lanes();
    story.turn();
    let (state, header) = (&story.state, story.state.header());
    assert_eq!((header.edition(), &header.member_totals[..]), (1, &[10, 20, 70][..]));
    let page = state.page(0).unwrap();
    assert_eq!(page.owners, [(8, 80), (0, 5)].map(|it| OwnerTotal::new(key(it.0).public(), it.1)));
    assert!(page.belongs_to(&header.other_owners) && header.conserves_value());
    assert_eq!([0, 1, 2].map(|lane| state.room_used_by(lane).entries), [2, 0, 0]);
    assert_eq!(state.records_left(2), 4800 / 16 / 3);
}

#[test]
fn images_have_the_charges_of_their_own_round_on_both_sides_of_the_turn() {
    let [mut still, mut story] = [(); 2].map(|()| Story::new());
    let [before, during] = [&mut still, &mut story].map(|it| {
        it.state.image().unwrap().abandon();
        it.split_in_two_lanes();
        it.state.parting_image().unwrap()
    });
    story.turn();
    assert_eq!(during.rest(), before.rest());

    let after = story.state.parting_image().unwrap().rest();
    let mut restored = restore(&story.next, 2, &after).unwrap();
    assert_eq!([0, 1, 2].map(|lane| restored.room_used_by(lane).entries), [2, 0, 0]);
    let outputs = [1, 2, 7].map(|amount| Output::new(amount, address(1))).to_vec();
    let split = Body::new(vec![EntryId::of_deposit(deposit_id(0), 1)], outputs).id();
    let spent = Vec::from_iter((0..3).map(|at| EntryId::of_output(split, at)));
    let merge = Body::new(spent, vec![Output::new(10, address(1))]);
    story.run(|inputs| fill_lane(inputs, 1, &[unsigned(merge, [key(1).public()])]));
    restored.replay(story.rounds.last().unwrap().inputs.clone());
    let used = |state: &State| [0, 1, 2].map(|lane| state.room_used_by(lane).entries);
    assert_eq!([used(&story.state), used(&restored)], [[0; 3]; 2]);
}

#[test]
fn the_pages_from_before_the_turn_outlast_it() {
    let mut story = Story::new();
    story.announce();
    while story.state.header().turns_to().is_none() {
        story.run(|_| {});
    }
    let (last_old, old_page) = (story.state.header().number, story.state.page(0));
    // The turn's own round pays the leaver, the joiner, and the owner that takes the joiner's leaf.
    let paid = [0, JOINER, 8, 9].map(|owner| Entry::new(1, address(owner)));
    assert_eq!(story.take_in(absorbed(0, 1, paid.to_vec()).kind), Some(Changing::Retiring));
    let new_page = story.state.page(0);
    story.take_in(absorbed(0, 2, paid.to_vec()).kind);
    let page_at = |number| story.state.earlier_pages(number)?.page(0);
    assert_eq!([last_old, last_old + 1].map(page_at), [old_page, new_page]);
}

#[test]
fn checkpoints_from_both_sides_of_the_turn_lead_to_the_same_state() {
    let (mut story, early) = (Story::new(), image(&mut Story::new().state));
    let parting = story.state.parting_image().unwrap();
    story.turn();
    assert_eq!(image(&mut story.state), early, "an image outlasts the turn");
    assert_eq!(parting.rest(), early);
    let mut restored = restore(&story.next, 2, &early).unwrap();
    let recall = |it: &Round| Ok(Recalled::new(it.header.clone(), it.inputs.clone()));
    restored.redo(story.rounds[1..].iter().map(recall)).unwrap();

    let checkpoint = Some(CheckpointRef { number: 1, digest: Hash::default() });
    story.run(|it| it.parcels.iter_mut().for_each(|it| it.seal.proposals.checkpoint = checkpoint));
    story.take_in(absorbed(0, 1, vec![Entry::new(1, address(0))]).kind);
    let late = image(&mut story.state);
    let mut restored = restore(&story.next, 3, &late).unwrap();
    story.take_in(absorbed(0, 2, vec![Entry::new(1, address(JOINER))]).kind);
    let last = story.rounds.last().unwrap();
    assert_eq!(restored.replay(last.inputs.clone()).header, last.header);
    assert!(restore(story.next.first(), 3, &late).is_err());
}
