//! Parts move to an object store and back, and expire.

use std::collections::BTreeMap;

use headwater_format::{Answer, Chunk};
use headwater_store::{Database, Disk, Filled, HistoryError, Offer, PartName, Record};

use crate::head::Head;
use crate::history::{NOT_HERE_YET, Past, files, fill, let_ledger_pass, take_offer};
use crate::model::{MANIFEST, TINY, saved};

type Bucket = BTreeMap<PartName, Vec<u8>>;

pub fn upload(db: &Database) -> Bucket {
    db.use_object_store(|| {});
    db.note_saved(saved(db.certified().unwrap()));
    let mut bucket = Bucket::new();
    while let Some(part) = db.next_to_store() {
        let bytes = db.local_part(part).unwrap().unwrap();
        assert!(db.on_read_back(part, &bytes).unwrap());
        bucket.insert(part, bytes);
    }
    bucket
}

pub fn download(db: &Database, bucket: &Bucket) {
    for wanted in db.take_downloads() {
        let range = wanted.bytes.start as usize..wanted.bytes.end as usize;
        let bytes = bucket.get(&wanted.part).map(|part| part[range].to_vec());
        db.on_downloaded(wanted, bytes);
    }
}

#[test]
fn a_part_leaves_the_disk_only_for_its_very_bytes() {
    let past = Past::new(Head::busy(), 200);
    let (db, before) = (&past.head.db, files(&past.head, ".part"));
    db.note_saved(saved(200));
    let part = db.next_to_store().unwrap();
    let bytes = db.local_part(part).unwrap().unwrap();
    let other = PartName::parse(before[1].strip_prefix("history/").unwrap()).unwrap();
    let mut wrong = vec![db.local_part(other).unwrap().unwrap(), [&bytes[..], &[0]].concat()];
    wrong.extend((0..bytes.len()).step_by(7).flat_map(|at| {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        [flipped, bytes[..at].to_vec()]
    }));
    assert!(wrong.iter().all(|bytes| !db.on_read_back(part, bytes).unwrap()));
    assert_eq!(files(&past.head, ".part"), before);
    assert!(db.on_read_back(part, &bytes).unwrap());
    assert_eq!(files(&past.head, ".part"), before[1..]);
}

#[test]
fn a_stored_part_is_read_in_pieces_also_to_make_the_index_again() {
    let mut past = Past::new(Head::busy(), 200);
    let bucket = upload(&past.head.db);
    for index in files(&past.head, ".index") {
        past.head.disk.open(&index).and_then(|it| it.resize(0).and(it.sync())).unwrap();
    }
    past.head.restart();
    let (db, (transfer, snapshot)) = (&past.head.db, &past.paid[0]);
    db.use_object_store(|| {});
    for _ in 0..=bucket.len() {
        assert!(past.answer(db, transfer) != Answer::Unknown);
        past.head.keep_up();
        download(db, &bucket);
    }
    assert_eq!(past.answer(db, transfer), Answer::Saved { snapshot: *snapshot });
    assert_eq!(db.wanted_history(), None);
}

#[test]
fn peers_stand_in_for_just_the_blocks_that_a_store_fails_to_give() {
    let past = Past::new(Head::busy(), 200);
    let own = past.head.copy();
    let (parts, (transfer, snapshot)) = (upload(&own.db).len(), &past.paid[30]);
    assert_eq!(past.answer(&own.db, transfer), NOT_HERE_YET);
    assert_eq!(own.db.offer_history(1..snapshot + 1).unwrap(), Offer::Later);
    download(&own.db, &Bucket::new());
    let wanted = own.db.wanted_history().unwrap();
    assert!(wanted.contains(snapshot) && (wanted.end - wanted.start) as usize <= 400 / parts);
    own.db.pause_filling(wanted.end, true).unwrap();
    assert_eq!(own.db.history_from(), 1, "the store may come back");
    fill(&past.head.db, &own.db);
    assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *snapshot });
    assert_eq!((own.db.wanted_history(), own.db.take_downloads()), (None, vec![]));
}

