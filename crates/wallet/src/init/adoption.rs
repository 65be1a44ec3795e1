//! The links that give a new head's book its date. Until they are saved, only the journal knows of
//! the head before, so a command would pay an old id again.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_book::{Bar, Config, Effects, Role, Standing, Task};
use headwater_format::Address;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::info;

use super::BOOK_PATIENCE;
use super::ended_head::EndedHead;
use crate::command::{Progress, Say};
use crate::core::{Core, Handle, Wallet};
use crate::journal::exists;
use crate::report::explain_bar;
use crate::{Journal, Setup, doubled, keys};

const PAUSE: Duration = Duration::from_millis(20);
const NO_MEMBER: &str = "wait until a member answers, and its head is saving";
/// Marks a journal whose `wallet init` has yet to bind its accounts, or was killed before it had.
const UNBOUND_FILE: &str = "unbound";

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

/// A journal on which a wallet has run may have orders, whatever its mark.
fn is_unfinished(journal: &Path) -> Result<bool> {
    Ok(is_marked_as_unbound(journal)? && !keys::has_run(journal)?)
}

impl Setup {
    /// For a journal that is marked as unbound.
    pub(super) async fn bind_or_discard(&self, ended: EndedHead) -> Result<()> {
        let Err(why) = self.date_book(ended).await? else {
            return mark_as_unbound(&self.journal, false);
        };
        self.discard_unbound_journal()?;
        bail!(
            "no journal was made, as not every account is bound to a book that has the date, so \
             `pay --id` could pay an old id again: {why}. Then run the same command again"
        )
    }

    pub(super) fn discard_unbound_journal(&self) -> Result<()> {
        if is_unfinished(&self.journal)? {
            Journal::unmake(&self.journal)?;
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
    fn how_to_bind(&self, account: Address) -> String {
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

    /// Does what the wallet's first start would. If it fails, it says what to do. It gives up once
    /// nothing has moved for a while.
    async fn date_book(&self, ended: EndedHead) -> Result<Result<(), String>> {
        let Ok(start) = self.book_start_soon().await else { return Ok(Err(NO_MEMBER.into())) };
        let signers = self.signers.values().cloned().collect();
        let (_journal, mut contents) = Journal::open(&self.journal, self.head, &self.listed())?;
        if let Some(scope) = ended.scope_for(&start) {
            contents.cache.list_ended_head(scope, ended.over_ms)?;
        }
        let config = Config {
            role: Role::Service,
            signers,
            seed: rand::random(),
            may_have_forgotten: false,
            disowned: self.disowned.clone(),
        };
        let core =
            Core::new(config, contents, Box::new(|_: Option<&[Task]>, _: &Effects| Ok(false)))?;
        let mut remotes = self.remotes.clone();
        remotes.partner = None;
        let (_reloaded, remotes) = watch::channel(remotes);
        let adopting = async |core: Handle| {
            let say: Say = Arc::new(|line| info!("{line}"));
            let mut progress = Progress::new(BOOK_PATIENCE, &say);
            while core.inspect(|it| it.standing()).await == Some(Standing::CatchingUp)
                && progress.goes_on(&core).await
            {
                sleep(PAUSE).await;
            }
            let accounts = Vec::from_iter(self.addresses().into_values());
            Ok(core.inspect(move |it| outcome_at(it, &accounts)).await)
        };
        let outcome = core.run(remotes, self.verifier.clone(), adopting).await?;
        Ok(outcome.unwrap_or(Err(Standing::CatchingUp)).map_err(|it| self.remedy_for(it)))
    }

    fn remedy_for(&self, standing: Standing) -> String {
        match standing {
            Standing::Barred(Bar::Key(account)) => {
                format!("{account} lacks its key, so {}", self.how_to_bind(account))
            }
            Standing::Barred(bar) => explain_bar(bar),
            Standing::Current => "the head has no room for another account's record, so have each \
                 owner bind its accounts with `headwater rekey --book` once it has"
                .into(),
            Standing::CatchingUp | Standing::StandingBy => NO_MEMBER.into(),
        }
    }
}

/// It fails unless the book has the date and all these accounts, or nothing can be paid any more.
fn outcome_at(wallet: &mut Wallet, accounts: &[Address]) -> Result<(), Standing> {
    let (standing, book) = (wallet.standing(), wallet.summary().book);
    let is_bound = |it: &Address| wallet.record(*it).and_then(|it| it.book) == book;
    let has_adopted = match standing {
        _ if wallet.has_ended() => return Ok(()),
        Standing::Current => true,
        // Another wallet had the book's key.
        Standing::Barred(Bar::Key(_)) => wallet.has_adopted_all(),
        _ => false,
    };
    book.filter(|_| has_adopted && accounts.iter().all(is_bound)).map(drop).ok_or(standing)
}
