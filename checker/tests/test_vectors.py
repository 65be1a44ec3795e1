"""The checker's own verifier must judge the published receipts as the product does."""

import json
from pathlib import Path

import pytest

from ..client.codec import Json
from ..client.receipts import receipt_flaw

VECTORS = json.loads((Path(__file__).parents[2] / "vectors/receipts.json").read_text())


@pytest.mark.parametrize("case", VECTORS["receipts"], ids=lambda case: case["name"])
def test_a_published_receipt_gets_its_verdict(case: Json) -> None:
    flaw = receipt_flaw(VECTORS["manifest"], case["receipt"], case.get("settled"))
    assert (flaw is None) == (case["error"] is None), flaw
