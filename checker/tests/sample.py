"""The record of a small, faultless run, made up with real keys and signatures."""

from collections import defaultdict
from typing import Any

from ..client.codec import ZERO_HASH, Json, Key, counted, digest, entry_bytes, raw, u64
from ..client.headers import header_hash, public_header, salts, transfers_root
from ..client.merkle import parent
from ..client.proofs import head_id
from ..client.transfers import MadeBy, entry_id, output, tip_id, transfer_id
from ..record import Record, history_digest

KEYS = [Key(bytes([seed]) * 32) for seed in range(1, 10)]
HEAD_KEYS, ACME, BOLT = KEYS[:2], KEYS[2].address, KEYS[3].address
PAYEE, DEPOSITOR, LATE_DEPOSITOR = (key.address for key in KEYS[4:7])
MANIFEST: Json = {
    "version": 1,
    "ledger": ZERO_HASH,
    "nonce": ZERO_HASH,
    "terms": {
        "window_blocks": 44,
        "dispute_fee": "10",
        "stall_limit_blocks": 99,
        "min_deposit": "1",
        "max_entries": 99,
        "checkpoint_transfers": 99,
    },
    "members": [
        {"keys": {"head": KEYS[at].public, "fuel": KEYS[at + 7].public, "funds": KEYS[at + 2].public}, "proofs": []}
        for at in range(2)
    ],
}
HEAD = head_id(MANIFEST)
DEPOSIT, LATE_DEPOSIT, BY_WALLET = "d0" * 32, "d1" * 32, "ee" * 32
LIKE_DEPOSIT, LIKE_DEPOSITOR = "d2" * 32, Key(bytes(32)).address
COINS = [entry_id(MadeBy.DEPOSIT, DEPOSIT, at) for at in range(3)]


def body(spent: str, *outputs: Json) -> Json:
    return {"version": 1, "inputs": [spent], "outputs": list(outputs), "fee": "0", "valid_from": 0, "valid_until": 50}


PAYMENT_BODY = body(COINS[0], output(100, BOLT))
PAYMENT = transfer_id(PAYMENT_BODY)
RECEIVED = entry_id(MadeBy.TRANSFER, PAYMENT, 0)
BODIES = [
    PAYMENT_BODY,
    body(RECEIVED, output(30, PAYEE, withdraw=True), output(70, BOLT)),
    body(COINS[0], output(100, ACME)),
    body(COINS[2], output(100, BOLT)),
]
_, WITHDRAWAL, RIVAL, REFUSED = map(transfer_id, BODIES)
WALLET_OUTPUTS = [output(100, BOLT, b"order-0")]
LINK_BODY = body(tip_id(HEAD, ACME, ZERO_HASH)) | {"operation": {"link": {"book": ACME, "from": ACME, "note": ""}}}
LINK = transfer_id(LINK_BODY)


def rounds() -> list[Json]:
    """A deposit to Acme, then its payment to Bolt and Bolt's withdrawal, then a wallet's payment and a link."""
    made: list[Json] = []
    steps: list[tuple[list[str], int, int]] = [([], 300, 0), ([PAYMENT, WITHDRAWAL], 200, 70)]
    steps.append(([BY_WALLET, LINK], 100, 170))
    for number, (transfers, acme, bolt) in enumerate(steps, 1):
        unpaid = [{"amount": "30", "address": PAYEE}] * (number > 1)
        header = {
            "version": 2,
            "manifest": HEAD,
            "record": ZERO_HASH,
            "head": HEAD,
            "number": number,
            "inputs": ZERO_HASH,
            "ledger_height": 5,
            "time_ms": number,
            "previous": header_hash(made[-1]["header"]) if made else ZERO_HASH,
            "transfer_count": len(transfers),
            "member_totals": [str(acme), str(bolt)],
            "other_owners": {"total": "0", "count": 0, "root": ZERO_HASH},
            "deposits": {"count": 1, "total": "300", "approved": ZERO_HASH},
            "withdrawals": {
                "count": len(unpaid),
                "total": str(30 * len(unpaid)),
                "first_unpaid": 0,
                "unpaid": digest("unpaid", counted(map(entry_bytes, unpaid))),
            },
            "checkpoint": {"number": 0, "digest": ZERO_HASH},
            "last": False,
        }
        header["transfers_root"] = transfers_root(header, transfers)
        signatures = [key.sign("headwater/header", header_hash(header)) for key in HEAD_KEYS]
        certificate = {"header": header, "signatures": signatures, "unpaid": unpaid}
        made.append({"header": header, "certificate": certificate, "transfers": transfers})
    return made


