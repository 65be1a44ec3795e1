//! What a member knows of amendments: the head's manifests, its operator's approval, and its keys.
//!
//! Invariant: a later manifest is known only from the ledger, the member's own disk or its settings.
//! The last two may name a proposal that was dropped, so only the ledger or a certificate proves one.

mod departure;
pub(crate) mod records;
#[cfg(test)]
mod tests;
mod traces;

use std::cell::Cell;

use headwater_api::{AmendmentStatus, AmendmentStep, Approval, LeaversRisk};
use headwater_format::{
    Address, AmendProposal, Asset, Changing, DepositId, EntryId, Hash, HeadEvent, HeadView, Header,
    Manifest, PublicKey, decode, encode,
};
use headwater_guard::{Guard, dearer};
use headwater_mutants::mutant;
use headwater_store::{Record, Summary};

use self::departure::{Departure, may_be_cut};
use self::records::{Facts, Notes};
use self::traces::{Look, Traces};
use crate::config::{Known, NodeKeys};
use crate::intake::Promised;
use crate::interface::Effect;
use crate::jobs::state::SharedState;
use crate::notice::Notice;
use crate::outbox::Outbox;

const UNCHECKED: &str =
    "it has restarted, and first looks on the main ledger for a later take-back";

pub(crate) struct Amending {
    known: Known,
    funds: PublicKey,
    keys: Vec<NodeKeys>,
    /// It is kept after it is taken back, as seals that have left may still bring it about.
    approval: Option<Approval>,
    is_approved: bool,
    /// The newest round when it was taken back.
    taken_back_after: Option<u64>,
    traces: Traces,
    look: Look,
    has_fuel: bool,
    /// What [`Self::check_joiners_again`] last found, and at which tip.
    joiners_checked: Option<(u64, Result<(), String>)>,
    logged: Option<Vec<u8>>,
    logged_notes: Notes,
    is_closing: bool,
    departure: Departure,
    pub was_exposed: bool,
    /// The newest edition on the ledger when this process first had a recent view of that.
    first_seen: Option<u32>,
    /// A joiner's finding in the records with this root.
    rekeyed: Cell<Option<(Hash, Option<Address>)>>,
    /// Something has changed that the log, the guard or the state must get.
    pub has_news: bool,
}

fn joiners(present: &Manifest, next: &Manifest) -> Vec<PublicKey> {
    next.funds_keys().into_iter().filter(|key| present.member_funded_by(key).is_none()).collect()
}

impl Amending {
    pub fn new(known: Known, funds: PublicKey, keys: NodeKeys, facts: &Summary) -> Self {
        let (approval, is_approved, has_fuel, logged) = Default::default();
        let (departure, first_seen, rekeyed) = Default::default();
        let keys = vec![keys];
        let mut this = Self {
            known,
            funds,
            keys,
            approval,
            is_approved,
            has_fuel,
            logged,
            departure,
            first_seen,
            rekeyed,
            taken_back_after: None,
            joiners_checked: None,
            traces: Traces::default(),
            look: Look::default(),
            logged_notes: Notes::default(),
            is_closing: false,
            was_exposed: false,
            has_news: true,
        };
        this.read(facts);
        this
    }

    /// Takes over what another process or leader has logged, if that is news.
    pub fn copy(&mut self, facts: &Summary) {
        if self.logged != facts.amending || self.logged_notes != Notes::of(facts) {
            self.read(facts);
        }
    }

    /// Goes by the log alone, as at a start.
    pub fn read(&mut self, facts: &Summary) {
        self.logged.clone_from(&facts.amending);
        (self.logged_notes, self.is_closing) = (Notes::of(facts), facts.closing);
        let (editions, approved, is_approved): Facts =
            decode(facts.amending.as_deref().unwrap_or_default()).unwrap_or_default();
        let Notes { despite, deposits, traces } = self.logged_notes.clone();
        (self.traces, self.look.is_done) = (traces, false);
        self.approval = approved.map(|(manifest, most_owned)| {
            let despite = despite.filter(|it| it.0 == manifest.hash()).unwrap_or_default().1;
            Approval { manifest, most_owned, despite }
        });
        (self.is_approved, self.has_news) = (is_approved, true);
        (self.departure, self.joiners_checked) = (Departure::with(deposits), None);
        if let Some(logged) = Manifest::of_editions(editions) {
            self.take_logged(&logged, facts.best.as_ref().map(|best| &best.header));
        }
    }

