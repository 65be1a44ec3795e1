//! One member, with the test as its peers: what the simulator does not see.

use headwater_format::{Chunk, Domain, Hash, Proposals, Seal};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_store::Summary;

use crate::{Config, Effect, Event, Incarnation, LinkId, Member, Message, Now, Tuning};

const LINK: LinkId = 1;
const SECOND_US: u64 = 1_000_000;
const PROCESS: Incarnation = Incarnation { started_ms: 0, nonce: 0 };

fn at(mono_us: u64) -> Now {
    Now { mono_us, wall_ms: 0 }
}

/// Member 0 on an empty disk, which member 1 has shown a far later certificate.
fn far_behind() -> (Member, TestHead) {
    let mut head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
    let config = Config {
        manifest: head.manifest.clone(),
        head_key: head.members[0].head.clone(),
        fuel_key: testkit::key("fuel", 0),
        incarnation: PROCESS,
        has_tower: false,
        tuning: Tuning::default(),
    };
    let mut member = Member::new(config, Summary::default(), at(0));
    member.state = Some(headwater_state::State::new(&head.manifest, 0));
    member.handle(at(0), Event::LinkUp { link: LINK, peer: 1, incarnation: PROCESS });
    head.header.number = 1_000_000;
    let message = Message::Certificates(vec![head.certify().into()]);
    member.handle(at(0), Event::Message { link: LINK, message });
    member.handle(at(0), Event::Durable { records: member.appended });
    (member, head)
}

#[test]
fn a_member_far_behind_keeps_nothing_that_a_liar_sends_for_rounds_long_certified() {
    let (mut member, head) = far_behind();
    let signature = head.members[1].head.sign(Domain::Seal, &Hash::default());
    let chunk = Chunk::pack([&[0; 100][..]]).remove(0);
    for round in 1..1_000 {
        let (chunks, proposals) = (vec![chunk.hash()], Proposals::default());
        let seal = Seal { round, chunks, clock_ms: 0, final_height: 0, proposals };
        for message in [
            Message::Chunk(chunk.clone()),
            Message::Seal { seal, signature },
            Message::Signature { number: round, signature },
        ] {
            member.handle(at(0), Event::Message { link: LINK, message });
        }
    }
    member.poll(at(0));
    assert_eq!((member.lanes.backlog, member.votes.signatures.len()), (0, 0));
}

#[test]
fn a_reply_that_blocks_a_slow_link_for_half_a_minute_gets_through_in_the_end() {
    let (mut member, _) = far_behind();
    let (mut link, mut asked_us) = (LINK, 0);
    for now_us in (0..600 * SECOND_US).step_by(100_000) {
        for effect in member.poll(at(now_us)) {
            match effect {
                Effect::Send { message: Message::Fetch(_), .. } => asked_us = now_us,
                Effect::Disconnect { .. } => {
                    (link, asked_us) = (link + 1, now_us);
                    let event = Event::LinkUp { link, peer: 1, incarnation: PROCESS };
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
fn false_rounds_count_against_their_own_source_and_not_the_next() {
    for was_passed_over in [false, true] {
        let (mut member, _) = far_behind();
        let turn = member.catch_up.turn;
        member.catch_up.verifying = Some(turn);
        if was_passed_over {
            member.try_next_source();
        }
        member.on_verified_rounds(None);
        assert_eq!(member.catch_up.turn, turn + 1);
    }
}
