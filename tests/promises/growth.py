"""The faults of `--growth`: shards that are split, a successor that begins with the leader's pages, and a restart that keeps sessions."""

import contextlib
import re
import socket
import subprocess
import time
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP
from urllib.parse import urlsplit

import psycopg
import requests
from clients import BASE, HANG, Client, lsn, position
from cluster import now, send
from faults import FAULTS, stopped
from harsh import GENTLE, harsh, interrupt, rely_on_the_bucket, trouble
from harsher import insist

GROWTH = []
PARTS = [*BASE, "shape", "shape_text", "bulk"]
DURING_A_SPLIT = ["lose_shard", "kill_everything", "cold_start", "split", "stalled_store", "failing_store", "compact"]
HELD_PAGES = "tidemark_primary_held_pages"
STATE = "SELECT v, current_setting('search_path'), currval('number') FROM rate"


def growth(seconds=0, beside=()):
    def register(f):
        GROWTH.append(f.__name__)
        return harsh(seconds, beside)(f)

    return register


def read(run, via, *args, url=None, **more):
    """All tables' rows, or None if no try is answered."""
    client, deadline, rows = Client(run.plan, run.history, 905, via, url), now() + HANG, None
    while rows is None and now() < deadline:
        if client.connected():
            rows = client.read(PARTS, *args, **more).get("rows")
    client.close()
    return rows and sorted(rows)


