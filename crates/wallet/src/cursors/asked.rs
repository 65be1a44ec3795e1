//! A cursor moves past what its reader has not asked for, so it names what that was.

use std::fmt;

use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::Asset;
use headwater_store::Lens;

use super::unreadable;

/// It prints as the end of a cursor: `_`, an asset's number or `a`, then `o` and `s` if they apply.
#[derive(Clone, Copy)]
pub struct Asked {
    pub lens: Lens,
    pub sub_accounts: bool,
}

impl Asked {
    /// The rest of a cursor, and whether its reader has had all of this. One that names nothing
    /// stands for what it is first used with.
    pub fn take_off(self, cursor: &str) -> Result<(&str, bool), ApiError> {
        let Some((rest, had)) = cursor.split_once('_') else { return Ok((cursor, true)) };
        let has_asset = match had.trim_end_matches(['o', 's']) {
            "a" => true,
            number => self.lens.asset == Some(Asset(number.parse().map_err(|_| unreadable())?)),
        };
        let has_kinds =
            had.contains('o') >= self.lens.offers && had.contains('s') >= self.sub_accounts;
        Ok((rest, has_asset && has_kinds))
    }

    /// For a reader that began at `start`, and now asks for more.
    pub fn read_again(start: impl fmt::Display) -> ApiError {
        let message = format!(
            "that cursor went past assets, offers or sub-accounts that were not asked for then: to \
             get them, read again with from={start}, and take each item only once"
        );
        ApiError::new(ErrorCode::Conflict, message).resuming_from(start)
    }
}

impl fmt::Display for Asked {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let asset = self.lens.asset.map_or("a".into(), |asset| asset.0.to_string());
        let flag = |is_set, letter| if is_set { letter } else { "" };
        write!(out, "_{asset}{}{}", flag(self.lens.offers, "o"), flag(self.sub_accounts, "s"))
    }
}
