//! What passes between a replica and the shell that runs it, and between the nodes of a group.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{Answer, Certificate, Hash};
use headwater_head::{self as head, Incarnation, LinkId, Reply, Request, Status, Target, Ticket};
use headwater_store::Record;

use crate::audition::{Probe, Usage};
use crate::calls::Calling;
use crate::consensus::{Position, RaftMessage};
use crate::content::Reach;
use crate::health::Health;
use crate::image::{Image, Piece};
use crate::notice::Notice;
use crate::pulse::{Beat, Lead};
use crate::relay::Relayed;
use crate::roster::Roster;
use crate::start::Standing;

pub struct Config {
    pub name: String,
    /// The three nodes that the operator has listed, with this one.
    pub nodes: BTreeSet<String>,
}

pub enum Event {
    /// As for a lone member. `Durable` counts this replica's `Append`s.
    Member(head::Event),
    /// A handshake showed that this node of the group is at the other end. The ids of these links
    /// rise, and differ from those of links to peers.
    LinkUp {
        link: LinkId,
        node: String,
    },
    LinkDown {
        link: LinkId,
    },
    Message {
        link: LinkId,
        message: Message,
    },
    /// What that link's [`Pulse`](crate::Pulse) hears has changed.
    Pulse {
        link: LinkId,
        beat: Option<Beat>,
    },
    /// The operator's list of nodes has changed.
    Listed(BTreeSet<String>),
    /// What this peer has said in an [`Effect::Call`].
    Called {
        peer: usize,
        message: head::Message,
    },
    /// Someone has called at the peer port, which this node does not serve.
    Knocked,
    /// Answers [`Effect::Measure`].
    Used(Usage),
    /// An [`Effect::Work`] got done in time.
    Worked,
    /// The node is about to stop, and should lead no more.
    Stopping,
}

pub enum Effect {
    Member(head::Effect),
    Send {
        link: LinkId,
        message: Message,
    },
    /// Flush, then close.
    Disconnect {
        link: LinkId,
        why: String,
    },
    /// Make and accept links to peers, as this incarnation.
    Speak(Incarnation),
    /// Close all links to peers, and make no more.
    FallSilent,
    /// What each [`Pulse`](crate::Pulse) is to be given from now on.
    Beat(Option<Lead>),
    Notice(Notice),
    Measure,
    /// Try to use this much processor time, on any number of other threads.
    Work {
        processor_us: u64,
        within_us: u64,
    },
    /// Shake hands with this peer as this incarnation, and read its welcome. Then send the message,
    /// if there is one, read the reply, and hang up.
    Call {
        peer: usize,
        incarnation: Incarnation,
        message: Option<head::Message>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message(pub(crate) Body);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    /// First on each link, and again when the roster changes.
    Hello {
        /// Tells one process from another.
        run: u64,
        roster: Roster,
        standing: Standing,
        /// Whether the sender's disk has that roster.
        is_synced: bool,
    },
    Health(Health),
    /// The leader's, as only it knows how the head is doing.
    Status(Box<Status>),
    /// A better one than the receiver has reported.
    Certificate(Arc<Certificate>),
    /// A peer may be waiting for the leader in vain.
    Knocked,
    Raft(RaftMessage),
    Relayed(Relayed),
    Probe(Probe),
    /// A long message is arriving, and the answers to all that is behind it will be late.
    Receiving,
    /// A follower asks for an image, and the entries after it.
    Join {
        term: u64,
        reach: Reach,
        best: Option<Arc<Certificate>>,
        /// The rounds and chunks that an image need only name.
        has: BTreeSet<Hash>,
    },
    /// What makes the follower's log equal to the leader's, which ends at `position`.
    Image {
        position: Position,
        image: Image,
    },
    /// The next of what the follower lacks. It takes that in, and asks to join again.
    Portion {
        term: u64,
        /// Certified rounds, which it logs.
        records: Vec<Record>,
        /// What it may log only with the image.
        pieces: Vec<Piece>,
    },
    /// The follower gets no entries until it has reached the target, and joined again.
    Behind {
        target: Target,
        newest: Option<Arc<Certificate>>,
    },
    /// For the leader of `term`. Any other node drops it, and the sender soon hears why.
    Call {
        term: u64,
        calling: Calling,
    },
    /// A look-up or a receipt, for any node to answer from its own history.
    Recall {
        ticket: Ticket,
        request: Request,
        bytes: Option<Bytes>,
    },
    /// From the leader of `term`.
    Answers {
        term: u64,
        answers: Vec<(Ticket, Answer)>,
    },
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    Recalled {
        ticket: Ticket,
        reply: Reply,
    },
    /// A fetch of history, or its reply.
    Member(head::Message),
    /// Asks the leader of `term` for the time, for the sake of that order.
    AskClock {
        term: u64,
        ticket: Ticket,
    },
    Clock {
        term: u64,
        ticket: Ticket,
        now_us: u64,
    },
}
