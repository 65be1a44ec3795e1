//! Starts a member's parts, and stops them in order.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::Either;
use headwater_files::{fingerprint, in_force::Reading};
use headwater_format::hash_of;
use headwater_group::{Core, Replica};
use headwater_head::{Incarnation, Member, Tuning};
use headwater_http::{Server, may_listen, on_hangup};
use headwater_ledger_net::{
    LeaseFile, LedgerClient, Offers, Polls, Stamp, ledger_thread, watch_fuel_key,
};
use headwater_release::{Image, Staging};
use headwater_server::{Backend, Call};
use headwater_threads::blocking;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tracing::info;

use crate::amending::{Membership, Preparer};
use crate::checks::Checks;
use crate::driver::{CALL_CAPACITY, Driver, INPUT_CAPACITY, Inputs, Outlets, Vigil};
use crate::exit_kit::KitFile;
use crate::group::{Beats, MateIdentity, link_to_mates};
use crate::history::{Bucket, fill_from_aside, use_bucket};
use crate::link::{Identity, Mesh, Peers};
use crate::log_writer::{LogWriter, Tray};
use crate::next_life::{self, LISTING, START};
use crate::second_look::Folder;
use crate::stages::Stages;
use crate::threads::{Pools, Threads};
use crate::upgrading::{Upgrader, release, unpack};
use crate::waiting_member::WaitingMember;
use crate::{Config, Setup, TowerConfig, clock, early_guard, ledger, saved_note, storage, tower};

/// For each step of a stop. Stopping is safe at any moment, so none is worth a long wait.
const STOP_STEP_PATIENCE: Duration = Duration::from_secs(2);

/// Runs the member that the file at `path` configures, until the future that `stop` makes
/// completes. `stop` is called inside the runtime, and its future is first polled once the
/// member runs. Returns the program that is to take this one's place, if that is why it stopped.
pub fn run<F>(path: &Path, stop: fn() -> Result<F>) -> Result<Option<Image>>
where
    F: Future + Send + 'static,
{
    let (setup, reading) = next_life::starting_setup(path)?;
    let threads = Threads::new(setup.config.cores)?;
    let pools = threads.pools();
    let (path, tray) = (path.to_owned(), Tray::default());
    threads
        .run(tray.clone(), async move { start(path, (setup, reading), pools, tray, stop()?).await })
}

/// Reads the file at `path` and all that it names. Uses neither the network nor the data folder,
/// so it is safe beside a running node.
pub fn check(path: &Path) -> Result<Setup> {
    let setup = Setup::load(path)?;
    ledger_client(&setup.config)?;
    checked_tower(&setup.config)?;
    Bucket::new(&setup.config, &setup.seat, setup.member)?;
    Server::check(&setup.config.api).context("`api`")?;
    Ok(setup)
}

/// Fails if this very process could not start with those settings. It is as safe as [`check`].
pub fn check_start(path: &Path) -> Result<()> {
    let Config { api, listen, group, .. } = check(path)?.config;
    may_listen(api.listen).context("`api`")?;
    may_listen(listen).context("`listen`")?;
    group.map_or(Ok(()), |group| may_listen(group.listen)).context("`group.listen`")
}

/// Also fails if this release would refuse the data folder. It only reads that.
pub fn check_with_data(path: &Path) -> Result<()> {
    let Setup { config, manifest, .. } = check(path)?;
    config.check_certificates()?;
    let kit = config.data.join(headwater_files::KIT_FILE);
    kit.try_exists()?.then(|| headwater_files::ExitKit::read(&kit)).transpose()?;
    storage::check(&config, manifest.head_id())
}

fn ledger_client(config: &Config) -> Result<LedgerClient> {
    LedgerClient::new(
        headwater_http::ServiceUrl::list(&config.ledger),
        config.ledger_ca_file.as_deref(),
    )
    .context("`ledger`")
}

fn checked_tower(config: &Config) -> Result<Option<(TowerConfig, headwater_http::Endpoints)>> {
    config.tower.as_ref().map(|it| Ok((it.clone(), tower::endpoints(it)?))).transpose()
}

