"""History that an object store still has is never called gone."""

import asyncio
import os
import re

from aiohttp import web

from ..client.transfers import MadeBy, entry_id, output, sign
from ..harness.service import until
from .stage import Stage, body, new_key, promise

BUCKET = "history"
LANES = 8
# So a transfer has about 14 KiB, and a thousand of them fill a node's disk.
PIECES = 120
OUTAGE_S = 10
# A slow machine takes long to fill the disk.
FILLING_PATIENCE_S = 900


class Store:
    """As much of S3 as a node uses, behind a gateway that can send its own page in place of each reply."""

    def __init__(self) -> None:
        self._objects: dict[str, bytes] = {}
        self.is_away = False
        self.reads_while_away = 0

    async def answer(self, request: web.BaseRequest) -> web.Response:
        name, sent = request.path.removeprefix(f"/{BUCKET}").strip("/"), await request.content.read()
        headers = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        if self.is_away:
            self.reads_while_away += request.method == "GET" and name.endswith(".part")
            return web.Response(text="<html>Down for maintenance</html>", content_type="text/html")
        if "list-type" in request.query:
            return web.Response(text=self._listing(request.query.get("prefix", "")))
        if request.method == "PUT":
            self._objects[name] = sent
            return web.Response(headers=headers)
        if request.method not in ("GET", "HEAD"):
            return web.Response(status=501)
        if (found := self._objects.get(name)) is None:
            return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")
        if asked := re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("Range", "")):
            first, last = int(asked[1]), min(int(asked[2]), len(found) - 1)
            headers["Content-Range"] = f"bytes {first}-{last}/{len(found)}"
            return web.Response(status=206 if first <= last else 416, headers=headers, body=found[first : last + 1])
        return web.Response(headers=headers, body=found)

    def _listing(self, prefix: str) -> str:
        date = "<LastModified>2026-01-01T00:00:00Z</LastModified>"
        listed = (
            f"<Contents><Key>{name}</Key><Size>{len(found)}</Size>{date}</Contents>"
            for name, found in sorted(self._objects.items())
            if name.startswith(prefix)
        )
        return f"<ListBucketResult>{''.join(listed)}</ListBucketResult>"


async def a_stores_gateway_sends_its_own_page(stage: Stage) -> None:
    """The page has status 200. The only peer has dropped that history, so it cannot stand in."""
    port, key = await stage.serve((store := Store()).answer), new_key()

    def prepare() -> None:
        s3 = f'[history.s3]\nendpoint = "http://{port.address}"\nbucket = "{BUCKET}"\ncredentials_file = "s3.key"\n'
        for node, rest in zip(stage.cluster.members, (f"30\n{s3}", "0.00002\n"), strict=True):
            (node.folder / "s3.key").touch(0o600)
            (node.folder / "s3.key").write_text("any-id any-secret")
            with (node.folder / "node.toml").open("a") as file:
                file.write(f"[history]\nkeep_days = {rest}")

    node, peer = await stage.open(prepare=prepare)
    lanes, saved = [[coin] for coin in await stage.fund(*[(key.address, PIECES)] * LANES)], dict[str, int]()

    async def trade(inputs: list[str]) -> None:
        transfer = sign(
            body(list(inputs), [output(1, key.address, b"." + os.urandom(35)) for _ in range(PIECES)]), [key]
        )
        saved[transfer.id] = await stage.save(transfer)
        inputs[:] = [entry_id(MadeBy.TRANSFER, transfer.id, at) for at in range(PIECES)]

    async def only_the_store_has_it() -> bool:
        for _ in range(8):
            await asyncio.gather(*map(trade, lanes))
        starts = [int(part.name.split("-")[0]) for part in (node.data / "history").rglob("*.part")]
        at_peer = int((await peer.insist("/v1/status"))["history_from"])
        return min(at_peer, min(starts, default=0)) > min(saved.values())

    await until("only the store had the first transfer", only_the_store_has_it, FILLING_PATIENCE_S)
    oldest, store.is_away = min(saved, key=saved.__getitem__), True
    end = stage.cluster.recorder.now() + OUTAGE_S

    async def is_over() -> bool:
        answer = await node.get(f"/v1/transfers/{oldest}")
        promise(answer.get("code") != "history_gone", f"with every object in place, the node says {answer}")
        return store.reads_while_away > 0 and stage.cluster.recorder.now() > end

    async def is_found() -> bool:
        await is_over()
        return (await node.get(f"/v1/transfers/{oldest}")).get("snapshot") == saved[oldest]

    await until("the node had asked the store", is_over)
    store.is_away = False
    await until("the first transfer was found again", is_found)
