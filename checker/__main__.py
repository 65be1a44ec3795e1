"""Runs a head under faults and checks the record. The exit status is 1 if any promise was broken."""

import argparse
import asyncio
import gc
import json
import os
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

from .checks import judge
from .harness.cluster import BLOCK_MS, DUST_ENTRIES, Plan
from .harness.endings import ENDINGS, GROUP_ENDING, JOINERS_ENDING, LIARS_ENDINGS
from .harness.faults import ALL_FAULTS
from .harness.hosts import prepare
from .harness.run import plan_for, run
from .record import load
from .summary import coverage, symptoms

SHOWN_PER_CHECK = 3
NO_STAY = (GROUP_ENDING, JOINERS_ENDING)


def check(folder: Path) -> bool:
    # The collector would go through millions of live events again and again.
    gc.disable()
    record = load(folder)
    violations = judge(record)
    gc.enable()
    lines = [f"{'FAILED' if violations else 'passed'}: {folder}", f"  {json.dumps(coverage(record))}"]
    for name, found in violations.items():
        lines += [f"  {name}: {len(found)} violations", *(f"    {line}" for line in found[:SHOWN_PER_CHECK])]
    print("\n".join(lines), flush=True)
    return not violations


def run_and_check(binary: Path, plan: Plan, keep: bool) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"headwater-check-{plan.seed}-"))
    print(f"seed {plan.seed}: {plan.members} members, ending {plan.ending}, in {folder}", flush=True)
    asyncio.run(run(binary, folder, plan))
    passed = check(folder)
    if passed and not keep:
        shutil.rmtree(folder)
    return passed


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    running = commands.add_parser("run", help="run heads under faults, and check their records")
    preparing = commands.add_parser("prepare", help="make the folder for a run on separate machines")
    preparing.add_argument("folder", type=Path)
    preparing.add_argument("hosts", nargs="+", help="the clients' host, and then three for each member")
    attaching = commands.add_parser("attach", help="load and check the head of a prepared folder")
    attaching.add_argument("folder", type=Path)
    attaching.add_argument("--seconds", type=float, default=600, help="how long the machines will be broken")
    attaching.add_argument("--crowd-per-s", type=int, default=0, help="further transfers a second, all checked too")
    for each in (running, preparing, attaching):
        each.add_argument("--binary", type=Path, default=os.environ.get("HEADWATER_BIN", "target/release/headwater"))
    running.add_argument("--seed", type=int, default=0, help="the first run's seed")
    running.add_argument("--runs", type=int, default=1, help="how many seeds; eight cover every ending")
    running.add_argument("--jobs", type=int, default=1, help="runs at once; each takes about two cores")
    running.add_argument("--seconds", type=float, default=120, help="how long faults go on; each strikes at least once")
    running.add_argument("--least-faults", type=int, default=0, help="go on until so many have struck")
    running.add_argument(
        "--ending", choices=[*ENDINGS, GROUP_ENDING, JOINERS_ENDING, *LIARS_ENDINGS], help="instead of the seed's"
    )
    running.add_argument("--faults", nargs="+", choices=ALL_FAULTS, help="only these")
    running.add_argument("--members", type=int, choices=range(2, 17), metavar="2..16", help="instead of the seed's")
    running.add_argument("--history-mib", type=int, help="instead of the seed's")
    running.add_argument("--crowd-per-s", type=int, default=0, help="further transfers a second, all checked too")
    running.add_argument("--block-ms", type=int, default=BLOCK_MS, help="longer, so that leases outlast a busy checker")
    running.add_argument("--dust-entries", type=int, default=DUST_ENTRIES, help="idle entries, for larger checkpoints")
    running.add_argument("--groups", type=int, default=0, help="how many members are groups of three")
    running.add_argument("--object-store", action="store_true", help="members move their history to a folder")
    running.add_argument("--relay", action="store_true", help="peers pass every lane on; needs 4 members or more")
    running.add_argument("--tower", action="store_true", help="member 0 has a watchtower, whatever the seed")
    running.add_argument("--wallets", choices=["one", "partners", "rivals"], default="one", help="on the same accounts")
    running.add_argument("--lose-journals", action="store_true", help="mishandle wallets' journals, and change keys")
    running.add_argument("--market", action="store_true", help="two more firms swap and reserve, in several assets")
    running.add_argument("--amend", action="store_true", help="members join, leave and get new keys")
    running.add_argument("--stay", action="store_true", help="members vanish, and the others go on without them")
    running.add_argument("--liar", type=Path, metavar="PROGRAM", help="member 1 lies, by this build of checker/liar")
    running.add_argument("--liars", type=int, default=1, help="with --liar, so many members from 1 on lie at once")
    running.add_argument("--upgrade-from", type=Path, metavar="BINARY", help="start on this, and upgrade under load")
    running.add_argument("--keep", action="store_true", help="keep the folders of runs that pass, too")
    commands.add_parser("check", help="check a kept run again").add_argument("folder", type=Path)
    commands.add_parser("symptoms", help="show what each fault of a kept run looked like").add_argument(
        "folder", type=Path
    )
    arguments = parser.parse_args()
    if arguments.command == "prepare" and len(arguments.hosts) not in range(7, 50, 3):
        parser.error("give one host for the clients, and three for each of 2 to 16 members")
    if "binary" in arguments and not arguments.binary.is_file():
        parser.error(f"{arguments.binary} is missing: run `cargo build --release`, or set HEADWATER_BIN")
    if arguments.command == "run" and arguments.upgrade_from and not arguments.upgrade_from.is_file():
        parser.error(f"{arguments.upgrade_from} is missing: build the release to upgrade from")
    if arguments.command == "run" and arguments.relay and (arguments.upgrade_from or (arguments.members or 0) < 4):
        parser.error("--relay needs --members 4 or more, and no older release")
    if arguments.command == "run" and arguments.ending == GROUP_ENDING and not arguments.groups:
        parser.error(f"the ending {GROUP_ENDING} needs --groups")
    if arguments.command == "run":
        if arguments.upgrade_from and (arguments.market or arguments.amend or arguments.liar):
            parser.error("an older release takes no --market, --amend or --liar")
        if arguments.stay and (arguments.market or arguments.amend or arguments.liar or arguments.ending in NO_STAY):
            parser.error(f"--stay takes no --market, --amend or --liar, and none of the endings {NO_STAY}")
        if (arguments.liar or arguments.ending in LIARS_ENDINGS) and not (arguments.liar and arguments.liar.is_file()):
            parser.error("give --liar the program from `cargo build --release --example liar`")
        if arguments.liar and (arguments.members or 2) <= arguments.groups + arguments.liars:
            parser.error("--liar needs one more of --members than there are liars and groups")
    return arguments


