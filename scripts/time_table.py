#!/usr/bin/env python3
"""Prints where a round's time went, from the records of `time_record.py`, one for each host.

scripts/time_table.py record-*.json.gz
"""

import argparse
import gzip
import itertools
import json
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean, median

from trial import STAGES

SEALED, HEARD, CHOSEN, SYNCED, EXECUTED, SIGNED, HELD, SAVED = range(len(STAGES))
SHARES = (0.5, 0.9, 1.0)
Span = tuple[int, int]


@dataclass
class Member:
    name: str
    marks_us: dict[int, list[int]]
    samples: list[tuple[int, str]]
    sample_us: float
    cores: dict[str, float]
    machine: dict[str, float]


@dataclass
class Round:
    """`marks_us` has each member's marks. Transfers that came in the `gap_us` before joined it."""

    number: int
    marks_us: list[list[int]]
    gap_us: int

    def start_us(self) -> int:
        return min(marks[SEALED] for marks in self.marks_us)

    def passed_us(self, stage: int, share: float) -> int:
        """When that share of the members had passed the stage."""
        times = sorted(marks[stage] for marks in self.marks_us)
        return times[math.ceil(share * len(times)) - 1]

    def length_us(self) -> int:
        return self.passed_us(SAVED, 0.5) - self.start_us()

    def last_signer(self) -> tuple[int, str]:
        """Who signed last, and the part in which it lost most time on the median member."""
        parts = [
            {
                "began late": marks[SEALED],
                "heard late": marks[HEARD] - marks[SEALED],
                "votes": marks[CHOSEN] - marks[HEARD],
                "sync" if marks[SYNCED] > marks[EXECUTED] else "run": (
                    max(marks[SYNCED], marks[EXECUTED]) - marks[CHOSEN]
                ),
                "signing": marks[SIGNED] - max(marks[SYNCED], marks[EXECUTED]),
            }
            for marks in self.marks_us
        ]
        who = max(range(len(parts)), key=lambda it: self.marks_us[it][SIGNED])
        usual = [median(column) for column in zip(*(it.values() for it in parts), strict=True)]
        lost = {name: us - mid for (name, us), mid in zip(parts[who].items(), usual, strict=True)}
        # Whoever seals last hears last at once, so only the two together show a delay.
        lost["gathering"] = lost.pop("began late") + lost.pop("heard late")
        return who, max(lost, key=lambda name: lost[name])


def completed(marks_us: list[int]) -> list[int]:
    """A heavy round is logged only after it has run, and so lacks two marks."""
    stand_ins = {CHOSEN: marks_us[HEARD], SYNCED: marks_us[SIGNED]}
    return [us or stand_ins.get(stage, 0) for stage, us in enumerate(marks_us)]


def load(paths: Iterable[Path]) -> tuple[list[Member], Span]:
    """The members, and the span in which all were recorded, on the first host's clock."""
    members, spans = [], []
    for record in (json.loads(gzip.decompress(path.read_bytes())) for path in paths):
        shift = record["offset_us"]
        for it in record["members"].values():
            marks_us = {
                int(number): [us + shift for us in marks]
                for number, logged in it["marks_us"].items()
                if all(marks := completed(logged))
            }
            samples = sorted((us + shift, work) for us, work in it["samples"])
            usage = record["sample_us"], it["cores"], record["machine"]
            members.append(Member(it["name"], marks_us, samples, *usage))
            spans.append([us + shift for us in record["span_us"]])
    members.sort(key=lambda it: (len(it.name), it.name))
    return members, (max(it[0] for it in spans), min(it[1] for it in spans))


def rounds_of(members: Sequence[Member]) -> list[Round]:
    numbers = sorted(set.intersection(*(set(it.marks_us) for it in members)))
    rounds = [Round(number, [it.marks_us[number] for it in members], 0) for number in numbers]
    for earlier, later in itertools.pairwise(rounds):
        later.gap_us = later.start_us() - earlier.start_us()
    return rounds


