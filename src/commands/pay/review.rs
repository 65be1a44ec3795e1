//! Whether a file can be paid whole, and is not an earlier one under new ids.

use anyhow::{Result, bail, ensure};
use headwater_format::{TransferId, Unit};
use headwater_wallet::engine::{Refusal, Reply};

use super::sheet::{Row, total};
use crate::commands::client::{saved_by, why_unpaid};

#[derive(Clone, Copy)]
pub struct Due {
    pub amount: u128,
    pub available: u128,
}

/// There is a reply for each of `rows`, and `repeats` has indexes into them.
pub fn review(
    rows: &[&Row],
    replies: &[Reply],
    repeats: &[(usize, TransferId)],
    available: u128,
    unit: &Unit,
) -> Result<Due> {
    let (mut unpaid, mut refused) = (Vec::new(), Vec::new());
    for (row, reply) in rows.iter().zip(replies) {
        if *reply == Err(Refusal::NotFound) {
            unpaid.push(*row);
        } else if saved_by(reply).is_none() {
            refused.push((row, reply));
        }
    }
    if let Some((row, reply)) = refused.first() {
        let lines: Vec<_> = refused.iter().map(|(row, _)| row.line).collect();
        bail!("line {}: {}{}", row.line, why_unpaid(&row.id, reply, unit), others(&lines));
    }
    if let Some((first, transfer)) = repeats.first() {
        bail!(
            "{} of its {} unpaid rows repeat the payee, amount and reference of a payment with \
             another id: the first is line {}, as in transfer {transfer}. If their ids have \
             changed, put the old ones back. If they are new payments, add --allow-repeats",
            repeats.len(),
            unpaid.len(),
            rows[*first].line
        );
    }
    let (count, amount) = (unpaid.len(), total(unpaid));
    ensure!(
        amount <= available,
        "{count} payments of {} in all are still to pay, and the account has {}: \
         pay in {} more, or take rows out",
        unit.show(amount),
        unit.show(available),
        unit.show(amount - available)
    );
    Ok(Due { amount, available })
}

/// Names every refused line, as a file that another head paid in part is finished without them.
fn others(lines: &[usize]) -> String {
    let range = |run: &[usize]| match run {
        [first, .., last] => format!("{first} to {last}"),
        _ => run[0].to_string(),
    };
    let runs: Vec<_> = lines.chunk_by(|line, next| line + 1 == *next).map(range).collect();
    if lines.len() > 1 {
        format!(". The refused lines are {}", runs.join(", "))
    } else {
        String::new()
    }
}
