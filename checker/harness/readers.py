"""Clients that only read. The historian's copy of the chain is what the checks replay."""

import asyncio
import contextlib
import json
import random
from collections import deque
from functools import partial

import aiohttp

from ..client.codec import COIN, ZERO_HASH, Json, owner_of
from ..client.stream import follow_frame, snapshots_in
from ..client.transfers import transfer_id
from .cluster import Cluster, Node
from .service import NETWORK_ERRORS, Service, until

WIDE = "&all_assets=true&offers=true"


class Readers:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.recorder, self.rng = cluster, cluster.recorder, rng
        self.header: Json = {"number": 0, "ledger_height": 0}
        self.saved: dict[str, int] = {}
        self.recent_ids: deque[str] = deque(["11" * 32], maxlen=300)
        self.old_ids: list[str] = ["22" * 32]
        self.feeds_at: dict[str, int] = {}
        self.last_links: dict[str, str] = {}
        self.newest_told = 0

    def _any_node(self) -> Node:
        return self.rng.choice(self.cluster.nodes())

    @property
    def slowest(self) -> int:
        """All snapshots up to this have been read by everyone who follows them."""
        return min([self.header["number"], *self.feeds_at.values()])

    @property
    def keep_up(self) -> bool:
        """Trade waits while this is false, so that the record keeps up with the head."""
        return self.newest_told - self.slowest < (2000 if self.cluster.plan.crowd_per_s else 150)

    async def catch_up(self, number: int) -> None:
        async def there() -> bool:
            return self.slowest >= number

        await until(f"history and feeds were read up to snapshot {number}", there)

    async def keep_history(self) -> None:
        while True:
            node = self._any_node()
            page = await node.get(f"/v1/history?after={self.header['number']}&limit=300&wait_ms=200", 2)
            for round_ in page.get("rounds", []):
                self.recorder.write("round", node=node.index, **round_)
                self.header = round_["header"]
                self.saved.update(dict.fromkeys(round_["transfers"], self.header["number"]))
                self.old_ids += round_["transfers"][:1]
            await asyncio.sleep(0.03)

    async def follow_feed(self, scope: str, subject: str, is_wide: bool = False) -> None:
        """Reads one feed from the head's start, each page from another member."""
        feed, cursor = f"{scope}/{subject}/{is_wide}", "0"
        self.feeds_at[feed] = 0
        while True:
            page = await self.feed_page(feed, scope, subject, cursor, self.rng.choice([7, 1000, 1000]), is_wide=is_wide)
            if "error" not in page:
                cursor = page["next"]
                self.feeds_at[feed] = int(cursor.split(".")[0]) - 1
            await asyncio.sleep(0.03)

    async def feed_page(
        self,
        reader: str,
        scope: str,
        subject: str,
        cursor: str,
        limit: int,
        node: Node | None = None,
        is_wide: bool = False,
    ) -> Json:
        """A wide one has every asset, offers and sub-accounts."""
        node, t0 = node or self._any_node(), self.recorder.now()
        path = "/v1/payments" if scope == "all" else f"/v1/{scope}/{subject}/payments"
        page = await node.get(f"{path}?from={cursor}&limit={limit}" + f"{WIDE}&sub_accounts=true" * is_wide, 1.5)
        asked = {"reader": reader, "scope": scope, "subject": subject, "cursor": cursor, "is_wide": is_wide}
        self.recorder.write("feed", t0=t0, node=node.index, reply=page, **asked)
        return page

    async def follow_book(self, book: str) -> None:
        """Reads an account's links from the first, each page from another member, and its record."""
        self.last_links[book] = ZERO_HASH
        while True:
            await self._read_links(self._any_node(), book, self.rng.choice([7, 1000, 1000]))
            await self.read(self._any_node(), "account", book, f"/v1/addresses/{book}/account")
            await asyncio.sleep(0.2)

    async def finish_books(self, node: Node) -> None:
        for book in self.last_links:
            await until(f"the book of {book} was read to its end", partial(self._read_links, node, book, 1000))

    async def _read_links(self, node: Node, book: str, limit: int) -> bool:
        """Whether that was all."""
        after, t0 = self.last_links[book], self.recorder.now()
        page = await node.get(f"/v1/addresses/{book}/links?after={after}&limit={limit}", 3)
        self.recorder.write("links", t0=t0, node=node.index, subject=book, after=after, reply=page)
        if page.get("links") and self.last_links[book] == after:
            self.last_links[book] = transfer_id(page["links"][-1]["body"])
        return bool(page.get("caught_up"))

    async def sample_feed(self) -> None:
        """Reads the same few pages of everyone's feed twice."""
        while True:
            start = max(1, self.header["number"] - self.rng.choice([5, 50, 500, 5000, 10**9]))
            for _ in range(2):
                reader, cursor = f"sample/{self.recorder.now()}", str(start)
                for _ in range(2):
                    page = await self.feed_page(reader, "all", "", cursor, self.rng.randint(1, 30))
                    cursor = page.get("next", cursor)
            await asyncio.sleep(0.3)

    async def take_statements(self, addresses: list[str], of_owners: bool = True) -> None:
        while True:
            await asyncio.sleep(3)
            node, address, end = self._any_node(), self.rng.choice(addresses), self.header["number"]
            end = self.rng.choice([end, self.rng.randint(0, end)])
            subject = ["--owner", owner_of(address)] if of_owners and self.rng.random() < 0.5 else [address]
            asset = self.rng.choice(self.cluster.assets)
            subject = [f"--asset={asset}"] * (asset != COIN) + subject
            period = ["--from", max(0, end - self.rng.choice([1, 100])), "--to", end]
            access = ["--url", node.url, "--token-file", node.token_file]
            access += ["--manifest", self.cluster.manifest_file, "--ledger", self.cluster.ledger_url(node)]
            access += ["--own-member"] * (self.rng.random() < 0.8)
            status, printed, _ = await self.cluster.try_cli(node.folder, "statement", *subject, *period, *access)
            # An outside owner gets one for each life.
            for statement in () if status else map(json.loads, printed.splitlines()):
                self.recorder.write("statement", node=node.index, subject=subject[-1], asset=asset, reply=statement)

    def _archiving(self, node: Node) -> list[object]:
        past_a_stay = ["--manifest", self.cluster.manifest_file] * (self.cluster.life != self.cluster.head)
        return ["archive", "save", "archive", "--url", node.url, "--token-file", node.token_file, *past_a_stay]

    async def keep_archive(self) -> None:
        while True:
            await asyncio.sleep(self.rng.uniform(1, 20))
            # A member that was left out would end the archive.
            node = self.rng.choice([node for node in self.cluster.nodes() if node not in self.cluster.left_out])
            status, _, errors = await self.cluster.try_cli(self.cluster.folder, *self._archiving(node))
            self.recorder.write("archive", node=node.index, status=status, errors=errors[-300:], is_last=False)

    async def finish_archive(self, node: Node) -> None:
        cluster = self.cluster
        saving = [*self._archiving(node), "--ledger", cluster.ledger_url(node)]
        await cluster.insist_on_cli("the archive was complete", *saving)
        verifying = ["archive", "verify", "archive", "--manifest", cluster.manifest_file]
        status, _, errors = await cluster.try_cli(cluster.folder, *verifying)
        self.recorder.write("archive", node=node.index, status=status, errors=errors[-300:], is_last=True)

    async def follow_snapshots(self, node: Node) -> None:
        while True:
            after = self.rng.choice([None, self.header["number"]])
            newest_only, t0 = self.rng.random() < 0.5, self.recorder.now()
            with contextlib.suppress(*NETWORK_ERRORS):
                async with (
                    asyncio.timeout(10),
                    node.http.ws_connect(node.url + "/v1/stream", headers=node.authorization) as socket,
                ):
                    await socket.send_bytes(follow_frame(after, newest_only))
                    async for message in socket:
                        if message.type is not aiohttp.WSMsgType.BINARY:
                            break
                        seen = snapshots_in(message.data)
                        self.recorder.write("followed", t0=t0, node=node.index, after=after, snapshots=seen)
                        self.newest_told = max([self.newest_told, *(number for number, _ in seen)])
            await asyncio.sleep(0.1)

    async def read(self, node: Service, what: str, subject: str, path: str, asset: int = COIN) -> Json:
        t0, starts = self.recorder.now(), node.starts
        reply = await node.get(path + f"{'&' if '?' in path else '?'}asset={asset}" * (asset != COIN), 7)
        self.recorder.write(what, t0=t0, node=node.index, start=starts, subject=subject, asset=asset, reply=reply)
        return reply

    async def read_state(self, node: Node, addresses: list[str]) -> None:
        """Status comes first, so that each read can be held against what the member had signed."""
        address = self.rng.choice(addresses)
        owner, asset, limit = owner_of(address), self.rng.choice(self.cluster.assets), self.rng.choice([3, 1000])
        past = self.rng.choice(["last_saved=true", f"kept_from={self.rng.randint(0, self.header['number'])}"])
        reads = [
            ("past_balance", address, f"/v1/addresses/{address}/balance?{past}", asset),
            ("past_owner_balance", owner, f"/v1/owners/{owner}/balance?{past}", asset),
            ("balance", address, f"/v1/addresses/{address}/balance", asset),
            ("balance", address, f"/v1/addresses/{address}/balance", asset),
            ("entries", address, f"/v1/addresses/{address}/entries?limit={limit}", asset),
            ("owner_balance", owner, f"/v1/owners/{owner}/balance", asset),
            ("accounts", owner, f"/v1/owners/{owner}/accounts?limit=1000", asset),
            ("barrier", "", "/v1/barrier", COIN),
            ("latest", "", "/v1/snapshots/latest", COIN),
            ("exit_kit", "", "/v1/exit-kit", COIN),
        ]
        if self.cluster.plan.market:
            reads.append(("offers", address, f"/v1/addresses/{address}/offers?sub_accounts=true&limit={limit}", COIN))
        await self.cluster.status(node)
        await self.read(node, *self.rng.choice(reads))

    async def look_up(self, node: Node) -> None:
        transfer = self.rng.choice(self.rng.choice([self.recent_ids, self.recent_ids, self.old_ids]))
        await self.read(node, "lookup", transfer, f"/v1/transfers/{transfer}")
        await self.read(node, "receipt", transfer, f"/v1/transfers/{transfer}/receipt")

    async def probe_tower(self) -> None:
        while self.cluster.plan.tower:
            await self.read(self.cluster.tower, "exit_kit", "", "/v1/exit-kit")
            await asyncio.sleep(0.2)

    async def probe(self, node: Node, addresses: list[str] | None) -> None:
        while True:
            if node.running:
                await (self.read_state(node, addresses) if addresses else self.look_up(node))
            await asyncio.sleep(0.04 if addresses else 0.15)
