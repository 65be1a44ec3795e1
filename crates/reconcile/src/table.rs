//! Rows that a spreadsheet reads as they are meant, as CSV or as a workbook.

use std::fs::File;
use std::io::Write;

use anyhow::Result;
use headwater_files::first_bytes;
use headwater_format::Unit;
use jiff::Timestamp;
use rust_xlsxwriter::{Format, Workbook, Worksheet};

/// A spreadsheet rounds numbers from here on.
const INEXACT: u128 = 1_000_000_000_000_000;
const SHEET_ROWS: u32 = 1 << 20;
const CELL_CHARACTERS: usize = 32_767;
const DAY_MS: f64 = 86_400_000.0;
/// 1 January 1970, as a spreadsheet counts days.
const UNIX_EPOCH_DAY: f64 = 25_569.0;
/// Has no width and no meaning, and makes a cell text.
const WORD_JOINER: char = '\u{2060}';
/// In English, German, French, Spanish, Italian, Portuguese and Dutch.
const TRUTHS: &str = "true false wahr falsch vrai faux verdadero falso vero verdadeiro waar onwaar";
const MONTHS: &str = "january february march april may june july august september october \
    november december januar februar märz mrz mai juni juli oktober dezember janvier février mars \
    avril juin juillet août septembre octobre novembre décembre enero febrero marzo abril mayo \
    junio julio agosto septiembre octubre noviembre diciembre gennaio febbraio aprile maggio \
    giugno luglio settembre ottobre dicembre janeiro fevereiro março maio junho julho setembro \
    outubro novembro dezembro januari februari maart mrt mei augustus";
const CURRENCIES: &str = "usd eur gbp chf fr kr zł kč ft lei r rm rp rs";

pub enum Cell<'a> {
    Empty,
    Number(u64),
    Amount(i128, &'a Unit),
    Time(Timestamp),
    Text(String),
    /// Text that a stranger wrote.
    Untrusted(String),
    /// Books are joined on it, so it stays exact.
    Id(String),
}

pub enum Table<W: Write> {
    Csv(Box<csv::Writer<W>>),
    Xlsx(Box<Book>, W),
}

/// Its rows wait in temporary files.
pub struct Book {
    workbook: Workbook,
    columns: &'static [&'static str],
    /// In the last sheet.
    rows: u32,
}

impl<W: Write + Send> Table<W> {
    pub fn csv(columns: &[&str], out: W) -> Result<Self> {
        let mut out = Box::new(csv::Writer::from_writer(out));
        out.write_record(columns)?;
        Ok(Self::Csv(out))
    }

    pub fn xlsx(columns: &'static [&'static str], out: W) -> Result<Self> {
        let mut book = Book { workbook: Workbook::new(), columns, rows: 0 };
        book.add_sheet()?;
        Ok(Self::Xlsx(Box::new(book), out))
    }

    pub fn row(&mut self, cells: &[Cell]) -> Result<()> {
        match self {
            Self::Csv(out) => Ok(out.write_record(cells.iter().map(csv_text))?),
            Self::Xlsx(book, _) => book.row(cells),
        }
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::Csv(mut out) => Ok(out.flush()?),
            Self::Xlsx(mut book, mut out) => {
                book.workbook.save_to_writer(&mut out)?;
                Ok(out.flush()?)
            }
        }
    }
}

/// Whether a [`Table`] with one of these lists of columns wrote `file`, which starts with `start`.
pub fn has_columns(start: &str, file: File, lists: &[&[&str]]) -> bool {
    // A spreadsheet that saves a workbook moves these texts to another part. That file is its user's.
    let is_book = |mut book: zip::ZipArchive<File>| {
        let sheet = book.by_name("xl/worksheets/sheet1.xml").map_or(Vec::new(), first_bytes);
        let sheet = String::from_utf8_lossy(&sheet);
        let has = |name: &&str| sheet.contains(&format!("<is><t>{name}</t></is>"));
        lists.iter().any(|columns| columns.iter().all(has))
    };
    // So is one with a column of notes.
    let heading = start.trim_start_matches('\u{feff}').lines().next();
    lists.iter().any(|columns| heading == Some(&columns.join(",")))
        || zip::ZipArchive::new(file).is_ok_and(is_book)
}

impl Book {
    fn add_sheet(&mut self) -> Result<()> {
        let sheet = self.workbook.add_worksheet_with_constant_memory()?;
        sheet
            .set_column_range_width(0, self.columns.len() as u16 - 1, 23)?
            .set_freeze_panes(1, 0)?;
        sheet.write_row_with_format(
            0,
            0,
            self.columns.iter().copied(),
            &Format::new().set_bold(),
        )?;
        self.rows = 1;
        Ok(())
    }

