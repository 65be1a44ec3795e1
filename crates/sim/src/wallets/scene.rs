//! A wallet's two members at one moment, for the real rules of `headwater_inquiry` to question.
//!
//! No signature is made or checked, so a liar is held to what every member has signed: it can leave
//! out, repeat old truths, show a round that it has hidden, and invent whatever has no proof.

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_book::{Coin, Pocket, Proven};
use headwater_format::{
    Address, Entry, EntryId, HeadId, Header, Offered, PublicKey, TransferId, hash_of,
};
use headwater_inquiry::*;
use headwater_store::{Lens, Movement, Party};

use super::head::Head;
use crate::dice::Dice;

const ENTRIES_IN_A_PAGE: usize = 44;

pub struct Scene<'a> {
    pub head: &'a Head,
    pub last_head: Option<&'a Head>,
    pub dice: RefCell<&'a mut Dice>,
    pub known: &'a Known,
    pub turn: usize,
    pub views: [View; 2],
    pub has_ledger: bool,
    pub is_ledger_down: bool,
    /// The ledger has lately confirmed the manifest, so a record to sign on shows its snapshot saved.
    pub is_confirmed: bool,
    /// The last snapshot before a stay that the wallet does not pass.
    pub stop: Option<u64>,
}

/// What one run of a wallet has been shown.
#[derive(Default)]
pub struct Known {
    pub saved: Cell<u64>,
    pub settled: Cell<Option<(u64, Option<u64>)>>,
    /// How often it has asked for the head's end, which takes the read barrier.
    pub ends_asked: Cell<u32>,
    /// Those by which it goes at a stay.
    pub owners: Vec<PublicKey>,
    pub records: Records,
    /// The one that those are of.
    pub head: Option<HeadId>,
}

/// What one member shows.
#[derive(Clone, Default)]
pub struct View {
    pub is_own: bool,
    pub is_silent: bool,
    pub lies: bool,
    pub lists_nothing: bool,
    /// Its URL is listed with the first member's, as if they were nodes of one group.
    pub is_listed_with_first: bool,
    /// The snapshot that it passes off as the newest, and the last that it calls gone.
    pub newest: u64,
    pub gone_through: u64,
    /// It follows the head's last. All have signed it, and it is never saved.
    pub hidden: Option<Arc<Round>>,
    /// It adds these to each listing, and shows those open.
    pub padding: Vec<Coin>,
    pub false_offers: Vec<Offered>,
    /// Its connection breaks after each so many pages of entries.
    pub pages_in_a_row: Option<usize>,
    pages_given: Cell<usize>,
    listing: OnceCell<Vec<Coin>>,
}

impl View {
    pub fn honest(head: &Head, is_own: bool) -> Self {
        Self { is_own, newest: head.saved(), gone_through: head.gone_through, ..Self::default() }
    }
}

impl<'a> Scene<'a> {
    pub fn new(head: &'a Head, dice: &'a mut Dice, known: &'a Known, views: [View; 2]) -> Self {
        let (dice, last_head) = (dice.into(), None);
        Self {
            head,
            last_head,
            dice,
            known,
            turn: 0,
            views,
            has_ledger: true,
            is_ledger_down: false,
            is_confirmed: true,
            stop: None,
        }
    }
}

/// Nothing in a scene waits.
pub fn at_once<T>(asking: impl Future<Output = T>) -> T {
    futures_util::FutureExt::now_or_never(asking).expect("nothing in it waits")
}

impl<'s, 'a> Members for &'s Scene<'a> {
    type Member = Actor<'s, 'a>;

    fn count(&self) -> usize {
        self.views.len()
    }

    fn member(&self, number: usize) -> Self::Member {
        Actor { scene: self, number, view: &self.views[number], head: self.head }
    }

    fn turn(&self) -> usize {
        self.turn
    }

    async fn while_usable<T>(
        &self,
        index: usize,
        asking: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        ensure!(!self.views[index].is_silent, "it does not answer");
        asking.await
    }

    async fn unless_silent<T, Asking: Future<Output = Result<T>>>(
        &self,
        index: usize,
        ask: impl Fn() -> Asking,
        progress: impl Fn() -> usize,
    ) -> Option<T> {
        loop {
            let (before, answer) = (progress(), self.while_usable(index, ask()).await);
            if answer.is_ok() || progress() == before {
                return answer.ok();
            }
        }
    }

