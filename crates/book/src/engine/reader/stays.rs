//! What a stay means for a book. See `journal/decisions/the-stay.md`.

use headwater_format::{Address, Manifest, PublicKey, Stop};
use headwater_mutants::mutant;

use super::Reader;
use super::preparing::Stage;
use crate::*;

/// Those that the wallet has passed.
#[derive(Default)]
pub struct Stays {
    count: usize,
    /// The funds keys of the members that they have left out.
    paid_out: Vec<PublicKey>,
}

impl Stays {
    /// True if that is news.
    pub fn follow(&mut self, manifest: &Manifest) -> bool {
        let count = manifest.stays().count();
        let is_news = count != self.count;
        if is_news {
            *self = Self { count, paid_out: manifest.paid_out().map(|it| it.funds).collect() };
        }
        is_news
    }

    /// The head takes no link from such an address, and no output to it.
    pub fn has_left(&self, address: Address) -> bool {
        self.paid_out.contains(&address.owner)
    }
}

impl<R: Rows> Reader<R> {
    /// None until it has known a book.
    pub fn book_owner(&self) -> Option<BookOwner> {
        let seen_at = self.stop().filter(|_| self.stage > Stage::Asking);
        Some(BookOwner { key: self.memory.book?.owner, seen_at })
    }

    pub(super) fn stop(&self) -> Option<Stop> {
        self.status?.stop.filter(|_| !self.is_settled())
    }

    /// For an order that the head would reject for ever, which would hold up all behind it.
    pub(super) fn verdict_by_stays(&self, order: &Order) -> Option<Unpaid> {
        if self.stays.paid_out.is_empty() {
            return None;
        }
        let is_payer_out = self.stays.has_left(self.present(order.from))
            && !mutant("wallet-pays-for-an-owner-that-left");
        let in_head = order.outputs().into_iter().filter(|it| !it.to_main_ledger);
        let mut payees = in_head.flat_map(|it| [Some(it.address), it.offer.map(|it| it.taker)]);
        // The offer of a maker who has left is gone, which the wallet finds as it does for any other.
        let is_payee_out = (order.takes.is_none() || is_payer_out)
            && payees.any(|it| it.is_some_and(|it| self.stays.has_left(it)))
            && !mutant("wallet-pays-a-payee-that-left");
        is_payee_out.then_some(Unpaid::PayeeLeft).or(is_payer_out.then_some(Unpaid::TooLittle))
    }
}
