"""The fault of `--follow`: a database is written while it is moved in, and the command and the cluster's nodes die."""

import threading
import time

import psycopg
from clients import HANG, Client
from cluster import now
from faults import FAULTS, stopped
from harsh import harsh, interrupt
from harsher import connect, insist, outcome, stock_postgres

FOLLOW = ["followed_import"]
# `item` has no key, so that a change which is applied twice shows.
SCHEMA = """CREATE TABLE tally (n int PRIMARY KEY); INSERT INTO tally VALUES (0);
    CREATE TABLE item (n int, ticket serial); ALTER TABLE item REPLICA IDENTITY FULL"""
WRITE = "UPDATE tally SET n = n + 1; INSERT INTO item SELECT n FROM tally, generate_series(1, 3)"
STATE = "SELECT (SELECT n FROM tally), count(*), coalesce(sum(n), 0) FROM item"


@harsh(1)
def followed_import(run, rng):
    cluster, name, done = run.cluster, f"followed_{int(now())}", threading.Event()
    endpoints = ["gateway", *run.plan["queries"]]

    def write():
        while not done.wait(0.005):
            source.execute(WRITE)

    def look(client):
        with client.request("followed", database=name) as event:
            event["state"] = client.sql(STATE)[0]

    def await_copy():
        """Until it has what the source has now."""
        deadline, (wanted, *_) = now() + HANG, source.execute(STATE).fetchone()
        while now() < deadline and command.poll() is None:
            exists = insist(run, f"SELECT 1 FROM pg_database WHERE datname = '{name}'")
            if exists and insist(run, STATE, database=name)[0][0] >= wanted:
                return True
            time.sleep(0.3)
        return False

    with stock_postgres(run, "-c", "wal_level=logical") as url:
        with psycopg.connect(url, autocommit=True) as db:
            db.execute(f"CREATE DATABASE {name}")
        url = url.rpartition("/")[0] + f"/{name}"
        source = psycopg.connect(url, autocommit=True, prepare_threshold=None)
        source.execute(SCHEMA)
        threads, command = [run.background(write)], interrupt(run, rng, "import", "--follow", url)
        run.history.probe(121, "the first copy is made", copied := await_copy(), True)
        for via in endpoints if copied else ():
            client = Client(run.plan, run.history, 440, via, run.plan["urls"][via].rpartition("/")[0] + f"/{name}")
            threads.append(run.background(lambda it: it.loop(done, look, 20) or it.close(), client))
        others = rng.sample(["kill_everything", "held_replies", "no_quorum", "handover", "terminate"], 2)
        for how in rng.sample(["command", "command", "leader", *others], 5) if copied else ():
            if how == "leader":
                yield from stopped(run, [cluster.leader()], wipe=True)
            elif how != "command":
                yield from FAULTS[how][0](run, rng)
            run.recover()
            for _ in range(3 if how == "command" or command.poll() is not None else 0):
                command.kill()
                command.wait()
                command = interrupt(run, rng, "import", "--follow", url)
            run.history.probe(121, f"the copy keeps up after a fault: {how}", await_copy(), True)
        done.set()
        for thread in threads:
            thread.join()
        if copied:
            with connect(run, "gateway", database=name) as db:
                run.history.probe(122, "a write to the copy", outcome(db, "DELETE FROM item"), "25006")
            source.execute(f"{WRITE}; CREATE ROLE {name}")
            want = [list(source.execute(STATE).fetchone())]
            run.command(124, "cutover", url)
            for via in endpoints:
                run.history.probe(124, f"the rows on {via}", insist(run, STATE, via, name), want)
            rest = f"SELECT nextval('item_ticket_seq') > max(ticket), to_regrole('{name}') IS NOT NULL FROM item"
            run.history.probe(124, "the sequence and the new role", insist(run, rest, database=name), [[True, True]])
            slots = source.execute("SELECT count(*) FROM pg_replication_slots").fetchone()[0]
            run.history.probe(125, "slots at the source", slots, 0)
        command.kill()
        command.wait()
        source.close()
    yield name
