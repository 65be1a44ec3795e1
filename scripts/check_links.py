#!/usr/bin/env python3
"""Fails if a Markdown link, or a mention of a page in code, leads to no file or heading."""

import os
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NOT_OURS = {"target", "bin", "node_modules", "dist", "__pycache__"}
FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\((?!\w+://)([^)\s]+)\)")
MENTION = re.compile(r"(?<![\w/])(?:docs|journal)/[\w/-]+\.md")


@cache
def prose_of(page: Path) -> str:
    return FENCED.sub("", page.read_text())


@cache
def anchors_of(page: Path) -> set[str]:
    """As GitHub makes them."""
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    words = (re.sub(r"[^\w -]", "", LINK.sub("", each)) for each in headings)
    names = Counter(each.lower().replace(" ", "-") for each in words)
    return {f"{name}-{at}" if at else name for name, count in names.items() for at in range(count)}


def dead_links(file: Path) -> Iterator[str]:
    if file.suffix != ".md":
        mentions = MENTION.findall(file.read_text(errors="ignore"))
        yield from (each for each in mentions if not (ROOT / each).exists())
        return
    for link in LINK.findall(prose_of(file)):
        path, _, anchor = link.partition("#")
        target = file.parent / path if path else file
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            yield link


def files() -> Iterator[Path]:
    for folder, folders, names in os.walk(ROOT):
        folders[:] = [each for each in folders if each not in NOT_OURS and each[0] != "."]
        yield from (Path(folder, name) for name in names)


def main() -> None:
    dead = [f"{file.relative_to(ROOT)}: {link}" for file in files() for link in dead_links(file)]
    sys.exit("\n".join(["These lead nowhere:", *dead]) if dead else 0)


if __name__ == "__main__":
    main()
