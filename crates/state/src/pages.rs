//! The owners' pages, carried forward by history alone.
//!
//! History has what each round applied, but not its lanes. That is too little to run the head's
//! rules again, and enough to move the same entries in the same order.

use headwater_format::{
    AppliedRound, Asset, EntryId, EventKind, Hash, Header, List, Manifest, Page, PublicKey,
    Transfer, Venue, check_shape, check_spend_in_head,
};

use crate::State;
use crate::accounts::Accounts;
use crate::book::Book;
use crate::funding::Lists;
use crate::records::Charge;

pub struct Pages {
    manifest: std::sync::Arc<Manifest>,
    header: Header,
    book: Book,
    accounts: Accounts,
    lists: Lists,
}

impl From<State> for Pages {
    fn from(mut state: State) -> Self {
        state.thaw();
        Self {
            manifest: state.manifest,
            header: state.header,
            book: state.book,
            accounts: state.accounts,
            lists: state.funding.lists,
        }
    }
}

impl Pages {
    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn page(&self, index: u64) -> Option<Page> {
        self.book.page(index)
    }

    pub fn page_of(&self, owner: &PublicKey, asset: Asset) -> Option<Page> {
        self.book.page_of(owner, asset)
    }

    /// Any list of withdrawals that may be unpaid.
    pub fn list(&self, hash: Hash) -> Option<List> {
        self.lists.get(hash)
    }

    /// It can be read, but must run no round: history lacks what the head's rules need.
    pub fn into_final_state(self, manifest: &Manifest, hash_seed: u64) -> State {
        let Self { header, book, accounts, lists, .. } = self;
        let mut state = State { header, book, accounts, ..State::new(manifest, hash_seed) };
        state.funding.lists = lists;
        state
    }

    /// False if the round does not follow on, or gives another header. That spoils the pages.
    #[must_use]
    pub fn run(&mut self, round: &AppliedRound) -> bool {
        if round.header.previous != self.header.hash() {
            return false;
        }
        let [old, new] = [&self.header, &round.header].map(|it| self.manifest.at(it.edition()));
        if old.edition() != new.edition() {
            self.book.reseat(round.header.number, old, new);
            if new.beginning().is_some() {
                self.book.drop_other_owners();
            }
        }
        let mut credited = self.header.deposits.count;
        for event in &round.events {
            if let EventKind::Absorbed { number, id, entries } = &event.kind
                && *number == credited
            {
                credited += 1;
                for (index, entry) in entries.iter().enumerate() {
                    let id = EntryId::of_deposit(*id, index);
                    self.book.add(&id, &(*entry).into(), Charge::NONE);
                }
            }
        }
        self.header = round.header.clone();
        let is_applied = round.transfers.iter().all(|it| self.apply(&it.transfer).is_some());
        self.book.close_round(&mut self.header);
        self.book.write_root(&mut self.header);
        self.accounts.write_root(&mut self.header, &<_>::default());
        self.book.forget_pages_below(self.header.number);
        is_applied && self.header == round.header
    }

    fn apply(&mut self, transfer: &Transfer) -> Option<()> {
        check_shape(transfer, Venue::Head).ok()?;
        let mut slots = Vec::new();
        let find = |id: &EntryId| {
            self.book.slot_of(id).inspect(|it| slots.push(*it)).map(|it| self.book.entry_in(it))
        };
        let record = |it: &_| self.accounts.records().or_initial(it);
        check_spend_in_head(transfer, self.header.head, self.header.ledger_height, find, record)
            .ok()?;
        let (id, outputs) = (transfer.id(), transfer.body.outputs.iter().enumerate());
        self.accounts.apply(id, &transfer.view(), self.header.inputs);
        for (index, output) in outputs.filter(|(_, output)| !output.to_main_ledger) {
            let id = EntryId::of_output(id, index);
            self.book.add(&id, &output.head_entry(), Charge::NONE);
        }
        transfer.body.view().list().into_iter().for_each(|it| self.lists.push(it));
        slots.into_iter().for_each(|slot| self.book.spend(slot));
        Some(())
    }
}
