#!/usr/bin/env python3
"""Builds variants of Headwater, runs them in turn under one driver, and prints a table.

scripts/compare.py old=main new=.
scripts/compare.py old=../released new=. idea=idea.patch on=.,SWITCH=1 --loads main,step

A variant is NAME=SOURCE, and then any environment variables for its build and its runs. A source is
a checkout, a git revision, a patch to this checkout, or a program that is built already.
Each program is left as target/compare/headwater-NAME. docs/internals/bench.md has the rest.
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import trial

ROOT = Path(__file__).resolve().parent.parent
WORK = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "compare"
# All that cargo reads.
SOURCES = [".cargo", "Cargo.toml", "Cargo.lock", "src", "crates", "examples", "checker"]
# For each program: cargo's arguments, and where it lands.
PROGRAMS = {
    "headwater": (["--bin", "headwater"], "headwater"),
    "costs": (["--package", "headwater-costs", "--example", "costs"], "examples/costs"),
}
IN_ONE_PROCESS = {
    "step": ["step"],
    "idle-step": ["step", "--rate", "500", "--ms", "1000", "--entries", "1000"],
    "engine": ["engine"],
    "sub-accounts": ["engine", "--sub-accounts", "100000"],
}
PEAK_HEAD = ["members=3", "weights=[3,2,1]", "owners=[100000,60000,40000]"]
CPU_INFO = Path("/proc/cpuinfo").read_text()
HAS_AVX_512 = "avx512ifma" in CPU_INFO

Files = dict[str, bytes]
Figures = dict[str, float]


@dataclass
class Variant:
    name: str
    source: str
    settings: dict[str, str]

    @staticmethod
    def parse(text: str) -> "Variant":
        pairs = [part.split("=", 1) for part in re.split(r",(?=[A-Z_0-9]+=)", text)]
        if len(pairs[0]) != 2 or not re.fullmatch(r"[\w.-]+", pairs[0][0]):
            raise argparse.ArgumentTypeError(f"{text} is not NAME=SOURCE")
        return Variant(pairs[0][0], pairs[0][1], {name: value for name, value in pairs[1:]})


def files_under(folder: Path, names: Iterable[str]) -> Files:
    paths = (path for name in names for path in [folder / name, *(folder / name).rglob("*")])
    return {str(it.relative_to(folder)): it.read_bytes() for it in paths if it.is_file()}


def write_changed(folder: Path, files: Files) -> None:
    """Cargo goes by times of change, so only what differs is touched."""
    present = files_under(folder, ["."])
    for name in present.keys() - files.keys():
        (folder / name).unlink()
    for name, content in files.items():
        if present.get(name) != content:
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_bytes(content)
    for inner, _, _ in os.walk(folder, topdown=False):
        if not os.listdir(inner):
            os.rmdir(inner)


def sources_of(source: str) -> Files:
    """Other checkouts and revisions get this one's profiles, so that only the code differs."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(source) if Path(source).is_dir() else Path(name)
        if source.endswith(".patch"):
            write_changed(folder, files_under(ROOT, SOURCES))
            only = [f"--include={it}*" for it in SOURCES]
            subprocess.run(["git", "apply", *only, Path(source).resolve()], cwd=folder, check=True)
            return files_under(folder, SOURCES)
        if not Path(source).is_dir():
            archive = subprocess.check_output(["git", "archive", source], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)
        files = files_under(folder, SOURCES)
    _, mark, profiles = (ROOT / "Cargo.toml").read_bytes().partition(b"\n[profile.")
    files["Cargo.toml"] = files["Cargo.toml"].partition(mark)[0] + mark + profiles
    return files


