//! One head's status in a line. The table and the page show the same words.

use headwater_client::api::{Condition, NodeStatus};
use serde::Serialize;

const GIB: f64 = (1 << 30) as f64;
const LOW_DISK_SHARE: f64 = 0.1;
const FEW_DAYS: f64 = 7.0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Tone {
    Bad,
    Warn,
    Good,
    Plain,
}

#[derive(Clone, Serialize)]
pub struct Row {
    name: String,
    tone: Tone,
    condition: String,
    waiting_for: String,
    countdown: String,
    fuel: String,
    disk: String,
    note: String,
}

impl Row {
    pub fn silent(name: &str, why: &str) -> Self {
        let (waiting_for, countdown, fuel, disk) = Default::default();
        let (name, condition, note) = (name.to_owned(), "no status".to_owned(), why.to_owned());
        Self { name, tone: Tone::Bad, condition, waiting_for, countdown, fuel, disk, note }
    }

    pub fn new(name: &str, node: &NodeStatus) -> Self {
        let (status, ledger) = (&node.member, node.member.ledger.as_ref());
        let is_disk_low = node.history.days_until_full.is_some_and(|days| days < FEW_DAYS)
            || node
                .disk
                .is_some_and(|it| (it.free_bytes as f64) < it.total_bytes as f64 * LOW_DISK_SHARE);
        let lacks_slack = status.group.as_ref().is_some_and(|group| !group.has_slack);
        let waiting = status.waiting_for.iter().filter(|_| status.condition != Condition::Saving);
        let window = ledger.and_then(|it| it.window_blocks_left).map(|it| ("window ends", it));
        let close = ledger.and_then(|it| it.closes_in_blocks).map(|it| ("closes", it));
        let fuel = ledger
            .map(|it| format!("{}{}", it.fuel, if it.needs_fuel { " (too little)" } else { "" }));
        let days = node.history.days_until_full.map(|days| format!(", full in {days:.0} days"));
        let free =
            |bytes: u64| format!("{:.0} GiB{}", bytes as f64 / GIB, days.unwrap_or_default());
        let note = status.halted.clone().or(status.obstacle.clone());
        Self {
            name: name.to_owned(),
            tone: match status.condition {
                Condition::Stalled | Condition::Halted => Tone::Bad,
                Condition::Saving if !is_disk_low && !lacks_slack => Tone::Good,
                Condition::Settled => Tone::Plain,
                _ => Tone::Warn,
            },
            condition: format!("{:?}", status.condition).to_lowercase(),
            waiting_for: waiting.map(|&it| node.name_of(it)).collect::<Vec<_>>().join(", "),
            countdown: window
                .or(close)
                .map(|(what, it)| format!("{what} in {it} blocks"))
                .unwrap_or_default(),
            fuel: fuel.unwrap_or_default(),
            disk: node.disk.map(|disk| free(disk.free_bytes)).unwrap_or_default(),
            note: note.or(lacks_slack.then(|| "its group has no slack".into())).unwrap_or_default(),
        }
    }
}

/// Otherwise in the order given.
pub fn worst_first(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_key(|row| row.tone);
    rows
}

pub fn table(rows: &[Row]) -> String {
    let titles = ["HEAD", "CONDITION", "WAITING FOR", "COUNTDOWN", "FUEL", "DISK FREE", "NOTE"];
    let cells = |row: &Row| {
        let Row { name, condition, waiting_for, countdown, fuel, disk, note, .. } = row;
        // A node's words must not reach the terminal as control codes.
        [name, condition, waiting_for, countdown, fuel, disk, note]
            .map(|it| it.replace(char::is_control, " "))
    };
    let lines: Vec<_> =
        [titles.map(String::from)].into_iter().chain(rows.iter().map(cells)).collect();
    let widths: [usize; 7] = std::array::from_fn(|column| {
        lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0)
    });
    let padded = |line: &[String; 7]| {
        let cells = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    lines.iter().map(padded).collect::<Vec<_>>().join("\n")
}
