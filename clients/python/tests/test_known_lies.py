"""The forged proofs and lying members of vectors/lies.json."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from urllib.parse import urlsplit

from headwater import AccountReceipt, Client, Header, HeadwaterError, Manifest, Receipt, Transfer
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


@contextmanager
def member(replies: dict[str, Any]) -> Iterator[str]:
    class Member(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = replies.get(urlsplit(self.path).path, {})
            self.send_response(200 if reply else 404)
            self.end_headers()
            text = json.dumps(reply["json"]).encode() if "json" in reply else b""
            self.wfile.write(text or bytes.fromhex(reply.get("bytes", "")))

        def do_POST(self) -> None:
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Member) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def is_believed(client: Client, case: dict[str, Any]) -> bool:
    if sent := case.get("submit"):
        transfer = Transfer.from_bytes(bytes.fromhex(sent["bytes"]))
        return client.submit(transfer.for_head(sent["head"])).final
    return bool(client.payments(case["payments"]["address"], None).payments)


@each(LIES["members"])
def test_a_member_is_believed_only_with_proof(case: dict[str, Any]) -> None:
    manifest = MANIFESTS.get(case["manifest"])
    settled = case["settled"] and parse(Header, case["settled"])
    with (
        member(case["replies"]) as url,
        Client(url, "token", manifest=manifest, settled=settled) as client,
    ):
        try:
            assert is_believed(client, case) == case["is_believed"]
        except HeadwaterError:
            if case["is_believed"]:
                raise
