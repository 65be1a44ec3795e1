"""Members that would keep a client waiting, fill its memory, or lead it into another head."""

import itertools
import threading
import time
import tracemalloc
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import pytest
from headwater import (
    Address,
    Client,
    HeadwaterError,
    Manifest,
    Output,
    Receipt,
    Rejected,
    SecretKey,
    Transfer,
    Undecided,
    Unproven,
    Unreachable,
    Wallet,
)
from test_known_lies import LIES, MANIFESTS, Reply, client_for, member, told, transfer_of
from test_retries import error
from test_vectors import parse

CASES = {it["name"]: it for it in LIES["members"]}
KEY, HEAD = SecretKey.generate(), MANIFESTS["first"]
OTHER_HEAD = HEAD.model_copy(update={"nonce": "07" * 32})
STATUS = CASES["expired"]["replies"]["/v1/status"]["json"]
OUTPUT = Output(amount=250, address=Address.of(KEY.public))


def entries(amounts: list[int], after: int | None = None) -> Reply:
    listed = [
        {"id": f"{(after or 0) * 1000 + at:064x}", "amount": str(it)}
        for at, it in enumerate(amounts)
    ]
    return 200, {"snapshot": 7, "entries": listed, "next": after and str(after)}


def test_only_the_manifest_says_which_head_this_is() -> None:
    def answer(_: bytes, path: str) -> Reply:
        said = {"/v1/manifest": OTHER_HEAD.model_dump_json().encode(), "/v1/status": status}
        return (200, said[path]) if path in said else entries([250])

    status = STATUS
    there = Address.of(KEY.public, head=OTHER_HEAD.head_id)
    with member(answer) as url, Client(url, "token", manifest=HEAD, own_member=True) as client:
        assert Wallet(client, KEY).prepare(OUTPUT).head == HEAD.head_id
        with pytest.raises(HeadwaterError):
            Wallet(client, KEY).prepare(Output(amount=250, address=there))
        with pytest.raises(HeadwaterError):
            Wallet(client, KEY, there).prepare(OUTPUT)
        status = STATUS | {"head": OTHER_HEAD.head_id}
        with pytest.raises(Unproven, match="is in head"):
            Wallet(client, KEY).prepare(OUTPUT)


def test_a_liar_is_left_though_another_node_was_asked_for_its_proof() -> None:
    case, sent = CASES["a rival"], []

    def liar(body: bytes, path: str) -> Reply:
        saved = {"outcome": "saved", "final": True, "snapshot": 7, "message": ""}
        sent.extend([path] * bool(body))
        if len(sent) > 3:
            return error(400, "bad_request")
        return (200, saved) if body else error(503, "not_ready")

    def honest(_: bytes, path: str) -> Reply:
        return told(case, path) if path in case["replies"] else error(404, "not_saved")

    with member(liar) as one, member(honest) as other, client_for(case, f"{one},{other}") as client:
        assert isinstance(client.deliver(transfer_of(case)), Rejected)


@pytest.mark.parametrize("count", [255, 1000])
def test_made_up_manifests_are_not_tried_one_by_one(
    count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    case, editions, tries = (
        CASES["a later manifest with one more key"],
        [LIES["manifests"]["first"]],
        [],
    )
    for edition in range(1, count + 1):
        previous = parse(Manifest, editions[-1]).hash
        amends = {"head": HEAD.head_id, "previous": previous, "edition": edition, "founders": []}
        editions.append(editions[0] | {"version": 2, "amends": amends})
    newest, verify = editions[-1] | {"earlier": editions[:-1]}, Receipt.verify

    def counted(*arguments: Any) -> int:
        tries.append(1)
        return verify(*arguments) if len(tries) <= 4 else 7

    def answer(_: bytes, path: str) -> Reply:
        return (200, newest) if path == "/v1/manifest/newest" else told(case, path)

    monkeypatch.setattr(Receipt, "verify", counted)
    with member(answer) as url, client_for(case, url) as client:
        assert isinstance(client.deliver(transfer_of(case)), Undecided)


def test_a_long_list_of_entries_is_not_kept() -> None:
    def peak_bytes(count: int) -> int:
        pages = (entries([1] * 1000, page % count or None) for page in range(1, count + 1))

        def answer(_: bytes, path: str) -> Reply:
            return (200, STATUS) if path == "/v1/status" else next(pages)

        with member(answer) as url, Client(url, "token", manifest=HEAD) as client:
            tracemalloc.start()
            try:
                with pytest.raises(HeadwaterError, match=f"has {1000 * count}, and needs"):
                    Wallet(client, KEY).prepare(Output(amount=10**9, address=OUTPUT.address))
                return tracemalloc.get_traced_memory()[1]
            finally:
                tracemalloc.stop()

    assert peak_bytes(60) < 2 * peak_bytes(15)


@pytest.mark.parametrize("endless", ["entries", "origins", "splits"])
def test_prepare_ends_whatever_the_member_says(endless: str) -> None:
    numbers, limit = itertools.count(1), time.monotonic() + 120
    spent = {"outcome": "rejected", "final": True, "code": "input_spent", "spent_by": "01" * 32}

    def answer(body: bytes, path: str) -> Reply:
        if time.monotonic() > limit:
            return error(400, "too_late")
        if path.endswith("/entries"):
            return entries([], next(numbers)) if endless == "entries" else entries([300])
        if path.endswith("/origins"):
            return 200, {"bodies": [], "before": 10**9 - next(numbers)}
        return 200, spent | {"id": Transfer.from_bytes(body).id, "message": ""} if body else STATUS

    own = endless == "splits"
    with (
        member(answer) as url,
        Client(url, "token", manifest=HEAD, own_member=own) as client,
        pytest.raises(HeadwaterError) as raised,
    ):
        Wallet(client, KEY).prepare(OUTPUT, timeout_s=0.3)
    assert "too_late" not in str(raised.value)


def test_a_false_round_is_refused_before_it_is_parsed() -> None:
    case = CASES["a deposit"]
    true = told(case, "/v1/excerpts")[1]

    def answer(_: bytes, path: str) -> Reply:
        # It claims millions of transfers, in a snapshot that has none.
        is_round = path == "/v1/excerpts"
        return (200, true[:-4] + b"\xff" * (32 << 20)) if is_round else told(case, path)

    with (
        member(answer) as url,
        client_for(case, url) as client,
        pytest.raises(Unreachable, match="too long"),
    ):
        client.payments(case["payments"]["address"], None)


@pytest.mark.parametrize(("piece_bytes", "is_read"), [(64 << 10, True), (1, False)])
def test_a_reply_is_given_up_only_when_it_hardly_moves(piece_bytes: int, is_read: bool) -> None:
    class Slow(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(ConnectionError):
                self.wfile.write(b"HTTP/1.0 200 X\r\n\r\n")
                for _ in range(40):
                    self.wfile.write(b" " * piece_bytes)
                    time.sleep(0.1)
                self.wfile.write(HEAD.model_dump_json().encode())

    with HTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        with Client(f"http://127.0.0.1:{server.server_port}", "token", timeout_s=3) as client:
            if is_read:
                assert client.manifest() == HEAD
            else:
                with pytest.raises(Unreachable):
                    client.manifest()
