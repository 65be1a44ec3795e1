//! A head as a wallet sees it: entries, rounds, feeds, and history that can go. Its members tell
//! the truth here, and `liar.rs` takes from that.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{
    Address, Answer, Entry, EntryId, Invalid, Refusal, Rejection, Transfer, TransferId, Venue,
    check_shape, check_spend, hash_of,
};
use headwater_wallet_engine::{Basis, Coin, IdHash, Item, ItemKind, Memo, Page};

#[derive(Default)]
pub struct Head {
    entries: BTreeMap<EntryId, Entry>,
    spent_by: BTreeMap<EntryId, TransferId>,
    pub saved_in: BTreeMap<TransferId, u64>,
    /// The time of each snapshot from 1 on.
    times_ms: Vec<u64>,
    feeds: BTreeMap<Address, Vec<Item>>,
    /// The last snapshot whose history is gone.
    gone_through: u64,
    /// What a wallet service has swept, or listed as it paid.
    pub served: BTreeSet<Address>,
    pub height: u64,
    pub withdrawals: u64,
    /// So many of them are paid for good.
    pub final_withdrawals: u64,
    pub is_settled: bool,
    pub takes_no_withdrawals: bool,
}

impl Head {
    pub fn saved(&self) -> u64 {
        self.times_ms.len() as u64
    }

    pub fn time_ms(&self) -> u64 {
        self.times_ms.last().copied().unwrap_or(0)
    }

    pub fn begin_round(&mut self, clock_ms: u64) {
        self.times_ms.push(self.time_ms().max(clock_ms));
    }

    pub fn deposit(&mut self, entry: Entry) {
        let id =
            TransferId(hash_of("simulated deposit", &(self.saved(), self.entries.len() as u64)).0);
        self.create(id, 0, entry, ItemKind::Entry);
    }

    fn create(
        &mut self,
        transfer: TransferId,
        index: usize,
        entry: Entry,
        kind: impl FnOnce(Coin) -> ItemKind,
    ) {
        let id = EntryId::of_output(transfer, index);
        self.entries.insert(id, entry);
        self.note(entry.address, transfer, kind(Coin { id, amount: entry.amount }));
    }

    fn note(&mut self, address: Address, transfer: TransferId, kind: ItemKind) {
        let snapshot = self.saved();
        self.feeds.entry(address).or_default().push(Item { snapshot, transfer, kind });
    }

    /// The answer, or None if the transfer can be applied.
    pub fn judge(&self, transfer: &Transfer) -> Option<Answer> {
        let is_kept = |id: &TransferId| self.saved_in[id] > self.gone_through;
        if let Some(&snapshot) = self.saved_in.get(&transfer.id()) {
            return Some(if is_kept(&transfer.id()) {
                Answer::Saved { snapshot }
            } else {
                Answer::Forgotten
            });
        }
        let find = |id: &EntryId| self.entries.get(id).copied();
        let checked = check_shape(transfer, Venue::Head)
            .and_then(|()| check_spend(transfer, self.height, find));
        let spender = transfer.body.inputs.iter().find_map(|input| self.spent_by.get(input));
        match (checked, spender) {
            _ if self.is_settled => Some(Answer::Rejected(Rejection::Settled)),
            (Ok(()), _) if self.takes_no_withdrawals && transfer.body.outputs[0].to_main_ledger => {
                Some(Answer::for_invalid(Invalid::UnpaidListFull))
            }
            (Ok(()), _) => None,
            (_, Some(&by)) if is_kept(&by) => Some(Answer::Rejected(Rejection::Spent { by })),
            (_, Some(_)) => Some(Answer::Refused(Refusal::Invalid(Invalid::InputMissing))),
            (Err(why), None) => Some(Answer::for_invalid(why)),
        }
    }

    /// Its inputs are all one address's. Returns that, and the number of its withdrawal if it has one.
    pub fn apply(&mut self, transfer: &Transfer) -> (Address, Option<u64>) {
        let (id, body) = (transfer.id(), transfer.body.clone());
        let (payer, mut withdrawal) = (self.entries[&body.inputs[0]].address, None);
        for input in &body.inputs {
            self.entries.remove(input);
            self.spent_by.insert(*input, id);
        }
        self.saved_in.insert(id, self.saved());
        self.note(
            payer,
            id,
            ItemKind::Spent {
                amount: body.outputs.iter().map(|it| it.amount).sum(),
                inputs: body.inputs,
                outputs: body.outputs.clone(),
            },
        );
        for (index, output) in body.outputs.iter().enumerate() {
            if output.to_main_ledger {
                self.note(
                    payer,
                    id,
                    ItemKind::Withdrawal { number: *withdrawal.insert(self.withdrawals) },
                );
                self.withdrawals += 1;
            } else {
                let memo = Memo::in_reference(&output.reference);
                if let Some(Memo::Sweep { is_service: true, .. }) = memo {
                    self.served.insert(payer);
                }
                let kind = |coin| ItemKind::received(coin, &output.reference, &[payer]);
                self.create(id, index, output.entry(), kind);
            }
        }
        (payer, withdrawal)
    }

