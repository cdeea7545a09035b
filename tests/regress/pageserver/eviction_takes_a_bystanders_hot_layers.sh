#!/bin/bash
# Bug: B1
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# The cause of seed 840102 (faults.md, "A bystander on a small disk"). promises.md: a bystander has each `latest` within max_wait. While a scan
# keeps more than --pageserver-disk of fetched layers in use, eviction skips those and deletes every other layer, however small,
# as soon as it is published. A small table that is changed and read five times a second then waits for the store.
# CONTROL=1 gives the pageservers room.
DISK=64MB; [ -n "${CONTROL:-}" ] && DISK=16GiB
up --pageserver-disk $DISK --memory-table 4MB --retention 10s --cut-interval 2s --primary-cache 32MB --set shared_buffers=16MB
q "$OLTP" -c "CREATE EXTENSION pgcrypto; CREATE TABLE large AS SELECT gen_random_bytes(1000) FROM generate_series(1, 90000)" \
    -c "CREATE TABLE small (id int PRIMARY KEY, n int) WITH (fillfactor = 10); INSERT INTO small SELECT g, 0 FROM generate_series(1, 6000) g" \
    -c "VACUUM ANALYZE" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
"$PY" - "$OLTP" "$OLAP" "$BIN" "$DIR/c" <<'END'
import glob, os, subprocess, sys, threading, time, psycopg
oltp, olap, binary, d = sys.argv[1:]
def scan():
    with psycopg.connect(oltp, autocommit=True) as c:
        while True: c.execute('SELECT count(*) FROM large'); time.sleep(3)
threading.Thread(target=scan, daemon=True).start()
rows, columns = (psycopg.connect(url, autocommit=True) for url in (oltp, olap))
began, i, here, gone, refused, slow = time.time(), 0, {}, {}, 0, False
while time.time() - began < 110 and not refused:
    if not slow and time.time() - began > 12:    # By now all that the small table needs is here.
        slow = subprocess.run([binary, 'store-faults', '--latency', '6s..6s', '--dir', d], check=True, capture_output=True)
    i += 1; rows.execute('UPDATE small SET n = n + 1 WHERE id = %s', [i * 11 % 6000 + 1]); asked = time.time()
    try: columns.execute('SELECT sum(n) FROM small')
    except psycopg.errors.CannotConnectNow as error:
        refused += 1; print(f'BAD: {asked - began:.0f} s in, `latest` on the small table: 57P03 {str(error)[:90]}'); time.sleep(2)
    now = {f: os.path.getsize(f) for f in glob.glob(d + '/nodes/pageserver-*/layers/[ics]*') if os.path.exists(f)}
    gone.update({f: time.time() for f in here.keys() - now.keys()})
    for f in now.keys() & gone.keys():
        if slow and now[f] < 2e6: print(f"{f.split('/')[-3]} fetched {f.split('/')[-1][:24]} ({now[f] >> 10} kB) back, {time.time() - gone[f]:.0f} s after evicting it")
        del gone[f]
    here = now; time.sleep(.2)
print(f'{i} commits and queries'); sys.stdout.flush(); os._exit(1 if refused else 0)
END
rc=$?; tm store-faults --clear >/dev/null 2>&1; exit $rc
