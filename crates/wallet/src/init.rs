//! A new journal. Ids belong to a book, so one that starts a book must know what came before it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_book::{Note, Scope, Source};
use headwater_files::fingerprint;
use headwater_format::HeadId;
use headwater_format::HeaderRef;
use headwater_reconcile::Archive;
use tokio::sync::watch;
use tracing::warn;

use crate::archives::{self, Archived};
use crate::journal::Contents;
use crate::questions::{Members, api_error};
use crate::sub_accounts::SubAccounts;
use crate::verifier::Settlement;
use crate::{Journal, Node, Setup, Time, keys};

/// Where the accounts' ids were used before.
pub enum Past {
    /// In the book that they have in this head.
    Unsaid,
    /// In no other head, and under no other accounts than those listed.
    Nowhere,
    /// Journals, archives, or both.
    In(Vec<PathBuf>),
}

impl Setup {
    pub async fn init(&self, past: Past) -> Result<()> {
        Journal::check_is_free(&self.journal)?;
        let folders = match past {
            Past::Unsaid => self.require_book().await.map(|()| Vec::new())?,
            Past::Nowhere => Vec::new(),
            Past::In(folders) => folders,
        };
        let (mut earlier, mut archived, mut settled_ms) = (Vec::new(), Vec::new(), 0);
        let mut settlement_of = async |head| {
            let Settlement { header, time_ms } = self.settlement_of(head).await?;
            let time_ms = time_ms.unwrap_or(Time::now().0.max(header.highest_time_ms()));
            settled_ms = settled_ms.max(time_ms);
            anyhow::Ok((header.reference(), time_ms))
        };
        let (mut old_head, mut settled) = (None, None);
        for folder in &folders {
            let name = || format!("--after {}", folder.display());
            if Journal::check_exists(folder).is_err() {
                archived.push(self.archived(folder, &mut settlement_of).await.with_context(name)?);
                continue;
            }
            let Contents { head, cache, tasks, .. } =
                Journal::read_earlier(folder, &self.listed()).with_context(name)?;
            ensure!(
                old_head.replace(head).is_none_or(|it| it == head && it != self.head),
                "--after takes several journals only if all are of one earlier head: give the newest"
            );
            self.require_addresses_of(folder).with_context(name)?;
            settled = match head == self.head {
                true => None,
                false if self.verifier.ledger()?.head(head).await?.is_none() => {
                    warn!(
                        "the old journal's head is not on this ledger, so what the journal lacks of \
                         it counts as gone: orders need a `created_at`. Run no wallet there again"
                    );
                    Some(u64::MAX)
                }
                false => Some(settlement_of(head).await.with_context(name)?.0.number),
            };
            if settled.is_some() {
                self.require_lists_paid(head, |numbers| cache.has_any_list(numbers))
                    .await
                    .with_context(name)?;
            }
            earlier.push((cache.reach()?, folder, cache, tasks));
        }
        if settled == Some(u64::MAX) {
            settled_ms = Time::now().0;
        }
        if settled_ms > 0 {
            warn!(
                "in this head, every new order needs a `created_at`: only that tells it from one that \
                 failed when the head before settled"
            );
        }
        earlier.sort_by(|a, b| a.0.cmp(&b.0));
        Journal::create(&self.journal, self.head, |folder, cache| {
            let mut tasks = cache.begin(self.head).map(|()| Vec::new())?;
            for (_, old_folder, old, its_tasks) in earlier {
                SubAccounts::inherit(old_folder, folder, self.head)?;
                tasks.extend(cache.inherit(self.head, &old, its_tasks, settled)?);
            }
            cache.note_earlier_settlement(settled_ms)?;
            for &Archived { head, .. } in &archived {
                for account in self.listed() {
                    cache.list_source(Source::Memos(Scope { head, account }))?;
                    cache.list_source(Source::Book(Scope { head, account }))?;
                }
            }
            archives::write(folder, &archived)?;
            let heads = Vec::from_iter(archived.iter().map(|it| it.head).chain(old_head));
            self.note_past(folder, heads, &folders)?;
            Ok(tasks)
        })
    }

