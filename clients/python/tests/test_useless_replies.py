"""A client leaves a node whose replies lead nowhere, and no reply makes it raise or hang."""

import json
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice, repeat
from pathlib import Path

import pytest
from headwater import (
    Address,
    ApiError,
    Body,
    Client,
    Order,
    Output,
    Saved,
    SecretKey,
    Undecided,
    Unreachable,
    WalletService,
    keep,
)

KEY = SecretKey.generate()
ADDRESS = Address.of(KEY.public)
TRANSFER = Body(
    inputs=("01" * 32,), outputs=(Output(amount=1, address=ADDRESS),), valid_from=0, valid_until=9
).sign(KEY)
OK = b"HTTP/1.1 200 OK\r\n"

Serve = Callable[..., str]


def reply(status: int, /, **fields: object) -> bytes:
    return b"HTTP/1.0 %d X\r\n\r\n" % status + json.dumps(fields).encode()


def answer(outcome: str, **fields: object) -> bytes:
    final = outcome == "saved"
    return reply(200, id=TRANSFER.id, outcome=outcome, final=final, message="", **fields)


def error(status: int, code: str) -> bytes:
    return reply(status, error={"code": code, "message": ""})


def page(next_cursor: str, caught_up: bool) -> bytes:
    return reply(200, payments=[], next=next_cursor, caught_up=caught_up)


SAVED, GONE = answer("saved", snapshot=7), answer("unknown", code="history_gone")


@pytest.fixture
def heads_named() -> list[str | None]:
    return []


@pytest.fixture
def node(heads_named: list[str | None]) -> Iterator[Serve]:
    """Starts nodes that give one reply to everything, and then any more bytes without end."""

    def start(first: bytes | Callable[[str | None], bytes], without_end: bytes = b"") -> str:
        class Node(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                heads_named.append(named := self.headers.get("Headwater-Head"))
                with suppress(OSError):
                    self.wfile.write(first(named) if callable(first) else first)
                    self.wfile.writelines(repeat(without_end) if without_end else [])

            def do_POST(self) -> None:
                self.do_GET()

        server = servers.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Node))
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    with ExitStack() as servers:
        yield start


@pytest.mark.parametrize("stuck", [GONE, answer("unknown")])
def test_a_transfer_goes_on_from_a_node_that_gives_it_no_outcome(node: Serve, stuck: bytes) -> None:
    assert Client([node(stuck), node(SAVED)], "token", own_member=True).deliver(
        TRANSFER, 30
    ) == Saved(TRANSFER.id, 7)


def test_history_is_gone_only_once_each_node_has_been_tried(
    node: Serve, heads_named: list[str | None]
) -> None:
    assert (
        Client(node(GONE), "token", own_member=True).deliver(TRANSFER, 30).last.code
        == "history_gone"
    )
    assert len(heads_named) == 1, "it is not sent again"
    assert (
        Client([node(GONE), node(SAVED)], "token", own_member=True).lookup(TRANSFER.id).outcome
        == "saved"
    )
    pruned = node(error(410, "pruned"))
    assert (
        Client([pruned, node(page("6", True))], "token", own_member=True)
        .payments(ADDRESS, "5")
        .next
        == "6"
    )
    for other, code in [
        (error(500, "other"), "pruned"),
        (error(503, "not_here_yet"), "not_here_yet"),
    ]:
        with pytest.raises(ApiError, match=code):
            Client([pruned, node(other)], "token", own_member=True).payments(ADDRESS, "5")


def test_a_feed_leaves_a_node_that_neither_moves_nor_is_caught_up(node: Serve) -> None:
    urls = [node(page("5", False)), node(page("6", True))]
    assert "6" in [
        it.next for it in islice(Client(urls, "token", own_member=True).follow(ADDRESS, "5"), 2)
    ]
    wallet = WalletService(urls, "token")
    assert "6" in [wallet.incoming("5").next for _ in range(2)]


def test_a_batch_turns_to_the_partner_that_can_pay(node: Serve) -> None:
    def batch(status: str) -> bytes:
        report = {"id": "a", "status": status, "final": status == "saved", "message": ""}
        return reply(200, payments=[report])

    wallet = WalletService([node(batch("pending")), node(batch("saved"))], "token")
    assert wallet.pay_all([Order(id="a", amount=1, to=ADDRESS)], 30)[0].status == "saved"


@pytest.mark.parametrize("urls", [1, 3])
def test_a_calls_own_time_out_ends_its_wait_for_frozen_nodes(urls: int) -> None:
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        all_frozen, ended = [f"http://127.0.0.1:{frozen.getsockname()[1]}"] * urls, []

        def call() -> None:
            ended.append(
                Client(all_frozen, "token", own_member=True, timeout_s=86_400).deliver(
                    TRANSFER, 0.1
                )
            )
            with pytest.raises(Unreachable):
                WalletService(all_frozen, "token", timeout_s=86_400).cancel("a", 0.1)
            ended.append(None)

        (thread := threading.Thread(target=call, daemon=True)).start()
        thread.join(60)
        assert [type(it) for it in ended] == [Undecided, type(None)]


