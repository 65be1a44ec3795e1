"""Every field of a reply in the OpenAPI files reaches the caller."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args, get_type_hints

import headwater
import pytest
import yaml
from headwater import ApiError, Client, WalletService
from headwater.replies import Problem
from pydantic import TypeAdapter

ROOT = Path(__file__).parents[3]
CALLS = json.loads((ROOT / "clients/cases/fields.json").read_text())
SPECS = {name: yaml.safe_load((ROOT / "docs" / name).read_text()) for name in CALLS}
OWNERS = {"openapi.yaml": Client, "wallet-openapi.yaml": WalletService}


def fields(schema: Any, root: Any, at: str = "", open_refs: tuple[str, ...] = ()) -> Iterator[str]:
    """Paths such as `.payments.amount`. Lists and maps add nothing to a path."""
    if not isinstance(schema, dict):
        return
    if (ref := schema.get("$ref")) and ref not in open_refs:
        target = root
        for step in ref.split("/")[1:]:
            target = target[step]
        yield from fields(target, root, at, (*open_refs, ref))
    for name, inner in schema.get("properties", {}).items():
        yield f"{at}.{name}"
        yield from fields(inner, root, f"{at}.{name}", open_refs)
    inners = [it for key in ("oneOf", "anyOf", "allOf") for it in schema.get(key, ())]
    for inner in (*inners, schema.get("items"), schema.get("additionalProperties")):
        yield from fields(inner, root, at, open_refs)


def fields_of(kind: Any, at: str) -> set[str]:
    if getattr(kind, "__origin__", None) is Iterator:
        (kind,) = get_args(kind)
    schema = TypeAdapter(kind).json_schema()
    return {at, *fields(schema, schema, at)}


def replies(spec: Any) -> Iterator[tuple[str, Any]]:
    for operation in (it for path in spec["paths"].values() for it in path.values()):
        content = operation["responses"].get("200", {}).get("content", {})
        yield operation["operationId"], content.get("application/json", {}).get("schema")


@pytest.mark.parametrize("name", SPECS)
def test_each_call_gives_all_fields_of_its_reply(name: str) -> None:
    spec, calls, dropped = SPECS[name], CALLS[name], []
    for operation, schema in replies(spec):
        if operation in calls["no_call"]:
            continue
        call = calls["calls"][operation]
        given = set(call.get("used_up", ()))
        for method in call["methods"]:
            given |= fields_of(
                get_type_hints(getattr(OWNERS[name], method))["return"], call.get("at", "")
            )
        dropped += [operation + it for it in fields(schema, spec) if it not in given]
    assert not dropped, " ".join(dropped)


@pytest.mark.parametrize("name", SPECS)
def test_an_error_has_all_its_fields(name: str) -> None:
    schema = SPECS[name]["components"]["schemas"]["Error"]
    assert set(fields(schema, SPECS[name])) <= fields_of(Problem, "")
    error = ApiError(400, Problem(code="", message=""))
    assert [it for it in schema["properties"] if not hasattr(error, it)] == ["message"]


def test_a_post_has_all_fields_of_its_payment() -> None:
    spec = SPECS["wallet-openapi.yaml"]
    posted = spec["components"]["schemas"]["WebhookBody"]["properties"]["data"]
    given = fields_of(get_type_hints(headwater.verify_webhook)["return"], "")
    assert set(fields(posted, spec)) <= given
