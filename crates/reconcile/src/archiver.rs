//! Copies a member's history into an archive, checking it on the way.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::api::{ErrorCode, Membership};
use headwater_client::{Client, Error, ShownManifest};
use headwater_files::{Readers, SETTLEMENT_FILE, create_folder, write_manifest};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{AppliedRound, BadReceipt, Header, Manifest, encoded_len};
use headwater_ledger_net::{LedgerClient, LedgerError};
use headwater_store::Thinning;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::Lineage;
use crate::archive::{Archive, MANIFEST_FILE};
use crate::chain::Chain;
use crate::saved::require_saved;
use crate::source::{fetch_ancestors, fetch_rounds, newest_saved, recent_certificate};
use crate::stays::Stays;
use crate::trust::{Settled, settled_header, settlement};

/// Rounds are written once they are this large or this old.
const FILE_BYTES: usize = 16 << 20;
const FILE_AGE: Duration = Duration::from_secs(60);
/// A subscriber takes a busy head's rounds in batches, not one by one.
const FOLLOW_PAUSE: Duration = Duration::from_millis(250);

pub struct Archiver {
    client: Client,
    ledger: Option<LedgerClient>,
    archive: Archive,
    chain: Chain,
    /// The reader's own manifest, which may be later than the archive's.
    trusted: Option<Manifest>,
    /// It goes on only in lives that its firm has agreed to.
    is_own_member: bool,
    /// What leads to the settlement, or to a certificate of all present members.
    lineage: Lineage,
    /// No later round is written, as it is only certified so far, perhaps by former keys.
    proven_saved: u64,
    /// As the main ledger last showed it.
    settled: Option<Header>,
    unwritten: Vec<AppliedRound>,
    unwritten_bytes: usize,
    written_at: Instant,
    added: u64,
    _lock: File,
}

#[derive(Serialize)]
pub struct Saved {
    /// The archive's first and last snapshots. None if it is empty.
    pub first: Option<u64>,
    pub last: Option<u64>,
    /// The last snapshot's time. Only the member says that an open head has no later one.
    pub last_time_ms: Option<u64>,
    pub added: u64,
}

impl Archiver {
    /// Goes on where the archive ends. A new one starts where the member's history is whole from.
    /// With no `trusted` manifest it begins with the member's, so only [`crate::verify`] shows whose it is.
    pub async fn open(
        client: Client,
        trusted: Option<Manifest>,
        ledger: Option<LedgerClient>,
        folder: &Path,
    ) -> Result<Self> {
        let (shown, name) = (client.newest_manifest().await?, folder.display());
        let head = shown.head_id();
        ensure!(
            trusted.as_ref().is_none_or(|it| it.head_id() == head),
            "the member is in head {head}, not the manifest's"
        );
        create_folder(folder, Readers::OwnerOnly)?;
        let lock = File::open(folder).with_context(|| format!("cannot use {name}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is saving to {name}"),
            locked => locked.with_context(|| format!("cannot lock {name}"))?,
        }
        if !folder.join(MANIFEST_FILE).try_exists()? {
            write_manifest(
                &folder.join(MANIFEST_FILE),
                &trusted.clone().unwrap_or_else(|| shown.on_its_word()),
            )?;
        }
        let archive = Archive::open(folder)?;
        ensure!(
            archive.manifest().head_id() == head,
            "{name} is another head's: give each its own"
        );
        let last =
            archive.snapshots().map(|all| archive.rounds_after(all.end() - 1)).transpose()?;
        let chain = match last.and_then(|mut rounds| rounds.pop()) {
            Some(last) => Chain::resume(archive.manifest(), last.header),
            None => Chain::new(archive.manifest(), 0),
        };
        let (unwritten, written_at) = (Vec::new(), Instant::now());
        Ok(Self {
            client: client.for_head(head),
            ledger,
            archive,
            trusted,
            is_own_member: false,
            lineage: Lineage::new(head),
            proven_saved: chain.after(),
            settled: None,
            chain,
            unwritten,
            unwritten_bytes: 0,
            written_at,
            added: 0,
            _lock: lock,
        })
    }

    /// It then follows the member through each stay. Otherwise that takes a `trusted` manifest.
    pub fn at_own_member(self, is_own_member: bool) -> Self {
        Self { is_own_member, ..self }
    }

