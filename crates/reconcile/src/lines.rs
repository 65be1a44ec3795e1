//! A round's movements as a bookkeeper sees them: one line for each payment, and none for change.

use headwater_format::{Address, AppliedRound, Output, TransferId};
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

/// For each transfer and address, their amounts add up to the change in that address's balance.
pub fn lines(round: &AppliedRound, party: Party) -> Vec<Line> {
    let (all, mut lines) = (movements(round, party).collect::<Vec<_>>(), Vec::new());
    for transfer in all.chunk_by(|one, next| one.id == next.id) {
        let mut payers = Vec::new();
        for movement @ Movement { id, address, kind, .. } in transfer {
            let (id, address, change) = (*id, *address, movement.change());
            let mut line = |kind, counterparties, amount, reference: &[u8]| {
                let reference = reference.into();
                lines.push(Line { kind, id, address, counterparties, amount, reference });
            };
            match kind {
                MovementKind::Deposit { .. } => line("deposit", vec![], change, &[]),
                MovementKind::Received { reference, from, .. } if !payers.contains(&address) => {
                    line("received", from.clone(), change, reference);
                }
                MovementKind::Spent { outputs, .. } if change != 0 => {
                    payers.push(address);
                    let (back, away): (Vec<_>, Vec<_>) =
                        outputs.iter().partition(|it| it.address == address && !it.to_main_ledger);
                    if sum(outputs) == -change {
                        for it in away {
                            let kind = if it.to_main_ledger { "withdrawal" } else { "paid" };
                            line(kind, vec![it.address], -sum([it]), &it.reference);
                        }
                        continue;
                    }
                    // With several payers, nothing says who paid which output. So none of this is
                    // `received`: the address may have paid it itself.
                    let (bare, noted): (Vec<_>, Vec<_>) =
                        back.into_iter().partition(|it| it.reference.is_empty());
                    for it in noted {
                        line("pooled", vec![], sum([it]), &it.reference);
                    }
                    let rest = change + sum(bare);
                    if rest != 0 {
                        line("pooled", vec![], rest, &[]);
                    }
                }
                _ => {}
            }
        }
    }
    lines
}

fn sum<'a>(outputs: impl IntoIterator<Item = &'a Output>) -> i128 {
    outputs.into_iter().map(|it| i128::from(it.amount)).sum()
}
