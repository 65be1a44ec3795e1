//! Connects the step's crate to this member's outbox and links.

use headwater_step::{self as step, LinkId, LogPosition};
use headwater_store::Record;

use crate::interface::Effect;
use crate::jobs::Task;
use crate::links::Links;
use crate::message::Message;
use crate::notice::Notice;
use crate::outbox::Outbox;

impl step::Out for Outbox {
    fn now_us(&self) -> u64 {
        self.now_us()
    }

    fn wall_ms(&self) -> u64 {
        self.now().wall_ms
    }

    fn wake_by(&mut self, at_us: u64) {
        self.wake_by(at_us);
    }

    fn reached_or_wake(&mut self, at_us: u64) -> bool {
        self.reached_or_wake(at_us)
    }

    fn send(&mut self, links: Vec<LinkId>, message: step::Message) {
        match links.is_empty() {
            true => self.rules.check_votes(&message.into()),
            false => self.push(Effect::Send { links, message: message.into() }),
        }
    }

    fn push(&mut self, effect: step::Effect) {
        use step::Effect::*;
        match effect {
            Reading { link, is_paused } => self.push(Effect::Reading { link, is_paused }),
            CheckChunks { chunks, is_light } => self.run(Task::CheckChunks { chunks, is_light }),
            CheckVotes(claims) => self.run(Task::CheckVotes(claims)),
            Saved(snapshot) => self.push(Effect::Saved(snapshot)),
            Undone { snapshot } => self.notify(Notice::Undone { snapshot }),
            OtherVersionSigned { peer, number } => {
                self.notify(Notice::OtherVersionSigned { peer, number })
            }
        }
    }

    fn append(&mut self, record: step::Record) -> LogPosition {
        self.append(match record {
            step::Record::Certified(certificate) => Record::Certified(certificate),
            step::Record::Best(certificate) => Record::Best(certificate),
            step::Record::Holds(holds) => Record::Holds(holds),
        })
    }

    fn is_durable(&self, position: LogPosition) -> bool {
        self.is_durable(position)
    }

    fn cannot_write(&self) -> bool {
        self.cannot_write()
    }
}

impl step::Peers for Links {
    fn link_to(&self, peer: usize) -> Option<LinkId> {
        self.link_to(peer)
    }

    fn greeted(&self) -> impl Iterator<Item = (usize, LinkId)> {
        self.greeted()
    }
}

impl From<step::Message> for Message {
    fn from(message: step::Message) -> Self {
        use step::Message::*;
        match message {
            Chunk(chunk) => Self::Chunk(chunk),
            Announce { first, chunks } => Self::Announce { first, chunks },
            Slice(slice) => Self::Slice(slice),
            Want(numbers) => Self::Want(numbers),
            Beat(beat) => Self::Beat(beat),
            Signature { header, signature } => Self::Signature { header, signature },
            Certificates(all) => Self::Certificates(all),
        }
    }
}