#[test]
fn an_outage_of_the_store_makes_nothing_below_a_gap_gone() {
    let past = Past::new(Head::busy(), 200);
    let own = past.head.copy();
    let (mut bucket, (transfer, snapshot)) = (upload(&own.db), &past.paid[0]);
    let lost = *bucket.keys().nth(1).unwrap();
    bucket.remove(&lost);
    assert!(!own.db.on_examined(lost, &[]).unwrap());
    own.db.object_store_cannot_give(lost.rounds(), true);
    own.db.pause_filling(lost.rounds().end, true).unwrap();
    assert_eq!(own.db.history_from(), lost.rounds().end);
    for _ in 0..2 {
        let read = own.db.applied_round(*snapshot);
        let offer = own.db.offer_history(1..snapshot + 1).unwrap();
        assert_eq!(
            (past.answer(&own.db, transfer), matches!(read, Err(HistoryError::NotHereYet)), offer),
            (NOT_HERE_YET, true, Offer::Later)
        );
        download(&own.db, &Bucket::new());
    }
    assert_eq!(past.answer(&own.db, transfer), NOT_HERE_YET);
    download(&own.db, &bucket);
    assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *snapshot });
    assert!(matches!(own.db.applied_round(lost.rounds().start), Err(HistoryError::Gone { .. })));
}

#[test]
fn a_new_disk_takes_whole_parts_from_its_store() {
    let past = Past::new(Head::busy(), 200);
    past.head.db.flush_history().unwrap();
    let (bucket, new) = (upload(&past.head.copy().db), past.newcomer());
    let (oldest, bytes) = bucket.first_key_value().unwrap();
    assert_eq!(new.db.adopt_part(&MANIFEST, *oldest, bytes).unwrap(), Filled::Later);
    for (part, bytes) in bucket.iter().rev() {
        let filled = new.db.adopt_part(&MANIFEST, *part, &bytes[1..]).unwrap();
        assert!(matches!(filled, Filled::False(_)));
        assert_eq!(new.db.adopt_part(&MANIFEST, *part, bytes).unwrap(), Filled::Some);
    }
    past.assert_whole(&new.db);
}

#[test]
fn peers_go_on_past_the_stores_newest_round_until_they_have_given_a_part() {
    let past = Past::new(Head::busy(), 200);
    let new = past.newcomer();
    new.db.use_object_store(|| {});
    assert!(new.db.awaits_object_store());
    let hole = new.db.newest_hole().unwrap();
    new.db.object_store_cannot_give(hole.end - 1..hole.end, true);
    let offer = past.head.db.offer_history(hole.end - 2..hole.end).unwrap();
    let Offer::Part(part) = offer else { panic!("{offer:?}") };
    assert_eq!(take_offer(&new.db, &part), Filled::Some);
    assert_eq!(new.db.newest_hole(), Some(hole), "the store sees no change");
    assert!(!new.db.awaits_object_store());
}

