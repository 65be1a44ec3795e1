"""A call for many orders says what it did with each, whatever stops it."""

import json
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from headwater import Address, ApiError, Invalid, Order, Refused, SecretKey, WalletService
from test_cases import cases

Reply = tuple[int, object] | None
STATUSES = {"bad_request": 400, "unauthorized": 401, "rate_limited": 429}


@contextmanager
def wallet_that(answers: Callable[[Any], Reply]) -> Iterator[WalletService]:
    class Wallet(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if reply := answers(json.loads(self.rfile.read(int(self.headers["Content-Length"])))):
                self.wfile.write(f"HTTP/1.0 {reply[0]} X\r\n\r\n{json.dumps(reply[1])}".encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Wallet) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        with WalletService(f"http://127.0.0.1:{server.server_port}", "token") as wallet:
            yield wallet
        server.shutdown()


def error(code: str, message: str = "", **fields: object) -> Reply:
    return STATUSES[code], {"error": {"code": code, "message": message, **fields}}


@cases("batches.json")
def test_each_order_has_its_own_result(case: Any) -> None:
    words, bad = iter(case["replies"]), case.get("bad", [])

    def answers(batch: Any) -> Reply:
        ids = [it["id"] for it in batch["payments"]]
        for index in (at for at, it in enumerate(ids) if int(it) in bad):
            return error("bad_request", f"at `payments[{index}]`: no", index=index)
        if (word := next(words, case["replies"][-1])) in STATUSES:
            return error(word)
        item: Any = {"status": word, "final": word == "saved", "message": ""}
        item = {"error": {"code": "busy", "message": ""}} if word == "each_busy" else item
        return None if word == "lost" else (200, {"payments": [{"id": it, **item} for it in ids]})

    orders = [Order(id=str(row), amount=1) for row in range(case["orders"])]
    with wallet_that(answers) as wallet:
        if case["results"] is None:
            with pytest.raises(ApiError):
                wallet.pay_all(orders)
            return
        results = wallet.pay_all(orders, 3 if case.get("runs_out") else 600)
    assert [it.id for it in results] == [it.id for it in orders]
    got = [it.error.code if isinstance(it, Refused) else it.code or it.status for it in results]
    assert got == [word for count, word in case["results"] for _ in range(count)]
    blamed = [(it.error.index, it.error.message) for it in results if isinstance(it, Refused)]
    assert blamed == [(row, f"at `payments[{row}]`: no") for row in bad]


def test_a_mistake_that_needs_no_wallet_to_see_stops_all_orders() -> None:
    orders = [Order(id=str(row), amount=1) for row in range(1500)]
    with wallet_that(lambda _: pytest.fail("it was sent")) as wallet:
        for last in (orders[3], orders[3].model_copy(update={"id": "x", "reference": "\ud800"})):
            with pytest.raises(Invalid, match=r"1500 .*none was sent"):
                wallet.pay_all([*orders, last], 0)
        with pytest.raises(Invalid, match="number 10000 "):
            wallet.open_sub_accounts([*range(1, 10_001), 0])


def test_an_error_says_how_many_sub_accounts_are_open() -> None:
    one = {"account": "desk", "token_scope": None, "id_prefix": ""}
    one["address"] = Address.of(SecretKey.generate().public)

    def answers(opening: Any) -> Reply:
        opened = {"sub_accounts": [{**one, "sub": it} for it in opening["subs"]]}
        return (200, opened) if opening["subs"][0] == 1 else error("unauthorized")

    with wallet_that(answers) as wallet, pytest.raises(ApiError, match="first 10000") as raised:
        wallet.open_sub_accounts(range(1, 10_002))
    assert (raised.value.done, raised.value.code) == (10_000, "unauthorized")
