//! Reading the ids that older wallets ended at an address.
//!
//! A memo is the reference of an output that returns to the address. It counts only in a transfer
//! that spends from there, so only a holder of its keys could make one. Version 3 refuses new ones.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, EntryId, Output, OutputView, TransferId, decode, encode, is_old_split,
};
use headwater_mutants::mutant;

use crate::{Digest, Ending, IdHash, Order, Origin, Record, Spend, Unpaid, short_hash};

/// Not UTF-8, so no caller's reference passes for a memo.
const MAGIC: &[u8] = b"\xffw";

/// From here on, a memo's rank says that its address had been swept away.
pub(crate) const LATE_RANK: u8 = 2;
/// Bounds what a thief could have a wallet keep.
const MAX_MOVES: usize = 64;
const MAX_SWEEPS: usize = 1024;
/// Release 0.8.0 kept no more.
const MAX_SWEPT_ENTRIES: usize = 16_384;

/// Kept apart the transfers of two wallets that listed the same entries.
type Nonce = [u8; 7];

/// Histories store these by position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Memo {
    /// This transfer's first output is the payment. Only releases before 0.6.0 wrote it.
    Paid(IdHash),
    /// The payment spends this entry alone into that output.
    Earmarked {
        id: IdHash,
        output: [u8; 10],
    },
    Cancelled(IdHash),
    TooLittle(IdHash),
    /// A wallet took the account over.
    Sweep {
        wallet: [u8; 8],
        is_service: bool,
    },
    Stopped(IdHash),
    /// On what left for the account's new address, at a change of key.
    Moved,
    /// On a unit that a service sent to an empty account of its own, and on its way back.
    Lent,
    Repaid,
}

impl Memo {
    pub fn earmark(id: IdHash, output: &Output) -> Self {
        Self::Earmarked { id, output: output_hash(output) }
    }

    pub fn reference(self, nonce: Nonce) -> Vec<u8> {
        [MAGIC, &encode(&(self, nonce))].concat()
    }

    pub fn in_reference(reference: &[u8]) -> Option<Self> {
        decode::<(Self, Nonce)>(reference.strip_prefix(MAGIC)?).ok().map(|(memo, _)| memo)
    }

    /// Whether this is a loan within a wallet or its return, and so no new money.
    pub fn is_loan(amount: u64, reference: &[u8]) -> bool {
        amount == 1 && matches!(Self::in_reference(reference), Some(Self::Lent | Self::Repaid))
    }

    /// An address that has only returned loans is still unused.
    pub fn returns_loan(outputs: &[Output]) -> bool {
        matches!(outputs, [only] if only.amount == 1 && Self::in_reference(&only.reference) == Some(Self::Repaid))
            && !mutant("wallet-counts-loans-as-use")
    }

    /// That of each output of a spend from `address`. None counts that version 3 would let through.
    fn on(outputs: &[Output], address: Address) -> Vec<Option<Self>> {
        let returns = |output: &OutputView| output.address == address && !output.to_main_ledger;
        let is_split = is_old_split(outputs.into(), returns);
        let counts = |memo: &Self| is_split || !matches!(memo, Self::Earmarked { .. });
        let on = |it: &Output| Self::in_reference(&it.reference).filter(|_| returns(&it.view()));
        outputs.iter().map(|output| on(output).filter(counts)).collect()
    }
}

/// An entry that a payment signed by an older wallet can still spend.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Earmark {
    pub id: IdHash,
    pub output: [u8; 10],
    pub fate: Fate,
}