    /// Takes all that was saved before the call. If the member cannot tell what that is, it takes
    /// what there is, and fails. Cancel-safe.
    pub async fn catch_up(&mut self) -> Result<()> {
        self.follow_stays().await?;
        self.settled = settled_header((self.archive.manifest(), self.ledger.as_ref())).await?;
        let has_settled = self.follow_once().await?;
        if !has_settled
            && let status = self.client.status().await?.member
            && status.membership == Membership::Left
        {
            // It shows nothing from the agreement on, so it shows all only if it lacks that.
            ensure!(
                status.saved > 0 && self.client.horizon(0).await?.snapshot < status.saved,
                "this firm has left the head, and its node's records stop short of the agreement on \
                 that, at snapshot {}: get the rest from its object store or a member",
                status.saved
            );
            bail!(
                "this firm has left the head, so the archive ends where all agreed on that: get any later snapshots from a member"
            );
        }
        let newest = newest_saved(&self.client).await;
        // That has given the member time to see the settlement too.
        if let Some(last) = self.settled.as_ref().map(|it| it.number) {
            ensure!(
                has_settled || self.follow_once().await?,
                "the head has settled on snapshot {last}, and this member does not say so: try \
                 again, or use another"
            );
        }
        let newest = newest.context("the archive may lack the newest snapshots: run this again")?;
        while self.chain.after() < newest {
            let has_moved = self.take_more(true).await?;
            ensure!(
                has_moved,
                "the member has no certificate for snapshot {newest} yet: run this again"
            );
        }
        self.prove_taken().await
    }

    /// Takes rounds until the head has settled or the firm has left, and outlasts absences of the
    /// member and the ledger. Cancel-safe.
    pub async fn follow(&mut self) -> Result<()> {
        let mut is_away = false;
        loop {
            let is_done = match self.follow_once().await {
                Ok(true) => self.catch_up().await.map(|()| true),
                other => other,
            };
            match is_done {
                Ok(true) => return Ok(()),
                Ok(false) => is_away = false,
                Err(error) if may_pass(&error) => {
                    if !std::mem::replace(&mut is_away, true) {
                        warn!(why = format!("{error:#}"), "cannot read history; still trying");
                    }
                }
                Err(error) => return Err(error),
            }
            // Its node gets no more rounds, and never shows the settlement.
            if self.client.status().await.is_ok_and(|it| it.member.membership == Membership::Left) {
                return self.catch_up().await;
            }
            if self.written_at.elapsed() >= FILE_AGE {
                self.write()?;
            }
            sleep(FOLLOW_PAUSE).await;
        }
    }

    /// Writes what it has taken. Call it also after an error.
    pub fn finish(mut self) -> Result<Saved> {
        self.write()?;
        let (first, last) = self.archive.snapshots().map(|all| all.into_inner()).unzip();
        let certificate = last.map(|_| self.archive.last_certificate()).transpose()?;
        let last_time_ms = certificate.map(|it| it.header.time_ms);
        Ok(Saved { first, last, last_time_ms, added: self.added })
    }

    fn is_empty(&self) -> bool {
        self.archive.snapshots().is_none() && self.unwritten.is_empty()
    }

    /// True once the head has settled.
    async fn follow_once(&mut self) -> Result<bool> {
        let status = self.client.status().await?.member;
        if status.edition > self.archive.manifest().edition() {
            self.follow_stays().await?;
        }
        let is_settled = status.condition.has_ended();
        if let Some(last) = self.archive.settled_on() {
            ensure!(
                is_settled || status.saved <= last,
                "the archive ends with the head's settlement on snapshot {last}, and this member \
                 has later ones: use a member that knows of the settlement, or, if the main ledger \
                 shows none, delete the archive's {SETTLEMENT_FILE}"
            );
        }
        // A member also serves what it has below a gap.
        if self.is_empty() && status.history_from > self.chain.after() + 1 {
            self.chain = Chain::new(self.archive.manifest(), status.history_from - 1);
        }
        while self.chain.after() < status.saved && self.take_more(false).await? {}
        if is_settled {
            self.settled = settled_header((self.archive.manifest(), self.ledger.as_ref())).await?;
        }
        self.prove_taken().await?;
        if !is_settled {
            return Ok(false);
        }
        self.write()?;
        let trusted = (self.archive.manifest(), self.ledger.as_ref());
        let Settled { header, time_ms } = settlement(&self.client, trusted, status.saved).await?;
        ensure!(
            self.ledger.is_some() || self.archive.settled_on().is_none_or(|it| it == header.number),
            "the archive has another settlement than this member, and only the main ledger can decide: set --ledger"
        );
        // By number, as another node may answer, which has yet to hear of the settlement.
        let certificate = self.client.snapshot(status.saved).await?;
        ensure!(
            certificate.header.reference() == header,
            "the head has settled on snapshot {}, which this node lacks: use another",
            header.number
        );
        if let Some(stay) = Stays::of(self.archive.manifest(), self.ledger.as_ref()).await?.stop {
            self.archive.note_stayers(&stay.stayers)?;
        }
        self.archive.settle(certificate, time_ms)?;
        Ok(true)
    }

