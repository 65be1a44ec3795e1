//! Narrow links inside a group, on which a message waits for all before it.

use headwater_head::{Event, LinkId};

use crate::node::Task;
use crate::world::{Action, World};

/// As a real link reports a message that is still arriving.
const SIGN_OF_LIFE_US: u64 = 250_000;

impl World {
    pub(super) fn send_to_mate(&mut self, node: usize, link: LinkId, bytes: Vec<u8>) {
        self.nodes[node].usage.sent_bytes += bytes.len() as u64;
        let own = self.nodes[node].bandwidth;
        let (now_us, group) = (self.now_us(), self.group_mut(node).expect("it has a mate"));
        let Some(bandwidth) = own.or(group.bandwidth) else { return self.send_bytes(link, bytes) };
        let until_us = group.sending_until_us.entry(node).or_default();
        let begins_us = until_us.saturating_sub(now_us);
        let ends_us = begins_us + bytes.len() as u64 * 1_000_000 / bandwidth;
        *until_us = now_us + ends_us;
        if let Some((far, link)) = self.network.far_end(link) {
            for after_us in (begins_us..ends_us).step_by(SIGN_OF_LIFE_US as usize).skip(1) {
                self.schedule(far, after_us, Task::Event(Event::Receiving { link }));
            }
        }
        self.agenda.after(ends_us, Action::SendBytes(link, bytes));
    }
}
