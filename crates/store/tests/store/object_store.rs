//! Parts move to an object store and back, and expire.

use std::collections::BTreeMap;

use headwater_format::{Answer, Chunk};
use headwater_store::{Archive, Disk, Filled, Offer, PartName, Record};

use crate::head::Head;
use crate::history::{NOT_HERE_YET, Past, files, fill, take_offer};
use crate::model::MANIFEST;

type Bucket = BTreeMap<PartName, Vec<u8>>;

fn upload(archive: &Archive) -> Bucket {
    archive.use_object_store(|| {});
    let mut bucket = Bucket::new();
    while let Some(part) = archive.next_to_store() {
        let bytes = archive.local_part(part).unwrap().unwrap();
        assert!(archive.on_read_back(part, &bytes).unwrap());
        bucket.insert(part, bytes);
    }
    bucket
}

fn download(archive: &Archive, bucket: &Bucket) {
    for wanted in archive.take_downloads() {
        let range = wanted.bytes.start as usize..wanted.bytes.end as usize;
        let bytes = bucket.get(&wanted.part).map(|part| part[range].to_vec());
        archive.on_downloaded(wanted, bytes);
    }
}

#[test]
fn a_part_leaves_the_disk_only_for_its_very_bytes() {
    let past = Past::new(Head::busy(), 200);
    let (archive, before) = (&past.head.archive, files(&past.head, ".part"));
    let part = archive.next_to_store().unwrap();
    let bytes = archive.local_part(part).unwrap().unwrap();
    let other = PartName::parse(before[1].strip_prefix("history/").unwrap()).unwrap();
    let mut wrong = vec![archive.local_part(other).unwrap().unwrap(), [&bytes[..], &[0]].concat()];
    wrong.extend((0..bytes.len()).step_by(7).flat_map(|at| {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        [flipped, bytes[..at].to_vec()]
    }));
    assert!(wrong.iter().all(|bytes| !archive.on_read_back(part, bytes).unwrap()));
    assert_eq!(files(&past.head, ".part"), before);
    assert!(archive.on_read_back(part, &bytes).unwrap());
    assert_eq!(files(&past.head, ".part"), before[1..]);
}

#[test]
fn a_stored_part_is_read_in_pieces_also_to_make_the_index_again() {
    let mut past = Past::new(Head::busy(), 200);
    let bucket = upload(&past.head.archive);
    for index in files(&past.head, ".index") {
        past.head.disk.open(&index).and_then(|it| it.resize(0).and(it.sync())).unwrap();
    }
    past.head.restart();
    let (archive, (transfer, snapshot)) = (&past.head.archive, &past.paid[0]);
    archive.use_object_store(|| {});
    for _ in 0..=bucket.len() {
        assert!(past.answer(archive, transfer) != Answer::Unknown);
        past.head.keep_up();
        download(archive, &bucket);
    }
    assert_eq!(past.answer(archive, transfer), Answer::Saved { snapshot: *snapshot });
    assert_eq!(archive.wanted_history(), None);
}

#[test]
fn peers_stand_in_for_just_the_blocks_that_a_store_fails_to_give() {
    let past = Past::new(Head::busy(), 200);
    let own = past.head.copy();
    let (parts, (transfer, snapshot)) = (upload(&own.archive).len(), &past.paid[30]);
    assert_eq!(past.answer(&own.archive, transfer), NOT_HERE_YET);
    assert_eq!(own.archive.offer_history(1..snapshot + 1).unwrap(), Offer::Later);
    download(&own.archive, &Bucket::new());
    let wanted = own.archive.wanted_history().unwrap();
    assert!(wanted.contains(snapshot) && (wanted.end - wanted.start) as usize <= 400 / parts);
    own.archive.pause_filling(wanted.end, true).unwrap();
    assert_eq!(own.archive.history_from(), 1, "the store may come back");
    fill(&past.head.archive, &own.archive);
    assert_eq!(past.answer(&own.archive, transfer), Answer::Saved { snapshot: *snapshot });
    assert_eq!((own.archive.wanted_history(), own.archive.take_downloads()), (None, vec![]));
}

#[test]
fn a_new_disk_takes_whole_parts_from_its_store() {
    let past = Past::new(Head::busy(), 200);
    past.head.archive.flush_history().unwrap();
    let (bucket, new) = (upload(&past.head.copy().archive), past.newcomer());
    let (oldest, bytes) = bucket.first_key_value().unwrap();
    assert_eq!(new.archive.adopt_part(&MANIFEST, *oldest, bytes).unwrap(), Filled::Later);
    for (part, bytes) in bucket.iter().rev() {
        let filled = new.archive.adopt_part(&MANIFEST, *part, &bytes[1..]).unwrap();
        assert!(matches!(filled, Filled::False(_)));
        assert_eq!(new.archive.adopt_part(&MANIFEST, *part, bytes).unwrap(), Filled::Some);
    }
    past.assert_whole(&new.archive);
}

