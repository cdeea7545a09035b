#!/bin/bash
# State: mended
# CI: no
# Kestrel's writers, with the two foreign keys that a real schema has, and one snapshot held from 5 s to 25 s.
# CONNECTIONS=64 keeps its rate throughout.
. "$(dirname "$0")/../lib/base.sh"; up
tm bench --bookings 2000000 --time 0 >/dev/null 2>&1
q "$OLTP" -c "ALTER TABLE booking ADD FOREIGN KEY (sailing_id) REFERENCES sailing, ADD FOREIGN KEY (customer_id) REFERENCES customer"
tm bench --bookings 2000000 --rate 0 --analysts 0 --connections "${CONNECTIONS:-2000}" --time 60s >/dev/null 2>"$DIR/rates" & load=$!
until grep -q '^ *5s ' "$DIR/rates" || ! kill -0 $load; do sleep 0.2; done
q "$OLTP" -c "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT txid_current(); SELECT pg_sleep(20); COMMIT" >/dev/null
wait $load || bad "the job failed"
rate() { awk -v from="$1" -v to="$2" '$1 ~ /^[0-9]+s$/ && $1 + 0 >= from && $1 + 0 <= to { sum += $2 } END { print int(sum / (to - from + 1)) }' "$DIR/rates"; }
before=$(rate 2 6) after=$(rate 31 60); echo "$before writes a second before, $after afterwards"
[ $((after * 10)) -gt $((before * 7)) ] || bad "the rate fell from $before to $after"
exit $FAILED
