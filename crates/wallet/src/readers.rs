//! Which of the firm's programs read `/v1/incoming`, and whether each is past the head's settlement.
//! The next head shows a moved balance as a sweep, so income that a reader has not seen by then is
//! never credited.
//!
//! Each fact is an empty file, whose name is its content. So no damage can change it. The book
//! notes each reader too, which shows those that another journal, or a later state of this one, has had.

mod backlog;
mod copies;
mod stamp;

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_book::{Bar, Fact, Standing};
use headwater_files::create_folder;
use headwater_format::{Address, Asset};
use headwater_http::TokenId;
use tokio::time::{Instant, sleep};

use crate::core::{Handle, Wallet};
use crate::incoming::Part;
pub use backlog::Backlog;
pub use copies::{are_partners, begin, forget, why_unknown};

const FOLDER: &str = "readers";
const DONE: &str = ".done";
/// A receiver's name follows it.
const WEBHOOK: &str = "webhook.";
const UNWRITTEN: &str = "cannot write the journal";
const LINK_PATIENCE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(10);

pub struct Readers {
    folder: PathBuf,
    /// Tells this journal from its partner's, and from a backup of itself.
    pub journal_id: String,
    /// A move asks for the first journal, and for a partner's.
    is_known_to_a_move: bool,
    written: Mutex<HashSet<String>>,
    entered: Mutex<BTreeSet<Fact>>,
}

/// One feed, as one token reads it.
pub struct Reader {
    pub account: Address,
    pub part: Part,
    /// None for all.
    pub asset: Option<Asset>,
    pub token: TokenId,
}

impl Reader {
    fn name(&self) -> String {
        format!("{}{}", feed_name(self.account, self.part, self.asset), self.token.label())
    }
}

impl Readers {
    /// For a wallet that starts.
    pub fn open(journal: &Path, has_partner: bool) -> Result<Self> {
        let folder = journal.join(FOLDER);
        let journal_id = copies::take_up(&folder, has_partner).context(UNWRITTEN)?;
        let is_known_to_a_move = has_partner || Facts::read(&folder)?.0.contains(copies::FIRST);
        Ok(Self {
            folder,
            journal_id,
            is_known_to_a_move,
            written: Mutex::default(),
            entered: Mutex::default(),
        })
    }

    /// Durable on return, and returns what the book is to note. Its places are kept elsewhere.
    pub async fn note_webhook(&self, receiver: &str) -> Result<Fact> {
        let name = format!("{WEBHOOK}{receiver}");
        self.write_once(name.clone()).await.map(|()| Fact::reader(&name))
    }

    /// A partner of release 0.8.0 has no id.
    pub async fn note_partner(&self, journal_id: Option<&str>) -> Result<()> {
        self.write_once(copies::knows(journal_id)).await
    }

    /// Durable on return. A reader `is_done` once it has sent a cursor after which the settled head has nothing for it.
    pub async fn note(&self, reader: &Reader, is_done: bool) -> Result<()> {
        self.write_once(reader.name() + if is_done { DONE } else { "" }).await
    }

    /// Has the book note the reader. Only its first request waits for that, and only briefly: a reader
    /// that got no page would be just as unknown to a move. But a missing key is the operator's to
    /// mend, so a copy that a move would not know of fails for that.
    pub async fn enter(&self, reader: &Reader, core: &Handle) -> Result<()> {
        let Some(fact) = in_book(&reader.name()) else { return Ok(()) };
        let entered = || self.entered.lock().unwrap_or_else(PoisonError::into_inner);
        if entered().contains(&fact) {
            return Ok(());
        }
        let deadline = Instant::now() + LINK_PATIENCE;
        while core.inspect(move |it| it.enter_reader(fact)).await == Some(false)
            && Instant::now() < deadline
        {
            sleep(PAUSE).await;
        }
        let lacks_key = move |it: &mut Wallet| {
            matches!(it.standing(), Standing::Barred(Bar::Key(_))) && !it.has_reader(fact)
        };
        ensure!(
            self.is_known_to_a_move || core.inspect(lacks_key).await != Some(true),
            "the book must note a new reader, and this wallet lacks the key for that"
        );
        entered().insert(fact);
        Ok(())
    }

