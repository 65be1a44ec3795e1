//! Judges a client's transfer before a member streams it, by the rules that will execute it.

use foldhash::HashMap;
use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{
    Account, Address, EntryId, HeadEntry, Invalid, Rekey, TransferId, TransferView,
    check_spend_in_head,
};
use headwater_mutants::mutant;

use crate::{Checked, Excerpt, Room};

/// What the transfers in a member's own lane will do, until they are executed.
pub struct OwnLane {
    member: usize,
    spent: HashMap<EntryId, TransferId>,
    made: HashMap<EntryId, HeadEntry>,
    /// The newest `Rekey` of each account.
    rekeyed: HashMap<Address, (TransferId, Rekey)>,
    /// The newest link that names each account, and that link's book.
    linked: HashMap<Address, (TransferId, Address)>,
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
        let (spent, made, rekeyed, linked, room) = Default::default();
        Self { member, spent, made, rekeyed, linked, room }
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
        let transfer = &one.sound().map_err(Objection::Invalid)?.transfer;
        let body = &transfer.body;
        let is_hidden = |address: &Address| {
            only_at.is_some_and(|listed| !listed.iter().any(|it| it.covers(address)))
        };
        if body
            .chained_account()
            .into_iter()
            .chain(body.link().map(|it| it.from))
            .any(|it| is_hidden(&it))
        {
            return Err(Objection::Invalid(Invalid::InputMissing));
        }
        let inputs = || body.money_inputs().iter().zip(excerpt.inputs_of(index));
        let entry = |(id, in_state): (&EntryId, &Option<HeadEntry>)| {
            in_state.as_ref().or_else(|| self.made.get(id)).cloned()
        };
        let is_shown = |HeadEntry { entry, offer }| {
            !is_hidden(&entry.address) || offer.is_some_and(|it| !is_hidden(&it.taker))
        };
        let is_seen = |input| entry(input).is_none_or(is_shown);
        let seen = || inputs().filter(|input| is_seen(*input));
        let chained = body.chained_account().and(body.inputs.first());
        let mut spends = chained.into_iter().chain(seen().map(|(id, _)| id));
        if let Some(&rival) = spends.find_map(|id| self.spent.get(id)) {
            return Err(Objection::Rival(rival));
        }
        // The lane's links may have lost to another lane's, so the state's own tip comes first.
        let follows_state = excerpt.records.is_next(excerpt.header().head, body);
        let is_unknown = || {
            !follows_state && seen().all(|(_, it)| it.is_none()) && !mutant("reject-by-own-outputs")
        };
        let entries = inputs().map(|input| entry(input).filter(|_| is_seen(input)));
        let record = |account: &Address| self.record(excerpt, account, follows_state);
        let checked = self.check(excerpt, entries, record, transfer, final_height);
        checked.map_err(|objection| match objection {
            // The lane may hold a copy of a transfer whose outputs this one has spent long ago.
            Objection::Invalid(_) if is_unknown() => Objection::Invalid(Invalid::InputMissing),
            objection => objection,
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
        entries: impl Iterator<Item = Option<HeadEntry>> + Clone,
        record: impl Fn(&Address) -> Account,
        transfer: &TransferView,
        final_height: u64,
    ) -> Result<(), Objection> {
        let (header, soonest) = (excerpt.header(), transfer.body.valid_from.unwrap_or(0));
        let height = soonest.min(final_height).max(header.ledger_height);
        let mut unread = entries.clone();
        check_spend_in_head(*transfer, header.head, height, |_| unread.next()?, record)
            .map_err(Objection::Invalid)?;
        let payers = entries.flatten().map(|it| it.entry.address);
        if transfer.body.has_old_memo(|output| payers.clone().any(|it| it == output.address)) {
            return Err(Objection::Invalid(Invalid::OldMemo));
        }
        let is_late = |last: u64| last.saturating_add(MAX_HEIGHT_LAG) < final_height;
        if transfer.body.valid_until.is_some_and(is_late) && !mutant("stream-late-transfers") {
            return Err(Objection::Late);
        }
        let needed = Room::needed_by(transfer);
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

    /// Call for each transfer that enters the lane, whether it was judged or not.
    pub fn add(&mut self, one: &Checked) {
        let Ok(sound) = one.sound() else { return };
        for input in sound.transfer.body.inputs {
            self.spent.entry(*input).or_insert(one.id);
        }
        self.made.extend(sound.staying().map(|(id, output)| (*id, output.head_entry())));
        let body = &sound.transfer.body;
        self.rekeyed.extend(body.rekey().map(|rekey| (rekey.account, (one.id, rekey))));
        if let Some(link) = body.link() {
            self.linked.extend(body.accounts().map(|account| (account, (one.id, link.book))));
        }
        self.room += Room::needed_by(&sound.transfer);
    }

    /// Call once for each [`Self::add`], when the state has executed it or it leaves the lane.
    pub fn remove(&mut self, one: &Checked) {
        let Ok(sound) = one.sound() else { return };
        for input in sound.transfer.body.inputs {
            if let Some(other) = self.spent.remove(input).filter(|by| *by != one.id) {
                self.spent.insert(*input, other);
            }
        }
        sound.output_ids.iter().for_each(|id| _ = self.made.remove(id));
        for account in sound.transfer.body.accounts() {
            forget(&mut self.rekeyed, account, one.id);
            forget(&mut self.linked, account, one.id);
        }
        self.room -= Room::needed_by(&sound.transfer);
    }
}

/// Unless a later transfer has taken its place.
fn forget<T>(newest: &mut HashMap<Address, (TransferId, T)>, account: Address, id: TransferId) {
    if newest.get(&account).is_some_and(|it| it.0 == id) {
        newest.remove(&account);
    }
}
