//! A new journal. Ids belong to a book, so one that starts a book must know what came before it.

mod adoption;
mod credited;
mod departures;
mod early_spends;
mod heritage;
mod repeats;
mod revived_keys;
mod successors;

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_book::{Fact, Note};
use headwater_files::fingerprint;
use headwater_format::{Address, HeadId, HeaderRef};
use headwater_reconcile::Archive;
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::warn;

use crate::archives::{self, Archived};
use crate::journal::Contents;
use crate::questions::{Members, api_error};
use crate::sub_accounts::SubAccounts;
use crate::succession::{Given, Records};
use crate::verifier::Settlement;
use crate::{Due, Journal, Node, Setup, Time, keys, learnt, moving, readers};
pub use adoption::Adoption;
pub use credited::Pockets;

const BOOK_PATIENCE: std::time::Duration = std::time::Duration::from_secs(10);

/// Where the accounts' ids were used before.
pub enum Past {
    /// In the book that they have in this head.
    Unsaid,
    /// In no other head, and under no other accounts than those listed.
    Nowhere,
    /// Journals, archives, or both.
    In(Vec<PathBuf>),
    /// The same, and the operator vouches that no wallet runs in their head, which this ledger lacks.
    OnAnotherLedger(Vec<PathBuf>),
}

/// What the operator must know of a new journal. It prints as a line for each point.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Outlook {
    /// An earlier run made it.
    #[serde(skip)]
    pub was_there: bool,
    pub needs_dates: bool,
    /// It lacks the end of the earlier head's book.
    pub is_stale: bool,
}

impl fmt::Display for Outlook {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if self.needs_dates {
            write!(out, "\nin this head, every new order needs a `created_at`")?;
        }
        if self.is_stale {
            write!(
                out,
                "\nthe old journal ends BEFORE its head's settlement, so older ids that it lacks get \
                 410 `pruned`. To have them answered, make the journal again before you start the \
                 wallet, from one that has seen the settlement or with the old head's archive"
            )?;
        }
        Ok(())
    }
}

/// All that a new journal begins with.
#[derive(Default)]
pub(crate) struct Legacy {
    /// All of one head. The one that has read most is last.
    journals: Vec<OldJournal>,
    /// The snapshot on which their head has settled, unless it is this head.
    settled: Option<u64>,
    archived: Vec<Archived>,
    settled_ms: u64,
    /// The archives' heads that came before the journals' own, whose move or `init` has dealt with them.
    passed: BTreeSet<HeadId>,
    /// The accounts that had no book in a head, and so no wallet service there.
    bookless: BTreeSet<(HeadId, Address)>,
    /// Accounts that the old head shows to have had no ids.
    unused: Vec<Address>,
    /// Accounts whose ids from a head before that are in none of these parts.
    incomplete: Vec<Address>,
    /// The same, by the old journals' own word.
    lacking: Vec<Address>,
    /// Moves into a head of which only an archive is given, which it does not show as finished. Each
    /// is with the head that it left.
    cut_short: BTreeSet<(HeadId, Address)>,
    /// By its book in this head, where nothing else is given.
    may_follow_a_head: bool,
    adopted_heads: BTreeSet<HeadId>,
    /// The names of the accounts for whose income the operator vouches.
    pub credited: Vec<String>,
    /// Only a move has these.
    pub due: Vec<Due>,
    /// The journal counts as made only once every account is bound to a book with these ids.
    awaits_binding: bool,
}

/// How a wallet service has begun a book.
enum BookStart {
    InThisHead,
    /// It has adopted the ids of these earlier heads, or its first links are gone.
    MayFollow(BTreeSet<HeadId>),
}

struct OldJournal {
    folder: PathBuf,
    contents: Contents,
    accounts: BTreeSet<Address>,
    is_whole: bool,
    /// It would have the new journal fail ids by their date.
    ends_ids: bool,
}

impl Legacy {
    pub fn heads(&self) -> BTreeSet<HeadId> {
        let journals = self.journals.iter().filter(|it| it.ends_ids).map(|it| it.contents.head);
        journals.chain(self.archived.iter().map(|it| it.head)).collect()
    }

    fn archive_of(&self, head: HeadId) -> Option<&Archived> {
        self.archived.iter().find(|it| it.head == head)
    }

    /// Those of whose heads no journal knows anything, as they may have come later.
    fn lone_archives(&self) -> impl Iterator<Item = &Archived> {
        let has_journal = |head| self.journals.iter().any(|it| it.contents.head == head);
        self.archived
            .iter()
            .filter(move |it| !self.passed.contains(&it.head) && !has_journal(it.head))
    }

