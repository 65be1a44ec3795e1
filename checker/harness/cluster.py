"""Sets up a ledger and a head the way docs/join.md tells firms to, with a proxy on every link."""

import asyncio
import contextlib
import json
import shutil
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from ..client.codec import Json, Key
from ..client.proofs import head_id
from ..client.transfers import Transfer
from ..record import Recorder
from .proxy import Proxy
from .service import Port, Service, Stuck, child_environment, until

BLOCK_MS = 250
WINDOW_BLOCKS = 44
STALL_LIMIT_BLOCKS = 1500
DISPUTE_FEE = 10_000
DUST_ENTRIES = 12_000
# One Python process cannot carry every link of a large head.
PROXIED_MEMBERS = 5
PROXIED_MEMBERS_OF_LARGE_HEAD = 3


@dataclass(frozen=True)
class Plan:
    seed: int
    seconds: float
    members: int
    history_mib: int
    tower: bool
    ending: str
    faults: list[str]
    traders: int
    crowd_per_s: int = 0
    dust_entries: int = DUST_ENTRIES
    loses_journals: bool = False
    old_binary: str | None = None
    drill: str | None = None


class Node(Service):
    def __init__(self, index: int, folder: Path, http: aiohttp.ClientSession, recorder: Recorder) -> None:
        super().__init__(folder, http, recorder)
        self.index = index
        self.data = folder / "data"
        self.peer_port = Port()
        self.token_file = folder / "admin.token"
        self.keys: dict[str, Key] = {}


