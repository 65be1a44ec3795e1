"""Against a real wallet service. HEADWATER_BIN names the binary."""

import base64
import hmac
import json
import os
import queue
import subprocess
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

import pytest
from headwater import (
    Address,
    ApiError,
    Ask,
    Client,
    Decision,
    Invalid,
    Order,
    Output,
    Refused,
    SecretKey,
    Wallet,
    WalletService,
    verify_webhook,
    verify_webhook_batch,
)
from pycamt.parser import Camt053Parser

BLOCK_MS = 200
DEVNET_OPTIONS = ["--asset", "EUR:2", "--asset", "BOND:0"]
SECRET = "whsec_" + "QUJD" * 8
POSTS: queue.Queue[tuple[dict[str, str], bytes]] = queue.Queue()
PAYEE = Address.of(SecretKey.generate().public)


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        POSTS.put((dict(self.headers), self.rfile.read(int(self.headers["content-length"]))))
        self.send_response(204)
        self.end_headers()


@pytest.fixture(scope="module")
def wallet_url(
    members: list[dict[str, str]], tmp_path_factory: pytest.TempPathFactory
) -> Iterator[str]:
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
            yield json.loads(wallet.stdout.readline())["url"]
        finally:
            wallet.terminate()
            receiver.shutdown()


@pytest.fixture(scope="module")
def service(members: list[dict[str, str]], wallet_url: str) -> Iterator[WalletService]:
    with WalletService(wallet_url, Path(members[0]["token_file"]).read_text()) as service:
        yield service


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
    listed = service.withdraw_all([Order(id=f"out-{at}", amount=1) for at in range(100)])
    assert [(it.final, it.payout.place) for it in listed] == [(True, at) for at in range(100)]


def test_new_money_comes_by_cursor_and_by_signed_webhook(
    service: WalletService, members: list[dict[str, str]]
) -> None:
    cursor = service.incoming("now").next
    with Client(members[1]["url"], Path(members[1]["token_file"]).read_text()) as client:
        payer = Wallet(client, SecretKey.from_file(members[1]["key_file"]), own_member=True)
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
        for verify in (verify_webhook, verify_webhook_batch):
            with pytest.raises(Invalid):
                verify(*forged)

    assert verify_webhook_batch(SECRET, headers, body) == [posted]
    batch, seconds = b'{"type":"batch","events":[%s,%s]}' % (body, body), int(time.time())
    digest = hmac.digest(b"ABC" * 8, b"a.%d.%s" % (seconds, batch), "sha256")
    signed = {"webhook-id": "a", "webhook-timestamp": str(seconds)}
    signed["webhook-signature"] = f"v1,{base64.b64encode(digest).decode()}"
    assert verify_webhook_batch(SECRET, signed, batch) == [posted, posted]


def test_a_customer_has_an_address_a_token_a_feed_and_a_statement(
    service: WalletService, wallet_url: str
) -> None:
    cursor = service.incoming("now", sub="all").next
    ann, *_ = opened = service.open_sub_accounts(range(7, 1207))
    assert [it.sub for it in service.sub_accounts()] == [it.sub for it in opened]
    assert (len(opened), ann.address.number, ann.token_scope) == (1200, 7, None)
    assert service.pay(Order(id="top-up", to=ann.address, amount=40)).status == "saved"
    (payment,) = service.incoming(cursor, sub="all", wait_ms=60_000).payments
    assert (payment.sub, payment.amount) == (7, 40)

    issued = service.issue_token(7, "pay")
    with WalletService(wallet_url, issued.token) as own:
        paid = own.pay(Order(id=f"{issued.id_prefix}rent", to=PAYEE, amount=15))
        assert (paid.status, paid.sub, paid.payer.number) == ("saved", 7, 7)
        assert [it.amount for it in own.incoming(None).payments] == [40]
        lines = [(it.kind, it.amount, it.balance) for it in own.statement().lines]
        assert lines == [("received", 40, 40), ("paid", 15, 25)]
        assert service.sub_account(7).available == 25
        assert service.revoke_token(7).token_scope is None
        with pytest.raises(ApiError, match="unauthorized"):
            own.report(paid.id)


