"""Asks a node again about the head's whole past, as an auditor would long afterwards."""

import asyncio
import random

from ..client.codec import Json
from ..record import history_digest
from .cluster import Node
from .service import until
from .traders import Traders

SAMPLED_TRANSFERS = 150
FEED_STRETCHES = 8
# So many of the largest transfers fit into a frame of 1 MiB.
RESENT_AT_ONCE = 60


async def read_history(node: Node, first: int, last: int) -> str:
    """The digest of those snapshots. It waits for what is being filled in."""
    at, digest = first - 1, ""
    while at < last:
        rounds: list[Json] = []

        async def served(path: str = f"/v1/history?after={at}&limit=500", rounds: list[Json] = rounds) -> bool:
            rounds += (await node.get(path)).get("rounds", [])
            return bool(rounds)

        await until(f"{node.folder.name} served snapshot {at + 1}", served)
        for round_ in rounds[: last - at]:
            at, digest = at + 1, history_digest(digest, round_)
    return digest


async def audit(node: Node, traders: Traders, rng: random.Random) -> None:
    """All of its history, and a sample of look-ups, receipts, resends and feed pages. Each must come in the end."""
    readers, recorder = traders.readers, traders.recorder
    first, last = traders.cluster.kept_from, readers.header["number"]
    digest = await read_history(node, first, last)
    recorder.write("history_copy", node=node.index, first=first, last=last, digest=digest)
    kept = [transfer for transfer, snapshot in readers.saved.items() if snapshot >= first]
    for transfer in rng.sample(kept, min(SAMPLED_TRANSFERS, len(kept))):

        async def answered(transfer: str = transfer) -> bool:
            found = await readers.read(node, "lookup", transfer, f"/v1/transfers/{transfer}")
            receipt = await readers.read(node, "receipt", transfer, f"/v1/transfers/{transfer}/receipt")
            return found.get("outcome") == "saved" and "error" not in receipt

        await until(f"{node.folder.name} gave the answer and receipt of {transfer}", answered)
    saved = [transfer for transfer in traders.made if readers.saved.get(transfer.id, 0) >= first]
    left = rng.sample(saved, min(SAMPLED_TRANSFERS, len(saved)))

    async def resent() -> bool:
        frame = left[:RESENT_AT_ONCE]
        answers = await traders.submitter.pipeline(node, frame) if frame else []
        left[: len(frame)] = [it for it, answer in zip(frame, answers, strict=True) if answer["outcome"] != "saved"]
        return not left

    await until(f"{node.folder.name} answered resends of saved transfers", resent)
    for start in {first, *(rng.randint(first, last) for _ in range(FEED_STRETCHES))}:

        async def listed(cursor: str = str(start)) -> bool:
            return "error" not in await readers.feed_page(f"audit/{recorder.now()}", "all", "", cursor, 300, node)

        await until(f"{node.folder.name} gave the feed from snapshot {start}", listed)


async def audit_all(traders: Traders, rng: random.Random) -> None:
    await asyncio.gather(*(audit(node, traders, rng) for node in traders.cluster.machines if node.running))
