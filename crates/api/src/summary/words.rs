//! Times and lists, as people write them.

pub fn duration(ms: u64) -> String {
    match ms {
        ..10_000 => format!("{:.1} s", ms as f64 / 1000.0),
        10_000..120_000 => format!("{} s", ms / 1000),
        120_000..7_200_000 => format!("{} min", ms / 60_000),
        7_200_000..172_800_000 => format!("{} h", ms / 3_600_000),
        _ => format!("{} days", ms / 86_400_000),
    }
}

pub(super) fn blocks(count: u64) -> String {
    format!("{count} {}", if count == 1 { "block" } else { "blocks" })
}

pub fn blocks_and_time(count: u64, block_ms: u64) -> String {
    format!("{} (about {})", blocks(count), duration(count.saturating_mul(block_ms)))
}

pub(super) fn listed(items: &[String]) -> String {
    match items {
        [some @ .., last] if !some.is_empty() => format!("{} and {last}", some.join(", ")),
        _ => items.concat(),
    }
}
