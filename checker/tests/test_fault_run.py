"""One short run on real processes."""

import asyncio
import os
from dataclasses import replace
from pathlib import Path

from ..checks import judge
from ..harness.run import plan_for, run
from ..record import load
from ..summary import coverage

FAULTS = ["kill_all", "pause", "partition", "ledger_cut", "old_disk", "empty_disk", "rot_log", "full_disk", "twin"]
FAULTS += ["kill_leaders", "lose_each_in_turn", "lose_group", "go_on_with_two"]


def test_promises_hold_under_faults(tmp_path: Path) -> None:
    binary = Path(os.environ.get("HEADWATER_BIN", Path(__file__).parents[2] / "target/release/headwater"))
    assert binary.is_file(), "run `cargo build --release`, or set HEADWATER_BIN"
    # With no time given, each fault strikes once.
    plan = replace(plan_for(0, 0, "stale_close", FAULTS), members=3, groups=1, history_mib=16, traders=12)
    asyncio.run(run(binary, tmp_path, plan))
    record = load(tmp_path)
    assert judge(record) == {}
    covered = coverage(record)
    assert covered["faults"].keys() == set(FAULTS)
    assert covered["answers"].keys() >= {"saved", "rejected:input_spent", "refused:bad_witness", "pending"}
    assert covered["wallet"].keys() >= {"saved", "cancelled"}