@contextlib.contextmanager
def held_position(run):
    """A position, with the address of a `rows-at` that holds it and has read no table yet."""
    at = position(insist(run, "SELECT pg_current_wal_lsn()::text")[0][0])
    command = [run.cluster.binary, "rows-at", lsn(at), "--dir", run.cluster.dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as server:
        run.servers.append(server)
        try:
            yield at, server.stdout.readline().strip()
        finally:
            server.send_signal(SIGINT)


def await_plan(run, count):
    """Until the pageservers of so many shards run, and one of the last shard no longer waits."""
    deadline = now() + 30
    while now() < deadline:
        states = [node["state"] for node in run.cluster.status()["nodes"] if node["shard"] == count - 1]
        if states and "down" not in states and set(states) != {"waiting"}:
            return
        time.sleep(0.05)


@growth(4, GENTLE)
def reshard(run, rng):
    """The command dies, and pageservers or more are struck while the split goes on. At `--shards-max`, a split is given up instead."""
    cluster = run.cluster
    counts = [count for factor in (2, 3) if (count := factor * cluster.last["shards"]) <= run.args.shards_max]
    if not counts:
        yield from abandoned_reshard(run, rng)
        return
    count = rng.choice(counts)
    with held_position(run) as (at, url):
        before = read(run, run.plan["queries"][0], "at", at)
        command = interrupt(run, rng, "reshard", str(count))
        await_plan(run, count)
        command.send_signal(rng.choice([SIGINT, SIGKILL]))
        command.wait()
        for _ in range(3):
            time.sleep(rng.uniform(0, 2))
            some = stopped(run, rng.sample(cluster.named("pageserver"), 2), wipe=rng.random() < 0.5)
            name, t0 = rng.choice(["kill"] * 4 + DURING_A_SPLIT), now()
            for who in some if name == "kill" else FAULTS[name][0](run, rng):
                time.sleep(rng.uniform(0, 2))
                run.history.add("fault", name=name, who=who, t0=t0)
        yield f"into {count}"
        for _ in range(5):  # It refuses while the first shard is down.
            code, _, said = cluster.run("reshard", count)
            if not code:
                break
            time.sleep(3)
        run.history.add("command", promise=98, what="reshard", code=code, message=said)
        run.recover()
        run.history.probe(98, "the shards after a split", cluster.last["shards"], count)
        run.history.add("cut asked for")
        run.command(66, "checkpoint", "--compact")
        run.history.add("outlived", at=at, before=before, after=read(run, "rows-at", "at", at, url=url))
    run.history.probe(98, "after a split", said := trouble(run), [])
    said or rely_on_the_bucket(run, rng)


@growth(3)
def abandoned_reshard(run, rng):
    """One new pageserver is paused, so that the others get as far as they can. Then the old count is asked for."""
    cluster = run.cluster
    before = cluster.last["shards"]
    command = subprocess.Popen(
        [cluster.binary, "reshard", str(2 * before), "--dir", cluster.dir],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    run.servers.append(command)
    next((line for line in command.stderr if line.startswith("Going from")), None)
    send(paused := cluster.tree(f"pageserver-{4 * before}"), SIGSTOP)
    time.sleep(rng.uniform(0, 8))
    yield f"into {2 * before}"
    command.kill()
    command.communicate()
    run.command(103, "reshard", before)
    send(set(paused) & set(cluster.tree(f"pageserver-{4 * before}")), SIGCONT)
    left = [cluster.status()["shards"], len(cluster.named("pageserver"))]
    run.history.probe(103, "shards and pageservers, after a split was given up", left, [before, 2 * before])
    run.history.probe(103, "after a split was given up", trouble(run), [])


def metric(run, name, series):
    with contextlib.suppress(requests.RequestException):
        url, authority = run.cluster.nodes[name]["metrics_url"], run.cluster.last["authority_file"]
        text = requests.get(url, timeout=5, verify=authority).text
        return sum(map(int, re.findall(rf"(?m)^{re.escape(series)}\S* (\d+)", text)))
    return 0


@growth(1)
def warm_failover(run, rng):
    """The waiting primary holds pages, and redoes the load and a vacuum on them. Then it takes over."""
    cluster = run.cluster
    insist(run, "CREATE EXTENSION IF NOT EXISTS pg_prewarm; CREATE EXTENSION IF NOT EXISTS amcheck")
    ours = "FROM pg_class WHERE relname ~ '^(lane|entry|slot|queue|port|bulk)'"
    insist(run, f"SELECT count(pg_prewarm(oid)) {ours} AND relkind IN ('r', 'i')")
    leader, deadline = cluster.status() and cluster.leader(), now() + 30
    (heir,) = set(cluster.named("primary")) - {leader}
    while metric(run, heir, HELD_PAGES) < 8000 and now() < deadline:
        time.sleep(0.5)
    insist(run, "VACUUM lane, entry, slot, queue, shape")
    time.sleep(rng.uniform(0, 5))
    pages = metric(run, heir, HELD_PAGES)
    yield from rng.choice([stopped(run, [leader]), FAULTS["handover"][0](run, rng)])
    if pages:  # With `--small-cache` it holds none.
        read(run, "gateway", held_pages=pages)
        try:
            insist(run, f"SELECT count(bt_index_check(oid, true)) {ours} AND relkind = 'i'")
            damage = ""
        except psycopg.InternalError as error:
            damage = str(error)
        run.history.probe(104, "the indexes of a successor", damage, "")


@growth()
def restart(run, rng):
    """Plain and encrypted sessions have state, and each of the gateway's addresses is called all the while."""
    cluster, refused = run.cluster, set()
    url = "postgresql://app:app@" + run.plan["urls"]["gateway"].split("@")[1]

    def state(db):
        try:
            return list(db.execute("EXECUTE mine").fetchone())
        except psycopg.Error as error:
            return str(error)

    def call():
        for name in "oltp_url", "analysts_url":
            address = urlsplit(cluster.last[name])
            try:
                socket.create_connection((address.hostname, address.port)).close()
            except ConnectionRefusedError:
                refused.add(name)

    with contextlib.ExitStack() as stack:
        sessions = []
        for tenant, mode in enumerate(["require", "require" if run.args.tls else "disable"] * 2):
            db = stack.enter_context(psycopg.connect(url, autocommit=True, prepare_threshold=None, sslmode=mode))
            db.execute(f"SET search_path = t{tenant}; SELECT nextval('number'); PREPARE mine AS {STATE}")
            sessions.append((db, state(db)))
        for _ in range(rng.choice([1, 2])):
            command = run.background(run.command, 105, "restart")
            while command.join(0.05) or command.is_alive():
                call()
            for db, before in sessions:
                run.history.probe(105, "a session, after a restart", state(db), before)
    # The old processes end with the last encrypted session that they accepted.
    others = "backend_type = 'client backend' AND pid <> pg_backend_pid()"
    for _ in range(20):
        if len(cluster.tree("gateway-1")) > 1:
            insist(run, f"SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE {others}")
            time.sleep(0.5)
    call()
    run.history.probe(105, "addresses that refused a connection, by a restart", sorted(refused), [])
    yield " ".join(cluster.nodes)
    run.struck.update(cluster.nodes)
    cluster.take_over_network()
