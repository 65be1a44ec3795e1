//! No CSV file of payments causes a panic, and an amount that is taken has its cell's digits.
#![no_main]

// Taken by their paths, as the command is no library.
#[path = "../../src/commands/pay/sheet.rs"]
#[allow(dead_code)]
mod sheet;
#[path = "../../src/commands/pay/spreadsheet.rs"]
#[allow(dead_code)]
mod spreadsheet;

/// The command's own checks of these only refuse more.
mod commands {
    pub mod client {
        pub(crate) use crate::reference as amount;

        pub fn amount_in(unit: &crate::Unit, text: &str) -> anyhow::Result<u64> {
            Ok(unit.parse(text)?)
        }
    }
}

use headwater_format::{Address, Asset, Unit};

fn reference(text: &str) -> Result<String, String> {
    Ok(text.into())
}

libfuzzer_sys::fuzz_target!(|input: (u8, &str)| {
    let (decimals, text) = (input.0 % 19, input.1);
    let unit = Unit { asset: Asset(decimals.into()), code: "EUR".into(), decimals };
    let address = Address::owner_only(headwater_fuzz::HEAD.manifest.members[0].keys.funds);
    let read = |text: &str| {
        sheet::read(&text.replace('@', &address.to_string()), &Default::default(), &unit)
    };
    let _ = (read(text), read(&format!("id,to,amount,reference\n{text}")));

    let cell = text.replace(['"', '@'], "");
    if let Ok(rows) = read(&format!("id,to,amount\na,@,\"{cell}\"")) {
        let digits = cell.replace(|it: char| !it.is_ascii_digit(), "");
        assert_eq!(rows[0].amount.to_string().trim_matches('0'), digits.trim_matches('0'));
    }
});
