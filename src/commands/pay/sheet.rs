//! Reading a CSV file of payments. Nothing in it is guessed at.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use headwater_format::{HeadAddress, Unit};

use super::doubts::{Doubt, Reading};
use super::{reference, spreadsheet};
use crate::commands::client;

pub const MAX_ROWS: usize = 100_000;
const SEPARATORS: [u8; 4] = *b",;\t|";
/// A title, notes or empty rows may stand above the header.
const MAX_ROWS_ABOVE_HEADER: usize = 50;
const COLUMNS: [&str; 4] = ["id", "to", "amount", "reference"];
/// A file has one asset. These columns may repeat its code.
const ASSET_COLUMNS: [&str; 2] = ["asset", "currency"];

#[derive(Debug, PartialEq, Eq)]
pub struct Row {
    pub line: usize,
    pub id: String,
    pub to: HeadAddress,
    pub amount: u64,
    pub reference: String,
    pub doubts: Vec<Doubt>,
}

pub fn total<'a>(rows: impl IntoIterator<Item = &'a Row>) -> u128 {
    rows.into_iter().map(|row| u128::from(row.amount)).sum()
}

pub fn read(text: &str, reading: &Reading, unit: &Unit) -> Result<Vec<Row>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let lines = || {
        text.split_inclusive('\n')
            .scan(0, |at, line| Some((std::mem::replace(at, *at + line.len()), line)))
    };
    let find = |(above, (at, line))| {
        let is_header = |separator: &u8| {
            records(line, *separator).next().flatten().is_some_and(|it| Header::of(&it).is_some())
        };
        Some((above, at, SEPARATORS.into_iter().find(is_header)?))
    };
    let (above, at, separator) = lines().enumerate().take(MAX_ROWS_ABOVE_HEADER).find_map(find).context(
        "it needs a header row that names the columns id, to and amount, and may name reference",
    )?;
    // A payment above the header would be left out in silence.
    let has_address = |line: &str| {
        line.split(|it: char| !it.is_alphanumeric()).any(|it| it.parse::<HeadAddress>().is_ok())
    };
    let has_cells = |line: &str| {
        line.split(SEPARATORS.map(char::from)).filter(|it| !it.trim().is_empty()).count() >= 3
    };
    if let Some(index) =
        lines().take(above).position(|(_, line)| has_address(line) && has_cells(line))
    {
        bail!("line {} looks like a payment, but stands above the header", index + 1);
    }
    read_table(&text[at..], separator, above, reading, unit)
}

fn records(text: &str, separator: u8) -> impl Iterator<Item = Option<StringRecord>> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).trim(Trim::All).delimiter(separator);
    builder.from_reader(text.as_bytes()).into_records().map(Result::ok)
}

