"""The invariants of crates/oltp/replica/README.md, each by itself, and then all under load."""

import contextlib
import random
import subprocess
import sys
import time
from collections import Counter

import psycopg
from replicas import Session, alter_system, background, failover, nodes, one, primary, replica, run, same, tm, until

HELD = "SELECT count(*) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode(%s) AND relforknumber = 0"
STARTUP = "SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'"
# Redo empties a GIN index's deleted page, and the primary does not.
PAGES = """SELECT c.relname, b, h.lsn, h.flags & 4, CASE WHEN c.relam <> 2742 THEN (h.lower, h.upper)::text END
    FROM pg_class c, generate_series(0, pg_relation_size(c.oid) / 8192 - 1) b,
    page_header(get_raw_page(c.oid::regclass::text, b::int)) h WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i') ORDER BY 1, 2"""
ROWS = """SELECT md5(string_agg(concat_ws(' ', b, lp, lp_flags, lp_len, t_xmin, t_data), ',' ORDER BY b, lp))
    FROM generate_series(0, pg_relation_size(%(t)s::text) / 8192 - 1) b, heap_page_items(get_raw_page(%(t)s::text, b::int))"""


def evict(db: Session, table: str) -> None:
    until(f"{table} has left the buffers", lambda: one(db, "SELECT pg_prewarm('filler')") and one(db, HELD, table) == 0)


def compare_pages() -> None:
    db = replica()
    position = one(primary(), "SELECT pg_current_wal_lsn()")
    with subprocess.Popen([sys.argv[1], "rows-at", position, "--dir", sys.argv[2]], stdout=subprocess.PIPE, text=True) as server:
        try:
            stored = psycopg.connect(server.stdout.readline().strip(), autocommit=True)
            same(sorted(set(db.execute(PAGES)) ^ set(stored.execute(PAGES)))[:6], [])
            for (table,) in db.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall():
                same((table, db.execute(ROWS, {"t": table}).fetchone()), (table, stored.execute(ROWS, {"t": table}).fetchone()))
        finally:
            server.terminate()


def prepare() -> None:
    alter_system(autovacuum="off")
    primary().execute("""CREATE EXTENSION amcheck; CREATE EXTENSION pageinspect; CREATE EXTENSION pg_buffercache; CREATE EXTENSION pg_prewarm;
        CREATE TABLE filler AS SELECT generate_series(1, 100000) n""")


def a_page_is_never_from_the_future() -> None:
    owner, db = primary(), replica()
    owner.execute("CREATE TABLE past AS SELECT generate_series(1, 50000) n")
    evict(db, "past")
    db.execute("SET tidemark.read_at = available; SELECT pg_wal_replay_pause()")
    owner.execute("DELETE FROM past WHERE n > 1")
    owner.execute("VACUUM FULL past")
    tm("checkpoint")
    same(one(db, "SELECT count(*) FROM past"), 50000)
    same(one(db, "SELECT pg_wal_replay_resume(); RESET tidemark.read_at; SELECT count(*) FROM past"), 1)


def a_skipped_page_leaves_the_cache() -> None:
    owner, db = primary(), replica()
    owner.execute("CREATE TABLE cached AS SELECT 1 n")
    same(one(db, "SELECT n FROM cached"), 1)
    evict(db, "cached")
    owner.execute("UPDATE cached SET n = 2")
    same([one(db, HELD, "cached"), one(db, "SELECT n FROM cached")], [0, 2])


def a_reader_waits_for_the_record_that_skips_its_page() -> None:
    """A conflict holds the record up, between its announcement and its end."""
    alter_system(tidemark__replica_snapshot_time="0", max_standby_streaming_delay="-1")
    owner, holder, reader, watcher = primary(), replica(), replica(), replica()
    owner.execute("CREATE TABLE pruned AS SELECT generate_series(1, 100) n")
    holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    owner.execute("DELETE FROM pruned WHERE n > 10")
    same(one(reader, "SELECT count(*) FROM pruned"), 10)
    evict(watcher, "pruned")
    for db in reader, watcher:
        db.execute("SET tidemark.read_at = available")
    until("the replay waits", lambda: owner.execute("VACUUM pruned") and one(watcher, STARTUP) == "RecoveryConflictSnapshot")
    reading = background.submit(one, reader, "SELECT count(*) FROM heap_page_items(get_raw_page('pruned', 0)) WHERE lp_len > 0")
    waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'DataFileRead' AND now() - query_start > '200ms'"
    until("the reader waits", lambda: reading.done() or one(watcher, waits))
    holder.execute("COMMIT")
    same(reading.result(), 10)
    alter_system(tidemark__replica_snapshot_time="DEFAULT", max_standby_streaming_delay="DEFAULT")


