"""What a client knows of its head without asking the member, and so can check the member by."""

import math
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from .calls import call
from .errors import Invalid, Unproven
from .header import Header
from .nodes import Nodes
from .proofs import Manifest

_Shown = TypeVar("_Shown")
_OR_OWN = "own_member=True if the member is your firm's own"


class Trust:
    """A member could show a head of its own making, so it never chooses the manifest."""

    def __init__(
        self, nodes: Nodes, manifest: Manifest | None, settled: Header | None, is_own_member: bool
    ) -> None:
        self._nodes, self._manifest = nodes, manifest
        self.settled, self.is_own_member = settled, is_own_member
        self.named_head: str | None = None
        """The start of the head's id, from the caller's own address."""

    def require_own_member(self, what: str) -> None:
        if not self.is_own_member:
            raise Unproven(
                f"no proof comes with {what}: use a wallet service, or give the client {_OR_OWN}"
            )

    def manifest(self, deadline: float = math.inf) -> Manifest:
        """Raises `Unproven` if the caller has not said which head it means."""
        if self._manifest is None:
            self._manifest = self._first_named(deadline) if self.named_head else _as_for_commands()
        return self._manifest

    def _first_named(self, deadline: float) -> Manifest:
        shown = call(self._nodes, Manifest, "/v1/manifest", deadline=deadline)
        if shown.amends or not (self.named_head and shown.hash.startswith(self.named_head)):
            raise Unproven("the member is not in the head that the wallet's address names")
        return shown

    def check(self, verify: Callable[[Manifest], _Shown], deadline: float = math.inf) -> _Shown:
        """Verifies under the known manifest, or under a later one that has all its head keys."""
        known = self.manifest(deadline)
        try:
            return verify(known)
        except Invalid as error:
            if error.rule not in ("OtherHead", "Holds"):
                raise
            flaw = error
        shown = call(self._nodes, Manifest, "/v1/manifest/newest", deadline=deadline)
        for at in range(len(known.earlier) + 1, len(shown.earlier) + 1):
            later = shown.through(at)
            if later.head_id == known.head_id and later.speaks_for(known):
                with suppress(Invalid):
                    return verify(later)
        raise Invalid(
            flaw.rule,
            f"{flaw}. If a firm has left or replaced its keys, give the client the manifest that "
            "`headwater amend fetch` writes",
        )


def _as_for_commands() -> Manifest:
    if not (path := os.environ.get("HEADWATER_MANIFEST")):
        raise Unproven(
            "there is no manifest to check the member by: give the client manifest=..., set "
            f"HEADWATER_MANIFEST, or give it {_OR_OWN}"
        )
    try:
        return Manifest.model_validate_json(Path(path).read_text("utf-8-sig"))
    except (OSError, ValueError) as error:
        raise Unproven(f"HEADWATER_MANIFEST names no manifest's file: {error}") from error
