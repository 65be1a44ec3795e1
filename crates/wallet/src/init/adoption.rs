//! The links by which a new head's book takes in the old ids. Until they are saved, only the
//! journal knows of those, so a command would pay one again.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_book::{Bar, Config, Effects, Role, Signer, Standing, Task};
use headwater_format::{Address, SecretKey};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::BOOK_PATIENCE;
use crate::command::{Progress, Say};
use crate::core::{Core, Handle, Wallet};
use crate::journal::exists;
use crate::questions::Members;
use crate::report::explain_bar;
use crate::{EarlierHeads, Journal, Node, Setup, adopter, doubled, keys, readers};

const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const NO_MEMBER: &str = "wait until a member answers, and its head is saving";
/// Marks a journal whose `wallet init` has yet to bind its accounts, or was killed before it had.
const UNBOUND_FILE: &str = "unbound";

pub enum Adoption {
    /// By this book, to which every account is bound.
    Done(Address),
    /// Nothing can be paid there any more.
    HeadHasSettled,
    /// A wallet has run on the journal. See [`crate::adopter_in`].
    LeftToWallet,
    /// With what to do about it.
    Failed(String),
}

/// Durable on return.
pub(super) fn mark_as_unbound(journal: &Path, is_unbound: bool) -> Result<()> {
    let file = journal.join(UNBOUND_FILE);
    if is_unbound {
        doubled::write(&file, &())?;
    } else if exists(&file)? {
        fs::remove_file(file)?;
        fs::File::open(journal)?.sync_all()?;
    }
    Ok(())
}

pub(super) fn is_marked_as_unbound(journal: &Path) -> Result<bool> {
    exists(&journal.join(UNBOUND_FILE))
}

/// Release 0.9.0 starts on a journal that is marked, which may then have orders and readers.
fn is_unfinished(journal: &Path) -> Result<bool> {
    Ok(is_marked_as_unbound(journal)? && !keys::has_run(journal)?)
}

impl Setup {
    /// For a journal that is marked as unbound.
    pub(super) async fn bind_or_discard(&self) -> Result<()> {
        let why = match self.adopt_old_ids(None, BOOK_PATIENCE).await? {
            Adoption::Done(_) | Adoption::HeadHasSettled => {
                return mark_as_unbound(&self.journal, false);
            }
            Adoption::LeftToWallet => {
                "name a new `journal`, as a wallet has run in this one".into()
            }
            Adoption::Failed(why) => why,
        };
        self.discard_unbound_journal()?;
        bail!(
            "no journal was made, as not every account is bound to a book that has the old ids, so \
             `pay --id` could pay one again: {why}. Then run the same command again"
        )
    }

    pub(crate) fn discard_unbound_journal(&self) -> Result<()> {
        if is_unfinished(&self.journal)? {
            Journal::unmake(&self.journal)?;
            readers::forget(&self.journal)?;
            adopter::write(&self.journal, None)?;
        }
        Ok(())
    }

    pub(crate) fn require_binding(&self) -> Result<()> {
        ensure!(
            !is_unfinished(&self.journal)?,
            "the `wallet init` that began this journal did not finish: run it again"
        );
        Ok(())
    }

    /// What the owner of an account that lacks its key can do.
    pub fn how_to_bind(&self, account: Address) -> String {
        let give = format!(
            "put its key into the file, or set that one with `headwater rekey {account} --new-key {}`",
            self.keys()[&account]
        );
        match self.signers.len() {
            1 => give,
            _ => {
                format!("{give}. To leave it with none, use `--no-key --book` with another account")
            }
        }
    }