    /// Has the member show that all the rounds so far are saved.
    async fn prove_taken(&mut self) -> Result<()> {
        while let Some(last) = self.chain.last().map(Header::reference)
            && last.number > self.proven_saved
        {
            let (manifest, settled) = (self.archive.manifest(), self.settled.as_ref());
            let Err(error) = require_saved(&self.client, manifest, settled, last).await else {
                if !self.is_vouched_for().await? {
                    ensure!(
                        self.take_more(true).await?,
                        "only former keys have signed the member's snapshot {}: run this again, \
                         or use another member",
                        last.number
                    );
                    continue;
                }
                self.proven_saved = last.number;
                break;
            };
            // The settlement may have become final since the member gave its status.
            if self.settled.is_none() {
                self.settled =
                    settled_header((self.archive.manifest(), self.ledger.as_ref())).await?;
                if self.settled.is_some() {
                    continue;
                }
            }
            // The proof may be by the members of a manifest that only the next rounds lead to.
            let is_ahead = matches!(error.downcast_ref(), Some(BadReceipt::LaterManifest));
            if !is_ahead || !self.take_more(true).await? {
                return Err(error);
            }
        }
        Ok(())
    }

    /// False if the member had nothing more.
    async fn take_more(&mut self, waits: bool) -> Result<bool> {
        let mut rounds = match fetch_rounds(&self.client, self.chain.after(), None, waits).await {
            Err(Error::Api(error)) if error.code == ErrorCode::Pruned => {
                let is_new = self.archive.snapshots().is_none();
                let Some(first) =
                    error.history_from.filter(|first| is_new && *first > self.chain.after() + 1)
                else {
                    bail!(
                        "snapshot {} is pruned, and an archive has no gaps: {error}; or start a new archive",
                        self.chain.after() + 1
                    );
                };
                self.chain = Chain::new(self.archive.manifest(), first - 1);
                (self.unwritten, self.unwritten_bytes) = (Vec::new(), 0);
                return Ok(true);
            }
            fetched => fetched?,
        };
        if rounds.last().is_some_and(|it| it.header.edition() > self.archive.manifest().edition()) {
            let next = self.follow_stays().await?;
            self.follow_amendments(&rounds).await?;
            if let Some(last) =
                next.filter(|it| rounds.iter().any(|round| round.header.number > *it))
            {
                let is_old =
                    |it: &AppliedRound| it.header.number <= last && it.certificate.is_some();
                rounds.truncate(rounds.iter().rposition(is_old).map_or(0, |at| at + 1));
                if rounds.is_empty() {
                    self.settled =
                        settled_header((self.archive.manifest(), self.ledger.as_ref())).await?;
                    let end = self.settled.as_ref().map(Header::reference);
                    if end.is_some() && self.chain.last().map(Header::reference) == end {
                        self.proven_saved = self.chain.after();
                    }
                    bail!(
                        "the head has gone on after a stay on snapshot {last}: give the manifest that \
                         `headwater amend fetch` writes, or add --own-member if this member is your own"
                    );
                }
            }
        }
        self.chain.extend(&rounds).context("the member sent false history")?;
        let has_moved = !rounds.is_empty();
        self.unwritten_bytes += encoded_len(&rounds);
        self.unwritten.extend(rounds);
        if has_moved && self.is_vouched_for().await? {
            // No member seals a round until the one `MAX_OPEN_ROUNDS` before it is saved.
            self.proven_saved =
                self.proven_saved.max(self.chain.after().saturating_sub(MAX_OPEN_ROUNDS));
        }
        if self.unwritten_bytes >= FILE_BYTES {
            self.write()?;
        }
        Ok(has_moved)
    }

