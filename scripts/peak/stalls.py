"""Names what was unusual in the worst moments of a run, from the tracer's looks. README.md explains it."""

import json
import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from peak.parts import Run, joined, ratio, short
from peak.sampler import Second
from peak.tracer import LOOKS_FILE, PROFILE_FILE, PROFILE_HZ

Span = tuple[float, float]
# When each was seen, and its name.
Events = list[tuple[float, str]]

SLICE = 0.1
SLICES = range(-3, 5)
SAMPLE = re.compile(r"\s*(.*?) +(\d+) +([\d.]+): +[0-9a-f]+ (.*?) \(([/\[].*)\)$")


def within(times: Iterable[float], span: Span) -> int:
    return sum(span[0] <= it < span[1] for it in times)


class Stalls:
    def __init__(self, run: Run, folder: Path, first: float) -> None:
        """`first` is when the run's first second ended."""
        self.run, self.zero = run, first - 1
        self.looks: dict[str, list[tuple[float, Any]]] = defaultdict(list)
        for line in (folder / LOOKS_FILE).read_text().splitlines():
            at, kind, look = json.loads(line)
            self.looks[kind].append((at, look))
        self.whole = first, self.zero + len(run.seconds) + 1
        self.by_group: Events = []
        self.by_function: Events = []
        if (folder / PROFILE_FILE).exists():
            self.read_profile(folder / PROFILE_FILE)

    def read_profile(self, path: Path) -> None:
        groups = {thread: group for _, new in self.looks["names"] for thread, group in new.items()}
        command = ["perf", "script", "-i", str(path), "-F", "comm,tid,time,ip,sym,dso"]
        output = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False).stdout
        for sample in filter(None, map(SAMPLE.match, output.splitlines())):
            name, thread, at, function, file = sample.groups()
            if thread != "0":
                group = groups.get(thread, name.partition("/")[0])
                function = Path(file).name if function == "[unknown]" else "::".join(function.split("::")[-2:])
                self.by_group.append((float(at), group))
                self.by_function.append((float(at), f"{group[:6]}:{function[:26]}"))

    def series(self, kind: str, name: str) -> list[tuple[float, float]]:
        return [(at, look[name]) for at, look in self.looks[kind] if name in look]

    def rate(self, kind: str, name: str, span: Span) -> float:
        """Of a counter, which is taken to grow evenly between two looks."""
        grown = sum(
            (after - before) * max(min(end, span[1]) - max(start, span[0]), 0) / (end - start)
            for (start, before), (end, after) in pairwise(self.series(kind, name))
        )
        return grown / (span[1] - span[0])

    def highest(self, name: str, span: Span) -> str:
        values = [value for at, value in self.series("gateway", name) if span[0] <= at < span[1]]
        return short(max(values)) if values else "-"

    def unusual(self, events: Events, span: Span, looks: float, all_looks: float, count: int) -> str:
        """The names that were seen most above their mean, with how many there were at a time, and by how much more."""
        usual = Counter(name for _, name in events)
        seen = Counter(name for at, name in events if span[0] <= at < span[1])
        more = {name: it / max(looks, 1) - usual[name] / all_looks for name, it in seen.items()}
        return " ".join(f"{it} +{short(more[it])}" for it in sorted(more, key=lambda it: -more[it])[:count] if more[it] > 0.1)

    def unusual_in(self, kind: str, span: Span, count: int) -> str:
        events = [(at, name) for at, names in self.looks[kind] for name in names]
        times = [at for at, _ in self.looks[kind]]
        return self.unusual(events, span, within(times, span), len(times), count)

    def busier(self, events: Events, span: Span, count: int) -> str:
        looks, all_looks = ((end - start) * PROFILE_HZ for start, end in (span, self.whole))
        return self.unusual(events, span, looks, all_looks, count)

    def rare_counts(self, number: int) -> str:
        """The nodes' counters that moved far more round that second than they mostly do."""
        near = [it["counts"] for it in self.run.seconds[max(number - 3, 0) : number - 1]]
        whole = self.run.whole["counts"]
        times = {name: max(it[name] for it in near) / mean for name, mean in list(whole.items()) if mean > 0}
        names = [it for it in sorted(times, key=lambda it: -times[it]) if times[it] > 4 and not it.endswith("_count")]
        return " ".join(f"{re.sub('_total|_seconds_sum', '', it)} x{times[it]:.0f}" for it in names[:4])

    def onset(self, second: Second) -> float:
        """Just before the requests in the gateway first reached half their peak, in that second or the one before."""
        end = self.zero + second["job"]["number"]
        counts = [
            (at, look.get("gateway_held_replies", 0) + look.get("gateway_queued_sessions", 0))
            for at, look in self.looks["gateway"]
            if end - 2 <= at < end
        ]
        peak = max((count for _, count in counts), default=0)
        return next((at for at, count in counts if count >= peak / 2), end - 1) - 1.5 * SLICE

    def describe(self, second: Second) -> str:
        at = self.onset(second)
        span, slices = (at, at + 2 * SLICE), [(at + it * SLICE, at + (it + 1) * SLICE) for it in SLICES]
        lines = [line for when, new in self.looks["logs"] if at - 0.7 <= when < at + 0.5 for line in new]

        def rates(kind: str, name: str, unit: float = 1) -> str:
            return joined((self.rate(kind, name, it) / unit for it in slices), " ")

        def means_ms(kind: str, name: str) -> str:
            parts = ([self.rate(kind, f"{name}_seconds_{part}", it) for part in ("sum", "count")] for it in slices)
            return joined((1e3 * ratio(*it) for it in parts), " ")

        rows = {
            f"@{at - self.zero:.1f}s p99": short(second["job"]["p99"]),
            "log": rates("primary", "primary_log_bytes_total", 1e6),
            "held": " ".join(self.highest("gateway_held_replies", it) for it in slices),
            "queue": " ".join(self.highest("gateway_queued_sessions", it) for it in slices),
            "quorum": means_ms("primary", "primary_commit"),
            "sync": means_ms("safekeeper", "safekeeper_sync"),
            "opened": rates("gateway", "gateway_backends_opened_total", 1 / SLICE),
            "steal": rates("machine", "steal"),
            "disk": rates("machine", "written"),
            "idle/kfaults/freed/discarded": joined(
                self.rate("machine", name, span) / unit
                for name, unit in (("idle", 1), ("faults", 1e3), ("freed", 1), ("discarded", 1))
            ),
            "waits": self.unusual_in("waits", span, 3),
            "blocked": self.unusual_in("blocked", span, 3),
            "committers": self.unusual_in("committers", span, 3),
            "ran": self.busier(self.by_group, span, 3),
            "in": self.busier(self.by_function, span, 4),
            "counts": self.rare_counts(int(second["job"]["number"])),
            "said": " | ".join(re.sub(r"\d{4}-\S+ +|\x1b\[\d+m", "", it)[:70] for it in lines[:2]),
        }
        return "; ".join(f"{name} {text}" for name, text in rows.items() if text) + "\n"

    def chores(self) -> str:
        """The seconds in which each periodic job ended."""
        seconds = self.run.seconds
        kept = "safekeeper_retained_bytes"
        ends = {"trims": [it for before, it in pairwise(seconds) if it["gauges"][kept] < before["gauges"][kept]]}
        for name, counter in ("cuts", "lake_cuts_total"), ("rounds", "pageserver_rounds_total"):
            ends[name] = [it for it in seconds if it["counts"][counter]]
        return "; ".join(f"{name} {joined((it['job']['number'] for it in at), ' ')}" for name, at in ends.items())

    def text(self) -> str:
        slow = [it["job"] for it in self.run.seconds if it["job"]["p99"] > 25]
        slow = sorted(sorted(slow, key=lambda it: -it["p99"])[:14], key=lambda it: it["number"])
        usual = median(it["job"]["p99"] for it in self.run.seconds)
        head = f"second:p99 (mostly {short(usual)}) " + " ".join(f"{it['number']:.0f}:{it['p99']:.0f}" for it in slow)
        return f"{head}\n{self.chores()}\n" + "".join(map(self.describe, self.run.peaks("p99", 6)))
