//! The short calls that a node makes to a peer while it does not lead.

use std::collections::BTreeMap;

use headwater_format::{encode, encoded_len};
use headwater_group::Event as AnyEvent;
use headwater_head::{Event, Incarnation, LinkId, Message};

use crate::node::Task;
use crate::world::World;

const FIRST_LINK: LinkId = 1 << 40;

struct Call {
    caller: usize,
    run: u64,
    /// What it sends once it has been welcomed.
    message: Option<Message>,
}

/// By what the node that was called calls each.
#[derive(Default)]
pub(crate) struct Calls {
    made: LinkId,
    open: BTreeMap<LinkId, Call>,
}

pub(super) fn is_call(link: LinkId) -> bool {
    link >= FIRST_LINK
}

impl World {
    pub(super) fn call(
        &mut self,
        caller: usize,
        peer: usize,
        incarnation: Incarnation,
        message: Option<Message>,
    ) {
        let machines = self.machines(self.heads[self.nodes[caller].head].seats[peer]);
        let answers =
            |&far: &usize| self.has_path(caller, far) && self.nodes[far].incarnation().is_some();
        let Some(far) = machines.into_iter().find(answers) else { return };
        let (link, run) = (FIRST_LINK + self.calls.made, self.nodes[caller].run);
        self.calls.made += 1;
        self.calls.open.insert(link, Call { caller, run, message });
        let incarnation = self.as_in_handshake(caller, incarnation);
        let event = Event::LinkUp { link, peer: self.nodes[caller].member, incarnation };
        self.schedule(far, 5 * self.setup.delay_us, Task::Event(event));
    }

    pub(super) fn answer_call(&mut self, far: usize, link: LinkId, answer: Message) {
        let Some(Call { caller, run, message }) = self.calls.open.remove(&link) else { return };
        let delay_us = self.setup.delay_us;
        if !self.nodes[caller].is_running(run) || !self.has_path(caller, far) {
            return;
        }
        self.paths
            .reach_if(matches!(answer, Message::Served { .. }), "group: a follower asked a peer");
        let Some(answer) = self.take_from_peer(far, caller, encode(&answer)) else { return };
        let message = message.and_then(|it| self.take_from_peer(caller, far, encode(&it)));
        let arrives_us = delay_us + self.carry_to_peer(far, caller, encoded_len(&answer)).end;
        let called = AnyEvent::Called { peer: self.nodes[far].member, message: answer };
        self.schedule(caller, arrives_us, Task::Group(called));
        let leaves_us =
            self.carry_to_peer(caller, far, message.as_ref().map_or(0, encoded_len)).end;
        let next = message.map_or(Event::LinkDown { link }, |message| {
            self.calls.open.insert(link, Call { caller, run, message: None });
            Event::Message { link, message }
        });
        self.schedule(far, arrives_us + leaves_us + delay_us, Task::Event(next));
    }
}
