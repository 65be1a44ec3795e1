//! Rule 11: the head's rounds have each order at most once, just as it was given, and as callers heard.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use headwater_client::Client;
use headwater_client::api::{MAX_LIMIT, SnapshotsQuery};
use headwater_client::service::{LineKind, StatementQuery};
use headwater_format::{Address, AppliedTransfer, Asset, Body, Entry, EntryId, TransferId};
use rayon::prelude::*;

use super::orders::{Deal, Order, Orders, id};
use super::{Firms, Moved};
use crate::run::Stage;

/// So many orders' payers have their balances read at their wallets, and a few their statements.
const BALANCES: usize = 200;
const STATEMENTS: usize = 5;

#[derive(Default)]
pub struct Books {
    pub rounds: Vec<Moved>,
    /// By order and leg: the snapshot and the transfer.
    pub paid: Vec<[Option<(u64, TransferId)>; 2]>,
    /// Each with what it has in open offers.
    pub balances: HashMap<(Address, Asset), [i128; 2]>,
    /// The transfers that gave the firms their money.
    pub floats: Vec<TransferId>,
}

pub async fn read(firms: &Firms, member: &Client, last: u64) -> Result<Books> {
    let mut books = Books { paid: vec![[None; 2]; firms.orders.all.len()], ..Books::default() };
    let member_of = |address: &Address| match firms.orders.floats.contains(address) {
        true => Some(0),
        false => firms.all.iter().find(|it| it.account.covers(address)).map(|it| it.member.member),
    };
    while let after = books.rounds.len() as u64
        && after < last
    {
        let query =
            SnapshotsQuery { after: Some(after), limit: Some(MAX_LIMIT), wait_ms: Some(5000) };
        let rounds = member.rounds(query).await.context("cannot read the wallets' rounds")?;
        ensure!(!rounds.is_empty(), "no member gives snapshot {}", after + 1);
        for round in rounds.iter().filter(|it| it.header.number <= last) {
            let is_theirs = |it: &&AppliedTransfer| {
                let from = it.transfer.body.link().map(|link| &link.from);
                let from = from.or(it.transfer.body.rekey().map(|it| &it.account));
                from.or(it.debits.first().map(|it| &it.address)).and_then(member_of).is_some()
            };
            let theirs = round.transfers.par_iter().with_min_len(256).filter(is_theirs);
            let theirs: Vec<_> = theirs.map(|it| (it.transfer.id(), it)).collect();
            let mut gains = BTreeMap::<_, i128>::new();
            for (transfer, AppliedTransfer { transfer: signed, debits, .. }) in &theirs {
                let taken = debits.iter().map(|it| (it.entry, it.offer.is_some(), -1));
                let made = signed.body.outputs.iter().map(|it| (it.entry(), it.offer.is_some(), 1));
                for (Entry { amount, address, asset }, is_offer, sign) in taken.chain(made) {
                    let change = sign * i128::from(amount);
                    books.balances.entry((address, asset)).or_default()[usize::from(is_offer)] +=
                        change;
                    match member_of(&address) {
                        Some(member) => *gains.entry((member, asset)).or_default() += change,
                        None => firms.breach(format!("{transfer} moves money of {address}")),
                    }
                }
                let payer = debits.first().map(|it| it.address);
                let place = (round.header.number, *transfer);
                if let Err(why) = books.note(&firms.orders, place, &signed.body, payer) {
                    firms.breach(format!("{transfer} in snapshot {} {why}", place.0));
                }
            }
            books.rounds.push(Moved { transfers: theirs.len(), gains: Vec::from_iter(gains) });
        }
    }
    Ok(books)
}

impl Books {
    fn note(
        &mut self,
        orders: &Orders,
        place: (u64, TransferId),
        body: &Body,
        payer: Option<Address>,
    ) -> Result<()> {
        let Some((link, first)) =
            body.link().filter(|it| !it.note.is_empty()).zip(body.outputs.first())
        else {
            let is_split = body.outputs.iter().all(|it| Some(it.address) == payer);
            let is_float = payer.is_some_and(|it| orders.floats.contains(&it));
            ensure!(is_split || is_float, "has no order");
            self.floats.extend(is_float.then_some(place.1));
            return Ok(());
        };
        let number = str::from_utf8(&first.reference).ok().and_then(|it| it.parse::<usize>().ok());
        let number = number.filter(|it| *it < self.paid.len()).context("has no order")?;
        let (order, leg) = (&orders.all[number], usize::from(link.takes.is_some()));
        let offer = self.paid[number][0].map(|it| EntryId::of_output(it.1, 0));
        let is_as_ordered = link.from == orders.address([order.from, order.to][leg])
            && link.takes.as_ref().is_none_or(|it| Some(it.entry) == offer)
            && body.outputs.iter().map(|it| it.entry()).eq(outputs(orders, order, leg));
        ensure!(is_as_ordered, "is not what {} ordered", id(number, leg));
        let before = self.paid[number][leg].replace(place);
        ensure!(before.is_none(), "pays {} a second time", id(number, leg));
        Ok(())
    }

    pub fn check_reports(&self, firms: &Firms) {
        for (number, (paid, outcome)) in self.paid.iter().zip(&firms.outcomes).enumerate() {
            let outcome = *outcome.lock();
            for (leg, (paid, told)) in paid.iter().zip(outcome.legs).enumerate() {
                if told.final_us.is_some() && told.saved != *paid {
                    let (id, told) = (id(number, leg), told.saved);
                    firms.breach(format!("{id} was reported as {told:?}, and is {paid:?}"));
                }
            }
            if outcome.posted_us.is_some() && paid[firms.orders.all[number].legs() - 1].is_none() {
                firms.breach(format!("order {number} was posted, and never paid"));
            }
        }
    }

