"""What befalls the main ledger, and a node's way to it."""

import asyncio
import contextlib
import random
import shutil
from collections.abc import AsyncIterator

from .cluster import NO_BLOCKS_MS, Cluster, Node
from .service import passes


async def roll_back(cluster: Cluster, depth: int, erased: str) -> None:
    reply = await cluster.ledger.post("/v1/admin/rollback", {"depth": depth, "erased": erased})
    cluster.recorder.write("rollback", depth=depth, erased=erased, done="error" not in (reply or {}))


async def shake_ledger(cluster: Cluster, rng: random.Random, calm: asyncio.Event) -> None:
    while not await passes(calm, rng.uniform(3, 12)):
        async with cluster.ledger.turn:
            match rng.choice(["requeue", "requeue", "drop", "drop", "flood", "kill"]):
                case "flood":
                    await cluster.ledger.post("/v1/admin/flood", {"fee": rng.choice(["50", "20000"]), "blocks": 6})
                case "kill":
                    await cluster.ledger.stop()
                    await cluster.ledger.start()
                case erased:
                    await roll_back(cluster, rng.choice([1, 3, 7, 10, 10]), erased)


@contextlib.asynccontextmanager
async def bad_endpoint(cluster: Cluster, node: Node, behind_s: float | None) -> AsyncIterator[None]:
    """The node's ledger URL serves a copy that stopped that long ago, or with None, another ledger."""
    bad, link = cluster.bad_ledger, cluster.ledger_links[node.index]
    shutil.rmtree(bad.folder / "data", ignore_errors=True)
    if behind_s is not None:
        async with cluster.ledger.turn:
            shutil.copytree(cluster.ledger.folder / "data", bad.folder / "data")
    bad.command = [cluster.ledger.command[0], "ledger", "--data", "data", "--listen", bad.port.address]
    bad.command += ["--block-ms", str(cluster.plan.block_ms if behind_s is None else NO_BLOCKS_MS)]
    await bad.start()
    await bad.insist("/v1/info")
    await asyncio.sleep(behind_s or 0)
    link.lead_to(bad.port.number)
    yield
    link.lead_to(cluster.ledger.port.number)
    await bad.stop()