def feed_of_acme() -> Json:
    items: list[Json] = [
        {"cursor": f"1.{at + 1}", "snapshot": 1, "id": DEPOSIT, "kind": "deposit", "entry": coin}
        for at, coin in enumerate(COINS)
    ]
    items.append({"cursor": "2.1", "snapshot": 2, "id": PAYMENT, "kind": "spent", "inputs": COINS[:1], "outputs": []})
    items.append(
        {
            "cursor": "3.1",
            "snapshot": 3,
            "id": BY_WALLET,
            "kind": "spent",
            "inputs": COINS[1:2],
            "outputs": WALLET_OUTPUTS,
        }
    )
    return {"payments": [item | {"address": ACME, "amount": "100"} for item in items], "next": "4.0", "caught_up": True}


def receipt_of_payment(certificate: Json) -> Json:
    header = certificate["header"]
    hashed, (salt, other_salt) = header_hash(header), salts(header, 2)
    held = digest("hold", raw(HEAD) + u64(header["number"]) + raw(hashed))
    return {
        "id": PAYMENT,
        "transfer": PAYMENT_BODY,
        "index": 0,
        "salt": salt,
        "proof": [parent(other_salt, WITHDRAWAL)],
        "links": [],
        "certificate": {"header": public_header(header), "signatures": certificate["signatures"]},
        "holds": [{"number": 2, "header": hashed, "signature": key.sign("headwater/hold", held)} for key in HEAD_KEYS],
    }


