"""A copy of a change of token that is still on its way could undo a later change."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from headwater import Address, SecretKey, Unreachable, WalletService

GOOD = {
    "account": "desk",
    "sub": 7,
    "address": str(Address.of(SecretKey.generate().public)),
    "token": "t",
    "scope": "pay",
    "token_scope": None,
    "id_prefix": "p",
    "book_snapshot": 0,
}
STANDING_BY = {"error": {"code": "not_ready", "message": ""}}
Change = Callable[[WalletService], object]
changes = pytest.mark.parametrize(
    "change", [lambda it: it.issue_token(7, "pay"), lambda it: it.revoke_token(7)]
)


@contextmanager
def wallet_that_says(status: int, reply: object, got: list[int]) -> Iterator[str]:
    """It answers a question at once, and a change slowly. `got` gets the status of each change."""

    class Wallet(BaseHTTPRequestHandler):
        def say(self, status: int, reply: object) -> None:
            with suppress(OSError):
                self.wfile.write(b"HTTP/1.0 %d X\r\n\r\n%b" % (status, json.dumps(reply).encode()))

        def do_GET(self) -> None:
            self.say(200, GOOD)

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            assert self.headers["Headwater-As-Of"] == "0"
            got.append(status)
            time.sleep(0.6)
            self.say(status, reply)

        def do_DELETE(self) -> None:
            self.do_POST()

    with ThreadingHTTPServer(("127.0.0.1", 0), Wallet) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@changes
def test_a_change_passes_a_standby_and_reaches_a_slow_wallet_once(change: Change) -> None:
    got: list[int] = []
    with (
        wallet_that_says(503, STANDING_BY, got) as standby,
        wallet_that_says(200, GOOD, got) as paying,
        WalletService([standby, paying], "token") as wallet,
    ):
        change(wallet)
    assert got in ([503, 200], [200])


@changes
def test_a_change_that_a_proxy_may_still_deliver_is_not_sent_again(change: Change) -> None:
    got: list[int] = []
    with (
        wallet_that_says(504, "late", got) as one,
        wallet_that_says(504, "late", got) as other,
        WalletService([one, other], "token") as wallet,
        pytest.raises(Unreachable),
    ):
        change(wallet)
    assert got == [504]
