//! Releases before 0.6.0 took a member's word. So an ending of theirs stands only if history shows it,
//! or is gone and cannot.

use std::io;

use super::Reader;
use crate::*;

impl<R: Rows> Reader<R> {
    /// For a spend whose memos end no id. Release 0.4.0 left none on a payment that had no change.
    pub(crate) fn hearsay_payment(
        &self,
        of: Scope,
        spend: &Spend,
    ) -> io::Result<Option<(IdHash, Record)>> {
        if !self.memory.has_hearsay {
            return Ok(None);
        }
        let Some(key) = self.cache.hearsay_of(spend.transfer)? else { return Ok(None) };
        let is_it = |it: &Order| it.from == of.account && spend.outputs.contains(&it.output);
        let said = self.cache.hearsay(key)?.filter(|it| it.order.as_ref().is_none_or(is_it));
        let (snapshot, withdrawal) = (Some(spend.snapshot), spend.first_withdrawal);
        Ok(said.map(|it| (key, Record { snapshot, withdrawal, ..it })))
    }

    /// Call it once all memos are read.
    pub(crate) fn check_hearsay(&mut self) -> io::Result<()> {
        if !self.memory.has_hearsay {
            return Ok(());
        }
        let gone =
            self.sources.iter().filter(|it| matches!(it.0, Source::Memos(_)) && it.1.is_listed);
        let gone = gone.map(|(_, it)| if it.is_read { it.memos.gone_through } else { u64::MAX });
        let gone_through = gone.max().unwrap_or(0);
        let mut page = self.cache.hearsay_after(None)?;
        while let Some(last) = page.last().map(|it| it.0) {
            page.into_iter()
                .try_for_each(|(key, said)| self.check_ending(key, said, gone_through))?;
            self.cache.write(false)?;
            page = self.cache.hearsay_after(Some(last))?;
        }
        self.memory.has_hearsay = false;
        Ok(())
    }

    fn check_ending(&mut self, key: IdHash, said: Record, gone_through: u64) -> io::Result<()> {
        let cannot_be_shown = match said.snapshot {
            _ if said.ending == Ending::Unpaid(Unpaid::Settled) => self.is_settled(),
            // Its snapshot may be all that is false.
            _ if said.is_paid() => gone_through > 0,
            Some(snapshot) => snapshot <= gone_through,
            None => true,
        };
        let record = match self.cache.record(key)? {
            Some(shown) if bears_out(&shown, &said) => Some(said),
            None if cannot_be_shown => Some(said),
            // What history shows may be a thief's.
            Some(shown) if shown.rivals.iter().any(|it| bears_out(it, &said)) => Some(said),
            Some(_) if gone_through > 0 && said.snapshot <= Some(gone_through) => Some(said),
            shown => {
                self.counts.corrected += 1;
                let named = shown.map(|it| Record { id: said.id.clone(), ..it });
                self.notices.push(Notice::Corrected(said.into()));
                named
            }
        };
        if let Some(record) = record {
            let record = self.cache.add(key, record)?;
            self.follow_payout(&record);
        }
        Ok(())
    }
}

fn bears_out(shown: &Record, said: &Record) -> bool {
    let mut orders = shown.order.iter().zip(&said.order);
    shown.ending == said.ending && (!said.is_paid() || orders.all(|(shown, said)| shown == said))
}
