//! Starts the process anew once a disk on which its log failed works again.
//!
//! After a failed write nobody knows what the log holds, and only a start finds that out. What the
//! member has decided meanwhile goes with it, in its environment.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_format::{decode, encode};
use headwater_store::{Database, Record};
use tracing::{debug, warn};

use crate::driver::Driver;

const VARIABLE: &str = "HEADWATER_RESTART";
/// It doubles with each restart in a row, as a disk may pass the test and still fail the log.
const FIRST_WAIT: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 6;
const ROW_ENDS_AFTER: Duration = Duration::from_secs(3_600);

/// How many restarts in a row led to this process, when the last one counts as started, and what
/// it could not log.
type Inheritance = (u32, Option<u64>, Vec<Record>);

pub fn inherited() -> Inheritance {
    let bytes = std::env::var(VARIABLE).ok().and_then(|text| hex::decode(text).ok());
    bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
}

/// The later start wins. One that nobody ordered must not win against a replacement on another machine.
pub fn started_ms(now_ms: u64) -> u64 {
    inherited().1.map_or(now_ms, |last_ms| last_ms + 1)
}

/// Drives the member, and returns only its errors. `db` is None if the store never opened.
pub async fn drive(
    driver: &mut Driver,
    db: Option<Database>,
    path: &Path,
    started_ms: u64,
) -> Result<()> {
    let Some(db) = db else { return driver.run_until(|_| false).await };
    let started = Instant::now();
    loop {
        driver.run_until(|it| it.for_restart().is_some()).await?;
        let row = if started.elapsed() < ROW_ENDS_AFTER { inherited().0 } else { 0 };
        let (db, path, mut is_ready) = (db.clone(), path.to_owned(), false);
        let test = async {
            tokio::time::sleep(FIRST_WAIT * 2u32.pow(row.min(MOST_DOUBLINGS))).await;
            // A halted node still guards, and one that cannot start does not.
            let test =
                move || db.test_disk().map_err(Into::into).and_then(|()| crate::check(&path));
            let tested = tokio::task::spawn_blocking(move || test().map(drop)).await;
            is_ready =
                tested.is_ok_and(|it| it.inspect_err(|error| debug!(%error, "no restart")).is_ok());
        };
        driver.run_while(test).await?;
        if let Some(records) = driver.for_restart().filter(|_| is_ready) {
            warn!("the disk works again, so the node restarts");
            warn!(error = %execute(&(row + 1, Some(started_ms), records)), "the node cannot restart itself");
        }
    }
}

/// It fails if the program has been replaced, since an upgrade is the operator's to time.
fn execute(handed_on: &Inheritance) -> std::io::Error {
    let mut arguments = std::env::args_os();
    std::env::current_exe().map_or_else(
        |error| error,
        |program| {
            let mut command = Command::new(program);
            command.arg0(arguments.next().unwrap_or_default()).args(arguments);
            command.env(VARIABLE, hex::encode(encode(handed_on))).exec()
        },
    )
}
