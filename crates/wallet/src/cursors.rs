//! Callers store cursors, and may come back with one in the next head, where it would skip much. So
//! each carries its head's mark. One with none, such as a snapshot number, is taken as it is.

// The fuzzer takes this file by its path, and would look for the module beside it.
#[path = "cursors/asked.rs"]
mod asked;

use headwater_book::{IdHash, Place};
use headwater_client::api::{ApiError, ErrorCode, HeadMark};
use headwater_format::{Address, HeadId, hash_of};
use headwater_store::Cursor;

pub use asked::Asked;

pub fn of_other_head() -> ApiError {
    ApiError::new(
        ErrorCode::Conflict,
        "`from` is another head's cursor: in this one, start with none",
    )
}

pub fn unreadable() -> ApiError {
    ApiError::new(ErrorCode::BadRequest, "`from`: give a snapshot number, or an earlier `next`")
}

fn check_mark(mark: Option<HeadMark>, head: HeadId) -> Result<(), ApiError> {
    mark.is_none_or(|it| it == HeadMark::of(head)).then_some(()).ok_or_else(of_other_head)
}

/// The last snapshot that is wholly before a feed's cursor.
pub fn read_through(cursor: &str) -> Option<u64> {
    Some(cursor.split('.').next()?.parse::<u64>().ok()?.saturating_sub(1))
}

/// The snapshot that a member's cursor lies inside, if it has passed some of that one's movements.
pub fn stopped_in(cursor: &str) -> Option<u64> {
    let at: Cursor = HeadMark::take_off_cursor(cursor).1.parse().ok()?;
    (at.position > 0).then_some(at.snapshot)
}

/// Whether it says which head it is from.
pub fn is_marked(cursor: &str) -> bool {
    HeadMark::take_off_cursor(cursor).0.is_some()
}

/// For a cursor that is past all that a member has saved.
pub fn beyond_the_end(is_marked: bool) -> anyhow::Error {
    match is_marked {
        true => anyhow::anyhow!("it has saved less than this cursor has passed"),
        false => headwater_client::Error::from(of_other_head()).into(),
    }
}

/// Stands for an address in a cursor.
pub fn tag(address: &Address) -> u32 {
    let [a, b, c, d, ..] = hash_of("feed address", address).0;
    u32::from_be_bytes([a, b, c, d])
}

/// As a node's feed has it.
pub fn write_incoming(cursor: Cursor, head: HeadId) -> String {
    format!("{}.{}", cursor.snapshot, HeadMark::of(head).put_on(cursor.position))
}

pub fn read_incoming(text: &str, head: HeadId) -> Result<Cursor, ApiError> {
    let (mark, plain) = HeadMark::take_off_cursor(text);
    let cursor = plain.parse().map_err(|_| unreadable())?;
    check_mark(mark, head).map(|()| cursor)
}

/// A snapshot, the first hash in it, and the mark.
pub fn write_ended(Place { snapshot, key }: Place, head: HeadId) -> String {
    format!("{snapshot}.{:x}.{}", u128::from_be_bytes(key.0), HeadMark::of(head).put_on(0))
}

pub fn read_ended(text: &str, head: HeadId) -> Result<Place, ApiError> {
    let mut parts = text.splitn(3, '.');
    let [snapshot, hash, mark] = [(); 3].map(|()| parts.next().unwrap_or("0"));
    let (Ok(snapshot), Ok(hash), Ok(mark)) =
        (snapshot.parse(), u128::from_str_radix(hash, 16), mark.parse())
    else {
        return Err(unreadable());
    };
    check_mark(HeadMark::take_off(mark).0, head)?;
    Ok(Place { snapshot, key: IdHash(hash.to_be_bytes()) })
}
