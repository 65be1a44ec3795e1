//! The two forms of a feed's cursor.
//!
//! A position in a round shows how many transfers came before. So a token that is limited to some
//! accounts gets cursors that count only the feed's own items.

use std::{fmt, str::FromStr};

use headwater_api::HeadMark;
use headwater_store::{Cursor, Database, HistoryError, Horizon, Party, Payments};

/// Which of an account's two feeds a position counts the items of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Count {
    /// Also for any party that has only one.
    Plain,
    WithSubAccounts,
}

impl Count {
    pub fn of(party: Party) -> Self {
        if matches!(party, Party::Account(_)) { Self::WithSubAccounts } else { Self::Plain }
    }

    fn feed(self, asked: Party) -> Party {
        match (self, asked) {
            (Self::Plain, Party::Account(account)) => Party::Address(account),
            (Self::WithSubAccounts, Party::Address(account)) => Party::Account(account),
            _ => asked,
        }
    }

    fn dot(self) -> &'static str {
        match self {
            Self::Plain => ".n",
            Self::WithSubAccounts => ".s",
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Place {
    pub cursor: Cursor,
    /// If given, its position is the number of that feed's items before it in that snapshot.
    pub count: Option<Count>,
    pub mark: Option<HeadMark>,
}

impl Place {
    pub fn start_of(snapshot: u64) -> Self {
        Self { cursor: Cursor::start_of(snapshot), ..Self::default() }
    }

    /// Whether it names a position within the snapshot `first`, or a later one.
    pub fn has_position_from(self, first: u64) -> bool {
        self.count.is_none() && self.cursor.position > 0 && self.cursor.snapshot >= first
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
            let before = match self.count.map(|it| it.feed(party)) {
                Some(feed) => {
                    let other =
                        (feed != party).then(|| items_in(db, feed, snapshot)).transpose()?;
                    let seen = other.as_ref().unwrap_or(&items);
                    let last = usize::try_from(position - 1).ok().and_then(|at| seen.get(at));
                    last.map(|last| items.partition_point(|item| item <= last))
                }
                None => (items.iter().position(|item| *item == from))
                    .or_else(|| Some(items.iter().position(|item| item.after() == from)? + 1)),
            };
            let Some(before) = before else { return Ok(None) };
            from = items.get(before).copied().unwrap_or(Cursor::start_of(snapshot + 1));
            counted.position = before as u64;
        }
        let mut page = db.turn_of_payments(party, from, limit, at)?;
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
        let dot = self.count.filter(|_| position > 0).map_or(".", Count::dot);
        let position = self.mark.map_or(position.into(), |mark| mark.put_on(position));
        write!(f, "{snapshot}{dot}{position}")
    }
}

impl FromStr for Place {
    type Err = <Cursor as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let count =
            [Count::Plain, Count::WithSubAccounts].into_iter().find(|it| text.contains(it.dot()));
        let (mark, plain) =
            HeadMark::take_off_cursor(&text.replace(count.map_or(".", Count::dot), "."));
        Ok(Self { cursor: plain.parse()?, count, mark })
    }
}