def sample() -> Record:
    record: Record = defaultdict(list)

    def add(kind: str, t: float, **fields: Any) -> None:
        record[kind].append({"kind": kind, "t": t, "t0": t - 0.1, "node": 0, "start": 1, **fields})

    def submit(t: float, transfer: str, answer: Json, stream: int | None = 0) -> None:
        tag = len(record["sent"])
        add("sent", t, tag=tag, id=transfer, stream=stream, good_witness=True, wait_ms=None if stream == 0 else 2000)
        add("answer", t + 0.5, tag=tag, answer=answer)

    chain = rounds()
    second, final = chain[1]["certificate"], chain[2]["certificate"]
    add("setup", 0, manifest=MANIFEST, block_ms=100, grouped=[])
    add("history_kept", 0, first=1)
    add("wallet_accounts", 0, accounts=[ACME])
    add("wallets_are_new", 0)
    add("deposit", 0, id=DEPOSIT, entries=[{"amount": "100", "address": ACME}] * 3, refund=DEPOSITOR)
    add("deposit", 0, id=LATE_DEPOSIT, entries=[{"amount": "7", "address": BOLT}], refund=LATE_DEPOSITOR)
    for each in BODIES:
        add("built", 1, id=transfer_id(each), body=each)
    for t, round_ in zip((1, 3, 7), chain, strict=True):
        add("round", t, **round_)
    submit(2, PAYMENT, {"outcome": "saved", "snapshot": 2})
    submit(2, WITHDRAWAL, {"outcome": "saved", "snapshot": 2})
    submit(2, RIVAL, {"outcome": "rejected", "code": "input_spent", "spent_by": PAYMENT})
    submit(2, REFUSED, {"outcome": "refused", "code": "busy", "retry_after_ms": 50}, stream=None)
    for t in (4, 6):
        add("status", t, reply={"member": 0, "signed": 2, "saved": 2, "ledger": {"final_height": 15}})
    add("lookup", 5, subject=PAYMENT, reply={"outcome": "saved", "snapshot": 2})
    add("balance", 5, subject=BOLT, reply={"snapshot": 2, "amount": "70", "entries": 1})
    add(
        "entries",
        5,
        subject=ACME,
        reply={"snapshot": 2, "entries": [{"id": c, "amount": "100"} for c in COINS[1:]], "next": None},
    )
    add("owner_balance", 5, subject=KEYS[2].public, reply={"snapshot": 2, "amount": "200"})
    add("accounts", 5, subject=KEYS[2].public, reply={"snapshot": 2, "accounts": [{"address": ACME, "amount": "200"}]})
    add("past_balance", 5, subject=ACME, reply={"snapshot": 1, "amount": "300"})
    add("barrier", 5, reply={"snapshot": 2})
    add("exit_kit", 5, reply={"certificate": second})
    receipt = receipt_of_payment(second)
    add("receipt", 5, subject=PAYMENT, reply=receipt)
    add("wallet_order", 6, id="order-0", to=BOLT, amount="100", withdrawal=False)
    for t in (7, 8):
        add(
            "wallet",
            t,
            wallet="wallet-0",
            id="order-0",
            action="pay",
            reply={"status": "saved", "final": True, "transfer": BY_WALLET, "amount": "100"},
        )
    add("command", 8, order=record["wallet_order"][0], status=0)
    add("followed", 8, after=0, snapshots=[[r["header"]["number"], header_hash(r["header"])] for r in chain])
    add("feed", 8, reader="acme", scope="addresses", subject=ACME, cursor="0", reply=feed_of_acme())
    links = {"links": [{"snapshot": 3, "body": LINK_BODY}], "caught_up": True}
    add("links", 8, subject=ACME, after=ZERO_HASH, reply=links)
    account = {"record": {"key": None, "rekeys": 0, "book": ACME, "last": LINK}}
    add("account", 8, subject=ACME, reply={"account": account, "links": [], "certificate": final})
    lines = [{"snapshot": 2, "amount": "-100", "balance": "200"}]
    ends = {"opening": {"snapshot": 1, "balance": "300"}, "closing": {"snapshot": 2, "balance": "200"}}
    add("statement", 8, subject=ACME, reply={**ends, "movements": lines})
    add("deposit_progress", 8, subject=LATE_DEPOSIT, reply={"stage": "refunded", "final": True})
    add("fenced", 8, reply={"condition": "halted", "halted": "another process has its key"})
    add(
        "upgrade",
        8,
        process="member-0",
        before={"history": [1], "certificate": 2},
        after={"history": [1], "certificate": 3},
    )
    add(
        "like_deposits",
        8,
        ids=[LIKE_DEPOSIT],
        entries=[{"amount": "5", "address": BOLT}],
        refund=LIKE_DEPOSITOR,
        results=[False, None],
    )
    add("history_copy", 9, first=1, last=1, digest=history_digest("", chain[0]))
    add("drained", 9, streams=[0])
    add("quiet", 9)
    add("ending", 10)
    add("dispute", 10, height=100)
    add("settle_final", 11, has_node=True)
    add("settled", 11)
    add("archive", 11, status=0, errors="", is_last=True)
    add("exited", 11, process="member-1", status=-9, signalled=True, disk_full=False)
    add("deposit_states", 12, states={DEPOSIT: {"absorbed": {"number": 0}}, LATE_DEPOSIT: "recovered"})
    add(
        "ledger",
        12,
        head={"certificate": final, "settled_height": 146},
        congested=[],
        operations=[
            {"height": 101, "name": "close", "withdrawals": 1},
            {"height": 156, "name": "fanout", "withdrawals": 0},
        ],
        supplies=[{"granted": "310", "in_entries": "307", "in_deposits": "0", "in_heads": "0", "fees": "3"}],
        assets={},
        entries={
            ACME: {entry_id(MadeBy.MEMBER_PAYOUT, HEAD, 0): "100"},
            BOLT: {entry_id(MadeBy.MEMBER_PAYOUT, HEAD, 1): "170"},
            PAYEE: {entry_id(MadeBy.WITHDRAWAL, HEAD, 0): "30"},
            DEPOSITOR: {},
            LIKE_DEPOSITOR: {"refund": "5"},
            LATE_DEPOSITOR: {entry_id(MadeBy.REFUND, LATE_DEPOSIT, 0): "7"},
        },
    )
    return record
