#!/bin/bash
# Bug: L9
# State: mended
. "$(dirname "$0")/../lib.sh"
# An acknowledged commit is never lost. Here a table with its committed rows vanishes, on both endpoints, and no statement fails:
# a migration has rolled back to a savepoint and is still open while VACUUM FULL (as in "vacuumdb --full") rewrites pg_class.
# Stock PostgreSQL 15 does the same, and docs/limits.md says so. Right: the table stays, whether the VACUUM waits or is refused.
# CONTROL=1 leaves out the rollback to the savepoint.
up
"$PY" - "$OLTP" "$OLAP" "${CONTROL:-}" <<'PY' || FAILED=1
import psycopg, sys
oltp, olap, control = sys.argv[1:]
migration, admin = (psycopg.connect(oltp, autocommit=True) for _ in range(2))
migration.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS a")
migration.execute("BEGIN; ALTER TABLE t ADD b int; SAVEPOINT s; ALTER TABLE t ADD c int" + ("" if control else "; ROLLBACK TO s"))
admin.execute("SET statement_timeout = '20s'")
try: admin.execute("VACUUM FULL pg_class"); print("VACUUM FULL succeeded")
except psycopg.Error as error: print("VACUUM FULL was refused:", error.sqlstate, error)
migration.execute("COMMIT")
answers = []
for name, url in (("transactions", oltp), ("analytics", olap)):
    try: answers.append(psycopg.connect(url, autocommit=True).execute("SELECT count(*) FROM t").fetchone()[0])
    except psycopg.Error as error: answers.append(str(error).splitlines()[0])
    print(f"{name}: {answers[-1]}")
if answers != [1000, 1000]: sys.exit("BAD: the table and its 1000 committed rows are gone")
PY
exit $FAILED
