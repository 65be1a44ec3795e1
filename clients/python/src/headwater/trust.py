"""What a client knows of its head without asking the member, and so can check the member by."""

import math
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from .address import Address
from .calls import call
from .errors import Invalid, Unproven
from .header import Header
from .nodes import Nodes
from .proofs import Manifest

_Shown = TypeVar("_Shown")
OR_OWN = "own_member=True if the member is your firm's own"


class Trust:
    """A member could show a head of its own making, so it never chooses the manifest."""

    def __init__(
        self, nodes: Nodes, manifest: Manifest | None, settled: Header | None, is_own_member: bool
    ) -> None:
        self._nodes, self._manifest = nodes, manifest
        self.settled, self.is_own_member = settled, is_own_member
        self.named_head: str | None = None
        """The start of the head's id, from the caller's own address."""
        self._of_feeds: dict[str, Trust] = {}

    def require_own_member(self, what: str) -> None:
        if not self.is_own_member:
            raise Unproven(
                f"no proof comes with {what}: use a wallet service, or give the client {OR_OWN}"
            )

    def manifest(self, deadline: float = math.inf) -> Manifest:
        """Raises `Unproven` if the caller has not said which head it means."""
        if self._manifest is None:
            named = self.named_head
            self._manifest = self._of_named_head(named, deadline) if named else _as_for_commands()
        return self._manifest

    def _of_named_head(self, named: str, deadline: float) -> Manifest:
        # The file may know of an amendment, and the member's word for one is no good.
        with suppress(Unproven):
            if (filed := _as_for_commands()).head_id.startswith(named):
                return filed
        shown = call(self._nodes, Manifest, "/v1/manifest", deadline=deadline)
        if shown.amends or not shown.hash.startswith(named):
            raise Unproven("the member is not in the head that the address names")
        return shown

    def for_feed_of(self, address: Address) -> "Trust":
        """The address may be another's, so a head that it names counts only for its feed."""
        if self._manifest or self.named_head or not address.head:
            return self
        fresh = Trust(self._nodes, None, self.settled, self.is_own_member)
        fresh.named_head = address.head
        return self._of_feeds.setdefault(address.head, fresh)

    def check(self, verify: Callable[[Manifest], _Shown], deadline: float = math.inf) -> _Shown:
        """Verifies under the known manifest, or a later one of its life with all its head keys."""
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
            # A stay that a rollback has erased bears all its signatures too.
            if later.begins:
                break
            if later.includes(known) and later.speaks_for(known):
                with suppress(Invalid):
                    return verify(later)
        raise Invalid(
            flaw.rule,
            f"{flaw}. After a stay, or if a firm has left or replaced its keys, give the client "
            "the manifest that `headwater amend fetch` writes",
        )


def _as_for_commands() -> Manifest:
    if not (path := os.environ.get("HEADWATER_MANIFEST")):
        raise Unproven(
            "there is no manifest to check the member by: give the client manifest=..., set "
            f"HEADWATER_MANIFEST, or give it {OR_OWN}"
        )
    try:
        return Manifest.model_validate_json(Path(path).read_text("utf-8-sig"))
    except (OSError, ValueError) as error:
        raise Unproven(f"HEADWATER_MANIFEST names no manifest's file: {error}") from error
