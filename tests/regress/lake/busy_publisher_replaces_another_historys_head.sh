#!/bin/bash
# Bug: B50
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: "The bucket alone brings back the database, and two histories never mix."
# The store comes up on the bucket of another history while cuts are being made. In the 5 s before the uploader notices, the publisher takes that one's
# head for an earlier one of its own, and replaces it. Right: the head is left as it is, and a restore from that bucket comes up.
up --replicas 1 --cut-interval 200ms --set autovacuum=off
BUCKET=$(st "s['store']['dir']")
write() { q "$OLTP" -c "INSERT INTO t SELECT '$1' FROM generate_series(1, 5000)" && tm checkpoint >/dev/null 2>&1 || exit 2; }
q "$OLTP" -c "CREATE TABLE t (history text)" && tm down >/dev/null 2>&1 || exit 2
mkdir "$DIR/fork"; cp -a "$DIR/c/nodes" "$BUCKET" "$DIR/fork"
up; for _ in 1 2 3 4; do write other; done; tm down --now >/dev/null 2>&1 || exit 2
mv "$BUCKET" "$DIR/other"
# The uploader may happen to look first.
for _ in $(seq 8); do
    rm -rf "$DIR/c/nodes" "$BUCKET"; cp -a "$DIR"/fork/* "$DIR/c"
    up; write ours
    for _ in $(seq 50); do q "$OLTP" -c "INSERT INTO t VALUES ('ours')" 2>/dev/null; sleep 0.1; done &
    tm node stop store-1 >/dev/null 2>&1; rm -r "$BUCKET"; cp -a "$DIR/other" "$BUCKET"; tm node start store-1 >/dev/null 2>&1
    wait; tm down --now >/dev/null 2>&1
    cmp -s "$DIR/other/lake/head" "$BUCKET/lake/head" || { bad "the other history's head has been replaced"; break; }
done
rm -r "$DIR/c/nodes"
tm restore && timeout 30 "$BIN" up --detach --dir "$DIR/c" >/dev/null || bad "it does not come up after a restore"
exit $FAILED
