//! New connections beside a poll's, whenever that does not keep showing a young tip.
//!
//! It makes no difference whether the poll hangs, trickles, fails or gets old answers. Its
//! connection stays until a new one does better, as it may be the last that can carry a contest.
//!
//! Most new connections may lead to failed gateways too, in step with a balancer's other callers.
//! So scouts are many, and leave at random times. Each asks only for the tip, and about one a block
//! goes on to fetch the whole view, so that they cannot fill a thin link.

use std::time::Duration;

use headwater_format::{HeadId, PublicKey, ViewQuery, pace_ms};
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
const SCOUTS_PER_BLOCK: u32 = 8;
const MOST_SCOUTS: usize = 2 * SCOUTS_PER_BLOCK as usize;
const MOST_VIEWS: usize = 2;

type Looks = Tries<(Call, Result<Look, LedgerError>)>;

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
    tips: Looks,
    views: Looks,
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
            tips: Tries::new(MOST_SCOUTS),
            views: Tries::new(MOST_VIEWS),
            next_at: Instant::now() + FIRST_GAP,
            gap: FIRST_GAP,
            to_beat: None,
        }
    }

    /// Takes each view that the poll uses.
    pub fn note(&mut self, look: &Look) {
        (self.gap, self.to_beat) = (look.gap(), Some(look.rank()));
        if Instant::now() < look.young_until() {
            self.next_at = look.young_until();
            (self.tips, self.views) = (Tries::new(MOST_SCOUTS), Tries::new(MOST_VIEWS));
        }
    }

    /// Completes once a new connection has done better, and is now the poll's. Cancel-safe.
    pub async fn better(&mut self) -> Look {
        loop {
            tokio::select! {
                () = sleep_until(self.next_at) => {
                    self.rest(self.gap / SCOUTS_PER_BLOCK);
                    self.tips.begin(self.look(self.call.on_new_connection(), tip_query()));
                }
                (call, tip) = self.tips.next() => {
                    let query = self.queries.borrow().clone();
                    if let Some(query) = query.filter(|_| tip.is_ok_and(|it| self.is_better(&it))) {
                        self.rest(self.gap);
                        self.tips = Tries::new(MOST_SCOUTS);
                        self.views.begin(self.look(call, query));
                    }
                }
                (call, view) = self.views.next() => {
                    if let Some(view) = view.ok().filter(|it| self.is_better(it)) {
                        call.endpoint.keep();
                        return view;
                    }
                }
            }
        }
    }

    fn is_better(&self, look: &Look) -> bool {
        Instant::now() < look.young_until() || Some(look.rank()) > self.to_beat
    }

    fn rest(&mut self, on_average: Duration) {
        self.next_at = Instant::now() + on_average.mul_f64(rand::random_range(0.0..2.0));
    }

    fn look(
        &self,
        call: Call,
        query: ViewQuery,
    ) -> impl Future<Output = (Call, Result<Look, LedgerError>)> + use<> {
        let request = ViewRequest { query, wait_past: None, wait_ms: 0 };
        let (_, timeout) = self.client.poll_times();
        async move {
            let look = Look::take(&call, request, timeout).await;
            (call, look)
        }
    }
}

/// Its view has the tip, and little else.
pub(crate) fn tip_query() -> ViewQuery {
    let (head, fuel) = (HeadId::default(), PublicKey([0; 32]));
    ViewQuery { head, fuel, events_after: u64::MAX, known_final: None }
}
