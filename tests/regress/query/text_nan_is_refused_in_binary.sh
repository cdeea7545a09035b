#!/bin/bash
# Bug: B234
# State: mended
# In binary, a composite with a float is refused if one of its texts has the letters NaN, where the row store cannot be asked (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TYPE reading AS (token text, value float8); CREATE TABLE t (id int, r reading); INSERT INTO t VALUES (1, ('xyz', 1)), (2, ('xNaNz', 1))" || exit 2
got=$("$PY" - "$OLAP" <<'PY'
import sys, psycopg
for id in 1, 2:
    try: print(len(psycopg.connect(sys.argv[1]).execute(f"SELECT r, tidemark_position() FROM t WHERE id = {id}", binary=True).fetchall()), end=" ")
    except psycopg.Error as error: print(error.sqlstate, error, end=" ")
PY
)
[[ $got == "1 "* ]] || exit 2
[ "$got" = "1 1 " ] || bad "${got#1 }"
exit $FAILED
