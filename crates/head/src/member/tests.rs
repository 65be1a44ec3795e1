//! One member, with the test as its peers: what the simulator does not see.

use std::sync::Arc;

use headwater_format::{
    Beat, Certificate, Chunk, Hash, HeadOnLedger, Header, HeaderRef, Phase as LedgerPhase,
    Proposals, Seal, SealVersion, decode, encode,
};
use headwater_ledger::Ledger;
use headwater_ledger::testkit::{self, TestHead};
use headwater_lookout::Sighting;
use headwater_step::LogEnd;
use headwater_store::{FakeDisk, StoreConfig};

use super::*;
use crate::JobKind;
use crate::config::tests::{process, two_members};
use crate::config::{Identity, LinkId};
use crate::incarnation::{Incarnation, Succession};
use crate::interface::Event;
use crate::jobs::{Job, Task};
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::phase::Lifecycle;
use crate::votes::Votes;

const LINK: LinkId = 1;
const SECOND_US: u64 = 1_000_000;

fn at(mono_us: u64) -> Now {
    Now { mono_us, wall_ms: 0 }
}

fn peer_process() -> Incarnation {
    process(&two_members().1, 1, 0)
}

/// Member 0 on an empty disk, which member 1 has shown a far later certificate.
fn far_behind() -> (Member, TestHead) {
    let (config, mut head) = two_members();
    let disk = Arc::new(FakeDisk::new(0));
    let opened = headwater_store::open(disk, config.manifest.head_id(), StoreConfig::default());
    let (_, db, summary) = opened.unwrap();
    let mut member = Member::new(config, summary, at(0));
    for effect in member.poll(at(0)) {
        if let Effect::Run(load) = effect {
            member.handle(at(0), Event::Done(load.run(&db)));
        }
    }
    member.handle(at(0), Event::LinkUp { link: LINK, peer: 1, incarnation: peer_process() });
    head.header.number = 1_000_000;
    let message = Message::Certificates(vec![head.certify().into()]);
    member.handle(at(0), Event::Message { link: LINK, message });
    (member, head)
}

#[test]
fn a_member_far_behind_keeps_nothing_that_a_liar_sends_for_rounds_long_certified() {
    let (mut member, _) = far_behind();
    let chunk = Chunk::pack([&[0; 100][..]]).remove(0);
    for round in 1..1_000 {
        let (chunks, proposals) = (vec![chunk.hash()], Proposals::default());
        let seal = Seal {
            round,
            version: SealVersion::V2(Default::default()),
            chunks,
            clock_ms: 0,
            final_height: 0,
            proposals,
        };
        for message in [
            Message::Chunk(chunk.clone()),
            Beat { seal: Some(seal), ..Beat::default() }.into(),
            Beat {
                header: Some(HeaderRef { number: round, hash: Hash::default() }),
                ..Beat::default()
            }
            .into(),
        ] {
            member.handle(at(0), Event::Message { link: LINK, message });
        }
    }
    member.poll(at(0));
    assert_eq!(member.role.voter().unwrap().lanes.parcels().backlog(), 0);
    assert!((1..1_000).all(|round| !member.keeper.votes.signing().has_signature(round, 1)));
}

#[test]
fn a_reply_that_blocks_a_slow_link_for_half_a_minute_gets_through_in_the_end() {
    let (mut member, _) = far_behind();
    // The first record is of the doubt that an empty disk is in.
    let (mut link, mut asked_us, mut records) = (LINK, 0, 0);
    member.handle(at(0), Event::Message { link, message: Message::Synced { in_bulk: 0 } });
    for now_us in (0..600 * SECOND_US).step_by(100_000) {
        for effect in member.poll(at(now_us)) {
            match effect {
                Effect::Send { message: Message::Fetch(_), .. } => asked_us = now_us,
                Effect::Append(_) => {
                    records += 1;
                    member.handle(at(now_us), Event::Durable { records });
                }
                Effect::Disconnect { .. } => {
                    (link, asked_us) = (link + 1, now_us);
                    let event = Event::LinkUp { link, peer: 1, incarnation: peer_process() };
                    member.handle(at(now_us), event);
                }
                _ => {}
            }
        }
        if now_us - asked_us >= 30 * SECOND_US {
            return;
        }
    }
    panic!("it never waited that long");
}