/// `text` starts with the header, which has `above` lines above it.
fn read_table(
    text: &str,
    separator: u8,
    above: usize,
    reading: &Reading,
    unit: &Unit,
) -> Result<Vec<Row>> {
    let mut records = records(text, separator).map(|record| record.context("it is not CSV"));
    let names = records.next().context("it is empty")??;
    let header = Header::of(&names).context("it has no header")?;
    for name in COLUMNS {
        let count = names.iter().filter(|it| it.eq_ignore_ascii_case(name)).count();
        ensure!(count <= 1, "line {}: two columns are named {name}", above + 1);
    }
    // A column such as `from` or `paid` changes what its row means.
    let ignored = || reading.ignore_columns.iter().map(|it| it.trim());
    let of_asset = || ASSET_COLUMNS.into_iter().filter(|_| !unit.is_coin());
    let known = || COLUMNS.into_iter().chain(of_asset()).chain(ignored());
    let names_other_asset = |(name, cell): &(&str, &str)| {
        let is_it = |it: &str| name.eq_ignore_ascii_case(it);
        of_asset().any(is_it) && !ignored().any(is_it) && !cell.eq_ignore_ascii_case(&unit.code)
    };
    let is_unknown =
        |name: &&str| !name.is_empty() && !known().any(|it| name.eq_ignore_ascii_case(it));
    let unknown: Vec<_> = names.iter().filter(is_unknown).collect();
    ensure!(
        unknown.is_empty(),
        "line {}: the columns {unknown:?} would be ignored. Remove them, or if they have no \
         bearing on the payments, name them in --ignore-columns. A file in another asset than the \
         coin needs --asset",
        above + 1
    );
    let (mut rows, mut lines_of_ids) = (Vec::new(), HashMap::new());
    let (mut records, mut marks) = (records.peekable(), Vec::new());
    while let Some(record) = records.next() {
        let record = record?;
        // A record's position is where the one before it ended, which may be before empty lines.
        let position = record.position().context("a record has no position")?;
        let empty_lines =
            text[position.byte() as usize..].bytes().take_while(|it| *it == b'\n').count();
        let line = above + position.line() as usize + empty_lines;
        let next = records.peek().and_then(|it| it.as_ref().ok()?.position());
        let written = &text[position.byte() as usize..next.map_or(text.len(), |it| it.byte() as _)];
        ensure!(
            next.is_some() || !ends_in_quote(written, separator),
            "line {line}: a quote is not closed. The file may have been cut short: get it again"
        );
        if record.iter().all(str::is_empty) || record == names {
            continue;
        }
        if let Some((name, cell)) = names.iter().zip(&record).find(names_other_asset) {
            bail!(
                "line {line}: its {name:?} is {cell:?}, and this run pays {}. Give each asset a file \
                 of its own, and name it with --asset. If that column has no bearing on the payments, \
                 name it in --ignore-columns",
                unit.code
            );
        }
        let mut row = header.row(line, &record, unit).with_context(|| format!("line {line}"))?;
        if let Some((_, cell)) =
            names.iter().zip(&record).find(|it| it.0.is_empty() && !it.1.is_empty())
        {
            bail!("line {line}: {cell:?} is in a column with no name: name it, or remove it");
        }
        row.doubts.extend(header.may_split_amount(&record, written).then_some(Doubt::SplitAmount));
        let is_open_ended =
            !written.ends_with(['\n', '"']) && header.amount.max(header.id) + 1 == header.cells;
        row.doubts.extend(is_open_ended.then_some(Doubt::Cut));
        marks.push(decimal_mark(&record[header.amount]));
        if let Some(first) = lines_of_ids.insert(row.id.clone(), line) {
            bail!(
                "line {line}: the id {:?} is on line {first} too: give each payment its own",
                row.id
            );
        }
        ensure!(rows.len() < MAX_ROWS, "it has over {MAX_ROWS} payments: split it");
        rows.push(row);
    }
    ensure!(!rows.is_empty(), "it has no payments under its header");
    for mark in [',', '.'] {
        let Some(first) = marks.iter().position(|it| *it == Some(mark)) else { continue };
        let doubt = Doubt::OtherMark { line: rows[first].line };
        let others = rows.iter_mut().zip(&marks).filter(|it| it.1.is_some_and(|it| it != mark));
        others.for_each(|(row, _)| row.doubts.push(doubt));
    }
    spreadsheet::doubt_ids(&mut rows);
    Ok(rows)
}

/// The reader closes such a quote without a word. It shows by swallowing a line that is added.
fn ends_in_quote(record: &str, separator: u8) -> bool {
    records(&format!("{record}\nend"), separator).count() == 1
}

struct Header {
    cells: usize,
    id: usize,
    to: usize,
    amount: usize,
    reference: Option<usize>,
}

impl Header {
    fn of(names: &StringRecord) -> Option<Self> {
        let [id, to, amount, reference] =
            COLUMNS.map(|name| names.iter().position(|it| it.eq_ignore_ascii_case(name)));
        Some(Self { cells: names.len(), id: id?, to: to?, amount: amount?, reference })
    }

    /// Whether the comma on either side of the amount could be part of it, as in `1,500 dollars` or
    /// `250,17`. A row that leaves out a reference or an ignored cell then has the right number of cells.
    fn may_split_amount(&self, cells: &StringRecord, written: &str) -> bool {
        let at = self.amount;
        // An id moves into a cell that was left out beyond it, which an address would show.
        let has_room = |side: &mut dyn Iterator<Item = usize>| {
            side.take_while(|it| *it != self.to).any(|it| it != self.id)
        };
        // Quotes or another separator part two cells.
        let continues = |next: usize| {
            let tight = |text: &str| text.split_whitespace().collect::<String>();
            let rest = cells[next].trim_start_matches(|it: char| it.is_ascii_digit());
            let may_be_more = match cells[next].len() - rest.len() {
                0 => false,
                1..=3 => true,
                // Only decimals are longer, and no number follows those, as one does in `2027-03`.
                _ => !rest.contains(|it: char| it.is_ascii_digit()),
            };
            may_be_more
                && tight(written).contains(&tight(&format!(
                    "{},{}",
                    &cells[next - 1],
                    &cells[next]
                )))
        };
        (has_room(&mut (at + 1..self.cells)) && continues(at + 1))
            || (has_room(&mut (0..at).rev()) && starts_amount(&cells[at - 1]) && continues(at))
    }

