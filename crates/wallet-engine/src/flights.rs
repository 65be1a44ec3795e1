//! Signed transfers, from their first sending until they are saved or the wallet sweeps again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use bytes::Bytes;
use headwater_format::{Address, Answer, EntryId, Invalid, Refusal, Transfer, TransferId, encode};

use crate::memo::returns_to;
use crate::{Coin, IdHash, Memo};

const PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_delay(Duration::from_secs(2))
    .without_max_times();

/// A member that lags may refuse a sound transfer for a moment.
const INVALID_PATIENCE_MS: u64 = 5000;

pub struct Signed {
    pub id: TransferId,
    pub transfer: Transfer,
}

impl Signed {
    /// What it leaves free to spend.
    pub fn change(&self, account: Address) -> Vec<Coin> {
        let outputs = self.transfer.body.outputs.iter().enumerate();
        let own = outputs.filter(|(_, it)| {
            returns_to(account, it)
                && !matches!(Memo::on(it, account), Some(Memo::Earmarked { .. }))
        });
        own.map(|(at, it)| Coin { id: EntryId::of_output(self.id, at), amount: it.amount })
            .collect()
    }
}

/// A payment's id, and the number of the flight that makes its entry.
#[derive(Clone, Copy)]
pub struct Pays {
    pub key: IdHash,
    pub split: u64,
}

pub struct Flight {
    pub account: usize,
    pub pays: Option<Pays>,
    pub first: Signed,
    /// Spends the same inputs, so at most one of the two is saved. It is sent in place of the first.
    pub cancellation: Option<Signed>,
    /// The latest that was not final.
    pub answer: Option<Answer>,
    pauses: ExponentialBackoff,
    first_invalid_ms: Option<u64>,
}

/// A transfer's tag is its flight's number, doubled, plus one for a cancellation.
#[derive(Default)]
pub struct Flights {
    open: BTreeMap<u64, Flight>,
    tags: HashMap<TransferId, u64>,
    /// When to send which flight. The member owes an answer for all others.
    due: BTreeSet<(u64, u64)>,
    /// Never reset, so that a late answer finds nothing.
    launched: u64,
}

impl Flights {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn get(&self, number: u64) -> Option<&Flight> {
        self.open.get(&number)
    }

    pub fn tag_of(&self, transfer: &TransferId) -> Option<u64> {
        self.tags.get(transfer).copied()
    }

    /// The split that this flight waits for.
    pub fn split_before(&self, flight: &Flight) -> Option<&Flight> {
        self.get(flight.pays?.split)
    }

    /// Returns the flight's number.
    pub fn launch(&mut self, account: usize, first: Signed, pays: Option<Pays>) -> u64 {
        self.launched += 1;
        let (number, pauses) = (self.launched, PAUSES.build());
        self.tags.insert(first.id, 2 * number);
        let flight = Flight {
            account,
            pays,
            first,
            cancellation: None,
            answer: None,
            pauses,
            first_invalid_ms: None,
        };
        self.open.insert(number, flight);
        self.due.insert((0, number));
        number
    }

    pub fn cancel(&mut self, number: u64, cancellation: Signed) {
        let flight = self.open.get_mut(&number).expect("only an open flight is cancelled");
        self.tags.insert(cancellation.id, 2 * number + 1);
        flight.cancellation = Some(cancellation);
        self.due.insert((0, number));
    }

    /// Returns the flight, and its cancellation if that is what was saved.
    pub fn land(&mut self, tag: u64) -> Option<(Flight, Option<Signed>)> {
        let mut flight = self.open.remove(&(tag / 2))?;
        self.tags.remove(&flight.first.id);
        // Its payments are the next flights. Those that got ahead of it need pause no longer.
        let next = self.open.range(tag / 2..);
        let payments = next.take_while(|(_, it)| it.pays.is_some_and(|it| it.split == tag / 2));
        let refused = payments.filter(|(_, it)| it.answer.is_some_and(|it| it != Answer::Pending));
        self.due.extend(refused.map(|(number, _)| (0, *number)));
        let cancellation = flight.cancellation.take().inspect(|it| _ = self.tags.remove(&it.id));
        Some((flight, cancellation.filter(|_| tag % 2 == 1)))
    }

    /// Whether `winner`, which took this tag's inputs, is the same flight's. It is then sent again,
    /// as its answer names the snapshot.
    pub fn lose_to(&mut self, tag: u64, winner: &TransferId) -> bool {
        let number = tag / 2;
        let Some(winning) = self.tag_of(winner).filter(|it| it / 2 == number) else { return false };
        let flight = self.open.get_mut(&number).filter(|_| winning % 2 == 0);
        if let Some(lost) = flight.and_then(|flight| flight.cancellation.take()) {
            self.tags.remove(&lost.id);
            self.due.insert((0, number));
        }
        true
    }

    /// Whether it has long been refused for a fault of its own. It may then never be saved or expire,
    /// so only a sweep can free its entries.
    pub fn stays_invalid(&mut self, tag: u64, answer: Answer, now_ms: u64) -> bool {
        let Answer::Refused(Refusal::Invalid(why)) = answer else { return false };
        let has_to_wait = matches!(why, Invalid::UnpaidListFull | Invalid::TooManyEntries)
            || self.get(tag / 2).and_then(|flight| self.split_before(flight)).is_some();
        let flight = self.open.get_mut(&(tag / 2)).filter(|_| !has_to_wait);
        flight.is_some_and(|it| {
            now_ms >= *it.first_invalid_ms.get_or_insert(now_ms) + INVALID_PATIENCE_MS
        })
    }

    /// No such answer says that the transfer failed: a copy may be saved already, or yet be.
    pub fn delay(&mut self, tag: u64, answer: Answer, now_ms: u64) {
        let Some(flight) = self.open.get_mut(&(tag / 2)) else { return };
        flight.answer = Some(answer);
        if answer != Answer::Pending {
            let pause = flight.pauses.next().unwrap_or_default();
            self.due.insert((now_ms + pause.as_millis() as u64, tag / 2));
        }
    }

    pub fn send_all_again(&mut self) {
        self.due = self.open.keys().map(|number| (0, *number)).collect();
    }

    pub fn take_due(&mut self, now_ms: u64) -> Vec<(u64, Bytes)> {
        let later = self.due.split_off(&(now_ms + 1, 0));
        let due = std::mem::replace(&mut self.due, later).into_iter();
        let tagged = due.filter_map(|(_, number)| {
            let Flight { first, cancellation, .. } = self.open.get(&number)?;
            let bytes = encode(&cancellation.as_ref().unwrap_or(first).transfer);
            Some((2 * number + u64::from(cancellation.is_some()), bytes.into()))
        });
        tagged.collect()
    }

    pub fn forget_all(&mut self) {
        *self = Self { launched: self.launched, ..Self::default() };
    }
}