#[test]
fn peers_go_on_past_the_stores_newest_round_until_they_have_given_a_part() {
    let past = Past::new(Head::busy(), 200);
    let new = past.newcomer();
    new.archive.use_object_store(|| {});
    assert!(new.archive.awaits_object_store());
    let hole = new.archive.newest_hole().unwrap();
    new.archive.object_store_cannot_give(hole.end - 1..hole.end, true);
    let offer = past.head.archive.offer_history(hole.end - 2..hole.end).unwrap();
    let Offer::Part(part) = offer else { panic!("{offer:?}") };
    assert_eq!(take_offer(&new.archive, &part), Filled::Some);
    assert_eq!(new.archive.newest_hole(), Some(hole), "the store sees no change");
    assert!(!new.archive.awaits_object_store());
}

#[test]
fn history_expires_only_when_both_clocks_agree() {
    let mut past = Past::new(Head::busy(), 600);
    let (now_ms, keep_ms) = (past.head.state.header().time_ms, 300);
    let size = |past: &Past| past.head.archive.history_status(now_ms).unwrap().bytes;
    let before = size(&past);
    past.head.archive.expire_history(keep_ms, keep_ms);
    assert_eq!(size(&past), before);
    for clock_ms in [now_ms, u64::MAX] {
        past.head.archive.expire_history(clock_ms, keep_ms);
        past.head.keep_up();
        let (archive, first) = (&past.head.archive, past.head.archive.history_from());
        assert!(size(&past) < before / 2 && archive.wanted_history().is_none());
        assert!(archive.saved_header(first).unwrap().time_ms < now_ms - keep_ms);
        for (transfer, snapshot) in &past.paid {
            let answer = past.answer(archive, transfer);
            let is_gone = answer == Answer::Forgotten && *snapshot < first;
            assert!(is_gone || answer == Answer::Saved { snapshot: *snapshot }, "{answer:?}");
        }
        past.head.restart();
    }
}

#[test]
fn a_part_stays_until_this_disk_has_had_it_for_long_enough() {
    let (head, written_ms, keep_ms) = (Head::busy(), 1_000_000, 300);
    head.disk.set_clock_ms(written_ms);
    let past = Past::new(head, 600);
    let (archive, parts) = (&past.head.archive, files(&past.head, ".part"));
    archive.expire_history(written_ms + keep_ms - 1, keep_ms);
    assert_eq!((archive.history_from(), files(&past.head, ".part")), (1, parts));
    past.assert_whole(archive);
    archive.expire_history(written_ms + keep_ms, keep_ms);
    assert!(archive.history_from() > 1);
}

#[test]
fn a_part_that_the_store_has_lost_is_made_whole_and_stored_again() {
    let past = Past::new(Head::busy(), 200);
    let damages: [fn(&mut Vec<u8>); 3] = [Vec::clear, |it| it[40] ^= 1, |it| _ = it.pop()];
    for (number, damage) in damages.into_iter().enumerate() {
        let own = past.head.copy();
        let mut bucket = upload(&own.archive);
        let (part, mut bytes) = bucket.pop_first().unwrap();
        assert!(own.archive.on_examined(part, &bytes).unwrap());
        damage(&mut bytes);
        assert!(!own.archive.on_examined(part, &bytes).unwrap());
        assert!(!own.archive.has_stored(&part.rounds()));
        // All blocks are sound if only the table is cut.
        assert_eq!(own.archive.wanted_history(), (number < 2).then(|| part.rounds()));
        download(&own.archive, &bucket);
        for _ in 0..2 {
            fill(&past.head.archive, &own.archive);
            download(&own.archive, &bucket);
        }
        own.keep_up();
        upload(&own.archive);
        assert!(own.archive.has_stored(&part.rounds()) && !own.archive.lacks_any(&part.rounds()));
    }
}

#[test]
fn a_full_disk_is_forecast_stops_the_log_in_time_and_loses_nothing() {
    let mut past = Past::new(Head::busy(), 200);
    let (now_ms, used) = (past.head.state.header().time_ms, past.head.disk.used_bytes());
    let status = |room: u64| {
        past.head.disk.set_capacity(Some(used + room));
        past.head.archive.history_status(now_ms).unwrap()
    };
    // Room for as much again lasts as long again.
    let lasts_ms = status(status(0).bytes + 16_384).days_until_full.unwrap() * 86_400_000.0;
    assert!((0.9..1.1).contains(&(lasts_ms / now_ms as f64)), "{lasts_ms} of {now_ms}");

    status(10_000);
    let pending = Chunk::pack([&[7; 500][..]]);
    let record = [Record::Pending { replaces: true, chunks: pending }];
    let error = (0..100).find_map(|_| past.head.log.append(&record).err()).unwrap();
    assert!(error.to_string().contains("nearly full"), "{error}");
    past.head.disk.set_capacity(None);
    past.head.restart();
    past.assert_whole(&past.head.archive);
}

#[test]
fn a_read_can_tell_that_a_download_which_it_did_not_begin_has_ended() {
    let past = Past::new(Head::busy(), 200);
    let (archive, transfer) = (&past.head.archive, &past.paid[30].0);
    let bucket = upload(archive);
    assert_eq!(past.answer(archive, transfer), NOT_HERE_YET);
    let before = archive.downloads_ended();
    assert_eq!(past.answer(archive, transfer), NOT_HERE_YET);
    download(archive, &bucket);
    assert!(!archive.is_downloading() && archive.downloads_ended() != before);
}