    pub fn log(&mut self, out: &mut Outbox) {
        self.new_records().for_each(|record| _ = out.append(record));
    }

    pub fn on_close(&mut self) {
        self.is_closing = true;
    }

    /// Those that the log lacks. The notes come first, so that no approval is there without them.
    fn new_records(&mut self) -> impl Iterator<Item = Record> + use<> {
        self.new_notes().into_iter().chain(self.new_facts())
    }

    fn new_notes(&mut self) -> Option<Record> {
        let approval = self.approval.as_ref().filter(|it| !it.despite.is_empty());
        let notes = Notes {
            despite: approval.map(|it| (it.manifest.hash(), it.despite.clone())),
            deposits: self.departure.deposits.clone(),
            traces: self.traces.clone(),
        };
        (notes != self.logged_notes && !self.is_closing).then(|| {
            self.logged_notes = notes;
            Record::Closers(self.logged_notes.to_record())
        })
    }

    fn new_facts(&mut self) -> Option<Record> {
        let known = self.known.proven();
        if known.edition() == 0 && self.approval.is_none() && self.logged.is_none() {
            return None;
        }
        let approved = self.approval.as_ref().map(|it| (&it.manifest, &it.most_owned));
        let bytes = encode(&(Vec::from_iter(known.editions()), approved, self.is_approved));
        let is_new = self.logged.replace(bytes.clone()).as_ref() != Some(&bytes);
        is_new.then_some(Record::Amending(bytes))
    }

    /// Release 0.8.0 also logged what its settings named, so the log alone proves nothing.
    fn take_logged(&mut self, logged: &Manifest, best: Option<&Header>) {
        if let Some(header) = best {
            let mut named = header.next().into_iter().chain([header.manifest_hash()]);
            if let Some(agreed) = named.find_map(|hash| logged.with_hash(hash)) {
                let agreed = logged.through(agreed.edition());
                self.known.update(|it| it.prove(&agreed, header.edition()));
            }
        }
        self.known.update(|it| it.give(logged));
    }

    pub fn on_view(&mut self, view: &HeadView) {
        self.has_news |= self.known.update(|it| it.on_view(view));
        let known = self.known.proven();
        self.has_fuel =
            self.coming().is_some_and(|it| Guard::has_reserve_for(view, dearer(&known, it)));
        if self.look.is_done && self.unannounced().is_some() {
            self.has_news |= self.traces.note(view, &known);
        }
    }

    pub fn on_fresh_view(&mut self, view: &HeadView, is_voter: bool, out: &mut Outbox) {
        let amended = view.head.as_ref().and_then(|head| head.amended.as_ref());
        self.first_seen.get_or_insert(amended.map_or(0, |it| it.manifest.edition()));
        let has_waited = self.look.has_waited(view);
        if is_voter && !self.look.is_done {
            if self.traces.shows_new(view, &self.known.proven()) && !mutant("overlook-a-trace") {
                self.drop_approval(out);
            }
            self.look.is_done = has_waited;
        }
    }

    /// Its amount, while the ledger has yet to show that the approval is taken back.
    pub fn wanted_trace(&self, view: &HeadView) -> Option<u64> {
        let is_wanted = !self.is_approved
            && self.coming().is_some_and(|it| it.edition() > self.known.proven().edition())
            && !self.traces.shows_new(view, &self.known.proven());
        is_wanted.then(|| self.traces.amount())
    }

    pub fn trace_payers(&self) -> &[EntryId] {
        &self.traces.payers
    }

    pub fn is_approved(&self) -> bool {
        self.is_approved
    }

    pub fn has_seen_ledger(&self) -> bool {
        self.first_seen.is_some()
    }

    /// The guard may still need its manifest.
    fn drop_approval(&mut self, out: &mut Outbox) {
        if self.unannounced().is_some() {
            (self.is_approved, self.has_news) = (false, true);
            // Before any round that is fetched, or the next start would see no loss.
            self.log(out);
            out.notify(Notice::ApprovalLost);
        }
    }

