"""The verdicts on what the clients of shortcuts.py have recorded."""

from collections import Counter
from typing import Any

TAKEN = ["batched_requests_total", "early_replies_total", 'totals_total{outcome="moved"}']


def judge_glances(judge: Any) -> None:
    for e in (e for e in judge.of["glance"] if "row" in e and judge.has_final):
        (n, digest, last, following), lane = e["row"], e["lane"]
        order, acknowledged = judge.order[lane], judge.acknowledged.get(lane)
        is_state = n <= len(order) and [digest, last, following] == [judge.digests[lane][n], order[n - 1] if n else None, None]
        judge.check(250, is_state, "no state of the final history", e)
        judge.check(250, not acknowledged or n >= acknowledged.upto(e["t0"]), "it lacks an acknowledged commit", e)


def counted(of: dict[str, list[dict[str, Any]]]) -> Counter[str]:
    """The sum of each process's last count. What it counted between that and its death is missing."""
    totals: Counter[str] = Counter()
    for (series, _), value in {(e["series"], e["process"]): e["value"] for e in of["counter"]}.items():
        totals[series] += value
    return totals


def not_taken(of: dict[str, list[dict[str, Any]]]) -> list[str]:
    totals = counted(of)
    has_single_syncs = totals["syncs_total"] < 2 * totals["sync_seconds_count"]
    return [series for series in TAKEN if not totals[series]] + ["one sync for a group"] * (not has_single_syncs)