#[test]
fn history_expires_only_when_both_clocks_agree() {
    let mut past = Past::new(Head::busy(), 600);
    let (now_ms, keep_ms) = (past.head.state.header().time_ms, 300);
    let size = |past: &Past| past.head.db.history_status(now_ms).unwrap().bytes;
    let before = size(&past);
    past.head.db.expire_history(keep_ms, keep_ms);
    assert_eq!(size(&past), before);
    for clock_ms in [now_ms, u64::MAX] {
        let_ledger_pass(&past.head);
        past.head.db.expire_history(clock_ms, keep_ms);
        past.head.keep_up();
        let (db, first) = (&past.head.db, past.head.db.history_from());
        assert!(size(&past) < before / 2 && db.wanted_history().is_none());
        assert!(db.saved_header(first).unwrap().time_ms < now_ms - keep_ms);
        for (transfer, snapshot) in &past.paid {
            let answer = past.answer(db, transfer);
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
    let (db, parts) = (&past.head.db, files(&past.head, ".part"));
    db.expire_history(written_ms + keep_ms - 1, keep_ms);
    assert_eq!((db.history_from(), files(&past.head, ".part")), (1, parts));
    past.assert_whole(db);
    db.expire_history(written_ms + keep_ms, keep_ms);
    assert!(db.history_from() > 1);
}

#[test]
fn a_part_that_the_store_has_lost_is_made_whole_and_stored_again() {
    let past = Past::new(Head::busy(), 200);
    let damages: [fn(&mut Vec<u8>); 3] = [Vec::clear, |it| it[40] ^= 1, |it| _ = it.pop()];
    for (number, damage) in damages.into_iter().enumerate() {
        let own = past.head.copy();
        let mut bucket = upload(&own.db);
        let (part, mut bytes) = bucket.pop_first().unwrap();
        assert!(own.db.on_examined(part, &bytes).unwrap());
        damage(&mut bytes);
        assert!(!own.db.on_examined(part, &bytes).unwrap());
        assert!(!own.db.has_stored(&part.rounds()));
        // All blocks are sound if only the table is cut.
        assert_eq!(own.db.wanted_history(), (number < 2).then(|| part.rounds()));
        download(&own.db, &bucket);
        for _ in 0..2 {
            fill(&past.head.db, &own.db);
            download(&own.db, &bucket);
        }
        own.keep_up();
        upload(&own.db);
        assert!(own.db.has_stored(&part.rounds()) && !own.db.lacks_any(&part.rounds()));
    }
}

#[test]
fn an_object_that_was_only_misread_is_never_taken_for_replaced() {
    let past = Past::new(Head::busy(), 200);
    let (db, (part, bytes)) = (&past.head.db, upload(&past.head.db).pop_first().unwrap());
    assert!(!db.on_examined(part, &bytes[..bytes.len() - 1]).unwrap() && !db.is_replaced(part));
    assert!(db.on_read_back(part, &bytes).unwrap());
    assert!(files(&past.head, &part.to_string()).is_empty() && !db.is_replaced(part));
}

#[test]
fn a_full_disk_is_forecast_stops_the_log_in_time_and_loses_nothing() {
    let mut past = Past::new(Head::busy(), 200);
    let (now_ms, used) = (past.head.state.header().time_ms, past.head.disk.used_bytes());
    let status = |room: u64| {
        past.head.disk.set_capacity(Some(used + room));
        past.head.db.history_status(now_ms).unwrap()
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
    past.assert_whole(&past.head.db);
}

#[test]
fn a_read_can_tell_that_a_download_which_it_did_not_begin_has_ended() {
    let past = Past::new(Head::busy(), 200);
    let (db, transfer) = (&past.head.db, &past.paid[30].0);
    let bucket = upload(db);
    assert_eq!(past.answer(db, transfer), NOT_HERE_YET);
    let before = db.downloads_ended();
    assert_eq!(past.answer(db, transfer), NOT_HERE_YET);
    download(db, &bucket);
    assert!(!db.is_downloading() && db.downloads_ended() != before);
}

#[test]
fn a_folder_that_has_lost_only_its_history_may_have_had_a_store() {
    let mut head = Past::new(Head::busy(), 200).head;
    head.restart();
    head.db.mark_if_new().unwrap();
    assert!(!head.db.may_replace_a_disk());
    let history = head.disk.folder("history");
    history.list().unwrap().iter().for_each(|name| history.remove(name).unwrap());
    history.sync_directory().unwrap();
    head.restart();
    head.db.mark_if_new().unwrap();
    assert!(head.db.may_replace_a_disk());
}

/// As a member does, which asks no peer while it awaits its store.
fn fill_unless_awaiting(from: &Database, to: &Database) {
    while let Some(wanted) = to.wanted_history().filter(|_| !to.awaits_object_store()) {
        let Offer::Part(part) = from.offer_history(wanted).unwrap() else { panic!("it has all") };
        assert_eq!(take_offer(to, &part), Filled::Some);
    }
}

fn local_bytes(head: &Head) -> u64 {
    let part = |name: &String| PartName::parse(name.strip_prefix("history/").unwrap()).unwrap();
    files(head, ".part").iter().map(|name| part(name).bytes()).sum()
}

#[test]
fn a_reader_of_all_history_fills_no_disk_while_the_store_is_away() {
    let past = Past::new(Head::busy(), 600);
    let own = past.head.copy();
    upload(&own.db);
    own.db.object_store_cannot_give(0..u64::MAX, false);
    let most_bytes = local_bytes(&own) + TINY.history_bytes / 2;
    assert!(local_bytes(&past.head) > 2 * most_bytes);
    for (transfer, snapshot) in &past.paid {
        // An answer may need a few blocks, one after the other.
        for _ in 0..4 {
            past.answer(&own.db, transfer);
            download(&own.db, &Bucket::new());
            fill_unless_awaiting(&past.head.db, &own.db);
        }
        assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *snapshot });
        assert!(local_bytes(&own) <= most_bytes);
    }
}

#[test]
fn a_new_disk_fills_in_no_faster_than_its_store_takes_the_parts() {
    let past = Past::new(Head::busy(), 600);
    let new = past.newcomer();
    new.db.use_object_store(|| {});
    new.db.object_store_cannot_give(0..u64::MAX, false);
    let (mut pauses, mut bucket) = (0, Bucket::new());
    while let Some(wanted) = new.db.wanted_history() {
        if new.db.awaits_object_store() {
            pauses += 1;
            bucket.extend(upload(&new.db));
            assert!(!new.db.awaits_object_store());
        }
        let few = wanted.start.max(wanted.end.saturating_sub(10))..wanted.end;
        let Offer::Part(part) = past.head.db.offer_history(few).unwrap() else {
            panic!("it has all")
        };
        if take_offer(&new.db, &part) != Filled::Some {
            download(&new.db, &bucket);
            assert_eq!(take_offer(&new.db, &part), Filled::Some);
        }
        assert!(local_bytes(&new) <= TINY.history_bytes * 5 / 4);
    }
    assert!(pauses > 0);
}
