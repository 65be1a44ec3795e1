//! What a contest is worth to a member.

use crate::{Asset, Header, Manifest, PublicKey};

/// Fees are in the coin, and nothing prices another asset in that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gain {
    /// No more coin than the fee, if any, and nothing else.
    UnderFee,
    /// Of another asset, and it looks like a trifle. In a precious asset it is none, so it may wait
    /// only for as long as that is safe.
    Small,
    /// Of another asset: a whole unit, or more base units than the fee, and at least the least deposit.
    Unpriced,
    /// More coin than the fee.
    OverFee,
}

impl Manifest {
    /// That of replacing the first of `headers` by the second, to the member with this funds key.
    pub fn gain(&self, funds: &PublicKey, headers: [&Header; 2], fee: u64) -> Gain {
        let [before, after] = headers.map(|header| {
            let member = self.at(header.edition()).member_funded_by(funds);
            member.map(|member| header.member_amounts(member)).unwrap_or_default()
        });
        let gain = |(asset, after): (Asset, u128)| {
            let amount = after.saturating_sub(before.of(asset));
            let is_over_fee = amount > fee.into();
            match self.assets.iter().find(|it| it.unit.asset == asset) {
                None if asset.is_coin() && is_over_fee => Gain::OverFee,
                _ if asset.is_coin() || amount == 0 => Gain::UnderFee,
                Some(it) if amount < it.min_deposit.into() => Gain::Small,
                Some(it) if is_over_fee || amount >= 10u128.pow(it.unit.decimals.into()) => {
                    Gain::Unpriced
                }
                _ => Gain::Small,
            }
        };
        after.iter().map(gain).max().unwrap_or(Gain::UnderFee)
    }
}
