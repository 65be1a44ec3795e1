"""What the client makes of replies that a healthy devnet does not give."""

import json
import os
import socket
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest
from headwater import Address, ApiError, Body, Client, Output, Saved, SecretKey, Undecided, keep

KEY = SecretKey.generate()
ADDRESS = Address.of(KEY.public)
TRANSFER = Body(
    inputs=("01" * 32,), outputs=(Output(amount=1, address=ADDRESS),), valid_from=0, valid_until=9
).sign(KEY)
HANG_UP = None


def answer(outcome, **fields):
    final = outcome in ("saved", "rejected")
    return 200, {"id": TRANSFER.id, "outcome": outcome, "final": final, "message": "", **fields}


def error(status, code, **fields):
    return status, {"error": {"code": code, "message": "", **fields}}


@contextmanager
def scripted_node():
    """Yields its URL, the replies that it will give in order, and the requests that it got."""
    replies, requests = [], []

    class Member(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append((parse_qs(urlsplit(self.path).query), body))
            if (reply := replies.pop(0)) is not HANG_UP:
                self.send_response(reply[0])
                self.end_headers()
                self.wfile.write(json.dumps(reply[1]).encode())

        def do_POST(self):
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Member) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", replies, requests
        server.shutdown()


@pytest.fixture
def scripted():
    with (
        scripted_node() as (url, replies, requests),
        Client(url, "token", own_member=True) as client,
    ):
        yield client, replies, requests


def test_the_same_bytes_are_sent_until_the_answer_is_final(scripted):
    client, replies, requests = scripted
    replies += [HANG_UP, (504, "from a proxy"), error(429, "rate_limited"), answer("unknown")]
    replies += [answer("refused", code="busy", can_retry=True), answer("pending")]
    replies += [answer("rejected", code="expired", id="ff" * 32), answer("saved", snapshot=7)]
    assert client.deliver(TRANSFER) == Saved(TRANSFER.id, 7)
    assert [body for _, body in requests] == [TRANSFER.to_bytes()] * 8


def test_a_refused_transfer_is_not_sent_again_sooner_than_advised(scripted):
    client, replies, requests = scripted
    replies.append(answer("refused", code="busy", can_retry=True, retry_after_ms=60_000))
    assert client.deliver(TRANSFER, timeout_s=59).last.retry_after_ms == 60_000
    assert len(requests) == 1


@pytest.mark.parametrize(
    "reply", [answer("refused", code="bad_witness", can_retry=False), error(401, "unauthorized")]
)
def test_giving_up_is_undecided_and_not_false(scripted, reply):
    client, replies, requests = scripted
    replies.append(reply)
    delivery = client.deliver(TRANSFER)
    assert isinstance(delivery, Undecided)
    assert len(requests) == 1
    with pytest.raises(TypeError, match="three outcomes"):
        bool(delivery)


def test_the_feed_keeps_its_cursor_across_faults_and_stops_at_a_gap(scripted):
    client, replies, requests = scripted
    replies += [(200, {"payments": [], "next": "5-0", "caught_up": True}), HANG_UP]
    replies += [error(503, "stopping"), error(410, "pruned", history_from=9)]
    feed = client.follow(ADDRESS, "now")
    assert next(feed).next == "5-0"
    with pytest.raises(ApiError) as raised:
        next(feed)
    assert (raised.value.code, raised.value.history_from) == ("pruned", 9)
    assert [query["from"] for query, _ in requests] == [["now"], ["5-0"], ["5-0"], ["5-0"]]


def test_a_kept_transfer_is_prepared_once_and_its_folder_is_synced_each_time(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.fstat(file).st_ino))
    path = tmp_path / "invoice.transfer"
    assert keep(path, lambda: TRANSFER).id == TRANSFER.id
    assert keep(path, lambda: pytest.fail("prepared twice")).id == TRANSFER.id
    assert synced == [path.stat().st_ino, tmp_path.stat().st_ino, tmp_path.stat().st_ino]
    assert list(tmp_path.iterdir()) == [path]


def test_a_token_never_goes_unencrypted_to_another_host() -> None:
    for host in ["node.example", "192.0.2.1", "127.0.0.1.example", "localhost@node.example"]:
        with pytest.raises(ValueError, match="unencrypted"):
            Client(f"http://{host}:7400", "token", own_member=True)
    for url in ["http://localhost", "http://127.0.0.2", "http://[::1]", "https://node.example"]:
        Client(url, "token", own_member=True).close()


def test_transfers_and_feeds_are_carried_past_frozen_and_failing_nodes() -> None:
    # A busy machine may make a live node look slow, so each has replies to spare.
    page = (200, {"payments": [], "next": "5-0", "caught_up": True})
    with (
        socket.create_server(("127.0.0.1", 0)) as frozen,
        scripted_node() as (first, first_replies, _),
        scripted_node() as (second, second_replies, second_requests),
        Client(
            [f"http://127.0.0.1:{frozen.getsockname()[1]}", first, second], "token", own_member=True
        ) as client,
    ):
        first_replies[:] = [page] * 20
        second_replies[:] = [(502, "from a proxy")] * 20
        feed = client.follow(ADDRESS, "now")
        assert next(feed).next == "5-0"

        first_replies[:] = [error(503, "stopping")] * 20
        second_replies[:] = [(200, {**page[1], "next": "6-0"})] * 20
        assert next(feed).next == "6-0"
        assert second_requests[-1][0]["from"] == ["5-0"]

        first_replies[:] = [answer("saved", snapshot=7)] * 20
        second_replies[:] = [answer("refused", code="catching_up", can_retry=True)] * 20
        assert client.deliver(TRANSFER) == Saved(TRANSFER.id, 7)


def test_a_node_that_judges_a_transfer_keeps_the_wait_at_a_failing_one_short() -> None:
    with (
        scripted_node() as (failing, failures, requests),
        scripted_node() as (judge, replies, _),
        Client([failing, judge], "token", own_member=True) as client,
    ):
        failures[:] = [(502, "from a proxy")] * 50
        replies[:] = [answer("refused", code="busy", can_retry=True)] * 4
        replies += [answer("saved", snapshot=7)] * 20
        assert client.deliver(TRANSFER) == Saved(TRANSFER.id, 7)
    waits = [query["wait_ms"][0] for query, *_ in requests]
    assert len(waits) > 2
    assert len(set(waits)) == 1
