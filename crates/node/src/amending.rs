//! What a node's shell does about amendments: it follows the manifest, and checks before an approval
//! all that the member itself cannot see.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use headwater_files::in_force::{Files, Reading};
use headwater_format::{HeadAsset, KnownManifest, Manifest, PublicKey, SecretKey, ViewQuery};
use headwater_guard::dearer;
use headwater_head::{Event, Incarnation, NodeKeys};
use headwater_ledger_net::LedgerClient;
use headwater_release::words::{Call, Question};
use headwater_server::Preparation;
use headwater_threads::blocking;
use tokio::sync::{mpsc, watch};

use crate::config::Directory;
use crate::driver::Inputs;
use crate::key_reuse::pledge_keys;
use crate::link::{Addresses, GuestCondition, Identity, ReleaseCall, connect};
use crate::{GroupConfig, Setup, TowerConfig};

/// What the node's parts must know of the head's manifests.
pub struct Membership {
    /// The newest that the head is known to have.
    pub manifest: watch::Sender<Arc<Manifest>>,
    /// That, or a later one that the ledger has yet to show.
    pub agreed: watch::Sender<Arc<Manifest>>,
    pub is_exposed: watch::Sender<bool>,
    pub addresses: watch::Sender<Addresses>,
    pub names: watch::Sender<Vec<Option<String>>>,
    /// The present one first, and then any that is to come. One that was replaced is left out.
    pub head_keys: watch::Sender<Vec<SecretKey>>,
    /// Those that let a node into this one's group: the last that was announced, and any that is to come.
    pub mate_keys: watch::Sender<Vec<SecretKey>>,
    /// All that the settings have named since the start.
    keys: watch::Sender<Vec<NodeKeys>>,
    /// Those that they name no more. An approval that has left may still bring one in.
    dropped: watch::Sender<Vec<[PublicKey; 2]>>,
    /// The manifest that numbers the members, and what the settings say of them.
    listing: Mutex<(Manifest, Directory)>,
}

impl Membership {
    pub fn new(manifest: Manifest, seat: Manifest, directory: Directory) -> Arc<Self> {
        let agreed = watch::Sender::new(Arc::new(manifest.clone()));
        let (manifest, (addresses, names, keys, head_keys, is_exposed)) =
            (watch::Sender::new(Arc::new(manifest)), <_>::default());
        let this = Self {
            manifest,
            agreed,
            is_exposed,
            addresses,
            names,
            head_keys,
            mate_keys: Default::default(),
            keys,
            dropped: Default::default(),
            listing: Mutex::new((seat, directory)),
        };
        this.list(|_| {});
        Arc::new(this)
    }

    /// Takes the member's own, which may have replaced a proposal that was dropped.
    pub fn set(&self, known: Arc<Manifest>) {
        self.manifest.send_replace(known.clone());
        self.expect(known);
        self.choose_head_keys();
    }

    /// The settings may have a manifest of a life before the log's, under which undone rounds still verify.
    pub fn enter(&self, life: &Manifest) {
        let mut known = KnownManifest::given(Manifest::clone(&self.manifest.borrow()));
        known.enter(life);
        self.set(known.newest().clone());
    }

    pub fn expect(&self, agreed: Arc<Manifest>) {
        if agreed.edition() >= self.agreed.borrow().edition() {
            self.agreed.send_replace(agreed);
        }
    }

    pub fn set_seat(&self, seat: &Manifest) {
        self.list(|listing| listing.0 = seat.clone());
        self.choose_head_keys();
    }

    /// The manifest by which it numbers the members.
    pub fn seat(&self) -> Manifest {
        self.listing.lock().expect("a panic aborts the process").0.clone()
    }

    pub fn add_keys(&self, keys: NodeKeys) {
        self.keys.send_modify(|all| {
            all.retain(|it| it.public() != keys.public());
            all.push(keys);
        });
        self.choose_head_keys();
    }

