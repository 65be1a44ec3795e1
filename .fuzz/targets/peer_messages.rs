//! No run of messages from a peer makes a member panic, or save anything.
#![no_main]

use std::sync::Arc;

use headwater_format::{Header, decode, encode};
use headwater_fuzz::HEAD;
use headwater_head::{Config, Effect, Event, Incarnation, Member, Message, Now, Tuning};
use headwater_store::{FakeDisk, StoreConfig};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(messages) = decode::<Vec<Message>>(bytes) else { return };
    assert_eq!(encode(&messages), bytes);

    let manifest = HEAD.manifest.clone();
    let first = Arc::new(HEAD.sign(Header::first(&manifest), Vec::new()));
    let store = StoreConfig { history_bytes: 1 << 20, segment_bytes: 1 << 14 };
    let (mut log, archive, summary) =
        headwater_store::open(Arc::new(FakeDisk::new(0)), manifest.head_id(), store).unwrap();
    let incarnation = Incarnation { started_ms: 1, nonce: 1, term: None };
    let config = Config {
        manifest,
        head_key: HEAD.members[0].head.clone(),
        fuel_key: HEAD.members[0].fuel.clone(),
        incarnation,
        has_tower: false,
        tuning: Tuning::default(),
    };
    let mut now = Now { mono_us: 1, wall_ms: 1 };
    let mut member = Member::new(config, summary, now);
    member.handle(now, Event::LinkUp { link: 1, peer: 1, incarnation });

    let mut records = 0;
    for message in [Message::Certificates(vec![first]), Message::Synced].into_iter().chain(messages)
    {
        now.mono_us += 1000;
        let mut events = vec![Event::Message { link: 1, message }];
        while !events.is_empty() {
            events.drain(..).for_each(|event| member.handle(now, event));
            for effect in member.poll(now) {
                match effect {
                    Effect::Run(job) => events.push(Event::Done(job.run(&archive))),
                    Effect::Append(record) => {
                        log.append(&[record]).unwrap();
                        records += 1;
                        events.push(Event::Durable { records });
                    }
                    Effect::Saved(number) => assert_eq!(number, 0),
                    _ => {}
                }
            }
        }
    }
});
