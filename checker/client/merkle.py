"""Merkle trees, as docs/format.md defines them."""

from .codec import ZERO_HASH, digest, raw


def parent(left: str, right: str) -> str:
    return digest("node", raw(left + right))


def merkle_root(level: list[str]) -> str:
    while len(level) > 1:
        level = [parent(*level[at : at + 2]) if at + 1 < len(level) else level[at] for at in range(0, len(level), 2)]
    return level[0] if level else ZERO_HASH


def proves(leaf: str, index: int, count: int, proof: list[str], root: str) -> bool:
    if index >= count:
        return False
    siblings = proof[::-1]
    while count > 1:
        if index % 2 or index + 1 < count:
            if not siblings:
                return False
            leaf = parent(siblings.pop(), leaf) if index % 2 else parent(leaf, siblings.pop())
        index, count = index // 2, (count + 1) // 2
    return not siblings and leaf == root