    /// The lost records may have taken the approval back.
    pub fn on_data_lost(&mut self, out: &mut Outbox) {
        if !mutant("trust-a-restored-approval") {
            self.drop_approval(out);
        }
        // The rounds that it fetches may have taken in their ends.
        self.departure = Departure::default();
    }

    /// `best` is the header of its best certificate, and `events` are the final ones since.
    pub fn watch_deposits<'a>(
        &mut self,
        best: Option<&Header>,
        view: &HeadView,
        events: impl Iterator<Item = &'a HeadEvent>,
        out: &mut Outbox,
    ) {
        let is_leaving = best.is_some_and(|it| self.is_leaving(it));
        let before = self.departure.deposits.clone();
        self.departure.note_deposits(view, &self.known.get(), self.funds, is_leaving);
        self.departure.note_ends(view, events, best.map_or(0, |it| it.deposits.count));
        // One that has ended needs no record, as the logged header shows that too.
        let has_news = self.departure.deposits.iter().any(|(id, it)| before.get(id) != Some(it));
        if has_news && (is_leaving || !mutant("log-only-a-leavers-deposits")) {
            self.new_records().for_each(|record| out.append_with_next(record));
        }
    }

    /// Whether it must not propose that deposit.
    pub fn shuns(&self, id: &DepositId) -> bool {
        self.departure.shuns(id)
    }

    /// Call in each poll of a leaver that votes. It has `open_transfers` with no outcome yet.
    pub fn prepare_to_leave(&mut self, header: &Header, view: &HeadView, open_transfers: usize) {
        let is_named = |it: &Approval| it.despite.contains(&LeaversRisk::Pending);
        if open_transfers == 0 || self.approval.as_ref().is_some_and(is_named) {
            self.departure.mark(header, view);
        }
    }

    fn leaves_by(&self, approval: &Approval) -> bool {
        self.place_under(&approval.manifest).is_none()
    }

    /// Whether it has approved its own departure, which is still to be agreed after `header`.
    pub fn is_leaving(&self, header: &Header) -> bool {
        self.standing(header).is_some_and(|it| self.leaves_by(it))
    }

    /// A leaver could wait for ever for these, so its operator must decide.
    pub fn check_departure(
        &self,
        approval: &Approval,
        fresh_view: Option<&HeadView>,
        has_pending: bool,
    ) -> Result<(), String> {
        let minds = |risk| self.leaves_by(approval) && !approval.despite.contains(&risk);
        if has_pending && minds(LeaversRisk::Pending) {
            return Err(
                "this member leaves, and has `pending` transfers, which nobody would offer \
                        afterwards: wait until they have ended, or have their clients send them to \
                        another member, and give --despite-pending"
                    .into(),
            );
        }
        if !minds(LeaversRisk::UnseenDeposits) || mutant("trust-a-cut-view") {
            return Ok(());
        }
        let view = fresh_view.ok_or("this member leaves, and must see the main ledger first")?;
        if may_be_cut(view, &self.known.get()) {
            return Err(
                "this member leaves, and more deposits wait than it can see. Those who stay \
                        could take one that pays it: try again later, or give \
                        --despite-unseen-deposits if you know that none does"
                    .into(),
            );
        }
        Ok(())
    }

    /// Whether no earlier process can have signed under that edition, as the ledger lacked it.
    pub fn began_before(&self, edition: u32) -> bool {
        self.first_seen.is_some_and(|seen| seen < edition)
    }

    /// For the last state before a turn. The earlier members could have put anything there, so a
    /// joiner builds on none in which they could spend what it will be paid.
    pub fn may_build_on(&self, header: &Header, state: &SharedState) -> bool {
        if self.place_under(self.known.get().at(header.edition())).is_some() {
            return true;
        }
        let root = header.accounts_root().unwrap_or_default();
        let known = self.rekeyed.get().filter(|it| it.0 == root);
        let found = known.map_or_else(|| state.read().rekeyed_account(&self.funds), |it| it.1);
        self.rekeyed.set(Some((root, found)));
        found.is_none()
    }

    /// The funds keys of the firms that are to join after that edition.
    pub fn joiners(&self, edition: u32) -> Vec<PublicKey> {
        let known = self.known.proven();
        let next = self.unannounced().map_or(&*known, |it| &it.manifest);
        joiners(known.at(edition), next)
    }

    /// So that an honest head does not stall over [`Self::may_build_on`]. From its approval on, a
    /// member takes no such transfer, so the last to approve sees all that have come in.
    pub fn check_joiners(
        &self,
        approval: &Approval,
        state: &SharedState,
        promised: &Promised,
    ) -> Result<(), String> {
        let joiners = joiners(&self.known.proven(), &approval.manifest);
        let pending = promised.rekeyed_account(&joiners);
        let rekeyed = joiners.iter().find_map(|key| state.read().rekeyed_account(key));
        rekeyed.or(pending).map_or(Ok(()), |account| {
            Err(format!(
                "a firm that joins has replaced the key of its account {account}, which its node \
                 could not tell from a theft: it must undo that, or join with another funds key"
            ))
        })
    }

    /// Call it once all that the member took before its approval has run. After a failure it looks
    /// once a block.
    pub fn check_joiners_again(&mut self, tip: u64, state: &SharedState, promised: &Promised) {
        if let Some(approval) = self.unannounced()
            && self.joiners_checked.as_ref().is_none_or(|(at, found)| found.is_err() && *at != tip)
        {
            self.joiners_checked = Some((tip, self.check_joiners(approval, state, promised)));
        }
    }

    fn joiners_obstacle(&self) -> Option<&str> {
        self.unannounced()?;
        match &self.joiners_checked {
            _ if mutant("propose-beside-a-rekey") => None,
            Some((_, found)) => found.as_ref().err().map(String::as_str),
            None => Some("it waits for the transfers that it took before the approval"),
        }
    }

    pub fn add_keys(&mut self, keys: NodeKeys) {
        if self.keys.iter().all(|known| known.public() != keys.public()) {
            self.keys.push(keys);
            self.has_news = true;
        }
    }

    pub fn keys(&self) -> &[NodeKeys] {
        &self.keys
    }

    pub fn keys_under(&self, manifest: &Manifest) -> Option<&NodeKeys> {
        let listed = manifest.members[self.place_under(manifest)?].keys;
        self.keys.iter().find(|it| it.public() == [listed.head, listed.fuel])
    }

    pub fn place_under(&self, manifest: &Manifest) -> Option<usize> {
        manifest.member_funded_by(&self.funds)
    }

    pub fn is_member_under(&self, header: &Header) -> bool {
        self.place_under(self.known.get().at(header.edition())).is_some()
    }

    /// What this member owns under `header`, as a member.
    pub fn own_total(&self, header: &Header, asset: Asset) -> u64 {
        let place = self.place_under(self.known.get().at(header.edition()));
        place.and_then(|it| header.totals(asset).member_totals.get(it).copied()).unwrap_or(0)
    }

    /// The approved manifest, until the head has gone beyond it.
    pub fn coming(&self) -> Option<&Manifest> {
        let manifest = &self.approval.as_ref()?.manifest;
        let known = self.known.proven();
        (manifest.edition() > known.edition() || manifest.hash() == known.hash())
            .then_some(manifest)
    }

    /// The approval, if it is still to be agreed after `header`.
    fn standing(&self, header: &Header) -> Option<&Approval> {
        let is_open = |it: &&Approval| it.manifest.edition() == header.edition() + 1;
        self.approval
            .as_ref()
            .filter(|it| self.is_approved && is_open(it) && header.changing().is_none())
    }

    /// The approval, unless it has been taken back or the ledger knows its manifest.
    fn unannounced(&self) -> Option<&Approval> {
        let is_ahead = |it: &&Approval| it.manifest.edition() > self.known.proven().edition();
        self.approval.as_ref().filter(|it| self.is_approved && is_ahead(it))
    }

    /// Why it does not propose what its operator has approved.
    fn obstacle(&self, approval: &Approval, header: &Header) -> Option<&str> {
        let lacks_fuel = !self.has_fuel && !mutant("propose-without-fuel");
        let departure = self.leaves_by(approval).then_some(&self.departure);
        (departure.and_then(|it| it.obstacle(header, approval)))
            .or(lacks_fuel.then_some("the fuel key lacks a final reserve for the new dispute fee"))
            .or((!self.look.is_done).then_some(UNCHECKED))
            .or(self.joiners_obstacle())
    }

    pub fn proposal(&self, header: &Header) -> Option<Box<AmendProposal>> {
        let Approval { manifest, most_owned, .. } =
            self.standing(header).filter(|it| self.obstacle(it, header).is_none())?;
        let under_way = self.departure.under_way(header);
        let left = |asset| most_owned.of(asset).saturating_sub(under_way.of(asset));
        let most = |asset| (asset, u64::try_from(left(asset)).unwrap_or(u64::MAX));
        let limited = manifest.units().into_iter().filter(|_| self.place_under(manifest).is_none());
        let most_owned = limited.map(|unit| most(unit.asset)).collect();
        Some(Box::new(AmendProposal { manifest: manifest.hash(), most_owned }))
    }

    /// `header` is the newest. All that could stop the amendment later is checked here, because
    /// nothing calls it off once all have agreed.
    pub fn approve(&mut self, approval: Approval, header: &Header) -> Result<(), String> {
        let (known, manifest) = (self.known.get(), &approval.manifest);
        if header.next() != Some(manifest.hash()) && header.changing().is_some() {
            return Err("an amendment is under way, and `headwater status` shows its step".into());
        }
        manifest.check_alone().map_err(|bad| format!("the manifest is wrong: {bad}"))?;
        let replaces = manifest.may_replace(&known.through(header.edition()));
        replaces.map_err(|bad| format!("the manifest cannot replace the head's: {bad}"))?;
        if self.standing(header).is_some_and(|it| it.manifest.hash() != manifest.hash()) {
            return Err("this member has approved another manifest: take that back first".into());
        }
        if self.place_under(manifest).is_some() && self.keys_under(manifest).is_none() {
            return Err("the manifest gives this member new keys: name their files in the node's \
                        settings, as `next_head_key` and `next_fuel_key`"
                .into());
        }
        self.excess(&approval, header).map_or(Ok(()), Err)?;
        if !self.is_leaving(header) {
            self.departure.forget_mark();
        }
        let is_again =
            self.approval.as_ref().is_some_and(|it| it.manifest.edition() == manifest.edition());
        self.traces.earlier = match is_again && !mutant("one-amount-for-all-traces") {
            true => self.traces.earlier + u64::from(!self.is_approved),
            false => 0,
        };
        let approval = Approval { manifest: manifest.alone(), ..approval };
        (self.approval, self.is_approved, self.has_news) = (Some(approval), true, true);
        (self.look.is_done, self.joiners_checked) = (true, None);
        Ok(())
    }

    pub fn take_back(&mut self, header: &Header) -> Result<(), String> {
        if header.changing().is_some() {
            return Err("all members have agreed, so the amendment cannot be called off".into());
        }
        if self.is_approved && !mutant("take-back-in-silence") {
            self.taken_back_after = Some(header.number);
        }
        (self.is_approved, self.has_news) = (false, true);
        Ok(())
    }

    /// Only a later round can show that a backup, which still has the approval, is old.
    pub fn wants_round_after(&self, executed: u64) -> bool {
        self.taken_back_after == Some(executed)
    }

    /// Those who stay could take what a leaver still owns at the turn.
    fn excess(
        &self,
        Approval { manifest, most_owned, .. }: &Approval,
        header: &Header,
    ) -> Option<String> {
        let units = manifest.units().into_iter().filter(|_| self.place_under(manifest).is_none());
        let mut owned = units.map(|unit| (u128::from(self.own_total(header, unit.asset)), unit));
        let (owned, unit) = owned.find(|(owned, unit)| *owned > most_owned.of(unit.asset))?;
        Some(format!(
            "this member leaves, and still owns {}, which those who stay could take: withdraw it \
             first, or allow it with --most-owned",
            unit.show(owned)
        ))
    }

    /// A leaver would not be there to offer one again that had to wait.
    pub fn takes_no_transfers(&self, header: &Header, seat: &Manifest) -> bool {
        self.is_leaving(header) || self.is_exposed(header, seat)
    }

    /// Whether the others could sign without this member, under the old manifest or the new.
    /// `seat` is the manifest under which it links.
    fn is_exposed(&self, header: &Header, seat: &Manifest) -> bool {
        let older = match header.changing() {
            None if header.edition() > seat.edition() => return !self.is_member_under(header),
            None => return header.edition() < seat.edition(),
            Some(Changing::Retiring) => header.edition().saturating_sub(1),
            Some(_) => header.edition(),
        };
        let known = self.known.get();
        let coming = self.coming().filter(|it| it.edition() == older + 1);
        let key = |it: &Manifest| Some(it.members[self.place_under(it)?].keys.head);
        let (old, new) = (key(known.at(older)), key(coming.unwrap_or(known.at(older + 1))));
        // After a loss of data, the agreed manifest may be one that takes it out.
        let is_known =
            |next| coming.is_some_and(|it| it.hash() == next) || known.with_hash(next).is_some();
        let agreed = match header.changing() {
            Some(Changing::Agreed { manifest, .. }) => Some(manifest),
            _ => header.next(),
        };
        let is_unsure = !agreed.is_none_or(is_known) && !mutant("assume-that-it-stays");
        (old.is_none() || old != new || is_unsure) && !mutant("take-transfers-while-exposed")
    }

    /// Tells the shell when the member becomes exposed, or safe. `header` is that of its
    /// best certificate, until the head has settled.
    pub fn watch_exposure(&mut self, header: Option<&Header>, seat: &Manifest, out: &mut Outbox) {
        let is_spared =
            mutant("leavers-vouch") && self.approval.as_ref().is_some_and(|it| self.leaves_by(it));
        let is_exposed = header.is_some_and(|it| self.is_exposed(it, seat)) && !is_spared;
        // The rounds of `Agreed` let a member that only replaces its key end the transfers that it has.
        let is_draining = |header: &Header| {
            matches!(header.changing(), Some(Changing::Agreed { .. }))
                && self.is_member_under(header)
                && self.coming().is_some_and(|it| self.place_under(it).is_some())
        };
        if let Some(header) = header.filter(|it| !is_exposed || is_draining(it)) {
            out.exposure.vouched = header.number;
        }
        out.exposure.is_exposed = is_exposed;
        if std::mem::replace(&mut self.was_exposed, is_exposed) != is_exposed {
            out.push(Effect::Exposed(is_exposed));
        }
    }

    /// `proposed` is what each member's newest executed seal proposes, and `sealed` what one of its
    /// own open seals does.
    pub fn status(
        &self,
        header: &Header,
        proposed: &[Option<&AmendProposal>],
        sealed: Option<&AmendProposal>,
    ) -> Option<AmendmentStatus> {
        let own = self.standing(header);
        let (step, manifest) = match header.changing() {
            Some(Changing::Agreed { manifest, .. }) => (AmendmentStep::Agreed, manifest),
            Some(Changing::Announcing { next }) => (AmendmentStep::Announcing, next),
            Some(Changing::Turning { next, .. }) => (AmendmentStep::Turning, next),
            Some(Changing::Retiring) => (AmendmentStep::Retiring, header.manifest_hash()),
            None => {
                let others =
                    sealed.iter().chain(proposed.iter().flatten()).next().map(|it| it.manifest);
                (AmendmentStep::Approving, own.map(|it| it.manifest.hash()).or(others)?)
            }
        };
        let is_awaited = |&member: &usize| {
            let counts =
                |it: &AmendProposal| it.manifest == manifest && header.is_within(member, it);
            step == AmendmentStep::Approving && !proposed[member].is_some_and(counts)
        };
        let rekeyed = self.rekeyed.get().and_then(|it| it.1).map(|account| {
            format!(
                "this member joins, and signs nothing, as another key than its address's can spend \
                 from its account {account}"
            )
        });
        let is_too_late = own.is_none() && sealed.is_some() && step == AmendmentStep::Approving;
        let too_late = "the approval is taken back, but a round that this member has sealed still \
                        proposes it, and may bring agreement";
        let obstacle = own
            .and_then(|it| self.excess(it, header).or(self.obstacle(it, header).map(str::to_owned)))
            .or(is_too_late.then(|| too_late.to_owned()))
            .or(rekeyed);
        let waiting_for = (0..proposed.len()).filter(is_awaited).collect();
        Some(AmendmentStatus { manifest, step, waiting_for, obstacle, refuses_transfers: false })
    }
}
