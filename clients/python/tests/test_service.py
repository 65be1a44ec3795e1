"""Against a real wallet service. HEADWATER_BIN names the binary."""

import json
import os
import queue
import subprocess
import threading
from collections.abc import Iterator
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from headwater import (
    Address,
    ApiError,
    Client,
    Invalid,
    Order,
    Output,
    Refused,
    SecretKey,
    Wallet,
    WalletService,
    verify_webhook,
)

BLOCK_MS = 200
SECRET = "whsec_" + "QUJD" * 8
POSTS: queue.Queue[tuple[dict[str, str], bytes]] = queue.Queue()
PAYEE = Address.of(SecretKey.generate().public)


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        POSTS.put((dict(self.headers), self.rfile.read(int(self.headers["content-length"]))))
        self.send_response(204)
        self.end_headers()


@pytest.fixture(scope="module")
def service(
    members: list[dict[str, str]], tmp_path_factory: pytest.TempPathFactory
) -> Iterator[WalletService]:
    folder, own = tmp_path_factory.mktemp("wallet"), members[0]
    receiver = HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(SECRET)
    (folder / "wallet.toml").write_text(f"""
        journal = "journal"
        manifest = "{own["manifest_file"]}"
        ledger = "{own["ledger_url"]}"
        api.listen = "127.0.0.1:0"
        api.tokens = [{{ file = "{own["token_file"]}", scope = "pay" }}]
        members = [{{ url = "{own["url"]}", token_file = "{own["token_file"]}" }}]
        accounts.desk.key = "{own["key_file"]}"
        webhook = {{ url = "http://127.0.0.1:{receiver.server_port}", secret_file = "secret" }}
    """)
    command = [os.environ["HEADWATER_BIN"], "--json", "wallet"]
    subprocess.run([*command, "init", "--first"], cwd=folder, check=True)
    with subprocess.Popen([*command, "serve"], cwd=folder, stdout=subprocess.PIPE) as wallet:
        try:
            url = json.loads(wallet.stdout.readline())["url"]
            with WalletService(url, Path(own["token_file"]).read_text()) as service:
                yield service
        finally:
            wallet.terminate()
            receiver.shutdown()


def test_each_id_is_paid_once_and_listed(service: WalletService) -> None:
    order = Order(id="rent", to=PAYEE, amount=250, reference="März", created_at=datetime.now(UTC))
    paid = service.pay(order)
    assert (paid.status, paid.final, paid.amount, paid.to) == ("saved", True, 250, PAYEE)
    assert service.pay(order) == service.cancel(order) == service.report("rent") == paid
    other = Order(id="rent", to=PAYEE, amount=1)
    with pytest.raises(ApiError, match="conflict"):
        service.pay(other)
    assert service.cancel("wage-3").status == "cancelled"

    wages = [Order(id=f"wage-{number}", to=PAYEE, amount=2) for number in range(1200)]
    refused, *results = service.pay_all([other, *wages])
    assert isinstance(refused, Refused)
    assert [it.id for it in results if it.status != "saved"] == ["wage-3"]
    assert {it.id: it for it in service.payments()} == {it.id: it for it in [paid, *results]}
    withdrawn = service.withdraw(Order(id="out", amount=70))
    assert (withdrawn.final, withdrawn.payout.final) == (True, True)


def test_new_money_comes_by_cursor_and_by_signed_webhook(
    service: WalletService, members: list[dict[str, str]]
) -> None:
    cursor = service.incoming("now").next
    with Client(members[1]["url"], Path(members[1]["token_file"]).read_text()) as client:
        payer = Wallet(client, SecretKey.from_file(members[1]["key_file"]))
        client.deliver(
            payer.prepare(Output(amount=9, address=members[0]["address"], reference=b"tip"))
        )
    (payment,) = service.incoming(cursor, wait_ms=60_000).payments
    assert (payment.amount, payment.reference, payment.payers) == (9, "tip", (payer.address,))

    while verify_webhook(SECRET, *(post := POSTS.get(timeout=120))).kind == "deposit":
        pass
    headers, body = post
    posted = verify_webhook(SECRET, headers, body)
    # The two readers began at different snapshots, which a cursor goes on to say after its place.
    assert posted.model_copy(update={"cursor": payment.cursor}) == payment
    assert posted.cursor.split("-")[0] == payment.cursor.split("-")[0]
    assert service.incoming(posted.cursor).payments == ()
    for forged in [
        (SECRET, headers, body.replace(b'"9"', b'"900"')),
        ("QUJE" * 8, headers, body),
        (SECRET, {}, body),
    ]:
        with pytest.raises(Invalid):
            verify_webhook(*forged)
