"""The report. A pair a/b is of the typical seconds and of the slowest. README.md explains the rest."""

from collections.abc import Callable, Iterable
from itertools import pairwise
from statistics import fmean, median
from typing import Any

from peak.sampler import Second, empty

SLOWEST_SHARE = 0.03
ROLES = ("gateway", "primary", "safekeeper", "pageserver", "query", "store", "load")
SCANS = ("audit", "revenue_by_week", "cancellations_by_segment")


def short(value: float) -> str:
    text = f"{value:.0f}" if value >= 10 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"
    return text.rstrip("0").rstrip(".").lstrip("0") or "0" if "." in text else text


def joined(values: Iterable[float], between: str = "/") -> str:
    return between.join(map(short, values))


def mean(seconds: list[Second]) -> Second:
    result = empty()
    for second in seconds:
        for kind, values in second.items():
            for name, value in values.items():
                result[kind][name] += value / len(seconds)
    return result


def ratio(top: float, bottom: float) -> float:
    return top / bottom if bottom else 0


def mean_ms(second: Second, histogram: str) -> float:
    return 1e3 * ratio(second["counts"][f"{histogram}_seconds_sum"], second["counts"][f"{histogram}_seconds_count"])


def quantile_ms(second: Second, histogram: str, share: float) -> float:
    """Interpolated within its bucket."""
    buckets = sorted((float(bound), count) for bound, count in second[f"{histogram}_seconds_bucket"].items())
    for (low, below), (high, count) in pairwise([(0.0, 0.0), *buckets]):
        if count > below and count >= (wanted := share * buckets[-1][1]):
            return 1e3 * (low if high == float("inf") else low + (high - low) * (wanted - below) / (count - below))
    return 0


def each(second: Second, sessions: float) -> float:
    """Little's law: the ms that a transaction spends where there are so many at a time."""
    return 1e3 * ratio(sessions, second["job"]["transactions"])


def at_gateway(second: Second, gauge: str) -> float:
    return each(second, ratio(second["gateway"][f"gateway_{gauge}"], second["looks"]["gateway"]))


def stolen(second: Second) -> float:
    return second["job"]["stolen"]


def largest(values: dict[str, float], count: int, unit: float = 1) -> str:
    chosen = sorted(values, key=lambda it: -values[it])[:count]
    return " ".join(f"{it} {short(values[it] * unit)}" for it in chosen if values[it] * unit >= 0.005)


def backends_waits(second: Second, count: int) -> str:
    waits = {name: it for name, it in second["waits"].items() if name != "running"}
    return largest(waits, count, each(second, ratio(1, second["looks"]["backends"])))


