#!/bin/bash
# Bug: B253
# State: mended
# CI: no
# Promised, by the refusal itself: on a fork "the database can still be read and dumped". That is how its acknowledged commits are saved before a restore.
# A migration is prepared before the fork is noticed. It can then be neither committed nor rolled back, so its table cannot be read, and pg_dump hangs.
# Control: PREPARED='INSERT INTO t VALUES (1)', which locks no reader out.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"; . "$HERE/lib/going_back.inc"
begin; snapshot safekeeper-{1,2,3} pageserver-{1,2}
ask_within 60 "INSERT INTO t SELECT 'b' FROM generate_series(1, 10000)" && tm checkpoint >/dev/null 2>&1 || exit 2
crash store-1 safekeeper-{1,2,3} "${REST[@]}"; go_back with_memory; launch safekeeper-{1,2,3} "${REST[@]}"
ask_within 90 "INSERT INTO t VALUES ('acknowledged')" && ask "BEGIN; ${PREPARED:-ALTER TABLE t ADD n int}; PREPARE TRANSACTION 'p'" || exit 2
launch store-1
end=$((SECONDS + 60)); until [[ $(problems) = *'writes are refused'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || exit 2; done
q "$OLTP" -c "ROLLBACK PREPARED 'p'"
timeout 15 pg_dump "$OLTP" | grep -q '^acknowledged' || bad "the acknowledged row cannot be dumped"
exit $FAILED
