//! When a member goes by what its watchtower says, and when it must not.

use headwater_client::api::CloseHold;
use headwater_format::{Asset, Transfer};
use headwater_ledger_net::BY_HAND_BLOCK_MS;

use super::*;
use crate::endpoints::{OtherLedger, Relay};

/// A head whose window has passed, while its nodes were cut off from the ledger.
struct Hurried {
    stage: Stage,
    tower: Watchtower,
    /// The nodes' way to the ledger.
    relay: Relay,
    /// The ledger as it was before the close.
    stuck: OtherLedger,
    saved: u64,
    unsent: Transfer,
    _nowhere: TcpSocket,
}

/// A head whose nodes reach the ledger through the relay, and have a lease at this block time.
async fn behind_a_relay(spec: Spec, block_ms: u64) -> Result<(Stage, Watchtower, Relay)> {
    let mut plan = Stage::plan_with(spec)?;
    let tower = Watchtower::start(&mut plan).await?;
    let (direct, net) = (plan.ledger_url(), Net::lay_out(plan));
    let relay = Relay::to(&direct).await?;
    for machine in net.plan().all_machines() {
        let path = net.machine_folder(machine.id.machine(machine.machine)).join("node.toml");
        std::fs::write(&path, std::fs::read_to_string(&path)?.replace(&direct, &relay.url))?;
    }
    net.start_ledger().await?;
    net.start_members()?;
    net.fund().await;
    let stage = Stage { devnet: net };
    let (net, admin) = (&stage.devnet, stage.devnet.ledger_admin()?);
    admin.set_block_ms(block_ms).await?;
    admin.mine(1).await?;
    let height = net.ledger_client().info().await?.height;
    for id in [CHEAT, HONEST] {
        net.wait_for_status(id, |it| it.ledger.as_ref().is_some_and(|it| it.height >= height))
            .await;
    }
    Ok((stage, tower, relay))
}

/// The socket is bound and never listens, so that it refuses every connection.
fn cut(relay: &Relay) -> Result<TcpSocket> {
    let nowhere = TcpSocket::new_v4()?;
    nowhere.bind(([127, 0, 0, 1], 0).into())?;
    relay.switch_to(&nowhere.local_addr()?.to_string());
    Ok(nowhere)
}

impl Hurried {
    async fn start(spec: Spec) -> Result<Self> {
        Self::start_with(spec, async |_, _, _| {}).await
    }

    async fn start_with(
        spec: Spec,
        before_the_close: impl AsyncFnOnce(&Watchtower, &Net, &Transfer),
    ) -> Result<Self> {
        let (stage, tower, relay) = behind_a_relay(spec, BY_HAND_BLOCK_MS).await?;
        let (net, admin) = (&stage.devnet, stage.devnet.ledger_admin()?);
        let (_, saved) = stage.pay(net.address(HONEST)).await?;
        let last = net.client(CHEAT)?.latest_snapshot().await?;
        let unsent = net.prepare(CHEAT, Output::new(PAYMENT, net.address(HONEST))).await?;
        let stuck = OtherLedger::copy_of(net).await?;
        let nowhere = cut(&relay)?;

        before_the_close(&tower, net, &unsent).await;
        net.close_with(CHEAT, last).await?;
        admin.mine(WINDOW_BLOCKS + 1).await?;
        Ok(Self { stage, tower, relay, stuck, saved, unsent, _nowhere: nowhere })
    }

    /// The new processes find their watchtower down, and a URL that is stuck before the close.
    async fn restart_the_member(&self) -> Result<()> {
        let nodes = || self.stage.devnet.machines().filter(|(id, _)| id.member == HONEST);
        for (_, node) in nodes() {
            node.stop().await?;
        }
        self.tower.process.kill();
        self.relay.switch_to(&self.stuck.url);
        nodes().try_for_each(|(_, node)| node.start())
    }

    async fn assert_nothing_is_saved(&self, meanwhile: impl Future<Output = ()>) {
        let net = &self.stage.devnet;
        // It has caught up, so only the lease keeps it from sealing and holding.
        let is_withheld = |it: &Status| {
            it.condition == Condition::Stalled
                && it.obstacle.as_ref().is_some_and(|why| why.contains("main ledger"))
        };
        tokio::select! {
            answer = net.save(CHEAT, &self.unsent) => panic!("it was answered: {answer:?}"),
            status = async { meanwhile.await; net.wait_for_status(HONEST, is_withheld).await } => {
                assert!(status.saved <= self.saved);
            }
        }
    }
}

fn with_group() -> Spec {
    Spec { groups: [HONEST].into(), ..spec(2) }
}

#[tokio::test]
async fn a_member_that_is_cut_off_holds_nothing_once_a_window_has_been_mined() -> Result<()> {
    Hurried::start(spec(2)).await?.assert_nothing_is_saved(async {}).await;
    Ok(())
}

