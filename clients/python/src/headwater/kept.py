"""Keeping a transfer on disk, so that a crash cannot make a second one."""

import os
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .transfer import Transfer


def keep(path: str | os.PathLike[str], prepare: Callable[[], Transfer]) -> Transfer:
    """The transfer in the file `path`, which `prepare` makes if there is none.

    On return the file survives a power cut. Its folder must exist.
    """
    path = Path(path)
    if not path.exists():
        with tempfile.NamedTemporaryFile(dir=path.parent) as draft:
            draft.write(prepare().to_bytes())
            draft.flush()
            os.fsync(draft.fileno())
            with suppress(FileExistsError):  # another process was first, and its transfer counts
                os.link(draft.name, path)
    # Also for a file that was there: its writer may have been killed before this step.
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
    return Transfer.from_bytes(path.read_bytes())
