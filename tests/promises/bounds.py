"""The faults and probes of `--bounds`: limits of a few seconds, and the exact errors that are promised.

A starved machine breaks the limits, so no run has them unless it asks.
"""

import contextlib
import re
import time
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import psycopg
from cluster import now
from faults import stopped
from harsh import harsh
from harsher import connect, insist, outcome
from lasting import Fault, commits, within

BOUNDS: list[str] = []
WRITES = [
    "INSERT INTO held VALUES (1)",
    "DELETE FROM held",
    "TRUNCATE held",
    "COPY held FROM STDIN",
    "MERGE INTO held USING lane ON false WHEN NOT MATCHED THEN INSERT VALUES (1)",
    "WITH gone AS (DELETE FROM held RETURNING id) TABLE gone",
    "SELECT * INTO other FROM held",
    "CREATE TABLE other (id int)",
    "ALTER TABLE held ADD other int",
    "DROP TABLE held",
    "GRANT ALL ON held TO app",
]
REFUSED = {"SELECT pg_advisory_lock(1)": "pg_advisory_lock", "TABLE ticket": "ticket", "SELECT pg_read_file('PG_VERSION')": "pg_read_file"}


def bounded(seconds: float) -> Callable[[Fault], Fault]:
    def register(f: Fault) -> Fault:
        BOUNDS.append(f.__name__)
        return harsh(seconds)(f)

    return register


def error_of(db: psycopg.Connection, text: str) -> tuple[str | None, str]:
    try:
        db.execute(text)
    except psycopg.Error as error:
        return error.sqlstate, str(error)
    return None, "answered"


@bounded(0)
def exact_errors(run: Any, rng: Random) -> Iterator[str]:
    name = rng.choice(run.plan["queries"])
    with contextlib.closing(connect(run, name)) as db:
        for text in WRITES:
            run.history.probe(36, text, outcome(db, text), "25006")
        for text, construct in REFUSED.items():
            code, message = error_of(db, text)
            run.history.probe(34, f"{text}: {message}", [code, construct in message], ["0A000", True])
        for at in "0/1", "FFFF/0":
            _, message = error_of(db, f"SET tidemark.read_at = '{at}'; SELECT count(*) FROM lane")
            ends = set(re.findall(r"\b[0-9A-F]+/[0-9A-F]+\b", message)) - {at}
            run.history.probe(31, f"the ends of the range in: {message}", len(ends), 2)
    yield name


@bounded(0)
def long_outage(run: Any, rng: Random) -> Iterator[str]:
    """No majority for 75 s. A session that is open reads at `available` throughout."""
    names = rng.sample(run.cluster.named("safekeeper"), run.args.safekeepers // 2 + 1)
    with contextlib.closing(connect(run, rng.choice(run.plan["queries"]))) as db:
        db.execute("SET tidemark.read_at = 'available'")
        for label in stopped(run, names):
            t0, answer = now(), "answered"
            while answer == "answered" and now() < t0 + 75:
                time.sleep(1)
                answer = outcome(db, "SELECT count(*) FROM lane")
            run.history.probe(30, f"available, {now() - t0:.0f} s into an outage", answer, "answered")
            yield label


@bounded(0)
def dead_leader(run: Any, rng: Random) -> Iterator[str]:
    """The judge times the writers' first commit. A new session, which may log in behind a crowd, has the 8 s of P159."""
    time.sleep(5)  # The other primary may have only just started.
    run.cluster.status()
    for label in stopped(run, [run.cluster.leader()]):
        t0 = run.cluster.killed
        code = int(not within(60, t0, lambda: commits(run)))
        run.history.add("command", promise=88, what="a new session's commit", t0=t0, code=code, limit=8)
        run.history.add("leader died", t0=t0)
        yield label


@bounded(0)
def timed_handover(run: Any, rng: Random) -> Iterator[str]:
    """The promise's "about 1 s" is taken to be under 2, for the longest wait of a client that commits all the while."""
    time.sleep(5)
    command, waits = run.background(lambda: run.cluster.run("handover", timeout=30)), []
    while command.is_alive():
        t0 = now()
        within(60, t0, lambda: commits(run))
        waits.append((now() - t0, t0))
    longest, t0 = max(waits)
    run.history.add("command", promise=88, what="the longest commit in a handover", t0=t0, t1=t0 + longest, code=0, limit=2)
    yield ""


@bounded(0)
def dead_pageserver(run: Any, rng: Random) -> Iterator[str]:
    """A leader that has just started on an empty disk must ask for these pages. Each replica dies in turn."""
    for _ in stopped(run, run.cluster.named("primary"), wipe=True):
        pass
    run.recover()
    for number, name in enumerate(run.cluster.named("pageserver")):
        read = f"SELECT FROM bulk_large WHERE ctid = '({1000 + 2000 * number},1)'"
        insist(run, "SELECT FROM bulk_large WHERE ctid = '(0,1)'")
        with contextlib.closing(connect(run, "gateway")) as db:
            for label in stopped(run, [name]):
                t0 = now()
                code = int(outcome(db, read) != "answered")
                run.history.add("command", promise=88, what=f"a page read without {name}", t0=t0, code=code, limit=1)
                yield label
        run.recover()
