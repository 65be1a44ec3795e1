//! Rule 11, as an accountant sees it: the firms' statements have every order's lines, and no others.

use std::io::Read;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use headwater_format::{Address, Asset, EntryId, TransferId, Unit};
use rayon::prelude::*;
use serde::Deserialize;

use super::Firms;
use super::books::Books;
use super::orders::{Deal, Order, Orders, Party, id};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Opening,
    Paid,
    Received,
    Offered,
    Returned,
    Closing,
    PaidOut,
}

#[derive(Debug, Deserialize)]
struct Row {
    kind: Kind,
    snapshot: u64,
    id: TransferId,
    address: Address,
    amount: String,
    balance: String,
    payment_id: Option<String>,
}

/// What a row must say.
struct Line {
    order: usize,
    /// None if another firm's wallet made the transfer.
    leg: Option<usize>,
    snapshot: u64,
    party: Party,
    amount: i64,
}

/// One firm's account with its sub-accounts, in one asset, from the head's start.
struct Statement<'a> {
    orders: &'a Orders,
    books: &'a Books,
    firm: usize,
    asset: Asset,
    has_settled: bool,
}

/// Returns how many lines of orders it found. It blocks while the commands run.
pub fn check(
    firms: &Firms,
    books: &Books,
    survivors: &[usize],
    units: &[Unit],
    has_settled: bool,
) -> usize {
    let check = |firm: usize, unit: &Unit| {
        let (mut command, member) =
            (firms.all[firm].statement(unit), firms.all[firm].member.member);
        if !has_settled {
            command.args(["--to", &books.rounds.len().to_string()]);
        }
        let (orders, asset) = (&firms.orders, unit.asset);
        Statement { orders, books, firm, asset, has_settled }.run(command).unwrap_or_else(|why| {
            firms.breach(format!("member {member}'s statement in {}: {why:#}", unit.code));
            0
        })
    };
    let is_left = |firm: &usize| survivors.contains(&firms.all[*firm].member.member);
    let left = (0..firms.all.len()).into_par_iter().filter(is_left);
    left.map(|firm| units.iter().map(|unit| check(firm, unit)).sum::<usize>()).sum()
}

