//! A replica's effects, its timer, and the messages that wait for its disk.

use std::collections::VecDeque;

use headwater_head::{self as head, LinkId};
use headwater_store::Record;

use crate::interface::Body;
use crate::{Effect, Message, Notice};

#[derive(Default)]
pub(crate) struct Dispatch {
    effects: Vec<Effect>,
    now_us: u64,
    wake_at_us: u64,
    /// Records handed to the log, and how many of those are synced.
    appended: u64,
    durable: u64,
    /// When the disk last synced anything, or was given work after a rest.
    disk_busy_us: u64,
    last_sync_us: u64,
    /// Each with the count of records that it waits for.
    held: VecDeque<(u64, LinkId, Body)>,
}

impl Dispatch {
    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    pub fn begin_poll(&mut self) {
        self.wake_at_us = u64::MAX;
    }

    pub fn wake_at_us(&self) -> u64 {
        self.wake_at_us
    }

    pub fn wake_by(&mut self, at_us: u64) {
        self.wake_at_us = self.wake_at_us.min(at_us);
    }

    /// Whether the time `at_us` has come. If not, the replica wakes then.
    pub fn is_due(&mut self, at_us: u64) -> bool {
        if at_us > self.now_us {
            self.wake_by(at_us);
        }
        at_us <= self.now_us
    }

    pub fn appended(&self) -> u64 {
        self.appended
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// For how long records have waited with none being synced.
    pub fn disk_wait_us(&self) -> u64 {
        if self.durable < self.appended { self.now_us - self.disk_busy_us } else { 0 }
    }

    /// How long a sync takes here at present.
    pub fn sync_us(&self) -> u64 {
        self.last_sync_us.max(self.disk_wait_us())
    }

    pub fn append(&mut self, record: Record) {
        if self.durable == self.appended {
            self.disk_busy_us = self.now_us;
        }
        self.appended += 1;
        self.pass_on(head::Effect::Append(record));
    }

    pub fn on_durable(&mut self, records: u64) {
        if records > self.durable {
            self.last_sync_us = self.disk_wait_us();
            (self.durable, self.disk_busy_us) = (records, self.now_us);
        }
        while let Some((_, link, body)) = self.held.pop_front_if(|(at, ..)| *at <= self.durable) {
            self.send(link, body);
        }
    }

    pub fn send(&mut self, link: LinkId, body: Body) {
        self.effects.push(Effect::Send { link, message: Message(body) });
    }

    /// Sends it once all that has been appended is durable.
    pub fn send_after_sync(&mut self, link: LinkId, body: Body) {
        self.held.push_back((self.appended, link, body));
        self.on_durable(self.durable);
    }

    pub fn disconnect(&mut self, link: LinkId, why: &str) {
        self.effects.push(Effect::Disconnect { link, why: why.to_owned() });
    }

    pub fn notify(&mut self, notice: Notice) {
        self.effects.push(Effect::Notice(notice));
    }

    pub fn pass_on(&mut self, effect: head::Effect) {
        self.effects.push(Effect::Member(effect));
    }

    pub fn push(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn take(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }
}
