//! What the main ledger has lately said of the head. Keys that an amendment has replaced may have
//! leaked, so a certificate proves something only under a manifest that is known to be current.
//! See `journal/bugs/former-keys-and-no-ledger.md`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use headwater_format::{Hash, HeadId, KnownManifest, Manifest, Unit};
use headwater_ledger_net::LedgerClient;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

/// Old keys retire more than twice as many blocks after the ledger has the new manifest.
const GOOD_FOR_BLOCKS: u32 = 5;
/// For a ledger whose blocks come faster than a busy machine can ask.
const GOOD_FOR_AT_LEAST: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Knowledge {
    pub manifest: KnownManifest,
    /// The units that the ledger had issued when it was first heard.
    pub issued: Option<Vec<Unit>>,
    word: Option<Word>,
    /// The block at which the manifest was last asked for.
    tip: Option<Hash>,
    asked_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Word {
    height: u64,
    /// Of the last question that was answered.
    asked_at: Instant,
    /// When this height was new, if that is known.
    new_at: Option<Instant>,
    good_for: Duration,
}

/// Clones share it.
#[derive(Clone)]
pub struct LedgerWord {
    pub ledger: Option<LedgerClient>,
    head: HeadId,
    pub known: watch::Sender<Knowledge>,
    asking: Arc<tokio::sync::Mutex<()>>,
}

impl Knowledge {
    /// The tip's, unless the ledger has not been heard lately.
    pub fn height(&self) -> Option<u64> {
        self.word
            .filter(|word| word.new_at.is_some_and(|at| at.elapsed() < word.good_for))
            .map(|word| word.height)
    }

    /// A gateway that has stopped repeats its last block, so only a new one renews the word.
    /// The first that a process sees is as old as its own time says.
    fn hear(&mut self, asked_at: Instant, height: u64, block: Duration, age: Option<Duration>) {
        let good_for = block.saturating_mul(GOOD_FOR_BLOCKS).max(GOOD_FOR_AT_LEAST);
        self.word = Some(match self.word {
            Some(last) if last.height >= height => Word { asked_at, good_for, ..last },
            Some(_) => Word { height, asked_at, new_at: Some(asked_at), good_for },
            None => Word {
                height,
                asked_at,
                new_at: age.and_then(|age| asked_at.checked_sub(age)),
                good_for,
            },
        });
    }
}

impl LedgerWord {
    pub fn new(manifest: Manifest, ledger: Option<LedgerClient>) -> Self {
        let (head, manifest) = (manifest.head_id(), KnownManifest::given(manifest));
        let known = watch::Sender::new(Knowledge {
            manifest,
            issued: None,
            word: None,
            tip: None,
            asked_at: None,
        });
        Self { ledger, head, known, asking: Arc::default() }
    }

    /// Asks in the background, unless it has just done so.
    pub fn refresh(&self) {
        let is_due = self.known.borrow().asked_at.is_none_or(|at| at.elapsed() >= ASK_EVERY);
        if is_due && let Ok(turn) = self.asking.clone().try_lock_owned() {
            let (this, now) = (self.clone(), Instant::now());
            self.known.send_modify(|known| known.asked_at = Some(now));
            tokio::spawn(async move {
                if let Err(why) = this.ask(now).await {
                    debug!("the main ledger does not give the head's manifest: {why:#}");
                }
                drop(turn);
            });
        }
    }

    async fn ask(&self, now: Instant) -> Result<()> {
        let Some(ledger) = &self.ledger else { return Ok(()) };
        let info = ledger.info().await?;
        let is_same = self.known.borrow().tip == Some(info.hash);
        let status = if is_same { None } else { ledger.head(self.head).await? };
        let is_first = self.known.borrow().word.is_none();
        let tip = if is_first { ledger.blocks(info.height).await.ok() } else { None };
        let time_ms = tip.and_then(|blocks| Some(blocks.first()?.time_ms));
        let age = time_ms.map(|ms| Duration::from_millis(crate::Time::now().0.saturating_sub(ms)));
        let lacks_units = self.known.borrow().issued.is_none();
        let issued = if lacks_units { ledger.units().await.ok() } else { None };
        self.known.send_modify(|known| {
            known.tip = Some(info.hash);
            known.issued = issued.or(known.issued.take());
            if let Some(status) = status {
                known.manifest.prove(&status.newest_manifest(), status.manifest.edition());
                let own = known.manifest.trusted();
                if !own.includes(&status.manifest) && !status.manifest.includes(own) {
                    return known.word = None;
                }
            }
            known.hear(now, info.height, Duration::from_millis(info.config.block_ms), age);
        });
        Ok(())
    }

    pub async fn keep_asking(&self) {
        loop {
            self.refresh();
            sleep(ASK_EVERY).await;
        }
    }

    /// Whether the ledger has been heard lately. If not, it waits a little.
    pub async fn is_recent(&self) -> bool {
        self.refresh();
        self.wait_until(|known| known.height().is_some()).await
    }

    /// Whether the ledger answers a question that is put after this call.
    pub async fn is_renewed(&self) -> bool {
        let now = Instant::now();
        self.known.send_modify(|known| known.asked_at = None);
        let is_later = |word: Word| word.asked_at >= now;
        self.wait_until(|known| known.height().is_some() && known.word.is_some_and(is_later)).await
    }

    async fn wait_until(&self, is_so: impl Fn(&Knowledge) -> bool) -> bool {
        let mut known = self.known.subscribe();
        let asking = async {
            while !is_so(&known.borrow_and_update()) {
                self.refresh();
                let _ = timeout(ASK_EVERY / 2, known.changed()).await;
            }
        };
        self.ledger.is_some() && timeout(PATIENCE, asking).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_repeats_its_last_block_confirms_nothing() {
        let manifest = Manifest::new(<_>::default(), <_>::default(), <_>::default(), Vec::new());
        let block = Duration::from_secs(20);
        for (age, first) in [(Duration::ZERO, Some(7)), (30 * block, None)] {
            let (word, mut heights) = (LedgerWord::new(manifest.clone(), None), Vec::new());
            for height in [7, 7, 7, 6, 8] {
                word.known
                    .send_modify(|known| known.hear(Instant::now(), height, block, Some(age)));
                heights.push(word.known.borrow().height());
                tokio::time::sleep(3 * block).await;
            }
            assert_eq!(heights, [first, first, None, None, Some(8)]);
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: a gateway that lags confirms replaced keys")]
    async fn a_gateway_that_moves_far_behind_the_ledger_confirms_nothing() {
        let manifest = Manifest::new(<_>::default(), <_>::default(), <_>::default(), Vec::new());
        let (word, block) = (LedgerWord::new(manifest, None), Duration::from_secs(20));
        for height in [7, 8] {
            word.known.send_modify(|it| it.hear(Instant::now(), height, block, Some(30 * block)));
        }
        let height = word.known.borrow().height();
        assert_eq!(height, None, "known issue: a gateway that lags confirms replaced keys");
    }
}
