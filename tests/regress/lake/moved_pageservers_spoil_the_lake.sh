#!/bin/bash
# Bug: W112
# State: mended
# docs/deploying.md, "Changing it": to move nodes, edit the layout, stop each before it moves, and then restart the others one at a
# time (P219). Analysts get the row store's answer, and a cut has exactly its rows (P5, P6, P39).
# Here two pageservers of different shards exchange machines, as to put each shard's replicas in two zones. Nothing fails. But a
# request for rows does not say which shard it is for, so the nodes that are yet to be restarted take one shard's rows for the other's.
# Some rows are then there twice and others not at all, in the lake too, and stay so. The control moves them to two new machines.
. "$(dirname "$0")/../lib.sh"
TABLES=$(echo t{1..8}); WANT=$(for t in $TABLES; do echo '110|6105'; done | xargs); declare -A PID
sums() { for t in $TABLES; do timeout 60 psql -XqAt "$1" -c "SET tidemark.max_wait = '30s'" -c "SELECT count(*), sum(a) FROM $t" 2>&1 | tail -n 1; done | xargs -d '\n'; }
start() { "$BIN" "${1%-*}" --config "$(echo "$DIR"/c/machines/${HOST[$1]:-127.0.0.1}/$1.toml)" >>"$DIR/$1.log" 2>&1 & PID[$1]=$!; }
stop() { kill "${PID[$1]}"; wait "${PID[$1]}"; unset "PID[$1]"; } 2>/dev/null
also_stop() { for node in "${!PID[@]}"; do stop "$node"; done; }
all_is_well() { for _ in {1..120}; do [ "$(st "all(x['state'] in ('up', 'leading') for x in n.values())" 2>/dev/null)" = True ] && return; sleep 0.5; done; tm status; exit 2; }
prepare() { cat >"$DIR/layout.toml" <<END
data = "$DIR/data"
[machines]
"127.0.0.1" = ["gateway-1", "primary-1", "safekeeper-1", "store-1", "query-1", "pageserver-1"]
"127.0.0.4" = ["pageserver-4"]
"$1" = ["pageserver-2"]
"$2" = ["pageserver-3"]
END
    declare -gA HOST=([pageserver-2]=$1 [pageserver-3]=$2 [pageserver-4]=127.0.0.4); tm deploy prepare "$DIR/layout.toml" >"$DIR/out" 2>&1 || { cat "$DIR/out"; exit 2; }; }
trial() { also_stop; rm -rf "$DIR/c" "$DIR/data"; mkdir -m 755 "$DIR/data"; prepare 127.0.0.2 127.0.0.3
    for node in store-1 safekeeper-1 pageserver-{1..4} primary-1 query-1 gateway-1; do start $node; done
    for _ in {1..100}; do (: </dev/tcp/127.0.0.1/7410) 2>/dev/null && break; sleep 0.1; done; sleep 2
    tm deploy found >"$DIR/out" 2>&1 || { cat "$DIR/out"; tail -n 3 "$DIR"/*.log; exit 2; }; all_is_well; OLTP=$(st "s['oltp_url']") OLAP=$(st "s['olap_url']")
    for t in $TABLES; do q "$OLTP" -c "CREATE TABLE $t AS SELECT generate_series(1, 100) AS a" || exit 2; done
    tm checkpoint >/dev/null 2>&1 || exit 2
    stop pageserver-2; stop pageserver-3; prepare "$1" "$2"; rm -rf "$DIR"/data/pageserver-[23]; start pageserver-2; start pageserver-3; all_is_well
    # The first of the restarts takes three seconds, in which the application goes on and a cut falls due.
    stop pageserver-4
    { for t in $TABLES; do q "$OLTP" -c "INSERT INTO $t SELECT generate_series(101, 110)" || exit 2; done; timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; exit 0; } & local writer=$!
    sleep 3; start pageserver-4; all_is_well; wait $writer || exit 2
    for node in pageserver-1 query-1 primary-1; do stop $node; start $node; all_is_well; done
    [ "$(sums "$OLTP")" = "$WANT" ] || bad "the primary gives $(sums "$OLTP")"
    got=$(sums "$OLAP"); }
if [ -n "${SPOILER:-}" ]; then
    NEW=$BIN BIN=$SPOILER; trial 127.0.0.3 127.0.0.2; [ "$got" != "$WANT" ] || exit 2
    also_stop; BIN=$NEW; for node in store-1 safekeeper-1 pageserver-{1..4} primary-1 query-1 gateway-1; do start $node; done; all_is_well
    got=$(sums "$OLAP"); [ "$got" = "$WANT" ] || bad "each table has 110|6105, and after the upgrade latest gives $got"
    exit $FAILED
fi
trial 127.0.0.5 127.0.0.6; [ "$got" = "$WANT" ] || { echo "control: $got"; exit 2; }
trial 127.0.0.3 127.0.0.2; [ "$got" = "$WANT" ] || { bad "each table has 110|6105, and after the restarts latest gives $got"; tm verify 2>&1 | tail -n 1; echo "Problems in the status: $(st "s['problems']")"; }
exit $FAILED