    /// A new key in the file would otherwise make a new account, with none of the old one's customers.
    fn require_addresses_of(&self, journal: &Path) -> Result<()> {
        let (listed, now) = (self.listed(), self.addresses());
        for (name, old) in keys::remembered(journal) {
            ensure!(
                listed.contains(&old) || now.get(&name).is_none_or(|it| it.owner != old.owner),
                "`accounts.{name}` had the address {old} there. To keep it, give that as its \
                 `address`, and run `headwater rekey` in this head. Or list it as `former`"
            );
        }
        Ok(())
    }

    /// Only a book that a service has begun shows that somebody has said what came before it.
    async fn require_book(&self) -> Result<()> {
        let choice = "If its accounts have paid ids in an earlier head, or it replaces other \
             accounts, add --after with the old journal or an archive, so that none is paid again. \
             If not, add --first";
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
        for account in self.addresses().into_values() {
            let ask = |it: Node| async move {
                let Some(book) = verifier.record(&it.client, account).await?.record.book else {
                    return Ok(false);
                };
                let links = verifier.links_after(&it.client, book, <_>::default()).await?.links;
                let first =
                    links.iter().filter_map(|it| it.body.link()).find(|it| !it.note.is_empty());
                Ok(first.is_some_and(|it| !matches!(Note::read(&it.note), Some(Note::Nonce(_)))))
            };
            let has_run = match members.ask(ask).await {
                // Every id from before that is then in doubt.
                Err(error) if api_error(&error).is_some_and(|it| it.history_from.is_some()) => true,
                answer => answer.with_context(|| {
                    format!("no member shows whether this wallet has run in this head. {choice}")
                })?,
            };
            if has_run {
                return Ok(());
            }
        }
        bail!(
            "no wallet service has begun a book for these accounts in this head. {choice}. If only a key is new, \
             give that account's `address` in the file instead"
        )
    }

    async fn archived(
        &self,
        folder: &Path,
        settlement_of: impl AsyncFnOnce(HeadId) -> Result<(HeaderRef, u64)>,
    ) -> Result<Archived> {
        let archive = Archive::open(folder).context("it is neither a journal nor an archive")?;
        let head = archive.manifest().head_id();
        ensure!(head != self.head, "it is this head's archive, and its members have the same");
        let (settled @ HeaderRef { number, .. }, settled_ms) = settlement_of(head).await?;
        self.verifier.vouch_for(archive.manifest()).await?;
        ensure!(
            archive.snapshots().is_some_and(|kept| kept.contains(&number)),
            "it lacks snapshot {number}, on which its head settled: run `headwater archive save`"
        );
        let its = archive.rounds_after(number - 1)?.into_iter().next().map(|it| it.header);
        ensure!(
            its.is_some_and(|it| it.reference() == settled
                && archive.manifest().with_hash(it.manifest_hash()).is_some()),
            "its snapshot {number} or its manifest is not the one on which its head settled"
        );
        self.require_lists_paid(head, |_| Ok(true)).await?;
        Ok(Archived { head, folder: folder.canonicalize()?, settled, settled_ms })
    }

    /// The new journal calls every withdrawal of an earlier head final.
    async fn require_lists_paid(
        &self,
        head: HeadId,
        has_any: impl FnOnce(&[u64]) -> std::io::Result<bool>,
    ) -> Result<()> {
        let status = self.verifier.ledger()?.head(head).await?;
        let unpaid = status.map_or_else(Vec::new, |it| it.final_unpaid_lists);
        ensure!(
            unpaid.is_empty() || !has_any(&unpaid)?,
            "the main ledger has yet to pay its head's lists of withdrawals {unpaid:?} for good: wait \
             for that, or if no node of that head runs, pay them with `headwater claim`"
        );
        Ok(())
    }

    /// Until then, a wallet there could still pay any id.
    async fn settlement_of(&self, head: HeadId) -> Result<Settlement> {
        self.verifier.settlement_of(head).await?.with_context(|| {
            let head = fingerprint(head);
            format!("the main ledger shows no final settlement of its head, {head}: wait for that")
        })
    }
}
