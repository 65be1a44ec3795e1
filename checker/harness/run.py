"""One run from start to end: set up, load, faults, a quiet spell, load again, the ending."""

import asyncio
import random
import shutil
from collections.abc import Callable, Coroutine
from dataclasses import asdict
from pathlib import Path
from typing import Any

import aiohttp

from ..client.codec import owner_of
from ..record import Recorder
from .aftermath import finish_payouts, question_survivor, record_deposits, record_ledger
from .amender import Amender
from .audit import audit, audit_all
from .cluster import Cluster, Node, Plan
from .commands import Commands
from .crowd import Crowd
from .depositors import make_like_deposits
from .endings import ENDINGS, JOINERS_ENDING, Ending
from .false_api import FalseApi
from .faults import ALL_FAULTS, Faults
from .hosts import HostedCluster, HostedEnding
from .ledger_faults import shake_ledger
from .liar import Liar
from .market import Market
from .readers import Readers
from .service import Stuck
from .stay import Stay
from .traders import Traders
from .upgrade import Upgrade
from .wallet import WalletCallers
from .wallet_faults import WalletFaults

# Beyond the time for faults.
LONGEST_OVERRUN_S = 3600
MID_AMENDMENT_ENDINGS = set(ENDINGS) - {"cooperative", "stall"}


def plan_for(seed: int, seconds: float, ending: str | None = None, faults: list[str] | None = None) -> Plan:
    """Any eight seeds in a row cover all the endings."""
    rng = random.Random(f"{seed}/plan")
    ending = ending or ENDINGS[seed % len(ENDINGS)]
    members, history_mib, tower = rng.choice([2, 3, 3, 4, 5]), rng.choice([16, 16, 16, 64]), rng.random() < 0.25
    return Plan(
        seed, seconds, members, history_mib, tower or ending == "tower", ending, faults or ALL_FAULTS, traders=32
    )


async def _drive(cluster: Cluster, crowd: Crowd, spawn: Callable[..., list[asyncio.Task[None]]]) -> None:
    plan, recorder = cluster.plan, cluster.recorder

    def rng(purpose: str) -> random.Random:
        return random.Random(f"{plan.seed}/{purpose}")

    def start_load() -> list[asyncio.Task[None]]:
        traders.active = True
        trading = (traders.trade() for _ in range(plan.traders))
        return spawn(
            *trading,
            traders.send_once_and_leave(),
            traders.keep_depositing(),
            make_like_deposits(traders, rng(f"depositors/{len(cluster.deposits)}")),
            crowd.pace(traders),
            commands.call(),
            *(wallet.call() for _ in range(8)),
            *(market.trade() for _ in range(4 * len(market.firms))),
        )

    def watch(node: Node) -> None:
        reading.extend(spawn(readers.probe(node, [*traders.addresses, *market.addresses]), readers.probe(node, None)))
        if node is not cluster.twin:
            reading.extend(spawn(readers.follow_snapshots(node)))

    async def stop_load() -> None:
        traders.active = False
        await asyncio.gather(*load)

    await cluster.start()
    grouped = [node.index for node in cluster.machines if not node.is_lone]
    recorder.write("setup", plan=asdict(plan), manifest=cluster.manifest, block_ms=plan.block_ms, grouped=grouped)
    if not cluster.is_on_0_4:
        recorder.write("history_kept", first=1)
    if not plan.old_binary:
        recorder.write("wallets_are_new")
    readers = Readers(cluster, rng("readers"))
    traders = Traders(cluster, readers, rng("traders"))
    wallet = WalletCallers(traders, rng("wallet"))
    commands = Commands(wallet, rng("commands"))
    market, amender = Market(traders, rng("market")), Amender(traders, rng("amendments"), watch)
    liar, false_apis = Liar(traders, rng("liar")), [FalseApi(cluster.liar, rng("api"))] if cluster.liar else []
    reading = spawn(*(api.serve() for api in false_apis))
    await asyncio.gather(wallet.set_up(), commands.set_up(), liar.start(), *(firm.set_up() for firm in market.firms))
    stay = Stay(traders, rng("stays"), restored=[commands.address])
    payers = [*wallet.accounts.values(), commands.address]
    reading += spawn(readers.keep_history(), readers.sample_feed(), readers.probe_tower())
    reading += spawn(*(readers.follow_feed("addresses", address) for address in payers + market.accounts[:1]))
    reading += spawn(*(readers.follow_feed("addresses", address, is_wide=True) for address in market.accounts))
    reading += spawn(*map(readers.follow_book, payers + market.accounts))
    reading += spawn(readers.follow_feed("addresses", traders.addresses[1]))
    reading += spawn(readers.follow_feed("owners", owner_of(traders.addresses[-1])))
    reading += spawn(readers.take_statements(traders.addresses))
    if not cluster.is_on_0_4:
        reading += spawn(readers.keep_archive())
    for firm in market.firms:
        reading += spawn(*map(firm.follow_incoming, firm.accounts))
        reading += spawn(readers.take_statements(market.addresses, of_owners=False))
    for node in [*cluster.machines, cluster.twin]:
        watch(node)
    await asyncio.gather(traders.start(), traders.fund(payers), crowd.start(traders), market.fund())
    load = start_load()
    await asyncio.sleep(1)
    old_certificate = await cluster.members[0].insist("/v1/snapshots/latest")

    calm = asyncio.Event()
    wallet_faults = WalletFaults(wallet, rng("wallet faults"), calm)
    shaking = spawn(shake_ledger(cluster, rng("ledger"), calm), wallet_faults.run(), wallet_faults.empty_and_refill())
    shaking += spawn(*(WalletFaults(firm, rng(f"{firm.name}'s faults"), calm).run() for firm in market.firms))
    shaking += spawn(*(api.lie(calm) for api in false_apis))
    if plan.hosts:
        print(f"The head is under load. Break its machines for the next {plan.seconds:.0f} s.", flush=True)
        await asyncio.sleep(plan.seconds)
    else:
        faults = Faults(traders, amender, stay, liar, rng("faults"))
        await faults.run(plan.seconds, Upgrade(cluster, rng("upgrade")))
    calm.set()
    await asyncio.gather(*shaking)
    await stop_load()
    await cluster.until_saving()
    await asyncio.gather(traders.submitter.drain(60), crowd.drain())
    for callers in [wallet, *market.firms]:
        await callers.until_one_pays()
        await callers.take_last_look()
        await callers.look_at_all_finished()
        await callers.list_present_members()
    await readers.catch_up(readers.newest_told)
    recorder.write("healthy", t0=recorder.now())
    recorder.write("quiet")
    await audit_all(traders, rng("audit"))

    load = start_load()
    await asyncio.sleep(3)
    if plan.amends and plan.ending in MID_AMENDMENT_ENDINGS:
        await amender.begin(rng("last amendment").choice(["join", "leave", "rekey"]))
        await amender.until_any_step()
    if plan.ending == JOINERS_ENDING:
        await amender.stall_at_the_turn()
    old_certificate = stay.first_certificate or old_certificate
    ending = (HostedEnding if plan.hosts else Ending)(cluster, readers, liar, rng("ending"), old_certificate)
    await ending.run()
    await stop_load()
    await question_survivor(ending.survivor, traders, readers)
    await audit(ending.survivor, traders, rng("last audit"))
    await crowd.drain()
    for callers in [wallet, *market.firms]:
        await callers.take_last_look()
    await readers.finish_books(ending.survivor)
    for task in reading:
        task.cancel()
    await traders.submitter.close()
    if plan.amends:
        await cluster.fetch_manifest()
    if not cluster.is_on_0_4:
        await readers.finish_archive(ending.survivor)
    await finish_payouts(cluster, traders)
    await record_ledger(cluster, traders)


