"""The faults of `--lasting`, which nobody mends while they are judged: a client that vanishes, a slow node, full safekeepers and a lost zone."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

import psycopg
from cluster import nft, now, send
from faults import both_ways, pick, stopped
from harsh import filled, harsh
from harsher import connect, on_a_disk, outcome

LASTING: list[str] = []
Fault = Callable[[Any, Random], Iterator[str]]


def lasting(seconds: float) -> Callable[[Fault], Fault]:
    def register(f: Fault) -> Fault:
        LASTING.append(f.__name__)
        return harsh(seconds)(f)

    return register


def within(seconds: float, since: float, holds: Callable[[], Any]) -> bool:
    while not holds():
        if now() > since + seconds:
            return False
        time.sleep(0.1)
    return now() <= since + seconds


def answer(run: Any, text: str = "INSERT INTO held VALUES (0)") -> str:
    try:
        with connect(run, "gateway") as db:
            return outcome(db, text)
    except psycopg.OperationalError:
        return "lost"


def commits(run: Any) -> bool:
    return answer(run) == "answered"


@lasting(0)
def vanished_client(run: Any, rng: Random) -> Iterator[str]:
    """It has a lane's row, for which writers pile up. It vanishes when it is idle, or before its reply."""
    lock = f"SELECT FROM lane WHERE id = {rng.randrange(8)} FOR UPDATE"
    with contextlib.closing(connect(run, rng.choice(run.plan["gateways"]))) as db:
        db.execute(f"BEGIN; {lock}")
        if rng.random() < 0.5:
            db.pgconn.send_query(b"SELECT pg_sleep(1)")
        with socket.fromfd(db.fileno(), socket.AF_INET, socket.SOCK_STREAM) as own:
            port = own.getsockname()[1]
        nft(f"table ip vanished {{ chain in {{ type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop; }}; }}")
        run.history.probe(240, "another takes the lock", answer(run, f"SET lock_timeout = '10s'; {lock}"), "answered")
        yield ""
        nft("delete table ip vanished")


@contextlib.contextmanager
def starved(run: Any, name: str) -> Iterator[None]:
    """Its processes run for 3% of the time."""
    is_over = threading.Event()

    def starve() -> None:
        pids = run.cluster.tree(name)
        while not is_over.is_set():
            send(pids, SIGSTOP)
            began, later = now(), run.cluster.tree(name)
            is_over.wait(0.29 - (now() - began))
            send(pids, SIGCONT)
            pids = later
            time.sleep(0.01)

    thread = run.background(starve)
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@lasting(6)
def slow_leader(run: Any, rng: Random) -> Iterator[str]:
    """The fault outlasts the handover, which tells that primary that leading was not the cause."""
    cluster, name = run.cluster, run.cluster.leader()
    time.sleep(10)  # The other primary may have only just started.

    def is_replaced() -> bool:
        return any(it["state"] == "leading" and it["name"] != name for it in cluster.status()["nodes"])

    with starved(run, name):
        run.history.probe(241, f"another leads than {name}", within(20, now(), is_replaced), True)
        yield name


@lasting(0)
def slow_node(run: Any, rng: Random) -> Iterator[str]:
    name = pick(run, rng, ["gateway", "safekeeper", "pageserver", "query"])

    def is_named() -> bool:
        return any(name in problem["what"] for problem in run.cluster.status()["problems"])

    with starved(run, name):
        run.history.probe(242, f"the status names {name}", within(15, now(), is_named), True)
        yield name


@lasting(0)
def full_safekeepers(run: Any, rng: Random) -> Iterator[str]:
    """Other files fill the one disk that they share."""
    names = run.cluster.named("safekeeper")
    with on_a_disk(run, names, [run.cluster.dir / "nodes" / name for name in names]) as (disk, _):
        t0 = now()
        with filled(disk):
            run.history.probe(244, "writes are refused", within(60, t0, lambda: answer(run) == "53100"), True)
            run.history.probe(244, "reads go on", answer(run, "SELECT count(*) FROM lane"), "answered")
            yield " ".join(names)
        run.history.probe(244, "writes resume", within(60, now(), lambda: commits(run)), True)
        time.sleep(1)  # Those that began to write before the refusal are still being told.
        run.history.add("struck", name="full_disk", who=" ".join(names), t0=t0)


@lasting(0)
def lost_zone(run: Any, rng: Random) -> Iterator[str]:
    """The leader, a safekeeper, a replica of each shard and a second gateway are lost with their disks, and without a word. Then PostgreSQL crashes."""
    cluster = run.cluster
    names = [cluster.leader(), rng.choice(cluster.named("safekeeper")), *cluster.named("pageserver")[rng.randrange(2)::2], *cluster.named("gateway")[1:2]]
    heals = [cluster.impair(how, both_ways(names, cluster.nodes)) for how in ("doom", "cut")]
    t0 = now()
    for label in stopped(run, names, wipe=True):
        run.history.probe(243, "commits go on without the zone", within(10, t0, lambda: commits(run)), True)
        time.sleep(3)
        cluster.status()
        checkpointers = [pid for pid, line in cluster.tree(cluster.leader()).items() if "checkpointer" in line]
        t0 = now()
        send(checkpointers, SIGKILL)
        time.sleep(0.2)
        run.history.probe(243, "and after a crash of PostgreSQL", within(3, t0, lambda: commits(run)), True)
        yield label
        for heal in heals:
            heal()
