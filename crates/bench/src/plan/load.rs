//! A head's first entries: a deposit of each asset, fanned out by a tree of wide transfers.

use std::ops::Range;

use anyhow::{Context, ensure};
use headwater_format::Asset;

use super::draws::Draws;
use super::{Custody, Kind, Plan, Slot, outputs_that_fit};
use crate::wallets::FLOAT;
use crate::workload::HeadGroup;

const DRAWS_PER_ENTRY: usize = 10;
/// An output that names an asset is longer.
const WIDTH_WITH_ASSET: usize = 192;
/// Member 0's funds key holds the money on its way down the tree.
const TREASURY_KEY: u32 = 0;

pub(super) struct Loaded {
    /// The workload's first entries.
    pub coins: Vec<Range<u32>>,
    /// One more for each member's funds key, which no traffic touches.
    pub farewell_coins: Range<u32>,
}

pub(super) fn add(
    plan: &mut Plan,
    draws: &mut Draws,
    group: &HeadGroup,
    has_wallets: bool,
) -> anyhow::Result<Loaded> {
    let floats = if has_wallets { group.assets } else { 0 };
    plan.keys.extend(vec![Custody::Account { member: 0 }; floats]);
    let mut leaves = Vec::from_iter((0..floats).map(|it| (plan.float_key(it) as u32, FLOAT)));
    leaves.extend((0..group.entries).map(|_| (draws.holder(), draws.amounts(DRAWS_PER_ENTRY))));
    leaves.extend((0..group.members as u32).map(|funds_key| (funds_key, 1)));
    let mut trees = Vec::new();
    for asset in (0..group.assets as u32).map(Asset) {
        let own: Vec<_> =
            leaves.iter().copied().filter(|it| plan.asset_of_key(it.0) == asset).collect();
        ensure!(!own.is_empty(), "too few entries for {} assets", group.assets);
        let width = if asset.is_coin() { outputs_that_fit(1) } else { WIDTH_WITH_ASSET };
        let mut levels = levels_above(own, width)?;
        plan.push(
            Kind::Deposit,
            Slot { due_us: 0, line: 0 },
            &[],
            &levels.pop().unwrap_or_default(),
        );
        trees.push((levels, width));
    }
    let mut coins = Vec::new();
    for (root, (levels, width)) in (0..).zip(trees) {
        let mut inputs = root..root + 1;
        for level in levels.into_iter().rev() {
            let first = plan.coins.len() as u32;
            for (input, outputs) in inputs.zip(level.chunks(width)) {
                let line = (input as usize % plan.lines.len()) as u16;
                plan.push(Kind::Load, Slot { due_us: 0, line }, &[input], outputs);
            }
            inputs = first..plan.coins.len() as u32;
        }
        coins.push(inputs.start + u32::from(has_wallets)..inputs.end);
    }
    let farewell_coins = coins[0].end - group.members as u32..coins[0].end;
    coins[0].end = farewell_coins.start;
    Ok(Loaded { coins, farewell_coins })
}

/// From the leaves up to the root.
fn levels_above(leaves: Vec<(u32, u64)>, width: usize) -> anyhow::Result<Vec<Vec<(u32, u64)>>> {
    let mut levels = vec![leaves];
    while let Some(level) = levels.last().filter(|level| level.len() > 1) {
        let sum = |outputs: &[(u32, u64)]| {
            let total = outputs.iter().try_fold(0u64, |sum, output| sum.checked_add(output.1));
            total.map(|total| (TREASURY_KEY, total))
        };
        let above = level.chunks(width).map(sum).collect::<Option<_>>();
        levels.push(above.context("the entries are worth over 2^64 in all; lower amount_median")?);
    }
    Ok(levels)
}