    /// Whether the end of an old book is in none of its parts.
    pub fn is_stale(&self) -> bool {
        let stands_in = |whole: &OldJournal, other: &OldJournal| {
            whole.is_whole
                && (other.accounts.is_empty() || !whole.accounts.is_disjoint(&other.accounts))
        };
        let lacks_end = |it: &OldJournal| {
            !self.journals.iter().any(|whole| stands_in(whole, it))
                && self.archive_of(it.contents.head).is_none()
        };
        self.settled.is_some() && self.journals.iter().any(lacks_end)
    }

    /// Those whose books it has, if the file lists these.
    pub fn accounts(&self, listed: Vec<Address>) -> Vec<Address> {
        let archived = listed.into_iter().filter(|_| !self.archived.is_empty());
        self.journals
            .iter()
            .flat_map(|it| &it.accounts)
            .chain(&self.unused)
            .copied()
            .chain(archived)
            .filter(|it| !self.incomplete.contains(it) && !self.lacking.contains(it))
            .collect()
    }

    pub fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        self.journals.iter().map(|it| &it.folder).chain(self.archived.iter().map(|it| &it.folder))
    }
}

impl Setup {
    pub async fn init(
        &self,
        past: Past,
        credited: &[String],
        unused: &[HeadId],
    ) -> Result<Outlook> {
        self.discard_unbound_journal()?;
        let folders = past.folders()?;
        if Journal::is_in(&self.journal)? {
            return self.repeat_init(&folders, credited);
        }
        Journal::check_is_free(&self.journal)?;
        let may_be_first = !matches!(past, Past::Unsaid);
        let has_old_ids = matches!(past, Past::In(_) | Past::OnAnotherLedger(_));
        let mut legacy = match past {
            Past::Unsaid => match self.require_book().await? {
                BookStart::InThisHead => Legacy::default(),
                BookStart::MayFollow(adopted_heads) => {
                    Legacy { may_follow_a_head: true, adopted_heads, ..Legacy::default() }
                }
            },
            Past::Nowhere => Legacy::default(),
            Past::In(folders) => {
                let legacy = self.legacy_in(&folders, None).await?;
                ensure!(
                    legacy.settled != Some(u64::MAX),
                    "the old journal's head is not on this main ledger, so it may still be open, and an \
                     id could be paid in both. Once no wallet can run there again, add --other-ledger"
                );
                legacy
            }
            Past::OnAnotherLedger(folders) => self.legacy_in(&folders, None).await?,
        };
        legacy.credited = credited.into();
        let arrivals = self.check_departures(&legacy).await?;
        self.require_no_other_successor(&legacy, unused)?;
        let mut pockets = self.possible_pockets(&legacy).await?;
        // Their move has checked the pockets that really had money.
        pockets.retain(|it| !arrivals.contains(&it.0.account()));
        self.require_all_credited((&legacy, &pockets), &[])?;
        self.require_no_revived_key(&legacy).await?;
        let is_first = may_be_first && self.is_first_in_head().await;
        self.note_as_successor(&legacy)?;
        legacy.awaits_binding = has_old_ids;
        let outlook = self.make_journal(legacy, is_first)?;
        if is_first {
            Journal::seal_as_whole(&self.journal, self.head)?;
        }
        if has_old_ids {
            self.note_for_repeats(folders, credited, outlook)?;
            self.bind_or_discard().await?;
        }
        Ok(outlook)
    }

