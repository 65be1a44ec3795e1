"""One run from start to end: set up, load, faults, a quiet spell, load again, the ending."""

import asyncio
import random
import shutil
from collections.abc import Coroutine
from dataclasses import asdict
from pathlib import Path
from typing import Any

import aiohttp

from ..client.codec import owner_of
from ..record import Recorder
from .aftermath import finish_payouts, question_survivor, record_deposits, record_ledger
from .cluster import BLOCK_MS, Cluster, Plan
from .crowd import Crowd
from .depositors import make_like_deposits
from .drills import Drills
from .endings import ENDINGS, Ending
from .faults import ALL_FAULTS, Faults, shake_ledger
from .journals import Journals
from .readers import Readers
from .service import Stuck
from .traders import Traders
from .upgrade import Upgrade
from .wallet import WalletCallers


def plan_for(seed: int, seconds: float, ending: str | None = None, faults: list[str] | None = None) -> Plan:
    """Any eight seeds in a row cover all the endings."""
    rng = random.Random(f"{seed}/plan")
    ending = ending or ENDINGS[seed % len(ENDINGS)]
    members, history_mib, tower = rng.choice([2, 3, 3, 4, 5]), rng.choice([16, 16, 16, 64]), rng.random() < 0.25
    return Plan(
        seed, seconds, members, history_mib, tower or ending == "tower", ending, faults or ALL_FAULTS, traders=32
    )


async def _drive(cluster: Cluster, crowd: Crowd, new_binary: str, first_binary: str, group: asyncio.TaskGroup) -> None:
    plan, recorder = cluster.plan, cluster.recorder

    def rng(purpose: str) -> random.Random:
        return random.Random(f"{plan.seed}/{purpose}")

    def spawn(*jobs: Coroutine[Any, Any, None]) -> list[asyncio.Task[None]]:
        return [group.create_task(job) for job in jobs]

    def start_load() -> list[asyncio.Task[None]]:
        traders.active = True
        trading = (traders.trade() for _ in range(plan.traders))
        return spawn(
            *trading,
            traders.send_once_and_leave(),
            traders.keep_depositing(),
            traders.fill_history(),
            make_like_deposits(traders, rng(f"depositors/{len(cluster.deposits)}")),
            crowd.pace(traders),
            *(wallet.call() for _ in range(8)),
        )

    async def stop_load() -> None:
        traders.active = False
        await asyncio.gather(*load)

    await cluster.start()
    recorder.write("setup", plan=asdict(plan), manifest=cluster.manifest, block_ms=BLOCK_MS)
    readers = Readers(cluster, rng("readers"))
    traders = Traders(cluster, readers, rng("traders"))
    wallet = WalletCallers(traders, rng("wallet"))
    await wallet.set_up(first_binary)
    reading = spawn(readers.keep_history(), readers.sample_feed())
    reading += spawn(*(readers.follow_feed("addresses", address) for address in wallet.accounts.values()))
    reading += spawn(readers.follow_feed("addresses", traders.addresses[1]))
    reading += spawn(readers.follow_feed("owners", owner_of(traders.addresses[-1])))
    reading += spawn(readers.take_statements(traders.addresses))
    for node in [*cluster.members, cluster.twin]:
        reading += spawn(readers.probe(node, traders.addresses), readers.probe(node, None))
    reading += spawn(*map(readers.follow_snapshots, cluster.members))
    await asyncio.gather(traders.start(), traders.fund(list(wallet.accounts.values())), crowd.start(traders))
    load = start_load()
    await asyncio.sleep(1)
    old_certificate = await cluster.members[0].insist("/v1/snapshots/latest")

    calm, journals = asyncio.Event(), Journals(wallet, rng("journals"))
    if plan.drill:
        shaking = []
        await Drills(journals, rng("drill")).run(plan.drill)
    else:
        shaking = spawn(shake_ledger(cluster, rng("ledger"), calm), wallet.crash(calm, journals.mishandle))
        shaking += spawn(journals.operate(calm))
        await Faults(cluster, readers, rng("faults")).run(plan.seconds, Upgrade(cluster, new_binary, rng("upgrade")))
    calm.set()
    await asyncio.gather(stop_load(), *shaking)
    await cluster.until_saving()
    await asyncio.gather(traders.submitter.drain(60), crowd.drain())
    await journals.until_current()
    await wallet.take_last_look()
    await wallet.look_at_all_finished()
    await readers.catch_up(readers.newest_told)
    recorder.write("healthy", t0=recorder.now())
    recorder.write("quiet")

    load = start_load()
    await asyncio.sleep(3)
    ending = Ending(cluster, readers, rng("ending"), old_certificate)
    await ending.run()
    await stop_load()
    await question_survivor(ending.survivor, traders, readers)
    await crowd.drain()
    await wallet.take_last_look()
    for task in reading:
        task.cancel()
    await traders.submitter.close()
    await finish_payouts(cluster, traders)
    await record_ledger(cluster, traders)


async def run(binary: Path, folder: Path, plan: Plan) -> None:
    """Leaves the record and every process's log in `folder`, which must be empty."""
    recorder = Recorder(folder)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        # Copies, so that a build meanwhile cannot change what restarts.
        newest = Path(shutil.copy(binary, folder / "headwater"))
        first = Path(shutil.copy(plan.old_binary, folder / "headwater-old")) if plan.old_binary else newest
        cluster = Cluster(newest if plan.drill else first, folder, plan, http, recorder)
        crowd = Crowd(cluster)
        try:
            async with asyncio.TaskGroup() as group:
                await _drive(cluster, crowd, str(newest), str(first), group)
        except* Stuck as stuck:
            statuses = [await cluster.status(member) for member in cluster.members]
            recorder.write("stuck", why=str(stuck.exceptions[0]), statuses=statuses)
        finally:
            await crowd.stop()
            await record_deposits(cluster)
            await cluster.stop()
            for copy in {first, newest}:
                copy.unlink()
    recorder.close()
