#!/bin/bash
# Bug: B185
# State: mended
# CI: no
# Promised: it is stock PostgreSQL, and after pg_backend_pid() a session has a backend of its own.
# 18's pg_stat_get_backend_io and pg_stat_get_backend_wal do not know a pooled session's id, and so give nothing for pg_backend_pid().
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up --postgres 18 --own-backends 4 ${UP:-}
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, psycopg, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
SQL = "SELECT EXISTS (SELECT FROM pg_stat_get_backend_io(pg_backend_pid())), (pg_stat_get_backend_wal(pg_backend_pid())).wal_bytes IS NOT NULL"
own, *_, pooled = (psycopg.connect(E["OLTP"]) for _ in range(8))
want, got = (it.execute(SQL).fetchone() for it in (own, pooled))
assert want == (True, True)
print(f"expected {want}, got {got}")
sys.exit(0 if got == want else 1)
P
case $? in 0) ;; 1) bad "a pooled session has no statistics of its own" ;; *) exit 2 ;; esac
exit $FAILED
