//! A wallet refuses, stops and accuses only for a reason that the head's history bears out.

use headwater_book::old::Memo;
use headwater_book::*;
use headwater_format::Address;

use super::head::Head;
use super::world::World;
use crate::Verdict;

impl World {
    pub fn heads(&self) -> impl Iterator<Item = &Head> {
        self.last_head.iter().map(|it| &it.0).chain([&self.head])
    }

    /// Whether it can know that the order is from the head before.
    pub fn can_date(&self, wallet: usize, request: &Request) -> bool {
        request.created_at_ms.is_some()
            || self.wallets[wallet].disk.0.borrow().inherited.contains(&request.id)
    }

    /// Whether the order is from after the settlement: by its date, or else by when this journal got it.
    pub fn is_for_next_head(&self, wallet: usize, id: &str, created_at_ms: Option<u64>) -> bool {
        let taken_ms = self.wallets[wallet].disk.0.borrow().taken_ms.get(id).copied();
        // A command reads no file of orders.
        let taken_ms = taken_ms.filter(|_| !self.wallets[wallet].is_command);
        self.head
            .settled_ms
            .is_some_and(|it| created_at_ms.or(taken_ms).is_none_or(|date| date >= it))
    }

    pub fn check_refusal(&mut self, wallet: usize, request: &Request, why: &Refusal) -> Verdict {
        let (id, invoices) = (&request.id, &self.invoices);
        let (invoice, disk) = (&invoices.all[id], self.wallets[wallet].disk.0.borrow());
        let may_lack = self.may_doubt(wallet, invoice.created_at_ms);
        let is_due = match why {
            Refusal::HistoryGone { until_ms } => {
                self.paths.reach("wallet: an order is refused, as history is gone");
                request.created_at_ms.min(invoice.created_at_ms) <= Some(*until_ms)
                    && self.may_doubt(wallet, Some(*until_ms))
            }
            Refusal::Rivals { payments } => {
                self.paths.reach("wallet: an id has two endings that could each be the firm's");
                let is_sure = |it: &Ending| *it != Ending::Unpaid(Unpaid::Stopped);
                require!(
                    W2,
                    !disk.told.get(id).is_some_and(is_sure),
                    "{id} had ended, and has rivals"
                );
                // What it lacks may have the adoption that orders them.
                let seems_old =
                    self.may_doubt(wallet, invoice.created_at_ms.min(request.created_at_ms));
                let has_two = invoice.forged.is_some()
                    || !invoice.copies.is_empty()
                    || invoice.forged_after_ms.is_some();
                // It was stopped, and what an older wallet had signed has paid it all the same.
                let is_overtaken = invoice.is_stopped_first
                    && invoice.loose.is_some_and(|it| payments.contains(&it));
                self.may_have_rivals(wallet, request, payments)
                    || (seems_old && has_two)
                    || is_overtaken
            }
            Refusal::Conflict(first) => {
                self.paths.reach("wallet: an id has another order");
                let first = invoices.at_origin(first);
                let is_made = invoice.orders.contains(&first)
                    || (invoice.is_thiefs() && !invoice.loot.is_empty());
                require!(W2, is_made, "{id} is said to have an order that nobody made");
                let mut listed = self.wallets[wallet].signers.iter().map(|it| it.address);
                let is_stale = listed.any(|it| invoices.present(invoices.origin(it)) != it);
                // What is gone may be all that ties a former address to its account.
                let may_miss_heir = may_lack && invoices.present(first.from) != first.from;
                let differs =
                    Some(first) != request.action.order().map(|it| invoices.at_origin(it));
                require!(W2, differs || may_miss_heir || is_stale, "{id} conflicts with itself");
                true
            }
            Refusal::TooLittle { .. } => {
                require!(W2, invoice.was_short, "{id} is refused, and its money is there");
                self.wallets[wallet].is_command
            }
            Refusal::Uncovered(_) => false,
            Refusal::NotFound => {
                // Only the journal has `head_settled`, so damage can lose it.
                let must_know = disk.ended.contains(id) && invoice.has_ended() && !may_lack;
                require!(W2, !must_know, "{id} had ended, and is lost");
                request.action == Action::Look
            }
            Refusal::Settled => self.is_for_next_head(wallet, id, request.created_at_ms),
            Refusal::Undated { settled_ms } => {
                self.paths.reach("wallet: an order with no date is refused in the next head");
                let truth = self.last_head.as_ref().and_then(|it| it.0.settled_ms);
                let is_sure = |it: &Ending| *it != Ending::Unpaid(Unpaid::Stopped);
                require!(
                    W2,
                    !disk.told.get(id).is_some_and(is_sure),
                    "{id} had ended, and needs a date"
                );
                let is_open = request.action.order().is_some() || invoice.has_ended();
                is_open && request.created_at_ms.is_none() && truth == Some(*settled_ms)
            }
            Refusal::Barred(bar) => self.is_founded(wallet, *bar),
            Refusal::StandingBy => self.wallets[wallet].stands_by,
            // The calm shows that it ends.
            Refusal::CatchingUp => true,
            Refusal::NeedsLedger => self.wallets[wallet].needs_ledger,
            Refusal::Settling => self.head.is_settling,
            Refusal::Busy | Refusal::LongRead | Refusal::Elsewhere(_) => false,
        };
        require!(W3, is_due, "{id} is refused for no reason: {why:?}");
        Ok(())
    }

