#!/bin/bash
# State: mended
# Sessions that set nothing run a prepared statement whose plan was made under other sessions' settings.
. "$(dirname "$0")/../lib/base.sh"; up --own-backends "${OWN:-0}"
session() { echo "$1 PREPARE third AS SELECT (1 / 3.0)::float8::text;"
    for _ in $(seq 10); do echo "EXECUTE third;"; echo '\! sleep 0.1'; done; }
for _ in $(seq 12); do
    session "SET extra_float_digits = -10;" | q "$OLTP" | grep -vx 0.33333 >>"$DIR/wrong" &
    session "" | q "$OLTP" | grep -vx 0.3333333333333333 >>"$DIR/wrong" &
done; wait
[ -s "$DIR/wrong" ] && bad "$(wc -l <"$DIR/wrong") of 240 answers followed another session's setting"
exit $FAILED
