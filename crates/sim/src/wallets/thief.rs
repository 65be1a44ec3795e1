//! A thief who has the accounts' keys, until the owner replaces them.

use headwater_book::*;
use headwater_format::{
    Address, Body, Hash, HeadId, Link, Output, PublicKey, Transfer, TransferId,
};

use super::head::witnessed;
use super::world::{World, key, outsider};
use crate::Verdict;

pub struct Thief {
    keys: Vec<PublicKey>,
    /// Its links that adopt.
    pub links: Vec<TransferId>,
}

/// A bold thief strikes often, links every kind of ending, and does not wait for a new book's adoptions.
pub fn is_bold(seed: u64) -> bool {
    seed >= 10_000_000 && seed % 4 < 2
}

impl World {
    pub fn steal_keys(&self) -> Thief {
        Thief { keys: self.signers.iter().map(|it| it.key.public()).collect(), links: Vec::new() }
    }

    fn link_with(
        &self,
        keys: &[PublicKey],
        link: Link,
        coin: Option<Coin>,
        outputs: Vec<Output>,
    ) -> Transfer {
        let last = self.head.record(link.book).last;
        let needed =
            [link.book, link.from.account()].map(|it| self.head.record(it).key.unwrap_or(it.owner));
        let mut keys = keys.to_vec();
        keys.sort_by_key(|it| !needed.contains(it));
        keys.truncate(2);
        witnessed(
            link.into_body(self.head.id, last, coin.iter().map(|it| it.id).collect(), outputs),
            keys,
        )
    }

    pub fn act_as_thief(&mut self, thief: &mut Thief) -> Verdict {
        let from = self.any_address();
        let coin = self.dice.pick(self.head.coins(from));
        let loot = coin.map(|it| Output::new(it.amount, outsider("thief")));
        let first = self.has_bold_thief.then_some(self.signers[0].address);
        let Some(book) =
            self.head.record(from.account()).book.or(first).filter(|_| self.dice.percent(85))
        else {
            let body = Body::new(coin.iter().map(|it| it.id).collect(), loot.into_iter().collect());
            let key =
                thief.keys.iter().find(|it| self.head.record(from.account()).key == Some(**it));
            return self.run_now(&witnessed(body, key.copied())).map(drop);
        };
        // An id that nobody has thought of yet is as good as taken, and no check can follow it.
        let now_ms = self.head.time_ms(self.head.saved());
        let ids = self.invoices.all.iter().filter(|it| {
            it.1.created_at_ms <= Some(now_ms)
                && (it.1.has_ended()
                    || self.has_adopted
                    || (self.has_bold_thief && it.1.has_failed_before))
        });
        let id = self
            .dice
            .pick(ids.filter(|it| it.1.loose.is_none()).map(|it| it.0.clone()).collect::<Vec<_>>());
        let may_end = self.has_bold_thief || (self.has_adopted && self.first_disk.is_none());
        let id = id.filter(|_| may_end && self.dice.percent(60));
        let mut link = Link::new(book, from, Vec::new());
        let Some(id) = id else {
            let is_riddle;
            (link.note, is_riddle) = self.false_adoption()?;
            let transfer = self.link_with(&thief.keys, link, None, Vec::new());
            if self.run_now(&transfer)? {
                thief.links.push(transfer.id());
                self.paths.reach("wallet: a thief adopts");
                let riddle = (transfer.id(), self.head.time_ms(self.head.saved()));
                self.riddles.extend(is_riddle.then_some(riddle));
            }
            return Ok(());
        };
        let (key, is_paid) = (IdHash::of(&id), self.dice.percent(50));
        let reasons = [Unpaid::Cancelled, Unpaid::TooLittle, Unpaid::Stopped, Unpaid::Settled];
        let why = if self.has_bold_thief { self.dice.one_of(&reasons) } else { reasons[0] };
        link.note = if is_paid { Note::Paid(key) } else { Note::Unpaid(key, why) }.bytes();
        let transfer = self.link_with(
            &thief.keys,
            link,
            coin.filter(|_| is_paid),
            loot.filter(|_| is_paid).into_iter().collect(),
        );
        let is_first = !self.invoices.all[&id].has_ended();
        if self.run_now(&transfer)? {
            self.paths.reach("wallet: a thief ends an id");
            let invoice = self.invoices.all.get_mut(&id).expect("it was picked");
            invoice.forged = invoice.forged.max(Some(is_first));
            invoice.is_contested |= !is_first && !self.has_adopted;
            invoice.loot.extend(is_paid.then(|| transfer.id()));
            invoice.end_in(&self.head);
        }
        Ok(())
    }

    /// With whether it may lead to something that nobody can read.
    fn false_adoption(&mut self) -> Verdict<(Vec<u8>, bool)> {
        let (head, own, vouches) = (self.head.id, outsider("thief"), Vouches::ALL);
        let elsewhere = Scope { head: HeadId([9; 32]), account: own };
        let firms = Scope { head, account: self.any_address().account() };
        let some_last = Some(TransferId([9; 32])).filter(|_| self.dice.percent(50));
        let note = match self.dice.index(6) {
            0 => return Ok((vec![200, 1, 2], true)),
            1 => Note::Book { of: elsewhere, last: some_last },
            2 => Note::Memos { of: elsewhere, heir: Some(firms.account), digest: None, vouches },
            3 => Note::Book { of: firms, last: some_last },
            4 => {
                // Once the firm's own adoption is there, even a digest that fits a part must do no harm.
                let digest = if self.has_adopted {
                    Digest::default()
                } else {
                    Digest { count: 1, hash: Hash([9; 32]) }
                };
                Note::Memos { of: firms, heir: None, digest: Some(digest), vouches }
            }
            _ => {
                self.write_own_book(own, firms)?;
                Note::Book {
                    of: Scope { head, account: own },
                    last: some_last.map(|_| self.head.record(own).last),
                }
            }
        };
        Ok((
            note.bytes(),
            matches!(note, Note::Book { of, .. } | Note::Memos { of, .. } if of != firms),
        ))
    }

    /// It adopts one of the firm's in turn, or one that cannot be read.
    fn write_own_book(&mut self, book: Address, firms: Scope) -> Verdict {
        let note = if self.dice.percent(50) {
            Note::Book { of: firms, last: None }.bytes()
        } else {
            vec![201]
        };
        let link = Link::new(book, book, note);
        self.run_now(&self.link_with(&[key("thief", 0).public()], link, None, Vec::new())).map(drop)
    }
}
