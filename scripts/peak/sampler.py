"""What the machine and the nodes did in each second of `tidemark bench`."""

import os
import random
import re
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

# By kind, and then by name.
Second = defaultdict[str, defaultdict[str, float]]
# A kind, a name, and whose count it is.
Counts = dict[tuple[str, str, str], float]

GATEWAY_LOOKS_A_SECOND = 10
SLEEPS = re.compile("schedule|wait_for_comp|_slowpath|folio_wait|bit_wait|wait_on_bit|rwsem|mutex|down_")
METRIC = re.compile(r"^tidemark_(\w+)(\{.*\})? (\S+)$", re.MULTILINE)
COMMIT_THREADS = ("commit", "engine", "progress", "gate")
CORE_STATES = ("user", "nice", "sys", "idle", "iowait", "irq", "softirq", "steal")
WAITS = r"""
SELECT coalesce(string_agg(coalesce(wait_event, 'running'), ' '), '') || ' .' FROM pg_stat_activity
WHERE state = 'active' AND backend_type = 'client backend' AND pid <> pg_backend_pid() \watch 0.23
"""


def read(path: str) -> str:
    try:
        with open(path, "rb", buffering=0) as file:
            return (file.read() or b"").decode(errors="replace")
    except OSError:
        return ""


def callers(task: str) -> list[str]:
    """Where in the kernel a thread sleeps, from the inside out."""
    return [it.strip("_")[:22] for it in re.findall(r"\] (\w+)", read(f"{task}/stack")) if not SLEEPS.search(it)]


def empty() -> Second:
    return defaultdict(lambda: defaultdict(float))


