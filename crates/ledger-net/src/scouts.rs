//! New connections beside a poll's, whenever that does not keep showing a young tip.
//!
//! It makes no difference whether the poll hangs, trickles, fails or gets old answers. Its
//! connection stays until a new one does better, as it may be the last that can carry a contest.
//!
//! Most new connections may lead to failed gateways too, in step with a balancer's other callers.
//! So scouts are many, and leave at random times. Each asks only for the tip, and about one a block
//! goes on to fetch the whole view, so that they cannot fill a thin link.
//!
//! A balancer may also give that second request to another gateway. So until a view comes, more
//! requests for it leave at random times too, unless a long reply is already arriving.

use std::sync::{Arc, Weak};
use std::time::Duration;

use headwater_format::{HeadId, PublicKey, ViewQuery, pace_ms};
use headwater_lookout::Now;
use rand::rngs::StdRng;
use rand::{Rng, RngExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::call::Dated;
use crate::line::Line;
use crate::tries::Tries;
use crate::wire::ViewRequest;
use crate::{LedgerClient, LedgerError, now};

/// A poll that leaves at one block is answered at the next, and the poll after it a block later.
const YOUNG_BLOCKS: f64 = 2.5;
pub(crate) const SHORTEST_GAP: Duration = Duration::from_millis(200);
/// Stands for the block time until a view has come.
const FIRST_GAP: Duration = Duration::from_secs(1);
/// Bounds what a false block time can do.
pub(crate) const LONGEST_GAP: Duration = Duration::from_secs(60);
const SCOUTS_PER_BLOCK: u32 = 8;
const MOST_SCOUTS: usize = 2 * SCOUTS_PER_BLOCK as usize;
const MOST_VIEWS: usize = 2;

type Looks<L> = Tries<(Arc<L>, Result<Look, LedgerError>)>;

/// The answer to one request for a view.
pub(crate) struct Look {
    pub request: ViewRequest,
    pub sent: Now,
    pub began: Instant,
    pub dated: Dated,
}

impl Look {
    pub async fn take(
        line: &impl Line,
        request: ViewRequest,
        timeout: Duration,
    ) -> Result<Self, LedgerError> {
        let (sent, began) = (now(), Instant::now());
        Ok(Self { dated: line.view(&request, timeout).await?, request, sent, began })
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

pub(crate) struct Scouts<L> {
    client: LedgerClient,
    line: L,
    chance: StdRng,
    queries: watch::Receiver<Option<ViewQuery>>,
    tips: Looks<L>,
    views: Looks<L>,
    repeats: Looks<L>,
    /// Set while a scout has seen a better tip, and its view has yet to come.
    repeat_at: Option<Instant>,
    /// What carries each request for a view, while that is under way.
    carriers: Vec<Weak<L>>,
    next_at: Instant,
    gap: Duration,
    /// That of the last view on the poll's connection.
    to_beat: Option<(u64, bool)>,
}

impl<L: Line> Scouts<L> {
    /// `line` is the poll's.
    pub fn new(
        client: &LedgerClient,
        line: &L,
        queries: &watch::Receiver<Option<ViewQuery>>,
        chance: StdRng,
    ) -> Self {
        Self {
            client: client.clone(),
            line: line.clone(),
            chance,
            queries: queries.clone(),
            tips: Tries::new(MOST_SCOUTS),
            views: Tries::new(MOST_VIEWS),
            repeats: Tries::new(MOST_SCOUTS),
            repeat_at: None,
            carriers: Vec::new(),
            next_at: Instant::now() + FIRST_GAP,
            gap: FIRST_GAP,
            to_beat: None,
        }
    }

    /// Takes each view that the poll uses.
    pub fn note(&mut self, look: &Look) {
        (self.gap, self.to_beat, self.repeat_at) = (look.gap(), Some(look.rank()), None);
        if Instant::now() < look.young_until() {
            (self.next_at, self.repeats) = (look.young_until(), Tries::new(MOST_SCOUTS));
            (self.tips, self.views) = (Tries::new(MOST_SCOUTS), Tries::new(MOST_VIEWS));
        }
    }

    /// Completes once a new connection has done better, and is now the poll's. Cancel-safe.
    pub async fn better(&mut self) -> Look {
        loop {
            let (pace, repeat_at) = (self.gap / SCOUTS_PER_BLOCK, self.repeat_at);
            let (line, view) = tokio::select! {
                () = sleep_until(self.next_at) => {
                    self.next_at = after_about(pace, &mut self.chance);
                    self.tips.begin(self.look(self.line.on_new_connection().into(), tip_query()));
                    continue;
                }
                (line, tip) = self.tips.next() => {
                    if tip.is_ok_and(|it| self.is_better(&it)) && let Some(view) = self.view(line) {
                        (self.next_at, self.tips) = (after_about(self.gap, &mut self.chance), Tries::new(MOST_SCOUTS));
                        self.repeat_at = repeat_at.or(Some(after_about(pace, &mut self.chance)));
                        self.views.begin(view);
                    }
                    continue;
                }
                () = sleep_until(repeat_at.unwrap_or(self.next_at)), if repeat_at.is_some() => {
                    self.repeat_at = Some(after_about(pace, &mut self.chance));
                    if self.carriers.iter().filter_map(Weak::upgrade).all(|it| it.is_light())
                        && let Some(view) = self.view(self.line.on_new_connection().into())
                    {
                        self.repeats.begin(view);
                    }
                    continue;
                }
                ended = self.views.next() => ended,
                ended = self.repeats.next() => ended,
            };
            if let Some(view) = view.ok().filter(|it| self.is_better(it)) {
                line.keep();
                return view;
            }
        }
    }

    fn is_better(&self, look: &Look) -> bool {
        Instant::now() < look.young_until() || Some(look.rank()) > self.to_beat
    }

    /// None if the queries have ended.
    fn view(
        &mut self,
        line: Arc<L>,
    ) -> Option<impl Future<Output = (Arc<L>, Result<Look, LedgerError>)> + use<L>> {
        let query = self.queries.borrow().clone()?;
        self.carriers.retain(|it| it.strong_count() > 0);
        self.carriers.push(Arc::downgrade(&line));
        Some(self.look(line, query))
    }

    fn look(
        &self,
        line: Arc<L>,
        query: ViewQuery,
    ) -> impl Future<Output = (Arc<L>, Result<Look, LedgerError>)> + use<L> {
        let request = ViewRequest { query, wait_past: None, wait_ms: 0 };
        let (_, timeout) = self.client.poll_times();
        async move {
            let look = Look::take(&*line, request, timeout).await;
            (line, look)
        }
    }
}

/// Its view has the tip, and little else.
pub(crate) fn tip_query() -> ViewQuery {
    let (head, fuel) = (HeadId::default(), PublicKey([0; 32]));
    ViewQuery { head, fuel, events_after: u64::MAX, known_final: None }
}

pub(crate) fn after_about(on_average: Duration, chance: &mut impl Rng) -> Instant {
    Instant::now() + on_average.mul_f64(chance.random_range(0.0..2.0))
}
