//! What an asset is called, and how people write its amounts.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::Asset;

/// Long enough for an ISIN.
const MAX_CODE_BYTES: usize = 12;
/// With more, 64 bits would hold less than ten whole units.
const MAX_DECIMALS: u8 = 18;
const COIN_CODE: &str = "COIN";

/// An asset as the main ledger lists it. Amounts count its smallest part everywhere but in text
/// for people.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Unit {
    pub asset: Asset,
    pub code: String,
    pub decimals: u8,
}

/// An amount that says what it is of.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u128,
    #[serde(flatten)]
    pub unit: Unit,
}

impl Sum {
    /// Such as `7 and 12.50 EUR`.
    pub fn list(coins: impl fmt::Display, others: &[Self]) -> String {
        others.iter().fold(coins.to_string(), |text, it| text + " and " + &it.unit.show(it.amount))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "an asset's code has 2 to {MAX_CODE_BYTES} capital letters and digits, starts with a letter, \
     and is not taken; it has at most {MAX_DECIMALS} decimals"
)]
pub struct BadUnit;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("there is no asset {code:?} here: use one of {known}")]
pub struct UnknownAsset {
    code: String,
    known: String,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadAmount {
    #[error("write the amount in digits, with no sign, comma or space, such as {example}")]
    Digits { example: String },
    #[error("{code} has {decimals} decimals")]
    Decimals { code: String, decimals: u8 },
    #[error("the amount could mean {one} or {other}: write the one that you mean")]
    TwoWays { one: String, other: String },
    #[error("the amount is over {most}")]
    TooLarge { most: String },
}

impl Default for Unit {
    fn default() -> Self {
        Self::coin()
    }
}

impl Unit {
    pub fn coin() -> Self {
        Self { asset: Asset::COIN, code: COIN_CODE.into(), decimals: 0 }
    }

    /// For an asset whose code is not known. It shows as its number, in its smallest parts.
    pub fn unnamed(asset: Asset) -> Self {
        match asset {
            Asset::COIN => Self::coin(),
            Asset(number) => Self { asset, code: format!("of asset {number}"), decimals: 0 },
        }
    }

    pub fn is_coin(&self) -> bool {
        self.asset.is_coin()
    }

    /// What JSON adds to an amount. The coin's have nothing added, as before there were assets.
    pub fn unless_coin(&self) -> Option<Self> {
        (!self.is_coin()).then(|| self.clone())
    }

    pub fn sum(&self, amount: impl Into<u128>) -> Sum {
        Sum { amount: amount.into(), unit: self.clone() }
    }

    /// Whether an asset other than the coin can be this one, if the `earlier` ones exist.
    pub fn check<'a>(&self, earlier: impl IntoIterator<Item = &'a Self>) -> Result<(), BadUnit> {
        let code = self.code.as_bytes();
        let is_sound = (2..=MAX_CODE_BYTES).contains(&code.len())
            && code[0].is_ascii_uppercase()
            && code.iter().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit())
            && self.decimals <= MAX_DECIMALS;
        let differs = |other: &Self| other.asset != self.asset && other.code != self.code;
        let is_new = differs(&Self::coin()) && earlier.into_iter().all(differs);
        if is_sound && is_new { Ok(()) } else { Err(BadUnit) }
    }

    /// The one of `known` that has this code, in either case, or this number.
    pub fn find(known: &[Self], code: &str) -> Result<Self, UnknownAsset> {
        let (code, number) = (code.trim(), code.parse().ok().map(Asset));
        let found =
            known.iter().find(|it| it.code.eq_ignore_ascii_case(code) || Some(it.asset) == number);
        found.cloned().ok_or_else(|| UnknownAsset {
            code: code.chars().take(2 * MAX_CODE_BYTES).collect(),
            known: known.iter().map(|it| &*it.code).collect::<Vec<_>>().join(", "),
        })
    }

    /// With all its decimals, such as `12.50`.
    pub fn number(&self, amount: impl Into<u128>) -> String {
        let decimals = usize::from(self.decimals);
        let mut digits = format!("{:01$}", amount.into(), decimals + 1);
        if decimals > 0 {
            digits.insert(digits.len() - decimals, '.');
        }
        digits
    }

    /// Such as `12.50 EUR`. The coin's amounts are bare numbers.
    pub fn show(&self, amount: impl Into<u128>) -> String {
        let number = self.number(amount);
        if self.is_coin() { number } else { format!("{number} {}", self.code) }
    }

    /// Reads a number that a person wrote. One that could be read in two ways is refused.
    pub fn parse(&self, text: &str) -> Result<u64, BadAmount> {
        let (text, decimals) = (text.trim(), usize::from(self.decimals));
        let (whole, fraction) = text.split_once('.').map_or((text, None), |it| (it.0, Some(it.1)));
        let are_digits = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
        if !are_digits(whole) || !fraction.is_none_or(are_digits) {
            return Err(BadAmount::Digits { example: self.number(1250u64) });
        }
        let fraction = fraction.unwrap_or_default();
        if fraction.len() > decimals {
            return Err(BadAmount::Decimals { code: self.code.clone(), decimals: self.decimals });
        }
        let parts = |whole: &str, fraction: &str| {
            let parsed = format!("{whole}{fraction:0<decimals$}").parse::<u64>();
            parsed.map_err(|_| BadAmount::TooLarge { most: self.show(u64::MAX) })
        };
        let amount = parts(whole, fraction)?;
        let other_reading = match fraction.len() {
            written if written == decimals => None,
            // The API counts the smallest parts.
            0 => whole.parse().ok(),
            // Many countries put a point between thousands.
            3 if whole.len() <= 3 && !whole.starts_with('0') => {
                parts(&format!("{whole}{fraction}"), "").ok()
            }
            _ => None,
        };
        match other_reading.filter(|&other| other != amount) {
            Some(other) => {
                Err(BadAmount::TwoWays { one: self.show(amount), other: self.show(other) })
            }
            None => Ok(amount),
        }
    }
}