    /// Whether the transfer that made this one's first input is in history that is gone.
    pub fn has_lost_split_of(&self, transfer: TransferId) -> bool {
        let items = || self.feeds.values().flatten();
        let input = items().find_map(|item| match &item.kind {
            ItemKind::Spent { inputs, .. } if item.transfer == transfer => Some(inputs[0]),
            _ => None,
        });
        let mut gone = items().filter(|item| item.snapshot <= self.gone_through);
        gone.any(|item| matches!(item.kind, ItemKind::Entry(coin) if Some(coin.id) == input))
    }

    /// The memos in all that the address has spent.
    pub fn memos(&self, address: Address) -> impl Iterator<Item = Memo> {
        self.memos_after(address, 0)
    }

    fn memos_after(&self, address: Address, snapshot: u64) -> impl Iterator<Item = Memo> {
        let items = self.feeds.get(&address).into_iter().flatten();
        let outputs =
            items.filter(move |it| it.snapshot > snapshot).flat_map(|item| match &item.kind {
                ItemKind::Spent { outputs, .. } => &outputs[..],
                _ => &[],
            });
        outputs.filter_map(|output| Memo::in_reference(&output.reference))
    }

    /// Whether what is left of the address's history has an unpaid ending before any sweep.
    pub fn shows_a_verdict_first(&self, address: Address) -> bool {
        let kept = self.memos_after(address, self.gone_through);
        let mut early = kept.take_while(|it| !matches!(it, Memo::Sweep { .. }));
        self.gone_through > 0
            && early.any(|it| matches!(it, Memo::Cancelled(_) | Memo::TooLittle(_)))
    }

    /// Whether `sender` has swept to an address that was swept away, which then ended the id unpaid.
    pub fn has_verdict_after_sweep_back(&self, sender: Address, id: IdHash) -> bool {
        let verdicts = [Memo::Cancelled(id), Memo::TooLittle(id), Memo::Stopped(id)];
        self.feeds.iter().any(|(&address, feed)| {
            let is_back =
                |it: &&Item| matches!(it.kind, ItemKind::MovedIn(_, from) if from == sender);
            feed.iter().filter(is_back).any(|back| {
                let moves =
                    |after| self.memos_after(address, after).filter(|it| *it == Memo::Moved);
                moves(0).count() > moves(back.snapshot).count()
                    && self.memos_after(address, back.snapshot - 1).any(|it| verdicts.contains(&it))
            })
        })
    }

    /// How many entries have come with the memo of a change of key.
    pub fn sweeps(&self) -> usize {
        self.feeds.values().flatten().filter(|it| matches!(it.kind, ItemKind::MovedIn(..))).count()
    }

    pub fn coins(&self, address: Address) -> Vec<Coin> {
        let own = self.entries.iter().filter(|(_, entry)| entry.address == address);
        own.map(|(&id, entry)| Coin { id, amount: entry.amount }).collect()
    }

    pub fn balance(&self, address: Address) -> u64 {
        self.coins(address).iter().map(|coin| coin.amount).sum()
    }

    pub fn forget_through(&mut self, snapshot: u64) {
        self.gone_through = self.gone_through.max(snapshot);
    }

    /// The first snapshot that is kept, and the time of the one before, if any is gone.
    pub fn gone(&self) -> Option<(u64, u64)> {
        let last = self.gone_through.checked_sub(1)?;
        Some((self.gone_through + 1, self.times_ms[last as usize]))
    }

    /// None if it starts in history that is gone. A cursor is a snapshot, and an index in the feed.
    pub fn page(&self, address: Address, from: Option<&str>, limit: usize) -> Option<Page> {
        let mut parts =
            from.unwrap_or("1").split('.').map(|it| it.parse::<u64>().expect("a cursor"));
        let (snapshot, index) = (parts.next()?, parts.next().unwrap_or(0) as usize);
        let feed = self.feeds.get(&address).map_or(&[][..], Vec::as_slice);
        let start = feed.partition_point(|item| item.snapshot < snapshot).max(index);
        let end = feed.len().min(start + limit);
        let next = feed.get(end).map_or(self.saved() + 1, |item| item.snapshot);
        (snapshot > self.gone_through).then(|| Page {
            items: feed[start..end].to_vec(),
            next: format!("{next}.{end}"),
            through: next - 1,
            is_last: end == feed.len(),
            basis: Basis::EveryRound,
            is_far_behind: false,
        })
    }
}
