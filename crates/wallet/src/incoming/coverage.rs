//! How far a reader has had each of an account's addresses. Its cursors end in this, as a late sweep
//! or a former address that is listed late brings payments in behind them.

use std::collections::BTreeMap;
use std::fmt;

use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::{Address, hash_of};
use headwater_store::Cursor;
use headwater_wallet_engine::MAX_FORMERS;

use crate::cursors::unreadable;

const OPEN: u64 = u64::MAX;

pub struct Coverage {
    /// The snapshot at which the reader began.
    start: u64,
    /// By each address's tag: the first snapshot of it that the reader's pages lack.
    lacks_from: BTreeMap<u32, u64>,
}

fn tag(address: &Address) -> u32 {
    let [a, b, c, d, ..] = hash_of("feed address", address).0;
    u32::from_be_bytes([a, b, c, d])
}

impl Coverage {
    /// Splits a cursor into its place and this.
    pub fn take_off(text: &str) -> Result<(&str, Option<Self>), ApiError> {
        let Some((place, rest)) = text.split_once('-') else { return Ok((text, None)) };
        Ok((place, Some(Self::parse(rest).ok_or_else(unreadable)?)))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let start = parts.next()?.parse().ok()?;
        let read = |part: &str| {
            let (tag, end) =
                part.split_once('.').map_or((part, Ok(OPEN)), |it| (it.0, it.1.parse()));
            Some((u32::from_str_radix(tag, 16).ok()?, end.ok()?))
        };
        Some(Self { start, lacks_from: parts.map(read).collect::<Option<_>>()? })
    }

