//! The calls that the engine only passes on. Each is described where it goes.

use std::collections::{BTreeSet, HashSet};
use std::io;

use headwater_format::{Address, EntryId};

use super::Engine;
use crate::*;

impl<R: Rows> Engine<R> {
    pub fn request_whole(&mut self, ticket: u64, requests: Vec<Request>, rest: Option<Rest>) {
        self.payer.request_whole(ticket, requests, rest)
    }

    pub fn judge_callers_by(
        &mut self,
        may_pay: impl Fn(Caller, &Address) -> bool + Send + 'static,
        has_partner: bool,
    ) {
        self.payer.judge_callers_by(may_pay, has_partner)
    }

    pub fn check_callers(&mut self) {
        self.payer.check_callers()
    }

    pub fn keep_unconfirmed(&mut self, keys: BTreeSet<IdHash>) {
        self.payer.keep_unconfirmed(keys)
    }

    pub fn release_if_held(&mut self, key: IdHash) {
        self.payer.release_if_held(key)
    }

    pub fn add_senders(&mut self, key: IdHash, senders: &[Sender]) {
        self.payer.add_senders(key, senders)
    }

    pub fn learn_from_partner(
        &mut self,
        id: &str,
        is_told: impl Fn(Ending) -> bool,
    ) -> io::Result<()> {
        self.reader.learn_from_partner(id, is_told)
    }

    pub fn set_earlier_formers(&mut self, addresses: Vec<Address>) {
        self.reader.set_earlier_formers(addresses)
    }

    pub fn funds(&self, address: Address) -> Funds {
        self.payer.funds(address)
    }

    pub fn next_listing(&self) -> u64 {
        self.payer.next_listing()
    }

    pub fn refresh_funds(&mut self, address: Address, listing: u64) -> bool {
        self.payer.refresh_funds(address, listing)
    }

    pub fn offers_being_ended(&self) -> HashSet<EntryId> {
        self.payer.offers_being_ended()
    }

    pub fn want_all_read(&mut self) -> u64 {
        self.reader.want_all_read()
    }

    pub fn oldest_arrival_ms(&self) -> Option<u64> {
        self.payer.oldest_arrival_ms()
    }

    pub fn abandon(&mut self, change: SeriesId) {
        self.payer.abandon(change)
    }

    pub fn limit_change(&mut self, change: SeriesId, snapshot: u64) {
        self.payer.limit_change(change, snapshot)
    }
}
