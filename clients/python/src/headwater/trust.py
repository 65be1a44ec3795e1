"""What a client knows of its head without asking the member, and so can check the member by."""

import math
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property
from itertools import takewhile
from pathlib import Path
from typing import TypeVar

from .calls import call
from .errors import Invalid, Unproven, require
from .header import Header, PublicHeader
from .nodes import Nodes
from .proofs import Manifest

_Shown = TypeVar("_Shown")
OR_OWN = "own_member=True if the member is your firm's own"
_MAX_EDITIONS = 256
# In JSON, with 16 members and 8 assets.
_EDITION_BYTES = 16 << 10


class Trust:
    """A member could show a head of its own making, so it never chooses the manifest.

    Nor will the 8 bytes in an address do: a manifest's author can make a second with the same.
    """

    def __init__(
        self, nodes: Nodes, manifest: Manifest | None, settled: Header | None, is_own_member: bool
    ) -> None:
        self._nodes, self._manifest = nodes, manifest
        self.settled, self.is_own_member = settled, is_own_member

    def require_own_member(self, what: str) -> None:
        if not self.is_own_member:
            raise Unproven(
                f"no proof comes with {what}: use a wallet service, or give the client {OR_OWN}"
            )

    def manifest(self) -> Manifest:
        """Raises `Unproven` if the caller has not said which head it means."""
        if self._manifest is None:
            self._manifest = _as_for_commands()
        return self._manifest

    @cached_property
    def head_id(self) -> str:
        return self.manifest().head_id

    def meant_head(self) -> str | None:
        """None if that is left to the firm's own member."""
        return None if self.is_own_member and self._manifest is None else self.head_id

    def final_header(self) -> Header | None:
        """`settled`, unless that is another head's, or the head has gone on after a stay."""
        known, last = self.manifest(), self.settled
        stays = [it.begins.after.number for it in (*known.earlier, known) if it.begins]
        is_end = last and last.head == self.head_id and all(it < last.number for it in stays)
        return last if is_end else None

    def check(
        self,
        verify: Callable[[Manifest], _Shown],
        signed: Sequence[Header | PublicHeader],
        deadline: float = math.inf,
    ) -> _Shown:
        """Verifies under the known manifest, or a later one of its life with all its head keys.

        `signed` are the headers whose certificates `verify` checks.
        """
        known = self.manifest()
        try:
            return verify(known)
        except Invalid as error:
            if error.rule not in ("OtherHead", "Holds"):
                raise
            flaw = error
        path, most = "/v1/manifest/newest", _MAX_EDITIONS * _EDITION_BYTES
        shown = call(self._nodes, Manifest, path, deadline=deadline, most_bytes=most)
        for later in _named_editions(known, shown, signed):
            if later.head_id == self.head_id and later.speaks_for(known):
                with suppress(Invalid):
                    later.check()
                    return verify(later)
        raise Invalid(
            flaw.rule,
            f"{flaw}. After a stay, or if a firm has left or replaced its keys, give the client "
            "the manifest that `headwater amend fetch` writes",
        )


def _named_editions(
    known: Manifest, shown: Manifest, signed: Sequence[Header | PublicHeader]
) -> Iterator[Manifest]:
    """Those that the headers name, and the next, whose members may hold them. None is checked."""
    fits = len(shown.earlier) < _MAX_EDITIONS
    require(fits, "Earlier", f"a head has at most {_MAX_EDITIONS} manifests")
    own = (*known.earlier, known.model_copy(update={"earlier": ()}))
    # A stay that a rollback has erased bears all its signatures too.
    editions = (*own, *takewhile(lambda it: not it.begins, (*shown.earlier, shown)[len(own) :]))
    hashes = [it.amends and it.amends.previous for it in editions[1:]] + [editions[-1].hash]
    names = [it.manifest or it.head for it in signed]
    named = {hashes.index(it) + step for it in names if it in hashes for step in (0, 1)}
    for at in sorted(named.intersection(range(len(own), len(editions)))):
        yield editions[at].model_copy(update={"earlier": editions[:at]})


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
