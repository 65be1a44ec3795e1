import json
import os
import subprocess
from collections.abc import Iterator

import pytest


@pytest.fixture(scope="module")
def members(request: pytest.FixtureRequest) -> Iterator[list[dict[str, str]]]:
    """A devnet for each module, with blocks of that module's BLOCK_MS."""
    block_ms = str(request.module.BLOCK_MS)
    command = [os.environ["HEADWATER_BIN"], "devnet", "--json", "--block-ms", block_ms]
    command += getattr(request.module, "DEVNET_OPTIONS", [])
    with subprocess.Popen(command, stdout=subprocess.PIPE) as devnet:
        try:
            net = json.loads(devnet.stdout.readline())
            yield [{**member, "ledger_url": net["ledger_url"]} for member in net["members"]]
        finally:
            devnet.terminate()
