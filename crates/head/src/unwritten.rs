//! Certified rounds that are still on their way to the disk.
//!
//! A member signs on a round's inputs, so it may be the only one left with a certified round that its
//! disk will not take. A certificate proves itself, so peers may have such a round all the same.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Certificate, Round};
use headwater_step::LogPosition;
use headwater_store::Record;

#[derive(Clone, Default)]
pub(crate) struct Unwritten(VecDeque<(LogPosition, Record)>);

impl Unwritten {
    pub fn on_append(&mut self, at: LogPosition, record: &Record) {
        if matches!(record, Record::Round(_) | Record::Certified(_) | Record::Rebase(_)) {
            self.0.push_back((at, record.clone()));
        }
    }

    pub fn on_durable(&mut self, durable: LogPosition) {
        while self.0.pop_front_if(|(at, _)| *at <= durable).is_some() {}
    }

    /// What follows a rebase does not continue the rounds on the disk.
    fn records(&self) -> impl Iterator<Item = &Record> {
        self.0.iter().map(|(_, record)| record).take_while(|it| !matches!(it, Record::Rebase(_)))
    }

    fn certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        self.records().filter_map(|record| match record {
            Record::Certified(certificate) => Some(certificate),
            _ => None,
        })
    }

    pub fn certified(&self) -> Option<u64> {
        self.certificates().last().map(|newest| newest.number())
    }

    pub fn certificate(&self, number: u64) -> Option<Arc<Certificate>> {
        self.certificates().find(|it| it.number() == number).cloned()
    }

    /// Only if it is certified.
    pub fn round(&self, number: u64) -> Option<&Round> {
        let versions = self.records().filter_map(|record| match record {
            Record::Round(round) if round.header.number == number => Some(&**round),
            _ => None,
        });
        versions.last().filter(|_| Some(number) <= self.certified())
    }
}
