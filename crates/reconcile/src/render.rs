//! Statements as JSON, camt.053 or a table, written line by line.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::ops::RangeInclusive;

use anyhow::Result;
use headwater_files::first_bytes;
use headwater_format::{Header, TransferId, Unit, reference_text};
use headwater_store::Party;
use jiff::Timestamp;
use serde_json::{json, to_writer};

use crate::camt::{self, Camt};
use crate::edge::Edge;
use crate::ending::{Ending, PaidOut};
use crate::holder::Holding;
use crate::lines::Line;
use crate::statement::Basis;
use crate::table::{Cell, Table, has_columns};

const COLUMNS: [&str; 15] = [
    "kind",
    "snapshot",
    "time",
    "id",
    "address",
    "counterparty",
    "amount",
    "balance",
    "reference",
    "reference_hex",
    "proof",
    "payment_id",
    "others_amount",
    "others_balance",
    "asset",
];
/// Statements of the coin name no asset.
const COIN_COLUMNS: usize = 14;
/// Releases up to 0.7.0 had only these.
const OLD_COLUMNS: usize = 12;

/// Stands for a payment id whose text is lost. No id of a wallet's starts with it.
const UNKNOWN_ID: &str = "?";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Csv,
    /// With a byte order mark, without which Excel does not read UTF-8.
    CsvFile,
    Xlsx,
    Json,
    Camt,
}

