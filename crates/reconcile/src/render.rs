//! A statement as CSV or JSON, written line by line.

use std::io::Write;

use anyhow::Result;
use headwater_format::Header;
use headwater_store::Party;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::{json, to_writer};

use crate::{lines::Line, source::Backing, statement::Basis};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Csv,
    Json,
}

/// The opening or closing balance.
pub struct Edge<'a> {
    header: &'a Header,
    balance: i128,
    backing: Option<&'a Backing>,
}

pub enum Sheet<W: Write> {
    Csv { out: Box<csv::Writer<W>>, party: String },
    Json { out: W, separator: &'static str },
}

#[derive(Default, Serialize)]
struct Row {
    kind: &'static str,
    snapshot: u64,
    time: Option<String>,
    id: String,
    address: String,
    counterparty: String,
    amount: Option<String>,
    balance: String,
    reference: String,
    reference_hex: String,
    proof: Option<String>,
}

impl<W: Write> Sheet<W> {
    pub fn open(
        format: Format,
        mut out: W,
        party: Party,
        basis: Basis,
        edge: Edge,
    ) -> Result<Self> {
        let (field, party) = match party {
            Party::Address(address) => ("address", address.to_string()),
            Party::Owner(owner) => ("owner", owner.to_string()),
            Party::Everyone => ("owner", "everyone".into()),
        };
        if format == Format::Csv {
            let mut out = Box::new(csv::Writer::from_writer(out));
            out.serialize(edge.row("opening", &party)?)?;
            return Ok(Self::Csv { out, party });
        }
        let (head, basis, opening) = (edge.header.head, json!(basis), edge.json());
        write!(
            out,
            r#"{{"head":"{head}","{field}":"{party}","basis":{basis},"opening":{opening},"movements":["#
        )?;
        Ok(Self::Json { out, separator: "" })
    }

    pub fn line(&mut self, header: &Header, line: &Line, balance: i128) -> Result<()> {
        let (text, hex) = (text_of(&line.reference), hex::encode(&line.reference));
        match self {
            Self::Csv { out, .. } => out.serialize(Row {
                kind: line.kind,
                snapshot: header.number,
                time: time_of(header),
                id: line.id.to_string(),
                address: line.address.to_string(),
                counterparty: line
                    .counterparties
                    .iter()
                    .map(ToString::to_string)
                    .collect::<Vec<_>>()
                    .join(" "),
                amount: Some(line.amount.to_string()),
                balance: balance.to_string(),
                reference: text.map(as_cell).unwrap_or_default(),
                reference_hex: if hex.is_empty() { hex } else { format!("0x{hex}") },
                proof: None,
            })?,
            Self::Json { out, separator } => {
                out.write_all(std::mem::replace(separator, ",").as_bytes())?;
                let movement = json!({
                    "kind": line.kind,
                    "snapshot": header.number,
                    "time": time_of(header),
                    "id": line.id,
                    "address": line.address,
                    "counterparties": line.counterparties,
                    "amount": line.amount.to_string(),
                    "balance": balance.to_string(),
                    "reference": text,
                    "reference_hex": hex,
                });
                to_writer(out, &movement)?;
            }
        }
        Ok(())
    }

    pub fn close(self, edge: Edge) -> Result<()> {
        match self {
            Self::Csv { mut out, party } => {
                out.serialize(edge.row("closing", &party)?)?;
                Ok(out.flush()?)
            }
            Self::Json { mut out, .. } => {
                writeln!(out, r#"],"closing":{}}}"#, edge.json())?;
                Ok(out.flush()?)
            }
        }
    }
}

impl<'a> Edge<'a> {
    pub fn new(header: &'a Header, balance: i128, backing: &'a Option<Backing>) -> Self {
        Self { header, balance, backing: backing.as_ref() }
    }

    fn json(&self) -> serde_json::Value {
        json!({
            "snapshot": self.header.number,
            "time": time_of(self.header),
            "balance": self.balance.to_string(),
            "proof": self.backing,
        })
    }

    fn row(&self, kind: &'static str, party: &str) -> Result<Row> {
        Ok(Row {
            kind,
            snapshot: self.header.number,
            time: time_of(self.header),
            id: self.header.hash().to_string(),
            address: party.into(),
            balance: self.balance.to_string(),
            proof: self.backing.map(serde_json::to_string).transpose()?,
            ..Row::default()
        })
    }
}

/// None for the empty head, which has no time.
fn time_of(header: &Header) -> Option<String> {
    let time = Timestamp::from_millisecond(header.time_ms.try_into().ok()?).ok()?;
    (header.number > 0).then(|| format!("{time:.3}"))
}

fn text_of(reference: &[u8]) -> Option<&str> {
    str::from_utf8(reference)
        .ok()
        .filter(|text| !text.is_empty() && !text.contains(char::is_control))
}

/// A stranger wrote this text. After an apostrophe a spreadsheet takes it for neither a formula
/// nor a number. Where the list separator is a semicolon, each of those starts a new cell.
fn as_cell(text: &str) -> String {
    format!("'{}", text.replace(';', ";'"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_reference_starts_a_cell_with_a_formula() {
        let cell = |reference: &[u8]| text_of(reference).map(as_cell);
        assert_eq!(cell(b"=1+1").unwrap(), "'=1+1");
        assert_eq!(cell(b"007;@SUM(A1)").unwrap(), "'007;'@SUM(A1)");
        for not_text in [&b"a\t=1"[..], b"a\n=1", b"\xff", b""] {
            assert_eq!(cell(not_text), None);
        }
    }
}