class Cluster:
    def __init__(self, binary: Path, folder: Path, plan: Plan, http: aiohttp.ClientSession, recorder: Recorder) -> None:
        self.binary, self.folder, self.plan, self.recorder, self.http = str(binary), folder, plan, recorder, http
        self.ledger, self.tower, self.wallet, self.exit = (
            Service(folder / name, http, recorder) for name in ("ledger", "tower", "wallet", "exit")
        )
        self.wallet_copy = Service(folder / "wallet-copy", http, recorder)
        self.members = [Node(index, folder / f"member-{index}", http, recorder) for index in range(plan.members)]
        self.twin = Node(plan.members, folder / "twin", http, recorder)
        self.proxied = self.members if plan.members <= PROXIED_MEMBERS else self.members[:PROXIED_MEMBERS_OF_LARGE_HEAD]
        self.links = {
            (a.index, b.index): Proxy(b.peer_port.number) for a in self.proxied for b in self.proxied if a is not b
        }
        self.ledger_links = [Proxy(self.ledger.port.number) for _ in self.members]
        self.wallet_links = [Proxy(member.port.number) for member in self.members if plan.drill]
        self.servers: list[asyncio.Server] = []
        self.manifest: Json = {}
        self.head = ""
        self.deposits: dict[str, Key] = {}

    def nodes(self) -> list[Node]:
        """Whom clients try: every member, dead or alive, and the twin while it runs."""
        return [*self.members, self.twin] if self.twin.running else self.members

    async def try_cli(self, folder: Path, *arguments: object, binary: str | None = None) -> tuple[int, str, str]:
        """The exit status, standard output and standard error."""
        process = await asyncio.create_subprocess_exec(
            binary or self.binary,
            "--json",
            *map(str, arguments),
            cwd=folder,
            env=child_environment(),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            printed, errors = await process.communicate()
        except asyncio.CancelledError:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            raise
        return process.returncode or 0, printed.decode(), errors.decode()

    async def cli(self, folder: Path, *arguments: object, binary: str | None = None) -> Json:
        status, printed, errors = await self.try_cli(folder, *arguments, binary=binary)
        if status:
            raise Stuck(f"headwater {arguments} failed: {errors}")
        result: Json = json.loads(printed or "{}")
        return result

    async def keygen(self, file: Path) -> Key:
        await self.cli(file.parent, "keygen", file.name)
        return Key(bytes.fromhex(file.read_text().split()[2]))

    async def faucet(self, address: str, amounts: list[int]) -> list[str]:
        reply = await self.ledger.insist("/v1/admin/faucet", [{"amount": str(a), "address": address} for a in amounts])
        return list(reply["entries"] if isinstance(reply, dict) else reply)

    async def fuel(self, key: Key) -> None:
        await self.faucet(key.address, [4 * DISPUTE_FEE] * 3 + [25 * DISPUTE_FEE] * 4)

    async def offer(self, transfer: Transfer) -> None:
        await self.ledger.request("POST", "/v1/offer", data=transfer.encode())

    async def start(self) -> None:
        proxies = [*self.links.values(), *self.ledger_links, *self.wallet_links]
        self.servers = [await proxy.start() for proxy in proxies]
        self.ledger.command = [self.binary, "ledger", "--data", "data", "--listen", self.ledger.port.address]
        self.ledger.command += ["--block-ms", str(BLOCK_MS)]
        await self.ledger.start()
        await self.ledger.insist("/v1/info")
        self.ledger.token = (self.ledger.folder / "data/admin.token").read_text().strip()
        cards = await asyncio.gather(*map(self._make_card, self.members))
        await self.cli(
            self.folder,
            "manifest",
            "new",
            *cards,
            "--ledger",
            self.ledger.url,
            "--window-blocks",
            WINDOW_BLOCKS,
            "--stall-limit-blocks",
            STALL_LIMIT_BLOCKS,
            "--checkpoint-transfers",
            2000,
            "--dispute-fee",
            DISPUTE_FEE,
        )
        self.manifest = json.loads((self.folder / "manifest.json").read_text())
        self.head = head_id(self.manifest)
        if self.plan.tower:
            await self._start_tower()
        for member in self.members:
            shutil.copy(self.folder / "manifest.json", member.folder)
            await self.cli(
                member.folder, "configure", *cards, "--ledger", self.ledger.url, "--api", member.port.address
            )
            self.configure(member, member)
            await member.start()
        await self.until_saving()

    async def _make_card(self, member: Node) -> Path:
        for role in ("head", "fuel", "funds"):
            member.keys[role] = await self.keygen(member.folder / f"{role}.key")
        card, funds = member.folder / "card.json", member.keys["funds"].public
        await self.cli(member.folder, "card", "new", card, "--funds", funds, "--address", member.peer_port.address)
        await self.cli(member.folder, "card", "sign", card)
        await self.fuel(member.keys["fuel"])
        return card

    async def _start_tower(self) -> None:
        tower = self.tower
        await self.fuel(await self.keygen(tower.folder / "fuel.key"))
        tower.command = [self.binary, "watch", "--manifest", "../manifest.json", "--fuel-key", "fuel.key"]
        tower.command += ["--data", "data", "--ledger", self.ledger.url, "--listen", tower.port.address]
        await tower.start()
        await tower.insist("/readyz")
        tower.token = (tower.folder / "data/token").read_text().strip()

    def configure(self, node: Node, identity: Node) -> None:
        """Makes `node` run with the keys of `identity`. Only member 0 has the watchtower."""
        home = identity.folder
        lines = [f'manifest = "{home}/manifest.json"', f'head_key = "{home}/head.key"', f'fuel_key = "{home}/fuel.key"']
        lines += ['data = "data"', "cores = 2", f"history_mib = {self.plan.history_mib}"]
        lines += [f'ledger = "http://127.0.0.1:{self.ledger_links[identity.index].port}"']
        lines += [f'listen = "{node.peer_port.address}"', "[peers]"]
        for peer in self.members:
            if peer is not identity:
                link = self.links.get((identity.index, peer.index))
                lines.append(f'{peer.index} = "127.0.0.1:{link.port if link else peer.peer_port.number}"')
        lines += ["[api]", f'listen = "{node.port.address}"']
        lines += ["tokens = [", *(f'{{ file = "{home}/{s}.token", scope = "{s}" }},' for s in ("admin", "pay")), "]"]
        lines += ["[testing]", 'sync_delay_file = "sync-delay"']
        if self.plan.tower and identity.index == 0:
            lines += ["[tower]", f'url = "{self.tower.url}"', f'token_file = "{self.tower.folder}/data/token"']
        (node.folder / "node.toml").write_text("\n".join(lines) + "\n")
        (node.folder / "sync-delay").write_text("0")
        node.token_file = identity.token_file
        node.token = node.token_file.read_text().strip()
        node.command = [self.binary, "node", "node.toml"]

    async def status(self, node: Node) -> Json:
        t0, starts = self.recorder.now(), node.starts
        status = await node.get("/v1/status", 3)
        if "error" not in status:
            self.recorder.write("status", t0=t0, node=node.index, start=starts, reply=status)
        return status

    async def until_saving(self) -> None:
        async def saving() -> bool:
            for member in self.members:
                if (await self.status(member)).get("condition") != "saving" or "error" in await member.get(
                    "/v1/barrier"
                ):
                    return False
            return True

        await until("every member was saving", saving)

    async def stop(self) -> None:
        for service in [*self.members, self.twin, self.wallet, self.wallet_copy, self.tower, self.exit, self.ledger]:
            await service.stop()
            service.port.socket.close()
        for node in [*self.members, self.twin]:
            node.peer_port.socket.close()
        for server in self.servers:
            server.close()