def build(variant: Variant, program: str, profile: str) -> Path | None:
    """All builds share one folder, so each compiles only what differs from the last."""
    if Path(variant.source).is_file() and not variant.source.endswith(".patch"):
        return Path(variant.source).resolve() if program == "headwater" else None
    files, settings = sources_of(variant.source), os.environ | variant.settings
    if program == "costs" and "crates/costs/Cargo.toml" not in files:
        return None
    flags = sorted(it for it in settings.items() if re.match("CARGO_PROFILE|RUSTFLAGS", it[0]))
    compiler = subprocess.check_output(["rustc", "--version"])
    inputs = repr((compiler, profile, flags, sorted(files.items())))
    built = WORK / "programs" / f"{program}-{hashlib.sha256(inputs.encode()).hexdigest()[:16]}"
    if not built.exists():
        began, (arguments, output) = time.monotonic(), PROGRAMS[program]
        write_changed(WORK / "source", files)
        command = ["cargo", "build", "--quiet", "--profile", profile, *arguments]
        settings["CARGO_TARGET_DIR"] = str(WORK / "target")
        subprocess.run(command, cwd=WORK / "source", env=settings, check=True)
        built.parent.mkdir(exist_ok=True)
        Path(shutil.copy(WORK / "target" / profile / output, WORK / "copy")).rename(built)
        print(f"built {program} of {variant.name} in {time.monotonic() - began:.0f} s", flush=True)
    return built


def workload_of(load: str, seconds: int) -> tuple[str, list[str]]:
    """Its text, and the driver's options."""
    if load == "main":
        return trial.workload([seconds]), []
    if load == "peak":
        # Far more than a head can save would spend its cores on refusals.
        rate = 1_000_000 if HAS_AVX_512 else 400_000
        return trial.workload([6], "peak", rate, PEAK_HEAD, True), ["--member-cores", "8"]
    file = Path(load) if load.endswith(".toml") else trial.WORKLOADS / f"{load}.toml"
    return file.read_text(), []


def figures_of(load: str, report: dict[str, Any]) -> Figures:
    phase, wallets = report["phases"][-1], report["heads"][0].get("wallets")
    costs = {
        "cpu us": report["member_cpu_us_per_transfer"],
        "disk B": report["member_disk_bytes_per_transfer"],
        "MiB": report["peak_member_rss_mib"],
    }
    if wallets:
        # The first of several phases only warms up.
        phases = list(enumerate(wallets["phases"]))
        figures = {f"p99 #{at}": it["p99_ms"] for at, it in phases[1:] or phases}
        figures["k/s"] = phases[-1][1]["saved_per_s"] / 1e3
        figures |= {"cpu us": phases[-1][1]["cpu_us_per_order"], "MiB": wallets["peak_rss_mib"]}
    elif load == "peak":
        figures = {"k/s": phase["saved_per_s"] / 1e3} | costs
    else:
        busy = [second["p99_ms"] for second in report["seconds"] if second["offered"]]
        figures = {name: phase[f"{name}_ms"] for name in ["p50", "p99", "p999"]}
        figures |= {"mid p99": statistics.median(busy or [0]), "refused": phase["refused"]} | costs
    figures["missed"] = len(report["missed"])
    if report["faults"]:
        figures["longest"] = max(fault["longest_wait_ms"] for fault in report["faults"])
    return {name: value for name, value in figures.items() if value is not None}


def stolen_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure(
    load: str, variant: Variant, program: Path, driver: Path | None, seconds: int
) -> dict[str, Any]:
    """Its figures, what was wrong, and the driver's whole report."""
    began, stolen = time.monotonic(), stolen_s()
    with tempfile.TemporaryDirectory(dir=WORK) as folder:
        if load in IN_ONE_PROCESS:
            command = [str(program), *IN_ONE_PROCESS[load]]
        else:
            text, options = workload_of(load, seconds)
            Path(folder, "load.toml").write_text(text)
            command = [str(driver), "bench", "load.toml", "--json", "--dir", f"{folder}/run"]
            command += ["--binary", str(program), *options]
        settings = os.environ | variant.settings
        ran = subprocess.run(command, cwd=folder, env=settings, capture_output=True, text=True)
    took_s, lines = time.monotonic() - began, ran.stdout.splitlines()
    run: dict[str, Any] = {"load": load, "variant": variant.name, "figures": {}, "wrong": []}
    if not lines:
        run["wrong"] = ran.stderr.splitlines()[-1:] or [f"it ended with {ran.returncode}"]
    elif load in IN_ONE_PROCESS:
        units, totals = lines[1].split()[-2:], lines[-1].split()[-2:]
        run["figures"] = {f"us/{unit}": float(us) for unit, us in zip(units, totals, strict=True)}
    else:
        run["report"] = report = json.loads(lines[-1])
        run["figures"] = figures_of(load, report) | {"steal": (stolen_s() - stolen) / took_s}
        # The other misses are of limits, which a slower machine cannot meet.
        words = "by itself|not be made|not done|not checked"
        broken = [it for it in report["missed"] if re.search(words, it)]
        run["wrong"] = report["violations"] + broken
    return run | {"took_s": took_s}


