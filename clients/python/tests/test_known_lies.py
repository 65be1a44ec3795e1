"""The forged proofs and lying members of vectors/lies.json."""

import itertools
import json
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from urllib.parse import urlsplit

import pytest
from headwater import (
    AccountReceipt,
    Address,
    Client,
    Header,
    HeadwaterError,
    Manifest,
    Receipt,
    Transfer,
)
from test_retries import error
from test_vectors import broken_rule, each, load, parse

LIES = load("lies")
MANIFESTS = {name: parse(Manifest, it) for name, it in LIES["manifests"].items()}


@each(LIES["proofs"])
def test_a_proof_gets_its_verdict(case: dict[str, Any]) -> None:
    manifest = MANIFESTS[case["manifest"]]
    settled = case["settled"] and parse(Header, case["settled"])

    def verify() -> None:
        if account := case.get("account"):
            parse(AccountReceipt, account["receipt"]).verify(manifest, account["address"], settled)
        else:
            parse(Receipt, case["receipt"]).verify(manifest, case["receipt"]["id"], settled)

    assert broken_rule(verify) == case["error"]


Reply = tuple[int, Any]


@contextmanager
def member(answer: Callable[[bytes, str], Reply]) -> Iterator[str]:
    """`answer` gets a request's body and path, and gives a status with JSON or bytes."""

    class Member(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, told = answer(body, urlsplit(self.path).path)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(told if isinstance(told, bytes) else json.dumps(told).encode())

        def do_POST(self) -> None:
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Member) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def told(case: dict[str, Any], path: str) -> Reply:
    if (reply := case["replies"].get(path)) is None:
        return 404, b""
    return 200, reply.get("json") or bytes.fromhex(reply["bytes"])


def client_for(case: dict[str, Any], url: str) -> Client:
    settled = case["settled"] and parse(Header, case["settled"])
    return Client(url, "token", manifest=MANIFESTS.get(case["manifest"]), settled=settled)


def transfer_of(case: dict[str, Any]) -> Transfer:
    sent = case["submit"]
    return Transfer.from_bytes(bytes.fromhex(sent["bytes"])).for_head(sent["head"])


def is_believed(client: Client, case: dict[str, Any]) -> bool:
    if "submit" in case:
        return client.submit(transfer_of(case)).final
    return bool(client.payments(case["payments"]["address"], None).payments)


@each(LIES["members"])
def test_a_member_is_believed_only_with_proof(
    case: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("HEADWATER_MANIFEST", raising=False)
    with member(lambda _, path: told(case, path)) as url, client_for(case, url) as client:
        try:
            assert is_believed(client, case) == case["is_believed"]
        except HeadwaterError:
            if case["is_believed"]:
                raise


@each([it for it in LIES["members"] if "submit" in it])
def test_a_transfer_is_judged_by_its_bytes(case: dict[str, Any]) -> None:
    """A program with its own signer can leave a head's name on an address. No byte shows that."""
    plain = transfer_of(case)
    (output,) = plain.body.outputs
    named = output.model_copy(update={"address": Address.of(output.address.owner, head=plain.head)})
    transfer = plain.model_copy(
        update={"body": plain.body.model_copy(update={"outputs": (named,)})}
    )
    with member(lambda _, path: told(case, path)) as url, client_for(case, url) as client:
        assert client.submit(transfer).final == case["is_believed"]


@each([it for it in LIES["members"] if it["is_believed"]])
def test_a_rate_limit_only_slows_a_proof(case: dict[str, Any]) -> None:
    refusals = itertools.cycle([True, False])

    def answer(body: bytes, path: str) -> Reply:
        is_refused = not body and next(refusals)
        return error(429, "rate_limited") if is_refused else told(case, path)

    with member(answer) as url, client_for(case, url) as client:
        assert is_believed(client, case)