Measure = Callable[[Second], float]
WRITES: dict[str, Measure] = {
    "p50": lambda it: it["job"]["p50"],
    "p99": lambda it: it["job"]["p99"],
    "k/s": lambda it: it["job"]["transactions"] / 1e3,
    "late": lambda it: it["job"]["late"],
    "gw.queue": lambda it: at_gateway(it, "queued_sessions"),
    "batched": lambda it: ratio(it["counts"]["gateway_batched_requests_total"], it["job"]["transactions"]),
    "batch": lambda it: ratio(it["counts"]["gateway_batched_requests_total"], it["counts"]["gateway_batches_total"]),
    "gw.ran": lambda it: each(it, it["ran"]["gateway"]),
    "gw.runq": lambda it: each(it, it["queued"]["gateway"]),
    "be.ran": lambda it: each(it, it["ran"]["backends"]),
    "be.runq": lambda it: each(it, it["queued"]["backends"]),
    "held": lambda it: at_gateway(it, "held_replies"),
    "quorum": lambda it: mean_ms(it, "primary_commit"),
    "sync": lambda it: mean_ms(it, "safekeeper_sync"),
    "txidle": lambda it: it["transactions cores"]["idle"] + it["transactions cores"]["iowait"],
    "steal": stolen,
    "diskMB": lambda it: it["disk"]["written"],
    "logMB": lambda it: it["counts"]["primary_log_bytes_total"] / 1e6,
    "fetched": lambda it: it["counts"]["primary_fetched_pages_total"],
    "throttled": lambda it: it["counts"]["primary_throttled_seconds_total"],
    "psi.mem": lambda it: it["pressure"]["memory"],
}
FRESHNESS: dict[str, Measure] = {
    "probe": lambda it: it["job"]["probe"],
    "wait": lambda it: mean_ms(it, "query_freshness_wait"),
    "step": lambda it: mean_ms(it, "query_step"),
    "steps": lambda it: it["counts"]["query_step_seconds_count"],
    "diff": lambda it: mean_ms(it, "pageserver_difference"),
    "kpages": lambda it: it["counts"]["pageserver_compared_pages_total"] / 1e3,
    "lagMB": lambda it: it["gauges"]["pageserver_lag_bytes"] / 1e6,
    "cuts": lambda it: it["counts"]["lake_cuts_total"],
    "gets": lambda it: it["counts"]["lake_fetches_total"] + it["counts"]["pageserver_fetches_total"],
    "images": lambda it: it["counts"]["pageserver_imaged_stripes_total"],
    "bgidle": lambda it: it["background cores"]["idle"] + it["background cores"]["iowait"],
    "steal": stolen,
}


