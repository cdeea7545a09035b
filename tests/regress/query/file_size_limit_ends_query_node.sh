#!/bin/bash
# Bug: C24
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=log, CASE=signal
# promises.md: on a query node a full disk and a limit on the size of files "cost only time"; faults.md admits that the limit stops `latest`.
# The node is dead. CASE=log: it cannot write the warning "cannot cache" to its log, and aborts. CASE=signal: its log is a pipe, and SIGXFSZ, which
# only the fault harness ignores, ends it. CASE=control: a pipe, and the signal ignored. Right: it lives, and `latest` is answered.
up
q "$OLTP" -c "CREATE TABLE t (id int, a text)" || exit 2
tm node stop query-1 >/dev/null 2>&1
node() { "$BIN" query --config "$DIR/c/config/query-1.toml" & echo $! >"$DIR/pid"; wait $!; echo $? >"$DIR/rc"; }
case ${CASE:=log} in
    log) ( trap '' XFSZ; node >>"$DIR/c/logs/query-1.log" 2>&1 & ) ;;
    signal) ( node 2>&1 | cat >>"$DIR/c/logs/query-1.log" & ) ;;
    control) ( trap '' XFSZ; node 2>&1 | cat >>"$DIR/c/logs/query-1.log" & ) ;;
esac
for try in $(seq 30); do [ "$(q "$OLAP" -c 'SELECT count(*) FROM t' 2>&1)" = 0 ] && break; sleep 1; done
prlimit --pid "$(cat "$DIR/pid")" --fsize=0: --core=0: || exit 2
for round in 1 2 3; do
    q "$OLTP" -c "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 50000) g" && tm checkpoint >/dev/null 2>&1 || exit 2; sleep 2
    answer=$(PGOPTIONS="-c tidemark.max_wait=30s" timeout 60 psql -XqAt "$OLAP" -c "SELECT count(a) FROM t" 2>&1 | head -n 1)
    [ "$answer" = $((round * 50000)) ] || { bad "$CASE, round $round: $answer"; break; }
done
if [ -s "$DIR/rc" ]; then bad "the query node has ended by SIG$(kill -l "$(cat "$DIR/rc")")"
else echo "$CASE: the node lives, and has said \"cannot cache\" $(grep -c 'cannot cache' "$DIR/c/logs/query-1.log") times"; fi
exit $FAILED
