//! Amounts, assets, payees and references on the command line.

use anyhow::{Result, ensure};
use headwater_format::limits::MAX_REFERENCE_BYTES;
use headwater_format::{HeadAddress, Unit};
use serde_json::{Value, json};

use crate::arguments::WrongUsage;

const COIN_IS_WHOLE: &str =
    "an amount of the coin is a whole number: name any other asset with --asset";

#[derive(Clone, clap::Args)]
pub struct AssetArg {
    /// The asset's code, such as EUR. Amounts then have its decimals, such as 12.50 [default: the coin].
    #[arg(long, value_name = "CODE")]
    asset: Option<String>,
}

impl AssetArg {
    pub fn is_given(&self) -> bool {
        self.asset.is_some()
    }

    pub fn check_usage(&self, amount: Option<&str>) -> Result<()> {
        ensure!(
            self.is_given() || amount.is_none_or(|it| !it.contains('.')),
            WrongUsage(COIN_IS_WHOLE)
        );
        Ok(())
    }

    pub fn among(&self, known: &[Unit]) -> Result<Unit> {
        self.asset.as_ref().map_or(Ok(Unit::coin()), |code| Ok(Unit::find(known, code)?))
    }

    /// Waits for the list only if an asset is named.
    pub async fn look_up<E: Into<anyhow::Error>>(
        &self,
        known: impl Future<Output = Result<Vec<Unit>, E>>,
    ) -> Result<Unit> {
        self.among(&if self.is_given() { known.await.map_err(Into::into)? } else { Vec::new() })
    }
}

/// One argument, with commas between them.
#[derive(Clone)]
pub struct Addresses(pub Vec<HeadAddress>);

pub fn addresses(text: &str) -> Result<Addresses> {
    Ok(Addresses(text.split(',').map(str::parse).collect::<Result<_, _>>()?))
}

/// Checks what can be checked of an amount before its asset is known.
pub fn amount(text: &str) -> Result<String, String> {
    if text.parse::<u64>().is_ok_and(|amount| amount > 0) || text.contains('.') {
        return Ok(text.trim_start_matches('+').into());
    }
    Err(format!(
        "an amount is a whole number from 1 to {}, or with --asset one such as 12.50",
        u64::MAX
    ))
}

/// In the asset's smallest parts.
pub fn amount_in(unit: &Unit, text: &str) -> Result<u64> {
    ensure!(!(unit.is_coin() && text.contains('.')), COIN_IS_WHOLE);
    let amount = unit.parse(text)?;
    ensure!(amount > 0, "an amount must be above zero");
    Ok(amount)
}

/// Says in a JSON result what its amounts are of, unless that is the coin.
pub fn naming(unit: &Unit, mut report: Value) -> Value {
    if let (Some(fields), Value::Object(more)) = (report.as_object_mut(), json!(unit.unless_coin()))
    {
        fields.extend(more);
    }
    report
}

pub fn reference(text: &str) -> Result<String, String> {
    if text.len() > MAX_REFERENCE_BYTES {
        return Err(format!("it has {} bytes, and the most is {MAX_REFERENCE_BYTES}", text.len()));
    }
    Ok(text.into())
}
