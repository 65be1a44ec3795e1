//! Amounts that people write, and names that an object store lists, mean one thing or nothing.
#![no_main]

use headwater_book::SeriesId;
use headwater_format::{HeaderSignature, PartSignature, Unit};
use headwater_store::VolumeName;

libfuzzer_sys::fuzz_target!(|input: (u8, &str)| {
    let (decimals, text) = (input.0 % 19, input.1);
    let unit = Unit { decimals, ..Unit::coin() };
    if let Ok(amount) = unit.parse(text) {
        let (whole, fraction) = text.trim().split_once('.').unwrap_or((text.trim(), ""));
        let parts = |digits: &str, zeros| digits.parse().unwrap_or(0) * 10u128.pow(zeros);
        let missing = u32::from(decimals) - fraction.len() as u32;
        assert_eq!(u128::from(amount), parts(whole, decimals.into()) + parts(fraction, missing));
        assert_eq!(unit.parse(&unit.number(amount)), Ok(amount));
    }
    VolumeName::parse(&format!("{text}.volume")).inspect(|it| assert!(!it.rounds().is_empty()));
    let id = format!("headwater.series.{text}");
    SeriesId::read(&id).inspect(|it| assert_eq!(it.text(), id));
    let signature = "0".repeat(128) + text;
    let _ = (signature.parse::<HeaderSignature>(), signature.parse::<PartSignature>());
});