def between(rounds: Sequence[Round], low: float, high: float) -> list[Round]:
    """The rounds that carried this range of the transfers, ranked by their wait."""
    ranked = sorted(rounds, key=lambda it: it.gap_us / 2 + it.length_us())
    ends = list(itertools.accumulate(it.gap_us for it in ranked))
    return ranked[bisect_left(ends, low * ends[-1]) : bisect_left(ends, high * ends[-1]) + 1]


def overlap_us(one: Span, other: Span) -> int:
    return max(0, min(one[1], other[1]) - max(one[0], other[0]))


def uses(members: Sequence[Member], rounds: Sequence[Round]) -> Counter[str]:
    """The voting threads' time, from each step's start until 90% of the members have signed."""
    found: Counter[str] = Counter()
    for place, member in enumerate(members):
        times = [us for us, _ in member.samples]
        for earlier, now in itertools.pairwise(rounds):
            body = (earlier.passed_us(SIGNED, 1.0), now.passed_us(SIGNED, 0.9))
            if not times or not times[0] < body[0] < body[1] < times[-1]:
                continue
            marks = now.marks_us[place]
            waits = {
                "waiting for peers": [(0, marks[CHOSEN]), (marks[SIGNED], body[1])],
                "waiting for its disk": [(marks[CHOSEN], marks[SYNCED])],
                "waiting for its other threads": [(marks[SYNCED], marks[SIGNED])],
            }
            for name, span in ((name, it) for name, spans in waits.items() for it in spans):
                found[name] += overlap_us(body, span)
                first, end = (
                    bisect_left(times, us) for us in (max(body[0], span[0]), min(body[1], span[1]))
                )
                for _, work in member.samples[first:end]:
                    found[work] += round(member.sample_us)
                    found[name] -= round(member.sample_us)
    return found


def percents(counts: Counter[str], most: int = 6) -> str:
    return ", ".join(f"{name} {n / counts.total():.0%}" for name, n in counts.most_common(most))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", type=Path)
    members, (from_us, to_us) = load(parser.parse_args().records)
    every = rounds_of(members)
    rounds = [it for it in every if from_us < it.start_us() < to_us]
    kinds = {"Typical": between(rounds, 0.25, 0.75), "The slowest 1%": between(rounds, 0.99, 1.0)}
    print(f"{len(rounds)} rounds. Ms from the first seal until half / 90% / all had passed:\n")
    print("| | " + " | ".join(kinds) + " |\n|---|---|---|")
    for stage, name in enumerate(STAGES):
        cells = (
            " / ".join(
                f"{median(it.passed_us(stage, share) - it.start_us() for it in kind) / 1e3:.1f}"
                for share in SHARES
            )
            for kind in kinds.values()
        )
        print(f"| {name} | " + " | ".join(cells) + " |")
    lasts = [[it.last_signer() for it in kind] for kind in kinds.values()]
    whys = (percents(Counter(why for _, why in kind)) for kind in lasts)
    whos = (percents(Counter(members[who].name for who, _ in kind), 3) for kind in lasts)
    print("| Where the last signer lost time | " + " | ".join(whys) + " |")
    print("| Who it was | " + " | ".join(whos) + " |")
    print(f"\nThe voting threads, until 90% had signed: {percents(uses(members, every))}.\n")
    for member in members:
        steps = [marks for marks in member.marks_us.values() if from_us < marks[SEALED] < to_us]
        sync_ms, run_ms = (
            fmean(marks[stage] - marks[CHOSEN] for marks in steps) / 1e3
            for stage in (SYNCED, EXECUTED)
        )
        busy = (f"{name} {cores:.2f}" for name, cores in member.cores.items() if cores > 0.05)
        host = (f"{name} {member.machine[name]:.1f}" for name in ("user", "sys", "steal"))
        print(f"{member.name}: sync {sync_ms:.1f} run {run_ms:.1f};", *busy, "| host:", *host)


if __name__ == "__main__":
    main()