impl Earmark {
    /// Whether its payment may yet be saved, for all that the wallet knows.
    pub fn is_live(&self) -> bool {
        self.fate != Fate::Over
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Fate {
    Unspent,
    /// It may never have been made, or have been spent in history that is gone.
    Unknown,
    /// Nothing can spend it any more. It is kept in case history turns up that shows its payment.
    Over,
}

/// How far one address's memos have been read.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memos {
    pub earmarks: BTreeMap<EntryId, Earmark>,
    pub digest: Digest,
    /// Some were not read from history, so the digest lacks them.
    pub has_skipped: bool,
    pub gone_through: u64,
    /// Some were read on any member's word, and the digest has yet to bear that out.
    pub is_unchecked: bool,
    /// An older journal had them through this snapshot, but for history up to that time.
    pub known_through: u64,
    pub lacked_until_ms: Option<u64>,
    /// All that the older journal's wallet could spend. If they outlast history that is gone, nothing
    /// was paid in it.
    pub held: Option<BTreeSet<EntryId>>,
    /// Some have been spent, so the rest show nothing of a later gap.
    pub has_lost_held: bool,
    /// The addresses that it was swept to, each with the snapshot of the first sweep.
    pub moved_to: BTreeMap<Address, u64>,
    /// Every sweep away, by snapshot. There can be several turns, if the firm went back to the address.
    pub swept_out: BTreeSet<(u64, Address)>,
    /// What release 0.8.0 has read of [`Self::swept_entries`].
    swept_late: BTreeMap<EntryId, Address>,
    /// An older journal found that they had taken along all that came in through this snapshot.
    pub swept_through: BTreeMap<Address, u64>,
    /// The sweeps to it from before it first spent, each with the address that it came from.
    pub swept_in: BTreeSet<(TransferId, Address)>,
    pub has_spent: bool,
    pub is_served: bool,
    was_swept: bool,
    /// The memos after a sweep away that show a service. The firm may have gone back to the address,
    /// or they are a thief's.
    #[borsh(deserialize_with = "crate::memory::empty_at_the_end")]
    pub late_services: Vec<TransferId>,
    /// The rest of [`Self::swept_entries`]. No new sweep can be made, so no thief can add to it now.
    #[borsh(deserialize_with = "crate::memory::empty_at_the_end")]
    more_swept: Vec<(EntryId, Address)>,
}

impl Memos {
    /// Whether an entry's fate may yet say something of an id.
    pub fn awaits_entries(&self) -> bool {
        self.earmarks.values().any(Earmark::is_live)
            || self.held.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Whether no older wallet has used the address.
    pub fn are_none(&self) -> bool {
        self.digest.count == 0 && !self.has_skipped
    }

    /// Forgets what history has shown, and keeps what a journal said.
    pub fn rewind(&mut self) {
        self.change_fates(Fate::Over, Fate::Unknown);
        (self.digest, self.has_skipped, self.gone_through, self.is_unchecked) = Default::default();
        (self.moved_to, self.is_served, self.was_swept, self.late_services) = Default::default();
        (self.swept_in, self.swept_out, self.swept_late, self.has_spent) = Default::default();
        self.more_swept.clear();
    }

    /// From where an older journal has left off.
    pub fn go_on_from(&mut self, moved_to: BTreeMap<Address, u64>, is_served: bool) {
        self.swept_out.extend(moved_to.iter().map(|(to, snapshot)| (*snapshot, *to)));
        (self.moved_to, self.is_served, self.has_skipped, self.was_swept) =
            (moved_to, is_served, true, true);
    }

    /// History is gone through this snapshot.
    pub fn skip(&mut self, through: u64) {
        (self.has_skipped, self.gone_through) = (true, through);
        self.change_fates(Fate::Unspent, Fate::Unknown);
    }

    pub fn change_fates(&mut self, from: Fate, to: Fate) {
        self.earmarks.values_mut().filter(|it| it.fate == from).for_each(|it| it.fate = to);
    }

    /// The ids that `spend` ended. It needs to have read the spends that made its inputs.
    pub fn read(&mut self, from: Address, spend: &Spend, turn: u64) -> Vec<(IdHash, Record)> {
        let Spend { snapshot, transfer, ref inputs, ref outputs, first_withdrawal } = *spend;
        let is_late = !self.moved_to.is_empty();
        self.has_spent |= !Memo::returns_loan(outputs);
        // After a sweep away, the key may have been a thief's.
        let record = |ending| {
            let rank = match ending {
                _ if mutant("wallet-believes-a-thief") => 0,
                Ending::Unpaid(Unpaid::Stopped) => LATE_RANK + 1,
                _ => LATE_RANK * u8::from(is_late) + u8::from(matches!(ending, Ending::Unpaid(_))),
            };
            Record::new(ending, Some(snapshot), Origin::Memo { turn, rank })
        };
        let paid = || Record {
            order: outputs.first().map(|output| Order::new(from, output.clone())),
            withdrawal: first_withdrawal.filter(|_| outputs[0].to_main_ledger),
            ..record(Ending::Saved(transfer))
        };
        let unpaid = |id, why| (id, record(Ending::Unpaid(why)));
        let spent: Vec<_> = inputs.iter().filter_map(|it| self.earmarks.remove(it)).collect();
        if !spent.is_empty() || outputs.iter().any(|it| Memo::in_reference(&it.reference).is_some())
        {
            self.digest.add(transfer);
        }
        if let ([earmark], [only]) = (&spent[..], &outputs[..])
            && earmark.output == output_hash(only)
        {
            return vec![(earmark.id, paid())];
        }
        let (memos, mut ended) = (Memo::on(outputs, from), Vec::new());
        for (index, &memo) in memos.iter().enumerate() {
            match memo {
                Some(Memo::Paid(id)) => ended.push((id, paid())),
                Some(Memo::Cancelled(id)) => ended.push(unpaid(id, Unpaid::Cancelled)),
                Some(Memo::TooLittle(id)) => ended.push(unpaid(id, Unpaid::TooLittle)),
                Some(Memo::Stopped(id)) => ended.push(unpaid(id, Unpaid::Stopped)),
                Some(Memo::Earmarked { id, output }) if !mutant("wallet-ignores-earmarks") => {
                    let earmark = Earmark { id, output, fate: Fate::Unspent };
                    self.earmarks.insert(EntryId::of_output(transfer, index), earmark);
                }
                _ => {}
            }
        }
        self.note_wallet(spend, memos.last().copied().flatten());
        ended
    }

    /// `last` is the memo of its last output.
    fn note_wallet(&mut self, spend: &Spend, last: Option<Memo>) {
        let sent = match &spend.outputs[..] {
            [only] => Memo::in_reference(&only.reference),
            _ => None,
        };
        self.was_swept |= matches!(last, Some(Memo::Sweep { .. }));
        let is_served = match last {
            Some(Memo::Sweep { is_service, .. }) => is_service,
            // Every command swept first. A service of 0.4.0 never did, and one of 0.5.0 only once.
            Some(Memo::Paid(_) | Memo::Cancelled(_) | Memo::TooLittle(_)) => !self.was_swept,
            // After a gap, this may be the end of a command's run.
            Some(Memo::Earmarked { .. }) => !self.was_swept && !self.has_skipped,
            _ => sent == Some(Memo::Repaid),
        };
        match self.moved_to.is_empty() || self.late_services.len() >= MAX_MOVES {
            true => self.is_served |= is_served,
            false => self.late_services.extend(is_served.then_some(spend.transfer)),
        }
        if sent == Some(Memo::Moved) {
            self.note_sweep(spend, spend.outputs[0].address);
        }
    }

    /// The entries that sweeps after the first took along, each with where it went.
    pub fn swept_entries(&self) -> impl Iterator<Item = (EntryId, Address)> {
        self.swept_late
            .iter()
            .map(|(entry, to)| (*entry, *to))
            .chain(self.more_swept.iter().copied())
    }

    /// Whether release 0.8.0 may have dropped some of those.
    pub fn has_too_many_swept(&self) -> bool {
        self.swept_late.len() >= MAX_SWEPT_ENTRIES
    }

    fn note_sweep(&mut self, spend: &Spend, to: Address) {
        if !self.moved_to.is_empty() {
            self.more_swept.extend(spend.inputs.iter().map(|entry| (*entry, to)));
        }
        if self.moved_to.len() < MAX_MOVES {
            self.moved_to.entry(to).or_insert(spend.snapshot);
        }
        if self.swept_out.len() < MAX_SWEEPS {
            self.swept_out.insert((spend.snapshot, to));
        }
    }
}

pub(super) fn output_hash(output: &Output) -> [u8; 10] {
    short_hash("wallet output", output)
}

#[cfg(test)]
mod tests {
    use headwater_format::{Body, SecretKey};

