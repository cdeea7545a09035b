#!/bin/bash
# Bug: L23
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "The bucket alone brings back the database, and two histories never mix."
# The store is not stopped, and its directory becomes another history's after the uploader has looked at the manifest, and before its log arrives.
# Right: that history gets no log.
up --replicas 1 --query-nodes 0
BUCKET=$(st "s['store']['dir']")
write() { q "$OLTP" -c "INSERT INTO t SELECT '$1' FROM generate_series(1, $2)" || exit 2; }
exchange() { mv "$BUCKET" "$DIR/aside"; mv "$DIR/other" "$BUCKET"; mv "$DIR/aside" "$DIR/other"; }
# It ends at its next request, and a supervisor would start it again.
supervise() { while [ -e "$DIR/supervised" ]; do tm node start store-1 >/dev/null 2>&1; sleep 0.2; done; }
also_stop() { rm -f "$DIR/supervised"; sleep 1; tm down --now; }
layers() { find "$BUCKET/pages/0" -type f -not -path '*/lists/*' -not -name manifest | sort; }
q "$OLTP" -c "CREATE TABLE t (history text)" && tm down >/dev/null 2>&1 || exit 2
mkdir "$DIR/fork"; cp -a "$DIR/c/nodes" "$BUCKET" "$DIR/fork"
up; write other 5000; tm checkpoint >/dev/null 2>&1; tm down >/dev/null 2>&1
mv "$BUCKET" "$DIR/other"; rm -r "$DIR/c/nodes"; cp -a "$DIR"/fork/* "$DIR/c"
up; write ours 20000; tm checkpoint >/dev/null 2>&1 || exit 2
theirs=$(ls "$DIR/other/log")
touch "$DIR/supervised"; (supervise &)
# A request takes effect at a random moment of its 3 s. The layer is sent with the look, so the log follows it.
for _ in 1 2 3 4; do
    # Writes stop while the bucket is another history's.
    for _ in $(seq 300); do q "$OLTP" -c "INSERT INTO t VALUES ('ours')" 2>/dev/null && break; sleep 0.2; done; tm checkpoint >/dev/null 2>&1
    tm store-faults --latency 3s >/dev/null 2>&1
    known=$(layers); write ours 100; timeout 20 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 &
    for _ in $(seq 400); do [ -z "$(comm -13 <(echo "$known") <(layers))" ] || break; sleep 0.05; done
    sleep 1.5; exchange; sleep 5
    added=$(comm -13 <(echo "$theirs") <(ls "$BUCKET/log"))
    exchange; tm store-faults --clear >/dev/null 2>&1; wait
    [ -z "$added" ] || { bad "the other history was given log/$added"; break; }
done
exit $FAILED
