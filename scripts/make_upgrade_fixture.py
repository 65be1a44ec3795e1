#!/usr/bin/env python3
"""Runs a head with a given binary, kills it in mid-round, and packs all that it stored.

    scripts/make_upgrade_fixture.py OLD_BINARY tests/processes/upgrade/f09cd06.tar.gz
    scripts/make_upgrade_fixture.py --prune OLD_BINARY tests/processes/upgrade/f09cd06-pruned.tar.gz
    scripts/make_upgrade_fixture.py --format-2 OLD_BINARY tests/processes/upgrade/e7cabca.tar.xz
    scripts/make_upgrade_fixture.py --answers OLD_BINARY tests/processes/upgrade/2486352.tar.xz
    scripts/make_upgrade_fixture.py --answers OLD_BINARY tests/processes/upgrade/f4c8fd9.tar.xz
    scripts/make_upgrade_fixture.py --answers OLD_BINARY tests/processes/upgrade/b2e6740.tar.xz
    scripts/make_upgrade_fixture.py --answers OLD_BINARY tests/processes/upgrade/5eaf240.tar.xz

tests/processes/upgrade/README.md lists what is in the result. It needs the Python client.
"""

import argparse
import http.client
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from headwater import Address, Output, SecretKey
from headwater.transfer import Body, Transfer

FIRMS = ["acme", "bolt", "crux"]
# Where acme is a group, "acme" is its node a.
MATES = ["acme-b", "acme-c"]
RETIRED = "first-c"
FUNDS = 1_000_000
PAYROLL_ROWS = 20
FEE = 1
# With this, every round that has a transfer makes a checkpoint fall due.
TERMS = "--checkpoint-transfers 1 --window-blocks 900 --stall-limit-blocks 10000"
HOUR_MS = 3_600_000
PATIENCE_S = 120
LEAST_HISTORY_MIB = 16
# The neutral point, as a key and as the first half of a signature, is valid for any message.
ANY_WITNESS = {"key": "01".ljust(64, "0"), "signature": "01".ljust(128, "0")}


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