    pub fn drop_keys_not_in(&self, setup: &Setup) {
        let present = [setup.head_key.public(), setup.fuel_key.public()];
        let next = setup.next_keys.as_ref().map(NodeKeys::public);
        let mut dropped = Vec::from_iter(self.keys.borrow().iter().map(NodeKeys::public));
        dropped.retain(|&it| it != present && Some(it) != next);
        self.dropped.send_replace(dropped);
        self.choose_head_keys();
    }

    fn named_keys(&self) -> Vec<NodeKeys> {
        let mut all = self.keys.borrow().clone();
        all.retain(|it| !self.dropped.borrow().contains(&it.public()));
        all
    }

    /// Each head key that the settings name, followed by its fuel key.
    pub fn key_pairs(&self) -> Vec<PublicKey> {
        self.named_keys().iter().flat_map(NodeKeys::public).collect()
    }

    pub fn fuel_keys(&self) -> Vec<SecretKey> {
        self.keys.borrow().iter().map(|it| it.fuel.clone()).collect()
    }

    fn choose_head_keys(&self) {
        // Held to the end, or an earlier choice could be the last to be sent.
        let (seat, _) = &*self.listing.lock().expect("a panic aborts the process");
        let mut all = Vec::from_iter(self.keys.borrow().iter().map(|it| it.head.clone()));
        let is_present = |key: &SecretKey| seat.member_of(&key.public()).is_some();
        all.retain(|key| is_present(key) || seat.first_with(&key.public()).is_none());
        all.reverse();
        all.sort_by_key(|key| !is_present(key));

        let (newest, named) = (self.manifest.borrow().clone(), self.named_keys());
        let came_in = |key: &SecretKey| newest.first_with(&key.public()).map(|it| it.edition());
        let last = all.iter().rev().max_by_key(|key| came_in(key));
        let is_to_come = |key: &&SecretKey| came_in(key).is_none() && !is_present(key);
        let next = named.iter().rev().map(|it| &it.head).find(is_to_come);
        self.mate_keys.send_replace(last.into_iter().chain(next).cloned().collect());

        all.truncate(2);
        self.head_keys.send_replace(all);
    }

    /// Also for a firm that is no member any more.
    pub fn addresses_of(&self, funds: &PublicKey) -> Vec<String> {
        let listing = self.listing.lock().expect("a panic aborts the process");
        listing.1.addresses.get(funds).cloned().unwrap_or_default()
    }

    pub fn set_directory(&self, directory: Directory) {
        self.list(|listing| listing.1 = directory);
    }

    fn list(&self, change: impl FnOnce(&mut (Manifest, Directory))) {
        let mut listing = self.listing.lock().expect("a panic aborts the process");
        change(&mut listing);
        let (members, Directory { addresses, names }) = (listing.0.funds_keys(), &listing.1);
        let placed = |(place, key)| Some((place, addresses.get(key)?.clone()));
        self.addresses.send_replace(members.iter().enumerate().filter_map(placed).collect());
        self.names.send_replace(members.iter().map(|key| names.get(key).cloned()).collect());
    }
}

pub struct Preparer {
    /// Of the node's settings.
    pub path: PathBuf,
    pub membership: Arc<Membership>,
    pub ledger: LedgerClient,
    pub inputs: Inputs,
}

impl Preparer {
    pub fn start(self) -> mpsc::Sender<Preparation> {
        let (sender, mut wanted) = mpsc::channel::<Preparation>(1);
        tokio::spawn(async move {
            while let Some((manifest, reply)) = wanted.recv().await {
                let _ = reply.send(self.prepare(manifest).await.map_err(|why| format!("{why:#}")));
            }
        });
        sender
    }

