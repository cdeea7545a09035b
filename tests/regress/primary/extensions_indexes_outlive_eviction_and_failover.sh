#!/bin/bash
# Bug: W33
# State: mended
export TIDEMARK_POSTGRES=15 # The installed rum is of that version.
. "$(dirname "$0")/../lib.sh"
# promises.md: "An evicted page comes back right", and an extension's index "outlives a primary". A check that PASSES at a6a0212: indexes of `rum` and `bloom`
# are built, changed, vacuumed and rebuilt on a tiny cache. After each round the primary is killed; every page of every index must be the same before and after,
# but for its LSN, checksum and hole, and searches by index must equal searches without. VECTOR=path/to/vector.so with VECTOR_SQL=its script adds pgvector.
# With CACHE=4GB nothing is evicted before the kill, so the pages from before it are the very ones that the extension wrote.
up --primary-cache "${CACHE:-8MiB}" --set shared_buffers=1MB --set autovacuum=off --query-nodes 0
q "$OLTP" -c "CREATE EXTENSION rum; CREATE EXTENSION bloom; CREATE EXTENSION pageinspect" || exit 2
if [ -n "${VECTOR:-}" ]; then install -m 755 "$VECTOR" "$DIR/vector.so"; sed "/^\\\\echo/d; s|MODULE_PATHNAME|$DIR/vector.so|" "$VECTOR_SQL" | q "$OLTP" || exit 2; fi
BIN=$BIN DIR=$DIR OLTP=$OLTP timeout 280 "$PY" - <<'PY'
import contextlib, hashlib, json, os, struct, subprocess, sys, time, psycopg
env, vector, wrong = os.environ, bool(os.environ.get('VECTOR')), 0
def connect():
    for _ in range(60):
        try: c = psycopg.connect(env['OLTP'], autocommit=True, prepare_threshold=None); c.execute("SELECT pg_backend_pid()"); return c
        except psycopg.OperationalError: time.sleep(1)
def fail_over():
    tm = lambda *a: subprocess.run([env['BIN'], *a, '--dir', env['DIR'] + '/c'], capture_output=True, text=True).stdout
    old, = [x for x in json.loads(tm('status', '--json'))['nodes'] if x['state'] == 'leading']
    os.kill(old['pids'][0], 9)
    for pid in old['pids'][1:]:  # It dies with its supervisor.
        with contextlib.suppress(ProcessLookupError): os.kill(pid, 9)
    time.sleep(2); tm('node', 'start', old['name']); return connect()
def rows(a, b): return f"""SELECT g, g % 5, g % 97, to_tsvector('simple', 'all w' || g % 3 || ' x' || g % 50 || ' y' || g % 1999), ARRAY[g % 4, 10 + g % 300],
    timestamp '2020-01-01' + g * 7919 % 100003 * interval '1 s' FROM generate_series({a}, {b}) g"""
def points(a, b): return f"INSERT INTO p SELECT g, ARRAY[sin(g), cos(g * 3), sin(g * 7), cos(g * 11)]::vector FROM generate_series({a}, {b}) g" if vector else "SELECT"
INDEXES = ["rum (words)", "rum (words rum_tsvector_addon_ops, at) WITH (attach = 'at', to = 'words')", "rum (tags)", "rum (a)", "bloom (a, b)"]
SEARCHES = ["words @@ 'w1 & x7'", "words @@ 'all <-> w2'", "words @@ 'y17:*'", "tags @> '{2}'", "tags && '{17,200}'", "a = 3", "a = 2 AND b = 11"]
NEAR = [f"SELECT array_agg(id) FROM (SELECT id FROM p ORDER BY v {op} '[{x},0.2,{-x},0.5]' LIMIT 20) s" for op in ('<->', '<=>') for x in (0.1, 0.9, -0.5)] * vector
ROUNDS = [
    ["CREATE TABLE t (id int, a int, b int, words tsvector, tags int[], at timestamp)", "INSERT INTO t " + rows(1, 20000),
     *(f"CREATE INDEX {'CONCURRENTLY' * (i % 2)} ON t USING {it}" for i, it in enumerate(INDEXES)), "INSERT INTO t " + rows(20001, 24000),
     *["CREATE TABLE p (id int, v vector(4))", points(1, 2000), "CREATE INDEX ON p USING hnsw (v vector_l2_ops)", "CREATE INDEX ON p USING ivfflat (v vector_cosine_ops)"] * vector, points(2001, 2300)],
    ["DELETE FROM t WHERE id BETWEEN 2000 AND 17000 OR id % 7 = 0", "VACUUM t", "VACUUM t", "INSERT INTO t " + rows(24001, 28000), "UPDATE t SET a = 3 WHERE id % 11 = 0",
     "BEGIN", "INSERT INTO t " + rows(28001, 29000), "ROLLBACK", "VACUUM t", *["DELETE FROM p WHERE id % 9 = 0", "VACUUM p"] * vector, points(2301, 2600)],
    ["BEGIN", "REINDEX TABLE t", "INSERT INTO t " + rows(29001, 31000), *["REINDEX TABLE p"] * vector, points(2601, 2800), "COMMIT", "DELETE FROM t WHERE id % 2 = 0", "VACUUM t"],
]
def pages(c):
    found = {}
    for name, blocks in c.execute("SELECT oid::regclass::text, pg_relation_size(oid) / 8192 FROM pg_class WHERE relam >= 16384").fetchall():
        for block, page in c.execute("SELECT b, get_raw_page(%s, b) FROM generate_series(0, %s) b", [name, blocks - 1], binary=True):
            lower, upper = struct.unpack_from("HH", page, 12); found[name, block] = hashlib.md5(page[10:lower] + page[upper:]).digest()
    return found
def answers(c, by_index):
    c.execute(f"SET enable_seqscan = {not by_index}; SET enable_bitmapscan = {by_index}; SET enable_indexscan = {by_index}")
    return [c.execute(f"SELECT count(*), sum(id) FROM t WHERE {it}").fetchone() for it in SEARCHES]
c = connect()
for number, statements in enumerate(ROUNDS, 1):
    for it in statements: c.execute(it)
    before, truth = pages(c), answers(c, False)
    c.execute("DROP TABLE IF EXISTS big; CREATE TABLE big AS SELECT repeat('x', 1000) FROM generate_series(1, 25000)")
    evicted, near = answers(c, True), [c.execute(it).fetchone() for it in NEAR]
    c = fail_over(); after = pages(c)
    differing = sorted(it for it in before.keys() | after.keys() if before.get(it) != after.get(it))
    misses = sum(a != b for got in (evicted, answers(c, True)) for a, b in zip(truth, got)) + sum(c.execute(it).fetchone() != was for it, was in zip(NEAR, near))
    print(f"round {number}: {len(differing)} of {len(before)} pages of {len({n for n, _ in before})} indexes differ {differing[:5]}; {misses} of {2 * len(SEARCHES) + len(NEAR)} searches are wrong", flush=True)
    wrong += len(differing) + misses
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "an extension's index changed at an eviction or a failover";; *) exit 2;; esac
exit $FAILED
