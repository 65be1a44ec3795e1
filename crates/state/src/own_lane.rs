//! Judges a client's transfer before a member streams it, by the rules that will execute it.

use std::collections::VecDeque;

use foldhash::HashMap;
use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{
    Account, Address, EntryId, HeadEntry, Invalid, Rekey, TransferId, check_spend_in_head,
};
use headwater_mutants::mutant;
use smallvec::SmallVec;

use crate::checked::Sound;
use crate::{Checked, Excerpt, FifoMap, Room};

/// What the transfers in a member's own lane will do, until they are executed.
pub struct OwnLane {
    member: usize,
    shares: VecDeque<Share>,
    spent: FifoMap<EntryId, TransferId>,
    made: FifoMap<EntryId, HeadEntry>,
    /// The newest `Rekey` of each account.
    rekeyed: HashMap<Address, (TransferId, Rekey)>,
    /// The newest link that names each account, and that link's book.
    linked: HashMap<Address, (TransferId, Address)>,
    /// The accounts that each link and `Rekey` names, oldest first.
    named: VecDeque<(Address, TransferId)>,
    room: Room,
}

/// How much of each list belongs to one transfer.
#[derive(Default)]
struct Share {
    spent: u16,
    made: u16,
    named: u16,
    room: Room,
}

/// Why a transfer would be skipped if it joined the lane now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Objection {
    /// This transfer in the lane spends one of its inputs. For a resend, that is its own id.
    Rival(TransferId),
    /// There is room for it, but not after the transfers that are in the lane.
    Crowded(Invalid),
    /// It expired long ago, and is valid only because the head's height lags behind the ledger's.
    Late,
    /// Any reason but `InputMissing` shows that the state has one of its inputs unspent.
    Invalid(Invalid),
}

impl OwnLane {
    pub fn new(member: usize) -> Self {
        let (shares, spent, made, rekeyed, linked, named, room) = Default::default();
        Self { member, shares, spent, made, rekeyed, linked, named, room }
    }

    /// Whether the transfer would be applied after those in the lane, if no other lane had any.
    ///
    /// It has place `index` in the `excerpt`. `final_height` is the member's own. An idle head's height lags behind it, so the transfer
    /// passes if it is valid at any height in between, and at most [`MAX_HEIGHT_LAG`] below.
    ///
    /// With `only_at`, an input counts as missing unless one of those covers its address, or its
    /// taker. So does the key entry or tip, unless they cover every address that it names.
    pub fn judge(
        &self,
        excerpt: &Excerpt,
        index: usize,
        one: &Checked,
        only_at: Option<&[Address]>,
        final_height: u64,
    ) -> Result<(), Objection> {
        let sound = &one.sound().map_err(Objection::Invalid)?;
        let body = &sound.transfer.body;
        let is_hidden = |address: &Address| {
            only_at.is_some_and(|listed| !listed.iter().any(|it| it.covers(address)))
        };
        let chained = body.chained_account();
        if chained.is_some_and(|it| is_hidden(&it))
            || body.link().is_some_and(|it| is_hidden(&it.from))
        {
            return Err(Objection::Invalid(Invalid::InputMissing));
        }
        let is_free = |input| self.spent.get(input).map_or(Ok(()), |&it| Err(Objection::Rival(it)));
        chained.and(body.inputs.first()).map_or(Ok(()), is_free)?;
        let is_shown = |HeadEntry { entry, offer }: &HeadEntry| {
            !is_hidden(&entry.address) || offer.as_ref().is_some_and(|it| !is_hidden(&it.taker))
        };
        let (mut entries, mut is_any_in_state) = (SmallVec::<[_; 4]>::new(), false);
        for (id, in_state) in body.money_inputs().iter().zip(excerpt.inputs_of(index)) {
            let entry = in_state.as_ref().or_else(|| self.made.get(id));
            let is_seen = entry.is_none_or(is_shown);
            if is_seen {
                is_free(id)?;
                is_any_in_state |= in_state.is_some();
            }
            entries.push(entry.filter(|_| is_seen));
        }
        // The lane's links may have lost to another lane's, so the state's own tip comes first.
        let follows_state = excerpt.records.is_next(excerpt.header().head, body);
        let is_unknown = || !follows_state && !is_any_in_state && !mutant("reject-by-own-outputs");
        let record = |account: &Address| self.record(excerpt, account, follows_state);
        let checked = self.check(excerpt, &entries, record, sound, final_height);
        checked.map_err(|objection| match objection {
            // The lane may hold a copy of a transfer whose outputs this one has spent long ago.
            Objection::Invalid(_) if is_unknown() => Objection::Invalid(Invalid::InputMissing),
            objection => objection,
        })
    }

    /// Whether the transfer has met that `objection` only because the head's height lags behind.
    pub fn would_pass_at(
        &self,
        final_height: u64,
        objection: Objection,
        excerpt: &Excerpt,
        one: &Checked,
    ) -> bool {
        objection == Objection::Invalid(Invalid::UnpaidListFull)
            && one.sound().is_ok_and(|sound| {
                excerpt.rooms().has_room_at(final_height, self.member, Room::needed_by(&sound))
            })
    }

