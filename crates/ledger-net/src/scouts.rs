//! New connections beside a poll's, whenever that does not keep showing a young tip.
//!
//! It makes no difference whether the poll hangs, trickles, fails or gets old answers. Its
//! connection stays until a new one does better, as it may be the last that can carry a contest.

use std::time::Duration;

use headwater_format::{ViewQuery, pace_ms};
use headwater_lookout::Now;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::call::{Call, Dated};
use crate::tries::Tries;
use crate::wire::ViewRequest;
use crate::{LedgerClient, LedgerError, now};

/// A poll that leaves at one block is answered at the next, and the poll after it a block later.
const YOUNG_BLOCKS: f64 = 2.5;
const SHORTEST_GAP: Duration = Duration::from_millis(200);
/// Stands for the block time until a view has come.
const FIRST_GAP: Duration = Duration::from_secs(1);
/// Bounds what a false block time can do.
const LONGEST_GAP: Duration = Duration::from_secs(60);
const MOST_SCOUTS: usize = 2;

/// The answer to one request for a view.
pub(crate) struct Look {
    pub request: ViewRequest,
    pub sent: Now,
    pub began: Instant,
    pub dated: Dated,
}

impl Look {
    pub async fn take(
        call: &Call,
        request: ViewRequest,
        timeout: Duration,
    ) -> Result<Self, LedgerError> {
        let (sent, began) = (now(), Instant::now());
        Ok(Self { dated: call.view(&request, timeout).await?, request, sent, began })
    }

    fn gap(&self) -> Duration {
        Duration::from_millis(pace_ms(self.dated.view.block_ms)).clamp(SHORTEST_GAP, LONGEST_GAP)
    }

    /// By when a connection that works will have shown a later tip.
    fn young_until(&self) -> Instant {
        let age = self.dated.tip_age_ms.map_or(Duration::MAX, Duration::from_millis);
        self.began + self.gap().mul_f64(YOUNG_BLOCKS).saturating_sub(age)
    }

    /// Compares views that are not young: by height, and then by being no replay.
    fn rank(&self) -> (u64, bool) {
        (self.dated.view.tip.height, self.dated.time_ms.is_some())
    }
}

pub(crate) struct Scouts {
    client: LedgerClient,
    call: Call,
    queries: watch::Receiver<Option<ViewQuery>>,
    tries: Tries<(Call, Result<Look, LedgerError>)>,
    next_at: Instant,
    gap: Duration,
    /// That of the last view on the poll's connection.
    to_beat: Option<(u64, bool)>,
}

impl Scouts {
    /// `call` is the poll's.
    pub fn new(
        client: &LedgerClient,
        call: &Call,
        queries: &watch::Receiver<Option<ViewQuery>>,
    ) -> Self {
        Self {
            client: client.clone(),
            call: call.clone(),
            queries: queries.clone(),
            tries: Tries::new(MOST_SCOUTS),
            next_at: Instant::now() + FIRST_GAP,
            gap: FIRST_GAP,
            to_beat: None,
        }
    }

    /// Takes each view that the poll uses.
    pub fn note(&mut self, look: &Look) {
        (self.gap, self.to_beat) = (look.gap(), Some(look.rank()));
        if Instant::now() < look.young_until() {
            (self.next_at, self.tries) = (look.young_until(), Tries::new(MOST_SCOUTS));
        }
    }

    /// Completes once a new connection has done better, and is now the poll's. Cancel-safe.
    pub async fn better(&mut self) -> Look {
        loop {
            tokio::select! {
                () = sleep_until(self.next_at) => self.send_one(),
                (call, look) = self.tries.next() => {
                    let Ok(look) = look else { continue };
                    if Instant::now() < look.young_until() || Some(look.rank()) > self.to_beat {
                        call.endpoint.keep();
                        return look;
                    }
                }
            }
        }
    }

    fn send_one(&mut self) {
        self.next_at = Instant::now() + self.gap;
        let Some(query) = self.queries.borrow().clone() else { return };
        let request = ViewRequest { query, wait_past: None, wait_ms: 0 };
        let (call, (_, timeout)) = (self.call.on_new_connection(), self.client.poll_times());
        self.tries.begin(async move {
            let look = Look::take(&call, request, timeout).await;
            (call, look)
        });
    }
}
