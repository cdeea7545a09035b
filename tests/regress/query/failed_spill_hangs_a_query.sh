#!/bin/bash
# Bug: B117
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# While the room for spills keeps running out, a query now and then neither answers nor fails, on an idle node.
# It is a race. Control: SPILL=34359738368, the default.
up --query-memory 400MB --postgres "${PG:-18}"
q "$OLTP" -c "CREATE TABLE a AS SELECT g id, (g::int8 * 7919 % 200003)::int k, CASE WHEN g % 5 > 0 THEN 'common-prefix-long-' || g % 41 END v FROM generate_series(1, 600000) g; CREATE TABLE c AS SELECT id FROM a LIMIT 320" || exit 2
{ tm checkpoint && tm down; } >/dev/null 2>&1 || exit 2
sed -i "s/^spill_bytes = .*/spill_bytes = ${SPILL:-40000000}/" "$DIR/c/cluster.toml"; up
"$PY" - "$OLAP" "$(st "n['query-1']['pids'][0]")" "${SECS:-120}" <<'P'
import collections, os, random, sys, threading, time, psycopg
url, pid, end = sys.argv[1], sys.argv[2], time.time() + int(sys.argv[3])
plain = "SELECT count(DISTINCT rpad(id::text, 200, v)) FROM a"
queries = [plain, *[f"SELECT id, CASE WHEN id % 2 = 0 THEN ({plain}) END FROM c"] * 3,
    "SELECT sum(n), sum(length(x)) FROM (SELECT x, count(*) OVER () n FROM (SELECT rpad(id::text, 200, v) x FROM a) y) z"]
running, seen, cpu = {}, collections.Counter(), []
def session(me):
    c = psycopg.connect(url, autocommit=True, prepare_threshold=None)
    while time.time() < end:
        # The others stand back from a slow query, so that it has the node to itself.
        if any(time.time() - t > 8 for t, _ in list(running.values())): time.sleep(.2); continue
        running[me] = time.time(), random.choice(queries)
        try: c.execute(running[me][1]); seen['ok'] += 1
        except psycopg.Error as e: seen[e.sqlstate] += 1
        del running[me]
threads = [threading.Thread(target=session, args=(i,)) for i in range(3)]
[t.start() for t in threads]
while any(t.is_alive() for t in threads):
    time.sleep(1); cpu.append(sum(map(int, open(f'/proc/{pid}/stat').read().split()[13:15])))
    for t, sql in list(running.values()):
        if time.time() - t > 25 and cpu[-1] - cpu[-11] < 50:
            print(f"BAD: no answer for 25 s, and the node has used {cpu[-1] - cpu[-11]} ticks in the last 10: {sql}", dict(seen), flush=True); os._exit(1)
print(dict(seen))
P
