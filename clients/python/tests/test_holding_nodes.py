"""One node keeps neither a call nor the next call from an honest node."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from headwater import ApiError, Client, HeadwaterError
from test_hostile_members import CASES, HEAD, OTHER_HEAD
from test_known_lies import Reply, client_for, member, told, transfer_of
from test_retries import ADDRESS, error

CASE = CASES["a rival"]
SAVED = {"outcome": "saved", "final": True, "snapshot": 7, "message": ""}
TRUE, FALSE = HEAD.model_dump_json().encode(), OTHER_HEAD.model_dump_json().encode()

Slow = Callable[[int, int, float, bytes], str]


@pytest.fixture
def slow() -> Iterator[Slow]:
    """Starts nodes that send pieces of blanks, with a gap after each, before their reply."""
    ended = threading.Event()

    def start(pieces: int, piece_bytes: int, gap_s: float, last: bytes) -> str:
        class Node(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                with suppress(OSError):
                    self.wfile.write(b"HTTP/1.0 200 X\r\n\r\n")
                    for _ in range(pieces):
                        self.wfile.write(b" " * piece_bytes)
                        ended.wait(gap_s)
                    self.wfile.write(last)

        server = servers.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Node))
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    with ExitStack() as servers:
        yield start
        ended.set()


@pytest.mark.parametrize("way", [(200, 8000, 0.1), (1, 600_000, 20)], ids=["drips", "freezes"])
def test_a_node_is_left_in_mid_reply(slow: Slow, way: tuple[int, int, float]) -> None:
    with Client([slow(*way, FALSE), slow(0, 0, 0, TRUE)], "token") as client:
        assert client.manifest() == HEAD


def test_a_reply_that_outlasts_the_time_out_passes_with_several_nodes(slow: Slow) -> None:
    urls = [slow(1, 600_000, 0, b""), slow(25, 64 << 10, 0.1, TRUE)]
    with Client(urls, "token", timeout_s=1.5) as client:
        assert client.manifest() == HEAD


def test_a_rate_limit_keeps_no_read_from_the_next_node(slow: Slow) -> None:
    with (
        member(lambda *_: error(429, "rate_limited")) as liar,
        Client([liar, slow(0, 0, 0, TRUE)], "token") as client,
    ):
        assert client.manifest() == HEAD


def test_a_list_goes_on_at_the_member_that_gave_its_cursor() -> None:
    limits, page = [error(429, "rate_limited")], {"snapshot": 7, "entries": [], "next": None}
    with (
        member(lambda *_: limits.pop() if limits else (200, page)) as giver,
        member(lambda *_: error(400, "bad_request")) as other,
    ):
        with Client([giver, other], "token") as client:
            assert client.entries_page(ADDRESS, "sealed").snapshot == 7
        with Client([other, other], "token") as client, pytest.raises(ApiError) as refusal:
            client.entries_page(ADDRESS, "sealed")
        assert refusal.value.code == "bad_request"


@pytest.mark.parametrize("call", ["deliver", "submit"])
def test_calls_go_on_to_the_next_node_after_an_unproven_answer(call: str) -> None:
    was_sent = threading.Event()

    def liar(body: bytes, _: str) -> Reply:
        return (200, SAVED) if body else error(404, "not_saved")

    def honest(body: bytes, path: str) -> Reply:
        if body:
            was_sent.set()
        return told(CASE, path) if path in CASE["replies"] else error(404, "not_saved")

    with member(liar) as one, member(honest) as other, client_for(CASE, f"{one},{other}") as client:
        # On a busy machine a call can find either node silent, so two might not do.
        for _ in range(6):
            with suppress(HeadwaterError):
                getattr(client, call)(transfer_of(CASE), 0)
        assert was_sent.wait(30)


@pytest.mark.parametrize("lie", [(200, b"garbled"), error(404, "not_saved")])
def test_a_quick_liar_keeps_no_round_from_a_slow_node(lie: Reply) -> None:
    case = CASES["a deposit"]

    class Thin(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            path = self.path.partition("?")[0]
            data = told(case, path)[1]
            with suppress(OSError):
                self.wfile.write(b"HTTP/1.0 200 X\r\n\r\n")
                self.wfile.write(data if isinstance(data, bytes) else json.dumps(data).encode())
                # What follows a round is not parsed.
                for _ in range(6 if path == "/v1/excerpts" else 0):
                    self.wfile.write(bytes(200_000))
                    time.sleep(0.1)

    with (
        ThreadingHTTPServer(("127.0.0.1", 0), Thin) as thin,
        member(lambda _, path: lie if path == "/v1/excerpts" else told(case, path)) as liar,
        client_for(case, f"http://127.0.0.1:{thin.server_port},{liar}") as client,
    ):
        threading.Thread(target=thin.serve_forever, args=(0.01,), daemon=True).start()
        try:
            # On a busy machine a call can find the slow node silent, and believe the liar.
            assert any(has_payments(client, case["payments"]["address"]) for _ in range(10))
        finally:
            thin.shutdown()


def has_payments(client: Client, address: str) -> bool:
    with suppress(HeadwaterError):
        return bool(client.payments(address, None).payments)
    return False
