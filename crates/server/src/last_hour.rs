//! Notes the status's rate and waits every few seconds, for the page's plots.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use headwater_api::{HoldUp, LastHour, Point, Recent, Situation, Spell, Status, name_of};

/// The figures of a status cover at least this long, so no wait falls between two points.
pub const STEP: Duration = crate::metrics::PERIOD;
const KEPT: Duration = Duration::from_secs(3600);
/// In a status, as an overview asks for thousands of those.
const LISTED_SPELLS: usize = 20;

#[derive(Default)]
pub struct Notes(Mutex<Kept>);

/// Each point adds one spell at most.
#[derive(Default)]
struct Kept {
    points: VecDeque<(Instant, Point)>,
    spells: VecDeque<Noted>,
}

struct Noted {
    hold_up: HoldUp,
    members: Vec<String>,
    wait_ms: f32,
    began: Instant,
    /// When it was last known to hold anything up.
    felt: Instant,
    has_ended: bool,
}

impl Notes {
    pub fn take(&self, status: &Status, recent: Recent, names: &[Option<String>], now: Instant) {
        let point = Point {
            ago_ms: 0,
            saved_per_s: recent.saved_per_s as f32,
            wait_ms: status.wait_ms(&recent).map(|it| it as f32),
            p99_ms: recent.worst_ms().map(|it| it as f32),
        };
        let before = |us| now.checked_sub(Duration::from_micros(us)).unwrap_or(now);
        let noted = |hold_up, members: &[usize], delay_us: u64, lasted_us, calm_us| Noted {
            hold_up,
            members: members.iter().map(|&member| name_of(names, member)).collect(),
            wait_ms: point.wait_ms.unwrap_or(0.0).max(delay_us as f32 / 1000.0),
            began: before(lasted_us),
            felt: before(calm_us),
            has_ended: false,
        };
        let (situation, stall_us) = (status.situation(), status.stall_ms.saturating_mul(1000));
        let spell = match &status.slowness {
            Some(it) if situation.is_slow() => {
                Some(noted(HoldUp::Slow, &it.members, it.delay_us, it.first_ago_us, it.last_ago_us))
            }
            _ => (situation == Situation::Stalled)
                .then(|| noted(HoldUp::Stalled, &status.waiting_for, stall_us, stall_us, 0)),
        };
        self.kept().add(point, spell, now);
    }

    pub fn last_hour(&self, now: Instant) -> LastHour {
        let kept = self.kept();
        let dated = |&(at, point): &(Instant, Point)| Point { ago_ms: ago_ms(at, now), ..point };
        let points = kept.points.iter().map(dated).collect();
        LastHour { step_ms: STEP.as_millis() as u64, points, spells: kept.spells(now).collect() }
    }

    pub fn newest_spells(&self, now: Instant) -> Vec<Spell> {
        self.kept().spells(now).take(LISTED_SPELLS).collect()
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Kept {
    fn add(&mut self, point: Point, spell: Option<Noted>, now: Instant) {
        match (self.spells.back_mut(), spell) {
            (Some(last), Some(spell))
                if !last.has_ended
                    && (last.hold_up, &last.members) == (spell.hold_up, &spell.members) =>
            {
                (last.wait_ms, last.felt) = (last.wait_ms.max(spell.wait_ms), spell.felt);
            }
            (last, spell) => {
                let free_from = last.map(|last| {
                    last.has_ended = true;
                    last.felt
                });
                let began = |it: &Noted| free_from.unwrap_or(it.began).max(it.began);
                // A verdict of slowness outlasts its delays, and so can return after a stall.
                let spell = spell.filter(|it| began(it) < it.felt);
                self.spells.extend(spell.map(|it| Noted { began: began(&it), ..it }));
            }
        }
        self.points.push_back((now, point));
        while self.points.pop_front_if(|it| now - it.0 > KEPT).is_some() {}
        while self.spells.pop_front_if(|it| now - it.felt > KEPT).is_some() {}
    }

    /// The newest first.
    fn spells(&self, now: Instant) -> impl Iterator<Item = Spell> {
        self.spells.iter().rev().map(move |it| Spell {
            hold_up: it.hold_up,
            members: it.members.clone(),
            began_ago_ms: ago_ms(it.began, now),
            ended_ago_ms: it.has_ended.then(|| ago_ms(it.felt, now)),
            wait_ms: it.wait_ms,
        })
    }
}

fn ago_ms(at: Instant, now: Instant) -> u64 {
    now.saturating_duration_since(at).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Notes a point for each step, in which that member was slow, if any. Returns the last one's time.
    fn note<'a>(
        notes: &Notes,
        start: Instant,
        slow: impl Iterator<Item = Option<&'a str>>,
    ) -> Instant {
        slow.fold(start, |began, member| {
            let point = Point { ago_ms: 0, saved_per_s: 1.0, wait_ms: None, p99_ms: None };
            let spell = member.map(|name| Noted {
                hold_up: HoldUp::Slow,
                members: vec![name.into()],
                wait_ms: 300.0,
                began,
                felt: began + STEP,
                has_ended: false,
            });
            notes.kept().add(point, spell, began + STEP);
            began + STEP
        })
    }

    #[test]
    fn a_spell_lasts_while_the_same_members_are_slow() {
        let notes = Notes::default();
        let slow = [None, Some("bolt"), Some("bolt"), None, Some("acme"), Some("bolt")];
        let now = note(&notes, Instant::now(), slow.into_iter());
        assert_eq!(
            Vec::from_iter(notes.newest_spells(now).iter().map(Spell::in_words)),
            [
                "Slow for 5.0 s so far, waiting for bolt, with waits of up to 300 ms.",
                "Slow for 5.0 s until 5.0 s ago, waiting for acme, with waits of up to 300 ms.",
                "Slow for 10 s until 15 s ago, waiting for bolt, with waits of up to 300 ms.",
            ]
        );
    }

    #[test]
    fn only_the_last_hour_of_a_bad_day_is_kept() {
        let notes = Notes::default();
        let now =
            note(&notes, Instant::now(), [None, Some("bolt")].into_iter().cycle().take(17_280));
        let LastHour { points, spells, .. } = notes.last_hour(now);
        assert_eq!((points.len(), points[0].ago_ms, spells.len()), (721, 3_600_000, 361));
        assert_eq!(notes.newest_spells(now).len(), LISTED_SPELLS);
        let now = note(&notes, now, std::iter::repeat_n(None, 721));
        assert_eq!(notes.newest_spells(now), []);
    }
}
