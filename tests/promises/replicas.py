"""What `--replicas` adds: readers of the read replicas, and three faults of their own. The plain faults strike them too."""

import contextlib
import time
from collections.abc import Iterator
from random import Random
from typing import Any

import psycopg
from clients import BASE, Client
from cluster import now
from faults import both_ways, impaired, pick, stopped
from harsh import harsh
from harsher import connect, insist, outcome
from lasting import Fault, within

REPLICAS: list[str] = []


def read(client: Client) -> None:
    draw = client.random.random
    mode = "latest" if draw() < 0.8 else "available"
    parts = client.random.choice([["lane"]] * 12 + [["lane", "queue"], BASE, ["lane", "shape", "shape_text"]])
    with client.request("other", what="choose a mode") as event:
        client.sql(f"SET tidemark.read_at = '{mode}'", prepare=False)
    # As in any PostgreSQL, a snapshot that is older than a table's rewrite would find it empty.
    block = client.random.choice([0, 0, 0.5, 3]) if "shape" not in parts and draw() < 0.02 else None
    if "error" not in event:
        client.read(parts, mode, block=block, promise=260)
    if draw() < 0.01 and client.db:
        client.try_to_write()


def replica_readers(plan: dict[str, Any]) -> tuple[int, list[Any]]:
    return 880, [(read, via, 40) for via in plan["replicas"] for _ in range(2)]


def of_replicas(fault: Fault) -> Fault:
    REPLICAS.append(fault.__name__)
    return harsh(0)(fault)


def answer(run: Any, name: str) -> str:
    try:
        with connect(run, name) as db:
            return outcome(db, "SELECT n FROM lane")
    except psycopg.OperationalError:
        return "lost"


@of_replicas
def new_replica(run: Any, rng: Random) -> Iterator[str]:
    name = pick(run, rng, ["read_replica"])
    for label in stopped(run, [name], wipe=True):
        yield label
        began = now()
    run.history.probe(262, f"{name} answers", within(5, began, lambda: answer(run, name) == "answered"), True)


@of_replicas
def withdrawn_from_a_replica(run: Any, rng: Random) -> Iterator[str]:
    name, role = pick(run, rng, ["read_replica"]), f"visitor_{int(now())}"
    insist(run, f"CREATE ROLE {role} LOGIN PASSWORD 'old'; GRANT SELECT ON duty TO {role}")
    with contextlib.closing(connect(run, name, f"{role}:old")) as db:
        db.execute("SET tidemark.read_at = 'available'; SELECT count(*) FROM duty")
        for label in impaired(run, "cut", both_ways([name], run.cluster.named("safekeeper", *rng.choice([[], ["primary"]]))), name):
            insist(run, f"REVOKE SELECT ON duty FROM {role}; ALTER ROLE {role} PASSWORD 'new'")
            honoured = ["a read"] * (outcome(db, "SELECT count(*) FROM duty") == "answered")
            with contextlib.suppress(psycopg.OperationalError), connect(run, name, f"{role}:old"):
                honoured.append("a login")
            run.history.probe(263, f"what {name} honoured", honoured, [])
            yield label


@of_replicas
def slow_queries(run: Any, rng: Random) -> Iterator[str]:
    name = pick(run, rng, ["read_replica"])
    with contextlib.closing(connect(run, name)) as sleeper, contextlib.closing(connect(run, name)) as deaf:
        sleeper.pgconn.send_query(b"SELECT pg_sleep(1000) FROM lane")
        deaf.pgconn.send_query(b"SELECT repeat('x', 10000), generate_series(1, 1000000) FROM lane")
        answers = {time.sleep(0.2) or answer(run, name) for _ in range(40)}
    run.history.probe(264, f"the others on {name}", sorted(answers), ["answered"])
    yield name
