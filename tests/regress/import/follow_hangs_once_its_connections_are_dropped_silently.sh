#!/bin/bash
# Bug: C737
# State: open
# CI: no, since it waits for minutes to show the bug
# Promised: `import --follow` keeps up with the source, and "gives up after ten minutes in which nothing worked" (P121, P209).
# What happens: a firewall or NAT between the two loses its state, so the open connections carry nothing more, while new ones work. The reader
# never sends, so it never learns of that. Its successor is ready after 30 s, but takes over only after a commit from the dead one.
# The command goes on printing "Following the source", applies nothing, and does not end. `cutover` fails meanwhile.
# The control: the same connections are reset. WAIT=700 shows that it outlasts the ten minutes.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q $SOURCE/postgres -c "CREATE DATABASE shop" -c "\\c shop" -c "CREATE TABLE t (id int PRIMARY KEY)" && follow shop || exit 2
arrives() { q $SOURCE/shop -c "INSERT INTO t VALUES ($1)" || exit 2; local end=$((SECONDS + $2))
    until [ "$(q "${OLTP%/*}/shop" -c "SELECT count(*) FROM t WHERE id = $1")" = 1 ]; do [ $SECONDS -lt $end ] && kill -0 $FOLLOWER 2>/dev/null || return 1; sleep 1; done; }
# Of the sessions that last: the reader, and the one that is asked before each commit. The source soon gives up on them, as its keepalives say.
cut_off() { local them="FROM pg_stat_activity WHERE backend_type = 'walsender' OR query LIKE 'EXECUTE now%'" ports
    ports=$(q $SOURCE/postgres -c "SELECT string_agg(client_port::text, ', ') $them") && [ -n "$ports" ] || exit 2
    nft "table ip $1 { chain it { type filter hook input priority 0; tcp sport { $ports } $2; tcp dport { $ports } $2; }; }" || exit 2
    q $SOURCE/postgres -c "SELECT pg_terminate_backend(pid) $them" >/dev/null; }
arrives 1 60 || exit 2
cut_off control accept; arrives 2 60 || exit 2
sleep 8; cut_off fault drop
arrives 3 "${WAIT:-100}" || ! kill -0 $FOLLOWER 2>/dev/null || { bad "after ${WAIT:-100} s the commit has not arrived, and the command says: $(tail -n 1 "$DIR/follow.log")"
    echo "cutover: $(tm cutover $SOURCE/shop 2>&1 | tail -n 1 | cut -c 1-200)"; }
exit $FAILED
