#!/bin/bash
# Bug: C25
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: HOW=move, HOW=manifest, HOW=head
# runbook.md: "When the store is back, the backlog goes up by itself", and "put the object back from the bucket's own versions".
# HOW=move: the local store is stopped, its directory moved to another disk by `cp -a`, and started. Otherwise one object is replaced by
# its own bytes. The writer repeats its conditional write with the old ETag for ever. CONTROL=1 only stops and starts the store.
up
B=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id" && tm checkpoint >/dev/null 2>&1 || exit 2
tm node stop store-1 >/dev/null 2>&1 || exit 2
case ${CONTROL:+none}${HOW:-move} in
    move) X=$B ;; manifest) X=$B/pages/0/manifest ;; head) X=$B/lake/head ;; *) X= ;;
esac
[ -z "$X" ] || { cp -a "$X" "$DIR/copy" && diff -r "$X" "$DIR/copy" && mv "$X" "$DIR/old" && mv "$DIR/copy" "$X"; } || exit 2
tm node start store-1 >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (0)" || exit 2
cpu() { for p in $(st "' '.join(str(x['pids'][0]) for x in n.values() if x['role'] in ('pageserver', 'store'))"); do awk '{print $14 + $15}' /proc/$p/stat; done | awk '{s += $1} END {print s}'; }
before=$(cpu)
timeout 65 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>"$DIR/err"; rc=$?
echo "checkpoint: status $rc; pageservers and store used $(( ($(cpu) - before) / 100 )) s of CPU"
if [ $rc != 0 ]; then bad "with the store well and every byte in it as it was, checkpoint has not succeeded in 65 s"
    tm status | grep -E '^(Committed|In the store|Columnar)'; tm status | sed -n '/^query-1/,$p' | tail -n +3
    grep -h "cannot write" "$DIR"/c/logs/pageserver-*.log | tail -n 1 | cut -c1-300
fi
exit $FAILED
