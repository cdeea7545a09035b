"""The load of `--crowd`: thousands of connections, each of which makes small commits on a *seat* of its own.

A commit takes its seat's next place and appends that to `trip`. So a seat is a cheap lane.
"""

import asyncio
import itertools
import random

import psycopg
from clients import HANG, lsn, position
from cluster import History, now

PROCESSES = 8
SCHEMA = """CREATE TABLE seat (id int PRIMARY KEY, n int, total bigint) WITH (fillfactor = 30);
    CREATE TABLE trip (seat int, n int, tx int);
    INSERT INTO seat SELECT generate_series(0, {} - 1), 0, 0"""
STATEMENTS = {
    b"write": b"""WITH taken AS (UPDATE seat SET n = n + 1, total = total + $2::int WHERE id = $1 RETURNING id, n)
        INSERT INTO trip SELECT id, n, $2 FROM taken RETURNING n, pg_current_wal_insert_lsn() - '0/0'""",
    b"look": b"SELECT n, total FROM seat WHERE id = $1",
}
SURVEY = """SELECT 0, id, n, total FROM seat WHERE id % 8 = {0}
    UNION ALL SELECT 1, seat, count(*), sum(tx) FROM trip WHERE seat % 8 = {0} GROUP BY seat"""


async def reply(connection):
    """The numbers of the one row that answers what was just sent. It takes less CPU than a cursor."""
    loop, readable, results = asyncio.get_running_loop(), asyncio.Event(), []
    loop.add_reader(socket := connection.socket, readable.set)
    try:
        while not results or results[-1] is not None:
            while connection.is_busy():
                await readable.wait()
                readable.clear()
                connection.consume_input()
            results.append(connection.get_result())
    finally:
        loop.remove_reader(socket)
    for result in results[:-1]:
        if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
            raise psycopg.errors.error_from_result(result)
    return [int(results[0].get_value(0, column)) for column in range(results[0].nfields)]


async def sit(plan, history, seat, stop, writes, looks):
    """Writes, and now and then looks at another's seat. A write that is recorded with no place was not acknowledged."""
    rng, txs = random.Random(f"{plan['seed']}/seat/{seat}"), itertools.count(1)
    via, gap = plan["gateways"][seat % len(plan["gateways"])], plan["crowd"] / plan["crowd_rate"]

    async def ask(name, *numbers):
        db.pgconn.send_query_prepared(name, [b"%d" % number for number in numbers])
        async with asyncio.timeout(HANG):
            return [*await reply(db.pgconn), round(t0, 6), round(now(), 6)]

    while not stop.value:
        await asyncio.sleep(rng.uniform(0, 2))
        t0, db, tx = now(), None, None
        try:
            url = plan["urls"][via] + ("?sslmode=require" if plan["tls"] else "?sslmode=disable")
            db = await psycopg.AsyncConnection.connect(url, connect_timeout=30)
            for name, text in STATEMENTS.items():
                db.pgconn.send_prepare(name, text)
                await asyncio.wait_for(reply(db.pgconn), HANG)
            due = now()
            while not stop.value:
                t0, tx = now(), next(txs)
                writes.append([seat, tx, *await ask(b"write", seat, tx)])
                t0, tx = now(), None
                if rng.random() < 0.1:
                    looks.append([other := rng.randrange(plan["crowd"]), *await ask(b"look", other)])
                due = max(due + rng.uniform(0, 2 * gap), now() - 0.5)
                await asyncio.sleep(due - now())
        except psycopg.Error as error:
            code = error.sqlstate or "lost"
            history.add("other", what="crowd", client=seat, via=via, t0=t0, error=code, message=str(error)[:200])
        except TimeoutError:
            history.add("hang", what="crowd", client=seat, via=via, t0=t0)
        if tx:
            writes.append([seat, tx])
        if db:
            await db.close()


def crowd_process(plan, number, stop):
    history, writes, looks = History(plan["history"], f"crowd-{number}"), [], []

    async def main():
        seats = range(number, plan["crowd"], PROCESSES)
        everyone = asyncio.gather(*(sit(plan, history, seat, stop, writes, looks) for seat in seats))
        while not everyone.done():
            await asyncio.wait([everyone], timeout=0.5)
            history.add("crowd", writes=writes, looks=looks)
            writes.clear()
            looks.clear()
        if everyone.exception():
            history.add("unfinished", name="crowd", message=repr(everyone.exception()))

    asyncio.run(main())


def survey(client):
    """Reads an eighth of the seats from both tables, now or at the position of an earlier survey."""
    rng, past, analytic = client.random, client.plan["past"], client.via.startswith("query")
    at = rng.choice(past[-20:]) - rng.randrange(999) if analytic and len(past) > 40 and rng.random() < 0.2 else None
    mode, eighth = "at" if at else "latest" if analytic else "now", rng.randrange(8)
    with client.request("survey", mode=mode, seats=[eighth, client.plan["crowd"], 8]) as event:
        if analytic:
            client.sql(f"SET tidemark.read_at = '{lsn(at) if at else mode}'", prepare=False)
            client.sql(f"SET tidemark.scatter = {rng.choice(['always', 'on'])}", prepare=False)
        rows = client.sql(SURVEY.format(eighth))
        if analytic:
            event["at"] = position(client.one("SHOW tidemark.last_position"))
            at or past.append(event["at"])
        event["rows"] = rows


def surveyors(plan):
    return 450, [(survey, via, 3) for via in plan["queries"]] + [(survey, "gateway", 0.2)]


def read_trips(client, kind):
    with client.request(f"{kind} trips") as event:
        client.sql("SET work_mem = '256MB'")
        event["rows"] = client.sql("SELECT seat, max(n), array_agg(tx ORDER BY n) FROM trip GROUP BY 1 ORDER BY 1")
