//! What a member knows of amendments: the head's manifests, its operator's approval, and its keys.
//!
//! Invariant: a later manifest is known only from the ledger, the member's own disk or its settings.

use std::cell::Cell;

use headwater_api::{AmendmentStatus, AmendmentStep, Approval};
use headwater_format::{
    Address, AmendProposal, Amounts, Asset, Changing, Hash, HeadView, Header, Manifest, PublicKey,
    decode, encode,
};
use headwater_guard::Guard;
use headwater_mutants::mutant;
use headwater_store::{Record, Summary};

use crate::config::{Known, NodeKeys};
use crate::interface::Effect;
use crate::jobs::state::SharedState;
use crate::outbox::Outbox;

type Facts = (Vec<Manifest>, Option<Approval>, bool);

pub(crate) struct Amending {
    known: Known,
    funds: PublicKey,
    keys: Vec<NodeKeys>,
    /// It is kept after it is taken back, as seals that have left may still bring it about.
    approval: Option<Approval>,
    is_approved: bool,
    has_fuel: bool,
    logged: Option<Vec<u8>>,
    deposits: OwnDeposits,
    pub was_exposed: bool,
    /// The newest edition on the ledger when this process first saw that.
    first_seen: Option<u32>,
    /// A joiner's finding in the records with this root.
    rekeyed: Cell<Option<(Hash, Option<Address>)>>,
    /// Something has changed that the log, the guard or the state must get.
    pub has_news: bool,
}

/// What the ledger shows of a leaver's deposits, beyond what it allows itself to keep.
#[derive(Clone, Copy, Default)]
enum OwnDeposits {
    #[default]
    Unknown,
    Waiting,
    /// Any that were absorbed are numbered below this. A view does not say whose those are.
    Below(u64),
}

impl Amending {
    pub fn new(known: Known, funds: PublicKey, keys: NodeKeys, facts: &Summary) -> Self {
        let (approval, is_approved, has_fuel, logged) = Default::default();
        let (deposits, first_seen, rekeyed) = Default::default();
        let keys = vec![keys];
        let mut this = Self {
            known,
            funds,
            keys,
            approval,
            is_approved,
            has_fuel,
            logged,
            deposits,
            first_seen,
            rekeyed,
            was_exposed: false,
            has_news: true,
        };
        this.copy(facts);
        this
    }

    /// Takes over what another process or leader has logged.
    pub fn copy(&mut self, facts: &Summary) {
        if self.logged != facts.amending {
            self.logged.clone_from(&facts.amending);
            let (editions, approval, is_approved): Facts =
                self.logged.as_deref().and_then(|it| decode(it).ok()).unwrap_or_default();
            (self.approval, self.is_approved, self.has_news) = (approval, is_approved, true);
            self.deposits = OwnDeposits::Unknown;
            Manifest::of_editions(editions).iter().for_each(|logged| self.learn(logged));
        }
    }

    pub fn log(&mut self, out: &mut Outbox) {
        let known = self.known.get();
        if known.edition() > 0 || self.approval.is_some() {
            let bytes =
                encode(&(Vec::from_iter(known.editions()), &self.approval, self.is_approved));
            if self.logged.replace(bytes.clone()).as_ref() != Some(&bytes) {
                out.append(Record::Amending(bytes));
            }
        }
    }

    fn learn(&mut self, found: &Manifest) {
        let known = self.known.get();
        if found.edition() > known.edition() && found.includes(&known) {
            self.known.set(found.clone());
            self.has_news = true;
        }
    }

    pub fn on_view(&mut self, view: &HeadView) {
        view.manifest_after(&self.known.get()).into_iter().for_each(|newer| self.learn(newer));
        self.has_fuel = self.coming().is_some_and(|it| Guard::has_reserve_for(view, it));
        let Some(head) = &view.head else { return };
        self.first_seen.get_or_insert(head.amended.as_ref().map_or(0, |it| it.manifest.edition()));
        self.deposits = match self.deposits {
            _ if self.has_deposits_in(view) => OwnDeposits::Waiting,
            OwnDeposits::Below(count) => OwnDeposits::Below(count.min(head.absorbed)),
            _ => OwnDeposits::Below(head.absorbed),
        };
    }

    fn leaving(&self) -> Option<&Approval> {
        self.approval.as_ref().filter(|it| self.place_under(&it.manifest).is_none())
    }

    fn has_deposits_in(&self, view: &HeadView) -> bool {
        self.leaving().is_some_and(|approval| {
            let (mut own, all) =
                (Amounts::default(), view.deposits.iter().flat_map(|it| &it.1.entries));
            all.filter(|it| it.address.owner == self.funds)
                .for_each(|it| own.add(it.asset, it.amount));
            !approval.most_owned.covers(&own)
        })
    }