    /// Whether the present members or the settlement stand behind the rounds so far. Former keys
    /// can sign any chain. If it is false, later rounds may yet show that. Fails on another chain.
    async fn is_vouched_for(&self) -> Result<bool> {
        let Self { client, lineage, .. } = self;
        let own = self.archive.manifest();
        let newest = self.trusted.as_ref().filter(|it| it.edition() > own.edition()).unwrap_or(own);
        let is_former = |it: &&Header| !newest.at(it.edition()).speaks_for(newest);
        let Some(last) = self.chain.last().filter(is_former) else { return Ok(true) };
        if let Some(settled) = &self.settled {
            lineage.trust(settled.reference());
        }
        if lineage.above(last.number).is_none() {
            let later = recent_certificate(client, newest).await?;
            if later.verify(newest).is_err() {
                return Ok(false);
            }
            lineage.trust(later.header.reference());
        }
        let path = |from, to| fetch_ancestors(client, from, to);
        ensure!(
            lineage.has(last.reference(), path).await?,
            "the member's snapshot {} does not lead to what the members have signed since",
            last.number
        );
        Ok(true)
    }

    /// Enters the life that the reader's manifest or its own member vouches for. Returns the last
    /// snapshot before a later one that the member shows.
    async fn follow_stays(&mut self) -> Result<Option<u64>> {
        let (own, shown) = (self.archive.manifest(), self.client.newest_manifest().await?);
        let vouched = match self.is_own_member {
            true => Some(shown.clone().life_on_its_word(own)),
            false => self.trusted.clone().map(|it| ShownManifest::from(it).life_on_its_word(own)),
        };
        if let Some(later) = vouched.filter(|it| it.edition() > own.edition()) {
            // Their numbers are used again.
            ensure!(
                self.chain
                    .last()
                    .is_none_or(|it| !later.has_undone(it.edition(), || it.reference())),
                "a stay has undone snapshot {}, which the member sent: run this again, or start a \
                 new archive if this one has it",
                self.chain.after()
            );
            self.chain.set_manifest(&later);
            self.archive.amend(later)?;
            self.settled = None;
        }
        let (own, shown) = (self.archive.manifest(), shown.on_its_word());
        let next = shown.stays().find(|(it, _)| it.edition() > own.edition());
        Ok(next.map(|(_, beginning)| beginning.after.number))
    }

    /// Takes up the manifests that the archive's own leads to, by the end of these `rounds`.
    async fn follow_amendments(&mut self, rounds: &[AppliedRound]) -> Result<()> {
        let shown = self.client.newest_manifest().await?;
        let written = self.archive.snapshots().map(|_| self.archive.last_certificate());
        let written = written.transpose()?;
        let later = self.unwritten.iter().chain(rounds).flat_map(|round| &round.certificate);
        self.archive
            .amend(shown.proven_by(self.archive.manifest(), written.iter().chain(later)))?;
        self.chain.set_manifest(self.archive.manifest());
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        let saved = self.proven_saved.min(self.settled.as_ref().map_or(u64::MAX, |it| it.number));
        let ends_file = |it: &AppliedRound| it.header.number <= saved && it.certificate.is_some();
        if let Some(last) = self.unwritten.iter().rposition(ends_file) {
            let mut thinning = Thinning::default();
            self.unwritten[..last].iter_mut().for_each(|round| thinning.apply(round));
            self.archive.append(&self.unwritten[..=last])?;
            info!(snapshot = self.unwritten[last].header.number, "archived");
            self.added += self.unwritten.drain(..=last).len() as u64;
        }
        (self.unwritten_bytes, self.written_at) = (0, Instant::now());
        Ok(())
    }
}

/// For a moment after a turn, an honest member has no proof by the new manifest's members.
fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Error::is_transient)
        || error.is::<BadReceipt>()
        || matches!(
            error.downcast_ref(),
            Some(LedgerError::Unreachable { .. } | LedgerError::Failed { status: 500.., .. })
        )
}
