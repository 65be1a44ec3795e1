//! What callers ordered and were told, held against what the head paid.
//!
//! A payment is known by its reference, so nothing here believes the wallets' notes.

use std::collections::{BTreeMap, BTreeSet};

use headwater_book::*;
use headwater_format::{Address, Body, EntryId, HeadId, Offered, TransferId};

use super::head::{Applied, Head};
use super::trades::has_both_legs;
use super::world::{World, outsider};
use crate::Verdict;

#[derive(Default)]
pub struct Invoice {
    /// A caller may send an id again with another account. Each is from its account's first address.
    pub orders: Vec<Order>,
    pub created_at_ms: Option<u64>,
    pub valid_until: Option<u64>,
    pub is_bulk: bool,
    pub paid: Option<Paid>,
    /// The unpaid ending that a caller was told, other than `stopped`.
    pub told: Option<Unpaid>,
    pub is_stopped: bool,
    /// A wallet has had a reason to stop it, and whether such a link is its first ending.
    was_in_doubt: bool,
    pub is_stopped_first: bool,
    sendings: u64,
    pub is_cancelled: bool,
    /// Where an older wallet's memo has done that, and in which snapshot.
    pub cancelled_at: Option<(HeadId, Address, u64)>,
    /// Since it was first sent, its address has had less than all open orders need.
    pub was_short: bool,
    /// A whole batch has promised it its money.
    is_promised: bool,
    /// The ids that were open in the whole batch that has taken it. What is left of that fails together.
    mates: Vec<String>,
    /// One of them was short while both were open.
    had_short_mate: bool,
    /// A link says that it has had too little.
    is_linked_short: bool,
    /// The time of the header in which a link or a memo first ended it.
    pub ended_ms: Option<u64>,
    /// It was open when the head before settled.
    pub has_failed_before: bool,
    /// A thief has ended it, and whether that came first.
    pub forged: Option<bool>,
    /// The thief's payments under this id.
    pub loot: Vec<TransferId>,
    /// Its payments of the very order, after the id had ended.
    pub copies: Vec<TransferId>,
    /// When the address had been swept away at which a thief wrote a memo for it, if either ending pays.
    pub forged_after_ms: Option<u64>,
    /// A payment that a wallet with a replaced key has signed, and that nobody can stop.
    pub loose: Option<TransferId>,
}

impl Invoice {
    pub fn has_ended(&self) -> bool {
        self.ended_ms.is_some()
    }

    pub fn is_trade(&self) -> bool {
        self.orders[0].takes.is_some() || self.orders[0].output.offer.is_some()
    }

    pub fn end_in(&mut self, head: &Head) {
        self.ended_ms.get_or_insert(head.time_ms(head.saved()));
    }

    /// By an older wallet's memo.
    pub fn cancel_in(&mut self, head: &Head) {
        (self.told, self.is_cancelled) = (Some(Unpaid::Cancelled), true);
        self.end_in(head);
    }

    /// A thief's ending is the id's own only if nothing came before it, not even a failure that no link shows.
    pub fn is_thiefs(&self) -> bool {
        self.forged == Some(true) && !self.has_failed_before
    }
}

pub struct Paid {
    pub head: HeadId,
    pub transfer: TransferId,
    pub snapshot: u64,
    pub order: Order,
    pub withdrawal: Option<u64>,
    pub place: Option<u8>,
}

#[derive(Default)]
pub struct Invoices {
    pub all: BTreeMap<String, Invoice>,
    pub by_key: BTreeMap<IdHash, String>,
    /// For each later address of an account its first, and for the first its last.
    pub origins: BTreeMap<Address, Address>,
    pub presents: BTreeMap<Address, Address>,
    /// All that were ever saved.
    pub offers: Vec<Offered>,
    /// Only one wallet spends, and it has its orders.
    pub keeps_promises: bool,
}

impl Invoices {
    pub fn open(&mut self, id: String, invoice: Invoice) {
        self.by_key.insert(IdHash::of(&id), id.clone());
        self.all.insert(id, invoice);
    }

    pub fn origin(&self, address: Address) -> Address {
        self.origins.get(&address.account()).map_or(address, |it| it.sub_account(address.number))
    }

