//! What the journal has of an order, also from before a change of key.

use anyhow::{Result, bail};
use headwater_client::Journal;
use headwater_format::{Address, Answer, Asset, Entry, HeadId, Output, Unit};
use headwater_wallet::engine::{Action, Order, Refusal, Scope};
use headwater_wallet::{Mistake, explain_refusal};
use tokio::time::Instant;

use super::{Member, PayerArgs, why_unpaid, with_advice, within};

impl PayerArgs {
    /// The order's journal, and the order as that has it.
    pub(super) fn journal_of(&self, head: HeadId, action: &Action) -> Result<(Journal, Order)> {
        let mut order = action.order().expect("a command only pays").clone();
        if let Some(id) = &self.id
            && let Some(account) = self.payer_of(head, id)?.filter(|it| *it != order.from)
        {
            if !self.formers(head)?.contains(&account) {
                bail!(explain_refusal(id, &Refusal::Elsewhere(Scope { head, account }.into())));
            }
            order = action.order_at(account).expect("a command only pays");
        }
        if self.id.is_none() && matches!(action, Action::PayOwner(_)) {
            let earlier = self.formers(head)?.into_iter().filter_map(|it| action.order_at(it));
            let likes: Vec<_> = earlier.map(|it| (describe(&it.output), it.from)).collect();
            self.refuse_unfinished(head, &likes, "")?;
        }
        Ok((self.journal_from(head, &describe(&order.output), order.from)?, order))
    }

    /// The address that the journal has the id for, if that is in this head.
    fn payer_of(&self, head: HeadId, id: &str) -> Result<Option<Address>> {
        let details = Journal::details_of(&self.journal_folder(head)?, id)?.unwrap_or_default();
        let rest = details.strip_suffix(&format!(", in head {head}"));
        Ok(rest.and_then(|rest| rest.rsplit_once(", from ")?.1.parse().ok()))
    }

    /// Fails with the mistake, unless an earlier run has begun this order.
    pub async fn refuse_if_new(
        &self,
        member: &Member,
        action: &Action,
        mistake: Option<Mistake>,
        out: crate::output::Output,
    ) -> Result<()> {
        let Some(mistake) = mistake else { return Ok(()) };
        if self.journal_of(member.verifier.head(), action)?.0.recall()?.is_some() {
            return Ok(());
        }
        if let Some(id) = self.id() {
            let (look, patience) =
                (self.request(id, action.clone()).to_look(), self.head_patience());
            let book = self.engine(member, Instant::now() + patience, out).await?;
            match book.run(vec![look], patience, |_| {}).await.map_err(with_advice)?.remove(0) {
                Ok(_) => return Ok(()),
                Err(Refusal::NotFound) => {}
                reply => bail!(why_unpaid(id, &reply, &Unit::coin())),
            }
        }
        bail!("this run paid nothing: {mistake}")
    }

    /// Whether a run with this id has paid the order, as far as the journal knows. Fails if that has
    /// the id for another.
    pub async fn has_paid(&self, member: &Member, action: &Action) -> Result<bool> {
        let Member { client, verifier, .. } = member;
        let (journal, _) = self.journal_of(verifier.head(), action)?;
        let Some(signed) = journal.recall()? else { return Ok(false) };
        let (id, patience) = (signed.transfer.id(), self.head_patience());
        if let Some(snapshot) = signed.saved_in
            && (!journal.is_old()
                || within(patience, verifier.bears_out(client, id, snapshot)).await?)
        {
            return Ok(true);
        }
        let answer = within(patience, client.lookup(id)).await?;
        let is_saved = matches!(answer, Answer::Saved { .. });
        if is_saved {
            within(patience, verifier.check_answer(client, &signed, answer)).await?;
        }
        Ok(is_saved)
    }
}

/// Journals are looked up by this text, so it must not change between versions.
fn describe(output: &Output) -> String {
    let verb = if output.to_main_ledger { "withdraw" } else { "pay" };
    let reference = output.reference.escape_ascii();
    format!("{verb} {} with reference '{reference}'", describe_entry(output.entry()))
}

/// Likewise.
pub fn describe_entry(Entry { amount, address, asset }: Entry) -> String {
    match asset {
        Asset::COIN => format!("{amount} to {address}"),
        Asset(number) => format!("{amount} of asset {number} to {address}"),
    }
}