#[test]
fn a_peer_is_not_asked_again_for_a_reply_that_is_still_on_its_way() {
    let (mut member, _) = far_behind();
    let (mut asked, mut records) = (Vec::new(), 0);
    member.handle(at(0), Event::Message { link: LINK, message: Message::Synced { in_bulk: 0 } });
    for now_us in (0..60 * SECOND_US).step_by(100_000) {
        member.handle(at(now_us), Event::Receiving { link: LINK });
        for effect in member.poll(at(now_us)) {
            match effect {
                Effect::Send { message: Message::Fetch(fetch), .. } => asked.push(fetch),
                Effect::Append(_) => records += 1,
                _ => {}
            }
        }
        member.handle(at(now_us), Event::Durable { records });
    }
    assert_eq!(asked, [crate::message::Fetch::Rounds { from: 1 }]);
}

#[test]
fn a_peer_whose_chunks_pile_up_under_check_is_not_read_until_they_are_done() {
    let (mut member, head) = far_behind();
    let chunk = Chunk::pack(std::iter::repeat_n(&[0; 250][..], 1000)).remove(0);
    let (mut checks, mut sent, mut is_paused) = (Vec::new(), 0, false);
    while !is_paused {
        sent += chunk.byte_len();
        assert!(sent < 10 << 20, "it is still being read");
        // A seal for an old round takes the chunk out of every other limit.
        let (chunks, proposals) = (vec![chunk.hash()], Proposals::default());
        let seal = Seal {
            round: 1,
            version: SealVersion::V1,
            chunks,
            clock_ms: 0,
            final_height: 0,
            proposals,
        };
        for message in
            [Message::Chunk(chunk.clone()), Beat { seal: Some(seal), ..Beat::default() }.into()]
        {
            member.handle(at(0), Event::Message { link: LINK, message });
            for effect in member.poll(at(0)) {
                match effect {
                    Effect::Run(job) if job.kind() == JobKind::Compute => checks.push(job),
                    Effect::Reading { link: LINK, is_paused: true } => is_paused = true,
                    _ => {}
                }
            }
        }
    }
    let opened = headwater_store::open(
        Arc::new(FakeDisk::new(0)),
        head.manifest.head_id(),
        StoreConfig::default(),
    );
    let db = opened.unwrap().1;
    checks.into_iter().for_each(|job| member.handle(at(0), Event::Done(job.run(&db))));
    let is_resumed = |it: &Effect| matches!(it, Effect::Reading { is_paused: false, .. });
    assert!(member.poll(at(0)).iter().any(is_resumed));
}

#[test]
fn a_link_is_kept_for_as_long_as_bytes_arrive_on_it() {
    let is_dropped_within_a_minute = |is_receiving: bool| {
        let mut member = Member::new(two_members().0, Summary::default(), at(0));
        member.handle(at(0), Event::LinkUp { link: LINK, peer: 1, incarnation: peer_process() });
        (0..60 * SECOND_US).step_by(250_000).any(|now_us| {
            if is_receiving {
                member.handle(at(now_us), Event::Receiving { link: LINK });
            }
            member.poll(at(now_us)).iter().any(|it| matches!(it, Effect::Disconnect { .. }))
        })
    };
    assert!(is_dropped_within_a_minute(false) && !is_dropped_within_a_minute(true));
}

#[test]
fn a_member_left_with_a_checkpoint_of_its_newest_round_logs_that_certificate_again() {
    let (config, mut head) = two_members();
    head.header.number = 4;
    let (best, identity) = (Arc::new(head.certify()), Arc::new(Identity::new(&config)));
    let summary = Summary { best: Some(best.clone()), ..Summary::default() };
    let (mut votes, mut out) = (Votes::new(identity.clone(), &summary, false), Outbox::new(at(0)));
    let (life, links) = (Lifecycle::new(false), Links::new(identity));
    let (certified, (certificates, approved, uncertified)) = (best.number(), Default::default());
    votes.tally.on_loaded(
        LogEnd { certified, certificates, approved, uncertified },
        certified,
        &mut out,
    );
    votes.tally.log_missing_certificate(&best.header, life.is_closing(), &links, &mut out);
    out.on_durable(1);
    assert_eq!(votes.certificates().newest_durable(u64::MAX, &out), Some(certified));
}

