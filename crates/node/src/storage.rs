//! Opens the store.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use headwater_files::{Found, Readers, make_way, read_json, replace};
use headwater_format::{Certificate, HeadId, Manifest, PublicKey};
use headwater_head::Event;
use headwater_store::{Database, Log, ReadOnlyDisk, Summary, read_log_alone};
use headwater_threads::huge_pages;

use crate::driver::Inputs;
use crate::opening::{is_a_mistake, open_store};
use crate::{Config, history};

const UPGRADE_FILE: &str = "upgraded-at";
const LARGE_FILE_BYTES: u64 = 8 << 20;

pub struct Stored {
    pub log: Log,
    pub has_log_failed: bool,
    /// To be notified when the log has grown.
    pub history: Arc<tokio::sync::Notify>,
    pub db: Database,
    pub summary: Summary,
}

/// Waits for a disk that cannot be read. One that cannot be written is no error: the member must still
/// guard its money.
pub fn open(
    config: &Config,
    manifest: &Manifest,
    funds: &PublicKey,
    kit_certificate: Option<Certificate>,
    inputs: Inputs,
) -> Result<Stored> {
    huge_pages::allow(has_large_files(&config.data));
    let (mut log, db, mut summary) = open_store(config, manifest.head_id()).context("`data`")?;
    headwater_head::note_undecodable(&mut summary);
    if let Some(certificate) = kit_certificate.filter(|kit| kit.outranks(summary.best.as_deref())) {
        let life = summary.life_of(manifest.head_id());
        match manifest.with_hash(certificate.header.manifest_hash()).filter(|it| it.life() == life)
        {
            Some(_) => summary.best = Some(Arc::new(certificate)),
            // The member takes it once its log or the ledger shows that manifest, and its log that life.
            None => _ = inputs.blocking_send(Event::FoundOnDisk(Arc::new(certificate)).into()),
        }
    }
    db.stagger_parts(funds);
    let history = history::spawn(&db, &config.history);
    // What the start has read may not be durable yet, so the member must hear this before it signs.
    let failure = log.append(&[]).err().map(|error| Event::LogFailed(error.to_string()));
    let has_log_failed = failure.map(|event| inputs.blocking_send(event.into()).ok()).is_some();
    Ok(Stored { log, has_log_failed, history, db, summary })
}

/// Of its log or its checkpoints. A start then has much to read, and may have a large state to build.
fn has_large_files(data: &Path) -> bool {
    let files = std::fs::read_dir(data).into_iter().flatten().flatten();
    files.filter_map(|it| it.metadata().ok()).any(|it| it.len() >= LARGE_FILE_BYTES)
}

/// Other errors may come from the running node, which removes files.
pub fn check(config: &Config, head: HeadId) -> Result<()> {
    let error = read_log_alone(&ReadOnlyDisk::new(&config.data), head).err();
    error.filter(is_a_mistake).map_or(Ok(()), Err).context("`data`")
}

/// Whether the log of a lone node may lack a certificate that its kit has. Changes nothing.
pub fn may_trail_kit(config: &Config, head: HeadId) -> bool {
    let may_trail = || match read_log_alone(&ReadOnlyDisk::new(&config.data), head) {
        Ok(Summary { best, is_damaged, .. }) => best.is_none() || is_damaged,
        Err(error) => !is_a_mistake(&error),
    };
    config.group.is_none() && may_trail()
}

/// The first round that no release before 0.6.0 can have served from this folder.
pub fn first_round_since_upgrade(data: &Path, next_round: u64) -> u64 {
    let path = data.join(UPGRADE_FILE);
    let note = |first: u64| {
        // If this fails, the next start tries again.
        let _ = make_way(&path, || false)
            .and_then(|()| replace(&path, format!("{first}\n"), Readers::OwnerOnly));
        first
    };
    // A later round than the true one would let limited tokens count other accounts' payments.
    let unknown = |why: anyhow::Error| {
        tracing::warn!("limited tokens' cursors from before 0.6.0 are refused: {why:#}");
        0
    };
    match Found::of(read_json(&path)) {
        Ok(Found::Is(first)) => first,
        Ok(Found::Missing) => note(next_round),
        Ok(Found::Damaged(why)) => note(unknown(why)),
        Err(why) => unknown(why),
    }
}

#[test]
fn the_round_of_the_upgrade_is_never_moved_up() {
    let data = tempfile::tempdir().unwrap();
    let (path, first) =
        (data.path().join(UPGRADE_FILE), |next| first_round_since_upgrade(data.path(), next));
    assert_eq!([first(5), first(9)], [5, 5]);
    std::fs::write(&path, "x").unwrap();
    assert_eq!(first(9), 0);
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(first(9) == 0 && path.is_symlink());
}