def test_an_order_expires_and_a_whole_batch_takes_all_ids_or_none(service: WalletService) -> None:
    height = service.ledger_height()
    late = service.pay(Order(id="late", to=PAYEE, amount=1, valid_until=1))
    assert (late.status, late.code) == ("failed", "expired")
    timely = Order(id="timely", to=PAYEE, amount=1, valid_until=height + 10_000)
    assert service.pay(timely).status == "saved"

    # Only a batch that is sent in one piece is refused for its last order.
    wages = [Order(id=f"whole-{number}", to=PAYEE, amount=1) for number in range(1200)]
    with pytest.raises(ApiError, match="insufficient_funds") as raised:
        service.pay_all([*wages, Order(id="bonus", to=PAYEE, amount=2**60)], whole=True)
    assert [(it.account, it.needs) for it in raised.value.short] == [("desk", 2**60 + 1200)]
    with pytest.raises(ApiError, match="not_found"):
        service.report("whole-0")
    assert [it.status for it in service.pay_all(wages, whole=True)] == ["saved"] * 1200


def test_a_bad_row_is_refused_alone_and_by_its_own_place(service: WalletService) -> None:
    slips = {3: {"to": PAYEE[:-1]}, 1001: {"amount": 0}, 1199: {"reference": "x" * 37}}
    sound = {"to": PAYEE, "amount": 1}
    orders = [Order(id=f"row-{at}", **sound | slips.get(at, {})) for at in range(1200)]
    results = service.pay_all(orders)
    refused = {at: it.error.index for at, it in enumerate(results) if isinstance(it, Refused)}
    assert refused == {at: at for at in slips}
    assert {it.status for at, it in enumerate(results) if at not in slips} == {"saved"}


def test_a_customer_captures_cash_and_buys_a_bond(members, wallet_url, service, tmp_path):
    (customer,) = service.open_sub_accounts([900])
    hold = Order(id="hold", to=customer.address, amount=1000, asset="EUR", until=2**60 + 1)
    # An offer can have such a height, though a wallet takes it only from its partner.
    handed = {"id": "hold", "to": str(customer.address), "amount": "1000", "asset": "EUR"}
    body = json.dumps(handed | {"until": hold.until, "ordered_with": []}).encode()
    token = Path(members[0]["token_file"]).read_text().strip()
    headers = {"authorization": f"Bearer {token}"}
    urlopen(Request(f"{wallet_url}/v1/reservations", body, headers)).close()
    assert service.reserve(hold).unit.show(1000) == "10.00 EUR"
    (held,) = service.offers(sub=900)
    assert service.capture(Decision(id="bill", offer=held, amount=950)).status == "saved"
    price = Ask(amount=900, asset="EUR")
    sale = service.offer(Order(id="sell", to=customer.address, amount=5, asset="BOND", price=price))
    buy = Decision(id="buy", offer=sale.offer, reference="<5 & more>")
    assert service.accept(buy) == service.accept(buy)
    assert service.decline(Decision(id="no", offer=sale.offer)).code == "offer_gone"
    assert [str(it) for it in service.balances(sub=900).values()] == ["0", "0.50 EUR", "5 BOND"]
    assert [str(it) for it in service.sub_account(900).assets] == ["0.50 EUR", "5 BOND"]
    assert service.status().accounts["desk"].address == members[0]["address"]
    feed = service.incoming(None, sub=900, all_assets=True, offers=True).payments
    assert [it.offer for it in feed if it.kind == "offered"] == [held, sale.offer]
    assert service.incoming(None, sub=900).payments == ()

    own, file = members[0], tmp_path / "statement.xml"
    command = [os.environ["HEADWATER_BIN"], "statement", held.maker, "--asset", "EUR"]
    command += ["--manifest", own["manifest_file"]]
    command += ["--url", own["url"], "--token-file", own["token_file"], "--out", file]
    command += ["--wallet", wallet_url, "--wallet-token-file", own["token_file"]]
    subprocess.run(command, check=True)
    statement = Camt053Parser.from_file(file)
    lines = [
        (it["CreditDebitIndicator"], it["Amount"], it["EndToEndId"])
        for it in statement.get_transactions()[1:]
    ]
    assert lines == [
        ("DBIT", "10.00", "hold"),
        ("CRDT", "0.50", "NOTPROVIDED"),
        ("CRDT", "9.00", "buy"),
    ]
    assert statement.get_transactions()[-1]["RemittanceInformation"] == buy.reference