/// Whether a [`Sheet`] wrote this file, in any format.
pub fn is_statement(file: File) -> bool {
    let start = String::from_utf8_lossy(&first_bytes(&file)).into_owned();
    let is_json = start.starts_with(r#"{"head":""#) && start.contains(r#"","basis":""#);
    is_json
        || start.starts_with(camt::START)
        || has_columns(&start, file, &[&COLUMNS, &COLUMNS[..COIN_COLUMNS], &COLUMNS[..OLD_COLUMNS]])
}

/// One or more statements: in one table, or as one line of JSON each.
pub struct Sheet<W: Write> {
    kind: Kind<W>,
    payment_ids: HashMap<(TransferId, usize), Option<String>>,
    unknown_ids: u64,
    unit: Unit,
}

enum Kind<W: Write> {
    Table(Table<W>),
    Camt(Box<Camt<W>>),
    Json { out: W, separator: &'static str },
}

impl<W: Write + Send> Sheet<W> {
    /// `payment_ids` are a wallet's names for the transfers that it made, by [`Line::place`].
    pub fn new(
        format: Format,
        unit: Unit,
        payment_ids: HashMap<(TransferId, usize), Option<String>>,
        mut out: W,
    ) -> Result<Self> {
        if format == Format::CsvFile {
            write!(out, "\u{feff}")?;
        }
        let columns = if unit.is_coin() { &COLUMNS[..COIN_COLUMNS] } else { &COLUMNS };
        let kind = match format {
            Format::Csv | Format::CsvFile => Kind::Table(Table::csv(columns, out)?),
            Format::Xlsx => Kind::Table(Table::xlsx(columns, out)?),
            Format::Camt => Kind::Camt(Camt::new(unit.clone(), out)?.into()),
            Format::Json => Kind::Json { out, separator: "" },
        };
        Ok(Self { kind, payment_ids, unknown_ids: 0, unit })
    }

    /// How many lines so far are for a payment whose id the wallet cannot tell.
    pub fn unknown_ids(&self) -> u64 {
        self.unknown_ids
    }

    pub(crate) fn open(
        &mut self,
        party: Party,
        basis: Basis,
        doubtful: &Option<RangeInclusive<u64>>,
        header: &Header,
        edge: Edge,
    ) -> Result<()> {
        match &mut self.kind {
            Kind::Table(table) => edge_row(table, &self.unit, "opening", party, header, edge),
            Kind::Camt(camt) => {
                camt.open(header, edge.balance);
                Ok(())
            }
            Kind::Json { out, separator } => {
                *separator = "";
                let (head, (field, party)) = (header.head, name_of(party));
                let doubtful = json!(doubtful.as_ref().map(|it| [it.start(), it.end()]));
                let (basis, opening) = (json!(basis), json!(edge));
                write!(out, r#"{{"head":"{head}","{field}":"{party}","basis":{basis},"#)?;
                if !self.unit.is_coin() {
                    write!(out, r#""unit":{},"#, json!(self.unit))?;
                }
                Ok(write!(out, r#""doubtful_times":{doubtful},"opening":{opening},"movements":["#)?)
            }
        }
    }

    pub(crate) fn line(
        &mut self,
        header: &Header,
        line: &Line,
        is_own: bool,
        balance: Holding,
    ) -> Result<()> {
        let mut amount = Holding::default();
        amount.add(is_own, line.amount);
        self.write_line(header, line, is_own, amount, balance)
    }

    fn write_line(
        &mut self,
        header: &Header,
        line: &Line,
        is_own: bool,
        amount: Holding,
        balance: Holding,
    ) -> Result<()> {
        // So that no reader of `kind` or `amount` credits what others can take back.
        let kind = if is_own { line.kind.into() } else { format!("others_{}", line.kind) };
        let (text, hex) = (reference_text(&line.reference), hex::encode(&line.reference));
        let payment_id =
            self.payment_ids.get(&(line.id, line.place)).filter(|_| !line.is_by_other_side);
        self.unknown_ids += u64::from(payment_id == Some(&None));
        let known_id = payment_id.and_then(|id| id.as_deref());
        let payment_id = payment_id.map(|id| id.as_deref().unwrap_or(UNKNOWN_ID));
        match &mut self.kind {
            Kind::Camt(camt) if is_own => camt.line(header, line, known_id),
            Kind::Camt(_) => Ok(()),
            Kind::Table(table) => {
                let counterparties: Vec<_> =
                    line.counterparties.iter().map(ToString::to_string).collect();
                let money = |amount| Cell::Amount(amount, &self.unit);
                row(
                    table,
                    &self.unit,
                    vec![
                        Cell::Text(kind),
                        Cell::Number(header.number),
                        time_of(header).map_or(Cell::Empty, Cell::Time),
                        Cell::Text(line.id.to_string()),
                        Cell::Text(line.address.to_string()),
                        Cell::Text(counterparties.join(" ")),
                        money(amount.own),
                        money(balance.own),
                        text.map_or(Cell::Empty, |text| Cell::Untrusted(text.into())),
                        if hex.is_empty() { Cell::Empty } else { Cell::Text(format!("0x{hex}")) },
                        Cell::Empty,
                        payment_id.map_or(Cell::Empty, |id| Cell::Id(id.into())),
                        money(amount.others),
                        money(balance.others),
                    ],
                )
            }
            Kind::Json { out, separator } => {
                out.write_all(std::mem::replace(separator, ",").as_bytes())?;
                let movement = json!({
                    "kind": kind,
                    "snapshot": header.number,
                    "time": time_of(header).map(|time| format!("{time:.3}")),
                    "id": line.id,
                    "address": line.address,
                    "counterparties": line.counterparties,
                    "amount": amount.own.to_string(),
                    "balance": balance.own.to_string(),
                    "others_amount": amount.others.to_string(),
                    "others_balance": balance.others.to_string(),
                    "reference": text,
                    "reference_hex": hex,
                    "payment_id": payment_id,
                });
                Ok(to_writer(out, &movement)?)
            }
        }
    }

    /// The payout follows the closing balance, which is the one that the members signed.
    pub(crate) fn close(&mut self, ending: Ending, header: &Header, edge: Edge) -> Result<()> {
        let (party, others) = (ending.holder.party(), -edge.others_balance);
        let line = ending.payout(edge.balance);
        let settlement = match ending.paid_out {
            PaidOut::InPeriod(settlement) if (line.amount, others) != (0, 0) => Some(settlement),
            _ => None,
        };
        match &mut self.kind {
            Kind::Table(table) => edge_row(table, &self.unit, "closing", party, header, edge)?,
            Kind::Camt(camt) => return camt.close(ending, header, edge.balance),
            Kind::Json { out, separator } => {
                write!(out, r#"],"closing":{}"#, json!(edge))?;
                *separator = r#","paid_out":"#;
            }
        }
        if let Some(settlement) = settlement {
            let amount = Holding { own: line.amount, others };
            self.write_line(settlement, &line, true, amount, Holding::default())?;
        }
        match &mut self.kind {
            Kind::Json { out, .. } => Ok(writeln!(out, "}}")?),
            _ => Ok(()),
        }
    }

    pub fn finish(self) -> Result<()> {
        match self.kind {
            Kind::Table(table) => table.finish(),
            Kind::Camt(camt) => camt.finish(),
            Kind::Json { mut out, .. } => Ok(out.flush()?),
        }
    }
}

pub(crate) fn name_of(party: Party) -> (&'static str, String) {
    match party {
        Party::Address(address) => ("address", address.to_string()),
        Party::Account(account) => ("account", account.to_string()),
        Party::Owner(owner) => ("owner", owner.to_string()),
        Party::Everyone => ("owner", "everyone".into()),
    }
}

fn row(table: &mut Table<impl Write + Send>, unit: &Unit, mut cells: Vec<Cell>) -> Result<()> {
    cells.extend(unit.unless_coin().map(|unit| Cell::Text(unit.code)));
    table.row(&cells)
}

fn edge_row(
    table: &mut Table<impl Write + Send>,
    unit: &Unit,
    kind: &str,
    party: Party,
    header: &Header,
    edge: Edge,
) -> Result<()> {
    let money = |amount| Cell::Amount(amount, unit);
    row(
        table,
        unit,
        vec![
            Cell::Text(kind.into()),
            Cell::Number(edge.snapshot),
            time_of(header).map_or(Cell::Empty, Cell::Time),
            Cell::Text(header.hash().to_string()),
            Cell::Text(name_of(party).1),
            Cell::Empty,
            Cell::Empty,
            money(edge.balance),
            Cell::Empty,
            Cell::Empty,
            edge.proof.map_or(Cell::Empty, |proof| Cell::Text(json!(proof).to_string())),
            Cell::Empty,
            Cell::Empty,
            money(edge.others_balance),
        ],
    )
}

/// None for the empty head, which has no time.
pub fn time_of(header: &Header) -> Option<Timestamp> {
    Timestamp::from_millisecond(header.time_ms.try_into().ok()?).ok().filter(|_| header.number > 0)
}

#[cfg(test)]
mod tests {
    use headwater_format::*;

    use super::{Edge, Ending, Format, Line, PaidOut, Party, Sheet};
    use crate::Holder;
    use crate::lines::lines;

    fn header() -> Header {
        let (ledger, nonce, terms, members) = Default::default();
        Header::first(&Manifest::new(ledger, nonce, terms, members))
    }

    /// With a wallet that calls that transfer `decline-1`, and has lost the id of its second order.
    fn written(
        format: Format,
        id: TransferId,
        write: impl FnOnce(&mut Sheet<&mut Vec<u8>>),
    ) -> String {
        let (mut bytes, ids) = (Vec::new(), [((id, 0), Some("decline-1".into())), ((id, 1), None)]);
        write(&mut Sheet::new(format, Unit::coin(), ids.into(), &mut bytes).unwrap());
        String::from_utf8(bytes).unwrap()
    }

    #[test]
    fn an_account_with_its_sub_accounts_has_ids_of_its_own_in_camt() {
        let account = Address::owner_only(PublicKey([9; 32]));
        let [alone, whole] = [Holder::address(account), Holder::account(account)].map(|holder| {
            let ending = Ending {
                holder: &holder,
                times: [None; 2],
                paid_out: PaidOut::NotYet,
                is_of_member: true,
                life: header().head,
            };
            let edge = Edge::new(&header(), None, None, Asset::COIN, <_>::default());
            written(Format::Camt, <_>::default(), |sheet| {
                sheet.close(ending, &header(), edge).unwrap()
            })
        });
        for tag in ["<Stmt><Id>", "<Othr><Id>"] {
            let [alone, whole] = [&alone, &whole].map(|it| &it.split_once(tag).unwrap().1[..32]);
            assert_ne!(alone, whole, "{tag}");
        }
    }

    fn camt_of(lines: &[Line], ending: Ending) -> String {
        written(Format::Camt, <_>::default(), |sheet| {
            let later = Header { number: 1, ..header() };
            lines.iter().for_each(|it| sheet.line(&later, it, true, <_>::default()).unwrap());
            let edge = Edge::new(&header(), None, None, Asset::COIN, <_>::default());
            sheet.close(ending, &header(), edge).unwrap()
        })
    }

    fn last_of<'a>(xml: &'a str, tag: &str) -> &'a str {
        xml.rsplit_once(tag).unwrap().1.split_once('<').unwrap().0
    }

    #[test]
    fn a_camt_line_has_one_name_whatever_else_is_listed_and_no_made_up_order_id() {
        let [payer, payee] = [8, 9].map(|it| Address::owner_only(PublicKey([it; 32])));
        let line = |at| Line { place: 1, ..Line::of_payout(<_>::default(), Party::Address(at), 3) };
        let holder = Holder::address(payee);
        let ending = Ending {
            holder: &holder,
            times: [None; 2],
            paid_out: PaidOut::NotYet,
            is_of_member: true,
            life: header().head,
        };
        let alone = camt_of(&[line(payee)], ending);
        let with_payer = camt_of(&[line(payer), line(payee)], ending);
        assert_eq!(last_of(&alone, "<AcctSvcrRef>"), last_of(&with_payer, "<AcctSvcrRef>"));
        assert_eq!(last_of(&alone, "<EndToEndId>"), "NOTPROVIDED");
    }

    #[test]
    fn quiet_periods_have_their_own_dates_and_ids_in_camt() {
        let holder = Holder::address(Address::owner_only(PublicKey([9; 32])));
        let start = |month| format!("2027-0{month}-01T00:00:00.000Z");
        let [first, second] = [1, 2].map(|month| {
            let times = [month, month + 1].map(|it| start(it).parse().ok());
            camt_of(
                &[],
                Ending {
                    holder: &holder,
                    times,
                    paid_out: PaidOut::NotYet,
                    is_of_member: true,
                    life: header().head,
                },
            )
        });
        assert_eq!(["<FrDtTm>", "<ToDtTm>"].map(|tag| last_of(&second, tag)), [2, 3].map(start));
        assert_ne!(last_of(&first, "<Stmt><Id>"), last_of(&second, "<Stmt><Id>"));
    }

    #[test]
    fn a_returned_offer_has_an_orders_id_only_if_its_maker_took_it_back() {
        let [maker, taker] = [8, 9].map(|it| Address::owner_only(PublicKey([it; 32])));
        let is_named = |by| {
            let (entry, (id, input)) = (Entry::new(5, maker), Default::default());
            let offer =
                Offer { taker, price: Some(Price { asset: Asset(1), amount: 1 }), until: None };
            let body = Link::new(by, by, vec![]).into_body(
                header().head,
                id,
                vec![input],
                vec![entry.into()],
            );
            let debits = vec![Debit { entry, offer: Some((input, offer).into()) }];
            let transfer = body.sign([]);
            let transfers = vec![AppliedTransfer { position: 0, transfer, debits }];
            let round =
                AppliedRound { header: header(), certificate: None, events: vec![], transfers };
            let [line] = &lines(&[round], Party::Address(maker), Asset::COIN)[..] else {
                panic!("one line")
            };
            written(Format::Json, line.id, |sheet| {
                sheet.line(&header(), line, true, <_>::default()).unwrap()
            })
            .contains("decline-1")
        };
        assert_eq!([maker, taker].map(is_named), [true, false]);
    }
}
