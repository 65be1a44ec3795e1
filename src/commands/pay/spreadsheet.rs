//! Which texts a spreadsheet takes for a value, and so saves in its own spelling.
//!
//! Only shapes count here, never words, so that it holds in every language.

use std::collections::HashSet;
use std::sync::LazyLock;

use regex::RegexSet;

use super::doubts::Doubt;
use super::sheet::Row;

/// Longer numbers are shown, and saved, with an exponent.
const MOST_DIGITS: usize = 11;

static VALUES: LazyLock<RegexSet> = LazyLock::new(|| {
    shapes(&[
        // A formula, an error, a comment or a stray quote.
        "[^LD].*|Err:D+",
        // A number, a sum of money, a date or a time, also as 1e5, 1 pm or 2027-01-31T10:00.
        "[^L]+",
        "[D.,]+[eE][-+]?D+|[^L]*D [apAP][mM]?|D+-D+-D+T[^L]+",
        // 1-Mar, 01. Okt
        "DD?G+L{3}(G+D{0,4})?",
    ])
});

/// How dates are saved with a month's name. Some names have these shapes too, such as `inv-27`.
static DATES: LazyLock<RegexSet> =
    LazyLock::new(|| shapes(&["L{1,6}G+DD", "L+G+DD?G+D{2,4}", "D{1,4}G+L+(G+D{1,4})?G*"]));

/// `L` is a letter, `D` a digit, and `G` the gap between the parts of a date.
fn shapes(all: &[&str]) -> RegexSet {
    let spell = |shape: &&str| {
        let shape = shape.replace('L', r"[A-Za-z\x80-\x{10ffff}]").replace('D', "[0-9]");
        format!("(?s)^({})$", shape.replace('G', "[-/., ]"))
    };
    RegexSet::new(all.iter().map(spell)).expect("the shapes are valid")
}

/// It errs towards yes, as spreadsheets differ by make and by country.
fn is_value(text: &str) -> bool {
    let is_plain_number = text.len() <= MOST_DIGITS
        && text.parse::<u64>().is_ok_and(|number| number.to_string() == text);
    !is_plain_number && VALUES.is_match(text)
}

/// Marks the rows that could be paid twice because a spreadsheet has rewritten their ids, or will.
/// Nothing in the id itself tells the date `okt-27` from the name `inv-27`.
pub fn doubt_ids(rows: &mut [Row]) {
    let stem = |row: &Row| row.id.trim_end_matches(|it: char| it.is_ascii_digit()).to_owned();
    // `wage-1` or `wage-100` shows that `wage-27` counts on, as a saved date would have two digits.
    let is_counter = |row: &&Row| matches!(row.id.len() - stem(row).len(), 1 | 3);
    let counters: HashSet<_> = rows.iter().filter(is_counter).map(stem).collect();
    for row in rows {
        let may_be_date = DATES.is_match(&row.id) && !counters.contains(&stem(row));
        row.doubts.extend((is_value(&row.id) || may_be_date).then_some(Doubt::RewrittenId));
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, SecretKey};

    use super::*;

    fn is_refused(ids: &[&str]) -> bool {
        let to = Address::owner_only(SecretKey::from_seed([1; 32]).public()).into();
        let row = |id: &&str| Row {
            line: 2,
            id: id.to_string(),
            to,
            amount: 1,
            reference: String::new(),
            doubts: Vec::new(),
        };
        let mut rows = Vec::from_iter(ids.iter().map(row));
        doubt_ids(&mut rows);
        rows.iter().any(|it| !it.doubts.is_empty())
    }

    #[test]
    fn numbers_dates_and_formulas_are_refused_and_names_are_not() {
        let values = "0041|+41|-41|41.0|1.10|1,000|123456789012|12e345|1E5|50%|$5|(5)|2027-01|1-2\
                      |3/4/27|2027-01-31T10:00|10:30|1 pm|1-Mar|1-mar-27|01. Okt|01.sty|1 Eki 2027\
                      |=A1|'0041|@a|# a|#REF!|Err:502";
        for id in values.split('|') {
            assert!(is_refused(&[id]), "{id}");
        }
        let names = "0|41|12345678901|pay-0041|march-1|march-0001|march-1900|march|E001|E01|a-1|1a\
                     |INV/2027/1|wage 7|2027-03-alice|550e8400-e29b-41d4-a716-446655440000";
        for id in names.split('|') {
            assert!(!is_refused(&[id]), "{id}");
        }
    }

    #[test]
    fn what_may_be_a_date_is_refused_unless_it_counts_on() {
        for id in "Mar-45|Mrz 01|sty.27|oct.-27|1.maalis|1.X|2027. okt. 1.|March 1, 2027".split('|')
        {
            assert!(is_refused(&[id]), "{id}");
        }
        assert!(!is_refused(&["wage-9", "wage-10"]) && !is_refused(&["wage-99", "wage-100"]));
    }
}