    /// Reads the settings again, so that new keys and addresses need no restart.
    async fn prepare(&self, next: Manifest) -> Result<()> {
        let (path, known) = (self.path.clone(), self.membership.manifest.borrow().clone());
        let present = known.through(next.edition().saturating_sub(1));
        next.check_alone().context("the manifest is wrong")?;
        next.may_replace(&present).context("the manifest cannot replace the head's")?;
        let setup = blocking(move || {
            let _reading = Reading::begin(Files::new());
            crate::next_life::take_up(&path)
        });
        let setup = setup.await?;
        self.membership.drop_keys_not_in(&setup);
        crate::require_new_keys_unused(&self.ledger, &next).await?;
        let issued = self.ledger.units().await.context("the main ledger")?;
        for HeadAsset { unit, .. } in &next.assets {
            ensure!(issued.contains(unit), "the main ledger has no such asset as {}", unit.code);
        }
        if let Some(tower) = &setup.config.tower
            && next.terms.dispute_fee > present.terms.dispute_fee
        {
            require_towers_reserve(&self.ledger, &next, tower).await?;
        }
        let keys = NodeKeys { head: setup.head_key, fuel: setup.fuel_key };
        let is_listed = |it: &NodeKeys| next.member_of(&it.head.public()).is_some();
        let funds = setup.seat.members[setup.member].keys.funds;
        // The file may have changed since the start, so even `head_key` may be a new one.
        let edited = Some(keys.clone())
            .filter(|it| present.member_funded_by(&funds) != present.member_of(&it.head.public()));
        let next_keys = setup.next_keys.into_iter().chain(edited).find(is_listed);
        ensure!(
            next_keys.is_some() || is_listed(&keys) || next.member_funded_by(&funds).is_none(),
            "this node lacks the new keys: give its settings `next_head_key` and `next_fuel_key`"
        );
        if let Some(keys) = next_keys.clone() {
            self.require_fuel(&present, &next, &keys).await?;
            require_at_mates(setup.config.group.as_ref(), &next, &keys).await?;
            self.membership.add_keys(keys.clone());
            let _ = self.inputs.send(Event::Keys(Box::new(keys)).into()).await;
        }
        if let Some(keys) = next_keys.or(Some(keys).filter(is_listed)) {
            meet_joiners(&present, next.clone(), keys.clone(), &setup.directory).await?;
            self.require_fuel_of_joiners(&present, &next).await?;
            // Last, as nothing takes a pledge back.
            if present.members.iter().all(|it| [it.keys.head, it.keys.fuel] != keys.public()) {
                ensure!(pledge_keys(&self.ledger, &next, &keys).await?, "pay the fuel key first");
            }
        }
        self.membership.set_directory(setup.directory);
        Ok(())
    }

    async fn require_fuel(
        &self,
        present: &Manifest,
        next: &Manifest,
        keys: &NodeKeys,
    ) -> Result<()> {
        let member =
            crate::member_of(next, &keys.head, &keys.fuel).context("under that manifest")?;
        crate::check_keys_unused(&self.ledger, next, [member]).await?;
        let fuel = keys.fuel.public();
        if present.members.iter().any(|card| card.keys.fuel == fuel) {
            return Ok(());
        }
        require_reserve(&self.ledger, dearer(present, next), fuel).await.context("the new fuel key")
    }

    /// One without its reserve would sign nothing, and the head would stall at the turn.
    async fn require_fuel_of_joiners(&self, present: &Manifest, next: &Manifest) -> Result<()> {
        for (joiner, card) in next.members.iter().enumerate() {
            if present.member_funded_by(&card.keys.funds).is_none() {
                let reserve =
                    require_reserve(&self.ledger, dearer(present, next), card.keys.fuel).await;
                reserve.with_context(|| format!("the fuel key of member {joiner}, which joins"))?;
            }
        }
        Ok(())
    }
}

async fn require_towers_reserve(
    ledger: &LedgerClient,
    next: &Manifest,
    tower: &TowerConfig,
) -> Result<()> {
    let status = crate::tower::client_for(tower).await?.status().await.context("the watchtower")?;
    let fuel = status.fuel_key.context("the watchtower must be upgraded first")?;
    require_reserve(ledger, next, fuel).await.context("the watchtower's fuel key")
}

