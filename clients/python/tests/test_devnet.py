"""Against real members. HEADWATER_BIN names the binary."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest
from headwater import (
    Address,
    ApiError,
    Client,
    Invalid,
    Manifest,
    Output,
    Receipt,
    Rejected,
    Saved,
    SecretKey,
    TooLittle,
    Transfer,
    Undecided,
    Wallet,
)

BLOCK_MS = 500


@pytest.fixture
def clients(members):
    clients = [
        Client(one["url"], Path(one["token_file"]).read_text(), own_member=True) for one in members
    ]
    yield clients
    for client in clients:
        client.close()


@pytest.fixture
def wallet(members, clients):
    return Wallet(clients[0], SecretKey.from_file(members[0]["key_file"]))


@pytest.fixture
def payee():
    return Address.of(SecretKey.generate().public)


def test_status_says_whether_the_member_needs_fuel(clients):
    assert clients[0].status().ledger.needs_fuel is False


def test_pay_follow_and_verify(members, clients, wallet, payee):
    feed = clients[1].follow(payee, "now")
    cursor = next(feed).next
    transfer = wallet.prepare(Output(amount=250, address=payee, reference=b"invoice 7"))
    assert transfer.body.valid_until > transfer.body.valid_from
    saved = clients[0].deliver(transfer)
    assert isinstance(saved, Saved)

    assert clients[2].deliver(Transfer.from_bytes(transfer.to_bytes())) == saved
    assert clients[2].lookup(transfer.id).snapshot == saved.snapshot
    assert clients[2].balance(payee).amount == clients[2].owner_balance(payee.owner).amount == 250
    assert [entry.id for entry in clients[2].entries(payee)] == [transfer.output_id(0)]

    (payment,) = next(page.payments for page in feed if page.payments)
    assert (payment.kind, payment.amount, payment.reference) == ("received", 250, b"invoice 7")
    assert payment.payers == (wallet.address,)
    assert clients[2].payments(payee, cursor).payments == (payment,)
    assert clients[2].payments(payee, payment.cursor).payments == ()

    manifest = Manifest.model_validate_json(Path(members[0]["manifest_file"]).read_text())
    assert clients[1].manifest().head_id == manifest.head_id == members[0]["head"]
    receipt = Receipt.model_validate_json(clients[1].receipt(transfer.id).model_dump_json())
    assert receipt.verify(manifest, transfer.id) == saved.snapshot
    assert [output.amount for output in receipt.transfer.outputs] == [250]


def test_a_named_address_is_paid_only_in_its_head(members, clients, wallet, payee):
    with pytest.raises(Invalid, match="is for head 0707"):
        wallet.prepare(Output(amount=3, address=Address.of(payee.owner, head="07" * 32)))
    named = Address.of(payee.owner, head=members[0]["head"])
    own = Wallet(
        clients[0], SecretKey.from_file(members[0]["key_file"]), members[0]["head_address"]
    )
    transfer = own.prepare(Output(amount=3, address=named))
    assert isinstance(clients[0].deliver(transfer), Saved)
    assert clients[1].balance(named).amount == 3
    (paid,) = clients[1].receipt(transfer.id).transfer.outputs
    assert (paid.amount, paid.address, paid.to_main_ledger) == (3, payee, False)


def test_a_cancellation_beats_its_payment(clients, wallet, payee):
    payment, twin = (wallet.prepare(Output(amount=5, address=payee)) for _ in range(2))
    assert payment.id != twin.id
    cancellation = wallet.cancellation(payment)
    assert isinstance(clients[0].deliver(cancellation), Saved)
    lost = clients[1].deliver(payment)
    assert isinstance(lost, Rejected)
    assert (lost.code, lost.spent_by) == ("input_spent", cancellation.id)


def test_two_like_payments_with_no_change_are_never_both_saved(clients, wallet, payee):
    emptied = Wallet(clients[0], SecretKey.generate())
    funding = wallet.prepare(Output(amount=5, address=emptied.address))
    assert isinstance(clients[0].deliver(funding), Saved)
    rent = Output(amount=5, address=payee, reference=b"rent")
    payments = [emptied.prepare(rent) for _ in range(2)]
    assert sum(isinstance(clients[0].deliver(payment), Saved) for payment in payments) == 1


def wait_until_stopped(pid):
    """A process's threads go on until the one that takes the signal has had a turn."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        # A thread may just have ended.
        with contextlib.suppress(OSError):
            if all(") T " in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/stat")):
                return
        time.sleep(0.005)
    pytest.fail(f"process {pid} has not stopped")


def test_a_stall_is_undecided_and_then_pays_once(members, clients, wallet, payee):
    transfer = wallet.prepare(Output(amount=9, address=payee))
    os.kill(members[2]["pid"], signal.SIGSTOP)
    try:
        wait_until_stopped(members[2]["pid"])
        assert isinstance(clients[0].deliver(transfer, timeout_s=2), Undecided)
        assert clients[0].saved_balance(payee).amount == 0
    finally:
        os.kill(members[2]["pid"], signal.SIGCONT)
    assert isinstance(clients[1].deliver(transfer), Saved)
    assert clients[0].balance(payee).amount == 9


def test_an_account_key_spends_more_entries_than_fit_in_a_transfer(clients, wallet, payee):
    key = SecretKey.generate()
    account = Wallet(clients[1], key, Address.of(wallet.address.owner, key.public))
    dust = wallet.prepare(*[Output(amount=1, address=account.address)] * 150)
    assert isinstance(clients[0].deliver(dust), Saved)
    payment = account.prepare(Output(amount=150, address=payee))
    assert isinstance(clients[1].deliver(payment), Saved)
    assert clients[0].balance(payee).amount == 150


def test_a_withdrawal_and_a_deposit_can_be_followed(clients, wallet):
    withdrawal = wallet.prepare(Output(amount=3, address=wallet.address, to_main_ledger=True))
    assert isinstance(clients[0].deliver(withdrawal), Saved)
    moves = {move.kind: move for move in clients[0].payments(wallet.address, None).payments}
    assert clients[0].withdrawal(moves["withdrawal"].number).paid is not None
    assert clients[0].deposit(moves["deposit"].id).stage == "credited"


def test_mistakes_say_what_to_do(members, wallet, payee, tmp_path):
    with pytest.raises(TooLittle, match="pay less"):
        wallet.prepare(Output(amount=2**64 - 1, address=payee))
    with Client(members[0]["url"], "wrong") as client, pytest.raises(ApiError, match="token"):
        client.status()
    (copy := tmp_path / "funds.key").write_text(Path(members[0]["key_file"]).read_text())
    copy.chmod(0o644)
    with pytest.raises(Invalid, match="chmod 600"):
        SecretKey.from_file(copy)
