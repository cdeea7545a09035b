#!/bin/bash
# Bug: B32
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B32. One partition is held back and the other goes on, so their parent is served from an earlier cut. Only the parent's list still names
# the manifests that the other had then. `verify` must name their damage, and pass once the first has caught up.
up --cut-interval 200ms
q "$OLTP" -c "CREATE TABLE parent (n int) PARTITION BY RANGE (n); CREATE TABLE held PARTITION OF parent FOR VALUES FROM (0) TO (500);
              CREATE TABLE other PARTITION OF parent DEFAULT; INSERT INTO parent SELECT generate_series(1, 1000)" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
oid() { q "$OLTP" -c "SELECT '$1'::regclass::oid"; }
directory=$(st "s['store']['dir']")/lake/tables/5/$(oid other)/metadata
earlier=$(ls -d "$directory"/*) || exit 2
for node in "$DIR"/c/nodes/pageserver-*; do printf %s "$(oid held)" >"$node/hold-transcoder"; done
q "$OLTP" -c "DELETE FROM held WHERE n = 7; TRUNCATE other; INSERT INTO other VALUES (700)" || exit 2
published() { ls "$directory" | grep -c '\.json$'; }
# The second is written only once a cut has the first.
for _ in 1 2; do
    count=$(published); q "$OLTP" -c "TRUNCATE other; INSERT INTO other VALUES (700)"; end=$((SECONDS + 60))
    until [ "$(published)" -gt "$count" ]; do [ $SECONDS -lt $end ] || exit 2; sleep 0.2; done
done
for file in $earlier; do echo damaged >"$file"; done
tm verify 2>&1 | tee /dev/stderr | grep -q "${directory#*/lake/}" || bad "verify does not name the damage"
rm "$DIR"/c/nodes/pageserver-*/hold-transcoder
timeout 90 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>&1 || bad "checkpoint --compact fails, or does not return"
tm verify || bad "verify fails afterwards"
exit $FAILED
