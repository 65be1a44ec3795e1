"""Keeping a transfer on disk, so that a crash cannot make a second one."""

import os
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .transfer import Transfer


def keep(path: str | os.PathLike[str], prepare: Callable[[], Transfer]) -> Transfer:
    """The transfer in the file `path`, which `prepare` makes if there is none.

    On return the file survives a power cut. Its folder must exist. The transfer's head is kept in
    a second file beside it.
    """
    path = Path(path)
    if not path.exists():
        made = prepare()
        if made.head:
            _write_once(_head_file(path, made), made.head.encode())
            _sync_folder(path)
        _write_once(path, made.to_bytes())
    # Also for a file that was there: its writer may have been killed before this step.
    _sync_folder(path)
    transfer = Transfer.from_bytes(path.read_bytes())
    head_file = _head_file(path, transfer)
    return transfer.for_head(head_file.read_text()) if head_file.exists() else transfer


def _head_file(path: Path, transfer: Transfer) -> Path:
    """Named by the transfer too, so that one left from another transfer is never taken for it."""
    return path.with_name(f"{path.name}.{transfer.id[:16]}.head")


def _write_once(path: Path, data: bytes) -> None:
    with tempfile.NamedTemporaryFile(dir=path.parent) as draft:
        draft.write(data)
        draft.flush()
        os.fsync(draft.fileno())
        with suppress(FileExistsError):  # another process was first, and its file counts
            os.link(draft.name, path)


def _sync_folder(path: Path) -> None:
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
