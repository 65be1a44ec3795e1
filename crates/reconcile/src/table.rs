//! Rows that a spreadsheet reads as they are meant, as CSV or as a workbook.

use std::io::Write;

use anyhow::Result;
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

pub enum Cell {
    Empty,
    Number(i128),
    Time(Timestamp),
    Text(String),
    /// Text that a stranger wrote.
    Untrusted(String),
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
    let shown_as = |pattern| Format::new().set_num_format(pattern);
    match cell {
        Cell::Empty => sheet,
        Cell::Number(number) if number.unsigned_abs() < INEXACT => {
            sheet.write_number_with_format(row, column, *number as f64, &shown_as("0"))?
        }
        Cell::Number(number) => sheet.write_string(row, column, number.to_string())?,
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
        Cell::Text(text) | Cell::Untrusted(text) => sheet.write_string(row, column, text)?,
    };
    Ok(())
}

fn csv_text(cell: &Cell) -> String {
    match cell {
        Cell::Empty => String::new(),
        Cell::Number(number) => number.to_string(),
        // With a fraction of a second, Excel shows only the minutes and seconds.
        Cell::Time(time) => time.strftime("%Y-%m-%d %H:%M:%S").to_string(),
        Cell::Text(text) => text.clone(),
        // Where the list separator is a semicolon, each of those starts a new cell.
        Cell::Untrusted(text) => text.split(';').map(as_text).collect::<Vec<_>>().join(";"),
    }
}

/// No formula or number starts with a letter.
fn as_text(text: &str) -> String {
    match text.chars().next().is_none_or(char::is_alphabetic) {
        true => text.into(),
        false => format!("{WORD_JOINER}{text}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_in_csv_gets_no_visible_mark_and_never_starts_a_formula() {
        let cell = |text: &str| csv_text(&Cell::Untrusted(text.into()));
        assert_eq!(cell("März; Miete;"), "März;\u{2060} Miete;");
        assert_eq!(cell("007;@SUM(A1)"), "\u{2060}007;\u{2060}@SUM(A1)");
        for formula in ["=1+1", "+1", "-1", " =1", "\"=1", "＝1"] {
            assert_eq!(cell(formula), format!("\u{2060}{formula}"));
        }
    }
}