/// Returns the future that drives the member until `stop` completes.
async fn start(
    path: PathBuf,
    (setup, reading): (Setup, Reading),
    pools: Pools,
    tray: Tray,
    stop: impl Future,
) -> Result<impl Future<Output = Result<Option<Image>>>> {
    let Setup {
        config,
        manifest,
        seat,
        member,
        head_key,
        fuel_key,
        next_keys,
        directory,
        settings,
    } = setup;
    let config = Arc::new(config);
    let membership = Membership::new(manifest.clone(), seat.clone(), directory);
    let listed = config.group.as_ref().map(|group| group.nodes.clone());
    let (new_nodes, nodes) = watch::channel(listed.unwrap_or_default());
    membership
        .add_keys(headwater_head::NodeKeys { head: head_key.clone(), fuel: fuel_key.clone() });
    next_keys.iter().for_each(|keys| membership.add_keys(keys.clone()));
    let (inputs, input_queue) = mpsc::channel(INPUT_CAPACITY);
    let (file, listed, to_core) = (path.clone(), membership.clone(), inputs.clone());
    let network = tokio::runtime::Handle::current();
    on_hangup(LISTING, move || {
        let setup = next_life::take_up(&file)?;
        listed.drop_keys_not_in(&setup);
        listed.set_directory(setup.directory);
        if let Some(keys) = setup.next_keys {
            listed.add_keys(keys.clone());
            let (to_core, event) =
                (Inputs::clone(&to_core), headwater_head::Event::Keys(Box::new(keys)));
            network.spawn(async move { _ = to_core.send(event.into()).await });
        }
        setup.config.group.into_iter().for_each(|group| _ = new_nodes.send_replace(group.nodes));
        Ok(())
    })?;

    // All that a mistake in the configuration can make fail comes before the disk is touched.
    let ledger = ledger_client(&config)?;
    let folder = Folder { data: config.data.clone(), manifest: Arc::new(manifest.clone()) };
    let mut _early_guard = early_guard::start(folder.clone(), membership.fuel_keys(), &ledger);
    let programs = headwater_release::Folder(config.data.clone());
    if let Some(program) = programs.successor(&release(), &fuel_key).await {
        return Ok(Either::Left(async { Ok(Some(program)) }));
    }
    let tower = checked_tower(&config)?;
    let kit = config.data.join(headwater_files::KIT_FILE);
    let has_kit = blocking(move || kit.exists()).await;
    // A member with an exit kit has signed already, and its restart must not wait for the ledger.
    if !has_kit {
        // It would blame the disk for a slow ledger.
        _early_guard.abort_all();
        if let Some(warning) = crate::check_keys_unused(&ledger, &seat, [member]).await? {
            tracing::warn!("{warning}");
        }
        _early_guard = early_guard::start(folder.clone(), membership.fuel_keys(), &ledger);
    }
    let bucket = Bucket::new(&config, &seat, member)?;
    let server = Server::bind(&config.api).await.context("`api`")?;
    crate::reloading::follow_settings(settings, &config, &server, &ledger, &membership)?;
    reading.end_as(START);
    let listener = bind("listen", config.listen).await?;
    let group = match &config.group {
        Some(group) => Some((group, bind("group.listen", group.listen).await?)),
        None => None,
    };

    let (manifest, head) = (folder.manifest.clone(), manifest.head_id());
    info!(member, head = fingerprint(head), version = env!("CARGO_PKG_VERSION"), "starting");
    tokio::spawn(blocking(crate::link::seed_randomness));
    let inherited = unpack(&config.data, manifest.clone());
    let opening = blocking({
        let (config, membership, inputs) = (config.clone(), membership.clone(), inputs.clone());
        let funds = seat.members[member].keys.funds;
        move || {
            let is_needed = || storage::may_trail_kit(&config, head);
            let manifest = membership.manifest.borrow().clone();
            let (kit_file, certificate) = KitFile::open(&config.data, membership, is_needed)?;
            anyhow::Ok((kit_file, storage::open(&config, &manifest, &funds, certificate, inputs)?))
        }
    });
    let mut waiting = WaitingMember {
        config: &config,
        membership: &membership,
        folder: &folder,
        ledger: &ledger,
        keys: headwater_head::NodeKeys { head: head_key.clone(), fuel: fuel_key.clone() },
        next_keys: next_keys.clone(),
        order: None,
    };
    let (kit_file, stored) =
        crate::opening::serve_meanwhile(&server, &mut waiting, opening).await?;
    let order = waiting.order;
    stored.summary.life.iter().for_each(|life| membership.enter(&life.manifest()));
    let volume_key = hash_of("volume-key", &(head_key.seed(), head)).0;
    if let Some(bucket) = bucket {
        use_bucket(
            &stored.db,
            bucket,
            volume_key,
            membership.manifest.subscribe(),
            ledger.clone(),
        )?;
    }
    fill_from_aside(&stored.db, membership.manifest.subscribe());
    // A group's node has its mates, and its log may be ahead of what they have agreed.
    let had_errors = config.group.is_none() && (kit_file.is_unread() || stored.summary.is_damaged);
    let plain_cursors_until =
        storage::first_round_since_upgrade(&config.data, stored.db.rounds().end);
    let least = Stamp::known_from(&manifest, stored.summary.best.as_deref());
    let ledger = ledger.expecting(least);
    let (db, funds) = (stored.db.clone(), seat.members[member].keys.funds);
    tokio::spawn(crate::history::allow_new_store(db, ledger.clone(), seat.clone(), funds));

    let now = clock::now();
    let incarnation = Incarnation::new(head, now.wall_ms, rand::random(), &head_key);
    let has_turned =
        stored.summary.best.as_ref().is_some_and(|it| it.header.edition() >= seat.edition());
    let joins =
        !has_turned && seat.at(seat.edition().saturating_sub(1)).member_funded_by(&funds).is_none();
    let joiners_condition = joins.then(|| {
        let keys = headwater_head::NodeKeys { head: head_key.clone(), fuel: fuel_key.clone() };
        crate::amending::joiners_condition(&seat, keys, config.tower.clone(), ledger.clone())
    });
    let identity = Identity::new(Arc::new(seat.clone()), member, head_key.clone(), incarnation)?
        .following(membership.agreed.subscribe())
        .taking_guests_on(joiners_condition);
    let mut tuning = Tuning::default();
    if config.testing.as_ref().is_some_and(|testing| testing.always_relay) {
        tuning.relay_above_bytes_per_s = 0;
    }
    let core_config = headwater_head::Config {
        manifest: headwater_format::Manifest::clone(&membership.manifest.borrow()),
        head_key: head_key.clone(),
        fuel_key: fuel_key.clone(),
        incarnation,
        has_tower: tower.is_some(),
        tuning,
    };
    let cursor_key = hash_of("cursor-key", &(head_key.seed(), head)).0;
    let mut peers = Peers::new(Mesh::new(listener, membership.addresses.subscribe()), identity);
    let mut beats = None;
    let (mut core, links_in_group) = match group {
        None => {
            peers.start(incarnation, &inputs);
            (Core::Lone(Box::new(Member::new(core_config, stored.summary, now))), None)
        }
        Some((group, listener)) => {
            let keys = membership.mate_keys.subscribe();
            let identity = MateIdentity::new(
                stored.summary.life_of(head),
                group.name.clone(),
                keys,
                ledger.clone(),
            )?;
            peers.report_knocks(inputs.clone());
            let beats = beats.insert(Beats::start()?).clone();
            let links = link_to_mates(identity, listener, beats, nodes.clone(), inputs.clone());
            let (name, nodes) = (group.name.clone(), group.nodes.keys().cloned().collect());
            let group = headwater_group::Config { name, nodes };
            let replica = Replica::new(group, core_config, stored.summary, &stored.db, now)
                .inheriting(Image::inherited());
            (Core::Grouped(Box::new(replica)), Some(links))
        }
    };

    inherited.into_iter().for_each(|state| core.member().inherit(state));
    if let Some(keys) = next_keys {
        core.handle(
            now,
            headwater_group::Event::Member(headwater_head::Event::Keys(Box::new(keys))),
        );
    }

    if let Some(first) = Image::heard() {
        core.handle(
            now,
            headwater_group::Event::Member(headwater_head::Event::HeardStayers { first }),
        );
    }

    let (calls, call_queue) = mpsc::channel(CALL_CAPACITY);
    if let Some(request) = order {
        let _ = calls.try_send(Call::Request { request, reply: oneshot::channel().0 });
    }
    let keys = membership.clone();
    let staging = Staging::start(release(), programs, path.clone(), move || keys.fuel_keys());
    let upgrader = Upgrader::new(
        staging,
        config.clone(),
        membership.clone(),
        nodes,
        calls.clone(),
        inputs.clone(),
        ledger.clone(),
    );
    let outlets = Outlets {
        release_calls: upgrader.start(),
        inputs: inputs.clone(),
        peers,
        stages: Stages::new(),
        checks: Checks::new(config.cores),
        vigil: Vigil::new(config.cores),
        db: stored.db.clone(),
        pools,
        saved: watch::Sender::new(0),
        running: watch::Sender::new(()),
        queries: watch::Sender::new(None),
        offers: Offers::start(&ledger),
        to_tower: watch::Sender::default(),
        beats,
        membership: membership.clone(),
    };
    let queries = outlets.queries.subscribe();
    let lease_file = LeaseFile::open(&config.data, least);
    let (polls, saves) = (Polls::start(&ledger, &queries), outlets.saved.subscribe());
    let saves = links_in_group.is_some().then_some(saves);
    let window = watch::Sender::new(());
    let known = membership.manifest.subscribe();
    ledger_thread().spawn(folder.read_during(
        known,
        window.subscribe(),
        had_errors,
        inputs.clone(),
    ));
    let following =
        ledger_thread().spawn(ledger::follow(polls, lease_file, saves, window, inputs.clone()));
    if let Some(tower) = tower {
        tokio::spawn(tower::keep_contact(tower, outlets.to_tower.subscribe(), inputs.clone()));
    }
    let (last_kit, kit_stopped) = oneshot::channel();
    let kit = tokio::spawn(kit_file.keep_fresh(calls.clone(), kit_stopped));
    let (saves, running) = (outlets.saved.subscribe(), outlets.running.subscribe());
    let note = tokio::spawn(saved_note::keep_fresh(config.data.clone(), saves, running));
    let (saved, db) = (outlets.saved.subscribe(), stored.db);
    let (seats, first) = (membership.clone(), seat.members[member].keys);
    let shares_fuel_key = watch_fuel_key(&ledger, head, move || {
        let seat = seats.seat();
        seat.member_funded_by(&first.funds).map_or(first, |it| seat.members[it].keys).fuel
    });
    let backend = Backend {
        calls,
        names: membership.names.subscribe(),
        is_exposed: membership.is_exposed.subscribe(),
        release: release().to_string(),
        node: config.node_name(),
        upgrade: upgrader.status(),
        awaited_release: upgrader.awaited_release(),
        saved,
        tuning: Tuning::default(),
        db,
        manifest: membership.manifest.subscribe(),
        preparations: Preparer {
            path: path.clone(),
            membership: membership.clone(),
            ledger: ledger.clone(),
            inputs: inputs.clone(),
        }
        .start(),
        ledger,
        shares_fuel_key,
        plain_cursors_until,
        cores: config.cores,
        cursor_key,
        data_dir: config.data.clone(),
        stages: outlets.stages.totals(),
        saved_transfers: outlets.stages.saved_transfers(),
        link_bytes_sent: &crate::link::SENT_BYTES,
    };
    tokio::spawn(crate::payout::write_once_settled(
        backend.clone(),
        seat.members[member].keys.funds,
    ));
    let (stop_api, api_stopped) = oneshot::channel::<()>();
    let api = headwater_server::Api::new(server, backend);
    tokio::spawn(api.note_last_hour());
    let api = tokio::spawn(api.serve(async { _ = api_stopped.await }));

    Ok(Either::Right(async move {
        let _links_in_group = links_in_group;
        let log = LogWriter::new(stored.log, stored.has_log_failed, tray, stored.history)?;
        let mut driver = Driver::new(core, log, input_queue, call_queue, outlets)?;
        let mut successor = None;
        let upgrade = async { successor = Some(upgrader.successor().await) };
        let mut starts_again = false;
        tokio::select! {
            _ = stop => {}
            () = upgrade => {}
            ran = driver.run_until(Driver::must_start_again) => starts_again = ran.map(|()| true)?,
        }
        let successor =
            successor.or_else(|| starts_again.then(|| next_life::successor(&membership)));

        let successor = successor.map(|it| it.having_heard(driver.heard_stayers));

        info!("stopping");
        // In an upgrade all nodes stop at once, so none could take over, or help to answer.
        if successor.is_none() {
            driver.begin_stopping();
            let _ = timeout(STOP_STEP_PATIENCE, driver.run_until(Driver::has_handed_over)).await;
            drop(stop_api);
            let _ = timeout(STOP_STEP_PATIENCE, driver.run_until(Driver::owes_no_answer)).await;
            driver.run_while(timeout(STOP_STEP_PATIENCE, api)).await?;
        }
        // The member holds nothing after this, so the kit has all that it has helped to save.
        let legacy = driver.legacy();
        let last_parts = async { tokio::join!(driver.finish(last_kit), kit, note, following) };
        let legacy = timeout(STOP_STEP_PATIENCE, last_parts).await.ok().and(legacy);
        info!("stopped");
        Ok(successor.map(|program| program.leaving(legacy)))
    }))
}

async fn bind(field: &str, address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("`{field}`: cannot use {address}"))
}
