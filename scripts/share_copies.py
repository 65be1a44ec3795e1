#!/usr/bin/env python3
"""Lets one disk hold many nodes' data, by making their identical files hard links to one copy.

Run it beside `headwater bench --dir FOLDER`. Each node still writes and syncs every file itself.
"""

import argparse
import contextlib
import filecmp
import time
from collections.abc import Iterator
from pathlib import Path

PAUSE_S = 2


def finished_files(folder: Path) -> Iterator[Path]:
    for data in folder.glob("head-*/*/data"):
        # An older checkpoint may be about to be cut up.
        yield from sorted(data.glob("checkpoint-*"))[-1:]
        yield from data.glob("history/*.part")


def share(folder: Path) -> None:
    firsts: dict[str, Path] = {}
    link = folder / "next-link"
    for file in finished_files(folder):
        first = firsts.setdefault(file.name, file)
        with contextlib.suppress(FileNotFoundError):
            if not first.samefile(file) and filecmp.cmp(first, file, shallow=False):
                link.hardlink_to(first)
                link.replace(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    while True:
        share(folder)
        time.sleep(PAUSE_S)


if __name__ == "__main__":
    main()
