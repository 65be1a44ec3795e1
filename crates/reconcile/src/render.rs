//! Statements as JSON or as a table, written line by line.

use std::collections::HashMap;
use std::io::Write;
use std::ops::RangeInclusive;

use anyhow::Result;
use headwater_format::{Header, TransferId, reference_text};
use headwater_store::Party;
use jiff::Timestamp;
use serde_json::{json, to_writer};

use crate::edge::Edge;
use crate::lines::Line;
use crate::statement::Basis;
use crate::table::{Cell, Table};

const COLUMNS: [&str; 12] = [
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
];

/// Stands for a payment id whose text is lost. No id of a wallet's starts with it.
const UNKNOWN_ID: &str = "?";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Csv,
    /// With a byte order mark, without which Excel does not read UTF-8.
    CsvFile,
    Xlsx,
    Json,
}

/// One or more statements: in one table, or as one line of JSON each.
pub struct Sheet<W: Write> {
    kind: Kind<W>,
    payment_ids: HashMap<TransferId, Option<String>>,
    unknown_ids: u64,
}

enum Kind<W: Write> {
    Table(Table<W>),
    Json { out: W, separator: &'static str },
}

impl<W: Write + Send> Sheet<W> {
    /// `payment_ids` are a wallet's names for the transfers that it made.
    pub fn new(
        format: Format,
        payment_ids: HashMap<TransferId, Option<String>>,
        mut out: W,
    ) -> Result<Self> {
        if format == Format::CsvFile {
            write!(out, "\u{feff}")?;
        }
        let kind = match format {
            Format::Csv | Format::CsvFile => Kind::Table(Table::csv(&COLUMNS, out)?),
            Format::Xlsx => Kind::Table(Table::xlsx(&COLUMNS, out)?),
            Format::Json => Kind::Json { out, separator: "" },
        };
        Ok(Self { kind, payment_ids, unknown_ids: 0 })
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
            Kind::Table(table) => edge_row(table, "opening", party, header, edge),
            Kind::Json { out, separator } => {
                *separator = "";
                let (head, (field, party)) = (header.head, name_of(party));
                let doubtful = json!(doubtful.as_ref().map(|it| [it.start(), it.end()]));
                let (basis, opening) = (json!(basis), json!(edge));
                write!(out, r#"{{"head":"{head}","{field}":"{party}","basis":{basis},"#)?;
                Ok(write!(out, r#""doubtful_times":{doubtful},"opening":{opening},"movements":["#)?)
            }
        }
    }

    pub(crate) fn line(&mut self, header: &Header, line: &Line, balance: i128) -> Result<()> {
        let (text, hex) = (reference_text(&line.reference), hex::encode(&line.reference));
        let payment_id = self.payment_ids.get(&line.id);
        self.unknown_ids += u64::from(payment_id == Some(&None));
        let payment_id = payment_id.map(|id| id.as_deref().unwrap_or(UNKNOWN_ID));
        match &mut self.kind {
            Kind::Table(table) => {
                let counterparties: Vec<_> =
                    line.counterparties.iter().map(ToString::to_string).collect();
                table.row(&[
                    Cell::Text(line.kind.into()),
                    Cell::Number(header.number.into()),
                    time_of(header).map_or(Cell::Empty, Cell::Time),
                    Cell::Text(line.id.to_string()),
                    Cell::Text(line.address.to_string()),
                    Cell::Text(counterparties.join(" ")),
                    Cell::Number(line.amount),
                    Cell::Number(balance),
                    text.map_or(Cell::Empty, |text| Cell::Untrusted(text.into())),
                    if hex.is_empty() { Cell::Empty } else { Cell::Text(format!("0x{hex}")) },
                    Cell::Empty,
                    payment_id.map_or(Cell::Empty, |id| Cell::Untrusted(id.into())),
                ])
            }
            Kind::Json { out, separator } => {
                out.write_all(std::mem::replace(separator, ",").as_bytes())?;
                let movement = json!({
                    "kind": line.kind,
                    "snapshot": header.number,
                    "time": time_of(header).map(|time| format!("{time:.3}")),
                    "id": line.id,
                    "address": line.address,
                    "counterparties": line.counterparties,
                    "amount": line.amount.to_string(),
                    "balance": balance.to_string(),
                    "reference": text,
                    "reference_hex": hex,
                    "payment_id": payment_id,
                });
                Ok(to_writer(out, &movement)?)
            }
        }
    }

    pub(crate) fn close(&mut self, party: Party, header: &Header, edge: Edge) -> Result<()> {
        match &mut self.kind {
            Kind::Table(table) => edge_row(table, "closing", party, header, edge),
            Kind::Json { out, .. } => Ok(writeln!(out, r#"],"closing":{}}}"#, json!(edge))?),
        }
    }

    pub fn finish(self) -> Result<()> {
        match self.kind {
            Kind::Table(table) => table.finish(),
            Kind::Json { mut out, .. } => Ok(out.flush()?),
        }
    }
}

fn name_of(party: Party) -> (&'static str, String) {
    match party {
        Party::Address(address) => ("address", address.to_string()),
        Party::Owner(owner) => ("owner", owner.to_string()),
        Party::Everyone => ("owner", "everyone".into()),
    }
}

fn edge_row(
    table: &mut Table<impl Write + Send>,
    kind: &str,
    party: Party,
    header: &Header,
    edge: Edge,
) -> Result<()> {
    table.row(&[
        Cell::Text(kind.into()),
        Cell::Number(edge.snapshot.into()),
        time_of(header).map_or(Cell::Empty, Cell::Time),
        Cell::Text(header.hash().to_string()),
        Cell::Text(name_of(party).1),
        Cell::Empty,
        Cell::Empty,
        Cell::Number(edge.balance),
        Cell::Empty,
        Cell::Empty,
        edge.proof.map_or(Cell::Empty, |proof| Cell::Text(json!(proof).to_string())),
        Cell::Empty,
    ])
}

/// None for the empty head, which has no time.
pub fn time_of(header: &Header) -> Option<Timestamp> {
    Timestamp::from_millisecond(header.time_ms.try_into().ok()?).ok().filter(|_| header.number > 0)
}