    /// As the lane will leave it, but for its count of `Rekey`s: a second one waits for the first.
    fn record(&self, excerpt: &Excerpt, account: &Address, keeps_last: bool) -> Account {
        let mut record = excerpt.records.or_initial(account);
        if let Some(&(id, book)) = self.linked.get(account) {
            record.book.get_or_insert(book);
            if book == *account && !keeps_last && !mutant("links-wait-for-their-tips") {
                record.last = id;
            }
        }
        if let Some((_, rekey)) = self.rekeyed.get(account) {
            (record.key, record.book) = (rekey.key, rekey.book.or(record.book));
        }
        record
    }

    fn check(
        &self,
        excerpt: &Excerpt,
        entries: &[Option<&HeadEntry>],
        record: impl Fn(&Address) -> Account,
        sound @ Sound { transfer, traits, .. }: &Sound,
        final_height: u64,
    ) -> Result<(), Objection> {
        let (header, soonest) = (excerpt.header(), transfer.body.valid_from.unwrap_or(0));
        let height = soonest.min(final_height).max(header.ledger_height);
        let mut unread = entries.iter();
        check_spend_in_head(*transfer, header.head, height, |_| unread.next()?.cloned(), record)
            .and_then(|()| excerpt.paid_out.check(&transfer.body))
            .map_err(Objection::Invalid)?;
        let payers = entries.iter().flatten().map(|it| it.entry.address);
        if traits.may_have_old_memo
            && transfer.body.has_old_memo(|output| payers.clone().any(|it| it == output.address))
        {
            return Err(Objection::Invalid(Invalid::OldMemo));
        }
        let is_late = |last: u64| last.saturating_add(MAX_HEIGHT_LAG) < final_height;
        if transfer.body.valid_until.is_some_and(is_late) && !mutant("stream-late-transfers") {
            return Err(Objection::Late);
        }
        let needed = Room::needed_by(sound);
        let rooms = excerpt.rooms();
        rooms.check(self.member, self.room, needed).map_err(|reason| {
            match rooms.check(self.member, Room::default(), needed).is_ok() {
                true => Objection::Crowded(reason),
                false => Objection::Invalid(reason),
            }
        })?;
        let is_new = |account: &Address| {
            let is_in_lane =
                self.linked.contains_key(account) || self.rekeyed.contains_key(account);
            !is_in_lane && excerpt.records.get(account).is_none()
        };
        // Most of those in the lane have their records, and counting the rest would take too long.
        let at_most_ahead = (self.linked.len() + self.rekeyed.len()) as u64;
        match (
            transfer.body.accounts().filter(is_new).count() as u64,
            rooms.records_left(self.member),
        ) {
            (0, _) => Ok(()),
            (new, left) if new > left => Err(Objection::Invalid(Invalid::TooManyRecords)),
            (new, left) if new + at_most_ahead > left => {
                Err(Objection::Crowded(Invalid::TooManyRecords))
            }
            _ => Ok(()),
        }
    }

    /// Starts loading what judging and adding it will touch.
    pub fn prefetch(&self, one: &Checked) {
        one.inputs().iter().for_each(|id| self.spent.prefetch(id));
        one.output_ids().iter().for_each(|id| self.made.prefetch(id));
    }

    /// Call for each transfer that enters the lane, whether it was judged or not.
    pub fn add(&mut self, one: &Checked) {
        let mut share = Share::default();
        if let Ok(sound) = one.sound() {
            let body = &sound.transfer.body;
            for input in body.inputs {
                self.spent.push(*input, one.id);
                share.spent += 1;
            }
            for (id, output) in sound.staying() {
                self.made.push(*id, output.head_entry());
                share.made += 1;
            }
            for account in body.accounts() {
                self.rekeyed.extend(body.rekey().map(|rekey| (account, (one.id, rekey))));
                self.linked.extend(body.link().map(|link| (account, (one.id, link.book))));
                self.named.push_back((account, one.id));
                share.named += 1;
            }
            share.room = Room::needed_by(&sound);
        }
        self.room += share.room;
        self.shares.push_back(share);
    }

    /// Call once for each [`Self::add`], when the state has executed that transfer.
    pub fn remove_oldest(&mut self) {
        let Share { spent, made, named, room } = self.shares.pop_front().expect("it was added");
        (0..spent).for_each(|_| _ = self.spent.pop());
        (0..made).for_each(|_| _ = self.made.pop());
        for (account, id) in self.named.drain(..usize::from(named)) {
            forget(&mut self.rekeyed, account, id);
            forget(&mut self.linked, account, id);
        }
        self.room -= room;
    }
}

/// Unless a later transfer has taken its place.
fn forget<T>(newest: &mut HashMap<Address, (TransferId, T)>, account: Address, id: TransferId) {
    if newest.get(&account).is_some_and(|it| it.0 == id) {
        newest.remove(&account);
    }
}