    use super::*;

    #[test]
    fn every_entry_of_a_late_sweep_is_kept_and_an_older_releases_loss_is_known() {
        let (to, mut memos) =
            (Address::owner_only(SecretKey::generate().public()), Memos::default());
        let mut sweep = |count| {
            let transfer = TransferId::default();
            let inputs = (0..count)
                .map(|at: u64| EntryId(headwater_format::hash_of("entry", &at).0))
                .collect();
            let spend =
                Spend { snapshot: 1, transfer, inputs, outputs: vec![], first_withdrawal: None };
            memos.note_sweep(&spend, to);
            (memos.swept_entries().count(), memos.has_too_many_swept())
        };
        assert_eq!(
            [1, 20_000, 100].map(&mut sweep),
            [(0, false), (20_000, false), (20_100, false)]
        );
        memos.swept_late = memos.more_swept.drain(..).take(MAX_SWEPT_ENTRIES).collect();
        assert!(memos.has_too_many_swept());
    }

    #[test]
    fn an_earmark_counts_exactly_where_the_head_refuses_it() {
        let [payer, payee] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
        let output = |to, reference| Output { reference, ..Output::new(5, to) };
        let earmark = Memo::earmark(IdHash::of("rent"), &output(payee, vec![])).reference([0; 7]);
        for (first, counts) in [
            (output(payer, vec![]), true),
            (output(payer, vec![7; 36]), false),
            (output(payee, vec![]), false),
        ] {
            let body = Body::new(vec![], vec![first, output(payer, earmark.clone())]);
            assert_eq!(body.view().has_old_memo(|it| it.address == payer), counts);
            let (transfer, inputs, outputs) = (body.id(), body.inputs, body.outputs);
            let spend = Spend { snapshot: 1, transfer, inputs, outputs, first_withdrawal: None };
            let mut memos = Memos::default();
            memos.read(payer, &spend, 0);
            assert_eq!((memos.awaits_entries(), memos.is_served), (counts, counts));
        }
    }
}