    /// The liar stays in use, and so gets to lie more than a real one would.
    fn note_lie(&self, index: usize, lie: &Lie) {
        assert!(
            self.views[index].lies || self.head.is_rival,
            "an honest member is called a liar: {lie}"
        );
    }

    fn lack_in(error: &anyhow::Error) -> Option<Lack> {
        error.downcast_ref().copied()
    }

    async fn paid_out(&self, ids: &[EntryId]) -> Result<Vec<Option<Entry>>> {
        ensure!(!self.is_ledger_down, "the ledger does not answer");
        Ok(ids
            .iter()
            .map(|id| self.head.payout(id).or_else(|| self.last_head?.payout(id)))
            .collect())
    }
}

pub struct Actor<'s, 'a> {
    scene: &'s Scene<'a>,
    number: usize,
    view: &'s View,
    head: &'a Head,
}

impl<'a> Actor<'_, 'a> {
    fn dice(&self) -> RefMut<'_, &'a mut Dice> {
        self.scene.dice.borrow_mut()
    }

    fn lies(&self, percent: u64) -> bool {
        self.view.lies && self.dice().percent(percent)
    }

    fn require_kept(&self, snapshot: u64) -> Result<()> {
        ensure!(snapshot > self.view.gone_through, Lack::GoneBefore(self.view.gone_through + 1));
        Ok(())
    }

    fn round(&self, snapshot: u64) -> Result<&Arc<Round>> {
        self.require_kept(snapshot)?;
        let hidden = self.view.hidden.as_ref().filter(|it| it.applied.header.number == snapshot);
        self.head.rounds.get(snapshot as usize).or(hidden).context("it has no such snapshot")
    }

    fn last_shown(&self) -> u64 {
        self.view.hidden.as_ref().map_or(self.view.newest, |it| it.applied.header.number)
    }

    fn note_saved(&self, snapshot: u64) {
        self.scene.known.saved.update(|it| it.max(snapshot));
    }

    /// Only the node of a member that was left out proves a record at the stop.
    async fn prove(&self, account: Address) -> Result<Proven> {
        let records = &self.scene.known.records;
        if let Some(last) =
            self.scene.stop.filter(|_| !self.view.is_own || self.head.settled.is_none())
        {
            return records
                .at(self, account, &self.head.rounds[last as usize].applied.header)
                .await;
        }
        let proven = self.head.proven(account, self.view.newest);
        records.note(account, &proven);
        Ok(proven)
    }

    fn list(&self, pocket: Pocket) -> Vec<Coin> {
        let mut coins = self.head.entries(pocket);
        coins.retain(|_| !self.view.lists_nothing && !self.lies(50));
        if self.lies(15) {
            let id = EntryId(hash_of("invented entry", &self.dice().any()).0);
            coins.push(Coin { id, amount: self.dice().up_to(u64::MAX) });
        } else if self.lies(15) {
            // The same key signs for these.
            coins.extend(self.head.coins(pocket.address.sub_account(pocket.address.number ^ 1)));
        }
        coins.extend(&self.view.padding);
        coins
    }
}

impl Member for Actor<'_, '_> {
    fn number(&self) -> usize {
        if self.view.is_listed_with_first { 0 } else { self.number }
    }

    fn is_own(&self) -> bool {
        self.view.is_own
    }

    fn reads_all(&self) -> bool {
        false
    }

    fn is_long_read(&self, _: u64) -> bool {
        false
    }
}

impl Proofs for Actor<'_, '_> {
    fn proven_saved(&self) -> u64 {
        self.settled().or(self.scene.stop).unwrap_or(self.scene.known.saved.get())
    }

    fn settled(&self) -> Option<u64> {
        self.scene.known.settled.get().map(|it| it.0)
    }

    fn has_only_links_from(&self, snapshot: u64) -> bool {
        self.head.links_from.is_some_and(|it| it <= snapshot)
    }

    async fn record(&self, account: Address) -> Result<Proven> {
        self.note_saved(self.view.newest);
        self.prove(account).await
    }

    async fn record_to_sign_on(&self, account: Address) -> Result<Proven> {
        ensure!(self.view.hidden.is_none(), "the head is stalled");
        if self.scene.is_confirmed {
            self.note_saved(self.view.newest);
        }
        self.prove(account).await
    }