    /// Does what the wallet's first start would, and takes up none of its orders. It gives up once
    /// nothing has moved for `patience`.
    pub async fn adopt_old_ids(
        &self,
        owner: Option<&SecretKey>,
        patience: Duration,
    ) -> Result<Adoption> {
        if keys::has_run(&self.journal)? {
            return Ok(Adoption::LeftToWallet);
        }
        let Ok(mut signers) = timeout(patience, self.signers_with(owner)).await else {
            return Ok(Adoption::Failed(NO_MEMBER.into()));
        };
        let earlier = EarlierHeads::read(&self.journal)?;
        for (name, signer) in self.signers.keys().zip(&mut signers) {
            earlier.drop_old_since(signer, self.new_accounts.contains(name));
        }
        let (_journal, mut contents) = Journal::open(&self.journal, self.head, &self.listed())?;
        contents.tasks.clear();
        let config = Config {
            role: Role::Service,
            signers,
            seed: rand::random(),
            may_have_forgotten: false,
            disowned: self.disowned.clone(),
        };
        let mut core =
            Core::new(config, contents, Box::new(|_: Option<&[Task]>, _: &Effects| Ok(false)))?;
        core.wallet().set_earlier_formers(earlier.formers);
        let mut remotes = self.remotes.clone();
        remotes.partner = None;
        let (_reloaded, remotes) = watch::channel(remotes);
        let adopting = async |core: Handle| {
            let say: Say = Arc::new(|line| info!("{line}"));
            let mut progress = Progress::new(patience, &say);
            while core.inspect(|it| it.standing()).await == Some(Standing::CatchingUp)
                && progress.goes_on(&core).await
            {
                sleep(PAUSE).await;
            }
            let accounts = Vec::from_iter(self.addresses().into_values());
            Ok(core.inspect(move |it| outcome_at(it, &accounts)).await)
        };
        let outcome = core.run(remotes, self.verifier.clone(), adopting).await?;
        Ok(match outcome.unwrap_or(Err(Standing::CatchingUp)) {
            Ok(None) => Adoption::HeadHasSettled,
            Ok(Some(book)) => {
                adopter::write(&self.journal, Some(book))?;
                Adoption::Done(book)
            }
            Err(standing) => Adoption::Failed(self.remedy_for(standing)),
        })
    }

    fn remedy_for(&self, standing: Standing) -> String {
        match standing {
            Standing::Barred(Bar::Key(account)) => {
                format!("{account} lacks its key, so {}", self.how_to_bind(account))
            }
            Standing::Barred(bar @ Bar::OpenBook(_)) => format!(
                "{}. If a thief has begun it with a `former` address that you have not used in this \
                 head, take that out of the file instead",
                explain_bar(bar)
            ),
            Standing::Barred(bar) => explain_bar(bar),
            Standing::Current => "the head has no room for another account's record, so have each \
                 owner bind its accounts with `headwater rekey --book` once it has"
                .into(),
            Standing::CatchingUp | Standing::StandingBy => NO_MEMBER.into(),
        }
    }

    /// A wallet adopts nothing while it cannot bind an account. So the `owner` signs for its accounts
    /// whose keys are missing.
    async fn signers_with(&self, owner: Option<&SecretKey>) -> Vec<Signer> {
        let mut signers = Vec::from_iter(self.signers.values().cloned());
        let Some(owner) = owner else { return signers };
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
        for signer in signers.iter_mut().filter(|it| it.address.owner == owner.public()) {
            let account = signer.address;
            let ask = |it: Node| async move { verifier.record(&it.client, account).await };
            let record = loop {
                match members.ask(ask).await {
                    Ok(proven) => break proven.record,
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            };
            if !record.can_spend(&account, &signer.key.public()) {
                signer.key = owner.clone().into();
            }
        }
        signers
    }
}

/// The book that has the old ids and all these accounts, or None if the head has settled.
fn outcome_at(wallet: &mut Wallet, accounts: &[Address]) -> Result<Option<Address>, Standing> {
    let (standing, book) = (wallet.standing(), wallet.summary().book);
    let is_bound = |it: &Address| wallet.record(*it).and_then(|it| it.book) == book;
    let has_adopted = match standing {
        _ if wallet.has_ended() => return Ok(None),
        Standing::Current => true,
        // Another wallet had the book's key.
        Standing::Barred(Bar::Key(_)) => wallet.has_adopted_all(),
        _ => false,
    };
    book.filter(|_| has_adopted && accounts.iter().all(is_bound)).map(Some).ok_or(standing)
}
