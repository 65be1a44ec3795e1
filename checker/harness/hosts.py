"""A head of groups whose nodes run on other machines. Somebody else starts them, and breaks those machines."""

import asyncio
import json
import subprocess
from dataclasses import asdict
from pathlib import Path

import aiohttp

from ..client.proofs import head_id
from ..record import Recorder
from .cluster import Cluster, Node, Plan, read_key
from .endings import Ending
from .service import Service, until

LEDGER_PORT, API_PORT, PEER_PORT, GROUP_PORT = 7300, 7400, 7401, 7404
PATIENCE_FOR_A_PERSON_S = 900


class HostedCluster(Cluster):
    """The plan's first host has the ledger, the wallets and the clients. The next three have member 0, and so on."""

    def __init__(self, binary: Path, folder: Path, plan: Plan, http: aiohttp.ClientSession, recorder: Recorder) -> None:
        super().__init__(binary, folder, plan, http, recorder)
        self.hosts = dict(zip((node for member in self.members for node in member.group), plan.hosts[1:], strict=True))
        for node, host in self.hosts.items():
            _move(node, host, API_PORT)
            node.peer_port.move(host, PEER_PORT)
            node.group_port.move(host, GROUP_PORT)
            node.is_elsewhere = True

    def ledger_url(self, node: Node) -> str:
        return f"https://{self.plan.hosts[0]}:{LEDGER_PORT}"

    def node_settings(self) -> list[str]:
        return ['tls = { certificate = "../tls.pem", key = "../tls.key" }']

    async def start(self) -> None:
        """From the folder that `prepare` made."""
        self.manifest = json.loads((self.folder / "manifest.json").read_text())
        self.head = head_id(self.manifest)
        for member in self.members:
            member.keys = {role: read_key(member.folder / f"{role}.key") for role in ("head", "fuel", "funds")}
        for node in self.machines:
            self.configure(node, self.members[node.member])
        _move(self.ledger, self.plan.hosts[0], LEDGER_PORT)
        await self.start_ledger("--tls-certificate", "../tls.pem", "--tls-key", "../tls.key")
        await self.until_saving()


def _move(service: Service, host: str, port: int) -> None:
    service.port.move(host, port)
    service.url = f"https://{service.port.address}"


class HostedEnding(Ending):
    async def two_nodes(self) -> None:
        t0 = self.cluster.recorder.now()
        print("Now take away every node but two of one group.", flush=True)

        async def two_are_left() -> bool:
            replies = await asyncio.gather(*(self.cluster.status(node) for node in self.cluster.machines))
            self.survivors = [
                node for node, it in zip(self.cluster.machines, replies, strict=True) if "error" not in it
            ]
            return len(self.survivors) == 2 and self.survivors[1] in self.survivor.group

        await until("two nodes of one group were left", two_are_left, PATIENCE_FOR_A_PERSON_S)
        taken = [node.index for node in self.cluster.machines if node not in self.survivors]
        self.cluster.recorder.write("destroyed", t0=t0, nodes=taken)
        await self.vanish()


async def prepare(binary: Path, folder: Path, plan: Plan) -> None:
    """Makes the keys, the ledger's data and each node's settings, and prints which folder is whose."""
    folder.mkdir()
    names = ",".join(f"{'IP' if host[0].isdigit() else 'DNS'}:{host}" for host in plan.hosts)
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    command += ["-subj", "/CN=checker", "-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*command, "-keyout", "tls.key", "-out", "tls.pem"], cwd=folder, check=True, capture_output=True)
    (folder / "plan.json").write_text(json.dumps(asdict(plan)))
    recorder = Recorder(folder)
    async with aiohttp.ClientSession() as http:
        cluster = HostedCluster(binary, folder, plan, http, recorder)
        try:
            await cluster.start_ledger()
            await cluster.make_head()
        finally:
            await cluster.stop()
    recorder.close()
    for node, host in cluster.hosts.items():
        print(f"{host}: {node.folder.name}")
