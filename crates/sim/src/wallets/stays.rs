//! A head that goes through a stay, with the firm as a stayer, as a member that is left out, or as an outside owner.

#[cfg(test)]
mod tests;

use headwater_book::Order;
use headwater_format::Stop;

use super::world::World;

impl World {
    /// The stay that this wallet does not pass, and the last snapshot before it.
    pub fn stop_of(&self, wallet: usize) -> Option<(Stop, u64)> {
        let (wallet, manifest) = (&self.wallets[wallet], &self.head.manifest);
        manifest.beginning()?;
        let stop = manifest.stop_for(&manifest.through(wallet.edition), &wallet.known.owners)?;
        Some((stop, manifest.at(stop.edition).beginning()?.after.number))
    }

    /// As the shell does before each status.
    pub fn follow_stays(&mut self, index: usize) -> Option<Stop> {
        let (stop, manifest) = (self.stop_of(index), &self.head.manifest);
        let engine = self.wallets[index].engine.as_mut()?;
        match stop {
            Some((stop, _)) => engine.follow_stays(&manifest.before(stop)),
            None => engine.follow_stays(manifest),
        }
        let Some(book) = engine.book_owner() else { return stop.map(|it| it.0) };
        self.wallets[index].known.owners = vec![book.key];
        let ((stop, last), known) = (self.stop_of(index)?, &self.wallets[index].known);
        if headwater_inquiry::is_paid_out(book, &known.owners, stop) {
            known.settled.set(Some((last, Some(self.stay_ms))));
        }
        Some(stop)
    }

    pub fn pays_one_that_left(&self, Order { output, .. }: &Order) -> bool {
        let payee = output.offer.as_ref().map_or(output.address, |it| it.taker);
        let has_left = |it: headwater_format::Address| self.head.manifest.has_paid_out(&it.owner);
        !output.to_main_ledger && (has_left(payee) || has_left(output.address))
    }
}
