#!/bin/bash
# Bug: S11
# State: mended
. "$(dirname "$0")/../lib.sh"
# P61, and security.md: "No node honours a right once the statement that withdrew it has returned". A query node's machine is paused with its
# monotonic clocks while REVOKE waits for its lease to end. It goes on in an outage, and finds that lease still good. CONTROL=1 lets the clocks run.
up; role
q "$OLTP" -c "CREATE TABLE pay AS SELECT 1000 AS salary" -c "GRANT SELECT ON pay TO u" || exit 2
head -c 8 /dev/zero >"$DIR/missed"
cc -O1 -shared -fPIC ${WALL_CLOCK_TOO:+-DWALL_CLOCK_TOO} -DWHERE="\"$DIR\"" "$(dirname "$0")/../../promises/still.c" -o "$DIR/still.so" && chmod a+r "$DIR"/{missed,still.so} || exit 2
tm node stop query-1 >/dev/null 2>&1
LD_PRELOAD=$DIR/still.so "$BIN" query --config "$DIR/c/config/query-1.toml" >>"$DIR/c/logs/query-1.log" 2>&1 & NODE=$!
for _ in $(seq 60); do [ "$(q "$U_OLAP" -c 'TABLE pay' 2>&1)" = 1000 ] && break; sleep 1; done
OTHERS=$(st "' '.join(str(pid) for x in n.values() if x['role'] != 'query' for pid in x['pids'])")
"$PY" - "$OLTP" "$U_OLAP" "$DIR/missed" $NODE $OTHERS <<'PYTHON'
import os, psycopg, signal, struct, sys, time
node, *others = map(int, sys.argv[4:])
try:
    owner, guest = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:3])
    guest.execute("SET tidemark.read_at = 'available'")
    guest.execute("TABLE pay")
    time.sleep(2)
    os.kill(node, signal.SIGSTOP)
    time.sleep(1)
    began = time.monotonic()
    for table in "a", "b", "c":  # More than its connections hold, so that the REVOKE does not wait for it there.
        owner.execute(f"CREATE TABLE {table} AS SELECT md5(g::text) || md5((-g)::text) FROM generate_series(1, 100000) g")
        time.sleep(2)
    owner.execute("REVOKE SELECT ON pay FROM u")
except psycopg.Error as error:
    sys.exit(print(error) or 2)
print(f"REVOKE has returned after {time.monotonic() - began:.0f} s")
for pid in others:
    os.kill(pid, signal.SIGSTOP)
with open(sys.argv[3], "r+b") as missed:
    missed.write(struct.pack("q", 0 if "CONTROL" in os.environ else int((time.monotonic() - began) * 1e9)))
os.kill(node, signal.SIGCONT)
try:
    sys.exit(f"BAD: the role has read {guest.execute('TABLE pay').fetchall()}")
except psycopg.Error as error:
    print(error)
PYTHON
FAILED=$?
kill -9 $NODE; tm down --now >/dev/null 2>&1
exit $FAILED
