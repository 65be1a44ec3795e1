//! No node of a group panics or hangs if messages between the three are added or changed.
#![no_main]

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::BorshDeserialize;
use headwater_format::encode;
use headwater_fuzz::{HEAD, edit};
use headwater_group::{Config, Effect, Event, Replica};
use headwater_head::{self as head, Incarnation, Now, Request, Tuning};
use headwater_store::{FakeDisk, StoreConfig};

const NAMES: [&str; 3] = ["a", "b", "c"];
/// An election fits into the first few.
const STEPS: u64 = 24;
const STEP_US: u64 = 100_000;

/// A node calls each link by the number of the node at its far end.
#[derive(BorshDeserialize)]
enum Step {
    Wait,
    Add {
        to: u8,
        message: headwater_group::Message,
    },
    Beat {
        to: u8,
        beat: Option<headwater_group::Beat>,
    },
    /// Edits the message that is sent after so many others.
    Change {
        after: u8,
        edits: [u8; 6],
    },
}

/// The receiver, and the link.
fn ends(byte: u8) -> (usize, u64) {
    let to = byte % 3;
    (to.into(), ((to + 1 + byte / 3 % 2) % 3).into())
}

fn edited(message: &headwater_group::Message, edits: &[u8]) -> Option<headwater_group::Message> {
    let mut bytes = encode(message);
    edit(&mut bytes, edits);
    BorshDeserialize::deserialize(&mut &bytes[..]).ok()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut bytes, id, keys) = (bytes, HEAD.manifest.head_id(), &HEAD.members[0]);
    let (mut now, mut events) = (Now { mono_us: 1, wall_ms: 1 }, VecDeque::new());
    let mut nodes = [0, 1, 2].map(|node| {
        let store = StoreConfig { history_bytes: 1 << 20, segment_bytes: 1 << 14 };
        let (log, db, summary) =
            headwater_store::open(Arc::new(FakeDisk::new(0)), id, store).unwrap();
        let member = head::Config {
            manifest: HEAD.manifest.clone(),
            head_key: keys.head.clone(),
            fuel_key: keys.fuel.clone(),
            incarnation: Incarnation::new(id, 1, node as u64, &keys.head),
            has_tower: false,
            tuning: Tuning::default(),
        };
        let config = Config { name: NAMES[node].into(), nodes: NAMES.map(String::from).into() };
        for far in (0..3).filter(|&far| far != node) {
            events.push_back((node, Event::LinkUp { link: far as u64, node: NAMES[far].into() }));
        }
        (Replica::new(config, member, summary, &db, now), log, db, 0)
    });

    let mut change = None;
    for ticket in 0..STEPS {
        now.mono_us += STEP_US;
        match Step::deserialize(&mut bytes).unwrap_or(Step::Wait) {
            Step::Wait => {}
            Step::Add { to, message } => {
                let (to, link) = ends(to);
                events.push_back((to, Event::Message { link, message }));
            }
            Step::Beat { to, beat } => {
                let (to, link) = ends(to);
                events.push_back((to, Event::Pulse { link, beat }));
            }
            Step::Change { after, edits } => change = Some((0..after, edits)),
        }
        let status = || Event::Member(head::Event::Request { ticket, request: Request::Status });
        events.extend((0..3).map(|node| (node, status())));
        while let Some((node, event)) = events.pop_front() {
            let (replica, log, db, records) = &mut nodes[node];
            replica.handle(now, event);
            for effect in replica.poll(now) {
                events.push_back(match effect {
                    Effect::Member(head::Effect::Run(job)) => {
                        (node, Event::Member(head::Event::Done(job.run(db))))
                    }
                    Effect::Member(head::Effect::Append(record)) => {
                        log.append(&[record]).unwrap();
                        *records += 1;
                        (node, Event::Member(head::Event::Durable { records: *records }))
                    }
                    Effect::Send { link, message } => {
                        let due = change.take_if(|(others, _)| others.next().is_none());
                        let message = due.and_then(|it| edited(&message, &it.1)).unwrap_or(message);
                        (link as usize, Event::Message { link: node as u64, message })
                    }
                    _ => continue,
                });
            }
        }
    }
});