#[test]
fn only_its_own_key_fences_a_member_off_and_only_by_naming_this_process() {
    let head = two_members().1;
    let is_fenced_by = |signer: usize, started_ms| {
        let (mut member, ended) = (far_behind().0, process(&head, 0, started_ms));
        let proof = Succession::new(&ended, head.manifest.head_id(), &head.members[signer].head);
        member.handle(at(0), Event::Message { link: LINK, message: Message::Superseded(proof) });
        member.is_fenced()
    };
    assert!(!is_fenced_by(1, 0) && !is_fenced_by(0, 1));
    assert!(is_fenced_by(0, 0));
}

#[test]
fn a_peer_that_keeps_making_new_links_gets_no_more_checked() {
    let (mut member, mut jobs) = (far_behind().0, Vec::new());
    let chunk = Chunk::pack(std::iter::repeat_n(&[0; 250][..], 1000)).remove(0);
    for link in LINK + 1..LINK + 1_000 {
        member.handle(at(0), Event::LinkUp { link, peer: 1, incarnation: peer_process() });
        for _ in 0..4 {
            member.handle(at(0), Event::Message { link, message: Message::Chunk(chunk.clone()) });
        }
        jobs.extend(member.poll(at(0)).into_iter().filter(|it| matches!(it, Effect::Run(_))));
    }
    let bytes = |job: &Effect| match job {
        Effect::Run(Job(Task::CheckChunks { chunks, .. }, _)) => chunks.len() * chunk.byte_len(),
        _ => 0,
    };
    assert!((1..8 << 20).contains(&jobs.iter().map(bytes).sum::<usize>()));
    assert!(member.role.voter().unwrap().lanes.parcels().backlog() <= 4 * chunk.count());
}

#[test]
fn a_peer_that_is_not_read_must_still_answer_pings() {
    let mut member = far_behind().0;
    let chunk = Chunk::pack(std::iter::repeat_n(&[0; 250][..], 1000)).remove(0);
    let mut link = LINK;
    while !member.poll(at(0)).iter().any(|it| matches!(it, Effect::Reading { .. })) {
        link += 1;
        member.handle(at(0), Event::LinkUp { link, peer: 1, incarnation: peer_process() });
        member.handle(at(0), Event::Message { link, message: Message::Chunk(chunk.clone()) });
    }
    let mut effects = (0..60).flat_map(|seconds| member.poll(at(seconds * SECOND_US)));
    assert!(effects.any(|it| matches!(it, Effect::Disconnect { .. })));
}

#[test]
fn a_watchtower_cannot_make_a_member_seal_rounds_without_end() {
    let config = Config { has_tower: true, ..two_members().0 };
    let mut member = Member::new(config, Summary::default(), at(0));
    let (certificate, marks) = (None::<Certificate>, Vec::<(u64, Hash)>::new());
    let memory = decode(&encode(&(certificate, marks, Some((1u64, u64::MAX))))).unwrap();
    let reply =
        headwater_marks::Reply { memory, obstacle: None, asked_us: None, predates_stays: false };
    member.handle(at(0), Event::Tower(Box::new(reply)));
    assert!(!member.keeper.votes.needs_round(1_000));
}

