#!/bin/bash
# Bug: B391
# State: mended
# Cases: POSTGRES=15, POSTGRES=18
# Promised: inet_client_addr(), pg_stat_activity and %h show the client's own address, also while sessions share backends.
# The control: a client at the primary's own port.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/doors.sh"
up --postgres "${POSTGRES:-15}" --read-replicas 1 --own-backends 1 --pool-size 2 --set "log_line_prefix=<%h %r> " --pageserver-memory 2GB --query-memory 1GB
find_doors; relay 2; relay 3
from() { echo "${OLTP/:${DOORS[0]}\//:$(($1 * 5000 + DOORS[$2]))/}"; }
[ "$(q "$(from 2 3)" -c "SELECT host(inet_client_addr())")" = 127.0.0.2 ] || exit 2
cat >"$DIR/each" <<'SQL'
SELECT inet_client_port() AS port \gset
SELECT 1 / (host(inet_client_addr()) = '127.0.0.' || :n AND inet_client_port() = :port)::int;
SELECT 1 / (count(*) = 1)::int FROM pg_stat_activity WHERE client_port = :port AND host(client_addr) = '127.0.0.' || :n AND state = 'active';
DO $$ BEGIN RAISE LOG 'sent from %', :n; END $$;
SQL
for n in 2 3; do pgbench -n -c 6 -t 25 -D n=$n -f "$DIR/each" "$(from $n 0)" >"$DIR/out$n" 2>&1 & RUN[n]=$!; done
for n in 2 3; do wait "${RUN[n]}" || bad "from 127.0.0.$n: $(grep -m1 ERROR "$DIR/out$n")"; done
lines() { cat "$DIR"/c/logs/primary-*.log | grep -cE "$1"; }
for _ in {1..300}; do [ "$(lines 'LOG: +sent from')" = 300 ] || [ $FAILED = 1 ] && break; sleep 0.1; done
count=$(lines '<127.0.0.([23]) 127.0.0.\1\([0-9]+\)> LOG: +sent from \1$'); [ "$count" = 300 ] || bad "$count of 300 lines of the log name their client"
for door in 1 2 4 5; do
    said=$(q "$(from 3 $door)" -c "SELECT client_addr, client_port > 0 FROM pg_stat_activity WHERE state = 'active'" 2>&1)
    [ "$said" = "127.0.0.3|t" ] || bad "a reader at ${DOORS[door]} is shown as $said"; done
exit $FAILED
