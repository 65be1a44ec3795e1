//! Following the ledger at all its endpoints at once. [`Lookout`] judges what they say.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use headwater_format::{BlockRef, HeadId, HeadView, LifeId, Manifest, PublicKey, ViewQuery};
use headwater_http::Among;
use headwater_lookout::{Lookout, Now, Sighting, Stamp};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::poll::Poll;
use crate::probe::keep_probing;
use crate::{LeaseFile, LedgerClient, ledger_thread};

pub(crate) const LONGEST_RETRY: Duration = Duration::from_secs(1);

/// Time that keeps running through suspends.
pub fn mono_us() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

pub fn now() -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { mono_us: mono_us(), wall_ms: wall.as_millis() as u64 }
}

/// A long poll at each endpoint, through any outage, until this is dropped.
pub struct Polls {
    sightings: mpsc::Receiver<Sighting>,
    _tasks: JoinSet<()>,
}

impl Polls {
    /// Each sighting must be answered with a query, if only the same again. It also probes whether
    /// offers get through, as a lease needs.
    pub fn start(client: &LedgerClient, queries: &watch::Receiver<Option<ViewQuery>>) -> Self {
        Self::with(client, queries, true)
    }

    fn with(
        client: &LedgerClient,
        queries: &watch::Receiver<Option<ViewQuery>>,
        probes: bool,
    ) -> Self {
        let ((sender, sightings), mut tasks) = (mpsc::channel(1), JoinSet::new());
        let (answered, block_ms) = (watch::Sender::new(None), watch::Sender::new(0));
        let (gateways, client, queries) = (&client.gateways, client.clone(), queries.clone());
        let at_each = gateways.follow(Among::Followed, move |call| {
            let (client, block_ms, answered) = (client.clone(), block_ms.clone(), answered.clone());
            let (queries, sightings) = (queries.clone(), sender.clone());
            async move {
                let (client, call, takes_offers) = (&client, &call, &AtomicBool::new(true));
                let (pace, offer_answered) = (block_ms.subscribe(), answered.subscribe());
                let poll = Poll { client, call, takes_offers, block_ms, offer_answered };
                tokio::select! {
                    () = poll.run(call, rand::make_rng(), queries, sightings) => {}
                    () = keep_probing(client, call, takes_offers, pace, answered), if probes => {}
                }
            }
        });
        tasks.spawn_on(at_each, ledger_thread());
        Self { sightings, _tasks: tasks }
    }

    /// Cancel-safe.
    pub async fn next(&mut self) -> Sighting {
        self.sightings.recv().await.expect("the task that has the sender never ends")
    }
}

/// The final stays after which views are of the next life.
#[derive(Clone, Copy)]
enum Follows {
    None,
    All,
    /// Those in which the member with this funds key stays.
    Member(PublicKey),
}

impl Follows {
    fn later_life(self, view: &HeadView) -> Option<LifeId> {
        let later = match self {
            Self::None => None,
            Self::All => view.later_life(),
            Self::Member(funds) => view.later_life_of(&funds),
        };
        later.map(|it| it.life())
    }
}

/// One head's views, with one key's entries, for those who do not execute its events.
pub struct Views {
    client: LedgerClient,
    query: ViewQuery,
    lookout: Lookout,
    lease_file: Option<LeaseFile>,
    follows: Follows,
    /// Started by the first call that waits.
    polls: Option<Polls>,
    queries: watch::Sender<Option<ViewQuery>>,
}

impl Views {
    pub fn new(client: &LedgerClient, manifest: &Manifest, fuel: PublicKey) -> Self {
        Self::of_head(client, Stamp::known_from(manifest, None), manifest.head_id(), fuel)
    }

    /// `least` names the ledger, and a height that is known to be final on it.
    pub fn of_head(client: &LedgerClient, least: Stamp, head: HeadId, fuel: PublicKey) -> Self {
        Self {
            client: client.expecting(least),
            query: ViewQuery { head, fuel, events_after: u64::MAX, known_final: None },
            lookout: Lookout::new(least),
            lease_file: None,
            follows: Follows::None,
            polls: None,
            queries: watch::Sender::new(None),
        }
    }

    /// For a follower that needs a lease.
    pub fn with_lease_file(self, file: LeaseFile) -> Self {
        Self { lease_file: Some(file), ..self }
    }

    /// It goes on to each later life that is final, whoever has stayed. A guard pays for
    /// nothing in a life that may lack its member.
    pub fn following_stays(self) -> Self {
        Self { follows: Follows::All, ..self }
    }

    /// It goes on for as long as the member with this funds key stays.
    pub fn following_member(self, funds: PublicKey) -> Self {
        Self { follows: Follows::Member(funds), ..self }
    }

    /// It begins with this life, in place of the first.
    pub fn in_life(mut self, life: LifeId) -> Self {
        self.query.head = life;
        self
    }

    /// Its answers are from the same ledger, and no older than the last view.
    pub fn client(&self) -> &LedgerClient {
        &self.client
    }

    pub fn lookout(&self) -> &Lookout {
        &self.lookout
    }

    /// For a command's first look, which should fail on a mistyped URL instead of waiting.
    pub async fn look(&self) -> Result<HeadView, crate::LedgerError> {
        let mut query = self.query.clone();
        loop {
            let view = self.client.view(&query, None).await?;
            let Some(later) = self.follows.later_life(&view).filter(|it| *it != query.head) else {
                return Ok(view);
            };
            query.head = later;
        }
    }

    /// Whether `block` is on the chain for good. A rollback may have put another at its height.
    pub async fn is_final(&self, block: BlockRef) -> Result<bool, crate::LedgerError> {
        let query = ViewQuery { known_final: Some(block), ..self.query.clone() };
        let view = self.client.view(&query, None).await?;
        Ok(block.height <= view.last_final.height && !view.final_erased)
    }

    /// Waits for a usable view: of a new tip, or of the same after about a block time. Cancel-safe.
    pub async fn next(&mut self) -> HeadView {
        let polls = self.polls.get_or_insert_with(|| {
            let polls =
                Polls::with(&self.client, &self.queries.subscribe(), self.lease_file.is_some());
            self.queries.send_replace(Some(self.query.clone()));
            polls
        });
        loop {
            let mut sighting = polls.next().await;
            if let Some(file) = &mut self.lease_file {
                file.note(&mut sighting);
                file.keep();
            }
            let was_broken = self.lookout.is_finality_broken();
            let taken = self.lookout.take(&sighting);
            if self.lookout.is_finality_broken() && !was_broken {
                tracing::error!("the main ledger erased a final block");
            }
            let later = self.follows.later_life(&sighting.view).filter(|_| taken.is_ok());
            self.query.head = later.unwrap_or(self.query.head);
            let known_final = self.lookout.known_final();
            self.queries.send_replace(Some(ViewQuery { known_final, ..self.query.clone() }));
            if taken.is_ok() && later.is_none() {
                return sighting.view;
            }
        }
    }

    /// Waits for a view of any tip but `tip`.
    pub async fn past(&mut self, tip: BlockRef) -> HeadView {
        loop {
            let view = self.next().await;
            if view.tip != tip {
                return view;
            }
        }
    }
}