async def _drive_within(seconds: float, cluster: Cluster, crowd: Crowd) -> None:
    tasks: list[asyncio.Task[None]] = []

    def spawn(*jobs: Coroutine[Any, Any, None]) -> list[asyncio.Task[None]]:
        spawned = [group.create_task(job) for job in jobs]
        tasks.extend(spawned)
        return spawned

    async with asyncio.TaskGroup() as group:
        try:
            done, _ = await asyncio.wait(spawn(_drive(cluster, crowd, spawn)), timeout=seconds)
            if not done:
                raise Stuck(f"the run has not ended after {seconds:.0f} s")
        finally:
            # A request that times out just as it is cancelled reports only the time-out, and is retried.
            while running := [task for task in tasks if task.cancel()]:
                await asyncio.wait(running, timeout=1)


async def run(binary: Path, folder: Path, plan: Plan) -> None:
    """Leaves the record and every process's log in `folder`, which must be empty, or prepared for the plan's hosts."""
    recorder = Recorder(folder)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        # Copies, so that a build meanwhile cannot change what restarts.
        newest = Path(shutil.copy(binary, folder / "headwater"))
        first = Path(shutil.copy(plan.old_binary, folder / "headwater-old")) if plan.old_binary else newest
        cluster = (HostedCluster if plan.hosts else Cluster)(first, folder, plan, http, recorder)
        cluster.new_binary = str(newest)
        crowd = Crowd(cluster)
        try:
            await _drive_within(plan.seconds + LONGEST_OVERRUN_S, cluster, crowd)
        except* Stuck as stuck:
            statuses = [await cluster.status(node) for node in cluster.machines]
            recorder.write("stuck", why=str(stuck.exceptions[0]), statuses=statuses)
        finally:
            await crowd.stop()
            await record_deposits(cluster)
            await cluster.stop()
            for copy in {first, newest}:
                copy.unlink()
    recorder.close()
