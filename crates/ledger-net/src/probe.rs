//! Finding out that offers get through, before a dispute needs them to.
//!
//! A poll proves little: its connection may be the last that could be made, and a gateway may pass
//! only reads. So a probe goes the way of a dispute. It spends entries that nobody has, which the
//! ledger refuses at once, for no fee and ahead of any queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use headwater_format::{Body, EntryId, HeadId, Operation, SecretKey, Transfer};
use headwater_http::retry::Retry;
use headwater_lookout::{Now, probe_interval_ms};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::call::Call;
use crate::follow::LONGEST_RETRY;
use crate::offers::REPEATS_PER_BLOCK;
use crate::scouts::{LONGEST_GAP, after_about};
use crate::tries::Tries;
use crate::{LedgerClient, LedgerError, now};

/// As large as a contest among the most members, as a path may drop only large packets.
const PROBE_INPUTS: u8 = 64;
const MOST_PROBES: usize = 8;
/// The lease has lapsed by then, and more would only load a gateway that may be overloaded.
const QUICK_REPEATS: u64 = 3 * REPEATS_PER_BLOCK as u64;

/// Probes one endpoint at once, and then about once a block: `block_ms` is sent at every endpoint's views.
/// `answered` has when the newest answered probe of any endpoint left. It wakes its receivers only
/// if they cannot wait for the next block to hear of that.
pub(crate) async fn keep_probing(
    client: &LedgerClient,
    call: &Call,
    takes_offers: &AtomicBool,
    mut block_ms: watch::Receiver<u64>,
    answered: watch::Sender<Option<Now>>,
) {
    let probe = Arc::new(probe());
    let send = || {
        let (client, call, probe) = (client.clone(), call.on_new_connection(), probe.clone());
        async move {
            let sent = now();
            match client.offer_promptly(&call, &probe).await {
                Ok(_) | Err(LedgerError::Refused(_)) => Ok(sent),
                Err(error) => Err(error),
            }
        }
    };
    let mut took_ms = 0;
    loop {
        let interval = || Duration::from_millis(probe_interval_ms(*block_ms.borrow()));
        // A gateway that is only slow would be slowed further by repeats.
        let usual = Duration::from_millis(2 * took_ms);
        let sent = until_answered(send, interval, usual, takes_offers).await;
        took_ms = now().ms_since(sent);
        let interval_ms = probe_interval_ms(*block_ms.borrow());
        answered.send_if_modified(|newest| {
            let is_news = newest.is_none_or(|it| now().ms_since(it) / 3 >= interval_ms);
            *newest = newest.filter(|it| it.mono_us > sent.mono_us).or(Some(sent));
            is_news
        });
        // A view comes with each block, give or take.
        let is_due = |&block_ms: &u64| now().ms_since(sent) >= probe_interval_ms(block_ms) * 3 / 4;
        if block_ms.wait_for(is_due).await.is_err() {
            return;
        }
    }
}

/// A gateway that hangs keeps a probe for longer than the lease lasts. So once one is late, others
/// leave beside it at random times, as the repeats of a dispute would.
async fn until_answered<T: Send + 'static, F>(
    send: impl Fn() -> F,
    interval: impl Fn() -> Duration,
    usual: Duration,
    takes_offers: &AtomicBool,
) -> T
where
    F: Future<Output = Result<T, LedgerError>> + Send + 'static,
{
    let mut retry = Retry::new("the main ledger for offers", LONGEST_RETRY);
    let (mut tries, interval) = (Tries::new(MOST_PROBES), || interval().min(LONGEST_GAP));
    let (mut next_at, mut repeats) =
        (Instant::now() + interval().max(usual.min(LONGEST_GAP)), 0_u64);
    tries.begin(send());
    loop {
        tokio::select! {
            biased;
            answer = tries.next() => {
                takes_offers.store(answer.is_ok(), Relaxed);
                if let Some(answer) = retry.note(answer) {
                    return answer;
                }
                if repeats > 0 {
                    continue;
                }
                retry.wait().await;
                next_at = Instant::now() + interval();
            }
            () = sleep_until(next_at) => {
                repeats += 1;
                let per_block = if repeats < QUICK_REPEATS { REPEATS_PER_BLOCK } else { 1 };
                next_at = after_about(interval() / per_block, &mut rand::rng());
            }
        }
        tries.begin(send());
    }
}

fn probe() -> Transfer {
    let inputs = (0..PROBE_INPUTS).map(|byte| EntryId([byte; 32])).collect();
    let operation = Some(Box::new(Operation::Settle { head: HeadId::default(), last: None }));
    Body { operation, ..Body::new(inputs, Vec::new()) }.sign([&SecretKey::from_seed([0; 32])])
}

#[tokio::test(start_paused = true)]
async fn a_slow_gateway_gets_no_repeats_and_a_silent_one_soon_only_one_a_block() {
    let (block, takes_offers) = (Duration::from_secs(1), &AtomicBool::new(true));
    for (takes_blocks, usual_blocks, most) in [(4, 8, 1), (1_000, 0, 1_200)] {
        let sent = std::cell::Cell::new(0);
        let send = || {
            sent.set(sent.get() + 1);
            async move {
                tokio::time::sleep(takes_blocks * block).await;
                Ok(())
            }
        };
        until_answered(send, || block, usual_blocks * block, takes_offers).await;
        assert!(sent.get() <= most, "{} were sent", sent.get());
    }
}
