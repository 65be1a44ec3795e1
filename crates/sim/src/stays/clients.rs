//! Clients that pass coins among firms and outside owners, offer them, withdraw them, and send each
//! transfer until it has ended.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{
    Account, Address, Answer, Asset, Body, Entry, EntryId, HeadId, Link, Manifest, Offer, Offered,
    Output, Price, Refusal, Rejection, SecretKey, Transfer, TransferId, encode,
};
use headwater_head::{Event, Sender, Ticket};
use headwater_ledger::testkit::address;

use crate::members::world::{BLOCK_US, World};
use crate::{Paths, Verdict};

pub const COIN: u64 = 1_000_003;
/// No client waits for the answers with this ticket.
pub const UNHEARD: Ticket = Ticket::MAX;

#[derive(Clone, Copy)]
pub struct Coin {
    pub entry: EntryId,
    pub owner: usize,
    pub made_in: u64,
    pub asset: Asset,
    /// Its owner has offered it to this one.
    pub taker: Option<usize>,
}

/// What a transfer does with its coin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Deed {
    PayTo(usize),
    Withdraw,
    WithdrawInAList,
    OfferTo(usize),
    /// Its maker takes it back, or its taker declines it.
    EndOffer {
        by: usize,
    },
}

struct Open {
    coin: Coin,
    deed: Deed,
    /// The owner whose book it continues, and that book's last link.
    book: Option<(usize, TransferId)>,
    due_us: u64,
    /// The firms that have it on their disks, and so owe a final answer.
    pending_at: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Clients {
    head: HeadId,
    /// By owner, its book's last link. An owner that has one under way is left out.
    books: BTreeMap<usize, TransferId>,
    /// The firms' funds keys, and then the outside owners'.
    pub owners: Vec<SecretKey>,
    pub coins: Vec<Coin>,
    pub transfers: BTreeMap<TransferId, Transfer>,
    open: BTreeMap<TransferId, Open>,
    /// By ticket.
    sent: Vec<TransferId>,
    pub ended: BTreeMap<TransferId, Answer>,
    /// By firm, the highest snapshot that it has answered for.
    pub answered_for: BTreeMap<usize, u64>,
}

fn book_for(owner: usize, deed: Deed) -> Option<usize> {
    match deed {
        Deed::PayTo(_) | Deed::Withdraw => None,
        Deed::WithdrawInAList | Deed::OfferTo(_) => Some(owner),
        Deed::EndOffer { by } => Some(by),
    }
}

impl Clients {
    pub fn new(head: HeadId, owners: Vec<SecretKey>) -> Self {
        let books = owners.iter().map(|it| Account::initial(&address(it)).last).enumerate();
        Self { head, books: books.collect(), owners, ..Self::default() }
    }

    pub fn address(&self, owner: usize) -> Address {
        address(&self.owners[owner])
    }

    pub fn open(&self) -> impl Iterator<Item = &TransferId> {
        self.open.keys()
    }

    pub fn on_data_lost(&mut self, firm: usize) {
        self.open.values_mut().for_each(|it| _ = it.pending_at.remove(&firm));
    }

    pub fn begin_any(&mut self, members: &[usize], world: &mut World) {
        if self.coins.is_empty() {
            return;
        }
        let (joiner, dice) = (world.firm_count() - 1, &mut world.dice);
        let at = dice.index(self.coins.len());
        let Coin { owner, taker, .. } = self.coins[at];
        let other =
            if dice.percent(75) { dice.one_of(members) } else { dice.index(self.owners.len()) };
        // A firm that is to join must own nothing yet.
        let other = if other == joiner { members[0] } else { other };
        let deed = match (taker, dice.index(100)) {
            (Some(taker), ..40) => Deed::EndOffer { by: dice.one_of(&[owner, taker]) },
            (Some(_), _) => return,
            (None, 0) => Deed::Withdraw,
            (None, 1) => Deed::WithdrawInAList,
            (None, ..15) if other != owner => Deed::OfferTo(other),
            (None, _) => Deed::PayTo(other),
        };
        if book_for(owner, deed).is_none_or(|it| self.books.contains_key(&it)) {
            let coin = self.coins.swap_remove(at);
            self.begin(coin, deed);
        }
    }

    pub fn begin(&mut self, coin: Coin, deed: Deed) -> TransferId {
        let money = Entry { asset: coin.asset, ..Entry::new(COIN, self.address(coin.owner)) };
        let withdrawal =
            |amount| Output { to_main_ledger: true, ..Entry { amount, ..money }.into() };
        let price = Some(Price { asset: coin.asset, amount: COIN + 1 });
        let offer = |taker| Offer { taker: self.address(taker), price, until: None };
        let outputs = match deed {
            Deed::PayTo(payee) => vec![Entry { address: self.address(payee), ..money }.into()],
            Deed::Withdraw => vec![withdrawal(COIN)],
            Deed::WithdrawInAList => [1, COIN - 1].map(withdrawal).into(),
            Deed::OfferTo(it) => vec![Output { offer: Some(offer(it).into()), ..money.into() }],
            Deed::EndOffer { .. } => vec![money.into()],
        };
        let offered = coin.taker.map(|it| Offered::new(coin.entry, money, offer(it)));
        let book = book_for(coin.owner, deed);
        let book = book.map(|it| (it, self.books.remove(&it).expect("it has no link under way")));
        let transfer = match book {
            None => Body::new(vec![coin.entry], outputs).sign([&self.owners[coin.owner]]),
            Some((owner, last)) => {
                // The note tells it from one that was rejected.
                let (from, note) = (self.address(owner), encode(&self.transfers.len()));
                let link = Link::new(from, from, note).taking(offered);
                link.into_body(self.head, last, vec![coin.entry], outputs)
                    .sign([&self.owners[owner]])
            }
        };
        let id = transfer.id();
        self.transfers.insert(id, transfer);
        self.open.insert(id, Open { coin, deed, book, due_us: 0, pending_at: BTreeSet::new() });
        id
    }

