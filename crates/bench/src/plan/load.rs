//! A head's first entries: one deposit, fanned out by a tree of wide transfers.

use std::ops::Range;

use anyhow::Context;

use super::draws::Draws;
use super::{Kind, Plan, Slot, outputs_that_fit};
use crate::workload::HeadGroup;

const DRAWS_PER_ENTRY: usize = 10;
/// Member 0's funds key holds the money on its way down the tree.
const TREASURY_KEY: u32 = 0;

pub(super) struct Loaded {
    /// The workload's first entries.
    pub coins: Range<u32>,
    /// One more for each member's funds key, which no traffic touches.
    pub farewell_coins: Range<u32>,
}

pub(super) fn add(plan: &mut Plan, draws: &mut Draws, group: &HeadGroup) -> anyhow::Result<Loaded> {
    let width = outputs_that_fit(1);
    let mut leaves: Vec<(u32, u64)> =
        (0..group.entries).map(|_| (draws.holder(), draws.amounts(DRAWS_PER_ENTRY))).collect();
    leaves.extend((0..group.members as u32).map(|funds_key| (funds_key, 1)));
    let mut levels = vec![leaves];
    while let Some(level) = levels.last().filter(|level| level.len() > 1) {
        let sum = |outputs: &[(u32, u64)]| {
            let total = outputs.iter().try_fold(0u64, |sum, output| sum.checked_add(output.1));
            total.map(|total| (TREASURY_KEY, total))
        };
        let above = level.chunks(width).map(sum).collect::<Option<_>>();
        levels.push(above.context("the entries are worth over 2^64 in all; lower amount_median")?);
    }
    let mut levels = levels.into_iter().rev();
    let root = levels.next().unwrap_or_default();
    plan.push(Kind::Deposit, Slot { due_us: 0, line: 0 }, &[], &root);
    let mut input = 0;
    for level in levels {
        for outputs in level.chunks(width) {
            let line = (input as usize % plan.lines.len()) as u16;
            plan.push(Kind::Load, Slot { due_us: 0, line }, &[input], outputs);
            input += 1;
        }
    }
    let farewell = input + group.entries as u32;
    Ok(Loaded { coins: input..farewell, farewell_coins: farewell..plan.coins.len() as u32 })
}