    /// `known` is a head that the folders must cover, with its records.
    pub(crate) async fn legacy_in(
        &self,
        folders: &[PathBuf],
        known: Option<(HeadId, &Records)>,
    ) -> Result<Legacy> {
        let mut legacy = self.read_legacy(folders).await?;
        if let Some((head, _)) = known {
            // The balances of a head before the last have been moved once, and spent since.
            let mut of_journals = legacy.journals.iter().map(|it| it.contents.head);
            ensure!(
                of_journals.next().map_or(legacy.heads() == [head].into(), |it| it == head),
                "the balances would be those of head {}, but --after is of another: give the data \
                 and the journal of the wallet's last head",
                fingerprint(head)
            );
        }
        for head in legacy.heads() {
            let journals = legacy.journals.iter().filter(|it| it.contents.head == head);
            let journals = journals.map(|it| (it.folder.as_path(), &it.accounts)).collect();
            let archive = legacy.archive_of(head);
            let given = Given { journals, has_archive: archive.is_some() };
            let known = known.filter(|it| it.0 == head).map(|it| it.1);
            let must_read = known.is_none() && !self.signers.values().all(|it| given.knows(it));
            let read = archive.filter(|_| must_read).map(|it| it.open()?.records()).transpose()?;
            self.require_all_ids(&given, known.or(read.as_ref()))?;
            if let Some(records) = known.or(read.as_ref()).filter(|_| given.journals.is_empty()) {
                legacy.cut_short.extend(self.unfinished_moves_into(head, records).await?);
            }
            let (mut unused, mut incomplete) = (Vec::new(), Vec::new());
            for signer in self.signers.values().filter(|it| !given.knows(it)) {
                let Some(records) = known.or(read.as_ref()) else { break };
                let own = || signer.formers.iter().copied().chain([signer.address]);
                if own().all(|it| records.get(&it).is_none_or(|it| it.book.is_none())) {
                    // It moved there, and no book adopted its ids.
                    let has_moved =
                        records.keys().any(|it| own().any(|own| it.is_signpost_of(own)))
                            || legacy.cut_short.iter().any(|it| own().any(|own| own == it.1));
                    if has_moved { &mut incomplete } else { &mut unused }.extend(own());
                }
            }
            legacy.bookless.extend(unused.iter().chain(&incomplete).map(|it| (head, *it)));
            legacy.unused.extend(unused);
            legacy.incomplete.extend(incomplete);
        }
        legacy.lacking = self.lacking_in(&legacy)?;
        Ok(legacy)
    }

    async fn read_legacy(&self, folders: &[PathBuf]) -> Result<Legacy> {
        let (mut journals, mut archived, mut settled_ms) = (Vec::new(), Vec::new(), 0);
        let mut settlement_of = async |head| {
            let Settlement { header, time_ms } = self.settlement_of(head).await?;
            let time_ms = time_ms.unwrap_or(Time::now().0.max(header.highest_time_ms()));
            settled_ms = settled_ms.max(time_ms);
            anyhow::Ok((header.reference(), time_ms))
        };
        let (mut old_head, mut settled, mut ended_ms) = (None, None, u64::MAX);
        for folder in folders {
            let name = || format!("--after {}", folder.display());
            if !Journal::is_in(folder).with_context(name)? {
                archived.push(self.archived(folder, &mut settlement_of).await.with_context(name)?);
                continue;
            }
            let contents = Journal::read_earlier(folder, &self.listed()).with_context(name)?;
            let (head, cache) = (contents.head, &contents.cache);
            ensure!(
                old_head.replace(head).is_none_or(|it| it == head && it != self.head),
                "--after takes several journals only if all are of one earlier head: give the newest"
            );
            self.require_addresses_of(folder).with_context(name)?;
            settled = match head == self.head {
                true => None,
                false if self.verifier.ledger()?.head(head).await?.is_none() => Some(u64::MAX),
                false => {
                    let (last, time_ms) = settlement_of(head).await.with_context(name)?;
                    ended_ms = time_ms;
                    Some(last.number)
                }
            };
            if settled.is_some() {
                self.require_lists_paid(head, |numbers| cache.has_any_list(numbers))
                    .await
                    .with_context(name)?;
            }
            let (reach, coverage) = (cache.reach()?, cache.coverage(settled)?);
            let journal = OldJournal {
                folder: folder.canonicalize()?,
                contents,
                accounts: coverage.addresses,
                is_whole: coverage.is_whole,
                ends_ids: settled.is_some() || coverage.follows_a_head,
            };
            journals.push((reach, journal));
        }
        if settled == Some(u64::MAX) {
            settled_ms = Time::now().0;
        }
        journals.sort_by(|a, b| a.0.cmp(&b.0));
        let mut journals = Vec::from_iter(journals.into_iter().map(|it| it.1));
        let is_whole = journals.last().is_some_and(|it| it.is_whole);
        for OldJournal { folder, accounts, .. } in &mut journals {
            // A cache also has accounts that went to another wallet. One that was lost has none,
            // which does no harm where all ids are in doubt.
            let last = keys::remembered(folder)?;
            if !last.is_empty() {
                *accounts =
                    last.into_values().filter(|it| !is_whole || accounts.contains(it)).collect();
            }
        }
        let mut passed = BTreeSet::new();
        for OldJournal { folder, contents, .. } in &journals {
            passed.extend(moving::heads_before(folder)?);
            // A thief's link can name a head that is yet to come.
            let named = contents.cache.past()?.heads;
            let is_earlier = |it: &&Archived| named.contains(&it.head) && it.settled_ms <= ended_ms;
            passed.extend(archived.iter().filter(is_earlier).map(|it| it.head));
        }
        Ok(Legacy { journals, settled, archived, settled_ms, passed, ..Legacy::default() })
    }

