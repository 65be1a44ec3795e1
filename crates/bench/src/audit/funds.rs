//! Rules 6, 7 and 9: what the main ledger holds and paid, against the model.

use std::collections::BTreeMap;

use foldhash::HashMap;
use headwater_format::{Address, Asset, Entry, Phase, PublicKey};

use super::model::Model;
use super::{Breaches, Case, Findings};
use crate::history::{Fate, PaidFor, Payout, Unread};

/// The payouts that no check has accounted for yet. A member has one in each asset.
pub(super) struct Unexplained(HashMap<(PaidFor, Option<Asset>), Payout>);

impl Unexplained {
    pub fn take(&mut self, reason: PaidFor) -> Option<Entry> {
        self.0.remove(&(reason, None)).map(|payout| payout.entry)
    }

    pub fn take_in(&mut self, reason: PaidFor, asset: Asset) -> Option<Entry> {
        self.0.remove(&(reason, Some(asset))).map(|payout| payout.entry)
    }
}

pub(super) fn check(case: Case, model: &Model, breaches: &mut Breaches, findings: &mut Findings) {
    let head = case.head;
    let mut paid = Unexplained(HashMap::default());
    for payout in &head.ledger.payouts {
        let is_members = matches!(payout.reason, PaidFor::Member { .. } | PaidFor::LeftOut { .. });
        let asset = is_members.then_some(payout.entry.asset);
        if paid.0.insert((payout.reason, asset), *payout).is_some() {
            breaches.add(7, format_args!("{:?} was paid twice", payout.reason));
        }
        if !payout.is_spendable {
            breaches.add(9, format_args!("{:?} is not spendable on the ledger", payout.reason));
        }
    }
    let assets = head.manifest.units().into_iter().map(|it| it.asset);
    assets.clone().for_each(|asset| conservation(case, asset, breaches));
    deposits(case, model, &mut paid, breaches);
    let (fetched, on_ledger) = (head.snapshots.len() as u64, head.ledger.head.certificate.number());
    if fetched < on_ledger && case.lacks_snapshots() {
        return;
    }
    if fetched < on_ledger && (head.settled_number().is_some() || case.survivors().is_empty()) {
        let gap = format!("no member gave snapshots {} to {on_ledger}", fetched + 1);
        if case.survivors().is_empty() {
            findings.record.notes.push(format!("{gap}, so payouts are only checked in sum"));
        } else {
            breaches.add(6, format_args!("{gap}, so payouts cannot be checked"));
        }
        return;
    }
    withdrawals(case, model, &mut paid, breaches);
    assets.for_each(|asset| members(case, model, asset, &mut paid, breaches));
    owners(case, model, &mut paid, breaches, findings);
    super::stays::payouts(case, model, &mut paid, breaches);
    for (reason, _) in paid.0.keys() {
        breaches.add(6, format_args!("the ledger paid {reason:?}, which was not owed"));
    }
}

fn conservation(case: Case, asset: Asset, breaches: &mut Breaches) {
    let (head, ledger) = (case.head, &case.head.ledger);
    let was_absorbed = |fate| matches!(fate, Fate::Absorbed { .. });
    let absorbed = ledger
        .deposits
        .iter()
        .filter(|it| was_absorbed(it.fate) && head.plan.asset(it.step) == asset);
    let paid_in: u128 =
        absorbed.clone().map(|deposit| u128::from(head.plan.sole_coin(deposit.step).amount)).sum();
    let from_head = ledger.payouts.iter().filter(|payout| match payout.reason {
        PaidFor::Refund { deposit } => absorbed.clone().any(|d| head.ids[d.step] == deposit),
        _ => payout.entry.asset == asset,
    });
    let paid_out: u128 = from_head.map(|payout| u128::from(payout.entry.amount)).sum();
    let held = ledger.head.balance.of(asset);
    if paid_out + held != paid_in {
        breaches.add(6, format_args!("{paid_in} went in, {paid_out} came out and {held} is held"));
    }
}

fn deposits(case: Case, model: &Model, paid: &mut Unexplained, breaches: &mut Breaches) {
    let (head, ledger) = (case.head, &case.head.ledger);
    let credited = ledger.head.certificate.header.deposits.count;
    for deposit in &ledger.deposits {
        let is_refund_due = match deposit.fate {
            Fate::Refunded => true,
            Fate::Absorbed { number } if model.refunded.contains(&number) => true,
            Fate::Absorbed { number } => head.settled_number().is_some() && number >= credited,
            _ => false,
        };
        let amount = head.plan.sole_coin(deposit.step).amount;
        let due = is_refund_due.then_some(Entry {
            amount,
            address: deposit.refund,
            asset: head.plan.asset(deposit.step),
        });
        let got = paid.take(PaidFor::Refund { deposit: head.ids[deposit.step] });
        let is_over = ledger.height > deposit.deadline || ledger.head.phase != Phase::Open;
        let (name, fate) = (case.name(deposit.step), deposit.fate);
        if got != due {
            let refund = if got.is_some() { "a refund that was not due" } else { "no refund" };
            breaches.add(7, format_args!("{name} is {fate:?}, and had {refund}"));
        } else if is_over && fate == (Fate::Locked { recoverable: false }) {
            breaches.add(7, format_args!("{name} is neither absorbed nor recoverable"));
        }
    }
}

