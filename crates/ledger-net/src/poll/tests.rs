//! Whenever a new connection would work, a poll sees the tip within three blocks. Time is virtual,
//! so every trial counts.

use std::sync::Arc;

use headwater_ledger::testkit::LEDGER_ID;
use headwater_ledger::{Config, Ledger};
use parking_lot::Mutex;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::*;
use crate::LedgerError;
use crate::scouts::tip_query;

const TRIALS: u32 = 20;
const ROUND_TRIP: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, Copy)]
enum Failure {
    Hangs,
    /// Each answer ends before any time-out would.
    Trickles,
    Errs,
    /// It repeats its last answer.
    Sticks,
}

#[derive(Default)]
struct Connection {
    failure: Option<Failure>,
    last: Option<HeadView>,
}

/// A ledger behind a balancer.
struct Site {
    ledger: Ledger,
    mined_at: watch::Sender<Instant>,
    connections: Vec<Connection>,
    kept: usize,
    /// What the next connections meet.
    doomed: Vec<Failure>,
}

#[derive(Clone)]
struct Scripted {
    site: Arc<Mutex<Site>>,
    new: Option<usize>,
}

impl Scripted {
    async fn answer(&self, request: &ViewRequest) -> Option<Dated> {
        let on = self.new.unwrap_or(self.site.lock().kept);
        let failure = self.site.lock().connections[on].failure;
        sleep(ROUND_TRIP).await;
        match failure {
            Some(Failure::Hangs) => return std::future::pending().await,
            Some(Failure::Errs) => return None,
            Some(Failure::Sticks) => {
                let view = self.site.lock().connections[on].last.clone()?;
                return Some(Dated { view, tip_age_ms: None, time_ms: None, has_old_rules: false });
            }
            None | Some(Failure::Trickles) => {}
        }
        let view = || self.site.lock().ledger.view(&request.query);
        let mut mined_at = self.site.lock().mined_at.subscribe();
        if request.wait_past == Some(view().tip.hash) {
            let _ = timeout(Duration::from_millis(request.wait_ms), mined_at.changed()).await;
        }
        let (view, age) = (view(), mined_at.borrow().elapsed());
        self.site.lock().connections[on].last = Some(view.clone());
        if failure.is_some() {
            sleep(Duration::from_secs(4)).await;
        }
        Some(Dated {
            view,
            tip_age_ms: Some(age.as_millis() as u64),
            time_ms: Some(1),
            has_old_rules: false,
        })
    }
}

impl Line for Scripted {
    async fn view(&self, request: &ViewRequest, limit: Duration) -> Result<Dated, LedgerError> {
        let failed = LedgerError::Failed { url: "".into(), status: 503, message: "".into() };
        timeout(limit, self.answer(request)).await.ok().flatten().ok_or(failed)
    }

    fn on_new_connection(&self) -> Self {
        let mut site = self.site.lock();
        let failure = site.doomed.pop();
        site.connections.push(Connection { failure, last: None });
        Self { site: self.site.clone(), new: Some(site.connections.len() - 1) }
    }

    fn keep(&self) {
        self.site.lock().kept = self.new.unwrap();
    }

    fn is_light(&self) -> bool {
        true
    }
}

/// Fails all open connections, again and again, each time at another moment of a block. After
/// each block, `doomed` new ones fail too.
async fn run_trials(block_ms: u64, failure: Failure, doomed: usize) {
    let site = Arc::new(Mutex::new(Site {
        ledger: Ledger::new(LEDGER_ID, Config { block_ms, ..Config::default() }).unwrap(),
        mined_at: watch::Sender::new(Instant::now()),
        connections: vec![Connection::default()],
        kept: 0,
        doomed: Vec::new(),
    }));
    // It only holds the settings, and never connects.
    let client = &LedgerClient::new("http://127.0.0.1:1", None).unwrap();
    client.gateways.endpoints.set_block_ms(block_ms);
    let (_answered, offer_answered) = watch::channel(None);
    let poll = Poll {
        client,
        call: &Call::new(&client.gateways, client.gateways.endpoints.first().await),
        takes_offers: &AtomicBool::new(true),
        block_ms: watch::Sender::new(0),
        offer_answered,
    };
    let (line, block) =
        (Scripted { site: site.clone(), new: None }, Duration::from_millis(block_ms));
    let ((queries, asked), (sender, mut sightings)) = (watch::channel(None), mpsc::channel(1));
    let (seen, height) =
        (watch::Sender::new(0), || site.lock().ledger.view(&tip_query()).tip.height);
    let guard = async {
        loop {
            queries.send_replace(Some(tip_query()));
            let sighting: Sighting = sightings.recv().await.unwrap();
            seen.send_replace(sighting.view.tip.height);
        }
    };
    let miner = async {
        loop {
            sleep(block).await;
            let mut site = site.lock();
            _ = site.ledger.mine();
            site.mined_at.send_replace(Instant::now());
            site.doomed = vec![failure; doomed];
        }
    };
    let trials = async {
        for trial in 0..TRIALS {
            sleep(block + block * trial / TRIALS).await;
            site.lock().connections.iter_mut().for_each(|it| it.failure = Some(failure));
            // A poll that is under way still brings the next block.
            let (wanted, mut seen) = (height() + 2, seen.subscribe());
            let _ = timeout(10 * block, seen.wait_for(|&it| it >= wanted)).await;
            let lag = height() - wanted;
            assert!(lag < 3, "{failure:?}, {block_ms} ms, trial {trial}: {lag} blocks late");
        }
    };
    tokio::select! {
        biased;
        () = miner => {}
        () = guard => {}
        () = poll.run(&line, StdRng::seed_from_u64(block_ms), asked, sender) => panic!("it ended"),
        () = trials => {}
    }
}

async fn run_each_failure(doomed: usize) {
    for failure in [Failure::Hangs, Failure::Trickles, Failure::Errs, Failure::Sticks] {
        for block_ms in [500, 2_000, 20_000] {
            run_trials(block_ms, failure, doomed).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_sees_the_tip_within_three_blocks_whatever_old_connections_do() {
    run_each_failure(0).await;
}

#[tokio::test(start_paused = true)]
async fn also_if_the_four_failed_gateways_of_a_round_robin_are_next_after_each_block() {
    run_each_failure(4).await;
}