    pub(crate) fn make_journal(&self, legacy: Legacy, is_first: bool) -> Result<Outlook> {
        let outlook = Outlook {
            was_there: false,
            needs_dates: legacy.settled_ms > 0,
            is_stale: legacy.is_stale(),
        };
        Journal::create(&self.journal, self.head, |folder, cache| {
            repeats::forget(folder)?;
            adoption::mark_as_unbound(folder, legacy.awaits_binding)?;
            self.note_past(folder, &legacy)?;
            readers::begin(folder, is_first)?;
            let earlier = self.earlier_heads(&legacy, is_first)?;
            if earlier.settled_ms > 0 || !earlier.accounts.is_empty() {
                earlier.write(folder)?;
            }
            let mut tasks = cache.begin(self.head).map(|()| Vec::new())?;
            for OldJournal { folder: old_folder, contents: mut old, .. } in legacy.journals {
                // An order from after the settlement has not failed, and is paid here on a resend.
                old.tasks.retain(|it| {
                    legacy.settled.is_none()
                        || it.verdict.is_some()
                        || it.made_by_ms() < Some(legacy.settled_ms)
                });
                if let Some(why) = learnt::recall(&old_folder, &self.verifier)? {
                    warn!("the old journal's manifests are lost: {why:#}");
                }
                SubAccounts::inherit(&old_folder, folder, self.head)?;
                tasks.extend(cache.inherit(self.head, &old.cache, old.tasks, legacy.settled)?);
            }
            cache.note_earlier_settlement(legacy.settled_ms)?;
            archives::list_in(cache, &legacy.archived, &self.listed())?;
            learnt::save(folder, &self.verifier.learnt())?;
            archives::write(folder, &legacy.archived)?;
            Ok(tasks)
        })?;
        Ok(outlook)
    }

    /// A new key in the file would otherwise make a new account, with none of the old one's customers.
    fn require_addresses_of(&self, journal: &Path) -> Result<()> {
        let (listed, now) = (self.listed(), self.addresses());
        for (name, old) in keys::remembered(journal)? {
            ensure!(
                listed.contains(&old) || now.get(&name).is_none_or(|it| it.owner != old.owner),
                "`accounts.{name}` had the address {old} there. To keep it, give that as its \
                 `address`, and run `headwater rekey` in this head. Or list it as `former`"
            );
        }
        Ok(())
    }

    /// Only a book that a service has begun shows that somebody has said what came before it.
    async fn require_book(&self) -> Result<BookStart> {
        let choice = "If its accounts have paid ids in an earlier head, or it replaces other \
             accounts, add --after with the old journal or an archive, so that none is paid again. \
             If not, add --first";
        let start = self.book_start().await.with_context(|| {
            format!("no member shows whether this wallet has run in this head. {choice}")
        })?;
        start.with_context(|| format!(
            "no wallet service has begun a book for these accounts in this head. {choice}. If only a key is new, \
             give that account's `address` in the file instead"
        ))
    }

    /// False also if no member shows that.
    pub(crate) async fn is_first_in_head(&self) -> bool {
        matches!(timeout(BOOK_PATIENCE, self.book_start()).await, Ok(Ok(None)))
    }

    /// None if no service has begun one.
    async fn book_start(&self) -> Result<Option<BookStart>> {
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
        for account in self.addresses().into_values() {
            let ask = |it: Node| async move {
                let Some(book) = verifier.record(&it.client, account).await?.record.book else {
                    return Ok(None);
                };
                let links = verifier.links_after(&it.client, book, <_>::default()).await?.links;
                let noted =
                    links.iter().filter_map(|it| it.body.link()).filter(|it| !it.note.is_empty());
                let mut notes = Vec::from_iter(noted.map(|it| Note::read(&it.note)));
                notes.retain(|it| it.and_then(Fact::in_note).is_none());
                let heads = notes.iter().flatten().filter_map(|note| match note {
                    Note::Book { of, .. } | Note::Memos { of, .. } => Some(of.head),
                    _ => None,
                });
                let earlier = BTreeSet::from_iter(heads.filter(|it| *it != self.head));
                Ok(match notes.first() {
                    None | Some(Some(Note::Nonce(_))) => None,
                    _ if !earlier.is_empty() => Some(BookStart::MayFollow(earlier)),
                    _ => Some(BookStart::InThisHead),
                })
            };
            let start = match members.ask(ask).await {
                // Every id from before that is then in doubt.
                Err(error) if api_error(&error).is_some_and(|it| it.history_from.is_some()) => {
                    Some(BookStart::MayFollow(BTreeSet::new()))
                }
                answer => answer?,
            };
            if start.is_some() {
                return Ok(start);
            }
        }
        Ok(None)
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