    pub fn present(&self, origin: Address) -> Address {
        self.presents.get(&origin.account()).map_or(origin, |it| it.sub_account(origin.number))
    }

    pub fn at_origin(&self, order: &Order) -> Order {
        Order { from: self.origin(order.from), ..order.clone() }
    }

    pub fn note_request(&mut self, request: &Request, head: &Head) {
        let is_stale =
            request.action.order().is_some_and(|it| self.present(self.origin(it.from)) != it.from);
        let invoice = self.all.get_mut(&request.id).expect("callers ask about their own ids");
        (invoice.sendings, invoice.was_short) =
            (invoice.sendings + 1, invoice.was_short || is_stale);
        invoice.is_cancelled |= request.action == Action::Cancel;
        self.note_shortfalls(head);
    }

    fn note_shortfalls(&mut self, head: &Head) {
        let is_open = |it: &Invoice| it.sendings > 0 && !it.has_ended();
        let mut needs = BTreeMap::new();
        for order in self.all.values().filter(|it| is_open(it)).flat_map(|it| &it.orders) {
            *needs.entry(order.pocket()).or_insert(0) += order.cost();
        }
        needs.retain(|it, need| head.balance_in(self.present(it.address), it.asset) < *need);
        let is_short = |it: &Invoice| {
            is_open(it) && it.orders.iter().any(|it| needs.contains_key(&it.pocket()))
        };
        let short =
            BTreeSet::from_iter(self.all.iter().filter(|it| is_short(it.1)).map(|it| it.0.clone()));
        for (id, invoice) in self.all.iter_mut().filter(|it| is_open(it.1) && !short.is_empty()) {
            invoice.was_short |= short.contains(id);
            invoice.had_short_mate |= invoice.mates.iter().any(|it| short.contains(it));
        }
    }

    pub fn on_round(&mut self, head: &Head, applied: &[Applied]) -> Verdict {
        for transfer in applied {
            require!(W1, !transfer.mixes_money, "money is moved that nobody ordered moved");
            (0..transfer.body.outputs.len())
                .try_for_each(|at| self.on_output(head, transfer, at))?;
            let note = transfer
                .body
                .link()
                .filter(|it| it.book != outsider("planter"))
                .and_then(|it| Note::read(&it.note));
            if let Some(Note::Unpaid(key, why)) = note {
                let invoice = self.all.get_mut(&self.by_key[&key]).expect("it has a key");
                // The payment that it was to stop can overtake it.
                let is_overtaken =
                    invoice.paid.as_ref().is_some_and(|it| Some(it.transfer) == invoice.loose);
                invoice.is_linked_short |= why == Unpaid::TooLittle && !invoice.has_ended();
                invoice.is_stopped_first |=
                    why == Unpaid::Stopped && (!invoice.has_ended() || is_overtaken);
                invoice.end_in(head);
            }
        }
        self.note_shortfalls(head);
        Ok(())
    }

    fn on_output(
        &mut self,
        head: &Head,
        &Applied { id: transfer, ref body, from, withdrawal, .. }: &Applied,
        at: usize,
    ) -> Verdict {
        let output = &body.outputs[at];
        let id = String::from_utf8_lossy(&output.reference);
        self.offers.extend(output.head_entry().offered(EntryId::of_output(transfer, at)));
        let (link, takes) = (body.link(), body.link().and_then(|it| it.takes.clone()));
        let from = link.map(|it| it.from).or(from).filter(|_| at == 0 || takes.is_none());
        let Some(from) =
            from.filter(|_| self.all.get(&*id).is_some_and(|it| !it.copies.contains(&transfer)))
        else {
            return Ok(());
        };
        let (order, place) = (
            Order { from, output: output.clone(), takes },
            body.view().makes_list().then_some(at as u8),
        );
        require!(
            W1,
            self.all[&*id].orders.contains(&self.at_origin(&order)),
            "{id} is paid as nobody ordered it"
        );
        require!(
            W6,
            body.outputs.len() == 1
                || order.takes.is_some()
                || !head.is_upgraded
                || (place.is_some() && self.all[&*id].is_bulk),
            "the receipt for {id} shows other money"
        );
        let is_whole = order.takes.as_ref().is_none_or(|it| has_both_legs(body, from, it));
        require!(W1, is_whole, "{id} leaves a side of its trade short");
        let invoice = self.all.get_mut(&*id).expect("it was ordered");
        require!(W1, invoice.paid.is_none(), "{id} is paid twice");
        require!(
            W1,
            invoice.valid_until.is_none_or(|it| head.header().ledger_height <= it),
            "{id} is paid late"
        );
        require!(
            W2,
            !invoice.is_stopped || invoice.loose == Some(transfer),
            "{id} is paid after it was stopped"
        );
        require!(W2, invoice.told.is_none(), "{id} is paid after {:?}", invoice.told);
        invoice.paid = Some(Paid {
            head: head.id,
            transfer,
            snapshot: head.saved(),
            order,
            withdrawal,
            place,
        });
        invoice.end_in(head);
        Ok(())
    }
}

