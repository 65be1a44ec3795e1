//! What members tell a wallet, as far as its shell lets that through. A liar can leave out, repeat
//! old truths, and invent whatever has no proof.

use headwater_book::*;
use headwater_format::{
    Address, Answer, EntryId, Invalid, Refusal as Refused, Rejection, TransferId, Unproven, hash_of,
};

use super::head::Head;
use super::world::{Wallet, World};

/// A listing that is worth enough ends after so many entries.
pub const LEAST_LISTED: usize = 130;

impl World {
    /// Whether it does so this time.
    pub fn lies_to(&mut self, wallet: usize) -> bool {
        let lies = self.wallets[wallet].is_lied_to && self.dice.percent(50);
        self.wallets[wallet].has_heard_lies |= lies;
        lies
    }

    pub fn status_for(&mut self, wallet: usize) -> HeadStatus {
        let Head { settled, links_from, height, .. } = self.head;
        let height =
            if self.lies_to(wallet) { self.dice.within(0..=2 * height + 50) } else { height };
        HeadStatus {
            settled,
            settled_ms: self.head.settled_ms,
            needs_ledger: height != self.head.height && height % 4 == 0,
            links_from,
            is_saving: !self.is_stalled(),
            height,
        }
    }

    /// None if it takes the transfer after all.
    pub fn false_answer(&mut self) -> Option<Answer> {
        let invalid = [
            Invalid::InputMissing,
            Invalid::UnpaidListFull,
            Invalid::TooManyEntries,
            Invalid::BadWitness,
        ];
        let invalid = self.dice.one_of(&invalid);
        let answers = [
            Answer::Pending,
            Answer::Forgotten,
            Answer::Refused(Refused::Busy),
            Answer::Refused(Refused::Invalid(invalid)),
            Answer::Rejected(Rejection::Expired),
            Answer::Rejected(Rejection::Settled),
            Answer::Rejected(Rejection::Spent { by: TransferId([1; 32]) }),
        ];
        self.dice.percent(50).then(|| self.dice.one_of(&answers))
    }

    pub fn answer(&mut self, wallet: usize, question: Question) -> Event {
        let answer = self.make_answer(wallet, question.clone());
        self.note_denial(wallet, &question, &answer);
        answer
    }

    fn make_answer(&mut self, wallet: usize, question: Question) -> Event {
        let (lies, saved) = (self.lies_to(wallet), self.head.saved());
        // The snapshot that it passes off as the newest.
        let newest = if lies && self.dice.percent(70) {
            saved + 1 - self.dice.up_to(saved + 1)
        } else {
            saved
        };
        match question {
            Question::Record(account) => Event::Record(account, self.head.proven(account, newest)),
            Question::Links { book, after, .. } if book.head == self.head.id => {
                Event::Links(self.links(book.account, after, newest, lies))
            }
            Question::Spends { of, first, can_check, .. } if of.head == self.head.id => {
                let mut page = spends(&self.head, of.account, first, newest, self.dice.up_to(200));
                page.spends.retain(|_| !(lies && can_check && self.dice.percent(30)));
                Event::Spends(page)
            }
            Question::Links { book: of, .. } | Question::Spends { of, .. } => {
                self.read_archive(of, question)
            }
            Question::Entries { pocket, wanted } => {
                Event::Entries(pocket, Unproven::new(self.listing(wallet, pocket, &wanted, lies)))
            }
            Question::Offers { ticket, offers, .. } => {
                let open = offers
                    .iter()
                    .filter_map(|it| self.head.offer(it.entry).or(lies.then_some(*it)));
                Event::Offers { ticket, open: Unproven::new(open.collect()) }
            }
            Question::Clock => Event::Clock { time_ms: self.head.time_ms(newest) },
            Question::Payouts { snapshot, accounts } => {
                let is_kept = snapshot > self.head.gone_through || snapshot == saved;
                let header = self.head.headers.get(snapshot as usize);
                let header = header.filter(|it| it.0 == accounts && is_kept);
                Event::Payouts(header.map(|it| (it.1, self.head.paid_in_order().min(it.1))))
            }
            Question::PaidOut(_) if self.is_ledger_down => Event::PaidOut(Vec::new()),
            Question::PaidOut(ids) => Event::PaidOut(
                ids.iter().map(|id| self.heads().find_map(|it| it.payout(id))).collect(),
            ),
        }
    }