def shown(value: float) -> str:
    """Three digits, or all that are before the point."""
    return f"{value:.3g}" if 1 <= value < 100 else f"{value:.{1 if 0 < value < 1 else 0}f}"


def table(runs: list[dict[str, Any]]) -> str:
    """A row for each figure, and a column for each variant. A cell lists every run."""
    model = re.search(r"model name\s*: (.*)", CPU_INFO)
    machine = f"{model[1] if model else os.uname().machine}, {len(os.sched_getaffinity(0))} cores"
    names = list(dict.fromkeys(run["variant"] for run in runs))
    cells: dict[tuple[str, str], dict[str, list[str]]] = {}
    for run in runs:
        for figure, value in run["figures"].items():
            row = cells.setdefault((Path(run["load"]).stem, figure), {name: [] for name in names})
            row[run["variant"]].append(shown(value))
    rows = [["", "", *names]]
    for load in dict.fromkeys(load for load, _ in cells):
        own = ((figure, row) for (of, figure), row in cells.items() if of == load)
        for at, (figure, row) in enumerate(own):
            rows.append(["" if at else load, figure, *(" ".join(it) or "-" for it in row.values())])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = ["|".join(map(str.ljust, row, widths)).rstrip() for row in rows]
    for run in runs:
        lines += [f"WRONG {run['load']} {run['variant']}: {it[:160]}" for it in run["wrong"][:2]]
    return "\n".join([*lines, f"{machine}, {'with' if HAS_AVX_512 else 'no'} AVX-512"])


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("variants", nargs="+", type=Variant.parse, metavar="NAME=SOURCE")
    parser.add_argument(
        "--loads",
        default="main,wallet,peak",
        type=lambda text: text.split(","),
        help=f"of main, peak, {', '.join(IN_ONE_PROCESS)}, and workloads' names or files",
    )
    parser.add_argument("--laps", type=int, default=3, help="with 0 it only builds")
    parser.add_argument("--seconds", type=int, default=30, help="of the main job")
    parser.add_argument("--profile", default="quick", choices=["quick", "release"])
    parser.add_argument("--driver", default=str(ROOT), metavar="SOURCE")
    parser.add_argument(
        "--record", type=Path, metavar="FILE", help="add each run's report here, and show all in it"
    )
    args = parser.parse_intermixed_args()
    if len({variant.name for variant in args.variants}) < len(args.variants):
        parser.error("two variants have the same name")
    for load in set(args.loads) - IN_ONE_PROCESS.keys():
        try:
            workload_of(load, args.seconds)
        except OSError as error:
            parser.error(f"there is no load {load}: {error}")
    return args


def main() -> None:
    args = arguments()
    WORK.mkdir(parents=True, exist_ok=True)
    needs = {load: "costs" if load in IN_ONE_PROCESS else "headwater" for load in args.loads}
    programs = {
        (variant.name, program): build(variant, program, args.profile)
        for variant in args.variants
        for program in dict.fromkeys(needs.values())
    }
    for (name, program), built in programs.items():
        link = WORK / f"{program}-{name}"
        link.unlink(missing_ok=True)
        if built:
            link.symlink_to(built)
    driver = None
    if "headwater" in needs.values():
        driver = build(Variant("the driver", args.driver, {}), "headwater", args.profile)
    earlier = args.record.read_text() if args.record and args.record.exists() else ""
    runs = [json.loads(line) for line in earlier.splitlines()]
    for load in args.loads * args.laps:
        able = [(it, found) for it in args.variants if (found := programs[it.name, needs[load]])]
        # Each lap starts with another variant, as a run can leave the disk slow for the next.
        first = sum(run["load"] == load for run in runs) // max(1, len(able)) % max(1, len(able))
        for variant, path in able[first:] + able[:first]:
            runs.append(measure(load, variant, path, driver, args.seconds))
            print(f"{load} {variant.name}: {runs[-1]['took_s']:.0f} s", file=sys.stderr, flush=True)
            if args.record:
                with args.record.open("a") as record:
                    print(json.dumps(runs[-1]), file=record)
    if runs:
        print(table(runs))
    sys.exit(any(run["wrong"] for run in runs))


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"{' '.join(map(str, error.cmd))} failed")