def share_of(core: int, cores: list[int]) -> str:
    """As crates/common/node/src/cores.rs divides them."""
    place, count = cores.index(core), len(cores)
    if place < count // 8:
        return "load"
    if place < count // 8 + count // 4:
        return "background"
    return "transactions" if place < count - max(3 * count // 32, 2) else "commits"


def group_of(role: str, process: str, thread: str) -> str:
    if role == "primary" and process == "postgres":
        return "backends"
    if role == "primary" and thread == "follow":
        return "standby"
    if role in ("primary", "safekeeper") and thread in COMMIT_THREADS:
        return f"{role[:4]}.commit"
    if role == "pageserver":
        return "page.chores" if thread == "chores" else "page.redo" if process == "postgres" else role
    return "query.sql" if role == "query" and thread.startswith("sql") else role


class Sampler:
    def __init__(self, url: str, cluster: Path, bench: subprocess.Popen[str]) -> None:
        self.url, self.cluster, self.bench = url, cluster, bench
        self.members = tomllib.loads((cluster / "cluster.toml").read_text())["members"]
        self.cores = sorted(os.sched_getaffinity(0))
        self.before: Counts = {}
        self.looks: list[dict[str, float]] = []
        self.waits: list[list[str]] = []
        self.is_running = True
        # From the run's second 2, since its first line is the first sign that it has begun.
        self.seconds: list[Second] = []
        self.first = self.last = 0.0

    def follow(self, on_start: Callable[[], None]) -> None:
        """Until the job ends. It keeps to the background's cores, so that no transaction waits behind it."""
        os.sched_setaffinity(0, [it for it in self.cores if share_of(it, self.cores) == "background"] or self.cores)
        psql = subprocess.Popen(["psql", "-XAtq", self.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            for line in self.bench.stderr or []:
                print(line, end="", file=sys.stderr, flush=True)
                if not re.match(r" *\d+s ", line):
                    continue
                self.last = time.monotonic()
                if not self.first:
                    on_start()
                second = self.second()
                if self.first:
                    self.seconds.append(second)
                else:
                    self.first = self.last
                    threading.Thread(target=self.watch_gateway, daemon=True).start()
                    threading.Thread(target=self.watch_backends, args=[psql], daemon=True).start()
        finally:
            self.is_running = False
            psql.terminate()
            psql.wait()

    def watch_backends(self, psql: subprocess.Popen[str]) -> None:
        print(WAITS, file=psql.stdin, flush=True)
        for line in psql.stdout or []:
            if line.endswith(" .\n"):
                self.waits.append(line.split()[:-1])

    def watch_gateway(self) -> None:
        """At random times, so that the mean of a gauge is its mean over time."""
        gateway = next(it for it in self.members if it["role"] == "gateway")
        while self.is_running:
            time.sleep(random.expovariate(GATEWAY_LOOKS_A_SECOND))
            if look := {name: float(value) for name, _, value in self.metrics(gateway)}:
                self.looks.append(look)

    def metrics(self, member: dict[str, str]) -> list[tuple[str, str, str]]:
        try:
            with urllib.request.urlopen(f"http://{member['admin_address']}/metrics", timeout=0.5) as page:
                return METRIC.findall(page.read().decode())
        except OSError:
            return []

    def threads(self) -> list[tuple[str, str, str]]:
        """The folder of each, and its process's role and name."""
        roles, parents, names = {str(self.bench.pid): "load", str(os.getpid()): "sampler"}, {}, {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            name, _, fields = read(f"/proc/{pid}/stat").partition(" (")[2].rpartition(") ")
            parents[pid], names[pid] = "".join(fields.split()[1:2]), name
            if name.startswith("tidemark"):
                node = re.search(f"{re.escape(str(self.cluster))}/config/([a-z]+)", read(f"/proc/{pid}/cmdline"))
                if node:
                    roles[pid] = node[1]
        threads = []
        for pid in parents:
            ancestor = pid
            while ancestor in parents and ancestor not in roles:
                ancestor = parents[ancestor]
            try:
                tasks = os.listdir(f"/proc/{pid}/task") if ancestor in roles else []
            except OSError:
                continue
            threads += [(f"/proc/{pid}/task/{it}", roles[ancestor], names[pid]) for it in tasks]
        return threads

    def count_threads(self, now: Counts, second: Second) -> None:
        for task, role, process in self.threads():
            name, _, rest = read(f"{task}/stat").partition(" (")[2].rpartition(") ")
            fields, times = rest.split(), read(f"{task}/schedstat").split()
            if not fields or not times:
                continue
            group = group_of(role, process, name)
            now["ran", group, task], now["queued", group, task] = int(times[0]) / 1e9, int(times[1]) / 1e9
            now["kernel", group, task] = int(fields[12]) / 100
            if fields[0] == "D":
                second["blocked"][group] += 1
                second["blocked in"][f"{group}:{''.join(callers(task)[:1])}"] += 1

    def count_machine(self, now: Counts, second: Second) -> None:
        for core, ticks in re.findall(r"^cpu(\d+) (.*)", read("/proc/stat"), re.MULTILINE):
            if int(core) in self.cores:
                for state, count in zip(CORE_STATES, ticks.split(), strict=False):
                    now[f"{share_of(int(core), self.cores)} cores", state, core] = int(count) / 100
        for disk in Path("/sys/block").iterdir():
            fields = [int(it) for it in read(f"{disk}/stat").split()]
            for name, field, unit in ("read", 2, 1953), ("written", 6, 1953), ("flushes", 15, 1), ("busy", 9, 10):
                now["disk", name, disk.name] = fields[field] / unit
        for kind in "cpu", "io", "memory":
            for total in re.findall(r"some .*total=(\d+)", read(f"/proc/pressure/{kind}")):
                now["pressure", kind, ""] = int(total) / 1e4
        for size, packets in re.findall(r"\blo: *(\d+) +(\d+)", read("/proc/net/dev")):
            now["loopback", "MB", ""], now["loopback", "packets", ""] = int(size) / 1e6, int(packets)
        for name, kb in re.findall(r"^(MemFree|Cached|Dirty): +(\d+)", read("/proc/meminfo"), re.MULTILINE):
            second["GB"][name] = int(kb) / 1e6

    def count_nodes(self, now: Counts, second: Second) -> None:
        for member in self.members:
            for name, labels, value in self.metrics(member):
                if name.endswith("_bucket"):
                    now[name, labels.rpartition('le="')[2].strip('"}'), member["name"] + labels] = float(value)
                elif name.endswith(("_total", "_sum", "_count")):
                    now["counts", name, member["name"] + labels] = float(value)
                elif not labels:
                    second["gauges"][name] = max(second["gauges"][name], float(value))

    def second(self) -> Second:
        now: Counts = {}
        second = empty()
        self.count_machine(now, second)
        self.count_nodes(now, second)
        self.count_threads(now, second)
        for key, value in now.items():
            second[key[0]][key[1]] += max(value - self.before.get(key, 0), 0)
        self.before |= now
        looks, waits, self.looks, self.waits = self.looks, self.waits, [], []
        second["looks"].update(gateway=len(looks), backends=len(waits))
        for name in "gateway_queued_sessions", "gateway_held_replies":
            second["gateway"][name] = sum(it.get(name, 0) for it in looks)
        second["waits"].update(Counter(name for wait in waits for name in wait))
        return second
