//! Reads an order's fields that have a unit. A value in another form is told the right one.

use std::num::NonZeroU64;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_with::{DeserializeAs, DisplayFromStr, SerializeDisplay};

use crate::Time;

#[derive(Clone, Copy, SerializeDisplay)]
pub struct Amount(pub NonZeroU64);

/// Of the main ledger.
#[derive(Clone, Copy, Serialize)]
pub struct Height(pub u64);

#[derive(Clone, Copy, Serialize)]
pub struct Date(pub Time);

fn advising<T, E: Error>(read: Result<T, E>, advice: &str) -> Result<T, E> {
    read.map_err(|why| E::custom(format_args!("{advice}: {why}")))
}

impl std::fmt::Display for Amount {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let advice = "send a whole number above zero of the asset's smallest part, as text, such \
                      as \"1250\" for 12.50 EUR";
        advising(DisplayFromStr::deserialize_as(json), advice).map(Self)
    }
}

impl<'de> Deserialize<'de> for Height {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let advice = "send a height as a number, which is the status's `ledger_height` plus the \
                      blocks to wait";
        advising(u64::deserialize(json), advice).map(Self)
    }
}

impl<'de> Deserialize<'de> for Date {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let advice = "send a time as text, such as \"2027-03-01T09:30:00Z\"";
        advising(String::deserialize(json), advice)?.parse().map(Self).map_err(Error::custom)
    }
}