@pytest.mark.parametrize(
    "damaged",
    [
        [OK + b"Content-Length: 9999999999999\r\n\r\n{"],
        [OK + b"Transfer-Encoding: chunked\r\n\r\n-5\r\n"],
        [b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: x\r\nConnection: upgrade\r\n\r\n"],
        [answer("refused", code="busy", can_retry=True, retry_after_ms=10**400)],
        [OK + b"\r\n", b" " * 65_536],
        [b"", b"HTTP/1.1 100 Continue\r\n\r\n"],
    ],
    ids=["length", "chunk", "upgrade", "advice", "endless", "endless headers"],
)
def test_a_damaged_reply_is_undecided_and_the_next_node_is_asked(
    node: Serve, damaged: list[bytes]
) -> None:
    assert isinstance(
        Client(node(*damaged), "token", own_member=True).deliver(TRANSFER, 0.1), Undecided
    )
    assert (
        Client([node(*damaged), node(SAVED)], "token", own_member=True).lookup(TRANSFER.id).outcome
        == "saved"
    )


def test_a_kept_transfer_names_its_head_at_every_rerun(
    node: Serve, heads_named: list[str | None], tmp_path: Path
) -> None:
    path, head = tmp_path / "invoice.transfer", "ab" * 32
    keep(path, lambda: TRANSFER.for_head(head))
    kept = keep(path, lambda: pytest.fail("prepared twice"))
    assert (kept, path.read_bytes()) == (TRANSFER, TRANSFER.to_bytes())
    delivery = Client(node(error(409, "conflict")), "token", own_member=True).deliver(kept)
    assert (type(delivery), heads_named) == (Undecided, [head])


@pytest.mark.parametrize("code", ["busy", "not_here_yet"])
def test_a_submission_is_not_refused_if_another_node_may_have_taken_it(
    node: Serve, code: str
) -> None:
    broken, refusing = node(b""), node(answer("refused", code=code, can_retry=True))
    assert Client(refusing, "token", own_member=True).submit(TRANSFER).code == code
    assert (
        Client([broken, refusing], "token", own_member=True).submit(TRANSFER).outcome == "unknown"
    )
    forged = node(answer("refused", code="bad_witness", can_retry=False))
    assert Client([broken, forged], "token", own_member=True).submit(TRANSFER).code == "bad_witness"


def wallet_in(head: str, status: str, is_final: bool) -> Callable[[str | None], bytes]:
    """Its reply does for one order and for a batch."""
    report = {"id": "a", "head": head, "status": status, "final": is_final, "message": ""}
    report |= {"code": "head_settled"} if status == "failed" else {}
    own = reply(200, payments=[report], **report)
    return lambda named: own if named in (None, head) else elsewhere(head)


def elsewhere(head: str) -> bytes:
    return reply(409, error={"code": "conflict", "message": "", "head": head})


def test_a_url_in_another_head_is_passed_over(node: Serve) -> None:
    other, kept = node(elsewhere("02" * 32)), TRANSFER.for_head("01" * 32)
    assert Client([other, node(SAVED)], "token", own_member=True).deliver(kept) == Saved(
        TRANSFER.id, 7
    )
    with pytest.raises(Unreachable):
        WalletService([node(b""), other], "token", head="01" * 32).report("a")
    with pytest.raises(ApiError, match="conflict"):
        WalletService([other, other], "token", head="01" * 32).report("a")


def test_lists_are_read_in_the_head_that_was_named(
    node: Serve, heads_named: list[str | None]
) -> None:
    wallet = WalletService(node(page("6", True)), "token", head="01" * 32)
    assert (list(wallet.payments()), wallet.incoming(None).next) == ([], "6")
    assert heads_named == ["01" * 32] * 2


def test_an_order_stays_in_the_head_that_first_reported_on_it(node: Serve) -> None:
    paying, ended = wallet_in("01" * 32, "saved", False), wallet_in("02" * 32, "failed", True)
    urls, order = [node(paying), node(ended)], Order(id="a", amount=1)
    assert WalletService(urls, "token").withdraw(order, 1).status == "saved"
    assert WalletService(urls, "token").pay_all([order], 1)[0].status == "saved"


def test_an_id_is_not_called_unpaid_while_the_partner_is_in_another_head(node: Serve) -> None:
    paying, ended = wallet_in("01" * 32, "saved", True), wallet_in("02" * 32, "failed", True)
    urls, order = [node(ended), node(paying)], Order(id="a", amount=1)
    for ask in [WalletService.pay, WalletService.report]:
        with pytest.raises(ApiError, match="different heads"):
            ask(WalletService(urls, "token"), order)
    (result,) = WalletService(urls, "token").pay_all([order])
    assert (result.status, result.final) == ("unknown", False)
    assert "different heads" in result.message
    assert WalletService(urls, "token", head="01" * 32).pay(order).status == "saved"
    assert WalletService([urls[0], node(ended)], "token").pay(order).status == "failed"


def test_nor_is_it_after_a_settlement_while_the_partner_is_silent(node: Serve) -> None:
    head, order = "02" * 32, Order(id="a", amount=1)
    urls = [node(wallet_in(head, "failed", True)), node(b"")]
    with pytest.raises(Unreachable, match="`head`"):
        WalletService(urls, "token").pay(order, 0.5)
    assert WalletService(urls, "token", head=head).pay(order).status == "failed"
    urls[0] = node(wallet_in(head, "cancelled", True))
    assert WalletService(urls, "token").pay(order).status == "cancelled"


def test_a_list_that_leads_back_to_an_earlier_page_ends(node: Serve) -> None:
    client = Client(node(reply(200, snapshot=1, entries=[], next="7")), "token")
    with pytest.raises(Unreachable, match="never ends"):
        list(client.entries(ADDRESS))
