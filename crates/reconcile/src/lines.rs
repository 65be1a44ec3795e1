//! A round's movements as a bookkeeper sees them: one line for each payment, and none for change.

use std::collections::HashSet;

use headwater_format::{Address, AppliedRound, TransferId};
use headwater_store::{Movement, MovementKind, Party, movements};

pub struct Line {
    pub kind: &'static str,
    /// The transfer, or the deposit.
    pub id: TransferId,
    pub address: Address,
    pub counterparties: Vec<Address>,
    /// What it adds to the balance.
    pub amount: i128,
    pub reference: Vec<u8>,
}

/// Their amounts add up to the change in the party's balance.
pub fn lines(round: &AppliedRound, party: Party) -> Vec<Line> {
    let (mut lines, mut netted) = (Vec::new(), HashSet::new());
    for movement in movements(round, party) {
        let amount = movement.change();
        let Movement { id, address, kind, .. } = movement;
        let line = |kind, counterparties, amount, reference| Line {
            kind,
            id,
            address,
            counterparties,
            amount,
            reference,
        };
        match kind {
            MovementKind::Deposit { .. } => lines.push(line("deposit", vec![], amount, vec![])),
            MovementKind::Received { .. } if netted.contains(&(id, address)) => {}
            MovementKind::Received { reference, from, .. } => {
                lines.push(line("received", from, amount, reference));
            }
            // With several payers, nothing says who paid which output.
            MovementKind::Spent { outputs, .. }
                if outputs.iter().map(|it| i128::from(it.amount)).sum::<i128>() != -amount =>
            {
                lines.push(line("pooled", vec![], amount, vec![]));
            }
            MovementKind::Spent { outputs, .. } => {
                netted.insert((id, address));
                for output in
                    outputs.into_iter().filter(|it| it.to_main_ledger || it.address != address)
                {
                    let kind = if output.to_main_ledger { "withdrawal" } else { "paid" };
                    lines.push(line(
                        kind,
                        vec![output.address],
                        -i128::from(output.amount),
                        output.reference,
                    ));
                }
            }
            MovementKind::Withdrawal { .. } => {}
        }
    }
    lines
}