/// While the head is open, those that the ledger has not been shown are a matter of time.
fn withdrawals(case: Case, model: &Model, paid: &mut Unexplained, breaches: &mut Breaches) {
    let head = case.head;
    let shown = head.ledger.head.certificate.header.withdrawals.count;
    for (number, &step) in (0..).zip(&model.withdrawals) {
        let coin = head.plan.sole_coin(step);
        let address = Address::owner_only(head.addresses[coin.key as usize].owner);
        let due = (number < shown).then_some(Entry {
            amount: coin.amount,
            address,
            asset: head.plan.asset(step),
        });
        let got = paid.take(PaidFor::Withdrawal { number });
        if got != due {
            breaches.add(7, format_args!("{} was paid {got:?}, not {due:?}", case.name(step)));
        }
    }
}

fn members(
    case: Case,
    model: &Model,
    asset: Asset,
    paid: &mut Unexplained,
    breaches: &mut Breaches,
) {
    if case.head.settled_number().is_none() {
        return;
    }
    let manifest = case.head.manifest.at(case.head.ledger.head.certificate.header.edition());
    for (member, card) in manifest.members.iter().enumerate() {
        let founder = case.head.manifest.first().member_funded_by(&card.keys.funds);
        let got = paid.take_in(PaidFor::Member { member }, asset);
        let (amount, due) = (
            got.map_or(0, |entry| entry.amount),
            founder.map_or(0, |it| model.totals.member(it, asset)),
        );
        if got.is_some_and(|entry| entry.address != Address::owner_only(card.keys.funds)) {
            breaches.add(9, format_args!("member {member}'s funds key cannot spend its payout"));
        } else if amount != due {
            breaches.add(6, format_args!("member {member} was paid {amount}, not {due}"));
        }
    }
}

/// Each other owner must have been paid its amount, or be listed for it under the last root.
fn owners(
    case: Case,
    model: &Model,
    paid: &mut Unexplained,
    breaches: &mut Breaches,
    findings: &mut Findings,
) {
    let head = case.head;
    let last = head.settled_number().unwrap_or(head.snapshots.len() as u64) as usize;
    let Some(snapshot) = head.snapshots[..last].last() else { return };
    let all = &snapshot.certificate.header.other_owners;
    let others = model.totals.others().iter();
    let mut due: BTreeMap<(PublicKey, Asset), u128> = others
        .map(|(&(key, asset), &total)| ((head.addresses[key as usize].owner, asset), total.into()))
        .collect();
    let manifest = head.manifest.at(snapshot.certificate.header.edition());
    for (founder, key) in manifest.founders().into_iter().enumerate() {
        let kept = manifest
            .units()
            .into_iter()
            .map(|it| ((key, it.asset), model.totals.member(founder, it.asset).into()));
        due.extend(kept.filter(|it| it.1 > 0 && manifest.member_funded_by(&key).is_none()));
    }
    let mut shown = Vec::new();
    for page in &head.pages {
        if !page.belongs_to(all) {
            breaches.add(6, format_args!("page {} is not the last snapshot's", page.index));
        }
        shown.extend(page.owners.iter().map(|listed| ((listed.owner, listed.asset), listed.total)));
    }
    for entry in (0..due.len() as u64).filter_map(|leaf| paid.take(PaidFor::Owner { leaf })) {
        shown.push(((entry.address.owner, entry.asset), entry.amount));
    }
    for &(owner, amount) in &shown {
        let due = due.get(&owner).copied().unwrap_or(0);
        if u128::from(amount) != due {
            breaches.add(6, format_args!("owner {} gets {amount}, not {due}", owner.0));
        }
    }
    shown.sort_unstable();
    shown.dedup();
    // Members answer no reads between a close and its end.
    let is_closed = matches!(head.ledger.head.phase, Phase::Closed { .. });
    if shown.len() < due.len() && !is_closed && !case.survivors().is_empty() {
        let missing = due.len() - shown.len();
        match case.why_unread(Unread::Pages) {
            Some(why) => findings.leave_unchecked(format_args!("{missing} owners' pages"), why),
            None => {
                breaches.add(6, format_args!("{missing} owners are neither paid nor on any page"))
            }
        }
    }
}
