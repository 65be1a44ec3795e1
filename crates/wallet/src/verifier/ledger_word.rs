//! What the main ledger has lately said of the head. Keys that an amendment has replaced may have
//! leaked, so a certificate proves something only under a manifest that is known to be current.
//! See `journal/bugs/former-keys-and-no-ledger.md`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use headwater_book::PayoutNews;
use headwater_format::{EndedLife, KnownManifest, Manifest, PublicKey, Stop, Unit};
use headwater_ledger_net::{DatedTip, LedgerClient, Now, Reached, now};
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
    /// Those whose money the reader looks after. See [`Manifest::stop_for`].
    pub owners: Vec<PublicKey>,
    /// The final stays that it has passed, and the one that it does not.
    pub passed: Vec<EndedLife>,
    pub stop: Option<(Stop, EndedLife)>,
    /// Of a settlement, or of a stay that leaves its owner out.
    pub payout: PayoutNews,
    /// The operator's.
    given: Arc<Manifest>,
    word: Option<Word>,
    asked_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Word {
    /// The manifest was asked for at this block.
    tip: DatedTip,
    /// Of the last question that was answered.
    asked_at: Instant,
}

/// A gateway may stop or lag, so only a block's age shows that it is of the present.
fn is_young(tip: &DatedTip, now: Now) -> bool {
    tip.age(now) < tip.pace.saturating_mul(GOOD_FOR_BLOCKS).max(GOOD_FOR_AT_LEAST)
}

/// That of the block at `height`, or 0 if the owners' payout is final. It reads the time first, so the
/// payout became final later, whatever a rollback does meanwhile.
async fn time_before_finality(
    ledger: &LedgerClient,
    height: u64,
    (given, owners): (&Manifest, &[PublicKey]),
) -> Result<u64> {
    let is_final = async || {
        let has_stopped = ledger.reached(given, owners).await?.is_some_and(|it| it.stop.is_some());
        anyhow::Ok(has_stopped || ledger.settled_header(given.head_id()).await?.is_some())
    };
    // A block can be large, and a wallet may run on for long.
    if is_final().await? {
        return Ok(0);
    }
    let time_ms = ledger.blocks(height).await?.first().map_or(0, |it| it.time_ms);
    Ok(if is_final().await? { 0 } else { time_ms })
}

/// Clones share it.
#[derive(Clone)]
pub struct LedgerWord {
    pub ledger: Option<LedgerClient>,
    pub known: watch::Sender<Knowledge>,
    asking: Arc<tokio::sync::Mutex<()>>,
}

impl Knowledge {
    /// The tip's, unless the ledger has not been heard lately.
    pub fn height(&self) -> Option<u64> {
        self.word.filter(|word| is_young(&word.tip, now())).map(|word| word.tip.block.height)
    }

    pub fn set_owners(&mut self, owners: Vec<PublicKey>) {
        let reached = self.vouched_for();
        if let Some(stop) = reached.stop_for(&self.given, &owners) {
            self.given = self.given.before(stop).into();
            self.manifest = KnownManifest::given(reached.before(stop));
        }
        // Its answer was for other owners.
        (self.owners, self.stop, self.word, self.asked_at) = (owners, None, None, None);
    }

    /// The latest life that it has been given, or has entered.
    fn vouched_for(&self) -> Arc<Manifest> {
        let in_force = self.manifest.in_force();
        if in_force.edition() > self.given.edition() { in_force } else { &self.given }.clone()
    }

    /// False if the ledger contradicts the manifest that it trusts.
    fn take(&mut self, Reached { status, passed, stop }: Reached) -> bool {
        self.manifest.enter(&status.manifest);
        self.manifest.prove(&status.newest_manifest(), status.manifest.edition());
        (self.passed, self.stop) = (passed, stop);
        let ahead =
            status.lives.as_ref().and_then(|it| it.manifest.stop_for(&self.given, &self.owners));
        self.payout.is_on_tip =
            status.settled_height.is_some() || ahead.is_some_and(|it| it.is_for_good);
        let own = self.manifest.trusted();
        own.includes(&status.manifest) || status.manifest.includes(own)
    }
}

impl LedgerWord {
    pub fn new(manifest: Manifest, ledger: Option<LedgerClient>) -> Self {
        let (issued, owners, passed, stop, payout, word, asked_at) = Default::default();
        let (given, manifest) = (Arc::new(manifest.clone()), KnownManifest::given(manifest));
        let known =
            Knowledge { manifest, issued, owners, passed, stop, payout, given, word, asked_at };
        Self { ledger, known: watch::Sender::new(known), asking: Arc::default() }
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

    async fn ask(&self, asked_at: Instant) -> Result<()> {
        let Some(ledger) = &self.ledger else { return Ok(()) };
        let tip = ledger.young_tip(|tip| is_young(tip, now())).await?;
        let is_same = self.known.borrow().word.is_some_and(|word| word.tip.block == tip.block);
        let given = self.known.borrow().vouched_for();
        let owners = self.known.borrow().owners.clone();
        // The client refuses an answer that is behind that tip, whichever gateway gives it.
        let reached = if is_same { None } else { ledger.reached(&given, &owners).await? };
        let lacks_units = self.known.borrow().issued.is_none();
        let issued = if lacks_units { ledger.units().await.ok() } else { None };
        self.known.send_modify(|known| {
            known.issued = issued.or(known.issued.take());
            let holds = known.owners == owners && reached.is_none_or(|it| known.take(it));
            known.word = holds.then_some(Word { tip, asked_at });
        });
        let is_settling = self.known.borrow().payout.is_on_tip;
        // Of several owners, the book's may have been paid out long before.
        if is_settling && !is_same && owners.iter().all(|it| *it == owners[0]) {
            let time_ms = time_before_finality(ledger, tip.block.height, (&given, &owners)).await?;
            self.known.send_modify(|known| known.payout.not_final_ms = time_ms);
        }
        Ok(())
    }

    /// Returns once the ledger has answered a new question, or has failed to.
    pub async fn ask_once(&self) {
        let _turn = self.asking.lock().await;
        let _ = self.ask(Instant::now()).await;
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

#[test]
fn a_block_confirms_nothing_once_it_is_old_by_the_ledgers_word_or_by_either_clock() {
    let (pace, asked) = (Duration::from_secs(20), Now { mono_us: 0, wall_ms: 0 });
    let tip =
        |blocks| DatedTip { block: <_>::default(), pace, asked, age_when_asked: pace * blocks };
    assert_eq!([0, 4, 5, 30].map(|age| is_young(&tip(age), asked)), [true, true, false, false]);
    assert!(is_young(&tip(2), Now { mono_us: 59_000_000, wall_ms: 59_000 }));
    for later in [Now { mono_us: 60_000_000, ..asked }, Now { wall_ms: 60_000, ..asked }] {
        assert!(!is_young(&tip(2), later));
    }
}
