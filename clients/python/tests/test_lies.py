"""A real member behind a relay that may answer falsely."""

import json
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
import urllib3
from headwater import (
    Address,
    Client,
    Header,
    Manifest,
    Output,
    Payment,
    Rejected,
    Saved,
    SecretKey,
    Transfer,
    Undecided,
    Unproven,
    Wallet,
)
from test_cases import cases

BLOCK_MS = 100
LATE = 999_999
PAYEE = Address.of(SecretKey.generate().public)
Lie = Callable[[str, Callable[[str], Any]], object]


@dataclass
class Head:
    member: dict[str, str]
    token: str
    manifest: Manifest
    own: Client
    key: SecretKey

    def client(self, url: str | None = None, **options: Any) -> Client:
        return Client(url or self.member["url"], self.token, **options)

    def prepare(self, valid_blocks: int = 100_000) -> Transfer:
        wallet = Wallet(self.own, self.key, valid_blocks=valid_blocks)
        return wallet.prepare(Output(amount=1, address=PAYEE))

    def pay(self, valid_blocks: int = 100_000) -> tuple[Transfer, int]:
        while True:
            if isinstance(saved := self.own.deliver(made := self.prepare(valid_blocks)), Saved):
                return made, saved.snapshot

    def outlast(self, transfer: Transfer) -> None:
        while self.own.status().snapshot_height <= transfer.body.valid_until:
            time.sleep(0.2)
            self.pay()

    def ask(self, path: str, body: bytes | None = None) -> urllib3.BaseHTTPResponse:
        headers = {"Authorization": f"Bearer {self.token.strip()}"}
        headers["Content-Type"] = "application/octet-stream"
        url = self.member["url"] + path
        return urllib3.request("POST" if body else "GET", url, body=body, headers=headers)

    @contextmanager
    def lying(self, lie: Lie) -> Iterator[str]:
        """`lie` gets a request's path and a way to read the truth. None passes the request on."""
        ask = self.ask

        class Relay(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if (told := lie(self.path, lambda path: ask(path).json())) is None:
                    true = ask(self.path, body)
                    self.wfile.write(b"HTTP/1.0 %d X\r\n\r\n%b" % (true.status, true.data))
                else:
                    data = told if isinstance(told, bytes) else json.dumps(told).encode()
                    self.wfile.write(b"HTTP/1.0 200 X\r\n\r\n%b" % data)

            def do_POST(self) -> None:
                self.do_GET()

        with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            yield f"http://127.0.0.1:{server.server_port}"
            server.shutdown()


def feed_of(client: Client, address: str, cursor: str | None = None, **shown: Any) -> list[Payment]:
    found: list[Payment] = []
    for page in client.follow(address, cursor, **shown):
        found += page.payments
        if page.caught_up:
            break
    return found


@pytest.fixture(scope="module")
def head(members: list[dict[str, str]]) -> Iterator[Head]:
    token, key = Path(members[1]["token_file"]).read_text(), members[0]["key_file"]
    manifest = Manifest.model_validate_json(Path(members[0]["manifest_file"]).read_text())
    with Client(members[1]["url"], token, own_member=True) as own:
        yield Head(members[1], token, manifest, own, SecretKey.from_file(key))


@pytest.fixture(autouse=True)
def with_no_manifest_set(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("HEADWATER_MANIFEST", raising=False)


@pytest.fixture(scope="module")
def past(head: Head) -> tuple[Transfer, int, Transfer]:
    """A payment that is saved and past its time, its snapshot, and another payment."""
    (paid, snapshot), (stranger, _) = head.pay(valid_blocks=30), head.pay()
    head.outlast(paid)
    return paid, snapshot, stranger


@cases("lies.json")
def test_a_false_answer_is_never_final(
    head: Head, past: tuple[Transfer, int, Transfer], case: Any
) -> None:
    paid, snapshot, stranger = past
    transfer = paid if case["is_paid"] else head.prepare()
    ids = {"nobody": "11" * 32, "itself": transfer.id, "stranger": stranger.id}
    says = {name: ids.get(it, it) for name, it in case["says"].items()}
    is_faked = case.get("history", "").startswith("fakes")

    def lie(path: str, truth: Callable[[str], Any]) -> object:
        if path.endswith("/receipt") and "receipt" in case:
            return truth(f"/v1/transfers/{stranger.id}/receipt") | {"id": transfer.id}
        if path.startswith("/v1/transfers") and not path.endswith("/receipt"):
            return {"id": transfer.id, "final": True, "message": "", **says}
        if path == "/v1/status" and case.get("history") == "starts_late":
            return truth(path) | {"history_from": snapshot + 1}
        if path == "/v1/status" and is_faked:
            return truth(path) | {"snapshot_height": LATE}
        if path.startswith("/v1/history") and not path.endswith("limit=1"):
            rounds = truth(path)["rounds"]
            if case.get("history") == "hides_id":
                rounds = [
                    it | {"transfers": [one for one in it["transfers"] if one != paid.id]}
                    for it in rounds
                ]
            if case.get("history") == "hides_snapshot":
                rounds = [it for it in rounds if paid.id not in it["transfers"]]
            for it in rounds[-1:] if is_faked else ():
                it["header"]["ledger_height"] = LATE
                if case["history"] == "fakes_certificate":
                    it["certificate"]["header"] = it["header"]
            return {"rounds": rounds}
        return None

    with head.lying(lie) as url, head.client(url, manifest=head.manifest) as client:
        delivery = client.deliver(transfer, 1)
        assert isinstance(delivery, Undecided)
        assert isinstance(delivery.last, Unproven)
        for answer in (client.submit(transfer), client.lookup(transfer.id)):
            assert (answer.outcome, answer.final, answer.code) == ("unknown", False, "unproven")
        with head.client(f"{url},{head.member['url']}", manifest=head.manifest) as both:
            assert isinstance(both.deliver(transfer), Saved)


def test_true_rejections_are_proven(head: Head) -> None:
    with head.client(manifest=head.manifest) as client:
        body = head.prepare(valid_blocks=20).body
        # Later payments must leave its input alone.
        head.outlast(late := body.model_copy(update={"inputs": ("07" * 32,)}).sign(head.key))
        assert client.submit(late).code == "unproven"
        late = late.for_head(head.manifest.head_id)
        assert client.deliver(late).code == client.submit(late).code == "expired"
        # Its own head may have saved it. The relay drops the header that names that.
        with head.lying(lambda *_: None) as url, head.client(url, manifest=head.manifest) as other:
            assert other.submit(late.for_head("07" * 32)).code == "unproven"
        beaten = head.prepare()
        assert isinstance(client.deliver(Wallet(client, head.key).cancellation(beaten)), Saved)
        assert client.deliver(beaten).code == "input_spent"
        empty = Transfer(body=beaten.body.model_copy(update={"inputs": ()}), witnesses=())
        assert isinstance(client.deliver(empty), Rejected)


def test_only_the_caller_says_whom_to_believe(head: Head, monkeypatch: pytest.MonkeyPatch) -> None:
    paid, snapshot = head.pay()
    saved, owner = Saved(paid.id, snapshot), head.key.public
    with head.client() as client:
        assert "no manifest" in str(client.deliver(paid).last)
        named = Wallet(client, head.key, Address.of(owner, head=head.manifest.head_id))
        assert "no manifest" in str(client.deliver(paid).last)
        with pytest.raises(Unproven, match="no manifest"):
            named.prepare(Output(amount=1, address=PAYEE))
        Wallet(client, head.key, own_member=True)
        assert client.deliver(paid) == saved
    with head.client(manifest=head.manifest.model_copy(update={"nonce": "07" * 32})) as client:
        for transfer in (paid, paid.for_head(None)):
            assert isinstance(client.deliver(transfer), Undecided)
    monkeypatch.setenv("HEADWATER_MANIFEST", head.member["manifest_file"])
    with head.client() as client:
        assert client.deliver(paid) == saved
    # The file may know of an amendment, so it goes before the head's first manifest.
    with (
        head.lying(lambda path, _: {} if path == "/v1/manifest" else None) as url,
        head.client(url) as client,
    ):
        Wallet(client, head.key, Address.of(owner, head=head.manifest.head_id))
        assert client.submit(paid).outcome == "saved"


def test_what_has_no_proof_is_read_only_at_ones_own_member(head: Head) -> None:
    with head.client(manifest=head.manifest) as client:
        for read in (
            lambda: client.deposit("01" * 32),
            lambda: client.withdrawal(0),
        ):
            with pytest.raises(Unproven, match="own_member"):
                read()


def test_a_members_word_moves_no_payee_into_this_head(head: Head) -> None:
    def lie(path: str, truth: Callable[[str], Any]) -> object:
        if not path.endswith("/account"):
            return None
        shown = truth(path)
        shown["account"]["record"] = {"key": None, "rekeys": 1, "book": None, "last": "00" * 32}
        return shown

    elsewhere = Output(amount=1, address=Address.of(PAYEE.owner, head="07" * 32))
    with (
        head.lying(lie) as url,
        head.client(url, manifest=head.manifest) as client,
        pytest.raises(ValueError, match="does not have that record"),
    ):
        Wallet(client, head.key).prepare(elsewhere)


def test_a_later_manifest_is_followed_if_the_known_keys_sign_it(
    head: Head, members: list[dict[str, str]], tmp_path: Path
) -> None:
    def run(it: dict[str, str], *words: str) -> Any:
        command = [os.environ["HEADWATER_BIN"], "--json", "amend", *words]
        given = {
            f"HEADWATER_{name.upper()}": it[name] for name in ("url", "token_file", "ledger_url")
        }
        given["HEADWATER_MANIFEST"] = it["manifest_file"]
        return subprocess.check_output(command, cwd=tmp_path, env=given).splitlines()[-1]

    run(members[0], "propose", "next.json", "--term", "min-deposit=7")
    fingerprint = json.loads(run(members[0], "show", "next.json"))["fingerprint"]
    for it in members:
        run(it, "approve", "next.json", "--fingerprint", fingerprint)
    while not (status := head.own.status()).edition or status.amendment:
        head.pay()
        time.sleep(0.3)
    paid, snapshot = head.pay()
    with head.client(manifest=head.manifest) as client:
        assert client.deliver(paid) == Saved(paid.id, snapshot)
        assert feed_of(client, PAYEE) == feed_of(head.own, PAYEE)


def test_the_settled_header_proves_that_the_head_ended_without_it(
    head: Head, members: list[dict[str, str]]
) -> None:
    last, left = str(head.pay()[1]), head.prepare()
    for it in members:
        command = [
            os.environ["HEADWATER_BIN"],
            "close",
            "--cooperative",
            "--yes",
            "--url",
            it["url"],
        ]
        subprocess.run([*command, "--token-file", it["token_file"]], check=True)
    while head.own.status().condition != "settled":
        time.sleep(0.1)
    with head.client(manifest=head.manifest) as client:
        assert "`settled` header" in str(client.deliver(left).last)
    url = f"{head.member['ledger_url']}/v1/heads/{head.manifest.head_id}"
    settled = Header.model_validate(urllib3.request("GET", url).json()["certificate"]["header"])
    with head.client(manifest=head.manifest, settled=settled) as client:
        assert client.deliver(left).code == "head_settled"
        assert feed_of(client, PAYEE, last) == feed_of(head.own, PAYEE, last) != []
