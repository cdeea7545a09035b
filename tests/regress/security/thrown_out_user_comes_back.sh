#!/bin/bash
# Bug: S3
# State: mended
. "$(dirname "$0")/../lib.sh"; up --own-backends 0 --pool-size 4
# docs/security.md, "Throwing a user out": change the password, then terminate the role's backends, and its pooled sessions end at their
# next statement. They do not if one more session has stopped reading in the middle of a long result: the gateway never sees that its
# backend has gone, counts it as "left from before", and goes on opening backends for the old password. The control has no such reader.
role; q "$OLTP" -c "CREATE TABLE pay AS SELECT 1000 AS salary; GRANT SELECT, INSERT ON pay TO u" || exit 2
"$PY" - "$OLTP" "$U_OLTP" <<'PYTHON' || FAILED=$?
import sys, time, psycopg
admin = psycopg.connect(sys.argv[1], autocommit=True)
def backends(): return admin.execute("SELECT count(*) FROM pg_stat_activity WHERE usename = 'u'").fetchone()[0]
def trial(readers):
    admin.execute("ALTER ROLE u PASSWORD 'p'")
    sleepers, stuck = [[psycopg.connect(sys.argv[2], autocommit=True) for _ in range(n)] for n in (4, readers)]
    for it in stuck: it.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 200000)")
    time.sleep(3)
    admin.execute("ALTER ROLE u PASSWORD 'a new one'")
    admin.execute("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'u'")
    time.sleep(10)
    if backends(): sys.exit(2)
    served = 0
    for it in sleepers:
        try: it.execute('INSERT INTO pay TABLE pay'); served += 1
        except psycopg.Error: pass
    print(f'with {readers} stalled readers: 10 s after the role had no backend left, {served} of 4 old sessions read and wrote')
    [it.close() for it in sleepers + stuck]; time.sleep(1)
    return served
if trial(0): sys.exit(2)
if trial(2): print('BAD: the user has not been thrown out'); sys.exit(1)
PYTHON
exit $FAILED
