//! Short words for traces, and the rare paths that a member's notices reveal.

use headwater_head::{Found, Message};
use headwater_store::Record;

/// A phrase of a notice, and the path that it shows.
const NOTICES: [(&str, &str); 18] = [
    ("cut the log off", "damage found while running, and repaired"),
    ("outranks", "a certificate outranked the member's own log"),
    ("has appeared", "a certificate appeared for a round that the member lacked"),
    ("fetching checkpoint", "checkpoint fetched"),
    ("sent rounds that", "false rounds refused"),
    ("checkpoint index that", "false checkpoint index refused"),
    ("checkpoint piece that", "false checkpoint piece refused"),
    ("is damaged, and is dropped", "damaged checkpoint dropped"),
    ("will be fetched", "damaged round fetched again"),
    ("did not sign", "two versions of a round were signed"),
    ("broke the protocol", "a peer was caught lying"),
    ("newer process", "process fenced off by a newer one"),
    ("log cannot be written", "stopped signing: the log failed"),
    ("cannot be written", "stopped signing: a checkpoint failed"),
    ("cannot be kept", "stopped signing: upkeep failed"),
    ("cannot rebuild", "the final snapshot could not be rebuilt"),
    ("stalled for longer", "closed after a stall"),
    ("cannot be read", "damage met while serving a peer"),
];

pub fn path_of_notice(text: &str) -> Option<&'static str> {
    NOTICES.iter().find(|(phrase, _)| text.contains(phrase)).map(|(_, path)| *path)
}

pub fn record(record: &Record) -> String {
    match record {
        Record::Round(round) => {
            let header = &round.header;
            format!("Round {} {:?} {:?}", header.number, header.hash(), round.results.ids)
        }
        Record::Certified(it) => {
            format!("Certified {} (checkpoint {})", it.number(), it.header.checkpoint.number)
        }
        Record::Best(it) => format!("Best {}", it.number()),
        Record::Holds(holds) => format!("Holds {:?}", holds.iter().map(|it| it.number).min()),
        Record::Pending { replaces, chunks } => {
            format!("Pending {} chunks, replaces: {replaces}", chunks.len())
        }
        other => format!("{other:?}"),
    }
}

pub fn message(message: &Message) -> String {
    match message {
        Message::Certificates(all) => {
            format!("Certificates {:?}", all.iter().map(|it| it.number()).collect::<Vec<_>>())
        }
        Message::Chunk(chunk) => format!("Chunk {:?}", chunk.hash()),
        Message::Seal { seal, .. } => format!("{seal:?}"),
        Message::Part { member, part } => format!("Part of {member}: {:?}", part.seal),
        Message::Fetched { found: Found::Rounds(rounds), .. } => {
            format!(
                "Fetched rounds {:?}",
                rounds.iter().map(|it| it.header.number).collect::<Vec<_>>()
            )
        }
        Message::Fetched { found: Found::Pieces(pieces), .. } => {
            format!("Fetched {} pieces", pieces.len())
        }
        other => format!("{other:?}"),
    }
}
