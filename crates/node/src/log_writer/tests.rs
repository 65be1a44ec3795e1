use std::os::unix::fs::FileExt;
use std::sync::Arc;

use headwater_store::{DurableWrite, ReadOnlyDisk, RealDisk, read_log_alone};
use rustix::fs::{OFlags, fcntl_getfl};
use tempfile::TempDir;

use super::*;

fn word_on_disk(folder: &TempDir) -> u64 {
    read_log_alone(&ReadOnlyDisk::new(folder.path()), Default::default()).unwrap().word_ms
}

/// Its first record has opened a segment.
async fn writer(folder: &TempDir, tray: &Tray) -> LogWriter {
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let (log, ..) = headwater_store::open(disk, Default::default(), Default::default()).unwrap();
    let mut writer = LogWriter::new(log, false, tray.clone(), Arc::default()).unwrap();
    begin(&mut writer, 1);
    assert!(matches!(end(&mut writer).await[..], [Event::Durable { records: 1 }]));
    writer
}

fn begin(writer: &mut LogWriter, word: u64) {
    writer.append(vec![Record::Word(word)]);
    writer.advance(0);
}

async fn end(writer: &mut LogWriter) -> Vec<Event> {
    poll_fn(|cx| writer.poll_end(cx)).await
}

#[test]
fn light_appends_reach_the_disk_across_segments() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let (runtime, own) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build(), tray.clone());
    let main = async move {
        let mut writer = writer(&folder, &tray).await;
        for word in 2..20 {
            writer.append(vec![Record::Marks(vec![7; 30_000])]);
            begin(&mut writer, word);
            let events = end(&mut writer).await;
            assert!(matches!(events[..], [Event::Durable { records }] if records == 2 * word - 1));
            assert_eq!(word_on_disk(&folder), word);
        }
    };
    crate::voting_thread::run(runtime.unwrap(), || Submitter::new(own), main).unwrap();
}

#[tokio::test]
async fn the_ring_opens_a_segment_that_upkeep_has_ready() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let (mut log, db, _) =
        headwater_store::open(disk, Default::default(), Default::default()).unwrap();
    log.append(&[Record::Word(1)]).unwrap();
    let mut writer = LogWriter::new(log, false, tray.clone(), Arc::default()).unwrap();
    let mut openings = 0;
    for word in 2..50 {
        db.upkeep(0).unwrap();
        writer.append(vec![Record::Marks(vec![7; 20_000])]);
        begin(&mut writer, word);
        let DurableWrite { file, offset, blocks } = tray.open().write.take().unwrap();
        file.write_all_at(blocks.as_ref(), offset).unwrap();
        tray.open().result = Some(Ended::Written(Ok(())));
        end(&mut writer).await;
        openings += usize::from(word > 2 && offset == 0);
        assert_eq!(word_on_disk(&folder), word);
    }
    assert!(openings >= 2);
}

#[tokio::test]
async fn a_failed_write_is_made_again_in_a_fresh_segment_with_all_that_came_since() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let mut writer = writer(&folder, &tray).await;
    begin(&mut writer, 2);
    let DurableWrite { file, offset, blocks } = tray.open().write.take().unwrap();
    // `O_DSYNC` is one of these bits.
    assert!(fcntl_getfl(&file).unwrap().intersects(OFlags::SYNC));
    tray.open().result = Some(Ended::Written(Err(io::Error::other("a fault"))));
    assert!(matches!(end(&mut writer).await[..], [Event::LogFailed(_)]));

    writer.append(vec![Record::Closing]);
    writer.advance(writer.wake_at_us());
    assert!(tray.open().write.is_none());
    let events = end(&mut writer).await;
    assert!(matches!(events[..], [Event::Durable { records: 3 }, Event::LogMended]));
    // Whatever the failed write has left does not matter.
    let torn = headwater_store::Aligned::padded(&vec![1; blocks.as_ref().len()]);
    file.write_all_at(torn.as_ref(), offset).unwrap();
    assert_eq!(word_on_disk(&folder), 2);
}

