"""What can happen to a data folder."""

import contextlib
import random
import shutil
from pathlib import Path


def flip_a_bit(path: Path, rng: random.Random) -> int | None:
    """In the part of the file that is used, and often near its start. Gives the offset."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        if used := file.read().rstrip(b"\0"):
            at = rng.randrange(rng.choice([len(used), min(len(used), 200)]))
            file.seek(at)
            file.write(bytes([used[at] ^ 1 << rng.randrange(8)]))
            return at
    return None


def back_up(folder: Path) -> None:
    shutil.rmtree(folder / "backup", ignore_errors=True)
    shutil.copytree(folder / "data", folder / "backup")


def restore_backup(folder: Path) -> None:
    """The newer disk becomes the next backup. With none yet, the disk is empty."""
    backup = folder / "backup"
    (folder / "data").rename(folder / "newer")
    if backup.exists():
        backup.rename(folder / "data")
    (folder / "newer").rename(backup)
