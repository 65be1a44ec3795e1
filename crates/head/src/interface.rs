//! What passes between a member and the shell that runs it.

use std::sync::Arc;

use bytes::Bytes;
use headwater_format::{Answer, Certificate, Manifest, Round, SecretKey, Transfer, ViewQuery};
use headwater_lookout::Sighting;
use headwater_marks::{Contact, Reply as TowerReply};
use headwater_store::Record;

use crate::config::{LinkId, NodeKeys};
use crate::incarnation::Incarnation;
use crate::jobs::{Done, Job};
use crate::message::{Fetch, Found, Message};
use crate::notice::Notice;
use crate::orders::Order;
use crate::request::{Reply, Request, Sender, Ticket};
use crate::sync::Leaver;

pub enum Event {
    /// A handshake showed that `peer`'s head key is at the other end.
    LinkUp {
        link: LinkId,
        peer: usize,
        incarnation: Incarnation,
    },
    LinkDown {
        link: LinkId,
    },
    Message {
        link: LinkId,
        message: Message,
    },
    /// A message on that link was too long, or did not decode. `LinkDown` follows.
    Refused {
        link: LinkId,
    },
    /// Part of a long message has arrived.
    Receiving {
        link: LinkId,
    },
    /// Encoded transfers, in the order that they must run.
    Submit {
        transfers: Vec<(Ticket, Bytes)>,
        sender: Sender,
    },
    /// An operator's order counts as given now.
    Request {
        ticket: Ticket,
        request: Request,
    },
    Order {
        ticket: Ticket,
        order: Order,
    },
    /// That order's caller has left, so it must go no further. It still gets a reply.
    Abandoned {
        ticket: Ticket,
    },
    /// An endpoint's answer to the ledger query.
    Ledger(Box<Sighting>),
    /// This many of the member's `Append`s, counted from its start, are synced.
    Durable {
        records: u64,
    },
    /// The log keeps every `Append`, and the shell tries again until it can say `LogMended`.
    LogFailed(String),
    LogMended,
    /// The best certificate in the data folder, which errors may have hidden at the start.
    FoundOnDisk(Arc<Certificate>),
    Done(Done),
    Tower(Box<TowerReply>),
    /// The connection to the watchtower has failed. The shell keeps trying.
    TowerLost,
    /// The reply to an [`Effect::AskLeaver`]. A call that failed has found `Nothing`.
    FromLeaver {
        link: LinkId,
        asked: Fetch,
        found: Found,
    },
    /// The member's keys under a coming manifest.
    Keys(Box<NodeKeys>),
    /// The member that this one follows without a break had heard all who go on from that snapshot.
    HeardStayers {
        first: u64,
    },
}

pub enum Effect {
    Send {
        links: Vec<LinkId>,
        message: Message,
    },
    /// While it is paused, nothing more is to be read from the link.
    Reading {
        link: LinkId,
        is_paused: bool,
    },
    /// Flush, then close.
    Disconnect {
        link: LinkId,
        why: String,
    },
    /// Connect to each of this peer's addresses, and hang up. Its group then checks its leader.
    Knock {
        peer: usize,
    },
    Append(Record),
    /// Only for those who watch. The round's `Append` may come later, even after its signature.
    Executed(Arc<Round>),
    Run(Job),
    /// A ticket gets at most one `Pending`, and then exactly one other answer.
    Answers(Vec<(Ticket, Answer)>),
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    /// History up to this snapshot may be shown to clients.
    Saved(u64),
    Offer(Transfer),
    /// The query to send to the ledger from now on.
    Follow(ViewQuery),
    /// Only the newest matters. The shell sends it on every new connection, and again while idle.
    /// Until the first, it sends an empty one.
    ToTower(Arc<Contact>),
    Notice(Notice),
    /// The newest that the head is known to have, and the edition that is in force.
    Manifest {
        known: Arc<Manifest>,
        edition: u32,
    },
    /// All members have agreed on it, so the firms that it brings in may link.
    Agreed(Arc<Manifest>),
    /// Whether others could undo what this member saves, so that it must show clients none of it.
    Exposed(bool),
    /// Call it, send that, and report [`Event::FromLeaver`].
    AskLeaver {
        leaver: Box<Leaver>,
        fetch: Fetch,
    },
    /// From now on, links are made under this manifest, and members are numbered by it. No link that
    /// was begun before may be reported. A group's leader keeps its term.
    Reseated {
        manifest: Arc<Manifest>,
        head_key: Box<SecretKey>,
        incarnation: Incarnation,
    },
}