impl Statement<'_> {
    fn run(&self, mut command: Command) -> Result<usize> {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let verdict = self.check(child.stdout.take().context("it has no output")?);
        let ended = child.wait_with_output()?;
        let said = || format!("{} {}", ended.status, String::from_utf8_lossy(&ended.stderr).trim());
        let lines = verdict.with_context(said)?;
        ensure!(ended.status.success(), said());
        Ok(lines)
    }

    fn check(&self, csv: impl Read) -> Result<usize> {
        let (mut due, mut balance, mut is_closed) = (self.lines(), 0, false);
        let (count, mut paid_out) = (due.len(), 0);
        let number = |text: &str| text.replace('.', "").parse::<i64>();
        for row in csv::Reader::from_reader(csv).deserialize() {
            let row: Row = row?;
            if row.kind == Kind::PaidOut {
                ensure!(is_closed, "{row:?} comes before the closing balance");
                paid_out -= number(&row.amount)?;
                continue;
            }
            if let Some(line) = due.remove(&(row.id, row.kind)) {
                let is_as_ordered = (row.snapshot, number(&row.amount)?)
                    == (line.snapshot, line.amount)
                    && row.address == self.orders.address(line.party)
                    && row.payment_id == line.leg.map(|leg| id(line.order, leg));
                ensure!(is_as_ordered, "{row:?} does not match order {}", line.order);
                balance += line.amount;
            } else if self.books.floats.contains(&row.id) {
                balance += number(&row.amount)?;
            } else {
                ensure!(matches!(row.kind, Kind::Opening | Kind::Closing), "{row:?} has no order");
            }
            ensure!(number(&row.balance)? == balance, "{row:?} should leave {balance}");
            is_closed = row.kind == Kind::Closing;
        }
        ensure!(is_closed, "it has no closing balance");
        let first = due.values().map(|it| it.order).min().unwrap_or(0);
        ensure!(due.is_empty(), "it lacks {} lines, from order {first} on", due.len());
        let held = self.books.total(self.orders.accounts[self.firm], self.asset, self.has_settled);
        ensure!(i128::from(balance) == held, "it closes with {balance}, and the firm has {held}");
        let payout = if self.has_settled { balance } else { 0 };
        ensure!(paid_out == payout, "it shows a payout of {paid_out}, and {payout} was due");
        Ok(count)
    }

    /// From the orders themselves. The rounds say only which transfer carried each out.
    fn lines(&self) -> HashMap<(TransferId, Kind), Line> {
        let mut lines = HashMap::default();
        for (number, (order, paid)) in self.orders.all.iter().zip(&self.books.paid).enumerate() {
            let Order { from, to, asset, amount, deal, .. } = *order;
            let mut add =
                |leg: Option<usize>, place, kind, party: Party, (amount, asset): (u64, _)| {
                    if let Some((snapshot, transfer)) = place
                        && (usize::from(party.firm), asset) == (self.firm, self.asset)
                    {
                        let sign = if matches!(kind, Kind::Paid | Kind::Offered) { -1 } else { 1 };
                        let leg = leg.filter(|it| order.firm_of(*it) == self.firm);
                        let amount = sign * amount as i64;
                        lines.insert(
                            (transfer, kind),
                            Line { order: number, leg, snapshot, party, amount },
                        );
                    }
                };
            let mut of_leg =
                |leg, kind, party, money| add(Some(leg), paid[leg], kind, party, money);
            match deal {
                Deal::Payment => {
                    of_leg(0, Kind::Paid, from, (amount, asset));
                    of_leg(0, Kind::Received, to, (amount, asset));
                    continue;
                }
                Deal::Swap { price, asset: other } => {
                    of_leg(1, Kind::Paid, to, (price, other));
                    of_leg(1, Kind::Received, from, (price, other));
                    of_leg(1, Kind::Received, to, (amount, asset));
                }
                Deal::Reservation { captured } => {
                    of_leg(1, Kind::Received, to, (captured, asset));
                    if captured < amount {
                        of_leg(1, Kind::Returned, from, (amount - captured, asset));
                    }
                }
            }
            of_leg(0, Kind::Offered, from, (amount, asset));
            if let ([Some((_, offer)), None], true) = (*paid, self.has_settled) {
                let entry = TransferId(EntryId::of_output(offer, 0).0);
                let settlement = Some((self.books.rounds.len() as u64, entry));
                add(None, settlement, Kind::Returned, from, (amount, asset));
            }
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_missing_doubled_or_changed_fails() {
        let (orders, transfer) = (Orders::one_payment(5), TransferId::default());
        let (payee, asset) = (orders.accounts[1], Asset::COIN);
        let mut books = Books { paid: vec![[Some((7, transfer)), None]], ..Books::default() };
        books.balances.insert((payee, asset), [5, 0]);
        let statement =
            Statement { orders: &orders, books: &books, firm: 1, asset, has_settled: false };
        let check = |lines: &str, closing: u64| {
            let text = format!(
                "kind,snapshot,id,address,amount,balance,payment_id\n\
                 {lines}closing,7,{transfer},{payee},,{closing},\n"
            );
            statement.check(text.as_bytes()).map_err(|it| it.to_string())
        };
        let line = format!("received,7,{transfer},{payee},5,5,\n");
        assert_eq!(check(&line, 5), Ok(1));
        let elsewhere = line.replace(&payee.to_string(), &payee.sub_account(1).to_string());
        for (lines, closing, why) in [
            (String::new(), 0, "lacks 1 lines"),
            (line.clone() + &line.replace(",5,5,", ",5,10,"), 10, "has no order"),
            (line.replace("received", "returned"), 5, "has no order"),
            (line.replace(",5,5,", ",6,6,"), 6, "does not match"),
            (line.replace(",7,", ",6,"), 5, "does not match"),
            (line.replace('\n', "order-0\n"), 5, "does not match"),
            (elsewhere, 5, "does not match"),
            (line.clone(), 6, "should leave 5"),
        ] {
            assert!(check(&lines, closing).is_err_and(|it| it.contains(why)), "{lines}");
        }
    }
}
