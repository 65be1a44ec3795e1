//! Statements in ISO 20022 camt.053.001.08, which accounting programs import.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Seek, Write};

use anyhow::{Result, ensure};
use headwater_format::{Address, Header, TransferId, Unit, hash_of, reference_text};
use headwater_store::Party;
use jiff::Timestamp;
use quick_xml::escape::escape;

use crate::ending::{Ending, PaidOut, undated_settlement};
use crate::lines::Line;
use crate::render::{name_of, time_of};

pub const START: &str = concat!(
    r#"<?xml version="1.0" encoding="UTF-8"?>"#,
    "\n",
    r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08">"#,
    "<BkToCstmrStmt><GrpHdr><MsgId>headwater-"
);
/// ISO 4217's code for what is no currency.
const NO_CURRENCY: &str = "XXX";
const MAX_REFERENCE_CHARS: usize = 35;
const MAX_DECIMALS: usize = 5;
const MAX_DIGITS: usize = 18;

pub struct Camt<W> {
    out: W,
    unit: Unit,
    /// The closing balance comes before them, so they wait here.
    entries: BufWriter<File>,
    /// The opening snapshot, and the first time that is known.
    opening: (u64, Option<Timestamp>),
    opening_balance: i128,
    /// The last line's transfer, and how many lines each address has had in it.
    last: (TransferId, HashMap<Address, u32>),
}

impl<W: Write> Camt<W> {
    pub fn new(unit: Unit, mut out: W) -> Result<Self> {
        let now = Timestamp::now();
        writeln!(
            out,
            "{START}{}</MsgId><CreDtTm>{now:.3}</CreDtTm></GrpHdr>",
            now.as_microsecond()
        )?;
        let (entries, (opening, opening_balance, last)) =
            (BufWriter::new(tempfile::tempfile()?), Default::default());
        Ok(Self { out, unit, entries, opening, opening_balance, last })
    }

    pub fn open(&mut self, header: &Header, balance: i128) {
        (self.opening, self.opening_balance) = ((header.number, time_of(header)), balance);
        self.last = Default::default();
    }

    pub fn line(&mut self, header: &Header, line: &Line, order_id: Option<&str>) -> Result<()> {
        let Line { id, address, .. } = *line;
        if self.last.0 != id {
            self.last = (id, HashMap::new());
        }
        // Counted for each address, so the name does not depend on which others the statement has.
        let count = self.last.1.entry(address).and_modify(|count| *count += 1).or_insert(0);
        let own = short_id(&format!("{id} {address} {} {count}", self.unit.code));
        let (kind, time) = (
            line.kind,
            time_of(header).ok_or_else(|| anyhow::anyhow!(undated_settlement(header)))?,
        );
        self.opening.1.get_or_insert(time);
        let (family, side) =
            if line.amount < 0 { ("ICDT", "CdtrAcct") } else { ("RCDT", "DbtrAcct") };
        let party = match &line.counterparties[..] {
            [only] => format!(
                "<RltdPties><{side}>{}</{side}></RltdPties>",
                self.account(&only.to_string(), "")
            ),
            _ => String::new(),
        };
        // XML has no way to write these two.
        let text =
            reference_text(&line.reference).filter(|it| !it.contains(['\u{fffe}', '\u{ffff}']));
        let text = text.map(|it| format!("<RmtInf><Ustrd>{}</Ustrd></RmtInf>", escape(it)));
        let whole_id = order_id.map(|it| format!("<AddtlTxInf>{}</AddtlTxInf>", escape(it)));
        let end_to_end = order_id.and_then(end_to_end_id).unwrap_or("NOTPROVIDED".into());
        let (money, end_to_end, snapshot) =
            (self.money(line.amount)?, escape(&end_to_end), header.number);
        let (text, whole_id) = (text.unwrap_or_default(), whole_id.unwrap_or_default());
        Ok(writeln!(
            self.entries,
            "<Ntry>{money}<Sts><Cd>BOOK</Cd></Sts><BookgDt><DtTm>{time:.3}</DtTm></BookgDt>\
             <ValDt>{}</ValDt><AcctSvcrRef>{own}</AcctSvcrRef>\
             <BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>{family}</Cd><SubFmlyCd>OTHR</SubFmlyCd></Fmly></Domn>\
             <Prtry><Cd>{kind}</Cd><Issr>Headwater</Issr></Prtry></BkTxCd>\
             <NtryDtls><TxDtls><Refs><AcctSvcrRef>{own}</AcctSvcrRef><EndToEndId>{end_to_end}</EndToEndId></Refs>\
             {money}{party}{text}{whole_id}</TxDtls></NtryDtls>\
             <AddtlNtryInf>{id} in snapshot {snapshot}</AddtlNtryInf></Ntry>",
            day(time)
        )?)
    }

