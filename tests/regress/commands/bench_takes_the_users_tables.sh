#!/usr/bin/env bash
# Bug: L11
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: "An acknowledged commit is never lost". `bench` takes tables in the database postgres for its own by their names alone,
# and for this customer those are the real names. It meets the user's `customer`, advises --reload, and that drops the table.
# Right: work elsewhere, or refuse tables that it did not make. CONTROL=1 gives the user's table another name.
up; table=customer; [ -z "${CONTROL:-}" ] || table=client
q "$OLTP" -c "CREATE TABLE $table AS SELECT n AS id, 'real' AS note FROM generate_series(1, 1000) n" || exit 2
for more in "" --reload; do
    tm bench --bookings 1000 --rate 50 --connections 2 --analysts 1 --time 2s $more >"$DIR/out" 2>&1
    echo "bench $more ended with $?: $(tail -n 1 "$DIR/out")"
    rows=$(q "$OLTP" -c "SELECT count(*) FROM $table WHERE note = 'real'" 2>&1 | head -n 1)
    [ "$rows" = 1000 ] || bad "after bench $more, the user's table gives: $rows"
done
exit $FAILED
