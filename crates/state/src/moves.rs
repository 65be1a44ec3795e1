//! What logged transfers spend and make, in plain lists.
//!
//! Other threads read the transfers' bytes, so the one that runs the rounds again need not.

use std::ops::Range;

use headwater_format::{EntryId, HeadEntry, Outline, TransferId, lane_order};

use crate::redo::Logged;
use crate::{Checked, recall_shared};

/// Their bytes stay in the cache until they are hashed.
const HASHED_AT_ONCE: usize = 512;

/// Of several rounds in a row.
pub(crate) struct Moves {
    pub transfers: Vec<Move>,
    pub spent: Vec<EntryId>,
    /// Exactly the entries that they make, without the offers.
    pub made: Vec<(EntryId, HeadEntry)>,
    /// The transfers to which there is more.
    pub others: Vec<Checked>,
}

/// One transfer.
pub(crate) struct Move {
    pub lane: u8,
    pub kind: Kind,
    spent: Range<u32>,
    made: Range<u32>,
}

/// With its place among the others.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// It was applied, and the lists have all that it does.
    Payment,
    /// It was applied, and changes a record, makes an offer or withdraws.
    Applied(u32),
    /// So the log says.
    Skipped(u32),
}

impl Move {
    #[inline]
    pub fn spent(&self) -> Range<usize> {
        self.spent.start as usize..self.spent.end as usize
    }

    #[inline]
    pub fn made(&self) -> Range<usize> {
        self.made.start as usize..self.made.end as usize
    }
}

/// The places of some transfers in the two lists.
#[derive(Default)]
pub(crate) struct Span {
    pub spent: Range<usize>,
    pub made: Range<usize>,
}

impl Span {
    pub fn of(transfers: &[Move]) -> Self {
        let span = |(first, last): (&Move, &Move)| Self {
            spent: first.spent().start..last.spent().end,
            made: first.made().start..last.made().end,
        };
        transfers.first().zip(transfers.last()).map(span).unwrap_or_default()
    }
}

/// The transfers whose entries have no ids yet.
#[derive(Default)]
struct Unnamed<'a> {
    bodies: Vec<&'a [u8]>,
    /// Of each entry: its transfer's place among those, and its own among that one's outputs.
    outputs: Vec<(usize, usize)>,
}

impl Moves {
    pub fn of(rounds: &[&Logged]) -> Self {
        let count = rounds.iter().map(|it| it.transfer_count()).sum();
        let mut moves = Self {
            transfers: Vec::with_capacity(count),
            spent: Vec::with_capacity(2 * count),
            made: Vec::with_capacity(2 * count),
            others: Vec::new(),
        };
        let (mut unnamed, mut others, mut forged) = (Unnamed::default(), Vec::new(), Vec::new());
        for Logged { inputs, skipped, .. } in rounds {
            let (mut skipped, mut position) = (skipped.iter().peekable(), 0);
            for lane in lane_order(inputs.number, inputs.parcels.len()) {
                for chunk in &inputs.parcels[lane].chunks {
                    for bytes in chunk.transfers() {
                        let is_forged = inputs.forged.binary_search(&position).is_ok();
                        let is_skipped = skipped.next_if_eq(&&position).is_some() || is_forged;
                        let (spent, made) = moves.ends();
                        let kind = match moves.list(bytes, is_skipped, &mut unnamed) {
                            _ if is_skipped => Kind::Skipped(others.len() as u32),
                            true => Kind::Payment,
                            false => Kind::Applied(others.len() as u32),
                        };
                        if !matches!(kind, Kind::Payment) {
                            forged.extend(is_forged.then_some(others.len()));
                            others.push(chunk.bytes().slice_ref(bytes));
                        }
                        let (spent, made) = (spent..moves.ends().0, made..moves.ends().1);
                        moves.transfers.push(Move { lane: lane as u8, kind, spent, made });
                        position += 1;
                    }
                }
            }
        }
        moves.name_outputs(&mut unnamed);
        moves.others = recall_shared(others);
        forged.into_iter().for_each(|place| moves.others[place].mark_forged());
        moves
    }

    #[inline]
    fn ends(&self) -> (u32, u32) {
        (self.spent.len() as u32, self.made.len() as u32)
    }

    /// Returns whether it is only a payment.
    #[inline]
    fn list<'a>(&mut self, bytes: &'a [u8], is_skipped: bool, unnamed: &mut Unnamed<'a>) -> bool {
        let Some(outline) = Outline::of(bytes) else { return false };
        let body = outline.view(bytes).body;
        let mut is_payment = body.is_plain();
        self.spent.extend_from_slice(body.money_inputs());
        for (index, output) in body.outputs.iter().enumerate().filter(|_| !is_skipped) {
            if output.to_main_ledger || output.offer().is_some() {
                is_payment = false;
                continue;
            }
            self.made.push((EntryId::default(), output.entry().into()));
            unnamed.outputs.push((unnamed.bodies.len(), index));
        }
        unnamed.bodies.push(outline.body(bytes));
        if unnamed.bodies.len() == HASHED_AT_ONCE {
            self.name_outputs(unnamed);
        }
        is_payment
    }

    fn name_outputs(&mut self, Unnamed { bodies, outputs }: &mut Unnamed) {
        let transfers = Vec::from_iter(TransferId::of_bodies(bodies));
        let ids = EntryId::of_outputs(outputs.drain(..).map(|(at, index)| (transfers[at], index)));
        let first = self.made.len() - ids.len();
        self.made[first..].iter_mut().zip(ids).for_each(|(made, id)| made.0 = id);
        bodies.clear();
    }
}
