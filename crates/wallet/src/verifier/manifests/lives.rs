//! Follows the head through its stays. Lying stayers can sign anything, so a later life is entered
//! only from a final block or the operator's file. See `journal/decisions/the-stay.md`.

use anyhow::{Context, Result};
use headwater_book::{BookOwner, PayoutNews};
use headwater_format::{Header, PublicKey, Stop};
use headwater_inquiry::{Settlement, is_paid_out};
use headwater_ledger_net::HeadStatus;

use crate::{GoneOn, Verifier};

impl Verifier {
    /// It then goes on in each life in which one of these is a member.
    pub fn for_owners(self, owners: Vec<PublicKey>) -> Self {
        self.note_owners(owners);
        self
    }

    pub(crate) fn note_owners(&self, owners: Vec<PublicKey>) {
        if self.word.known.borrow().owners != owners {
            self.word.known.send_modify(|known| known.set_owners(owners));
        }
    }

    /// From then on it goes by that owner alone. The head has settled if a stay has left it out.
    pub(crate) fn go_by(&self, book: BookOwner) {
        self.note_owners(vec![book.key]);
        self.word.refresh();
        let known = self.word.known.borrow();
        if let Some((stop, ended)) = &known.stop
            && is_paid_out(book, &known.owners, *stop)
        {
            let time_ms = Some(ended.time_ms).filter(|it| *it > 0);
            self.settled.get_or_init(|| Settlement { header: ended.last.clone(), time_ms });
        }
    }

    /// By a new question to the main ledger, unless that fails.
    pub(crate) async fn fresh_payout_news(&self, book: Option<BookOwner>) -> PayoutNews {
        book.into_iter().for_each(|it| self.note_owners(vec![it.key]));
        self.word.ask_once().await;
        self.word.known.borrow().payout
    }

    /// Waits until the main ledger's news of the payout is no longer `told`.
    pub(crate) async fn payout_news(&self, told: PayoutNews) -> Option<PayoutNews> {
        let mut known = self.word.known.subscribe();
        known.wait_for(|it| it.payout != told).await.ok().map(|it| it.payout)
    }

    /// The stay that it does not pass, as the main ledger last showed it.
    pub(crate) fn stop(&self) -> Option<Stop> {
        Some(self.word.known.borrow().stop.as_ref()?.0)
    }

    pub fn gone_on(&self) -> Option<GoneOn> {
        Some(GoneOn { stop: self.stop()?, manifest: self.manifest() })
    }

    /// The last before that stay.
    pub(crate) fn stop_snapshot(&self) -> Option<u64> {
        Some(self.word.known.borrow().stop.as_ref()?.1.last.number)
    }

    pub(crate) fn stop_header(&self) -> Option<Header> {
        let last = self.word.known.borrow().stop.as_ref()?.1.last.clone();
        self.lineage.trust(last.reference());
        self.note_certified(&last);
        Some(last)
    }

    /// That, or the one on which the head has settled.
    pub(crate) fn final_header(&self) -> Option<Header> {
        self.settled.get().map(|it| it.header.clone()).or_else(|| self.stop_header())
    }

    /// The last snapshot before each stay that it has passed and that has paid `owner` out, with the stay's time.
    pub(crate) fn payouts_of(&self, owner: &PublicKey) -> Result<Vec<(u64, u64)>> {
        let known = self.word.known.borrow();
        let stays = known.manifest.trusted().stays();
        let stays = stays.filter(|it| it.0.member_funded_by(owner).is_none());
        let dated = |last| {
            let ended = known.passed.iter().find(|it| it.last.number == last);
            Ok((last, ended.context("the main ledger has yet to date a stay")?.time_ms))
        };
        stays.map(|it| dated(it.1.after.number)).collect()
    }

    /// What the main ledger has of the life that it is in.
    pub async fn life_on_ledger(&self) -> Result<Option<HeadStatus>> {
        let owners = self.word.known.borrow().owners.clone();
        Ok(self.ledger()?.reached(&self.manifest(), &owners).await?.map(|it| it.status))
    }
}
