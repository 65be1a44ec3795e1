//! A look-up waits where its download is, so that it is the same through any node of a group.

use std::sync::Arc;

use headwater_format::{Answer, Refusal, TransferId};
use headwater_store::{FakeDisk, StoreConfig};

use super::*;
use crate::config::tests::two_members;
use crate::interface::Event;
use crate::jobs::Finished;
use crate::request::{Reply, Request};

const NOT_HERE_YET: Answer = Answer::Refused(Refusal::NotHereYet);
const SAVED: Answer = Answer::Saved { snapshot: 1 };

/// What a look-up is told and when, if its part is downloaded by `ready_ms`.
fn look_up(ready_ms: u64) -> (Answer, u64) {
    let (config, _) = two_members();
    let disk = Arc::new(FakeDisk::new(0));
    let opened = headwater_store::open(disk, config.manifest.head_id(), StoreConfig::default());
    let (_, db, summary) = opened.unwrap();
    let mut member = Member::new(config, summary, Now::default());
    let request = Request::Lookup { id: TransferId([1; 32]) };
    member.handle(Now::default(), Event::Request { ticket: 1, request });
    for now_ms in (0..60_000).step_by(10) {
        let now = Now { mono_us: now_ms * 1000, wall_ms: 0 };
        for effect in member.poll(now) {
            match effect {
                Effect::Reply { reply: Reply::Lookup(answer), .. } => return (answer, now_ms),
                Effect::Run(job) => {
                    let mut done = job.run(&db);
                    if let Finished::Lookup { found, awaits_store, .. } = &mut done.0 {
                        *awaits_store = now_ms < ready_ms;
                        *found = Ok(Err(if *awaits_store { NOT_HERE_YET } else { SAVED }));
                    }
                    member.handle(now, Event::Done(done));
                }
                _ => {}
            }
        }
    }
    panic!("it gets no answer");
}

#[test]
fn a_look_up_waits_for_a_download_until_its_deadline() {
    assert!(matches!(look_up(300), (SAVED, 300..400)));
    assert!(matches!(look_up(u64::MAX), (NOT_HERE_YET, 4_900..=5_000)));
}
