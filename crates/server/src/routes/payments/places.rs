//! The two forms of a feed's cursor.
//!
//! A position in a round shows how many transfers came before. So a token that is limited to some
//! accounts gets cursors that count only the feed's own items.

use std::{fmt, str::FromStr};

use headwater_api::HeadMark;
use headwater_store::{Cursor, Database, HistoryError, Horizon, Party, Payments};

const COUNTED: &str = ".n";

#[derive(Clone, Copy, Default)]
pub struct Place {
    pub cursor: Cursor,
    /// Its position is the number of the feed's items before it in that snapshot.
    pub is_counted: bool,
    pub mark: Option<HeadMark>,
}

impl Place {
    pub fn start_of(snapshot: u64) -> Self {
        Self { cursor: Cursor::start_of(snapshot), ..Self::default() }
    }

    /// Whether it names a position within the snapshot `first`, or a later one.
    pub fn has_position_from(self, first: u64) -> bool {
        !self.is_counted && self.cursor.position > 0 && self.cursor.snapshot >= first
    }

    /// The page from here, with counted cursors. None if no page ever gave this place: trying
    /// positions at will would show where the items stand.
    pub fn counted_page(
        self,
        db: &Database,
        party: Party,
        limit: usize,
        at: Horizon,
    ) -> Result<Option<Payments>, HistoryError> {
        let Cursor { snapshot, position } = self.cursor;
        let (mut from, mut counted) = (self.cursor, Cursor::start_of(snapshot));
        if snapshot > at.saved {
            return Ok(Some(Payments { movements: Vec::new(), next: from, caught_up: true }));
        }
        if position > 0 {
            let items = items_in(db, party, snapshot)?;
            let before = match self.is_counted {
                true => usize::try_from(position).ok().filter(|count| *count <= items.len()),
                false => (items.iter().position(|item| *item == from))
                    .or_else(|| Some(items.iter().position(|item| item.after() == from)? + 1)),
            };
            let Some(before) = before else { return Ok(None) };
            from = items.get(before).copied().unwrap_or(Cursor::start_of(snapshot + 1));
            counted.position = before as u64;
        }
        let mut page = db.payments(party, from, limit, at)?;
        let mut count = |cursor: &mut Cursor| {
            counted = counted.max(Cursor::start_of(cursor.snapshot));
            *cursor = counted;
            counted = counted.after();
        };
        page.movements.iter_mut().for_each(|movement| count(&mut movement.cursor));
        count(&mut page.next);
        Ok(Some(page))
    }
}

fn items_in(db: &Database, party: Party, snapshot: u64) -> Result<Vec<Cursor>, HistoryError> {
    let (mut items, mut from) = (Vec::new(), Cursor::start_of(snapshot));
    while from.snapshot <= snapshot {
        let at = Horizon { saved: snapshot, settled: false };
        let page = db.payments(party, from, usize::MAX, at)?;
        items.extend(page.movements.iter().map(|movement| movement.cursor));
        from = page.next;
    }
    Ok(items)
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cursor { snapshot, position } = self.cursor;
        let dot = if self.is_counted && position > 0 { COUNTED } else { "." };
        let position = self.mark.map_or(position.into(), |mark| mark.put_on(position));
        write!(f, "{snapshot}{dot}{position}")
    }
}

impl FromStr for Place {
    type Err = <Cursor as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (mark, plain) = HeadMark::take_off_cursor(&text.replace(COUNTED, "."));
        Ok(Self { cursor: plain.parse()?, is_counted: text.contains(COUNTED), mark })
    }
}