    fn row(&mut self, cells: &[Cell]) -> Result<()> {
        if self.rows == SHEET_ROWS {
            self.add_sheet()?;
        }
        let sheet = self.workbook.worksheets_mut().last_mut().expect("it starts with one");
        (0..)
            .zip(cells)
            .try_for_each(|(column, cell)| write_cell(sheet, self.rows, column, cell))?;
        self.rows += 1;
        Ok(())
    }
}

fn write_cell(sheet: &mut Worksheet, row: u32, column: u16, cell: &Cell) -> Result<()> {
    let shown_as = |pattern: &str| Format::new().set_num_format(pattern);
    match cell {
        Cell::Empty => sheet,
        Cell::Number(number) => {
            sheet.write_number_with_format(row, column, *number as f64, &shown_as("0"))?
        }
        Cell::Amount(amount, unit) if amount.unsigned_abs() < INEXACT => {
            let number: f64 = csv_text(cell).parse()?;
            sheet.write_number_with_format(row, column, number, &shown_as(&unit.number(0u64)))?
        }
        Cell::Amount(..) => sheet.write_string(row, column, csv_text(cell))?,
        Cell::Time(time) => {
            let day = time.as_millisecond() as f64 / DAY_MS + UNIX_EPOCH_DAY;
            sheet.write_number_with_format(
                row,
                column,
                day,
                &shown_as("yyyy-mm-dd hh:mm:ss.000"),
            )?
        }
        Cell::Text(text) if text.len() > CELL_CHARACTERS => {
            sheet.write_string(row, column, "too long for a cell: use --json")?
        }
        Cell::Text(text) | Cell::Untrusted(text) | Cell::Id(text) => {
            sheet.write_string(row, column, text)?
        }
    };
    Ok(())
}

fn csv_text(cell: &Cell) -> String {
    match cell {
        Cell::Empty => String::new(),
        Cell::Number(number) => number.to_string(),
        Cell::Amount(amount, unit) => {
            format!("{}{}", if *amount < 0 { "-" } else { "" }, unit.number(amount.unsigned_abs()))
        }
        // With a fraction of a second, Excel shows only the minutes and seconds.
        Cell::Time(time) => time.strftime("%Y-%m-%d %H:%M:%S").to_string(),
        Cell::Text(text) => text.clone(),
        Cell::Id(id) if !can_run(id) => id.clone(),
        // Where the list separator is a semicolon, each of those starts a new cell.
        Cell::Untrusted(text) | Cell::Id(text) => {
            text.split(';').map(as_text).collect::<Vec<_>>().join(";")
        }
    }
}

/// Whether it could start a formula, in its own cell or the next. No id that a wallet takes can.
fn can_run(id: &str) -> bool {
    id.split([';', '\t', '\r', '\n'])
        .any(|it| !it.starts_with(|it: char| it.is_alphanumeric() || it == '?'))
}

fn as_text(text: &str) -> String {
    if may_pass_for_value(text) { format!("{WORD_JOINER}{text}") } else { text.into() }
}

/// Of all that starts with a letter, only truth values, dates and sums of money can.
fn may_pass_for_value(text: &str) -> bool {
    let text = text.to_lowercase();
    let (word, rest) = text.split_at(text.find(|c: char| !c.is_alphabetic()).unwrap_or(text.len()));
    let is_in = |list: &str| list.split(' ').any(|it| it == word);
    let is_month = word.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(word));
    match rest.trim_end() {
        _ if word.is_empty() => !text.is_empty(),
        "" => is_in(TRUTHS),
        rest => rest.contains(char::is_numeric) && (is_month || is_in(CURRENCIES)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_in_csv_is_exact_and_never_a_formula() {
        let cell = |id: &str| csv_text(&Cell::Id(id.into()));
        for id in ["550e8400-e29b-41d4-a716-446655440000", "march-0001", "0041", "true", "?"] {
            assert_eq!(cell(id), id);
        }
        assert_eq!([cell("=A1"), cell("a;-A1")], ["\u{2060}=A1", "a;\u{2060}-A1"]);
    }

    #[test]
    fn a_reference_in_csv_gets_no_visible_mark_and_never_starts_a_formula() {
        let cell = |text: &str| csv_text(&Cell::Untrusted(text.into()));
        assert_eq!(cell("März; Miete;"), "März;\u{2060} Miete;");
        assert_eq!(cell("007;@SUM(A1)"), "\u{2060}007;\u{2060}@SUM(A1)");
        for text in ["inv-2027", "March rent", "Marchetti 7", "true story"] {
            assert_eq!(cell(text), text);
        }
        let values = ["March 2027", "dec-5", "Mär 27", "TRUE", "wahr ", "EUR 5", "R5"];
        for formula in ["=1+1", "+1", "-1", " =1", "\"=1", "＝1"].into_iter().chain(values) {
            assert_eq!(cell(formula), format!("\u{2060}{formula}"));
        }
    }
}
