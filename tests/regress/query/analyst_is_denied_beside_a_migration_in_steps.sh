#!/bin/bash
# Bug: B265
# State: mended
# CI: no
# P61: privileges are PostgreSQL's, as they are now. The rest of B167, which README.md has as "seen once".
# A migration fills a new column in one transaction, and in the next drops the old one and gives the new one its name. A statement that has chosen
# its position before the second, and takes the grants after it, gets 42501, though its role has had SELECT on the table throughout.
# An answer or 57P03 would be right. The control renames the old column instead of dropping it.
# Race: the drop must arrive while a statement tries an earlier position.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE t AS SELECT id, 1 AS v FROM generate_series(1, ${ROWS:-100000}) id; GRANT SELECT ON t TO u" && tm checkpoint >/dev/null 2>&1 || exit 2
"$PY" - "$OLTP" "$U_OLAP" "${AT:-available}" <<'PYTHON'
import collections, psycopg, random, sys, threading, time
owner = psycopg.connect(sys.argv[1], autocommit=True)
def during(way_out, seconds):
    seen, end, rounds = collections.Counter(), time.monotonic() + seconds, 0
    going = lambda: time.monotonic() < end and seen["42501"] < 1
    def ask():
        with psycopg.connect(sys.argv[2], autocommit=True, options=f"-c tidemark.read_at={sys.argv[3]}") as analyst:
            while going():
                try: seen[analyst.execute("SELECT sum(v)::int FROM t WHERE id <= 10", prepare=False).fetchone()[0]] += 1
                except psycopg.Error as error: seen[error.sqlstate] += 1
    threads = [threading.Thread(target=ask) for _ in range(8)]
    [thread.start() for thread in threads]
    while going():
        rounds += 1
        owner.execute("ALTER TABLE t ADD w bigint")
        owner.execute("UPDATE t SET w = v")
        time.sleep(random.uniform(0, 0.06))
        owner.execute(f"ALTER TABLE t {way_out.format(rounds)}; ALTER TABLE t RENAME w TO v")
        time.sleep(0.5)
    [thread.join() for thread in threads]
    print(way_out, rounds, "migrations:", dict(seen))
    return set(seen) - {10, "57P03"}
if during("RENAME v TO old{}", 20): sys.exit(2)
sys.exit(3 if during("DROP v", 80) else 0)
PYTHON
case $? in 0) ;; 3) bad "a role with SELECT on the table was denied it" ;; *) exit 2 ;; esac
exit $FAILED
