#!/bin/bash
# Bug: C734
# State: open
# Promised: under tidemark.offload, if the node fails, the primary runs the query. A query node that freezes costs a shared query seconds, and a session through a gateway 10 s.
# What happens: once the login is over, only TCP's keepalives watch the node, and its kernel answers those. So the statement waits for as long as the node is frozen,
# although another node is well. It keeps its locks: here every reader of the materialized view waits behind its REFRESH.
# The control: the node is killed at the same moment, and the primary takes over.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 2
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT generate_series(1, 2500) n;
CREATE MATERIALIZED VIEW report AS SELECT max(md5((a.n * 10000 + b.n)::text)) FROM t a, t b WITH NO DATA;
SQL
# Refreshes the view, and sends a signal to the node that computes it. Sets TOOK, or fails if it has not ended within PATIENCE.
refresh() { local client began name
    q "$OLTP" -c 'SET tidemark.offload = on' -c 'REFRESH MATERIALIZED VIEW report' >"$DIR/out" 2>&1 & client=$!
    read -ra nodes <<<"$(st "' '.join('%d@%s' % (x['pids'][0], x['metrics_url']) for x in n.values() if x['role'] == 'query')")"; VICTIM=
    while [ -z "$VICTIM" ] && kill -0 $client 2>/dev/null; do
        for node in "${nodes[@]}"; do curl -s "${node#*@}" | grep -q '^tidemark_query_running.* [1-9]' && VICTIM=${node%@*}; done
    done
    [ -n "$VICTIM" ] || { echo "no node was seen to run the query: $(cat "$DIR/out")"; exit 2; }
    kill "-$1" "$VICTIM"; began=$SECONDS
    while kill -0 $client 2>/dev/null; do [ $((SECONDS - began)) -lt "$2" ] || return 1; sleep 0.2; done
    wait $client || { cat "$DIR/out"; exit 2; }
    TOOK=$((SECONDS - began)); }
also_stop() { kill -CONT "${VICTIM:-}"; }

refresh KILL 90 && grep -q 'runs on the primary' "$DIR/out" || { echo "the control: $(cat "$DIR/out")"; exit 2; }
echo "with the node killed, it ends after $TOOK s: $(cat "$DIR/out")"
for name in query-1 query-2; do tm node start $name >/dev/null 2>&1; done
patience=$((${PATIENCE:-60} + TOOK))
if refresh STOP $patience; then echo "with the node frozen, it ends after $TOOK s"; else
    bad "$patience s after its node froze, the REFRESH still waits: $(q "$OLTP" -c "SELECT wait_event_type FROM pg_stat_activity WHERE query LIKE 'REFRESH%'")"
    echo "a reader of the view: $(q "$OLTP" -c "SET lock_timeout = '2s'" -c 'TABLE report' 2>&1 | head -n 1)"
fi
kill -CONT "$VICTIM"
exit $FAILED
