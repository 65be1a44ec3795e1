//! Hides the positions in a limited token's cursors, as they count a round's other transfers.
//! Such a cursor has all its places at the starts of their snapshots, and then their sealed positions.

use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::{Address, hash_of};
use headwater_http::Seal;
use headwater_store::Cursor;

const SEPARATOR: char = '~';

/// For one reader of one account.
#[derive(Clone, Copy)]
pub struct Sealing {
    /// The same in both wallets of a pair.
    pub key: [u8; 32],
    pub account: Address,
    /// None for a reader that may see positions. Release 0.8.0 gave it plain ones up to this snapshot.
    pub plain_through: Option<u64>,
}

/// A cursor's plain part, and the rest.
pub fn split(cursor: &str) -> (&str, Option<&str>) {
    cursor.split_once(SEPARATOR).map_or((cursor, None), |(plain, sealed)| (plain, Some(sealed)))
}

fn refusal() -> ApiError {
    let message = "that cursor is from before a change of the account's key, or from an older \
                   release: go on from `resume_from`, and skip the items that you have had";
    ApiError::new(ErrorCode::Conflict, message)
}

impl Sealing {
    pub fn hides(&self) -> bool {
        self.plain_through.is_some()
    }

    pub fn close(&self, plain: String, positions: &[u64]) -> String {
        if positions.iter().all(|position| *position == 0) {
            return plain;
        }
        let seal = Seal { key: &self.key_for(&plain), address: self.account };
        positions.iter().fold(plain, |text, at| format!("{text}{SEPARATOR}{:x}", seal.close(*at)))
    }

    /// Gives `places`, which were read from the cursor's plain part, their positions. If it fails, they
    /// are at the starts of their snapshots, and the caller adds a `resume_from`.
    pub fn open(&self, cursor: &str, mut places: Vec<&mut Cursor>) -> Result<(), ApiError> {
        let (plain, Some(sealed)) = split(cursor) else {
            // Trying positions at will would show where the items stand.
            let is_made_up = |last| places.iter().any(|at| at.position > 0 && at.snapshot > last);
            if !self.plain_through.is_some_and(is_made_up) {
                return Ok(());
            }
            places.iter_mut().for_each(|at| at.position = 0);
            return Err(refusal());
        };
        let seal = Seal { key: &self.key_for(plain), address: self.account };
        let open = |text| seal.open(u128::from_str_radix(text, 16).ok()?);
        let positions: Option<Vec<_>> = sealed.split(SEPARATOR).map(open).collect();
        let positions = positions.filter(|all| all.len() == places.len()).ok_or_else(refusal)?;
        places.iter_mut().zip(positions).for_each(|(at, position)| at.position = position);
        Ok(())
    }

    fn key_for(&self, plain: &str) -> [u8; 32] {
        hash_of("wallet cursor", &(self.key, plain)).0
    }
}