impl World {
    pub fn check_signed(&mut self, wallet: usize, body: &Body) -> Verdict {
        let Some(Note::Unpaid(key, Unpaid::Stopped)) =
            body.link().and_then(|it| Note::read(&it.note))
        else {
            return Ok(());
        };
        let id = self.invoices.by_key[&key].clone();
        let doubts = self.may_doubt(wallet, self.invoices.all[&id].created_at_ms);
        let invoice = self.invoices.all.get_mut(&id).expect("it has a key");
        invoice.was_in_doubt |= doubts || invoice.loose.is_some();
        require!(W3, invoice.was_in_doubt, "a link stops {id} for history that cannot hold it");
        Ok(())
    }

    /// Only `stopped` can give way, once history turns up.
    fn check_stays(&mut self, wallet: usize, id: &str, ending: Ending) -> Verdict {
        if let Some(told) = self.wallets[wallet].disk.0.borrow_mut().told.insert(id.into(), ending)
        {
            let stays = told == ending || told == Ending::Unpaid(Unpaid::Stopped);
            require!(W2, stays, "{id} was {told:?} by this journal, and is {ending:?}");
        }
        Ok(())
    }

    pub fn check_batch(
        &mut self,
        wallet: usize,
        requests: &[Request],
        outcome: Result<Vec<Reply>, Refusal>,
    ) -> Verdict {
        self.trace(|| {
            format!("wallet {wallet} answers a whole batch: {:.200}", format!("{outcome:?}"))
        });
        self.paths.reach_if(
            matches!(outcome, Err(Refusal::Uncovered(_))),
            "wallet: a whole batch is not covered",
        );
        if matches!(outcome, Err(Refusal::Uncovered(_))) && !self.wallets[wallet].is_command {
            let read_through = self.engine(wallet).summary().read_through;
            let is_read = |it: &Paid| {
                (it.head, it.snapshot <= read_through) == (self.head.id, true)
                    && !self.lacks(wallet, Some(self.head.time_ms(it.snapshot)))
            };
            let is_begun = requests
                .iter()
                .any(|it| self.invoices.all[&it.id].paid.as_ref().is_some_and(is_read));
            require!(W2, !is_begun, "a batch is refused whole, and part of it is paid");
        }
        if let Err(Refusal::Uncovered(short)) = &outcome {
            let orders = || requests.iter().filter_map(|it| it.action.order());
            let is_true = |it: &Shortfall| {
                let own = orders().filter(|order| order.pocket() == it.pocket);
                it.has < it.needs && it.needs <= own.map(|order| u128::from(order.cost())).sum()
            };
            let names_them = !short.is_empty() && short.iter().all(is_true);
            require!(W2, names_them, "a batch is refused for {short:?}");
        }
        let Ok(replies) = outcome else { return Ok(()) };
        self.paths.reach("wallet: a whole batch is taken");
        for (request, reply) in requests.iter().zip(&replies) {
            require!(W2, reply.is_ok(), "a whole batch is taken without {}", request.id);
            self.check_reply(wallet, request, reply)?;
        }
        let is_saved =
            |it: &Report| matches!(it.state, State::Ended { ending: Ending::Saved(_), .. });
        let is_pending = |it: &Reply| matches!(it, Ok(Report { state: State::Pending(_), .. }));
        let pending = requests.iter().zip(&replies).filter(|it| is_pending(it.1));
        let pending = Vec::from_iter(pending.map(|it| it.0.id.clone()));
        let is_uncovered_rest = replies.iter().flatten().any(is_saved)
            && pending.iter().any(|id| self.invoices.all[id].was_short);
        for request in requests {
            let invoice = self.invoices.all.get_mut(&request.id).expect("it was sent");
            invoice.is_promised = invoice.sendings == 1 && !is_uncovered_rest;
            if pending.contains(&request.id) {
                invoice.had_short_mate |= is_uncovered_rest;
                invoice.mates.extend(pending.iter().cloned());
            }
        }
        self.invoices.note_shortfalls(&self.head);
        Ok(())
    }