def plan_from(arguments: argparse.Namespace, seed: int) -> Plan:
    plan = plan_for(seed, arguments.seconds, arguments.ending, arguments.faults)
    members = arguments.members or plan.members
    return replace(
        plan,
        members=members,
        groups=min(arguments.groups, members),
        tower=arguments.tower or plan.tower,
        history_mib=arguments.history_mib or plan.history_mib,
        least_faults=arguments.least_faults,
        crowd_per_s=arguments.crowd_per_s,
        block_ms=arguments.block_ms,
        dust_entries=arguments.dust_entries,
        object_store=arguments.object_store,
        relays=arguments.relay,
        wallets=arguments.wallets,
        loses_journals=arguments.lose_journals,
        market=arguments.market,
        amends=arguments.amend or plan.ending == JOINERS_ENDING,
        stays=arguments.stay,
        liar_binary=arguments.liar and str(arguments.liar.resolve()),
        liars=arguments.liars,
        old_binary=arguments.upgrade_from and str(arguments.upgrade_from),
    )


def main() -> bool:
    arguments = parse()
    if arguments.command == "check":
        return check(arguments.folder)
    if arguments.command == "symptoms":
        print(json.dumps(symptoms(load(arguments.folder)), indent=1))
        return True
    if arguments.command == "prepare":
        members = len(arguments.hosts) // 3
        plan = replace(
            plan_for(0, 0, GROUP_ENDING), members=members, groups=members, tower=False, hosts=arguments.hosts
        )
        asyncio.run(prepare(arguments.binary.resolve(), arguments.folder.resolve(), plan))
        return True
    if arguments.command == "attach":
        plan = Plan(**json.loads((arguments.folder / "plan.json").read_text()))
        plan = replace(plan, seconds=arguments.seconds, crowd_per_s=arguments.crowd_per_s)
        asyncio.run(run(arguments.binary, arguments.folder.resolve(), plan))
        return check(arguments.folder)
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    plans = [plan_from(arguments, seed) for seed in seeds]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = {plan.seed: pool.submit(run_and_check, arguments.binary, plan, arguments.keep) for plan in plans}
    failed = [seed for seed, passed in runs.items() if not passed.result()]
    print(f"{len(runs) - len(failed)} of {len(runs)} runs passed" + (f"; failed seeds: {failed}" if failed else ""))
    return not failed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
