//! Which texts a spreadsheet takes for a value, and so saves in its own spelling.

use std::sync::LazyLock;

use regex::bytes::RegexSet;

const MONTH: &str = "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?\
                     |sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)";
/// As German, Dutch, Nordic, French, Italian, Spanish and Portuguese spreadsheets shorten them.
const OTHER_MONTH: &str = "(mrz|mrt|mai|mei|maj|okt|dez|des|janv|mars|avr|juin|juil|gen|mag|giu|lug\
                           |ago|set|ott|dic|ene|abr|fev|out)";
/// A day, a short year or a year that a spreadsheet's calendar has.
const DATE_PART: &str = r"(\d\d?|19\d\d|[2-9]\d\d\d)";
/// Longer numbers are shown, and saved, with an exponent.
const MOST_DIGITS: usize = 11;

static VALUES: LazyLock<RegexSet> = LazyLock::new(|| {
    let (month, part, gap) = (MONTH, DATE_PART, "[-/., ]*");
    let forms: [&str; 9] = [
        // A formula, or the sign that text follows.
        "[-+=@'].*",
        // A number, a sum of money, a date or a time, as any country writes it.
        r"[$(.,]*\d[-\d .,:/%$()]*",
        r"[\d.,]+e[-+]?\d+",
        r"[-\d/.: ]*\d [ap]m?",
        r"\d+-\d+-\d+t[\d:.]+",
        &format!("({part}{gap})?{month}{gap}{part}([-/., ]+{part})?"),
        &format!("{part}{gap}{month}"),
        // Only as they save a date, which stops a file that has been rewritten.
        &format!(r"\d\d?[-/. ]+{OTHER_MONTH}\.?([-/ ]{part})?|{OTHER_MONTH}\.? {part}"),
        "true|false",
    ];
    RegexSet::new(forms.map(|form| format!("(?i-u)^({form})$"))).expect("the forms are valid")
});

/// It errs towards yes, as spreadsheets differ by make and by country.
pub fn would_rewrite(text: &str) -> bool {
    let is_plain_number = text.len() <= MOST_DIGITS
        && text.parse::<u64>().is_ok_and(|number| number.to_string() == text);
    !is_plain_number && !is_numbered_month(text) && VALUES.is_match(text.as_bytes())
}

/// Such as `march-1`. No spreadsheet writes a date so, and each way in which one does is refused.
/// So a file in which this has been rewritten pays nothing.
fn is_numbered_month(text: &str) -> bool {
    const MONTHS: &str =
        "january february march april may june july august september october november december";
    text.split_once('-').is_some_and(|(name, number)| {
        MONTHS.split(' ').any(|month| month == name) && number.parse::<u8>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_dates_and_formulas_are_rewritten_and_names_are_not() {
        let rewritten = "0041|+41|-41|41.0|1.10|1,000|123456789012|12e345|1E5|50%|$5|(5)|2027-01|1-2\
                         |3/4/27|2027-01-31T10:00|10:30|1 pm|Mar-45|MAR1|1-Mar|1-mar-27|Sept 2027\
                         |March 1, 2027|true|=A1|'0041|@a";
        for text in rewritten.split('|') {
            assert!(would_rewrite(text), "{text}");
        }
        let kept = "0|41|12345678901|pay-0041|march-1|march-0001|march|marchetti-1|E001|a-1|1a|INV/2027/1\
                    |wage 7|2027-03-alice|550e8400-e29b-41d4-a716-446655440000";
        for text in kept.split('|') {
            assert!(!would_rewrite(text), "{text}");
        }
    }
}