    pub fn check_reply(&mut self, wallet: usize, request: &Request, reply: &Reply) -> Verdict {
        let id = &request.id;
        self.trace(|| {
            let (action, state) =
                (format!("{:?}", request.action), reply.as_ref().map(|it| it.state));
            format!(
                "wallet {wallet}: {action:.4} {id} {:.4} at {:?}: {:.200}",
                format!("{:?}", IdHash::of(id).0[0]),
                request.created_at_ms,
                format!("{state:?}")
            )
        });
        let (invoice, disk) = (&self.invoices.all[id], self.wallets[wallet].disk.0.clone());
        let may_lack = self.may_doubt(wallet, invoice.created_at_ms);
        match reply {
            Ok(Report { state: State::Pending(delay), .. }) => {
                require!(
                    W2,
                    !disk.borrow().ended.contains(id) || may_lack,
                    "{id} is pending again"
                );
                let is_due = !matches!(delay, Delay::Barred(bar) if !self.is_founded(wallet, *bar));
                require!(W3, is_due, "{id} waits for no reason: {delay:?}");
            }
            Ok(report @ Report { state: State::Ended { ending, payout, .. }, .. }) => {
                let is_first_loot = invoice.is_thiefs()
                    && matches!(ending, Ending::Saved(it) if invoice.loot.contains(it));
                // A command's look at a settled head leaves nothing in its journal.
                if !self.wallets[wallet].is_command || *ending != Ending::Unpaid(Unpaid::Settled) {
                    disk.borrow_mut().ended.insert(id.clone());
                    disk.borrow_mut().taken.insert(id.clone());
                    self.check_stays(wallet, id, *ending)?;
                }
                match *ending {
                    Ending::Saved(_)
                        if is_first_loot
                            && report
                                .order
                                .as_ref()
                                .is_some_and(|it| it.output.reference != id.as_bytes()) => {}
                    Ending::Saved(transfer) => self.check_payment(id, transfer, report)?,
                    Ending::Unpaid(why) => {
                        require!(W2, payout.is_none(), "{id} is unpaid, and has a payout");
                        self.check_verdict(wallet, request, why, report)?
                    }
                }
            }
            Err(why) => self.check_refusal(wallet, request, why)?,
        }
        Ok(())
    }

    fn check_payment(&mut self, id: &str, transfer: TransferId, report: &Report) -> Verdict {
        let Report { order, former, head, state: State::Ended { snapshot, payout, .. }, .. } =
            report
        else {
            unreachable!("it has ended")
        };
        let Some(paid) = self.invoices.all[id].paid.as_ref().filter(|it| it.transfer == transfer)
        else {
            broken!(W2, "{id} is said to be saved by a transfer that did not pay it");
        };
        let order = order.clone().map(|it| Order { from: former.unwrap_or(it.from), ..it });
        let told = (
            order.as_ref(),
            head.unwrap_or(self.head.id),
            *snapshot,
            payout.map(|it| (it.number, it.place)),
        );
        let truth = (
            Some(&paid.order),
            paid.head,
            Some(paid.snapshot),
            paid.withdrawal.map(|it| (Some(it), paid.place)),
        );
        require!(W2, told == truth, "{id} is told as {told:?}, and was {truth:?}");
        let is_out = paid.head != self.head.id
            || paid.withdrawal.is_none_or(|it| self.head.has_paid_out(it));
        require!(
            W2,
            is_out || !report.state.is_final(),
            "{id} is final before the main ledger has paid it"
        );
        self.paths.reach_if(paid.place > Some(0), "wallet: withdrawals share a list");
        for (kind, path) in [
            (Kind::Accept, "wallet: a swap is made"),
            (Kind::Capture, "wallet: a reservation is captured"),
            (Kind::Retract, "wallet: an offer is taken back"),
        ] {
            self.paths.reach_if(paid.order.kind() == kind, path);
        }
        self.paths.reach_if(former.is_some(), "wallet: an id was paid from a former address");
        self.paths.reach_if(head.is_some(), "wallet: an id was paid in the head before");
        self.paths.reach_if(payout.is_some_and(|it| it.is_final), "wallet: a withdrawal is final");
        Ok(())
    }