#[tokio::test]
async fn nor_does_it_hold_a_round_that_it_had_sealed_before() -> Result<()> {
    // Both seal under their leases, and the round then waits for the watchtower's mark.
    let seal = async |tower: &Watchtower, net: &Net, transfer: &Transfer| {
        let client = net.client(CHEAT).unwrap();
        let before = client.barrier().await.unwrap();
        tower.process.kill();
        client.submit(&headwater_format::encode(transfer), Default::default()).await.unwrap();
        net.wait_for_status(CHEAT, |it| it.signed > before && it.condition == Condition::Stalled)
            .await;
    };
    let hurried = Hurried::start_with(spec(2), seal).await?;
    let net = &hurried.stage.devnet;
    let is_cut_off =
        |it: &Status| it.obstacle.as_ref().is_some_and(|why| why.contains("main ledger"));
    let before = net.wait_for_status(HONEST, is_cut_off).await;
    hurried.tower.process.start()?;
    net.wait_for_status(HONEST, |it| it.certified > before.certified).await;
    let answer = net
        .client(CHEAT)?
        .submit(&headwater_format::encode(&hurried.unsent), std::time::Duration::from_secs(2))
        .await?;
    assert!(!answer.is_final(), "{answer:?}");
    assert_eq!(net.client(HONEST)?.status().await?.member.saved, before.saved);
    Ok(())
}

#[tokio::test]
async fn a_lease_ends_before_a_window_that_is_mined_while_the_watchtower_is_down() -> Result<()> {
    let hurried =
        Hurried::start_with(with_group(), async |tower, _, _| tower.process.kill()).await?;
    hurried.assert_nothing_is_saved(async {}).await;
    Ok(())
}

#[tokio::test]
async fn a_restart_gives_a_group_no_lease_after_a_mined_window() -> Result<()> {
    let hurried = Hurried::start(with_group()).await?;
    hurried.restart_the_member().await?;
    hurried.assert_nothing_is_saved(async {}).await;
    Ok(())
}

#[tokio::test]
async fn a_restarted_lone_node_gets_no_lease_from_its_watchtowers_return() -> Result<()> {
    let hurried = Hurried::start(spec(2)).await?;
    hurried.restart_the_member().await?;
    let net = &hurried.stage.devnet;
    let tower_returns = async {
        net.wait_for_status(HONEST, |it| it.ledger.is_some()).await;
        net.wait_for_status(CHEAT, |it| it.condition == Condition::Stalled).await;
        hurried.tower.process.start().unwrap();
    };
    hurried.assert_nothing_is_saved(tower_returns).await;
    Ok(())
}

#[tokio::test]
async fn a_bypass_gives_a_lone_node_no_lease_after_a_mined_window() -> Result<()> {
    let hurried = Hurried::start(spec(2)).await?;
    let file = hurried.stage.devnet.folder(HONEST).join("node.toml");
    let mut bypassed: toml::Table = std::fs::read_to_string(&file)?.parse()?;
    bypassed.remove("tower");
    std::fs::write(&file, bypassed.to_string())?;
    hurried.restart_the_member().await?;
    hurried.assert_nothing_is_saved(async {}).await;
    Ok(())
}

/// The nodes are cut off, and the watchtower has answered a stale close. The ledger's operator mines
/// `blocks`, one more payment is saved, and the operator mines the rest once the lease is over.
async fn assert_pays_what_a_lease_has_saved(spec: Spec, blocks: u64) -> Result<()> {
    const BLOCK_MS: u64 = 6000;
    let (stage, _tower, relay) = behind_a_relay(spec, BLOCK_MS).await?;
    let (net, admin) = (&stage.devnet, stage.devnet.ledger_admin()?);
    let (stale, first) = stage.pay(net.address(HONEST)).await?;
    let owed = stale.header.member_totals[HONEST.member] + 2 * PAYMENT;
    let second = net.prepare(CHEAT, Output::new(PAYMENT, net.address(HONEST))).await?;
    let _nowhere = cut(&relay)?;
    net.close_with(CHEAT, stale).await?;
    admin.mine(1).await?;
    admin.mine(blocks).await?;
    let (ledger, head) = (net.ledger_client(), net.plan().manifests[0].head_id());
    let mine_until = async |blocks, is_there: &dyn Fn(&HeadStatus) -> bool| {
        let probe = || async {
            admin.mine(blocks).await?;
            let status = ledger.head(head).await?.context("not open")?;
            ensure!(is_there(&status), "the head is {status:?}");
            Ok(())
        };
        wait_for(net.ledger(), probe).await
    };
    mine_until(1, &|head| head.certificate.number() >= first).await?;
    net.save(CHEAT, &second).await?;
    tokio::time::sleep(std::time::Duration::from_millis(5 * BLOCK_MS)).await;
    mine_until(WINDOW_BLOCKS, &|head| head.settled_height.is_some()).await?;
    assert_eq!(stage.payouts(net.address(HONEST)).await?, [owed]);
    Ok(())
}