class Run:
    def __init__(self, report: dict[str, Any], seconds: list[Second]) -> None:
        self.report, self.seconds = report, seconds
        for number, (second, job) in enumerate(zip(seconds, report["by_second"][1:], strict=False), 2):
            second["job"].update(
                number=number,
                p50=job["writes"]["p50_ms"],
                p99=job["writes"]["p99_ms"],
                over=job["over_limits"]["writes p99"][1],
                transactions=job["writes"]["count"] + job["lookups"]["count"],
                late=job["lateness"]["p50_ms"],
                probe=job["commit_to_answer"]["max_ms"],
                stolen=job["stolen_cores"],
            )
        self.whole = mean(seconds)

    def spread(self, name: str) -> str:
        return joined(self.report[name][f"{it}_ms"] for it in ("p50", "p99", "max"))

    def histograms(self, **names: str) -> str:
        spreads = ((it, [quantile_ms(self.whole, name, share) for share in (0.5, 0.99)]) for it, name in names.items())
        return "p50/p99: " + " ".join(f"{name} {joined(values)}" for name, values in spreads) + "\n"

    def summary(self) -> str:
        report, checks, roles = self.report, self.report["checks"], self.report["roles"]
        minutes = [self.seconds[it : it + 60] for it in range(0, len(self.seconds), 60)]
        queries = [
            max(it["p95_ms"] for name, it in report["queries"].items() if (name in SCANS) == is_scan)
            for is_scan in (False, True)
        ]
        cpu = ratio(roles["gateway"]["cores"] + roles["primary"]["cores"], report["writes_per_second"]) * 1e6
        slow = [it for it in self.seconds if it["job"]["p99"] > 25]
        findings = [it[:80] for kind in ("wrong", "errors") for it in checks[kind]["examples"][:1]]
        return (
            f"rate {report['writes_per_second']:.0f} for {report['seconds']:.0f}s, missed {len(report['missed'])}"
            f" errors {checks['errors']['count']} wrong {checks['wrong']['count']} {' '.join(findings)}\n"
            f"p50/p99/max: writes {self.spread('writes')} fresh {self.spread('freshness_wait')}"
            f" late {self.spread('lateness')}; p95 short/scan {joined(queries)}\n"
            f"by minute: steal {joined(fmean(map(stolen, it)) for it in minutes)}"
            f" median p99 {joined(median(it['job']['p99'] for it in minute) for minute in minutes)}"
            f" seconds>25ms {joined(sum(it['job']['p99'] > 25 for it in minute) for minute in minutes)}"
            f" ({sum(stolen(it) >= 0.3 for it in slow)} with steal)\n"
            "cores/GB: "
            + " ".join(f"{it[:4]} {joined([roles[it]['cores'], roles[it]['memory_mb'] / 1e3])}" for it in ROLES)
            + f"\ncpu {cpu:.0f}us/write "
        )

    def classes(self, by: str) -> tuple[Second, Second, list[Second]]:
        """The means of the middle half of the seconds and of the slowest, and all with the slowest first."""
        ranked = sorted(self.seconds, key=lambda it: -it["job"][by])
        count = len(ranked)
        slowest = ranked[: max(round(count * SLOWEST_SHARE), 1)]
        return mean(ranked[count // 4 : count - count // 4]), mean(slowest), ranked

    def peaks(self, by: str, count: int) -> list[Second]:
        """The worst second of each of the worst bursts."""
        peaks: list[Second] = []
        for second in self.classes(by)[2]:
            if len(peaks) < count and all(abs(second["job"]["number"] - it["job"]["number"]) > 3 for it in peaks):
                peaks.append(second)
        return peaks

    def compared(self, by: str, measures: dict[str, Measure], columns: list[str]) -> str:
        typical, slowest, _ = self.classes(by)
        peaks = self.peaks(by, 4)
        rows = (f"{it['job']['number']:.0f}: {joined((measures[name](it) for name in columns), ' ')}" for it in peaks)
        return (
            "typical/slowest: "
            + " ".join(f"{name} {joined([measure(typical), measure(slowest)])}" for name, measure in measures.items())
            + f"\nworst s: {' '.join(columns)}\n"
            + "".join(f"{it}\n" for it in rows)
            + f"blocked, slowest: {largest(slowest['blocked in'], 3)}\n"
        )

    def writes(self) -> str:
        typical, slowest, _ = self.classes("p99")
        columns = ["p99", "gw.queue", "be.ran", "be.runq", "held", "quorum", "sync", "txidle", "steal", "diskMB"]
        return (
            self.histograms(quorum="primary_commit", sync="safekeeper_sync", fetch="primary_fetch")
            + self.compared("p99", WRITES, columns)
            + f"be.waits: {backends_waits(typical, 4)} / {backends_waits(slowest, 4)}\n"
        )

    def freshness(self) -> str:
        typical, slowest, _ = self.classes("probe")
        groups = ("pageserver", "page.chores", "page.redo", "query", "query.sql", "standby", "store")
        times = (
            f"{group} " + "/".join(joined([it["ran"][group], it["queued"][group]], "+") for it in (typical, slowest))
            for group in groups
        )
        return (
            self.histograms(
                step="query_step", diff="pageserver_difference", turn="query_queue", cut="lake_cut"
            )
            + self.compared("probe", FRESHNESS, list(FRESHNESS))
            + f"ran+runq: {' '.join(times)}\n"
        )

    def roles(self) -> str:
        whole = self.whole
        lines = ["threads: ran/of it kernel/runq/blocked"]
        for group in sorted(whole["ran"], key=lambda it: -whole["ran"][it]):
            lines.append(f"{group} {joined(whole[kind][group] for kind in ('ran', 'kernel', 'queued', 'blocked'))}")
        lines.append("cores: user/sys/softirq/iowait/idle/steal")
        for share in "transactions", "commits", "background", "load":
            it = whole[f"{share} cores"]
            states = it["user"] + it["nice"], it["sys"], it["irq"] + it["softirq"], it["iowait"], it["idle"], it["steal"]
            lines.append(f"{share} {joined(states)}")
        lines += [f"{kind}: {largest(whole[kind], 5)}" for kind in ("disk", "loopback", "pressure", "blocked in")]
        lines.append(f"GB at the end: {largest(self.seconds[-1]['GB'], 3)}")
        return "\n".join(lines) + "\n"
