//! The links by which a new head's book takes in the old ids. Until they are saved, only the
//! journal knows of those, so a command would pay one again.

use std::time::Duration;

use anyhow::Result;
use headwater_book::{Bar, Config, Effects, Role, Signer, Standing, Task};
use headwater_format::{Address, SecretKey};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::core::{Core, Handle};
use crate::questions::Members;
use crate::report::explain_bar;
use crate::{EarlierHeads, Journal, Node, Setup, adopter, keys};

const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const NO_MEMBER: &str = "wait until a member answers, and its head is saving";

pub enum Adoption {
    /// By this book.
    Done(Address),
    /// A wallet has run on the journal. See [`crate::adopter_in`].
    LeftToWallet,
    /// With what to do about it.
    Failed(String),
}

impl Setup {
    /// Does what the wallet's first start would, and takes up none of its orders.
    pub async fn adopt_old_ids(
        &self,
        owner: Option<&SecretKey>,
        patience: Duration,
    ) -> Result<Adoption> {
        if keys::has_run(&self.journal)? {
            return Ok(Adoption::LeftToWallet);
        }
        let earlier = EarlierHeads::read(&self.journal)?;
        let Some(signers) = self.adopters(owner, &earlier, patience).await else {
            return Ok(Adoption::Failed(NO_MEMBER.into()));
        };
        if signers.is_empty() {
            return Ok(Adoption::Failed("give an account the key that the file has".into()));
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
            let standing = async || core.inspect(|it| it.standing()).await;
            let _ = timeout(patience, async {
                while standing().await == Some(Standing::CatchingUp) {
                    sleep(PAUSE).await;
                }
            })
            .await;
            Ok(core.inspect(|it| (adopter::of(it), it.standing())).await)
        };
        Ok(match core.run(remotes, self.verifier.clone(), adopting).await? {
            Some((Some(book), _)) => {
                adopter::write(&self.journal, Some(book))?;
                Adoption::Done(book)
            }
            Some((_, Standing::Barred(bar @ Bar::OpenBook(_)))) => Adoption::Failed(format!(
                "{}. If a thief has begun it with a `former` address that you have not used in this \
                 head, take that out of the file instead",
                explain_bar(bar)
            )),
            Some((_, Standing::Barred(bar))) => Adoption::Failed(explain_bar(bar)),
            _ => Adoption::Failed(NO_MEMBER.into()),
        })
    }

    /// A wallet adopts nothing while it cannot bind an account. So the `owner` signs for its accounts
    /// whose keys are missing, and any other such account is left out. None if no member answers.
    async fn adopters(
        &self,
        owner: Option<&SecretKey>,
        earlier: &EarlierHeads,
        patience: Duration,
    ) -> Option<Vec<Signer>> {
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
        let mut signers = Vec::new();
        for (name, signer) in &self.signers {
            let (account, mut signer) = (signer.address, signer.clone());
            let ask = |it: Node| async move { verifier.record(&it.client, account).await };
            let asking = async {
                loop {
                    match members.ask(ask).await {
                        Ok(proven) => return proven.record,
                        Err(_) => sleep(RETRY_PAUSE).await,
                    }
                }
            };
            let record = timeout(patience, asking).await.ok()?;
            if !record.can_spend(&account, &signer.key.public()) {
                match owner.filter(|it| it.public() == account.owner) {
                    Some(owner) => signer.key = owner.clone().into(),
                    None if record.book.is_none() => {
                        warn!(
                            "`accounts.{name}` lacks its key, so it is bound to no book: no command \
                             may pay an id from it until its owner has moved it, or the wallet's role \
                             is `paying`"
                        );
                        continue;
                    }
                    None => {}
                }
            }
            earlier.drop_old_since(&mut signer, self.new_accounts.contains(name));
            signers.push(signer);
        }
        Some(signers)
    }
}