    async fn write_once(&self, fact: String) -> Result<()> {
        if !self.written().contains(&fact) {
            let (folder, name) = (self.folder.clone(), fact.clone());
            tokio::task::spawn_blocking(move || write(&folder, &name)).await?.context(UNWRITTEN)?;
            self.written().insert(fact);
        }
        Ok(())
    }

    fn written(&self) -> MutexGuard<'_, HashSet<String>> {
        self.written.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A token's label completes it.
fn feed_name(account: Address, part: Part, asset: Option<Asset>) -> String {
    let sub = match part {
        Part::Own => "none".into(),
        Part::SubAccount(number) => number.to_string(),
        Part::SubAccounts | Part::All => "all".into(),
    };
    let asset = asset.map_or("all".into(), |it| it.0.to_string());
    format!("{account},sub={sub},asset={asset},token=")
}

/// None if that is no reader's name. An account may have very many sub-accounts, so a token's feeds of
/// single ones share a fact.
fn in_book(name: &str) -> Option<Fact> {
    if name.starts_with(WEBHOOK) {
        return Some(Fact::reader(name));
    }
    let (account, rest) = name.strip_suffix(DONE).unwrap_or(name).split_once(",sub=")?;
    let rest = rest.trim_start_matches(|it: char| it.is_ascii_digit());
    Some(Fact::reader(&format!("{account},sub={rest}")))
}

/// Durable on return.
fn write(folder: &Path, fact: &str) -> Result<()> {
    create_folder(folder, headwater_files::Readers::OwnerOnly)?;
    let file = File::create(folder.join(fact))?;
    stamp::renew(folder)?;
    file.sync_all()?;
    Ok(File::open(folder)?.sync_all()?)
}

/// All that some journals have noted.
#[derive(Default)]
pub struct Facts(BTreeSet<String>);

impl Facts {
    pub fn of<'a>(journals: impl IntoIterator<Item = &'a Path>) -> Result<Self> {
        let mut all = Self::default();
        for journal in journals {
            all.0.extend(Self::read(&journal.join(FOLDER))?.0);
        }
        Ok(all)
    }

    fn read(folder: &Path) -> Result<Self> {
        let read = || match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
            files => files?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect(),
        };
        let names: std::io::Result<_> = read();
        names.map(Self).with_context(|| format!("cannot read {}", folder.display()))
    }

    /// The rest of each fact that starts so.
    fn after<'a>(&'a self, start: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.range(start.to_owned()..).map_while(move |fact| fact.strip_prefix(start))
    }

    /// Their readers, as the book notes them.
    pub fn in_book(&self) -> BTreeSet<Fact> {
        self.0.iter().filter_map(|name| in_book(name)).collect()
    }

    /// Those that their webhooks have had.
    pub fn receivers(&self) -> Vec<&str> {
        self.after(WEBHOOK).collect()
    }

    pub fn has_reader_of(&self, account: Address) -> bool {
        self.after(&format!("{account},")).next().is_some()
    }

    /// One of the account's that was never seen to be done.
    pub fn unfinished_reader_of(&self, account: Address) -> Option<String> {
        let start = format!("{account},");
        let is_done =
            |it: &str| it.ends_with(DONE) || self.0.contains(&format!("{start}{it}{DONE}"));
        self.after(&start).find(|reader| !is_done(reader)).map(String::from)
    }

    /// Whether any reader's feed has that asset at that address.
    pub fn is_read(&self, address: Address, asset: Asset) -> bool {
        let own =
            if address.is_sub_account() { Part::SubAccount(address.number) } else { Part::Own };
        [own, Part::All].into_iter().any(|part| {
            let feeds = [Some(asset), None].map(|it| feed_name(address.account(), part, it));
            feeds.iter().any(|feed| self.after(feed).next().is_some())
        })
    }
}