def until(what: str, probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        try:
            if found := probe():
                return found
        except OSError:
            pass
        time.sleep(0.02)
    raise SystemExit(f"gave up waiting for {what}")


class Network:
    """A ledger, three firms, bolt's watchtower and acme's wallet, all in one folder."""

    def __init__(self, binary: Path, root: Path) -> None:
        self.binary, self.root = binary, root
        self.ports = {name: free_port() for name in [*FIRMS, *MATES, "ledger", "tower", "wallet"]}
        self.tokens = {firm: f"{firm}/admin.token" for firm in FIRMS}
        self.tokens |= dict.fromkeys(MATES, "acme/admin.token")
        self.tokens |= {"ledger": "ledger/admin.token", "wallet": "wallet/gateway.token"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def url(self, name: str) -> str:
        return f"http://127.0.0.1:{self.ports[name]}"

    def start(self, name: str, arguments: str, folder: str = ".") -> None:
        """In a firm's folder, a command talks to that firm's node."""
        variables = {"HEADWATER_LEDGER_URL": self.url("ledger")}
        variables["HEADWATER_MANIFEST"] = str(self.root / "manifest.json")
        if folder in FIRMS:
            variables |= {"HEADWATER_URL": self.url(folder), "HEADWATER_TOKEN_FILE": "admin.token"}
        with (
            (self.root / f"{name}.out").open("w") as out,
            (self.root / f"{name}.log").open("a") as log,
        ):
            command = [str(self.binary), "--json", *arguments.split()]
            self.processes[name] = subprocess.Popen(
                command, cwd=self.root / folder, env=variables, stdout=out, stderr=log
            )

    def run(self, arguments: str, folder: str = ".") -> Any:
        self.start("command", arguments, folder)
        if self.processes["command"].wait(PATIENCE_S):
            raise SystemExit(f"{arguments}: {(self.root / 'command.log').read_text()[-500:]}")
        printed = (self.root / "command.out").read_text()
        return json.loads(printed.splitlines()[-1]) if printed else None

    def call(self, name: str, path: str, body: Any = None) -> Any:
        token = (self.root / self.tokens[name]).read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[name])
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        connection.request(method, path, text, headers)
        return json.load(connection.getresponse())

    def status(self, firm: str) -> Any:
        """Of a group, its leader's."""
        nodes = [it for it in [firm, *MATES] if it.startswith(firm) and it in self.processes]
        found = [self.call(node, "/v1/status") for node in nodes]
        return max(found, key=lambda it: (it.get("group") or {}).get("role") == "leader")

    def mine(self, blocks: int = 1) -> None:
        """Also gives the members time to answer the new tip."""
        self.call("ledger", "/v1/admin/mine", {"blocks": blocks})
        time.sleep(0.5)

    def start_ledger(self) -> None:
        listen = f"127.0.0.1:{self.ports['ledger']}"
        self.start("ledger", f"ledger --data ledger --listen {listen} --block-ms 100")
        until("the ledger", lambda: self.call("ledger", "/v1/info"))

    def kill(self, *names: str) -> None:
        """Stops them all first, so that none sees another go."""
        chosen = [self.processes.pop(name) for name in names or list(self.processes)]
        for order in (signal.SIGSTOP, signal.SIGKILL):
            for process in chosen:
                process.send_signal(order)
        for process in chosen:
            process.wait()


class Story:
    """What happens to the head. `facts` records it for the tests."""

    def __init__(self, network: Network, is_format_2: bool) -> None:
        self.net, self.root, self.is_format_2 = network, network.root, is_format_2
        self.nodes = {firm: [firm] for firm in FIRMS}
        self.nodes["acme"] += MATES if is_format_2 else []
        self.addresses: dict[str, str] = {}
        self.funds_keys: dict[str, Any] = {}
        self.facts: dict[str, Any] = {"addresses": self.addresses, "funds": FUNDS, "fee": FEE}
        self.facts |= {"payments": [], "deposits": [], "withdrawals": [], "ledgers": {}}
        self.facts["has_group"] = is_format_2

    def open_head(self, history_mib: int | None) -> None:
        net, keys = self.net, self.funds_keys
        net.start_ledger()
        for name in [*FIRMS, "guest"]:
            (self.root / name).mkdir()
            keys[name] = net.run("keygen funds.key", name)
            self.addresses[name] = keys[name]["address"]
        self.open_firms_head(history_mib)
        self.start_wallet(keys["acme"]["public_key"])

    def open_firms_head(self, history_mib: int | None) -> None:
        """Each firm's folder has only its funds key."""
        net, keys = self.net, self.funds_keys
        for firm in FIRMS:
            net.run("keygen head.key", firm)
            self.fuel(firm)
            card = f"--funds {keys[firm]['public_key']} --address {self.new_addresses(firm)}"
            net.run(f"card new card.json {card}", firm)
            net.run("card sign card.json", firm)
            self.grant(self.addresses[firm], [FUNDS // 4] * 4)
        cards = " ".join(f"../{firm}/card.json" for firm in FIRMS)
        manifest = net.run(f"manifest new {cards} --out ../manifest.json {TERMS}", "acme")
        self.facts["head"] = manifest["head"]
        for firm in FIRMS:
            shutil.copy(self.root / "manifest.json", self.root / firm)
            apis = ",".join(f"127.0.0.1:{net.ports[node]}" for node in self.nodes[firm])
            group = f"--group {self.new_addresses(firm)}" if len(self.nodes[firm]) > 1 else ""
            net.run(f"configure {cards} --api {apis} {group}", firm)
            if history_mib:
                config = self.root / firm / "node.toml"
                config.write_text(f"history_mib = {history_mib}\n{config.read_text()}")
        self.start_tower()
        self.prepare_nodes()
        self.configure("crux", '[testing]\nsync_delay_file = "sync-delay"')
        self.delay_syncs(0)
        if self.is_format_2:
            self.configure("bolt", '[history]\nfolder = "store"')
            (self.root / "bolt/store").mkdir()
        self.start_nodes()

    def start_nodes(self) -> None:
        net = self.net
        for firm in FIRMS:
            files = sorted((self.root / firm).glob("node*.toml"))
            for node, file in zip(self.nodes[firm], files, strict=True):
                net.start(node, f"node {file.name}", firm)
        until("the head", lambda: all(net.status(it)["condition"] == "saving" for it in FIRMS))

    def prepare_nodes(self) -> None:
        """The nodes' files are written, and none has started."""

    def leave_unanswered(self) -> None:
        """The head has stalled, and is about to be killed."""

    def new_addresses(self, firm: str) -> str:
        return ",".join(f"127.0.0.1:{free_port()}" for _ in self.nodes[firm])

    def fuel(self, folder: str) -> None:
        address = self.net.run("keygen fuel.key", folder)["address"]
        self.grant(address, [40_000] * 3 + [250_000] * 4)

    def grant(self, address: str, amounts: list[int]) -> None:
        entries = [{"amount": str(amount), "address": address} for amount in amounts]
        self.net.call("ledger", "/v1/admin/faucet", entries)

    def configure(self, firm: str, table: str) -> None:
        with (self.root / firm / "node.toml").open("a") as file:
            file.write(f"\n{table}\n")

    def delay_syncs(self, delay_ms: int) -> None:
        (self.root / "crux/sync-delay").write_text(str(delay_ms))
        time.sleep(0.5)

    def start_tower(self) -> None:
        (self.root / "tower").mkdir()
        self.fuel("tower")
        self.watch()
        until("the watchtower", (self.root / "tower/data/token").read_text)
        table = f'[tower]\nurl = "{self.net.url("tower")}"\ntoken_file = "../tower/data/token"'
        self.configure("bolt", table)

    def watch(self) -> None:
        files = "--manifest ../manifest.json --fuel-key fuel.key --data data"
        listen = f"127.0.0.1:{self.net.ports['tower']}"
        self.net.start("tower", f"watch {files} --listen {listen}", "tower")

    def start_wallet(self, owner: str) -> None:
        net, folder = self.net, self.root / "wallet"
        folder.mkdir()
        net.run("keygen desk.key", "wallet")
        (folder / "gateway.token").touch(0o600)
        (folder / "gateway.token").write_text(secrets.token_hex(24))
        # From 0.7.0 on it needs the ledger's URL, and the first releases have no such setting.
        minor = int(subprocess.check_output([net.binary, "--version"], text=True).split(".")[1])
        ledger = f'ledger = "{net.url("ledger")}"\n' if minor >= 7 else ""
        (folder / "wallet.toml").write_text(
            f'journal = "journal"\nmanifest = "../manifest.json"\n{ledger}'
            f'[api]\nlisten = "127.0.0.1:{net.ports["wallet"]}"\n'
            f'tokens = [{{ file = "gateway.token", scope = "pay" }}]\n'
            f'[[members]]\nurl = "{net.url("acme")}"\ntoken_file = "../acme/pay.token"\n'
            f'[accounts.desk]\nkey = "desk.key"\nowner = "{owner}"\n'
        )
        init = "wallet init --first" if minor >= 8 else "wallet init"
        self.addresses["desk"] = net.run(init, "wallet")["accounts"]["desk"]

    def record(self, kind: str, **fact: Any) -> Any:
        self.facts[kind].append(fact)
        return fact

    def deposit(self, firm: str, amount: int, stage: str) -> None:
        """The command is still running, unless the deposit is credited."""
        terms = f"--fee {FEE} --deadline-blocks 100000"
        command = f"deposit {amount} --key funds.key --id in-{amount} {terms}"
        self.record("deposits", firm=firm, amount=amount, stage=stage, command=command)
        if stage == "credited":
            self.net.run(command, firm)
            return
        queued = self.net.call("ledger", "/v1/info")["queued"]
        self.net.start(f"deposit-{amount}", command, firm)
        until("an offer", lambda: self.net.call("ledger", "/v1/info")["queued"] > queued)

    def withdraw(self, firm: str, amount: int, stage: str) -> None:
        command = f"withdraw {amount} --key funds.key --id out-{amount}"
        done = self.net.run(command + ("" if stage == "final" else " --no-wait"), firm)
        self.record(
            "withdrawals", firm=firm, amount=amount, stage=stage, command=command, id=done["id"]
        )

    def pay(self, payer: str, payee: str, amount: int, stage: str = "saved") -> Any:
        """The command is still running, unless the payment is saved."""
        command = f"pay {self.addresses[payee]} {amount} --key funds.key --id pay-{amount}"
        fact = self.record(
            "payments", payer=payer, payee=payee, amount=amount, stage=stage, command=command
        )
        if stage != "saved" and self.is_format_2:
            # With an id it would first merge, and the round would hold only that.
            command = fact.pop("command").partition(" --id")[0]
        if stage != "saved":
            self.net.start(f"pay-{amount}", f"{command} --timeout 3600", payer)
            return fact
        done = self.net.run(command, payer)
        fact |= {"id": done["id"], "snapshot": done["snapshot"], "transfer": done["transfer"]}
        return fact

    def pay_in_one_round(self, payer: str, payee: str, amount: int) -> Any:
        return self.pay(payer, payee, amount, "certified")

    def order(self, name: str, amount: int, stage: str) -> Any:
        """Asks the wallet to pay bolt."""
        order = {"id": name, "to": self.addresses["bolt"], "amount": str(amount)}
        status = stage if stage in ("saved", "cancelled", "failed") else "pending"
        path = f"/v1/payments?wait_ms={500 if status == 'pending' else 30_000}"
        reply = self.net.call("wallet", path, order)
        assert reply["status"] == status, reply
        fact = self.record(
            "payments", payer="desk", payee="bolt", amount=amount, stage=stage, order=order
        )
        if stage == "saved":
            fact |= {"id": reply["transfer"], "snapshot": reply["snapshot"]}
        return fact

    def serve_wallet(self) -> None:
        self.net.start("wallet", "wallet serve", "wallet")
        until("the wallet", lambda: self.net.call("wallet", "/v1/status"))

    def save_kit(self, firm: str, name: str) -> None:
        (self.root / name).write_text(json.dumps(self.net.call(firm, "/v1/exit-kit")))

    def trade(self) -> None:
        net = self.net
        for number, firm in enumerate(FIRMS):
            self.deposit(firm, 100_000 + number, "credited")
        self.save_kit("crux", "stale-kit.json")
        self.pay("acme", "desk", 20_000)
        self.pay("crux", "guest", 300)
        self.withdraw("acme", 700, "final")
        self.serve_wallet()
        self.order("invoice-1", 11, "saved")
        net.kill("wallet")
        shutil.copytree(self.root / "wallet/journal", self.root / "wallet/old-journal")
        self.serve_wallet()
        self.order("invoice-2", 12, "saved")
        net.call("wallet", "/v1/payments/invoice-3/cancel", {})
        self.order("invoice-3", 13, "cancelled")
        self.order("invoice-4", 10 * FUNDS, "failed")
        self.order("invoice-5", 15, "saved")
        rent = self.pay("crux", "bolt", 5_000)
        (self.root / "transfer.json").write_text(json.dumps(rent["transfer"]))
        net.run(f"receipt get {rent['id']} --out ../receipt.json", "bolt")
        net.run(f"statement {self.addresses['bolt']} --out ../statement.json", "bolt")
        net.run("archive save ../archive", "bolt")
        self.pay("bolt", "acme", 900)

    def pay_from_file(self) -> None:
        """Crux pays itself, so that nobody's wealth changes."""
        rows = [f"wage-{row},{self.addresses['crux']},1\n" for row in range(PAYROLL_ROWS)]
        (self.root / "crux/payroll.csv").write_text("".join(["id,to,amount\n", *rows]))
        command = "pay --csv payroll.csv --key funds.key"
        self.facts["payroll"] = {"command": command, "result": self.net.run(command, "crux")}

    def replace_disk(self) -> None:
        """A node that fills in its history writes parts, long before the log would give one."""
        net = self.net
        net.kill("bolt")
        shutil.rmtree(self.root / "bolt/data")
        net.start("bolt", "node node.toml", "bolt")
        until("bolt", lambda: net.status("bolt")["condition"] == "saving")
        until("its history", lambda: not net.status("bolt")["history"]["missing_snapshots"])
        until("the object store", lambda: any((self.root / "bolt/store").rglob("*.part")))

    def prune(self) -> None:
        """Floods the logs with transfers that are skipped, until all before them is pruned."""
        net = self.net
        # Once the head is idle, a command dies before it hears that its payment is saved.
        time.sleep(2)
        net.processes["tower"].send_signal(signal.SIGSTOP)
        fact = self.pay("crux", "acme", 60, "unheard")
        until("a round", lambda: (it := net.status("crux"))["certified"] > it["saved"])
        net.kill("pay-60")
        net.processes["tower"].send_signal(signal.SIGCONT)
        feed = f"/v1/addresses/{self.addresses['acme']}/payments"
        paid = until(
            "the payment",
            lambda: [it for it in net.call("acme", feed)["payments"] if it["amount"] == "60"],
        )
        fact["snapshot"] = last = paid[0]["snapshot"]

        output = {"amount": "1", "address": self.addresses["guest"], "reference": "00" * 36}
        body = {"version": 1, "inputs": ["00" * 32], "outputs": [output] * 190, "fee": "0"}
        junk = {"body": body, "witnesses": [ANY_WITNESS]}
        # A restart finds a pruned segment again, until its file has been used for another.
        with ThreadPoolExecutor(32) as pool:
            while any(self.root.glob("*/data/log-000000000001-*")) or any(
                net.status(firm)["history_from"] <= last for firm in FIRMS
            ):
                list(pool.map(lambda _: net.call("acme", "/v1/transfers", junk), range(32)))
        self.pay("acme", "crux", 80)

    def start_funding(self) -> None:
        """From here on the ledger makes a block only when it is told to."""
        net = self.net
        net.call("ledger", "/v1/admin/config", {"block_ms": HOUR_MS})
        net.mine()
        self.deposit("acme", 40_000, "absorbed")
        self.withdraw("bolt", 800, "paid")
        while not net.status("acme")["ledger"]["deposits_uncredited"]:
            net.mine()
        assert net.call("bolt", "/v1/withdrawals/1")["paid"]
        self.deposit("crux", 50_000, "locked")
        net.mine()
        self.withdraw("bolt", 600, "unpaid")

    def stop_in_mid_round(self) -> None:
        net = self.net
        # The ledger has not seen this one, so a stale close would undo it.
        self.pay("crux", "bolt", 4_000)
        time.sleep(2)
        saved = net.status("acme")["saved"]
        self.save_kit("bolt", "exit-kit.json")
        # The next round is to be certified and not saved, with no checkpoint on crux's slow disk.
        if not self.is_format_2:
            # Without its watchtower bolt holds nothing.
            net.processes["tower"].send_signal(signal.SIGSTOP)
        self.delay_syncs(1_500)
        self.pay_in_one_round("acme", "bolt", 70)["snapshot"] = saved + 1
        if self.is_format_2:
            # Bolt would not sign without it either. So crux ends the sync under way, and no other.
            until("a round", lambda: net.status("acme")["signed"] > saved)
            time.sleep(0.3)
            self.delay_syncs(HOUR_MS)
        until("a certificate", lambda: net.status("crux")["certified"] > saved)
        time.sleep(0.3)
        self.delay_syncs(HOUR_MS)
        self.order("invoice-6", 16, "signed")["snapshot"] = saved + 2
        until("signatures", lambda: min(net.status(it)["signed"] for it in FIRMS[:2]) > saved + 1)
        self.leave_unanswered()
        time.sleep(3)
        names = ("signed", "certified", "saved", "history_from")
        self.facts["members"] = [{name: net.status(it)[name] for name in names} for it in FIRMS]
        acme, _, crux = self.facts["members"]
        assert acme["signed"] > acme["certified"] == crux["signed"] > saved == acme["saved"]
        net.kill()

    def keep_ledger(self, name: str) -> None:
        info, head = (self.net.call("ledger", f"/v1/{it}") for it in ("info", self.head_path()))
        self.facts["ledgers"][name] = {
            "height": info["height"],
            "hash": info["hash"],
            "snapshot": head["certificate"]["header"]["number"],
            "blocks_left": head["blocks_left"],
            "settled_height": head["settled_height"],
            "config": info["config"],
            "supply": self.net.call("ledger", "/v1/supply"),
        }
        (self.root / "ledgers" / name).mkdir(parents=True)
        shutil.copy(self.root / "ledger/journal", self.root / "ledgers" / name)

    def head_path(self) -> str:
        return f"heads/{self.facts['head']}"

    def close_stale(self) -> None:
        """Crux closes on an old certificate while every node is down, and later settles."""
        net = self.net
        net.start_ledger()
        self.keep_ledger("open")
        # Erases the deposit and the withdrawal that were not final, and then mines them again.
        net.call("ledger", "/v1/admin/rollback", {"depth": 5, "erased": "requeue"})
        net.mine(15)
        net.start("exit", "exit ../stale-kit.json --key head.key --fuel-key fuel.key --yes", "crux")
        while net.call("ledger", f"/v1/{self.head_path()}")["blocks_left"] is None:
            net.mine()
        net.call("ledger", "/v1/admin/flood", {"fee": "20000", "blocks": 5})
        net.mine(20)
        self.keep_ledger("closed")
        assert self.facts["ledgers"]["closed"]["snapshot"] < self.facts["payments"][-3]["snapshot"]
        while net.call("ledger", f"/v1/{self.head_path()}")["settled_height"] is None:
            net.mine(300)
        self.keep_ledger("settled")
        net.kill()


class StoryWithAnswers(Story):
    """Adds a retired node, and what clients were told. The guest pays only itself."""

    def __init__(self, network: Network) -> None:
        super().__init__(network, is_format_2=True)
        self.facts |= {"skipped": [], "pending": [], "retired": RETIRED}
        self.spare: list[Any] = []
        self.net.tokens["customer"] = "bolt/customer.token"
        self.net.ports["customer"] = self.net.ports["bolt"]

    def edit(self, files: str, old: str, new: str) -> None:
        for file in self.root.glob(files):
            file.write_text(file.read_text().replace(old, new))

    def rename_node(self, old: str, new: str) -> None:
        self.edit("acme/node-*.toml", f'\n{old} = "', f'\n{new} = "')
        self.edit("acme/node-c.toml", f'name = "{old}"', f'name = "{new}"')

    def prepare_nodes(self) -> None:
        self.rename_node("c", RETIRED)
        (self.root / "bolt/customer.token").touch(0o600)
        (self.root / "bolt/customer.token").write_text(secrets.token_hex(24))
        guest = self.addresses["guest"]
        token = f'{{ file = "customer.token", scope = "read", accounts = ["{guest}"] }}'
        self.edit("bolt/node.toml", "\ntokens = [", f"\ntokens = [\n  {token},")

    def replace_node(self) -> None:
        net = self.net
        net.kill("acme-c")
        until("a leader", lambda: net.status("acme")["condition"] == "saving")
        order = {"node": RETIRED}
        until("consent", lambda: "error" not in net.call("acme", "/v1/group/retire", order))
        until("a retirement", lambda: net.status("acme")["group"]["retired"])
        self.rename_node(RETIRED, "c")
        shutil.rmtree(self.root / "acme/data-c")
        for node in self.nodes["acme"][:2]:
            net.processes[node].send_signal(signal.SIGHUP)
        net.start("acme-c", "node node-c.toml", "acme")
        until("slack", lambda: net.status("acme")["group"]["has_slack"])
        until(
            "its history",
            lambda: not net.call("acme-c", "/v1/status")["history"]["missing_snapshots"],
        )

    def entries(self, owner: str) -> list[Any]:
        """The largest first."""
        page = self.net.call("bolt", f"/v1/addresses/{self.addresses[owner]}/entries")
        return sorted(page["entries"], key=lambda it: -int(it["amount"]))

    def sign(self, payer: str, entry: Any, payee: str, amount: int, reference: bytes) -> Transfer:
        shares = ((payee, amount), (payer, int(entry["amount"]) - amount))
        outputs = tuple(
            Output(amount=share, address=Address(self.addresses[owner]), reference=reference)
            for owner, share in shares
        )
        body = Body(inputs=(entry["id"],), outputs=outputs, valid_from=None, valid_until=None)
        return body.sign(SecretKey.from_file(self.root / payer / "funds.key"))

    def pay_in_one_round(self, payer: str, payee: str, amount: int) -> Any:
        """This release's `pay` first makes an entry of the exact sum, which takes a round."""
        transfer = self.sign(payer, self.entries(payer)[0], payee, amount, b"")
        self.net.call(payer, "/v1/transfers?wait_ms=1", {"hex": transfer.to_bytes().hex()})
        return self.record("payments", payer=payer, payee=payee, amount=amount, stage="certified")

    def spend(self, entry: Any, reference: bytes) -> Transfer:
        """Splits it in two."""
        return self.sign("guest", entry, "guest", int(entry["amount"]) // 2, reference)

    def leave_pending(self, firm: str, transfer: Transfer) -> None:
        sent = {"hex": transfer.to_bytes().hex()}
        answer = self.net.call(firm, "/v1/transfers?wait_ms=1000", sent)
        assert answer["outcome"] == "pending", answer

    def skip(self, firm: str, rival: str) -> None:
        """While crux is paused, a firm takes a transfer whose rival is a round ahead."""
        net = self.net
        entry = self.entries("guest")[0]
        winner, loser = self.spend(entry, b"winner"), self.spend(entry, b"loser")
        net.processes["crux"].send_signal(signal.SIGSTOP)
        self.leave_pending(rival, winner)
        self.leave_pending(firm, loser)
        net.processes["crux"].send_signal(signal.SIGCONT)
        until(
            "a verdict",
            lambda: net.call(firm, f"/v1/transfers/{loser.id}")["outcome"] == "rejected",
        )
        self.record("skipped", firm=firm, id=loser.id, spent_by=winner.id)

    def keep_answers(self) -> None:
        net, guest = self.net, self.addresses["guest"]
        self.spare = self.entries("guest")
        self.facts["feed"] = net.call("bolt", f"/v1/addresses/{guest}/payments")
        self.facts["limited_feed"] = net.call("customer", f"/v1/addresses/{guest}/payments")
        self.facts["receipt"] = net.call(
            "acme", f"/v1/transfers/{self.facts['payments'][1]['id']}/receipt"
        )

    def set_ledger(self) -> None:
        self.net.run("ledger set --queue-tx 4000 --admin-token-file ledger/admin.token")
        self.facts["queue_tx"] = 4000

    def leave_unanswered(self) -> None:
        for firm, entry in zip(FIRMS[:2], self.spare, strict=False):
            transfer = self.spend(entry, b"pending")
            self.leave_pending(firm, transfer)
            self.record("pending", firm=firm, id=transfer.id)


def pack(root: Path, out: Path) -> None:
    def plain(item: tarfile.TarInfo) -> tarfile.TarInfo:
        item.uid, item.gid, item.uname, item.gname = 0, 0, "", ""
        return item

    with tarfile.open(out, "w:xz" if out.suffix == ".xz" else "w:gz") as archive:
        for path in sorted(root.iterdir()):
            if path.suffix not in (".log", ".out") and path.name != "ledger":
                archive.add(path, path.name, filter=plain)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prune", action="store_true", help="let members prune the early history")
    parser.add_argument(
        "--format-2", action="store_true", help="add a group, parts of history and a CSV file"
    )
    parser.add_argument(
        "--answers", action="store_true", help="add to those a retired node, and clients' answers"
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        network = Network(args.binary.resolve(), Path(folder))
        story = StoryWithAnswers(network) if args.answers else Story(network, args.format_2)
        try:
            story.open_head(LEAST_HISTORY_MIB if args.prune else None)
            story.trade()
            if args.prune:
                story.prune()
            if story.is_format_2:
                story.pay_from_file()
                story.replace_disk()
            if isinstance(story, StoryWithAnswers):
                story.replace_node()
                story.skip("acme", "bolt")
                story.skip("bolt", "acme")
                story.keep_answers()
                story.set_ledger()
            story.start_funding()
            story.stop_in_mid_round()
            story.close_stale()
        finally:
            network.kill()
        Path(folder, "facts.json").write_text(json.dumps(story.facts, indent=1))
        pack(Path(folder), args.out)
    print(f"{args.out}: {os.path.getsize(args.out)} bytes")


if __name__ == "__main__":
    main()
