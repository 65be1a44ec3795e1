//! Paging through the archive of an earlier head.

use anyhow::Result;
use headwater_book::{Event, Links, Proven, Question, Scope, Spends};
use headwater_format::{Account, AppliedRound, TransferId};
use headwater_store::{Party, movements};

use crate::links::{links_in, place_after};
use crate::{spends_in, sweeps_in};

pub struct Pager<Rounds> {
    /// The snapshot on which that head has settled.
    pub settled: u64,
    /// Gives checked rounds, and at least one: from that snapshot on, or from where the archive begins.
    pub rounds: Rounds,
}

impl<Rounds: Fn(u64) -> Result<Vec<AppliedRound>>> Pager<Rounds> {
    pub fn answer(&self, question: &Question) -> Result<Event> {
        match *question {
            Question::Links { book, after, snapshot } => self.links(book, after, snapshot),
            Question::Spends { of, first, .. } => self.spends(of, first),
            _ => Ok(Event::Unreadable),
        }
    }

    /// The links that follow `after`, of which none is before `snapshot`.
    fn links(&self, book: Scope, after: TransferId, snapshot: u64) -> Result<Event> {
        let (mut next, mut page) = (snapshot.max(1).min(self.settled), Links::default());
        while page.links.is_empty() && page.end.is_none() {
            let rounds = (self.rounds)(next)?;
            let (first, last) = (&rounds[0].header, &rounds[rounds.len() - 1].header);
            if first.number > next {
                page.gone_until_ms = Some(first.highest_time_ms());
            }
            page.links.extend(rounds.iter().flat_map(|round| links_in(round, book.account)));
            page.links.drain(..place_after(&page.links, after));
            if last.number == self.settled {
                let last_link = page.links.last().map_or(after, |link| link.body.id());
                let record = Account { last: last_link, ..Account::initial(&book.account) };
                let time_ms = last.highest_time_ms();
                let accounts = last.accounts_root().unwrap_or_default();
                page.end = Some(Proven { record, snapshot: self.settled, accounts, time_ms });
            }
            next = last.number + 1;
        }
        Ok(Event::Links(page))
    }

    fn spends(&self, of: Scope, first: u64) -> Result<Event> {
        let next = first.max(1).min(self.settled);
        let rounds = (self.rounds)(next)?;
        let (kept, through) = (&rounds[0].header, rounds[rounds.len() - 1].header.number);
        if kept.number > next {
            let (gone_until_ms, through) = (Some(kept.highest_time_ms()), kept.number - 1);
            let ends_memos = kept.accounts_root().is_some();
            return Ok(Event::Spends(Spends {
                gone_until_ms,
                ends_memos,
                through,
                ..Spends::default()
            }));
        }
        let wanted = rounds.iter().filter(|round| round.header.number >= first);
        let found: Vec<_> =
            wanted.flat_map(|it| movements(it, Party::Address(of.account))).collect();
        let old = rounds.iter().rfind(|it| it.header.accounts_root().is_none());
        let has_memos = |snapshot| old.is_some_and(|it| snapshot <= it.header.number);
        let swept_in = sweeps_in(found.iter().filter(|it| has_memos(it.cursor.snapshot)));
        let spends = spends_in(found);
        let is_last = through == self.settled;
        Ok(Event::Spends(Spends { spends, swept_in, through, is_last, ..Spends::default() }))
    }
}
