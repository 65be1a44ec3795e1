"""Merkle trees. Each level pairs its nodes from the left, and an odd last node moves up."""

from collections.abc import Sequence

from . import wire

EMPTY = "00" * 32


def parent(left: str, right: str) -> str:
    return wire.hash_of("node", wire.NODE, [left, right])


def root(leaves: Sequence[str]) -> str:
    level = list(leaves) or [EMPTY]
    while len(level) > 1:
        odd = level[-1:] if len(level) % 2 else []
        level = [*map(parent, level[::2], level[1::2]), *odd]
    return level[0]


def root_from_proof(leaf: str, index: int, count: int, proof: Sequence[str]) -> str | None:
    """None if the proof does not fit that place in a tree of `count` leaves."""
    if index >= count:
        return None
    node, siblings = leaf, list(proof)
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            if not siblings:
                return None
            sibling = siblings.pop(0)
            node = parent(sibling, node) if index % 2 else parent(node, sibling)
        index, count = index // 2, (count + 1) // 2
    return None if siblings else node