#[tokio::test]
async fn where_the_kernel_refuses_the_thread_writes_and_the_member_hears_of_no_failure() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let mut writer = writer(&folder, &tray).await;
    for word in [2, 3] {
        begin(&mut writer, word);
        let is_offered = tray.open().write.take().is_some();
        assert_eq!(is_offered, word == 2);
        tray.open().result = is_offered.then(|| Ended::Refused(io::ErrorKind::InvalidInput.into()));
        let events = end(&mut writer).await;
        assert!(matches!(events[..], [Event::Durable { records }] if records == word));
        assert_eq!(word_on_disk(&folder), word);
    }
}

#[tokio::test]
async fn a_write_that_a_broken_ring_makes_late_undoes_nothing_that_the_thread_has_written() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let mut writer = writer(&folder, &tray).await;
    begin(&mut writer, 2);
    let DurableWrite { file, offset, blocks } = tray.open().write.take().unwrap();
    tray.open().result = Some(Ended::Lost(io::Error::other("the ring itself has failed")));
    assert!(matches!(end(&mut writer).await[..], [Event::Durable { records: 2 }]));
    begin(&mut writer, 3);
    assert!(matches!(end(&mut writer).await[..], [Event::Durable { records: 3 }]));
    file.write_all_at(blocks.as_ref(), offset).unwrap();
    assert_eq!(word_on_disk(&folder), 3);
}

#[tokio::test]
async fn a_write_that_the_kernel_puts_off_is_no_failure_and_the_ring_gets_the_next() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let mut writer = writer(&folder, &tray).await;
    for word in [2, 3] {
        begin(&mut writer, word);
        tray.open().write.take().unwrap();
        tray.open().result = Some(Ended::PutOff);
        assert!(matches!(end(&mut writer).await[..], [Event::Durable { .. }]));
        assert_eq!(word_on_disk(&folder), word);
    }
}

#[tokio::test]
async fn a_folder_opens_only_once_the_last_write_of_its_former_user_has_ended() {
    let (folder, tray) = (TempDir::new().unwrap(), Tray::default());
    let mut writer = writer(&folder, &tray).await;
    begin(&mut writer, 2);
    // As in the kernel, the write outlives all else.
    let DurableWrite { file, offset, blocks } = tray.open().write.take().unwrap();
    drop(writer);
    let restart = std::thread::spawn(move || {
        let _disk = RealDisk::open(folder.path()).unwrap();
        word_on_disk(&folder)
    });
    std::thread::sleep(std::time::Duration::from_millis(200));
    file.write_all_at(blocks.as_ref(), offset).unwrap();
    drop(file);
    assert_eq!(restart.join().unwrap(), 2);
}

/// Light appends pass the system's cache, and heavy ones and readers use it, all in one last block.
#[test]
fn readers_never_get_an_old_copy_of_the_block_that_light_and_heavy_appends_share() {
    let (folder, tray) = (Arc::new(TempDir::new().unwrap()), Tray::default());
    let (runtime, own) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build(), tray.clone());
    let shared = folder.clone();
    let main = async move {
        let mut writer = writer(&shared, &tray).await;
        for word in 2..300 {
            let marks = vec![word as u8; if word % 25 == 0 { 300_000 } else { 100 }];
            writer.append(vec![Record::Marks(marks)]);
            begin(&mut writer, word);
            assert!(matches!(end(&mut writer).await[..], [Event::Durable { .. }]));
            assert_eq!(word_on_disk(&shared), word);
        }
    };
    let writing = std::thread::spawn(move || {
        crate::voting_thread::run(runtime.unwrap(), || Submitter::new(own), main)
    });
    // It keeps filling the cache while writes are under way.
    while !writing.is_finished() {
        for file in folder.path().read_dir().unwrap().flatten() {
            let _ = std::fs::read(file.path());
        }
    }
    writing.join().unwrap().unwrap();
}
