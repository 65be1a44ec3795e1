//! A thief who has the accounts' keys, until the owner replaces them.

use headwater_book::*;
use headwater_format::{
    Address, Body, Hash, HeadId, Link, Output, PublicKey, Rekey, Transfer, TransferId,
};

use super::head::{Head, witnessed};
use super::world::{World, key, outsider, owner};
use crate::Verdict;

pub struct Thief {
    keys: Vec<PublicKey>,
    /// Its links that adopt.
    pub links: Vec<TransferId>,
    /// The ids that it has ended in a book of its own, which it has yet to adopt.
    planted: Vec<String>,
}

/// A bold thief strikes often, links every kind of ending, and does not wait for a new book's adoptions.
pub fn is_bold(seed: u64) -> bool {
    (seed >= 10_000_000 && seed % 4 < 2) || is_besieged(seed)
}

/// These worlds all have what rival endings need: a bold thief, gaps, other journals and new books.
pub fn is_besieged(seed: u64) -> bool {
    seed >= 100_000_000
}

/// These besieged worlds have several accounts and wallets, which see them differently: through
/// commands that list one account, and members that lie. Their thief feigns adoptions for longer.
pub fn is_divided(seed: u64) -> bool {
    seed >= 500_000_000
}

/// The thief has closed its own book.
pub fn is_planting_over(head: &Head) -> bool {
    head.record(outsider("planter")).rekeys > 0
}

impl World {
    /// A besieged world has few, so that each gets many endings.
    pub fn has_enough_ids(&mut self) -> bool {
        self.is_besieged && self.invoices.all.len() >= 3 && self.dice.percent(70)
    }

    pub fn steal_keys(&self) -> Thief {
        Thief {
            keys: self.signers.iter().map(|it| it.key.public()).collect(),
            links: Vec::new(),
            planted: Vec::new(),
        }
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
        let ids: Vec<_> = ids.filter(|it| it.1.loose.is_none()).map(|it| it.0.clone()).collect();
        let id = self.dice.pick(ids.clone());
        let is_new = self.head.links.get(&book).is_none_or(|it| self.is_divided && it.len() < 4);
        if self.is_besieged && is_new && self.dice.percent(50) {
            self.feign_first_adoptions(thief, book)?;
        }
        if self.has_bold_thief && self.dice.percent(30) {
            return match id.filter(|_| self.dice.percent(70)) {
                Some(id) if self.dice.percent(50) => self.pay_as_ordered(&thief.keys, book, &id),
                Some(_) if is_planting_over(&self.head) => Ok(()),
                Some(id) => {
                    if self.is_besieged && self.head.saved().is_multiple_of(2) {
                        self.begin_planting_as_a_wallet()?;
                    }
                    self.plant(&id).map(|()| thief.planted.push(id))
                }
                None if thief.planted.iter().all(|it| ids.contains(it)) => {
                    self.adopt_planted(thief, book)
                }
                None => Ok(()),
            };
        }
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
        use Unpaid::*;
        let reasons = [Cancelled, TooLittle, Stopped, Settled, Expired, OfferGone, OtherTerms];
        let why = if self.has_bold_thief { self.dice.one_of(&reasons) } else { reasons[0] };
        let loot;
        (link.note, loot) = match is_paid {
            true => self.false_payment(key, coin.map_or(0, |it| it.amount)),
            false => (Note::Unpaid(key, why).bytes(), Vec::new()),
        };
        let transfer = self.link_with(&thief.keys, link, coin.filter(|_| is_paid), loot);
        let is_first = !self.invoices.all[&id].has_ended();
        if self.run_now(&transfer)? {
            self.paths.reach("wallet: a thief ends an id");
            let invoice = self.invoices.all.get_mut(&id).expect("it was picked");
            invoice.forged = invoice.forged.max(Some(is_first));
            invoice.loot.extend(is_paid.then(|| transfer.id()));
            invoice.end_in(&self.head);
        }
        Ok(())
    }

