//! One head's status in a line. The table and the page show the same words.

use std::ops::Deref;

use headwater_client::api::{NodeStatus, Situation, Tone, blocks_and_time, wait};
use serde::Serialize;

use super::heads::News;

const GIB: f64 = (1 << 30) as f64;
const LOW_DISK_SHARE: f64 = 0.1;
const FEW_DAYS: f64 = 7.0;
/// A forecast beyond this says nothing.
const MANY_DAYS: f64 = 1000.0;

#[derive(Clone, Serialize)]
pub struct Row {
    /// In the operator's list.
    place: usize,
    name: String,
    tone: Tone,
    condition: String,
    waiting_for: String,
    wait: String,
    countdown: String,
    fuel: String,
    disk: String,
    note: String,
}

impl Row {
    fn new(place: usize, News { name, status }: &News) -> Self {
        let (waiting_for, wait, countdown, fuel, disk, note) = Default::default();
        let (name, tone, condition) = (name.clone(), Tone::Bad, "no status".to_owned());
        let blank =
            Self { place, name, tone, condition, waiting_for, wait, countdown, fuel, disk, note };
        match status {
            Ok(node) => blank.filled(node),
            Err(error) => Self { note: error.message.clone(), ..blank },
        }
    }

    fn filled(self, node: &NodeStatus) -> Self {
        let (status, ledger) = (&node.member, node.member.ledger.as_ref());
        let window = node.window_blocks_left().map(|it| ("window ends", it));
        let close = node.soonest_close().map(|(_, blocks)| ("closes", blocks));
        let left = |blocks| match ledger {
            Some(ledger) => blocks_and_time(blocks, ledger.block_ms),
            None => format!("{blocks} blocks"),
        };
        let as_of = if ledger.is_some_and(|it| it.is_lost) { ", when last seen" } else { "" };
        let days = node.history.days_until_full.filter(|days| *days < MANY_DAYS);
        let days = days.map(|days| format!(", full in {days:.0} days"));
        let free =
            |bytes: u64| format!("{:.0} GiB{}", bytes as f64 / GIB, days.unwrap_or_default());
        let is_disk_low = node.history.days_until_full.is_some_and(|days| days < FEW_DAYS)
            || (node.disk)
                .is_some_and(|it| (it.free_bytes as f64) < it.total_bytes as f64 * LOW_DISK_SHARE);
        let (situation, alarms) = (node.situation(), node.alarms());
        let mut notes: Vec<_> = alarms.iter().map(|alarm| alarm.brief.to_owned()).collect();
        let is_explained = alarms.first().is_some_and(|alarm| alarm.tone == Tone::Bad);
        let halted = status.halted.clone().filter(|_| !situation.is_outsiders());
        notes.extend(halted.or(status.obstacle.clone().filter(|_| !is_explained)));
        notes.extend(
            (situation == Situation::Refusing)
                .then(|| "its clients must use another member".into()),
        );
        notes.extend(node.who_closed().into_iter().take(status.closed_by.len().min(1)));
        notes.extend(is_disk_low.then(|| "the disk is filling".to_owned()));
        let is_held_up = matches!(situation, Situation::HeldUp | Situation::OutOfReach);
        Self {
            tone: match node.summary().tone {
                _ if is_held_up => Tone::Bad,
                Tone::Good if is_disk_low => Tone::Warn,
                tone => tone,
            },
            condition: if is_held_up { Situation::Stalled } else { situation }
                .title()
                .to_lowercase(),
            waiting_for: node.few_named(node.awaited()),
            wait: node.wait_ms().map(wait).unwrap_or_default(),
            countdown: window
                .or(close)
                .map(|(what, it)| format!("{what} in {}{as_of}", left(it)))
                .unwrap_or_default(),
            fuel: (ledger.filter(|_| !node.is_limited).map(|it| with_separators(it.fuel)))
                .unwrap_or_default(),
            disk: node.disk.map(|disk| free(disk.free_bytes)).unwrap_or_default(),
            note: notes.join("; "),
            ..self
        }
    }
}

fn with_separators(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", with_separators(number / 1000), number % 1000),
    }
}

/// Otherwise in the order given.
pub fn worst_first(heads: impl Iterator<Item = impl Deref<Target = News>>) -> Vec<Row> {
    let mut rows: Vec<_> = heads.enumerate().map(|(place, news)| Row::new(place, &news)).collect();
    rows.sort_by_key(|row| row.tone);
    rows
}

pub fn table(rows: &[Row]) -> String {
    let titles =
        ["HEAD", "CONDITION", "WAITING FOR", "WAIT", "COUNTDOWN", "FUEL", "DISK FREE", "NOTE"];
    let cells = |row: &Row| {
        let Row { name, condition, waiting_for, wait, countdown, fuel, disk, note, .. } = row;
        // A node's words must not reach the terminal as control codes.
        [name, condition, waiting_for, wait, countdown, fuel, disk, note]
            .map(|it| it.replace(char::is_control, " "))
    };
    let lines: Vec<_> =
        [titles.map(String::from)].into_iter().chain(rows.iter().map(cells)).collect();
    let widths: [usize; 8] = std::array::from_fn(|column| {
        lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0)
    });
    let padded = |line: &[String; 8]| {
        let cells = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    lines.iter().map(padded).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use headwater_client::api::Condition;

    use super::*;

    /// As a node of that release sent it.
    fn old_status() -> NodeStatus {
        serde_json::from_str(include_str!("status-0.9.0.json")).unwrap()
    }

    #[test]
    fn a_node_of_0_9_0_is_read() {
        let row = Row::new(0, &News { name: "Pool".into(), status: Ok(old_status()) });
        assert_eq!([row.condition, row.fuel], ["saving", "1,119,999"]);
    }

    #[test]
    fn a_stall_with_no_other_cause_names_the_obstacle() {
        let mut node = old_status();
        (node.member.condition, node.member.stall_ms) = (Condition::Stalled, 2000);
        node.member.obstacle = Some("the watchtower is not ready".into());
        assert_eq!(node.summary().headline, "Stalled: the watchtower is not ready");
    }
}
