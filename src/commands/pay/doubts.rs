//! Rows that may not say what their writer meant. One refuses the whole file, unless the account's
//! book has its id: it then repeats a payment, or is in conflict with one.

use anyhow::{Result, bail};
use headwater_wallet::Mistake;

use super::sheet::Row;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// A comma beside the amount may be part of it.
    SplitAmount,
    /// The file ends in its amount or its id.
    Cut,
    /// That line gives a point or a comma the other meaning.
    OtherMark {
        line: usize,
    },
    RewrittenId,
    Mistake(Mistake),
}

/// What the user vouches for.
#[derive(Default, clap::Args)]
pub struct Reading {
    /// Other columns of that file, which have no bearing on its payments.
    #[arg(
        long,
        value_name = "NAME,…",
        value_delimiter = ',',
        requires = "csv",
        conflicts_with = "to"
    )]
    pub ignore_columns: Vec<String>,
    /// Take ids that a spreadsheet would rewrite, such as 0041. Only for a file that none ever saves.
    #[arg(long, requires = "csv", conflicts_with = "to")]
    literal_ids: bool,
    /// Take amounts beside cells that start or end with digits. Only if no amount has a comma in it.
    #[arg(long, requires = "csv", conflicts_with = "to")]
    plain_amounts: bool,
    /// Also pay rows with the payee, amount and reference of an earlier payment that had another id.
    #[arg(long, requires = "csv", conflicts_with = "to")]
    pub allow_repeats: bool,
}

impl Reading {
    pub fn refuse_doubtful<'a>(&self, rows: impl IntoIterator<Item = &'a Row>) -> Result<()> {
        for Row { line, id, doubts, .. } in rows {
            for doubt in doubts {
                match doubt {
                    Doubt::SplitAmount if !self.plain_amounts => bail!(
                        "line {line}: this could be one amount with a comma in it. If so, write it with digits \
                         only, and give the row all its cells. If not, put the amount in quotes, or add \
                         --plain-amounts"
                    ),
                    Doubt::Cut => bail!(
                        "line {line} has no line break, so the file may have been cut short inside it: get the \
                         file again, or if it is whole, add a line break at its end"
                    ),
                    Doubt::OtherMark { line: other } => bail!(
                        "line {line}: its amount and that of line {other} need different decimal marks, so one \
                         may be misread. Write all amounts with the same mark, and none between thousands"
                    ),
                    Doubt::RewrittenId if !self.literal_ids => bail!(
                        "line {line}: a spreadsheet would save the id {id:?} as another, or may have made it from \
                         another, and the row would be paid again. If a spreadsheet has saved this file since it \
                         was run, go back to the file as it was. Remove a row that is a comment. In a new file, \
                         use ids such as pay-0041. Add --literal-ids only if no spreadsheet has ever saved it"
                    ),
                    Doubt::Mistake(mistake) => bail!("line {line}: {mistake}"),
                    Doubt::SplitAmount | Doubt::RewrittenId => {}
                }
            }
        }
        Ok(())
    }
}
