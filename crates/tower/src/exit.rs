//! Leaving a head with no node: what an exit will do, and doing it.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Address, Asset, Certificate, HeadId, HeadView, Manifest, Phase, PublicKey, SecretKey, Sum,
};
use headwater_guard::{Guard, exit_fuel};
use headwater_http::retry::Retry;
use headwater_ledger_net::{LedgerClient, LedgerError, Lookout, Stamp, Views};
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};
use tokio::sync::watch;

use crate::follow::{Leaving, keep_guard};
use crate::{Best, KnownManifest, Verified, describe};

const NOT_OPENED: &str = "the main ledger does not have this head, so it holds no money. \
    A deposit to it can be recovered after its deadline";

const HAS_STAYED: &str = "nothing was paid out, as the head has gone on after a stay, with this \
    firm in it. To close it again, run this with --yes and --least-snapshot";

const HAS_LEFT: &str = "this firm has left the head, and the others have raised the dispute fee \
    since, so this pays none. Once they have settled, `headwater claim` pays what the firm still owns there";

const LONGEST_RETRY: Duration = Duration::from_secs(1);

pub struct Exit {
    /// Kits may come from other members, so only the ledger is believed about later manifests.
    manifest: KnownManifest,
    funds: PublicKey,
    closer: SecretKey,
    fuel: SecretKey,
    ledger: LedgerClient,
    leaving: Leaving,
    expects_higher: bool,
    has_seen_close: AtomicBool,
    after_stay: Option<Certificate>,
}

/// What is left to do at one tip, if no higher certificate turns up.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Forecast {
    pub head: HeadId,
    /// None if that snapshot's manifest lacks the member. A page pays what it owns there.
    pub member: Option<usize>,
    pub phase: String,
    pub snapshot: u64,
    pub snapshot_time_ms: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// What is paid besides the coin.
    pub assets: Vec<Sum>,
    pub paid_to: Address,
    /// The transactions still needed, each of which costs the dispute fee.
    pub steps: Vec<Step>,
    /// On an uncongested ledger.
    pub blocks_until_paid: u64,
    pub blocks_until_final: u64,
    pub block_ms: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub fees: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub fuel: u64,
    /// Whether the head can still end on a higher snapshot.
    pub can_be_contested: bool,
    /// Pages of other owners that nobody has paid yet. An exit kit does not have them.
    pub pages_unpaid: u64,
    /// Likewise for lists of withdrawals.
    pub lists_unpaid: usize,
    /// A stay has settled it, so the other members go on.
    pub is_by_stay: bool,
    /// The one that a contest must beat.
    #[serde(skip)]
    pub on_ledger: Certificate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Close,
    Contest,
    Settle,
}

impl Exit {
    /// `closer` is the member's head or funds key. A kit may be from before that key came, so it is
    /// looked up in the ledger's manifests. This waits for as long as the ledger is out of reach.
    pub async fn new(
        ledger: LedgerClient,
        manifest: Manifest,
        closer: SecretKey,
        fuel: SecretKey,
    ) -> Result<Self> {
        let (key, ledger) = (closer.public(), ledger.expecting(Stamp::known_from(&manifest, None)));
        let (first, views) = (manifest.first(), || Views::new(&ledger, &manifest, fuel.public()));
        let mut view = look(&views().following_stays()).await?;
        let newest = view.manifest_after(first).unwrap_or(first);
        let funds = newest.funds_of(&key).with_context(|| {
            format!("{key} is not the head key or funds key of any member of this head")
        })?;
        // The firm's money has left the head with the first stay that went on without it.
        if let Some(stop) = newest.stop_for(first, &[funds]) {
            view = look(&views().in_life(newest.before(stop).life())).await?;
        }
        let manifest = KnownManifest::new(first.clone());
        manifest.on_view(&view);
        Ok(Self {
            manifest,
            funds,
            closer,
            fuel,
            ledger,
            leaving: Leaving { verified: None, closes_from: Some(0) },
            expects_higher: false,
            has_seen_close: false.into(),
            after_stay: view.lives.and(view.head).map(|it| it.certificate),
        })
    }

    /// If a rollback erases another member's close, it then waits for the next.
    pub fn without_closing(mut self) -> Self {
        self.leaving.closes_from = None;
        self
    }