    fn row(&self, line: usize, cells: &StringRecord, unit: &Unit) -> Result<Row> {
        // Or 1,500 with no quotes could pass for an amount of 1 and a reference.
        ensure!(
            cells.len() == self.cells,
            "it has {} cells, and the header has {}. A cell that holds the separator needs quotes",
            cells.len(),
            self.cells
        );
        ensure!(
            cells.iter().all(|it| !it.contains('\n') || !it.to_ascii_lowercase().contains("hw1")),
            "a quote is not closed"
        );
        let (id, to) = (&cells[self.id], &cells[self.to]);
        ensure!(
            !id.is_empty() && !to.is_empty(),
            "it has no id or no address. Remove a row that is no payment, such as a total"
        );
        // Two ids that look alike would be two payments.
        let is_plain = id.chars().all(|it| it == ' ' || it.is_ascii_graphic());
        ensure!(
            is_plain,
            "the id {id:?} has other characters than ASCII letters, digits and signs"
        );
        let is_rounded = id.contains("E+") && id.replace(',', ".").parse::<f64>().is_ok();
        ensure!(!is_rounded, "a spreadsheet has rounded the id {id:?}: format that column as text");
        let note = self.reference.map_or("", |at| &cells[at]);
        Ok(Row {
            line,
            id: id.into(),
            doubts: Vec::new(),
            to: to.parse().with_context(|| format!("the address {to:?}"))?,
            amount: amount(&cells[self.amount], unit)?,
            reference: reference(note).map_err(|why| anyhow!("the reference {note:?}: {why}"))?,
        })
    }
}

/// Digits, after at most a sign and a currency of three letters: `-$1` or `USD 1`, but not `inv-1`.
fn starts_amount(text: &str) -> bool {
    let currency = text.trim_end_matches(|it: char| it.is_ascii_digit() || " .'".contains(it));
    let letters = currency.chars().filter(|it| it.is_alphanumeric()).count();
    text.ends_with(|it: char| it.is_ascii_digit())
        && (letters == 0 || (letters <= 3 && !currency.ends_with(['-', '_', '/', '#'])))
}

/// Takes a point or a comma before an asset's decimals, unless it could stand between thousands.
fn amount(text: &str, unit: &Unit) -> Result<u64> {
    ensure!(
        !text.contains("E+"),
        "a spreadsheet may have rounded the amount {text:?}: format that column as a number"
    );
    let is_decimal = |&at: &usize| unit.decimals > 0 && !text[..at].contains(&text[at..=at]);
    let plain = match text.rfind([',', '.']).filter(is_decimal) {
        None => without_groups(text, false),
        Some(at) if text[at..].starts_with(',') && text[at + 1..].len() == 3 => None,
        Some(at) => without_groups(&text[..at], true).map(|whole| whole + "." + &text[at + 1..]),
    };
    let plain = plain.with_context(|| {
        let form = match unit.decimals {
            0 => "a whole number of the ledger's smallest unit, with digits only".into(),
            _ => format!("it like {}", unit.number(123_456_789u64)),
        };
        format!("the amount {text:?} could be read in two ways: write {form}")
    })?;
    let checked = client::amount(&plain).map_err(anyhow::Error::msg);
    checked
        .and_then(|it| client::amount_in(unit, &it))
        .with_context(|| format!("the amount {text:?}"))
}

/// The decimal mark that an amount shows its writer to use. A mark that is repeated parts thousands.
fn decimal_mark(amount: &str) -> Option<char> {
    let last = amount.chars().rfind(|it| ",.".contains(*it))?;
    let other = if last == ',' { '.' } else { ',' };
    Some(if amount.matches(last).count() == 1 { last } else { other })
}

