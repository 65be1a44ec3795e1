"""Certificates and receipts of an amended head, against the vectors."""

import json
from pathlib import Path

import pytest
from headwater import Certificate, Client, Invalid, Manifest, Receipt
from test_retries import scripted_node

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/amendments.json").read_text())
MANIFEST = Manifest.model_validate_json(json.dumps(VECTORS["manifest"]))


def test_an_amended_manifest_keeps_the_heads_id_and_needs_those_before_it():
    assert (MANIFEST.hash, MANIFEST.head_id) == (VECTORS["hash"], VECTORS["head_id"])
    MANIFEST.check()
    with pytest.raises(Invalid, match="earlier manifests"):
        MANIFEST.model_copy(update={"earlier": ()}).check()


def test_certificates_of_every_step_verify():
    for given in VECTORS["certificates"]:
        certificate = Certificate.model_validate_json(json.dumps(given))
        certificate.verify(MANIFEST if certificate.header.edition else MANIFEST.earlier[0])
        if not certificate.header.edition:
            with pytest.raises(Invalid, match="before a firm joined"):
                certificate.verify(MANIFEST)
    with pytest.raises(Invalid, match="a later manifest"):
        certificate.verify(MANIFEST.earlier[0])


@pytest.mark.parametrize("case", VECTORS["receipts"], ids=lambda case: case["name"])
def test_receipts_have_the_vectors_verdicts(case):
    receipt = Receipt.model_validate_json(json.dumps(case["receipt"]))
    if case["error"] is None:
        assert receipt.verify(MANIFEST, receipt.id) == 7
    else:
        with pytest.raises(Invalid) as raised:
            receipt.verify(MANIFEST, receipt.id)
        assert raised.value.rule == case["error"]


def test_a_member_cannot_show_a_manifest_that_lacks_a_known_key_or_is_another_heads():
    receipt = VECTORS["receipts"][-1]["receipt"]
    saved = {"outcome": "saved", "final": True, "snapshot": 7, "message": ""}
    # The same firms may run a second head with the same keys.
    twin = MANIFEST.earlier[0].model_copy(update={"members": MANIFEST.members})
    for known, outcome in [
        (MANIFEST.earlier[0], "unknown"),
        (twin, "unknown"),
        (MANIFEST, "saved"),
    ]:
        with scripted_node() as (url, replies, _), Client(url, "token", manifest=known) as client:
            replies += [(200, saved), (200, receipt), (200, VECTORS["manifest"])]
            answer = client.lookup(receipt["id"])
        assert (answer.outcome, "amend fetch" in answer.message) == (outcome, outcome == "unknown")