    async fn require_saved(&self, snapshot: u64, id: TransferId) -> Result<()> {
        if snapshot > self.scene.stop.unwrap_or(self.scene.known.saved.get()) {
            ensure!(self.scene.stop.is_none(), "it is of a later life");
            let saved = *self.head.saved_in.get(&id).context("it has no receipt")?;
            ensure!(saved >= snapshot, lie("the receipt is of an earlier snapshot"));
            self.note_saved(saved);
        }
        Ok(())
    }

    async fn require_saved_through(&self, snapshot: u64, _: Address, _: bool) -> Result<()> {
        self.note_saved(self.view.newest);
        ensure!(snapshot <= self.proven_saved(), "it does not prove that snapshot saved");
        Ok(())
    }

    async fn newest_header(&self) -> Result<Header> {
        let snapshot = self.view.newest / if self.view.lies { 2 } else { 1 };
        Ok(self.head.rounds[snapshot as usize].applied.header.clone())
    }

    async fn latest_header(&self) -> Result<Header> {
        Ok(self.head.rounds[self.view.newest as usize].applied.header.clone())
    }

    async fn header_with_paid(&self, snapshot: u64) -> Result<(Header, u64)> {
        let header = match snapshot == self.view.newest {
            true => self.latest_header().await?,
            false => self.round(snapshot)?.applied.header.clone(),
        };
        let paid = if self.scene.is_ledger_down { 0 } else { self.head.paid_in_order() };
        let listed = &header.withdrawals;
        let paid = paid.min(listed.count).saturating_sub(listed.first_unpaid);
        Ok((header, paid))
    }

    async fn rounds(&self, wanted: RangeInclusive<u64>) -> Result<Vec<Arc<Round>>> {
        self.round(*wanted.start())?;
        let count = self.dice().up_to(200) as usize;
        Ok(wanted.take(count).map_while(|it| self.round(it).ok().cloned()).collect())
    }

    async fn new_rounds(&self, first: u64) -> Option<Result<Vec<Arc<Round>>>> {
        (first <= self.last_shown()).then_some(self.rounds(first..=self.last_shown()).await)
    }

    /// It has some of those that it has seen saved.
    fn rounds_at_hand(&self, wanted: RangeInclusive<u64>) -> Vec<Arc<Round>> {
        let kept = self.view.gone_through + 1..=self.proven_saved().min(self.head.saved());
        let at_hand = wanted.take_while(|it| kept.contains(it) && it % 16 >= 10);
        at_hand.map(|it| self.head.rounds[it as usize].clone()).collect()
    }

    async fn scan(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Result<(Vec<Movement>, u64)> {
        let rounds = self.rounds(wanted.clone()).await?;
        let found = rounds.iter().flat_map(|it| it.movements(Lens::ALL, party)).collect();
        Ok((found, wanted.start() + rounds.len() as u64 - 1))
    }

    /// It has others than those at hand, in runs of up to five.
    fn scan_at_hand(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Option<(Vec<Movement>, u64)> {
        let kept = self.view.gone_through + 1..=self.proven_saved().min(self.head.saved());
        let scanned = wanted.take_while(|it| kept.contains(it) && it % 11 >= 6);
        let rounds = scanned.clone().map(|it| &self.head.rounds[it as usize]);
        Some((rounds.flat_map(|it| it.movements(Lens::ALL, party)).collect(), scanned.last()?))
    }

    async fn sift<T: Send + 'static>(
        &self,
        stretches: Vec<RangeInclusive<u64>>,
        pick: impl Fn(&Round) -> Vec<T> + Copy + Send + Sync + 'static,
    ) -> Result<(Vec<T>, Option<u64>)> {
        let mut found = Vec::new();
        for snapshot in stretches.into_iter().flatten() {
            found.extend(pick(self.round(snapshot)?));
            if self.dice().percent(3) {
                return Ok((found, Some(snapshot)));
            }
        }
        Ok((found, None))
    }

    fn page_timer(&self) -> impl Fn() -> bool {
        let has_begun = Cell::new(false);
        move || has_begun.replace(true) && self.dice().percent(70)
    }
}

impl Sayings for Actor<'_, '_> {
    type Cursor = usize;

    async fn end(&self) -> Result<(u64, bool)> {
        self.scene.known.ends_asked.update(|it| it + 1);
        Ok((self.last_shown(), !self.lies(20)))
    }

