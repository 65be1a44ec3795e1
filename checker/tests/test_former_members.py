"""After a join, the former members sign an old round again under another number."""

import asyncio
import json
import random
from dataclasses import replace
from pathlib import Path

import aiohttp

from ..client.codec import ZERO_HASH, Json, digest, raw, u32
from ..client.headers import header_bytes, header_hash
from ..client.proofs import certificate_bytes
from ..harness.amender import Amender
from ..harness.cluster import Cluster
from ..harness.false_api import FalseApi, Reply
from ..harness.readers import Readers
from ..harness.run import plan_for
from ..harness.traders import Traders
from ..record import Recorder
from .test_fault_run import binary


class Backdater(FalseApi):
    """Shows the round of `paid` in place of the one before it."""

    def __init__(self, cluster: Cluster, before: Json, paid: Json, excerpt: bytes) -> None:
        super().__init__(cluster.members[0], random.Random(0))
        self.replaced, header = before["header"], paid["header"] | {"number": before["header"]["number"]}
        beat = digest("beat", raw(cluster.head + header_hash(header) + ZERO_HASH))
        signatures = [node.keys["head"].sign("headwater/beat", beat) + ZERO_HASH for node in cluster.members[:2]]
        forged = certificate_bytes(paid | {"header": header, "signatures": signatures})
        excerpt = excerpt.replace(certificate_bytes(paid), forged)
        self.page = excerpt.replace(header_bytes(paid["header"]), header_bytes(header))

    def _twist(self, path: str, true: Reply) -> Reply:
        status, kind, body = true
        if path.endswith("/mentions"):
            body = json.dumps(json.loads(body) | {"snapshots": [self.replaced["number"]]}).encode()
        elif path.endswith("/excerpts") or body.startswith(u32(1) + header_bytes(self.replaced)):
            body = self.page
        return status, kind, body


async def statements(folder: Path) -> list[tuple[int, str, str]]:
    """Up to just before a deposit, from the true API and from the false one."""
    async with aiohttp.ClientSession() as http, asyncio.TaskGroup() as group:
        plan = replace(plan_for(0, 0), members=2, tower=False, amends=True)
        cluster, rng, tasks = Cluster(binary(), folder, plan, http, Recorder(folder)), random.Random(0), []
        try:
            await cluster.start()
            traders = Traders(cluster, readers := Readers(cluster, rng), rng)
            tasks.append(group.create_task(readers.keep_history()))
            node, payee = cluster.members[0], traders.addresses[-1]
            await traders.fund([payee])
            await (amender := Amender(traders, rng, lambda _: None)).begin("join")
            await amender.finish()
            number = (await node.insist(f"/v1/addresses/{payee}/payments"))["payments"][0]["snapshot"]
            before, paid = [await node.insist(f"/v1/snapshots/{each}") for each in (number - 1, number)]
            excerpt = raw((await node.insist(f"/v1/excerpts?snapshots={number}"))["bytes"])
            tasks.append(group.create_task(Backdater(cluster, before, paid, excerpt).serve()))
            command = ["statement", payee, "--to", number - 1, "--manifest", cluster.manifest_file]
            command += ["--token-file", node.token_file, "--out", "statement.json", "--own-member", "--url"]
            return [await cluster.try_cli(folder, *command, url) for url in (node.url, node.wallets_url)]
        finally:
            for task in tasks:
                task.cancel()
            await cluster.stop()


def test_former_members_cannot_forge_a_statements_last_snapshot(tmp_path: Path) -> None:
    (_, true, _), (status, false, complaint) = asyncio.run(statements(tmp_path))
    assert json.loads(true)["closing"] == "0"
    assert status != 0, false
    assert "does not lead to" in complaint
