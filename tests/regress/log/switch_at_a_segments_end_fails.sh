#!/bin/bash
# Bug: B169
# State: mended
# CI: no
# Promised: the transaction endpoint is stock PostgreSQL, and gives no internal errors.
# pg_switch_wal() fails with XX000 if its record just fills the segment. Control: 8 bytes earlier.
. "$(dirname "$0")/../lib.sh"
up --set autovacuum=off
"$PY" - "$OLTP" <<'PY'
import sys, psycopg
c = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
def left(): return -int(c.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()[0]) % (1 << 24)
def emit(n): c.execute(f"SELECT pg_logical_emit_message(false, '', repeat('x', {n}))")
def switch(gap):
    for _ in range(5):
        while left() > 8100 or left() < 1000: emit(max(1500, int((left() - 6000) * .99)))
        emit(left() - gap - 54)
        if left() == gap:
            try: c.execute("SELECT pg_switch_wal()"); return None
            except psycopg.Error as e: return f"{e.sqlstate} {e}"
    sys.exit(2)
if switch(32): sys.exit(2)
if error := switch(24): print("BAD:", error); sys.exit(1)
PY
FAILED=$?
exit $FAILED
