"""The scan counts the vacuums before its first entry as harmless, though they came after its plan was made."""

from replicas import background, code_of, one, primary, replica, run, same, until

WAITS = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'virtualxid'"


def read(fetched_first: int) -> str:
    owner, first, second, dropper = (primary() for _ in range(4))
    owner.execute("""CREATE EXTENSION IF NOT EXISTS pageinspect; DROP TABLE IF EXISTS t, beat; CREATE TABLE beat AS SELECT 0 n;
        CREATE TABLE t (k int, pad char(900)) WITH (autovacuum_enabled = off);
        CREATE INDEX i ON t (k); INSERT INTO t SELECT k, '' FROM generate_series(1, 48) k""")
    owner.execute("VACUUM t")
    owner.execute("DELETE FROM t WHERE k + 0 > 16")
    pruned = "SELECT count(*) FROM generate_series(2, 5) n WHERE NOT EXISTS (SELECT FROM heap_page_items(get_raw_page('t', n)) WHERE lp_len > 0)"
    until("they are pruned", lambda: owner.execute("VACUUM (INDEX_CLEANUP off, TRUNCATE off) t") and one(owner, pruned) == 4)
    with replica("enable_seqscan=off", "enable_bitmapscan=off") as db:
        db.execute("BEGIN; DECLARE c CURSOR FOR SELECT k FROM t ORDER BY k")
        if fetched_first:
            db.execute("FETCH 1 c")
        first.execute("BEGIN; LOCK t IN ACCESS SHARE MODE")
        drop = background.submit(code_of, lambda: dropper.execute("DROP INDEX CONCURRENTLY i"))
        until("it waits", lambda: one(owner, WAITS))
        second.execute("BEGIN; LOCK t IN ACCESS SHARE MODE")
        first.execute("COMMIT")
        until("it waits again", lambda: one(owner, "SELECT NOT indislive FROM pg_index WHERE indexrelid = 'i'::regclass") and one(owner, WAITS))
        dropper.cancel()
        same(drop.result(), "57014")
        second.execute("COMMIT")
        owner.execute("VACUUM (TRUNCATE off) t")
        owner.execute("UPDATE beat SET n = n + 1")
        return code_of(lambda: fetched_first + db.execute("FETCH ALL c").rowcount)


def control() -> None:
    assert (answer := read(1)) in ("no error, but 16", "40001"), answer


def first_fetch_after_the_vacuum() -> None:
    assert (answer := read(0)) in ("no error, but 16", "40001"), answer


run(control, first_fetch_after_the_vacuum)