    async fn named_links(&self, book: Address, from: LinksFrom) -> Result<(Vec<u64>, bool)> {
        let all = self.head.links.get(&book).map_or(&[][..], Vec::as_slice);
        let next = match from {
            LinksFrom::Start => 0,
            LinksFrom::Snapshot(first) => self
                .require_kept(first)
                .map(|()| all.partition_point(|it| it.1.snapshot < first))?,
            LinksFrom::After(link) => match all.iter().rposition(|it| it.0 == link) {
                Some(at) => at + 1,
                None => return self.require_kept(1).and(Err(anyhow!("it has no such link"))),
            },
        };
        all.get(next).map_or(Ok(()), |it| self.require_kept(it.1.snapshot))?;
        let limit = self.dice().up_to(40) as usize;
        let saved =
            all[next..].iter().map(|it| it.1.snapshot).take_while(|it| *it <= self.view.newest);
        let named = saved.chain(self.view.hidden.as_ref().map(|_| self.last_shown()));
        let mut named = Vec::from_iter(named.take(limit));
        let is_full = named.len() == limit;
        if !named.is_empty() && self.lies(30) {
            let [one, other] = [(); 2].map(|()| self.dice().one_of(&named));
            named.retain(|it| !(one.min(other)..=one.max(other)).contains(it));
        }
        Ok((named, is_full))
    }

    async fn named_rounds(&self, party: Party, lens: Lens, first: u64) -> Result<NamedRounds> {
        self.require_kept(first)?;
        let read_through = self.last_shown().min(first + self.dice().up_to(200) - 1);
        let is_named = |snapshot: &u64| {
            self.round(*snapshot).is_ok_and(|it| it.movements(lens, party).next().is_some())
                && !self.lies(30)
        };
        let snapshots = (first..=read_through).filter(is_named).collect();
        Ok(NamedRounds { snapshots, read_through, is_last: read_through == self.last_shown() })
    }

    async fn named_offers(&self, _: Address, entries: &[EntryId]) -> Result<Vec<Offered>> {
        let false_ones = self.view.false_offers.iter().filter(|it| entries.contains(&it.entry));
        Ok(entries
            .iter()
            .filter_map(|it| self.head.offer(*it))
            .filter(|_| !self.lies(50))
            .chain(false_ones.copied())
            .collect())
    }

    async fn balance(&self, pocket: Pocket) -> Result<u64> {
        let truth = self.head.balance_in(pocket.address, pocket.asset);
        Ok(if self.lies(50) { self.dice().within(0..=2 * truth) } else { truth })
    }

    async fn entries(
        &self,
        pocket: Pocket,
        after: Option<usize>,
    ) -> Result<(Vec<Coin>, Option<usize>)> {
        let given = self.view.pages_given.replace(self.view.pages_given.get() + 1);
        ensure!(self.view.pages_in_a_row.is_none_or(|most| given % (most + 1) < most), "it is cut");
        let (all, first) =
            (self.view.listing.get_or_init(|| self.list(pocket)), after.unwrap_or(0));
        let end = all.len().min(first + ENTRIES_IN_A_PAGE);
        Ok((all[first..end].into(), (end < all.len()).then_some(end)))
    }

    async fn sub_entries(&self, account: Pocket, subs: &[u32]) -> Result<SubLists> {
        let list =
            |sub: &u32| self.list(Pocket { address: account.address.sub_account(*sub), ..account });
        Ok(subs.iter().map(list).map(|it| (it.len() <= ENTRIES_IN_A_PAGE).then_some(it)).collect())
    }

    /// It is up to three rounds behind, by a rule that draws no dice.
    async fn saved_sub_entries(&self, account: Pocket, subs: &[u32]) -> Result<(u64, SubLists)> {
        let (snapshot, mut lists) =
            (self.head.saved() / 4 * 4, self.sub_entries(account, subs).await?);
        for round in &self.head.rounds[snapshot as usize + 1..] {
            for (id, it) in round.ids.iter().zip(&round.applied.transfers) {
                let made =
                    (0..it.transfer.body.outputs.len()).map(|at| EntryId::of_output(*id, at));
                let made = Vec::from_iter(made);
                lists
                    .iter_mut()
                    .flatten()
                    .for_each(|list| list.retain(|it| !made.contains(&it.id)));
            }
        }
        Ok((snapshot, lists))
    }
}
