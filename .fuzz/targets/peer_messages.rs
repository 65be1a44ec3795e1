//! No run of messages from a peer or a watchtower makes a member panic, hang, or save anything.
#![no_main]

use std::sync::Arc;

use borsh::BorshDeserialize;
use headwater_format::{Header, decode, encode};
use headwater_fuzz::HEAD;
use headwater_head::{Config, Effect, Event, Incarnation, Member, Message, Now, Request, Tuning};
use headwater_marks::Reply;
use headwater_store::{FakeDisk, StoreConfig};

/// An odd byte starts a watchtower's reply, and an even one a peer's message.
fn next_event(bytes: &mut &[u8], link: u64) -> Option<Event> {
    if bytes.split_off_first()? % 2 == 1 {
        return Some(Event::Tower(Box::new(Reply::deserialize(bytes).ok()?)));
    }
    let before = *bytes;
    let message = Message::deserialize(bytes).ok()?;
    assert_eq!(encode(&message), before[..before.len() - bytes.len()]);
    Some(Event::Message { link, message })
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert_eq!(Message::decode_shared(&bytes.to_vec().into()).ok(), decode(bytes).ok());

    let Some((has_tower, mut bytes)) = bytes.split_first() else { return };
    let (manifest, head) = (HEAD.manifest.clone(), HEAD.manifest.head_id());
    let first = Arc::new(HEAD.sign(Header::first(&manifest), Vec::new()));
    let store = StoreConfig { history_bytes: 1 << 20, segment_bytes: 1 << 14 };
    let (mut log, db, summary) =
        headwater_store::open(Arc::new(FakeDisk::new(0)), head, store).unwrap();
    let incarnation = |member: usize| Incarnation::new(head, 1, 1, &HEAD.members[member].head);
    let config = Config {
        manifest,
        head_key: HEAD.members[0].head.clone(),
        fuel_key: HEAD.members[0].fuel.clone(),
        incarnation: incarnation(0),
        has_tower: has_tower % 2 == 1,
        tuning: Tuning::default(),
    };
    let mut now = Now { mono_us: 1, wall_ms: 1 };
    let mut member = Member::new(config, summary, now);

    let (mut records, mut link, mut is_linked) = (0, 0, false);
    loop {
        let mut events = Vec::new();
        if std::mem::replace(&mut is_linked, true) {
            let Some(event) = next_event(&mut bytes, link) else { return };
            events.extend([event, Event::Request { ticket: 0, request: Request::Status }]);
        } else {
            link += 1;
            events.push(Event::LinkUp { link, peer: 1, incarnation: incarnation(1) });
            let greeting =
                [Message::Certificates(vec![first.clone()]), Message::Synced { in_bulk: 0 }];
            events.extend(greeting.map(|message| Event::Message { link, message }));
        }
        now.mono_us += 100_000;
        while !events.is_empty() {
            events.drain(..).for_each(|event| member.handle(now, event));
            for effect in member.poll(now) {
                match effect {
                    Effect::Run(job) => events.push(Event::Done(job.run(&db))),
                    Effect::Append(record) => {
                        log.append(&[record]).unwrap();
                        records += 1;
                        events.push(Event::Durable { records });
                    }
                    Effect::Disconnect { .. } => is_linked = false,
                    Effect::Saved(number) => assert_eq!(number, 0),
                    _ => {}
                }
            }
        }
    }
});