    /// For the cursors of a page that starts at `from`. Fails if a source has a part behind `from`
    /// that the reader has not had.
    pub fn carry_on(
        had: Option<Self>,
        from: Cursor,
        sources: &[(Address, u64)],
        left_out: &[Address],
    ) -> Result<Self, ApiError> {
        let Self { start, lacks_from: mut had } =
            had.unwrap_or(Self { start: from.snapshot, lacks_from: BTreeMap::new() });
        let reached = from.snapshot.saturating_add(u64::from(from.position > 0));
        let (mut lacks_from, mut holes) = (BTreeMap::new(), Vec::new());
        for (address, last) in sources {
            let (end, is_ahead) = (last.saturating_add(1), *last >= from.snapshot);
            // One that the reader has not met, and that goes on, is a newer key.
            let lacked =
                had.get(&tag(address)).copied().unwrap_or(if is_ahead { OPEN } else { start });
            holes.extend(Some(lacked).filter(|it| *it < end.min(reached)));
            lacks_from.insert(tag(address), if is_ahead { end } else { lacked.min(from.snapshot) });
        }
        if let Some(first) = holes.into_iter().min() {
            // A bare number would forget what the reader lacks of other addresses.
            let kept = Self { start, lacks_from: had };
            let message = format!(
                "that cursor went past payments to an address that was not in the feed then: read \
                 again with from={first}{kept}, and credit each `entry` only once"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        had.retain(|tag, _| !lacks_from.contains_key(tag));
        for tag in left_out.iter().map(tag) {
            lacks_from.insert(tag, had.remove(&tag).unwrap_or(start).min(from.snapshot));
        }
        let unlisted = had.into_iter().take(MAX_FORMERS);
        lacks_from.extend(unlisted.map(|(tag, lacked)| (tag, lacked.min(from.snapshot))));
        Ok(Self { start, lacks_from })
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "-{}", self.start)?;
        self.lacks_from.iter().try_for_each(|(tag, end)| match *end {
            OPEN => write!(f, "-{tag:x}"),
            end => write!(f, "-{tag:x}.{end}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;

    /// Reads a page at each snapshot. Gives where the reader is sent back to, if it is.
    fn sent_back(pages: &[(u64, &[(Address, u64)])]) -> Option<u64> {
        let mut cursor = String::new();
        for (snapshot, sources) in pages {
            let had = Coverage::take_off(&cursor).unwrap().1;
            match Coverage::carry_on(had, Cursor::start_of(*snapshot), sources, &[]) {
                Ok(coverage) => cursor = coverage.to_string(),
                Err(error) => return error.message.split(['=', '-', ',']).nth(1)?.parse().ok(),
            }
        }
        None
    }

    #[test]
    fn a_reader_is_sent_back_only_to_what_it_has_not_had() {
        let [a, b, c] = [(); 3].map(|()| Address::owner_only(SecretKey::generate().public()));
        let (old, new, both) = (&[(a, OPEN)], &[(b, OPEN)], &[(a, 20), (b, OPEN)]);
        // A change of key, two of them unseen, and a former address that is dropped for a while.
        assert_eq!(sent_back(&[(1, old), (10, both), (30, both), (40, new), (50, both)]), None);
        assert_eq!(sent_back(&[(1, old), (10, &[(a, 20), (b, 25), (c, OPEN)])]), None);
        assert_eq!(sent_back(&[(21, new), (30, both)]), None);
        // It is listed late.
        assert_eq!(sent_back(&[(1, old), (10, new), (30, both)]), Some(10));
        assert_eq!(sent_back(&[(5, new), (30, both)]), Some(5));
        // Its end moves.
        let later = &[(a, 50), (b, OPEN)];
        assert_eq!(sent_back(&[(25, old), (30, both), (40, later)]), Some(30));
        assert_eq!(sent_back(&[(1, both), (30, both), (60, later)]), Some(21));
    }

    #[test]
    fn a_reader_that_is_sent_back_keeps_its_older_holes() {
        let [a, b, c] = [(); 3].map(|()| Address::owner_only(SecretKey::generate().public()));
        let read = |cursor: &str, at, sources: &[_], left_out: &[_]| {
            let had = Coverage::take_off(cursor).unwrap().1;
            Coverage::carry_on(had, Cursor::start_of(at), sources, left_out)
                .map(|it| it.to_string())
                .map_err(|it| it.message.split(['=', ',']).nth(1).unwrap().to_owned())
        };
        let cursor = read("", 1, &[(a, OPEN)], &[]).unwrap();
        let cursor = read(&cursor, 7, &[(b, OPEN)], &[a]).unwrap();
        let cursor = read(&cursor, 12, &[(c, OPEN)], &[a, b]).unwrap();
        let again = read(&cursor, 20, &[(b, 25), (c, OPEN)], &[a]).unwrap_err();
        assert_eq!(Coverage::take_off(&again).unwrap().0, "12");
        let cursor = read(&again, 12, &[(b, 25), (c, OPEN)], &[a]).unwrap();
        let all = &[(a, 35), (b, 25), (c, OPEN)];
        let again = read(&cursor, 30, all, &[]).unwrap_err();
        assert_eq!(Coverage::take_off(&again).unwrap().0, "7");
        assert!(read(&again, 7, all, &[]).is_ok());
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "known issue: ")]
        fn an_items_cursor_is_not_sent_back_to_before_its_reader_began() {
            let [a, b] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
            // As `Feed::read` ends an item's cursor, here for a reader that began at snapshot 50.
            let item = Coverage::carry_on(None, Cursor::default(), &[(b, OPEN)], &[a]).ok();
            let read = Coverage::carry_on(item, Cursor::start_of(60), &[(a, 70), (b, OPEN)], &[]);
            let message = read.err().unwrap().message;
            assert!(!message.contains("from=0-"), "known issue: an item's cursor goes back to 0");
        }

        #[test]
        #[should_panic(expected = "known issue: ")]
        fn a_reader_is_sent_back_for_an_unmet_address_that_goes_on() {
            let [a, b] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
            // The unmet address is paid at snapshot 5. Nothing tells `carry_on` of that: a fix must.
            let both = &[(a, 20), (b, OPEN)];
            let back = [a, b].map(|met| sent_back(&[(1, &[(met, OPEN)]), (10, both)]));
            assert!(
                back.iter().all(|it| it.is_some_and(|it| it <= 5)),
                "known issue: a cursor skips earlier payments to an address that it has not met"
            );
        }
    }
}