    /// Likewise, for as long as its close would be on an earlier snapshot.
    pub fn closing_from(mut self, snapshot: u64) -> Self {
        self.leaving.closes_from = Some(snapshot);
        self
    }

    /// For when the ledger refuses the best certificate, which may be of a rival chain.
    pub fn falling_back_on(mut self, verified: watch::Receiver<Verified>) -> Self {
        self.leaving.verified = Some(verified);
        self
    }

    /// See [`Guard::expecting_higher`].
    pub fn expecting_higher(self, expects_higher: bool) -> Self {
        Self { expects_higher, ..self }
    }

    fn views(&self) -> Views {
        let manifest = self.manifest.get();
        let views = Views::new(&self.ledger, &manifest, self.fuel.public());
        views.in_life(manifest.life()).following_member(self.funds)
    }

    /// The ledger's certificate, if the head has had a stay. A kit's may then be undone, or of a
    /// life that this firm has no part in.
    pub fn certificate_after_stay(&self) -> Option<&Certificate> {
        self.after_stay.as_ref()
    }

    /// The head's newest manifest on the ledger, which goes on following it while the exit runs.
    pub fn manifest(&self) -> KnownManifest {
        self.manifest.clone()
    }

    pub async fn forecast(&self, best: &Certificate) -> Result<Forecast> {
        // No later answer may be older than the certificate.
        self.ledger.expecting(Stamp::known_from(&self.manifest.get(), Some(best)));
        let view = look(&self.views()).await?;
        let mut forecast = self.forecast_at(&view, best).context(NOT_OPENED)?;
        self.require_a_say(&forecast, &view, best)?;
        if forecast.fuel < forecast.fees {
            // A view lists only the largest entries. The guard merges them, to reach the rest.
            let all = self
                .ledger
                .all_entries(&Address::owner_only(self.fuel.public()), Asset::COIN)
                .await?;
            forecast.fuel = all.iter().map(|found| found.entry.amount).sum();
        }
        Ok(forecast)
    }

    /// Closes, contests and settles, through any rollbacks, until the payout is final. `best` must
    /// hold a certificate, and may rise meanwhile. It is safe to stop and to run again.
    pub async fn run(
        &self,
        best: watch::Receiver<Best>,
        mut at_tip: impl FnMut(&Forecast),
    ) -> Result<Forecast> {
        let guard = Guard::new(
            Manifest::clone(&self.manifest.get()),
            self.fuel.clone(),
            Some(self.closer.clone()),
        )
        .for_an_exit()
        .expecting_higher(self.expects_higher);
        let (mut tip, life) = (None, self.manifest.get().life());
        let until_final = |view: &HeadView, guard: &Guard, _: &Lookout| {
            let best = best.borrow().clone().expect("an exit starts with a certificate");
            let Some(forecast) = self.forecast_at(view, &best) else {
                return ControlFlow::Break(Err(anyhow!(NOT_OPENED)));
            };
            if self.leaving.closes_from.is_none() && self.manifest.get().life() != life {
                return ControlFlow::Break(Err(anyhow!(HAS_STAYED)));
            }
            // A turn may have overtaken the close.
            if self.leaving.closes_from.is_some()
                && let Err(error) = self.require_a_say(&forecast, view, &best)
            {
                return ControlFlow::Break(Err(error));
            }
            if view.final_header().is_some() {
                return ControlFlow::Break(Ok(forecast));
            }
            if !forecast.steps.is_empty() && view.shows_close() && !guard.guards(view, Some(&best))
            {
                return ControlFlow::Break(Err(anyhow!(HAS_LEFT)));
            }
            if tip.replace(view.tip) != Some(view.tip) {
                at_tip(&forecast);
            }
            ControlFlow::Continue(())
        };
        let mut views = self.views();
        keep_guard(&mut views, guard, best.clone(), &self.leaving, until_final).await
    }

    /// The ledger goes by the manifest of its own header, or of the certificate that comes with a close.
    fn require_a_say(
        &self,
        forecast: &Forecast,
        view: &HeadView,
        best: &Certificate,
    ) -> Result<()> {
        // A close that a rollback has erased may come back, and any key can contest and settle it.
        if self.has_seen_close.fetch_or(view.shows_close(), Relaxed) {
            return Ok(());
        }
        let (manifest, key) = (self.manifest.get(), self.closer.public());
        let theirs = view.head.as_ref().map_or(0, |it| it.certificate.header.edition());
        let editions = [theirs, theirs.max(best.header.edition())];
        let can_close =
            editions.into_iter().any(|it| manifest.at(it).member_closing_with(&key).is_some());
        ensure!(
            can_close || !forecast.steps.contains(&Step::Close),
            "the head has been amended, and this key cannot close it. If the firm is still a member, \
             give the funds key"
        );
        Ok(())
    }