/// A member calls a joiner before it approves, and the joiner then pledges its keys. It turns such
/// calls away if they serve another head, or if its watchtower could not pay for a dispute, as it would
/// hold nothing at the turn. Once the join is announced, it takes all.
pub fn joiners_condition(
    seat: &Manifest,
    keys: NodeKeys,
    tower: Option<TowerConfig>,
    ledger: LedgerClient,
) -> GuestCondition {
    let given = Arc::new((seat.clone(), keys, tower, ledger, AtomicBool::new(false)));
    Arc::new(move || {
        let given = given.clone();
        Box::pin(async move {
            let (seat, keys, tower, ledger, is_announced) = &*given;
            if is_announced.load(Relaxed) {
                return Ok(());
            }
            let head = ledger.head(seat.life()).await.context("the main ledger")?;
            if head.is_some_and(|it| it.newest_manifest().includes(seat)) {
                is_announced.store(true, Relaxed);
                return Ok(());
            }
            // If there is no fuel, the caller finds that, and says how much to pay.
            pledge_keys(ledger, seat, keys).await?;
            let Some(tower) = tower else { return Ok(()) };
            require_towers_reserve(ledger, dearer(seat.at(seat.edition() - 1), seat), tower).await
        })
    })
}

async fn require_reserve(ledger: &LedgerClient, next: &Manifest, fuel: PublicKey) -> Result<()> {
    let query = ViewQuery { head: next.life(), fuel, events_after: u64::MAX, known_final: None };
    let view = ledger.view(&query, None).await.context("the main ledger")?;
    ensure!(
        headwater_guard::Guard::has_reserve_for(&view, next),
        "it has no final reserve for the higher of the old and new dispute fees: pay it these entries, and wait 10 blocks: {:?}",
        headwater_guard::fuel_plan(&next.terms)
    );
    Ok(())
}

/// A node without both keys would halt at the turn.
async fn require_at_mates(
    group: Option<&GroupConfig>,
    next: &Manifest,
    keys: &NodeKeys,
) -> Result<()> {
    let Some(GroupConfig { name: own, nodes, .. }) = group else { return Ok(()) };
    let (release, nonce) = Default::default();
    let call = Call::Ask(Question { head: next.head_id(), release, nonce });
    for (name, address) in nodes.iter().filter(|it| it.0 != own) {
        let reply = ReleaseCall::make(address, &call).await;
        let held = reply.with_context(|| format!("node {name} must run"))?.keys;
        ensure!(
            held.chunks(2).any(|pair| pair == keys.public()),
            "node {name} lacks the new keys: give its settings the same `next_head_key` and \
             `next_fuel_key`, and send it a SIGHUP"
        );
    }
    Ok(())
}

/// The head would stall at the turn without them. That a joiner's node runs under this very manifest
/// is also its operator's approval.
async fn meet_joiners(
    present: &Manifest,
    next: Manifest,
    keys: NodeKeys,
    directory: &Directory,
) -> Result<()> {
    let (members, me) = (next.funds_keys(), crate::member_of(&next, &keys.head, &keys.fuel)?);
    let guest = Incarnation::guest(next.head_id(), &keys.head);
    let identity = Identity::new(Arc::new(next), me, keys.head, guest)?;
    let joiners = members.iter().enumerate().filter(|it| present.member_funded_by(it.1).is_none());
    for (joiner, funds) in joiners {
        let addresses = directory.addresses.get(funds).filter(|all| !all.is_empty());
        let addresses = addresses.with_context(|| {
            format!("member {joiner} joins: add `{funds} = \"HOST:PORT\"` to [peers] in the node's settings")
        })?;
        let identity = &identity;
        let dials = addresses.iter().map(|address| {
            Box::pin(async move { identity.dial(connect(address).await?, joiner).await.map(drop) })
        });
        futures_util::future::select_ok(dials.collect::<Vec<_>>()).await.with_context(|| {
            format!("member {joiner} joins, so its node must run under that manifest, and be ready")
        })?;
    }
    Ok(())
}