    /// Asks the wallets about some of the payers, evenly spread over the orders.
    pub async fn check_balances(&self, firms: &Firms, stage: &Stage) -> Result<()> {
        let (orders, workload) = (&firms.orders.all, &stage.workload);
        let (survivors, has_ended) = (workload.survivors(0), workload.stops_us(0).is_some());
        let some = orders.iter().enumerate().step_by(orders.len().div_ceil(BALANCES).max(1));
        // After an overload, a wallet goes on paying these past the rounds that were read.
        let is_open = |(order, outcome): &(&Order, &parking_lot::Mutex<_>)| {
            let super::Outcome { legs: [first, second], .. } = *outcome.lock();
            let awaits_taker = order.legs() > 1 && first.saved.is_some();
            first.final_us.is_none() || (awaits_taker && second.final_us.is_none())
        };
        let open = orders.iter().zip(&firms.outcomes).filter(|it| !has_ended && is_open(it));
        let unsettled: BTreeSet<_> = open.flat_map(|it| [it.0.from, it.0.to]).collect();
        let unchecked = some.clone().filter(|it| unsettled.contains(&it.1.from)).count();
        if unchecked > 0 {
            stage.fail(format!(
                "{unchecked} balances could not be checked, as orders were still open"
            ));
        }
        let mut statements = 0;
        for (number, &Order { from, asset, amount, .. }) in some {
            let firm = &firms.all[usize::from(from.firm)];
            if unsettled.contains(&from) || !survivors.contains(&firm.member.member) {
                continue;
            }
            let (service, sub) = (firm.service()?, Some(from.sub).filter(|it| *it > 0));
            let [free, offered] = self
                .balances
                .get(&(firms.orders.address(from), asset))
                .copied()
                .unwrap_or_default();
            let due = free + offered * i128::from(has_ended);
            let told = service.balances(None, sub).await?.swap_remove(asset.0 as usize);
            if told.amount as i128 != due {
                firms.breach(format!("{from:?} has {due}, and its wallet says {}", told.amount));
            }
            if sub.is_none() || self.paid[number][0].is_none() || statements == STATEMENTS {
                continue;
            }
            statements += 1;
            let mut query = StatementQuery { sub, asset: Some(told.unit.code), ..<_>::default() };
            let mut lines = Vec::new();
            loop {
                let page = service.statement(&query).await?;
                lines.extend(page.items);
                query.from = Some(page.next);
                if page.caught_up {
                    break;
                }
            }
            let own = lines.iter().filter(|it| it.id == Some(id(number, 0)));
            let own = own.filter(|it| matches!(it.kind, LineKind::Paid | LineKind::Offered));
            if !own.map(|it| it.amount).eq([amount])
                || lines.last().and_then(|it| it.balance) != Some(due)
            {
                firms.breach(format!("the statement of {from:?} does not match order {number}"));
            }
        }
        Ok(())
    }

    /// What the account and its sub-accounts can spend. A settlement gives their offers back.
    pub fn total(&self, account: Address, asset: Asset, has_settled: bool) -> i128 {
        let own = self.balances.iter().filter(|(it, _)| it.1 == asset && account.covers(&it.0));
        own.map(|(_, [free, offered])| free + offered * i128::from(has_settled)).sum()
    }

    /// How many ids the firm's book has.
    pub fn ids_of(&self, firms: &Firms, firm: usize) -> usize {
        let of_order = |(order, paid): (&Order, &[Option<_>; 2])| {
            (0..2).filter(|&leg| paid[leg].is_some() && order.firm_of(leg) == firm).count()
        };
        firms.orders.all.iter().zip(&self.paid).map(of_order).sum()
    }
}

/// Those of the order's link.
fn outputs(orders: &Orders, order: &Order, leg: usize) -> Vec<Entry> {
    let [maker, taker] = [order.from, order.to].map(|it| orders.address(it));
    let money = |amount, address| Entry { amount, address, asset: order.asset };
    let mut outputs = match (order.deal, leg) {
        (Deal::Payment, _) => vec![money(order.amount, taker)],
        (_, 0) => vec![money(order.amount, maker)],
        (Deal::Swap { price, asset }, _) => {
            vec![Entry { asset, ..money(price, maker) }, money(order.amount, taker)]
        }
        (Deal::Reservation { captured }, _) => {
            vec![money(captured, taker), money(order.amount - captured, maker)]
        }
    };
    outputs.retain(|it| it.amount > 0);
    outputs
}

#[cfg(test)]
mod tests {
    use headwater_format::{HeadId, Link, Output};

    use super::*;

    #[test]
    fn only_the_first_link_that_is_just_as_ordered_passes() {
        let orders = Orders::one_payment(5);
        let (payer, payee) = (orders.accounts[0], orders.accounts[1]);
        let mut books = Books { paid: vec![[None; 2]], ..Books::default() };
        let outputs =
            |amount, to| vec![Output { reference: b"0".into(), ..Output::new(amount, to) }];
        let link = |from, outputs| {
            let link = Link::new(payer, from, b"an id".into());
            link.into_body(HeadId::default(), TransferId::default(), Vec::new(), outputs)
        };
        for (body, is_right) in [
            (Body::new(Vec::new(), outputs(5, payer)), true),
            (Body::new(Vec::new(), outputs(5, payee)), false),
            (link(payer, outputs(6, payee)), false),
            (link(payer, outputs(5, payee.sub_account(1))), false),
            (link(payer.sub_account(1), outputs(5, payee)), false),
            (link(payer, outputs(5, payee)), true),
            (link(payer, outputs(5, payee)), false),
        ] {
            let noted = books.note(&orders, (1, body.id()), &body, Some(payer));
            assert_eq!(noted.is_ok(), is_right, "{body:?}");
        }
    }
}