#[tokio::test]
async fn what_is_saved_while_a_mined_window_waits_is_paid() -> Result<()> {
    assert_pays_what_a_lease_has_saved(spec(2), WINDOW_BLOCKS).await
}

#[tokio::test]
async fn so_is_what_a_group_saves_then() -> Result<()> {
    assert_pays_what_a_lease_has_saved(with_group(), WINDOW_BLOCKS).await
}

#[tokio::test]
async fn a_guard_has_time_for_a_later_stage_in_a_window_that_is_mined_at_once() -> Result<()> {
    assert_pays_what_a_lease_has_saved(spec(2), 1).await
}

#[derive(PartialEq)]
enum Bypass {
    Plain,
    InAFlood,
}

/// Saves a payment without the watchtower, and lists it again on a new disk, with the peers away.
async fn hold_after_a_bypass(bypass: Bypass) -> Result<Option<CloseHold>> {
    let (stage, _tower) = Stage::with_watchtower().await?;
    let (net, file) = (&stage.devnet, stage.devnet.folder(HONEST).join("node.toml"));
    stage.pay(net.address(HONEST)).await?;
    let (node, listed) = (net.member(HONEST), std::fs::read_to_string(&file)?);
    node.stop().await?;
    if bypass == Bypass::InAFlood {
        net.ledger_admin()?.flood(Flood { fee: 1 << 40, blocks: 100_000 }).await?;
    }
    let mut bypassed: toml::Table = listed.parse()?;
    bypassed.remove("tower");
    std::fs::write(&file, bypassed.to_string())?;
    node.start()?;
    net.wait_until_all_saving().await?;
    stage.pay(net.address(HONEST)).await?;
    let (url, token) = net.plan().member(HONEST).tower.as_ref().context("it has a watchtower")?;
    let kept = TowerClient::new(url, token, None)?.best().await?.context("it has one")?.number();
    if bypass == Bypass::Plain {
        wait_for_blocks(net, 30).await?;
    }

    stage.kill_nodes();
    std::fs::remove_dir_all(net.data_folder(HONEST))?;
    std::fs::write(&file, listed)?;
    node.start()?;
    let has_heard_tower = |it: &Status| it.certified >= Some(kept) && it.ledger.is_some();
    net.wait_for_status(HONEST, has_heard_tower).await;
    Ok(wait_for_blocks(net, 15).await?.close_held_by)
}

async fn wait_for_blocks(net: &Net, blocks: u64) -> Result<Status> {
    let later = net.ledger_client().info().await?.height + blocks;
    Ok(net
        .wait_for_status(HONEST, |it| it.ledger.as_ref().is_some_and(|it| it.height > later))
        .await)
}

#[tokio::test]
async fn a_bypass_needs_no_working_fuel_and_leaves_the_reserve_whole() -> Result<()> {
    let (stage, _tower) = Stage::with_watchtower().await?;
    let (net, ledger) = (&stage.devnet, stage.devnet.ledger_client());
    stage.pay(net.address(HONEST)).await?;
    let (node, file) = (net.member(HONEST), net.folder(HONEST).join("node.toml"));
    node.stop().await?;
    let fuel = read_key(&net.folder(HONEST).join("fuel.key"))?;
    let address = Address::owner_only(fuel.public());
    let amount = headwater_guard::reserve_amount(&net.plan().spec.terms);
    let entries = ledger.all_entries(&address, Asset::COIN).await?;
    let fee = entries.iter().map(|it| it.entry.amount).sum::<u64>() - amount;
    let reserve = vec![Output::new(amount / 3, address); 3];
    let body = Body::new(entries.iter().map(|it| it.id).collect(), reserve);
    ledger.offer(&Body { fee, ..body }.sign([&fuel])).await?;
    let mut bypassed: toml::Table = std::fs::read_to_string(&file)?.parse()?;
    bypassed.remove("tower");
    std::fs::write(&file, bypassed.to_string())?;
    let is_spent = || async {
        ensure!(
            ledger.all_entries(&address, Asset::COIN).await?.len() == 3,
            "it still has working fuel"
        );
        Ok(())
    };
    wait_for(net.ledger(), is_spent).await?;
    node.start()?;
    net.wait_until_all_saving().await?;
    let status = wait_for_blocks(net, 10).await?;
    assert_eq!(status.ledger.unwrap().fuel, amount, "the reserve was spent");
    stage.pay(net.address(HONEST)).await?;
    Ok(())
}

#[tokio::test]
async fn a_watchtower_that_was_bypassed_does_not_vouch_for_a_new_disk() -> Result<()> {
    assert_eq!(hold_after_a_bypass(Bypass::Plain).await?, Some(CloseHold::Unvouched));
    Ok(())
}

#[tokio::test]
async fn a_bypassed_watchtower_does_not_vouch_while_the_ledger_takes_no_header() -> Result<()> {
    assert_eq!(hold_after_a_bypass(Bypass::InAFlood).await?, Some(CloseHold::Unvouched));
    Ok(())
}
