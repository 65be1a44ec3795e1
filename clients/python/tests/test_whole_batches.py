"""A whole batch is called refused only if no wallet may have taken it."""

import json
import socket
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from headwater import ApiError, Order, Unreachable, WalletService

CASES = json.loads((Path(__file__).parents[2] / "cases/whole-batches.json").read_text())
STATUSES = {"insufficient_funds": 409, "rate_limited": 429}


def reply(word: str) -> bytes:
    if word in ("lost", "bad_gateway"):
        return b"" if word == "lost" else b"HTTP/1.0 502 X\r\n\r\n"
    if word in ("pending", "saved"):
        report = {"id": "mine", "status": word, "final": word == "saved", "message": ""}
        return b"HTTP/1.0 200 X\r\n\r\n" + json.dumps({"payments": [report]}).encode()
    error = json.dumps({"error": {"code": word, "message": ""}})
    return f"HTTP/1.0 {STATUSES.get(word, 503)} X\r\n\r\n{error}".encode()


def wallet_that_says(words: list[str], servers: ExitStack) -> str:
    left = iter(words)

    class Wallet(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(reply(next(left, words[-1])))

    if not words:
        deaf = servers.enter_context(socket.socket())
        deaf.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{deaf.getsockname()[1]}"
    server = servers.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Wallet))
    threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    servers.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


@pytest.mark.parametrize("case", CASES, ids=lambda it: it["name"])
def test_a_whole_batch_is_refused_only_if_no_wallet_may_have_it(case: Any) -> None:
    timeout_s = 1 if case["outcome"] == "unknown" else 60
    with ExitStack() as servers:
        urls = [wallet_that_says(words, servers) for words in case["wallets"]]
        wallet = servers.enter_context(WalletService(urls, "token"))
        try:
            [report] = wallet.pay_all([Order(id="mine", amount=1)], timeout_s, whole=True)
            outcome = report.model_dump()["status"]
        except Unreachable:
            outcome = "unknown"
        except ApiError as error:
            outcome = "refused" if error.code == "insufficient_funds" else error.code
    assert outcome == case["outcome"]