    fn listing(&mut self, wallet: usize, pocket: Pocket, wanted: &Wanted, lies: bool) -> Listing {
        let mut coins = self.head.entries(pocket);
        coins.retain(|_| !lies || wanted.is_decisive || self.dice.percent(50));
        if lies && self.dice.percent(30) {
            let id = EntryId(hash_of("invented entry", &self.dice.any()).0);
            let (amount, other) = (self.dice.up_to(u64::MAX), pocket.address.number ^ 1);
            match id.0[0] % 2 {
                0 => coins.push(Coin { id, amount }),
                // The same key signs for these.
                _ => coins.extend(self.head.coins(pocket.address.sub_account(other))),
            }
        }
        let Wallet { padding, padder, .. } = &self.wallets[wallet];
        let is_short = coins.iter().map(|it| u128::from(it.amount)).sum::<u128>() < wanted.enough;
        let is_asked = *padder == 0 || (wanted.is_decisive && is_short);
        let is_heard = is_asked && (padding.is_empty() || !wanted.passed_over.contains(padder));
        let teller = if is_heard { *padder } else { 1 - padder };
        coins.extend(padding.iter().filter(|_| is_heard));
        let (all, mut worth, mut count) = (coins.len(), 0, 0);
        while count < all && (count < LEAST_LISTED || worth < wanted.enough) {
            (worth, count) = (worth + u128::from(coins[count].amount), count + 1);
        }
        let coins = coins.into_iter().take(count).collect();
        Listing { coins, has_more: count < all, teller, is_in_use: teller == 0 }
    }

    fn read_archive(&mut self, of: Scope, question: Question) -> Event {
        let Some((head, true)) = self.last_head.as_ref().filter(|it| it.0.id == of.head) else {
            return Event::Unreadable;
        };
        self.paths.reach("wallet: an archive is read");
        match question {
            Question::Links { after, .. } => {
                Event::Links(links(head, of.account, after, head.saved(), head.gone_through, 5))
            }
            Question::Spends { first, .. } => {
                Event::Spends(spends(head, of.account, first, head.saved(), 50))
            }
            _ => unreachable!("only history is in an archive"),
        }
    }

    fn links(&mut self, book: Address, after: TransferId, newest: u64, lies: bool) -> Links {
        let (limit, mut gone_through) = (self.dice.up_to(40) as usize, self.head.gone_through);
        let feigns = lies && self.feigns_gaps && self.dice.percent(20);
        if feigns {
            gone_through = self.dice.within(0..=newest).max(gone_through);
        }
        let mut page = links(&self.head, book, after, newest, gone_through, limit);
        // The shell takes the time of a gap from what is proven to follow it.
        if lies && page.gone_until_ms.is_some() {
            let until_ms = page.links.first().map_or(self.head.time_ms(newest), |it| it.time_ms);
            page.gone_until_ms = Some(until_ms);
        } else if lies && !page.links.is_empty() && self.dice.percent(30) {
            page.links.remove(self.dice.index(page.links.len()));
        }
        page
    }
}

pub(super) fn links(
    head: &Head,
    book: Address,
    after: TransferId,
    newest: u64,
    gone_through: u64,
    limit: usize,
) -> Links {
    let all = head.links.get(&book).map_or(&[][..], Vec::as_slice);
    let next = all.iter().position(|it| it.0 == after).map_or(0, |at| at + 1);
    let end = all.partition_point(|it| it.1.snapshot <= newest);
    let kept = all.partition_point(|it| it.1.snapshot <= gone_through).min(end);
    if next > end {
        return Links { end: Some(head.proven(book, newest)), ..Links::default() };
    }
    let links = &all[next.max(kept)..end];
    Links {
        gone_until_ms: (next < kept).then(|| head.time_ms(gone_through)),
        end: (links.len() <= limit).then(|| head.proven(book, newest)),
        links: links.iter().take(limit).map(|it| it.1.clone()).collect(),
    }
}

pub(super) fn spends(
    head: &Head,
    address: Address,
    first: u64,
    newest: u64,
    rounds: u64,
) -> Spends {
    if first <= head.gone_through {
        let (gone_until_ms, through) = (Some(head.time_ms(head.gone_through)), head.gone_through);
        let ends_memos = head.links_from.is_some_and(|it| it <= through + 1);
        return Spends { gone_until_ms, ends_memos, through, ..Spends::default() };
    }
    let through = newest.min(first + rounds - 1).max(first - 1);
    let all = head.spends.get(&address).into_iter().flatten();
    let spends: Vec<_> =
        all.filter(|it| (first..=through).contains(&it.snapshot)).cloned().collect();
    let first_use = spends.iter().find(|it| !old::Memo::returns_loan(&it.outputs));
    let early = first..=first_use.map_or(through, |it| it.snapshot);
    let sweeps = head.sweeps.get(&address).into_iter().flatten();
    let swept_in = sweeps.filter(|it| early.contains(&it.0)).map(|it| (it.1, it.2)).collect();
    Spends { spends, swept_in, through, is_last: through >= newest, ..Spends::default() }
}