    fn check_verdict(
        &mut self,
        wallet: usize,
        request: &Request,
        why: Unpaid,
        report: &Report,
    ) -> Verdict {
        let (id, height) = (&request.id, self.heads().map(|it| it.header().ledger_height).max());
        let created_at_ms = self.invoices.all[id].created_at_ms;
        let (doubts, can_date) =
            (self.may_doubt(wallet, created_at_ms), self.can_date(wallet, request));
        // A look need not give the date.
        let seems_old = self.may_doubt(wallet, created_at_ms.min(request.created_at_ms));
        let has_rivals = self.may_have_rivals(wallet, request, &report.other_payments);
        let named = self.invoices.all[id].orders[0].takes.as_deref().copied();
        let open = named.and_then(|it| self.head.offer(it.entry));
        let Invoice { mates, had_short_mate, .. } = &self.invoices.all[id];
        let has_short_mate =
            *had_short_mate || mates.iter().any(|it| self.invoices.all[it].is_linked_short);
        let orders = &self.invoices.all[id].orders;
        let pays_leaver = orders.iter().any(|it| self.pays_one_that_left(it));
        let Invoices { all, keeps_promises, offers, .. } = &mut self.invoices;
        let invoice = all.get_mut(id).expect("callers ask about their own ids");
        if why == Unpaid::Stopped {
            self.paths.reach_if(invoice.paid.is_some(), "wallet: an id that was paid is stopped");
            let is_first = invoice.is_stopped_first && (invoice.told.is_none() || !can_date);
            let is_due = seems_old || is_first;
            require!(
                W2,
                is_due || !has_rivals,
                "{id} is stopped, and may have been told otherwise"
            );
            require!(W3, is_due, "{id} is stopped for history that cannot hold it");
            invoice.is_stopped = true;
            invoice.was_in_doubt |= doubts;
            return Ok(());
        }
        require!(W2, invoice.paid.is_none(), "{id} is paid, and said to be {why:?}");
        let is_written = invoice.has_ended() || why == Unpaid::Settled;
        require!(W2, is_written, "{id} is {why:?} before the head shows that");
        let (is_true, path) = match why {
            Unpaid::TooLittle => {
                let is_broken = invoice.is_promised && *keeps_promises;
                (
                    (invoice.was_short || has_short_mate) && !is_broken,
                    "wallet: an order fails for lack of money",
                )
            }
            Unpaid::Expired => (
                invoice.valid_until.is_some() && invoice.valid_until < height,
                "wallet: an order expires",
            ),
            Unpaid::Settled => (
                self.head.settled.is_some() || self.last_head.is_some(),
                "wallet: the head has settled",
            ),
            Unpaid::OfferGone => (named.is_some() && open.is_none(), "wallet: an offer is gone"),
            Unpaid::OtherTerms => {
                (named.is_some_and(|it| !offers.contains(&it)), "wallet: an offer has other terms")
            }
            Unpaid::PayeeLeft => (pays_leaver, "wallet: a payee has left"),
            _ => (invoice.is_cancelled, "wallet: an order is cancelled"),
        };
        self.paths.reach(path);
        require!(W2, is_true || invoice.is_thiefs(), "{id} is {why:?} for no reason");
        let told = *invoice.told.get_or_insert(why);
        require!(W2, told == why, "{id} was {told:?}, and is {why:?}");
        Ok(())
    }
}
