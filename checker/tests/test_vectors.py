"""The checker's own verifier must judge the published receipts as the product does."""

import json
from pathlib import Path

import pytest

from ..client.codec import Json, Reader
from ..client.headers import header_bytes, header_hash, read_header
from ..client.receipts import receipt_flaw
from ..client.transfers import transfer_id

VECTORS, HEAD_V3, ACCOUNTS = (
    json.loads((Path(__file__).parents[2] / f"vectors/{name}.json").read_text())
    for name in ("receipts", "head_v3", "accounts")
)


@pytest.mark.parametrize("case", VECTORS["receipts"], ids=lambda case: case["name"])
def test_a_published_receipt_gets_its_verdict(case: Json) -> None:
    flaw = receipt_flaw(VECTORS["manifest"], case["receipt"], case.get("settled"))
    assert (flaw is None) == (case["error"] is None), flaw


def test_it_reads_version_3() -> None:
    for case in HEAD_V3["headers"]:
        assert header_bytes(case["header"]).hex() == case["bytes"]
        assert header_hash(read_header(Reader(bytes.fromhex(case["bytes"])))) == case["hash"]
    assert [receipt_flaw(HEAD_V3["manifest"], it, None) for it in HEAD_V3["receipts"]] == [None, None]
    for case in ACCOUNTS["valid"]:
        if "operation" in (body := case["transfer"]["body"]):
            assert transfer_id(body) == case["id"]