    /// One that no client sends.
    #[cfg(test)]
    pub fn payment(&self, coin: Coin, payee: usize) -> Transfer {
        let money = Entry { asset: coin.asset, ..Entry::new(COIN, self.address(payee)) };
        Body::new(vec![coin.entry], vec![money.into()]).sign([&self.owners[coin.owner]])
    }

    /// The same, of one owner's two coins. The second comes back as its second output.
    #[cfg(test)]
    pub fn payment_with_change(&self, coins: [Coin; 2], payee: usize) -> Transfer {
        let outputs = [payee, coins[0].owner].map(|it| Entry::new(COIN, self.address(it)).into());
        Body::new(coins.map(|it| it.entry).into(), outputs.into())
            .sign([&self.owners[coins[0].owner]])
    }

    fn is_paid_out(&self, coin: Coin, manifest: &Manifest) -> bool {
        let owner = self.owners[coin.owner].public();
        let mut since = manifest.stays().filter(|(_, it)| it.after.number >= coin.made_in);
        since.any(|(next, _)| next.member_funded_by(&owner).is_none())
    }

    /// `manifest` is that of the newest life which is final, and has these `members`.
    pub fn run(
        &mut self,
        (manifest, members): (&Manifest, &[usize]),
        world: &mut World,
        paths: &mut Paths,
    ) -> Verdict {
        let now_us = world.now().mono_us;
        for (node, ticket, answer) in std::mem::take(&mut world.answers) {
            if ticket == UNHEARD {
                continue;
            }
            let (firm, id) = (world.firm_of(node), self.sent[ticket as usize]);
            world.trace(node, format_args!("{id:?} is {answer:?}"));
            if let Answer::Saved { snapshot } = answer {
                let highest = self.answered_for.entry(firm).or_default();
                *highest = snapshot.max(*highest);
            }
            if answer.is_final() {
                let earlier = *self.ended.entry(id).or_insert(answer);
                let are_rejections =
                    matches!([earlier, answer], [Answer::Rejected(_), Answer::Rejected(_)]);
                require!(
                    P4,
                    earlier == answer || are_rejections,
                    "{id:?} was {earlier:?} and {answer:?}"
                );
            }
            let Some(mut open) = self.open.remove(&id) else { continue };
            open.pending_at.retain(|it| members.contains(it));
            let is_paid_out = self.is_paid_out(open.coin, manifest);
            match answer {
                Answer::Saved { snapshot: made_in } => {
                    let made = Coin { entry: EntryId::of_output(id, 0), made_in, ..open.coin };
                    self.coins.extend(match open.deed {
                        Deed::PayTo(owner) => Some(Coin { owner, ..made }),
                        Deed::Withdraw | Deed::WithdrawInAList => None,
                        Deed::OfferTo(taker) => Some(Coin { taker: Some(taker), ..made }),
                        Deed::EndOffer { .. } => Some(Coin { taker: None, ..made }),
                    });
                    open.book.iter_mut().for_each(|it| it.1 = id);
                }
                Answer::Rejected(why) => {
                    let mut gone = manifest.paid_out().map(|it| it.funds);
                    let is_dead = open
                        .book
                        .is_some_and(|it| gone.any(|key| key == self.owners[it.0].public()));
                    paths.reach(match (why, is_paid_out, open.coin.taker) {
                        (Rejection::PayeeLeft, ..) => {
                            "a payment to a firm that was paid out failed"
                        }
                        (Rejection::OwnerLeft, false, _) => {
                            "a taker that was paid out could not link"
                        }
                        (Rejection::OwnerLeft, true, Some(_)) => {
                            "a pending transfer's offer was paid out"
                        }
                        (Rejection::OwnerLeft, true, None) => {
                            "a pending transfer's coin was paid out"
                        }
                        _ => "the head settled without a transfer",
                    });
                    let is_due = match why {
                        Rejection::OwnerLeft => is_paid_out || is_dead,
                        Rejection::PayeeLeft => !manifest.is_of_first_life(),
                        _ => why == Rejection::Settled,
                    };
                    require!(P4, is_due, "firm {firm} rejected {id:?}: {why}");
                    self.coins
                        .extend((why != Rejection::Settled && !is_paid_out).then_some(open.coin));
                }
                Answer::Refused(Refusal::Invalid(_))
                    if is_paid_out && open.pending_at.is_empty() => {}
                _ => {
                    match answer {
                        Answer::Pending => _ = open.pending_at.insert(firm),
                        _ => open.due_us = now_us + BLOCK_US,
                    }
                    self.open.insert(id, open);
                    continue;
                }
            }
            self.books.extend(open.book);
        }
        for (id, open) in self.open.iter_mut().filter(|it| it.1.due_us <= now_us) {
            let firm = world.dice.index(world.firms.len());
            if world.firms[firm].process.is_some() {
                let transfers =
                    vec![(self.sent.len() as Ticket, encode(&self.transfers[id]).into())];
                world.tell(firm, Event::Submit { transfers, sender: Sender::default() });
                self.sent.push(*id);
                open.due_us = now_us + 10 * BLOCK_US;
            }
        }
        Ok(())
    }
}