    pub fn close(&mut self, ending: Ending, header: &Header, mut balance: i128) -> Result<()> {
        let Ending { holder, times: [from, to], paid_out, .. } = ending;
        let mut last_time = time_of(header);
        // The account has the same id in the next head, where it opens on 0.
        match paid_out {
            PaidOut::NotYet => {}
            PaidOut::BeforePeriod => (self.opening_balance, balance) = (0, 0),
            PaidOut::InPeriod(settlement) => {
                if balance != 0 {
                    let line = ending.payout(balance);
                    self.line(settlement, &line, None)?;
                }
                (balance, last_time) = (0, time_of(settlement));
            }
        }
        // With its sub-accounts, an account has other balances, so importers must see another.
        let scope = if let Party::Account(_) = holder.party() { " and sub-accounts" } else { "" };
        let party = &name_of(holder.party()).1;
        let (head, first, last) = (header.head, self.opening.0, header.number);
        // Importers skip an id that they know, so it covers all that was asked for.
        let mut id = format!("{head} {party}{scope} {} {first} {last}", self.unit.code);
        let mut own = Vec::from_iter(holder.own());
        own.sort();
        own.iter().for_each(|address| id += &format!(" {address}"));
        [from, to].iter().for_each(|time| id += &format!(" {}", time.unwrap_or_default()));
        id += if let PaidOut::NotYet = paid_out { "" } else { " paid out" };
        let to = to.or(last_time.max(from)).unwrap_or_else(Timestamp::now);
        let from = from.or(self.opening.1).unwrap_or(to);
        writeln!(
            self.out,
            "<Stmt><Id>{}</Id><FrToDt><FrDtTm>{from:.3}</FrDtTm><ToDtTm>{to:.3}</ToDtTm></FrToDt><Acct>{}</Acct>",
            short_id(&id),
            self.account(party, scope)
        )?;
        for (code, amount, time) in [("OPBD", self.opening_balance, from), ("CLBD", balance, to)] {
            let (money, day) = (self.money(amount)?, day(time));
            writeln!(
                self.out,
                "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp>{money}<Dt>{day}</Dt></Bal>"
            )?;
        }
        self.entries.rewind()?;
        std::io::copy(self.entries.get_mut(), &mut self.out)?;
        self.entries.get_mut().set_len(0)?;
        self.entries.rewind()?;
        Ok(writeln!(
            self.out,
            "<AddtlStmtInf>head {head}, snapshots {first} to {last}</AddtlStmtInf></Stmt>"
        )?)
    }

    pub fn finish(mut self) -> Result<()> {
        writeln!(self.out, "</BkToCstmrStmt></Document>")?;
        Ok(self.out.flush()?)
    }

    /// An address is too long for an account's id, so it is the proxy.
    fn account(&self, party: &str, scope: &str) -> String {
        let (code, currency) = (&self.unit.code, currency(&self.unit));
        let id = short_id(&format!("{party}{scope} {code}"));
        format!(
            "<Id><Othr><Id>{id}</Id></Othr></Id><Ccy>{currency}</Ccy><Nm>{code}</Nm><Prxy><Id>{party}</Id></Prxy>"
        )
    }

    fn money(&self, amount: i128) -> Result<String> {
        let (number, side) =
            (number(&self.unit, amount.unsigned_abs())?, if amount < 0 { "DBIT" } else { "CRDT" });
        Ok(format!(
            r#"<Amt Ccy="{}">{number}</Amt><CdtDbtInd>{side}</CdtDbtInd>"#,
            currency(&self.unit)
        ))
    }
}

fn currency(Unit { code, .. }: &Unit) -> &str {
    if code.len() == 3 && code.bytes().all(|it| it.is_ascii_uppercase()) {
        code
    } else {
        NO_CURRENCY
    }
}

/// It never rounds.
fn number(unit: &Unit, amount: u128) -> Result<String> {
    let mut number = unit.number(amount);
    let rest =
        number.split_off(number.len() - usize::from(unit.decimals).saturating_sub(MAX_DECIMALS));
    ensure!(
        rest.bytes().all(|it| it == b'0') && number.replace('.', "").len() <= MAX_DIGITS,
        "camt.053 has at most {MAX_DIGITS} digits and {MAX_DECIMALS} decimals, so it cannot show {}: use CSV or JSON",
        unit.show(amount)
    );
    Ok(number)
}

/// A UUID is one character too long, and fits without its hyphens.
fn end_to_end_id(id: &str) -> Option<String> {
    let is_uuid = id.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    let id = if is_uuid { id.replace('-', "") } else { id.into() };
    (id.len() <= MAX_REFERENCE_CHARS).then_some(id)
}

fn short_id(text: &str) -> String {
    hex::encode(&hash_of("camt", &text).0[..16])
}

fn day(time: Timestamp) -> String {
    format!("<Dt>{}</Dt>", time.strftime("%Y-%m-%d"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_does_not_fit_is_never_rounded_or_cut() {
        let gold = Unit { code: "GOLD".into(), decimals: 6, ..Unit::coin() };
        assert_eq!((currency(&gold), &*number(&gold, 1_250_010).unwrap()), ("XXX", "1.25001"));
        assert!(
            number(&gold, 1_250_001).is_err() && number(&Unit::coin(), u64::MAX.into()).is_err()
        );
        let uuid = end_to_end_id("550e8400-e29b-41d4-a716-446655440000");
        assert_eq!(uuid.unwrap(), "550e8400e29b41d4a716446655440000");
        assert_eq!(end_to_end_id(&"a".repeat(36)), None);
    }
}