    /// A wallet may not have heard yet that its bar is lifted, so any record of the past counts.
    pub fn is_founded(&self, wallet: usize, bar: Bar) -> bool {
        let signers = &self.wallets[wallet].signers;
        let owns = |address| signers.iter().any(|it| it.address == address);
        let lists =
            |address| owns(address) || signers.iter().any(|it| it.formers.contains(&address));
        let books = || signers.iter().flat_map(|it| self.head.books_of(it.address));
        let all_sweeps = self.heads().flat_map(|it| &it.sweeps);
        let mut sweeps = all_sweeps.flat_map(|(to, all)| all.iter().map(|it| (it.2, it.1, *to)));
        match bar {
            Bar::Key(account) => {
                let is_replaced =
                    |it: &Signer| it.address == account && account.account != Some(it.key.public());
                owns(account) && self.signers.iter().any(is_replaced)
            }
            Bar::UnlistedBook(book) => !owns(book) && books().any(|it| it == book),
            Bar::OtherBook(account) => {
                owns(account) && self.head.books_of(account).any(|own| books().any(|it| it != own))
            }
            Bar::OpenBook(book) => self.head.links.contains_key(&book),
            Bar::Moved(to) => !lists(to) && sweeps.any(|it| owns(it.0) && it.2 == to),
            Bar::UnlistedFormer(from, sweep) => {
                let counts = !lists(from) && !self.wallets[wallet].disowned.contains(&sweep);
                counts && sweeps.any(|it| (it.0, it.1) == (from, sweep))
            }
            Bar::GoneOn => self.stop_of(wallet).is_some_and(|it| !it.0.is_for_good),
            Bar::Served(account, _) => {
                self.wallets[wallet].is_command && self.heads().any(|it| shows_service(it, account))
            }
        }
    }

    /// Feeds credit what came in at these.
    fn check_formers(&self, wallet: usize) -> Verdict {
        let wallet = &self.wallets[wallet];
        for &Signer { address: account, formers: ref listed, .. } in &wallet.signers {
            let formers = wallet.engine.as_ref().and_then(|it| it.formers(account));
            let is_true = |it: &(Address, _)| {
                listed.contains(&it.0)
                    || self.invoices.origin(it.0) == self.invoices.origin(account)
            };
            require!(W2, formers.iter().flatten().all(is_true), "a feed has another's address");
        }
        Ok(())
    }

    pub fn check_notice(&self, wallet: usize, notice: &Notice) -> Verdict {
        let is_due = match notice {
            Notice::Barred(bar) => self.is_founded(wallet, *bar),
            Notice::CaughtUp => return self.check_formers(wallet),
            Notice::FalseLinks => self.wallets[wallet].has_heard_lies,
            Notice::Dropped { id } => self.may_doubt(wallet, self.invoices.all[id].created_at_ms),
            Notice::Corrected(said) => {
                let is_made_up = said.ending == Ending::Saved(Default::default());
                require!(W2, is_made_up, "a true ending is taken back: {said:?}");
                true
            }
            _ => true,
        };
        require!(W3, is_due, "the operator is alarmed for no reason: {notice:?}");
        Ok(())
    }
}

/// Every command swept before it wrote any other memo.
fn shows_service(head: &Head, account: Address) -> bool {
    let outputs = head.spends.get(&account).into_iter().flatten().flat_map(|it| &it.outputs);
    let mut memos = outputs.filter_map(|it| Memo::in_reference(&it.reference)).enumerate();
    memos.any(|(at, memo)| match memo {
        Memo::Sweep { is_service, .. } => is_service,
        _ => at == 0,
    })
}
