//! Times and lists, as people write them.

/// Never more than the truth, as it is also for the time that is left, and at most a tenth less.
pub fn duration(ms: u64) -> String {
    let (seconds, minutes, hours) = (ms / 1000, ms / 60_000, ms / 3_600_000);
    let (count, unit, rest, small_unit) = match seconds {
        ..10 => return format!("{:.1} s", (ms / 100) as f64 / 10.0),
        10..120 => return format!("{seconds} s"),
        120..7_200 => (minutes, "min", seconds % 60, "s"),
        7_200..172_800 => (hours, "h", minutes % 60, "min"),
        _ => (hours / 24, "days", hours % 24, "h"),
    };
    match count < 10 && rest > 0 {
        true => format!("{count} {unit} {rest} {small_unit}"),
        false => format!("{count} {unit}"),
    }
}

pub fn wait(ms: f64) -> String {
    match ms {
        ..100.0 => format!("{ms:.1} ms"),
        ..1000.0 => format!("{ms:.0} ms"),
        _ => duration(ms as u64),
    }
}

pub(super) fn blocks(count: u64) -> String {
    format!("{count} {}", if count == 1 { "block" } else { "blocks" })
}

pub fn blocks_and_time(count: u64, block_ms: u64) -> String {
    format!("{} (about {})", blocks(count), duration(count.saturating_mul(block_ms)))
}

pub(crate) fn listed(items: &[String]) -> String {
    match items {
        [some @ .., last] if !some.is_empty() => format!("{} and {last}", some.join(", ")),
        _ => items.concat(),
    }
}