/// Takes digits in groups of three only where the mark between them cannot be a decimal one.
fn without_groups(text: &str, is_whole_part: bool) -> Option<String> {
    let mark = text.chars().find(|it| !it.is_ascii_digit());
    let groups: Vec<_> = text.split(|it| Some(it) == mark).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    match mark {
        Some(' ' | '\'' | '\u{a0}' | '\u{202f}' | '\u{2019}') if is_grouped => {
            Some(groups.concat())
        }
        Some(',' | '.') => {
            (is_grouped && (is_whole_part || groups.len() > 2)).then(|| groups.concat())
        }
        _ => Some(text.into()),
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, SecretKey};

    use super::*;

    /// `@` stands for an address.
    fn read_with_address(text: &str) -> Result<Vec<(usize, String, u64, String)>> {
        let address = Address::owner_only(SecretKey::from_seed([1; 32]).public());
        let mut reading = Reading::default();
        reading.ignore_columns.push("name".into());
        let rows = read(&text.replace('@', &address.to_string()), &reading, &Unit::coin())?;
        reading.refuse_doubtful(&rows)?;
        Ok(rows.into_iter().map(|row| (row.line, row.id, row.amount, row.reference)).collect())
    }

    #[test]
    fn a_file_is_read_as_spreadsheets_save_it() {
        for (text, line) in [
            ("id,to,amount,reference\na,@,1500,März\n", 2),
            (
                "Payroll;;;\r\n;;;\r\n\r\nID; Amount ;Name;To;Reference\r\n;;;;\r\n\r\na;1 500;\"A; B\";@;März",
                7,
            ),
            ("sep=|\rid|to|amount|reference|\r\ra|@|\"1'500\"| März |\r", 4),
            (
                "\"Payroll\nid\tto\tamount\treference\na\t@\t01500\tMärz\nid\tto\tamount\treference\n",
                3,
            ),
        ] {
            assert_eq!(read_with_address(text).unwrap(), [(line, "a".into(), 1500, "März".into())]);
        }
        for text in ["1,234,567", "1.234.567", "1\u{a0}234\u{a0}567"] {
            assert_eq!(amount(text, &Unit::coin()).unwrap(), 1_234_567);
        }
    }

    #[test]
    fn decimals_are_read_in_any_countrys_form_that_has_one_meaning() {
        let unit =
            |decimals| Unit { asset: headwater_format::Asset(1), code: "EUR".into(), decimals };
        for text in ["1250.50", "1250,5", "1,250.50", "1.250,50", "1 250,50", "1'250.5"] {
            assert_eq!(amount(text, &unit(2)).unwrap(), 125_050, "{text}");
        }
        for text in
            ["1250", "1,250", "1.250", "1,250,000", "12,50.00", "0.00", "-1.00", "€1.00", "1.2E+3"]
        {
            assert!(amount(text, &unit(2)).is_err() && amount(text, &unit(6)).is_err(), "{text}");
        }
        assert!(amount("1,250", &unit(3)).is_err());
        let error = read_with_address("id,to,amount,Asset\na,@,5,EUR\n").unwrap_err().to_string();
        assert!(error.contains("--asset"), "{error}");
    }

    #[test]
    fn a_file_has_one_decimal_mark() {
        let unit = Unit { asset: headwater_format::Asset(1), code: "KWD".into(), decimals: 3 };
        let (to, reading) =
            (Address::owner_only(SecretKey::from_seed([1; 32]).public()), Reading::default());
        for (first, second, is_good) in
            [("236,48", "1.000", false), ("236,48", "1.000,0", true), ("1,236.48", "1.000", true)]
        {
            let text = format!("id;to;amount\na;{to};{first}\nb;{to};{second}\n");
            let rows = read(&text, &reading, &unit).unwrap();
            for unpaid in &rows {
                assert_eq!(reading.refuse_doubtful([unpaid]).is_ok(), is_good, "{text}");
            }
        }
    }

    #[test]
    fn an_amount_is_not_split_into_a_cell_that_its_row_left_out() {
        for (columns, row) in [
            ("id,to,reference,amount", "a,@,1,500"),
            ("id,to,reference,amount", "a,@,-$1,500"),
            ("id,to,name,amount,reference", "a,@,12,500,rent"),
            ("id,to,amount,reference", "a,@,1,500.00"),
            ("id,to,amount,reference", "a,@,1,500 €"),
            ("id,to,amount,reference", "a,@,1,500\u{a0}€"),
            ("id,to,amount,reference", "a,@,1,500 EUR"),
            ("id,to,reference,amount", "a,@,USD 1,500"),
            ("id,to,reference,amount", "a,@,R$1,500"),
            ("id,to,reference,amount", "a,@,Rs. 1,500"),
            ("id,to,reference,amount", "a,@,Rs.1,500"),
            ("id,to,reference,amount", "a,@,A$1,500"),
            ("id,to,reference,amount", "a,@,C$1,500"),
            ("id,to,amount,reference", "a,@,1,500 eur"),
            ("to,reference,id,amount", "@,a,1,500"),
            ("id,to,amount,name", "a,@,1,500"),
            ("id,to,amount,reference", "a,@,1,500 dollars"),
            ("id,to,amount,reference", "a, @, 1, 500"),
            ("id,to,amount,reference", "a,@,250,17"),
            ("id,to,amount,reference", "a,@,250,1700"),
            ("id,to,reference,amount", "a,@,250,1700"),
            ("id,to,amount,reference", "a,@,1250,5 zł"),
            ("id,to,reference,amount", "a,@,kr 1 250,17"),
            ("id,to,reference,amount", "a,@,1042,50"),
            ("id,to,amount,name,reference", "a,@,1,50,000"),
            ("to,amount,id,reference", "@,1,500,a"),
            ("name,id,to,amount,reference", "\"A\nB\",a,@,1,500"),
        ] {
            let read = read_with_address(&format!("{columns}\n{row}\n"));
            assert!(read.is_err_and(|it| it.to_string().contains("a comma in it")), "{row}");
        }
        for (columns, row) in [
            ("id,to,reference,amount", "a,@,\"1\",500"),
            ("id,to,reference,amount", "a,@,invoice 7,500"),
            ("id,to,reference,amount", "a,@,INV-7,500"),
            ("id,to,reference,amount", "a,@,,500"),
            ("id,to,amount,reference", "a,@,\"500\",17"),
            ("id,to,amount,name", "a,@,500,\"100\""),
            ("id,to,amount,name", "a,@,500,2027-03 rent"),
            ("to,id,amount,reference", "@,1,500,rent"),
            ("amount,id,to,reference", "500,101,@,rent"),
            ("to,amount,id", "@,500,101"),
            ("id;to;amount;reference", "a;@;500;100"),
            ("id,to,name,amount", "a,@,7,\"500\""),
        ] {
            let rows = read_with_address(&format!("{columns}\n{row}\n")).unwrap();
            assert_eq!(rows[0].2, 500, "{row}");
        }
    }

    #[test]
    fn a_doubtful_line_is_refused_by_its_number() {
        for (row, complaint) in [
            ("b,@,1.500,", "two ways"),
            ("b,@,\"1,500\",", "two ways"),
            ("b,@,15.00,", "two ways"),
            ("b,@,\"1,234.567\",", "two ways"),
            ("b,@,1.5E+10,", "rounded"),
            ("b\u{200b},@,5,", "ASCII"),
            ("b,@,1,500,", "5 cells"),
            ("b,@,15 00,", "whole number"),
            ("b,@,-5,", "whole number"),
            ("b,@,0,", "whole number"),
            ("b,@,,", "whole number"),
            ("a,@,5,", "on line 2 too"),
            (",,5,", "no id"),
            ("1.23457E+11,@,5,", "rounded"),
            ("0041,@,5,", "--literal-ids"),
            ("b,hw1x,5,", "address"),
            ("01. Okt,@,5,", "go back to the file as it was"),
            ("# b,@,5,", "a comment"),
            ("#REF!,@,5,", "a comment"),
            ("b,@,1,500", "a comma in it"),
            ("b,@,5,\"rent\nc,HW1Q,5,", "not closed"),
            ("b,@,5,\"rent\nc,@,5,", "not closed"),
            ("b,@,5,\"rent\nc,@,5,\"", "not closed"),
            ("b,@,5,\"re", "cut short"),
            ("b,@,5,\"a \"\"b\"\"", "cut short"),
            ("\"", "cut short"),
        ] {
            let error = read_with_address(&format!("id,to,amount,reference\na,@,5,\n\n{row}\n"))
                .unwrap_err();
            let error = format!("{error:#}");
            assert!(error.starts_with("line 4: ") && error.contains(complaint), "{row}: {error}");
        }
        for (text, complaint) in [
            ("a,@,5\n", "header row"),
            ("id,to,amount\na,@,25", "line 2 has no line break"),
            ("to,amount,id\n@,25,wa", "line 2 has no line break"),
            ("id,to,amount\na,@,\"25", "line 2: a quote is not closed"),
            ("a,@,5\nid,to,amount\nb,@,5", "line 1 looks"),
            ("a;@;5\nid,to,amount\nb,@,5", "line 1 looks"),
            (
                "id,to,amount,Currency,name,from\na,@,5,EUR,,",
                r#"line 1: the columns ["Currency", "from"]"#,
            ),
            ("id,to,amount,\na,@,5,\nb,@,5,paid", "line 3: \"paid\" is in a column with no name"),
        ] {
            assert!(read_with_address(text).unwrap_err().to_string().contains(complaint));
        }
    }
}