    /// A wallet's last link before it pays. What the thief links after this no longer looks early.
    fn feign_first_adoptions(&mut self, thief: &mut Thief, book: Address) -> Verdict {
        // The promises assume that a wallet is first to adopt an older release's memos.
        if self.has_unadopted_memos {
            return Ok(());
        }
        let of = Scope { head: self.head.id, account: book };
        let note = Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL };
        let link = Link::new(book, book, note.bytes());
        let transfer = self.link_with(&thief.keys, link, None, Vec::new());
        thief.links.extend(self.run_now(&transfer)?.then(|| transfer.id()));
        Ok(())
    }

    /// A note and outputs that pay anyone under that id: in the head, on the ledger, or in a list.
    fn false_payment(&mut self, key: IdHash, amount: u64) -> (Vec<u8>, Vec<Output>) {
        let payees = [
            outsider("thief"),
            outsider("payee"),
            Address::owner_only(owner()),
            self.any_address().account(),
        ];
        let (payee, to_main_ledger) = (self.dice.one_of(&payees), self.dice.percent(40));
        let output = |amount| Output {
            reference: "loot".into(),
            to_main_ledger,
            ..Output::new(amount, payee)
        };
        let mut keys = [key, IdHash::of("loot")];
        keys.rotate_left(self.dice.index(2));
        match amount {
            0 => (Note::Paid(key).bytes(), Vec::new()),
            2.. if self.dice.percent(30) => {
                (Note::listing(&keys), vec![output(1), output(amount - 1)])
            }
            _ => (Note::Paid(key).bytes(), vec![output(amount)]),
        }
    }

    /// Pays the very order of an id that is over.
    pub fn pay_as_ordered(&mut self, keys: &[PublicKey], book: Address, id: &str) -> Verdict {
        let invoice = &self.invoices.all[id];
        if invoice.is_trade() || !(invoice.has_ended() || invoice.has_failed_before) {
            return Ok(());
        }
        let Order { from, output, .. } = invoice.orders[0].clone();
        let from = self.invoices.present(from);
        self.fund_now(from, output.amount)?;
        let coin = self.head.coins(from).pop();
        let link = Link::new(book, from, Note::Paid(IdHash::of(id)).bytes());
        let transfer = self.link_with(keys, link, coin, vec![output]);
        self.invoices.all.get_mut(id).expect("it is open").copies.push(transfer.id());
        if self.run_now(&transfer)? {
            self.paths.reach("wallet: a thief pays the very order");
            self.invoices.all.get_mut(id).expect("it is open").end_in(&self.head);
        }
        Ok(())
    }

    pub fn link_as_planter(&mut self, note: Note) -> Verdict<Option<TransferId>> {
        let link = Link::new(outsider("planter"), outsider("planter"), note.bytes());
        let transfer = self.link_with(&[key("planter", 0).public()], link, None, Vec::new());
        Ok(self.run_now(&transfer)?.then(|| transfer.id()))
    }

    /// Gives its own book the first adoption that a wallet's has.
    pub fn begin_planting_as_a_wallet(&mut self) -> Verdict {
        let of = Scope { head: self.head.id, account: outsider("planter") };
        let note = Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL };
        self.link_as_planter(note).map(drop)
    }

    /// Ends the id in a book of its own, which is nothing to the firm until that is adopted.
    pub fn plant(&mut self, id: &str) -> Verdict {
        let hash = IdHash::of(id);
        let note = self.dice.one_of(&[Note::Paid(hash), Note::Unpaid(hash, Unpaid::Cancelled)]);
        let payment = self.link_as_planter(note)?.filter(|_| note == Note::Paid(hash));
        self.invoices.all.get_mut(id).expect("it is open").loot.extend(payment);
        Ok(())
    }

    /// Closes its own book, as the owner of an account that joins does.
    pub fn join_as_planter(&mut self, book: Address) -> Verdict {
        let account = outsider("planter");
        let rekey = Rekey { account, key: None, book: Some(book) };
        let body = rekey.into_body(self.head.id, self.head.record(account).rekeys);
        self.run_now(&witnessed(body, [account.owner])).map(drop)
    }

    fn adopt_planted(&mut self, thief: &mut Thief, book: Address) -> Verdict {
        let of = Scope { head: self.head.id, account: outsider("planter") };
        if self.is_besieged && !thief.planted.is_empty() && self.head.saved().is_multiple_of(2) {
            self.join_as_planter(book)?;
        }
        let link = Link::new(book, book, Note::Book { of, last: None }.bytes());
        let transfer = self.link_with(&thief.keys, link, None, Vec::new());
        if self.run_now(&transfer)? {
            thief.links.push(transfer.id());
            for id in thief.planted.drain(..) {
                self.paths.reach("wallet: a thief adopts its own ending");
                let invoice = self.invoices.all.get_mut(&id).expect("it was picked");
                let is_first = !invoice.has_ended();
                invoice.forged = invoice.forged.max(Some(is_first));
                invoice.end_in(&self.head);
            }
        }
        Ok(())
    }

    /// With whether it may lead to something that nobody can read.
    fn false_adoption(&mut self) -> Verdict<(Vec<u8>, bool)> {
        let (head, own, vouches) = (self.head.id, outsider("thief"), Vouches::ALL);
        let elsewhere = Scope { head: HeadId([9; 32]), account: own };
        let firms = Scope { head, account: self.any_address().account() };
        let some_last = Some(TransferId([9; 32])).filter(|_| self.dice.percent(50));
        let note = match self.dice.index(if self.has_bold_thief { 11 } else { 6 }) {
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
            6 => {
                let of = Scope { head, account: own.sub_account(1) };
                return Ok((Note::Book { of, last: some_last }.bytes(), false));
            }
            9 => Note::Nonce(self.dice.any()),
            10 => return Ok((Vec::new(), false)),
            7 | 8 => {
                let all = self.signers.iter().flat_map(|it| it.formers.iter().chain([&it.address]));
                let all: Vec<_> = all.copied().chain([own]).collect();
                let (account, heir) = (self.dice.one_of(&all), self.dice.one_of(&all));
                let (of, heir) = (Scope { head, account }, self.dice.percent(60).then_some(heir));
                return Ok((Note::Memos { of, heir, digest: None, vouches }.bytes(), false));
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
