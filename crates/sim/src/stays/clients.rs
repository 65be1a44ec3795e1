//! Clients that pass coins among firms and outside owners, and send each transfer until it has ended.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{
    Address, Answer, Body, EntryId, Manifest, Output, Refusal, Rejection, SecretKey, Transfer,
    TransferId, encode,
};
use headwater_head::{Event, Sender, Ticket};
use headwater_ledger::testkit::address;

use crate::members::world::{BLOCK_US, World};
use crate::{Paths, Verdict};

pub const COIN: u64 = 1_000_003;

#[derive(Clone, Copy)]
pub struct Coin {
    pub entry: EntryId,
    pub owner: usize,
    pub made_in: u64,
}

struct Open {
    coin: Coin,
    /// None for a withdrawal.
    payee: Option<usize>,
    due_us: u64,
    /// The firms that have it on their disks, and so owe a final answer.
    pending_at: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Clients {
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

impl Clients {
    pub fn new(owners: Vec<SecretKey>) -> Self {
        Self { owners, ..Self::default() }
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
        if !self.coins.is_empty() {
            let dice = &mut world.dice;
            let coin = self.coins.swap_remove(dice.index(self.coins.len()));
            let payee =
                if dice.percent(75) { dice.one_of(members) } else { dice.index(self.owners.len()) };
            // A firm that is to join must own nothing yet.
            let payee = if payee + 1 == world.firms.len() { members[0] } else { payee };
            self.begin(coin, Some(payee).filter(|_| dice.percent(99)));
        }
    }

    pub fn begin(&mut self, coin: Coin, payee: Option<usize>) -> TransferId {
        let output = Output::new(COIN, self.address(payee.unwrap_or(coin.owner)));
        let output = Output { to_main_ledger: payee.is_none(), ..output };
        let transfer = Body::new(vec![coin.entry], vec![output]).sign([&self.owners[coin.owner]]);
        let id = transfer.id();
        self.transfers.insert(id, transfer);
        self.open.insert(id, Open { coin, payee, due_us: 0, pending_at: BTreeSet::new() });
        id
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
        for (firm, ticket, answer) in std::mem::take(&mut world.answers) {
            let id = self.sent[ticket as usize];
            world.trace(firm, format_args!("{id:?} is {answer:?}"));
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
                    let entry = EntryId::of_output(id, 0);
                    self.coins.extend(open.payee.map(|owner| Coin { entry, owner, made_in }));
                }
                Answer::Rejected(Rejection::PayeeLeft) => {
                    paths.reach("a payment to a firm that was paid out failed");
                    self.coins.push(open.coin);
                }
                Answer::Rejected(why) => {
                    paths.reach_if(
                        why == Rejection::OwnerLeft,
                        "a pending transfer's coin was paid out",
                    );
                    let is_due =
                        why == Rejection::Settled || (why == Rejection::OwnerLeft && is_paid_out);
                    require!(P4, is_due, "firm {firm} rejected {id:?}: {why}");
                }
                Answer::Refused(Refusal::Invalid(_))
                    if is_paid_out && open.pending_at.is_empty() => {}
                _ => {
                    match answer {
                        Answer::Pending => _ = open.pending_at.insert(firm),
                        _ => open.due_us = now_us + BLOCK_US,
                    }
                    self.open.insert(id, open);
                }
            }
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
