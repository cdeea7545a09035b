"""The fault of `--branches`: a branch is made beside faults, and is written. It is read again after the next faults, from its bucket alone."""

import shutil
from collections.abc import Iterator
from random import Random
from typing import Any

from clients import BASE, Client, lsn
from cluster import Cluster, History, now
from faults import compare_at, some_position
from harsh import GENTLE, harsh

BRANCHES = ["branch"]
PORTS = 200, 300  # Beyond the parent's. One branch is made before the last is ended.
PARTS = [*BASE, "shape", "shape_text", "bulk"]
# No transaction of the parent's has these numbers, so P14 finds one that gets there.
OWN_WRITES = "SELECT step(i % 16, -i) FROM generate_series(1, 200) i; UPDATE bulk SET v = v + 7 WHERE id % 50 = 0"


def read_both(run: Any, copy: Cluster, kind: str, **more: Any) -> list[Any]:
    """The rows on its two endpoints, or their errors."""
    status, answers = copy.status(), []
    for url in status["oltp_url"], status["olap_url"].split("?")[0] + "?options=-ctidemark.fallback%3Doff":
        client, event = Client(run.plan, run.history, 905, "branch", url), {}
        for _ in range(5):
            if client.connected() and "rows" in (event := client.read(PARTS, "branch", kind=kind, **more)):
                break
        answers.append(sorted(event["rows"]) if "rows" in event else event.get("message", "no session"))
        client.close()
    return answers


def create(run: Any, copy: Cluster, at: int | None) -> dict[str, Any] | None:
    """A fault may make it fail, and the same command then goes on. So it has at least the commits before the first try."""
    t0 = now()
    for _ in range(4):
        run.history.add("cut asked for")
        code, _, said = run.cluster.run("branch", "create", copy.dir.name, *["--at", lsn(at)] if at else [], "--into", copy.dir, "--port", copy.port)
        if not code:
            break
        run.history.add("note", what=f"branch create: {said}")
    run.history.add("command", promise=280, what="branch create", code=code, message=said)
    return None if code else {"at": at} if at else {"since": t0, "until": now()}


def end_branch(run: Any, copy: Cluster, rows: Any) -> None:
    """The parent compacts and deletes what it can. The branch loses all but its safekeepers and its bucket."""
    run.history.add("cut asked for")
    run.cluster.run("checkpoint", "--compact")
    copy.kill(*copy.nodes)
    copy.kill(*copy.named("primary", "pageserver", "query", "gateway"), wipe=True)
    for command in ["up", "--detach"], ["verify"]:
        code, _, said = copy.run(*command)
        run.history.add("command", promise=281, what=f"{command[0]}, on the branch", code=code, message=said)
    run.history.probe(281, "the branch's rows, later", read_both(run, copy, "other", what="branch"), [rows, rows])
    copy.run("down", "--now")
    run.command(281, "branch", "delete", copy.dir.name)
    shutil.rmtree(copy.dir, ignore_errors=True)


def make(run: Any, port: int, at: int | None) -> None:
    copy = Cluster(run.cluster.binary, run.folder / f"branch_{int(now())}", port, History(run.folder, "copy"))
    if not (bounds := create(run, copy, at)):
        return
    answers = read_both(run, copy, "read", promise=280, **bounds)
    run.history.probe(280, "the errors of a new branch", [it for it in answers if isinstance(it, str)], [])
    at and compare_at(run, run.plan["queries"][-1], None, at)
    writer = Client(run.plan, run.history, 905, "branch", copy.last["oltp_url"])
    if writer.connected():
        with writer.request("other", what="write to the branch") as event:
            writer.sql("SET lock_timeout = '20s'")
            writer.sql(OWN_WRITES, prepare=False)
        run.history.probe(281, "the error of a write to the branch", event.get("message"), None)
    writer.close()
    rows, columns = read_both(run, copy, "other", what="branch")
    run.history.probe(281, "the branch's two endpoints, after its own commit", [columns, rows != answers[0]], [rows, True])
    run.branches.append((copy, rows))


@harsh(4, GENTLE)
def branch(run: Any, rng: Random) -> Iterator[str]:
    """At least one fault meets the command. Every second branch is of a position."""
    is_second = any(it.port == run.cluster.port + PORTS[0] for it, _ in run.branches)
    fault = run.background(run.strike, rng.choice(["kill", "pause", "isolate", "handover"]), rng.uniform(0, 2), 2, Random(rng.random()))
    make(run, run.cluster.port + PORTS[is_second], some_position(run, rng) if is_second else None)
    fault.join()
    yield ""
    end_branches(run, 1)


def end_branches(run: Any, but: int = 0) -> None:
    while len(run.branches) > but:
        end_branch(run, *run.branches.pop(0))
