"""What `--shortcuts` adds: clients of the paths that skip work, and the counters which show that those were taken.

The plain load scans its tables and asks for `max`, so it meets neither an early reply nor a kept total.
"""

import contextlib
import re
from typing import Any

import requests
from clients import LANES, PARTS, Client

GLANCE = """SELECT n, digest, (SELECT tx FROM entry WHERE lane = l.id AND n = l.n),
    (SELECT tx FROM entry WHERE lane = l.id AND n = l.n + 1) FROM lane l WHERE id = %s::int"""
# A lane's entries have no gaps, so their count is its place.
COUNTED = {**PARTS, "entry": "lane, count(*), count(*), sum(tx * (n % 5 + 1)), 0 FROM entry GROUP BY lane"}
COUNTERS = {
    "gateway": ["batched_requests_total", "early_replies_total"],
    "query": ['totals_total{outcome="moved"}', 'totals_rechecks_total{outcome="equal"}'],
    "safekeeper": ["sync_seconds_count", "syncs_total"],
}


class Glancer(Client):
    """Reads by index alone, so that its reply may overtake the log."""

    def begin_session(self) -> None:
        self.sql("SET enable_seqscan = off; SET enable_bitmapscan = off")

    def glance(self) -> None:
        with self.request("glance", lane=self.random.randrange(LANES + 6)) as event:
            event["row"] = self.sql(GLANCE, event["lane"])[0]


def total(client: Client) -> None:
    parts, past = client.random.choice([["lane", "entry"], ["lane", "entry", "bulk"]]), client.plan["past"]
    at = client.random.choice(past[-10:])[0] if past and client.random.random() < 0.2 else None
    client.read(parts, "at" if at else "latest", at, texts=COUNTED, promise=178)


def shortcutters(plan: dict[str, Any]) -> tuple[int, list[Any]]:
    glancers = [(Glancer.glance, via, 100, Glancer) for via in (plan["gateways"] * 6)[:6]]
    return 400, [*glancers, *((total, via, 5) for via in plan["queries"]), (Client.note_position, "gateway", 2)]


def read_counters(run: Any) -> None:
    for name in run.cluster.named(*COUNTERS):
        node = run.cluster.nodes[name]
        with contextlib.suppress(requests.RequestException):
            text = requests.get(node["metrics_url"], timeout=5, verify=run.plan["authority"]).text
            for series in COUNTERS[node["role"]]:
                for value in re.findall(rf"(?m)^tidemark_{node['role']}_{re.escape(series)} (\d+)", text):
                    run.history.add("counter", series=series, process=f"{name} {node['pids'][:1]}", value=int(value))