#[test]
fn a_deposed_leader_does_not_take_back_a_close_that_the_ledger_shows() {
    let (config, head) = two_members();
    let mut member = Member::follower(config, Summary::default(), at(0));
    member.begin_term(1, &Summary::default());
    let ledger = Ledger::new(testkit::LEDGER_ID, Default::default()).unwrap();
    let mut view =
        ledger.view(&member.keeper.ledger.query(head.id, member.keeper.duties.fuel_key()));
    let certificate = head.sign(Header::first(&head.manifest), Vec::new());
    let phase = LedgerPhase::Settled { height: 0, paid_pages: Default::default() };
    view.head = Some(HeadOnLedger {
        lists: Default::default(),
        certificate,
        phase,
        balance: Default::default(),
        absorbed: 0,
        amended: None,
    });
    let sighting = Sighting {
        endpoint: 0,
        sent: at(0),
        tip_age_ms: None,
        time_ms: None,
        known_final: None,
        inherited: None,
        has_old_rules: false,
        offer_answered: None,
        view,
    };
    member.handle(at(0), Event::Ledger(Box::new(sighting)));
    member.follow(at(0), false);
    // Or it would settle without having closed, which it asserts against.
    assert!(member.keeper.life.is_closing());
}

#[test]
fn a_leader_is_bound_by_the_doubt_of_the_lone_node_that_its_group_grew_from() {
    let mut memory = headwater_marks::Memory::default();
    [1, 2].into_iter().for_each(|version| _ = memory.mark(3, Hash([version; 32])));
    let mut member = Member::follower(two_members().0, Summary::default(), at(0));
    member.begin_term(1, &Summary { marks: Some(encode(&memory)), ..Summary::default() });
    assert_eq!(member.keeper.votes.least_to_publish(), Some(3));
}

#[test]
fn a_mate_is_not_asked_again_for_a_reply_that_is_still_on_its_way() {
    let (config, mut head) = two_members();
    let disk = Arc::new(FakeDisk::new(0));
    let opened = headwater_store::open(disk, config.manifest.head_id(), StoreConfig::default());
    let (_, db, summary) = opened.unwrap();
    let mut member = Member::follower(config, summary, at(0));
    head.header.number = 1_000_000;
    let certificate = Arc::new(head.certify());
    member.tell(at(0), GroupNews::Mates(vec![crate::sync::Mate { link: Some(LINK), rank: 0 }]));
    member.tell(at(0), GroupNews::Behind(crate::sync::Target::of(&certificate)));
    member.tell(at(0), GroupNews::Certificate(certificate));
    let (mut asked, mut records) = (Vec::new(), 0);
    for now in (0..60 * SECOND_US).step_by(100_000).map(at) {
        member.handle(now, Event::Receiving { link: LINK });
        for effect in member.poll(now) {
            match effect {
                Effect::Send { message: Message::Fetch(fetch), .. } => asked.push(fetch),
                Effect::Run(job) => member.handle(now, Event::Done(job.run(&db))),
                Effect::Append(_) => records += 1,
                _ => {}
            }
        }
        member.handle(now, Event::Durable { records });
    }
    let first = asked.first().expect("it asks its mate");
    let times = asked.iter().filter(|it| *it == first).count();
    assert_eq!(times, 1, "each time-out asks a mate again");
}

#[test]
fn a_resend_gets_the_rejection_that_only_the_log_carries() {
    use headwater_format::{Address, Answer, Body, EntryId, Invalid, Output, Rejection};
    use headwater_store::{Skipped, SkippedTransfer};

    use crate::jobs::Finished;
    use crate::jobs::verdicts::{Asker, Question};

    let (config, disk) = (two_members().0, Arc::new(FakeDisk::new(0)));
    let opened = headwater_store::open(disk, config.manifest.head_id(), StoreConfig::default());
    let output = Output::new(1, Address::owner_only(config.head_key.public()));
    let orphan = Body::new(vec![EntryId([7; 32])], vec![output]).sign([&config.head_key]);
    let (bytes, mut carried) = (encode(&orphan), Skipped::default());
    let questions = vec![Question::turned_away(&bytes, Invalid::InputMissing)];
    carried.extend([SkippedTransfer { id: orphan.id(), reason: Invalid::InputNeverMade, bytes }]);
    let (asker, (at, awaited)) = (Asker::Clients(vec![1]), Default::default());
    let done =
        Job(Task::Judge { asker, questions, at, carried, awaited }, 0).run(&opened.unwrap().1);
    let Finished::Verdicts { verdicts, .. } = done.0 else { panic!("no verdicts") };
    assert_eq!(verdicts[0].1, Answer::Rejected(Rejection::InputNeverMade));
}
