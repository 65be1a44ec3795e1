"""Short runs on real processes."""

import asyncio
import os
from dataclasses import replace
from pathlib import Path

from ..checks import judge
from ..client.codec import Json
from ..harness.cluster import Plan
from ..harness.run import plan_for, run
from ..record import load
from ..summary import coverage

FAULTS = ["kill_all", "pause", "partition", "ledger_cut", "old_disk", "empty_disk", "rot_log", "full_disk", "twin"]
FAULTS += ["kill_leaders", "lose_each_in_turn", "lose_group", "go_on_with_two"]


def binary() -> Path:
    path = Path(os.environ.get("HEADWATER_BIN", Path(__file__).parents[2] / "target/release/headwater"))
    assert path.is_file(), "run `cargo build --release`, or set HEADWATER_BIN"
    return path


def checked(folder: Path, plan: Plan) -> Json:
    """What the run has covered."""
    asyncio.run(run(binary(), folder, plan))
    record = load(folder)
    assert judge(record) == {}
    return coverage(record)


def test_promises_hold_under_faults(tmp_path: Path) -> None:
    # With no time given, each fault strikes once.
    plan = replace(plan_for(0, 0, "stale_close", FAULTS), members=3, groups=1, history_mib=16, traders=12)
    covered = checked(tmp_path, plan)
    assert covered["faults"].keys() == set(FAULTS)
    assert covered["answers"].keys() >= {"saved", "rejected:input_spent", "refused:bad_witness", "pending"}
    assert covered["wallet"].keys() >= {"saved", "cancelled"}


def test_trades_hold_while_a_firm_joins(tmp_path: Path) -> None:
    plan = replace(plan_for(0, 0, "stale_close", ["join"]), members=2, traders=4, market=True, amends=True)
    covered = checked(tmp_path, plan)
    assert covered["amendments"]["joiner"] >= 1
    assert covered["trades"].keys() >= {"offer:saved", "reservation:saved"}


def test_promises_hold_through_a_stay(tmp_path: Path) -> None:
    plan = replace(plan_for(0, 0, "stale_close", ["stay"]), members=3, traders=4, dust_entries=600, stays=True)
    covered = checked(tmp_path, plan)
    assert covered["events"]["stay"] >= 1
    assert "rejected:payee_left" in covered["answers"]


def test_pages_need_no_finality_after_a_stalled_turn(tmp_path: Path) -> None:
    plan = replace(plan_for(6, 0, "stalled_turn", ["kill"]), members=2, traders=4, amends=True)
    checked(tmp_path, plan)


def test_promises_hold_for_two_wallets_that_know_nothing_of_each_other(tmp_path: Path) -> None:
    checked(tmp_path, replace(plan_for(0, 0, "stale_close", ["pause"]), members=2, traders=4, wallets="rivals"))
