"""The record of a run: one JSON event a line. It is all that the harness and the checks share.

Every event has a `kind`, and the time `t` when it was written. A request also has `t0`, from before it was sent.
`node` is a member's number, or one past the last for a second process with some member's key.
"""

import gzip
import hashlib
import json
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from .client.codec import Json
from .client.headers import header_hash

Record = dict[str, list[Json]]


class Recorder:
    def __init__(self, folder: Path, name: str = "record", started: float | None = None) -> None:
        """Each process writes a file of its own, and all count time from one start."""
        self._file = gzip.open(folder / f"{name}.jsonl.gz", "wt", compresslevel=1)  # noqa: SIM115
        self.started = time.monotonic() if started is None else started

    def now(self) -> float:
        return time.monotonic() - self.started

    def write(self, kind: str, /, **fields: Any) -> None:
        self._file.write(json.dumps({"kind": kind, "t": self.now(), **fields}, separators=(",", ":")) + "\n")

    def close(self) -> None:
        self._file.close()


def history_digest(before: str, round_: Json) -> str:
    """Stands in the record for a further copy of the same rounds."""
    return hashlib.sha256("".join([before, header_hash(round_["header"]), *round_["transfers"]]).encode()).hexdigest()


def load(folder: Path) -> Record:
    """The events of each kind, in the order of time."""
    record: Record = defaultdict(list)
    for file in folder.glob("*.jsonl.gz"):
        with gzip.open(file, "rt") as lines:
            for line in lines:
                event = json.loads(line)
                record[event["kind"]].append(event)
    for events in record.values():
        events.sort(key=lambda event: event["t"])
    return record