def a_load_leaves_the_buffers_alone() -> None:
    owner, db = primary(), replica()
    owner.execute("CREATE TABLE loaded AS SELECT generate_series(1, 300000) n; CREATE INDEX ON loaded (n)")
    with owner.cursor().copy("COPY filler FROM STDIN") as copy:
        copy.write("0\n" * 50000)
    same([one(db, f"{HELD} AND relblocknumber >= 64", "loaded"), one(db, HELD, "loaded_n_idx")], [0, 0])
    same([one(db, "SELECT count(*) FROM loaded"), one(db, "SELECT n FROM loaded WHERE n = 299999")], [300000, 299999])
    assert one(db, HELD, "loaded_n_idx") > 0


def move_money(db: Session) -> None:
    low, high = sorted(random.sample(range(20000), 2))
    db.execute(f"UPDATE account SET balance = balance - 1, note = random() WHERE id = {low}; UPDATE account SET balance = balance + 1 WHERE id = {high}")


def churn(db: Session) -> None:
    k = random.randrange(100)
    db.execute(f"INSERT INTO mixed SELECT {k}, {k}, ARRAY[{k}], int4range({k}, {k + 1}), point({k}, 0) FROM generate_series(1, 100)")
    db.execute(f"DELETE FROM mixed WHERE k = {random.randrange(100)}")
    if random.random() < 0.1:
        db.execute(f"VACUUM {random.choice(['mixed', 'account'])}")
    if random.random() < 0.05:
        db.execute("DROP TABLE IF EXISTS brief; CREATE TABLE brief AS SELECT generate_series(1, 5000) n; CREATE INDEX ON brief (n); DELETE FROM brief WHERE n > 99")
        db.execute("VACUUM brief")


def audit(db: Session) -> None:
    same(db.execute("SELECT count(*), sum(balance) FROM account").fetchone(), (20000, 0))
    first = random.randrange(19900)
    same(one(db, f"SELECT count(*) FROM account WHERE id BETWEEN {first} AND {first + 99}"), 100)


def search(db: Session) -> None:
    k = random.randrange(100)
    ways = [f"k + 0 = {k}", f"k = {k}", f"tags @> ARRAY[{k}]", f"span @> {k}", f"b = {k}", f"place ~= point({k}, 0)"]
    counts = one(db, f"SELECT ARRAY[{', '.join(f'(SELECT count(*) FROM mixed WHERE {it})' for it in ways)}]")
    same(len(set(counts)), 1)


def under_load() -> None:
    primary().execute("""CREATE TABLE account (id int PRIMARY KEY, balance int, note text); CREATE INDEX ON account (note);
        INSERT INTO account SELECT generate_series(0, 19999), 0; CREATE TABLE mixed (k int, b int, tags int[], span int4range, place point);
        CREATE INDEX ON mixed USING hash (k); CREATE INDEX ON mixed USING gin (tags); CREATE INDEX ON mixed USING gist (span);
        CREATE INDEX ON mixed USING brin (b); CREATE INDEX ON mixed USING spgist (place)""")
    done, is_over, postmaster = Counter(), False, nodes("read_replica")[0]["pids"]

    def keep(work, connect) -> None:
        while not is_over:
            # A conflict, or a failover.
            with contextlib.suppress(psycopg.OperationalError), connect() as db:
                while not is_over:
                    work(db)
                    done[work] += 1
            time.sleep(0.05)

    indexed = lambda: replica("enable_seqscan=off", "jit=off")
    jobs = [(move_money, primary), (move_money, primary), (churn, primary), (audit, replica), (search, indexed), (search, indexed)]
    running = [background.submit(keep, *job) for job in jobs]
    for goal, then in [(100, failover), (200, lambda: None)]:
        until("all have run", lambda goal=goal: any(it.done() for it in running) or all(done[work] >= goal for work, _ in jobs))
        then()
    is_over = True
    for it in running:
        it.result()
    same(nodes("read_replica")[0]["pids"], postmaster)
    replica().execute("SELECT bt_index_check(oid, true) FROM pg_class WHERE relam = 403 AND relnamespace = 'public'::regnamespace")
    print(sum(done.values()), "steps")


run(
    prepare,
    a_page_is_never_from_the_future,
    a_skipped_page_leaves_the_cache,
    a_reader_waits_for_the_record_that_skips_its_page,
    a_load_leaves_the_buffers_alone,
    under_load,
    compare_pages,
)