    /// Those who stay could take what is credited to a leaver after the agreement.
    fn awaits_deposit(&self, header: &Header) -> bool {
        self.leaving().is_some()
            && !matches!(self.deposits, OwnDeposits::Below(count) if count <= header.deposits.count)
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

    /// So that an honest head does not stall over [`Self::may_build_on`].
    pub fn check_joiners(&self, next: &Manifest, state: &SharedState) -> Result<(), String> {
        let (known, stays) = (self.known.get(), self.place_under(next).is_some());
        let mut joiners = next.funds_keys();
        joiners.retain(|key| stays && known.member_funded_by(key).is_none());
        joiners.iter().find_map(|key| state.read().rekeyed_account(key)).map_or(Ok(()), |account| {
            Err(format!(
                "a firm that joins has replaced the key of its account {account}, which its node \
                 could not tell from a theft: it must undo that, or join with another funds key"
            ))
        })
    }

    pub fn add_keys(&mut self, keys: NodeKeys) {
        let public = |it: &NodeKeys| (it.head.public(), it.fuel.public());
        if self.keys.iter().all(|known| public(known) != public(&keys)) {
            self.keys.push(keys);
            self.has_news = true;
        }
    }

    pub fn keys(&self) -> &[NodeKeys] {
        &self.keys
    }

    pub fn keys_under(&self, manifest: &Manifest) -> Option<&NodeKeys> {
        let listed = manifest.members[self.place_under(manifest)?].keys;
        self.keys
            .iter()
            .find(|it| (it.head.public(), it.fuel.public()) == (listed.head, listed.fuel))
    }

    pub fn place_under(&self, manifest: &Manifest) -> Option<usize> {
        manifest.member_funded_by(&self.funds)
    }

    /// What this member owns under `header`, as a member.
    pub fn own_total(&self, header: &Header, asset: Asset) -> u64 {
        let place = self.place_under(self.known.get().at(header.edition()));
        place.and_then(|it| header.totals(asset).member_totals.get(it).copied()).unwrap_or(0)
    }

    /// The approved manifest, until the head has gone beyond it.
    pub fn coming(&self) -> Option<&Manifest> {
        let manifest = &self.approval.as_ref()?.manifest;
        let known = self.known.get();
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

    pub fn proposal(&self, header: &Header) -> Option<Box<AmendProposal>> {
        let Approval { manifest, most_owned } = self.standing(header).filter(|_| {
            (self.has_fuel || mutant("propose-without-fuel")) && !self.awaits_deposit(header)
        })?;
        let most = |asset| (asset, u64::try_from(most_owned.of(asset)).unwrap_or(u64::MAX));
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
        self.deposits = OwnDeposits::Unknown;
        let approval = Approval { manifest: manifest.alone(), ..approval };
        (self.approval, self.is_approved, self.has_news) = (Some(approval), true, true);
        Ok(())
    }

    pub fn take_back(&mut self, header: &Header) -> Result<(), String> {
        if header.changing().is_some() {
            return Err("all members have agreed, so the amendment cannot be called off".into());
        }
        (self.is_approved, self.has_news) = (false, true);
        Ok(())
    }

    /// Those who stay could take what a leaver still owns at the turn.
    fn excess(
        &self,
        Approval { manifest, most_owned }: &Approval,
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

    /// Whether the others could sign without this member, under the old manifest or the new.
    /// `seat` is the manifest under which it links.
    pub fn is_exposed(&self, header: &Header, seat: &Manifest) -> bool {
        let older = match header.changing() {
            None => return header.edition() < seat.edition(),
            Some(Changing::Retiring) => header.edition().saturating_sub(1),
            Some(_) => header.edition(),
        };
        let known = self.known.get();
        let coming = self.coming().filter(|it| it.edition() == older + 1);
        let key = |it: &Manifest| Some(it.members[self.place_under(it)?].keys.head);
        let (old, new) = (key(known.at(older)), key(coming.unwrap_or(known.at(older + 1))));
        (old.is_none() || old != new) && !mutant("take-transfers-while-exposed")
    }

    /// Tells the shell when a member that is to stay becomes exposed, or safe. `header` is that of its
    /// best certificate, until the head has settled.
    pub fn watch_exposure(&mut self, header: Option<&Header>, seat: &Manifest, out: &mut Outbox) {
        let is_exposed =
            header.is_some_and(|it| self.is_exposed(it, seat) && self.leaving().is_none());
        if std::mem::replace(&mut self.was_exposed, is_exposed) != is_exposed {
            out.push(Effect::Exposed(is_exposed));
        }
    }

    /// `proposed` is what each member's newest seal proposes.
    pub fn status(
        &self,
        header: &Header,
        proposed: &[Option<&AmendProposal>],
    ) -> Option<AmendmentStatus> {
        let own = self.standing(header);
        let (step, manifest) = match header.changing() {
            Some(Changing::Agreed { manifest, .. }) => (AmendmentStep::Agreed, manifest),
            Some(Changing::Announcing { next }) => (AmendmentStep::Announcing, next),
            Some(Changing::Turning { next, .. }) => (AmendmentStep::Turning, next),
            Some(Changing::Retiring) => (AmendmentStep::Retiring, header.manifest_hash()),
            None => {
                let others = proposed.iter().flatten().next().map(|it| it.manifest);
                (AmendmentStep::Approving, own.map(|it| it.manifest.hash()).or(others)?)
            }
        };
        let is_awaited = |&member: &usize| {
            let counts =
                |it: &AmendProposal| it.manifest == manifest && header.is_within(member, it);
            step == AmendmentStep::Approving && !proposed[member].is_some_and(counts)
        };
        let no_fuel = || "the fuel key lacks a final reserve for the new dispute fee".to_owned();
        let deposit =
            || "this member leaves, and a deposit has yet to be credited or refunded".to_owned();
        let rekeyed = self.rekeyed.get().and_then(|it| it.1).map(|account| {
            format!(
                "this member joins, and signs nothing, as another key than its address's can spend \
                 from its account {account}"
            )
        });
        let obstacle = own
            .and_then(|it| {
                let deposit = self.awaits_deposit(header).then(deposit);
                self.excess(it, header).or(deposit).or((!self.has_fuel).then(no_fuel))
            })
            .or(rekeyed);
        let waiting_for = (0..proposed.len()).filter(is_awaited).collect();
        Some(AmendmentStatus { manifest, step, waiting_for, obstacle })
    }
}
