"""The cases that all three libraries pass, and a fork."""

import json
import multiprocessing
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from headwater import (
    Address,
    Client,
    Link,
    Offer,
    Order,
    SecretKey,
    Transfer,
    Unreachable,
    WalletService,
)
from headwater.origins import entries_made
from headwater.transfer import Offered

ORDER = Order(id="mine", amount=1)
CALLS = {
    "pay": lambda it, time_s: it.pay(ORDER, time_s),
    "cancel": lambda it, time_s: it.cancel(ORDER, time_s),
    "report": lambda it, _: it.report(ORDER),
    "pay_all": lambda it, time_s: it.pay_all([ORDER], time_s, whole=True),
    "sub_account": lambda it, _: it.sub_account(7, account="desk"),
    "issue_token": lambda it, _: it.issue_token(7, "pay", account="desk"),
    "statement": lambda it, _: it.statement(),
}


def cases(name: str) -> Any:
    listed = json.loads((Path(__file__).parents[2] / "cases" / name).read_text())
    return pytest.mark.parametrize("case", listed, ids=lambda it: it["name"])


@contextmanager
def server_that_says(reply: object, ports: list[int]) -> Iterator[str]:
    """`ports` gets the caller's port of each request."""

    class Wallet(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            ports.append(self.client_address[1])
            body = json.dumps(reply).encode()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Wallet) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@cases("origins.json")
def test_a_body_shows_whose_its_entries_are(case: Any) -> None:
    made = entries_made(bytes.fromhex(case["body"]), Address(case["address"]), case["asset"])
    assert [{"id": entry, "amount": str(it)} for entry, it in made.items()] == case["entries"]


def try_case(case: Any, wallet: WalletService) -> None:
    if case["is_taken"]:
        assert CALLS[case["call"]](wallet, 60)
    else:
        with pytest.raises(Unreachable):
            CALLS[case["call"]](wallet, 0)


@cases("replies.json")
def test_a_reply_is_taken_only_if_it_names_what_was_asked(case: Any) -> None:
    with server_that_says(case["reply"], []) as url, WalletService(url, "token") as wallet:
        try_case(case, wallet)


@pytest.mark.filterwarnings("ignore:.*fork")
@cases("replies.json")
def test_each_case_holds_on_both_sides_of_a_fork(case: Any) -> None:
    with server_that_says(case["reply"], []) as url, WalletService(url, "token") as wallet:
        try_case(case, wallet)
        child = multiprocessing.get_context("fork").Process(target=try_case, args=(case, wallet))
        child.start()
        try_case(case, wallet)
        child.join()
    assert child.exitcode == 0


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_shares_no_connection_with_its_parent() -> None:
    ports: list[int] = []
    with (
        server_that_says({"ledger_height": 1}, ports) as url,
        WalletService(url, "token") as wallet,
    ):
        wallet.ledger_height()
        if not (child := os.fork()):
            try:
                wallet.ledger_height()
                wallet.close()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        wallet.ledger_height()
    parents, childs, parents_again = ports
    assert parents == parents_again != childs


def test_a_feed_is_not_followed_from_a_later_now_than_the_callers() -> None:
    address = Address.of(SecretKey.generate().public)
    with (
        server_that_says("away", []) as url,
        Client(url, "token", own_member=True) as client,
        pytest.raises(Unreachable),
    ):
        next(client.follow(address, "now"))


def test_a_silent_partner_leaves_a_settled_heads_failure_in_doubt_whatever_came_before() -> None:
    report = {"head": "ab" * 32, "final": True, "message": ""}
    payments = [
        {**report, "id": "first", "status": "cancelled"},
        {**report, "id": "mine", "status": "failed", "code": "head_settled"},
    ]
    with (
        server_that_says({"payments": payments}, []) as url,
        server_that_says("away", []) as silent,
        WalletService([url, silent], "token") as wallet,
    ):
        _, mine = wallet.pay_all([Order(id="first", amount=1), ORDER], 0)
    assert (mine.status, mine.final) == ("unknown", False)


@pytest.mark.parametrize("asset", [0, 1])
def test_a_link_that_takes_an_offer_is_encoded_in_any_asset(asset: int) -> None:
    key = SecretKey.generate()
    own, some = Address.of(key.public), "ab" * 32
    takes = Offered(entry=some, maker=own, asset=asset, amount=1, offer=Offer(taker=own, until=9))
    transfer = Link(book=own, payer=own, takes=takes).body(some, some, [some]).sign(key)
    assert Transfer.from_bytes(transfer.to_bytes()) == transfer