    fn forecast_at(&self, view: &HeadView, best: &Certificate) -> Option<Forecast> {
        self.manifest.on_view(view);
        let (on_ledger, manifest) = (view.head.as_ref()?, self.manifest.get());
        let verified = self.leaving.verified();
        let higher =
            self.leaving.knowledge(view, Some(best), &verified).highest_accepted(on_ledger);
        let theirs = &on_ledger.certificate.header;
        let highest = higher.map_or(theirs, |it| &it.header);
        let until_final = view.end_height().map(|it| it.saturating_sub(view.last_final.height));
        let next = view.lives.as_ref().zip(view.ending()).map(|(all, it)| all.manifest_after(it));
        let own_next = next.filter(|it| it.member_funded_by(&self.funds).is_some());
        let (header, steps, blocks_until_paid) = match on_ledger.phase {
            _ if let Some((next, wait)) = own_next.as_ref().zip(until_final) => {
                (theirs, vec![Step::Close, Step::Settle], wait + next.terms.window_blocks + 2)
            }
            Phase::Settled { .. } => (theirs, vec![], 0),
            _ if until_final.is_some() => (theirs, vec![], 0),
            _ if highest.last => (highest, vec![Step::Settle], 1),
            Phase::Open => {
                let window = manifest.at(highest.edition()).terms.window_blocks;
                (highest, vec![Step::Close, Step::Settle], window + 2)
            }
            Phase::Closed { blocks_left, .. } if higher.is_some() && blocks_left > 0 => {
                (highest, vec![Step::Contest, Step::Settle], blocks_left + 1)
            }
            Phase::Closed { blocks_left, .. } => (theirs, vec![Step::Settle], blocks_left + 1),
        };
        let blocks_until_final =
            until_final.filter(|_| steps.is_empty()).unwrap_or(blocks_until_paid + FINALITY_BLOCKS);
        let fees = match &own_next {
            Some(next) => next.terms.dispute_fee.max(view.min_fee) * steps.len() as u64,
            None => exit_fuel(view, &manifest, higher).needs,
        };
        let member = manifest.at(header.edition()).member_funded_by(&self.funds);
        Some(Forecast {
            head: header.head,
            on_ledger: on_ledger.certificate.clone(),
            member,
            phase: describe(view),
            snapshot: header.number,
            snapshot_time_ms: header.time_ms,
            amount: member.map_or(Some(0), |it| header.member_totals.get(it).copied())?,
            assets: manifest
                .other_sums(&member.map(|it| header.member_amounts(it)).unwrap_or_default()),
            paid_to: Address::owner_only(self.funds),
            fees,
            is_by_stay: view.ending().is_some() && own_next.is_none(),
            fuel: view.fuel.iter().fold(0, |sum, fuel| sum.saturating_add(fuel.entry.amount)),
            steps,
            blocks_until_paid,
            blocks_until_final,
            block_ms: view.block_ms,
            can_be_contested: blocks_until_paid > 1,
            lists_unpaid: view.head.as_ref().map_or(0, |it| it.lists.len()),
            pages_unpaid: view.pages_unpaid(header),
        })
    }
}

/// A URL that is stuck would hide a close or a manifest. If there is no close, there is no hurry.
async fn look(views: &Views) -> Result<HeadView> {
    let view = look_until_answered(views).await?;
    if view.shows_close() {
        return Ok(view);
    }
    views.client().hear_every_url().await;
    look_until_answered(views).await
}

/// A window may be running, so an outage is waited out. A wrong URL is an error.
async fn look_until_answered(views: &Views) -> Result<HeadView> {
    let mut retry = Retry::new("the main ledger", LONGEST_RETRY);
    loop {
        match views.look().await {
            out @ Err(
                LedgerError::Unreachable { .. }
                | LedgerError::Failed { status: 408 | 429 | 500.., .. }
                | LedgerError::Unusable { why: headwater_ledger_net::Unusable::Behind, .. },
            ) => {
                retry.check(out).await;
            }
            answer => return Ok(answer?),
        }
    }
}
