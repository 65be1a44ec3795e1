//! Short words for traces, and the rare paths that a member's notices reveal.

use headwater_head::{CloseReason, Found, Halt, Message, Notice, ReplyKind, Slice};
use headwater_store::Record;

pub fn path_of_notice(notice: &Notice) -> Option<&'static str> {
    Some(match notice {
        Notice::Reloading => "a running node loaded its state again",
        Notice::LogCutOff { .. } => "damage found while running, and repaired",
        Notice::CannotLoad(_) => "a load failed",
        Notice::Outranked { .. } => "a certificate outranked the member's own log",
        Notice::FellBehind => "a certificate appeared for a round that the member lacked",
        Notice::FetchingCheckpoint { .. } => "checkpoint fetched",
        Notice::FalseReply { what, .. } => match what {
            ReplyKind::Rounds => "false rounds refused",
            ReplyKind::History => "false history refused",
            ReplyKind::CheckpointIndex => "false checkpoint index refused",
            ReplyKind::CheckpointPiece => "false checkpoint piece refused",
        },
        Notice::HistoryFilledIn => "history filled in",
        Notice::HistoryStarts { .. } => "history given up",
        Notice::CheckpointDamaged { .. } => "damaged checkpoint dropped",
        Notice::RoundsLost { .. } => "damaged round fetched again",
        Notice::OtherVersionSigned { .. } => "two versions of a round were signed",
        Notice::ProtocolBroken { .. } => "a peer was caught lying",
        Notice::Halted(Halt::Superseded { .. }) => "process fenced off by a newer one",
        Notice::Halted(Halt::LogFailed(_)) => "stopped signing: the log failed",
        Notice::Halted(Halt::CheckpointFailed(_)) => "stopped signing: a checkpoint failed",
        Notice::Halted(Halt::UpkeepFailed(_)) => "stopped signing: upkeep failed",
        Notice::Halted(Halt::FinalStateLost) => "the final snapshot could not be rebuilt",
        Notice::Closing(CloseReason::Stalled) => "closed after a stall",
        Notice::CannotServe(_) => "damage met while serving a peer",
        _ => return None,
    })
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
        Record::Chosen(it) => format!("Chosen {}", it.parcels[0].seal.round),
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
        Message::Slice(Slice { author, first, chunks, .. }) => {
            format!("Slice of {author}: {} from {first}", chunks.len())
        }
        Message::Seals(seals) => format!("Seals of round {:?}", seals.first().map(|it| it.0.round)),
        Message::Parcel { member, parcel, .. } => format!("Parcel of {member}: {:?}", parcel.seal),
        Message::Fetched { found: Found::Rounds(rounds), .. } => {
            format!(
                "Fetched rounds {:?}",
                rounds.iter().map(|it| it.header.number).collect::<Vec<_>>()
            )
        }
        Message::Fetched { asked, found: Found::History(headwater_store::Offer::Part(_)) } => {
            format!("Fetched {asked:?}")
        }
        Message::Fetched { found: Found::Pieces(pieces), .. } => {
            format!("Fetched {} pieces", pieces.len())
        }
        other => format!("{other:?}"),
    }
}
