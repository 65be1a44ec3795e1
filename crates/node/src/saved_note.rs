//! Notes the newest saved snapshot beside the exit kit, for the status of a start that cannot read
//! its log. The kit cannot stand in for it, as its snapshot may not have been saved.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use headwater_files::{Readers, make_way, read_json, replace};
use headwater_http::retry::jittered;
use headwater_threads::blocking;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const FILE: &str = "saved-through";
const WRITE_INTERVAL: Duration = Duration::from_secs(10);
const READ_INTERVAL: Duration = Duration::from_secs(1);

/// Ends with the driver, after a last note. Between notes it watches only `running`, which never
/// changes, as `saved` would wake it at every step.
pub async fn keep_fresh(
    data: PathBuf,
    mut saved: watch::Receiver<u64>,
    mut running: watch::Receiver<()>,
) {
    let mut noted = 0;
    while let Ok(number) = saved.wait_for(|&it| it != noted).await.map(|it| *it) {
        let path = data.join(FILE);
        // The kit and the log report a disk that fails.
        if blocking(move || write(&path, number)).await.is_ok() {
            noted = number;
        }
        let has_ended = timeout(jittered(WRITE_INTERVAL), running.changed()).await.is_ok();
        if has_ended && noted != number {
            return;
        }
    }
}

fn write(path: &Path, number: u64) -> Result<()> {
    make_way(path, || read_json::<u64>(path).is_ok())?;
    replace(path, format!("{number}\n"), Readers::OwnerOnly)
}

/// Waits until there is one that can be read.
pub async fn read(data: &Path) -> u64 {
    loop {
        let path = data.join(FILE);
        if let Ok(number) = blocking(move || read_json(&path)).await {
            return number;
        }
        sleep(READ_INTERVAL).await;
    }
}

#[tokio::test]
async fn the_last_number_is_noted_at_a_stop_even_if_a_settlement_has_lowered_it() {
    let (data, saved) = (tempfile::tempdir().unwrap(), watch::Sender::new(9));
    let running = watch::Sender::new(());
    let keeping =
        tokio::spawn(keep_fresh(data.path().into(), saved.subscribe(), running.subscribe()));
    assert_eq!(read(data.path()).await, 9);
    saved.send_replace(7);
    drop((saved, running));
    keeping.await.unwrap();
    assert_eq!(read(data.path()).await, 7);
}
