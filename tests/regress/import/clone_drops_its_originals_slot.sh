#!/usr/bin/env bash
# Bug: B176
# State: mended
# CI: no
# Promised: `restore --from` and `--to` make a new cluster, and the old one is only read. Each cluster's copy has a slot of its own
# at the source, and `import --follow` goes on until the cutover (P121, P125, P137).
# A staging cluster is restored from production's backup, before any move. Production then follows a source. When staging rehearses
# the move from that source, it takes production's slot for a leftover of its own, ends its reader and drops it.
# Production must be copied anew. A refusal by the second cluster would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
also_stop() { kill ${FOLLOWER:-} ${SECOND:-}; ctl pg -m immediate stop; for it in fresh clone; do "$BIN" down --now --dir "$DIR/$it"; done; }
stock 15; up; other=$((${PORT:-7400} + 100))
{ tm backup "$DIR/backup" && tm restore --from "$DIR/backup" --into "$DIR/clone" --port $other; } >"$DIR/said" 2>&1 || { cat "$DIR/said"; exit 2; }
q $SOURCE/postgres -c "CREATE DATABASE shop" && q $SOURCE/shop -c "CREATE TABLE booking (id text PRIMARY KEY)" && follow shop || exit 2
rehearse() { local name=$1; shift
    "$BIN" up --detach --dir "$DIR/$name" "$@" >/dev/null 2>&1 || exit 2
    "$BIN" import --follow $SOURCE/shop --dir "$DIR/$name" >"$DIR/$name.log" 2>&1 & SECOND=$!
    while kill -0 $SECOND 2>/dev/null && ! grep -q '^Following the source' "$DIR/$name.log"; do sleep 0.2; done
    sleep 1; kill $SECOND; "$BIN" down --now --dir "$DIR/$name" >/dev/null 2>&1
    q $SOURCE/shop -c "INSERT INTO booking VALUES ('$name')" || exit 2
    for _ in {1..40}; do [ "$(q "${OLTP%/*}/shop" -c "SELECT count(*) FROM booking WHERE id = '$name'")" = 1 ] && return; sleep 0.4; done; return 1; }
rehearse fresh --port $other || exit 2; echo "control: beside a cluster that was made by up, the first still follows"
rehearse clone || { bad "beside its clone, the first cluster no longer follows: $(tail -n 1 "$DIR/follow.log")"
    echo "run again: $(timeout 15 "$BIN" import --follow $SOURCE/shop --dir "$DIR/c" 2>&1 | tail -n 1)"; echo "the clone said:"; cat "$DIR/clone.log"; }
exit $FAILED
