//! What a shell runs: a lone member, or one node's replica of a group.

use headwater_head::{Member, Now};

use crate::{Effect, Event, Replica};

pub enum Core {
    Lone(Box<Member>),
    Grouped(Box<Replica>),
}

impl Core {
    /// A lone member has no use for a group's events.
    pub fn handle(&mut self, now: Now, event: Event) {
        match (self, event) {
            (Self::Lone(member), Event::Member(event)) => member.handle(now, event),
            (Self::Lone(_), _) => {}
            (Self::Grouped(replica), event) => replica.handle(now, event),
        }
    }

    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        match self {
            Self::Lone(member) => member.poll(now).into_iter().map(Effect::Member).collect(),
            Self::Grouped(replica) => replica.poll(now),
        }
    }

    /// For what a member does alike in either role.
    pub fn member(&mut self) -> &mut Member {
        match self {
            Self::Lone(member) => member,
            Self::Grouped(replica) => replica.member(),
        }
    }

    pub fn wake_at_us(&self) -> u64 {
        match self {
            Self::Lone(member) => member.wake_at_us(),
            Self::Grouped(replica) => replica.wake_at_us(),
        }
    }

    /// Another process has taken this member's place, so this one must make no more links.
    pub fn is_fenced(&self) -> bool {
        match self {
            Self::Lone(member) => member.is_fenced(),
            Self::Grouped(replica) => replica.is_fenced(),
        }
    }

    /// See [`Replica::legacy`].
    pub fn legacy(&self) -> Option<(u64, u64)> {
        if let Self::Grouped(replica) = self { replica.legacy() } else { None }
    }

    /// Whether stopping now would cost its group an election.
    pub fn is_needed(&self) -> bool {
        matches!(self, Self::Grouped(replica) if replica.is_needed())
    }
}
