"""Each writer begins while there is room, and waits for a lock. It gets that once the safekeepers are down to their reserve."""

import os
import sys
from concurrent.futures import Future
from pathlib import Path

from replicas import background, code_of, one, primary, run, same, tm, until

DISKS = list(Path(sys.argv[2], "nodes").glob("safekeeper-?"))
KB, MB = 1 << 10, 1 << 20
GATE = "pg_advisory_xact_lock_shared(1)"
SCHEMA = f"""
    CREATE TABLE junk (pad text); CREATE TABLE job (n int); CREATE SEQUENCE numbers; SELECT lo_create(1);
    CREATE TABLE noise AS SELECT string_agg(sha512(g::text::bytea), '') AS b FROM generate_series(1, 1024) g;
    CREATE FUNCTION gate() RETURNS int LANGUAGE sql AS 'SELECT {GATE}; SELECT 0';
    CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(gate(), 280000); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER work AFTER INSERT ON job INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION work();
    CREATE TABLE docs (words text[]) WITH (autovacuum_enabled = off); CREATE INDEX by_word ON docs USING gin (words);
    INSERT INTO docs SELECT ARRAY(SELECT left(md5(g || '.' || k), 7) FROM generate_series(1, 100) k) FROM generate_series(1, 300) g;
    CREATE TABLE indexed (n int); CREATE INDEX doomed ON indexed (n);
    CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole FOR VALUES IN (1);
    CREATE TABLE stale WITH (autovacuum_enabled = off) AS SELECT g FROM generate_series(1, 400000) g; DELETE FROM stale WHERE g % 2 = 0;
"""
SMALL = [f"small{n}" for n in range(100)]
owner = primary()
begun: list[Future[str]] = []


def position() -> int:
    return int(one(owner, "SELECT pg_current_wal_insert_lsn() - '0/0'"))


def begin(sql: str, *values: object) -> Future[str]:
    db = primary(application_name=f"writer {len(begun)}")
    begun.append(background.submit(code_of, lambda: db.execute(sql, values or None) and "done"))
    until(f"{sql} waits", lambda: one(owner, "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name LIKE 'writer%'") == len(begun))
    return begun[-1]


def fill_to_the_reserve() -> None:
    """Spare segments count as room, and so does the rest of the last one."""
    tm("store-faults", "--stall")

    def is_refused() -> bool:
        for disk in DISKS:
            for spare in disk.glob("spare/*"):
                spare.unlink(missing_ok=True)
            if (excess := os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize - 40 * MB) > 0:
                with (disk / "other").open("ab") as other:
                    os.posix_fallocate(other.fileno(), other.tell(), excess)
        return code_of(lambda: owner.execute("INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 1000)")) == "53100"

    until("writers are refused", is_refused)


def those_under_way() -> None:
    owner.execute(SCHEMA)
    for name in SMALL:
        owner.execute(f"CREATE TABLE {name} WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 500) n; DELETE FROM {name}")
    refused = {
        "one call for a large object": ("SELECT lo_put(1, gate(), (SELECT string_agg(b, '') FROM noise, generate_series(1, 1600)))",),
        "a deferred trigger after Sync": ("INSERT INTO job VALUES (%s)", 1),
        "a function with no transaction id": ("SELECT gin_clean_pending_list(('by_word'::regclass::int + gate())::regclass)",),
        "messages": ("SELECT count(pg_logical_emit_message(false, 'p', repeat('x', 1000 + g * 0))) FROM generate_series(gate(), 200000) g",),
        "a vacuum of many small tables": (f"VACUUM {', '.join(SMALL)}",),
    }
    holder = primary()
    holder.execute(f"BEGIN; SELECT pg_advisory_xact_lock(1); LOCK {SMALL[0]} IN SHARE UPDATE EXCLUSIVE MODE; TABLE indexed; TABLE whole")
    writers = {name: begin(*it) for name, it in refused.items()}
    lasting = [begin("DROP INDEX CONCURRENTLY doomed"), begin("ALTER TABLE whole DETACH PARTITION part CONCURRENTLY")]
    fill_to_the_reserve()
    before = position()
    holder.close()
    until("they have ended", lambda: all(it.done() for it in begun))
    same({name: it.result() for name, it in writers.items()}, dict.fromkeys(refused, "53100"))
    same([it.result() for it in lasting], ["no error, but done"] * 2)
    same(one(owner, "SELECT to_regclass('doomed') IS NULL AND NOT EXISTS (TABLE pg_inherits)"), True)
    assert position() - before < 32 * MB, position() - before


def autovacuum_waits() -> None:
    until("it waits", lambda: one(owner, "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'autovacuum worker' AND wait_event_type = 'Extension'"))


def those_who_keep_trying() -> None:
    before = position()
    for call in ["lo_from_bytea(0, b)", "lo_put(1, 0, b)", "pg_logical_emit_message(false, 'p', b)", "pg_switch_wal()", "nextval('numbers')"] * 20:
        same([call, code_of(lambda it=call: one(owner, f"SELECT {it} FROM noise"))], [call, "53100"])
    assert position() - before < 500 * KB, position() - before
    assert "nextval" in str(owner.execute("EXPLAIN VERBOSE SELECT nextval('numbers')").fetchall())


def reads_go_on() -> None:
    """Each is the first to come to its part of the table, and would log over 100 kB to prune it."""
    before = position()
    part = "count(*) FROM stale WHERE ctid >= '({},0)' AND ctid < '({},0)'".format
    same(one(owner, f"SELECT {part(0, 400)}"), 45200)
    owner.execute(f"DO $$ BEGIN PERFORM {part(400, 800)}; END $$")
    owner.execute("SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0")
    same(one(owner, "SELECT count(*) FROM stale"), 200000)
    assert position() - before < 100 * KB, position() - before
    # This one has no executor, and prunes until it is interrupted.
    with owner.cursor().copy("COPY stale TO STDOUT") as rows:
        same(sum(1 for _ in rows), 200000)


def writes_resume() -> None:
    for disk in DISKS:
        (disk / "other").unlink()
    tm("store-faults", "--clear")
    until("there is room", lambda: owner.execute("INSERT INTO junk VALUES ('')"))
    owner.execute(f"ALTER TABLE {SMALL[-1]} RESET (autovacuum_enabled)")
    until("autovacuum goes on", lambda: one(owner, "SELECT autovacuum_count FROM pg_stat_user_tables WHERE relname = %s", SMALL[-1]))


run(those_under_way, autovacuum_waits, those_who_keep_trying, reads_go_on, writes_resume)
