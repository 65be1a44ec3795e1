"""The checker's own verifier must judge the published receipts as the product does."""

import json
from pathlib import Path

import pytest

from ..client.codec import Json, Reader
from ..client.headers import header_bytes, header_hash, read_header
from ..client.proofs import (
    certificate_bytes,
    certificate_flaw,
    editions,
    head_id,
    life_id,
    manifest_hash,
    skim_certificate,
)
from ..client.receipts import receipt_flaw
from ..client.transfers import transfer_id

VECTORS, HEAD_V3, ACCOUNTS, TRADES, AMENDMENTS = (
    json.loads((Path(__file__).parents[2] / f"vectors/{name}.json").read_text())
    for name in ("receipts", "head_v3", "accounts", "trades", "amendments")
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


def test_it_reads_assets_and_offers() -> None:
    for case in TRADES["valid"]:
        assert transfer_id(case["transfer"]["body"]) == case["id"]
    for case in TRADES["manifests"]:
        assert case["error"] or head_id(case["manifest"]) == case["head_id"]


def test_it_follows_amendments() -> None:
    manifest = AMENDMENTS["manifest"]
    assert (manifest_hash(manifest), head_id(manifest)) == (AMENDMENTS["hash"], AMENDMENTS["head_id"])
    for certificate in AMENDMENTS["certificates"]:
        assert certificate_flaw(manifest, certificate) is None
        assert skim_certificate(Reader(certificate_bytes(certificate)))[1] == header_hash(certificate["header"])
    for case in AMENDMENTS["receipts"]:
        assert (receipt_flaw(manifest, case["receipt"], None) is None) == (case["error"] is None), case["name"]


def test_it_follows_stays() -> None:
    stay = json.loads((Path(__file__).parents[2] / "vectors/stay.json").read_text())
    manifest, amended = stay["manifest"], stay["amended"]
    assert (manifest_hash(manifest), manifest_hash(amended)) == (stay["life"], stay["amended_hash"])
    assert life_id(amended) == life_id(manifest) == stay["life"]
    for case in stay["certificates"]:
        assert (certificate_flaw(amended, case["certificate"]) is None) == (case["error"] is None), case["name"]
    for case in stay["receipts"]:
        known = editions(manifest)[case["edition"]]
        assert (receipt_flaw(known, case["receipt"], case["settled"]) is None) == (case["error"] is None), case["name"]
